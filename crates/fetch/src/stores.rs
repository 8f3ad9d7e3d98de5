use std::time::Duration;

use hence_wire::flow::{Hop, Resource, Timing, Transit, Wait};
use hence_wire::map::{Map, NodeId, Range};
use hence_wire::{Address, Moment, Table};

/// A healthy store answers well within this.
const MIN_TIMEOUT: Duration = Duration::from_millis(5);
const LOG_EVERY: Duration = Duration::from_secs(1);

/// What a reader has learnt of the stores: which to avoid, and how long an answer should take.
pub struct Stores {
    /// The estimate and the budget are shared, so that each store is judged against the others.
    all: Hop,
    /// The stores that have been overdue, lost or unable, and have not given a prompt answer since.
    suspects: Table<NodeId, Hop>,
    transits: Table<Address, Transit>,
    log_at: Moment,
}

impl Default for Stores {
    fn default() -> Stores {
        Stores {
            all: Hop::new(MIN_TIMEOUT),
            suspects: Table::default(),
            transits: Table::default(),
            log_at: Moment(0),
        }
    }
}

impl Stores {
    /// Every store that may be able to answer for a range.
    pub fn candidates(range: &Range) -> impl Iterator<Item = NodeId> {
        range.replicas.iter().chain(&range.leaving).copied().chain(range.joining.iter().map(|step| step.to))
    }

    /// Lower is better. Each zone has a replica of each range and readers of its own, so keeping to
    /// the zone also spreads the load.
    pub fn rank(
        &self,
        store: NodeId,
        range: &Range,
        map: &Map,
        here: NodeId,
        now: Moment,
    ) -> impl Ord + use<> {
        let zone = |node| map.nodes.get(&node).map(|node| &node.zone);
        let spread = (u64::from(store) << 32 | u64::from(here)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let is_resting = self.suspects.get(&store).is_some_and(|hop| !hop.is_ready(now));
        (is_resting, !range.replicas.contains(&store), zone(store) != zone(here), spread)
    }

    pub fn is_suspect(&self, store: NodeId) -> bool {
        self.suspects.contains_key(&store)
    }

    /// Notes that a get was sent. A suspect gets one in each back-off, to show whether it has recovered.
    pub fn sent(&mut self, store: NodeId, now: Moment) {
        if let Some(hop) = self.suspects.get_mut(&store) {
            hop.sent(now);
        }
    }

    /// Makes a store suspect. `why` completes a sentence that begins with the store.
    pub fn failed(&mut self, store: NodeId, why: &str, now: Moment) {
        self.suspects.entry(store).or_insert(Hop::new(MIN_TIMEOUT)).fail(now);
        if now >= self.log_at {
            self.log_at = now + LOG_EVERY;
            let usual = self.all.round_trip();
            tracing::info!(
                "store {store} {why}, so its reads go to other replicas; a read takes {usual:.1?}"
            );
        }
    }

    /// Takes an answer. One that another replica beat says nothing of how long a read should take.
    pub fn answered(&mut self, store: NodeId, took: Duration, was_first: bool) {
        if was_first {
            self.all.measure(took);
        }
        if took <= self.all.timeout_after(1) {
            self.suspects.remove(&store);
        }
        self.all.succeed();
    }

    /// Returns how long a get queued, at a store or on the way.
    pub fn wait(&mut self, store: Address, sent: Moment, timing: Timing, now: Moment) -> Wait {
        let transit = self.transits.entry(store).or_default();
        transit.measure(sent, timing.held, now);
        Wait { node: store, resource: Resource::Reads, time: transit.standing() }.then(timing.wait)
    }

    /// Takes a hedge from the budget, if there is one left.
    pub fn try_hedge(&mut self) -> bool {
        self.all.try_hedge()
    }

    /// How long a get may take, if it has been overdue so many times already.
    pub fn timeout(&self, earlier: u32) -> Duration {
        self.all.timeout_after(earlier)
    }
}
