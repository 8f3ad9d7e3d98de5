//! Bundles an app in a process of its own. The parser recurses without a limit, and nothing can catch a stack's overflow.

use std::io::BufReader;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Result, anyhow, bail};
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
    command.arg0("hence").arg("bundle").arg("--").arg(folder).stdout(Stdio::piped()).stderr(Stdio::null());
    if let Ok(mut child) = command.spawn() {
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        // There is no status if `SIGCHLD` is ignored.
        match (
            serde_json::from_reader::<_, Result<Code, String>>(output),
            child.wait().ok().and_then(|it| it.signal()),
        ) {
            (Ok(outcome), _) => return outcome.map_err(|error| anyhow!(error)),
            (_, Some(libc::SIGSEGV)) => {
                bail!("the compiler crashed: a file of {} may be nested too deeply", folder.display())
            }
            (_, Some(signal)) => bail!("the compiler was ended by signal {signal}"),
            (_, None) => {}
        }
    }
    // This program cannot start itself, as when the dynamic loader was told to run it.
    Ok(hence_bundler::bundle(folder)?)
}
