//! How full the store's disk is. Placement goes by this, and so does the store: one that is full
//! copies nothing, and sweeps out ranges that have left before it does anything else.
//!
//! Something else may fill the disk at any time. A write that does not fit is dropped and tried
//! again, and the store answers meanwhile from its rows and the records in memory.

use std::sync::Arc;
use std::time::Duration;

use wire::message::control::Report;
use wire::{Moment, Settings, Space};

use crate::engine::Engine;
use crate::replica::Replica;
use crate::workers::{Done, Lane, Workers};

/// The time between a write that found the disk full and the next try.
pub const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);
const MEASURE_EVERY: Duration = Duration::from_millis(500);

/// What the store last knew of its disk.
#[derive(Default)]
pub struct DiskSpace {
    /// What the engine's files could grow to.
    capacity: Option<u64>,
    due: Moment,
    space: Option<Space>,
}

impl DiskSpace {
    /// Has a worker measure the disk if that is due, and returns when it next is.
    pub fn poll(&mut self, engine: &Arc<Engine>, workers: &mut Workers, now: Moment) -> Moment {
        if now >= self.due {
            let engine = engine.clone();
            self.due = Moment::NEVER;
            workers.run(Lane::Bulk, move || engine.capacity().map(Done::Measured));
        }
        self.due
    }

    /// Takes a worker's measurement.
    pub fn measured(&mut self, capacity: u64, now: Moment) {
        self.capacity = Some(capacity);
        self.due = now + MEASURE_EVERY;
    }

    /// Notes that there was no room even for an empty engine.
    pub fn cannot_open(&mut self) {
        self.set(Space::default());
    }

    /// Sets what the replica holds against the last measurement, if there has been one.
    pub fn update(&mut self, replica: Option<&Replica>, settings: &Settings) -> Option<Space> {
        let used = replica.map_or(0, Replica::used_bytes);
        let mut capacity = self.capacity?.saturating_sub(settings.disk_reserve_bytes);
        if settings.store_disk_bytes > 0 {
            capacity = capacity.min(settings.store_disk_bytes);
        }
        let is_blocked = replica.is_some_and(Replica::is_blocked);
        if is_blocked {
            capacity = capacity.min(used);
        }
        self.set(Space { used, capacity, is_blocked });
        self.space
    }

    fn set(&mut self, space: Space) {
        let Space { used, capacity, .. } = space;
        match (self.space.replace(space).is_some_and(Space::is_full), space.is_full()) {
            (false, true) => tracing::warn!(used, capacity, "the store's disk is full"),
            (true, false) => tracing::info!(used, capacity, "the store's disk has room again"),
            _ => {}
        }
    }

    /// Adds the disk's state to a heartbeat.
    pub fn report(&self, report: &mut Report) {
        report.space = self.space;
        if let Some(space) = self.space {
            report.gauges.push(("disk_capacity_bytes".into(), space.capacity as f64));
            report.gauges.push(("disk_used_ratio".into(), space.share()));
        }
    }
}
