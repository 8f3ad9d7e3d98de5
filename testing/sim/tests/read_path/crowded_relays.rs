//! A small fleet whose relays pay for every message to or from a cache, and for a while are all short of CPU.
//!
//! Each cache reads its own keys, and reads again any that it has lost. So whatever a cache does about a slow relay comes
//! back as work for the relays, as it does in a real fleet.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Reader, Regions};
use hence_cache_server::CacheServer;
use hence_causal::{Time, View};
use hence_follow::Identity;
use hence_lattice::{Count, Key, Kind, Op, Selector, Value, Write};
use hence_relay::Relay;
use hence_simnet::{Fate, GENESIS, Host, Meter, World};
use hence_wire::map::{Node, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose};
use hence_wire::message::miss::Miss;
use hence_wire::message::publish::Publish;
use hence_wire::message::read::{Query, Want};
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Settings, codec};

use crate::cluster::{key, start_roles};

const CACHES: usize = 18;
const RELAYS: usize = 9;
const KEYS_A_CACHE: usize = 1200;
const STEP: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);
const A_MESSAGE: Duration = Duration::from_micros(150);
const A_BYTE: Duration = Duration::from_nanos(500);

/// A relay that is charged for its caches' messages, at a price that the test may raise.
struct Priced {
    relay: Relay,
    till: Till,
}

struct Till {
    meter: Meter,
    slowness: Rc<Cell<u32>>,
    /// What it has spent since `began`, and whether that was most of the time before.
    spent: Duration,
    began: Moment,
    is_busy: bool,
}

impl Till {
    fn charge(&mut self, message: &Message, now: Moment) {
        if let Message::Watch(_) = message {
            let price = (A_MESSAGE + A_BYTE * codec::size(message) as u32) * self.slowness.get();
            self.meter.spend(price);
            self.spent += price;
        }
        if now.since(self.began) > SECOND / 5 {
            self.is_busy = std::mem::take(&mut self.spent) > now.since(self.began) * 3 / 4;
            self.began = now;
        }
    }
}

struct Charged<'a>(&'a mut dyn Io, &'a mut Till);

impl Io for Charged<'_> {
    fn now(&self) -> Moment {
        self.0.now()
    }
    fn wall(&self) -> Time {
        self.0.wall()
    }
    fn random(&mut self) -> u64 {
        self.0.random()
    }
    fn send(&mut self, to: Peer, message: Message) {
        self.1.charge(&message, self.0.now());
        self.0.send(to, message);
    }
    fn flush(&mut self) {
        self.0.flush();
    }
    fn backlog(&self, peer: Peer) -> usize {
        self.0.backlog(peer)
    }
    fn is_busy(&self) -> bool {
        self.1.is_busy
    }
    fn close(&mut self, peer: Peer) {
        self.0.close(peer);
    }
    fn halt(&mut self, reason: String) {
        self.0.halt(reason);
    }
}

impl Machine for Priced {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.till.charge(&message, io.now());
        self.relay.receive(from, message, &mut Charged(io, &mut self.till));
    }
    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.relay.lost(peer, &mut Charged(io, &mut self.till));
    }
    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.relay.poll(&mut Charged(io, &mut self.till))
    }
}

struct Fleet {
    world: World,
    relays: Vec<Host>,
    /// Those of the first shard.
    first_shard: Vec<Host>,
    /// Those whose streams from the ledgers are held up.
    starved: Rc<RefCell<Vec<Address>>>,
    /// Each one's host, server and reader.
    caches: Vec<(Host, Peer, Reader)>,
    client: Address,
    leader: Peer,
    keys: Vec<Key>,
    counts: Vec<i128>,
    steps: usize,
    slowness: Rc<Cell<u32>>,
    subscriptions: Rc<Cell<usize>>,
    misses: usize,
}

impl Fleet {
    fn warm() -> Fleet {
        let mut fleet = Fleet::cold(1 << 30);
        fleet.run(3 * SECOND);
        fleet.assert_well();
        fleet.subscriptions.set(0);
        fleet.misses = 0;
        fleet
    }

