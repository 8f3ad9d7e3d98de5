//! What the map says of the continuous backup, and what its writers say of their progress.

use std::time::Duration;

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use crate::Moment;
use crate::auth::Secret;
use crate::ballot::Rank;
use crate::map::NodeId;

/// Where the cluster is backed up to, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// Random, and new each time that a backup is started. Reports of progress name it.
    pub id: u64,
    /// A folder's absolute path, or `s3://BUCKET/PREFIX`.
    pub to: String,
    /// `None` for a folder.
    #[serde(default)]
    pub access: Option<BucketAccess>,
    /// The id in that folder's label. Nothing is written to a folder that lacks it.
    pub label: u64,
    /// Any moment this long before the latest can be restored. What only earlier ones need is removed.
    pub keep: Duration,
    /// Each span gets a new image this often.
    pub renew_after: Duration,
    /// The most log that a ledger holds for a backup that is behind.
    pub hold_bytes: u64,
}

/// Where a bucket's server is, and the keys to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketAccess {
    /// `None` for Amazon's own.
    pub endpoint: Option<String>,
    pub region: String,
    pub key_id: Secret,
    pub secret_key: Secret,
    pub session_token: Option<Secret>,
}

/// Names an object, and says what it must hold. This is part of a backup's format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub name: String,
    /// BLAKE3, in hexadecimal.
    pub checksum: String,
}

/// How far a backup has come. All of that is durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// It needs no entry up to here from any ledger.
    pub head: Time,
    /// Nor does it need any map up to this one, or their code.
    pub map: Rank,
    /// The first and the last date that can be restored, in milliseconds since 1970.
    pub window_ms: Option<(u64, u64)>,
    /// The cluster's time at the last of those.
    pub latest: Time,
    /// The share of all places that have an image from which `head` can be reached.
    pub imaged: f64,
    /// The id of the import whose rows it copies ahead of the record, and the share of all places that it has.
    pub import: Option<(Time, f64)>,
}

/// What a controller has heard of the backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupStatus {
    pub progress: Option<Progress>,
    /// Why each of these nodes' writers last gave up, if there has been no progress since.
    pub failures: Vec<(NodeId, String)>,
    /// What was wrong with the backup when it was last read back.
    pub damage: Option<String>,
    /// When the controller first heard of this backup, by its own clock.
    pub since: Option<Moment>,
}
