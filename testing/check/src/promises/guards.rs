//! The writes under one guard must form a chain in which each saw the one before. In such a chain
//! each has seen more than the one before, which tells the order.

use rustc_hash::FxHashMap;

use crate::judge::{Findings, Graph, Write};

pub fn check(graph: &Graph, findings: &mut Findings) {
    let mut chains = FxHashMap::<&str, Vec<&Write>>::default();
    for write in graph.rooms.values().flat_map(|room| room.writes.iter().flatten()) {
        if let Some(guard) = write.operation.plan.guard.as_ref().filter(|_| write.acknowledged.is_some()) {
            chains.entry(guard).or_default().push(write);
        }
    }
    for (guard, mut chain) in chains {
        chain.sort_by_key(|write| write.saw.0.iter().sum::<u32>());
        for (earlier, later) in chain.iter().zip(&chain[1..]) {
            findings.require(earlier.is_in(later.saw), || {
                format!("under {guard}, {earlier} and {later} did not see each other")
            });
        }
    }
}
