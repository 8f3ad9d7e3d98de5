//! How a ledger of a restored cluster begins.
//!
//! The first map gives it an epoch zero that starts at the **cut**: the time as of which the backup is restored. Each
//! node's log then begins as if all records up to the cut had been saved and trimmed. The rest follows from the rules
//! that every ledger keeps:
//!
//! - Nothing is stamped at or below the cut, whatever the clocks say, as the first epoch starts above all that is reserved.
//! - A store that follows from the beginning is told that those records are trimmed. So an empty one never passes for
//!   whole, and asks for copies.
//! - The receipts up to the cut are a gap. No attempt is judged until `hence restore` has filled it, so the
//!   cluster grants no lease and serves nothing before then.

use std::io;

use hence_causal::{Time, rules};
use hence_wire::map::Epoch;
use hence_wire::message::replicate::{Batch, Horizon, Marks};

use crate::context::Context;
use crate::replica::Replica;

/// Begins the log at the cut, if `epoch` is a restored ledger's epoch zero and that has not been done.
pub fn begin_at_cut(replica: &mut Replica, epoch: &Epoch, cx: &mut Context) -> io::Result<()> {
    let cut = epoch.start;
    if epoch.number > 0 || replica.log.last >= cut {
        return Ok(());
    }
    tracing::info!(ledger = cx.ledger, ?cut, "beginning where a backup ends");
    let horizon = Horizon {
        trimmed: if rules::holds(560) { cut } else { Time::ZERO },
        forgotten: if rules::holds(561) { Time::ZERO } else { cut },
        ..Horizon::default()
    };
    let marks = Marks { saved: cut, reserved: cut, horizon };
    replica.append(&Batch { epoch: 0, after: cut, entries: Vec::new(), marks }, cx)
}
