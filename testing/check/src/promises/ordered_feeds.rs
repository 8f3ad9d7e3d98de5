//! Ordered feeds, as `app/witness/ranking.ts` uses them.

use std::collections::BTreeSet;

use crate::errand::{Errand, Lane};
use crate::judge::{Findings, Graph};

/// As in the app.
const KEEP: usize = 4;

fn greatest(lane: &Lane) -> Vec<u8> {
    let mut all = lane.appended.clone();
    all.sort_unstable();
    all.into_iter().rev().take(KEEP).collect()
}

pub fn check(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        let Errand::Ranked(view) = errand else { continue };
        let distinct = BTreeSet::from_iter(view.lanes.iter().flat_map(greatest));
        let is_right =
            view.lanes.iter().all(|lane| lane.newest == greatest(lane) && lane.recalled == lane.newest)
                && view.merged.iter().eq(distinct.iter().rev().take(KEEP));
        findings.require(is_right, || format!("{view:?}"));
    }
}
