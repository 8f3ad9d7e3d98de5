//! Busy machines whose caches fall behind. The stores could serve two fifths of their capacity, if all of it missed.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::admin::Edit;
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Message, Settings};

use super::rig::{CAPACITY, MACHINES, MILLISECOND, Rig, SECOND, Traffic, usual};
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

/// Most requests' floors are then above their caches' frontiers, and no other relay would be quicker.
#[test]
fn so_it_is_if_caches_hear_their_relays_only_ten_times_a_second() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let start = rig.offer(&usual(0.7, USERS), SECOND).start;
        let [within, over] = [0.7, 4.0 / 3.0].map(|share| {
            let start = rig.cluster.world.now();
            for _ in 0..30 {
                rig.cluster.world.set_filter(|it| match it.message {
                    Message::Watch(Watch::Changes { .. }) => Fate::Hold,
                    _ => Fate::Deliver,
                });
                rig.offer(&usual(share, USERS), 95 * MILLISECOND);
                rig.cluster.world.clear_filter();
                rig.offer(&usual(share, USERS), 5 * MILLISECOND);
            }
            start..rig.cluster.world.now()
        });
        rig.finish(start);
        assert!(rig.pages(&within).p99() > 50 * MILLISECOND, "the caches must lag: {}", rig.pages(&within));
        assert!(rig.all(&over).answered_a_second() > 0.9 * CAPACITY, "{}", rig.all(&over));
        rig.all(&within).assert_all_answered();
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

#[test]
fn neither_a_change_of_shards_nor_a_frozen_relay_makes_misses() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::warm(round_trip, USERS), usual(0.7, USERS));
        let start = rig.offer(&traffic, SECOND).start;
        let misses = count_misses(&mut rig);
        rig.cluster.ask_only_founding_controllers();
        for shards in [2, 1, 2] {
            let from = rig.cluster.map().settings;
            rig.cluster
                .edit(Edit::Settings { to: Settings { shards, ..from.clone() }.into(), from: from.into() });
            rig.offer(&traffic, SECOND);
            assert_eq!(rig.cluster.map().shards(), usize::from(shards));
        }
        let changing = start..rig.cluster.world.now();
        let relay = rig.host_with(Role::Relay);
        rig.cluster.world.pause(relay);
        let frozen = rig.offer(&usual(0.4, USERS), 2 * SECOND);
        rig.finish(start);
        rig.pages(&changing).assert_within_limits();
        rig.pages(&frozen).assert_within(300 * MILLISECOND);
        assert!(misses.get() < 100, "{misses:?}");
    });
}

/// What has been overheard of the caches.
#[derive(Default)]
struct Caches {
    /// Misses of keys that their cache had read before, and while all relays were well.
    repeated_misses: Cell<usize>,
    /// The others: those of calls that another machine's gateway sent there.
    cold_misses: Cell<usize>,
    /// The relay that last fed any of them.
    relay: Cell<Option<Address>>,
    is_a_relay_frozen: Cell<bool>,
}

/// They must still be empty.
fn overhear_caches(rig: &mut Rig) -> Rc<Caches> {
    let (caches, mut kept) = (Rc::<Caches>::default(), BTreeSet::new());
    let heard = caches.clone();
    rig.cluster.world.set_filter(move |envelope| {
        match envelope.message {
            Message::Miss(Miss::Read { query, .. }) => {
                for entry in query.wants.iter().map(|want| (envelope.to, want.key.clone())) {
                    let misses =
                        if kept.contains(&entry) { &heard.repeated_misses } else { &heard.cold_misses };
                    misses.update(|count| count + 1);
                    if !heard.is_a_relay_frozen.get() {
                        kept.insert(entry);
                    }
                }
            }
            Message::Watch(Watch::Changes { .. }) => heard.relay.set(Some(envelope.from)),
            _ => {}
        }
        Fate::Deliver
    });
    caches
}

/// It tells a cache that loses keys from a gateway that sends calls to other machines, where they miss.
#[test]
fn neither_a_change_of_shards_nor_a_frozen_relay_costs_a_cache_its_keys() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::cold(round_trip), usual(0.7, USERS));
        let caches = overhear_caches(&mut rig);
        rig.cluster.ask_only_founding_controllers();
        rig.warm_up(USERS);
        let start = rig.offer(&traffic, SECOND).start;
        caches.cold_misses.set(0);
        caches.repeated_misses.set(0);
        for shards in [2, 1, 2] {
            let from = rig.cluster.map().settings;
            rig.cluster
                .edit(Edit::Settings { to: Settings { shards, ..from.clone() }.into(), from: from.into() });
            rig.offer(&traffic, SECOND);
            assert_eq!(rig.cluster.map().shards(), usize::from(shards));
        }
        let (changing, cold_while_changing) = (start..rig.cluster.world.now(), caches.cold_misses.take());
        let relay = rig.cluster.world.host_of(caches.relay.get().expect("the caches are fed"));
        rig.cluster.world.pause(relay);
        caches.is_a_relay_frozen.set(true);
        let leaving = rig.offer(&usual(0.4, USERS), 300 * MILLISECOND);
        let cold_while_leaving = caches.cold_misses.take();
        let frozen = leaving.start..rig.offer(&usual(0.4, USERS), 1700 * MILLISECOND).end;
        rig.finish(start);
        println!("Cold misses: {cold_while_changing} and {cold_while_leaving}");
        rig.pages(&changing).assert_within_limits();
        rig.pages(&frozen).assert_within(300 * MILLISECOND);
        assert_eq!(caches.repeated_misses.get(), 0);
        assert!(cold_while_changing + caches.cold_misses.get() < 100, "and then {:?}", caches.cold_misses);
        // What one machine's pages read in 100 ms.
        assert!(cold_while_leaving < 740);
    });
}

#[test]
fn a_busy_cache_asks_for_watches_once_a_tick_and_sends_no_copies_meanwhile() {
    simulate(|round_trip| {
        let (mut rig, traffic) = (Rig::warm(round_trip, 0..0), [Traffic("page", 1300.0, 0..1 << 40)]);
        let start = rig.offer(&traffic, SECOND).start;
        let counts = Rc::new([Cell::new(0), Cell::new(0)]);
        let counted = counts.clone();
        rig.cluster.world.set_filter(move |envelope| {
            match envelope.message {
                Message::Watch(Watch::Add { .. }) => counted[0].update(|count| count + 1),
                Message::Miss(Miss::Filled { values: Ok(values), .. }) => {
                    counted[1].update(|count| count + values.iter().flatten().count())
                }
                _ => {}
            }
            Fate::Deliver
        });
        rig.offer(&traffic, SECOND);
        rig.finish(start);
        assert!(counts[0].get() < 110 * MACHINES && counts[1].get() == 0, "{counts:?}");
    });
}
