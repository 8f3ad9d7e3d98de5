//! Machines that each have a controller and a real ledger node, with disks that can be imaged, and a registry that can split.

use std::sync::{Arc, Mutex};

use hence_causal::{Time, View};
use hence_control::{Controller, HistoryCheck, MapCopy, MapKeeper};
use hence_follow::Identity;
use hence_ledger::{LedgerNode, MemoryDisk, Tuning};
use hence_registry::{Backend, Memory, Registry, Request, Response};
use hence_simnet::{Fate, Host, World};
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::{Admin, Command, Declined, Edit, Reply};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::control::{Control, Renewal};
use hence_wire::{Address, Message, Moment, Peer, Settings};

use crate::cluster::{CONTROLLER, deploy, exchange, ms, node};

const LEDGER: u16 = 3;

/// What one machine reaches of the registry. After a split, different machines reach different ones.
#[derive(Clone, Default)]
pub struct Link(Arc<Mutex<Vec<Box<dyn Registry>>>>);

impl Link {
    pub fn lead_to(&self, registry: &Memory) {
        self.0.lock().unwrap().push(registry.client());
    }
}

impl Registry for Link {
    fn submit(&mut self, request: Request, now: Moment) {
        self.0.lock().unwrap().last_mut().unwrap().submit(request, now);
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        self.0.lock().unwrap().iter_mut().find_map(|client| client.next(now))
    }

    fn due(&self) -> Moment {
        self.0.lock().unwrap().iter().map(|client| client.due()).min().unwrap()
    }
}

pub struct Computer {
    pub host: Host,
    pub controllers_copy: Memory,
    pub storage_copy: Memory,
    ledger: MemoryDisk,
    registry: Memory,
    link: Link,
}

#[derive(Clone)]
pub struct Image(Memory, Memory, hence_ledger::Image);

/// Machine `n` is node `n + 1`, and is named `mn`. The first few have controllers.
pub struct Machines {
    pub world: World,
    pub registry: Memory,
    pub all: Vec<Computer>,
    pub controllers: usize,
    /// What controllers that start from now on are told of the copies that all began with.
    pub all_had_copies: bool,
    /// Whether ledger nodes that start from now on stop the cluster if they know of a lost history.
    pub checks_history: bool,
    client: Address,
}

impl Machines {
    /// Returns once the code "first" is deployed, and the ledger takes writes.
    pub fn start(count: usize, controllers: usize, seed: u64) -> Machines {
        let mut world = World::new(seed);
        let hosts = Vec::from_iter((0..count).map(|index| world.add_host(format!("m{index}"))));
        let nodes = hosts.iter().enumerate().map(|(index, host)| {
            let mut roles = vec![(Role::Ledger, host.address(LEDGER))];
            roles.extend((index < controllers).then(|| (Role::Controller, host.address(CONTROLLER))));
            hence_wire::map::Node { zone: format!("z{index}"), ..node(world.name(*host), &roles) }
        });
        let registry = Memory::new(hence_control::found([0; 32], Settings::default(), 1, nodes.collect()));
        let computer = |host| Computer {
            host,
            controllers_copy: Memory::default(),
            storage_copy: Memory::default(),
            ledger: MemoryDisk::default(),
            registry: registry.clone(),
            link: Link::default(),
        };
        let (all, client) = (hosts.into_iter().map(computer).collect(), world.add_probe("client"));
        let mut machines = Machines {
            world,
            registry,
            all,
            controllers,
            all_had_copies: false,
            checks_history: false,
            client,
        };
        machines.boot(0..count);
        machines.deploy(0, "first").unwrap();
        assert!(matches!(machines.write(0, 0), Some(Verdict::Saved(_))));
        machines
    }

