//! A feed family's `mergeNewest`: the greatest entries of many feeds that are each appended to in order.
//!
//! It looks first at each feed's newest entry alone. The lowest of the best `limit` of those is the **cut**,
//! and nothing below it can be in the result. Only feeds whose newest entry makes the cut are read further,
//! and only until an entry does not. So a feed with nothing new costs one lookup, and nothing is decoded that
//! is not returned.
//!
//! A merge that misses is begun again when the values come. It asks for all of them in one trip.

use std::cmp::Ordering;
use std::ops::Range;

use lattice::{Family, Items, Part, Selector, Text};
use smallvec::SmallVec;

use crate::engine::Engine;
use crate::json;
use crate::quickjs::{Attempt, ErrorKind, Js, Pending, Ref};
use crate::{BATCH, CallId, Question};

/// Roughly what the host spends on a feed that it is fetching.
const BYTES_A_FEED: usize = 128;
const MAX_LIMIT: u64 = 10_000;

/// A merge that is waiting for misses.
pub struct Waiting {
    merge: Merge,
    promise: Pending,
}

struct Merge {
    /// For as many of a feed's entries as could be in the result.
    question: Question,
    ids: Vec<Text>,
    entries: Entries,
}

/// Entries as JSON, each with what it is ranked by.
struct Entries {
    /// The field to rank by, as it stands between quotes. Without one, entries are ranked by themselves.
    by: Option<String>,
    text: String,
    all: Vec<Entry>,
    /// The entries that the caller gave as plain strings, which are handed back as they are.
    strings: Vec<Js>,
    /// What the running call has been charged for them.
    charged: usize,
}

#[derive(Clone)]
struct Entry {
    json: Range<usize>,
    /// Its place among [`Entries::strings`], if it is there.
    string: Option<u32>,
    rank: Rank,
}

/// Numbers rank below strings, and anything else below both.
#[derive(Clone)]
enum Rank {
    Other,
    Number(f64),
    Text(Range<usize>),
}

impl Entries {
    fn push(&mut self, engine: &Engine, json: &str) -> Attempt<Entry> {
        let start = self.text.len();
        self.text.push_str(json);
        let value = self.by.as_ref().map_or(Some(json), |by| json::field(json, by)).unwrap_or_default();
        let rank = match value.as_bytes().first() {
            Some(b'"') if json::is_plain(&value[1..value.len() - 1]) => {
                let at = start + (value.as_ptr().addr() - json.as_ptr().addr());
                Rank::Text(at + 1..at + value.len() - 1)
            }
            Some(b'"') => {
                self.text += &engine.vm.display(engine.codec.decode(&engine.vm, value)?.get())?;
                Rank::Text(start + json.len()..self.text.len())
            }
            _ => value.parse().map_or(Rank::Other, Rank::Number),
        };
        self.add(engine, Entry { json: start..start + json.len(), string: None, rank })
    }

    /// Adds an entry that the caller gave.
    fn push_given(&mut self, engine: &Engine, value: Js) -> Attempt<Entry> {
        let Some(plain) = value.get().as_ascii().filter(|text| self.by.is_none() && json::is_plain(text))
        else {
            let max_bytes = engine.app.limits.result_bytes;
            let json = engine.codec.encode(&engine.vm, value.get(), max_bytes);
            return self.push(engine, &json.map_err(|why| engine.unencodable("an entry", why, max_bytes))?);
        };
        let start = self.text.len();
        self.text.push('"');
        self.text.push_str(plain);
        self.text.push('"');
        let (end, string) = (self.text.len(), Some(self.strings.len() as u32));
        self.strings.push(value);
        self.add(engine, Entry { json: start..end, string, rank: Rank::Text(start + 1..end - 1) })
    }

