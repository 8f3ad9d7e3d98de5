//! A controller that has restarted never waits while a majority serves without it, or once all the others have answered.

use std::time::Duration;

use hence_wire::map::Role;

use super::{Simulation, TO_CONVERGE, TO_REPAIR};
use crate::Failure;

const TO_ADMIT: Duration = Duration::from_secs(3);

impl Simulation {
    /// Restarts one controller from an old image, or all of them, and perhaps with no registry. No operator helps.
    pub(super) fn try_admission(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        let map = self.cluster.map();
        let members = map.with_role(Role::Controller).filter_map(|(id, _)| self.cluster.node_with_id(id));
        let mut members = Vec::from_iter(members);
        self.random.shuffle(&mut members);
        let image = self.cluster.image(self.cluster.nodes[members[0]].computer);
        self.cluster.edit_keys();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;

        let mut restarted = self.cluster.nodes_on(&[image.computer]);
        self.cluster.return_to(image);
        if self.random.one_in(2) {
            members.iter().for_each(|&node| self.cluster.kill(node));
            restarted.extend(&members);
        } else {
            members.iter().skip(1 + members.len() / 2 + 1).for_each(|&node| self.cluster.kill(node));
        }
        if self.random.one_in(2) {
            self.cluster.stop_registry();
        }
        self.cluster.world.note(format_args!("a trial: nodes {restarted:?} must be admitted"));
        restarted.into_iter().for_each(|node| self.cluster.start(node));
        self.on_trial = true;
        self.await_until(self.now() + TO_ADMIT, |this| this.cluster.has_admitted_all())?;
        self.on_trial = false;
        self.cluster.heal();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))
    }
}
