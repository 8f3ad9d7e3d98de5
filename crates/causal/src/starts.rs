//! A cluster's cold starts, by which an outsider can show that it has gone back in time.
//!
//! A cluster whose disks have all returned from images cannot tell that from a loss of power, and goes on from there. What it did
//! after the images is then a **lost history**. Times alone do not show that, as the new history soon passes the old one's.
//!
//! So each cold start gets a random id, and notes where it finds each ledger to have ended. A token, and a node's copy of the map,
//! names the latest start that its maker knew of. **If it is of this history, that start is listed, and it has seen nothing past
//! the ends that later starts found.** Gateways and controllers keep the second half true, by way of leases.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LISTED_LEDGERS, LedgerId, Reached, Stamp, Time, View};

/// Whatever names a start from before these is taken for a lost history's.
const MAX_STARTS: usize = 1024;
/// Once later starts have this many ends between them, one keeps only its bounds and its [`lasts`](Start::lasts).
const MAX_ENDS: usize = 512;
/// No release reserves further than this ahead of the batch that it is writing.
pub(crate) const LONGEST_RESERVATION: Duration = Duration::from_secs(5);

/// Zero stands for the time before the first start was listed.
pub type StartId = u64;

/// What a release's tokens say of their history. Each says more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Evidence {
    Nothing,
    Start,
    NewestRecord,
    LastEntries,
}

/// The oldest comes first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Starts(Vec<Start>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Start {
    id: StartId,
    /// One for each ledger that has since gone on from its disks alone: the first time that it did.
    ends: Vec<LedgerEnd>,
    /// Once all ledgers have, the highest time that any had reserved.
    ceiling: Option<Time>,
    /// No frontier was higher before this start, going by the disks that have reserved the least.
    #[serde(default)]
    frontier: Option<Time>,
    /// Every ledger that tokens do not [list](Reached) had an entry at or after this time.
    #[serde(default)]
    entries_through: Option<Time>,
    /// Once `ends` is dropped: the last record of each listed ledger that had one there. `entries_through` stands for the others.
    #[serde(default)]
    lasts: Vec<Option<Time>>,
    /// Once `ends` is dropped: the lowest that any was [whole through](LedgerEnd::whole_through).
    #[serde(default)]
    whole_through: Option<Time>,
    /// It is of a release whose tokens [list](Reached) the ledgers' last entries.
    #[serde(default)]
    lists_entries: bool,
}

/// What a ledger's members found on their disks, when they had all restarted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerEnd {
    pub ledger: LedgerId,
    /// The number of the epoch that ended.
    pub epoch: u64,
    /// The time of the last record.
    pub last: Time,
    /// Nothing had been stamped or closed above this.
    pub reserved: Time,
}

impl LedgerEnd {
    fn lacks(&self, stamp: Stamp) -> bool {
        stamp.ledger() == self.ledger && stamp.time() > self.last
    }

    /// The disks have every record up to here, even if they are images: any other was stamped after their last batch.
    fn whole_through(&self) -> Time {
        self.last.max(self.reserved - LONGEST_RESERVATION)
    }
}

impl Start {
    /// What the tokens of the release that made this start say.
    fn evidence(&self) -> Evidence {
        match (self.lists_entries, self.frontier) {
            (true, _) => Evidence::LastEntries,
            (false, Some(_)) => Evidence::NewestRecord,
            (false, None) => Evidence::Start,
        }
    }

    /// No ledger that has gone on from its disks has lost a record up to here.
    fn whole_through(&self) -> Option<Time> {
        self.whole_through.or_else(|| self.ends.iter().map(LedgerEnd::whole_through).min())
    }

    /// An earlier release has dropped its ends, and kept nothing in their place.
    fn is_forgotten(&self) -> bool {
        self.ceiling.is_some() && self.ends.is_empty() && self.lasts.is_empty()
    }

    fn drop_ends(&mut self) {
        self.whole_through = self.whole_through();
        let ends = std::mem::take(&mut self.ends);
        let last = |ledger| ends.iter().find(|end| end.ledger == ledger).map(|end| end.last);
        self.lasts = (0..LISTED_LEDGERS).map(last).collect();
    }

    /// Whether the ends are dropped, and what stands for them does not show that this record was found.
    fn may_have_lacked(&self, stamp: Stamp) -> bool {
        let of_the_others = self.entries_through.max(self.whole_through);
        let last = self.lasts.get(usize::from(stamp.ledger())).unwrap_or(&of_the_others);
        !self.lasts.is_empty() && last.is_some_and(|last| stamp.time() > last)
    }

