//! Replicated ledgers: they stamp records, save them on three disks, and publish them.
//!
//! A ledger lives through numbered **epochs**, each with three members of which the first leads.
//! The leader sends one batch at a time to both backups, and answers when all three have synced
//! it. So there are no quorums to intersect, and two things hold that make the rest simple:
//!
//! - Within an epoch, every log is a prefix of the leader's.
//! - Any one member holds all that was saved, and by **sealing** itself it stops anything more
//!   from being saved.
//!
//! A member that suspects another (`detector`), and finds other nodes quicker (`canvass`), seals itself. It copies the end of
//! its log to three nodes that answer, and asks the registry to make them the next epoch. Several may try at once; the
//! compare-and-swap picks one. The new epoch says where the old one ended, and everyone cuts their
//! log there. Nothing is cut before that, so a recovery that loses has done no harm.
//!
//! A sound ledger that only wants other members is not sealed, but handed over: see `leader::handover`.
//! One that was sealed by mistake, just as the registry stopped, goes on without it: see `unseal`.
//! One whose members have all restarted waits for all three, unless it is told not to: see `absence`.
//! It also asks every other node whether the registry has gone back in time: see `epoch_check`.
//!
//! What is saved never changes, so older history needs no protocol at all. A log may have gaps,
//! from joining late or from a damaged file, and fills them from whoever has the piece.
//!
//! Where to read: `participant` is one node's part in one ledger, and moves between `leader`, `backup`
//! and `recovery`. `replica` is what it keeps on disk.

mod absence;
mod archive;
mod audit;
mod backfill;
mod backup;
mod canvass;
mod clock;
mod context;
mod detector;
mod detours;
mod disk;
mod epoch_check;
mod expiry;
mod fan_outs;
mod fetches;
mod leader;
mod node;
mod participant;
mod placement;
mod recovery;
mod registry_probe;
mod replica;
mod scrubber;
mod seed;
mod slow_members;
mod standby;
mod tuning;
mod unseal;

pub use audit::Auditor;
pub use disk::{Chore, Counts, Damage, Disk, FolderDisk, FreeSpace, Image, Inspection, MemoryDisk};
pub use node::LedgerNode;
#[doc(hidden)]
pub use replica::fuzz;
pub use replica::{NEWCOMERS_NOTE, Remains, folder_format};
pub use tuning::Tuning;
