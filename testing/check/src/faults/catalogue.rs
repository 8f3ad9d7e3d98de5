//! The faults, and what is promised during and after each.

use anyhow::Result;
use rustix::process::Signal;

use super::aimed::*;
use super::caches::*;
use super::cluster::{MACHINES, Role::*};
use super::floods::{flood_stores, load_ledgers};
use super::gateways::*;
use super::growth::add_ledgers;
use super::harms::*;
use super::images::*;
use super::imports::*;
use super::lopsided::*;
use super::losses::*;
use super::machines::*;
use super::membership::*;
use super::operations::{export_and_delete, upgrade};
use super::registry::*;
use super::restores::*;
use super::slowness::{stall_every_disk, throttle};
use super::users::*;
use super::{Nemesis, disks};
use crate::history::{Bound, Micros, SECOND, Service};

/// The promised limits for replicas to agree, and for wiped nodes to be whole.
pub const HEALED: Micros = 10 * SECOND;
pub const REFILLED: Micros = 30 * SECOND;

pub struct Kind {
    pub name: &'static str,
    pub inflict: fn(&mut Nemesis) -> Result<()>,
    pub service: Service,
    pub bound: Option<Bound>,
    pub whole_within: Micros,
    pub needs_namespaces: bool,
    /// It outlasts a receipt's life, so it is left out unless that is short.
    pub outlasts_receipts: bool,
    pub in_short_form: bool,
    /// It has a stream send everything again, which would hide what earlier faults had made it miss.
    pub goes_first: bool,
}

pub(super) const fn fault(name: &'static str, inflict: fn(&mut Nemesis) -> Result<()>) -> Kind {
    Kind {
        name,
        inflict,
        service: Service::All,
        bound: None,
        whole_within: HEALED,
        needs_namespaces: false,
        outlasts_receipts: false,
        in_short_form: false,
        goes_first: false,
    }
}

impl Kind {
    const fn may_stop_service(self) -> Kind {
        Kind { service: Service::Nothing, ..self }
    }

    const fn may_stop_writes(self) -> Kind {
        Kind { service: Service::Reads, ..self }
    }

    const fn timed_as(self, bound: Bound) -> Kind {
        Kind { bound: Some(bound), ..self }
    }

    const fn loses_disks(self) -> Kind {
        Kind { whole_within: REFILLED, ..self }
    }

    const fn needs_namespaces(self) -> Kind {
        Kind { needs_namespaces: true, ..self }
    }

    const fn outlasts_receipts(self) -> Kind {
        Kind { outlasts_receipts: true, ..self }
    }

    const fn first(self) -> Kind {
        Kind { goes_first: true, ..self }
    }

    const fn short(self) -> Kind {
        Kind { in_short_form: true, ..self }
    }
}

