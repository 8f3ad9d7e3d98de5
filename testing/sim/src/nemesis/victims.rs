//! Faults of which only so many can be borne, and who may have them in a round.

use std::collections::BTreeSet;

use hence_simnet::Random;
use hence_wire::map::Role;

use super::{Action, Nemesis};
use crate::cluster::{Cluster, Disks, Reach, ZONES};

/// One zone or any two computers, so long as the others are enough to serve on.
pub fn choose(random: &mut Random, cluster: &Cluster) -> Vec<usize> {
    let draws = std::iter::repeat_with(|| draw(random, cluster));
    draws.take(100).find(|victims| can_do_without(victims, cluster)).unwrap_or_default()
}

fn draw(random: &mut Random, cluster: &Cluster) -> Vec<usize> {
    let mut computers = cluster.computers();
    if random.one_in(4) {
        let zone = random.below(ZONES);
        computers.retain(|computer| computer % ZONES == zone);
        return computers;
    }
    // Two members of one ledger are the hardest pair to lose.
    if !random.one_in(3) {
        let members = random.pick(&cluster.map().ledgers).members;
        let nodes = members.iter().filter_map(|member| cluster.node_with_id(member.node));
        computers = nodes.map(|node| cluster.nodes[node].computer).collect();
    }
    random.shuffle(&mut computers);
    computers.truncate(2);
    computers
}

/// A node that has yet to join counts if it is a victim, and otherwise not.
fn can_do_without(victims: &[usize], cluster: &Cluster) -> bool {
    let (map, lost) = (cluster.map(), cluster.nodes_on(victims));
    let left = |role| {
        let members = map.with_role(role).filter_map(|(id, _)| cluster.node_with_id(id));
        members.filter(|node| !lost.contains(node)).collect::<Vec<usize>>()
    };
    let controllers_lost =
        cluster.nodes_with(Role::Controller).iter().filter(|node| lost.contains(node)).count();
    let zones =
        BTreeSet::from_iter(left(Role::Store).iter().map(|&node| cluster.nodes[node].computer % ZONES));
    left(Role::Controller).len() > controllers_lost
        && !left(Role::Gateway).is_empty()
        && !left(Role::Relay).is_empty()
        && left(Role::Store).len() >= 3
        && zones.len() >= 2
}

impl Nemesis {
    pub(super) fn victim(&mut self, cluster: &Cluster) -> Option<usize> {
        self.choose(cluster.nodes_on(&self.victims))
    }

    pub(super) fn wipe_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.victim(cluster)?;
        self.tamper(node, cluster, Disks::wipe)
    }

    pub(super) fn corrupt_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (node, draw) = (self.victim(cluster)?, self.random.bits());
        let reach = self.reach(node);
        self.tamper(node, cluster, |disks| disks.corrupt(draw, reach))
    }

    pub(super) fn make_files_unreadable(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (node, draws) = (self.victim(cluster)?, [(); 3].map(|()| self.random.bits()));
        let reach = self.reach(node);
        self.tamper(node, cluster, |disks| {
            draws.into_iter().for_each(|draw| disks.make_unreadable(draw, reach))
        })
    }

    /// The node is not restarted, so it finds out only when it next reads that part.
    pub(super) fn rot_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.victim(cluster)?;
        cluster.nodes[node].disks.as_ref().map(|disks| disks.corrupt(self.random.bits(), self.reach(node)))
    }

    /// Only an unsound node may be harmed without a trace, which is as bad as an old disk.
    fn reach(&self, node: usize) -> Reach {
        if self.unsound.contains(&node) {
            Reach::Everything
        } else if node.is_multiple_of(2) {
            Reach::NotLogs
        } else {
            Reach::NotWatermarks
        }
    }

    pub(super) fn roll_back_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (node, image) = self.choose(self.images.clone())?;
        self.tamper(node, cluster, |disks| disks.restore(image))
    }

    pub(super) fn take_images(&mut self, cluster: &Cluster) {
        for &node in &self.unsound {
            self.images.extend(cluster.nodes[node].disks.as_ref().map(|disks| (node, disks.image())));
        }
    }

    pub(super) fn destroy(&mut self, cluster: &mut Cluster) -> Option<()> {
        let one = self.choose(self.victims.clone())?;
        let doomed = if self.random.one_in(2) { vec![one] } else { self.victims.clone() };
        cluster.nodes_on(&doomed).into_iter().for_each(|node| cluster.destroy(node));
        Some(())
    }

    pub(super) fn remove(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.remove(self.victim(cluster)?)
    }

    /// The victims' clocks are a minority, so no key may be refused because of them.
    pub(super) fn jump_clocks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (computer, hours) = (self.choose(self.victims.clone())?, self.random.pick(&[-30, -2, 0, 2, 30]));
        cluster.set_clock(computer, hours * 3600);
        Some(())
    }

    fn tamper(&mut self, node: usize, cluster: &mut Cluster, harm: impl FnOnce(&Disks)) -> Option<()> {
        let disks = cluster.nodes[node].disks.clone()?;
        cluster.kill(node);
        harm(&disks);
        self.undo(cluster, Action::Start(node))
    }
}
