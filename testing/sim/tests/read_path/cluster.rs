//! A cluster whose executor the test plays.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Reader, Regions};
use hence_cache_server::CacheServer;
use hence_causal::{Time, View};
use hence_follow::Identity;
use hence_lattice::{Family, Key, Kind, Op, Selector, Value, Write};
use hence_simnet::{Fate, Host, World};
use hence_wire::map::{Map, Node, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::miss::Miss;
use hence_wire::message::read::{Query, Unable, Want};
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Message, Peer, Settings};

pub fn key(name: &str, kind: Kind, id: &str) -> Key {
    Key { family: Family::new("app", name, kind), id: id.into() }
}

/// Starts every node of the map on its host, and returns the registry.
pub fn start_roles(
    world: &mut World,
    map: &Map,
    hosts: &[Host],
    regions: &Regions,
) -> hence_registry::Memory {
    let registry = hence_registry::Memory::new(map.clone());
    let controllers: Vec<Address> = map.with_role(Role::Controller).map(|(_, at)| at).collect();
    for ((&node, entry), &host) in map.nodes.iter().zip(hosts) {
        for (role, &at) in &entry.roles {
            let me = Identity {
                node,
                tenure: 0,
                guest: None,
                joins_again: false,
                pid: node,
                controllers: controllers.clone(),
            };
            match role {
                Role::Controller => {
                    world.start(host, at, hence_control::Controller::new(me, registry.client()))
                }
                Role::Ledger => {
                    let disk = hence_ledger::MemoryDisk::default();
                    world.start(
                        host,
                        at,
                        hence_ledger::LedgerNode::new(me, disk, Default::default()).told_to_found(true),
                    );
                }
                Role::Store => world.start(host, at, hence_store::Store::simulated(me, Default::default())),
                Role::Relay => world.start(host, at, hence_relay::Relay::new(me, node.into())),
                _ => world.start(host, at, CacheServer::new(me, regions.clone())),
            }
        }
    }
    registry
}

/// Real roles at their default settings, but for the executor, which the test plays.
pub struct Cluster {
    pub world: World,
    /// As it was at the start.
    pub map: Map,
    pub registry: hence_registry::Memory,
    pub executor: Address,
    pub server: Peer,
    leader: Peer,
    pub reader: Reader,
    /// The relay that the cache has for its first shard.
    pub relay: Address,
    writes: u64,
}

impl Cluster {
    pub fn found(shards: u8, families: &[(&str, Kind)]) -> Cluster {
        Cluster::with_stores(6, shards, families)
    }

    pub fn with_stores(stores: usize, shards: u8, families: &[(&str, Kind)]) -> Cluster {
        Cluster::with_sizes(stores, 16 << 20, shards, families)
    }

    pub fn with_sizes(stores: usize, cache_bytes: u64, shards: u8, families: &[(&str, Kind)]) -> Cluster {
        let layout = [
            (1, Role::Cache),
            (6.max(3 * usize::from(shards)), Role::Relay),
            (3, Role::Ledger),
            (stores, Role::Store),
            (3, Role::Controller),
        ];
        let (mut world, mut hosts, mut nodes) = (World::new(1), Vec::new(), Vec::new());
        for (role, number) in
            layout.into_iter().flat_map(|(count, role)| (0..count).map(move |it| (role, it)))
        {
            let (name, zone) = (format!("{role:?}{number}"), format!("zone{}", number % 3));
            let host = world.add_host(&name);
            let (roles, dir) = ([(role, host.address(1))].into(), String::new());
            nodes.push(Node { name, zone, dir, roles, ..Node::default() });
            hosts.push(host);
        }
        let settings = Settings { shards, cache_bytes: Some(cache_bytes), ..Settings::default() };
        let (map, regions) = (hence_control::found([7; 32], settings, 1, nodes), Regions::default());
        let region = regions.open("app", || 1).unwrap();
        let registry = start_roles(&mut world, &map, &hosts, &regions);
        world.run_for(Duration::from_secs(3));

        let relay = Rc::new(Cell::new(None));
        let seen = relay.clone();
        world.set_filter(move |envelope| {
            if matches!(envelope.message, Message::Watch(Watch::Subscribe { span, .. }) if span.first.0 == 0)
            {
                seen.set(Some(envelope.to));
            }
            Fate::Deliver
        });
        let (executor, server) =
            (world.add_probe("executor"), Peer::At(map.with_role(Role::Cache).next().unwrap().1));
        world.send(executor, server, Miss::Attach { app: "app".into(), secret: region.secret() });
        world.send(
            executor,
            server,
            Miss::Declare(families.iter().map(|&(it, kind)| (it.into(), kind)).collect(), None),
        );
        world.run_for(Duration::from_secs(1));
        let (map, relay) = (registry.map(), relay.get().expect("the cache has subscribed"));
        let leader = Peer::At(map.leader(0).unwrap());
        Cluster {
            world,
            map,
            registry,
            executor,
            server,
            leader,
            reader: Reader::new(region),
            relay,
            writes: 0,
        }
    }

    /// Returns the time at which the record was saved.
    pub fn write(&mut self, writes: Vec<(Key, Op)>) -> Time {
        let write = |(Key { family, id }, op)| Write { family, op, ids: [id].into() };
        self.submit(writes.into_iter().map(write).collect())
    }

    pub fn submit(&mut self, writes: Vec<Write>) -> Time {
        self.writes += 1;
        let attempt = Arc::new(Attempt::new(
            Claim { key: self.writes.into(), fingerprint: 0, issued: Issued::Unknown },
            View::default(),
            Purpose::commit(writes),
        ));
        self.world.send(self.executor, self.leader, Append::Submit { id: 0, ledger: 0, attempt });
        self.answer(|message| match message {
            Message::Append(Append::Verdict { verdict: Verdict::Saved(saved), .. }) => Some(saved.time()),
            _ => None,
        })
    }

    pub fn begin_read(&mut self, snapshot: Time, wants: &[(&Key, Selector)]) {
        let wants =
            wants.iter().map(|(key, selector)| Want { key: (*key).clone(), selector: selector.clone() });
        let query = Query::new(snapshot, Vec::from_iter(wants));
        self.world.send(self.executor, self.server, Miss::Read { id: 0, query, copies: true });
    }

    /// Reads at the cache's frontier, from the cache if it can.
    pub fn read(&mut self, wants: &[(&Key, Selector)]) -> Result<Vec<Option<Value>>, Unable> {
        self.begin_read(self.reader.frontier(), wants);
        let mut early = Vec::new();
        self.answer(|message| match message {
            Message::Miss(Miss::Filling { mut values, .. }) => {
                early.append(&mut values);
                None
            }
            Message::Miss(Miss::Filled { values, .. }) => {
                Some(values.map(|rest| early.drain(..).chain(rest).collect()))
            }
            _ => None,
        })
    }

    pub fn answer<T>(&mut self, mut pick: impl FnMut(Message) -> Option<T>) -> T {
        for _ in 0..5000 {
            self.world.run_for(Duration::from_millis(1));
            if let Some(answer) = self.world.received(self.executor).into_iter().find_map(|(_, it)| pick(it))
            {
                return answer;
            }
        }
        panic!("no answer in 5 s");
    }
}
