//! Why a restore or a repair stops.

use hence_causal::LedgerId;
use hence_store::rebuild::Fault;

/// The result of a step of a restore or a repair.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a restore or a repair cannot go on. What it has done so far is sound, and stays.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Backup(#[from] hence_backup::Error),
    #[error("cannot rebuild rows in the scratch folder ({0}); choose another with --scratch")]
    Scratch(#[from] Fault),
    #[error("the backup's file {0} lists rows that this version of hence cannot read")]
    UnreadableImage(String),
    #[error("the backup's log has an import or a recovery that its images lack")]
    Unreplayable,
    #[error("it is the backup of another cluster")]
    OtherCluster,
    #[error(
        "the cluster does not go on from the backup's log: that is a clone's, or the cluster's disks have gone back in time, \
         in which case restore the backup instead"
    )]
    OtherStart,
    #[error(
        "ledger {0} does not go on from the backup's log, as after its disks have gone back in time; restore the backup instead"
    )]
    OtherHistory(LedgerId),
    #[error("ledger {0} has no leader that has come as far as the backup; see `hence status`")]
    NoLeader(LedgerId),
    #[error("the ledgers no longer have the writes that came after the backup's end")]
    Trimmed,
}
