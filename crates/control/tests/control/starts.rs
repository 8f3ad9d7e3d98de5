//! The map's list of cold starts.

use hence_control::Controller;
use hence_registry::{Memory, Registry, Request, Response};
use hence_wire::ballot::Ballot;
use hence_wire::map::{Epoch, Map};
use hence_wire::message::admin::{Command, Reply};
use hence_wire::message::control::{Amendment, Control};
use hence_wire::{Moment, Peer};

use crate::cluster::{Cluster, deploy, ms};
use crate::machines::Machines;

#[test]
fn rule_502_a_ledger_goes_on_from_its_disks_only_once_no_gateway_can_lack_the_start() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::start();
        let before = cluster.registry.map();
        cluster.world.kill(cluster.world.host_of(cluster.ledger));
        if is_cut_off {
            cluster.world.isolate(&[cluster.world.host_of(cluster.gateways[0])]);
        }
        cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
        (0..3).for_each(|index| cluster.start_controller(index));

        let (restarted, epoch) = (cluster.world.now(), Epoch { number: 2, ..before.ledgers[0].clone() });
        let proposal = Control::Propose(Amendment::NextEpoch { ledger: 0, epoch, is_cold: true });
        while cluster.registry.map().ledgers[0].number == 1 {
            assert!(cluster.world.now() < restarted + ms(10_000), "the ledger never goes on");
            cluster.world.send(cluster.client, Peer::At(cluster.controller(0)), proposal.clone());
            cluster.world.run_for(ms(20));
        }
        let (took, starts) = (cluster.world.now() - restarted, cluster.registry.map().starts.clone());
        assert_eq!(took > before.settings.lease, is_cut_off, "{took:?}");
        assert!(starts.latest() != before.starts.latest() && !starts.lacks_end(0));
    }
}

/// A registry that refuses every swap until something is collected, as etcd does while its alarm stands.
struct Alarmed {
    registry: Box<dyn Registry>,
    is_cleared: bool,
    refusal: Option<Response>,
}

impl Registry for Alarmed {
    fn submit(&mut self, request: Request, now: Moment) {
        self.is_cleared |= matches!(request, Request::Collect(_));
        match request {
            Request::Swap { map, .. } if !self.is_cleared => {
                self.refusal = Some(Response::Swap(map, Err(std::io::ErrorKind::StorageFull.into())))
            }
            request => self.registry.submit(request, now),
        }
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        self.refusal.take().or_else(|| self.registry.next(now))
    }

    fn due(&self) -> Moment {
        self.registry.due()
    }
}

#[test]
fn a_cold_start_makes_room_in_the_registry() {
    let mut cluster = Cluster::start();
    cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
    for (index, node) in (0..3).zip(1..) {
        let registry = Alarmed { registry: cluster.registry.client(), is_cleared: false, refusal: None };
        let controller = Controller::new(cluster.identity(node), Box::new(registry));
        cluster.world.start(cluster.controllers[index], cluster.controller(index), controller);
    }
    cluster.world.run_for(ms(8000));
    assert_eq!(cluster.granting(cluster.registry.map().council(), &cluster.controllers.clone()), 3);
}

/// What another cold start would have made of the map `before`, in the era of the `chosen` one and in more rounds.
fn forgotten_start(mut before: Map, chosen: &Map) -> Map {
    before.ballot = Ballot { round: chosen.ballot.round + 10, ..chosen.ballot };
    before.version = chosen.version + 10;
    before.starts.push(chosen.starts.latest() + 1);
    before
}

/// Two cold starts had one era. Only the registry had the first one's map, and it was restored to before that, and then to after.
#[test]
fn rule_1070_the_map_of_a_forgotten_cold_start_is_overwritten() {
    let mut cluster = Cluster::start();
    let before = cluster.registry.map();
    cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
    (0..3).for_each(|index| cluster.start_controller(index));
    cluster.world.run_for(ms(1000));
    cluster.edit(0, deploy("one", Default::default())).unwrap();
    let chosen = cluster.registry.map();
    let forgotten = forgotten_start(before, &chosen);

    cluster.registry.restore(&Memory::new(forgotten.clone()));
    cluster.world.run_for(ms(2000));
    let stored = cluster.registry.map();
    assert!(stored.rank() > forgotten.rank());
    assert_eq!((&stored.starts, &stored.apps), (&chosen.starts, &chosen.apps));
    assert_eq!(cluster.gateway(0).uplink.map().unwrap().starts, chosen.starts);
}

/// The same, with a third cold start after the second restore. So many controllers' disks have missed the second start.
fn restart_on_a_forgotten_start(missed: usize) {
    let mut machines = Machines::start(3, 3, 1);
    let (before, old_copy) = (machines.registry.map(), machines.all[0].controllers_copy.snapshot());
    machines.checks_history = true;
    machines.stop(0..3);
    machines.boot(0..3);
    let forgotten = forgotten_start(before, &machines.registry.map());

    machines.stop(0..3);
    machines.registry.restore(&Memory::new(forgotten));
    machines.all[..missed].iter().for_each(|it| it.controllers_copy.restore(&old_copy));
    machines.boot([0]);
    machines.boot(1..3);
    let Ok(Reply::Status(status)) = machines.command(0, Command::Status) else { panic!("it has no status") };
    assert!(machines.grant(0).is_some(), "{:?}", status.roles);
}

#[test]
fn controllers_whose_disks_have_the_chosen_start_go_on_past_a_forgotten_one() {
    restart_on_a_forgotten_start(0);
}

#[test]
#[should_panic(expected = "the cluster has gone back in time")]
fn known_issue_a_forgotten_cold_start_stops_the_cluster_if_a_controllers_disk_missed_the_next() {
    restart_on_a_forgotten_start(1);
}
