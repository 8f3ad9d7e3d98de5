//! Placement against model stores, which copy a range in a few rounds and say so.

use std::collections::BTreeSet;

use hence_lattice::{Place, Span};
use hence_wire::import::{Import, Phase};
use hence_wire::map::{Move, Node, Role};
use hence_wire::{Address, Room, Settings};

use super::*;

const ROUND: Duration = Duration::from_millis(250);
const DISK: f64 = 256e9;

struct Model {
    map: Map,
    now: Time,
    /// When each dead store died.
    dead: BTreeMap<NodeId, Time>,
    /// Each store's whole copies.
    copies: BTreeMap<NodeId, Vec<Span>>,
    bytes: f64,
    /// The disks that are not of the usual size.
    disks: BTreeMap<NodeId, f64>,
    /// Operations a second that each store could do, if stores measure that.
    speeds: BTreeMap<NodeId, f64>,
    /// Operations a second that are spread evenly, and those on one key.
    operations: (f64, f64),
    moves: usize,
    imbalance: Imbalance,
}

fn on_machine(machine: u32, node: NodeId) -> Address {
    (std::net::Ipv4Addr::from_bits((10 << 24) + machine), node as u16).into()
}

impl Model {
    fn new(stores: u32, zones: u32) -> Model {
        Model::on_machines(stores, stores, zones)
    }

    /// Stores are dealt out to the machines in turn, and machines to the zones.
    fn on_machines(stores: u32, machines: u32, zones: u32) -> Model {
        let map = Map::new([0; 32], Settings::default());
        let (dead, copies, disks, speeds, imbalance) = Default::default();
        let now = Time::from_millis(1_000_000);
        let mut model = Model {
            map,
            now,
            dead,
            copies,
            disks,
            speeds,
            bytes: 1e6,
            operations: (0.0, 0.0),
            moves: 0,
            imbalance,
        };
        for (node, machine) in (1..=stores).zip((1..=machines).cycle()) {
            model.add(node, machine % zones, false);
            model.put(node, machine);
        }
        assert!(model.round());
        for range in &model.map.ranges {
            range.replicas.iter().for_each(|&node| model.copies.entry(node).or_default().push(range.span));
        }
        model
    }

    fn add(&mut self, id: NodeId, zone: u32, spare: bool) {
        let roles = [(Role::Store, on_machine(id, id))].into();
        let (name, zone) = (id.to_string(), zone.to_string());
        self.map.nodes.insert(id, Node { name, zone, roles, draining: spare, spare, ..Node::default() });
    }

    fn put(&mut self, node: NodeId, machine: u32) {
        self.map.nodes.get_mut(&node).unwrap().roles.insert(Role::Store, on_machine(machine, node));
    }

    /// How many ranges have two replicas on one machine.
    fn crowded(&self) -> usize {
        let machine = |&node: &NodeId| self.map.address(node, Role::Store).unwrap().ip();
        let machines = |range: &Range| range.replicas.iter().map(machine).collect::<BTreeSet<_>>().len();
        self.map.ranges.iter().filter(|range| machines(range) < 3).count()
    }

    fn has(&self, node: NodeId, span: Span) -> bool {
        let mut copies = self.copies.get(&node).into_iter().flatten();
        copies.any(|copy| copy.first <= span.first && span.last <= copy.last)
    }

    fn reports(&self, node: NodeId) -> Vec<RangeReport> {
        let report = |range: &Range| {
            let hot = if range.span.contains(Place(7)) { self.operations.1 } else { 0.0 };
            RangeReport {
                span: range.span,
                durable: self.has(node, range.span).then_some(self.now),
                released: self.has(node, range.span).then_some(self.now),
                is_damaged: false,
                bytes: (self.bytes * range.span.fraction()) as u64,
                operations_per_second: (self.operations.0 * range.span.fraction() + hot) as u32,
            }
        };
        self.map.ranges.iter().filter(|range| range.involves(node)).map(report).collect()
    }

    fn space(&self, node: NodeId) -> Space {
        let width: f64 = self.copies.get(&node).into_iter().flatten().map(|span| span.fraction()).sum();
        Space {
            used: (self.bytes * width) as u64,
            capacity: *self.disks.get(&node).unwrap_or(&DISK) as u64,
            is_blocked: false,
        }
    }

