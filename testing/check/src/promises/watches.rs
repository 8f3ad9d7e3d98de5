//! A client's live queries advance together, never go back, hold its own writes and every earlier barrier, and do not
//! sleep through a write.

use crate::errand::{Errand, WatchAnswer};
use crate::history::{Fault, Micros, SECOND, Service};
use crate::judge::{Findings, Graph};

/// A gateway that cannot hear of writes has 5 s to say so.
const TO_WAKE: Micros = 8 * SECOND;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        if let Errand::Watch(answer) = errand {
            findings.require(is_right(answer, &graph.history.faults), || format!("{answer:?}"));
        }
    }
}

fn is_right(answer: &WatchAnswer, faults: &[Fault]) -> bool {
    let &WatchAnswer { deadline, status, before, counts, owed, begun, next_visible, .. } = answer;
    // While a ledger has stopped, some machines' frontiers may stay a little short of others'.
    let has_overslept = next_visible.is_some_and(|visible| {
        let stops = faults.iter().filter(|fault| fault.service < Service::All && fault.began < deadline);
        stops.map(|fault| fault.healed).fold(visible, Micros::max) + TO_WAKE < deadline
    });
    (status == 200 || status == 204 && !has_overslept)
        && counts == [counts[0]; 3]
        && (owed.max(before[0])..=begun).contains(&counts[0])
}

#[test]
fn an_answer_that_is_torn_old_or_overdue_is_found() {
    let judge = |status, counts, owed, next_visible| {
        let (id, deadline, before, begun) = (String::new(), 20 * SECOND, [1; 3], 2);
        is_right(&WatchAnswer { id, deadline, status, before, counts, owed, begun, next_visible }, &[])
    };
    assert!(judge(200, [2; 3], 2, Some(0)) && judge(204, [1; 3], 0, Some(19 * SECOND)));
    assert!(!judge(204, [1; 3], 0, Some(SECOND)) && !judge(204, [1; 3], 2, None));
    assert!([[2, 1, 2], [0; 3], [3; 3]].iter().all(|&counts| !judge(200, counts, 0, None)));
}
