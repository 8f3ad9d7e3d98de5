//! Times one real cache server and one real relay inside a synthetic fleet, on one core and in virtual time.
//!
//! A cache's work and a relay's depend on the size of the whole fleet, and processes on one host cannot show that, as
//! each gets a sliver of a machine's load. Here those two get all of theirs. The cache's other relays are real too, but
//! are not timed. Ledgers, stores, executors and the other caches are [stand-ins](stand_ins), which play
//! [Murmurline's evening](traffic).
//!
//! Work in the process is measured, encoding included. The kernel's is [priced by the packet](meter).

mod layout;
mod meter;
mod network;
mod pages;
mod stand_ins;
mod traffic;

use std::time::Duration;

use clap::Parser;

use crate::layout::Layout;
use crate::network::Network;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Times one cache server and one relay inside a synthetic fleet
#[derive(Parser)]
pub struct Options {
    /// Serving machines
    #[arg(long, default_value_t = 28)]
    caches: u32,
    /// Storage machines
    #[arg(long, default_value_t = 21)]
    relays: u32,
    #[arg(long, default_value_t = 7)]
    ledgers: u16,
    /// Requests a second for each serving machine
    #[arg(long, default_value_t = 12_000)]
    rate: u32,
    /// Further pages a second that the cache has none of, as while it warms
    #[arg(long, default_value_t = 0)]
    cold_pages: u32,
    /// The share of its posts that a cache is filled with. All of them take 2 GB at the usual rate
    #[arg(long, default_value_t = 0.25)]
    fill: f64,
    /// Has posts fanned out to nobody, so that each page merges the outboxes of all whom its user follows
    #[arg(long)]
    pulls: bool,
    /// As for `hence up`
    #[arg(long, default_value_t = 0)]
    shards: u8,
    /// As for `hence up`. At 0 a cache drops a key at its first change, as if it were sent only notice of that
    #[arg(long)]
    push_limit: Option<u8>,
    /// As for `hence up`. A key's changes within one tick are sent as one
    #[arg(long, default_value_t = 10)]
    tick_ms: u64,
    /// Routes users as if they formed this many circles that never read each other's posts, each on machines of its own
    #[arg(long, default_value_t = 1)]
    circles: u64,
    /// How many ticks ledgers leave between two closed times [default: as many as real ones would]
    #[arg(long)]
    closing_ticks: Option<u32>,
    /// Refuses the roles their sender threads
    #[arg(long)]
    one_thread: bool,
    /// Tells the cache server that it has never been busy, so that it keeps its links to stores on its own thread
    #[arg(long)]
    not_busy: bool,
    /// Virtual seconds to run first, so that the cache has dropped what it would
    #[arg(long, default_value_t = 3)]
    warm_up: u64,
    /// Virtual seconds to measure
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Then kills a relay, whose caches move, and reports each of this many seconds
    #[arg(long, default_value_t = 0)]
    move_seconds: u64,
    /// Kills all of the cache's relays and not one, as the loss of a zone's does
    #[arg(long)]
    lose_zone: bool,
}

fn main() {
    let options = Options::parse();
    let mut network = Network::new(Layout::new(&options), &options);
    network.fill();
    network.run(Duration::from_secs(options.warm_up));
    let Options { caches, relays, rate, .. } = options;
    println!("{caches} caches at {rate} requests/s, {relays} relays, {} shards", network.shards());
    network.measure(Duration::from_secs(options.seconds)).print(&options);
    if options.move_seconds > 0 {
        network.kill_relays(if options.lose_zone { network.shards() } else { 1 });
    }
    for second in 1..=options.move_seconds {
        println!("second {second} of a move");
        network.measure(Duration::from_secs(1)).print(&options);
    }
}