    fn effort(&self, node: NodeId) -> Option<Effort> {
        let speed = self.speeds.get(&node)?;
        let operations_per_second = self.operations.0 * self.holds(node);
        // Even an idle store has ticks and heartbeats to deal with.
        Some(Effort { operations_per_second, busy: 0.02 + operations_per_second / speed })
    }

    /// How many moves are under way for each store that `role` picks out of them.
    fn moves_by(&self, role: fn(&Move) -> NodeId) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        for joining in self.map.ranges.iter().flat_map(|range| &range.joining) {
            *counts.entry(role(joining)).or_default() += 1;
        }
        counts
    }

    /// The most that is under way for any one store. A range under 64 MiB counts as that part of a copy.
    fn most_copies_under_way(&self, role: fn(&Move) -> NodeId) -> f64 {
        let mut copies = BTreeMap::<NodeId, f64>::new();
        for range in &self.map.ranges {
            let part = (self.bytes * range.span.fraction() / f64::from(64 << 20)).min(1.0);
            range.joining.iter().for_each(|joining| *copies.entry(role(joining)).or_default() += part);
        }
        copies.into_values().fold(0.0, f64::max)
    }

    /// How many other stores share a range with this one.
    fn peers(&self, node: NodeId) -> usize {
        let its_ranges = self.map.ranges.iter().filter(|range| range.replicas.contains(&node));
        its_ranges.flat_map(|range| &range.replicas).collect::<BTreeSet<_>>().len() - 1
    }

    fn room(&mut self) -> Room {
        self.with_stores(|map, stores| room(map, stores))
    }

    fn with_stores<T>(&mut self, act: impl FnOnce(&mut Map, &Stores) -> T) -> T {
        let reports: Vec<_> = self.map.nodes.keys().map(|&node| (node, self.reports(node))).collect();
        let map_version = self.map.version;
        let silent = |node| self.dead.get(node).map_or(Duration::ZERO, |&died| self.now.since(died));
        let stores = reports.iter().map(|(node, ranges)| {
            (
                *node,
                StoreReport {
                    silent: silent(node),
                    map_version,
                    ranges,
                    space: Some(self.space(*node)),
                    effort: self.effort(*node),
                },
            )
        });
        let stores = stores.collect();
        act(&mut self.map, &stores)
    }

    fn round(&mut self) -> bool {
        self.now = self.now + ROUND;
        for &node in self.map.nodes.keys().filter(|node| !self.dead.contains_key(node)) {
            let mine = self.map.ranges.iter().filter(|range| range.involves(node));
            let (mut kept, missing): (Vec<&Range>, Vec<&Range>) =
                mine.partition(|range| self.has(node, range.span));
            if let Some(range) = missing.into_iter().find(|range| range.needs(node)) {
                kept.push(range);
                self.moves += 1;
            }
            let before = self.space(node);
            self.copies.insert(node, kept.iter().map(|range| range.span).collect());
            let after = self.space(node);
            let has_grown = after.used > before.used + 1000;
            assert!(!has_grown || after.share() < Space::COPY_LIMIT, "{node} is filled to {after:?}");
        }
        let founded = !self.map.ranges.is_empty();
        let was_apart = self.crowded() == 0;
        let (mut imbalance, now) =
            (std::mem::take(&mut self.imbalance), Moment(0) + self.now.since(Time::ZERO));
        let changed = self.with_stores(|map, stores| improve(map, stores, &mut imbalance, now));
        self.imbalance = imbalance;
        assert!(!was_apart || self.crowded() == 0, "two copies have been put on one machine");
        self.map.version += u64::from(changed);

        let mut next = 0;
        for range in &self.map.ranges {
            assert_eq!(range.span.first, Place(next));
            next = range.span.last.0.wrapping_add(1);
            assert_eq!(range.replicas.iter().collect::<BTreeSet<_>>().len(), 3);
            assert!(self.zones(range) >= 2);
            assert!(!founded || range.replicas.iter().all(|&node| self.has(node, range.span)));
        }
        assert_eq!(next, 0);
        assert!(self.most_copies_under_way(|joining| joining.source) <= 4.0);
        assert!(self.most_copies_under_way(|joining| joining.to) <= 8.0);
        changed
    }

    fn zones(&self, range: &Range) -> usize {
        range.replicas.iter().map(|node| &self.map.nodes[node].zone).collect::<BTreeSet<_>>().len()
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.round();
        }
    }

    /// Runs until nothing has changed for longer than a leaver stays.
    fn settle(&mut self) {
        let mut quiet = 0;
        for _ in 0..2000 {
            quiet = if self.round() { 0 } else { quiet + 1 };
            while self.awaits_a_reboot() {
                self.round();
                quiet = 0;
            }
            if quiet > 130 {
                return;
            }
        }
        panic!("placement does not settle");
    }

    fn awaits_a_reboot(&mut self) -> bool {
        !self.dead.is_empty()
            && self
                .with_stores(|map, stores| waiting_for(map, stores))
                .iter()
                .any(|it| it.contains("rebooting"))
    }

    /// The part of all places that a store holds.
    fn holds(&self, node: NodeId) -> f64 {
        self.map.ranges.iter().filter(|range| range.involves(node)).map(|range| range.span.fraction()).sum()
    }

    fn assert_even(&self, nodes: std::ops::RangeInclusive<NodeId>) {
        let fair = 3.0 / nodes.clone().count() as f64;
        for node in nodes {
            assert!((0.5..=1.5).contains(&(self.holds(node) / fair)), "{node} holds {}", self.holds(node));
        }
        assert!(self.map.ranges.iter().all(|range| self.zones(range) == 3));
    }
}

