//! A cache's misses should leave a slow store for the quick replicas of its range.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use hence_lattice::{Kind, Place, Selector};
use hence_simnet::Fate;
use hence_wire::map::{NodeId, Range, Role};
use hence_wire::message::read::Read;
use hence_wire::{Address, Message};

use crate::cluster::{Cluster, key};

const SLOW: Duration = Duration::from_millis(700);

/// Every replica is slow for the first few misses. After those, only the one in the cache's zone is.
fn misses_leave_the_slow_store(misses_with_all_slow: usize) {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let map = cluster.map.clone();
    let (cache, server) = map.with_role(Role::Cache).next().unwrap();
    let delay = |cluster: &mut Cluster, is_slow: &dyn Fn(NodeId) -> bool| {
        for (store, at) in map.with_role(Role::Store) {
            let (world, least) = (&mut cluster.world, if is_slow(store) { SLOW } else { Duration::ZERO });
            world.set_delay(
                world.host_of(at),
                world.host_of(server),
                least..least + Duration::from_millis(1),
            );
        }
    };
    let replicas = |id: &str| &Range::containing(Place::of(id), &map.ranges).unwrap().replicas;
    let mut ids = (0u32..).map(|id| id.to_string()).filter(|id| replicas(id) == replicas("0"));
    let mut miss = |cluster: &mut Cluster| {
        let (post, begun) = (key("posts", Kind::Register, &ids.next().unwrap()), cluster.world.now());
        cluster.read(&[(&post, Selector::Whole)]).unwrap();
        cluster.world.now() - begun
    };

    delay(&mut cluster, &|_| true);
    (0..misses_with_all_slow).for_each(|_| _ = miss(&mut cluster));
    delay(&mut cluster, &|store| map.nodes[&store].zone == map.nodes[&cache].zone);
    let times = Vec::from_iter((0..20).map(|_| miss(&mut cluster)));
    assert!(times[15..].iter().all(|&time| time < SLOW), "misses still wait for the slow store: {times:?}");
}

#[test]
fn a_slow_store_loses_its_reads() {
    misses_leave_the_slow_store(0);
}

#[test]
fn so_does_one_that_has_answered_first() {
    misses_leave_the_slow_store(3);
}

/// A cache that misses one key after another, all of which have the same replicas.
struct Misses {
    cluster: Cluster,
    /// The one in the cache's zone comes first.
    replicas: Vec<Address>,
    ids: Box<dyn Iterator<Item = String>>,
    /// Where each get has gone.
    gets: Rc<RefCell<Vec<Address>>>,
}

impl Misses {
    fn new() -> Misses {
        let (mut cluster, gets) =
            (Cluster::found(1, &[("posts", Kind::Register)]), Rc::<RefCell<Vec<_>>>::default());
        let (map, seen) = (cluster.map.clone(), gets.clone());
        cluster.world.set_filter(move |envelope| {
            seen.borrow_mut()
                .extend(matches!(envelope.message, Message::Read(Read::Get { .. })).then_some(envelope.to));
            Fate::Deliver
        });
        let ranges = map.ranges.clone();
        let stores = move |id: &str| Range::containing(Place::of(id), &ranges).unwrap().replicas.clone();
        let (mut replicas, (cache, _)) = (stores("0"), map.with_role(Role::Cache).next().unwrap());
        replicas.sort_by_key(|store| map.nodes[store].zone != map.nodes[&cache].zone);
        let replicas = replicas.into_iter().map(|store| map.address(store, Role::Store).unwrap()).collect();
        let ids = (0u32..).map(|id| id.to_string()).filter(move |id| stores(id) == stores("0"));
        Misses { cluster, replicas, ids: Box::new(ids), gets }
    }

    /// Has each replica's answers take so many milliseconds from now on.
    fn delay(&mut self, millis: [u64; 3]) {
        let Cluster { world, map, .. } = &mut self.cluster;
        let cache = world.host_of(map.with_role(Role::Cache).next().unwrap().1);
        for (&store, least) in self.replicas.iter().zip(millis.map(Duration::from_millis)) {
            world.set_delay(world.host_of(store), cache, least..least + Duration::from_millis(1));
        }
    }

    /// Returns how long a miss takes with those delays.
    fn miss(&mut self, millis: [u64; 3]) -> Duration {
        self.delay(millis);
        let (post, begun) =
            (key("posts", Kind::Register, &self.ids.next().unwrap()), self.cluster.world.now());
        self.cluster.read(&[(&post, Selector::Whole)]).unwrap();
        self.cluster.world.now() - begun
    }

