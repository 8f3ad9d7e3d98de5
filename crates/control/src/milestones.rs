//! What a controller keeps on its disk: how far each ledger has got (rule 100).
//!
//! Ledger nodes remember that too. But those that know may have joined since a restored registry's snapshot, and then
//! nothing shows that they are missing. Controllers are always there. One that has lost its disk begins as if it had seen
//! every ledger founded (rule 132).
//!
//! It also keeps how far cluster time has come, for when the ledgers' disks are lost and the stores are down (rule 300).

use std::time::Duration;

use hence_causal::{LedgerId, Time, rules};
use hence_wire::map::{Map, Milestone};

/// Has them written, and does not wait for that.
pub type SaveMilestones = Box<dyn FnMut(&[Milestone])>;

/// The same of a time.
pub type SaveClosed = Box<dyn FnMut(Time)>;

/// How far the time on the disk may be behind. A recovery goes on from twice as far above it.
const MAX_UNSAVED: Duration = Duration::from_secs(1);

/// The highest time that some ledger is known to have closed.
#[derive(Default)]
pub struct Closed {
    pub saved: Time,
    pub save: Option<SaveClosed>,
}

impl Closed {
    /// Has `time` saved, if it is far enough above what is.
    pub fn note(&mut self, time: Time) {
        if let Some(save) = self.save.as_mut().filter(|_| time.since(self.saved) >= MAX_UNSAVED) {
            self.saved = time;
            save(time);
        }
    }
}

#[derive(Default)]
pub struct Milestones {
    /// By ledger.
    reached: Vec<Milestone>,
    save: Option<SaveMilestones>,
}

impl Milestones {
    pub fn new(reached: Vec<Milestone>, save: SaveMilestones) -> Milestones {
        Milestones { reached, save: Some(save) }
    }

    /// Notes a map's epochs, and returns the milestones that it has forgotten.
    pub fn adopt(&mut self, map: &Map) -> Vec<(LedgerId, Milestone)> {
        let (before, mut forgotten) = (self.reached.clone(), Vec::new());
        self.reached.resize(map.ledgers.len(), Milestone::default());
        for (ledger, (reached, epoch)) in (0..).zip(self.reached.iter_mut().zip(&map.ledgers)) {
            if reached.is_ahead_of(epoch) && rules::holds(100) {
                forgotten.push((ledger, *reached));
            } else {
                *reached = epoch.milestone();
            }
        }
        if let Some(save) = self.save.as_mut().filter(|_| self.reached != before) {
            save(&self.reached);
        }
        forgotten
    }
}
