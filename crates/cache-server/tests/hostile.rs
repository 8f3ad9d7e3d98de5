//! An executor may be running code that has escaped the engine. It must get nothing beyond its own app.

use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Region, Regions};
use hence_cache_server::CacheServer;
use hence_causal::Time;
use hence_follow::Identity;
use hence_lattice::{Family, Key, Kind, Selector};
use hence_simnet::World;
use hence_wire::message::miss::Miss;
use hence_wire::message::read::{Query, Unable, Want};
use hence_wire::{Address, Message, Peer};

struct Machine {
    world: World,
    server: Address,
    ours: Arc<Region>,
    theirs: Arc<Region>,
}

impl Machine {
    fn start() -> Machine {
        let (mut world, regions) = (World::new(1), Regions::default());
        let host = world.add_host("serving");
        let [ours, theirs] =
            ["ours", "theirs"].map(|app| regions.open(app, || world.random().bits()).unwrap());
        let identity = Identity {
            node: 1,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 1,
            controllers: vec![host.address(2)],
        };
        world.start(host, host.address(1), CacheServer::new(identity, regions));
        Machine { world, server: host.address(1), ours, theirs }
    }

    /// How many of a new executor's reads are refused, or `None` if the server hangs up on it.
    /// A read that is let through is behind, since there is no relay.
    fn refusals(&mut self, messages: impl IntoIterator<Item = Miss>) -> Option<usize> {
        let executor = self.world.add_probe("executor");
        for message in messages.into_iter().chain([Miss::Await(Time::ZERO)]) {
            self.world.send(executor, Peer::At(self.server), message);
        }
        self.world.run_for(Duration::from_millis(100));
        let (mut refusals, mut is_open) = (0, false);
        for (_, message) in self.world.received(executor) {
            match message {
                Message::Miss(Miss::Filled { values: Err(Unable::NotHere), .. }) => refusals += 1,
                Message::Miss(Miss::Filled { values: Err(Unable::Behind), .. }) => {}
                Message::Miss(Miss::Reached) => is_open = true,
                other => panic!("it was sent {other:?}"),
            }
        }
        is_open.then_some(refusals)
    }
}

fn attach(app: &str, region: &Region) -> Miss {
    Miss::Attach { app: app.into(), secret: region.secret() }
}

fn declare() -> Miss {
    Miss::Declare(vec![("posts".into(), Kind::Register)], None)
}

fn read(app: &str) -> Miss {
    read_of(app, "posts")
}

fn read_of(app: &str, family: &str) -> Miss {
    let key = Key { family: Family::new(app, family, Kind::Register), id: "1".into() };
    Miss::Read { id: 1, query: Query::new(Time(1), [Want { key, selector: Selector::Whole }]), copies: true }
}

#[test]
fn an_executor_is_served_only_the_app_whose_region_it_holds() {
    let mut machine = Machine::start();
    let (ours, theirs) = (machine.ours.clone(), machine.theirs.clone());
    assert_eq!(machine.refusals([attach("theirs", &theirs), declare(), read("theirs")]), Some(0));
    assert_eq!(machine.refusals([attach("ours", &ours), declare(), read("ours")]), Some(0));

    assert_eq!(machine.refusals([read("theirs")]), None);
    assert_eq!(machine.refusals([attach("theirs", &ours), declare(), read("theirs")]), None);
    assert_eq!(machine.refusals([attach("ours", &ours), declare(), read("theirs")]), Some(1));
}

#[test]
fn a_read_that_is_refused_leaves_the_connection_open() {
    let mut machine = Machine::start();
    let attach = attach("ours", &machine.ours);
    assert_eq!(machine.refusals([attach, read("ours"), declare(), read("ours")]), Some(1));
}

#[test]
fn an_app_with_too_many_families_is_refused_only_reads_of_the_excess() {
    let mut machine = Machine::start();
    let attach = attach("ours", &machine.ours);
    let many =
        Miss::Declare((0..1 << 16).map(|name| (name.to_string().into(), Kind::Register)).collect(), None);
    let messages = [attach, declare(), many, declare(), read("ours"), read_of("ours", "65535")];
    assert_eq!(machine.refusals(messages), Some(1));
}
