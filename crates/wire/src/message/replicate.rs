//! What a ledger's members say to each other: saving batches, changing epoch, copying history.
//!
//! A ledger stamps no time twice, in any epoch, so a time names an entry and a place in the log.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time, View};
use hence_lattice::Record;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::append::Claim;
use super::invoke::Outcome;
use crate::Dates;
use crate::keeps::Keeps;
use crate::map::{Epoch, Member, NodeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replicate {
    pub ledger: LedgerId,
    pub from: NodeId,
    pub step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// The registry holds this epoch, or a later one.
    Epoch(Epoch),
    /// The sender's disk has this epoch, which its map neither has nor has come from.
    Objection(Epoch),
    /// The sender's log has saved entries that its map's epoch has gone on without.
    LeftOut,
    /// A new leader's clock, for the other ledgers to keep up with.
    Clock(Time),

    /// From the leader, before each batch and in the pauses between them. It is to be suspected if it is now
    /// silent for this long.
    Heartbeat {
        epoch: u64,
        timeout: Duration,
        /// All three members are whole.
        all_whole: bool,
        /// No controller answers the leader.
        is_cut_off: bool,
    },
    /// From the leader, before any follower hears of it: it has closed time up to `through`.
    Closed {
        epoch: u64,
        through: Time,
        saved: Time,
    },
    /// From the leader, one at a time. An empty one renews the reservation, and tests the disks. It may come twice.
    Batch(Batch),
    /// Says what the backup holds, so that an answer to one batch cannot pass for another's.
    Synced {
        epoch: u64,
        last: Time,
        reserved: Time,
        health: Health,
    },

    /// From a leader, to a member that keeps syncing later than the others.
    FoundSlow,

    /// Asks for a `Standing`.
    Probe,
    /// To a node that the leader means to move to: copy what has been saved, and say how that is
    /// going with a `Standing`. The batch is empty, and follows the last saved entry.
    /// A node that has no room for a copy of `copy_bytes` does not answer.
    CatchUp {
        saved: Batch,
        copy_bytes: u64,
    },
    /// That node is to be a joint member for the rest of this epoch, if it is still this process.
    Enlist {
        epoch: u64,
        member: Member,
    },
    /// From the leader of an epoch that is handed over, to the leader of the one before.
    Claim(Epoch),
    /// The answer: the end of that leader's log, to which it will add nothing.
    Handover(Batch),
    /// Stop acknowledging, and answer with a `Standing`.
    Seal {
        epoch: Epoch,
        /// The sender can bring about the next epoch unaided.
        sure: bool,
        /// How high the sender's `Terms` are. `None` if it is not one of the epoch's processes: the
        /// seal is then for good.
        above: Option<Time>,
        /// The size of a whole copy, if the sender is sure.
        copy_bytes: u64,
    },
    /// From a sealed leader: acknowledge again, if these terms cover all that you have proposed.
    Resume {
        epoch: u64,
        terms: Terms,
        /// Those of its map.
        keeps: Keeps,
    },
    /// The answer: those terms if they do, or else its own.
    Terms {
        epoch: u64,
        terms: Terms,
    },
    /// The end of a sealed epoch's log, for a member of the next. Answered with a `Standing`.
    Tail(Batch),
    /// Asks a sealed node for a `Tail`.
    AskTail {
        epoch: u64,
        after: Time,
    },
    Standing(Standing),

    /// Asks any node for the newest part of a gap in the sender's history.
    Ask(Part, Stretch),
    /// `None` if this node lacks it too.
    Copy(Option<Piece>, Horizon),
    /// Goes with a piece of receipts.
    Ages(Vec<Age>),
    /// Comes before a copy of nothing. Of the stretch that was asked for, the node holds none after `through`.
    Holds {
        part: Part,
        asked: Stretch,
        through: Time,
    },
}

/// What it takes for an epoch to go on while proposals to end it may yet land.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// Their newcomers, who must sync every batch.
    pub joint_members: Vec<Member>,
    /// None of them starts above this.
    pub above: Time,
}

impl Terms {
    pub fn cover(&self, other: &Terms) -> bool {
        self.above >= other.above
            && other.joint_members.iter().all(|member| self.joint_members.contains(member))
    }

    pub fn join(&mut self, other: &Terms) {
        self.above = self.above.max(other.above);
        for member in &other.joint_members {
            if !self.joint_members.contains(member) {
                self.joint_members.push(*member);
            }
        }
    }
}

/// An attempt that a leader has stamped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub record: Arc<Record>,
    pub claim: Claim,
    pub guard: Option<u128>,
    pub outcome: Outcome,
    pub barrier: bool,
}