    fn lacks_end(&self, ledger: LedgerId) -> bool {
        self.ends.iter().all(|end| end.ledger != ledger)
    }

    fn note_end(&mut self, end: LedgerEnd, ledgers: usize) {
        self.ends.extend(self.lacks_end(end.ledger).then_some(end));
        // A view that trades a reference to one ledger has a snapshot that another may never have reached.
        let has_all = self.ends.iter().filter(|end| usize::from(end.ledger) < ledgers).count() == ledgers;
        self.ceiling = self.ceiling.or(self.ends.iter().map(|end| end.reserved).max().filter(|_| has_all));
    }
}

impl Starts {
    pub fn latest(&self) -> StartId {
        self.0.last().map_or(0, |start| start.id)
    }

    /// Whether the latest start found all ledgers unused: so the cluster is not restored, and has run ever since its first record.
    pub fn began_empty(&self) -> bool {
        self.0.last().is_some_and(|start| start.ceiling == Some(Time::ZERO))
    }

    pub fn push(&mut self, id: StartId) {
        self.0.push(Start { id, lists_entries: true, ..Start::default() });
        self.0.drain(..self.0.len().saturating_sub(MAX_STARTS));
        let mut later_ends = 0;
        for start in self.0.iter_mut().rev() {
            if later_ends >= MAX_ENDS && !start.ends.is_empty() {
                start.drop_ends();
            }
            later_ends += start.ends.len();
        }
    }

    /// Whether the latest start has yet to learn where this ledger ended.
    pub fn lacks_end(&self, ledger: LedgerId) -> bool {
        self.0.last().is_some_and(|start| start.lacks_end(ledger))
    }

    /// Gives the end of a ledger to the latest start, and to any before that was cut short with only some. Only the first so many
    /// `ledgers` can have had records.
    pub fn note_end(&mut self, end: LedgerEnd, ledgers: usize) {
        let Some((latest, earlier)) = self.0.split_last_mut() else { return };
        let cut_short = earlier.iter_mut().filter(|start| start.ceiling.is_none() && !start.ends.is_empty());
        cut_short.chain([latest]).for_each(|start| start.note_end(end, ledgers));
    }

    /// Notes that a ledger's disks have let no frontier pass `reserved` before the latest start, nor `last` if it is not listed.
    pub fn bound_frontiers(&mut self, ledger: LedgerId, last: Time, reserved: Time) {
        let lower = |bound: &mut Option<Time>, time| *bound = Some(bound.map_or(time, |held| held.min(time)));
        if let Some(latest) = self.0.last_mut() {
            lower(&mut latest.frontier, reserved);
            if ledger >= LISTED_LEDGERS {
                lower(&mut latest.entries_through, last);
            }
        }
    }

    /// Whether what came about while `id` was the latest start may be lost: every ledger has gone on from its disks alone since.
    pub fn may_have_lost(&self, id: StartId) -> bool {
        self.after(id).is_none_or(|later| later.iter().any(|start| start.ceiling.is_some()))
    }

    /// The latest start in which every ledger has gone on from its disks alone.
    pub fn latest_from_disks(&self) -> StartId {
        self.0.iter().rfind(|start| start.ceiling.is_some()).map_or(0, |start| start.id)
    }

    /// Whether the start `id` is known to be `other`, or to have come before it.
    pub fn is_no_later(&self, id: StartId, other: StartId) -> bool {
        id == other || self.after(id).is_some_and(|later| later.iter().any(|start| start.id == other))
    }

    pub fn knows(&self, id: StartId) -> bool {
        self.after(id).is_some()
    }

    /// Whether this history has all of a view that was made while `id` was the latest start.
    pub fn has_view(&self, id: StartId, view: &View) -> bool {
        self.has_records(id, view.ceiling(), view.references())
    }

    /// The same for how far the ledgers had come by then.
    pub fn has_reached(&self, id: StartId, Reached { frontier, saved }: Reached) -> bool {
        let saved = std::array::from_fn::<_, { LISTED_LEDGERS as usize }, _>(|at| {
            Stamp::new(saved[at], at as LedgerId)
        });
        // A ceiling leaves out a ledger that was being added.
        self.has_records(id, Time::ZERO, &saved) && self.is_within(id, frontier, |start| start.frontier)
    }

