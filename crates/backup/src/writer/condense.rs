//! Replaces old log by its receipts, so that receipts which outlive the window keep no erased data in the backup.

use std::collections::BTreeMap;

use hence_causal::{LedgerId, Time};
use hence_wire::Io;
use hence_wire::message::replicate::Receipt;

use crate::Backup;
use crate::failure::Failure;
use crate::format::{Commit, Entries, Receipts};
use crate::reader::OBJECTS_AHEAD;
use crate::uploads::Uploads;

/// A step ends with the commit at which it has read this many objects, or filled one.
const READS_A_STEP: usize = 128;

/// Has the `next` commit condense some more of the log, at most up to `limit`, which is where a commit begins.
pub fn step(
    next: &mut Commit,
    limit: Time,
    backup: &Backup,
    object_bytes: usize,
    uploads: &mut Uploads,
    io: &mut dyn Io,
) -> Result<(), Failure> {
    let first = backup.first_commit(|commit| commit.end.time > next.data_expired())?;
    let (mut gathered, mut links) = (BTreeMap::<LedgerId, Vec<Receipt>>::new(), Vec::new());
    let mut put =
        |(ledger, receipts)| uploads.put(&Receipts::from_iter(receipts), io).map(|link| (ledger, link));
    let (mut reads, mut weight, mut through) = (0, 0, limit);
    for commit in backup.commits(first.number..=backup.last.number) {
        let commit = commit?;
        if commit.end.time > limit || reads >= READS_A_STEP || !links.is_empty() {
            through = commit.after;
            break;
        }
        let (ledgers, log): (Vec<LedgerId>, Vec<_>) = (0..)
            .zip(commit.ledgers)
            .flat_map(|(ledger, part)| std::iter::repeat(ledger).zip(part.log))
            .unzip();
        reads += 1 + log.len();
        for (ledger, entries) in
            ledgers.into_iter().zip(backup.objects.get_each::<Entries>(OBJECTS_AHEAD, log))
        {
            for receipt in entries?.unpack().map(|entry| entry.receipt()) {
                weight += receipt.weight();
                gathered.entry(ledger).or_default().push(receipt);
            }
            if weight >= object_bytes {
                weight = 0;
                links.extend(std::mem::take(&mut gathered).into_iter().map(&mut put));
            }
        }
    }
    links.extend(gathered.into_iter().map(put));
    assert!(through <= limit, "log that a restore needs would be dropped");
    next.condensed_receipts = links.into_iter().collect::<Result<_, _>>()?;
    next.condensed = through;
    Ok(())
}
