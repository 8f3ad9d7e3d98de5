//! A cache changes its relay under writes, and the list of its keys is too long for one message. The network is
//! so slow that the list takes longer to send than a relay keeps its records.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Reader, Regions};
use hence_causal::{Time, View};
use hence_lattice::{Count, Family, Key, Kind, Op, Selector, Value, Write};
use hence_simnet::{Fate, Host, World};
use hence_wire::codec::MAX_FRAME;
use hence_wire::map::{Node, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::miss::Miss;
use hence_wire::message::read::{Query, Want};
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Message, Peer, Settings};

use crate::cluster::start_roles;

const KEYS: usize = 200_000;
const TICK: Duration = Duration::from_millis(10);
const LAYOUT: [(usize, &[Role]); 4] =
    [(1, &[Role::Cache]), (3, &[Role::Relay]), (3, &[Role::Ledger, Role::Store]), (3, &[Role::Controller])];

fn key(number: usize) -> Key {
    Key { family: Family::new("app", "counts", Kind::Counter), id: number.to_string().into() }
}

struct Cluster {
    world: World,
    /// The relay that the cache prefers, since it is in the same zone.
    home: Host,
    /// All the relays of its zone.
    zone: Vec<Host>,
    leader: Address,
    executor: Address,
    reader: Reader,
    counts: Vec<i128>,
    writes: u64,
    /// The length of a value that is written in each tick, to a key that is not cached.
    uncached_bytes: usize,
}

impl Cluster {
    fn with_a_full_cache() -> Cluster {
        Cluster::with_shards(1)
    }

    fn with_shards(shards: u8) -> Cluster {
        let mut layout = LAYOUT;
        layout[1].0 *= usize::from(shards);
        let max_frame =
            |message: &Message| if matches!(message, Message::Watch(_)) { 1 << 20 } else { MAX_FRAME };
        let mut world =
            World::with_config(1, hence_simnet::Config { max_frame, ..hence_simnet::Config::default() });
        let (mut hosts, mut nodes) = (Vec::new(), Vec::new());
        for (roles, number) in
            layout.into_iter().flat_map(|(count, roles)| (0..count).map(move |it| (roles, it)))
        {
            let (name, zone) = (format!("{:?}{number}", roles[0]), format!("zone{}", number % 3));
            let host = world.add_host(&name);
            let roles = roles.iter().map(|&role| (role, host.address(1 + role as u16))).collect();
            nodes.push(Node { name, zone, roles, ..Node::default() });
            hosts.push(host);
        }
        let settings = Settings { shards, tick: TICK, cache_bytes: Some(16 << 20), ..Settings::default() };
        let (map, regions) = (hence_control::found([7; 32], settings, 1, nodes), Regions::default());
        let region = regions.open("app", || 1).unwrap();
        start_roles(&mut world, &map, &hosts, &regions);
        world.run_for(Duration::from_secs(3));

        let (executor, server) =
            (world.add_probe("executor"), Peer::At(map.with_role(Role::Cache).next().unwrap().1));
        world.send(executor, server, Miss::Attach { app: "app".into(), secret: region.secret() });
        world.send(executor, server, Miss::Declare(vec![("counts".into(), Kind::Counter)], None));
        world.run_for(Duration::from_secs(1));
        let reader = Reader::new(region);
        let keys: Vec<_> =
            (0..KEYS).map(|number| Want { key: key(number), selector: Selector::Whole }).collect();
        // A fill is refused if its store was behind the relay, so some keys must be read again.
        for wants in keys.chunks(2000).cycle().take(3 * KEYS / 2000) {
            let read = Miss::Read { id: 0, query: Query::new(reader.frontier(), wants), copies: false };
            world.send(executor, server, read);
            world.run_for(TICK * 3 / 2);
        }
        let delay = Duration::from_millis(30);
        let relays = &hosts[1..=layout[1].0];
        let zone = Vec::from_iter(relays.iter().copied().step_by(3));
        for &relay in relays.iter().filter(|relay| !zone.contains(relay)) {
            world.set_delay(hosts[0], relay, delay..delay + TICK / 10);
            world.set_delay(relay, hosts[0], delay..delay + TICK / 10);
        }
        let leader = world.received(executor).into_iter().find_map(|(_, message)| match message {
            Message::Miss(Miss::Ready(directory)) => Some(directory.ledgers[0][0]),
            _ => None,
        });
        let leader = leader.expect("the cache is fed");
        let mut cluster = Cluster {
            world,
            home: hosts[1],
            zone,
            leader,
            executor,
            reader,
            counts: vec![0; KEYS],
            writes: 0,
            uncached_bytes: 0,
        };
        cluster.check();
        cluster
    }

