//! The faults, and what is promised during and after each.

use anyhow::Result;
use rustix::process::Signal;

use super::cluster::Role::*;
use super::harms::*;
use super::{Nemesis, disks};
use crate::history::{Micros, SECOND};

/// The promised limits for replicas to agree, and for wiped nodes to be whole.
pub const HEALED: Micros = 10 * SECOND;
pub const REFILLED: Micros = 30 * SECOND;

pub struct Kind {
    pub name: &'static str,
    pub inflict: fn(&mut Nemesis) -> Result<()>,
    pub service_goes_on: bool,
    pub whole_within: Micros,
    pub needs_namespaces: bool,
    pub in_short_form: bool,
}

const fn fault(name: &'static str, inflict: fn(&mut Nemesis) -> Result<()>) -> Kind {
    Kind {
        name,
        inflict,
        service_goes_on: true,
        whole_within: HEALED,
        needs_namespaces: false,
        in_short_form: false,
    }
}

impl Kind {
    const fn may_stop_service(self) -> Kind {
        Kind { service_goes_on: false, ..self }
    }

    const fn loses_disks(self) -> Kind {
        Kind { whole_within: REFILLED, ..self }
    }

    const fn needs_namespaces(self) -> Kind {
        Kind { needs_namespaces: true, ..self }
    }

    const fn short(self) -> Kind {
        Kind { in_short_form: true, ..self }
    }
}

pub const KINDS: &[Kind] = &[
    fault("kill executors", kill_executors).short(),
    fault("freeze executors", freeze_executors),
    fault("kill a storage node", |nemesis| kill(nemesis, 1, Storage)),
    fault("kill two storage nodes", |nemesis| kill(nemesis, 2, Storage)),
    fault("freeze a storage node", |nemesis| freeze(nemesis, 1, Storage)),
    fault("freeze two storage nodes", |nemesis| freeze(nemesis, 2, Storage)).short(),
    fault("stutter two storage nodes", stutter),
    fault("restart storage nodes in turn", restart_in_turn),
    fault("kill a gateway", |nemesis| kill(nemesis, 1, Gateway)),
    fault("freeze a gateway", |nemesis| freeze(nemesis, 1, Gateway)),
    fault("kill an executors' machine", |nemesis| kill(nemesis, 1, Executor)),
    fault("kill two controllers", |nemesis| kill(nemesis, 2, Controller)),
    fault("freeze two controllers", |nemesis| freeze(nemesis, 2, Controller)),
    fault("kill all controllers", |nemesis| kill(nemesis, 5, Controller)).may_stop_service(),
    fault("kill all of etcd", |nemesis| kill(nemesis, 5, Etcd)),
    fault("freeze all of etcd", |nemesis| freeze(nemesis, 5, Etcd)),
    fault("freeze etcd as a node returns", freeze_etcd_during_repair),
    fault("kill storage while etcd is down", kill_storage_without_etcd).may_stop_service(),
    fault("kill a zone", |nemesis| signal_zone(nemesis, Signal::KILL)).short(),
    fault("freeze a zone", |nemesis| signal_zone(nemesis, Signal::STOP)),
    fault("kill everything", kill_everything).may_stop_service().short(),
    fault("kill everything, one disk old", kill_everything_with_old_disk).may_stop_service().loses_disks(),
    fault("wipe two disks", wipe_disks).loses_disks().short(),
    fault("corrupt two disks", |nemesis| harm_disks(nemesis, disks::corrupt)).loses_disks(),
    fault("tear two disks", |nemesis| harm_disks(nemesis, disks::tear)).loses_disks(),
    fault("restore two old disks", restore_old_disks).loses_disks().short(),
    fault("lose two machines for good", lose_two_machines).loses_disks(),
    fault("cut off a storage machine", |nemesis| cut_off(nemesis, Storage, 100, 100)).needs_namespaces(),
    fault("cut off a gateway's machine", |nemesis| cut_off(nemesis, Gateway, 100, 100)).needs_namespaces(),
    fault("cut off a zone", cut_off_zone).needs_namespaces().short(),
    fault("mute a storage machine", |nemesis| cut_off(nemesis, Storage, 100, 0))
        .needs_namespaces()
        .may_stop_service(),
    fault("deafen a storage machine", |nemesis| cut_off(nemesis, Storage, 0, 100))
        .needs_namespaces()
        .may_stop_service(),
    fault("lose 20% of a machine's packets", |nemesis| cut_off(nemesis, Storage, 20, 20))
        .needs_namespaces()
        .may_stop_service(),
    fault("cut random links one way", cut_random_links).needs_namespaces().may_stop_service().short(),
    fault("flap a zone", flap_zone).needs_namespaces().may_stop_service(),
    fault("scale executors up and down", scale_executors).short(),
    fault("scale executors to zero", scale_to_zero).may_stop_service(),
    fault("deploy", deploy),
    fault("add and drain storage", |nemesis| move_storage(nemesis, |_| Ok(()))).loses_disks(),
    fault("wipe two disks as storage grows", |nemesis| move_storage(nemesis, wipe_disks)).loses_disks(),
    fault("fill a disk", fill_disk).needs_namespaces().loses_disks(),
    fault("freeze a zone for long", |nemesis| {
        for_long(nemesis, |nemesis| signal_zone(nemesis, Signal::STOP))
    }),
    fault("cut off a zone for long", |nemesis| for_long(nemesis, cut_off_zone)).needs_namespaces(),
    fault("kill storage without etcd for long", |nemesis| for_long(nemesis, kill_storage_without_etcd))
        .may_stop_service(),
    fault("mayhem", mayhem).needs_namespaces().may_stop_service(),
];
