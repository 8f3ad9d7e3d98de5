use hence_causal::Time;
use hence_control::{Controller, code_id};
use hence_follow::Uplink;
use hence_registry::{Registry, Request, Response};
use hence_wire::backup::Target;
use hence_wire::level::Since;
use hence_wire::map::{AppKey, Function, Manifest, Node, Role, Timer};
use hence_wire::message::admin::{Admin, Command, Declined, Edit, Reply, Ticket};
use hence_wire::message::control::{Amendment, Control};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Machine, Message, Moment, Peer, Settings};

use crate::cluster::{Cluster, deploy, ms, node};
use crate::stand_ins::Listener;

fn guarded_on(argument: &str) -> Manifest {
    let function =
        Function { mutation: true, barrier: false, guard: Some(argument.into()), ..Function::default() };
    Manifest { functions: [("claim".into(), function)].into(), ..Manifest::default() }
}

#[test]
fn an_edit_is_done_only_when_gateways_have_it_and_any_controller_sees_it_next() {
    let mut cluster = Cluster::start();
    let [first, second, _] = cluster.controllers;
    cluster.world.partition(&[first], &[second]);
    cluster.world.set_delay(first, cluster.world.host_of(cluster.gateways[1]), ms(200)..ms(201));
    let map = cluster.edit(0, deploy("one", Manifest::default())).unwrap();
    assert_eq!(cluster.gateway(1).uplink.map(), Some(&map));

    let key = AppKey { label: "k".into(), hash: [1; 32], made: Time::ZERO };
    let map = cluster.edit(1, Edit::AddKey { app: "app".into(), key }).unwrap();
    assert_eq!(map.apps["app"].keys.len(), 1);
}

#[test]
fn a_guard_cannot_change_and_a_repeated_rollback_goes_back_once() {
    let mut cluster = Cluster::start();
    for code in ["one", "two", "three"] {
        cluster.edit(0, deploy(code, guarded_on("handle"))).unwrap();
    }
    assert!(matches!(cluster.edit(0, deploy("four", guarded_on("user"))), Err(Declined::Invalid(_))));
    for controller in 0..2 {
        let rollback =
            Edit::Rollback { app: "app".into(), from: code_id(&Bundle::of("three")), allow_loss: Vec::new() };
        assert_eq!(cluster.edit(controller, rollback).unwrap().apps["app"].code, code_id(&Bundle::of("two")));
    }
}

#[test]
fn a_proposal_takes_effect_once_though_the_first_controller_has_just_frozen() {
    let mut cluster = Cluster::start();
    let (host, uplink) = (cluster.world.add_host("member"), Uplink::new(cluster.identity(7), Role::Ledger));
    cluster.world.start(host, host.address(1), Listener { uplink, rosters: Vec::new() });
    cluster.world.run_for(ms(1000));
    cluster.world.pause(cluster.controllers[0]);
    let before = cluster.registry.map();
    let mut epoch = before.ledgers[0].clone();
    epoch.number += 1;
    for index in 0..3 {
        let proposal =
            Control::Propose(Amendment::NextEpoch { ledger: 0, epoch: epoch.clone(), is_cold: false });
        cluster.world.send(cluster.client, Peer::At(cluster.controller(index)), proposal);
    }
    cluster.world.run_for(ms(60));
    let member: &Listener = cluster.world.inspect(host.address(1)).unwrap();
    assert_eq!(member.uplink.map().unwrap().ledgers[0], epoch);
    cluster.world.resume(cluster.controllers[0]);
    cluster.world.run_for(ms(2000));
    assert_eq!(cluster.registry.map().version, before.version + 1);
}