    fn cold(relay_memory: u64) -> Fleet {
        let layout: [(usize, &[Role]); 4] = [
            (3, &[Role::Ledger, Role::Store]),
            (3, &[Role::Controller]),
            (RELAYS, &[Role::Relay]),
            (CACHES, &[Role::Cache]),
        ];
        let (mut world, mut hosts, mut nodes) = (World::new(1), Vec::new(), Vec::new());
        for (roles, number) in layout.into_iter().flat_map(|(count, it)| (0..count).map(move |at| (it, at))) {
            let (name, zone) = (format!("{:?}{number}", roles[0]), format!("zone{}", number % 3));
            let host = *hosts.push_mut(world.add_host(&name));
            let roles = roles.iter().map(|&role| (role, host.address(1 + role as u16))).collect();
            nodes.push(Node { name, zone, roles, ..Node::default() });
        }
        let settings = Settings { cache_bytes: Some(4 << 20), ..Settings::default() };
        let map = hence_control::found([7; 32], settings, 1, nodes);
        let registry = start_roles(&mut world, &map, &hosts[..6], &Regions::default());
        let controllers = Vec::from_iter(map.with_role(Role::Controller).map(|(_, at)| at));
        let identity = |node| {
            let controllers = controllers.clone();
            Identity { node, tenure: 0, guest: None, joins_again: false, pid: node, controllers }
        };
        let (slowness, client) = (Rc::new(Cell::new(1)), world.add_probe("client"));
        for ((node, at), &host) in map.with_role(Role::Relay).zip(&hosts[6..]) {
            let (meter, slowness) = (world.meter(), slowness.clone());
            let till = Till { meter, slowness, spent: Duration::ZERO, began: Moment(0), is_busy: false };
            world.start(
                host,
                at,
                Priced { relay: Relay::new(identity(node), node.into()).with_memory(relay_memory), till },
            );
        }
        world.run_for(3 * SECOND);
        let mut caches = Vec::new();
        for ((node, at), &host) in map.with_role(Role::Cache).zip(&hosts[6 + RELAYS..]) {
            let (regions, server) = (Regions::default(), Peer::At(at));
            let region = regions.open("app", || 1).unwrap();
            world.start(host, at, CacheServer::new(identity(node), regions));
            world.send(client, server, Miss::Attach { app: "app".into(), secret: region.secret() });
            world.send(client, server, Miss::Declare(vec![("likes".into(), Kind::Counter)], None));
            caches.push((host, server, Reader::new(region)));
        }
        world.run_for(SECOND);
        let subscriptions = Rc::new(Cell::new(0));
        let starved = Rc::<RefCell<Vec<Address>>>::default();
        let (seen, held) = (subscriptions.clone(), starved.clone());
        world.set_filter(move |it| {
            seen.update(|n| n + usize::from(matches!(it.message, Message::Watch(Watch::Subscribed { .. }))));
            match it.message {
                Message::Publish(Publish::Records { .. }) if held.borrow().contains(&it.to) => Fate::Hold,
                _ => Fate::Deliver,
            }
        });
        let keys = (0..CACHES * KEYS_A_CACHE).map(|id| key("likes", Kind::Counter, &id.to_string()));
        let host_of = |&node: &_| world.host_of(map.address(node, Role::Relay).unwrap());
        let first_shard = map.relays_by_shard()[0].iter().map(host_of).collect();
        Fleet {
            world,
            relays: hosts[6..6 + RELAYS].to_vec(),
            first_shard,
            starved,
            caches,
            client,
            leader: Peer::At(registry.map().leader(0).unwrap()),
            keys: keys.collect(),
            counts: vec![0; CACHES * KEYS_A_CACHE],
            steps: 0,
            slowness,
            subscriptions,
            misses: 0,
        }
    }

