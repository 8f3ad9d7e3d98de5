//! The writer's tie to the controllers: it reports, and learns the map, the frontier and the date.
//!
//! A cut must come with code no older than any that wrote to it. No request runs under a map until most
//! controllers have voted for it, and none answers the writer between its vote and the outcome. So if a time was closed
//! before the writer asked, and most have answered, the newest of their maps will do for all records up to that time.
//! It is then **confirmed**.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::backup::{Progress, Target};
use hence_wire::ballot::Rank;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::archive::{Archive, News, WriterReport};
use hence_wire::{Address, Io, Moment, Peer};

use super::changes::Changes;
use super::maps::Change;

/// The time between the reports of a writer at work. A deploy's place in the log is known to within this.
const BUSY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_millis(250);
/// A later answer counts for nothing.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// No session begins unless most controllers have answered this lately.
const LATELY: Duration = Duration::from_secs(1);
/// This machine's wall clock is more exact than the median of all, unless it is this far from it.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);

/// What the sender of a report is doing.
#[derive(Clone, Copy)]
pub enum Activity {
    /// It does not speak for its node's writer.
    Watching,
    StandingBy,
    /// The others are to stand by for this long.
    Writing(Duration),
}

pub struct Controllers {
    node: NodeId,
    /// The node's own, which is the only one to be asked while there is no backup.
    home: Address,
    map: Option<Arc<Map>>,
    pub changes: Changes,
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
    /// What its node's scrub has found.
    pub damage: Option<String>,
    due: Moment,
}

impl Controllers {
    pub fn new(node: NodeId, home: Address, changes: Changes) -> Controllers {
        Controllers {
            node,
            home,
            map: None,
            changes,
            frontier: Time::ZERO,
            confirmed: Time::ZERO,
            unanswered: BTreeMap::new(),
            most_answered: None,
            median: None,
            progress: None,
            failure: None,
            damage: None,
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

    /// Whether the map is as new as any that a record up to `time` was written under.
    pub fn has_confirmed(&self, time: Time) -> bool {
        time <= self.confirmed || !rules::holds(552)
    }

    pub fn most_answer(&self, now: Moment) -> bool {
        self.frontier > Time::ZERO && self.most_answered.is_some_and(|asked| now.since(asked) < LATELY)
    }

    /// What the wall clocks show.
    pub fn date(&self, io: &dyn Io) -> Time {
        let (median, asked, heard) = self.median.expect("no map is taken before the date");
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
        self.changes.lock().release_code(progress.map);
        if (progress.latest > before.latest || progress.imaged > before.imaged)
            && self.failure.take().is_some()
        {
            tracing::info!("the backup goes on");
        }
    }

    /// Takes a controller's answer.
    pub fn hear(&mut self, from: Peer, news: News, io: &dyn Io) {
        let now = io.now();
        if news.date > Time::ZERO {
            self.median = Some((news.date, news.asked, now));
        }
        // This machine's own clock may be a year out, so nothing begins without the median.
        if let Some(map) = news.map.filter(|map| map.rank() > self.rank() && self.median.is_some()) {
            let saved = self.progress.map_or(Time::ZERO, |it| it.head);
            let needed_from = if self.target().is_some() { saved } else { Time::MAX };
            let (from, heard_ms) = (Time(self.changes.lock().confirmed.0 + 1), self.date(io).as_millis());
            self.changes.lock().note(Change { from, heard_ms, map: map.clone() }, needed_from);
            if self.target().map(|it| it.id) != news.target {
                self.progress = None;
                self.failure = None;
            }
            self.map = Some(map);
        }
        let is_further = news.progress.map(|it| it.head) > self.progress.map(|it| it.head);
        if is_further && news.target == self.target().map(|it| it.id) {
            news.progress.into_iter().for_each(|progress| self.note_progress(progress));
        }
        self.frontier = self.frontier.max(news.frontier);
        let all = self.addresses();
        if let Some((frontier, answered)) = self.unanswered.get_mut(&news.asked) {
            answered.insert(from);
            if 2 * all.iter().filter(|&&it| answered.contains(&Peer::At(it))).count() > all.len() {
                self.confirmed = *frontier;
                let mut heard = self.changes.lock();
                heard.confirmed = heard.confirmed.max(*frontier);
                self.most_answered = Some(news.asked);
                self.unanswered.retain(|&asked, _| asked > news.asked);
            }
        }
    }

    /// Sends a report if one is due, and returns when the next is.
    pub fn poll(&mut self, activity: Activity, io: &mut dyn Io) -> Moment {
        let now = io.now();
        if now < self.due {
            return self.due;
        }
        let busy_for = if let Activity::Writing(time) = activity { Some(time) } else { None };
        self.due = now + if busy_for.is_some() { BUSY_PERIOD } else { IDLE_PERIOD };
        self.unanswered.retain(|&asked, _| now.since(asked) < ANSWER_TIMEOUT);
        if self.target().is_some() {
            self.unanswered.entry(now).or_insert((self.frontier, BTreeSet::new()));
        }
        let report = WriterReport {
            node: (!matches!(activity, Activity::Watching)).then_some(self.node),
            asked: now,
            map: self.rank(),
            target: self.target().map(|it| it.id),
            progress: self.progress,
            busy_for: busy_for.unwrap_or_default(),
            failure: self.failure.clone(),
            damage: self.damage.clone(),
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
