use std::time::Duration;

use hence_control::Launcher;
use hence_wire::map::MachineId;
use hence_wire::map::{Manifest, Role};
use hence_wire::message::admin::{Command, Edit, Reply};
use hence_wire::message::control::{Control, Demand};
use hence_wire::{Address, Peer};

use crate::cluster::{AGENT, CORES, Cluster, deploy, ms, node};

impl Cluster {
    fn scaled(min: u32, max: u32) -> Cluster {
        let mut cluster = Cluster::start();
        cluster.edit(0, deploy("code", Manifest::default())).unwrap();
        cluster.scale(min, max);
        cluster.load(0.0, ms(3000));
        cluster
    }

    fn scale(&mut self, min: u32, max: u32) {
        let edit = Edit::Scale { app: "app".into(), min: Some(min), max: Some(max), idle: Some(ms(5000)) };
        self.edit(1, edit).unwrap();
    }

    /// Runs with calls that would keep this many cores busy. No executor can use more than one.
    fn load(&mut self, cores: f32, span: Duration) {
        let step = ms(10);
        for _ in 0..span.div_duration_f32(step) as u32 {
            let share = step.mul_f32((cores / self.running().max(1) as f32).clamp(0.001, 1.0));
            for index in 0..3 {
                self.launchers[index]
                    .0
                    .lock()
                    .unwrap()
                    .running
                    .values_mut()
                    .for_each(|(_, cpu)| *cpu += share);
                // A real launcher wakes its agent.
                self.world.drive(self.agents[index].address(AGENT), |_: &mut hence_control::Agent, _| {});
                let demand =
                    Demand { app: "app".into(), requests: (cores > 0.0).into(), held: 0, host: None };
                self.world.send(self.client, Peer::At(self.controller(index)), Control::Demand(demand));
            }
            self.world.run_for(step);
        }
    }

    /// Runs with calls at these machines' own gateways, that would keep so many cores busy on each.
    fn local_load(&mut self, cores: [f32; 3], span: Duration) {
        let step = ms(10);
        for _ in 0..span.div_duration_f32(step) as u32 {
            for (index, cores) in cores.into_iter().enumerate() {
                let running = &mut self.launchers[index].0.lock().unwrap().running;
                let share = step.mul_f32((cores / running.len().max(1) as f32).clamp(0.001, 1.0));
                running.values_mut().for_each(|(_, cpu)| *cpu += share);
            }
            for (index, cores) in cores.into_iter().enumerate() {
                let agent = self.agents[index].address(AGENT);
                self.world.drive(agent, |_: &mut hence_control::Agent, _| {});
                let demand = Demand {
                    app: "app".into(),
                    requests: (cores > 0.0).into(),
                    held: 0,
                    host: Some(MachineId::At(agent.ip())),
                };
                for controller in 0..3 {
                    self.world.send(
                        self.client,
                        Peer::At(self.controller(controller)),
                        Control::Demand(demand.clone()),
                    );
                }
            }
            self.world.run_for(step);
        }
    }

    fn serving_by_machine(&self) -> [usize; 3] {
        let roster = self.roster();
        self.agents
            .map(|agent| roster.slots.iter().flatten().filter(|it| it.ip() == agent.address(0).ip()).count())
    }

    fn running(&self) -> usize {
        self.launchers.iter().map(|launcher| launcher.0.lock().unwrap().running.len()).sum()
    }

    fn started(&self) -> usize {
        self.launchers.iter().map(|launcher| launcher.0.lock().unwrap().started).sum()
    }

    fn serving(&self) -> usize {
        self.roster().slots.iter().flatten().count()
    }
}

#[test]
fn the_fleet_follows_the_load_from_zero_and_back() {
    let mut cluster = Cluster::scaled(0, 100);
    assert_eq!(cluster.running(), 0);
    cluster.load(0.1, ms(40));
    assert_eq!(cluster.serving(), 1);
    cluster.load(0.1, ms(3000));
    assert_eq!(cluster.serving(), 1);

    cluster.load(1.3, ms(3000));
    assert_eq!(cluster.serving(), 11);
    cluster.load(500.0, ms(3000));
    assert_eq!(cluster.serving(), 3 * CORES as usize);
    cluster.load(0.2, ms(15_000));
    assert_eq!(cluster.serving(), 2);
    cluster.load(0.0, ms(8000));
    assert_eq!((cluster.serving(), cluster.running()), (0, 0));
}