pub const KINDS: &[Kind] = &[
    fault("kill executors", kill_executors).timed_as(Bound::ExecutorKilled).short(),
    fault("freeze executors", freeze_executors).timed_as(Bound::ExecutorFrozen),
    fault("kill a storage node", |nemesis| kill(nemesis, 1, Storage)),
    fault("kill two storage nodes", |nemesis| kill(nemesis, 2, Storage)),
    fault("freeze a storage node", |nemesis| freeze(nemesis, 1, Storage)),
    fault("freeze two storage nodes", |nemesis| freeze(nemesis, 2, Storage)).short(),
    fault("stutter two storage nodes", |nemesis| stutter(nemesis, Storage)),
    fault("restart storage nodes in turn", restart_in_turn),
    fault("kill a gateway", |nemesis| kill(nemesis, 1, Gateway)),
    fault("freeze a gateway", |nemesis| freeze(nemesis, 1, Gateway)),
    fault("kill an executors' machine", |nemesis| kill(nemesis, 1, Executor)),
    fault("kill two caches", |nemesis| kill(nemesis, 2, Executor)),
    fault("freeze two caches", |nemesis| freeze(nemesis, 2, Executor)),
    fault("stutter two caches", |nemesis| stutter(nemesis, Executor)),
    fault("kill two controllers", |nemesis| kill(nemesis, 2, Controller)),
    fault("freeze two controllers", |nemesis| freeze(nemesis, 2, Controller)),
    fault("kill all controllers", |nemesis| kill(nemesis, 5, Controller)).may_stop_service(),
    fault("kill all of etcd", |nemesis| kill(nemesis, 5, Etcd)),
    fault("freeze all of etcd", |nemesis| freeze(nemesis, 5, Etcd)),
    fault("freeze etcd as a node returns", freeze_etcd_during_repair),
    fault("kill storage while etcd is down", kill_storage_without_etcd).may_stop_writes(),
    fault("kill a zone", |nemesis| signal_zone(nemesis, Signal::KILL)).short(),
    fault("freeze a zone", |nemesis| signal_zone(nemesis, Signal::STOP)),
    fault("kill everything", kill_everything).may_stop_service().short(),
    fault("add ledgers, and kill a leader", |nemesis| add_ledgers(nemesis, |it| on_leader(it, kill_node))),
    fault("add ledgers, and freeze etcd", |nemesis| add_ledgers(nemesis, |it| freeze(it, 5, Etcd))),
    fault("add ledgers, and kill everything", |nemesis| add_ledgers(nemesis, kill_everything))
        .may_stop_service(),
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
        .may_stop_writes(),
    fault("mayhem", mayhem).needs_namespaces().may_stop_service(),
    fault("deploy and roll back", deploy_and_roll_back),
    fault("rotate users' keys, gateways frozen", rotate_behind_frozen_gateways),
    fault("rotate users' keys, gateways cut off", |nemesis| strand_gateway(nemesis, rotate_users_keys))
        .needs_namespaces(),
    fault("rotate users' keys, and restore etcd", |nemesis| restore_old_registry(nemesis, rotate_users_keys))
        .may_stop_service()
        .loses_disks(),
    fault("restart gateways without etcd", restart_gateways_without_etcd),
    fault("restore etcd from an old copy", |nemesis| restore_old_registry(nemesis, |_| Ok(())))
        .may_stop_service()
        .loses_disks(),
    fault("lose a zone for good", lose_zone).loses_disks(),
    fault("kill a ledger's leader", |nemesis| on_leader(nemesis, kill_node)).timed_as(Bound::MemberFailed),
    fault("kill a ledger's backup", |nemesis| on_backup(nemesis, kill_node)).timed_as(Bound::MemberFailed),
    fault("freeze a ledger's leader", |nemesis| on_leader(nemesis, freeze_node))
        .timed_as(Bound::MemberFailed),
    fault("freeze a ledger's backup", |nemesis| on_backup(nemesis, freeze_node))
        .timed_as(Bound::MemberFailed),
    fault("slow a ledger's leader's disk", |nemesis| on_leader(nemesis, slow_disk))
        .timed_as(Bound::MemberFailed),
    fault("hang a ledger's backup's disk", |nemesis| on_backup(nemesis, hang_disk))
        .timed_as(Bound::MemberFailed),
    fault("throttle a ledger's leader", |nemesis| on_leader(nemesis, throttle)),
    fault("throttle a ledger's backup", |nemesis| on_backup(nemesis, throttle)),
    fault("stall every disk", stall_every_disk).may_stop_service(),
    fault("fail a member's disk", fail_disk),
    fault("fill a member's disk", refuse_syncs),
    fault("hang all disks but two", hang_all_disks_but_two).may_stop_service().short(),
    fault("hang all disks but a zone's", |nemesis| move_storage(nemesis, hang_all_disks_but_a_zones))
        .may_stop_service()
        .loses_disks(),
    fault("lose power in a zone", lose_power_in_zone),
    fault("lose power everywhere", |nemesis| lose_power(nemesis, &Vec::from_iter(0..MACHINES)))
        .may_stop_service()
        .short(),
    fault("jump wall clocks", jump_clocks),
    fault("strand a leader", strand_leader).needs_namespaces().may_stop_service(),
    fault("strand an idle leader", strand_idle_leader).needs_namespaces(),
    fault("wake a deposed leader", |nemesis| wake_deposed_leader(nemesis, HeldUp::None)).may_stop_writes(),
    fault("wake a deposed leader, half deaf", |nemesis| wake_deposed_leader(nemesis, HeldUp::Incoming))
        .needs_namespaces()
        .may_stop_service(),
    fault("wake a deposed leader, half mute", |nemesis| wake_deposed_leader(nemesis, HeldUp::Outgoing))
        .needs_namespaces()
        .may_stop_service(),
    fault("replace every member at once", replace_every_member).may_stop_service(),
    fault("wipe members behind a newcomer", wipe_members_behind_newcomer)
        .needs_namespaces()
        .may_stop_service()
        .loses_disks(),
    fault("outvote a member with old disks", outvote_with_old_disks).may_stop_service().loses_disks(),
    fault("strand gateways under barriers", |nemesis| strand_gateway(nemesis, |_| Ok(()))).needs_namespaces(),
    fault("strand gateways, reset controllers", |nemesis| strand_gateway(nemesis, restart_controllers))
        .needs_namespaces()
        .may_stop_service(),
    fault("part gateways under barriers", part_gateways).needs_namespaces().may_stop_service(),
    fault("stall gateways that carry heartbeats", stall_carriers),
    fault("patch the map behind frozen nodes", patch_behind_frozen_nodes),
    fault("outlast requests' time limit", outlast_requests).may_stop_service(),
    fault("kill a serving machine", |nemesis| signal_serving_machines(nemesis, 1, Signal::KILL)),
    fault("kill two serving machines", |nemesis| signal_serving_machines(nemesis, 2, Signal::KILL)),
    fault("freeze two serving machines", |nemesis| signal_serving_machines(nemesis, 2, Signal::STOP)),
    fault("freeze caches but not executors", freeze_caches_alone),
    fault("freeze gateways with answers due", freeze_gateways_with_answers_due),
    fault("stutter executors", stutter_executors),
    fault("jump all wall clocks", jump_all_clocks),
    fault("flip a bit in three running stores", |nemesis| damage_stores(nemesis, disks::flip_one_bit, false))
        .loses_disks(),
    fault("flip a bit in three stores, restart", |nemesis| damage_stores(nemesis, disks::flip_one_bit, true))
        .may_stop_service()
        .loses_disks(),
    fault("zero a sector in three stores", |nemesis| damage_stores(nemesis, disks::zero_one_sector, true))
        .may_stop_service()
        .loses_disks(),
    fault("fail all stores' reads", |nemesis| fail_reads(nemesis, 100)).may_stop_service(),
    fault("fail 20% of stores' reads", |nemesis| fail_reads(nemesis, 20)).may_stop_service(),
    fault("fail all stores' reads, restart", fail_reads_and_restart).may_stop_service(),
    fault("fail all stores' reads, recover", fail_reads_and_recover).may_stop_service(),
    fault("kill relays under large caches", kill_relays_under_large_caches),
    fault("jump all wall clocks, clients' too", jump_clients_clocks_too),
    fault("fill all disks", fill_all_disks).needs_namespaces().may_stop_writes(),
    fault("import", |nemesis| import_thrice(nemesis, |_| Ok(()))).short(),
    fault("abort an import", abort_import),
    fault("import as two storage nodes die", |nemesis| {
        import_thrice(nemesis, |nemesis| kill(nemesis, 2, Storage))
    }),
    fault("import as two disks are wiped", |nemesis| import_during(nemesis, wipe_disks)).loses_disks(),
    fault("import as a zone is cut off", |nemesis| import_during(nemesis, cut_off_zone)).needs_namespaces(),
    fault("import as a gateway is cut off", import_behind_gateway).needs_namespaces(),
    fault("import as caches are frozen", |nemesis| import_during(nemesis, freeze_caches_alone)),
    fault("import as everything is killed", |nemesis| import_thrice(nemesis, kill_everything))
        .may_stop_service(),
    fault("import as all controllers restart", |nemesis| import_thrice(nemesis, restart_controllers))
        .may_stop_service(),
    fault("import as storage grows", |nemesis| {
        move_storage(nemesis, |nemesis| import_thrice(nemesis, |_| Ok(())))
    })
    .loses_disks(),
    fault("import amid mayhem", |nemesis| import_during(nemesis, mayhem))
        .needs_namespaces()
        .may_stop_service(),
    fault("import, then lose power", lose_power_after_import).may_stop_service(),
    fault("import, then restore two old disks", restore_disks_from_before_import).loses_disks(),
    fault("import, then restore etcd", |nemesis| restore_old_registry(nemesis, import))
        .may_stop_service()
        .loses_disks(),
    fault("restore etcd after members have left", restore_registry_of_former_members)
        .may_stop_service()
        .loses_disks(),
    fault("wipe two disks of etcd", wipe_etcd_disks),
    fault("outvote etcd with empty disks", outvote_etcd_with_empty_disks).may_stop_service().loses_disks(),
    fault("return from an image across a cut", return_across_partition)
        .needs_namespaces()
        .may_stop_service()
        .loses_disks()
        .short(),
    fault("return from images as cuts shift", return_under_shifting_partitions)
        .needs_namespaces()
        .may_stop_service()
        .loses_disks(),
    fault("return from an image, one machine off", return_beside_majority).loses_disks(),
    fault("restart all, two from images", restart_with_two_images).may_stop_service().loses_disks(),
    fault("restart all but one, one from an image", release_with_an_image).may_stop_service().loses_disks(),
    fault("take etcd back to images", |nemesis| lose_registry(nemesis, disks::return_to_image, false)),
    fault("take etcd back to images, restart all", |nemesis| {
        lose_registry(nemesis, disks::return_to_image, true)
    })
    .may_stop_service(),
    fault("empty etcd", |nemesis| lose_registry(nemesis, disks::wipe, false)),
    fault("empty etcd, restart all", |nemesis| lose_registry(nemesis, disks::wipe, true)).may_stop_service(),
    fault("replace a cut-off node by name", replace_by_name).needs_namespaces().loses_disks(),
    fault("wipe machines with two nodes each", wipe_machines_with_two_nodes).may_stop_service().loses_disks(),
    fault("recover without a member", recover_without_member).may_stop_service().loses_disks(),
    fault("fail all ledgers' reads, restart", fail_ledgers_reads).may_stop_service(),
    fault("drop a leader's large packets", |nemesis| on_leader(nemesis, drop_large_packets))
        .needs_namespaces(),
    fault("let relays lag in turn", lag_relays),
    fault("freeze a machine past its receipts", freeze_past_receipts).outlasts_receipts(),
    fault("drop an idle leader's large packets", drop_idle_leaders_large_packets).needs_namespaces(),
    fault("lag a shard under slow fetches", lag_shard_under_slow_fetches),
    fault("kill shards' relays under large caches", kill_shards_relays),
    fault("stall shards' sender threads", stall_senders),
    fault("change the shards' number", change_shards),
    fault("add one member very many times", add_one_member_often),
    fault("read one set very many times", read_one_set_often),
    fault("miss one large value very many times", miss_one_value_often),
    fault("fan out to colliding ids", fan_out_to_colliding_ids),
    fault("flood stores as they restart", |nemesis| flood_stores(nemesis, restart_in_turn)),
    fault("flood stores as ranges move", |nemesis| flood_stores(nemesis, |it| move_storage(it, import)))
        .loses_disks(),
    fault("flood stores as 20% of reads fail", |nemesis| flood_stores(nemesis, |it| fail_reads(it, 20)))
        .may_stop_service(),
    fault("load ledgers, and kill a leader", |nemesis| load_ledgers(nemesis, |it| on_leader(it, kill_node))),
    fault("load ledgers, and stutter members", |nemesis| load_ledgers(nemesis, |it| stutter(it, Storage))),
    fault("load ledgers, and throttle a leader", |nemesis| {
        load_ledgers(nemesis, |it| on_leader(it, throttle))
    }),
    fault("lose an id on every replica, recover", lose_id).loses_disks().first(),
    fault("lose every ledger, and restore the backup elsewhere", lose_ledgers)
        .may_stop_service()
        .loses_disks(),
    fault("upgrade every machine", upgrade).may_stop_service(),
    fault("export and delete an app as stores are killed", export_and_delete),
    fault("kill everything, and restore the backup elsewhere", restore_elsewhere).may_stop_service(),
    fault("empty every store, and repair from the backup", repair_every_store)
        .may_stop_service()
        .loses_disks(),
];
