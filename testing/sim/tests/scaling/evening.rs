//! A fleet of guests that grows tenfold, loses machines, has its controllers stall, and shrinks, all under barriers.
//!
//! The load is light, as this measures what membership costs. `scripts/simulate-evening` runs any size.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hence_simnet::{Envelope, Fate, Host};
use hence_wire::guest::guest_id;
use hence_wire::leasing::Leasing;
use hence_wire::map::{Node, Role};
use hence_wire::message::miss::Miss;
use hence_wire::{Address, Message, Table, TableSet};

use super::{Answers, Clients, Fleet, SMALL, Setup, TIERS, Timed, with_stack};

/// 2,700 in a minute.
const BETWEEN_JOINS: Duration = Duration::from_millis(22);
const SECOND: Duration = Duration::from_secs(1);
/// The most processes that a gateway may talk to in one part of the evening.
const MAX_PEERS: usize = 50;

/// Stands for SIGTERM, and for the process's exit.
#[derive(Clone, Default)]
pub struct Signal(Arc<[AtomicBool; 2]>);

impl hence_gateway::Exit for Signal {
    fn notice(&self) -> Option<Duration> {
        self.0[0].load(Relaxed).then_some(SECOND / 2)
    }

    fn has_left(&self) {
        self.0[1].store(true, Relaxed);
    }
}

struct Guest {
    host: Host,
    gateway: Address,
    signal: Signal,
}

/// What was measured in one part of the evening.
#[derive(Debug)]
struct Part {
    barriers_median: Duration,
    barriers_p99: Duration,
    longest_barrier: Duration,
    /// How often a request had to wait for its machine's cache.
    cache_waits: u64,
    lapses: u64,
    failed: u64,
    /// The busiest controller's in a second, in and out.
    controller_packets: u64,
    /// The most machines that one gateway exchanged any message with.
    gateway_peers: usize,
}

#[derive(Default)]
struct Heard {
    packets: Table<Address, u64>,
    about_leases: u64,
    cache_waits: u64,
    peers: Table<Address, TableSet<Address>>,
}

struct Evening {
    fleet: Fleet,
    serving: Vec<Guest>,
    leaving: Vec<Guest>,
    controllers: Vec<Address>,
}

impl Evening {
    fn join(&mut self) {
        let number = self.fleet.hosts.len();
        let (name, zone) = (format!("guest{number}"), format!("zone{}", number % 3));
        let host = self.fleet.world.add_host(&name);
        self.fleet.hosts.push((host, Duration::ZERO));
        let roles = TIERS[4].roles.iter().map(|&role| (role, host.address(1 + role as u16))).collect();
        let node = Node { name, zone, roles, ..Node::default() };
        let (id, gateway, signal) =
            (guest_id(self.fleet.world.random().bits()), node.roles[&Role::Gateway], Signal::default());
        self.fleet.start_node(id, &node, host, &self.controllers, (number, number));
        self.fleet.world.drive(gateway, |clients: &mut Clients, _| clients.gateway.leave_by(signal.clone()));
        self.serving.push(Guest { host, gateway, signal });
    }

    fn pick(&mut self) -> Guest {
        let index = self.fleet.world.random().below(self.serving.len());
        self.serving.swap_remove(index)
    }

    fn run_for(&mut self, span: Duration) {
        self.fleet.run_for(span);
        for gone in self.leaving.extract_if(.., |guest| guest.signal.0[1].load(Relaxed)) {
            self.fleet.world.cut_power(gone.host);
        }
    }

    fn wait_until_all_serve(&mut self) {
        let is_ready =
            |clients: &mut Clients, io: &mut dyn hence_wire::Io| clients.gateway.readiness(io.now()).is_ok();
        self.fleet.run_until("its leases", |fleet| {
            self.serving.iter().all(|guest| fleet.world.drive(guest.gateway, is_ready) == Some(true))
        });
    }

    fn grow_to(&mut self, machines: usize) {
        while self.serving.len() < machines {
            self.join();
            self.run_for(BETWEEN_JOINS);
        }
        self.wait_until_all_serve();
        self.run_for(SECOND);
    }

