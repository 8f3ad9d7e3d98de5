//! Which callees a [trial](crate::trial) leaves out, once one has broken a limit by running them all.
//!
//! It runs as many as fit, as any may write under a counter's value, or give the random part of an id.

use hence_lattice::Text;
use hence_wire::TableSet;

/// The functions that were costly in a trial that was cut short.
#[derive(Clone, Default)]
pub struct Sample {
    /// Only the first call of each is run.
    once: TableSet<Text>,
    /// Even that was too much.
    never: TableSet<Text>,
}

impl Sample {
    /// Returns whether fewer calls will be run.
    pub fn spare(&mut self, costly: TableSet<Text>) -> bool {
        let mut is_smaller = false;
        for function in costly {
            is_smaller |= self.once.insert(function.clone()) || self.never.insert(function);
        }
        is_smaller
    }

    pub fn leaves_out(&self, function: &Text, has_run: bool) -> bool {
        self.never.contains(function) || has_run && self.once.contains(function)
    }
}
