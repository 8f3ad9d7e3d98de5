//! A map, as its difference from an earlier one.
//!
//! Each **step** is one map's encoding, compressed by zstd with that of the map before as its dictionary. So a change takes
//! about as many bytes as it has altered, and nothing here knows what is in a map.
//!
//! **A patch gives exactly the map that it was made for, or none.** A step names the rank that it starts from, and has a checksum
//! of what it leads to, as a registry that has gone back in time may give two maps one rank.

use std::sync::Arc;

use hence_causal::StartId;
use serde::{Deserialize, Serialize};
use zstd_safe::{CCtx, CParameter, DCtx};

use crate::ballot::Rank;
use crate::codec::MAX_FRAME;
use crate::map::Map;

/// Two of the largest maps fit in 16 MiB, so a match is never too far back.
const WINDOW_LOG: u32 = 24;

/// A map with its encoding, from which steps are made.
pub struct Encoded {
    pub map: Arc<Map>,
    bytes: Vec<u8>,
}

impl Encoded {
    pub fn new(map: Arc<Map>) -> Encoded {
        Encoded { bytes: postcard::to_stdvec(&map).expect("maps serialize"), map }
    }

    /// How many bytes the whole map takes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn step_to(&self, next: &Encoded) -> Step {
        let compress = || {
            let (mut context, mut frame) =
                (CCtx::create(), Vec::with_capacity(zstd_safe::compress_bound(next.size())));
            context.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
            context.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
            context.set_parameter(CParameter::ChecksumFlag(true))?;
            context.ref_prefix(&self.bytes)?;
            context.compress2(&mut frame, &next.bytes).map(|_| frame)
        };
        Step { from: self.map.rank(), frame: compress().expect("there is room for any frame").into() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub from: Rank,
    #[serde(with = "serde_bytes")]
    frame: Box<[u8]>,
}

impl Step {
    fn take(&self, from: &[u8]) -> Option<Vec<u8>> {
        let size =
            zstd_safe::get_frame_content_size(&self.frame).ok()?.filter(|&it| it <= MAX_FRAME as u64)?;
        let (mut context, mut bytes) = (DCtx::create(), Vec::with_capacity(size as usize));
        context.ref_prefix(from).and_then(|_| context.decompress(&mut bytes, &self.frame)).ok()?;
        Some(bytes)
    }
}

/// Leads to a map from any that one of its steps starts from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Patch {
    steps: Vec<Step>,
    to: Rank,
    /// That map's latest. Versions can be compared only within one history.
    start: StartId,
    /// The map itself, for as long as the message stays within a process.
    #[serde(skip)]
    shared: Option<Arc<Map>>,
}

impl Patch {
    pub fn new(steps: Vec<Step>, to: Arc<Map>) -> Patch {
        Patch { steps, to: to.rank(), start: to.starts.latest(), shared: Some(to) }
    }

    /// Whether `map` is the one that it leads to, or has come from that.
    pub fn is_overtaken_by(&self, map: &Map) -> bool {
        self.start == map.starts.latest() && self.to <= map.rank() && self.to.version <= map.version
    }

    /// Returns `None` if it does not lead on from `base`.
    pub fn apply(&self, base: &Arc<Map>) -> Option<Arc<Map>> {
        let steps = &self.steps[self.steps.iter().position(|step| step.from == base.rank())?..];
        self.shared.clone().or_else(|| {
            let bytes =
                steps.iter().try_fold(Encoded::new(base.clone()).bytes, |bytes, step| step.take(&bytes))?;
            postcard::from_bytes(&bytes).ok().filter(|map: &Map| map.rank() == self.to).map(Arc::new)
        })
    }
}