    /// Cuts a machine's power every 2 s, and starts another.
    fn lose_machines(&mut self, count: usize) {
        for _ in 0..count {
            let host = self.pick().host;
            self.fleet.world.cut_power(host);
            self.join();
            self.run_for(2 * SECOND);
        }
    }

    /// Stops so many controllers for so long, three times.
    fn stall(&mut self, controllers: usize, span: Duration) {
        let hosts =
            Vec::from_iter(self.controllers[..controllers].iter().map(|&at| self.fleet.world.host_of(at)));
        for _ in 0..3 {
            hosts.iter().for_each(|&host| self.fleet.world.pause(host));
            self.run_for(span);
            hosts.iter().for_each(|&host| self.fleet.world.resume(host));
            self.run_for(SECOND);
        }
    }

    /// The real time that the busiest controller has worked for since this was last asked, and the longest step of any.
    fn controllers_work(&mut self) -> (Duration, Duration) {
        let take = |timed: &mut Timed, _: &mut dyn hence_wire::Io| timed.take();
        let all = self.controllers.iter().filter_map(|&at| self.fleet.world.drive(at, take));
        all.fold(Default::default(), |most: (Duration, Duration), it| (most.0.max(it.0), most.1.max(it.1)))
    }

    /// Runs one part, and prints what it measured.
    fn measure(&mut self, name: &str, part: impl FnOnce(&mut Evening)) -> Part {
        let (heard, controllers, mut last) =
            (Rc::<RefCell<Heard>>::default(), self.controllers.clone(), None);
        let counts = heard.clone();
        self.fleet.world.set_filter(move |Envelope { from, to, message }| {
            counts.borrow_mut().cache_waits += u64::from(matches!(message, Message::Miss(Miss::Await(_))));
            if last.replace((from, to)) != Some((from, to)) && from.ip() != to.ip() {
                let mut counts = counts.borrow_mut();
                let is_of_a_lease = matches!(message, Message::Floors(_) | Message::Brokerage(_));
                counts.about_leases += u64::from(is_of_a_lease);
                for (here, there) in [(from, to), (to, from)] {
                    if controllers.contains(&here) {
                        *counts.packets.entry(here).or_default() += 1;
                    } else if here.port() == 1 + Role::Gateway as u16 {
                        counts.peers.entry(here).or_default().insert(there);
                    }
                }
            }
            Fate::Deliver
        });
        self.fleet.answers.replace(Answers { load: 100, ..Answers::default() });
        self.controllers_work();
        let began = self.fleet.world.now();
        part(self);
        let (seconds, heard) = ((self.fleet.world.now() - began).as_secs_f64(), heard.take());
        let Answers { mut barrier_waits, failed, lapses, .. } =
            self.fleet.answers.replace(Answers { load: 100, ..Answers::default() });
        barrier_waits.sort_unstable();
        let [barriers_median, barriers_p99] =
            [50, 99].map(|percent| barrier_waits[barrier_waits.len() * percent / 100]);
        let part = Part {
            barriers_median,
            barriers_p99,
            longest_barrier: barrier_waits[barrier_waits.len() - 1],
            cache_waits: heard.cache_waits,
            lapses,
            failed,
            controller_packets: (heard.packets.into_values().max().unwrap_or(0) as f64 / seconds) as u64,
            gateway_peers: heard.peers.values().map(TableSet::len).max().unwrap_or(0),
        };
        let (machines, (work, longest)) = (self.serving.len(), self.controllers_work());
        let Part { controller_packets, gateway_peers, .. } = part;
        println!("{name}, for {seconds:.1} s, ending with {machines} machines:");
        println!(
            "  barriers: median {} ms, p99 {} ms, and {:.0} packets a second in all",
            barriers_median.as_millis(),
            barriers_p99.as_millis(),
            heard.about_leases as f64 / seconds
        );
        println!("  gateways: {lapses} lapses, {failed} failed calls, up to {gateway_peers} peers");
        println!(
            "  a controller: {controller_packets} packets a second; its own code took {:.1}% of a core, {longest:.0?} at once",
            100.0 * work.as_secs_f64() / seconds
        );
        part
    }
}

