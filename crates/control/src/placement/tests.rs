//! Placement against model stores, which copy a range in a few rounds and say so.

use std::collections::BTreeSet;

use lattice::{Place, Span};
use wire::map::{Node, Role};
use wire::{Address, Settings};

use super::*;

const ROUND: Duration = Duration::from_millis(250);

struct Model {
    map: Map,
    now: Time,
    /// When each dead store died.
    dead: BTreeMap<NodeId, Time>,
    /// Each store's whole copies.
    copies: BTreeMap<NodeId, Vec<Span>>,
    bytes: f64,
    /// Operations a second that are spread evenly, and those on one key.
    operations: (f64, f64),
    moves: usize,
}

impl Model {
    fn new(stores: u32, zones: u32) -> Model {
        let map = Map {
            version: 1,
            secret: [0; 32],
            settings: Settings::default(),
            nodes: BTreeMap::new(),
            ledgers: Vec::new(),
            ranges: Vec::new(),
            apps: BTreeMap::new(),
        };
        let (dead, copies) = Default::default();
        let now = Time::from_millis(1_000_000);
        let mut model = Model { map, now, dead, copies, bytes: 1e6, operations: (0.0, 0.0), moves: 0 };
        (1..=stores).for_each(|node| model.add(node, node % zones, false));
        assert!(model.round());
        for range in &model.map.ranges {
            range.replicas.iter().for_each(|&node| model.copies.entry(node).or_default().push(range.span));
        }
        model
    }

    fn add(&mut self, id: NodeId, zone: u32, spare: bool) {
        let roles = [(Role::Store, Address::from(([127, 0, 0, 1], id as u16)))].into();
        let (name, zone) = (id.to_string(), zone.to_string());
        self.map
            .nodes
            .insert(id, Node { name, zone, dir: String::new(), roles, url: None, draining: spare, spare });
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
                bytes: (self.bytes * range.span.fraction()) as u64,
                operations_per_second: (self.operations.0 * range.span.fraction() + hot) as u32,
            }
        };
        self.map.ranges.iter().filter(|range| range.involves(node)).map(report).collect()
    }

    fn with_stores<T>(&mut self, act: impl FnOnce(&mut Map, &Stores) -> T) -> T {
        let reports: Vec<_> = self.map.nodes.keys().map(|&node| (node, self.reports(node))).collect();
        let map_version = self.map.version;
        let silent = |node| self.dead.get(node).map_or(Duration::ZERO, |&died| self.now.since(died));
        let stores = reports
            .iter()
            .map(|(node, ranges)| (*node, Sighting { silent: silent(node), map_version, ranges }));
        act(&mut self.map, &stores.collect())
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
            self.copies.insert(node, kept.iter().map(|range| range.span).collect());
        }
        let founded = !self.map.ranges.is_empty();
        let changed = self.with_stores(improve);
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
        changed
    }

    fn zones(&self, range: &Range) -> usize {
        range.replicas.iter().map(|node| &self.map.nodes[node].zone).collect::<BTreeSet<_>>().len()
    }

    /// Runs until nothing has changed for longer than a leaver stays.
    fn settle(&mut self) {
        let mut quiet = 0;
        for _ in 0..2000 {
            quiet = if self.round() { 0 } else { quiet + 1 };
            if quiet > 130 {
                return;
            }
        }
        panic!("placement does not settle");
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
fn a_new_cluster_is_even_and_in_few_sets() {
    for stores in [3, 6, 24, 300] {
        let mut model = Model::new(stores, 3);
        let sets: BTreeSet<_> = model.map.ranges.iter().map(|range| &range.replicas).collect();
        assert_eq!(sets.len() as u32, stores / 3);
        assert!(!model.round());
        model.assert_even(1..=stores);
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
    assert!(model.moves <= 72, "{} copies for 72 of 96 replicas to move", model.moves);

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

#[test]
fn large_and_hot_ranges_split_but_not_for_ever() {
    let mut model = Model::new(6, 3);
    model.bytes = 100e9;
    model.settle();
    assert_eq!(model.map.ranges.len(), 32);
    model.operations = (100e3, 200e3);
    model.settle();
    assert_eq!(model.map.ranges.len(), 34);
    let hot = model.map.ranges[0].replicas[0];
    assert!(model.holds(hot) < 0.45, "the hot key's store is relieved of other ranges");
}

#[test]
fn spares_come_and_go_with_the_load() {
    let mut model = Model::new(3, 3);
    (4..=12).for_each(|node| model.add(node, node % 3, true));
    let serving = |model: &Model| (1..=12).filter(|&node| model.holds(node) > 0.0).count();
    model.settle();
    assert_eq!(serving(&model), 3);
    model.operations.0 = 850e3;
    model.settle();
    assert_eq!(serving(&model), 9);
    model.operations.0 = 0.0;
    model.settle();
    assert_eq!(serving(&model), 3);
}