#[test]
fn with_the_registry_down_a_restarted_controller_serves_code_and_refuses_edits() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("one", Manifest::default())).unwrap();
    cluster.world.run_for(ms(500));
    cluster.registry.set_down(true);
    cluster.world.kill(cluster.controllers[0]);
    cluster.start_controller(0);
    cluster.world.run_for(ms(500));

    let answer =
        cluster.exchange(cluster.controller(0), Invoke::AskCode(code_id(&Bundle::of("one"))), ms(1000));
    assert!(matches!(answer, Some(Message::Invoke(Invoke::Code(_, Some(_))))));
    assert!(matches!(cluster.edit(0, deploy("two", Manifest::default())), Err(Declined::NotNow(_))));
    let waiting = cluster.status(1).roles.remove(0).report.waiting_for;
    assert!(waiting.iter().any(|reason| reason.contains("registry")), "{waiting:?}");
}

#[test]
fn a_removed_nodes_id_is_never_used_again() {
    let mut cluster = Cluster::start();
    let relay = |name| Edit::Join(node(name, &[(Role::Relay, "10.9.9.9:1".parse().unwrap())]));
    let newest = |map: &hence_wire::map::Map| *map.nodes.keys().last().unwrap();
    let first = newest(&cluster.edit(0, relay("first")).unwrap());
    assert_eq!(newest(&cluster.edit(1, relay("first")).unwrap()), first);
    assert!(cluster.edit(1, relay("second")).is_err(), "the address is taken");
    cluster.edit(2, Edit::Remove { node: first }).unwrap();
    assert!(newest(&cluster.edit(0, relay("second")).unwrap()) > first);
    assert!(cluster.edit(0, Edit::Remove { node: 7 }).is_err(), "it keeps a ledger");
}

#[test]
fn controllers_warn_of_clocks_that_disagree() {
    let mut cluster = Cluster::start();
    let warnings = |cluster: &mut Cluster| {
        cluster.world.run_for(ms(1000));
        let roles = cluster.status(0).roles;
        roles.into_iter().flat_map(|role| role.report.warnings).collect::<Vec<_>>()
    };
    assert!(warnings(&mut cluster).is_empty());
    cluster.world.set_wall_error(cluster.controllers[1], 7200);
    assert!(matches!(&warnings(&mut cluster)[..], [warning] if warning.contains("is 7200 s ahead")));
    cluster.world.set_wall_error(cluster.controllers[1], 0);
    assert!(warnings(&mut cluster).is_empty());
}

#[test]
fn a_controller_that_hears_no_other_gives_no_date() {
    let mut cluster = Cluster::start();
    cluster.world.kill(cluster.controllers[1]);
    cluster.world.kill(cluster.controllers[2]);
    cluster.world.run_for(ms(3000));
    assert_eq!(cluster.gateway(0).uplink.pulse().date, hence_causal::Time::ZERO);
}

#[test]
fn a_minority_of_fast_clocks_does_not_move_the_pulse() {
    let mut cluster = Cluster::start();
    for host in [cluster.controllers[0], cluster.controllers[1], cluster.agents[0]] {
        cluster.world.set_wall_error(host, 7200);
    }
    cluster.world.kill(cluster.controllers[0]);
    cluster.start_controller(0);
    for _ in 0..100 {
        cluster.world.run_for(ms(20));
        assert!(cluster.gateway(0).uplink.pulse().date < hence_simnet::GENESIS + ms(10_000));
    }
    assert!(cluster.gateway(0).uplink.pulse().date > hence_simnet::GENESIS);
}

#[test]
fn a_status_that_calls_a_running_role_down_is_provisional() {
    let mut cluster = Cluster::start();
    let check = |cluster: &mut Cluster| {
        for _ in 0..500 {
            if let Ok(Reply::Status(status)) = cluster.command(cluster.controller(0), Command::Status) {
                let mut gateways = status.roles.iter().filter(|role| role.role == Role::Gateway);
                assert!(status.is_provisional || (gateways.all(|it| it.up) && status.frontier > Time::ZERO));
            }
            cluster.world.run_for(ms(4));
        }
        assert!(!cluster.status(0).is_provisional);
    };
    cluster.world.kill(cluster.controllers[0]);
    cluster.start_controller(0);
    check(&mut cluster);
    cluster.world.pause(cluster.controllers[0]);
    cluster.world.run_for(ms(3000));
    cluster.world.resume(cluster.controllers[0]);
    check(&mut cluster);
}

