//! The top of a feed, from its rows and its recent appends.

use hence_lattice::feed::{Append, Shows, compare};
use hence_lattice::{Feed, Json, Order};

use super::combine::{Combined, Fragment, Plan, json_of, log_of};
use super::{Form, Head, logged};
use crate::effort::{COMPARISON, Effort, GLANCE, SEARCH, Unfinished};
use crate::engine::pack::text;
use crate::engine::{Fault, Reader, RowKey};
use crate::layout::Delta;

/// What reads have worked out about a feed's recent appends. A hot feed may have a hundred thousand, so each is looked at once.
#[derive(Default)]
pub struct Memo {
    /// After each append: what all do up to there.
    heads: Vec<Head>,
    /// The places of some of the first `seen` appends, from the least entry to the greatest. One is left out only if
    /// `width` earlier ones are above it, and so no read of that width can show it at any snapshot.
    ranked: Vec<usize>,
    seen: usize,
    width: usize,
}

/// Appends are put in their places one by one, unless each may move more than so many others. They then go in batches.
const MAX_MOVED: usize = 4096;
const BATCH: usize = 512;

impl Memo {
    fn rank<'a>(
        &mut self,
        (count, width): (usize, usize),
        entry: impl Fn(usize) -> &'a [u8],
        effort: &Effort,
    ) -> Result<(), Unfinished> {
        if width > self.width {
            self.ranked.clear();
            (self.seen, self.width) = (0, width.next_power_of_two());
        }
        let capacity = self.ranked.capacity();
        let outcome = self.rank_up_to(count, entry, effort);
        effort.grow((self.ranked.capacity() - capacity) * size_of::<usize>());
        outcome
    }

    fn rank_up_to<'a>(
        &mut self,
        count: usize,
        entry: impl Fn(usize) -> &'a [u8],
        effort: &Effort,
    ) -> Result<(), Unfinished> {
        while self.seen < count {
            if self.width > MAX_MOVED {
                let new = self.seen..count.min(self.seen + BATCH);
                effort.spend(SEARCH * new.len())?;
                self.seen = new.end;
                self.merge(new.collect(), &entry);
                continue;
            }
            effort.spend(COMPARISON)?;
            let (at, start) = (self.seen, self.ranked.len().saturating_sub(self.width));
            let own = entry(at);
            let (top, is_below) = (&self.ranked[start..], |&it: &usize| compare(entry(it), own).is_le());
            if top.last().is_none_or(is_below) {
                self.ranked.push(at);
            } else if top.len() < self.width || is_below(&top[0]) {
                self.ranked.insert(start + top.partition_point(is_below), at);
            }
            self.seen += 1;
        }
        Ok(())
    }

    /// Puts some appends in their places, and moves each of the others once at most.
    fn merge<'a>(&mut self, mut new: Vec<usize>, entry: impl Fn(usize) -> &'a [u8]) {
        let (mut end, ranked) = (self.ranked.len(), &mut self.ranked);
        if let Some(start) = end.checked_sub(self.width) {
            new.retain(|&at| compare(entry(ranked[start]), entry(at)).is_le());
        }
        new.sort_by(|&a, &b| compare(entry(a), entry(b)));
        ranked.resize(end + new.len(), 0);
        for (lesser, &at) in new.iter().enumerate().rev() {
            let place = ranked[..end].partition_point(|&it| compare(entry(it), entry(at)).is_le());
            ranked.copy_within(place..end, place + lesser + 1);
            ranked[place + lesser] = at;
            end = place;
        }
    }
}

