//! When controllers may wait to be admitted, worked out from which of them are running and serving.

use hence_control::Controller;
use hence_registry::Backend;
use hence_wire::Peer;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::{Admin, Command};

use super::Cluster;

impl Cluster {
    /// Does what `hence ledger recover` does for controllers, but only if they are right to wait for it: one is away,
    /// no majority serves, and `recover_after` is not set or too many are away for it. Nodes that are destroyed count as away, as do those in `away`.
    pub fn release_stranded_controllers(&mut self, away: &[usize]) -> bool {
        let (map, is_away) = (self.map(), |node: &usize| away.contains(node) || self.nodes[*node].destroyed);
        let listed = |node: &usize| map.nodes.values().any(|listed| listed.name == self.nodes[*node].name);
        let members = Vec::from_iter(self.nodes_with(Role::Controller).into_iter().filter(listed));
        let present = Vec::from_iter(members.iter().copied().filter(|node| !is_away(node)));
        let serving = present.iter().filter(|&&node| self.is_admitted(node) == Some(true)).count();
        // A registry that has gone back is a reason to wait for every storage node too.
        let lacks_storage = self.registry_has_gone_back && self.nodes_with(Role::Store).iter().any(is_away);
        if (present == members && !lacks_storage)
            || 2 * serving > members.len()
            || (!map.settings.recover_after.is_zero() && 2 * present.len() >= members.len() + 2)
        {
            return false;
        }
        let without =
            Vec::from_iter((0..self.nodes.len()).filter(is_away).map(|it| self.nodes[it].name.clone()));
        self.world.note(format_args!("an operator releases the controllers, without {without:?}"));
        self.released_at = Some(self.world.now());
        for node in present {
            let controller = Peer::At(self.nodes[node].roles[&Role::Controller]);
            let command = Box::new(Command::Release { without: without.clone() });
            self.world.hang_up(self.inspector, controller);
            self.world.send(self.inspector, controller, Admin::Ask { id: 0, command });
        }
        true
    }

    /// Fails while a controller of the map runs, and has yet to be admitted.
    pub fn has_admitted_all(&self) -> Result<(), String> {
        let map = self.map();
        let mut members = map.with_role(Role::Controller).filter_map(|(id, _)| self.node_with_id(id));
        let waiting = members.find(|&node| self.is_admitted(node) == Some(false));
        waiting.map_or(Ok(()), |node| Err(format!("{} has not been admitted", self.nodes[node].name)))
    }

    /// The id and the map that a joining node would get. Controllers that have all restarted may wait for it on the strength of a
    /// map that they had saved, but not yet sent out.
    pub(super) fn map_that_lets_in(&self, name: &str) -> Option<(NodeId, Map)> {
        let waits_for_it = |node: &usize| {
            let controller = self.world.inspect::<Controller>(self.nodes[*node].roles[&Role::Controller]);
            controller.and_then(Controller::waits_for).is_some_and(|absent| absent == [name])
        };
        let waiting = self.nodes_with(Role::Controller).into_iter().filter(waits_for_it);
        let saved = waiting.flat_map(|node| [&self.nodes[node].controllers_disk, &self.registry]);
        let saved = saved.filter_map(|disk| disk.read().ok()?);
        let id_in = |map: &Map| map.nodes.iter().find(|(_, node)| node.name == name).map(|(&id, _)| id);
        [self.map()].into_iter().chain(saved).find_map(|map| Some((id_in(&map)?, map)))
    }

    fn is_admitted(&self, node: usize) -> Option<bool> {
        let controller = self.world.inspect::<Controller>(self.nodes[node].roles[&Role::Controller])?;
        Some(controller.waits_for().is_none())
    }
}
