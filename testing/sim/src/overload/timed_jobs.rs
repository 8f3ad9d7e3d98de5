//! Jobs with a date, while most wall clocks disagree.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::invoke::Bundle;

use super::rig::{Rig, SECOND};
use super::simulate;

const APP: &str = "import { mutation, query, register } from 'hence';
    const done = register('done');
    export const ring = mutation((ctx, { user }) => done.put(ctx, `${user}`, true));
    export const remind = mutation((ctx, args) => ctx.schedule(ring, args, { at: ctx.now() + 1000 }));
    export const mustHaveRung = query(async (ctx, { user }) => {
      if (!(await done.get(ctx, `${user}`))) throw new Error('not yet');
    });";

fn runs_on_time(rig: &mut Rig, user: u64) -> bool {
    rig.arrive("remind", user);
    let scheduling = rig.offer(&[], 10 * SECOND);
    rig.all(&scheduling).assert_all_answered();
    rig.arrive("mustHaveRung", user);
    let asking = rig.offer(&[], SECOND);
    rig.all(&asking).answered_a_second() > 0.0
}

/// Only the controllers that knew a dead machine count its clock, so one that has restarted has another median for good.
#[test]
#[should_panic(expected = "the job is overdue")]
fn known_issue_timed_jobs_wait_while_stores_go_by_another_date() {
    let is_overdue = AtomicBool::new(false);
    simulate(|round_trip| {
        let mut rig = Rig::cold(round_trip);
        rig.cluster.install(Bundle::of(APP));
        let dead = &rig.cluster.nodes_with(Role::Gateway)[1..];
        let mut hours = 0..;
        rig.cluster.scatter_clocks(|| -3600 * hours.next().unwrap());
        dead.iter().for_each(|&node| rig.cluster.set_clock(rig.cluster.nodes[node].computer, 3600));
        rig.offer(&[], 3 * SECOND);
        dead.iter().for_each(|&node| rig.cluster.kill(node));
        let controllers = rig.cluster.nodes_with(Role::Controller);
        rig.cluster.kill(controllers[2]);
        rig.cluster.start(controllers[2]);
        rig.offer(&[], 12 * SECOND);
        assert!(runs_on_time(&mut rig, 0));

        let addresses = |nodes: &[usize], role| {
            Vec::from_iter(nodes.iter().map(|&it| rig.cluster.nodes[it].roles[&role]))
        };
        let others = addresses(&controllers[..2], Role::Controller);
        let stores = addresses(&rig.cluster.nodes_with(Role::Store), Role::Store);
        rig.cluster.world.set_filter(move |it| match others.contains(&it.from) && stores.contains(&it.to) {
            true => Fate::Hold,
            false => Fate::Deliver,
        });
        is_overdue.fetch_or(!runs_on_time(&mut rig, 3), Relaxed);
    });
    assert!(!is_overdue.into_inner(), "the job is overdue");
}
