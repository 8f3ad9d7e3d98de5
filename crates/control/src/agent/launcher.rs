use std::time::Duration;

use hence_lattice::Text;
use hence_wire::Address;

/// All that an agent needs of whatever runs executors: processes here, but it could be a container
/// scheduler. No call blocks, and each `start` is followed in the end by one `Exited`.
pub trait Launcher: Send {
    fn start(&mut self, id: u64, launch: Launch);

    /// Tells it to refuse new requests, finish those that it has, and exit.
    fn drain(&mut self, id: u64);

    fn kill(&mut self, id: u64);

    /// The CPU time that it has used since it started.
    fn cpu(&mut self, id: u64) -> Duration;

    /// The CPU time that the node's own process has used, if the launcher can tell.
    fn own_cpu(&mut self) -> Duration {
        Duration::ZERO
    }

    /// The share of the whole machine that has been busy since this was last asked.
    fn machine_busy(&mut self) -> f32;

    fn next(&mut self) -> Option<Launched>;
}

#[derive(Clone, Debug)]
pub struct Launch {
    pub app: Text,
    pub listen: Address,
    /// Where the machine's cache server listens.
    pub cache_server: Address,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Launched {
    /// It is listening.
    Ready {
        id: u64,
        pid: u32,
    },
    Printed {
        id: u64,
        line: String,
    },
    /// Its port is free again.
    Exited {
        id: u64,
    },
}
