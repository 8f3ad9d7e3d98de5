//! Where sets and maps have had many elements removed, so that a page need not pass over each of those again.
//!
//! A queue is read from its front, where all its tombstones and unfolded removes are. The first page to cross them notes the
//! **gap**, and later ones jump it and widen it.
//!
//! **A key has no element within its gaps at their time.** That is a fact about its value and not about its rows, so folds and
//! merges leave it true. For another time, a gap is cut back to leave out each name that may differ between the two.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use hence_causal::{Time, rules};
use hence_lattice::{Key, Op, Stretch};
use hence_wire::SecretTable;

use super::read::Changes;
use crate::effort::{GLANCE, Unfinished};

/// Fewer removed elements than this are quicker to pass over than to keep track of.
const MIN_REMOVED: usize = 64;
/// Gaps that overlap are counted twice when they are joined, so a count must be bounded.
const MAX_REMOVED: usize = 1 << 30;
const MAX_GAPS_A_KEY: usize = 16;
const MAX_KEYS: usize = 256;

#[derive(Clone)]
pub struct Gap {
    pub names: Stretch,
    /// Roughly how many removed elements it spares a page.
    pub removed: usize,
}

/// One key's gaps at one time. They are in no order, and may overlap.
#[derive(Clone, Default)]
pub struct Gaps {
    pub time: Time,
    all: Vec<Gap>,
}

impl Gaps {
    pub fn none_at(time: Time) -> Gaps {
        Gaps { time, all: Vec::new() }
    }

    pub fn around(&self, name: &str) -> Option<&Gap> {
        self.all.iter().find(|gap| gap.names.contains(name))
    }

    /// Notes that there are only removed elements between two names, of which `None` is an end of the collection.
    #[inline]
    pub fn add(&mut self, (after, before): (Option<&str>, Option<&str>), removed: usize) {
        if removed < MIN_REMOVED {
            return;
        }
        let names = Stretch { end: before.map(Into::into), ..Stretch::after(after) };
        let ends_within =
            |gap: &Gap| names.end.is_none() || gap.names.end.is_some() && gap.names.end <= names.end;
        self.all.retain(|gap| !(gap.names.start >= names.start && ends_within(gap)));
        self.all.push(Gap { names, removed: removed.min(MAX_REMOVED) });
        self.keep_largest();
    }

    fn keep_largest(&mut self) {
        self.all.sort_by_key(|gap| std::cmp::Reverse(gap.removed));
        self.all.truncate(MAX_GAPS_A_KEY);
    }

    /// What is left of them at another time. `changes` must have all the key's changes between the two. If that time is the
    /// earlier, none of those may have emptied the key.
    pub(super) fn at(&self, time: Time, changes: Changes) -> Result<Gaps, Unfinished> {
        let is_removal =
            |op: &Op| matches!(op, Op::Remove(_) | Op::RemoveSeen(..) | Op::AssignField(_, None));
        let between = changes.between(time.min(self.time), time.max(self.time));
        changes.effort.afford(GLANCE * between.len() * self.all.len())?;
        // An element that was added since is there now, and one that was removed since was there before.
        let may_fill = between.filter(|op| rules::holds(631) && (time < self.time || !is_removal(op)));
        let mut all = Vec::new();
        for Gap { names, removed } in &self.all {
            let within = may_fill.clone().filter_map(Op::element).filter(|name| names.contains(name));
            let ends = within.map(|name| (name, name)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
            let Some((first, last)) = ends else {
                all.push(Gap { names: names.clone(), removed: *removed });
                continue;
            };
            let below = Stretch { start: names.start.clone(), end: Some(first.clone()) };
            let above = Stretch { end: names.end.clone(), ..Stretch::after(Some(last)) };
            let halves = [below, above].into_iter().filter(|half| half.ends_after(&half.start));
            all.extend(halves.map(|names| Gap { names, removed: removed.div_ceil(2) }));
        }
        Ok(Gaps { time, all })
    }

    fn removed(&self) -> usize {
        self.all.iter().map(|gap| gap.removed).sum()
    }
}

/// The gaps of the keys that have the largest. The serving thread and its workers share one.
#[derive(Clone, Default)]
pub struct GapTable(Arc<Mutex<SecretTable<Key, Gaps>>>);

impl GapTable {
    pub fn lock(&self) -> MutexGuard<'_, SecretTable<Key, Gaps>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }

    /// A key's gaps, if they are of one of these times.
    pub fn within(&self, key: &Key, times: RangeInclusive<Time>) -> Option<Gaps> {
        self.lock().get(key).filter(|gaps| times.contains(&gaps.time)).cloned()
    }

    /// Keeps a key's gaps, unless it has later ones.
    pub fn keep(&self, key: &Key, mut gaps: Gaps) {
        if gaps.all.is_empty() {
            return;
        }
        gaps.keep_largest();
        let mut table = self.lock();
        if table.get(key).is_none_or(|held| held.time <= gaps.time) {
            table.insert(key.clone(), gaps);
        }
        if table.len() > MAX_KEYS {
            // The rest count for half from now on, so that queues which are no longer read go in the end.
            let mut sizes = Vec::from_iter(table.values().map(Gaps::removed));
            let median = *sizes.select_nth_unstable(MAX_KEYS / 2).1;
            table.retain(|_, gaps| gaps.removed() > median);
            table.values_mut().flat_map(|gaps| &mut gaps.all).for_each(|gap| gap.removed /= 2);
        }
    }
}
