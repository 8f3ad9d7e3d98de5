//! What a store shows to a machine that runs beside it, on the same thread.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Record;
use hence_lattice::spans::Spans;

use crate::{Advance, Uplink};

pub trait Tailed {
    fn uplink(&self) -> &Uplink;

    /// Its frontier, the spans that it answers reads of, and its latest records. `None` while it holds nothing.
    fn tail(&mut self) -> Option<(Time, &Spans, &mut Tail)>;
}

/// The records since they were last taken. The default keeps none, so whoever has taken them must go on, or reset it.
#[derive(Default)]
pub struct Tail {
    /// With the time up to which they are complete.
    kept: Option<(Vec<Arc<Record>>, Time)>,
}

impl Tail {
    pub fn extend(&mut self, advance: Advance) {
        self.kept.take_if(|(_, through)| *through != advance.after);
        if let Some((records, through)) = &mut self.kept {
            records.extend(advance.records);
            *through = advance.frontier;
        }
    }

    /// All the records from the last call's frontier to this one, in order. `None` if it does not have just those.
    pub fn take(&mut self, frontier: Time) -> Option<Vec<Arc<Record>>> {
        let (records, through) = self.kept.replace((Vec::new(), frontier))?;
        (through == frontier).then_some(records)
    }
}
