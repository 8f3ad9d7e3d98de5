//! A key's value with the [overlay](crate::overlay) folded in, which a call keeps from one read to the next.
//!
//! Only a part of a set or a map may be known. Then the ops on the known names have been applied, and the others have
//! not. A read that needs more takes just that from the snapshot, applies the ops on the names that are new, and adds
//! it. So a miss does not cost time for all the writes before it (rule 350).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use hence_lattice::{Effect, Life, Op, Selector, Stretch, Text, Value};
use smallvec::{SmallVec, smallvec};

use crate::ops::{Ops, Place};

/// One that has had this much added begins again, so that a call does not keep all that it pages through.
const MAX_ADDED_BYTES: usize = 32 << 20;

/// So many reads fold every op again, before an index is made. Each of many callees would hold its own (rule 354).
/// A miss counts twice: as it asks, and when it is answered.
const READS_WITHOUT_INDEX: u32 = 16;

/// The parts of a key's value at the snapshot that a read waits for.
pub type Needed = SmallVec<[Selector; 1]>;

/// Gives what is cached of the key: all of it, or at least that of some parts.
pub trait Cached: FnMut(Option<&[Selector]>) -> Option<Value> {}

impl<T: FnMut(Option<&[Selector]>) -> Option<Value>> Cached for T {}

pub struct Folded {
    pub value: Value,
    /// The key's life before the request's own writes. What the request finds holds only as long as that does.
    pub inherited: Life,
    /// How far the call's writes have been folded.
    pub mark: u32,
    /// How many more elements it holds for the ops that have been applied, if that has been counted and none was dropped.
    growth: Option<i64>,
    /// Made when it is first needed, which for most keys is never.
    names: Option<Box<Names>>,
    /// How many reads have added to it, and after how many it next tries to begin again from all that is at hand. That
    /// is far cheaper than to add each part of it, but folds every op, so it is tried ever less often.
    additions: u32,
    next_fresh_start: u32,
    added_bytes: usize,
}

/// The ops up to the mark, by member or field.
#[derive(Default)]
struct Names {
    ops: BTreeMap<Text, SmallVec<[Place; 1]>>,
    /// Those that some op may have removed.
    removed: BTreeSet<Text>,
    /// Those that are not known, and perhaps some that have since become so.
    unknown: Vec<Text>,
    /// How many ops there are.
    places: usize,
    /// The last clear or date, either of which may empty the key.
    last_clear: Option<Place>,
}

impl Names {
    fn note(&mut self, places: impl Iterator<Item = Place>, ops: &Ops, value: &Value) {
        for place in places {
            let (op, _) = ops.get(place);
            if !op.changes_contents() {
                self.last_clear = Some(place);
            }
            let Some(name) = op.element() else { continue };
            let places = self.ops.entry(name.clone()).or_default();
            if places.is_empty() && !knows(value, name) {
                self.unknown.push(name.clone());
            }
            places.push(place);
            self.places += 1;
            if !matches!(op, Op::Insert(_) | Op::AssignField(_, Some(_))) {
                self.removed.insert(name.clone());
            }
        }
    }
}

impl Folded {
    /// Folds all the ops up to `mark` over what is cached or fetched, if either is enough for `selector`.
    pub fn new(
        mark: u32,
        selector: &Selector,
        ops: &Ops,
        is_read_again: bool,
        cached: &mut impl Cached,
        fetched: Option<&Value>,
    ) -> Result<Folded, Needed> {
        let needed = selector.before(ops.all(mark).map(|place| ops.get(place).0));
        let (depth, _) = needed[0].depth();
        let is_enough = |base: &Value| needed.iter().all(|part| base.answers(part));
        // A loop over one collection takes all that is cached of it, so as to fold each write once.
        let cached =
            ops.cleared(mark).or_else(|| cached((!is_read_again).then_some(&needed)).filter(is_enough));
        let mut value = cached.or_else(|| fetched.filter(|base| is_enough(base)).cloned()).ok_or(needed)?;
        if let Value::Feed(feed) = value.contents_mut() {
            feed.widen(depth);
        }
        let inherited = ops.inherited(&value);
        let growth = apply(&mut value, ops.all(mark), ops);
        Ok(Folded { growth, ..Folded::of(value, inherited, mark) })
    }

