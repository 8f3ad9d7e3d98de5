//! The date that a controller gives.
//!
//! **Rule 911: the date moves by more than [`MAX_STEP`] only on an operator's word,** unless it only catches up with cluster time. Through a
//! larger jump of the wall clocks it goes on by elapsed time.
//!
//! **Rule 912: a controller gives no date until it has proof of one.** Every controller and storage node counts on from the last
//! date that it heard, for as long as its machine stays booted, and a controller that starts takes the median of those counts. If
//! there are none, most machines must vouch for their wall clocks, or an operator must.
//!
//! **A new or restored cluster is given no date until it has been founded.** Cluster time never goes back, so a date that was given
//! while the first few machines were alone could not be taken back once the rest had outvoted them.
//!
//! The counts also keep the controllers together. Roles go by the median of the controllers' dates, so a controller that has
//! missed an operator's word, or whose machine has been paused, finds that the counts have left it behind, and joins them.

use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::clock::{ClockStatus, DateBounds, MAX_STEP, Mark, agree};
use hence_wire::message::control::Report;
use hence_wire::{Io, Moment};

use crate::clocks::{Clocks, offset};

const READ_EVERY: Duration = Duration::from_secs(1);
/// By this long after an operator's word, the other nodes count from the new date.
const SPREADS_WITHIN: Duration = Duration::from_secs(10);
/// No date beyond this, in 2094, is taken on anyone's word, so that no wall clock can use up the stamps.
const MAX_DATE: Time = Time(Time::MAX.0 / 8 * 7);
/// Within bounds this narrow, a controller's own wall clock is the best guess at the median.
const NARROW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Timekeeper {
    date: Option<Mark>,
    clocks: Clocks,
    /// The median of their wall clocks, and when they were read.
    walls: Option<DateBounds>,
    read_at: Moment,
    ignores_counts_until: Moment,
    basis: Basis,
}

/// What the date rests on.
#[derive(Clone, Copy, Default, PartialEq)]
enum Basis {
    /// The wall clocks of the machines that have joined a new cluster so far. Each reading replaces it, and no node is told.
    FirstMachines,
    #[default]
    Clocks,
    /// It has jumped from this date to cluster time. It goes back if the clocks do, as that jump was then their fault.
    CaughtUp(Mark),
    Operator,
}

impl Timekeeper {
    pub fn date(&self, now: Moment) -> Option<Time> {
        self.date.map(|date| date.at(now))
    }

    /// The date, once nodes may go by it.
    pub fn given_date(&self, now: Moment) -> Option<Time> {
        self.date(now).filter(|_| self.basis != Basis::FirstMachines)
    }

    /// Where the median of the wall clocks lies.
    pub fn walls(&self, now: Moment) -> Option<DateBounds> {
        self.walls.map(|walls| walls.aged(now.since(self.read_at)))
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.given_date(now).is_none() || self.walls.is_none() || now >= self.read_at + READ_EVERY
    }

    /// Takes a new reading of the clocks. A cluster that `is_new` has no time of its own to keep to. All ledgers have `closed` that time.
    pub fn read(&mut self, clocks: Clocks, is_new: bool, closed: Time, io: &dyn Io) {
        let now = io.now();
        (self.walls, self.clocks, self.read_at) = (clocks.walls(), clocks, now);
        let is_first = is_new || self.basis == Basis::FirstMachines;
        if is_first {
            (self.date, self.basis) = (None, Basis::FirstMachines);
        }
        let Some(walls) = self.walls else { return };
        let date = match self.counted(now).filter(|_| !is_first) {
            Some(counted) => Some(self.follow(walls, counted, closed, io)),
            None => {
                let is_proven =
                    |&date: &Time| is_first || self.clocks.most_vouch_for(date) || !rules::holds(912);
                self.agreed_walls(now).filter(is_proven).map(|date| refine(date, walls, io))
            }
        };
        self.date = date.filter(|&it| it < MAX_DATE).map(|time| Mark { time, moment: now }).or(self.date);
        if is_first && !is_new && self.date.is_some() {
            self.basis = Basis::Clocks;
        }
    }

