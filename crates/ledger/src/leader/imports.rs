//! **An import holds every guard of its app** (rule 363): no guarded write that has not seen it is stamped after it.
//!
//! While an import commits, its time is not known, so those writes wait. Its record is sent only once every ledger has heard
//! of that, and has closed all that it had stamped by then.

use hence_causal::{Time, View, rules};
use hence_wire::import::Phase;
use hence_wire::map::Map;
use hence_wire::message::append::{Attempt, Verdict};

/// Why a guarded attempt cannot count yet, if an import is in its way.
pub fn objection(attempt: &Attempt, map: &Map) -> Option<Verdict> {
    let is_at_stake = attempt.claim.is_a_request() && !attempt.writes().is_empty() && rules::holds(363);
    let import = map.import.as_ref().filter(|_| is_at_stake)?;
    let missed = |phase| time_of(phase).filter(|&time| attempt.view.snapshot() < time);
    let behind = |time| Verdict::Behind(View::at(time));
    let verdict = match import.phase {
        Phase::Committing => Some(Verdict::NotNow),
        phase => missed(phase).map(behind),
    };
    let is_of_app =
        attempt.commit().and_then(|it| it.code.as_ref()).is_some_and(|code| code.app == import.app);
    // Earlier imports count for every app, as few attempts are that old.
    let of_earlier = || import.earlier.iter().rev().find(|it| time_of(it.phase).is_some());
    verdict.filter(|_| is_of_app).or_else(|| missed(of_earlier()?.phase).map(behind))
}

fn time_of(phase: Phase) -> Option<Time> {
    if let Phase::Committed(time) | Phase::Done(time) = phase { Some(time) } else { None }
}