#[test]
fn a_new_cluster_is_even_and_scattered_unless_it_is_small() {
    for (stores, peers) in [(3, 2..=2), (6, 2..=2), (12, 8..=8), (24, 14..=16), (300, 12..=24)] {
        let mut model = Model::new(stores, 3);
        let counts: BTreeSet<usize> = (1..=stores).map(|node| model.peers(node)).collect();
        assert!(counts.iter().all(|count| peers.contains(count)), "{stores} stores have {counts:?} peers");
        assert!(model.map.ranges.len() <= 4 * stores as usize);
        assert!(!model.round());
        model.assert_even(1..=stores);
    }
}

#[test]
fn an_empty_cluster_becomes_even_whichever_stores_came_first() {
    for stores in [6, 9, 12, 60] {
        let mut model = Model::new(3, 3);
        (4..=stores).for_each(|node| model.add(node, node % 3, false));
        model.settle();
        let count = |node| model.map.ranges.iter().filter(|range| range.involves(node)).count();
        let counts: BTreeSet<usize> = (1..=stores).map(count).collect();
        assert!(
            counts.last().unwrap() - counts.first().unwrap() <= 1,
            "{stores} stores hold {counts:?} ranges"
        );
    }
}

#[test]
fn odd_clusters_settle() {
    for (stores, zones) in [(3, 2), (4, 2), (4, 3), (5, 3), (7, 3), (10, 5), (11, 2)] {
        let mut model = Model::new(stores, zones);
        model.settle();
        assert!((1..=stores).all(|node| model.holds(node) > 0.0));
    }
}

#[test]
fn six_stores_grow_to_twenty_four_and_back() {
    let mut model = Model::new(6, 3);
    (7..=24).for_each(|node| model.add(node, node % 3, false));
    model.settle();
    model.assert_even(1..=24);
    let replicas = 3 * model.map.ranges.len();
    assert!(model.moves <= replicas * 3 / 4, "{} copies, of {replicas} replicas", model.moves);
    let peers: Vec<usize> = (1..=24).map(|node| model.peers(node)).collect();
    assert!(peers.iter().all(|&count| count >= 6), "{peers:?}");

    model.map.nodes.range_mut(7..).for_each(|(_, node)| node.draining = true);
    model.settle();
    model.assert_even(1..=6);
    assert!((7..=24).all(|node| model.holds(node) == 0.0));
}

