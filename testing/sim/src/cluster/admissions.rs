//! When controllers may wait to be admitted, worked out from which of them are running and serving.

use hence_control::Controller;
use hence_wire::Peer;
use hence_wire::map::Role;
use hence_wire::message::admin::{Admin, Command};

use super::Cluster;

impl Cluster {
    /// Does what `hence ledger recover` does for controllers, but only if they are right to wait for it: one is away,
    /// no majority serves, and `recover_after` is not set. Nodes that are destroyed count as away, as do those in `away`.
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
            || !map.settings.recover_after.is_zero()
        {
            return false;
        }
        let without =
            Vec::from_iter((0..self.nodes.len()).filter(is_away).map(|it| self.nodes[it].name.clone()));
        self.world.note(format_args!("an operator releases the controllers, without {without:?}"));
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

    fn is_admitted(&self, node: usize) -> Option<bool> {
        let controller = self.world.inspect::<Controller>(self.nodes[node].roles[&Role::Controller])?;
        Some(controller.waits_for().is_none())
    }
}