    /// Gathers the relays that the cache moves to from now on.
    fn new_relays(&mut self) -> Rc<RefCell<BTreeSet<Address>>> {
        let relays = Rc::<RefCell<BTreeSet<_>>>::default();
        let seen = relays.clone();
        self.world.set_filter(move |it| {
            seen.borrow_mut()
                .extend(matches!(it.message, Message::Watch(Watch::Subscribe { .. })).then_some(it.to));
            Fate::Deliver
        });
        relays
    }

    /// Adds to some counters in each tick. The cache's frontier must stop only while a relay is being found.
    fn write_for(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f64(TICK) as usize {
            let numbers: Vec<_> = (0..20).map(|_| self.world.random().below(KEYS)).collect();
            numbers.iter().for_each(|&number| self.counts[number] += 1);
            let write = |&number| {
                let Key { family, id } = key(number);
                Write { family, op: Op::Add(Count(1)), ids: [id].into() }
            };
            let uncached = (self.uncached_bytes > 0).then(|| Write {
                family: Family::new("app", "uncached", Kind::Register),
                op: Op::Assign(Some("1".repeat(self.uncached_bytes).as_str().into())),
                ids: ["id".into()].into(),
            });
            self.writes += 1;
            let attempt = Arc::new(Attempt::new(
                Claim { key: self.writes.into(), fingerprint: 0, issued: Issued::Unknown },
                View::default(),
                Purpose::commit(numbers.iter().map(write).chain(uncached).collect()),
            ));
            self.world.send(
                self.executor,
                Peer::At(self.leader),
                Append::Submit { id: 0, ledger: 0, attempt },
            );
            self.world.run_for(TICK);
            let lag = (hence_simnet::GENESIS + self.world.now()).since(self.reader.frontier());
            assert!(lag < Duration::from_millis(500), "the frontier is {lag:?} behind");
        }
    }

    /// Every key must be in the cache, with all that was added to it.
    fn check(&mut self) {
        assert_eq!(self.count_dropped(), 0);
    }

    /// Checks the keys that are in the cache, and counts the others.
    fn count_dropped(&mut self) -> usize {
        let mut dropped = 0;
        self.world.run_for(Duration::from_millis(300));
        for (_, message) in self.world.received(self.executor) {
            if let Message::Append(Append::Verdict { verdict, .. }) = message {
                assert!(matches!(verdict, Verdict::Saved(_)), "{verdict:?}");
            }
        }
        let snapshot: Time = self.reader.frontier();
        for (number, &count) in self.counts.iter().enumerate() {
            let key = key(number);
            let value = self.reader.value((key.tag(), key.family, &key.id), snapshot, None);
            match value {
                Some(value) => assert_eq!(value, Value::Counter(Count(count)), "key {number}"),
                None => dropped += 1,
            }
        }
        dropped
    }
}

#[test]
fn it_keeps_its_keys_when_its_relay_is_killed() {
    let mut cluster = Cluster::with_a_full_cache();
    cluster.write_for(Duration::from_secs(1));
    cluster.world.kill(cluster.home);
    cluster.write_for(Duration::from_secs(6));
    cluster.check();
}

#[test]
fn it_keeps_its_keys_when_its_relay_is_frozen_and_when_it_goes_back() {
    let mut cluster = Cluster::with_a_full_cache();
    cluster.world.pause(cluster.home);
    cluster.write_for(Duration::from_secs(6));
    cluster.check();
    cluster.world.resume(cluster.home);
    cluster.write_for(Duration::from_secs(8));
    cluster.check();
}

#[test]
fn it_keeps_its_keys_when_the_gap_is_too_long_for_one_message() {
    let mut cluster = Cluster::with_a_full_cache();
    cluster.uncached_bytes = 300 << 10;
    cluster.world.pause(cluster.home);
    cluster.write_for(Duration::from_secs(1));
    cluster.uncached_bytes = 0;
    cluster.write_for(Duration::from_secs(5));
    cluster.check();
}

#[test]
fn it_keeps_its_relays_and_its_keys_if_all_are_silent_for_a_moment() {
    let mut cluster = Cluster::with_shards(3);
    let relays = cluster.new_relays();
    cluster.zone.iter().for_each(|&relay| cluster.world.pause(relay));
    cluster.write_for(Duration::from_millis(400));
    cluster.zone.iter().for_each(|&relay| cluster.world.resume(relay));
    cluster.write_for(Duration::from_secs(2));
    cluster.check();
    assert_eq!(relays.borrow().len(), 0);
}

#[test]
fn it_keeps_its_keys_if_a_zones_relays_die_and_moves_each_shard_once() {
    let mut cluster = Cluster::with_shards(3);
    let relays = cluster.new_relays();
    cluster.write_for(Duration::from_secs(1));
    cluster.zone.iter().for_each(|&relay| cluster.world.kill(relay));
    cluster.write_for(Duration::from_secs(3));
    cluster.check();
    cluster.write_for(Duration::from_secs(3));
    cluster.check();
    assert_eq!(relays.borrow().len(), 3);
}
