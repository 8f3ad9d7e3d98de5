//! A ledger loses more than the promises allow, and an operator runs `hence ledger recover` again and again.
//!
//! There are two right outcomes. The cluster goes on, and then keeps every promise as if nothing had been lost. Or it
//! refuses and says why, and a cluster that is restored from the backup keeps them.

use std::time::Duration;

use hence_wire::advice::WAYS_ON;
use hence_wire::map::Role;

use super::commands::DISTURBANCE;
use super::{OPERATOR_ARRIVES, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::cluster::{Disks, Reach};
use crate::nemesis::choose_victims;
use crate::{Failure, check};

/// An image that is younger than a leader's reservation cannot be told from the disk itself.
const IMAGE_AGE: Duration = Duration::from_secs(3);

impl Simulation {
    pub(super) fn lose_a_ledger(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.workload.start(self.now());
        let stores = self.cluster.nodes_with(Role::Store);
        let old = Vec::from_iter(self.cluster.disks().map(|disks| disks.ledger.image()));
        // Stores that lag have different amounts of what is lost.
        for &store in &stores {
            let turn = self.random.pick(&[None, None, Some(30), Some(200)]);
            self.cluster.set_pace(store, turn.map(|turn| (Role::Store, Duration::from_millis(turn))));
        }
        let length = IMAGE_AGE + self.random.millis(0..2500);
        self.pass(length);
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;

        let sound = Vec::from_iter(self.cluster.disks().map(Disks::image));
        let epochs = self.cluster.map().ledgers;
        // Nothing shows that an image is old, if all who knew of later times lose power.
        let is_rough = self.random.one_in(3);
        let harmed = self.harm_a_ledger(&stores, (!is_rough).then_some(&old));
        self.wait(OPERATOR_ARRIVES);
        self.cluster.recover_all();
        if is_rough {
            self.disturb(|this| this.wait(DISTURBANCE));
        }
        self.cluster.heal();
        self.workload.stop();
        // It takes a while to find a hole, and one that the stores have passed is soon trimmed.
        for _ in 0..8 {
            self.cluster.recover_all();
            self.wait(Duration::from_secs(3));
        }
        if !self.is_refused() {
            return self.expect_nothing_lost();
        }
        self.cluster.world.note(format_args!("a ledger is lost"));
        let backup = self.copy_backup()?;
        // The disks may turn up after all, unless some ledger has gone on without them.
        if self.cluster.map().ledgers == epochs {
            for (&node, image) in stores.iter().zip(sound).filter(|(node, _)| harmed.contains(node)) {
                self.cluster.cut_power(node);
                self.cluster.nodes[node].disks.iter().for_each(|disks| disks.restore(image.clone()));
            }
            self.expect_nothing_lost()?;
        }
        let window = backup.window().map_err(|why| Failure::new("restore", why.to_string()))?;
        self.restore(&backup, window.latest.time)
    }

    /// Two machines or a zone are destroyed or wiped, and some ledger's other members lose all or part of their logs.
    fn harm_a_ledger(&mut self, stores: &[usize], old: Option<&[hence_ledger::Image]>) -> Vec<usize> {
        let computers = choose_victims(&mut self.random, &self.cluster);
        let mut victims = self.cluster.nodes_on(&computers);
        victims.retain(|node| stores.contains(node));
        let others = self.cluster.map().ledgers.into_iter().map(|epoch| {
            let members = epoch.members.iter().filter_map(|it| self.cluster.node_with_id(it.node));
            Vec::from_iter(members.filter(|node| !victims.contains(node)))
        });
        let others = others.min_by_key(Vec::len).expect("there is a ledger");
        let stay_away = !self.random.one_in(3);
        self.cluster
            .world
            .note(format_args!("a loss: {victims:?} (away: {stay_away}), and logs of {others:?}"));
        for &node in victims.iter().chain(&others) {
            self.cluster.cut_power(node);
            let disks = self.cluster.nodes[node].disks.clone().expect("it stores");
            match (victims.contains(&node), self.random.below(4)) {
                (true, _) if stay_away => self.cluster.destroy(node),
                (true, 0) => disks.wipe(),
                (false, 0) => disks.make_unreadable(self.random.bits(), Reach::NotWatermarks),
                (false, 1) if let Some(old) = old => {
                    disks.ledger.restore(old[stores.partition_point(|&it| it < node)].clone())
                }
                (false, 2) => disks.ledger.corrupt_one_of(|name| name.ends_with(".log"), self.random.bits()),
                _ => disks.ledger.wipe(),
            }
        }
        [victims, others].concat()
    }

    /// Whether some ledger says that it is lost, or has no member left to say so.
    fn is_refused(&self) -> bool {
        let is_up = |id| {
            self.cluster
                .node_with_id(id)
                .is_some_and(|it| self.cluster.world.is_up(self.cluster.nodes[it].host))
        };
        self.cluster.excuses().iter().any(|excuse| excuse.contains(WAYS_ON))
            || self.cluster.map().ledgers.iter().any(|epoch| !epoch.members.iter().any(|it| is_up(it.node)))
    }

    /// Machines that were taken for lost come back too.
    pub(super) fn expect_nothing_lost(&mut self) -> Result<(), Failure> {
        self.cluster.bring_back();
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))?;
        self.await_until(self.now() + TO_CONVERGE, Self::takes_writes)?;
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.await_until(self.now() + TO_REPAIR, |this| this.verify(true))?;
        self.await_until(self.now() + TO_CONVERGE, Self::inspect)?;
        check::all(&self.cluster.history.borrow())
    }
}
