//! What another thread needs of the history, to read some keys at one snapshot.
//!
//! **To add a key takes a few steps, however many changes it has.** The first few changes are copied. For the rest the
//! excerpt shares the generation's chunks, and a busy key's log.

use std::ops::Range;
use std::sync::Arc;

use hence_causal::Time;
use hence_wire::message::read::{Fill, Want};

use super::gaps::{GapTable, Gaps};
use super::generation::{Generation, Shared, Unlogged};
use super::journal::{Change, Journal, Touch};
use super::log::{Log, Weight};
use super::read::Unread;
use super::recent::{Question, Recent, Touches, is_page};
use super::{History, covering_mut};

/// To copy more changes than this costs more than to share them all.
const MAX_COPIES: usize = 512;

pub struct Excerpt {
    generation: Weight,
    base: Time,
    end: Time,
    table: GapTable,
    copies: Journal,
    /// The touches of the keys that have no log, one key after another.
    numbers: Vec<u64>,
    keys: Vec<Entry>,
    /// The memory that it takes in shared journals.
    shared_weight: usize,
}

struct Entry {
    /// Its changes are among the copies otherwise.
    shared: Option<Arc<Shared>>,
    log: Option<Arc<Log>>,
    numbers: Range<usize>,
    gaps: Option<Box<Gaps>>,
}

impl History {
    /// Begins an excerpt for a snapshot that it covers.
    pub fn excerpt(&self, snapshot: Time) -> Excerpt {
        let generation = self.covering(snapshot).expect("a generation covers the snapshot");
        Excerpt {
            generation: generation.logs_weight.clone(),
            base: generation.base,
            end: generation.end,
            table: self.gaps.clone(),
            copies: Journal::default(),
            numbers: Vec::new(),
            keys: Vec::new(),
            shared_weight: 0,
        }
    }
}

impl Excerpt {
    /// Whether it was begun in this generation, however that has grown since.
    pub fn is_of(&self, generation: &Generation) -> bool {
        self.generation.is_clone_of(&generation.logs_weight)
    }

    /// How many wants have been added.
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Roughly the memory that it takes, beside what the history has.
    pub fn weight(&self) -> usize {
        let copies = self.copies.end() as usize * size_of::<(Touch, Change)>();
        copies + size_of_val(&self.numbers[..]) + size_of_val(&self.keys[..]) + self.shared_weight
    }

    /// Whether it may be the last to hold a generation's records and logs, which take long to free.
    pub fn shares_records(&self) -> bool {
        self.shared_weight > 0
    }

    /// Adds a want. The generation that covers `snapshot` must still be [its own](Excerpt::is_of).
    pub fn add(&mut self, history: &mut History, Want { key, selector }: &Want, snapshot: Time) {
        let History { journal, chains, older, newest, .. } = history;
        let (unlogged, first) = (&mut Unlogged::new(), self.numbers.len());
        let (generation, predecessor) = covering_mut(newest, older, snapshot);
        assert!(self.is_of(generation), "an excerpt is of one generation");
        let log = generation.find(key, (chains, journal), predecessor, unlogged).map(|it| it.log.clone());
        let is_copied = log.is_none() && self.copies.end() as usize + unlogged.len() <= MAX_COPIES;
        let times = self.base..=if is_copied { self.end } else { generation.end };
        let gaps = is_page(selector).then(|| self.table.within(key, times)).flatten().map(Box::new);
        let needed = gaps.as_ref().map_or(snapshot, |gaps| snapshot.max(gaps.time));
        let shared = (!is_copied).then(|| generation.share(journal, needed));
        if let Some(shared) = &shared {
            let last = self.keys.iter().rev().find_map(|entry| entry.shared.as_ref());
            if last.is_none_or(|last| !Arc::ptr_eq(last, shared)) {
                self.shared_weight += size_of::<Shared>() + shared.journal.own_weight();
            }
        }
        if is_copied {
            self.numbers.extend(unlogged.iter().map(|&number| self.copies.push_copy(journal.get(number))));
        } else if log.is_none() {
            self.numbers.extend_from_slice(unlogged);
        }
        self.keys.push(Entry { shared, log, numbers: first..self.numbers.len(), gaps });
    }

    /// Answers as the history would have. `at` says which of the added wants it is, unless that has no changes.
    pub fn read(&self, at: Option<usize>, question: Question, allowance: &mut usize) -> Result<Fill, Unread> {
        let unchanged = Entry { shared: None, log: None, numbers: 0..0, gaps: None };
        let Entry { shared, log, numbers, gaps } = at.map_or(&unchanged, |at| &self.keys[at]);
        let (journal, end) = shared.as_ref().map_or((&self.copies, self.end), |it| (&it.journal, it.end));
        let touches = log.as_deref().map_or(Touches::Few(&self.numbers[numbers.clone()]), Touches::Logged);
        Recent { base: self.base, end, journal, touches, table: &self.table, earlier_gaps: gaps.as_deref() }
            .read(question, allowance)
    }
}
