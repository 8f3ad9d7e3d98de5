//! Which ledger a key belongs to, as ledgers are added. `journal/adding-ledgers.md` has the argument.
//!
//! Each **growth** moves an equal share of every ledger's keys to the new ones, so a key has a rising series of **owners**.
//! Receipts stay where they were saved.
//!
//! **An attempt reaches a key's later owner only if no earlier one has its receipt or ever will, and only with a snapshot
//! above all that those had stamped or closed by then.** Either they have said so, or the map shows it.

use std::ops::Deref;

use hence_causal::{LedgerId, Time, rules};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Dates;
use crate::map::{Epoch, Map};
use crate::message::append::{Attempt, Issued};

/// One addition of ledgers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    /// How many there were before it, and after.
    pub from: LedgerId,
    pub to: LedgerId,
    /// Known once all of the earlier ledgers have stopped taking the keys that moved.
    pub cutover: Option<Cutover>,
    /// By this time, all their receipts from before the cutover had had their life.
    pub expired_by: Option<Time>,
}

/// How far some ledgers had come when they stopped taking the keys that moved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cutover {
    /// They had stamped and closed nothing above this.
    pub time: Time,
    /// Covers the dates of all the UUIDv7 keys that they had ever taken.
    pub dates: Dates,
}

/// A founding ledger has let nobody past `time` who followed fewer than so many `ledgers`.
///
/// A [`Cutover`] says as much, but is higher with each failover or restart that comes before it is recorded. So each member
/// notes this on its disk as it takes up new [`Counts`], and the epochs after that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Threshold {
    pub ledgers: LedgerId,
    pub time: Time,
}

impl Epoch {
    /// Keeps the lowest of these and its own for each growth. Once a growth's receipts have expired, its cutover is old enough.
    pub fn note_thresholds(&mut self, thresholds: impl IntoIterator<Item = Threshold>, map: &Map) {
        let is_recent = |ledgers| map.growths.iter().any(|it| it.to == ledgers && it.expired_by.is_none());
        self.thresholds.extend(thresholds);
        self.thresholds.retain(|it| is_recent(it.ledgers));
        self.thresholds.sort_unstable();
        self.thresholds.dedup_by_key(|it| it.ledgers);
    }
}

impl Growth {
    fn new(from: LedgerId, to: LedgerId) -> Growth {
        Growth { from, to, cutover: None, expired_by: None }
    }

    /// Whether the ledger that it moved an attempt's key from would surely pass that attempt on.
    fn is_surely_before(&self, attempt: &Attempt) -> bool {
        let Some(cutover) = &self.cutover else { return false };
        let is_new = is_newer(attempt.claim.issued, cutover, self.expired_by);
        (is_new || !rules::holds(741)) && attempt.may_go_on_after(cutover.time)
    }
}

/// Whether a key surely has no receipt from before a `cutover`, given when all of those had had their life.
pub(crate) fn is_newer(issued: Issued, cutover: &Cutover, expired_by: Option<Time>) -> bool {
    match issued {
        Issued::Unknown => false,
        Issued::After(floor) => floor >= cutover.time,
        Issued::Dated(date) => !cutover.dates.contains(date),
        Issued::Undated { sent } => expired_by.is_some_and(|time| sent >= time),
    }
}

impl Attempt {
    /// What chooses its ledger.
    pub fn routing_key(&self) -> u128 {
        self.guard.unwrap_or(self.claim.key)
    }

    /// Whether it has seen enough for its key's next owner, if the last one's cutover was at `time`.
    pub fn may_go_on_after(&self, time: Time) -> bool {
        self.only_asks() || self.view.snapshot() >= time || !rules::holds(742)
    }

    /// The first of its key's owners that must hear of it, among so many `ledgers`.
    pub fn first_ledger(&self, ledgers: usize, growths: &[Growth]) -> LedgerId {
        let key = self.routing_key();
        let mut owner = founding_owner(key, growths.first().map_or(ledgers as LedgerId, |first| first.from));
        for growth in growths {
            match new_owner(key, growth.from, growth.to) {
                Some(_) if !growth.is_surely_before(self) => break,
                next => owner = next.unwrap_or(owner),
            }
        }
        owner
    }
}

// Stored receipts are found by these two, so they must never change.

