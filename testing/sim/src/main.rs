//! Runs many seeds side by side, or replays one.
#![allow(clippy::disallowed_methods)]

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use hence_sim::{Failure, Focus, Summary};

const PROGRESS_EVERY: Duration = Duration::from_secs(30);
/// One seed in this many is run twice, and must do the same both times.
const REPLAY_EVERY: u64 = 50;

/// Runs the whole cluster under faults, from seeds, and checks every promise.
#[derive(Parser)]
struct Options {
    /// How many seeds to run.
    #[arg(default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
    /// Start no more seeds once this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// What the load and the faults are aimed at.
    #[arg(long, value_enum, default_value_t = Focus::All)]
    focus: Focus,
    /// Run this seed alone, and print every message and fault.
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: u64,
    sum: Summary,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let seeds = options.replay.map_or(options.from..options.from + options.seeds, |seed| seed..seed + 1);
    let jobs = options.jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (next, began) = (AtomicU64::new(seeds.start), Instant::now());
    let (mut totals, mut reported) = (Totals::default(), began);

    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for _ in 0..jobs {
            let (sender, next, trace) = (sender.clone(), &next, options.replay.is_some());
            let work = move || {
                let taken = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                taken
                    .take_while(|&seed| seed < seeds.end)
                    .try_for_each(|seed| sender.send((seed, run(options.focus, seed, trace))))
            };
            scope.spawn(work);
        }
        drop(sender);
        for (seed, result) in results {
            totals.add(seed, result);
            if totals.failed >= options.max_failures {
                next.fetch_max(seeds.end, Ordering::Relaxed);
            }
            if reported.elapsed() > PROGRESS_EVERY {
                reported = Instant::now();
                eprintln!("{} of {} seeds", totals.passed + totals.failed, options.seeds);
            }
        }
    });

    let Totals { passed, failed, sum: Summary { simulated, answers, records, faults, epochs, .. } } = totals;
    println!("{passed} seeds passed and {failed} failed, in {:.0?}.", began.elapsed());
    println!(
        "Those that passed had {answers} answers, {records} records, {faults} faults and {epochs} epochs, \
         in {:.0?} of simulated time.",
        simulated
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(focus: Focus, seed: u64, trace: bool) -> Result<Summary, Failure> {
    let summary = hence_sim::run_focused(focus, seed, trace)?;
    if seed.is_multiple_of(REPLAY_EVERY)
        && hence_sim::run_focused(focus, seed, false).as_ref() != Ok(&summary)
    {
        return Err(Failure {
            promise: "replay",
            detail: "a second run of the seed went differently".into(),
        });
    }
    Ok(summary)
}

impl Totals {
    fn add(&mut self, seed: u64, result: Result<Summary, Failure>) {
        match result {
            Ok(run) => {
                self.passed += 1;
                self.sum.simulated += run.simulated;
                self.sum.answers += run.answers;
                self.sum.records += run.records;
                self.sum.faults += run.faults;
                self.sum.epochs += run.epochs;
            }
            Err(failure) => {
                self.failed += 1;
                println!("seed {seed} fails {failure}");
            }
        }
    }
}
