//! The one measure that placement goes by: a store's **utilization**, once the moves under way are done.
//!
//! It is the highest of three shares:
//!
//! - the bytes of its ranges, out of its disk's capacity;
//! - their operations a second, out of its [`speed`];
//! - a stand-in that grows with the part of all keys that it holds, against its part of all disk space.
//!   This stays below [`ROOMY`], so it decides only where the other two are too small to matter. It
//!   has a new cluster in balance before the data arrives.

use std::ops::{Add, Sub};

use hence_wire::Space;
use hence_wire::message::control::Effort;

/// A spare that is not in use counts as having this utilization. So it is brought in just when every
/// other choice would be worse, and needs no rule of its own.
pub const SPARE: f64 = 0.5;
/// A spare is let go when no store that would take its ranges would then be above this. The gap to
/// [`SPARE`] keeps it from coming and going.
pub const ROOMY: f64 = 0.35;

/// A store that is less busy than about this says little of its speed.
const TELLING: f64 = 0.05;
/// Keys a second. A store that seems slower is only idle: what keeps it busy is not its ranges.
const MIN_SPEED: f64 = 1000.0;

/// The keys that a store could read and write in a second, going by its `own` effort and that of `all`
/// stores together. The less busy it is, the more it is taken to be like the others.
pub fn speed(own: Effort, all: Effort) -> f64 {
    let typical = all.operations_per_second / all.busy.max(f64::MIN_POSITIVE);
    ((own.operations_per_second + TELLING * typical) / (own.busy + TELLING)).max(MIN_SPEED)
}

/// What a range, or all the ranges of a store, ask of a store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub bytes: f64,
    /// Keys read and written in a second.
    pub operations: f64,
    /// The part of all places.
    pub width: f64,
}

/// What a store can give. The width is its fair part of all places, which is no limit.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub space: Space,
    pub operations: f64,
    pub width: f64,
}

impl Capacity {
    /// The utilization of a store that has this capacity and meets `demand`.
    pub fn utilization(&self, demand: Demand) -> f64 {
        let disk = demand.bytes / self.space.capacity.max(1) as f64;
        let load = demand.operations / self.operations;
        disk.max(load).max(self.stand_in(demand))
    }

    /// The share that stands in for the others while they are small. Unlike them, it has no noise.
    pub fn stand_in(&self, demand: Demand) -> f64 {
        ROOMY * demand.width / (demand.width + self.width).max(f64::MIN_POSITIVE)
    }

    /// Whether that many bytes leave the disk room for compaction, and some to grow.
    pub fn fits(&self, bytes: f64) -> bool {
        bytes < Space::COPY_LIMIT * self.space.capacity as f64
    }
}

impl Add for Demand {
    type Output = Demand;

    fn add(self, other: Demand) -> Demand {
        Demand {
            bytes: self.bytes + other.bytes,
            operations: self.operations + other.operations,
            width: self.width + other.width,
        }
    }
}

impl Sub for Demand {
    type Output = Demand;

    fn sub(self, other: Demand) -> Demand {
        Demand {
            bytes: (self.bytes - other.bytes).max(0.0),
            operations: (self.operations - other.operations).max(0.0),
            width: (self.width - other.width).max(0.0),
        }
    }
}
