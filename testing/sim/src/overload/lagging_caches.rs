//! Busy machines whose caches fall behind. The stores could serve two fifths of their capacity, if all of it missed.

use std::cell::Cell;
use std::rc::Rc;

use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::miss::Miss;

use super::rig::{CAPACITY, MILLISECOND, Rig, SECOND, usual};
use super::{USERS, simulate};

/// Counts the keys that executors miss from now on.
fn count_misses(rig: &mut Rig) -> Rc<Cell<usize>> {
    let misses = Rc::new(Cell::new(0));
    let counted = misses.clone();
    rig.cluster.world.set_filter(move |envelope| {
        if let Message::Miss(Miss::Read { query, .. }) = envelope.message {
            counted.update(|count| count + query.wants.len());
        }
        Fate::Deliver
    });
    misses
}

#[test]
fn rule_610_a_third_too_much_is_served_at_capacity_though_every_relay_lags() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let start = rig.offer(&usual(0.7, USERS), SECOND).start;
        for node in rig.cluster.nodes_with(Role::Relay) {
            rig.cluster.set_pace(node, Some((Role::Relay, 80 * MILLISECOND)));
        }
        let misses = count_misses(&mut rig);
        let within = rig.offer(&usual(0.7, USERS), 2 * SECOND);
        let over = rig.offer(&usual(4.0 / 3.0, USERS), 4 * SECOND);
        rig.finish(start);
        assert!(rig.all(&over).answered_a_second() > 0.98 * CAPACITY, "{}", rig.all(&over));
        rig.all(&within).assert_all_answered();
        assert!(misses.get() < CAPACITY as usize, "{misses:?}");
    });
}

/// The first machine hears no relay at all. Its users are few enough for the stores to fill the other caches.
#[test]
fn a_stuck_cache_costs_its_users_under_a_second() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::warm(round_trip, USERS), usual(0.5, USERS));
        let start = rig.offer(&traffic, SECOND).start;
        let stuck = rig.cluster.nodes[rig.cluster.nodes_with(Role::Cache)[0]].roles[&Role::Cache];
        rig.cluster.world.set_filter(move |it| match it.message {
            Message::Watch(_) if it.to == stuck => Fate::Hold,
            _ => Fate::Deliver,
        });
        let (onset, rest) = (rig.offer(&traffic, 2 * SECOND), rig.offer(&traffic, 3 * SECOND));
        rig.finish(start);
        rig.all(&onset).assert_within(SECOND);
        rig.all(&rest).assert_within(50 * MILLISECOND);
    });
}
