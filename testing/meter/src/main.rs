//! Says what each role of a cluster spent on a run of `hence bench`, on one machine or many.
//!
//! `record` runs on each machine, and `report` joins those recordings with the run's JSON. `growth` compares the
//! reports of clusters of several sizes. `scripts/measure`, `scripts/fleet` and `scripts/growth` use them.

#![allow(clippy::disallowed_methods)]

mod costs;
mod growth;
mod record;
mod report;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use serde::de::DeserializeOwned;

/// Says what each role of a cluster spent on a run of `hence bench`
#[derive(Parser)]
enum Command {
    /// Prints a line each second on these processes and their descendants, until they have ended
    Record {
        #[arg(required = true)]
        pids: Vec<i32>,
    },
    Report(report::Report),
    /// Reads the costs that `scripts/growth` has saved in a folder, and says how they grow with the cluster
    Growth {
        folder: PathBuf,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Record { pids } => record::run(&pids),
        Command::Report(report) => report.run(),
        Command::Growth { folder } => growth::run(&folder),
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn parse<T: DeserializeOwned>(json: &str, path: &Path) -> Result<T> {
    serde_json::from_str(json).with_context(|| format!("cannot parse {}", path.display()))
}

fn print_row(cells: impl IntoIterator<Item = String>) {
    println!("{}", String::from_iter(cells.into_iter().map(|cell| format!("{cell:>11}"))));
}