    #[inline]
    fn add(&mut self, engine: &Engine, entry: Entry) -> Attempt<Entry> {
        let bytes = self.text.len() - entry.json.start + size_of::<Entry>();
        self.charged += bytes;
        self.all.push(entry.clone());
        engine.vm.charge(bytes).map(|()| entry)
    }

    /// Entries of one rank are ordered by their JSON, so only identical ones are equal.
    #[inline]
    fn compare(&self, a: &Entry, b: &Entry) -> Ordering {
        let text = |range: &Range<usize>| &self.text.as_bytes()[range.clone()];
        let by_rank = match (&a.rank, &b.rank) {
            (Rank::Text(a), Rank::Text(b)) => text(a).cmp(text(b)),
            (Rank::Number(a), Rank::Number(b)) => a.total_cmp(b),
            (Rank::Other, Rank::Other) => Ordering::Equal,
            (Rank::Text(_), _) | (_, Rank::Other) => Ordering::Greater,
            (_, Rank::Text(_)) | (Rank::Other, _) => Ordering::Less,
        };
        by_rank.then_with(|| text(&a.json).cmp(text(&b.json)))
    }

    /// Leaves the greatest `limit` distinct entries, greatest first.
    fn keep_greatest(&mut self, limit: usize) {
        let mut all = std::mem::take(&mut self.all);
        all.sort_by(|a, b| self.compare(b, a));
        all.dedup_by(|a, b| self.compare(a, b).is_eq());
        all.truncate(limit);
        self.all = all;
    }
}

impl Engine {
    pub(super) fn merge(&self, call: CallId, family: Family, [ids, limit, options]: [Ref; 3]) -> Attempt<Js> {
        let limit = self.limit("limit", limit)?;
        if limit > MAX_LIMIT {
            return Err(self.must_be(ErrorKind::Range, "limit", &format!("at most {MAX_LIMIT}")));
        }
        let mut entries = self.given_entries(options)?;
        let question =
            Question { call, mark: self.mark(call)?, family, selector: Selector::Newest(limit as u32) };
        let mut names = Vec::with_capacity(ids.elements().map_or(0, <[_]>::len));
        self.for_each_id(ids, |id| {
            names.push(Text::from(id));
            entries.charged += BYTES_A_FEED + id.len();
            self.vm.charge(BYTES_A_FEED + id.len()).and_then(|()| self.depend_on(family, id))
        })?;
        let mut merge = Merge { question, ids: names, entries };
        if let Some(answer) = self.try_merge(&mut merge)? {
            return self.vm.fulfilled(answer);
        }
        let (promise, pending) = self.vm.promise()?;
        self.waits.borrow_mut().merges.push(Waiting { merge, promise: pending });
        Ok(promise)
    }

    fn given_entries(&self, options: Ref) -> Attempt<Entries> {
        let by = self.option(options, "by")?;
        let by = (!by.get().is_nullish()).then(|| self.name("by", by.get())).transpose()?;
        let by = by.map(|by| json::escaped(&by));
        let mut entries = Entries {
            by,
            text: String::with_capacity(1024),
            all: Vec::with_capacity(48),
            strings: Vec::with_capacity(32),
            charged: 0,
        };

        let given = self.option(options, "with")?;
        let count = match given.get().elements() {
            Some(elements) => elements.len() as u32,
            None if given.get().is_nullish() => 0,
            None if given.get().is_array() => self.vm.length(given.get())?,
            None => return Err(self.must_be(ErrorKind::Type, "with", "an array")),
        };
        for index in 0..count {
            entries.push_given(self, self.vm.element(given.get(), index)?)?;
        }
        Ok(entries)
    }

