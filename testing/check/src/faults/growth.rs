//! Ledgers that are added while another fault begins.

use std::process::{Child, Stdio};

use anyhow::Result;

use super::Nemesis;
use crate::record::Phase;

/// Each machine's one thread has a part in about half of them.
const MAX_LEDGERS: usize = 16;

/// A command that adds a ledger, and how many it wants.
pub struct Growing(Child, String);

impl Growing {
    /// Returns at some point of the growth, which takes about half a second.
    fn begin(nemesis: &mut Nemesis) -> Result<Growing> {
        let count = MAX_LEDGERS.min(nemesis.cluster.ledgers()?.len() + 1).to_string();
        nemesis.name_victim(format!("({count} ledgers)"));
        let mut command = nemesis.cluster.command(&["ledger", "grow", &count]);
        let command = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        nemesis.clients.set_phase(Phase::Racing);
        nemesis.pause(0.0..0.4);
        nemesis.clients.set_phase(Phase::Usual);
        Ok(Growing(command, count))
    }

    /// The fault may have made the command fail, so it is given again. Old writes are then sent again too.
    pub fn finish(mut self, nemesis: &mut Nemesis) -> Result<()> {
        self.0.wait()?;
        nemesis.cluster.insist(|cluster| cluster.hence(&["ledger", "grow", &self.1]))?;
        nemesis.clients.set_phase(Phase::Replaying);
        nemesis.pause(0.5..1.0);
        nemesis.clients.set_phase(Phase::Usual);
        Ok(())
    }
}

/// The growth is finished once the other fault has been healed.
pub fn add_ledgers(nemesis: &mut Nemesis, meanwhile: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    if nemesis.growing.is_none() {
        nemesis.growing = Some(Growing::begin(nemesis)?);
    }
    meanwhile(nemesis)
}