    /// Takes a value that has been folded already.
    pub fn of(value: Value, inherited: Life, mark: u32) -> Folded {
        Folded {
            value,
            inherited,
            mark,
            growth: None,
            names: None,
            additions: 0,
            next_fresh_start: 0,
            added_bytes: 0,
        }
    }

    /// Whether it is only some stretches of a set or a map.
    pub fn is_partial(&self) -> bool {
        match self.value.contents() {
            Value::Set(set) => set.known().is_some(),
            Value::Map(map) => map.known().is_some(),
            _ => false,
        }
    }

    /// Folds in the writes up to `mark`. False if it has later ones that may alter what `selector` finds.
    pub fn move_to(&mut self, mark: u32, selector: &Selector, ops: &Ops) -> bool {
        if mark < self.mark {
            let (Selector::Element(name), true) = (selector, self.value.life().is_undated()) else {
                return false;
            };
            let names = &*self.names(ops).0;
            let last = names.ops.get(name).and_then(|places| places.last());
            return last.into_iter().chain(&names.last_clear).all(|place| place.is_before(mark));
        }
        let marks = std::mem::replace(&mut self.mark, mark)..mark;
        if let Some(names) = &mut self.names {
            names.note(ops.own(marks.clone()), ops, &self.value);
        }
        let growth = apply(&mut self.value, ops.own(marks), ops);
        self.growth = self.growth.zip(growth).map(|(earlier, more)| earlier + more);
        true
    }

    /// Adds what it lacks to answer `selector`, or says what must be fetched first. `None` if it must begin again.
    pub fn complete(
        &mut self,
        selector: &Selector,
        ops: &Ops,
        cached: &mut impl Cached,
        fetched: Option<&Value>,
    ) -> Option<Result<(), Needed>> {
        if self.value.answers(selector) {
            return Some(Ok(()));
        }
        let is_collection = matches!(self.value.contents(), Value::Set(_) | Value::Map(_));
        if !is_collection || self.growth.is_none() || self.added_bytes > MAX_ADDED_BYTES {
            return None;
        }
        if self.additions >= self.next_fresh_start {
            self.next_fresh_start = self.additions.saturating_mul(4).max(1);
            if let Ok(fresh) = Folded::new(self.mark, selector, ops, true, cached, fetched) {
                *self =
                    Folded { additions: self.additions, next_fresh_start: self.next_fresh_start, ..fresh };
                return Some(Ok(()));
            }
        }
        if self.names.is_none() && self.additions < READS_WITHOUT_INDEX {
            // One that must fetch first has folded them too, and thousands may wait side by side.
            self.additions += 1;
            let (additions, next_fresh_start) = (self.additions, self.next_fresh_start);
            let fresh = Folded::new(self.mark, selector, ops, false, cached, fetched);
            return Some(fresh.map(|fresh| *self = Folded { additions, next_fresh_start, ..fresh }));
        }
        while !self.value.answers(selector) {
            let mut needed = self.lacking(selector, ops);
            let (cached, mut size) = (cached(Some(&needed)), None);
            for base in cached.iter().chain(fetched) {
                let found: Needed;
                (found, needed) = needed.into_iter().partition(|part| base.answers(part));
                self.add(base, &found, ops);
                size = size.or(known_size(base));
            }
            if !needed.is_empty() {
                return Some(Err(needed));
            }
            if *selector == Selector::Size {
                // Every name that has an op is now known.
                let size = size?.checked_add_signed(self.growth?)?;
                match self.value.contents_mut() {
                    Value::Set(set) => Arc::make_mut(set).set_size(size),
                    Value::Map(map) => Arc::make_mut(map).set_size(size),
                    _ => return None,
                }
            }
        }
        self.additions += 1;
        Some(Ok(()))
    }

    /// Roughly the memory that its index takes. The nodes of a tree are about half full.
    pub fn index_bytes(&self) -> usize {
        self.names.as_ref().map_or(0, |names| {
            2 * names.ops.len() * size_of::<(Text, SmallVec<[Place; 1]>)>()
                + (2 * names.removed.len() + names.unknown.len()) * size_of::<Text>()
                + names.places * size_of::<Place>()
        })
    }

