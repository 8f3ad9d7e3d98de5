//! Misses among 63 stores on busy hosts, with gateways in the loop.
//!
//! Each zone has one serving machine, which stands for 35: a store takes that many times as long over a key. So a store's work
//! comes in larger lumps than on a fleet, and its queues are longer.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hence_simnet::{Fate, Host, Random};
use hence_wire::map::Role;
use hence_wire::message::read::Read;
use hence_wire::{Address, Message, Table};

use super::rig::{MACHINES, MILLISECOND, NEAR, Rig, SECOND, Traffic};

const STORES: usize = 63;
/// A key here stands for an id's three or four, of which a store reads 300,000 a second.
const KEY_COST: Duration = Duration::from_micros(400);
const STEP: Duration = Duration::from_micros(250);
const MEAN_STALL: Duration = Duration::from_millis(8);
const WARM: Range<u64> = 0..300;
const COLD: Range<u64> = WARM.end..1 << 40;

/// What caches have sent to stores.
#[derive(Default)]
struct Sent {
    keys: Table<Address, u32>,
    packets: usize,
    /// The links that have had a get in this step.
    links: BTreeSet<(Address, Address)>,
}

struct Fleet {
    rig: Rig,
    random: Random,
    /// Each store's host, and when that next stalls or resumes.
    stores: Vec<(Host, Duration)>,
    /// One host in eight stalls for this share of the time, and the others for a quarter of that.
    stolen: f64,
    /// The mean queue on the way to such a host and back. At the others it is 1 ms.
    queue: Duration,
    sent: Rc<RefCell<Sent>>,
    steps: u64,
    last_user: u64,
}

fn is_busy(store: usize) -> bool {
    store % 8 == 7
}

impl Fleet {
    fn new(stolen: f64, queue: Duration) -> Fleet {
        let mut rig = Rig::with_plan(NEAR, |plan| (plan.storage_nodes, plan.key_cost) = (STORES, KEY_COST));
        rig.warm_up(WARM);
        let sent = Rc::<RefCell<Sent>>::default();
        let seen = sent.clone();
        rig.cluster.world.set_filter(move |envelope| {
            if let Message::Read(Read::Get { query, .. }) = envelope.message {
                let sent = &mut *seen.borrow_mut();
                *sent.keys.entry(envelope.to).or_default() += query.wants.len() as u32;
                sent.packets += usize::from(sent.links.insert((envelope.from, envelope.to)));
            }
            Fate::Deliver
        });
        let stores =
            Vec::from_iter(rig.cluster.nodes[..STORES].iter().map(|node| (node.host, Duration::ZERO)));
        Fleet { rig, random: Random::new(1), stores, stolen, queue, sent, steps: 0, last_user: COLD.start }
    }

    /// Offers traffic for a step. A round trip to a store takes 2 ms, and its queues on the way.
    fn step(&mut self, traffic: &[Traffic]) {
        let (cluster, random) = (&mut self.rig.cluster, &mut self.random);
        for machine in (0..MACHINES).filter(|_| self.steps.is_multiple_of(16)) {
            let cache = cluster.nodes[STORES + machine].host;
            for (number, &(store, _)) in self.stores.iter().enumerate() {
                let queue = if is_busy(number) { self.queue } else { MILLISECOND };
                for (from, to) in [(cache, store), (store, cache)] {
                    let delay = MILLISECOND + queue / 4 + random.exponential(queue / 4);
                    cluster.world.set_delay(from, to, delay..delay + STEP);
                }
            }
        }
        let (now, world) = (cluster.world.now(), &mut cluster.world);
        for (number, (host, change)) in self.stores.iter_mut().enumerate() {
            let stolen = if is_busy(number) { self.stolen } else { self.stolen / 4.0 };
            if now < *change || stolen == 0.0 {
                continue;
            } else if world.is_paused(*host) || self.steps == 0 {
                world.resume(*host);
                *change = now + random.exponential(MEAN_STALL.mul_f64(1.0 / stolen - 1.0));
            } else {
                world.pause(*host);
                *change = now + random.exponential(MEAN_STALL);
            }
        }
        self.rig.offer(traffic, STEP);
        self.sent.borrow_mut().links.clear();
        self.steps += 1;
    }

