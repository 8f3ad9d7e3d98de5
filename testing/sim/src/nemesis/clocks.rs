//! Faults of any number of wall clocks. They outlast the healing, unless they are a glitch.

use super::{Action, CLOCK_JUMP, Nemesis, REMOVE};
use crate::cluster::Cluster;

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;
/// In seconds. A cluster whose clocks are a week ahead when it restarts has been down for a week.
const ERRORS: [i64; 10] =
    [0, 0, -20, 20, -2 * HOUR, 2 * HOUR, -24 * HOUR, 7 * 24 * HOUR, -50 * YEAR, 79 * YEAR];

impl Nemesis {
    /// All clocks jump together, for a moment or for good. Clients may take the time from the same source.
    pub(super) fn jump_all_clocks(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.set_all_clocks(self.random.pick(&ERRORS), self.random.one_in(2));
        if self.random.one_in(2) {
            self.undo(cluster, Action::CorrectClocks);
        }
        Some(())
    }

    /// Most clocks jump, and the clients', but no member of one ledger has any sign of it.
    pub(super) fn jump_other_clocks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let members = self.random.pick(&cluster.map().ledgers).members;
        let members = Vec::from_iter(members.iter().map(|member| member.node));
        let unreliable = if self.has(CLOCK_JUMP) || self.has(REMOVE) { &self.victims[..] } else { &[] };
        cluster.set_other_clocks(self.random.pick(&ERRORS), &members, unreliable)
    }

    pub(super) fn scatter_clocks(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.scatter_clocks(|| self.random.pick(&ERRORS));
        if self.random.one_in(2) {
            self.undo(cluster, Action::CorrectClocks);
        }
        Some(())
    }

    /// No process is left to remember what the clocks said before.
    pub(super) fn restart_with_other_clocks(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.cut_power_everywhere(cluster)?;
        self.jump_all_clocks(cluster)
    }
}