    /// The same for a frontier that was closed behind an entry of every ledger that is not listed.
    pub fn has_entries_through(&self, id: StartId, frontier: Time) -> bool {
        self.is_within(id, frontier, |start| start.entries_through)
    }

    /// The same for one record.
    pub fn has_record(&self, id: StartId, stamp: Stamp) -> bool {
        self.has_records(id, Time::ZERO, &[stamp])
    }

    /// Whether this history surely has every ledger's records up to `time`, for a token that gives too little `evidence` to say which
    /// of them it has seen. The restart that upgrades from the token's release is taken to have found the latest disks. It looks just
    /// like a return to images, and to doubt it would refuse every session that was active as the cluster stopped.
    pub(crate) fn has_all_through(&self, id: StartId, time: Time, evidence: Evidence) -> bool {
        for start in self.after(id).into_iter().flatten() {
            let is_whole = start.whole_through().is_none_or(|whole| time <= whole);
            if start.is_forgotten() || !(is_whole || start.evidence() > evidence) {
                return false;
            }
            if start.ceiling.is_some() {
                break;
            }
        }
        true
    }

    fn has_records(&self, id: StartId, time: Time, stamps: &[Stamp]) -> bool {
        let is_in_doubt = |start: &Start| stamps.iter().any(|&it| start.may_have_lacked(it));
        self.has(id, time, |end| stamps.iter().any(|&it| end.lacks(it)))
            && !self.after(id).into_iter().flatten().any(is_in_doubt)
    }

    fn is_within(&self, id: StartId, time: Time, bound: impl Fn(&Start) -> Option<Time>) -> bool {
        self.after(id).into_iter().flatten().filter_map(bound).all(|bound| time <= bound)
    }

    /// Whether this history has what came about while `id` was the latest start, reached `time`, and `is_past` those ends.
    pub fn has(&self, id: StartId, time: Time, is_past: impl Fn(&LedgerEnd) -> bool) -> bool {
        let has_found =
            |start: &Start| start.ceiling.is_none_or(|it| time <= it) && !start.ends.iter().any(&is_past);
        self.after(id).is_some_and(|later| later.iter().all(has_found))
    }

