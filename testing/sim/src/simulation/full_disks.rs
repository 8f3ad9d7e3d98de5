//! A trial in which something fills every disk at once.

use std::time::Duration;

use hence_wire::map::Role;

use super::{LOOK_EVERY, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::Failure;

/// By then the ledgers have noticed, and have published what they saved before that.
const TO_NOTICE: Duration = Duration::from_secs(1);
/// A store that cannot fold answers only while its unfolded records fit in memory.
const ENOUGH_MEMORY: u64 = 1 << 20;

impl Simulation {
    /// No write may be saved and no node may stop. Reads must go on, after a restart too, and writes
    /// must return by themselves once there is room.
    pub(super) fn fill_every_disk(&mut self) -> Result<(), Failure> {
        self.prepare_trial()?;

        self.cluster.world.note(format_args!("a trial: every disk is full"));
        self.cluster.disks().for_each(|disks| disks.volume.keep_full());
        self.pass(TO_NOTICE);
        let saved = self.cluster.history.borrow().records.len();
        self.pass(TO_NOTICE);
        self.workload.stop();
        if self.cluster.history.borrow().records.len() > saved {
            return Err(Failure::new("room", "a write was saved though every disk is full"));
        }
        if self.random.one_in(2) {
            self.cluster.nodes_with(Role::Store).into_iter().for_each(|node| self.cluster.kill(node));
            self.wait(LOOK_EVERY);
        }
        if self.plan.settings.store_memory_bytes >= Some(ENOUGH_MEMORY) {
            self.workload.audit(self.now(), &mut self.cluster.history.borrow_mut());
            self.await_until(self.now() + TO_CONVERGE, |this| {
                let is_answered = this.cluster.history.borrow().audit().is_some();
                if is_answered { Ok(()) } else { Err("a read has no answer while the disks are full".into()) }
            })?;
        }

        self.cluster.heal();
        let healed = self.now();
        self.await_until(healed + TO_CONVERGE, Self::is_answered)?;
        self.await_until(healed + TO_CONVERGE, |this| this.audit().map(drop))?;
        self.await_until(healed + TO_REPAIR, Self::is_settled)
    }
}