    /// Takes steps for half a second, and then for a span that it returns. Only that span's gets are counted.
    fn measure(&mut self, length: Duration, mut step: impl FnMut(&mut Fleet)) -> Range<Duration> {
        let [_, span] = [SECOND / 2, length].map(|length| {
            self.sent.take();
            let start = self.rig.cluster.world.now();
            while self.rig.cluster.world.now() < start + length {
                step(self);
            }
            start..start + length
        });
        span
    }

    /// Keeps 384 cold pages outstanding at each gateway. Returns the share of all stores' time that the answered ones needed.
    fn warm(&mut self) -> f64 {
        let mut calls = vec![None; 384 * MACHINES];
        let span = self.measure(SECOND, |fleet| {
            for (machine, call) in (0..MACHINES as u64).cycle().zip(&mut calls) {
                if call.is_none_or(|call| fleet.rig.has_ended(call)) {
                    fleet.last_user += MACHINES as u64;
                    *call = Some(fleet.rig.arrive("timeline", fleet.last_user + machine));
                }
            }
            fleet.step(&[]);
        });
        let share = 11.0 * KEY_COST.as_secs_f64() * self.report(&span) / STORES as f64;
        println!("  the answers needed {share:.2} of the stores' time");
        self.rig.all(&span).assert_all_answered();
        share
    }

    /// Offers each machine 14,400 reads a second, of which 6.5% are cold pages and a quarter miss one key.
    fn peak(&mut self, length: Duration) -> Range<Duration> {
        let calls = [("timeline", 9864.0, WARM), ("timeline", 936.0, COLD), ("thread", 3600.0, COLD)];
        let traffic = calls.map(|(function, rate, users)| Traffic(function, rate * MACHINES as f64, users));
        let span = self.measure(length, |fleet| fleet.step(&traffic));
        self.report(&span);
        span
    }

    /// Lets the last calls end, and prints a span's figures. Returns its cold pages a second.
    fn report(&mut self, span: &Range<Duration>) -> f64 {
        let (sent, seconds) = (self.sent.take(), (span.end - span.start).as_secs_f64());
        (0..4000).for_each(|_| self.step(&[]));
        let cold = self.rig.tally(span, |it| it.function == "timeline" && COLD.contains(&it.user));
        let busy = |keys: u32| (KEY_COST * keys).as_secs_f64() / seconds;
        println!(
            "  {}; cold pages {:.1?}; {:.0} packets a second; stores were given {:.2} of their time, and the first {:.2}",
            self.rig.all(span),
            [50, 85, 99].map(|rank| cold.percentile(rank)),
            sent.packets as f64 / seconds / MACHINES as f64,
            busy(sent.keys.values().sum()) / STORES as f64,
            busy(sent.keys.get(&self.rig.cluster.nodes[0].roles[&Role::Store]).map_or(0, |keys| *keys)),
        );
        cold.answered_a_second()
    }

    /// Makes one store of each zone so many times slower.
    fn with_slow_stores(self, times: u32) -> Fleet {
        self.rig.cluster.nodes[..MACHINES].iter().for_each(|node| node.key_cost.set(KEY_COST * times));
        self
    }
}

#[test]
fn warming_keeps_the_stores_busy_though_some_run_at_half_speed() {
    super::on_a_large_stack(|| {
        let share = Fleet::new(0.16, 6 * MILLISECOND).with_slow_stores(2).warm();
        assert!(share > 0.73, "{share}");
    });
}

#[test]
fn the_peak_is_served_whole_with_slow_stores_and_long_queues_on_the_way() {
    super::on_a_large_stack(|| {
        let mut fleet = Fleet::new(0.16, 30 * MILLISECOND).with_slow_stores(2);
        let span = fleet.peak(SECOND);
        fleet.rig.all(&span).assert_within(50 * MILLISECOND);
    });
}

#[test]
#[ignore = "it prints the table of journal/warming-a-wide-fleet.md"]
fn table() {
    super::on_a_large_stack(|| {
        for (stolen, queue, times) in [(0.16, 6, 1), (0.16, 6, 2), (0.16, 30, 1)] {
            println!(
                "{stolen} stolen, queues of {queue} ms, and three stores {times} times slower; warming, then the peak:"
            );
            Fleet::new(stolen, queue * MILLISECOND).with_slow_stores(times).warm();
            Fleet::new(stolen, queue * MILLISECOND).with_slow_stores(times).peak(SECOND);
        }
    });
}