/// `storage` has the numbers of ledger nodes, stores and relays.
fn begin_an_evening(few: usize, storage: [usize; 3], leasing: Leasing, gateway_load: f32) -> Evening {
    let shards = 3;
    let fleet = Fleet::start(Setup {
        guests_of: Some(storage),
        leasing,
        gateway_load,
        shards,
        tick: Duration::from_millis(20),
        ..SMALL
    });
    let controllers = fleet.registry.map().with_role(Role::Controller).map(|(_, at)| at).collect();
    let mut evening = Evening { fleet, serving: Vec::new(), leaving: Vec::new(), controllers };
    (0..few).for_each(|_| evening.join());
    evening.wait_until_all_serve();
    evening.fleet.answers.borrow_mut().load = 100;
    evening.run_for(6 * SECOND);
    evening
}

fn pass_an_evening(few: usize, peak: usize, storage: [usize; 3], leasing: Leasing, gateway_load: f32) {
    let mut evening = begin_an_evening(few, storage, leasing, gateway_load);
    let rest = |evening: &mut Evening| evening.run_for(4 * SECOND);
    let before = evening.measure("At rest", rest);
    let growth = evening.measure("Growing", |evening| evening.grow_to(peak));
    let full = evening.measure("At rest", rest);
    let deaths = evening.measure("A machine dies every 2 s", |evening| evening.lose_machines(5));
    let one_stalls = evening.measure("A controller stalls for 1 s", |evening| evening.stall(1, SECOND));
    let most_stall = evening.measure("Most stall for 250 ms", |evening| evening.stall(3, SECOND / 4));
    let long_stall = evening.measure("Most stall for 500 ms", |evening| evening.stall(3, SECOND / 2));
    let slow_relays = evening.measure("Every relay's turns take up to 600 ms", |evening| {
        let relays = Vec::from_iter(evening.fleet.registry.map().with_role(Role::Relay).map(|(_, at)| at));
        for turn in [SECOND * 6 / 10, Duration::ZERO] {
            relays.iter().for_each(|&relay| evening.fleet.world.set_turn_time(relay, turn / 2..turn));
            evening.run_for(4 * SECOND);
        }
    });
    let shrink = evening.measure("Shrinking", |evening| {
        for _ in few..peak {
            let guest = evening.pick();
            guest.signal.0[0].store(true, Relaxed);
            evening.leaving.push(guest);
            evening.run_for(BETWEEN_JOINS);
        }
        (0..20).for_each(|_| evening.run_for(SECOND / 10));
    });
    evening.run_for(8 * SECOND);
    let after = evening.measure("At rest", rest);

    assert_eq!(long_stall.failed, 0, "calls wait out a short lapse");
    for part in [&before, &growth, &full, &deaths, &one_stalls, &most_stall, &slow_relays, &shrink, &after] {
        assert_eq!((part.lapses, part.failed), (0, 0), "{part:?}");
        assert!(part.gateway_peers <= MAX_PEERS, "{part:?}");
        assert!(part.controller_packets <= TIERS[0].budget.packets, "{part:?}");
    }
    assert!(
        full.barriers_p99 <= Duration::from_millis(500) && deaths.barriers_p99 <= Duration::from_millis(750)
    );
    assert!(shrink.barriers_median <= full.barriers_median.mul_f32(1.1), "departures slow barriers");
    assert!(
        after.controller_packets <= before.controller_packets * 11 / 10,
        "those who have gone still cost"
    );
}

#[test]
fn a_fleet_grows_loses_machines_and_shrinks_with_no_lapse_and_no_long_barrier() {
    with_stack(|| pass_an_evening(4, 40, [3, 3, 3], Leasing::Brokered, 0.0));
}

