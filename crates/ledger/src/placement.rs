//! Which nodes a ledger should be on. Nothing here bears on safety, but for the three machines and two zones.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::LedgerId;
use hence_wire::Room;
use hence_wire::map::{MIN_ZONES, Map, NodeId, Role};
use hence_wire::message::replicate::Health;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Three members, the leader first.
pub type Trio = [NodeId; 3];

/// A disk that syncs in less than this is never called slow.
pub const SLOW_SYNC: Duration = Duration::from_millis(15);

/// The nodes whose disks are short of room, or are slow and far slower than another's.
pub fn slow_or_full(disks: impl Iterator<Item = (NodeId, Health)> + Clone) -> Vec<NodeId> {
    // When all disks slow down at once, the quickest of some one's last few syncs is the last to show it.
    let quickest =
        disks.clone().map(|(_, health)| health.sync.max(health.sync_timeout / 2)).min().unwrap_or_default();
    let is_unfit = |health: &Health| health.room != Room::Ample || health.sync > SLOW_SYNC.max(5 * quickest);
    disks.filter(|(_, health)| is_unfit(health)).map(|(node, _)| node).collect()
}

/// The ledger nodes as one ledger sees them.
struct Nodes<'a> {
    map: &'a Map,
    ledger: LedgerId,
    /// How many other ledgers each is a member of.
    loads: BTreeMap<NodeId, usize>,
}

