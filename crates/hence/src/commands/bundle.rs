//! Bundles an app in a process of its own. The parser recurses without a limit, and nothing can catch a stack's overflow.

use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, bail};
use hence_wire::map::Manifest;
use hence_wire::message::invoke;

use crate::terminal::print;

type Code = (invoke::Bundle, Manifest);

/// The process in which `deploy` and `dev` compile an app
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Bundle {
    folder: PathBuf,
}

impl Bundle {
    pub fn run(self) -> Result<()> {
        let outcome = hence_bundler::bundle(&self.folder).map_err(|error| error.to_string());
        print(serde_json::to_string(&outcome)?);
        Ok(())
    }
}

pub fn bundle(folder: &Path) -> Result<Code> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("hence").args(["bundle", "--"]).arg(folder).stderr(Stdio::inherit());
    let output = command.output().context("cannot start the compiler")?;
    match output.status.signal() {
        Some(libc::SIGSEGV) => {
            bail!("the compiler crashed: a file of {} may be nested too deeply", folder.display())
        }
        _ if !output.status.success() => bail!("the compiler ended with {}", output.status),
        _ => serde_json::from_slice::<Result<Code, String>>(&output.stdout)?.map_err(|error| anyhow!(error)),
    }
}
