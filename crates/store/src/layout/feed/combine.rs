//! Makes one fragment of several, for a read or a merge.
//!
//! | The fragments | Are | In memory |
//! |---|---|---|
//! | All appended | put end to end | one row |
//! | All ranked, and [in order as they lie](Survey) | put end to end by a merge | one row |
//! | All ranked, with no `keep` raised | merged as sorted lists | one row of each |
//! | Any others, which only a change of declaration makes | replayed, if nothing older counts; or else logged | all entries |

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use hence_lattice::Order;
use hence_lattice::feed::{compare, replay};

use super::{Form, Growth, Head, take_entry};
use crate::engine::pack::{MAX_NUMBER, Packed, put_chunk, put_number};
use crate::engine::{Cursor, Fault, Reader, Result};

/// An entry in memory, as [`super::put_entry`] wrote it. Equal ones are told apart by their stamps, so that replicas agree.
#[derive(Clone, PartialEq, Eq)]
pub struct Entry(pub Bytes);

impl Entry {
    pub fn json(&self) -> &[u8] {
        json_of(&self.0)
    }
}

#[inline]
pub fn json_of(mut entry: &[u8]) -> &[u8] {
    take_entry(&mut entry).map_or(&[], |(_, json)| json)
}

#[inline]
pub fn compare_entries(a: &[u8], b: &[u8]) -> Ordering {
    compare(json_of(a), json_of(b)).then_with(|| a.cmp(b))
}

impl Ord for Entry {
    fn cmp(&self, other: &Entry) -> Ordering {
        compare_entries(&self.0, &other.0)
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Entry) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// An append, as [`replay`] takes it.
pub type Logged = (Entry, u64, Order);

/// A place among the entries of one fragment.
pub struct Fragment {
    pub head: Head,
    row: Cursor,
    chunk: Bytes,
    /// The current entry, in the chunk. It is empty once there are no more.
    entry: Range<usize>,
    left: u64,
}

impl Fragment {
    /// It stands before the first entry.
    pub fn at(row: Cursor, reader: &Reader) -> Result<Fragment> {
        let (head, entries) = Head::unpack(row.cell()?)?;
        let chunk = row.value(reader)?.unwrap_or_default();
        let start = chunk.len() - entries.len();
        Ok(Fragment { head, chunk, entry: start..start, left: head.held(), row })
    }

    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    fn advance(&mut self, reader: &Reader) -> Result<bool> {
        self.entry.start = self.entry.end;
        let Some(left) = self.left.checked_sub(1) else { return Ok(false) };
        if self.entry.end == self.chunk.len() {
            if !self.row.advance(reader)? || self.row.key().part.is_none() {
                return Err(Fault::Malformed);
            }
            (self.chunk, self.entry) = (self.row.value(reader)?.unwrap_or_default(), 0..0);
        }
        self.entry.end += take_entry(&mut &self.chunk[self.entry.end..])?.0.len();
        self.left = left;
        Ok(true)
    }

    fn entry(&self) -> &[u8] {
        &self.chunk[self.entry.clone()]
    }

    /// Adds appends that do what the fragment does, newest first.
    fn log(mut self, reader: &Reader, log: &mut Vec<Logged>) -> Result<()> {
        while self.advance(reader)? {
            let entry = Entry(self.chunk.slice(self.entry.clone()));
            log.push(match self.head.form {
                Form::Appended => (entry, self.head.growth.limit, Order::Appended),
                Form::Ranked | Form::Sorted => (entry, self.head.growth.limit, Order::Ranked),
                Form::Log(_) => {
                    let mut packed = Packed(entry.json());
                    let (keep, is_ranked) = (packed.number()?, packed.number()? == 1);
                    let order = if is_ranked { Order::Ranked } else { Order::Appended };
                    (Entry(entry.0.slice_ref(packed.0)), keep, order)
                }
            });
        }
        Ok(())
    }
}

/// What some fragments do together.
#[derive(Clone, Copy)]
pub struct Plan {
    pub growth: Growth,
    /// The order of the newest append.
    order: Option<Order>,
    /// The `keep` of the oldest.
    keep: u64,
    is_uniform: bool,
    /// Whether no older fragment counts.
    pub is_final: bool,
}

impl Plan {
    pub const NONE: Plan =
        Plan { growth: Growth::NONE, order: None, keep: 0, is_uniform: true, is_final: false };

    /// Adds a fragment that is older than all so far, unless the plan is final.
    #[inline]
    pub fn add_older(&mut self, head: Head) {
        if self.is_final {
            return;
        }
        self.growth = self.growth.after(head.growth);
        if head.growth.count > 0 {
            let order = if head.form == Form::Appended { Order::Appended } else { Order::Ranked };
            self.is_uniform &= *self.order.get_or_insert(order) == order
                && match head.form {
                    Form::Appended | Form::Sorted => true,
                    Form::Ranked => self.keep <= head.growth.limit,
                    Form::Log(_) => false,
                };
            self.keep = head.growth.limit;
        }
        let is_appended = self.order_if_uniform() == Some(Order::Appended);
        self.is_final = head.is_final() || self.growth.limit == 0 || is_appended && self.growth.is_full();
    }

    pub fn order_if_uniform(&self) -> Option<Order> {
        self.is_uniform.then(|| self.order.unwrap_or_default())
    }
}

/// What the heads of some fragments show.
pub struct Survey {
    /// Their form together, if they need only be put end to end. So it is with ranked ones if entries come in about their
    /// order, and the heads are enough to tell.
    pub end_to_end: Option<Form>,
    /// Whether that is so, and the heads hold all the entries.
    pub are_whole: bool,
}

impl Survey {
    const MUST_COMBINE: Survey = Survey { end_to_end: None, are_whole: false };

