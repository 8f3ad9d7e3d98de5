//! Which stores hold which ranges. These are pure functions of the map and of what stores last said.
//!
//! Every change of replicas is a [`Move`](hence_wire::map::Move), in three steps:
//!
//! 1. A store is named as `joining`, and copies the range from a replica.
//! 2. Once its copy is synced, it takes one replica's place. That one becomes `leaving`.
//! 3. The one that left is let go when all three replicas are synced past any snapshot that only it
//!    could answer for.
//!
//! So a copy is given up only while three others are known to be whole. Repair, draining, spreading
//! over machines and failure domains, and balancing differ only in why a move begins, which `planner` decides by
//! the one measure in `cost`. When no store has room for a range, `room` has writes refused.

mod cost;
mod imbalance;
mod moves;
mod planner;
mod reprieve;
mod room;
mod shape;
mod store_reports;
mod strays;
#[cfg(test)]
mod tests;
mod wanted;

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::map::{COPIES, MIN_ZONES, Map, NodeId, Range};
use hence_wire::message::control::{Effort, RangeReport};
use hence_wire::{Moment, Space};
pub use imbalance::Imbalance;
use planner::Planner;
pub use room::{disk_warning, fullest, headroom, room};
pub use store_reports::FRESH;
use store_reports::StoreReports;
pub use wanted::wanted_stores;

/// A store's last heartbeat.
#[derive(Clone, Copy, Debug)]
pub struct StoreReport<'a> {
    /// How long ago that was, or how long the controller has listened in vain.
    pub silent: Duration,
    /// Zero if there has been none.
    pub map_version: u64,
    pub ranges: &'a [RangeReport],
    /// `None` until it has measured its disk.
    pub space: Option<Space>,
    /// `None` if it cannot tell how busy it is.
    pub effort: Option<Effort>,
}

pub type Stores<'a> = BTreeMap<NodeId, StoreReport<'a>>;

/// Takes the next steps towards a whole and even placement. Returns whether the map changed.
pub fn improve(map: &mut Map, stores: &Stores, imbalance: &mut Imbalance, now: Moment) -> bool {
    let seen = StoreReports::new(map, stores);
    let mut ranges = map.ranges.clone();
    let (mut brought_in, mut let_go) = (Vec::new(), None);
    if ranges.is_empty() {
        ranges = shape::found(&seen);
    } else {
        ranges.iter_mut().for_each(|range| moves::settle(range, &seen));
        strays::reclaim(&mut ranges, &seen);
        // Moves are chosen by size and load, which are not known of new halves until they report.
        if !shape::split(&mut ranges, &seen) {
            let mut planner = Planner::new(&ranges, &seen);
            planner.begin_moves(&mut ranges, &imbalance.lasting(now));
            imbalance.note(&planner.overloaded, now);
            let_go = planner.unneeded_spare(&ranges);
            brought_in = planner.brought_in;
        }
    }
    let changed = ranges != map.ranges || !brought_in.is_empty() || let_go.is_some();
    map.ranges = ranges;
    assign_spares(map, &brought_in, let_go);
    changed
}

/// Brings in the spares that a cluster with no ranges needs, if it has too few other stores. That is for when
/// no more are expected: machines start in any order. Returns whether the map changed.
pub fn found_with_spares(map: &mut Map, stores: &Stores) -> bool {
    if !map.ranges.is_empty() {
        return false;
    }
    let brought_in = shape::spares_to_found_with(&StoreReports::new(map, stores));
    assign_spares(map, &brought_in, None);
    !brought_in.is_empty()
}

fn assign_spares(map: &mut Map, brought_in: &[NodeId], let_go: Option<NodeId>) {
    for (id, node) in &mut map.nodes {
        if brought_in.contains(id) {
            tracing::info!("the spare {} is brought in", node.name);
            node.draining = false;
        } else if let_go == Some(*id) {
            tracing::info!("the spare {} is no longer needed, and gives up its ranges", node.name);
            node.draining = true;
        }
    }
}

/// The least time between two changes of the ranges. The registry and every storage node write the whole
/// map for each, so a larger map changes less often, and more at a time.
pub fn period(map: &Map) -> Duration {
    Duration::from_micros(250) * map.ranges.len() as u32
}

