//! What one run has missed, asked for and been sent. [`misses`](crate::misses) does the asking.

use std::collections::BTreeSet;
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{Tag, Value};
use hence_wire::message::read::Want;
use hence_wire::{SecretSet, codec};
use smallvec::SmallVec;

use crate::call::CallId;
use crate::decoded::Source;
use crate::forecast::ReadKind;
use crate::overlay::Parts;

/// What one read asks for must fit a frame.
const MAX_WANTED_BYTES: usize = codec::MAX_FRAME / 4;

#[derive(Default)]
pub struct Fetches {
    /// Misses that have not been sent yet, and the calls that wait for misses.
    pub wants: Wants,
    pub missing: Vec<CallId>,
    /// The read under way, if any, and the weight of what it asks for.
    pub read: Option<u64>,
    pub asking_bytes: usize,
    /// The keys that it has missed. One that it misses again is sent to it, since the cache may not keep it.
    pub asked: SecretSet<Tag>,
    /// The values that it has been sent, and their weight.
    pub fetched: Parts<(Value, Source)>,
    pub fetched_bytes: usize,
    pub reach: Reach,
    /// The snapshot that these are of, if that is not the run's. Only a run that has ended [looks later](crate::lives).
    pub later: Option<Time>,
    /// The kind of its first read, until it has had a second.
    pub first_read: Option<ReadKind>,
}

/// How much a run's merges and pages fetch.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Reach {
    /// More than they may need, to save trips.
    #[default]
    Ahead,
    /// Only what they are sure to need, as reading ahead may have been too large. A page under writes may be fetched so much
    /// longer than itself. That doubles with each read, and falls after one that is too large.
    Exact { page_slack: u32 },
}

impl Fetches {
    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.wants.weight() + self.asking_bytes + self.fetched_bytes
    }
}

/// What a job's next read will ask for, each once. A call says again whatever there was no room for.
#[derive(Default)]
pub struct Wants {
    in_order: Vec<Want>,
    pub all: SecretSet<Want>,
    bytes: usize,
    /// The calls that it is for. One that has asked in several steps may be here several times.
    pub calls: Calls,
    pub search: Option<Box<Search>>,
}

/// The search for the call whose read was too large.
pub struct Search {
    /// How many calls may ask at once meanwhile.
    pub max_calls: usize,
    /// Those of that read which have had no answer since.
    pub suspects: BTreeSet<CallId>,
}

pub type Calls = SmallVec<[CallId; 1]>;

impl Wants {
    pub fn add(&mut self, call: CallId, want: Want) {
        if self.calls.last() != Some(&call) {
            if self.search.as_ref().is_some_and(|search| self.calls.len() >= search.max_calls) {
                return;
            }
            self.calls.push(call);
        }
        let is_repeat = self.in_order.last() == Some(&want);
        if self.bytes < MAX_WANTED_BYTES && !is_repeat && self.all.insert(want.clone()) {
            self.bytes += codec::size(&want);
            self.in_order.push(want);
        }
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        2 * (self.in_order.len() * size_of::<Want>() + self.bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }

    pub fn take(&mut self, most: usize) -> Arc<[Want]> {
        match self.in_order.len() > most {
            true => self.in_order.drain(..most).collect(),
            false => {
                let all = std::mem::take(&mut self.in_order);
                self.clear();
                all.into()
            }
        }
    }

    pub fn clear(&mut self) {
        *self = Wants { search: self.search.take(), ..Wants::default() };
    }
}