#[test]
fn a_machine_that_gets_calls_has_an_executor_at_once_and_a_loaded_one_has_one_for_each_core() {
    let mut cluster = Cluster::scaled(0, 100);
    cluster.local_load([0.0, 0.0, 0.01], ms(40));
    assert_eq!(cluster.serving_by_machine(), [0, 0, 1]);
    cluster.local_load([0.0, 0.01, 0.01], ms(40));
    assert_eq!(cluster.serving_by_machine(), [0, 1, 1]);
    cluster.local_load([0.0, 0.01, 5.0], ms(600));
    assert_eq!(cluster.serving_by_machine()[2], CORES as usize);
    cluster.local_load([0.0, 0.01, 0.0], ms(20_000));
    assert_eq!(cluster.serving_by_machine(), [0, 1, 0]);
    cluster.local_load([0.0; 3], ms(8000));
    assert_eq!(cluster.running(), 0);
}

#[test]
fn a_machine_has_executors_for_more_than_half_of_its_cores_only_once_those_are_full() {
    let mut cluster = Cluster::scaled(0, 100);
    cluster.local_load([0.0, 0.01, 0.01], ms(80));
    for (cores, span, executors) in [(3.0, 600, CORES / 2), (3.0, 5000, CORES / 2), (8.0, 600, CORES)] {
        cluster.local_load([0.0, 0.01, cores], ms(span));
        assert_eq!(cluster.serving_by_machine()[2], executors as usize, "under {cores} cores of load");
    }
}

#[test]
fn a_backlog_at_a_gateway_brings_executors_before_any_cpu_time_is_known() {
    for (held, executors) in [(10, 1), (100, CORES as usize / 2)] {
        let mut cluster = Cluster::scaled(0, 100);
        let host = Some(MachineId::At(cluster.agents[2].address(AGENT).ip()));
        let demand = Control::Demand(Demand { app: "app".into(), requests: held, held, host });
        cluster.world.send(cluster.client, Peer::At(cluster.controller(0)), demand);
        cluster.local_load([0.0; 3], ms(40));
        assert_eq!(cluster.serving_by_machine()[2], executors);
    }
}

#[test]
fn a_fixed_number_of_executors_go_where_the_calls_are() {
    let mut cluster = Cluster::scaled(2, 2);
    assert_eq!(cluster.serving_by_machine(), [1, 1, 0]);
    cluster.local_load([0.01, 0.0, 0.01], ms(100));
    assert_eq!(cluster.serving_by_machine(), [1, 0, 1]);
}

#[test]
fn shrinking_keeps_the_first_slots_and_takes_executors_off_the_roster_before_draining_them() {
    let mut cluster = Cluster::scaled(300, 300);
    let before = cluster.roster();
    assert_eq!(cluster.serving(), 300);
    cluster.scale(30, 30);
    for _ in 0..150 {
        cluster.load(0.0, ms(100));
        assert!(cluster.gateway(0).rosters.last().unwrap().slots.len() <= cluster.running());
    }
    assert_eq!((&cluster.roster().slots[..], cluster.running()), (&before.slots[..30], 30));
}

#[test]
fn a_dead_executor_is_replaced_without_a_controller_or_a_new_roster() {
    let mut cluster = Cluster::scaled(6, 6);
    let rosters = cluster.gateway(0).rosters.len();
    cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
    let victim = *cluster.launchers[1].0.lock().unwrap().running.keys().next().unwrap();
    cluster.launchers[1].kill(victim);
    cluster.load(0.0, ms(20));
    assert_eq!((cluster.running(), cluster.started(), cluster.gateway(0).rosters.len()), (6, 7, rosters));
}

#[test]
fn an_executor_that_neither_answers_nor_runs_is_replaced() {
    let mut cluster = Cluster::scaled(1, 1);
    cluster.world.run_for(ms(5000));
    assert_eq!((cluster.running(), cluster.started()), (1, 2));
    cluster.load(0.0, ms(5000));
    assert_eq!((cluster.running(), cluster.started()), (1, 2), "its successor runs");
}

