//! Which replica to ask, and how long to wait for it.
//!
//! How long a get should take is learnt from all stores together, so that load, which slows them all, causes no hedges.
//! But a reader mostly asks one replica of a range, and cannot tell from its answers alone whether the others are slow
//! too. So while answers are slow, a get now and then **races** a second replica. A store that loses by far gets only
//! further races until it wins one, and one that keeps losing is [ejected](Outliers).
//!
//! While gets queue at the stores, each goes to the replica that owes this reader the fewest answers. A page waits for its
//! slowest get, so one long queue beside idle stores would hold up all.

use std::sync::Arc;
use std::time::Duration;

use hence_wire::flow::{Hop, Outliers, Resource, Timing, Transit, Wait};
use hence_wire::map::{NodeId, Range, Role};
use hence_wire::{Address, Moment, Table};

use crate::Site;
use crate::timeout::{MIN_TIMEOUT, Timeout};

/// While the timeout is over this, a hedge comes too late to keep a page quick.
const RACE_FROM: Duration = Duration::from_millis(15);
/// How often each store is then raced. The pause doubles while it wins, or races would use up the budget for hedges.
const MIN_RACE_PAUSE: Duration = Duration::from_millis(100);
const MAX_RACE_PAUSE: Duration = Duration::from_secs(1);
/// Several back-offs, so that a suspect which is being probed fails again within this.
const FAILURE_LASTS: Duration = Duration::from_millis(250);
/// One part in this many of a queue on the way counts. The outbox bounds packets, so fewer calls would mostly make those
/// emptier, and the queue no shorter. The part that counts bounds the queue of a network that is short of bandwidth.
const TRANSIT_PARTS: u32 = 4;
/// Gets are spread over the replicas while they queue for this long on average. Debts count in steps of so many.
const SPREAD_FROM: Duration = Duration::from_millis(4);
const DEBT_STEP: usize = 2;
const LOG_EVERY: Duration = Duration::from_secs(1);

/// What a reader has learnt of the stores: which to avoid, and how long an answer should take.
pub struct Stores {
    /// What a choice needs of the map, and the version that it is from. The map itself would take a dozen trips to memory.
    listed: Table<NodeId, Listed>,
    version: Option<u64>,
    /// The estimate and the budget are shared, so that each store is judged against the others.
    all: Hop,
    timeout: Timeout,
    /// The stores that have been overdue, lost or unable, and have not given a prompt answer since.
    suspects: Table<NodeId, Suspect>,
    outliers: Outliers<NodeId>,
    /// When each store may next be raced, and the pause before that.
    races: Table<NodeId, (Moment, Duration)>,
    transits: Table<Address, Transit>,
    /// Of the time that gets have queued within stores.
    queued: Hop,
    debts: Table<NodeId, Debt>,
    log_at: Moment,
}

struct Listed {
    address: Address,
    /// Whether it is in another zone than the reader.
    is_far: bool,
}

/// An answer that a store owes. It counts until this is dropped.
#[derive(Clone, Default)]
pub struct Debt(Arc<()>);

/// How an answer has done against other replicas'.
#[derive(Clone, Copy, PartialEq)]
pub enum Rank {
    /// It was the first of a race.
    Won,
    /// It was the first, but no other replica had to be asked in time.
    Alone,
    /// Another replica has answered the same in so long.
    Beaten(Duration),
    /// Its read has ended in some other way.
    Unneeded,
}

struct Suspect {
    hop: Hop,
    last_failed: Moment,
    /// Whether another replica has been far quicker over the same get.
    has_lost: bool,
}

impl Default for Stores {
    fn default() -> Stores {
        Stores {
            listed: Table::default(),
            version: None,
            all: Hop::new(MIN_TIMEOUT),
            timeout: Timeout::default(),
            suspects: Table::default(),
            outliers: Outliers::default(),
            races: Table::default(),
            transits: Table::default(),
            queued: Hop::new(Duration::ZERO),
            debts: Table::default(),
            log_at: Moment(0),
        }
    }
}

impl Stores {
    /// Every store that may be able to answer for a range.
    pub fn candidates(range: &Range) -> impl Iterator<Item = NodeId> {
        range.replicas.iter().chain(&range.leaving).copied().chain(range.joining.iter().map(|step| step.to))
    }

