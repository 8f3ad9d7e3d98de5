//! Where the first receipt of a request that computes its guard is. `journal/bugs/backup-confirms-password-guesses.md` has the argument.
//!
//! Its idempotency key chooses that ledger. Earlier releases went by its arguments, so that a backup told something of them.
//!
//! **No such receipt is saved while the ledger that the arguments choose has one for that request, or may have forgotten one**
//! (rule 673). Either it has said so, or the map shows it. No earlier release runs beside this one, so it gets no more.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::growth::{Cutover, is_newer};
use crate::message::append::Issued;

/// How far the receipts of earlier releases reach, as a [growth](crate::growth::Growth) has it of the ledgers before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rerouting {
    pub cutover: Option<Cutover>,
    pub expired_by: Option<Time>,
}

impl Rerouting {
    /// That of a map which an earlier release has stored.
    pub(crate) fn begun() -> Option<Rerouting> {
        Some(Rerouting::default())
    }

    /// Whether an earlier release may have saved a receipt for a key.
    pub fn may_concern(&self, issued: Issued) -> bool {
        !self.cutover.is_some_and(|cutover| is_newer(issued, &cutover, self.expired_by))
    }
}
