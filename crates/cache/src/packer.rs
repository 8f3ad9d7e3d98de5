//! Writes a key's next version, from a fill or from a change.

use hence_causal::{Time, rules};
use hence_lattice::{Change, Effect, Key, Kind, Op, Selector, Text, Value};

use crate::allowance::Allowance;
use crate::collection::{self, Collection};
use crate::row::{Head, Previous, Row, pack_life};
use crate::{feed, payload};

/// What is known of a large set or map starts again, from what is read next, once it is larger than this.
const MAX_PARTIAL_BYTES: usize = 128 << 10;
/// A set or map whose patch is full is written again. One that is no larger than a few patches does not count.
const MIN_REWRITTEN_BYTES: usize = 16 << 10;
/// A feed whose new entries go on top is only copied, which is about this many times as fast. Short ones count for less still, since
/// one post may rightly reach thousands of them.
const COPYING_SPEEDUP: usize = 32;
const SHORT_FEED_BYTES: usize = 256 << 10;
const SHORT_FEED_DISCOUNT: usize = 8;
/// A feed that has to be taken apart also counts for a byte for so many entries.
const ENTRIES_A_BYTE: usize = 4;
const WHOLE: &str = "the writer's own rows are whole";

/// Packs payloads, in buffers that it keeps.
#[derive(Default)]
pub struct Packer {
    pub payload: Vec<u8>,
    pub buffer: Vec<u8>,
    /// For writing values again. Beyond it the entry is dropped, and whoever reads it pays for a miss.
    pub rewrites: Allowance,
}

/// How a change lies against a version of its key.
#[derive(PartialEq)]
pub enum Overlap {
    /// A fill from a store that is ahead already has the change in it.
    Whole,
    /// The version has some of the change's ops, so it cannot be brought up to date.
    Part,
    None,
}

impl Overlap {
    pub fn of(change: &Change, since: Time) -> Overlap {
        match since {
            _ if !rules::holds(12) => Overlap::None,
            _ if change.last <= since => Overlap::Whole,
            _ if change.first <= since => Overlap::Part,
            _ => Overlap::None,
        }
    }
}

fn is_collection(key: &Key) -> bool {
    matches!(key.family.kind(), Kind::Set | Kind::Map)
}

/// What every change to a value of this size counts for.
fn cost_of_change(kind: Kind, bytes: usize) -> usize {
    match kind {
        Kind::Feed if bytes < SHORT_FEED_BYTES => bytes / COPYING_SPEEDUP / SHORT_FEED_DISCOUNT,
        // All of them are taken apart and packed again.
        Kind::Versions if bytes >= MIN_REWRITTEN_BYTES => bytes,
        Kind::Feed | Kind::Versions => bytes / COPYING_SPEEDUP,
        _ => 0,
    }
}

impl Packer {
    /// Returns [`Head::is_dated`].
    #[must_use]
    pub fn pack(&mut self, value: &Value) -> bool {
        self.payload.clear();
        payload::pack(value, &mut self.payload);
        pack_life(value.life(), &mut self.payload)
    }

    /// Counts one change to a value of this size, if it can be afforded.
    pub fn afford_change(&mut self, kind: Kind, bytes: usize) -> Option<()> {
        match kind {
            Kind::Feed | Kind::Versions => self.rewrites.spend(cost_of_change(kind, bytes)),
            _ => Some(()),
        }
    }

