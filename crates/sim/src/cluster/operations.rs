//! What an operator does to a running cluster.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use wire::map::{AppKey, Manifest};
use wire::message::admin::Edit;
use world::{GENESIS, Random};

use super::executors::LIMITS;
use super::{Cluster, Node, Operator, ZONES};
use crate::workload::{self, APP};

pub const BEARER: &str = "a key for the simulation";

impl Cluster {
    pub fn install_app(&mut self, random: &mut Random) {
        self.deploy();
        let key = AppKey { label: "key".into(), hash: *blake3::hash(BEARER.as_bytes()).as_bytes(), made: GENESIS };
        self.edit(Edit::AddKey { app: APP.into(), key });
        self.scale(random);
    }

    pub fn deploy(&mut self) {
        static MANIFEST: OnceLock<Manifest> = OnceLock::new();
        self.deploys += 1;
        let bundle = Arc::new(workload::bundle(self.deploys));
        let load = || runtime::Runtime::load(APP, &bundle, LIMITS).expect("the app loads").manifest().clone();
        let manifest = MANIFEST.get_or_init(load).clone();
        self.edit(Edit::Deploy { app: APP.into(), bundle, manifest });
    }

    /// From a minimum of zero, the last executor goes within a pause between requests.
    pub fn scale(&mut self, random: &mut Random) {
        let min = random.pick(&[0, 1, 2, 3, 3, 5]);
        let (max, idle) = (min.max(1) + random.pick(&[0, 2]), random.millis(20..500));
        self.edit(Edit::Scale { app: APP.into(), min: Some(min), max: Some(max), idle: Some(idle) });
    }

    /// Nodes join in order, one at a time, so each one's id is known beforehand.
    pub fn join_storage(&mut self) -> Option<()> {
        let node = self.nodes.iter().position(|node| node.id.is_none())?;
        self.nodes[node].id = Some(node as u32 + 1);
        self.edit(Edit::Join(self.nodes[node].entry()));
        self.start(node);
        Some(())
    }

    pub fn toggle_draining(&mut self, index: usize) -> Option<()> {
        let node = &mut self.nodes[index];
        let id = node.id.filter(|_| node.disks.is_some())?;
        node.draining = !node.draining;
        let draining = node.draining;
        self.edit(Edit::Drain { node: id, draining });
        self.leave_room_for_copies();
        Some(())
    }

    /// Calls off all draining unless three storage nodes in two zones would be left.
    pub(super) fn leave_room_for_copies(&mut self) {
        let takes_copies = |node: &&Node| node.id.is_some() && node.disks.is_some() && !node.draining && !node.destroyed;
        let zones: Vec<usize> = self.nodes.iter().filter(takes_copies).map(|node| node.computer % ZONES).collect();
        if zones.len() < 3 || BTreeSet::from_iter(zones).len() < 2 {
            for index in 0..self.nodes.len() {
                if let (Some(node), true) = (self.nodes[index].id, std::mem::take(&mut self.nodes[index].draining)) {
                    self.edit(Edit::Drain { node, draining: false });
                }
            }
        }
    }

    pub fn unfinished_edit(&self) -> Option<&Edit> {
        self.world.inspect::<Operator>(self.operator)?.edits.front()
    }

    fn edit(&mut self, edit: Edit) {
        self.world.drive(self.operator, |operator: &mut Operator, _| operator.edits.push_back(edit));
    }
}
