//! Keys with dates, as `app/witness/dating.ts` uses them. No request there reads the key that it writes.

use rustc_hash::FxHashMap;

use crate::errand::{Dated, Errand};
use crate::judge::{Findings, Graph};

/// In milliseconds, as in the app.
const LIFE: u64 = 200;

fn time_of(member: &str) -> u64 {
    member.split('/').next().and_then(|it| it.parse().ok()).unwrap_or_default()
}

/// A member lasts until its own date, and beyond that only through renewals that each began before the date before.
fn is_right(&Dated { now, ref found, ref recalled, ref log }: &Dated, is_window: bool) -> bool {
    let date = |member: &String| time_of(member) + LIFE - if is_window { time_of(member) % LIFE } else { 0 };
    let may_last = |member: &String| {
        let renewed = |until: u64, it: &String| if time_of(it) < until { until.max(date(it)) } else { until };
        log.iter().fold(date(member), renewed) > now
    };
    found == recalled
        && found.iter().all(|it| log.contains(it) && may_last(it))
        && log.iter().all(|it| date(it) <= now || found.contains(it))
}

pub fn check(graph: &Graph, findings: &mut Findings) {
    let views = Vec::from_iter(graph.history.errands.iter().filter_map(|errand| match errand {
        Errand::Dated { id, is_window, found } => Some((id, *is_window, found)),
        _ => None,
    }));
    // The earliest time at which each member was found expired.
    let mut expired = FxHashMap::default();
    for &(id, _, view) in &views {
        for member in view.log.iter().filter(|it| !view.found.contains(it)) {
            expired.entry((id, member)).and_modify(|first| *first = view.now.min(*first)).or_insert(view.now);
        }
    }
    for (id, is_window, view) in views {
        findings.require(is_right(view, is_window), || format!("{id} was {view:?}"));
        let returned =
            view.found.iter().find(|&it| expired.get(&(id, it)).is_some_and(|&time| time < view.now));
        findings
            .require(returned.is_none(), || format!("{returned:?} of {id} had expired, and is in {view:?}"));
    }
}
