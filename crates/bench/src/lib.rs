//! `hence bench`: Murmurline's traffic, through HTTP alone, with every answer checked.
//!
//! **Open loop.** Requests are sent when a Poisson schedule says so, whether or not earlier ones
//! were answered, and timed from that moment. A stall therefore shows as the latency that users
//! would have had, instead of as a lower rate.
//!
//! **Cold requests.** A share of the requests are the first pages of [`absent`] users, and a few are old threads
//! that nobody has open. The report says how like the target the run was in other ways too ([`proportions`]).
//!
//! **Many drivers, no channel.** The work is split into [`lane`]s, one to a thread, on any number
//! of machines. Lanes share nothing but their arguments, and check through the app that all start together:
//!
//! - the follower graph and the old threads are pure functions of the data options ([`population`], [`archive`]);
//! - the traffic's seed comes from the time at which they all start, so each run draws new traffic;
//! - a post's text proves its own author and parent ([`text`]), so any lane can check any page;
//! - a user belongs to one lane, which knows all that this [`session`] saw and wrote;
//! - what no lane can know alone, such as a count's exact value, is settled when their
//!   [`report`]s are merged ([`tally`]).

#![allow(clippy::disallowed_methods)]

mod absent;
mod actions;
mod anomaly;
mod archive;
mod args;
mod audit;
mod balancer;
mod client;
mod drivers;
pub mod http;
mod http2;
mod lane;
mod latency;
mod lines;
mod load;
mod mix;
mod pace;
mod page;
mod population;
mod probe;
mod proportions;
mod report;
mod schedule;
mod search;
mod session;
mod steps;
mod summary;
mod tally;
mod text;
mod threads;
mod warm;

use std::path::PathBuf;

use anyhow::{Result, bail};

use args::Step;
pub use args::{Args, Hence, Target};
use drivers::Drivers;
use report::Report;
use summary::Summary;

/// Does what the arguments ask, and fails, with the reasons, unless the cluster passed.
pub fn run(args: Args) -> Result<()> {
    let report = match &args.step {
        Some(Step::Merge { files, widen }) => merge(files, *widen, &args)?,
        Some(Step::Load) => return load::ensure_loaded(&args),
        Some(Step::Warm) => return warm::visit_all(&args),
        Some(Step::Run) => lane::run_all(&args)?,
        Some(Step::Find) => {
            load::ensure_loaded(&args)?;
            search::highest_rate(&args)?
        }
        None => {
            load::ensure_loaded(&args)?;
            lane::run_all(&args)?
        }
    };
    if let Some(path) = &args.output.out {
        report.write(path)?;
    }
    let summary = Summary::of(&report, &args.limits);
    if args.output.json {
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        if !report.timed.is_empty() {
            print!("{}", steps::Table(&report.timed));
        }
        print!("{}", summary.table(args.output.windows));
    }
    if summary.failures.is_empty() {
        return Ok(());
    }
    let failures = summary.failures.join("; ");
    if matches!(args.step, Some(Step::Merge { .. })) {
        bail!("the run failed: {failures}");
    }
    let name = format!("hence-bench-{}-{}.json", report.run.start_ms, args.drivers.driver.index);
    let kept = std::env::temp_dir().join(name);
    report.write(&kept)?;
    bail!("the run failed: {failures}. Its report, for `merge`, is in {}", kept.display())
}

/// Adds up the drivers' reports. If a table of windows is wanted, it first prints how the drivers differed.
fn merge(files: &[PathBuf], widen: u32, args: &Args) -> Result<Report> {
    let parts: Vec<_> =
        files.iter().map(|file| Ok(Report::read(file)?.widened(widen))).collect::<Result<_>>()?;
    let drivers = Drivers(parts.iter().map(|part| Summary::of(part, &args.limits)).collect());
    let whole = Report::combine(parts)?;
    if !whole.has_every_lane() {
        eprintln!("Some drivers' files are missing, so exact counts cannot be checked.");
    }
    if args.output.windows && !args.output.json {
        print!("{drivers}");
    }
    Ok(whole)
}