impl<'a> Nodes<'a> {
    fn new(map: &'a Map, ledger: LedgerId) -> Nodes<'a> {
        let mut loads: BTreeMap<_, _> = map.with_role(Role::Ledger).map(|(node, _)| (node, 0)).collect();
        for (_, epoch) in (0..).zip(&map.ledgers).filter(|&(other, _): &(LedgerId, _)| other != ledger) {
            for member in &epoch.members {
                loads.entry(member.node).and_modify(|load| *load += 1);
            }
        }
        Nodes { map, ledger, loads }
    }

    fn all(&self) -> impl Iterator<Item = NodeId> {
        self.loads.keys().copied()
    }

    fn load(&self, node: NodeId) -> usize {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    fn draining(&self, node: NodeId) -> bool {
        self.map.nodes.get(&node).is_none_or(|node| node.draining)
    }

    /// Lower is better. Ties fall differently for each ledger, so that ledgers which fail together
    /// go different ways.
    fn rank(&self, node: NodeId) -> (usize, u64) {
        (self.load(node), xxh3_64_with_seed(&node.to_le_bytes(), self.ledger.into()))
    }

    fn by_zone(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<Vec<NodeId>> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        nodes.for_each(|node| zones.entry(self.map.zone(node)).or_default().push(node));
        zones.into_values().collect()
    }
}

/// Whether a ledger has been added after one that is not founded yet. Together they would choose the same nodes.
pub fn awaits_its_turn(map: &Map, ledger: LedgerId) -> bool {
    ledger > map.followed_ledgers() && map.ledgers[usize::from(ledger) - 1].number == 0
}

/// The first members that every node would choose. A new cluster's ledgers are dealt out over zones and nodes, and one that
/// is added goes to those with least to do.
pub fn founders(map: &Map, ledger: LedgerId, down: &[NodeId]) -> Option<Trio> {
    let nodes = Nodes::new(map, ledger);
    if ledger >= map.followed_ledgers() {
        let up = Vec::from_iter(nodes.all().filter(|node| !down.contains(node)));
        let mut trio = choose(map, ledger, &up, |_| (), |_| false)?;
        trio.sort_by_key(|&node| leads(map, ledger, node));
        return Some(trio);
    }
    let zones = nodes.by_zone(nodes.all().filter(|&node| !nodes.draining(node)));
    let ledger = usize::from(ledger);
    (!zones.is_empty()).then(|| {
        std::array::from_fn(|place| {
            let card = 3 * ledger + (ledger + place) % 3;
            let zone = &zones[card % zones.len()];
            zone[card / zones.len() % zone.len()]
        })
    })
}

/// The best `per_zone` nodes of each zone to ask whether they could join, on as many machines as can be.
pub fn candidates(
    map: &Map,
    ledger: LedgerId,
    per_zone: usize,
    unlikely: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let nodes = Nodes::new(map, ledger);
    let mut ranked: Vec<NodeId> = nodes.all().collect();
    ranked.sort_by_cached_key(|&node| (unlikely(node), nodes.draining(node), nodes.rank(node)));
    let mut machines = BTreeSet::new();
    let is_first: BTreeMap<_, _> =
        ranked.iter().map(|&node| (node, machines.insert(map.machine(node)))).collect();
    ranked.sort_by_cached_key(|&node| (unlikely(node), !is_first[&node]));
    nodes.by_zone(ranked.into_iter()).into_iter().flat_map(|zone| zone.into_iter().take(per_zone)).collect()
}

/// Three of `available` on three machines in at least two zones, by `preference` (lower is better) before all else.
/// Within a zone, a node that still `has_a_copy` comes before one with less to do.
pub fn choose<K: Ord>(
    map: &Map,
    ledger: LedgerId,
    available: &[NodeId],
    preference: impl Fn(NodeId) -> K,
    has_a_copy: impl Fn(NodeId) -> bool,
) -> Option<Trio> {
    let nodes = Nodes::new(map, ledger);
    if !map.is_spread(available) {
        return None;
    }
    let mut chosen = Vec::new();
    for _ in 0..3 {
        let zones_with = |node| map.zones(&[&chosen[..], &[node]].concat());
        let others = available.iter().copied().filter(|&node| map.may_choose(node, &chosen, available));
        let best = others.min_by_key(|&node| {
            (
                preference(node),
                nodes.draining(node),
                Reverse((zones_with(node), has_a_copy(node))),
                nodes.rank(node),
            )
        })?;
        chosen.push(best);
    }
    chosen.try_into().ok()
}

/// What a move may be made to even out.
#[derive(Clone, Copy, PartialEq)]
pub enum Balance {
    Nothing,
    Leaders,
    LeadersAndMembers,
}

/// What a ledger would move for.
#[derive(Clone, Copy)]
pub struct Aims<'a> {
    /// To be left, whoever must then lead.
    pub unfit: &'a [NodeId],
    /// To be left only if the ledger is then led by a node that leads no more others.
    pub lagging: &'a [NodeId],
    pub balance: Balance,
}

/// How many other ledgers a node leads.
pub fn leads(map: &Map, ledger: LedgerId, node: NodeId) -> usize {
    let led =
        (0..).zip(&map.ledgers).filter(|(_, epoch)| epoch.members.first().is_some_and(|it| it.node == node));
    led.filter(|&(other, _): &(LedgerId, _)| other != ledger).count()
}

/// The ledgers whose leaders lead others too.
pub fn sharing_a_leader(map: &Map) -> Vec<LedgerId> {
    let leaders =
        (0..).zip(&map.ledgers).filter_map(|(ledger, epoch)| Some((ledger, epoch.members.first()?.node)));
    let mut led = BTreeMap::<NodeId, usize>::new();
    leaders.clone().for_each(|(_, node)| *led.entry(node).or_default() += 1);
    leaders.filter(|(_, node)| led[node] > 1).map(|(ledger, _)| ledger).collect()
}

/// A better trio that differs by one member, or else by which of them leads. One with more machines, fewer
/// unfit members or more zones is always better.
///
/// A leader has several times a backup's packets. So a member that could lead with less else to lead counts for more than even numbers of members.
pub fn improve(
    map: &Map,
    ledger: LedgerId,
    members: Trio,
    aims: Aims,
    usable: impl Fn(NodeId) -> bool,
) -> Option<Trio> {
    let nodes = Nodes::new(map, ledger);
    let unfit = |node| nodes.draining(node) || aims.unfit.contains(&node);
    let lags = |node| aims.lagging.contains(&node);
    let as_leader = |node| (unfit(node), leads(map, ledger, node), lags(node));
    let cost = |trio: &Trio, balance: Balance| {
        let load: usize = trio.iter().map(|&node| nodes.load(node)).sum();
        (
            Reverse(map.machines(trio)),
            trio.iter().filter(|&&node| unfit(node)).count(),
            Reverse(map.zones(trio)),
            trio.map(as_leader).into_iter().min().filter(|_| balance != Balance::Nothing),
            trio.iter().filter(|&&node| lags(node)).count(),
            (balance == Balance::LeadersAndMembers).then_some(load),
        )
    };
    let newcomers = nodes.all().filter(|&node| !members.contains(&node) && !unfit(node) && usable(node));
    let [leader, second, third] = members;
    let [heir, other] = if as_leader(third) < as_leader(second) { [third, second] } else { [second, third] };
    let swaps = newcomers.flat_map(|new| [[leader, second, new], [leader, third, new], [heir, other, new]]);
    let is_apart = |trio: &Trio| map.zones(trio) >= MIN_ZONES && !map.shares_machine(trio[2], &trio[..2]);
    let to_beat = cost(&members, aims.balance);
    let best = swaps
        .filter(is_apart)
        .min_by_key(|trio| (cost(trio, Balance::LeadersAndMembers), nodes.rank(trio[2])));
    if let Some(trio) = best.filter(|trio| cost(trio, aims.balance) < to_beat) {
        return Some(trio);
    }

    let turns = [members, [second, third, leader], [third, leader, second]];
    turns
        .into_iter()
        .min_by_key(|trio| (unfit(trio[0]), (aims.balance != Balance::Nothing).then(|| as_leader(trio[0]))))
        .filter(|trio| *trio != members)
}

#[cfg(test)]
mod tests {
    use hence_wire::map::{Epoch, Node};

