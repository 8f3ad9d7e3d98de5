//! Cold pages on a fleet whose hosts are busy. Each trip of a page takes as long as the slowest of its stores.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use hence_lattice::{Kind, Selector};
use hence_simnet::{Fate, Host, Random};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::miss::Miss;
use hence_wire::message::read::{Query, Read, Want};

use crate::cluster::{Cluster, key};

const STEP: Duration = Duration::from_micros(250);
/// What a network's buffers hold.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);

/// What the cache misses, and what the stores' networks make of that. A third of each zone's stores share theirs with a ledger's leader.
#[derive(Clone, Copy)]
pub struct Load {
    /// How many ids a page reads in each of its trips.
    pub trips: [usize; 2],
    /// How many other calls miss one id, for each page.
    pub lone_misses: u64,
    /// The packets a second, from this cache to all stores, at which a leader's network is full, and any other's.
    /// The other caches are taken to send as this one does.
    pub room: Option<[u32; 2]>,
    /// What a leader's own packets add to a round trip through its network, from the second second on.
    pub detour: Duration,
}

/// What the hosts of the stores do to them.
#[derive(Clone, Copy)]
pub struct Hosts {
    pub stores: usize,
    /// One host in eight stalls for this share of the time, and the others for a quarter of that.
    pub stolen: f64,
    /// The mean length of a stall.
    pub stall: Duration,
}

#[derive(Debug)]
pub struct Figures {
    /// The pages' median, 90th, 99th and 99.9th percentile.
    pub percentiles: [Duration; 4],
    gets_a_page: f64,
    pub packets_a_page: f64,
    /// The pages' mean wait, as a gateway reckons it. Over one, its window narrows.
    pub pressure: f64,
}

fn cold_pages(hosts: Hosts, seconds: u32) -> Figures {
    pages_under(Load { trips: [1, 4], lone_misses: 0, room: None, detour: Duration::ZERO }, hosts, seconds)
}

/// Begins a page each millisecond. A packet takes 1 ms, and 1.5 more on average.
pub fn pages_under(load: Load, hosts: Hosts, seconds: u32) -> Figures {
    let mut cluster = Cluster::with_stores(hosts.stores, 1, &[("posts", Kind::Register)]);
    let on = |role| Vec::from_iter(cluster.map.with_role(role).map(|(_, at)| cluster.world.host_of(at)));
    let (cache, stores): (Host, _) = (on(Role::Cache)[0], on(Role::Store));
    let gets = Rc::<RefCell<Vec<_>>>::default();
    let seen = gets.clone();
    cluster.world.set_filter(move |envelope| {
        seen.borrow_mut()
            .extend(matches!(envelope.message, Message::Read(Read::Get { .. })).then_some(envelope.to));
        Fate::Deliver
    });

    let (mut random, mut changes) = (Random::new(1), vec![Duration::ZERO; stores.len()]);
    let (mut pages, mut times, mut counts) = (BTreeMap::new(), Vec::new(), [0; 2]);
    let (mut queues, mut pressure) = ([Duration::ZERO; 2], 0.0);
    for step in 0..u64::from(4000 * seconds) {
        let (now, world) = (cluster.world.now(), &mut cluster.world);
        for (number, (&store, change)) in stores.iter().zip(&mut changes).enumerate() {
            for (from, to) in [(cache, store), (store, cache)].into_iter().filter(|_| step % 16 == 0) {
                let delay = Duration::from_millis(1) + random.exponential(Duration::from_micros(1500));
                let detour = if step < 4000 { Duration::ZERO } else { load.detour };
                let delay = delay + if number / 3 % 3 == 0 { queues[0] + detour } else { queues[1] } / 2;
                world.set_delay(from, to, delay..delay + STEP);
            }
            let stolen = if number % 8 == 0 { hosts.stolen } else { hosts.stolen / 4.0 };
            if now < *change || stolen == 0.0 {
                continue;
            } else if world.is_paused(store) || step == 0 {
                world.resume(store);
                *change = now + random.exponential(hosts.stall.mul_f64(1.0 / stolen - 1.0));
            } else {
                world.pause(store);
                *change = now + random.exponential(hosts.stall);
            }
        }
        let mut due = Vec::from_iter((step % 4 == 0).then_some((step, Some(now), 0, Duration::ZERO)));
        let lone = (1..=load.lone_misses).filter(|number| number % 4 == step % 4);
        due.extend(lone.map(|number| (number << 32 | step, None, 0, Duration::ZERO)));
        for (_, message) in world.received(cluster.executor) {
            if let Message::Miss(Miss::Filled { id, values, timing }) = message {
                values.expect("a stall fails no read");
                let (begun, trips, waited): (Option<Duration>, _, Duration) =
                    pages.remove(&id).expect("it is answered once");
                let waited = timing.wait.map_or(waited, |wait| waited.max(wait.time));
                due.extend(begun.map(|_| (id, begun, trips, waited)));
            }
        }
        for (id, begun, trips, waited) in due {
            let Some(&ids) = load.trips.get(trips) else {
                times.extend(begun.map(|begun| now - begun));
                pressure += waited.div_duration_f64(Duration::from_millis(10)).min(2.0);
                continue;
            };
            let post = |number| key("posts", Kind::Register, &format!("{id}.{trips}.{number}"));
            let wants = (0..ids).map(|number| Want { key: post(number), selector: Selector::Whole });
            // A fleet's frontier is the lowest of many relays', so stores have nearly always reached it.
            let query =
                Query::new(cluster.reader.frontier() - Duration::from_millis(10), Vec::from_iter(wants));
            world.send(cluster.executor, cluster.server, Miss::Read { id, query, copies: false });
            pages.insert(id, (begun, trips + 1, waited));
        }
        world.run_for(STEP);
        let gets = gets.take();
        counts[0] += gets.len();
        let packets = BTreeSet::from_iter(gets).len();
        counts[1] += packets;
        for (queue, room) in queues.iter_mut().zip(load.room.into_iter().flatten()) {
            *queue =
                (*queue + Duration::from_secs(packets as u64) / room).saturating_sub(STEP).min(LONGEST_QUEUE);
        }
    }
    times.sort();
    let [gets_a_page, packets_a_page] = counts.map(|count| count as f64 / times.len() as f64);
    let percentiles = [500, 900, 990, 999].map(|rank| times[times.len() * rank / 1000]);
    Figures { percentiles, gets_a_page, packets_a_page, pressure: pressure / times.len() as f64 }
}

