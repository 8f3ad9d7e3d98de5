//! The greatest few distinct entries among those that a merge meets.
//!
//! Feeds give their entries in order, so nearly every one is either too low to keep or belongs near the end. Each is put in its
//! place as it comes, mostly by comparing one integer. Only those that would move many others are left for a sort.

use std::ops::Range;

use hence_lattice::feed::Lead;

use crate::json::{self, Codec};
use crate::quickjs::{Attempt, Js, Ref, Vm};

/// The most entries that one may move to take its place.
const MAX_MOVED: usize = 256;
/// Entries are sorted whenever this many wait for that, since a sort cannot be interrupted.
const MAX_UNSORTED: usize = 10_000;
/// The running call is charged for memory in steps of at least this.
const CHARGE_STEP: usize = 4 << 10;

/// An entry as it is compared. Only identical ones are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ranked<'a> {
    prefix: Lead,
    /// The string that it is ranked by, if any.
    text: &'a str,
    /// This is empty if the entry is that string, and needs no escapes.
    json: &'a str,
}

impl<'a> Ranked<'a> {
    /// A string that needs no escapes, and is ranked by itself.
    #[inline]
    pub fn plain(text: &'a str) -> Ranked<'a> {
        Ranked { prefix: Lead::of_text(text.as_bytes()), text, json: "" }
    }

    /// An entry that is ranked by itself, or `by` a field, given as it stands between quotes.
    #[inline]
    pub fn of(
        json: &'a str,
        by: Option<&str>,
        unescape: impl FnOnce(&str) -> Attempt<&'a str>,
    ) -> Attempt<Ranked<'a>> {
        let rank = by.map_or(Some(json), |by| json::field(json, by)).unwrap_or_default();
        if rank.starts_with('"') {
            return Ok(match &rank[1..rank.len() - 1] {
                text if !json::is_plain(text) => Ranked { json, ..Ranked::plain(unescape(rank)?) },
                text if by.is_some() => Ranked { json, ..Ranked::plain(text) },
                text => Ranked::plain(text),
            });
        }
        Ok(Ranked { prefix: rank.parse().map_or(Lead::LEAST, Lead::of_number), text: "", json })
    }

    #[inline]
    pub fn is_below(&self, rank: &Rank) -> bool {
        *self < Ranked { prefix: rank.prefix, text: &rank.text, json: &rank.json }
    }
}

/// A number or a string that entries may be ranked by, or one entry's place among those of its rank.
pub struct Rank {
    prefix: Lead,
    text: String,
    json: String,
}

impl Rank {
    pub fn of_number(number: f64) -> Rank {
        // JSON has only one zero.
        Rank { prefix: Lead::of_number(number + 0.0), text: String::new(), json: String::new() }
    }

    pub fn of_text(text: String) -> Rank {
        Rank { prefix: Ranked::plain(&text).prefix, text, json: String::new() }
    }

    pub fn of_entry(Ranked { prefix, text, json }: Ranked) -> Rank {
        Rank { prefix, text: text.into(), json: json.into() }
    }
}

/// A [`Ranked`] whose strings have been copied into [`Greatest::text`], unless the caller gave it as a string.
#[derive(Clone)]
pub struct Kept {
    prefix: Lead,
    text: Range<u32>,
    json_end: u32,
    /// Its place among [`Greatest::strings`], if it is there.
    string: u32,
}

pub struct Greatest {
    limit: usize,
    /// Distinct, greatest first, and at most `limit`.
    sorted: Vec<Kept>,
    unsorted: Vec<Kept>,
    /// Of all that were ever kept.
    text: String,
    /// The entries that the caller gave as plain strings, which are handed back as they are.
    strings: Vec<Js>,
    /// What the running call has been charged.
    charged: usize,
}

impl Greatest {
    pub fn new(limit: usize, given: usize) -> Greatest {
        let expected = limit.min(MAX_MOVED) + 1;
        Greatest {
            limit,
            sorted: Vec::with_capacity(expected),
            unsorted: Vec::new(),
            text: String::with_capacity(48 * expected),
            strings: Vec::with_capacity(given.min(expected)),
            charged: 0,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.sorted.len() == self.limit
    }

    #[inline]
    pub fn ranked(&self, kept: &Kept) -> Ranked<'_> {
        if let Some(given) = self.strings.get(kept.string as usize) {
            let text = given.get().as_ascii().expect("it was offered as one");
            return Ranked { prefix: kept.prefix, text, json: "" };
        }
        let (text, json) =
            self.text[kept.text.start as usize..kept.json_end as usize].split_at(kept.text.len());
        Ranked { prefix: kept.prefix, text, json }
    }

    /// It is empty for a plain string that is ranked by itself.
    pub fn json(&self, kept: &Kept) -> &str {
        self.ranked(kept).json
    }

