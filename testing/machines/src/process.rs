//! Child processes that cannot outlive the check.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

/// Starts the command as the leader of a process group, so that a signal can reach its children too.
pub fn spawn(command: &mut Command) -> Result<Child> {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.process_group(0).stdin(Stdio::null()).spawn().with_context(|| format!("starting {command:?}"))
}

/// Runs the command to its end. If it fails, the error is all that it printed.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    let [printed, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{} {} ({})", complaints.trim(), printed.trim(), output.status);
    Ok(printed.trim().to_owned())
}