    /// How many gets each replica has had since this was last asked.
    fn take_gets(&mut self) -> [usize; 3] {
        let gets = self.gets.take();
        [0, 1, 2].map(|replica| gets.iter().filter(|&&to| to == self.replicas[replica]).count())
    }
}

#[test]
fn a_store_that_slows_down_bit_by_bit_is_left_and_is_gone_back_to_once_it_is_quick() {
    let mut misses = Misses::new();
    let times = Vec::from_iter((0..3000).map(|count| misses.miss([count / 10, 0, 0])));
    let late = times.iter().filter(|&&time| time > Duration::from_millis(30)).count();
    assert!(late == 0, "{late} misses were late");
    misses.miss([0; 3]);
    misses.cluster.world.run_for(Duration::from_secs(31));
    (0..20).for_each(|_| _ = misses.miss([0; 3]));
    misses.take_gets();
    (0..100).for_each(|_| _ = misses.miss([0; 3]));
    assert_eq!(misses.take_gets(), [100, 0, 0]);
}

#[test]
fn a_store_that_is_quick_between_its_stalls_is_left_too() {
    let mut misses = Misses::new();
    for count in 0..3000 {
        misses.miss([if count % 300 < 100 { 300 } else { 0 }, 0, 0]);
        if count == 2000 {
            misses.take_gets();
        }
    }
    assert_eq!(misses.take_gets()[0], 0);
}

#[test]
fn stores_that_are_all_slow_are_given_few_more_gets_and_keep_their_readers() {
    let mut misses = Misses::new();
    for count in 0..4000 {
        misses.miss([60; 3]);
        if count == 2999 {
            misses.take_gets();
        }
    }
    let [own, one, other] = misses.take_gets();
    assert!(own == 1000 && one + other <= 100, "{own} {one} {other}");
}

#[test]
fn replicas_that_were_late_long_ago_are_hedged_to_at_once() {
    let mut misses = Misses::new();
    (0..3).for_each(|_| _ = misses.miss([40, 500, 500]));
    (0..1000).for_each(|_| _ = misses.miss([0; 3]));
    let time = misses.miss([500, 0, 0]);
    assert!(time < Duration::from_millis(15), "{time:?}");
}

/// Misses a key each millisecond for so many seconds. Every store's answers take 12 ms, but for one in 300,
/// which takes 52. Returns the part of the milliseconds in which a get left, and the gets of the last ten seconds.
fn flood(seconds: usize) -> (f64, [usize; 3]) {
    let (mut misses, mut packets, mut random) = (Misses::new(), 0, hence_simnet::Random::new(1));
    for count in 0..1000 * seconds {
        let before = misses.gets.borrow().len();
        misses.delay([(); 3].map(|()| if random.one_in(300) { 52 } else { 12 }));
        let post = key("posts", Kind::Register, &misses.ids.next().unwrap());
        misses.cluster.begin_read(misses.cluster.reader.frontier(), &[(&post, Selector::Whole)]);
        misses.cluster.world.run_for(Duration::from_millis(1));
        packets += u32::from(misses.gets.borrow().len() > before);
        if count == 1000 * (seconds - 10) {
            misses.take_gets();
        }
    }
    (f64::from(packets) / (1000 * seconds) as f64, misses.take_gets())
}

#[test]
fn on_a_slow_and_uneven_network_gets_share_packets_and_keep_to_their_zone() {
    let (packets_a_miss, [own, one, other]) = flood(30);
    assert!(packets_a_miss < 0.5, "{packets_a_miss}");
    assert!(own > 4 * (one + other), "{own} {one} {other}");
}

#[test]
fn no_miss_waits_to_probe_a_store_that_has_stalled() {
    let mut misses = Misses::new();
    (0..3).for_each(|_| _ = misses.miss([2000, 0, 0]));
    let times = Vec::from_iter((0..300).map(|_| misses.miss([2000, 0, 0])));
    assert!(misses.take_gets()[0] > 10, "the store is still probed");
    assert!(times.iter().all(|&time| time < Duration::from_millis(5)), "{times:?}");
}

#[test]
fn a_busy_cache_leaves_a_store_that_keeps_stalling() {
    let mut misses = Misses::new();
    let (_, cache) = misses.cluster.map.with_role(Role::Cache).next().unwrap();
    misses.cluster.world.set_load(cache, Duration::ZERO..Duration::from_millis(1));
    (0..2000).for_each(|count| _ = misses.miss([if count % 300 < 100 { 300 } else { 0 }, 0, 0]));
    misses.take_gets();
    (0..100).for_each(|_| _ = misses.miss([0; 3]));
    assert_eq!(misses.take_gets()[0], 0);
}
