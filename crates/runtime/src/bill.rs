//! The CPU time and memory that a call has used, and whether all of that is its own doing. Calls share a collector.

use crate::Limits;
use crate::quickjs::{Breach, Usage, Vm};
use crate::report::size;

/// It takes about a millisecond at most for a collection to walk this much.
const NEGLIGIBLE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Bill {
    pub used: Usage,
    /// The engine's count of collections at the end of the last step.
    collections: Option<u64>,
    /// It has paid for a collection that walked other calls' objects.
    is_cpu_in_doubt: bool,
    /// Its garbage may have been collected in another call's step, and so not taken off. Or it has been billed for
    /// decoded values that the host let go, which other calls may be holding.
    is_memory_in_doubt: bool,
}

impl Bill {
    /// Runs a step, which adds what it uses.
    #[inline]
    pub fn add_step<T>(&mut self, vm: &Vm, top_level_bytes: usize, step: impl FnOnce(&mut Usage) -> T) -> T {
        let (collections, orphans) = (vm.collections(), vm.orphans());
        self.is_memory_in_doubt |= self.collections.is_some_and(|before| before != collections);
        // A bill that is in doubt says nothing of what the call holds.
        let own = if self.is_memory_in_doubt { 0 } else { self.used.memory };
        let others_hold = vm.memory().saturating_sub(top_level_bytes + own);
        let result = step(&mut self.used);
        self.is_memory_in_doubt |= vm.orphans() != orphans;
        self.is_cpu_in_doubt |= others_hold > NEGLIGIBLE_BYTES && vm.collections() != collections;
        self.collections = Some(vm.collections());
        result
    }

    /// Whether the call might have kept this limit in an engine of its own.
    pub fn is_in_doubt(&self, breach: Breach) -> bool {
        match breach {
            Breach::Cpu => self.is_cpu_in_doubt,
            Breach::Memory => self.is_memory_in_doubt,
            Breach::Slice => false,
        }
    }
}

impl Limits {
    pub(crate) fn allowance(&self) -> Usage {
        Usage { cpu: self.cpu, memory: self.memory_bytes, ..Usage::default() }
    }

    pub(crate) fn complaint(&self, breach: Breach) -> String {
        match breach {
            Breach::Memory => format!("used more than {} of memory", size(self.memory_bytes)),
            Breach::Cpu | Breach::Slice => format!("used more than {:?} of CPU time", self.cpu),
        }
    }
}
