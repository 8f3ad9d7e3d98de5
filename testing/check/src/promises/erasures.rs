//! Clears, expiries, requests to the outside and timers, as `app/witness/erasing.ts` uses them.

use crate::errand::{Erasure, Errand};
use crate::judge::{Findings, Graph};

fn require(graph: &Graph, findings: &mut Findings, is_right: fn(Erasure, bool) -> bool) {
    for errand in &graph.history.errands {
        if let &Errand::Erasure { is_settled, found, .. } = errand {
            findings.require(is_right(found, is_settled), || format!("{errand:?}"));
        }
    }
}

pub fn clears(graph: &Graph, findings: &mut Findings) {
    require(graph, findings, is_cleared);
}

pub fn sends(graph: &Graph, findings: &mut Findings) {
    require(graph, findings, is_sent);
}

pub fn timers(graph: &Graph, findings: &mut Findings) {
    require(graph, findings, is_timed);
}

fn is_cleared(Erasure { request, cleared, expiring, members, .. }: Erasure, is_settled: bool) -> bool {
    members == 5 * request - 4 * cleared
        && (0..=request).contains(&expiring)
        && (!is_settled || (cleared, expiring) == (1, 0))
}

fn is_sent(Erasure { request, answered, misled, .. }: Erasure, is_settled: bool) -> bool {
    misled == 0 && (is_settled.into()..=request).contains(&answered)
}

fn is_timed(Erasure { timer_runs, timer_periods, .. }: Erasure, is_settled: bool) -> bool {
    timer_runs == timer_periods && timer_runs >= is_settled.into()
}

#[test]
fn each_wrong_count_is_found() {
    let judge = |counts: [i64; 8], is_settled| {
        let found = serde_json::from_value(counts.into()).unwrap();
        [is_cleared, is_sent, is_timed].iter().all(|is_right| is_right(found, is_settled))
    };
    let (begun, settled) = ([1, 0, 1, 0, 0, 5, 0, 0], [1, 1, 0, 1, 0, 1, 2, 2]);
    assert!(judge(begun, false) && !judge(begun, true) && judge(settled, true));
    for place in 0..8 {
        assert!(!judge(std::array::from_fn(|at| settled[at] + i64::from(at == place)), true), "{place}");
    }
}