    /// Packs the version that a change makes of `row`, unless that would be too much work.
    pub fn change(&mut self, row: &Row, key: &Key, change: &Change) -> Option<Head> {
        let (mut life, mut restarts, mut drops) = (row.life(), false, false);
        change.applies_to(&life).then_some(())?;
        for (op, origin) in change.deltas() {
            let effect = life.take(op, origin);
            restarts |= effect == Effect::Restarts;
            drops |= effect == Effect::None && op.changes_contents();
        }
        let previous = Some(Previous { link: row.link(), until: change.first });
        let head = Head { since: change.last, previous, ..Head::default() };
        if restarts && rules::holds(812) {
            let mut value = Value::empty(key.family.kind()).with_life(row.life());
            change.apply_to(&mut value);
            return Some(Head { is_dated: self.pack(&value), ..head });
        }
        self.payload.clear();
        let kind = key.family.kind();
        let bytes = if kind == Kind::Feed { feed::bytes(row) } else { row.payload().len() };
        let is_append = kind == Kind::Feed && !drops;
        if is_append && feed::patch(row, change, &mut self.payload, &mut self.buffer).is_some() {
            let base = row.head().base.or(Some(row.link()));
            return Some(Head { base, is_dated: pack_life(life, &mut self.payload), ..head });
        }
        self.afford_change(kind, bytes)?;
        if is_append && feed::append(row, change, &mut self.payload, &mut self.buffer).is_some() {
            self.rewrites.owe(cost_of_change(kind, self.payload.len().saturating_sub(bytes)));
            return Some(Head { is_dated: pack_life(life, &mut self.payload), ..head });
        }
        if kind == Kind::Feed {
            self.rewrites.spend(feed::held(row) / ENTRIES_A_BYTE)?;
        }
        let changed = |selectors: Option<&[Selector]>, buffer: &mut _| {
            let mut value = payload::unpack(row, selectors, buffer).expect(WHOLE);
            change.apply_to(&mut value);
            value
        };
        if let Some(held) =
            is_collection(key).then(|| Collection::of(row).expect(WHOLE)).filter(Collection::is_large)
        {
            let names = change.ops().filter_map(Op::element);
            let touched: Vec<_> = names.clone().cloned().map(Selector::Element).collect();
            let part = changed(Some(&touched), &mut self.buffer).into_contents();
            let (size, names) = (collection::size(&part), names.map(Text::as_str));
            if held.pack_patch(&part, size, names, &mut self.payload, &mut self.buffer) {
                return Some(Head {
                    base: row.head().base.or(Some(row.link())),
                    is_dated: pack_life(life, &mut self.payload),
                    ..head
                });
            }
            if held.base_bytes() >= MIN_REWRITTEN_BYTES {
                self.rewrites.spend(held.base_bytes())?;
            }
        }
        let value = changed(None, &mut self.buffer);
        Some(Head { is_dated: self.pack(&value), ..head })
    }

    /// Packs a version from `row` and a fill of the same key, which both hold from their `since` through
    /// every change that has come. `None` if the fill adds nothing.
    pub fn merge(
        &mut self,
        row: &Row,
        key: &Key,
        (value, since): (Value, Time),
        frontier: Time,
    ) -> Option<Head> {
        let (life, mut value) = (value.life(), value.into_contents());
        let merged_since = since.max(row.since());
        let mut head = Head { since, ..Head::default() };
        if !is_collection(key) && key.family.kind() != Kind::Feed {
            (since < row.since()).then_some(())?;
        } else if merged_since <= frontier && life.until() == row.until() {
            // Two parts of one collection, both as they are at the frontier, make a larger part.
            let held = is_collection(key).then(|| Collection::of(row).expect(WHOLE));
            if held.as_ref().is_some_and(|held| !held.is_partial() && since >= row.since()) {
                return None;
            }
            if held.as_ref().is_none_or(|held| held.base_bytes() <= MAX_PARTIAL_BYTES) {
                head.since = merged_since;
                self.payload.clear();
                if let Some((held, name)) =
                    held.filter(Collection::is_large).zip(collection::only_name(&value))
                {
                    let size = held.size().or(collection::size(&value));
                    let is_patch = held.pack_patch(
                        &value,
                        size,
                        [name].into_iter(),
                        &mut self.payload,
                        &mut self.buffer,
                    );
                    head.base = is_patch.then(|| row.head().base.unwrap_or(row.link()));
                }
                if head.base.is_none() {
                    value.absorb(payload::unpack(row, None, &mut self.buffer).expect(WHOLE).into_contents());
                }
            }
        }
        head.is_dated = match head.base {
            None => self.pack(&value.with_life(life)),
            Some(_) => pack_life(life, &mut self.payload),
        };
        // The row is vouched for as far as the frontier, and no further.
        let until = head.since.min(Time(frontier.0 + 1));
        head.previous = if head.since == row.since() {
            row.head().previous
        } else {
            Some(Previous { link: row.link(), until })
        };
        Some(head)
    }
}