#[test]
fn a_lost_domain_is_made_up_for_and_used_again() {
    let mut model = Model::new(6, 3);
    model.dead = [(3, model.now), (6, model.now)].into();
    assert!((0..30).all(|_| !model.round()), "it is too soon to give up on them");
    assert_eq!(model.with_stores(|map, stores| trim(map, stores)), Time::ZERO);
    model.settle();
    assert_eq!(model.holds(3) + model.holds(6), 0.0);

    model.dead.clear();
    model.settle();
    model.assert_even(1..=6);
}

#[test]
fn a_drain_gives_way_to_repair_when_too_few_other_stores_are_left() {
    let mut model = Model::new(5, 3);
    model.map.nodes.range_mut(4..).for_each(|(_, node)| node.draining = true);
    model.settle();
    model.dead = [(1, model.now), (2, model.now)].into();
    model.settle();
    assert_eq!([1, 2, 3, 4, 5].map(|node| model.holds(node).round()), [0.0, 0.0, 1.0, 1.0, 1.0]);
    assert!(model.with_stores(|map, stores| waiting_for(map, stores))[0].contains("a store to drain to"));

    model.dead.clear();
    model.settle();
    assert_eq!(model.holds(4) + model.holds(5), 0.0);
}

#[test]
fn trimming_waits_for_every_replica_and_the_newest_map() {
    let mut model = Model::new(6, 3);
    let history = model.map.settings.history;
    assert_eq!(model.with_stores(|map, stores| trim(map, stores)), model.now - history);
    let stale =
        model.with_stores(|map, stores| trim(&Map { version: map.version - 1, ..map.clone() }, stores));
    assert_eq!(stale, Time::ZERO);
    model.copies.remove(&4);
    assert_eq!(model.with_stores(|map, stores| trim(map, stores)), Time::ZERO);
}

/// Otherwise it must copy from the one that is ahead, which may be lost just then.
#[test]
fn rule_9_trimming_waits_for_the_slowest_replica() {
    let mut model = Model::new(3, 3);
    let behind = model.now - Duration::from_secs(5);
    let lagging = model.reports(1).into_iter().map(|it| RangeReport {
        durable: Some(behind),
        released: Some(behind),
        ..it
    });
    let lagging = Vec::from_iter(lagging);
    let trimmed = model.with_stores(|map, stores| {
        let mut stores = stores.clone();
        stores.get_mut(&1).unwrap().ranges = &lagging;
        trim(map, &stores)
    });
    assert_eq!(trimmed, behind - model.map.settings.history);
}

#[test]
fn rule_60_a_replica_that_is_leaving_stays_until_the_others_are_past_an_imports_record_and_no_longer() {
    let mut model = Model::new(3, 3);
    model.add(4, 0, true);
    model.map.ranges[0].leaving.push(4);
    let (app, name, families, ends) = Default::default();
    let phase = Phase::Committed(model.now + 3 * ROUND);
    model.map.import = Some(Import { id: model.now, app, name, families, ends, phase, earlier: Vec::new() });
    let stays = [(); 4].map(|()| {
        model.round();
        model.map.ranges[0].involves(4)
    });
    assert_eq!(stays, [true, true, false, false]);
}

#[test]
fn large_and_hot_ranges_split_but_not_for_ever() {
    let mut model = Model::new(6, 3);
    model.bytes = 100e9;
    model.settle();
    assert_eq!(model.map.ranges.len(), 32);
    model.operations = (100e3, 200e3);
    model.settle();
    assert_eq!(model.map.ranges.len(), 34, "a split does not wait as a move does");
    model.run(imbalance::MIN_AGE);
    model.settle();
    assert_eq!(model.map.ranges.len(), 34);
    let hot = model.map.ranges[0].replicas[0];
    assert!(model.holds(hot) < 0.45, "the hot key's store is relieved of other ranges");
}

#[test]
fn ranges_stop_splitting_when_the_map_has_no_room_for_more() {
    let mut model = Model::new(6, 3);
    let whole = Range::new(Span::ALL, vec![1, 2, 3]);
    let mut ranges = vec![whole; hence_wire::map::MAX_RANGES - 1];
    model.with_stores(|map, stores| {
        let seen = StoreReports::new(map, stores);
        assert!(shape::split(&mut ranges, &seen));
        assert!(!shape::split(&mut ranges, &seen));
    });
    assert_eq!(ranges.len(), hence_wire::map::MAX_RANGES);
}

