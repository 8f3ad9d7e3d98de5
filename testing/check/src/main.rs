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

mod catalog;
mod errand;
mod faults;
mod history;
mod judge;
mod plan;
mod promises;
mod receiver;
mod record;
mod remote;
mod run;
mod users;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use faults::catalogue::KINDS;
use history::History;

/// Checks Hence's promises from outside, on real processes under faults
#[derive(Parser)]
#[command(name = "hence-check")]
enum Step {
    /// Starts a cluster on this machine, injects faults under load, and judges the record
    Run(run::Run),
    /// Records clients of a running cluster, whose faults are someone else's to inject
    Record(Box<remote::Record>),
    /// Judges histories
    Judge {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// A file with a line for each fault from outside: BEGAN HEALED NAME, in Unix seconds.
        /// Add `within=30` if replicas have longer than 10 s to agree, and `stops` if service may stop
        #[arg(long)]
        faults: Option<PathBuf>,
    },
    /// Lists the promises and the faults
    List,
}

fn main() -> ExitCode {
    let outcome = match Step::parse() {
        Step::Run(options) => run::run(options),
        Step::Record(options) => remote::record(*options).map(|()| true),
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

fn judge_all(histories: &[PathBuf], faults: Option<PathBuf>) -> Result<bool> {
    let faults = faults.map(std::fs::read_to_string).transpose()?.unwrap_or_default();
    histories.iter().try_fold(true, |passed, path| {
        let mut history = History::read(path)?;
        history.add_faults(&faults)?;
        Ok(judge::judge(&history) && passed)
    })
}
