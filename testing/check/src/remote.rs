//! The check of a cluster on separate machines, whose faults are someone else's to inject.
//!
//! The recorder does not know when a fault heals. So it starts `hence verify` at a steady pace, all the
//! time or from a cue, and the judge later picks out the runs that began soon enough after each healing.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::catalog;
use crate::faults::catalogue::{HEALED, REFILLED};
use crate::faults::{self, output_of};
use crate::history::{Comparison, Event, Recording};
use crate::record::{Clients, Load, OtherKeys};

/// More runs at once than this would be a load of their own.
const MOST_COMPARISONS: usize = 4;

/// Deploy testing/check/app/witness first. All faults must have healed when the time is up.
#[derive(clap::Args)]
#[command(mut_arg("app", |app| app.default_value("witness").help("The name that the app is deployed under")))]
pub struct Record {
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
    /// Also start it this often throughout, whether or not the last run has ended
    #[arg(long, requires = "verify", value_name = "SECONDS")]
    verify_every: Option<f64>,
    /// ... but only from when this file appears until a run passes. The file is then made anew for each healing
    #[arg(long, requires = "verify_every", value_name = "FILE")]
    verify_cue: Option<PathBuf>,
    /// A shell command that imports the file "$1" into the app. It is run again and again, faults or not
    #[arg(long)]
    import: Option<String>,
    /// The pause between imports
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    import_every: u64,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    keys: OtherKeys,
    #[command(flatten)]
    target: hence_bench::Target,
}

pub fn record(options: Record) -> Result<()> {
    let recording = Arc::new(Recording::create(&options.out)?);
    let clients = Clients::start(
        options.target.clone(),
        options.keys.clone(),
        options.load.clone(),
        recording.clone(),
    )?;
    let is_over = || {
        recording.since(0).as_secs() >= options.seconds
            || options.until_file.as_ref().is_some_and(|file| file.exists())
    };
    let name = clients.name().to_owned();
    thread::scope(|scope| {
        scope.spawn(|| compare_meanwhile(&options, &recording, is_over));
        scope.spawn(|| {
            if let Err(error) = import_meanwhile(&options, &name, &recording, is_over) {
                recording.add(&Event::Mishap(format!("an import could not be prepared: {error:#}")));
            }
        });
        while !is_over() {
            sleep(Duration::from_secs(1));
            if clients.longest_wait() > Duration::from_secs(1) {
                eprintln!(
                    "at {:.0?}, a client has waited {:.1?}",
                    recording.since(0),
                    clients.longest_wait()
                );
            }
        }
    });
    if let Some(script) = &options.verify {
        faults::verify(&recording, REFILLED, || shell(script));
    }
    clients.stop()?;
    // The audit has no token, so it is owed a write only once that write has had time to spread.
    sleep(Duration::from_micros(HEALED));
    clients.audit()?;
    clients.finish()
}

fn import_meanwhile(
    options: &Record,
    name: &str,
    recording: &Recording,
    is_over: impl Fn() -> bool,
) -> Result<()> {
    let Some(script) = &options.import else { return Ok(()) };
    let input = tempfile::NamedTempFile::new()?;
    for generation in (1..).take_while(|_| !is_over()) {
        catalog::write_input(input.path(), name, generation)?;
        let mut command = Command::new("sh");
        command.args(["-c", script, "import"]).arg(input.path());
        // A failure is in the history, and the judge knows whether any machine was up to be asked.
        let result = faults::imports::run(command, generation, recording);
        eprintln!("import {generation} ended at {:.1?}: {result:?}", recording.since(0));
        (0..options.import_every).take_while(|_| !is_over()).for_each(|_| sleep(Duration::from_secs(1)));
    }
    Ok(())
}

fn compare_meanwhile(options: &Record, recording: &Recording, is_over: impl Fn() -> bool) {
    let (Some(script), Some(every)) = (&options.verify, options.verify_every) else { return };
    thread::scope(|scope| {
        // A cue gets a flag of its own, so that a run from before it cannot answer it.
        let mut wanted = Arc::new(AtomicBool::new(options.verify_cue.is_none()));
        let (mut due, mut runs) = (Instant::now(), Vec::<thread::ScopedJoinHandle<()>>::new());
        while !is_over() {
            if options.verify_cue.as_ref().is_some_and(|cue| std::fs::remove_file(cue).is_ok()) {
                (wanted, due) = (Arc::new(AtomicBool::new(true)), Instant::now());
            }
            runs.retain(|run| !run.is_finished());
            if wanted.load(Ordering::Relaxed) && Instant::now() >= due && runs.len() < MOST_COMPARISONS {
                due = Instant::now() + Duration::from_secs_f64(every);
                let wanted = wanted.clone();
                runs.push(scope.spawn(move || {
                    if compare(script, recording) && options.verify_cue.is_some() {
                        wanted.store(false, Ordering::Relaxed);
                    }
                }));
            }
            sleep(Duration::from_millis(50));
        }
    });
}

/// Runs the script once, and says whether it passed.
fn compare(script: &str, recording: &Recording) -> bool {
    let began = recording.now();
    let failure = shell(script).err().map(|error| format!("{error:#}"));
    let (ended, passed) = (recording.now(), failure.is_none());
    let verdict = failure.as_deref().unwrap_or("passed");
    eprintln!("verify from {:.1} to {:.1} s: {verdict:.200}", began as f64 / 1e6, ended as f64 / 1e6);
    recording.add(&Event::Comparison(Comparison { began, ended, failure }));
    passed
}

fn shell(script: &str) -> Result<String> {
    output_of(Command::new("sh").args(["-c", script]))
}
