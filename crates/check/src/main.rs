//! An outside check of everything that Hence promises, written from its requirements and not its code.
//!
//! It has three parts, which meet only in a [`history`] file:
//!
//! - [`record`] runs clients, and writes down all that they send and get;
//! - [`faults`] runs a real cluster, and kills, freezes, wipes and partitions it;
//! - [`judge`] works out the true dependency graph, and holds it against the [`promises`].
//!
//! It uses Hence only through HTTP and the command line.

#![allow(clippy::disallowed_methods)]

mod faults;
mod history;
mod judge;
mod plan;
mod promises;
mod record;
mod run;

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use faults::catalogue::{KINDS, REFILLED};
use history::{History, Recording};
use record::{Clients, Load};

/// Checks Hence's promises from outside, on real processes under faults
#[derive(Parser)]
#[command(name = "hence-check")]
enum Step {
    /// Starts a cluster on this machine, injects faults under load, and judges the record
    Run(run::Run),
    /// Records clients of a running cluster, whose faults are someone else's to inject
    Record(Record),
    /// Judges histories
    Judge {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// A file with a line for each fault from outside: BEGAN HEALED NAME, in Unix seconds
        #[arg(long)]
        faults: Option<PathBuf>,
    },
    /// Lists the promises and the faults
    List,
}

/// Deploy crates/check/app/witness first. All faults must have healed when the time is up.
#[derive(clap::Args)]
#[command(mut_arg("app", |app| app.default_value("witness").help("The name that the app is deployed under")))]
struct Record {
    /// Where to write the history
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// End early once this file exists
    #[arg(long)]
    until_file: Option<PathBuf>,
    /// A shell command that runs `hence verify`, to be tried at the end
    #[arg(long)]
    verify: Option<String>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    target: bench::Target,
}

fn main() -> ExitCode {
    let outcome = match Step::parse() {
        Step::Run(options) => run::run(options),
        Step::Record(options) => record(options).map(|()| true),
        Step::Judge { histories, faults } => judge_all(&histories, faults),
        Step::List => {
            promises::PROMISES.iter().for_each(|promise| println!("{:<14}{}", promise.name, promise.text));
            println!("\nFaults:");
            KINDS.iter().for_each(|kind| println!("  {}", kind.name));
            Ok(true)
        }
    };
    match outcome {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("The check could not run: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn record(options: Record) -> Result<()> {
    let recording = Arc::new(Recording::create(&options.out)?);
    let clients = Clients::start(options.target, options.load, recording.clone())?;
    let is_over = || options.until_file.as_ref().is_some_and(|file| file.exists());
    while recording.since(0).as_secs() < options.seconds && !is_over() {
        sleep(Duration::from_secs(1));
        if clients.longest_wait() > Duration::from_secs(1) {
            eprintln!("at {:.0?}, a client has waited {:.1?}", recording.since(0), clients.longest_wait());
        }
    }
    if let Some(script) = &options.verify {
        faults::verify(&recording, REFILLED, || faults::output_of(Command::new("sh").args(["-c", script])));
    }
    clients.stop()?;
    // The audit has no token, so it is owed a write only once that write has had time to spread.
    sleep(Duration::from_micros(faults::catalogue::HEALED));
    clients.audit()?;
    clients.finish()
}

fn judge_all(histories: &[PathBuf], faults: Option<PathBuf>) -> Result<bool> {
    let faults = faults.map(std::fs::read_to_string).transpose()?.unwrap_or_default();
    histories.iter().try_fold(true, |passed, path| {
        let mut history = History::read(path)?;
        history.add_faults(&faults)?;
        Ok(judge::judge(&history) && passed)
    })
}
