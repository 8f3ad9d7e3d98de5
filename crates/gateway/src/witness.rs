//! What a gateway can tell of the writes that it has answered, should their ledger come back from old disks (rule 542).

use hence_causal::{Time, View};
use hence_wire::message::publish::LastSaved;

/// It is of one start of the controllers. After a later one, every disk may have gone back, and tokens tell that.
#[derive(Default)]
pub struct Witness {
    saved: LastSaved,
    /// How far the controllers had followed the ledgers at its last report.
    closed: Time,
}

impl Witness {
    /// Takes the token that a call came with, and the one that it is answered with.
    pub fn see(&mut self, sent: &View, answered: &View) {
        if let Some(&stamp) = answered.references().last().filter(|&&stamp| !sent.contains(stamp)) {
            self.saved.include(stamp);
        }
    }

    /// It is empty while the controllers' frontier moves, as the stores then tell them the same.
    pub fn report(&mut self, closed: Time) -> LastSaved {
        let stands_still = std::mem::replace(&mut self.closed, closed) == closed;
        if stands_still { self.saved.clone() } else { LastSaved::default() }
    }
}
