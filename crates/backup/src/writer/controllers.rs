//! The writer's tie to the controllers: it reports, and learns the map, the frontier and the date.
//!
//! A cut must come with code no older than any that wrote to it. No request runs under a map until most
//! controllers have voted for it, and none answers the writer between its vote and the outcome. So if a time was closed
//! before the writer asked, and most have answered, the newest of their maps will do for all records up to that time.
//! It is then **confirmed**.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::backup::{Progress, Target};
use hence_wire::ballot::Rank;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::archive::{Archive, News, WriterReport};
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Moment, Peer};

use super::code::HeldCode;
use super::encoded_size;
use super::maps::{Change, restores_differently};

/// The time between the reports of a writer at work. A deploy's place in the log is known to within this.
const BUSY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_millis(250);
/// A later answer counts for nothing.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// No session begins unless most controllers have answered this lately.
const LATELY: Duration = Duration::from_secs(1);
/// This machine's wall clock is more exact than the median of all, unless it is this far from it.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);
/// Once the changes take about this much, the newest gives way to the next, and the dates between the two are refused.
const MAX_BYTES_OF_CHANGES: usize = 128 << 20;

pub struct Controllers {
    node: NodeId,
    /// The node's own, which is the only one to be asked while there is no backup.
    home: Address,
    map: Option<Arc<Map>>,
    /// The changes that the backup may lack. They outlast a session, so that a cut from while the storage was away
    /// gets the map of its own time.
    changes: VecDeque<Change>,
    /// The code that they have brought.
    pub code: HeldCode,
    /// Every ledger has closed this time.
    pub frontier: Time,
    confirmed: Time,
    /// For each report that most have yet to answer: the frontier then, and who has answered.
    unanswered: BTreeMap<Moment, (Time, BTreeSet<Peer>)>,
    most_answered: Option<Moment>,
    /// The median of the wall clocks, and two moments between which that was so.
    median: Option<(Time, Moment, Moment)>,
    progress: Option<Progress>,
    /// Why this writer last gave up, until the backup gets further.
    pub failure: Option<String>,
    due: Moment,
}

impl Controllers {
    pub fn new(node: NodeId, home: Address) -> Controllers {
        Controllers {
            node,
            home,
            map: None,
            changes: VecDeque::new(),
            code: HeldCode::default(),
            frontier: Time::ZERO,
            confirmed: Time::ZERO,
            unanswered: BTreeMap::new(),
            most_answered: None,
            median: None,
            progress: None,
            failure: None,
            due: Moment(0),
        }
    }

    pub fn target(&self) -> Option<&Target> {
        self.map.as_ref()?.backup.as_ref()
    }

    /// The newest map. There is one if there is a target.
    pub fn map(&self) -> &Arc<Map> {
        self.map.as_ref().expect("the map has named a target")
    }

    /// The maps that it knows to have held from `time` on, oldest first, less those before the `saved` one.
    pub fn maps_since(&self, time: Time, saved: Option<Rank>) -> impl Iterator<Item = &Change> {
        // The newest is never left out: a cluster whose disks have all gone back has a lower rank than its backup.
        let is_needed = move |it: &&Change| Some(it.map.rank()) > saved || it.map.rank() == self.rank();
        self.changes.iter().skip(self.outdated_at(time)).filter(is_needed)
    }

    /// How many of the changes had been replaced by `time`.
    fn outdated_at(&self, time: Time) -> usize {
        self.changes.iter().rposition(|it| it.from <= time).unwrap_or(0)
    }

    /// Keeps a change, and those before it that cuts from `needed_from` on need.
    fn note_change(&mut self, change: &Change, needed_from: Time) {
        let kept = self.changes.len() - self.outdated_at(needed_from);
        let is_full = kept * encoded_size(&change.map) > MAX_BYTES_OF_CHANGES;
        match self.changes.back_mut() {
            // It may have missed a change and its reversal. Its map must outrank that, which another writer may have saved.
            Some(last) if !restores_differently(&last.map, &change.map) => last.map = change.map.clone(),
            Some(last) if is_full => *last = Change { from: last.from, ..change.clone() },
            _ => self.changes.push_back(change.clone()),
        }
        self.changes.drain(..self.outdated_at(needed_from));
        self.changes[0].from = Time::ZERO;
        self.hold_code(needed_from);
    }

    /// Holds the code that has been deployed since the backup's `head`.
    fn hold_code(&mut self, head: Time) {
        let mut named = self.changes.iter().skip(self.outdated_at(head)).map(|it| it.map.named_code());
        let saved = named.next().unwrap_or_default();
        self.code.want(named.flatten().filter(|id| !saved.contains(id)).collect());
    }

    /// Whether the map is as new as any that a record up to `time` was written under.
    pub fn has_confirmed(&self, time: Time) -> bool {
        time <= self.confirmed || !rules::holds(552)
    }

