//! What an operator does to a running cluster.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use wire::map::{self, AppKey, Manifest, NodeId};
use wire::message::admin::Edit;
use world::{GENESIS, Random};

use super::executors::LIMITS;
use super::{Cluster, Operator};
use crate::workload::{self, APP};

pub const BEARER: &str = "a key for the simulation";

impl Cluster {
    pub fn install_app(&mut self, random: &mut Random) {
        self.deploy();
        let key =
            AppKey { label: "key".into(), hash: *blake3::hash(BEARER.as_bytes()).as_bytes(), made: GENESIS };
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

    /// Returns the node, which can be started once the controllers have let it in. A spare takes
    /// ranges only when they find that the load calls for it.
    pub fn join_storage(&mut self, spare: bool) -> Option<usize> {
        let node = self.nodes.iter().position(|node| !node.invited)?;
        self.nodes[node].invited = true;
        self.edit(Edit::Join(map::Node { spare, draining: spare, ..self.nodes[node].entry() }));
        Some(node)
    }

    pub fn toggle_draining(&mut self, index: usize) -> Option<()> {
        let node = self.nodes[index].id.filter(|_| self.nodes[index].disks.is_some())?;
        self.edit(Edit::Drain { node, draining: !self.map().nodes[&node].draining });
        Some(())
    }

    /// Calls off all draining if, with nodes destroyed, it leaves no three in two zones.
    pub(super) fn leave_room_for_copies(&mut self) {
        if self.unfinished_edit().is_some() || !self.nodes.iter().any(|node| node.destroyed) {
            return;
        }
        let map = self.map();
        let stores = self.nodes.iter().filter(|node| node.disks.is_some() && !node.destroyed);
        let (draining, serving): (Vec<NodeId>, _) =
            stores.filter_map(|node| node.id).partition(|node| map.nodes[node].draining);
        if serving.len() < 3
            || BTreeSet::from_iter(serving.iter().map(|node| &map.nodes[node].zone)).len() < 2
        {
            draining.into_iter().for_each(|node| self.edit(Edit::Drain { node, draining: false }));
        }
    }

    pub fn unfinished_edit(&self) -> Option<&Edit> {
        self.world.inspect::<Operator>(self.operator)?.edits.front()
    }

    fn edit(&mut self, edit: Edit) {
        self.world.drive(self.operator, |operator: &mut Operator, _| operator.edits.push_back(edit));
    }
}
