//! Limits of its own for work that a call may be spared, such as a memo's run.
//!
//! Whether that work ends must not depend on what its caller has used: another caller, who had used less, would leave a result
//! with which this one fits. However deeply such work nests, a call gets no more than twice its limits.

use super::{Breach, Usage, Vm, meter};

/// The limits that work has had only a part of, as its callers had used more than theirs.
#[derive(Clone, Copy, Default)]
pub(super) struct Cramped {
    cpu: bool,
    memory: bool,
}

impl Vm {
    /// Does `work` under limits that count from now. What it uses still goes on the running call's bill.
    pub fn with_own_limits<T>(&self, work: impl FnOnce() -> T) -> T {
        let shared = &*self.shared;
        let (Usage { cpu, memory, .. }, earlier_steps) = (shared.limit.get(), shared.earlier_steps.get());
        let (spent, held) = (earlier_steps + meter::read().estimate, shared.heap.held_by_call());
        let allow = |cpu, memory| {
            let until_slice = |cpu| shared.slice.get().map_or(cpu, |slice| slice.min(cpu));
            meter::move_allowance(until_slice(shared.cpu.get()), until_slice(cpu));
            (shared.cpu.replace(cpu), shared.heap.replace_limit(memory))
        };
        let own_cpu = cpu.saturating_add(spent.min(cpu)).saturating_sub(earlier_steps);
        let outer = allow(own_cpu, memory.saturating_add(held.min(memory)));
        let was_cramped = shared.cramped.replace(Cramped { cpu: spent > cpu, memory: held > memory });
        let result = work();
        allow(outer.0, outer.1);
        if !self.has_broken_limit() {
            shared.cramped.set(was_cramped);
            shared.heap.collect_if_over_limit();
        }
        result
    }

    /// Whether the last run broke this limit in work that might have kept a whole one of its own.
    pub fn was_cramped(&self, breach: Breach) -> bool {
        let Cramped { cpu, memory } = self.shared.cramped.get();
        breach == Breach::Cpu && cpu || breach == Breach::Memory && memory
    }
}
