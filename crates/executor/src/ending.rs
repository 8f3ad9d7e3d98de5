//! What a part of the executor returns when a job cannot go on as it is. The executor acts on it at once.

use hence_causal::View;
use hence_lattice::Write;
use hence_wire::message::invoke::{Outcome, Refusal};

use crate::call::JobId;
use crate::restarts::Cause;

/// How a run of a job ends.
#[must_use]
pub enum Ending {
    /// Its first call is over, with these writes.
    Finished(JobId, Outcome, Vec<Write>),
    /// Its calls are to be dropped, and it ends as if the first had had this outcome and no writes.
    Failed(JobId, Outcome),
    /// It asks for an earlier attempt's outcome, as its function is no longer deployed or it is likely a [replay](crate::replays).
    Asks(JobId),
    /// It has no outcome. Its sender may try it elsewhere.
    Refused(JobId, Refusal),
    /// It has waited in vain for storage, so this machine may be [cut off](crate::cut_off).
    NoStorage(JobId),
    /// It is to run again, on a view that holds this one.
    Restart(JobId, Cause, View),
}
