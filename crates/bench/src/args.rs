//! The command line. Every option is global, so it may come before or after the step.

use std::path::PathBuf;
use std::str::FromStr;

use crate::mix::{Action, Mix};
use crate::schedule::Shape;

/// Offers Murmurline's load at a fixed rate and checks every answer
///
/// Without a step, it loads the data unless it is there already, and then runs.
#[derive(clap::Args, Clone, Debug)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) step: Option<Step>,
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub(crate) data: Data,
    #[command(flatten)]
    pub(crate) traffic: Traffic,
    #[command(flatten)]
    pub(crate) drivers: Drivers,
    #[command(flatten)]
    pub(crate) limits: Limits,
    #[command(flatten)]
    pub(crate) output: Output,
}

impl Args {
    /// How many of the users are not absent.
    pub(crate) fn present_users(&self) -> u32 {
        (f64::from(self.data.users) * (1.0 - self.traffic.absent)).round() as u32
    }

    /// Whether data may have to be imported, which needs [`Target::hence`].
    pub fn may_import(&self) -> bool {
        !self.drivers.through_calls && !matches!(self.step, Some(Step::Merge { .. } | Step::Warm | Step::Run))
    }

    /// Whether [`Args::target`] must be filled in.
    pub fn needs_cluster(&self) -> bool {
        !matches!(self.step, Some(Step::Merge { .. }))
    }
}

#[derive(clap::Subcommand, Clone, Debug)]
pub(crate) enum Step {
    /// Creates the users' posts and follows, and stops
    Load,
    /// Has every user who is not absent read a page and open a thread, as fast as the cluster answers
    Warm,
    /// Offers load to data that `load` made with the same data options
    Run,
    /// Searches for the highest rate within the limits, starting from --rate
    Find,
    /// Combines the --out files of one run's drivers
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Joins this many of their windows into one
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        widen: u32,
    },
}

/// Where the app is served.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Target")]
pub struct Target {
    /// The gateways, separated by commas
    #[arg(long = "url", global = true, value_delimiter = ',')]
    pub urls: Vec<String>,
    /// A key that may call the app
    #[arg(long, global = true)]
    pub key: Option<String>,
    /// The name that Murmurline is deployed under
    #[arg(long, global = true, default_value = "murmurline")]
    pub app: String,
    /// PEM file of the authority that signed the gateways' certificates, for https
    #[arg(long, global = true)]
    pub ca: Option<PathBuf>,
    // Off by default, as it saves little where packets are cheap: over loopback the driver took 44 µs a request, or 30
    // to 36 with `--grain-us 1000`, against 37 to 43 for HTTP/1.1. Behind HAProxy, HTTP/2 cost a gateway 11 µs more.
    // Turn it on between machines, for fewer packets and connections. See journal/cold-pages-that-are-cold.md and
    // journal/http-2.md.
    /// Speaks HTTP/2 on few connections, as a load balancer does
    #[arg(long, global = true)]
    pub http2: bool,
    /// Without it, data can be loaded only through calls.
    #[arg(skip)]
    pub hence: Option<Hence>,
}