#[test]
fn spares_come_and_go_with_the_load() {
    let mut model = Model::new(3, 3);
    (4..=12).for_each(|node| model.add(node, node % 3, true));
    let serving = |model: &Model| (1..=12).filter(|&node| model.holds(node) > 0.0).count();
    model.settle();
    assert_eq!(serving(&model), 3);
    model.operations.0 = 500e3;
    model.settle();
    assert_eq!(serving(&model), 9);
    model.operations.0 = 850e3;
    model.settle();
    assert_eq!(serving(&model), 12);
    model.operations.0 = 0.0;
    model.settle();
    assert_eq!(serving(&model), 3);
}

#[test]
fn a_lost_store_is_made_up_for_by_a_replacement_and_a_spare() {
    for (zone, spare) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut model = Model::new(6, 3);
        model.bytes = 2.0 * 0.54 * DISK;
        model.settle();
        model.add(7, zone, spare);
        model.dead = [(6, model.now)].into();
        model.settle();
        assert_eq!(model.holds(6), 0.0);
        assert!(model.holds(7) > 0.25 && !model.map.nodes[&7].draining);
        assert_eq!(model.room(), Room::Ample);
    }
}

#[test]
fn a_repair_that_fits_nowhere_waits_for_storage() {
    let mut model = Model::new(6, 3);
    model.bytes = 2.0 * 0.67 * DISK;
    model.settle();
    model.dead = [(6, model.now)].into();
    model.settle();
    assert!(model.holds(6) > 0.0);
    assert!(model.with_stores(|map, stores| waiting_for(map, stores))[0].contains("with room"));
    let warning = model.with_stores(|map, stores| disk_warning(map, stores, Room::Ample));
    assert!(warning.unwrap().contains("add storage"));

    model.add(7, 0, false);
    model.settle();
    assert_eq!(model.holds(6), 0.0);
}

#[test]
fn two_full_stores_shed_their_ranges_and_stop_no_write() {
    let mut model = Model::new(6, 3);
    model.bytes = 0.4 * DISK;
    model.settle();
    assert!(model.map.ranges.iter().any(|range| range.involves(1) && range.involves(2)));
    model.disks = [(1, 0.0), (2, 0.0)].into();
    for _ in 0..400 {
        assert_eq!(model.room(), Room::Ample);
        model.round();
    }
    assert_eq!(model.holds(1) + model.holds(2), 0.0);
}

#[test]
fn a_full_cluster_takes_only_deletes_until_storage_is_added() {
    let mut model = Model::new(3, 3);
    model.bytes = 0.76 * DISK;
    model.settle();
    assert_eq!(model.room(), Room::ForDeletes);
    model.add(4, 1, false);
    model.settle();
    assert_eq!(model.room(), Room::Ample);
}

#[test]
fn a_small_disk_gets_less() {
    for bytes in [1e6, 0.5 * DISK] {
        let mut model = Model::new(6, 3);
        model.bytes = bytes;
        model.disks.insert(1, DISK / 4.0);
        model.settle();
        assert!((0.1..0.3).contains(&model.holds(1)), "it holds {}", model.holds(1));
    }
}

#[test]
fn spares_come_and_go_with_disk_use() {
    let mut model = Model::new(3, 3);
    (4..=12).for_each(|node| model.add(node, node % 3, true));
    for (disks_worth, serving) in [(0.5, 3), (0.6, 6), (0.4, 6), (0.3, 3)] {
        model.bytes = disks_worth * DISK;
        model.settle();
        assert_eq!((1..=12).filter(|&node| model.holds(node) > 0.0).count(), serving, "at {disks_worth}");
    }
}