    fn names(&mut self, ops: &Ops) -> (&mut Names, &Value) {
        let names = self.names.get_or_insert_with(|| {
            let mut names = Box::<Names>::default();
            names.note(ops.all(self.mark), ops, &self.value);
            names
        });
        (names, self.value.contents())
    }

    /// What to take from the snapshot next.
    fn lacking(&mut self, selector: &Selector, ops: &Ops) -> Needed {
        let (names, value) = self.names(ops);
        match (selector, value.rest_of(selector)) {
            (Selector::Size, _) => {
                names.unknown.retain(|name| !knows(value, name));
                names.unknown.iter().cloned().map(Selector::Element).chain([Selector::Size]).collect()
            }
            (Selector::Page { after: start, .. }, Selector::Page { after, limit }) => {
                let is_found = |&(name, _): &(&str, &str)| Some(name) <= after.as_deref();
                let found = match value {
                    Value::Set(set) => set.page(start.as_deref(), limit).take_while(is_found).count(),
                    Value::Map(map) => map.page(start.as_deref(), limit).take_while(is_found).count(),
                    _ => 0,
                };
                let removed = names.removed.range(Stretch::after(after.as_deref()).start..).count();
                smallvec![Selector::Page { after, limit: limit - found as u32 }.lengthened(removed)]
            }
            (Selector::PageDown { before: start, .. }, Selector::PageDown { before, limit }) => {
                let rest = Stretch::before(before.as_deref());
                let is_found = |&(name, _): &(&str, &str)| !rest.ends_after(name);
                let found = match value {
                    Value::Set(set) => set.page_down(start.as_deref(), limit).take_while(is_found).count(),
                    Value::Map(map) => map.page_down(start.as_deref(), limit).take_while(is_found).count(),
                    _ => 0,
                };
                let removed = names.removed.iter().take_while(|name| rest.ends_after(name)).count();
                smallvec![Selector::PageDown { before, limit: limit - found as u32 }.lengthened(removed)]
            }
            (_, rest) => smallvec![rest],
        }
    }

    /// Adds some parts of the value at the snapshot, which `base` answers.
    fn add(&mut self, base: &Value, parts: &[Selector], ops: &Ops) {
        let (names, value) = self.names(ops);
        let (stretches, mut news) = match (base.contents(), value) {
            (Value::Set(base), Value::Set(own)) => {
                let news = base.news_for(own, parts);
                (news.known().unwrap_or_default().to_vec(), Value::Set(news.into()))
            }
            (Value::Map(base), Value::Map(own)) => {
                let news = base.news_for(own, parts);
                (news.known().unwrap_or_default().to_vec(), Value::Map(news.into()))
            }
            _ => unreachable!("a key has one kind"),
        };
        if stretches.is_empty() {
            return;
        }
        let within = stretches.into_iter().flat_map(|Stretch { start, end }| {
            names.ops.range((Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded)))
        });
        let places = within.filter(|(name, _)| !knows(value, name)).flat_map(|(_, places)| places);
        let growth = apply(&mut news, places.copied(), ops);
        self.growth = self.growth.zip(growth).map(|(earlier, more)| earlier + more);
        self.added_bytes += news.weight();
        self.value.contents_mut().absorb(news);
    }
}

/// Applies ops, and returns how many more elements the value holds for that. It returns `None` if any came too late for
/// the key's life, as the ops on the names that are not yet known can then not simply be applied later.
fn apply(value: &mut Value, places: impl Iterator<Item = Place>, ops: &Ops) -> Option<i64> {
    let count = |value: &Value| match value.contents() {
        Value::Set(set) => set.count_held() as i64,
        Value::Map(map) => map.count_held() as i64,
        _ => 0,
    };
    let (before, mut life, mut drops) = (count(value), value.life(), false);
    value.apply_all(places.map(|place| ops.get(place)).inspect(|(op, origin)| {
        drops |= life.take(op, origin) == Effect::None && op.changes_contents();
    }));
    (!drops).then(|| count(value) - before)
}

fn knows(value: &Value, name: &str) -> bool {
    match value.contents() {
        Value::Set(set) => set.knows(name),
        Value::Map(map) => map.knows(name),
        _ => true,
    }
}

fn known_size(value: &Value) -> Option<u64> {
    match value.contents() {
        Value::Set(set) => set.size(),
        Value::Map(map) => map.size(),
        _ => None,
    }
}

#[cfg(test)]
mod tests;
