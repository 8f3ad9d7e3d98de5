//! A new cluster, founded from the backup of another.

use hence_registry::Backend;
use hence_simnet::Random;
use hence_store::rebuild::Rebuild;
use hence_wire::map::Map;
use hence_wire::restore::Restoring;

use super::Cluster;
use crate::plan::Plan;

impl Cluster {
    /// Founds and starts the cluster that takes this one's place. It has the history up to the cut, and no rows yet.
    pub fn successor(
        &self,
        plan: &Plan,
        backup: &hence_backup::Plan,
        rows: &Rebuild,
        random: &mut Random,
    ) -> Cluster {
        let mut new = Cluster::unstarted(plan, random);
        new.world.run_for(self.world.now());
        let empty = Map { secret: self.map().secret.map(|byte| byte + 1), ..new.map() };
        let restoring = Restoring { backup: 0, cut: backup.cut, stores: 0 };
        let mut map = hence_restore::first_map(empty, backup, rows, restoring);
        // No earlier release has run here, and nothing simulates the thread that would find that out.
        map.apps.values_mut().for_each(|app| app.has_old_expiries = false);
        new.registry = hence_registry::Memory::new(map);
        for code in backup.code() {
            let (id, bundle) = code.expect("the backup is sound");
            new.registry.put_code(id, &bundle).expect("the registry is up");
        }
        new.history.swap(&self.history);
        new.history.borrow_mut().go_back_to(backup.cut);
        new.deploys = self.deploys;
        new.clocks = self.clocks;
        new.set_all_clocks(random.pick(&[0, 0, 0, -86_400, 86_400]), true);
        new.tend();
        new
    }
}
