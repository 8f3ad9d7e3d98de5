//! What the memo that has its turn has depended on.
//!
//! **Unless it is marked incomplete, a run's result follows from its argument and the keys of its read set.** The numbers
//! that it reads are [traced](Trace). One that reaches the result without having been inspected leaves a
//! [hole](hence_memo::Hole) there. None can leave its run in any other way, since arguments and errors pass as text.

use std::cell::{Cell, RefCell};

use hence_causal::rules;
use hence_lattice::Family;
use hence_memo::{Inputs, Memo};

use crate::json::Holes;
use crate::quickjs::{Attempt, Inspected, Trace, Vm};

/// One run's.
pub struct Dependencies {
    pub inputs: Inputs,
    inspected: Inspected,
    /// Where its result has traced numbers, once that has been encoded.
    holes: Holes,
    /// Whether the inputs are all that it depended on, so that its result may be kept.
    pub is_complete: bool,
    /// The caller's writes are seen as they were when it asked.
    mark: u32,
    /// How many runs this one is inside, itself included.
    depth: u8,
}

impl Dependencies {
    pub fn new(inputs: Inputs, mark: u32, depth: u8) -> Dependencies {
        Dependencies {
            inputs,
            inspected: Inspected::default(),
            holes: Holes::new(),
            is_complete: true,
            mark,
            depth,
        }
    }

    /// Pairs them with the result of their run, which is over.
    pub fn with<'a>(&'a mut self, json: &'a str) -> Memo<'a> {
        // Anything in the result may depend on a number that the run has looked at.
        let is_inspected = |key| Trace::new(key).is_some_and(|trace| self.inspected.contains(trace));
        self.holes.retain(|hole| !(rules::holds(630) && is_inspected(hole.key)));
        self.inputs.with(json, &self.holes)
    }
}

/// Holds the dependencies of the run that has its turn. While none has, it notes nothing.
#[derive(Default)]
pub struct RunningMemo(RefCell<Option<Dependencies>>, Cell<u64>);

impl RunningMemo {
    /// Does `work` as the turn of the run that has these dependencies, and adds to them.
    pub fn take_turn<T>(
        &self,
        vm: &Vm,
        dependencies: Dependencies,
        work: impl FnOnce() -> T,
    ) -> (Dependencies, T) {
        let (clock_reads, mut inspected) = (vm.clock_reads(), dependencies.inspected);
        let outer = self.0.replace(Some(dependencies));
        let result = vm.noting_inspections(&mut inspected, work);
        // Whether the stack runs out depends on how deep the caller was.
        if vm.take_overflow() || vm.clock_reads() != clock_reads {
            self.depend_on_chance();
        }
        (Dependencies { inspected, ..self.0.replace(outer).expect("it was put there above") }, result)
    }

    #[inline]
    fn get<T>(&self, part: impl FnOnce(&Dependencies) -> T) -> Option<T> {
        self.0.borrow().as_ref().map(part)
    }

    #[inline]
    pub fn is_running(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// How many runs the running code is inside.
    pub fn depth(&self) -> u8 {
        self.get(|it| it.depth).unwrap_or(0)
    }

    /// How far its caller's writes had come when that asked for it.
    #[inline]
    pub fn mark(&self) -> Option<u32> {
        self.get(|it| it.mark)
    }

    /// The place in its read set of the next key that it reads.
    #[inline]
    pub fn next_key(&self) -> Option<u32> {
        self.get(|it| it.inputs.key_count())
    }

    /// Notes a read.
    #[inline]
    pub fn depend_on(&self, vm: &Vm, family: Family, id: &str) -> Attempt<()> {
        self.add_inputs(vm, |inputs| inputs.read(family, id))
    }

    /// A memo depends on all that the memos inside it did, whether they ran or were recalled.
    #[inline]
    pub fn inherit(&self, vm: &Vm, nested: Memo) -> Attempt<()> {
        self.add_inputs(vm, |inputs| _ = rules::holds(38).then(|| inputs.include(nested)))
    }

    #[inline]
    fn add_inputs(&self, vm: &Vm, add: impl FnOnce(&mut Inputs)) -> Attempt<()> {
        vm.check_time()?;
        let growth = self.0.borrow_mut().as_mut().map(|Dependencies { inputs, .. }| {
            let before = inputs.bytes();
            add(inputs);
            inputs.bytes() - before
        });
        growth.map_or(Ok(()), |bytes| vm.charge(bytes))
    }

    /// A result that may depend on the time or on a random number is good for its own call only.
    pub fn depend_on_chance(&self) {
        self.1.update(|count| count + 1);
        if let Some(dependencies) = &mut *self.0.borrow_mut() {
            dependencies.is_complete &= !rules::holds(39);
        }
    }

    /// How often any code, in a memo or not, has come to depend on chance.
    pub fn chances(&self) -> u64 {
        self.1.get()
    }

    /// Lets `encode` list the holes of the running call's result, if that is a memo's.
    #[inline]
    pub fn with_holes<T>(&self, encode: impl FnOnce(Option<&mut Holes>) -> T) -> T {
        let mut holes = Holes::new();
        let encoded = encode(self.is_running().then_some(&mut holes));
        if let Some(dependencies) = &mut *self.0.borrow_mut() {
            dependencies.holes = holes;
        }
        encoded
    }
}