    /// Takes note of the stores in a map, if that is new.
    pub fn follow(&mut self, Site { map, node, .. }: Site) {
        if self.version.replace(map.version) != Some(map.version) {
            let listed =
                |(store, address)| (store, Listed { address, is_far: map.zone(store) != map.zone(node) });
            self.listed = map.with_role(Role::Store).map(listed).collect();
        }
    }

    pub fn address(&self, store: NodeId) -> Option<Address> {
        self.listed.get(&store).map(|listed| listed.address)
    }

    /// How many the map has.
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// Lower is better. Each zone has a replica of each range and readers of its own, so keeping to
    /// the zone also spreads the load.
    pub fn rank(&self, store: NodeId, range: &Range, here: NodeId, now: Moment) -> impl Ord + use<> {
        let spread = (u64::from(store) << 32 | u64::from(here)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let is_resting = self.suspects.get(&store).is_some_and(|suspect| !suspect.hop.is_ready(now));
        let is_slow = self.outliers.is_slow(store, now);
        let debt = (self.queued.round_trip() > SPREAD_FROM).then(|| self.debts.get(&store)).flatten();
        let owed = debt.map_or(0, |Debt(all)| (Arc::strong_count(all) - 1) / DEBT_STEP);
        (
            is_resting || is_slow,
            !range.replicas.contains(&store),
            is_slow,
            owed,
            self.listed.get(&store).is_none_or(|listed| listed.is_far),
            spread,
        )
    }

    pub fn is_sound(&self, store: NodeId, now: Moment) -> bool {
        !self.is_suspect(store) && !self.outliers.is_slow(store, now)
    }

    pub fn is_suspect(&self, store: NodeId) -> bool {
        self.suspects.contains_key(&store)
    }

    /// Whether a hedge should pass a store over. One that is not preferred gets no chance to clear itself, so this wears off.
    pub fn has_just_failed(&self, store: NodeId, now: Moment) -> bool {
        self.suspects.get(&store).is_some_and(|suspect| now.since(suspect.last_failed) < FAILURE_LASTS)
    }

    /// Notes that a get was sent. A suspect gets one in each back-off, to show whether it has recovered.
    pub fn sent(&mut self, store: NodeId, now: Moment) -> Debt {
        if let Some(suspect) = self.suspects.get_mut(&store) {
            suspect.hop.sent(now);
        }
        self.debts.entry(store).or_default().clone()
    }

    fn has_lost(&self, store: NodeId) -> bool {
        self.suspects.get(&store).is_some_and(|suspect| suspect.has_lost)
    }

    /// How much of a start a get has on a second replica, if it is to race one. A suspect has none unless stores are loaded.
    pub fn race(&mut self, store: NodeId, now: Moment) -> Option<Duration> {
        let (due, pause) = self.races.get(&store).copied().unwrap_or_default();
        let is_due = due <= now && self.timeout(0) > RACE_FROM;
        if is_due {
            let pause = (2 * pause).clamp(MIN_RACE_PAUSE, MAX_RACE_PAUSE);
            self.races.insert(store, (now + pause, pause));
        }
        if self.is_suspect(store) && !self.timeout.are_stores_loaded() {
            return Some(Duration::ZERO);
        }
        (is_due || self.has_lost(store)).then_some(MIN_TIMEOUT)
    }

    /// How long a get may take that a `fellow` has answered in so long, before its store has lost by far.
    pub fn allowance(fellow: Duration) -> Duration {
        2 * (MIN_TIMEOUT + fellow)
    }

    /// Notes that a store is past that [allowance](Stores::allowance).
    pub fn lost_by_far(&mut self, store: NodeId, now: Moment) {
        self.suspect(store, now);
        self.suspects.entry(store).and_modify(|suspect| suspect.has_lost = true);
    }

    /// Notes that a store `took` so long, or longer, over a get that the `winner` answered first, in so long.
    /// That is fair however busy this reader is, as its own delays fall on both.
    pub fn compare(
        &mut self,
        store: NodeId,
        took: Duration,
        (winner, fellow): (NodeId, Duration),
        now: Moment,
    ) {
        let was_out = self.outliers.is_slow(store, now);
        self.races.insert(store, (now + MIN_RACE_PAUSE, Duration::ZERO));
        self.outliers.add_delay(winner, Duration::ZERO, now);
        if self.outliers.compare(store, took, fellow, now) && !was_out {
            tracing::warn!(
                "store {store} is slow beside the other replicas, so it is asked last for a while"
            );
        }
    }

    /// Makes a store suspect. On an uneven network every store is late now and then, so that is not logged.
    pub fn suspect(&mut self, store: NodeId, now: Moment) {
        let new = Suspect { hop: Hop::new(MIN_TIMEOUT), last_failed: now, has_lost: false };
        let suspect = self.suspects.entry(store).or_insert(new);
        suspect.hop.fail(now);
        suspect.last_failed = now;
    }

    /// The same, for more than lateness. `why` completes a sentence that begins with the store.
    pub fn failed(&mut self, store: NodeId, why: &str, now: Moment) {
        self.suspect(store, now);
        if now >= self.log_at {
            self.log_at = now + LOG_EVERY;
            let usual = self.all.round_trip();
            tracing::info!(
                "store {store} {why}, so its reads go to other replicas; a read takes {usual:.1?}"
            );
        }
    }

    /// Takes an answer. One that another replica beat says nothing of how long a read should take. Nor does one from
    /// a store that has lost by far, unless it has been raced again.
    pub fn answered(&mut self, store: NodeId, took: Duration, timing: Timing, rank: Rank, now: Moment) {
        // Only late gets are raced. Without the others, every store that is asked often would seem to be slow.
        if matches!(rank, Rank::Won | Rank::Alone) && !self.has_lost(store) {
            self.outliers.add_delay(store, Duration::ZERO, now);
        }
        let has_lost = self.has_lost(store);
        if rank == Rank::Won || rank == Rank::Alone && !has_lost {
            self.all.measure(took);
            self.timeout.measure_held(timing.held);
            self.queued.measure(timing.wait.map_or(Duration::ZERO, |wait| wait.time));
        }
        if !has_lost {
            self.timeout.measure(took, &self.all);
        }
        let is_prompt = match rank {
            Rank::Beaten(fellow) => took <= Stores::allowance(fellow),
            Rank::Alone | Rank::Unneeded if has_lost => false,
            _ => took <= self.timeout(1),
        };
        if is_prompt {
            self.suspects.remove(&store);
        }
        self.all.succeed();
    }

    /// Returns how long a get is said to have queued, at a store or on the way.
    pub fn wait(&mut self, store: Address, sent: Moment, timing: Timing, now: Moment) -> Wait {
        let transit = self.transits.entry(store).or_default();
        transit.measure(sent, timing.held, now);
        Wait { node: store, resource: Resource::Reads, time: transit.standing() / TRANSIT_PARTS }
            .then(timing.wait)
    }

    /// How long a get usually takes.
    pub fn round_trip(&self) -> Duration {
        self.all.round_trip()
    }

    /// How much of that is spent outside the store.
    pub fn way(&self) -> Duration {
        self.round_trip().saturating_sub(self.timeout.usually_held())
    }

    /// Takes a hedge from the budget, if there is one left.
    pub fn try_hedge(&mut self) -> bool {
        self.all.try_hedge()
    }

    /// How long a get may take, if it has been overdue so many times already.
    pub fn timeout(&self, earlier: u32) -> Duration {
        self.timeout.after(earlier, &self.all)
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Span;

    use super::*;

    /// The most that any of three replicas is given of 60 gets, once one has queued for so long.
    fn greatest_share(time: Duration) -> usize {
        let (mut stores, now) = (Stores::default(), Moment(0));
        let range = Range::new(Span::ALL, [0, 1, 2].into());
        let wait = Some(Wait { node: ([10, 0, 0, 1], 1).into(), resource: Resource::Reads, time });
        stores.answered(0, time, Timing { held: time, wait }, Rank::Alone, now);
        let mut debts = [const { Vec::new() }; 3];
        for _ in 0..60 {
            let store = (0..3).min_by_key(|&store| stores.rank(store, &range, 9, now)).unwrap();
            debts[store as usize].push(stores.sent(store, now));
        }
        debts.iter().map(Vec::len).max().unwrap()
    }

    #[test]
    fn gets_are_spread_over_the_replicas_only_while_they_queue() {
        assert_eq!([1, 10].map(Duration::from_millis).map(greatest_share), [60, 20]);
    }
}