#[test]
fn controllers_that_die_freeze_or_are_cut_off_disturb_no_executor() {
    let mut cluster = Cluster::scaled(0, 100);
    cluster.load(4.0, ms(15_000));
    let (roster, started, seen) = (cluster.roster(), cluster.started(), cluster.gateway(0).rosters.len());
    for index in 0..3 {
        let host = cluster.controllers[index];
        cluster.world.kill(host);
        cluster.load(4.0, ms(1000));
        cluster.start_controller(index);
        cluster.load(4.0, ms(2000));
        cluster.world.pause(host);
        cluster.load(4.0, ms(3000));
        cluster.world.resume(host);
        cluster.load(4.0, ms(2000));
        cluster.world.isolate(&[host]);
        cluster.load(4.0, ms(3000));
        cluster.world.heal();
        cluster.load(4.0, ms(2000));
    }
    assert_eq!(cluster.started(), started);
    assert!(cluster.gateway(0).rosters[seen..].iter().all(|later| *later == roster));
}

#[test]
fn a_dead_agents_slots_go_to_the_others_and_come_back_without_a_gap() {
    let mut cluster = Cluster::scaled(9, 9);
    cluster.world.kill(cluster.agents[0]);
    cluster.launchers[0] = Default::default();
    cluster.load(0.0, ms(1000));
    let dead = cluster.agents[0].address(0).ip();
    assert_eq!(cluster.roster().slots.iter().flatten().filter(|address| address.ip() != dead).count(), 9);

    let seen = cluster.gateway(0).rosters.len();
    cluster.start_agent(0);
    cluster.load(0.0, ms(8000));
    assert!(cluster.launchers.iter().all(|launcher| launcher.0.lock().unwrap().running.len() == 3));
    assert!(
        cluster.gateway(0).rosters[seen..].iter().all(|roster| roster.slots.iter().flatten().count() == 9)
    );
}

#[test]
fn a_removed_agent_ends_its_executors_once_others_serve_their_slots() {
    let mut cluster = Cluster::scaled(60, 60);
    // The others are busy, so they take its slots a few at a time.
    cluster.launchers.iter().for_each(|launcher| launcher.0.lock().unwrap().machine_busy = 0.9);
    cluster.load(0.0, ms(1000));
    let seen = cluster.gateway(0).rosters.len();
    cluster.edit(0, Edit::Remove { node: 4 }).unwrap();
    cluster.load(0.0, ms(12_000));
    let removed = cluster.agents[0].address(0).ip();
    assert_eq!(cluster.roster().slots.iter().flatten().filter(|address| address.ip() != removed).count(), 60);
    assert_eq!((cluster.running(), cluster.started()), (60, 80));
    for roster in &cluster.gateway(0).rosters[seen..] {
        assert_eq!(roster.slots.iter().flatten().count(), 60, "a slot was empty");
    }
}

#[test]
fn a_removed_agent_still_kills_an_executor_that_is_frozen() {
    let mut cluster = Cluster::scaled(3, 3);
    let frozen = *cluster.launchers[0].0.lock().unwrap().running.keys().next().unwrap();
    cluster.launchers[0].0.lock().unwrap().ignores_drain = true;
    cluster.edit(0, Edit::Remove { node: 4 }).unwrap();
    cluster.load(0.0, ms(45_000));
    assert!(!cluster.launchers[0].0.lock().unwrap().running.contains_key(&frozen));
    assert_eq!((cluster.serving(), cluster.running()), (3, 3));
}

#[test]
fn busy_machines_take_a_lost_agents_slots_in_a_trickle_and_it_has_the_rest_back_warm() {
    let mut cluster = Cluster::scaled(300, 300);
    cluster.launchers.iter().for_each(|launcher| launcher.0.lock().unwrap().machine_busy = 0.9);
    // The leading controller goes too, so its successor must tell orphans from new slots.
    cluster.world.isolate(&[cluster.agents[0], cluster.controllers[0]]);
    cluster.load(0.0, ms(8000));
    assert!((310..=330).contains(&cluster.started()), "{}", cluster.started());
    cluster.world.heal();
    cluster.load(0.0, ms(8000));
    assert_eq!((cluster.serving(), cluster.running()), (300, 300));
    assert!(cluster.started() <= 335, "{}", cluster.started());
}

