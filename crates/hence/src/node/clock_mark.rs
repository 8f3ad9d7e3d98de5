//! Keeps the cluster's date in a node's folder, beside a reading of the machine's monotonic clock. Until the machine boots
//! again, that clock tells how long ago the date was, which proves how long the cluster has been down.

use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::Result;
use hence_wire::clock::{Mark, Proof, agree, distance};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cluster::write_json;

const FILE: &str = "date.json";
/// An earlier release kept a reading of the machine's own wall clock here.
const EARLIER_FILE: &str = "clock.json";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The file is written again once it is out by this much.
const MAX_ERROR: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Saved {
    boot: String,
    mark: Mark,
}

/// What the folder held when the process started.
enum Found {
    /// The node is new, or an earlier release wrote its folder. That went by the wall clocks.
    Nothing,
    Running(Mark),
    /// Nothing tells how much time has passed.
    Interrupted,
}

struct Keeper {
    found: Found,
    /// What this process has written to it.
    written: Arc<Mutex<Option<Mark>>>,
    marks: mpsc::SyncSender<Mark>,
}

impl hence_net::DateKeeper for Keeper {
    fn proof(&self) -> Proof {
        match self.found {
            Found::Running(mark) => Proof::Counted(mark.at(hence_net::now())),
            Found::Interrupted if !is_synchronised() => Proof::Lacking,
            Found::Interrupted | Found::Nothing => Proof::Vouched,
        }
    }

    fn keep(&self, mark: Mark) {
        let written = *self.written.lock().expect("no holder panics");
        if written.is_none_or(|it| distance(it.at(mark.moment), mark.time) > MAX_ERROR) {
            // If the disk is slow, a later pulse brings another.
            _ = self.marks.try_send(mark);
        }
    }
}

/// Has this process's roles keep the date in `dir`.
pub fn start(dir: &Path) -> Result<()> {
    let (path, boot) = (dir.join(FILE), std::fs::read_to_string(BOOT_ID).unwrap_or_default());
    let ((marks, to_write), written) = (mpsc::sync_channel(0), Arc::new(Mutex::new(None)));
    hence_net::keep_dates_with(Keeper { found: find(dir, &boot), written: written.clone(), marks });
    std::thread::Builder::new().name("date".into()).spawn(move || {
        for mark in to_write {
            match write_json(&path, &Saved { boot: boot.clone(), mark }) {
                Ok(()) => *written.lock().expect("no holder panics") = Some(mark),
                Err(error) => tracing::debug!("cannot save the date: {error:#}"),
            }
        }
    })?;
    Ok(())
}

fn find(dir: &Path, boot: &str) -> Found {
    let now = hence_net::now();
    let has_run_on = |its_boot: &str, mark: Mark| !boot.is_empty() && its_boot == boot && mark.moment <= now;
    if dir.join(FILE).exists() {
        let saved = read::<Saved>(&dir.join(FILE)).filter(|it| has_run_on(&it.boot, it.mark));
        return saved.map_or(Found::Interrupted, |it| Found::Running(it.mark));
    }
    let shows_a_jump = |(its_boot, time, moment): (String, _, _)| {
        let mark = Mark { time, moment };
        has_run_on(&its_boot, mark) && !agree(mark.at(now), hence_net::wall())
    };
    if read(&dir.join(EARLIER_FILE)).is_some_and(shows_a_jump) { Found::Interrupted } else { Found::Nothing }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

/// Whether the kernel says that NTP has synchronised the wall clock.
fn is_synchronised() -> bool {
    // SAFETY: all zeros are a valid `timex`, and with no mode set the call only reads.
    let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
    state >= 0 && state != libc::TIME_ERROR
}
