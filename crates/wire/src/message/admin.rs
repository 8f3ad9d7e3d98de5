//! An operator's commands. Any controller takes them, and each is safe to send again, to any other.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use serde::{Deserialize, Serialize};

use super::control::Report;
use super::fleet::Berth;
use super::invoke::Bundle;
use crate::auth::{Auth, PublicKey, Secret};
use crate::import::ImportEdit;
use crate::map::{AppKey, CodeId, Manifest, Map, Node, NodeId, Role};
use crate::usage::AppUsage;
use crate::{Moment, Settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    Ask { id: u64, command: Box<Command> },
    Answer { id: u64, reply: Result<Reply, Declined> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Asks one controller about the clocks. With `accept`, an operator says that wall clocks which show that date are right.
    Clock {
        accept: Option<Time>,
    },
    Status,
    /// The same, but it only counts the guests. A fleet's whole status keeps a controller from its leases for a good while.
    Glance,
    /// A cheap question for a command that follows the map. It is answered with `Reply::Map`.
    Map {
        newer_than: u64,
    },
    /// From a guest that is about to join. It is answered with `Reply::Done`, and the map's [outline](Map::outline).
    Outline {
        name: String,
    },
    /// Has one controller stop listing a guest, and give it no executors. Answered like `Status`.
    Forget {
        guest: NodeId,
    },
    /// Answered with `Reply::Done` once every live gateway has the changed map.
    Edit(Edit),
    /// The same, for an edit that could undo a later one. It is carried out soon or never, and only once.
    EditOnce(Edit, Ticket),
    /// Asked of each agent and gateway, not of a controller. `after` is the last reply's `next`, or zero.
    Logs {
        app: Text,
        after: u64,
    },
    /// Asked of each gateway.
    Usage {
        app: Text,
    },
    /// To a voter that is [`Waiting`]: these will not answer, so it is to go on without them. Answered like `Status`.
    Release {
        without: Vec<String>,
    },
    /// To the controller that has just declined an `EditOnce` as overtaken: it is still wanted. Answered as that would be.
    Confirm(crate::level::Since<2, Option<Ticket>>),
}

/// What tells an edit from a late or repeated copy of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ticket {
    /// Random, and the same in every try.
    pub id: u64,
    /// A version of the map from before the first try.
    pub after: u64,
    /// [`Status::taken`] of the controller that this try goes to.
    pub sent_after: Moment,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// Makes the app if it is new.
    Deploy {
        app: Text,
        bundle: Arc<Bundle>,
        manifest: Manifest,
        /// The families that may change their kind or keep less.
        allow_loss: Vec<Text>,
    },
    /// Goes back one deploy, if the app still runs `from`.
    Rollback {
        app: Text,
        from: CodeId,
        /// The families that may change their kind or keep less.
        allow_loss: Vec<Text>,
    },
    /// Adds ledgers, if there are fewer than this.
    GrowLedgers {
        count: hence_causal::LedgerId,
    },
    /// Forgets the deploys that the app could roll back to, so that their code is deleted.
    Prune {
        app: Text,
    },
    AddKey {
        app: Text,
        key: AppKey,
    },
    RevokeKey {
        app: Text,
        label: Text,
    },
    /// Sets whose JWTs the app takes, if anyone's.
    Auth {
        app: Text,
        auth: Option<Auth>,
    },
    /// Replaces the issuer's keys. It does nothing if the app's settings are no longer `from`.
    RotateKeys {
        app: Text,
        from: Box<Auth>,
        keys: Vec<PublicKey>,
        unread_s: u64,
    },
    /// Has stores look for an app's jobs, though its code may schedule none.
    UseJobs {
        app: Text,
    },
    Indexes {
        app: Text,
        changes: Vec<crate::index::Change>,
    },
    /// Says that these apps have no expiries of an earlier release, unless an import has moved on since `import` was taken.
    EndOldExpiries {
        apps: Vec<Text>,
        import: Option<Time>,
    },
    /// Lets an app send requests to an origin, or no longer.
    Allow {
        app: Text,
        origin: Text,
        allowed: bool,
    },
    /// Has an app's routes served at a host, or no longer.
    Host {
        app: Text,
        host: Text,
        is_served: bool,
    },
    /// Sets or deletes a secret.
    Secret {
        app: Text,
        name: Text,
        value: Option<Secret>,
    },
    /// What is left out stays as it is.
    Scale {
        app: Text,
        min: Option<u32>,
        max: Option<u32>,
        idle: Option<Duration>,
    },
    PauseJobs {
        app: Text,
        paused: bool,
    },
    /// It is refused if the settings are no longer `from`, as it would undo the change.
    Settings {
        from: Box<Settings>,
        to: Box<Settings>,
    },
    Import(ImportEdit),
    Deletion(crate::deletion::DeletionEdit),
    /// Raises [`Settings::keys_expired_through`].
    ExpireKeys(Time),
    /// Adds to [`Retired::namespaces`](crate::map::Retired::namespaces).
    InheritKeys {
        app: Text,
        namespace: Text,
    },
    /// Raises [`Map::level`]. Builds that do not know the level are shut out for good.
    Finalise(crate::level::Level),
    /// Says that every store and ledger has what the backup held.
    EndRestore,
    /// Starts or changes the continuous backup, unless one runs elsewhere. Below level 2, `None` stops whichever runs.
    Backup(Option<crate::backup::Target>),
    /// Adds a node, or updates the one of that name. Its id is in the reply's map. Its `tenure` is the last that its
    /// folder had, and no lower than its id was then, or zero if the folder is new. A controller that replaces another
    /// gets that role only the second time that it asks.
    Join(Node),
    Drain {
        node: NodeId,
        draining: bool,
    },
    /// Forgets a node that holds no range and no ledger.
    Remove {
        node: NodeId,
    },
    /// Stops the backup with this id, unless another runs.
    StopBackup(crate::level::Since<2, u64>),
    /// Lets the readers of an app's [rewound](crate::map::Retired::rewound_streams) stream go on.
    ResumeStream(crate::level::Since<2, crate::index::Stream>),
    /// Refuses these streams' readers, as their receivers may have lost records above a version.
    RewindStreams(crate::level::Since<2, (Vec<crate::index::Stream>, Time)>),
}

