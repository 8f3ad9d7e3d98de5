//! Ports for tests that start real servers side by side.
#![allow(clippy::disallowed_methods, reason = "tests of real processes wait in real time")]

use std::net::TcpListener;
use std::time::Duration;

/// They lie below those that Linux picks for outgoing connections.
const ALL: std::ops::Range<u16> = 22_000..32_000;
const RUN: u16 = 200;

/// A run of ports that no other test will take, in this process or another. Listening on the port
/// before it is the claim, which therefore ends with its process, however that ends.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    /// Waits for a run in which every port is free, for a minute and a half at least.
    pub fn claim() -> Ports {
        for _ in 0..1800 {
            if let Some(ports) = ALL.step_by(RUN.into()).find_map(Ports::claim_at) {
                return ports;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        panic!("no run of ports in {ALL:?} came free")
    }

    fn claim_at(start: u16) -> Option<Ports> {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = bind(start)?;
        let is_free = (start + 1..start + RUN).all(|port| bind(port).is_some());
        is_free.then_some(Ports { first: start + 1, _claim: claim })
    }
}