fn founding_owner(key: u128, ledgers: LedgerId) -> LedgerId {
    (key % u128::from(ledgers)) as LedgerId
}

fn new_owner(key: u128, from: LedgerId, to: LedgerId) -> Option<LedgerId> {
    let drawn = xxh3_64_with_seed(&key.to_le_bytes(), to.into()).checked_rem(to.into())? as LedgerId;
    (drawn >= from).then_some(drawn)
}

/// How many ledgers there were at the founding, and after each growth. It is empty before the first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(Vec<LedgerId>);

impl Counts {
    /// The ledger that a key has moved to from `ledger`, if it has.
    pub fn next_owner(&self, key: u128, ledger: LedgerId) -> Option<LedgerId> {
        let mut later = self.windows(2).filter(|step| step[0] > ledger);
        later.find_map(|step| new_owner(key, step[0], step[1]))
    }

    /// How many ledgers must be followed, by whoever follows one that has these counts.
    pub fn ledgers(&self) -> LedgerId {
        self.last().copied().unwrap_or(0)
    }
}

impl Deref for Counts {
    type Target = [LedgerId];

    fn deref(&self) -> &[LedgerId] {
        &self.0
    }
}

/// What a ledger's leader tells the controllers, for them to add ledgers and to record how far that has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaderReport {
    pub ledger: LedgerId,
    pub writes_per_second: u32,
    /// Those of its epoch.
    pub counts: Counts,
    /// Its own, while its map [lacks one](Map::lacks_a_cutover).
    pub cutover: Option<Cutover>,
    /// All its receipts up to the first time had had their life by the second.
    pub expired: (Time, Time),
}

impl Map {
    /// How many ledgers the cluster began with.
    pub fn founding_ledgers(&self) -> LedgerId {
        self.growths.first().map_or(self.ledgers.len() as LedgerId, |first| first.from)
    }

    /// Whether the leaders are to report their cutovers, for a growth or for the [rerouting](crate::rerouting).
    pub fn lacks_a_cutover(&self) -> bool {
        self.growths.last().is_some_and(|growth| growth.cutover.is_none())
            || self.rerouting.is_some_and(|rerouting| rerouting.cutover.is_none())
    }

    /// Whether all of the first ledgers have had members.
    pub fn has_founded_its_ledgers(&self) -> bool {
        self.ledgers.iter().take(self.founding_ledgers().into()).all(|epoch| epoch.number > 0)
    }

    /// How many ledgers can have records. The rest have just been added, and no other has moved keys to them yet.
    pub fn followed_ledgers(&self) -> LedgerId {
        self.ledgers.iter().map(|epoch| epoch.counts.ledgers()).fold(self.founding_ledgers(), LedgerId::max)
    }

    /// What every ledger's counts are to become.
    pub fn counts(&self) -> Counts {
        let founding = self.growths.first().map(|first| first.from);
        Counts(founding.into_iter().chain(self.growths.iter().map(|growth| growth.to)).collect())
    }

    /// How far a frontier may have come without this ledger. A higher one shows that the ledger has closed that time.
    /// It is unknown from when keys begin to move to the ledger until the cutover is recorded.
    pub fn unfollowed_through(&self, ledger: LedgerId) -> Option<Time> {
        match self.growths.iter().rfind(|growth| growth.from <= ledger && rules::holds(746)) {
            Some(Growth { cutover: Some(cutover), .. }) => {
                let thresholds = self.ledgers.iter().flat_map(|epoch| &epoch.thresholds);
                Some(
                    thresholds
                        .filter(|it| ledger < it.ledgers)
                        .map(|it| it.time)
                        .fold(cutover.time, Time::min),
                )
            }
            Some(_) => (ledger >= self.followed_ledgers()).then_some(Time::MAX),
            None => Some(Time::ZERO),
        }
    }

    /// Adds ledgers, if it has fewer than `count`.
    pub fn grow_ledgers(&mut self, count: LedgerId) {
        if self.ledgers.len() < count.into() {
            self.growths.push(Growth::new(self.ledgers.len() as LedgerId, count));
            self.ledgers.resize(count.into(), Epoch::default());
        }
    }