/// A host with no idle time delays its packets, whichever thread they are for.
#[test]
fn no_lease_lapses_while_the_networks_of_all_brokers_hosts_fall_behind() {
    with_stack(|| {
        let mut evening = begin_an_evening(12, [3, 3, 3], Leasing::Brokered, 0.0);
        let relays = Vec::from_iter(evening.fleet.registry.map().with_role(Role::Relay).map(|(_, at)| at));
        for longest in [50, 100, 150, 300].map(Duration::from_millis) {
            let part = evening.measure(&format!("Packets take up to {longest:?}"), |evening| {
                let world = &mut evening.fleet.world;
                for relay in Vec::from_iter(relays.iter().map(|&relay| world.host_of(relay))) {
                    for &(other, _) in evening.fleet.hosts.iter().filter(|(other, _)| *other != relay) {
                        world.set_delay(relay, other, longest / 5..longest);
                        world.set_delay(other, relay, longest / 5..longest);
                    }
                }
                evening.run_for(10 * SECOND);
            });
            assert_eq!(part.lapses, 0, "{part:?}");
        }
    });
}

/// On a crowded network some connection is always waiting to send a lost packet again.
#[test]
fn barriers_do_not_wait_for_gateways_whose_links_to_their_former_brokers_are_stuck() {
    with_stack(|| {
        let mut evening = begin_an_evening(60, [3, 3, 6], Leasing::Brokered, 0.0);
        let relays = Vec::from_iter(evening.fleet.registry.map().with_role(Role::Relay).map(|(_, at)| at));
        let stuck = evening.measure("Links to relays' hosts take up to 60 ms, and 3% up to 2 s", |evening| {
            for _ in 0..40 {
                let world = &mut evening.fleet.world;
                for relay in Vec::from_iter(relays.iter().map(|&relay| world.host_of(relay))) {
                    for guest in &evening.serving {
                        let millis = if world.random().below(100) < 3 { 2000 } else { 60 };
                        let delay = Duration::from_millis(millis / 5)..Duration::from_millis(millis);
                        world.set_delay(relay, guest.host, delay.clone());
                        world.set_delay(guest.host, relay, delay);
                    }
                }
                evening.run_for(SECOND / 2);
            }
        });
        assert!(stuck.barriers_median <= SECOND, "most barriers wait out a long lease: {stuck:?}");
    });
}

/// One lease must outlast two of these stalls, as a grant comes only with the broker's next cycle.
#[test]
fn hosts_that_keep_stalling_keep_their_brokered_leases_and_get_short_ones_again_afterwards() {
    with_stack(|| {
        let mut evening = begin_an_evening(12, [3, 3, 3], Leasing::Brokered, 0.0);
        let stalling = Vec::from_iter(evening.serving.iter().map(|guest| guest.host).take(4));
        let [_, stalls] = [2, 20].map(|count| {
            evening.measure("Some hosts stall for 300 ms at a time", |evening| {
                for _ in 0..count {
                    stalling.iter().for_each(|&host| evening.fleet.world.pause(host));
                    evening.run_for(SECOND * 3 / 10);
                    stalling.iter().for_each(|&host| evening.fleet.world.resume(host));
                    evening.run_for(SECOND / 50);
                }
                evening.run_for(if count == 2 { Duration::ZERO } else { SECOND });
            })
        });
        assert_eq!((stalls.lapses, stalls.failed), (0, 0), "{stalls:?}");
        evening.run_for(32 * SECOND);
        let deaths = evening.measure("Those die", |evening| {
            for &host in &stalling {
                evening.fleet.world.cut_power(host);
                evening.run_for(2 * SECOND);
            }
        });
        assert!((400..800).contains(&deaths.longest_barrier.as_millis()), "{deaths:?}");
    });
}

#[test]
fn gateways_that_were_cut_off_come_back_with_leases_that_outlast_a_stall() {
    with_stack(|| {
        let mut evening = begin_an_evening(12, [3, 3, 3], Leasing::Brokered, 0.0);
        let zone = Vec::from_iter(evening.serving.iter().map(|guest| guest.host).take(4));
        evening.fleet.world.isolate(&zone);
        evening.run_for(5 * SECOND);
        evening.fleet.world.heal();
        evening.wait_until_all_serve();
        evening.run_for(2 * SECOND);
        let stall = evening.measure("Those stall for 600 ms", |evening| {
            zone.iter().for_each(|&host| evening.fleet.world.pause(host));
            evening.run_for(SECOND * 6 / 10);
            zone.iter().for_each(|&host| evening.fleet.world.resume(host));
            evening.run_for(2 * SECOND);
        });
        assert_eq!(stall.lapses, 0, "{stall:?}");
    });
}