    /// Starts some machines, and gives them time to do all that they can.
    pub fn boot(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|index| self.boot_with(index, MapCopy::in_memory));
        self.world.run_for(ms(8000));
    }

    /// `open` is for its controller's copy of the map.
    pub fn boot_with(&mut self, index: usize, open: fn(&Memory) -> MapCopy) {
        let (node, controllers) = (index as NodeId + 1, (0..self.controllers).map(|it| self.controller(it)));
        let identity = Identity {
            node,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: node,
            controllers: controllers.collect(),
        };
        let it = &mut self.all[index];
        it.ledger.crash(0);
        let ledger =
            LedgerNode::new(identity.clone(), it.ledger.clone(), Tuning::default()).told_to_found(true);
        let keeper = MapKeeper::new(ledger, node, MapCopy::in_memory(&it.storage_copy));
        if self.checks_history {
            let saved = Some(Arc::new(it.storage_copy.map()));
            self.world.start(it.host, it.host.address(LEDGER), HistoryCheck::new(keeper, node, saved));
        } else {
            self.world.start(it.host, it.host.address(LEDGER), keeper);
        }
        if index < self.controllers {
            it.link = Link::default();
            it.link.lead_to(&it.registry);
            let controller = Controller::new(identity, Box::new(it.link.clone()));
            self.world.start(
                it.host,
                it.host.address(CONTROLLER),
                controller.keeping(open(&it.controllers_copy)).expecting_copies(self.all_had_copies),
            );
        }
    }

    /// Gives the next machine a controller, by way of another's.
    pub fn add_controller(&mut self, through: usize) {
        let index = self.controllers;
        let mut node = self.registry.map().nodes[&(index as NodeId + 1)].clone();
        node.roles.insert(Role::Controller, self.controller(index));
        self.edit(through, Edit::Join(node)).unwrap();
        self.controllers += 1;
        self.stop([index]);
        self.boot([index]);
    }

    pub fn stop(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|index| self.world.kill(self.all[index].host));
    }

    pub fn image(&self, index: usize) -> Image {
        let it = &self.all[index];
        Image(it.controllers_copy.snapshot(), it.storage_copy.snapshot(), it.ledger.image())
    }

    pub fn go_back(&mut self, index: usize, Image(controllers_copy, storage_copy, ledger): Image) {
        self.all[index].controllers_copy.restore(&controllers_copy);
        self.all[index].storage_copy.restore(&storage_copy);
        self.all[index].ledger.restore(ledger);
    }

    /// Cuts these machines off from the others, in place of any earlier cut. What is sent across is lost for good.
    pub fn cut_off(&mut self, side: &[usize]) {
        let ips = |machines: &[usize]| Vec::from_iter(machines.iter().map(|&it| self.controller(it).ip()));
        let sides = [ips(side), ips(&self.others(side))];
        self.world.set_filter(move |sent| {
            let crosses =
                sides.iter().all(|side| side.contains(&sent.from.ip()) || side.contains(&sent.to.ip()));
            if crosses { Fate::Break } else { Fate::Deliver }
        });
    }

    pub fn others(&self, these: &[usize]) -> Vec<usize> {
        (0..self.all.len()).filter(|it| !these.contains(it)).collect()
    }

    /// From now on these machines reach this registry.
    pub fn connect(&mut self, side: &[usize], registry: &Memory) {
        for &index in side {
            self.all[index].registry = registry.clone();
            self.all[index].link.lead_to(registry);
        }
    }

    pub fn controller(&self, index: usize) -> Address {
        self.all[index].host.address(CONTROLLER)
    }

    /// The map that a machine's controller goes by.
    pub fn map(&self, index: usize) -> Option<Arc<Map>> {
        self.world.inspect::<Controller>(self.controller(index)).unwrap().map().cloned()
    }

    /// Whom a machine's controller waits for, unless it is admitted.
    pub fn waits_for(&self, index: usize) -> Option<String> {
        Some(self.world.inspect::<Controller>(self.controller(index)).unwrap().waits_for()?.join(" "))
    }

    /// The machines of the ledger's members, the leader first.
    pub fn members(&self) -> Vec<usize> {
        self.registry.map().ledgers[0].members.iter().map(|member| member.node as usize - 1).collect()
    }

    fn ask(&mut self, to: Address, message: impl Into<Message>, millis: u64) -> Option<Message> {
        self.world.hang_up(self.client, Peer::At(to));
        // A late answer to an earlier question must not pass for this one's.
        self.world.received(self.client);
        exchange(&mut self.world, self.client, to, message, ms(millis))
    }

    pub fn command(&mut self, index: usize, command: Command) -> Result<Reply, Declined> {
        match self.ask(self.controller(index), Admin::Ask { id: 0, command: Box::new(command) }, 10_000) {
            Some(Message::Admin(Admin::Answer { reply, .. })) => reply,
            other => panic!("not an answer: {other:?}"),
        }
    }

    pub fn edit(&mut self, index: usize, edit: Edit) -> Result<(), Declined> {
        self.command(index, Command::Edit(edit)).map(drop)
    }

    pub fn deploy(&mut self, index: usize, code: &str) -> Result<(), Declined> {
        self.edit(index, deploy(code, Default::default()))
    }

    pub fn release(&mut self, index: usize, without: &str) {
        self.command(index, Command::Release { without: without.split(' ').map(Into::into).collect() })
            .unwrap();
        self.world.run_for(ms(8000));
    }

    /// The term in which a machine's controller grants a lease, if it does.
    pub fn grant(&mut self, index: usize) -> Option<u64> {
        let (council, map) = self.map(index).map(|map| (map.council(), map.edition()))?;
        let renew =
            Control::Renew(Renewal { holder: 1, council, floor: Time::MAX, map, ..Renewal::default() });
        match self.ask(self.controller(index), renew, 20)? {
            Message::Control(Control::Grant(grant)) => Some(grant.term),
            other => panic!("not a grant: {other:?}"),
        }
    }

    /// Sends a request with this key to the leader in a machine's map.
    pub fn write(&mut self, index: usize, key: u128) -> Option<Verdict> {
        let attempt = Arc::new(Attempt::new(
            Claim { key, fingerprint: 0, issued: Issued::Unknown },
            View::at(Time::ZERO),
            Purpose::commit(Vec::new()),
        ));
        match self.ask(self.map(index)?.leader(0)?, Append::Submit { id: 0, ledger: 0, attempt }, 2000)? {
            Message::Append(Append::Verdict { verdict, .. }) => Some(verdict),
            other => panic!("not a verdict: {other:?}"),
        }
    }

    /// Checks that the registry and the controllers of these machines have this map's apps, with all their code.
    #[track_caller]
    pub fn expect_apps_of(&mut self, expected: &Map, machines: impl IntoIterator<Item = usize>) {
        assert_eq!(self.registry.map().apps, expected.apps);
        assert!(
            self.registry.snapshot().stored_code().unwrap().is_superset(&expected.named_code()),
            "code is missing"
        );
        for index in machines {
            assert_eq!(self.map(index).expect("it serves no map").apps, expected.apps);
        }
    }
}