    use super::*;

    /// Nodes from 0 up, each in a zone and on a machine.
    fn map_of(places: &[(&str, u8)]) -> Map {
        let node = |(id, &(zone, machine)): (NodeId, &(&str, u8))| {
            let roles = [(Role::Ledger, ([127, 0, 0, machine], id as u16).into())].into();
            let (name, zone) = (id.to_string(), zone.to_owned());
            (id, Node { name, zone, roles, ..Node::default() })
        };
        Map {
            nodes: (0..).zip(places).map(node).collect(),
            ledgers: vec![Epoch::default()],
            ..Map::new([0; 32], hence_wire::Settings::default())
        }
    }

    fn lowest_trio(places: &[(&str, u8)]) -> Option<Trio> {
        let map = map_of(places);
        choose(&map, 0, &Vec::from_iter(map.nodes.keys().copied()), |node| node, |_| false)
    }

    #[test]
    fn members_are_on_three_machines_or_there_are_none() {
        assert_eq!(lowest_trio(&[("a", 1), ("a", 1), ("b", 2), ("b", 2), ("b", 3)]), Some([0, 2, 4]));
        assert_eq!(lowest_trio(&[("a", 1), ("a", 1), ("b", 2), ("c", 2)]), None);
        assert_eq!(lowest_trio(&[("a", 1), ("a", 2), ("a", 3), ("b", 2)]), Some([0, 2, 3]));
        assert_eq!(lowest_trio(&[("a", 1), ("b", 1), ("c", 1)]), Some([0, 1, 2]), "a local cluster");
    }

    #[test]
    fn a_planned_move_parts_members_that_share_a_machine_and_joins_none() {
        let map = map_of(&[("a", 1), ("a", 1), ("b", 2), ("b", 3)]);
        let aims = Aims { unfit: &[], lagging: &[], balance: Balance::Nothing };
        assert!(improve(&map, 0, [0, 1, 2], aims, |_| true).is_some_and(|trio| map.is_spread(&trio)));
        let aims = Aims { unfit: &[3], balance: Balance::LeadersAndMembers, ..aims };
        assert_eq!(improve(&map, 0, [0, 2, 3], aims, |_| true), None);
    }
}