#[test]
fn controllers_that_keep_stalling_end_brokered_leases_only_the_first_time() {
    with_stack(|| {
        let mut evening = begin_an_evening(12, [3, 3, 3], Leasing::Brokered, 0.0);
        let stalls = evening.measure("Most stall for 500 ms", |evening| evening.stall(3, SECOND / 2));
        assert!(stalls.lapses <= 12 && stalls.failed == 0, "{stalls:?}");
    });
}

#[test]
#[should_panic(expected = "leases have lapsed")]
fn known_issue_the_first_stall_of_most_controllers_ends_brokered_leases() {
    let stalls = with_stack(|| {
        let mut evening = begin_an_evening(12, [3, 3, 3], Leasing::Brokered, 0.0);
        evening.measure("Most stall for 500 ms", |evening| evening.stall(3, SECOND / 2))
    });
    assert_eq!(stalls.lapses, 0, "leases have lapsed: {stalls:?}");
}

#[test]
fn a_barrier_waits_for_a_dead_gateway_or_for_late_caches_and_not_for_both() {
    with_stack(|| {
        let mut evening = begin_an_evening(22, [3, 3, 3], Leasing::Direct, 0.0);
        let calm = evening.measure("At rest", |evening| evening.run_for(4 * SECOND));
        let deaths = evening.measure("A machine dies every 2 s", |evening| evening.lose_machines(10));
        assert!(calm.barriers_p99 <= Duration::from_millis(180), "{calm:?}");
        assert!(deaths.longest_barrier <= Duration::from_millis(1250) + calm.barriers_median, "{deaths:?}");
    });
}

#[test]
fn frequent_barriers_make_no_call_wait_for_a_cache_that_is_a_little_late() {
    for leasing in [Leasing::Direct, Leasing::Brokered] {
        with_stack(move || {
            let mut evening = begin_an_evening(22, [3, 3, 3], leasing, 0.0);
            let (map, world) = (evening.fleet.registry.map(), &mut evening.fleet.world);
            for (_, ledger) in map.with_role(Role::Ledger) {
                for (_, relay) in map.with_role(Role::Relay) {
                    let delay = Duration::from_millis(150)..Duration::from_millis(151);
                    world.set_delay(world.host_of(ledger), world.host_of(relay), delay);
                }
            }
            let late = evening.measure("Caches are 150 ms late", |evening| evening.run_for(5 * SECOND));
            assert_eq!((late.cache_waits, late.failed), (0, 0), "{late:?}");
            assert!(late.barriers_p99 <= Duration::from_millis(500), "{late:?}");
        });
    }
}

/// Those that it probes, and that probe it, are its neighbours by id, and each newcomer may come between them.
#[test]
#[should_panic(expected = "a gateway has talked to too many")]
fn known_issue_a_gateway_talks_to_too_many_others_while_a_fleet_grows_tenfold() {
    let growth = with_stack(|| {
        let mut evening = begin_an_evening(30, [12, 12, 36], Leasing::Auto, crate::BUSY);
        evening.measure("Growing", |evening| evening.grow_to(300))
    });
    assert_eq!((growth.lapses, growth.failed), (0, 0), "{growth:?}");
    assert!(growth.gateway_peers <= MAX_PEERS, "a gateway has talked to too many: {growth:?}");
}

#[test]
#[ignore = "takes minutes; scripts/simulate-evening runs it"]
fn an_evening_as_large_as_asked() {
    let setting = |name| std::env::var(name).ok();
    let peak = setting("MACHINES").map_or(300, |text| text.parse().expect("a number"));
    let leasing =
        setting("LEASING").map_or(Leasing::Auto, |it| serde_json::from_value(it.into()).expect("a way"));
    let few = setting("FEWEST").map_or(usize::max(peak / 10, 3), |text| text.parse().expect("a number"));
    with_stack(move || pass_an_evening(few, peak, [12, 12, 36], leasing, crate::BUSY));
}
