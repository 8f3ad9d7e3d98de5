//! What release 282b1eab could have a ledger give up. No ledger does so now, but its maps still list these.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::message::replicate::{Part, Stretch};

/// A stretch of a ledger's history that no node had.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// What a hole in the history lacked. It is `None` for the end of the log, which lacks both parts.
    pub part: Option<Part>,
    pub stretch: Stretch,
    /// The date on which it was given up.
    pub date: Time,
}

impl Loss {
    pub fn lacks(&self, part: Part) -> bool {
        self.part.is_none_or(|own| own == part)
    }
}
