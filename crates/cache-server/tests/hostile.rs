//! An executor may be running code that has escaped the engine. It must get nothing beyond its own app.

use std::sync::Arc;
use std::time::Duration;

use cache::{Region, Regions};
use causal::Time;
use follow::Identity;
use hence_cache_server::CacheServer;
use lattice::{Family, Key, Kind, Selector};
use wire::message::miss::Miss;
use wire::message::read::Want;
use wire::{Address, Message, Peer};
use world::World;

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
        let identity = Identity { node: 1, pid: 1, controllers: vec![host.address(2)] };
        world.start(host, host.address(1), CacheServer::new(identity, regions));
        Machine { world, server: host.address(1), ours, theirs }
    }

    /// Whether the server is still talking to a new executor after it has sent these.
    fn serves(&mut self, messages: impl IntoIterator<Item = Miss>) -> bool {
        let executor = self.world.add_probe("executor");
        for message in messages.into_iter().chain([Miss::Await(Time::ZERO)]) {
            self.world.send(executor, Peer::At(self.server), message);
        }
        self.world.run_for(Duration::from_millis(100));
        self.world
            .received(executor)
            .iter()
            .any(|(_, message)| matches!(message, Message::Miss(Miss::Reached)))
    }
}

fn attach(app: &str, region: &Region) -> Miss {
    Miss::Attach { app: app.into(), secret: region.secret() }
}

fn declare() -> Miss {
    Miss::Declare(vec![("posts".into(), Kind::Register)])
}

fn read(app: &str) -> Miss {
    let key = Key { family: Family::new(app, "posts", Kind::Register), id: "1".into() };
    Miss::Read {
        id: 1,
        snapshot: Time(1),
        wants: [Want { key, selector: Selector::Whole }].into(),
        copies: true,
    }
}

#[test]
fn an_executor_is_served_only_the_app_whose_region_it_holds() {
    let mut machine = Machine::start();
    let (ours, theirs) = (machine.ours.clone(), machine.theirs.clone());
    assert!(machine.serves([attach("theirs", &theirs), declare(), read("theirs")]));
    assert!(machine.serves([attach("ours", &ours), declare(), read("ours")]));

    assert!(!machine.serves([read("theirs")]));
    assert!(!machine.serves([attach("theirs", &ours), declare(), read("theirs")]));
    assert!(!machine.serves([attach("ours", &ours), declare(), read("theirs")]));
}