#[test]
fn a_dead_agents_hundred_slots_are_filled_in_time_however_busy_the_others_are() {
    for (machine_busy, limit) in [(0.1, ms(7000)), (1.0, ms(29_000))] {
        let mut cluster = Cluster::scaled(300, 300);
        cluster.world.kill(cluster.agents[0]);
        cluster.launchers[0] = Default::default();
        cluster.launchers.iter().for_each(|launcher| launcher.0.lock().unwrap().machine_busy = machine_busy);
        cluster.load(0.0, limit);
        assert_eq!((cluster.serving(), cluster.running()), (300, 300));
    }
}

/// A large map makes heartbeats rare, whether or not its machines are on.
#[test]
fn many_machines_that_are_off_do_not_keep_an_app_down_for_long_after_a_restart() {
    let mut cluster = Cluster::scaled(1, 1);
    for index in 0..250 {
        let roles = [(Role::Agent, Address::from(([10, 9, 9, index], 1)))];
        cluster.edit(0, Edit::Join(node(&format!("off-{index}"), &roles))).unwrap();
    }
    for index in 0..3 {
        cluster.world.kill(cluster.controllers[index]);
        cluster.world.kill(cluster.agents[index]);
        cluster.start_controller(index);
        cluster.start_agent(index);
    }
    cluster.load(0.0, ms(6000));
    assert_eq!(cluster.running(), 1);
}

#[test]
fn ports_in_use_are_skipped_and_logs_are_read_once() {
    let mut cluster = Cluster::scaled(0, 3);
    cluster.launchers[0].0.lock().unwrap().ports_in_use = (100..105).collect();
    cluster.scale(3, 3);
    cluster.load(0.0, ms(500));
    assert_eq!(cluster.serving(), 3);
    for (after, expected) in [(0, 1), (1, 0)] {
        let reply =
            cluster.command(cluster.agents[0].address(AGENT), Command::Logs { app: "app".into(), after });
        assert!(matches!(reply, Ok(Reply::Logs { lines, next: 1 }) if lines.len() == expected));
    }
}

#[test]
fn a_slot_leaves_the_machines_where_its_executors_die_young_freeze_or_hang() {
    for (fault, limit) in [("dies", 5000), ("freezes", 9000), ("hangs", 11_000)] {
        let mut cluster = Cluster::scaled(0, 0);
        cluster.launchers[..2]
            .iter()
            .for_each(|launcher| launcher.0.lock().unwrap().hangs = fault == "hangs");
        cluster.scale(1, 1);
        for _ in 0..limit / 50 {
            cluster.load(0.0, ms(50));
            for launcher in &mut cluster.launchers[..2] {
                let running = Vec::from_iter(launcher.0.lock().unwrap().running.keys().copied());
                running.into_iter().filter(|_| fault == "dies").for_each(|id| launcher.kill(id));
                launcher.0.lock().unwrap().is_frozen = fault == "freezes";
            }
        }
        let served_at = Vec::from_iter(cluster.roster().slots.iter().flatten().map(|address| address.ip()));
        assert_eq!(served_at, [cluster.agents[2].address(0).ip()], "it {fault}");
    }
}

#[test]
fn an_agent_that_cannot_start_executors_gives_up_its_slots_until_it_can() {
    for (hangs, limit) in [(false, 4000), (true, 23_000)] {
        let mut cluster = Cluster::scaled(0, 0);
        let break_first = |cluster: &Cluster, is_broken: bool| {
            let mut launcher = cluster.launchers[0].0.lock().unwrap();
            launcher.hangs = is_broken && hangs;
            launcher.ports_in_use = (100..400).filter(|_| is_broken && !hangs).collect();
        };
        break_first(&cluster, true);
        cluster.scale(3, 3);
        cluster.load(0.0, ms(limit));
        assert_eq!(cluster.roster().slots.iter().flatten().count(), 3);

        break_first(&cluster, false);
        cluster.load(0.0, ms(40_000));
        assert_eq!(cluster.launchers[0].0.lock().unwrap().running.len(), 1);
    }
}