#[test]
fn a_new_cluster_uses_spares_only_for_stores_that_do_not_come() {
    for late_stores in [2, 1] {
        let mut cluster = Cluster::start();
        for (index, spare) in
            [false, true, true, true, false, false].into_iter().take(4 + late_stores).enumerate()
        {
            let (name, zone) = (format!("s{index}"), (index % 3).to_string());
            let host = cluster.world.add_host(&name);
            let store =
                Node { zone, spare, draining: spare, ..node(&name, &[(Role::Store, host.address(1))]) };
            let id = *cluster.edit(0, Edit::Join(store)).unwrap().nodes.keys().last().unwrap();
            let uplink = Uplink::new(cluster.identity(id), Role::Store);
            cluster.world.start(host, host.address(1), Listener { uplink, rosters: Vec::new() });
            cluster.world.run_for(ms(1000));
        }
        cluster.world.run_for(ms(15_000));
        let map = cluster.registry.map();
        assert!(!map.ranges.is_empty());
        assert_eq!(map.nodes.values().filter(|node| node.spare && !node.draining).count(), 2 - late_stores);
    }
}

pub fn ticket(cluster: &mut Cluster, controller: usize, id: u64) -> Ticket {
    let status = cluster.status(controller);
    Ticket { id, after: status.map.version, sent_after: status.taken }
}

#[test]
fn an_edit_that_comes_late_or_again_does_not_undo_a_later_one() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("one", Manifest::default())).unwrap();
    let send = |cluster: &mut Cluster, edit: &Edit, ticket| {
        cluster.command(cluster.controller(0), Command::EditOnce(edit.clone(), ticket)).map(drop)
    };
    let key = AppKey { label: "k".into(), hash: [1; 32], made: Time::ZERO };
    let add = Edit::AddKey { app: "app".into(), key };
    let keys = |cluster: &Cluster| cluster.registry.map().apps["app"].keys.len();

    let first = ticket(&mut cluster, 0, 1);
    send(&mut cluster, &add, first).unwrap();
    assert_eq!(keys(&cluster), 1);
    cluster.edit(1, Edit::RevokeKey { app: "app".into(), label: "k".into() }).unwrap();
    assert_eq!((send(&mut cluster, &add, first), keys(&cluster)), (Ok(()), 0), "a copy");

    let late = ticket(&mut cluster, 0, 2);
    cluster.world.run_for(ms(9000));
    assert!(send(&mut cluster, &add, late).is_err() && keys(&cluster) == 0, "one that was long on its way");

    for id in 3..100 {
        let other = ticket(&mut cluster, 0, id);
        send(&mut cluster, &Edit::Prune { app: "app".into() }, other).unwrap();
    }
    let again = Ticket { after: first.after, ..ticket(&mut cluster, 0, first.id) };
    assert!(send(&mut cluster, &add, again).is_err() && keys(&cluster) == 0, "a try after it was forgotten");
}

