//! Jobs with a date, while most wall clocks disagree.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hence_causal::Time;
use hence_simnet::{Fate, GENESIS};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::control::Control;
use hence_wire::message::dispatch::Dispatch;
use hence_wire::message::invoke::Bundle;

use super::rig::{MACHINES, Rig, SECOND};
use super::simulate;

const APP: &str = "import { mutation } from 'hence';
    export const ring = mutation(() => {});
    export const remind = mutation((ctx) => ctx.schedule(ring, {}, { at: ctx.now() + 1000 }));";

/// Whether a job for the next second is saved within five, while the stores do not hear these controllers.
fn runs_on_time(rig: &mut Rig, unheard: &[usize]) -> bool {
    let addresses =
        |nodes: &[usize], role| Vec::from_iter(nodes.iter().map(|&it| rig.cluster.nodes[it].roles[&role]));
    let unheard = addresses(unheard, Role::Controller);
    let stores = addresses(&rig.cluster.nodes_with(Role::Store), Role::Store);
    let has_run = Rc::new(Cell::new(false));
    let noted = has_run.clone();
    rig.cluster.world.set_filter(move |it| {
        if let Message::Dispatch(Dispatch::Ended { result: Ok(_), .. }) = it.message {
            noted.set(true);
        }
        if unheard.contains(&it.from) && stores.contains(&it.to) { Fate::Hold } else { Fate::Deliver }
    });
    rig.arrive("remind", 0);
    let wait = rig.offer(&[], 5 * SECOND);
    rig.all(&wait).assert_all_answered();
    has_run.get()
}

/// Only the controllers that knew a dead machine count its clock, so one that has restarted has another median for good.
#[test]
fn timed_jobs_run_on_time_whichever_controllers_the_stores_hear() {
    let is_overdue = AtomicBool::new(false);
    simulate(|round_trip| {
        let mut rig = Rig::cold(round_trip);
        rig.cluster.install(Bundle::of(APP));
        let dead = &rig.cluster.nodes_with(Role::Store)[..2];
        let mut hours = 0..;
        rig.cluster.scatter_clocks(|| -3600 * hours.next().unwrap());
        dead.iter().for_each(|&node| rig.cluster.set_clock(rig.cluster.nodes[node].computer, 3600));
        rig.offer(&[], 3 * SECOND);
        dead.iter().for_each(|&node| rig.cluster.kill(node));
        let controllers = rig.cluster.nodes_with(Role::Controller);
        rig.cluster.kill(controllers[2]);
        rig.cluster.start(controllers[2]);
        rig.offer(&[], 12 * SECOND);
        assert!(runs_on_time(&mut rig, &[]));
        is_overdue.fetch_or(!runs_on_time(&mut rig, &controllers[..2]), Relaxed);
    });
    assert!(!is_overdue.into_inner(), "the job is overdue");
}

/// An address has one vote. A simulated gateway shares an agent's, but not its clock.
#[test]
fn the_date_is_steady_while_two_clocks_share_the_deciding_address() {
    let swings = AtomicBool::new(false);
    simulate(|round_trip| {
        for gateway in 0..MACHINES {
            let mut rig = Rig::cold(round_trip);
            // Four of the nine addresses, and half of a fifth.
            let mut slow = rig.cluster.nodes_with(Role::Store)[..4].to_vec();
            slow.push(rig.cluster.nodes_with(Role::Gateway)[gateway]);
            slow.iter().for_each(|&node| rig.cluster.set_clock(rig.cluster.nodes[node].computer, -3600));
            rig.offer(&[], 2 * SECOND);
            let given = Rc::new([Cell::new(false), Cell::new(false)]);
            let noted = given.clone();
            rig.cluster.world.set_filter(move |it| {
                if let Message::Control(Control::Pulse(pulse)) = it.message
                    && pulse.date > Time::ZERO
                {
                    noted[usize::from(pulse.date < GENESIS)].set(true);
                }
                Fate::Deliver
            });
            rig.offer(&[], 3 * SECOND);
            swings.fetch_or(given.iter().all(Cell::get), Relaxed);
        }
    });
    assert!(!swings.into_inner(), "the date swings");
}
