//! How the gateways of a large fleet renew their leases through **brokers**, of which each relay's node runs one.
//!
//! ```text
//! gateway ──Ask──► broker ──Renew──► every controller
//!         ◄Grants─        ◄─Grant──
//! ```
//!
//! Any of these may be lost, late or overtaken. `relay/src/broker.rs` has the argument.

use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use super::control::Grant;
use crate::ballot::Edition;
use crate::level::Since;
use crate::{Address, Moment, Settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Brokerage {
    /// A gateway asks for a lease that runs from `asked`, by its own clock.
    Ask {
        standing: Standing,
        asked: Moment,
        /// See [`Settings::lease_for`].
        length: Since<2, Duration>,
        /// The other brokers and the controllers that may still count it. The broker passes its `standing` on to them.
        lenders: Since<2, Vec<Address>>,
    },
    /// What a gateway tells a broker that it no longer asks, while a lease from that one may be running. Its present broker does too.
    Report(Standing),
    /// Each controller's grant, for the renewal that the broker sent after that `Ask` had come.
    Grants(Vec<(Address, Grant)>),
    /// A gateway tells a broker, or a broker a controller, that no lease of this holder will be used again.
    GiveBack {
        holder: u64,
    },
    /// A relay answers whatever a gateway tells it with the address of its node's broker.
    Referral(Address),
    /// A relay keeps its broker informed, and is answered with the number of that one's `Clients`.
    Terms(Box<Terms>),
    Clients(u32),
}

/// What a broker needs to know of the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub settings: Settings,
    pub controllers: Vec<Address>,
    /// [`Map::council`](crate::map::Map::council).
    pub council: u64,
    /// For how long a gateway is renewed while a map that it needs is on its way.
    pub grace: Duration,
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
    /// The longest lease that any of them is asking for.
    pub length: Since<2, Duration>,
}