/// The first edit lies in the paused controller's socket, or in its queue.
#[test]
fn rule_84_an_edit_that_has_sat_out_an_unseen_pause_does_not_undo_a_later_one() {
    for has_arrived in [false, true] {
        let mut cluster = Cluster::start();
        cluster.edit(0, deploy("one", Manifest::default())).unwrap();
        let (paused, given_up) = (cluster.controllers[0], ticket(&mut cluster, 0, 1));
        let command = Box::new(Command::EditOnce(deploy("old", Manifest::default()), given_up));
        let ask = Admin::Ask { id: 1, command };
        if has_arrived {
            cluster.world.drive(cluster.controller(0), |controller: &mut Controller, io| {
                controller.receive(Peer::Caller(u64::MAX), ask.clone().into(), io)
            });
        }
        cluster.world.pause(paused);
        if !has_arrived {
            let first = cluster.world.add_probe("first command");
            cluster.world.send(first, Peer::At(cluster.controller(0)), ask);
        }
        cluster.world.run_for(ms(40_000));

        let later = Command::EditOnce(deploy("new", Manifest::default()), ticket(&mut cluster, 1, 2));
        cluster.command(cluster.controller(1), later).unwrap();
        let code = cluster.registry.map().apps["app"].code;
        cluster.world.resume_unaware(paused);
        cluster.world.run_for(ms(10_000));
        assert_eq!(cluster.registry.map().apps["app"].code, code, "{has_arrived}");
    }
}

#[test]
fn edits_of_different_things_that_were_sent_together_are_all_made_at_the_first_try() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("one", Manifest::default())).unwrap();
    let tickets = Vec::from_iter((0..10).map(|id| ticket(&mut cluster, 0, id)));
    // A deploy has the most steps to take.
    let slow = Box::new(Command::EditOnce(deploy("two", Manifest::default()), tickets[0]));
    cluster.world.send(cluster.client, Peer::At(cluster.controller(0)), Admin::Ask { id: 0, command: slow });
    for &ticket in &tickets[1..] {
        let key =
            AppKey { label: ticket.id.to_string().into(), hash: [ticket.id as u8; 32], made: Time::ZERO };
        let command = Box::new(Command::EditOnce(Edit::AddKey { app: "app".into(), key }, ticket));
        cluster.world.send(
            cluster.client,
            Peer::At(cluster.controller(0)),
            Admin::Ask { id: ticket.id, command },
        );
    }
    cluster.world.run_for(ms(2000));
    let app = &cluster.registry.map().apps["app"];
    assert_eq!((app.keys.len(), app.earlier.len()), (9, 1));
}

/// Its code may have been long on its way.
#[test]
fn a_deploy_is_declined_only_for_a_later_change_to_the_same_apps_code() {
    let scale = Edit::Scale { app: "app".into(), min: None, max: Some(5), idle: None };
    for (later, outcome) in [
        (scale, Ok(())),
        (Edit::Prune { app: "app".into() }, Err(Declined::NotNow(hence_control::OVERTAKEN.into()))),
    ] {
        let mut cluster = Cluster::start();
        cluster.edit(0, deploy("one", Manifest::default())).unwrap();
        let slow = Command::EditOnce(deploy("two", Manifest::default()), ticket(&mut cluster, 0, 1));
        let later = Command::EditOnce(later, ticket(&mut cluster, 1, 2));
        cluster.command(cluster.controller(1), later).unwrap();
        assert_eq!(cluster.command(cluster.controller(0), slow).map(drop), outcome);
    }
}

#[test]
fn an_overtaken_deploy_goes_on_only_once_its_command_has_confirmed_it_after_the_last_change() {
    let mut cluster = Cluster::start();
    let mut others = 100..;
    let mut overtake = |cluster: &mut Cluster| {
        let id = others.next().unwrap();
        let other = Command::EditOnce(deploy(&id.to_string(), Manifest::default()), ticket(cluster, 1, id));
        cluster.command(cluster.controller(1), other).unwrap();
        cluster.registry.map().apps["app"].code
    };
    let send = |cluster: &mut Cluster, command| cluster.command(cluster.controller(0), command).map(drop);
    let confirm =
        |cluster: &mut Cluster| Command::Confirm(hence_wire::level::Since(Some(ticket(cluster, 0, 1))));
    let mut late = Command::EditOnce(deploy("slow", Manifest::default()), ticket(&mut cluster, 0, 1));
    for _ in 0..2 {
        let code = overtake(&mut cluster);
        assert_eq!(send(&mut cluster, late), Err(Declined::NotNow(hence_control::OVERTAKEN.into())));
        cluster.world.run_for(ms(500));
        assert_eq!(cluster.registry.map().apps["app"].code, code);
        late = confirm(&mut cluster);
    }
    send(&mut cluster, late).unwrap();
    let slow = hence_control::code_id(&hence_wire::message::invoke::Bundle::of("slow"));
    assert_eq!(cluster.registry.map().apps["app"].code, slow);
    let again = confirm(&mut cluster);
    assert!(send(&mut cluster, again).is_err());
}

