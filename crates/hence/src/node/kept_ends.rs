//! The file in which a controller keeps how far each ledger's log had come. A thread of its own writes it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use hence_control::Witness;
use hence_wire::message::publish::KeptEnds;

const FILE: &str = "ledger-ends.json";
const WRITE_EVERY: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub fn witness(dir: &Path) -> std::io::Result<Witness> {
    let (path, (sender, to_write)) = (dir.join(FILE), channel());
    let ends = std::fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
    std::thread::Builder::new().name("ledger-ends".into()).spawn(move || {
        while let Err(error) = keep_writing(&path, &to_write) {
            tracing::debug!("cannot save the ledgers' ends: {error}");
            std::thread::sleep(RETRY_AFTER);
        }
    })?;
    Ok(Witness::new(ends.unwrap_or_default(), move |ends| _ = sender.send(ends.clone())))
}

/// It writes in place, and leaves syncing to the kernel. A sync would hold back the next write, and the process may be stopped meanwhile.
fn keep_writing(path: &Path, to_write: &Receiver<KeptEnds>) -> std::io::Result<()> {
    while let Ok(ends) = to_write.recv() {
        let mut json = serde_json::to_vec(&to_write.try_iter().last().unwrap_or(ends))?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        json.resize(json.len().max(file.metadata()?.len() as usize), b' ');
        file.write_all_at(&json, 0)?;
        std::thread::sleep(WRITE_EVERY);
    }
    Ok(())
}