    fn after(&self, id: StartId) -> Option<&[Start]> {
        let next = self.0.iter().rposition(|start| start.id == id).map(|at| at + 1);
        Some(&self.0[next.or((id == 0 && self.0.len() < MAX_STARTS).then_some(0))?..])
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Adds a start of the release whose tokens give this evidence. It finds these last records and reservations, in seconds.
    pub(crate) fn restart(starts: &mut Starts, evidence: Evidence, ends: &[(u64, u64)]) {
        starts.push(starts.latest() + 1);
        for (ledger, &(last, reserved)) in (0..).zip(ends) {
            let [last, reserved] = [last, reserved].map(|seconds| Time::from_millis(1000 * seconds));
            starts.note_end(LedgerEnd { ledger, epoch: 1, last, reserved }, ends.len());
            if evidence >= Evidence::NewestRecord {
                starts.bound_frontiers(ledger, last, reserved);
            }
        }
        starts.0.last_mut().unwrap().lists_entries = evidence == Evidence::LastEntries;
    }

    #[test]
    fn an_earlier_releases_start_is_judged_alike_once_its_ends_are_dropped_here_but_not_there() {
        let mut starts = Starts::default();
        restart(&mut starts, Evidence::NewestRecord, &[]);
        restart(&mut starts, Evidence::NewestRecord, &[(10, 100); 8]);
        let has = |starts: &Starts| {
            [95, 96].map(|it| starts.has_all_through(1, Time::from_millis(1000 * it), Evidence::NewestRecord))
        };
        let mut forgotten = starts.clone();
        forgotten.0[1].ends.clear();
        assert_eq!([has(&starts), has(&forgotten)], [[true, false], [false, false]]);
        starts.0[1].entries_through = None;
        starts.0[1].drop_ends();
        assert_eq!(has(&starts), [true, false]);
        assert!(!starts.has_view(1, &write(96_000_000, 7)));
    }

    /// Start 2 has found that the ledgers' last records were at 10 and 20, and their reservations 15 and 25.
    fn restarted(ledgers: usize) -> Starts {
        let mut starts = Starts::default();
        starts.push(1);
        starts.push(2);
        for (ledger, last) in [(0, 10), (1, 20), (0, 99)] {
            starts.note_end(
                LedgerEnd { ledger, epoch: 1, last: Time(last), reserved: Time(last + 5) },
                ledgers,
            );
        }
        starts
    }

    fn write(time: u64, ledger: LedgerId) -> View {
        let mut view = View::at(Time(5));
        view.include(Stamp::new(Time(time), ledger));
        view
    }

    #[test]
    fn a_view_is_lost_if_its_start_is_or_if_it_is_past_an_end() {
        let starts = restarted(2);
        for view in [write(10, 0), write(20, 1), View::at(Time(25))] {
            assert_eq!([0, 1, 2, 7].map(|id| starts.has_view(id, &view)), [true, true, true, false]);
        }
        for view in [write(11, 0), write(21, 1), View::at(Time(26))] {
            assert_eq!([0, 1, 2, 7].map(|id| starts.has_view(id, &view)), [false, false, true, false]);
        }
    }

    #[test]
    fn a_ledger_that_has_not_stopped_bounds_nothing() {
        let starts = restarted(3);
        assert!(starts.has_view(1, &write(500, 2)) && starts.has_view(1, &View::at(Time(500))));
        assert!(!starts.has_view(1, &write(11, 0)));
    }

    #[test]
    fn a_return_that_takes_two_starts_bounds_views_as_one_does() {
        let mut starts = restarted(3);
        starts.push(3);
        let end = |ledger, last| LedgerEnd { ledger, epoch: 2, last: Time(last), reserved: Time(last) };
        for ends in [vec![end(2, 30)], vec![end(0, 900), end(1, 900), end(2, 30)]] {
            let mut starts = starts.clone();
            ends.into_iter().for_each(|end| starts.note_end(end, 3));
            assert_eq!([30, 31].map(|time| starts.has_view(1, &View::at(Time(time)))), [true, false]);
            assert!(starts.has_view(2, &write(800, 0)));
        }
    }

    #[test]
    #[should_panic(expected = "it is refused")]
    fn known_issue_a_sound_view_from_before_very_many_starts_is_refused() {
        let mut starts = restarted(2);
        (3..3 + MAX_STARTS as u64).for_each(|id| starts.push(id));
        assert!(starts.has_view(1, &write(10, 0)), "it is refused");
    }

    /// The last ledger ran on for long after the one before it had stopped.
    #[test]
    #[should_panic(expected = "it is refused after 66 restarts")]
    fn known_issue_a_sound_view_of_an_anchored_ledger_is_refused_once_its_starts_ends_are_dropped() {
        let (mut starts, mut ends) = (Starts::default(), [(10, 10); 8]);
        ends[7] = (20, 20);
        restart(&mut starts, Evidence::LastEntries, &[]);
        for restarts in 1..MAX_STARTS {
            restart(&mut starts, Evidence::LastEntries, &ends);
            assert!(starts.has_view(1, &write(20_000_000, 7)), "it is refused after {restarts} restarts");
        }
    }

    #[test]
    fn a_start_whose_ends_are_dropped_still_tells_lost_records_from_sound_ones() {
        let mut starts = Starts::default();
        starts.push(1);
        for id in 2..200 {
            starts.push(id);
            for ledger in 0..8 {
                let last = Time(100 * (id - 2) + 10 + u64::from(ledger));
                starts.note_end(
                    LedgerEnd { ledger, epoch: id, last, reserved: last + Duration::from_micros(20) },
                    8,
                );
                starts.bound_frontiers(ledger, last, Time(last.0 + 20));
            }
            for ledger in 0..=LISTED_LEDGERS {
                let last = 10 + u64::from(ledger);
                assert_eq!([last, last + 1].map(|it| starts.has_view(1, &write(it, ledger))), [true, false]);
            }
            assert!(!starts.has_view(1, &write(18, 7)));
            let has = |frontier, saved| {
                starts.has_reached(1, Reached { frontier: Time(frontier), saved: [Time(saved); _] })
            };
            assert_eq!([has(30, 10), has(30, 11), has(31, 10)], [true, false, false]);
        }
        assert!(starts.0[1].ends.is_empty());
    }

    #[test]
    fn no_number_of_starts_makes_a_lost_view_good() {
        let mut starts = restarted(2);
        for id in 3..2 * MAX_STARTS as u64 {
            starts.push(id);
            assert!(!starts.has_view(1, &View::at(Time(26))) && !starts.has_view(0, &View::at(Time(26))));
            assert_eq!(starts.has_view(1, &View::at(Time(25))), id <= MAX_STARTS as u64);
        }
    }
}
