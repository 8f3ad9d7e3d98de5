//! Rounds, in which a controller has every gateway raise its floor, for the barriers that wait.
//!
//! ```text
//! controller ──Begin──► delegate ──Raise──► the rest of its group
//!            ◄─Reports─          ◄─Raised──
//! ```
//!
//! They only hurry what renewals would bring about anyway. Each message states what stays true, so any may be lost, late or
//! overtaken. `control/src/rounds.rs` has the design.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::Address;
use crate::level::Since;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Floors {
    /// A controller asks a gateway, and has it ask the `others`.
    Begin {
        round: Round,
        others: Vec<Address>,
    },
    /// `controller` is the address at which the delegate has dialled it.
    Raise {
        controller: Address,
        round: Round,
    },
    Raised {
        controller: Address,
        report: FloorReport,
    },
    /// The delegate's own, and those that it has been sent.
    Reports(Vec<FloorReport>),
}

/// What a controller tells every gateway.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// These five say what a [grant's](super::control::Control::Grant) do.
    pub floor: Time,
    pub offered: Since<2, Time>,
    pub council: u64,
    pub term: u64,
    pub cleared: Time,
    /// Another round will follow, so a gateway need not tell the controller of a new barrier before then.
    pub has_sequel: bool,
}

/// The gateway that is `holder` starts no request below `floor`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FloorReport {
    pub holder: u64,
    pub floor: Time,
    /// The time of the last barrier that it holds.
    pub awaited: Option<Time>,
}
