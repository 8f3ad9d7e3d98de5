//! Choosing which moves to begin.
//!
//! A replica moves because it must (its store is gone, failing, draining or full, or on another replica's machine),
//! because it shares a failure domain needlessly, or because the move lowers the higher [utilization](super::cost) of
//! the two stores. In every case it goes to the store that keeps the most failure domains and then has the lowest
//! utilization, among those on other machines whose disks have room for it beside the copies already on their way.
//! A move for balance begins at once only if the target holds less than its share. Others [wait](super::imbalance).
//! As many moves begin at once as their sources and targets can bear, each from the replica with the least to send.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use hence_wire::import::Phase;
use hence_wire::map::{MachineId, Move, NodeId, Range};
use hence_wire::{Space, Table};

use super::cost::{Capacity, Demand, ROOMY, SPARE, speed};
use super::moves::{planned, without};
use super::reprieve::Reprieve;
use super::store_reports::StoreReports;
use super::{COPIES, MIN_ZONES};

/// How many ranges one store may be joining, which is as many as it copies at a time.
const JOINS: f64 = 8.0;
/// How many copies one store may be the source of. It has reads to answer too.
const SENDS: f64 = 4.0;
/// How many of either balancing may cause. It is never urgent, and leaves room for repair.
const FOR_BALANCING: f64 = 2.0;
/// A range that is smaller than this counts as part of a copy, by its bytes. A move takes a few heartbeats
/// however small it is, so a repair that took a fixed number at a time would spend its time waiting.
const WHOLE_COPY_BYTES: f64 = (64 << 20) as f64;
/// A move for balance must leave its target this far below where its source was. Less may be noise.
const MARGIN: f64 = 0.1;
/// The same for a store that [is new](Store::is_new). It has only to cover the wavering of disks' free space.
const NEW_MARGIN: f64 = 0.01;
/// How many ranges a store that is new may give up in a round. It bounds the time that a round takes.
const NEW_MOVES_A_ROUND: usize = 16;
/// Among moves that are about as good, each range that the target already shares with the other replicas
/// counts as this much more utilization. So a cluster that grows becomes scattered.
const OVERLAP: f64 = 0.01;

/// How much of a copy it is to move the range. An empty one counts too, so that sources take turns.
fn copies(range: Demand) -> f64 {
    range.bytes.clamp(1.0, WHOLE_COPY_BYTES) / WHOLE_COPY_BYTES
}

/// A store that is up and has measured its disk, as it will be once the moves under way are done.
struct Store {
    zone: usize,
    machine: MachineId,
    capacity: Capacity,
    demand: Demand,
    /// The bytes on its disk, and those of the copies that are on their way to it.
    committed: f64,
    /// The part of those that is in ranges which are moving away.
    outgoing: f64,
    /// Its bytes for each part of all places that it holds, rubbish included.
    density: f64,
    joins: f64,
    duty: Duty,
}

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    Serving,
    /// A spare that is not in use.
    Standby,
    Draining,
}

impl Store {
    fn utilization(&self) -> f64 {
        self.capacity.utilization(self.demand)
    }

    /// Whether it has next to no data and no load, as in a cluster that has just been started. Its ranges then cost
    /// nothing to move, so they are spread exactly and quickly, before the data comes.
    fn is_new(&self) -> bool {
        self.demand.bytes < WHOLE_COPY_BYTES && self.utilization() <= self.capacity.stand_in(self.demand)
    }

    /// Its utilization if it took the range.
    fn cost(&self, range: Demand) -> f64 {
        let utilization = self.capacity.utilization(self.demand + range);
        if self.duty == Duty::Standby { utilization.max(SPARE) } else { utilization }
    }
}

/// A store that could take a replica's place.
#[derive(Clone, Copy)]
struct Offer {
    node: NodeId,
    /// How many failure domains the range would be in.
    zones: usize,
    cost: f64,
    is_standby: bool,
    joins: f64,
}