    #[inline(always)]
    fn is_above(&self, kept: &Kept, entry: Ranked) -> bool {
        if kept.prefix == entry.prefix {
            self.is_above_in_full(kept, entry)
        } else {
            kept.prefix > entry.prefix
        }
    }

    #[cold]
    fn is_above_in_full(&self, kept: &Kept, entry: Ranked) -> bool {
        self.ranked(kept) > entry
    }

    /// Whether it is above all that a feed may have before `entry`. Entries of one number or string are appended in any order.
    #[inline]
    pub fn outranks(&self, kept: &Kept, entry: Ranked) -> bool {
        let may_tie = kept.prefix == entry.prefix && entry.prefix != Lead::LEAST;
        self.is_above(kept, entry) && !(may_tie && self.ranked(kept).text == entry.text)
    }

    /// Whether all that are kept [outrank](Greatest::outranks) it.
    #[inline]
    pub fn all_outrank(&self, entry: Ranked) -> bool {
        self.sorted.last().is_none_or(|lowest| self.outranks(lowest, entry))
    }

    /// Takes an entry, with its JavaScript `string` if there is one. `None` if `limit` others are known to be above it.
    #[inline(always)]
    pub fn offer(&mut self, vm: &Vm, entry: Ranked, string: Option<Ref>) -> Attempt<Option<Kept>> {
        vm.check_time()?;
        let place = match self.sorted.last() {
            Some(last) if !self.is_above(last, entry) => {
                self.sorted.partition_point(|it| self.is_above(it, entry))
            }
            _ => self.sorted.len(),
        };
        if place == self.limit {
            return Ok(None);
        }
        if let Some(same) =
            self.sorted.get(place).filter(|it| it.prefix == entry.prefix && self.ranked(it) == entry)
        {
            return Ok(Some(same.clone()));
        }
        let kept = match string {
            Some(string) => self.hold(entry, vm.keep(string)),
            None => self.copy(entry),
        };
        if place == self.sorted.len() {
            self.sorted.push(kept.clone());
        } else if self.sorted.len() - place <= MAX_MOVED {
            self.sorted.insert(place, kept.clone());
            self.sorted.truncate(self.limit);
        } else {
            self.unsorted.push(kept.clone());
        }
        if self.unsorted.len() == MAX_UNSORTED {
            self.sort();
        }
        if self.bytes() > self.charged + CHARGE_STEP {
            self.charge(vm)?;
        }
        Ok(Some(kept))
    }

    #[inline]
    fn hold(&mut self, entry: Ranked, string: Js) -> Kept {
        self.strings.push(string);
        Kept { prefix: entry.prefix, text: 0..0, json_end: 0, string: self.strings.len() as u32 - 1 }
    }

    #[inline]
    fn copy(&mut self, Ranked { prefix, text, json }: Ranked) -> Kept {
        let start = self.text.len() as u32;
        self.text.push_str(text);
        if !json.is_empty() {
            self.text.push_str(json);
        }
        let json_end = self.text.len().try_into().expect("no call may hold so much");
        Kept { prefix, text: start..start + text.len() as u32, json_end, string: u32::MAX }
    }

    #[inline]
    fn bytes(&self) -> usize {
        let entries = self.sorted.capacity() + self.unsorted.len();
        self.text.len() + entries * size_of::<Kept>() + size_of_val(&*self.strings)
    }

    /// Charges the running call for all that this holds.
    pub fn charge(&mut self, vm: &Vm) -> Attempt<()> {
        let more = self.bytes().saturating_sub(self.charged);
        self.charged += more;
        vm.charge(more)
    }

    fn sort(&mut self) {
        if self.unsorted.is_empty() {
            return;
        }
        let mut all = std::mem::take(&mut self.sorted);
        all.append(&mut self.unsorted);
        all.sort_by(|a, b| b.prefix.cmp(&a.prefix).then_with(|| self.ranked(b).cmp(&self.ranked(a))));
        all.dedup_by(|a, b| self.ranked(a) == self.ranked(b));
        all.truncate(self.limit);
        self.sorted = all;
    }

    pub fn leads(&self) -> impl ExactSizeIterator<Item = Lead> {
        self.sorted.iter().map(|it| it.prefix)
    }

    /// The lowest of the greatest, if there are `limit` of them.
    pub fn lowest(&mut self) -> Option<Kept> {
        self.sort();
        self.sorted.last().filter(|_| self.is_full()).cloned()
    }

    /// An array of them, greatest first. The call is refunded.
    pub fn finish(&mut self, vm: &Vm, codec: &Codec) -> Attempt<Js> {
        self.sort();
        vm.refund(std::mem::take(&mut self.charged));
        vm.array_of(self.sorted.iter().map(|kept| match self.strings.get(kept.string as usize) {
            Some(given) => Ok(given.clone()),
            None if kept.json_end == kept.text.end => vm.string(self.ranked(kept).text),
            None => codec.decode_frozen(vm, self.ranked(kept).json),
        }))
    }
}