#[test]
fn blank_code_makes_an_app_and_replaces_none() {
    let mut cluster = Cluster::start();
    let mut code_after = |code| cluster.edit(0, deploy(code, Manifest::default())).unwrap().apps["app"].code;
    let (blank, real) = (code_after(""), code_after("one"));
    assert!(blank != real && code_after("") == real);
}

/// Holds its first swap up for a minute, as if the controller had frozen just after drafting it.
struct SlowToSwap {
    registry: Box<dyn Registry>,
    held: Option<(Moment, Request)>,
    /// Or as if the whole registry had, after the last look at the deadline.
    is_past_fencing: bool,
    has_frozen: bool,
}

impl Registry for SlowToSwap {
    fn submit(&mut self, request: Request, now: Moment) {
        match request {
            Request::Swap { expected, map, new_code, deadline } if !self.has_frozen => {
                self.has_frozen = true;
                let deadline = deadline.filter(|_| !self.is_past_fencing);
                self.held = Some((now + ms(60_000), Request::Swap { expected, map, new_code, deadline }));
            }
            _ => self.registry.submit(request, now),
        }
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        if let Some((_, swap)) = self.held.take_if(|(due, _)| *due <= now) {
            self.registry.submit(swap, now);
        }
        self.registry.next(now)
    }

    fn due(&self) -> Moment {
        self.registry.due()
    }
}

/// The first controller has given up on adding a key, and its swap is still held up.
fn with_an_edit_held_up(is_past_fencing: bool) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("one", Manifest::default())).unwrap();
    cluster.world.kill(cluster.controllers[0]);
    let registry = Box::new(SlowToSwap {
        registry: cluster.registry.client(),
        held: None,
        is_past_fencing,
        has_frozen: false,
    });
    let controller = Controller::new(cluster.identity(1), registry);
    cluster.world.start(cluster.controllers[0], cluster.controller(0), controller);
    cluster.world.run_for(ms(1000));
    let key = AppKey { label: "k".into(), hash: [1; 32], made: Time::ZERO };
    assert!(matches!(cluster.edit(0, Edit::AddKey { app: "app".into(), key }), Err(Declined::NotNow(_))));
    cluster
}

#[test]
fn an_edit_that_is_held_up_after_it_was_drafted_is_never_made() {
    let mut cluster = with_an_edit_held_up(false);
    cluster.world.run_for(ms(60_000));
    assert_eq!(cluster.registry.map().apps["app"].keys, []);
}

/// In the last case the registry is also restored to the version that the late write expects.
#[test]
fn an_edit_that_a_frozen_registry_makes_late_undoes_no_later_one() {
    for (has_successor, is_restored) in [(false, false), (true, false), (true, true)] {
        let mut cluster = with_an_edit_held_up(true);
        let (snapshot, lands) = (cluster.registry.snapshot(), cluster.world.now() + ms(52_000));
        let code = if has_successor { "two" } else { "one" };
        cluster.edit(1, deploy(code, Manifest::default())).unwrap();
        let latest = cluster.registry.map().apps["app"].code;
        cluster.world.run_for(lands - ms(1000) - cluster.world.now());
        cluster.controllers[1..].iter().for_each(|&host| cluster.world.pause(host));
        if is_restored {
            cluster.registry.restore(&snapshot);
        }
        cluster.world.run_for(ms(2000));
        assert_eq!(cluster.registry.map().apps["app"].keys.is_empty(), has_successor && !is_restored);
        cluster.controllers[1..].iter().for_each(|&host| cluster.world.resume(host));
        cluster.world.run_for(ms(3000));
        for map in [&cluster.registry.map(), cluster.gateway(0).uplink.map().unwrap()] {
            assert_eq!((map.apps["app"].code, map.apps["app"].keys.is_empty()), (latest, has_successor));
        }
    }
}

