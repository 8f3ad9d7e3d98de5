//! What an edit is about. One that comes late can undo only another whose subject overlaps its own.

use hence_lattice::Place;
use serde::{Deserialize, Serialize};

use crate::deletion::DeletionEdit;
use crate::message::admin::Edit;

/// It has hashes of names. If two collide, a command is only sent once more.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subject {
    /// An app, or the cluster itself.
    owner: u32,
    /// `None` for all of it.
    part: Option<u32>,
}

impl Subject {
    pub fn overlaps(self, other: Subject) -> bool {
        self.owner == other.owner && self.part.zip(other.part).is_none_or(|(one, other)| one == other)
    }
}

impl Edit {
    pub fn subject(&self) -> Subject {
        const CLUSTER: &str = "";
        let hash = |name: &str| Place::of(name).0 as u32;
        let part = |owner: &str, part: &str| Subject { owner: hash(owner), part: Some(hash(part)) };
        match self {
            Edit::Deletion(DeletionEdit::Begin { app, .. } | DeletionEdit::End { app, .. }) => {
                Subject { owner: hash(app), part: None }
            }
            Edit::Deploy { app, .. } | Edit::Rollback { app, .. } | Edit::Prune { app } => part(app, "code"),
            Edit::AddKey { app, key } => part(app, &format!("key {}", key.label)),
            Edit::RevokeKey { app, label } => part(app, &format!("key {label}")),
            Edit::Secret { app, name, .. } => part(app, &format!("secret {name}")),
            Edit::Allow { app, origin, .. } => part(app, &format!("origin {origin}")),
            Edit::Auth { app, .. } | Edit::RotateKeys { app, .. } => part(app, "auth"),
            Edit::UseJobs { app } | Edit::PauseJobs { app, .. } => part(app, "jobs"),
            Edit::Indexes { app, .. } => part(app, "indexes"),
            Edit::ResumeStream(stream) => part(&stream.0.app, &format!("stream {}", stream.0.name)),
            Edit::Scale { app, .. } => part(app, "scale"),
            Edit::InheritKeys { app, .. } => part(app, "receipts"),
            Edit::Host { host, .. } => part(CLUSTER, &format!("host {host}")),
            Edit::Drain { node, .. } | Edit::Remove { node } => part(CLUSTER, &format!("node {node}")),
            Edit::Backup(_) | Edit::StopBackup(_) => part(CLUSTER, "backup"),
            Edit::Settings { .. } | Edit::ExpireKeys(_) => part(CLUSTER, "settings"),
            Edit::Import(_) | Edit::EndOldExpiries { .. } => part(CLUSTER, "import"),
            Edit::Deletion(DeletionEdit::LostIds(_))
            | Edit::GrowLedgers { .. }
            | Edit::Finalise(_)
            | Edit::EndRestore
            | Edit::RewindStreams(_)
            | Edit::Join(_) => part(CLUSTER, "progress"),
        }
    }
}
