//! How jobs and timers are stored, and how each step changes that.
//!
//! **A job is a write**: a field in one of its app's hidden maps. So it exists just if its request's record does, and is
//! replicated, backed up and restored like any other. Each **step** is one record that takes the field away. It holds the
//! function's writes, or else puts a new field for the next step.
//!
//! ```text
//! ctx.schedule ─► $jobs ─── returns ──► gone, with the function's writes
//!                  ▲ │ └─── throws for the tenth time ──► $failed ─► --discard
//!                  └─┴ throws, or needs another guard        └─────► --retry: to $jobs
//! ```
//!
//! Invariant: **each step is saved at most once**, whoever asks for it, and however late. That rests on receipts alone:
//!
//! - Every attempt has the same [idempotency key](steps::key), and the same guard, which is stored with the job. So all go
//!   to one ledger, which keeps the first.
//! - Whoever asks has read the field at some snapshot. A saved step removes the field, so any is stamped above that
//!   snapshot, and a ledger that may have forgotten a receipt from there on refuses the attempt.
//!
//! So an executor reads nothing of this, no cache holds it, and nobody owns a job.
//!
//! A request to the [outside](outgoing) is a job with steps of its own.

#![forbid(unsafe_code)]

pub mod each;
pub mod imports;
pub mod old_expiries;
pub mod outgoing;
pub mod queue;
pub mod steps;
pub mod sweeps;
pub mod timer;

use hence_lattice::{Family, Kind, Text};
use hence_wire::map::{App, Declaration};

/// The most jobs that one request may schedule, and the most that each one's arguments may take, as JSON.
pub const MAX_JOBS_A_REQUEST: usize = 1000;
pub const MAX_ARGUMENT_BYTES: usize = 64 << 10;
/// The last date that JavaScript has, in milliseconds.
pub const MAX_DATE: u64 = 8_640_000_000_000_000;

/// The families that an app has for its jobs, beside those that it declares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hidden {
    /// By bucket, and then by [`queue::Field`].
    Jobs,
    /// By bucket, and then by the job's id.
    Failed,
    /// By function.
    Timers,
}

impl Hidden {
    pub const ALL: [Hidden; 3] = [Hidden::Jobs, Hidden::Failed, Hidden::Timers];

    pub fn name(self) -> &'static str {
        ["$jobs", "$failed", "$timers"][self as usize]
    }

    /// Whether a family's name is one of these.
    pub fn has_name(name: &str) -> bool {
        Hidden::ALL.iter().any(|hidden| hidden.name() == name)
    }

    fn kind(self) -> Kind {
        if self == Hidden::Timers { Kind::Register } else { Kind::Map }
    }

    pub fn family(self, namespace: &str) -> Family {
        Family::new(namespace, self.name(), self.kind())
    }

    /// Its entry in a manifest.
    pub fn declaration(self) -> (Text, Declaration) {
        (self.name().into(), Declaration::of(self.kind()))
    }

    /// Whether any of the app's code, past or present, may have written to it.
    pub fn is_used_by(self, app: &App) -> bool {
        app.manifest.families.contains_key(self.name()) || app.retired.families.contains_key(self.name())
    }
}

/// Whether an app may have jobs or timers. Nothing is done for one that has neither.
pub fn are_used_by(app: &App) -> bool {
    Hidden::ALL.iter().any(|hidden| hidden.is_used_by(app))
}

/// Lets an app have jobs, as if some earlier code of its had scheduled them.
pub fn note_use_by(app: &mut App) {
    if !Hidden::Jobs.is_used_by(app) {
        app.retired.families.extend([Hidden::Jobs, Hidden::Failed].map(Hidden::declaration));
    }
}

/// A name for a list of parts. This is part of the disk format.
pub fn hash(parts: &[&[u8]]) -> u128 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u32).to_le_bytes()).update(part);
    }
    u128::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

fn to_json(value: &impl serde::Serialize) -> hence_lattice::Json {
    serde_json::to_string(value).expect("it has only strings and integers").as_str().into()
}