impl Edit {
    /// Whether it withdraws a key, a secret or leave to start jobs (rule 266).
    pub fn revokes(&self) -> bool {
        matches!(
            self,
            Edit::RevokeKey { .. }
                | Edit::InheritKeys { .. }
                | Edit::Auth { .. }
                | Edit::Deletion(_)
                | Edit::RotateKeys { .. }
                | Edit::Secret { .. }
                | Edit::Allow { .. }
                | Edit::Host { .. }
                | Edit::PauseJobs { paused: true, .. }
        )
    }

    /// Whether a gateway that lacked it could serve a call that it should refuse, or give a final refusal to one that it should serve.
    /// It is then done only once every gateway that may hold a lease has it.
    pub fn decides_calls(&self) -> bool {
        self.revokes() || matches!(self, Edit::AddKey { .. } | Edit::Deploy { .. } | Edit::Rollback { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Clock(crate::clock::ClockStatus),
    Status(Status),
    Done(Arc<Map>),
    Usage(AppUsage),
    Map {
        newer: Option<Arc<Map>>,
        frontier: Time,
        /// No gateway with a lease from this controller starts a request below this.
        cleared: Time,
        /// The [`Map::council`] that `cleared` counts towards.
        council: u64,
        /// It counts only together with the answers of the same term.
        term: u64,
        /// As [`Status::taken`].
        taken: Moment,
    },
    Logs {
        lines: Vec<LogLine>,
        next: u64,
    },
    /// From a member of etcd whose disk is empty, to another: the name under which it would found the registry.
    EmptyDisk {
        name: String,
    },
    Waiting(Waiting),
}

/// The status of a voter that has restarted, and does not count until it is admitted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    /// The voters that it is waiting for, by the names that an operator knows.
    pub absent: Vec<String>,
    /// What a member of etcd has on its disk.
    pub log: Option<EtcdLog>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EtcdLog {
    /// etcd's id for the cluster, which a restore changes.
    pub cluster: u64,
    /// The term and the index of the last entry.
    pub last: (u64, u64),
    /// It has found that it may start, and is asking once more.
    pub is_starting: bool,
}

/// Why a command was not carried out, and what to do about it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Declined {
    /// It is wrong, and would be again.
    #[error("{0}")]
    Invalid(String),
    /// It may or may not have taken effect. Send it again, perhaps to another controller.
    #[error("{0}")]
    NotNow(String),
}

/// The cluster as one controller sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// `None` until this controller has proof of it.
    pub date: Option<Time>,
    /// It lists [the guests too](Map::with_guests).
    pub map: Arc<Map>,
    /// Every role of every node in the map.
    pub roles: Vec<RoleStatus>,
    pub executors: Vec<ExecutorStatus>,
    /// How many roles of guests the controller knows, whether or not it lists them.
    pub guests_roles: usize,
    pub backup: Box<crate::backup::BackupStatus>,
    pub frontier: Time,
    /// How long the frontier has stood still.
    pub frontier_age: std::time::Duration,
    /// The controller has only just started or woken, so a role that is not `up` may merely not have spoken yet.
    pub is_provisional: bool,
    /// When this was so, by the controller's own clock.
    pub taken: Moment,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleStatus {
    pub node: NodeId,
    pub role: Role,
    pub up: bool,
    /// These three are from its last heartbeat, or empty if there has been none.
    pub pid: Option<u32>,
    pub map_version: u64,
    pub report: Report,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecutorStatus {
    pub app: Text,
    /// The node whose agent runs it.
    pub agent: NodeId,
    pub berth: Berth,
}

/// A line of an app's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogLine {
    /// By the wall clock of the node that keeps it.
    pub at: Time,
    pub text: String,
}
