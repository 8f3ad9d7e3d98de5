//! A read error decides nothing: files that could not be read are read again while no other node has what they held.
//!
//! A log whose **end** fails to read goes under a provisional disk id, so that it does not pass for a shorter one, and
//! nothing is written to it. Loading it again therefore gives back the very disk that the epoch names. The new id
//! becomes final only with the first batch from a node that is sure of the end.
//!
//! Any other failure leaves a gap among entries that are known to be saved. Those never change, so the file that
//! comes back fills the gap just as another node would.

use std::collections::BTreeSet;
use std::io;

use hence_wire::message::replicate::{Part, Piece, Receipt, Stretch};

use super::frames::{Kind, Name};
use super::table::Table;
use super::{Log, Replica, gaps};
use crate::context::Context;

impl Replica {
    /// Whether the disk now reads any part of a segment that it failed to when the log was loaded.
    pub fn can_read_further(&self, cx: &mut Context) -> io::Result<bool> {
        for (&name, parts) in &self.log.unread {
            cx.files.read_whole(name)?;
            let still = cx.files.unread();
            if parts.iter().any(|part| !still.contains(part)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Loads a copy afresh whose disk id is provisional.
    pub fn reload(cx: &mut Context) -> io::Result<Replica> {
        assert!(
            cx.files.is_disk_id_provisional(cx.ledger),
            "a log that may have been written is loaded again"
        );
        let names = cx.files.list(cx.ledger)?;
        cx.files.restore_disk_id(cx.ledger);
        cx.files.forget_damage(cx.ledger);
        Replica::load(&names, cx)
    }

    /// Fills its gaps from whatever can now be read of the files that are kept.
    pub fn reread(&mut self, cx: &mut Context) -> io::Result<()> {
        for name in BTreeSet::from_iter(self.log.cut_segments().chain(cx.files.kept_of(cx.ledger))) {
            let before = self.last_copy;
            match name.kind {
                _ if self.gap().is_none() => break,
                Kind::Log | Kind::Copy => self.reread_entries(name, cx)?,
                Kind::Receipts => {
                    if let Some((table, _)) = Table::load(name, cx)?
                        && let Some(receipts) = table.all(cx.files)?
                    {
                        self.take_lacking_receipts(table.summary.stretch, &receipts, cx);
                    }
                }
                Kind::Watermark => {}
            }
            if self.last_copy != before {
                tracing::info!("{name} has been read again, and has filled a gap");
            }
        }
        Ok(())
    }

    fn reread_entries(&mut self, name: Name, cx: &mut Context) -> io::Result<()> {
        let mut found = Log::default();
        found.replay(name, cx.files)?;
        let last = found.last;
        // Only a later batch says whether a segment's last entries were saved or cut off.
        let all = BTreeSet::from_iter(self.log.lengths().keys().copied().chain(cx.files.kept_of(cx.ledger)));
        let mut later = all.into_iter().filter(|other| other.kind == Kind::Log && *other > name);
        while found.marks.saved < last.min(found.last)
            && let Some(next) = later.next()
        {
            found.replay(next, cx.files)?;
        }
        let through = last.min(found.marks.saved).min(self.marks().saved);
        let mut left = Vec::from_iter(found.held(Stretch { through, ..Stretch::default() }));
        left.dedup_by(|next, run| (run.through == next.after).then(|| run.through = next.through).is_some());
        for mut run in left {
            while !run.is_empty() {
                let (entries, through) = found.read(run, cx.tuning.batch_bytes, cx.files)?;
                let piece = Stretch { through, ..run };
                if piece.is_empty() {
                    break;
                }
                let receipts = Vec::from_iter(entries.iter().map(|entry| entry.receipt()));
                self.take_lacking_receipts(piece, &receipts, cx);
                if piece.through > self.marks().horizon.trimmed
                    && !self.lacking(Part::Records, piece).is_empty()
                {
                    self.fill(Piece::Records(piece, entries), cx);
                }
                run.after = through;
            }
        }
        Ok(())
    }

    fn take_lacking_receipts(&mut self, stretch: Stretch, receipts: &[Receipt], cx: &mut Context) {
        let needed = Stretch { after: self.marks().horizon.forgotten, through: self.receipts.open().after };
        for gap in self.lacking(Part::Receipts, stretch.within(needed)) {
            let own = receipts.iter().filter(|receipt| gap.contains(receipt.time));
            self.fill(Piece::Receipts(gap, own.cloned().collect()), cx);
        }
    }

    fn lacking(&self, part: Part, stretch: Stretch) -> Vec<Stretch> {
        gaps(stretch, self.held(part, stretch).into_iter())
    }
}
