//! The other checkers take a restored cluster's answers like any others. So they show that it has whole requests, their
//! causes, the right values and the first outcome for each key. This one shows that those are the right requests.

use rustc_hash::FxHashMap;

use crate::history::Purpose;
use crate::judge::{Findings, Graph};
use crate::plan::WRITERS;

pub fn check(graph: &Graph, findings: &mut Findings) {
    let mut snapshots = FxHashMap::default();
    for audit in &graph.observations {
        let Purpose::Restored { after, before } = audit.operation.purpose else { continue };
        let (room, vector, attempt) = (graph.room(audit), audit.vector(), audit.attempt);
        let lost = room.oldest_missing(vector).filter(|&(acknowledged, _)| acknowledged < after);
        findings.require(lost.is_none(), || format!("{attempt} lacks {}", lost.expect("there is one").1));
        for write in (0..WRITERS).filter_map(|writer| room.write(writer, vector.0[writer])) {
            findings.require(write.operation.began < before, || {
                format!("{attempt} has {write}, which was sent later")
            });
        }
        let first = *snapshots.entry((&audit.operation.plan.room, after, before)).or_insert(vector);
        findings.require(first.covers(vector) && vector.covers(first), || {
            format!("{attempt} saw {vector:?}, and another read there {first:?}")
        });
    }
}