/// Reads the first `width` entries in an order. `delta` gives the recent appends by their places, and the first `count` of
/// them are in the snapshot. `spend` is told the size of each entry.
pub fn read<'a, E: From<Fault> + From<Unfinished>>(
    (reader, key, effort): (&Reader, RowKey, &Effort),
    (count, delta, memo): (usize, impl Fn(usize) -> Delta<'a>, &mut Memo),
    (width, order): (u32, Order),
    mut spend: impl FnMut(usize) -> Result<(), E>,
) -> Result<Feed, E> {
    let append = |at| -> Append { delta(at).op.as_append().expect("only ops of a family's kind are logged") };
    for at in memo.heads.len()..count {
        effort.spend(GLANCE)?;
        effort.grow(size_of::<Head>());
        memo.heads.push(memo.heads.last().unwrap_or(&Head::NONE).then(append(at)));
    }
    let (mut plan, mut fragments) = (Plan::NONE, Vec::new());
    plan.add_older(count.checked_sub(1).map_or(Head::NONE, |last| memo.heads[last]));
    let mut stored = Plan::NONE;
    if !plan.is_final {
        reader.each(key, |row| {
            let fragment = Fragment::at(row, reader)?;
            plan.add_older(fragment.head);
            stored.add_older(fragment.head);
            fragments.push(fragment);
            Ok(!plan.is_final)
        })?;
    }
    (plan.is_final, stored.is_final) = (true, true);
    let size = plan.growth.count;
    let wanted = size.min(width.into()) as usize;
    if wanted == 0 {
        return Ok(Feed::new(size, width, Shows::Sequence, &[] as &[&str]));
    }

    // The recent appends are either among the stored entries, on top of them, or to be merged with them.
    let (mut recent, mut stored) = match plan.order_if_uniform() {
        Some(Order::Appended) => (Vec::new(), Combined::of(stored, fragments, reader)?),
        Some(Order::Ranked) => {
            memo.rank((count, wanted), |at| append(at).entry.as_bytes(), effort)?;
            let greatest = memo.ranked.iter().rev().filter(|&&at| at < count).take(wanted);
            (greatest.map(|&at| append(at).entry).collect(), Combined::of(stored, fragments, reader)?)
        }
        None => {
            let held: u64 = fragments.iter().map(|it| it.head.held()).sum();
            effort.afford(SEARCH.saturating_mul(count + held as usize))?;
            let mut log = Vec::from_iter((0..count).rev().filter_map(|at| delta(at).as_append()).map(logged));
            log.extend(log_of(fragments, reader)?);
            (Vec::new(), Combined::of_log(plan, log))
        }
    };
    let is_sorted = stored.head.form == Form::Sorted && plan.order_if_uniform().is_none()
        || plan.order_if_uniform() == Some(Order::Ranked);
    let shows = match order {
        _ if is_sorted => Shows::SortedSequence,
        Order::Appended => Shows::Sequence,
        Order::Ranked => Shows::Greatest,
    };
    if shows == Shows::Greatest {
        effort.afford(COMPARISON.saturating_mul(size as usize))?;
    }
    let mut top = Vec::<Json>::with_capacity(wanted.min(256));
    let by_rank = |a: &Json, b: &Json| compare(b.as_bytes(), a.as_bytes());
    let mut give = |entry: Json| -> Result<(), E> {
        if shows != Shows::Greatest {
            spend(entry.len())?;
        } else if top.len() == 2 * wanted {
            top.sort_by(by_rank);
            top.truncate(wanted);
        }
        top.push(entry);
        Ok(())
    };
    let mut left = if shows == Shows::Greatest { size as usize } else { wanted };
    if plan.order_if_uniform() == Some(Order::Appended) {
        (0..count).rev().take(left).try_for_each(|at| give(append(at).entry.clone()))?;
        left -= left.min(count);
    }
    recent.reverse();
    while left > 0 {
        let next = stored.next(reader)?.map(json_of);
        let is_above = |entry: &mut &Json| next.is_none_or(|next| compare(entry.as_bytes(), next).is_ge());
        while left > 0
            && let Some(entry) = recent.pop_if(is_above)
        {
            give(entry.clone())?;
            left -= 1;
        }
        if left > 0 {
            give(text(next.ok_or(Fault::Malformed)?)?.into())?;
            left -= 1;
        }
    }
    if shows == Shows::Greatest {
        top.sort_by(by_rank);
        top.truncate(wanted);
        top.iter().try_for_each(|entry| spend(entry.len()))?;
    }
    Ok(Feed::new(size, width, shows, &top))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hence_simnet::Random;

    use super::*;

    #[test]
    fn the_top_of_a_busy_feed_takes_a_few_steps_for_each_append_and_is_right_at_any_snapshot() {
        for spread in [0, 30, 1_000_000] {
            let (mut random, mut memo, steps) = (Random::new(1), Memo::default(), Cell::new(0));
            let scores = Vec::from_iter((0..20_000).map(|at| at + random.below(spread + 1)));
            let entries = Vec::from_iter(scores.iter().map(usize::to_string));
            let mut check = |count: usize, width: usize| {
                let entry = |at: usize| {
                    steps.set(steps.get() + 1);
                    entries[at].as_bytes()
                };
                while memo.rank((count, width), entry, &Effort::serving()).is_err() {}
                let mut expected = scores[..count].to_vec();
                expected.sort_unstable();
                let top = memo.ranked.iter().rev().filter(|&&at| at < count).map(|&at| scores[at]);
                assert!(top.take(width).eq(expected.into_iter().rev().take(width)));
            };
            for count in (500..=scores.len()).step_by(500) {
                check(count, 20);
                check(count / 3, 32);
            }
            assert!(steps.get() < 10 * scores.len(), "{} steps", steps.get());
            [(7000, 33), (20_000, 5000), (10, 5), (19_000, 8000)]
                .into_iter()
                .for_each(|it| check(it.0, it.1));
        }
    }
}
