//! Guarded calls after a deploy, while a harmless fault lasts.

use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::invoke::Bundle;

use super::rig::{Rig, SECOND};
use super::simulate;

const APP: &str = "import { mutation } from 'hence';
    export const claim = mutation({ guard: { name: 'handle', value: () => 1 } }, () => {});";

#[test]
fn guarded_calls_go_on_after_a_deploy_though_one_controller_does_not_hear_a_ledgers_node() {
    simulate(|round_trip| {
        let mut rig = Rig::cold(round_trip);
        let first = |role| rig.cluster.nodes[rig.cluster.nodes_with(role)[0]].roles[&role];
        let (controller, ledger) = (first(Role::Controller), first(Role::Ledger));
        rig.cluster.world.set_filter(move |it| {
            if (it.from, it.to) == (ledger, controller) { Fate::Hold } else { Fate::Deliver }
        });
        rig.offer(&[], SECOND / 4);
        rig.cluster.install(Bundle::of(APP));
        rig.offer(&[], 2 * SECOND);
        let call = rig.arrive("claim", 0);
        let wait = rig.offer(&[], 2 * SECOND);
        assert!(rig.has_ended(call), "it waits for the link");
        rig.all(&wait).assert_all_answered();
    });
}