impl std::fmt::Debug for Patch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} steps to {:?}", self.steps.len(), self.to)
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Place, Span};

    use super::*;
    use crate::map::{Epoch, Member, Node, Range, Role};
    use crate::{Address, Settings, codec};

    fn node(id: u32) -> Node {
        let at = |role| (role, Address::from(([10, 0, (id >> 8) as u8, id as u8], 7000 + role as u16)));
        let roles = [Role::Gateway, Role::Agent, Role::Cache].map(at).into();
        Node {
            name: format!("node{id}"),
            zone: format!("zone{}", id % 3),
            dir: "/var/lib/hence".into(),
            roles,
            ..Node::default()
        }
    }

    fn epoch(number: u64, random: &mut fastrand::Rng) -> Epoch {
        let member = |_| Member { node: random.u32(..1000), disk: random.u64(..), run: random.u64(..) };
        Epoch { number, members: (0..3).map(member).collect(), ..Epoch::default() }
    }

    fn fleet(machines: u32) -> Map {
        let (mut map, mut random) = (Map::new([7; 32], Settings::default()), fastrand::Rng::with_seed(1));
        map.nodes = (0..machines).map(|id| (id, node(id))).collect();
        map.ledgers = (0..=machines / 16).map(|_| epoch(1, &mut random)).collect();
        for first in (0..u64::from(machines) * 2).map(|index| index << 48) {
            let span = Span { first: Place(first), last: Place(first + (1 << 48) - 1) };
            map.ranges.push(Range::new(span, (0..3).map(|_| random.u32(..machines)).collect()));
        }
        map
    }

    /// A join, a failover, a move and a removal.
    fn history(machines: u32) -> Vec<Encoded> {
        let changes: [fn(&mut Map); 4] = [
            |map| _ = map.nodes.insert(9999, node(9999)),
            |map| map.ledgers[0] = epoch(2, &mut fastrand::Rng::with_seed(2)),
            |map| map.ranges[5].leaving.push(3),
            |map| _ = map.nodes.remove(&2),
        ];
        let mut maps = vec![fleet(machines)];
        for (version, change) in (2..).zip(changes) {
            let mut next = Map { version, ..maps[maps.len() - 1].clone() };
            change(&mut next);
            maps.push(next);
        }
        maps.into_iter().map(|map| Encoded::new(map.into())).collect()
    }

    /// As another process gets it.
    fn patch_through(maps: &[Encoded]) -> Patch {
        let steps = maps.windows(2).map(|pair| pair[0].step_to(&pair[1])).collect();
        let patch = Patch::new(steps, maps[maps.len() - 1].map.clone());
        postcard::from_bytes(&postcard::to_stdvec(&patch).unwrap()).unwrap()
    }

    #[test]
    fn a_change_takes_a_few_hundred_bytes_in_a_fleet_of_any_size() {
        for machines in [7, 250, 1000, 3500] {
            for pair in history(machines).windows(2) {
                let (patch, whole) = (patch_through(pair), pair[1].size());
                println!("{machines} machines: {} bytes of {whole}", codec::size(&patch));
                assert!(codec::size(&patch) < 300);
                assert_eq!(patch.apply(&pair[0].map).as_ref(), Some(&pair[1].map));
            }
        }
    }

    #[test]
    fn it_leads_on_from_any_map_along_its_way_and_from_no_other() {
        let maps = history(7);
        let patch = patch_through(&maps[1..]);
        let reached = Vec::from_iter(maps.iter().map(|base| patch.apply(&base.map)));
        let last = Some(maps[4].map.clone());
        assert_eq!(reached, [None, last.clone(), last.clone(), last, None]);
        assert!(patch.is_overtaken_by(&maps[4].map) && !patch.is_overtaken_by(&maps[3].map));
    }

    #[test]
    fn another_map_of_the_same_rank_gives_nothing() {
        let maps = history(7);
        let mut twin = Map::clone(&maps[0].map);
        twin.ledgers[0].members[1].run ^= 1;
        assert_eq!(patch_through(&maps[..2]).apply(&twin.into()), None);
    }

    #[test]
    fn no_damage_to_a_step_gives_another_map() {
        let maps = history(7);
        let sound = patch_through(&maps[..2]);
        for bit in 0..8 * sound.steps[0].frame.len() {
            let mut patch = sound.clone();
            patch.steps[0].frame[bit / 8] ^= 1 << (bit % 8);
            assert!(patch.apply(&maps[0].map).is_none_or(|map| map == maps[1].map));
        }
    }
}