    /// Writes some keys in each step, and has each cache read all its own once a second.
    fn run(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f64(STEP) as usize {
            self.steps += 1;
            let mut write = |_| {
                let number = self.world.random().below(self.keys.len());
                self.counts[number] += 1;
                let Key { family, id } = self.keys[number].clone();
                Write { family, op: Op::Add(Count(1)), ids: [id].into() }
            };
            let writes = Purpose::commit((0..30).map(&mut write).collect());
            let claim = Claim { key: self.steps as u128, fingerprint: 0, issued: Issued::Unknown };
            let attempt = Arc::new(Attempt::new(claim, View::default(), writes));
            self.world.send(self.client, self.leader, Append::Submit { id: 0, ledger: 0, attempt });
            for ((_, server, reader), keys) in self.caches.iter_mut().zip(self.keys.chunks(KEYS_A_CACHE)) {
                let (snapshot, due) = (reader.frontier(), keys.iter().skip(self.steps % 20).step_by(20));
                let missed =
                    due.filter(|it| reader.value((it.tag(), it.family, &it.id), snapshot, None).is_none());
                let wants =
                    Vec::from_iter(missed.map(|key| Want { key: key.clone(), selector: Selector::Whole }));
                self.misses += wants.len();
                if !wants.is_empty() {
                    let read = Miss::Read { id: 0, query: Query::new(snapshot, wants), copies: false };
                    self.world.send(self.client, *server, read);
                }
            }
            self.world.run_for(STEP);
            self.world.received(self.client);
        }
    }

    /// Runs while each relay stalls for half of the time, by turns that last `mean` on average, and requests wait for the frontier.
    fn run_with_stalls(&mut self, span: Duration, mean: Duration, stall: fn(&mut Fleet, Host, bool)) {
        let mut relays = Vec::from_iter(self.relays.iter().map(|&relay| (relay, false)));
        for _ in 0..span.div_duration_f64(STEP) as usize {
            for (relay, is_stalled) in &mut relays {
                if self.world.random().one_in(mean.div_duration_f64(STEP) as usize) {
                    *is_stalled ^= true;
                    stall(self, *relay, *is_stalled);
                }
            }
            let floor = GENESIS + self.world.now() - 2 * STEP;
            self.caches
                .iter()
                .for_each(|&(_, server, _)| self.world.send(self.client, server, Miss::Await(floor)));
            self.run(STEP);
        }
        relays.into_iter().filter(|it| it.1).for_each(|(relay, _)| stall(self, relay, false));
    }

    /// Its host is robbed of its cores, so its thread is never busy.
    fn rob(&mut self, relay: Host, is_stalled: bool) {
        if is_stalled { self.world.pause(relay) } else { self.world.resume(relay) }
    }

    /// It ticks on, but its records come late, as through a network that is full.
    fn starve(&mut self, relay: Host, is_stalled: bool) {
        let address = relay.address(1 + Role::Relay as u16);
        self.starved.borrow_mut().retain(|&it| it != address);
        self.starved.borrow_mut().extend(is_stalled.then_some(address));
    }

    /// Every cache must be up to date, with all its keys.
    #[track_caller]
    fn assert_well(&mut self) {
        self.world.run_for(3 * STEP);
        let story = format!("{} subscriptions and {} misses", self.subscriptions.get(), self.misses);
        println!("{story}");
        let mut keys = self.keys.iter().zip(&self.counts);
        for (_, _, reader) in &mut self.caches {
            let (snapshot, now) = (reader.frontier(), GENESIS + self.world.now());
            assert!(now.since(snapshot) < 2 * STEP, "{:?} behind, after {story}", now.since(snapshot));
            for (key, &count) in keys.by_ref().take(KEYS_A_CACHE) {
                let value = reader.value((key.tag(), key.family, &key.id), snapshot, None);
                assert_eq!(value, Some(Value::Counter(Count(count))), "after {story}");
            }
        }
    }
}

/// At 400 times, turns take up to 9 s, and end one by one.
#[test]
fn relays_that_are_all_slow_keep_their_caches_and_catch_up_once_they_can() {
    for (slowness, recovery) in [(30, 3), (150, 3), (400, 10)] {
        let mut fleet = Fleet::warm();
        fleet.slowness.set(slowness);
        fleet.run(10 * SECOND);
        fleet.slowness.set(2);
        fleet.run(recovery * SECOND);
        fleet.assert_well();
        assert_eq!((fleet.subscriptions.get(), fleet.misses), (0, 0), "at {slowness} times");
    }
}

