//! Why a writer or a helper cannot go on.

use std::io;

use hence_causal::LedgerId;

/// The failure that writers report of a backup which can never have the cluster's writes.
pub const DIVERGED: &str = "the backup has a history that the cluster has since lost, or that of a clone, so nothing is added to it: \
                            keep it, and start one elsewhere";

/// Why a session has ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Unreadable(#[from] crate::Error),
    #[error("its storage cannot be written to: {0}")]
    Unwritable(io::Error),
    #[error("the folder is not there, or is not the one that the backup was started in")]
    OtherFolder,
    #[error("another writer has taken over")]
    Overtaken,
    #[error("{DIVERGED}")]
    Diverged,
    #[error("ledger {0} gives no more of its log")]
    NoLog(LedgerId),
    #[error("the controllers do not give the latest map, or its code")]
    NoMap,
    #[error("no store gives the rows that have no image")]
    NoRows,
}
