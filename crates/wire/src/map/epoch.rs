//! A ledger's entry in the map: its members, and where its earlier epochs ended.

use hence_causal::Time;
use serde::{Deserialize, Serialize};

use super::NodeId;
use crate::growth::{Counts, Threshold};
use crate::loss::Loss;
use crate::message::replicate::Part;

/// Who keeps a ledger for a stretch of its life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Epoch {
    /// Zero, with no members, until the ledger has been founded.
    pub number: u64,
    /// The leader comes first.
    pub members: Vec<Member>,
    /// This one stamps only above this. Unless the last one's end was overtaken, earlier epochs
    /// stamped and closed nothing above it.
    pub start: Time,
    /// How each of the last few epochs ended, the newest first. None is dropped until the members are whole.
    pub ends: Vec<End>,
    /// The number and last entry of every epoch that an operator ended. These are kept for good, so that a member
    /// which is long away can tell whether it had saved more.
    #[serde(default)]
    pub forced: Vec<(u64, Time)>,
    /// The number of every epoch that was ended from disks that may have been old ones, and their highest reservation.
    /// Only the oldest of very many are dropped: see [`Epoch::has_left_out`].
    #[serde(default)]
    pub ceilings: Vec<(u64, Time)>,
    /// The last few points at which its history could have forked, the oldest first. None is dropped while a node is away.
    #[serde(default)]
    pub branches: Vec<Branch>,
    /// This and the next are unused, but have their places in the ledgers' files.
    #[serde(default)]
    pub unproven: Vec<Branch>,
    /// Of all the nodes that have been members, the last to have joined the cluster.
    #[serde(default)]
    pub newest_member: NodeId,
    /// What an earlier release has given up. Nothing adds to it.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// The numbers of ledgers that its keys have been divided among. It takes none that they give a later owner.
    #[serde(default)]
    pub counts: Counts,
    /// Those of earlier epochs, for the growths that are recent.
    #[serde(default)]
    pub thresholds: Vec<Threshold>,
}

/// Begun by a founding, and by any recovery that has fewer than two members which never stopped. If the
/// registry had gone back in time, the same epochs may have been made before, on another branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    /// The number of its first epoch.
    pub first: u64,
    /// The run of the process that proposed that.
    pub run: u64,
}

impl Epoch {
    /// The end of the last stretch whose records an earlier release has given up.
    pub fn lost_through(&self) -> Option<Time> {
        self.losses.iter().filter(|loss| loss.lacks(Part::Records)).map(|loss| loss.stretch.through).max()
    }

    /// Whether a follower that had come to `time` by the epoch `number` has more than this one went on from.
    pub fn has_left_out(&self, number: u64, time: Time) -> bool {
        self.ceilings.iter().any(|&(ended, ceiling)| number <= ended && ceiling < time)
    }

    /// Whether it went on from disks that lacked an entry which had been `saved` by the epoch `number`.
    pub fn has_cut(&self, number: u64, saved: Time) -> bool {
        let mut ends = (number..self.number).rev().zip(&self.ends);
        ends.any(|(ended, end)| end.last < saved && self.ceilings.iter().any(|&(it, _)| it == ended))
    }

    /// Whether neither of the two is the other, or has come from it.
    pub fn has_diverged_from(&self, other: &Epoch) -> bool {
        let number = self.number.min(other.number);
        let last = |branches: &[Branch]| branches.iter().rfind(|branch| branch.first <= number).copied();
        last(&self.branches).zip(last(&other.branches)).is_some_and(|(one, another)| one != another)
    }

    /// Whether a member that has synced this reservation must take it that the last leader went on
    /// working while this epoch was being recorded. Its whole log is then handed over.
    pub fn is_handed_over(&self, reserved: Time) -> bool {
        self.ends.first().is_some_and(|end| reserved > end.reserved)
    }
}

/// Where an epoch's log ends, unless its leader has gone on regardless.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// The time of the last entry that counts.
    pub last: Time,
    /// The leader could stamp no higher at the time. A log that goes higher has **overtaken** this
    /// end, and is kept whole.
    pub reserved: Time,
}

impl End {
    /// One that is overtaken from the first.
    pub const OPEN: End = End { last: Time::ZERO, reserved: Time::ZERO };

    /// Where to cut a log that ends at `last`, after these ends, the newest first. It is `Time::MAX`
    /// if the log has overtaken them all.
    pub fn cut(ends: &[End], last: Time) -> Time {
        let apply =
            |cut: Time, end: &End| if cut.min(last) <= end.reserved { cut.min(end.last) } else { cut };
        ends.iter().rfold(Time::MAX, apply)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    /// Random, made when the disk was first used.
    pub disk: u64,
    /// Random, made when the process started. No later process can pass for it.
    pub run: u64,
}