    pub fn most_answer(&self, now: Moment) -> bool {
        self.frontier > Time::ZERO && self.most_answered.is_some_and(|asked| now.since(asked) < LATELY)
    }

    /// What the wall clocks show.
    pub fn date(&self, io: &dyn Io) -> Time {
        let Some((median, asked, heard)) = self.median else { return io.wall() };
        let (low, high) = (median + io.now().since(heard), median + io.now().since(asked));
        if (low - MAX_CLOCK_ERROR..high + MAX_CLOCK_ERROR).contains(&io.wall()) { io.wall() } else { low }
    }

    /// Makes the next report due now.
    pub fn hurry(&mut self) {
        self.due = Moment(0);
    }

    /// Takes word of a commit, by this writer or another. A longer log is no help while images are lacking.
    pub fn note_progress(&mut self, progress: Progress) {
        let before = self.progress.replace(progress).unwrap_or_default();
        self.hold_code(progress.head);
        if (progress.latest > before.latest || progress.imaged > before.imaged)
            && self.failure.take().is_some()
        {
            tracing::info!("the backup goes on");
        }
    }

    /// Takes a controller's answer. Returns its map if that is new.
    pub fn hear(&mut self, from: Peer, news: News, io: &mut dyn Io) -> Option<Change> {
        let now = io.now();
        if news.date > Time::ZERO {
            self.median = Some((news.date, news.asked, now));
        }
        let newer = news.map.filter(|map| map.rank() > self.rank());
        let change = newer.map(|map| Change {
            from: Time(self.confirmed.0 + 1),
            heard_ms: self.date(io).as_millis(),
            map,
        });
        if let Some(change) = &change {
            let saved = self.progress.map_or(Time::ZERO, |it| it.head);
            let needed_from = if self.target().is_some() { saved } else { Time::MAX };
            self.note_change(change, needed_from);
            if self.target().map(|it| it.id) != news.target {
                self.progress = None;
                self.failure = None;
            }
            self.map = Some(change.map.clone());
        }
        let is_further = news.progress.map(|it| it.head) > self.progress.map(|it| it.head);
        if is_further && news.target == self.target().map(|it| it.id) {
            news.progress.into_iter().for_each(|progress| self.note_progress(progress));
        }
        self.frontier = self.frontier.max(news.frontier);
        if let Some(id) = self.code.next() {
            io.send(from, Invoke::AskCode(id).into());
        }
        let all = self.addresses();
        if let Some((frontier, answered)) = self.unanswered.get_mut(&news.asked) {
            answered.insert(from);
            if 2 * all.iter().filter(|&&it| answered.contains(&Peer::At(it))).count() > all.len() {
                self.confirmed = *frontier;
                self.most_answered = Some(news.asked);
                self.unanswered.retain(|&asked, _| asked > news.asked);
            }
        }
        change
    }

    /// Sends a report if one is due, and returns when the next is.
    pub fn poll(&mut self, busy_for: Option<Duration>, io: &mut dyn Io) -> Moment {
        let now = io.now();
        if now < self.due {
            return self.due;
        }
        self.due = now + if busy_for.is_some() { BUSY_PERIOD } else { IDLE_PERIOD };
        self.unanswered.retain(|&asked, _| now.since(asked) < ANSWER_TIMEOUT);
        if self.target().is_some() {
            self.unanswered.entry(now).or_insert((self.frontier, BTreeSet::new()));
        }
        let report = WriterReport {
            node: self.node,
            asked: now,
            map: self.rank(),
            target: self.target().map(|it| it.id),
            progress: self.progress,
            busy_for: busy_for.unwrap_or_default(),
            failure: self.failure.clone(),
        };
        for controller in self.addresses() {
            io.send(Peer::At(controller), Archive::Report(report.clone()).into());
        }
        self.due
    }

    /// The controllers to ask.
    pub fn addresses(&self) -> Vec<Address> {
        match self.target() {
            Some(_) => self.map().with_role(Role::Controller).map(|(_, address)| address).collect(),
            None => vec![self.home],
        }
    }

    fn rank(&self) -> Rank {
        self.map.as_ref().map(|map| map.rank()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reversal_replaces_a_saved_change_that_the_standby_never_heard_of() {
        let map = |version, store_operations| {
            let mut map = Map { version, ..Map::new([0; 32], Default::default()) };
            map.settings.store_operations = store_operations;
            Arc::new(map)
        };
        let mut standby = Controllers::new(1, "127.0.0.1:1".parse().unwrap());
        for (from, map) in [(1, map(1, 100)), (10, map(3, 100)), (50, map(4, 300))] {
            standby.map = Some(map.clone());
            standby.note_change(&Change { from: Time(from), heard_ms: 0, map }, Time::ZERO);
        }
        let maps = standby.maps_since(Time(20), Some(map(2, 200).rank()));
        assert_eq!(Vec::from_iter(maps.map(|it| it.map.settings.store_operations)), [100, 300]);
    }
}
