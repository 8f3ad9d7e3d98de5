//! What the writer of the continuous backup asks of controllers, ledgers and its helpers. Its images are ordinary surveys.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_lattice::Span;
use serde::{Deserialize, Serialize};

use super::read::Unable;
use super::replicate::{Horizon, Part, Piece, Stretch};
use super::survey::Purpose;
use crate::backup::{Link, Progress, Target};
use crate::map::{Map, NodeId};
use crate::{Address, Moment};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Archive {
    /// To a controller, which answers with `News` if it can vouch for its map.
    Report(WriterReport),
    News(News),

    /// To a ledger's leader, for the oldest piece of `stretch` that it has closed.
    Read {
        id: u64,
        ledger: LedgerId,
        part: Part,
        stretch: Stretch,
        held: Held,
    },
    Piece {
        id: u64,
        ledger: LedgerId,
        answer: Result<Box<Excerpt>, Unread>,
    },

    /// From a helper to its node's ledgers and store. It takes their tasks for as long as this connection lasts.
    Offer,
    /// From the writer to the task's source, which passes it to its helper.
    Task(Box<Task>),
    /// Goes the same way. The helper removes what it has stored for that task, unless it has ended.
    Cancel(u64),
    /// Comes back the same way, with the names of all the objects that the task has stored.
    Outcome {
        id: u64,
        outcome: Outcome,
        objects: Vec<String>,
    },

    /// To a controller, from a command that has begun to wait for the backup.
    Hurry,
}

/// Something to read from a source, and to store in the backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub id: u64,
    pub work: Work,
    pub source: Address,
    pub target: Target,
    /// The cluster's id, as the backup's label has it.
    pub cluster: u64,
    /// Goes in its objects' names.
    pub time: Time,
    /// An object takes no more once it is this large.
    pub object_bytes: usize,
    /// How long the source may be silent.
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Work {
    Log(LogWork),
    Image { span: Span, snapshot: Time, purpose: Purpose },
}

/// The oldest part of a stretch that fills one object. With an empty one, it only asks how the leader is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogWork {
    pub ledger: LedgerId,
    pub part: Part,
    pub stretch: Stretch,
    pub held: Held,
}

/// How a task has ended, or that it goes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// It has come further.
    Working,
    Log(Result<Box<Copied>, Unread>),
    /// The spans that it has the rows of, and the object that lists those.
    Image(Result<(Vec<Span>, Link), Unable>),
    /// Its source has not answered.
    Silent,
    /// Its source has no helper that can do it.
    NoHelper,
}

/// Some of a log that has been stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copied {
    pub through: Time,
    pub held: Held,
    /// `None` if the stretch has nothing.
    pub object: Option<Link>,
    /// Its bulk records, each after its time.
    pub bulk: Vec<(Time, Bulk)>,
    pub leader: LeaderState,
}

/// What it takes to replay a record that changes keys which it does not name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Bulk {
    /// The rows of the import with this id.
    Import(Time),
    /// The log after this time, for the writes that a deletion spares.
    Deletion(Time),
    /// Nothing will do.
    Retired,
}

/// A writer's heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriterReport {
    /// `None` from one that only watches the map.
    pub node: Option<NodeId>,
    /// When it was sent, by the writer's clock. The answer says this back.
    pub asked: Moment,
    pub map: crate::ballot::Rank,
    /// The [id](crate::backup::Target::id) of the backup that the rest is about.
    pub target: Option<u64>,
    /// The most that it has made or heard of.
    pub progress: Option<Progress>,
    /// It is at work, and the others are to stand by for this long.
    pub busy_for: Duration,
    /// Why it last gave up, if the backup has got no further since.
    pub failure: Option<String>,
    /// What was wrong with the backup when its node last read it back.
    pub damage: Option<String>,
}

/// A controller's answer to a writer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub asked: Moment,
    /// The map, if it is newer than the writer's and either has a backup.
    pub map: Option<Arc<Map>>,
    pub frontier: Time,
    /// The median of the wall clocks, or zero if that is not known.
    pub date: Time,
    /// The id of the backup in the controller's map, which the rest is about.
    pub target: Option<u64>,
    pub progress: Option<Progress>,
    /// The first of the other writers that are at work.
    pub busy: Option<NodeId>,
    /// A command is waiting, so the writer is not to pause between commits.
    pub is_awaited: bool,
}

/// How the backup's copy of a log ends, so that the leader can tell whether its own log goes on from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Held {
    /// The copy has no entry after this, up to the stretch that is asked for.
    pub last: Time,
    /// It has an entry at that time.
    pub is_entry: bool,
    /// The [`LeaderState::run`] that has last agreed.
    pub matched_by: Option<(u64, u64)>,
}

/// A piece of a log, with its leader's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// It may be empty. Receipts that have had their life are left out.
    pub piece: Piece,
    pub leader: LeaderState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaderState {
    pub horizon: Horizon,
    /// The leader's clock, which is past all that it has acknowledged.
    pub clock: Time,
    /// The epoch's number, and the run of its leader's process.
    pub run: (u64, u64),
    /// Whoever takes its piece must copy so many ledgers at least, as this one has moved keys to them.
    pub ledgers: LedgerId,
}

/// Why there is no piece.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Unread {
    /// This node does not lead the ledger, or has yet to copy or to close that stretch.
    NotNow,
    /// The ledger has dropped what comes next.
    Gone,
    /// The ledger's history is not the one that was copied.
    Diverged,
}