/// How to run the cluster's commands.
#[derive(Clone, Debug)]
pub struct Hence {
    pub program: PathBuf,
    /// The cluster's folder.
    pub dir: PathBuf,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Data")]
pub(crate) struct Data {
    /// Picks the follower graph and the archive
    #[arg(long, global = true, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, global = true, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub users: u32,
    /// Mean number of accounts that a user follows
    #[arg(long, global = true, default_value_t = 100)]
    pub follows: u32,
    /// Zipf exponent of how followed the accounts are
    #[arg(long, global = true, default_value_t = 0.8)]
    pub popularity: f64,
    /// Posts loaded for each user: all but one are an archive of threads from before the follows
    #[arg(long, global = true, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub posts: u32,
    /// Median length of a post
    #[arg(long, global = true, default_value_t = 120)]
    pub text_bytes: u32,
    /// Median length of a post in the archive [default: --text-bytes]
    #[arg(long, global = true)]
    pub archive_bytes: Option<u32>,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Traffic")]
pub(crate) struct Traffic {
    /// Requests a second, of all drivers together
    #[arg(long, global = true, default_value_t = 2000.0)]
    pub rate: f64,
    /// How long to measure
    #[arg(long, global = true, default_value_t = 30)]
    pub seconds: u32,
    /// Seconds of checked but untimed load before that
    #[arg(long, global = true, default_value_t = 3)]
    pub warm_up: u32,
    /// Repeats the traffic of the run that printed it [default: new for each run, and shared through --start-at]
    #[arg(long, global = true)]
    pub traffic_seed: Option<u64>,
    /// Share of the users who are absent: they never call, except for one cold page
    #[arg(long, global = true, default_value_t = 0.206, value_parser = share)]
    pub absent: f64,
    /// Share of requests that are cold pages. Each run goes on with the absent users that earlier runs left
    #[arg(long, global = true, default_value_t = 0.05, value_parser = share)]
    pub cold: f64,
    /// Share of requests that open a thread from the archive, which are cold too
    #[arg(long, global = true, default_value_t = 0.002, value_parser = share)]
    pub old_threads: f64,
    /// steady, step (tenfold), stairs, evening, or SECONDS:MULTIPLE,.. of the rate, like 30:0.7,20:2,30:0.7
    #[arg(long, global = true, default_value = "steady")]
    pub shape: Shape,
    /// evening, reads, writes, only-writes, chain (the ten-function page), or weights like timeline=70,react=30
    #[arg(long, global = true, default_value = "evening")]
    pub mix: Mix,
    /// Zipf exponent of how active the users are
    #[arg(long, global = true, default_value_t = 0.5)]
    pub activity: f64,
    /// Share of threads, replies and reactions that go to viral posts
    #[arg(long, global = true, default_value_t = 0.05)]
    pub viral_share: f64,
    /// How many posts are viral
    #[arg(long, global = true, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub viral_posts: u32,
    /// Share of requests sent to a random gateway with a random affinity
    #[arg(long, global = true, default_value_t = 0.02)]
    pub reroute: f64,
    /// Share of writes that are read back at once
    #[arg(long, global = true, default_value_t = 0.3)]
    pub reread: f64,
    /// Share of threads that read their list of replies even if they count none, to check that count
    #[arg(long, global = true, default_value_t = 0.02, value_parser = share)]
    pub recount: f64,
    /// Share of writes sent twice at once under one key
    #[arg(long, global = true, default_value_t = 0.005)]
    pub duplicate: f64,
    // Off by default, as the report keeps each such request. Turn it on to choose what to speed up. It gains no speed.
    // See journal/runs/where-the-peaks-time-goes.md.
    /// Share of requests that are traced, for a table of where their time went
    #[arg(long, global = true, default_value_t = 0.0, value_parser = share)]
    pub traced: f64,
    /// Arrivals are rounded up to this many microseconds, so that one wake-up and one packet serve several
    #[arg(long, global = true, default_value_t = 250, value_parser = clap::value_parser!(u64).range(1..))]
    pub grain_us: u64,
    /// Seconds between the end of the load and the audit, by when every write must show with no token
    #[arg(long, global = true, default_value_t = 3)]
    pub settle: u32,
}

impl Traffic {
    /// Rereads are requests too, so there are fewer arrivals than the rate.
    pub fn requests_per_arrival(&self) -> f64 {
        1.0 + self.reread * self.mix.share(&[Action::Post, Action::Reply, Action::React])
            + self.mix.share(&[Action::Hide, Action::Block])
    }

