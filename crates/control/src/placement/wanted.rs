//! How many stores the data and its load want, by the measure that brings spares in and lets them go.

use hence_wire::map::{COPIES, Map};

use super::Stores;
use super::cost::{Demand, ROOMY, SPARE, speed};
use super::store_reports::StoreReports;
use crate::sizing::Band;

/// It takes new stores to be like the average of those in use. `None` unless every range has a whole copy that reports.
pub fn wanted_stores(map: &Map, stores: &Stores) -> Option<usize> {
    let seen = StoreReports::new(map, stores);
    let is_known =
        |range: &hence_wire::map::Range| range.replicas.iter().any(|&it| seen.durable(it, range).is_some());
    let disks = Vec::from_iter(seen.fit.iter().filter_map(|&node| seen.space(node)));
    if disks.is_empty() || !map.ranges.iter().all(is_known) {
        return None;
    }
    let disk = disks.iter().map(|it| it.capacity as f64).sum::<f64>() / disks.len() as f64;
    let (effort, most) = (seen.all_effort(), f64::from(map.settings.store_operations));
    let operations = if effort.busy > 0.0 { speed(effort, effort).min(most) } else { most };
    let demand = map.ranges.iter().fold(Demand::default(), |sum, range| sum + seen.demand(range));
    let load = COPIES as f64 * (demand.bytes / disk.max(1.0)).max(demand.operations / operations);
    Some(Band { full: SPARE, roomy: ROOMY }.wanted(load, seen.fit.len()).max(COPIES))
}