/// Whenever one relay stalls, another is quick to answer a probe. The stalls' lengths have no bound, so a few are taken for failures.
#[test]
fn relays_that_all_stall_at_random_are_seldom_left_and_no_key_is_lost() {
    for stall in [Fleet::rob, Fleet::starve] {
        let mut fleet = Fleet::warm();
        fleet.run_with_stalls(20 * SECOND, 6 * STEP, stall);
        fleet.subscriptions.set(0);
        fleet.run_with_stalls(40 * SECOND, 6 * STEP, stall);
        assert!(fleet.subscriptions.get() < 3 * CACHES / 2, "{:?} moves", fleet.subscriptions);
        fleet.run(3 * SECOND);
        fleet.assert_well();
        assert_eq!(fleet.misses, 0);
    }
}

#[test]
fn a_shard_that_loses_all_its_relays_keeps_its_keys_with_a_stand_in() {
    let mut fleet = Fleet::warm();
    fleet.first_shard.iter().for_each(|&relay| fleet.world.pause(relay));
    fleet.run(20 * SECOND);
    fleet.assert_well();
    assert_eq!((fleet.subscriptions.get(), fleet.misses), (CACHES, 0));
}

#[test]
fn a_zones_relays_are_lost_while_the_rest_are_full_and_no_cache_loses_a_key() {
    let mut fleet = Fleet::warm();
    fleet.slowness.set(15);
    fleet.run(2 * SECOND);
    fleet.relays.iter().step_by(3).for_each(|&relay| fleet.world.pause(relay));
    fleet.run(8 * SECOND);
    fleet.slowness.set(2);
    fleet.run(2 * SECOND);
    fleet.assert_well();
    // Each of that zone's caches moves each of its three shards once.
    assert_eq!((fleet.subscriptions.get(), fleet.misses), (CACHES, 0));
}

#[test]
fn a_cache_that_moves_later_than_relays_keep_records_loses_only_the_keys_that_changed() {
    let mut fleet = Fleet::warm();
    let (host, before) = (fleet.caches[0].0, fleet.counts.clone());
    let cache = fleet.caches.remove(0);
    fleet.world.pause(host);
    fleet.relays.iter().step_by(3).for_each(|&relay| fleet.world.kill(relay));
    fleet.keys.rotate_left(KEYS_A_CACHE);
    fleet.counts.rotate_left(KEYS_A_CACHE);
    fleet.run(8 * SECOND);
    fleet.world.resume(host);
    fleet.run(SECOND);
    fleet.caches.push(cache);
    fleet.run(2 * SECOND);
    fleet.assert_well();
    let now = &fleet.counts[(CACHES - 1) * KEYS_A_CACHE..];
    let changed = now.iter().zip(before).filter(|&(&now, before)| now != before).count();
    assert!((1..=changed).contains(&fleet.misses), "{} misses for {changed} changed keys", fleet.misses);
}

/// Each relay's six caches would have it watch 2,400 keys.
#[test]
fn relays_with_room_for_half_of_their_caches_keys_keep_them_true_and_let_new_ones_in() {
    let mut fleet = Fleet::cold(1200 * 43);
    fleet.run(5 * SECOND);
    fleet.relays.iter().step_by(3).for_each(|&relay| fleet.world.kill(relay));
    fleet.run(5 * SECOND);
    fleet.world.run_for(3 * STEP);
    let (mut keys, mut held) = (fleet.keys.iter().zip(&fleet.counts), Vec::new());
    for (_, _, reader) in &mut fleet.caches {
        let (snapshot, held) = (reader.frontier(), held.push_mut(0));
        for (key, &count) in keys.by_ref().take(KEYS_A_CACHE) {
            let Some(value) = reader.value((key.tag(), key.family, &key.id), snapshot, None) else {
                continue;
            };
            assert_eq!(value, Value::Counter(Count(count)));
            *held += 1;
        }
    }
    // Six relays are left.
    assert!((4000..=6 * 1200).contains(&held.iter().sum::<usize>()), "{held:?}");
    assert!(held.iter().all(|&held| held > KEYS_A_CACHE / 10), "{held:?}");
}