    /// The chance that an arrival with this action is cold, for the cold shares of all requests to be as asked.
    pub fn chance_of_cold(&self, action: Action) -> f64 {
        let (share, among): (f64, &[Action]) = match action {
            Action::Timeline | Action::Page => (self.cold, &[Action::Timeline, Action::Page]),
            Action::Thread => (self.old_threads, &[Action::Thread]),
            _ => return 0.0,
        };
        share * self.requests_per_arrival() / self.mix.share(among)
    }
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a share from 0 to 1")
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Drivers")]
pub(crate) struct Drivers {
    /// This machine's part, from 0/N to N-1/N. All must be given the same other options
    #[arg(long, global = true, default_value = "0/1")]
    pub driver: Part,
    /// When all drivers begin the warm-up, in Unix seconds
    #[arg(long, global = true)]
    pub start_at: Option<u64>,
    /// Threads of each driver [default: one for each 8,000 requests/s; one with --driver]
    #[arg(long, global = true, value_parser = clap::value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    // Off by default, as a pinned thread cannot leave a core that others crowd. It keeps the driver's threads from
    // waiting for each other, so turn it on if the driver has its machine to itself. That gain was not measured;
    // journal/pinning-threads.md has it for nodes.
    /// Keeps each thread on a core of its own, for a driver that has its machine to itself
    #[arg(long, global = true)]
    pub pin: bool,
    /// Most connections of each thread, or streams with --http2
    #[arg(long, global = true, default_value_t = 512)]
    pub connections: usize,
    // Off by default, as it gains no speed: it loaded 5,300 to 8,600 keys a second a store, against 32,100 to 42,700
    // for an import. Turn it on to have the load go the way that an app's writes do. See journal/bulk-import.md.
    /// Loads the data by calling the app, and not with `hence import`
    #[arg(long, global = true)]
    pub through_calls: bool,
    /// How many of an account's followers are imported as subscribers. Give what the app's `delivery.ts` has
    #[arg(long, global = true, default_value_t = 10_000)]
    pub most_subscribers: u32,
    /// Requests in flight while warming, or loading through calls, for each thread
    #[arg(long, global = true, default_value_t = 128)]
    pub loaders: usize,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Limits (p99, in milliseconds)")]
pub(crate) struct Limits {
    /// In every window
    #[arg(long, global = true, default_value_t = 20.0)]
    pub read_ms: f64,
    /// In every window
    #[arg(long, global = true, default_value_t = 50.0)]
    pub write_ms: f64,
    /// Of hides and blocks, over the run
    #[arg(long, global = true, default_value_t = 3000.0)]
    pub barrier_ms: f64,
    /// From a post's acknowledgement until a follower has it, over the run
    #[arg(long, global = true, default_value_t = 100.0)]
    pub visibility_ms: f64,
    // Off by default, so that a slow run fails. Turn it on to check answers on a busy host, or under overload. It has
    // no gain to measure. See journal/switches-without-a-figure.md.
    /// Report missed limits, but fail only on wrong answers or no progress
    #[arg(long, global = true)]
    pub no_limits: bool,
}

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Output")]
pub(crate) struct Output {
    /// Seconds in a window
    #[arg(long, global = true, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub window: u32,
    /// Add a row for each window to the table
    #[arg(long, global = true)]
    pub windows: bool,
    /// Print one line of JSON, with every window, instead of the table
    #[arg(long, global = true)]
    pub json: bool,
    /// Save the histograms and tallies, for `merge`
    #[arg(long, global = true)]
    pub out: Option<PathBuf>,
}

/// One of several equal shares of the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub fn split(self, ways: u32) -> impl Iterator<Item = Part> {
        (0..ways).map(move |way| Part { index: self.index * ways + way, count: self.count * ways })
    }

    /// How many of `0..total` belong to this part.
    pub fn size(self, total: u32) -> u32 {
        total.saturating_sub(self.index).div_ceil(self.count)
    }

    /// The member in this slot. Members interleave, so popular accounts spread over all parts.
    pub fn member(self, slot: u32) -> u32 {
        slot * self.count + self.index
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Part { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|part| part.index < part.count)
            .ok_or("write it as I/N, with I from 0 to N-1")
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    pub fn parse(options: &str) -> Args {
        let command = Args::augment_args(clap::Command::new("bench").no_binary_name(true));
        Args::from_arg_matches(&command.get_matches_from(options.split_whitespace())).unwrap()
    }

    #[test]
    fn parts_cover_everyone_once() {
        let parts = (0..3).flat_map(|index| Part { index, count: 3 }.split(2));
        let mut all: Vec<u32> = parts.flat_map(|p| (0..p.size(100)).map(move |s| p.member(s))).collect();
        all.sort_unstable();
        assert_eq!(all, (0..100).collect::<Vec<_>>());
    }
}
