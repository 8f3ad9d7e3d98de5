//! How full the store's disk is. Placement goes by this, and so does the store: one that is full
//! copies only what it lacks as a replica, and sweeps out ranges that have left before it does anything else.
//!
//! A merge cannot stop within an id, and deleted data leaves an id's files only by a merge. **So a store is also full once it has
//! only just the room to write its largest id again.**
//!
//! Something else may fill the disk at any time. A write that does not fit is dropped and tried
//! again, and the store answers meanwhile from its rows and the records in memory.

use std::sync::Arc;
use std::time::Duration;

use hence_wire::message::control::Report;
use hence_wire::{Moment, Settings, Space};

use crate::engine::{Engine, Result};
use crate::replica::Replica;
use crate::workers::{Done, Lane, Workers};

/// The time between a write that found the disk full and the next try.
pub const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);
const MEASURE_EVERY: Duration = Duration::from_millis(500);
/// A table of less than this part of the disk adds too little to an id to matter.
const SMALL_TABLE_SHARE: u64 = 1024;
/// A large id takes a store no further than this share. It still takes deletes and repairs there.
const MAX_SHARE_FOR_AN_ID: f64 = 0.8;

/// The disk at one moment.
#[derive(Clone, Copy)]
pub struct Measurement {
    /// The bytes of the files that were in use, or soon would be, and those that were free.
    files: u64,
    free: u64,
    /// The bytes of all files, if some were kept for rows that are set aside.
    with_set_aside: Option<u64>,
    largest_id: u64,
}

impl Measurement {
    fn of(engine: &Engine) -> Result<Measurement> {
        let version = engine.version();
        let all = (!version.set_aside.is_empty()).then(|| engine.folder_bytes());
        let with_set_aside = all.filter(|_| !version.set_aside_files().is_empty());
        // Copies that are under way would otherwise count twice once they are committed.
        let files = all.filter(|_| with_set_aside.is_none()).unwrap_or(version.file_bytes);
        let free = engine.free_bytes()?;
        let largest_id = version.largest_id_bytes((files + free) / SMALL_TABLE_SHARE);
        Ok(Measurement { files, free, with_set_aside, largest_id })
    }

    /// What the files in use could grow to, now that they take `files`. Those that were set aside come back into use
    /// without taking any of what was free.
    fn capacity(self, files: u64) -> u64 {
        self.free + if self.with_set_aside.is_some() { self.files.max(files) } else { self.files }
    }

    /// Lowers a capacity, if the largest id could not be rewritten in what that leaves free when the store is full.
    fn leaving_room_to_rewrite(self, capacity: u64, used: u64) -> u64 {
        let most = Space::REPAIR_LIMIT * capacity as f64 - self.largest_id as f64;
        capacity.min((most / Space::FULL).max(used as f64 / MAX_SHARE_FOR_AN_ID) as u64)
    }

    /// The bytes that are left out of that capacity, for files that are set aside and copies that will replace them.
    fn set_aside(self, files: u64) -> u64 {
        self.with_set_aside.map_or(0, |all| all.saturating_sub(self.files.max(files)))
    }
}

/// What the store last knew of its disk.
#[derive(Default)]
pub struct DiskSpace {
    measurement: Option<Measurement>,
    due: Moment,
    space: Option<Space>,
    /// See [`Measurement::set_aside`].
    set_aside: u64,
    /// Whether it would not be full without those bytes.
    would_have_room: bool,
}

impl DiskSpace {
    /// Has a worker measure the disk if that is due, and returns when it next is.
    pub fn poll(&mut self, engine: &Arc<Engine>, workers: &mut Workers, now: Moment) -> Moment {
        if now >= self.due {
            let engine = engine.clone();
            self.due = Moment::NEVER;
            workers.run(Lane::Bulk, move || Measurement::of(&engine).map(Done::Measured));
        }
        self.due
    }

    /// Measures again at once, as files have been removed.
    pub fn hurry(&mut self, now: Moment) {
        if self.due != Moment::NEVER {
            self.due = now;
        }
    }

    /// Takes a worker's measurement.
    pub fn measured(&mut self, measurement: Measurement, now: Moment) {
        self.measurement = Some(measurement);
        self.due = now + MEASURE_EVERY;
    }

    /// Notes that there was no room even for an empty engine.
    pub fn cannot_open(&mut self) {
        self.set(Space::default());
    }

    /// Sets what the replica holds against the last measurement, if there has been one.
    pub fn update(&mut self, replica: Option<&Replica>, settings: &Settings) -> Option<Space> {
        let used = replica.map_or(0, Replica::used_bytes);
        let files = replica.map_or(0, |replica| replica.engine().version().file_bytes);
        self.set_aside = self.measurement?.set_aside(files);
        let mut capacity = self.measurement?.capacity(files).saturating_sub(settings.disk_reserve_bytes);
        capacity = self.measurement?.leaving_room_to_rewrite(capacity, used);
        if settings.store_disk_bytes > 0 {
            capacity = capacity.min(settings.store_disk_bytes);
        }
        let is_blocked = replica.is_some_and(Replica::is_blocked);
        self.would_have_room =
            self.set_aside > 0 && !Space { used, capacity: capacity + self.set_aside, is_blocked }.is_full();
        if is_blocked {
            capacity = capacity.min(used);
        }
        self.set(Space { used, capacity, is_blocked });
        self.space
    }

    /// The share of its room that is taken, if files that are set aside count as used.
    pub fn taken(&self) -> f64 {
        self.space.map_or(0.0, |space| {
            Space { used: space.used + self.set_aside, capacity: space.capacity + self.set_aside, ..space }
                .share()
        })
    }

    fn set(&mut self, space: Space) {
        let Space { used, capacity, .. } = space;
        match (self.space.replace(space).is_some_and(Space::is_full), space.is_full()) {
            (false, true) => tracing::warn!(used, capacity, "the store's disk is full"),
            (true, false) => tracing::info!(used, capacity, "the store's disk has room again"),
            _ => {}
        }
    }

    /// Adds the disk's state to a heartbeat. While every range `has_two_whole` replicas, a store that only files which are
    /// set aside make full asks for no more ranges, but does not have writes refused. It is no worse than one that is down.
    pub fn report(&self, report: &mut Report, has_two_whole: bool) {
        report.space =
            self.space.map(|space| match has_two_whole && space.is_full() && self.would_have_room {
                true => Space { capacity: (space.used as f64 / Space::COPY_LIMIT) as u64, ..space },
                false => space,
            });
        if let Some(space) = self.space {
            report.gauges.push(("disk_capacity_bytes".into(), space.capacity as f64));
            report.gauges.push(("disk_used_ratio".into(), space.share()));
        }
    }
}
