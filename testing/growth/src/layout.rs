//! The fleet's map, and which of its roles are real.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use hence_wire::map::{Epoch, Map, Member, Node, NodeId, Range, Role};
use hence_wire::shards::Shard;
use hence_wire::{Address, Settings};

use crate::Options;

const ZONES: u32 = 3;
const RANGES_A_STORE: usize = 4;

/// Storage machines are numbered first, and then serving ones.
pub struct Layout {
    pub map: Arc<Map>,
    /// The time between two that ledgers close.
    pub closing: Duration,
    /// The real cache's machine.
    pub cache: NodeId,
    /// By shard. The real cache uses the first of each.
    pub relays: Vec<Vec<NodeId>>,
}

pub fn address(node: NodeId, role: Role) -> Address {
    (Ipv4Addr::from_bits(10 << 24 | node), role as u16).into()
}

pub fn node_at(address: Address) -> NodeId {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("`address` made it") };
    ip.to_bits() & 0xff_ffff
}

impl Layout {
    pub fn new(
        &Options { caches, relays, ledgers, shards, closing_ticks, push_limit, tick_ms, .. }: &Options,
    ) -> Layout {
        let usual = Settings { tick: Duration::from_millis(tick_ms), ..Settings::default() };
        let push_limit = push_limit.unwrap_or(usual.push_limit);
        let mut map = Map::new([0; 32], Settings { cache_bytes: Some(8 << 30), shards, push_limit, ..usual });
        for id in 0..relays + caches {
            let (place, roles) = match id.checked_sub(relays) {
                None => (id, &[Role::Relay, Role::Ledger, Role::Store][..]),
                Some(place) => (place, &[Role::Cache][..]),
            };
            let roles = roles.iter().map(|&role| (role, address(id, role))).collect();
            map.nodes.insert(id, Node { zone: (place % ZONES).to_string(), roles, ..Node::default() });
        }
        let led_by = |node| Epoch { members: vec![Member { node, disk: 0, run: 0 }], ..Epoch::default() };
        map.ledgers = (0..u32::from(ledgers)).map(|ledger| led_by(ledger % relays)).collect();
        let count = relays as usize * RANGES_A_STORE;
        let replicas = |index| (0..ZONES).map(|zone| (index as u32 * ZONES + zone) % relays).collect();
        map.ranges =
            (0..count).map(|index| Range::new(Shard { index, count }.span(), replicas(index))).collect();
        Layout {
            closing: closing_ticks.map_or_else(|| map.closing_interval(), |ticks| map.settings.tick * ticks),
            cache: relays,
            relays: map.relays_by_shard(),
            map: Arc::new(map),
        }
    }

    /// It has the first shard, and feeds only stand-ins.
    pub fn timed_relay(&self) -> Address {
        address(*self.relays[0].last().expect("a shard has relays"), Role::Relay)
    }

    /// How many caches a relay feeds, and how many more come to it from one that dies.
    pub fn fed_and_moving(&self) -> (usize, usize) {
        let relays = self.relays[0].len();
        let fed = self.map.with_role(Role::Cache).count().div_ceil(relays);
        let heirs = Some(relays / ZONES as usize - 1).filter(|&near| near > 0).unwrap_or(relays - 1);
        (fed, fed.div_ceil(heirs))
    }
}
