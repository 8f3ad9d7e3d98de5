//! The backup's helper has no port. So its node's ledgers and store pass the writer's tasks to it, and its answers back.

use std::collections::BTreeMap;

use hence_wire::message::archive::{Archive, Outcome};
use hence_wire::{Io, Peer};

/// A helper that has left this much unread is stuck, as on a volume that hangs.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

/// See the module's header.
#[derive(Default)]
pub struct BackupTasks {
    helper: Option<Peer>,
    /// Who gave each task that the helper has.
    writers: BTreeMap<u64, Peer>,
}

impl BackupTasks {
    pub fn receive(&mut self, from: Peer, message: Archive, io: &mut dyn Io) {
        let to = match &message {
            Archive::Offer => return self.helper = Some(from),
            Archive::Task(task) if self.helper.is_none_or(|it| io.backlog(it) > MAX_BACKLOG_BYTES) => {
                return decline(task.id, from, io);
            }
            Archive::Task(task) => {
                self.writers.insert(task.id, from);
                self.helper
            }
            Archive::Cancel(id) => self.writers.remove(id).and(self.helper),
            Archive::Outcome { id, outcome: Outcome::Working, .. } => self.writers.get(id).copied(),
            Archive::Outcome { id, .. } => self.writers.remove(id),
            _ => None,
        };
        if let Some(to) = to {
            io.send(to, message.into());
        }
    }

    pub fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        for (id, _) in self.writers.extract_if(.., |_, writer| *writer == peer) {
            self.helper.into_iter().for_each(|helper| io.send(helper, Archive::Cancel(id).into()));
        }
        if self.helper.take_if(|helper| *helper == peer).is_some() {
            std::mem::take(&mut self.writers).into_iter().for_each(|(id, writer)| decline(id, writer, io));
        }
    }
}

fn decline(id: u64, writer: Peer, io: &mut dyn Io) {
    io.send(writer, Archive::Outcome { id, outcome: Outcome::NoHelper, objects: Vec::new() }.into());
}