impl Entry {
    pub fn time(&self) -> Time {
        self.record.stamp().time()
    }

    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        64 + self.record.weight() + self.outcome.weight()
    }

    pub fn receipt(&self) -> Receipt {
        let Record { origin, writes } = &*self.record;
        let wrote = !writes.is_empty();
        Receipt {
            time: self.time(),
            claim: self.claim,
            guard: self.guard.filter(|_| wrote),
            outcome: self.outcome.clone(),
            token: if wrote { origin.token() } else { origin.view.clone() },
            barrier: self.barrier,
        }
    }
}

/// What is left of an entry once its writes have been trimmed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub time: Time,
    pub claim: Claim,
    /// The guard that it wrote under. One that wrote nothing holds up no later attempt.
    pub guard: Option<u128>,
    pub outcome: Outcome,
    pub token: View,
    pub barrier: bool,
}

impl Receipt {
    /// Roughly its size in bytes.
    pub fn weight(&self) -> usize {
        64 + self.outcome.weight()
    }
}

/// The entries that follow the one at `after`, in the log of `epoch`'s leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub epoch: u64,
    pub after: Time,
    pub entries: Vec<Arc<Entry>>,
    pub marks: Marks,
}

/// How far a ledger has come. Every field only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// Entries up to here have been on three disks, and count for good.
    pub saved: Time,
    /// Once this is on three disks, the leader may stamp and close up to it.
    pub reserved: Time,
    pub horizon: Horizon,
}

/// What a ledger no longer has to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Horizon {
    /// Records up to here are safe in the stores.
    pub trimmed: Time,
    /// Receipts up to here have had their life.
    pub forgotten: Time,
    /// Covers the dates in the UUIDv7 keys of all those receipts.
    pub dates: Dates,
}

impl Horizon {
    pub fn join(&mut self, other: Horizon) {
        self.trimmed = self.trimmed.max(other.trimmed);
        if other.forgotten > self.forgotten {
            (self.forgotten, self.dates) = (other.forgotten, other.dates);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// It holds every record and receipt above the horizon.
    pub whole: bool,
    /// The quickest of its last few syncs.
    pub sync: Duration,
    /// How long its next sync may take without being unusual.
    pub sync_timeout: Duration,
    /// Some leader has lately found it slower than the other members.
    pub is_slow: bool,
    pub is_busy: bool,
    /// How late its turns have begun, in all.
    pub lateness: Duration,
    /// Which mutations its disk has room for.
    pub room: crate::Room,
    /// No controller answers it.
    pub is_cut_off: bool,
}

impl Health {
    /// Whether it could lead at once, and go on doing so.
    pub fn could_lead(self) -> bool {
        self.whole && !self.is_cut_off
    }
}

/// What a node holds of a ledger. All of it is synced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub epoch: u64,
    pub member: Member,
    /// Its disk's own note of the epoch names that disk as a member's.
    pub is_named: bool,
    /// The end of its log fails to read, and may yet prove to be the longest.
    pub is_unread: bool,
    /// Its disk was found empty, and it has seen no epoch begin or at work since. So it may have forgotten a later one.
    pub is_blank: bool,
    /// It joined the cluster with this disk, so a blank one has forgotten nothing.
    pub is_new: bool,
    /// It may be counted on for the next epoch. If it is a member, it has stopped acknowledging.
    pub sealed: bool,
    /// Its log's last entry, and the last that it knows to be saved.
    pub last: Time,
    pub saved: Time,
    pub reserved: Time,
    /// The reservation before that, which all three members had synced.
    pub confirmed: Time,
    /// From when it last took up new counts as a member.
    pub threshold: Option<crate::growth::Threshold>,
    pub health: Health,
    /// The copy that it was last told the size of would not fit on its disk.
    pub lacks_room: bool,
    /// It leads, all three members are whole, and no move is under way: former members may drop their copies.
    pub all_whole: bool,
}

/// For how long the log has been saved up to a time, by monotonic clocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Age {
    pub saved: Time,
    pub at_least: Duration,
}

/// The two parts of a ledger's history. Receipts reach further back than records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Records,
    Receipts,
}

/// The times in `after < time <= through`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub after: Time,
    pub through: Time,
}

impl Stretch {
    pub fn contains(self, time: Time) -> bool {
        self.after < time && time <= self.through
    }

    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    /// The times that are in both.
    pub fn within(self, other: Stretch) -> Stretch {
        Stretch { after: self.after.max(other.after), through: self.through.min(other.through) }
    }
}

/// Everything that was saved in a stretch, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    Records(Stretch, Vec<Arc<Entry>>),
    Receipts(Stretch, Vec<Receipt>),
    /// A whole table of receipts, as the frames of its file. Neither end decodes the receipts.
    Table(Vec<ByteBuf>),
}
