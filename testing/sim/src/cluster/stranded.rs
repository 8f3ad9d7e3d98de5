//! The one exception to progress that a restart can bring, worked out from the true state of the nodes.
//!
//! A ledger is *stranded* if all its members have restarted and one is away, unless `recover_after` is
//! set and the other two have sound disks. It is also stranded if they have all restarted, one has lost its disk, and
//! another's is lost or may be old. Only then may it wait. The ledger's own opinion is not asked.

use hence_ledger::LedgerNode;
use hence_wire::map::{Epoch, Member, Role};

use super::Cluster;

impl Cluster {
    /// Whether some ledger is stranded, and says what it waits for. Nodes that are destroyed count as
    /// away, as do those in `away`. The disks of `unsound` nodes may have been damaged or rolled back.
    pub fn rightly_waits(&self, away: &[usize], unsound: &[usize]) -> bool {
        let excuses = self.excuses().concat();
        (0..).zip(&self.map().ledgers).any(|(ledger, epoch): (u16, _)| {
            self.is_stranded(ledger, epoch, away, unsound)
                && excuses.contains(&format!("`hence ledger recover {ledger}` goes on"))
        })
    }

    /// Runs `hence ledger recover` for each ledger that asks for it, and really has only one sound disk left.
    pub fn recover_last_disks(&mut self, unsound: &[usize]) {
        let has_one_disk = |(ledger, epoch): &(u16, Epoch)| {
            let present = self.present(*ledger, epoch, &[]);
            let harmed =
                present.iter().filter(|(node, was, is)| was.disk != is.disk || unsound.contains(node));
            present.iter().filter(|(_, was, is)| was.run != is.run).count() == epoch.members.len()
                && present.iter().any(|(_, was, is)| was.disk != is.disk)
                && harmed.count() >= 2
                && self.excuses().concat().contains(&format!("ledger {ledger} has lost the latest disks"))
        };
        let stranded = Vec::from_iter((0..).zip(self.map().ledgers).filter(has_one_disk).map(|it| it.0));
        if !stranded.is_empty() {
            self.world.note(format_args!("ledgers {stranded:?} have one disk left, and are recovered"));
            self.recover(|ledger, _| stranded.contains(&ledger));
        }
    }

    /// Each running member's node, the process that the epoch names, and the one that runs now.
    fn present(&self, ledger: u16, epoch: &Epoch, away: &[usize]) -> Vec<(usize, Member, Member)> {
        let map = self.map();
        let present = |was: &Member| {
            let node = self.node_with_id(was.node).filter(|_| map.nodes.contains_key(&was.node))?;
            let process = self.world.inspect::<LedgerNode>(self.nodes[node].roles[&Role::Ledger])?;
            Some((node, *was, process.member(ledger).filter(|_| !away.contains(&node))?))
        };
        epoch.members.iter().filter_map(present).collect()
    }

    fn is_stranded(&self, ledger: u16, epoch: &Epoch, away: &[usize], unsound: &[usize]) -> bool {
        let (map, present) = (self.map(), self.present(ledger, epoch, away));
        let never_stopped = present.iter().any(|(_, was, is)| was.run == is.run);
        let sound = present.iter().filter(|(node, was, is)| was.disk == is.disk && !unsound.contains(node));
        let goes_on_from_two = !map.settings.recover_after.is_zero() && sound.count() >= 2;
        present.len() < epoch.members.len() && !never_stopped && !goes_on_from_two
    }

    /// Starts the nodes that were destroyed, on the disks that they had, as if they had only been away.
    pub fn bring_back(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.destroyed = false);
        self.tend();
    }
}
