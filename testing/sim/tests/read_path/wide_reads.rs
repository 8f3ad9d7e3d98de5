//! Thousands of keys that are all written in every step, and all read by each query. Their misses must not cause more misses.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Count, Key, Kind, Op, Selector, Write};
use hence_simnet::{Fate, Host};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::read::Read;

use crate::cluster::{Cluster, key};

const KEYS: usize = 2000;
const STEP: Duration = Duration::from_millis(20);

struct Rig {
    cluster: Cluster,
    keys: Vec<Key>,
    cache: Host,
    /// The snapshots at which stores have been asked for anything.
    fetched: Rc<RefCell<BTreeSet<Time>>>,
}

impl Rig {
    fn new(kind: Kind) -> Rig {
        let mut cluster = Cluster::with_sizes(3, 512 << 20, 1, &[("busy", kind)]);
        let fetched = Rc::<RefCell<BTreeSet<_>>>::default();
        let seen = fetched.clone();
        cluster.world.set_filter(move |envelope| {
            if let Message::Read(Read::Get { query, .. }) = envelope.message {
                seen.borrow_mut().insert(query.snapshot);
            }
            Fate::Deliver
        });
        let cache = cluster.world.host_of(cluster.map.with_role(Role::Cache).next().unwrap().1);
        let keys = (0..KEYS).map(|id| key("busy", kind, &id.to_string())).collect();
        Rig { cluster, keys, cache, fetched }
    }

    fn delay(&mut self, from: Role, delay: Duration) {
        for (_, at) in self.cluster.map.with_role(from) {
            let host = self.cluster.world.host_of(at);
            self.cluster.world.set_delay(host, self.cache, delay..delay + STEP / 20);
        }
    }

    /// Returns the time of the last write.
    fn write(&mut self, steps: usize) -> Time {
        let mut step = |_| {
            let (family, ids) = (self.keys[0].family, self.keys.iter().map(|key| key.id.clone()).collect());
            let op = match family.kind() {
                Kind::Counter => Op::Add(Count(1)),
                Kind::Set => Op::Insert("dee".into()),
                _ => Op::Assign(Some("1".into())),
            };
            let time = self.cluster.submit(vec![Write { family, op, ids }]);
            self.cluster.world.run_for(STEP);
            time
        };
        (0..steps).map(&mut step).max().unwrap()
    }

    fn begin_read(&mut self, snapshot: Time) {
        self.cluster
            .begin_read(snapshot, &Vec::from_iter(self.keys.iter().map(|key| (key, Selector::Whole))));
    }

    fn cached_at(&mut self, snapshot: Time) -> usize {
        let reader = &mut self.cluster.reader;
        self.keys
            .iter()
            .filter_map(|key| reader.value((key.tag(), key.family, &key.id), snapshot, None))
            .count()
    }

    fn frontier(&self) -> Time {
        self.cluster.reader.frontier()
    }
}

#[test]
fn one_slow_fetch_caches_every_key_and_other_reads_wait_for_it() {
    let mut rig = Rig::new(Kind::Counter);
    rig.delay(Role::Store, 30 * STEP);
    let first = rig.frontier();
    rig.begin_read(first);
    for _ in 0..5 {
        rig.write(3);
        rig.begin_read(rig.frontier());
    }
    assert_eq!(rig.fetched.take(), [first].into());
    rig.write(30);
    assert_eq!(rig.cached_at(rig.frontier()), KEYS);
}

#[test]
fn a_wide_read_does_not_wait_for_a_fetch_of_other_members() {
    let mut rig = Rig::new(Kind::Set);
    rig.delay(Role::Store, 30 * STEP);
    for user in ["ada", "bob", "cy"] {
        let wants = Vec::from_iter(rig.keys.iter().map(|key| (key, Selector::Element(user.into()))));
        rig.cluster.begin_read(rig.frontier(), &wants);
        rig.write(3);
    }
    assert_eq!(rig.fetched.take().len(), 3);
}

#[test]
fn a_wide_read_waits_for_a_frontier_that_is_late_unless_that_stands_still() {
    for (lateness, is_fetched) in [(10, false), (100, true)] {
        let mut rig = Rig::new(Kind::Counter);
        rig.begin_read(rig.frontier());
        rig.write(5);
        rig.fetched.take();
        rig.delay(Role::Relay, lateness * STEP);
        let snapshot = rig.write(2);
        rig.begin_read(snapshot);
        rig.cluster.world.run_for(75 * STEP);
        assert_eq!(!rig.fetched.take().is_empty(), is_fetched);
    }
}

#[test]
fn a_pause_costs_a_cache_neither_its_rows_nor_the_versions_that_held_up_calls_need() {
    let mut rig = Rig::new(Kind::Register);
    rig.begin_read(rig.frontier());
    rig.write(3);
    rig.cluster.world.pause(rig.cache);
    let middle = rig.write(20);
    rig.write(20);
    rig.cluster.world.resume(rig.cache);
    rig.write(2);
    assert_eq!([rig.cached_at(rig.frontier()), rig.cached_at(middle)], [KEYS; 2]);
}
