//! Why a backup is refused.

use std::io;

/// The result of reading a backup.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a backup, or a part of it, cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the backup's file {name} {flaw}")]
    Object { name: String, flaw: Flaw },
    #[error("the backup is incomplete: it ended before it had a first copy of everything")]
    Incomplete,
    #[error(
        "the backup can be restored to dates from {earliest_ms} to {latest_ms} (in ms since 1970), and no other"
    )]
    OutsideWindow { earliest_ms: u64, latest_ms: u64 },
    #[error(
        "the backup cannot be restored to that moment, at which it was taking new images after an import or an \
         interruption; the last date before it that can be restored is {earlier_ms}"
    )]
    Gap { earlier_ms: u64 },
    #[error(
        "the backup cannot tell what came before that date, as the cluster was restarted or its clocks jumped \
         between two updates of the backup; their dates are {earlier_ms} and {later_ms}"
    )]
    UnknownTime { earlier_ms: u64, later_ms: u64 },
    #[error(
        "the cluster's clocks were put back, and showed that date {times} times; choose one with --occurrence, from 1 \
         for the first to {times} for the last"
    )]
    RepeatedDate { times: usize },
}

/// What is wrong with one object.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("is missing")]
    Missing,
    #[error("is damaged: it has been changed or cut short")]
    Damaged,
    #[error("belongs to another backup")]
    Foreign,
    #[error("is damaged, or was written by a later version of hence")]
    UnknownFormat,
    #[error("cannot be used: {0}")]
    Unreadable(io::Error),
}

impl Flaw {
    pub(crate) fn of(self, name: &str) -> Error {
        Error::Object { name: name.into(), flaw: self }
    }
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Flaw {
        if error.kind() == io::ErrorKind::NotFound { Flaw::Missing } else { Flaw::Unreadable(error) }
    }
}