#[test]
fn a_lost_store_is_copied_from_many_to_many_at_once() {
    for (stores, sources, targets) in [(12, 8, 3), (24, 11, 7), (60, 12, 12)] {
        let mut model = Model::new(stores, 3);
        model.bytes = 0.1 * DISK * f64::from(stores);
        model.map.settings.range_bytes = u64::MAX;
        model.dead = [(1, model.now)].into();
        while !model.round() {}
        assert!(model.moves_by(|joining| joining.source).len() >= sources, "{stores} stores");
        assert!(model.moves_by(|joining| joining.to).len() >= targets, "{stores} stores");
        let version = model.map.version;
        model.settle();
        assert!(model.map.version - version <= 12, "{} writes of the map", model.map.version - version);
        assert_eq!(model.moves, 12);
        model.assert_even(2..=stores);
    }
}

#[test]
fn a_slow_store_gets_less_but_only_under_load() {
    let mut model = Model::new(12, 3);
    model.speeds = (1..=12).map(|node| (node, if node == 1 { 10e3 } else { 40e3 })).collect();
    model.operations.0 = 100.0;
    model.settle();
    assert_eq!(model.moves, 0);

    model.operations.0 = 50e3;
    model.run(imbalance::MIN_AGE);
    model.settle();
    let busy = |node| model.effort(node).unwrap().busy;
    assert!(model.holds(1) > 0.0 && (1..=12).all(|node| busy(node) < 0.6), "it is {} busy", busy(1));
    assert!(model.map.ranges.iter().all(|range| model.zones(range) == 3));
}

#[test]
fn no_range_moves_while_stores_take_turns_at_being_slow() {
    let mut model = Model::new(12, 3);
    (model.bytes, model.operations.0) = (100e9, 80e3);
    for slow in (1..=12).cycle().take(15) {
        model.speeds = (1..=12).map(|node| (node, if node == slow { 25e3 } else { 40e3 })).collect();
        model.run(Duration::from_secs(40));
    }
    assert_eq!(model.moves, 0);
}

#[test]
fn small_ranges_are_repaired_as_many_at_a_time_as_their_bytes_allow() {
    for (bytes, count, at_once) in [(1 << 20, 512, 256), (2_u64 << 30, 512, 128)] {
        let mut model = Model::new(6, 3);
        model.bytes = bytes as f64;
        model.map.settings.range_bytes = bytes / count;
        model.settle();
        assert_eq!(model.map.ranges.len() as u64, count);
        model.dead = [(1, model.now)].into();
        while !model.round() {}
        assert_eq!(model.moves_by(|joining| joining.to).values().sum::<usize>(), at_once);
        assert_eq!(model.moves_by(|joining| joining.source).len(), 2);
    }
}

#[test]
fn a_range_with_no_whole_copy_moves_only_to_a_store_with_room_for_it() {
    for (disk, has_room) in [(DISK, true), (1e6, false)] {
        let mut model = Model::new(3, 3);
        model.bytes = 0.1 * DISK;
        model.settle();
        model.add(4, 0, false);
        model.disks.insert(4, disk);
        model.map.nodes.get_mut(&3).unwrap().draining = true;
        let damage = |report| RangeReport { durable: None, is_damaged: true, ..report };
        let reports = [1, 2, 3, 4].map(|node| Vec::from_iter(model.reports(node).into_iter().map(damage)));
        let store_report = |(node, ranges): (NodeId, _)| {
            let (silent, map_version, space) = (Duration::ZERO, model.map.version, Some(model.space(node)));
            (node, StoreReport { silent, map_version, ranges, space, effort: None })
        };
        let stores = (1..).zip(reports.iter().map(Vec::as_slice)).map(store_report).collect();
        improve(&mut model.map, &stores, &mut model.imbalance, Moment(0));
        assert_eq!(model.holds(4) > 0.0, has_room);
    }
}

#[test]
fn copies_stay_on_three_machines_through_repairs_drains_and_spares() {
    for (stores, machines, zones) in [(12, 6, 3), (12, 6, 2), (10, 5, 3), (20, 5, 2)] {
        let mut model = Model::on_machines(stores, machines, zones);
        let on = |machine| (1..=stores).filter(move |node| node % machines == machine);
        model.dead = on(3).map(|node| (node, model.now)).collect();
        model.settle();
        on(2).for_each(|node| model.map.nodes.get_mut(&node).unwrap().draining = true);
        model.settle();
        assert!(on(3).chain(on(2)).all(|node| model.holds(node) == 0.0));
        for spare in 31..=34 {
            model.add(spare, 0, true);
            model.put(spare, 31);
        }
        for operations in [2e6, 0.0] {
            model.operations.0 = operations;
            model.settle();
            assert_eq!(model.holds(31) > 0.0, operations > 0.0);
        }
    }
}

