//! How the gateways of a large fleet renew their leases through relays, each of which is a **broker** for some.
//!
//! ```text
//! gateway ──Ask──► relay ──Renew──► every controller
//!         ◄Grants─       ◄─Grant──
//! ```
//!
//! Any of these may be lost, late or overtaken. `relay/src/broker.rs` has the argument.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use super::control::Grant;
use crate::ballot::Edition;
use crate::{Address, Moment};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Brokerage {
    /// A gateway asks for a lease that runs from `asked`, by its own clock.
    Ask { standing: Standing, asked: Moment },
    /// What a gateway tells a broker that it no longer asks, while a lease from that one may be running.
    Report(Standing),
    /// Each controller's grant, for the renewal that the broker sent after that `Ask` had come.
    Grants(Vec<(Address, Grant)>),
    /// A gateway tells a broker, or a broker a controller, that no lease of this holder will be used again.
    GiveBack { holder: u64 },
}

/// What a gateway says of itself. Its floor and its map only rise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub holder: u64,
    pub floor: Time,
    pub map: Edition,
    /// The time of the last barrier that it holds.
    pub awaited: Option<Time>,
}

/// What a broker's renewal says of the gateways that it stands for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clientele {
    pub gateways: u32,
    /// The time of the last barrier that any of them has held.
    pub awaited: Time,
}