#[test]
fn draining_agents_run_executors_only_while_there_is_no_other() {
    let mut cluster = Cluster::scaled(0, 0);
    for node in 4..=6 {
        cluster.edit(0, Edit::Drain { node, draining: true }).unwrap();
    }
    cluster.scale(3, 3);
    cluster.load(0.0, ms(4000));
    assert_eq!(cluster.roster().slots.iter().flatten().count(), 3);

    cluster.edit(0, Edit::Drain { node: 4, draining: false }).unwrap();
    cluster.load(0.0, ms(10_000));
    assert_eq!(cluster.running(), 3);
    assert_eq!(cluster.launchers[0].0.lock().unwrap().running.len(), 3);
}

#[test]
fn a_draining_agent_runs_an_app_that_fails_on_all_the_others() {
    let mut cluster = Cluster::scaled(0, 0);
    cluster.edit(0, Edit::Drain { node: 6, draining: true }).unwrap();
    cluster.scale(1, 1);
    for _ in 0..200 {
        cluster.load(0.0, ms(50));
        for launcher in &mut cluster.launchers[..2] {
            let running = Vec::from_iter(launcher.0.lock().unwrap().running.keys().copied());
            running.into_iter().for_each(|id| launcher.kill(id));
        }
    }
    let served_at = Vec::from_iter(cluster.roster().slots.iter().flatten().map(|address| address.ip()));
    assert_eq!(served_at, [cluster.agents[2].address(0).ip()]);
}

#[test]
fn a_controller_that_hears_no_agent_names_them_before_it_asks_for_a_new_machine() {
    let mut cluster = Cluster::scaled(3, 3);
    let advice = |cluster: &mut Cluster| {
        cluster.load(0.0, ms(3000));
        let lines = cluster.status(0).roles.into_iter().flat_map(|role| role.report.waiting_for);
        Vec::from_iter(lines.filter(|line| line.contains("executors of app")))
    };
    cluster.world.partition(&cluster.controllers[..1], &cluster.agents);
    let [line] = &advice(&mut cluster)[..] else { panic!("there is not one line of advice") };
    assert!(line.contains("a1, a2, a3") && line.contains("mend the network"), "{line}");

    cluster.world.isolate(&cluster.agents);
    cluster.load(0.0, ms(3000));
    (4..7).for_each(|node| _ = cluster.edit(0, Edit::Remove { node }).unwrap());
    assert_eq!(advice(&mut cluster), ["room for 3 executors of app: join a machine with an agent"]);
}

#[test]
fn rosters_follow_an_agent_that_only_the_leader_hears() {
    let mut cluster = Cluster::scaled(3, 3);
    cluster.world.partition(&cluster.agents[..1], &cluster.controllers[1..]);
    let gateways = cluster.gateways.map(|gateway| cluster.world.host_of(gateway));
    cluster.world.partition(&gateways, &cluster.controllers[..1]);
    cluster.load(0.1, ms(15_000));
    assert_eq!(cluster.serving_by_machine(), [1, 1, 1]);
    cluster.scale(6, 6);
    cluster.load(0.1, ms(3000));
    assert_eq!(cluster.serving_by_machine(), [2, 2, 2]);
}

#[test]
fn the_serving_machines_that_are_wanted_follow_the_load() {
    let mut cluster = Cluster::scaled(3 * CORES, 3 * CORES);
    let mut wanted_at = |machines_full: f32| {
        cluster.load(machines_full * CORES as f32, ms(15_000));
        let status = cluster.status(0);
        let mut gauges = status.roles.iter().flat_map(|role| &role.report.gauges);
        gauges.find(|(name, _)| name == "serving_machines_wanted").unwrap().1
    };
    assert_eq!([0.1, 1.3, 2.8, 0.7, 0.0].map(&mut wanted_at), [1.0, 3.0, 6.0, 2.0, 1.0]);
}
