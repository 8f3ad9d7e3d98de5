//! What a controller notes in its node's folder. Other nodes know the same, so a file that cannot be read or written
//! stops nothing.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result};
use hence_causal::Time;
use hence_control::Controller;

use crate::cluster::{read_json, write_json};

/// The file in which a controller notes how far each ledger has got.
pub const MILESTONES: &str = "epochs.json";
/// The file in which it notes how far cluster time has come: a time, and then its complement as a check.
const CLOSED: &str = "closed";

/// Gives a controller the notes that are in `folder`, and ways to write them.
pub fn remember(controller: Controller, folder: &Path) -> io::Result<Controller> {
    let (milestones, closed) = (folder.join(MILESTONES), folder.join(CLOSED));
    let (reached, time) = (read_json(&milestones).ok().flatten().unwrap_or_default(), read_time(&closed));
    let save_milestones = writer("epochs", move |reached: Vec<_>| write_json(&milestones, &reached))?;
    let save_time = writer("closed", move |time| {
        write_time(&closed, time).with_context(|| format!("cannot write {}", closed.display()))
    })?;
    Ok(controller
        .remembering(reached, Box::new(move |reached| save_milestones(reached.to_vec())))
        .remembering_closed(time.unwrap_or_default(), Box::new(save_time)))
}

/// Starts a thread that writes the newest note that it has been given. It logs the first of a series of failures.
fn writer<T: Send + 'static>(
    name: &str,
    write: impl Fn(T) -> Result<()> + Send + 'static,
) -> io::Result<impl Fn(T) + 'static> {
    let (sender, notes) = mpsc::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut was_failing = false;
        while let Ok(note) = notes.recv() {
            let error = write(notes.try_iter().last().unwrap_or(note)).err();
            if let Some(error) = error.as_ref().filter(|_| !was_failing) {
                tracing::warn!("{error:#}");
            }
            was_failing = error.is_some();
        }
    })?;
    Ok(move |note| drop(sender.send(note)))
}

fn read_time(path: &Path) -> Option<Time> {
    let bytes = std::fs::read(path).ok()?;
    let &[time, check] = bytes.as_chunks().0 else { return None };
    let [time, check] = [time, check].map(u64::from_le_bytes);
    (time == !check).then_some(Time(time))
}

/// It writes in place, which needs no room on a full disk.
fn write_time(path: &Path, Time(time): Time) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all_at([time, !time].map(u64::to_le_bytes).as_flattened(), 0)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_noted_time_is_read_back_unless_it_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(CLOSED);
        assert_eq!(read_time(&path), None);
        for time in [Time(1 << 50), Time(7)] {
            write_time(&path, time).unwrap();
            assert_eq!(read_time(&path), Some(time));
        }
        File::options().write(true).open(&path).unwrap().write_all_at(&[1], 7).unwrap();
        assert_eq!(read_time(&path), None);
    }
}
