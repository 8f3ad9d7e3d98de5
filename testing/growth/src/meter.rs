//! What a thread has spent, and how that is reported.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::Options;
use crate::pages::Refetched;

/// What the kernel and TLS took of a cache's thread and a relay's on 49 virtual machines: about 28 µs for each write,
/// with the read that went with it. The split is a guess.
const SENDING: Duration = Duration::from_micros(20);
const RECEIVING: Duration = Duration::from_micros(8);
/// What it costs each of two threads when one wakes the other, by a cluster of real processes in a virtual machine.
const HANDING_OVER: Duration = Duration::from_micros(7);

#[derive(Clone, Copy, Default)]
pub struct Thread {
    pub worked: Duration,
    pub sent: u32,
    pub received: u32,
    pub handovers: u32,
    pub bytes: usize,
}

/// A role's own thread, and the sender thread that has its offloaded links.
pub type Threads = [Thread; 2];

impl Thread {
    /// Goes by CPU time, so that other programs on the core count for little.
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let began = now();
        let result = work();
        let ended = now();
        self.worked += (ended - began).saturating_sub(now() - ended);
        result
    }

    fn total(&self) -> Duration {
        self.worked + SENDING * self.sent + RECEIVING * self.received + HANDING_OVER * self.handovers
    }
}

pub struct Measurement {
    pub length: Duration,
    pub cache: Threads,
    pub relay: Threads,
    /// What the cache was sent.
    pub changes: usize,
    pub rows: usize,
    pub refetched: Refetched,
}

impl Measurement {
    pub fn print(&self, options: &Options) {
        let seconds = self.length.as_secs_f64();
        let requests = f64::from(options.rate) * seconds;
        let [changes, rows, keys, pages] =
            [self.changes, self.rows, self.refetched.keys, self.refetched.pages]
                .map(|count| count as f64 / requests);
        println!(
            "  a request has {changes:.1} changes, {rows:.1} pushed rows, and {keys:.2} keys fetched again in {pages:.2} trips"
        );
        let a_relay = requests * f64::from(options.caches) / f64::from(options.relays);
        for (role, threads @ [own, sender], requests) in
            [("cache", self.cache, requests), ("relay", self.relay, a_relay)]
        {
            let micros = |time: Duration| 1e6 * time.as_secs_f64() / requests;
            let [own_busy, sender_busy] = threads.map(|it| 100.0 * it.total().as_secs_f64() / seconds);
            println!(
                "  {role}: {:5.1} µs a request ({:4.1} measured); thread {own_busy:3.0}% busy, sender {sender_busy:3.0}%; \
                 {:5.0} packets/s, {:4.1} MB/s",
                micros(own.total() + sender.total()),
                micros(own.worked + sender.worked),
                f64::from(own.sent + own.received + sender.sent + sender.received) / seconds,
                (own.bytes + sender.bytes) as f64 / 1e6 / seconds,
            );
        }
    }
}