    /// Puts back the growths that some epoch counts, if this map has gone back to before them.
    pub fn restore_growths(&mut self, counts: &Counts) {
        if self.counts().starts_with(counts) || !rules::holds(748) {
            return;
        }
        let listed = Some(self.ledgers.len() as LedgerId).filter(|&listed| listed > counts.ledgers());
        let counts = Counts(counts.iter().copied().chain(listed).collect());
        let kept = self.counts().iter().zip(counts.iter()).take_while(|(own, other)| own == other).count();
        self.growths.truncate(kept.saturating_sub(1));
        let lost = counts.windows(2).skip(self.growths.len());
        self.growths.extend(lost.map(|step| Growth::new(step[0], step[1])));
        self.ledgers.resize(counts.ledgers().into(), Epoch::default());
    }
}

#[cfg(test)]
mod tests {
    use hence_causal::View;

    use super::*;
    use crate::message::append::Claim;
    use crate::message::append::Purpose;
    use crate::message::replicate::Stretch;

    fn grown(counts: &[LedgerId]) -> Map {
        let mut map = Map::new([0; 32], crate::Settings::default());
        map.ledgers.resize(counts[0].into(), Epoch::default());
        counts.iter().for_each(|&count| map.grow_ledgers(count));
        map
    }

    fn owners(key: u128, counts: &Counts) -> Vec<LedgerId> {
        std::iter::successors(Some(founding_owner(key, counts[0])), |&at| counts.next_owner(key, at))
            .collect()
    }

    #[test]
    fn any_number_of_ledgers_share_the_keys_evenly() {
        let (counts, mut shares) = (grown(&[2, 3, 7]).counts(), [0; 7]);
        (0..70_000).for_each(|key| shares[usize::from(owners(key, &counts).pop().unwrap())] += 1);
        assert!(shares.iter().all(|share| (9_600..10_400).contains(share)), "{shares:?}");
    }

    #[test]
    fn keys_have_the_owners_that_stored_receipts_are_at() {
        let counts = grown(&[2, 3, 7]).counts();
        assert_eq!([1, 2, 3, 4, 5, 6].map(|key| owners(key, &counts).pop().unwrap()), [1, 0, 4, 0, 5, 6]);
    }

    #[test]
    fn an_attempt_passes_over_an_owner_only_if_the_map_shows_its_key_to_be_newer() {
        let mut map = grown(&[1, 2]);
        let key = (0..).find(|&key| new_owner(key, 1, 2).is_some()).unwrap();
        let first = |map: &Map, issued, snapshot| {
            let attempt = Attempt::new(
                Claim { key, fingerprint: 1, issued },
                View::at(Time(snapshot)),
                Purpose::commit(Vec::new()),
            );
            attempt.first_ledger(map.ledgers.len(), &map.growths)
        };
        let kinds = |time| [Issued::After(time), Issued::Dated(time), Issued::Undated { sent: time }];
        assert_eq!(kinds(Time(900)).map(|it| first(&map, it, 900)), [0, 0, 0]);

        let dates =
            Dates::covering([Stretch { after: Time(1), through: Time(200) }], Default::default(), Time::ZERO);
        map.growths[0].cutover = Some(Cutover { time: Time(100), dates });
        assert_eq!(kinds(Time(99)).map(|it| first(&map, it, 900)), [0, 0, 0]);
        assert_eq!(kinds(Time(200)).map(|it| first(&map, it, 900)), [1, 0, 0]);
        assert_eq!(kinds(Time(900)).map(|it| first(&map, it, 900)), [1, 1, 0]);

        map.growths[0].expired_by = Some(Time(500));
        assert_eq!(kinds(Time(499)).map(|it| first(&map, it, 900)), [1, 1, 0]);
        assert_eq!(kinds(Time(900)).map(|it| first(&map, it, 900)), [1, 1, 1]);
        assert_eq!(kinds(Time(900)).map(|it| first(&map, it, 99)), [0, 0, 0]);
    }

    #[test]
    fn a_map_that_has_gone_back_takes_its_growths_from_an_epoch() {
        for (own, after) in
            [(&[1][..], &[1, 2, 4][..]), (&[1, 2, 4, 5], &[1, 2, 4, 5]), (&[1, 2, 6], &[1, 2, 4, 6])]
        {
            let mut map = grown(own);
            map.restore_growths(&grown(&[1, 2, 4]).counts());
            assert_eq!(map, grown(after));
        }
    }
}