    /// Returns the date, which has been `counted` on, after it has followed the `walls` as far as it may.
    fn follow(&mut self, walls: DateBounds, counted: Time, closed: Time, io: &dyn Io) -> Time {
        let (now, nearest) = (io.now(), walls.nearest(counted));
        let is_shown = |date| agree(walls.nearest(date), date);
        // Clocks that were slow when the cluster started have left the date far behind cluster time. Once they are mended they are
        // not behind that, and the date can come that far with them, which makes nothing due.
        let is_mended = closed > counted + MAX_STEP && nearest + MAX_STEP >= closed;
        match self.basis {
            _ if is_shown(counted) || !rules::holds(911) => refine(nearest, walls, io),
            Basis::CaughtUp(former) if is_shown(former.at(now)) => former.at(now),
            Basis::Clocks | Basis::CaughtUp(_) if is_mended => {
                self.basis = Basis::CaughtUp(Mark { time: counted, moment: now });
                closed.min(nearest)
            }
            _ => counted,
        }
    }

    /// The date by elapsed time alone.
    fn counted(&self, now: Moment) -> Option<Time> {
        match (self.date(now), self.clocks.counts().filter(|_| now >= self.ignores_counts_until)) {
            (Some(own), Some(counts)) => Some(counts.nearest(own)),
            (own, counts) => own.or(counts.map(|counts| counts.low)),
        }
    }

    /// What most wall clocks show, unless that is in doubt.
    fn agreed_walls(&self, now: Moment) -> Option<Time> {
        self.walls(now).filter(|it| agree(it.low, it.high)).map(|it| it.low.min(it.high))
    }

    /// Takes an operator's word that the wall clocks are right, if they still show about the date that the operator has `seen`.
    pub fn accept(&mut self, seen: Time, now: Moment) -> Result<(), &'static str> {
        let time = self.agreed_walls(now).ok_or("too few wall clocks have been heard, or they disagree")?;
        if !agree(time, seen) {
            return Err("the wall clocks have jumped again");
        }
        if time >= MAX_DATE {
            return Err("the wall clocks show a date after 2094");
        }
        tracing::info!("an operator has accepted the wall clocks");
        (self.date, self.ignores_counts_until) = (Some(Mark { time, moment: now }), now + SPREADS_WITHIN);
        if self.basis != Basis::FirstMachines {
            self.basis = Basis::Operator;
        }
        Ok(())
    }

    pub fn status(&self, now: Moment) -> ClockStatus {
        ClockStatus { date: self.date(now), walls: self.agreed_walls(now) }
    }

    /// Every controller gives the gauges, and only one that `leads` the warnings. All ledgers have `closed` that time.
    pub fn report(&self, closed: Time, leads: bool, now: Moment, report: &mut Report) {
        let Some(walls) = self.walls(now) else { return };
        let Some(date) = self.date(now) else {
            return report.waiting_for.push(match self.agreed_walls(now) {
                Some(_) => "proof of the date, as the machines have booted and NTP has not synchronised most of them: \
                            check the date that `hence clock` shows, and run `hence clock accept`"
                    .into(),
                None => "most wall clocks of the controllers and storage nodes to agree: set them".into(),
            });
        };
        let (median, time) = (walls.nearest(date), date.max(closed));
        self.clocks.report(median - now.since(self.read_at), leads, report);
        report.gauges.push(("clocks_ahead_seconds".into(), (median.0 as f64 - time.0 as f64) / 1e6));
        if leads && !agree(median, date) {
            report.warnings.push(format!(
                "most wall clocks have jumped, and are {}. Cluster time has not followed them. If they are wrong, \
                 set them. If they are right, run `hence clock accept`",
                offset(median, date)
            ));
        } else if leads && !agree(time, date) {
            report.warnings.push(format!(
                "cluster time is {} of the wall clocks. It never goes back, so it runs a sixteenth slow until they meet",
                offset(time, date)
            ));
        }
    }
}

/// Heartbeats take a while, so a `date` that rests on them is less exact than this machine's own clock, if that is right.
fn refine(date: Time, walls: DateBounds, io: &dyn Io) -> Time {
    let own = io.wall();
    if walls.nearest(own) == own && hence_wire::clock::distance(own, date) < NARROW { own } else { date }
}
