//! Collects what readers saw of the order of concurrent writes. One order exists if that has no cycle.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::Id;
use crate::judge::{Findings, Write};
use crate::plan::Cell;

/// A write's change to a cell. The operation also names the room.
type Node = (Cell, Id);

#[derive(Default)]
pub struct Order {
    later: FxHashMap<Node, FxHashSet<Node>>,
}

impl Order {
    pub fn note(&mut self, cell: Cell, earlier: &Write, later: &Write) {
        let (earlier, later) = (earlier.operation.id, later.operation.id);
        if earlier != later {
            self.later.entry((cell, earlier)).or_default().insert((cell, later));
        }
    }

    /// Takes away writes that nothing precedes for as long as there are any. A cycle is left over.
    pub fn check(mut self, findings: &mut Findings) {
        let mut preceded = FxHashMap::<Node, usize>::default();
        self.later.values().flatten().for_each(|&node| *preceded.entry(node).or_default() += 1);
        let mut first: Vec<Node> =
            self.later.keys().copied().filter(|node| !preceded.contains_key(node)).collect();
        while let Some(node) = first.pop() {
            for next in self.later.remove(&node).unwrap_or_default() {
                let count = preceded.entry(next).or_default();
                *count -= 1;
                if *count == 0 {
                    first.push(next);
                }
            }
        }
        let earliest = self.later.iter().min_by_key(|((_, operation), _)| operation);
        findings.require(earliest.is_none(), || {
            let ((cell, operation), later) = earliest.expect("there is one");
            let later: Vec<Id> = later.iter().map(|&(_, operation)| operation).collect();
            format!("readers disagree on the order in {cell:?}, around operations {operation} and {later:?}")
        });
    }
}