#[test]
fn stalls_add_little_to_the_tail_and_hedges_little_to_the_load() {
    let figures = |stolen| cold_pages(Hosts { stores: 21, stolen, stall: Duration::from_millis(30) }, 10);
    let (steady, stalling) = (figures(0.0), figures(0.1));
    assert!(stalling.percentiles[2] < steady.percentiles[2].mul_f64(1.2), "{steady:?} {stalling:?}");
    assert!(stalling.gets_a_page < 4.8 && stalling.packets_a_page < 3.6, "{stalling:?}");
}

#[test]
fn misses_go_round_stores_whose_sender_threads_have_stalled() {
    let mut cluster = Cluster::found(2, &[("posts", Kind::Register)]);
    let map = cluster.map.clone();
    let (cache, _) = map.with_role(Role::Cache).next().unwrap();
    for (_, at) in
        map.with_role(Role::Store).filter(|(store, _)| map.nodes[store].zone == map.nodes[&cache].zone)
    {
        cluster.world.set_offload_time(at, Duration::from_secs(5)..Duration::from_secs(6));
    }
    let mut times = Vec::from_iter((0..200).map(|id| {
        let begun = cluster.world.now();
        cluster.read(&[(&key("posts", Kind::Register, &id.to_string()), Selector::Whole)]).unwrap();
        (cluster.world.now() - begun).as_millis()
    }));
    assert!(times[0] >= 5, "the first miss has not met a sender thread");
    times.sort();
    assert!(times[190] < 5 && times[199] < 15, "{times:?}");
}

#[test]
#[ignore = "it prints the table of journal/a-cold-pages-tail.md"]
fn table() {
    for stores in [3, 21, 66] {
        for (stolen, millis) in [(0.0, 0), (0.1, 8), (0.1, 30), (0.3, 30)] {
            let figures = cold_pages(Hosts { stores, stolen, stall: Duration::from_millis(millis) }, 20);
            println!("{stores} stores, {stolen} stolen in stalls of {millis} ms: {figures:.2?}");
        }
    }
}