#[test]
fn copies_that_share_a_machine_move_apart_as_soon_as_there_is_another() {
    let mut model = Model::new(3, 2);
    model.put(3, 1);
    model.add(4, 0, false);
    model.put(4, 2);
    model.settle();
    assert_eq!(model.crowded(), model.map.ranges.len());
    assert!(
        model.with_stores(|map, stores| waiting_for(map, stores))[0].contains("on a machine that has none")
    );
    model.add(5, 1, true);
    model.settle();
    assert_eq!(model.crowded(), 0);
}

#[test]
fn a_repair_waits_rather_than_put_two_copies_on_a_machine() {
    let mut model = Model::on_machines(6, 3, 3);
    model.dead = [3, 6].map(|node| (node, model.now)).into();
    model.settle();
    assert!(model.holds(3) + model.holds(6) > 0.99);
}

#[test]
fn a_replica_that_lacks_rows_is_listed_for_dispatchers() {
    let mut model = Model::new(12, 3);
    assert_eq!(model.with_stores(|map, stores| lacking(map, stores)), [].into());
    model.copies.get_mut(&2).unwrap().pop();
    assert_eq!(model.with_stores(|map, stores| lacking(map, stores)), [2].into());
}

#[test]
fn the_stores_that_are_wanted_follow_the_load_and_the_data() {
    let mut model = Model::new(6, 3);
    model.settle();
    let mut wanted_at = |operations, disks_full: f64| {
        (model.operations.0, model.bytes) = (operations, disks_full * DISK / 3.0);
        model.with_stores(|map, stores| wanted_stores(map, stores)).unwrap()
    };
    let loads = [(0.0, 0.1), (0.0, 2.9), (0.0, 4.9), (0.0, 1.3), (850e3, 0.1)];
    assert_eq!(loads.map(|(operations, data)| wanted_at(operations, data)), [3, 6, 10, 4, 13]);
}

/// Twelve stores with so many bytes between each zone's, of which one zone has just gone silent.
fn without_a_zone(bytes: f64) -> (Model, Vec<Range>) {
    let mut model = Model::new(12, 3);
    model.bytes = bytes;
    model.settle();
    model.dead = [3, 6, 9, 12].map(|node| (node, model.now)).into();
    let ranges = model.map.ranges.clone();
    (model, ranges)
}

#[test]
fn a_large_zone_has_the_time_of_a_reboot_and_no_more() {
    let (mut model, before) = without_a_zone(300e9);
    model.run(Duration::from_secs(299));
    assert_eq!(model.map.ranges, before);
    let waiting = model.with_stores(|map, stores| waiting_for(map, stores));
    assert!(matches!(&waiting[..], [only] if only.contains("down for 300 s")), "{waiting:?}");
    model.run(Duration::from_secs(2));
    assert_ne!(model.map.ranges, before);
}

#[test]
fn the_wait_is_as_long_as_the_copying_and_ends_for_a_drain_or_a_second_loss() {
    let (mut model, before) = without_a_zone(8e9);
    model.run(Duration::from_secs(28));
    assert_eq!(model.map.ranges, before);
    model.run(Duration::from_secs(3));
    assert_ne!(model.map.ranges, before);

    let changes: [fn(&mut Model); 2] =
        [|it| it.map.nodes.get_mut(&3).unwrap().draining = true, |it| _ = it.dead.insert(1, it.now)];
    for change in changes {
        let (mut model, before) = without_a_zone(300e9);
        model.run(Duration::from_secs(20));
        change(&mut model);
        model.run(Duration::from_secs(2));
        assert_ne!(model.map.ranges, before);
    }
}

#[test]
fn moves_are_called_off_when_their_store_returns() {
    let (mut model, before) = without_a_zone(8e9);
    while !model.round() {}
    assert!(!model.moves_by(|it| it.from).is_empty());
    model.dead.clear();
    model.round();
    assert_eq!(model.map.ranges, before);
}