/// The stores and ranges of one round of placement.
pub struct Planner<'a> {
    seen: &'a StoreReports<'a>,
    /// The failure domain of every store in the map, by number.
    zones: BTreeMap<NodeId, usize>,
    stores: BTreeMap<NodeId, Store>,
    /// How many copies each store is the source of.
    sends: BTreeMap<NodeId, f64>,
    /// How many ranges each pair of stores has in common, either way round.
    shared: Table<(NodeId, NodeId), usize>,
    reprieve: Reprieve,
    /// By range.
    demands: Vec<Demand>,
    /// The spares that have been given a range in this round.
    pub brought_in: Vec<NodeId>,
    /// The stores that a move would relieve, whether or not it has begun.
    pub overloaded: Vec<NodeId>,
}

impl<'a> Planner<'a> {
    /// Adds up what each store holds and is about to be given.
    pub fn new(ranges: &[Range], seen: &'a StoreReports<'a>) -> Planner<'a> {
        let mut names: Vec<&str> = seen.all().map(|node| seen.map.zone(node)).collect();
        names.sort_unstable();
        let number = |node| names.partition_point(|name| *name < seen.map.zone(node));
        let zones: BTreeMap<NodeId, usize> = seen.all().map(|node| (node, number(node))).collect();

        let all_space: f64 =
            seen.fit.iter().filter_map(|&node| seen.space(node)).map(|it| it.capacity as f64).sum();
        let all_effort = seen.all_effort();
        let store = |node: NodeId| {
            let space = seen.space(node)?;
            let width = COPIES as f64 * space.capacity as f64 / all_space.max(1.0);
            let most = f64::from(seen.map.settings.store_operations);
            let operations = seen.effort(node).map_or(most, |own| speed(own, all_effort).min(most));
            let duty = match (seen.draining(node), seen.map.nodes[&node].spare) {
                (false, _) => Duty::Serving,
                (true, true) => Duty::Standby,
                (true, false) => Duty::Draining,
            };
            let store = Store {
                zone: zones[&node],
                machine: seen.map.machine(node),
                capacity: Capacity { space, operations, width },
                demand: Demand::default(),
                committed: space.used as f64,
                outgoing: 0.0,
                density: space.used as f64 / seen.whole_width(node).max(f64::MIN_POSITIVE),
                joins: 0.0,
                duty,
            };
            Some((node, store))
        };
        let stores = seen.all().filter_map(store).collect();
        let demands = ranges.iter().map(|range| seen.demand(range)).collect();
        let mut planner = Planner {
            seen,
            zones,
            stores,
            sends: BTreeMap::new(),
            shared: Table::default(),
            reprieve: Reprieve::of(seen),
            demands,
            brought_in: Vec::new(),
            overloaded: Vec::new(),
        };
        ranges.iter().enumerate().for_each(|(index, range)| planner.count(range, index));
        planner
    }

    fn count(&mut self, range: &Range, index: usize) {
        let (demand, planned) = (self.demands[index], planned(range));
        for &one in &planned {
            planned.iter().for_each(|&other| *self.shared.entry((one, other)).or_default() += 1);
        }
        range
            .joining
            .iter()
            .for_each(|joining| *self.sends.entry(joining.source).or_default() += copies(demand));
        let joiners = range.joining.iter().map(|joining| &joining.to);
        for &node in range.replicas.iter().chain(&range.leaving).chain(joiners) {
            let Some(store) = self.stores.get_mut(&node) else { continue };
            let is_whole = self.seen.durable(node, range).is_some();
            if self.seen.is_failing(node, range) {
                store.duty = Duty::Draining;
            }
            if planned.contains(&node) {
                store.demand = store.demand + demand;
                store.committed += if is_whole { 0.0 } else { demand.bytes };
                store.joins += if range.replicas.contains(&node) { 0.0 } else { copies(demand) };
            } else if is_whole {
                store.outgoing += store.density * demand.width;
            }
        }
    }

    /// Begins the moves that are called for: repairs first, and balancing only if no store is gone. The `lasting` stores have
    /// been overloaded for long.
    pub fn begin_moves(&mut self, ranges: &mut [Range], lasting: &[NodeId]) {
        let seen = self.seen;
        // The ranges with the fewest replicas that can keep up get the first turns to copy.
        let is_unable = |node: NodeId| seen.gone(node) || seen.space(node).is_some_and(Space::is_full);
        let mut order: Vec<usize> = (0..ranges.len()).collect();
        order.sort_by_cached_key(|&index| {
            Reverse(ranges[index].replicas.iter().filter(|&&node| is_unable(node)).count())
        });
        order.into_iter().for_each(|index| self.repair(&mut ranges[index], index));
        // Each move would have an import's commands read all their input again.
        let is_importing = seen.map.import.as_ref().is_some_and(|import| import.phase == Phase::Staging);
        if !is_importing && !ranges.iter().flat_map(|range| &range.replicas).any(|&node| seen.gone(node)) {
            self.balance(ranges, lasting);
        }
    }

    /// Whether the store is full, and either lacks the range or has not yet been relieved of enough. For
    /// one that cannot fold, no amount is known to be enough.
    fn must_shed(&self, node: NodeId, range: &Range) -> bool {
        self.stores.get(&node).is_some_and(|store| {
            let is_relieved =
                !store.capacity.space.is_blocked && store.capacity.fits(store.committed - store.outgoing);
            store.capacity.space.is_full() && !(is_relieved && self.seen.durable(node, range).is_some())
        })
    }

    /// Whether the store has ranges to shed, and none of them has anywhere to go.
    pub fn is_stuck(&self, node: NodeId, ranges: &[Range]) -> bool {
        let is_to_go =
            |(_, range): &(usize, &Range)| self.must_shed(node, range) && planned(range).contains(&node);
        let mut to_go = ranges.iter().enumerate().filter(is_to_go).peekable();
        to_go.peek().is_some() && to_go.all(|(index, range)| self.offers(range, index, node).next().is_none())
    }

    /// The stores that could take the place of `from`, busy or not.
    fn offers(&self, range: &Range, index: usize, from: NodeId) -> impl Iterator<Item = Offer> {
        let demand = self.demands[index];
        let staying = without(&planned(range), from);
        let taken: Vec<MachineId> = staying.iter().map(|&node| self.seen.map.machine(node)).collect();
        let mut others: Vec<Option<usize>> =
            staying.iter().map(|node| self.zones.get(node).copied()).collect();
        others.sort_unstable();
        others.dedup();
        self.stores.iter().filter_map(move |(&node, store)| {
            let zones = others.len() + usize::from(!others.contains(&Some(store.zone)));
            let has_room = store.capacity.fits(store.committed + demand.bytes);
            let is_apart = zones >= MIN_ZONES && !taken.contains(&store.machine);
            (store.duty != Duty::Draining && is_apart && has_room && !range.needs(node)).then(|| Offer {
                node,
                zones,
                cost: store.cost(demand),
                is_standby: store.duty == Duty::Standby,
                joins: store.joins,
            })
        })
    }

    /// A factor a little above one, for the ranges that `to` shares with the replicas that would stay.
    fn overlap(&self, range: &Range, from: NodeId, to: NodeId) -> f64 {
        let staying = range.replicas.iter().filter(|&&node| node != from);
        1.0 + OVERLAP * staying.filter_map(|&node| self.shared.get(&(to, node))).sum::<usize>() as f64
    }

    /// The whole copy to take the range from, if one has fewer than `limit` others to send. With nothing
    /// to copy from, a move would only put the last copies at risk. The store that is being relieved
    /// comes last among equals. If no copy is whole a damaged one will do, as its sound rows need three copies too.
    fn source(&self, range: &Range, from: NodeId, limit: f64) -> Option<NodeId> {
        let sends = |node: NodeId| self.sends.get(&node).copied().unwrap_or(0.0);
        let holders = range.replicas.iter().chain(&range.leaving).copied();
        let is_whole = |node: NodeId| self.seen.durable(node, range).is_some();
        let has_whole = holders.clone().any(is_whole);
        let usable =
            holders.filter(|&node| if has_whole { is_whole(node) } else { self.seen.has_part(node, range) });
        // One that cannot fold soon falls too far behind to give a copy.
        let is_blocked = |node: NodeId| self.seen.space(node).is_some_and(|space| space.is_blocked);
        let best = usable.min_by_key(|&node| (is_blocked(node), sends(node).to_bits(), node == from));
        best.filter(|&node| sends(node) < limit)
    }

    fn begin(&mut self, range: &mut Range, index: usize, from: NodeId, to: NodeId, source: NodeId) {
        let demand = self.demands[index];
        *self.sends.entry(source).or_default() += copies(demand);
        if let Some(store) = self.stores.get_mut(&from) {
            store.demand = store.demand - demand;
            if self.seen.durable(from, range).is_some() {
                store.outgoing += store.density * demand.width;
            }
        }
        let store = self.stores.get_mut(&to).expect("it made an offer");
        store.demand = store.demand + demand;
        store.committed += demand.bytes;
        store.joins += copies(demand);
        if std::mem::replace(&mut store.duty, Duty::Serving) == Duty::Standby {
            self.brought_in.push(to);
        }
        for other in planned(range).into_iter().filter(|&node| node != from) {
            [(to, other), (other, to)]
                .into_iter()
                .for_each(|pair| *self.shared.entry(pair).or_default() += 1);
        }
        range.leaving.retain(|&node| node != to);
        range.joining.push(Move {
            from,
            to,
            source,
            after: self.seen.map.version,
            is_for_absence: self.seen.gone(from),
        });
    }

    /// Replaces replicas that are gone, failing, draining or full, or share a machine, or needlessly a failure domain.
    fn repair(&mut self, range: &mut Range, index: usize) {
        let seen = self.seen;
        let mut replicas = range.replicas.clone();
        replicas.sort_by_key(|&node| (!seen.gone(node), !self.must_shed(node, range), !seen.draining(node)));
        for from in replicas {
            let nodes = planned(range);
            let spread = seen.map.zones(&nodes);
            let is_draining = seen.draining(from) && !self.brought_in.contains(&from);
            let is_lost =
                seen.gone(from) && !self.reprieve.covers(from, range, seen) || seen.is_failing(from, range);
            let is_crowded = seen.map.shares_machine(from, &without(&nodes, from));
            let least = match is_lost || is_draining || is_crowded || self.must_shed(from, range) {
                _ if !nodes.contains(&from) => continue,
                true => MIN_ZONES,
                false if spread < COPIES && range.joining.is_empty() && seen.up(from) => spread + 1,
                false => continue,
            };
            // Among stores that are lightly used, one that can begin now comes first, so that many
            // copy at once. A spare is not brought in merely because the others are busy.
            let rank = |offer: &Offer| {
                (
                    Reverse(offer.zones),
                    offer.cost.max(SPARE).to_bits(),
                    offer.is_standby,
                    offer.joins >= JOINS,
                    offer.cost.to_bits(),
                )
            };
            let best = self.offers(range, index, from).min_by_key(rank);
            if let Some(offer) = best.filter(|offer| offer.zones >= least && offer.joins < JOINS)
                && let Some(source) = self.source(range, from, SENDS)
            {
                self.begin(range, index, from, offer.node, source);
            }
        }
    }

    /// Moves a range from each store for which that is a clear gain, the most utilized first.
    fn balance(&mut self, ranges: &mut [Range], lasting: &[NodeId]) {
        let seen = self.seen;
        let mut held: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for (index, range) in ranges.iter().enumerate() {
            if range.replicas.iter().all(|&node| seen.durable(node, range).is_some()) {
                range.replicas.iter().for_each(|&node| held.entry(node).or_default().push(index));
            }
        }
        let mut sources: Vec<(NodeId, f64)> =
            self.stores.iter().map(|(&node, store)| (node, store.utilization())).collect();
        sources.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        let takers = self.stores.values().filter(|store| store.duty != Duty::Draining);
        let lowest = takers.map(|store| store.cost(Demand::default())).fold(f64::INFINITY, f64::min);

        // Stores take turns, so that one that joins takes a little from many. Only new ones get a second turn.
        let mut turns = VecDeque::from_iter(sources.into_iter().map(|(node, _)| (node, 1)));
        while let Some((from, turn)) = turns.pop_front() {
            let source = &self.stores[&from];
            let is_new = source.is_new();
            // If it went before a fuller neighbour, it might give up too much and have to take some back.
            let goes_first = |other: &Store| {
                let is_fuller = other.utilization() * (1.0 - NEW_MARGIN) > source.utilization();
                other.zone == source.zone && other.is_new() && is_fuller
            };
            if is_new && self.stores.values().any(goes_first) {
                continue;
            }
            let ceiling = source.utilization() * (1.0 - if is_new { NEW_MARGIN } else { MARGIN });
            let held = held.get(&from).filter(|_| ceiling > lowest).map_or(&[][..], Vec::as_slice);
            let mut best = self.best_move(ranges, from, held, |offer, _| offer.cost < ceiling);
            self.overloaded.extend(best.map(|_| from));
            if best.is_some() && !lasting.contains(&from) {
                let share = source.capacity.stand_in(source.demand) * (1.0 - NEW_MARGIN);
                best = self.best_move(ranges, from, held, |offer, range| {
                    let target = &self.stores[&offer.node];
                    offer.cost < ceiling && target.capacity.stand_in(target.demand + range) < share
                });
            }
            if let Some((index, offer)) = best.filter(|(_, offer)| offer.joins < FOR_BALANCING)
                && let Some(source) = self.source(&ranges[index], from, FOR_BALANCING)
            {
                self.begin(&mut ranges[index], index, from, offer.node, source);
                turns.extend((is_new && turn < NEW_MOVES_A_ROUND).then_some((from, turn + 1)));
            }
        }
    }

    /// Of the ranges that `from` has `held`, the one to move and where to, so that the higher utilization of the two is lowest.
    fn best_move(
        &self,
        ranges: &[Range],
        from: NodeId,
        held: &[usize],
        is_allowed: impl Fn(&Offer, Demand) -> bool,
    ) -> Option<(usize, Offer)> {
        let source = &self.stores[&from];
        let best_for = |&index: &usize| {
            let (range, demand) = (&ranges[index], self.demands[index]);
            let zones = self.seen.map.zones(&range.replicas);
            let offers =
                self.offers(range, index, from).filter(|it| it.zones >= zones && is_allowed(it, demand));
            let overlap = |offer: &Offer| self.overlap(range, from, offer.node);
            let offer = offers.min_by(|a, b| (a.cost * overlap(a)).total_cmp(&(b.cost * overlap(b))))?;
            let relieved = source.capacity.utilization(source.demand - demand);
            (relieved < source.utilization())
                .then_some(((index, offer), offer.cost.max(relieved) * overlap(&offer)))
        };
        let options = held.iter().filter(|&&index| ranges[index].joining.is_empty()).filter_map(best_for);
        options.min_by(|(_, a), (_, b)| a.total_cmp(b)).map(|(best, _)| best)
    }

    /// A spare in use whose ranges the other stores could take in as many failure domains, and stay roomy.
    pub fn unneeded_spare(&self, ranges: &[Range]) -> Option<NodeId> {
        let seen = self.seen;
        // A replica that is down or not whole reports no demand, and that is no reason to shrink.
        let is_sound = |node, range: &Range| !seen.draining(node) && seen.durable(node, range).is_some();
        let is_settled = |range: &Range| {
            range.joining.is_empty() && range.replicas.iter().all(|&node| is_sound(node, range))
        };
        let mut spares = seen.fit.iter().copied().filter(|node| seen.map.nodes[node].spare).peekable();
        if spares.peek().is_none() || !ranges.iter().all(is_settled) {
            return None;
        }
        spares.find(|&spare| {
            let mut taken: BTreeMap<NodeId, Demand> = BTreeMap::new();
            let mut its_ranges =
                ranges.iter().enumerate().filter(|(_, range)| range.replicas.contains(&spare));
            its_ranges.all(|(index, range)| {
                let zones = seen.map.zones(&range.replicas);
                let offers =
                    self.offers(range, index, spare).filter(|it| it.zones >= zones && !it.is_standby);
                let more = |node| taken.get(&node).copied().unwrap_or_default() + self.demands[index];
                let cost = |node| self.stores[&node].cost(more(node));
                let best = offers.map(|it| it.node).min_by(|&a, &b| cost(a).total_cmp(&cost(b)));
                let Some(node) = best.filter(|&node| cost(node) <= ROOMY) else { return false };
                taken.insert(node, more(node));
                true
            })
        })
    }
}
