//! Going on from two members, when all three have restarted and one stays away.
//!
//! By default a recovery waits for the absent member, as two disks that were both rolled back look
//! exactly like two that hold everything (rule 7). An operator whose disks cannot roll back may set
//! `Settings::recover_after`. Two members then wait that long, and go on from the longer of their logs.
//!
//! # Why nothing is lost
//!
//! A batch is saved only when all three members have synced it, and a reservation likewise. So the
//! disk of any one member holds every saved entry and the highest reservation that was used, unless
//! it has lost something since. The longer log and the higher reservation of two are therefore right
//! if **either** disk is as its member left it. The next epoch is an ordinary one, and voids nothing.
//!
//! - **A wiped disk** has a new id, so it is not the disk that the epoch names, and is not counted.
//! - **A damaged disk** that has lost the middle of its log still says where the log ends, and copies
//!   the rest like any gap. One that has lost the end takes a new id (rule 20), or at worst is an old
//!   disk, which the other member outvotes. Nor is it counted if it stops short of where the epoch began.
//! - **The third member comes back.** Before the next epoch is proposed, it joins the recovery like any
//!   member, and the two give way if its log is longer. Afterwards it cuts its log where that epoch says.
//!   What it cuts was missing from a sound disk, so it was never saved, answered or published.
//! - **The third member is alive, cut off, and still leading.** The two have restarted, which seals the
//!   epoch for good (rule 5). It can save no batch and extend no reservation, and the next epoch starts
//!   above the reservation that it has (rule 2). If it proposes an epoch too, the registry picks one.
//! - **The registry was restored**, and names an epoch that has since ended. Two members that missed the
//!   end would fork the log. So the two go on only after an `epoch_check`, like any members that have restarted.
//!
//! No step depends on a clock. The wait only gives the third disk its chance to outvote two bad ones.

use std::time::Duration;

use hence_causal::rules;
use hence_wire::Moment;
use hence_wire::map::{Epoch, Member};
use hence_wire::message::replicate::Standing;

/// Whether a member's answer comes from a disk that may count as one of the two.
pub fn has_its_disk(epoch: &Epoch, was: &Member, is: &Standing) -> bool {
    let began = epoch.ends.first().is_some_and(|end| end.last <= is.last);
    (is.member.disk == was.disk && began) || !rules::holds(22)
}

/// One recovery's wait for the third member.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Absence {
    /// The setting is off, or two members have not yet answered from their own disks.
    #[default]
    Untimed,
    /// Two members have been waiting since this moment.
    Since(Moment),
}

impl Absence {
    /// Starts the wait, unless it has been started. Returns whether it did.
    pub fn begin(&mut self, now: Moment) -> bool {
        let begins = *self == Absence::Untimed;
        if begins {
            *self = Absence::Since(now);
        }
        begins
    }

    /// When the wait ends, or `None` if it never will by itself.
    pub fn ends(&self, recover_after: Duration) -> Option<Moment> {
        match *self {
            Absence::Since(since) if !recover_after.is_zero() => Some(since + recover_after),
            _ => None,
        }
    }
}
