use std::ops::Add;
use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::Message;

/// Where one role of one node listens.
pub type Address = std::net::SocketAddr;

/// The other end of a connection.
///
/// A connection delivers in order, without gaps or repeats, until it breaks. Each end then gets
/// [`Machine::lost`], though not at the same time, and what was in flight is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// One that this machine dials. Sending to it connects if need be; failing to is a loss.
    /// `lost` always comes before anything from the next connection.
    At(Address),
    /// One that dialled this machine. Once lost it never returns, and sends to it are dropped.
    Caller(u64),
}

/// A reading of this process's monotonic clock, in microseconds. It means nothing to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub const NEVER: Moment = Moment(u64::MAX);

    /// How long after `earlier` this is; zero if it is not after.
    pub fn since(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;
    fn add(self, span: Duration) -> Moment {
        Moment(self.0.saturating_add(span.as_micros() as u64))
    }
}

/// All that a machine can do to the world, or learn of it.
pub trait Io {
    /// Never earlier than the arrival of the message being handled.
    fn now(&self) -> Moment;

    /// This host's wall clock, which may be wrong by hours and may jump.
    fn wall(&self) -> Time;

    /// What this node knew of the date before this process heard it.
    fn proof_of_date(&self) -> crate::clock::Proof {
        crate::clock::Proof::Vouched
    }

    /// Keeps the date for this node's next process, without waiting for a disk.
    fn keep_date(&mut self, _date: Time) {}

    /// Bits that cannot be guessed from any others. Only a simulation can repeat them.
    fn random(&mut self) -> u64;

    /// Queues a message. All that is queued for a peer in one turn leaves in one write.
    fn send(&mut self, to: Peer, message: Message);

    /// Sends what is queued now, for a machine that is about to block on its disk.
    fn flush(&mut self);

    /// Bytes queued for a peer and not yet taken. A connection with too many is broken.
    fn backlog(&self, peer: Peer) -> usize;

    /// Has what this caller sends wake the machine at once. A busy thread otherwise leaves it until it next looks for new work.
    fn hasten(&mut self, _caller: Peer) {}

    /// Has another thread read, write, encode and decode for a peer that has been heard from, if it can. The connection
    /// promises what it did, but its backlog counts only what that thread has come to. The next one starts afresh.
    fn offload(&mut self, _peer: Peer) {}

    /// For how long the oldest message that is waiting for that thread has been.
    fn offload_lag(&self) -> Duration {
        Duration::ZERO
    }

    /// The host that a caller has come from over the network, if that is known. A tunnel or a network card may join packets
    /// that follow each other to one host, so whoever writes to many peers at once does best to go in this order.
    fn host_of(&self, _caller: Peer) -> Option<std::net::IpAddr> {
        None
    }

    /// Whether this machine's thread has lately had work for most of the time. Its delays are then put down to load.
    fn is_busy(&self) -> bool {
        false
    }

    /// Drops the connection. Nothing more comes from it, not even `lost`.
    fn close(&mut self, peer: Peer);

    /// Stops the whole node at the end of this turn, saying why. Nothing further is sent.
    fn halt(&mut self, reason: String);

    /// Has the node halt and start again, with nothing in memory, unless it has a role with a disk.
    fn start_afresh(&mut self) {}

    /// Has the process look for the controllers in the registry, if it can. Returns where they were in the last map
    /// that it read there, if that is above this version.
    fn find_controllers(&mut self, _newer_than: u64) -> Option<Vec<Address>> {
        None
    }
}

/// A protocol. A turn is any number of `receive` and `lost` calls, then one `poll`.
pub trait Machine {
    /// Shows it messages that it is about to receive, so that it can fetch what they need from memory all at once.
    fn prefetch(&self, _messages: &[Message]) {}

    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io);

    fn lost(&mut self, peer: Peer, io: &mut dyn Io);

    /// Does the work that is due or has been batched up. Returns when it next needs a turn.
    fn poll(&mut self, io: &mut dyn Io) -> Moment;

    /// Until then, messages would only be queued. A driver may save the cost of waking for each.
    fn can_sleep_until(&self) -> Moment {
        Moment(0)
    }
}