    /// It is given the heads that a plan has counted, and the entries in each, newest first.
    #[inline]
    pub fn of(plan: Plan, heads: &[(Head, &[u8])]) -> Result<Survey> {
        let Some(order) = plan.order_if_uniform() else { return Ok(Survey::MUST_COMBINE) };
        let (mut are_whole, mut lowest) = (true, None);
        for &(head, mut entries) in heads {
            if order == Order::Ranked
                && head.held() > 0
                && (!are_whole
                    || lowest.is_some() && entries.is_empty()
                    || lowest.is_some_and(|lowest| compare_entries(lowest, first_of(entries)).is_lt()))
            {
                return Ok(Survey::MUST_COMBINE);
            }
            let mut seen = 0;
            while !entries.is_empty() {
                (lowest, seen) = (Some(take_entry(&mut entries)?.0), seen + 1);
            }
            are_whole &= seen == head.held();
        }
        let form = if order == Order::Ranked { Form::Ranked } else { Form::Appended };
        Ok(Survey { end_to_end: Some(form), are_whole })
    }
}

#[inline]
fn first_of(mut entries: &[u8]) -> &[u8] {
    take_entry(&mut entries).map_or(&[], |(entry, _)| entry)
}

/// The entries of the combined fragment, as it would hold them.
pub struct Combined {
    pub head: Head,
    left: u64,
    source: Source,
}

enum Source {
    /// Oldest first.
    Chain(Vec<Fragment>),
    /// Those that have entries left, in the order of their greatest, and whether that of the last has been given.
    Merge(Vec<Fragment>, bool),
    /// The next is last.
    Memory(Vec<Entry>, Option<Entry>),
}

impl Combined {
    /// Combines the fragments that a plan has counted, which are newest first.
    pub fn of(plan: Plan, mut fragments: Vec<Fragment>, reader: &Reader) -> Result<Combined> {
        let (form, source) = match plan.order_if_uniform() {
            Some(Order::Appended) => {
                fragments.reverse();
                (Form::Appended, Source::Chain(fragments))
            }
            Some(Order::Ranked) => {
                fragments.iter_mut().try_for_each(|it| it.advance(reader).map(drop))?;
                fragments.retain(|it| !it.entry.is_empty());
                fragments.sort_unstable_by(|a, b| compare_entries(a.entry(), b.entry()));
                (Form::Ranked, Source::Merge(fragments, false))
            }
            None => return Ok(Combined::of_log(plan, log_of(fragments, reader)?)),
        };
        let head = Head::new(plan.growth, form, plan.is_final);
        Ok(Combined { head, left: head.held(), source })
    }

    /// Combines any appends, which are newest first.
    pub fn of_log(plan: Plan, log: Vec<Logged>) -> Combined {
        let (form, entries) = if plan.is_final {
            let is_sorted = log.first().is_some_and(|&(.., order)| order == Order::Ranked);
            (if is_sorted { Form::Ranked } else { Form::Appended }, replay(log.into_iter().rev()).into())
        } else {
            (Form::Log(log.len() as u64), log.iter().rev().map(wrap).collect())
        };
        let head = Head::new(plan.growth, form, plan.is_final);
        Combined { head, left: head.held(), source: Source::Memory(entries, None) }
    }

    /// The next entry, from the top.
    #[inline]
    pub fn next(&mut self, reader: &Reader) -> Result<Option<&[u8]>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let entry = match &mut self.source {
            Source::Chain(fragments) => {
                while !fragments.last_mut().ok_or(Fault::Malformed)?.advance(reader)? {
                    fragments.pop();
                }
                fragments.last().map(Fragment::entry)
            }
            Source::Merge(fragments, is_given) => {
                if std::mem::replace(is_given, true) {
                    advance_greatest(fragments, reader)?;
                }
                fragments.last().map(Fragment::entry)
            }
            Source::Memory(entries, given) => {
                *given = entries.pop();
                given.as_ref().map(|entry| &entry.0[..])
            }
        };
        entry.ok_or(Fault::Malformed).map(Some)
    }
}

/// Moves the last fragment on, and to its place among the others. It mostly stays the greatest, which takes one comparison.
#[inline]
fn advance_greatest(fragments: &mut Vec<Fragment>, reader: &Reader) -> Result<()> {
    let (greatest, others) = fragments.split_last_mut().ok_or(Fault::Malformed)?;
    if greatest.advance(reader)? {
        let is_above = |other: &&Fragment| compare_entries(other.entry(), greatest.entry()).is_gt();
        let place = others.len() - others.iter().rev().take_while(is_above).count();
        if place < others.len() {
            fragments[place..].rotate_right(1);
        }
    } else {
        fragments.pop();
    }
    Ok(())
}

/// Appends that do what these fragments do. Both are newest first.
pub fn log_of(fragments: Vec<Fragment>, reader: &Reader) -> Result<Vec<Logged>> {
    let mut log = Vec::new();
    fragments.into_iter().try_for_each(|fragment| fragment.log(reader, &mut log))?;
    Ok(log)
}

/// An append as an entry of a [log](Form::Log).
fn wrap((entry, keep, order): &Logged) -> Entry {
    let (mut inside, mut wrapped) = (Vec::new(), vec![0; 8]);
    put_number(&mut inside, MAX_NUMBER.min(*keep));
    put_number(&mut inside, (*order == Order::Ranked).into());
    inside.extend_from_slice(&entry.0);
    put_chunk(&mut wrapped, &inside);
    Entry(wrapped.into())
}
