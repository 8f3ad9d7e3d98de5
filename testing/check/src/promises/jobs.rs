//! A job exists just if its request's writes do, and its own count exactly once. It sees its cause, and so does whoever sees it.

use crate::errand::{Errand, JobCounts};
use crate::judge::{Findings, Graph};

/// A request that seems younger at the audit was dated by clocks that have since been put back. Its timed jobs are not due.
const MIN_AGE_MS: i64 = 2000;

pub fn check(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        if let &Errand::Jobs { is_audit, age_ms, counts, .. } = errand {
            findings.require(are_right(counts, is_audit, age_ms), || format!("{errand:?}"));
        }
    }
}

fn are_right(counts: JobCounts, is_audit: bool, age_ms: i64) -> bool {
    let JobCounts { request, dropped, plain, guarded, timed, flaky, chained } = counts;
    let (least, least_timed) = (i64::from(is_audit), i64::from(is_audit && age_ms >= MIN_AGE_MS));
    (least..=1).contains(&request)
        && dropped == 0
        && [plain, guarded].iter().all(|count| (least..=request).contains(count))
        && [timed, flaky].iter().all(|count| (least_timed..=request).contains(count))
        && (least_timed..=flaky).contains(&chained)
}

#[test]
fn a_job_that_is_lost_repeated_uncaused_or_should_not_exist_is_found() {
    let judge = |counts: [i64; 7], is_audit| {
        are_right(serde_json::from_value(counts.into()).unwrap(), is_audit, 9000)
    };
    assert!(
        judge([1, 0, 1, 1, 1, 1, 1], true) && judge([1, 0, 1, 0, 0, 1, 0], false) && judge([0; 7], false)
    );
    assert!(!judge([1, 0, 1, 1, 1, 1, 0], true));
    for wrong in [[1, 0, 2, 0, 0, 0, 0], [0, 0, 0, 1, 0, 0, 0], [1, 0, 0, 0, 0, 0, 1], [1, 1, 0, 0, 0, 0, 0]]
    {
        assert!(!judge(wrong, false), "{wrong:?}");
    }
}
