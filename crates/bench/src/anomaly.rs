//! The ways in which an answer can be wrong.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// A list names a post, or a reply a parent, that the snapshot lacks.
    MissingCause,
    /// Not the documented shape, or a text that does not fit its id, author or parent.
    Corrupt,
    /// A timeline shows an account that the user never followed.
    Stranger,
    /// A parent is listed as newer than its reply.
    Order,
    /// A thread's count and its list of replies disagree.
    ReplyCount,
    /// A session does not see what it wrote.
    OwnWriteMissing,
    /// A session no longer sees a post that it saw.
    Vanished,
    /// A count is below what the session saw and added.
    CountBackwards,
    /// A post is shown after a hide or block was acknowledged.
    Privacy,
    /// One request made two posts, or a count is above what was sent.
    AppliedTwice,
    /// Two attempts under one key got different answers.
    DuplicateDiffers,
    /// Something that was acknowledged is missing from an answer that must show it.
    LostWrite,
    /// Something that was acknowledged is there, but a reader with no token still lacked it after `--settle`.
    LateWrite,
    UnexpectedStatus,
}

#[derive(Debug)]
pub struct Anomaly {
    pub kind: Kind,
    pub detail: String,
}

/// Returns an [`Anomaly`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::anomaly::Kind::$kind.because(format!($($detail)+)));
        }
    };
}
pub(crate) use require;

impl Kind {
    pub fn because(self, detail: String) -> Anomaly {
        Anomaly { kind: self, detail }
    }
}

/// How many there were of each kind, and the first of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Anomalies(pub BTreeMap<Kind, Found>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Found {
    pub count: u64,
    pub example: String,
}

impl Anomalies {
    pub fn note(&mut self, anomaly: Anomaly) {
        self.add(anomaly.kind, Found { count: 1, example: anomaly.detail.chars().take(400).collect() });
    }

    pub fn merge(&mut self, other: Anomalies) {
        other.0.into_iter().for_each(|(kind, found)| self.add(kind, found));
    }

    fn add(&mut self, kind: Kind, found: Found) {
        self.0.entry(kind).and_modify(|known| known.count += found.count).or_insert(found);
    }
}