    /// The result, or `None` if a feed has missed.
    fn try_merge(&self, Merge { question, ids, entries }: &mut Merge) -> Attempt<Option<Js>> {
        let Selector::Newest(limit) = question.selector else { unreachable!("a merge reads entries") };
        let Some(newest) = self.newest_of_each(question, ids, entries)? else { return Ok(None) };
        entries.keep_greatest(limit as usize);
        let cut = entries.all.last().filter(|_| entries.all.len() == limit as usize).cloned();
        let makes_cut = |entries: &Entries, entry: &Entry| {
            cut.as_ref().is_none_or(|cut| entries.compare(entry, cut).is_ge())
        };

        let (mut has_missed, kept) = (false, entries.all.len());
        for (at, newest) in &newest {
            if !makes_cut(entries, newest) {
                continue;
            }
            has_missed |= !self.read_entries(question, &ids[*at], |older| {
                for json in older.skip(1) {
                    let entry = entries.push(self, json)?;
                    if !makes_cut(entries, &entry) {
                        entries.all.pop();
                        break;
                    }
                }
                Ok(())
            })?;
        }
        if has_missed {
            // The same entries will make the same cut next time. What was read of the feeds again counts once.
            entries.all.truncate(kept);
            return Ok(None);
        }
        if entries.all.len() > kept {
            entries.keep_greatest(limit as usize);
        }
        self.vm.refund(entries.charged);
        let decode = |entry: &Entry| match entry.string {
            Some(place) => Ok(entries.strings[place as usize].clone()),
            None => self.codec.decode_frozen(&self.vm, &entries.text[entry.json.clone()]),
        };
        self.vm.array_of(entries.all.iter().map(decode)).map(Some)
    }

    /// Adds each feed's newest entry, and lists them by their feeds' places. `None` if a feed has missed.
    fn newest_of_each(
        &self,
        question: &Question,
        ids: &[Text],
        entries: &mut Entries,
    ) -> Attempt<Option<Vec<(usize, Entry)>>> {
        let first_only = Question { selector: Selector::Newest(1), ..*question };
        let (mut newest, mut has_missed) = (Vec::with_capacity(ids.len()), false);
        for (batch, first) in ids.chunks(BATCH).zip((0..).step_by(BATCH)) {
            let batch: SmallVec<[&str; BATCH]> = batch.iter().map(|id| id.as_str()).collect();
            let mut note = |at: usize, json: Option<&str>| {
                json.map_or(Ok(()), |json| {
                    entries.push(self, json).map(|entry| newest.push((first + at, entry)))
                })
            };
            let mut is_found = [false; BATCH];
            self.with_host(|host| {
                let mut outcome = Ok(());
                host.read_batch(&first_only, &batch, &mut |at, part, _| {
                    if outcome.is_ok() {
                        is_found[at] = true;
                        outcome = note(at, feed_entries(part).next());
                    }
                });
                outcome
            })?;
            // A feed that must be fetched is fetched as far as it could be needed.
            for at in (0..batch.len()).filter(|&at| !is_found[at]) {
                has_missed |= !self.read_entries(question, batch[at], |mut all| note(at, all.next()))?;
            }
        }
        Ok((!has_missed).then_some(newest))
    }

    /// Hands `visit` a feed's entries, newest first. False is a miss.
    fn read_entries(
        &self,
        question: &Question,
        id: &str,
        visit: impl FnOnce(Items) -> Attempt<()>,
    ) -> Attempt<bool> {
        self.with_host(|host| match host.read(question, id) {
            Some((part, _)) => visit(feed_entries(part)).map(|()| true),
            None => Ok(false),
        })
    }

    /// Begins again each merge that is waiting.
    pub(super) fn retry_merges(&self) -> Attempt<()> {
        let all = std::mem::take(&mut self.waits.borrow_mut().merges);
        for mut waiting in all {
            match self.try_merge(&mut waiting.merge)? {
                Some(answer) => self.vm.settle(waiting.promise, Ok(answer)),
                None => self.waits.borrow_mut().merges.push(waiting),
            }
        }
        Ok(())
    }
}

fn feed_entries(part: Part<'_>) -> Items<'_> {
    let Part::List(entries) = part else { unreachable!("a feed's newest entries are a list") };
    entries
}
