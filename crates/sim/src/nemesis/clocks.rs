//! Faults of any number of wall clocks. They outlast the healing, unless they are a glitch.

use super::{Action, Nemesis};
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
