//! The files in which a controller keeps how far each ledger had come. Each is written in place, by a thread of its own.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use hence_control::Witness;
use hence_wire::message::publish::{KeptEnds, Progress};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const MAX_QUEUED: usize = 256;

struct Note {
    file: &'static str,
    write_every: Duration,
    is_synced: bool,
}

/// A sync would hold back the next write, and the process may be stopped meanwhile.
const SAVED: Note =
    Note { file: "ledger-ends.json", write_every: Duration::from_millis(20), is_synced: false };
/// This one outlasts a power cut. It changes all the time, so it is written less often.
const CLOSED: Note =
    Note { file: "ledger-times.json", write_every: Duration::from_millis(200), is_synced: true };

pub fn witness(dir: &Path) -> std::io::Result<Witness> {
    let mut last = Progress { saved: SAVED.read(dir), closed: CLOSED.read(dir) };
    let (saved, closed) = (SAVED.spawn_writer(dir)?, CLOSED.spawn_writer(dir)?);
    Ok(Witness::new(last.clone(), move |progress| {
        for (writer, old, new) in
            [(&saved, &mut last.saved, &progress.saved), (&closed, &mut last.closed, &progress.closed)]
        {
            // A disk that hangs must not make a queue grow.
            if old != new && writer.try_send(new.clone()).is_ok() {
                old.clone_from(new);
            }
        }
    }))
}

impl Note {
    fn read(&self, dir: &Path) -> KeptEnds {
        let json = std::fs::read(dir.join(self.file)).ok();
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }

    fn spawn_writer(self, dir: &Path) -> std::io::Result<SyncSender<KeptEnds>> {
        let (path, (sender, to_write)) = (dir.join(self.file), sync_channel(MAX_QUEUED));
        std::thread::Builder::new().name("ledger-ends".into()).spawn(move || {
            while let Err(error) = self.keep_writing(&path, &to_write) {
                tracing::debug!("cannot save {}: {error}", self.file);
                std::thread::sleep(RETRY_AFTER);
            }
        })?;
        Ok(sender)
    }

    fn keep_writing(&self, path: &Path, to_write: &Receiver<KeptEnds>) -> std::io::Result<()> {
        while let Ok(ends) = to_write.recv() {
            let mut json = serde_json::to_vec(&to_write.try_iter().last().unwrap_or(ends))?;
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            json.resize(json.len().max(file.metadata()?.len() as usize), b' ');
            file.write_all_at(&json, 0)?;
            if self.is_synced {
                file.sync_data()?;
            }
            std::thread::sleep(self.write_every);
        }
        Ok(())
    }
}
