//! Ledgers that are added under load, and faults that are timed against that.

use std::time::Duration;

use hence_wire::map::Role;
use hence_wire::message::admin::Edit;

use super::{Action, Nemesis};
use crate::cluster::Cluster;

const MAX_LEDGERS: usize = 7;

impl Nemesis {
    /// A power cut or another fault soon follows, and meanwhile some follower may be left with an old map.
    pub(super) fn add_ledgers(&mut self, cluster: &mut Cluster) {
        let count = MAX_LEDGERS.min(cluster.map().ledgers.len() + self.random.pick(&[1, 1, 2, 3]));
        cluster.world.note(format_args!("the operator wants {count} ledgers"));
        cluster.edit(Edit::GrowLedgers { count: count as u16 });
        if self.random.one_in(3) {
            let wait = self.random.millis(0..400);
            self.plan(cluster, wait, Action::CutPowerEverywhere);
        }
        if self.random.one_in(2) {
            self.agenda.retain(|_, action| !matches!(action, Action::Strike));
            let wait = self.random.millis(0..150);
            self.plan(cluster, wait, Action::Strike);
        }
        if self.past.is_none() && self.random.one_in(3) {
            let hosts = |role| {
                Vec::from_iter(cluster.nodes_with(role).into_iter().map(|node| cluster.nodes[node].host))
            };
            let (controllers, follower) = (hosts(Role::Controller), self.random.pick(&hosts(Role::Relay)));
            cluster.world.cut_one_way(&controllers, &[follower]);
            self.plan(cluster, Duration::from_secs(1), Action::Heal);
        }
    }
}
