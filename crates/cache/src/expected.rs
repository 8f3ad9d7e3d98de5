//! The keys that are being fetched, and the changes that come meanwhile.
//!
//! A fill is brought up to date with those changes, and whatever is older than the last of them is then taken to be
//! in it. So they must be an unbroken run. Some fetch of a busy key may always be under way, so the run
//! is cut at its old end, and a fill from before the cut is not cached.

use std::collections::VecDeque;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use hence_causal::{Time, rules};
use hence_lattice::{Change, Key, Tag};
use hence_wire::message::read::Fill;
use hence_wire::message::watch::Changed;
use hence_wire::{Moment, Shrinking};

/// Each fill looks through all of its key's changes. There are one or two for a tick, and a fetch takes a few ticks.
const MAX_CHANGES: usize = 256;

#[derive(Default)]
pub struct Expected {
    /// Its hash has a secret seed, and is quick enough to ask about every change.
    by_tag: HashMap<Tag, Fills>,
    /// The weight of all the changes.
    bytes: usize,
    shrinking: Shrinking,
}

#[derive(Default)]
struct Fills {
    /// How many are under way.
    count: u32,
    /// Few keys have any change meanwhile.
    run: Option<Box<Run>>,
}

#[derive(Default)]
struct Run {
    /// In order of arrival. Some may be there twice, or be joined in two ways.
    changes: VecDeque<(Key, Change)>,
    /// Changes up to here have been dropped.
    cut: Time,
    /// The weight of the rest.
    bytes: usize,
}

fn weight(key: &Key, change: &Change) -> usize {
    size_of::<Key>() + key.id.len() + change.weight()
}

impl Run {
    fn after(&self, time: Time) -> impl Iterator<Item = &(Key, Change)> {
        self.changes.iter().filter(move |(_, change)| change.last > time || !rules::holds(12))
    }
}

impl Expected {
    pub fn contains(&self, tag: Tag) -> bool {
        self.by_tag.contains_key(&tag)
    }

    /// Whether a key has changed since it was first expected, if it is.
    pub fn has_changed(&self, tag: Tag) -> Option<bool> {
        self.by_tag.get(&tag).map(|fills| fills.run.is_some())
    }

    pub fn begin(&mut self, tag: Tag) {
        self.by_tag.entry(tag).or_default().count += 1;
    }

    /// Keeps a change if its key is expected, and then drops that key's oldest until all weigh at most `max_bytes`.
    pub fn collect(&mut self, Changed { key, tag, change }: Changed, max_bytes: usize) {
        let Some(fills) = self.by_tag.get_mut(&tag) else { return };
        let run = fills.run.get_or_insert_default();
        // A change comes when it arrives, and again when the frontier passes it.
        let is_same = |(of, other): &(Key, Change)| {
            (other.first, other.last) == (change.first, change.last) && of == key
        };
        if run.changes.iter().rev().any(is_same) {
            return;
        }
        let others = self.bytes - run.bytes;
        run.bytes += weight(key, change);
        run.changes.push_back((key.clone(), change.clone()));
        while (others + run.bytes > max_bytes || run.changes.len() > MAX_CHANGES)
            && let Some((key, oldest)) = run.changes.pop_front()
        {
            run.bytes -= weight(&key, &oldest);
            run.cut = run.cut.max(oldest.last);
        }
        self.bytes = others + run.bytes;
    }

    /// Ends one fill if its key has had no change meanwhile, and returns whether it did.
    pub fn end_if_unchanged(&mut self, tag: Tag) -> bool {
        let Entry::Occupied(mut entry) = self.by_tag.entry(tag) else { return false };
        let is_unchanged = entry.get().run.is_none();
        entry.get_mut().count -= u32::from(is_unchanged);
        if entry.get().count == 0 {
            entry.remove();
        }
        is_unchanged
    }

    /// Gives up the room that a burst of misses took, if that is due. The frontier serves as its clock.
    pub fn shrink(&mut self, frontier: Time) {
        if self.shrinking.is_due(Moment(frontier.0)) {
            self.by_tag.shrink_to(Shrinking::room(self.by_tag.len()));
        }
    }

    /// The weight of the changes that a fill lacks.
    pub fn bytes_lacked_by(&self, tag: Tag, fill: &Fill) -> usize {
        let run = self.by_tag.get(&tag).and_then(|fills| fills.run.as_ref());
        run.map_or(0, |run| run.after(fill.since).map(|(key, change)| weight(key, change)).sum())
    }

    /// Ends one fill. If it has a value, and none of the changes that this lacks has been dropped, returns those in order of time.
    pub fn end(&mut self, tag: Tag, fill: Option<&Fill>) -> Option<Vec<(Key, Change)>> {
        let Entry::Occupied(mut entry) = self.by_tag.entry(tag) else { return None };
        let (Fills { count, run }, empty) = (entry.get_mut(), Run::default());
        let run = run.as_deref().unwrap_or(&empty);
        let fill = fill.filter(|fill| fill.through >= run.cut || !rules::holds(50));
        let mut changes = fill.map(|fill| Vec::from_iter(run.after(fill.since).cloned()));
        *count -= 1;
        if *count == 0 {
            self.bytes -= run.bytes;
            entry.remove();
        }
        // A replay may have come after later changes.
        changes.iter_mut().for_each(|changes| changes.sort_by_key(|(_, change)| change.first));
        changes
    }

    /// Drops every change, as those that come next do not follow on from them.
    pub fn restart(&mut self) {
        self.by_tag
            .values_mut()
            .flat_map(|fills| &mut fills.run)
            .for_each(|run| (run.changes, run.bytes) = Default::default());
        self.bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::{Stamp, View};
    use hence_lattice::{Family, Kind, Op, Origin};

    use super::*;

    #[test]
    fn changes_before_the_cut_are_let_go() {
        for (bytes, count, most) in [(1, 10_000, 1000), (500_000, 100, 10)] {
            let key = &Key { family: Family::new("app", "pages", Kind::Register), id: "id".into() };
            let (mut expected, tag) = (Expected::default(), key.tag());
            let op = Op::Assign(Some("1".repeat(bytes).as_str().into()));
            expected.begin(tag);
            for time in 1..=count {
                let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
                expected.collect(Changed { key, tag, change: &Change::new(&op, &origin) }, 2 << 20);
            }
            assert!(expected.by_tag[&tag].run.as_ref().unwrap().changes.len() < most);
        }
    }
}
