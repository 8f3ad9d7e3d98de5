//! The outcomes of a call's callees, so that its [trials](crate::trial) need not run them again at every depth.

use hence_lattice::{Json, Text};
use hence_wire::message::invoke::Outcome;

/// Nobody is billed for these. A trial runs the callees that did not fit.
const MAX_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Replay {
    ended: Vec<(Text, Json, Outcome)>,
    bytes: usize,
}

impl Replay {
    pub fn add(&mut self, (function, arguments): &(Text, Json), outcome: &Outcome) {
        let bytes = self.bytes + size_of::<(Text, Json, Outcome)>() + arguments.len() + outcome.weight();
        if bytes <= MAX_BYTES {
            self.bytes = bytes;
            self.ended.push((function.clone(), arguments.clone(), outcome.clone()));
        }
    }

    /// A trial has other random numbers than its call, so its arguments may match none.
    pub fn take(&mut self, function: &Text, arguments: &Json) -> Option<Outcome> {
        let same = self.ended.iter().position(|it| it.0 == *function && it.1 == *arguments);
        let at = same.or_else(|| self.ended.iter().position(|it| it.0 == *function))?;
        Some(self.ended.remove(at).2)
    }
}
