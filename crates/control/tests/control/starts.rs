//! The map's list of cold starts.

use hence_wire::Peer;
use hence_wire::map::Epoch;
use hence_wire::message::control::{Amendment, Control};

use crate::cluster::{Cluster, ms};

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
