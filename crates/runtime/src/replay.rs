//! The outcomes of a call's callees, so that its [trials](crate::trial) need not run them again at every depth.

use hence_lattice::{Json, Text};
use hence_wire::message::invoke::Outcome;

/// Nobody is billed for these. A trial runs the callees that did not fit.
const MAX_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Replay {
    ended: Vec<Ended>,
    bytes: usize,
}

#[derive(Clone)]
struct Ended {
    function: Text,
    /// Unless they did not fit.
    arguments: Option<Json>,
    outcome: Outcome,
    /// The caller's, once it had the callee's writes.
    mark: u32,
}

impl Replay {
    pub fn add(&mut self, (function, arguments): &(Text, Json), outcome: &Outcome, mark: u32) {
        let bytes = self.bytes + size_of::<Ended>() + outcome.weight();
        if bytes <= MAX_BYTES {
            let arguments = (bytes + arguments.len() <= MAX_BYTES).then(|| arguments.clone());
            self.bytes = bytes + arguments.as_ref().map_or(0, |it| it.len());
            let function = function.clone();
            self.ended.push(Ended { function, arguments, outcome: outcome.clone(), mark });
        }
    }

    /// An outcome and its mark. A trial has other random numbers than its call, so its arguments may match none.
    pub fn take(&mut self, function: &Text, arguments: &Json) -> Option<(Outcome, u32)> {
        let same = self
            .ended
            .iter()
            .position(|it| it.function == *function && it.arguments.as_ref() == Some(arguments));
        let at = same.or_else(|| self.ended.iter().position(|it| it.function == *function))?;
        let Ended { outcome, mark, .. } = self.ended.remove(at);
        Some((outcome, mark))
    }
}
