//! A command that changes which calls are served is done only once no gateway has a lease under the map before it.

use std::collections::BTreeMap;

use hence_wire::map::{AppKey, Map};
use hence_wire::message::admin::Edit;
use hence_wire::message::control::{Control, Grant, Renewal};
use hence_wire::message::invoke::Bundle;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::cluster::{Cluster, deploy, ms};

/// A gateway that is not among the nodes, as if removed or replaced. It renews its leases, and is sent no map.
struct Unlisted {
    map: Map,
    controllers: Vec<Peer>,
    leases: BTreeMap<Peer, Moment>,
    next_renewal: Moment,
}

impl Machine for Unlisted {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Control(Control::Grant(Grant { asked, map_version, .. })) = message {
            let until = self.leases.entry(from).or_default();
            if io.now() < *until || map_version <= self.map.version {
                *until = asked + self.map.settings.lease;
            }
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.next_renewal {
            self.next_renewal = io.now() + ms(100);
            let (council, map) = (self.map.council(), self.map.edition());
            let renewal = Renewal { council, map, asked: io.now(), ..Renewal::default() };
            self.controllers.iter().for_each(|&to| io.send(to, Control::Renew(renewal).into()));
        }
        self.next_renewal
    }
}

#[test]
fn a_revocation_outlasts_the_lease_of_a_gateway_that_lacks_it() {
    outlasts_the_lease_of_a_gateway_that_lacks_it(&Edit::PauseJobs { app: "app".into(), paused: true });
}

/// That gateway would give them a final 401 or 404, or serve a path that the deploy has closed.
#[test]
fn a_new_key_or_deploy_outlasts_the_lease_of_a_gateway_that_lacks_it() {
    let key = AppKey { label: "new".into(), hash: [1; 32], made: Default::default() };
    outlasts_the_lease_of_a_gateway_that_lacks_it(&Edit::AddKey { app: "app".into(), key });
    outlasts_the_lease_of_a_gateway_that_lacks_it(&deploy("other code", Default::default()));
    let from = hence_control::code_id(&Bundle::of("code"));
    outlasts_the_lease_of_a_gateway_that_lacks_it(&Edit::Rollback {
        app: "app".into(),
        from,
        allow_loss: Vec::new(),
    });
}

fn outlasts_the_lease_of_a_gateway_that_lacks_it(edit: &Edit) {
    for reached in [&[][..], &[1, 2], &[0, 1, 2]] {
        let mut cluster = Cluster::start();
        for code in ["earlier code", "code"] {
            cluster.edit(0, deploy(code, Default::default())).unwrap();
        }
        let (host, all) =
            (cluster.world.add_host("unlisted"), [0, 1, 2].map(|it| Peer::At(cluster.controller(it))));
        let (map, leases) = (cluster.registry.map(), BTreeMap::new());
        cluster.world.start(
            host,
            host.address(1),
            Unlisted { map, controllers: all.into(), leases, next_renewal: Moment(0) },
        );
        cluster.world.run_for(ms(500));
        let has_a_lease = |it: &mut Unlisted, io: &mut dyn Io| {
            it.leases.values().filter(|&&until| io.now() < until).count() >= 2
        };
        assert_eq!(cluster.world.drive(host.address(1), has_a_lease), Some(true));

        cluster.world.drive(host.address(1), |it: &mut Unlisted, _| {
            it.controllers = reached.iter().map(|&index| all[index]).collect()
        });
        cluster.edit(0, edit.clone()).unwrap();
        for _ in 0..30 {
            assert_eq!(
                cluster.world.drive(host.address(1), has_a_lease),
                Some(false),
                "it reaches {reached:?}"
            );
            cluster.world.run_for(ms(100));
        }
    }
}