#[test]
fn an_edit_of_the_settings_does_not_undo_one_that_it_has_not_seen() {
    let mut cluster = Cluster::start();
    let to = |to: Settings| Edit::Settings { from: Box::default(), to: to.into() };
    cluster.edit(0, to(Settings { shards: 2, ..Settings::default() })).unwrap();
    let refusal = cluster.edit(1, to(Settings { push_limit: 1, ..Settings::default() }));
    assert_eq!(refusal, Err(Declined::Invalid(hence_control::SETTINGS_CHANGED.into())));
}

fn restart_with_most_machines_off() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.agents.into_iter().for_each(|host| cluster.world.kill(host));
    cluster.world.kill(cluster.world.host_of(cluster.gateways[1]));
    for index in 0..3 {
        cluster.world.kill(cluster.controllers[index]);
        cluster.start_controller(index);
    }
    cluster
}

#[test]
fn there_is_a_date_though_most_machines_have_been_off_since_before_the_controllers_started() {
    let mut cluster = restart_with_most_machines_off();
    cluster.world.run_for(ms(12_000));
    let pulse = cluster.gateway(0).uplink.pulse();
    assert!(pulse.date > hence_simnet::GENESIS && pulse.date_bounds.is_some());
}

#[test]
fn a_wrong_clock_among_few_machines_holds_the_date_back_for_ten_seconds_and_does_not_change_it() {
    let mut cluster = restart_with_most_machines_off();
    cluster.world.set_wall_error(cluster.controllers[2], 7200);
    cluster.world.run_for(ms(11_000));
    let wall = cluster.gateway(0).uplink.pulse().date;
    assert!(wall > hence_simnet::GENESIS && wall < hence_simnet::GENESIS + ms(60_000), "{wall:?}");
}

/// No gateway serves until there is a date.
#[test]
fn machines_that_are_off_do_not_hold_the_date_back_though_the_others_disagree() {
    for error in [0, 7200] {
        let mut cluster = restart_with_most_machines_off();
        cluster.world.set_wall_error(cluster.controllers[2], error);
        cluster.world.run_for(ms(4000));
        assert!(hence_wire::clock::agree(cluster.gateway(0).uplink.pulse().date, hence_simnet::GENESIS));
    }
}

#[test]
fn a_late_start_or_stop_of_one_backup_leaves_another_running() {
    let mut cluster = Cluster::start();
    let (keep, renew_after) = (ms(1000), ms(1000));
    let start = |id: u64| {
        let to = format!("/backups/{id}");
        Edit::Backup(Some(Target { id, to, access: None, label: id, keep, renew_after, hold_bytes: 1 }))
    };
    cluster.edit(0, start(2)).unwrap();
    for late in [start(1), Edit::StopBackup(Since(1))] {
        assert!(matches!(cluster.edit(0, late), Err(Declined::Invalid(_))));
    }
    assert_eq!(cluster.edit(0, Edit::StopBackup(Since(2))).unwrap().backup, None);
}

#[test]
fn a_timer_is_not_deployed_under_two_names() {
    let bill = Function { mutation: true, timer: Some(Timer::Every(1000)), ..Function::default() };
    let charge = Function { filed_as: Some("bill".into()), ..bill.clone() };
    let manifest = Manifest {
        functions: [("bill".into(), bill), ("charge".into(), charge)].into(),
        ..Manifest::default()
    };
    let refusal = Cluster::start().edit(0, deploy("one", manifest));
    assert!(matches!(refusal, Err(Declined::Invalid(why)) if why.contains("twice in each period")));
}
