//! The promises that only clients who run [errands](crate::errand) can test.

use rustc_hash::FxHashMap;
use serde_json::Value;

use crate::errand::Errand;
use crate::judge::{Findings, Graph};

/// A deed gets the status that it earns or is told to retry, and its ticket bears that status out.
pub fn refusals(graph: &Graph, findings: &mut Findings) {
    let audited = audited(graph);
    for errand in &graph.history.errands {
        let Errand::Deed { deed, ticket, status, body, .. } = errand else { continue };
        let retryable =
            serde_json::from_str::<Value>(body).ok().and_then(|problem| problem["retryable"].as_bool());
        let (is_allowed, counts) = match *status {
            Some(200) => (deed.statuses().contains(&200), 1..=1),
            None | Some(429 | 500..) => {
                (status.is_none() || retryable == Some(true), 0..=i64::from(deed.statuses().contains(&200)))
            }
            Some(status) => (deed.statuses().contains(&status) && retryable == Some(false), 0..=0),
        };
        let count = audited.get(ticket);
        findings.require(is_allowed && count.is_some_and(|count| counts.contains(count)), || {
            format!("{errand:?} was applied {count:?} times")
        });
    }
}

/// Apps share tokens, and nothing else.
pub fn apps(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        match errand {
            Errand::Baton { effect, cause, .. } => {
                findings.require(cause >= effect, || format!("{errand:?}"))
            }
            Errand::CountNextDoor { counts } => findings
                .require(counts.iter().all(|&count| count == 0), || "one app read another's counters".into()),
            _ => {}
        }
    }
}

/// `hence storage delete` builds every index again, and a cluster of level 1 may fail pages until it returns.
pub fn indexes(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        if let Errand::Indexes { sent, ended, body } = errand {
            let is_being_built = body.contains("is not built yet")
                && graph.history.deletions.iter().any(|it| *sent < it.end && it.start < *ended);
            findings.require(body.starts_with(r#"{"wrong":[],"#) || is_being_built, || format!("{errand:?}"));
        }
    }
}

/// The late client takes away its own tag and draft, and leaves all that came after its token.
pub fn late_writes(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        if let Errand::LateWrite { left, .. } = errand {
            findings.require(left == &["both", "second", "late", "second"], || format!("{errand:?}"));
        }
    }
}

/// A counter has every add that its reader's tokens stand for, and no others were made.
pub fn tallies(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        if let Errand::Tally { adds, counts, .. } = errand {
            findings.require(counts.iter().all(|count| count == adds), || format!("{errand:?}"));
        }
    }
}

/// Of two tickets that race for a key, at most one is punched, and each status says truly which.
pub fn rivals(graph: &Graph, findings: &mut Findings) {
    let audited = audited(graph);
    for errand in &graph.history.errands {
        let Errand::Rival { ticket, other, status, .. } = errand else { continue };
        let counts = audited.get(ticket).zip(audited.get(other));
        let is_true = matches!(
            (status, counts),
            (Some(200), Some((1, 0)))
                | (Some(409), Some((0, 1)))
                | (None | Some(429 | 500..), Some((0, 0 | 1) | (1, 0)))
        );
        findings.require(is_true, || format!("{errand:?}, but the two were applied {counts:?} times"));
    }
}

/// How often each ticket was punched.
pub fn audited(graph: &Graph) -> FxHashMap<usize, i64> {
    let mut audited = FxHashMap::default();
    for errand in &graph.history.errands {
        if let Errand::Count { first, counts } = errand {
            audited.extend((*first..).zip(counts.iter().copied()));
        }
    }
    audited
}