/// The time up to which ledgers may drop records, or zero if that cannot be told just now.
///
/// A replica that is down holds it back, since its disk may come back and the records be its only
/// way to catch up. One that is up and has no copy does not, as long as another is whole: no log would
/// make up for the rows that it lacks. Rows that it has set aside count like those of a disk that is down.
pub fn trim(map: &Map, stores: &Stores) -> Time {
    lowest(map, stores, |seen, node, range| seen.released(node, range))
}

/// A time up to which every replica of every range is whole and synced, or zero.
pub fn synced(map: &Map, stores: &Stores) -> Time {
    lowest(map, stores, |seen, node, range| seen.durable(node, range))
}

/// The replicas that are down, or lack a part of one of their ranges.
pub fn lacking(map: &Map, stores: &Stores) -> std::collections::BTreeSet<NodeId> {
    let seen = StoreReports::new(map, stores);
    let replicas = map.ranges.iter().flat_map(|range| range.replicas.iter().map(move |&node| (node, range)));
    replicas.filter(|&(node, range)| seen.durable(node, range).is_none()).map(|(node, _)| node).collect()
}

/// A time up to which two replicas of every range are whole and synced, or zero.
pub fn synced_twice(map: &Map, stores: &Stores) -> Time {
    let seen = StoreReports::new(map, stores);
    let of_range = |range: &Range| {
        let mut times = Vec::from_iter(range.replicas.iter().filter_map(|&node| seen.durable(node, range)));
        times.sort_unstable();
        times.iter().rev().nth(1).copied()
    };
    map.ranges.iter().map(of_range).min().flatten().unwrap_or_default()
}

/// The lowest of the times that the replicas of all ranges report, less the history that is kept.
///
/// It is safe from any controller. Reports only understate what is synced, and a store that has
/// seen a newer map than this one shows that these may no longer be the replicas.
fn lowest(map: &Map, stores: &Stores, reported: fn(&StoreReports, NodeId, &Range) -> Option<Time>) -> Time {
    let seen = StoreReports::new(map, stores);
    if stores.values().any(|store| store.map_version > map.version) {
        return Time::ZERO;
    }
    let of_range = |range: &Range| {
        range.replicas.iter().find_map(|&node| seen.durable(node, range))?;
        let replicas = range.replicas.iter().map(|&node| reported(&seen, node, range));
        let floor = if hence_causal::rules::holds(9) { replicas.min() } else { replicas.max() }.flatten()?;
        let joiners = range.joining.iter().filter_map(|joining| seen.durable(joining.to, range));
        Some(joiners.fold(floor, Time::min))
    };
    // Running requests may still fetch the records that their tokens refer to.
    map.ranges.iter().map(of_range).min().flatten().map_or(Time::ZERO, |time| time - map.settings.history)
}

/// What placement cannot mend by itself, for `hence status`.
pub fn waiting_for(map: &Map, stores: &Stores) -> Vec<String> {
    let seen = StoreReports::new(map, stores);
    if map.ranges.is_empty() {
        return vec![
            "stores on three machines in two failure domains: start them with `hence node start`".into(),
        ];
    }
    let count = |stuck: &dyn Fn(&Range) -> bool| map.ranges.iter().filter(|range| stuck(range)).count();
    let lost = count(&|range| range.replicas.iter().all(|&node| seen.gone(node)));
    let reprieve = reprieve::Reprieve::of(&seen);
    let cramped = count(&|range| {
        let unfit =
            |&node: &NodeId| seen.gone(node) && !reprieve.covers(node, range, &seen) || seen.draining(node);
        range.joining.is_empty() && (range.replicas.iter().any(unfit) || !map.is_spread(&range.replicas))
    });
    let mut waiting = Vec::new();
    if lost > 0 {
        waiting.push(format!("a replica of {lost} ranges that have none up: use `hence node start`"));
    }
    if count(&|range| {
        range.replicas.iter().any(|&node| seen.gone(node) && reprieve.covers(node, range, &seen))
    }) > 0
    {
        waiting.push(format!(
            "stores that may be rebooting: their ranges are copied once they have been down for {} s, or are drained",
            reprieve.until.as_secs()
        ));
    }
    if seen.drains_suspended {
        waiting.push("a store to drain to, as too few others are up: start a dead node, or add one".into());
    }
    if cramped > lost {
        let cramped = cramped - lost;
        waiting.push(format!(
            "a store with room for a copy of {cramped} ranges, on a machine that has none: start a dead node, or add one"
        ));
    }
    waiting
}
