//! Whether the stores have room for more writes, and what to tell an operator about it.

use hence_wire::map::{Map, NodeId, Range};
use hence_wire::{Room, Space};

use super::Stores;
use super::planner::Planner;
use super::store_reports::StoreReports;

/// Which mutations the ledgers should save.
///
/// A full store stops nothing while its ranges can go elsewhere: it is no worse than a dead one.
/// Writes are refused when they cannot, because the ledgers could then never trim. They are also
/// refused when every replica of a range is full or gone, so that some replica keeps up and answers.
/// If none can fold at all, deletes are refused too: they would only use up the memory that it answers from.
pub fn room(map: &Map, stores: &Stores) -> Room {
    if !stores.values().any(|store| store.space.is_some_and(Space::is_full)) {
        return Room::Ample;
    }
    let seen = StoreReports::new(map, stores);
    let is_full = |node: NodeId| seen.space(node).is_some_and(Space::is_full);
    let is_blocked = |node: NodeId| seen.space(node).is_some_and(|space| space.is_blocked);
    let cannot_fold = |range: &Range| {
        range.replicas.iter().all(|&node| is_blocked(node) || seen.gone(node))
            && range.replicas.iter().any(|&node| is_blocked(node))
    };
    if map.ranges.iter().any(cannot_fold) {
        return Room::Exhausted;
    }
    let is_at_risk = |range: &Range| {
        range.replicas.iter().all(|&node| is_full(node) || seen.gone(node))
            && range.replicas.iter().any(|&node| is_full(node))
    };
    let is_any_stuck = || {
        let planner = Planner::new(&map.ranges, &seen);
        seen.all().any(|node| is_full(node) && planner.is_stuck(node, &map.ranges))
    };
    if map.ranges.iter().any(is_at_risk) || is_any_stuck() { Room::ForDeletes } else { Room::Ample }
}

/// How many more bytes of rows, spread over all places, would leave every store room to fold. It leaves out those that
/// are full, whose ranges are moving away or which [`room`] answers for.
pub fn headroom(map: &Map, stores: &Stores) -> Option<u64> {
    let with_room =
        stores.values().filter(|store| store.silent <= map.settings.repair_after).filter_map(|store| {
            let space = store.space.filter(|space| !space.is_full() && !store.ranges.is_empty())?;
            let share: f64 = store.ranges.iter().map(|range| range.span.fraction()).sum();
            Some(((Space::BURST_LIMIT * space.capacity as f64 - space.used as f64) / share) as u64)
        });
    with_room.min()
}

/// The store that uses the most of its disk, among those that are up and in use, and that share.
pub fn fullest(map: &Map, stores: &Stores) -> Option<(NodeId, f64)> {
    let seen = StoreReports::new(map, stores);
    let shares = seen.fit.iter().filter_map(|&node| Some((node, seen.space(node)?.share())));
    shares.max_by(|(_, a), (_, b)| a.total_cmp(b))
}

/// What `hence status` says of disks that are crowded or full.
pub fn disk_warning(map: &Map, stores: &Stores, room: Room) -> Option<String> {
    let (node, share) = fullest(map, stores).filter(|&(_, share)| share >= Space::CROWDED)?;
    let fullest = format!("{} has used {:.0}% of its room for data", map.nodes[&node].name, 100.0 * share);
    Some(match room {
        Room::Ample => format!(
            "storage is filling: {fullest}, and at {:.0}% writes may be refused; add storage",
            100.0 * Space::FULL
        ),
        Room::Exhausted => format!("storage is full, and nothing is saved: {fullest}; add storage"),
        Room::ForDeletes => {
            format!("storage is full, and only deletes are saved: {fullest}; add storage, or delete data")
        }
    })
}
