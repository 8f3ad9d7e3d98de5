//! A leader's part in the continuous backup: it serves the log to the writer, and holds the trim back for it.
//!
//! - Only what is closed is served, so all of it is saved and nothing will be added to it.
//! - A log is served only to a copy that it goes on from. A time names an entry, so, as with Raft's log
//!   matching, it is enough that the copy's last entry is the ledger's last before the same time.
//! - The backup never stops the ledger. The trim is held back only while there is room to spare.

use std::io;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::Room;
use hence_wire::message::archive::{Excerpt, Held, LeaderState, Unread};
use hence_wire::message::replicate::{Part, Piece, Stretch};

use crate::context::Context;
use crate::replica::Replica;

/// A piece is at most one part in this many of a batch, so that little is done between two commits.
const PIECES_A_BATCH: usize = 8;
/// However soon deleted data must go, the backup has this long to take an entry.
const MIN_HOLD: Duration = Duration::from_secs(30);

/// Answers the backup's writer, for a leader that has closed its log up to `closed`.
pub fn read(
    (part, asked, held): (Part, Stretch, Held),
    (epoch, closed): (u64, Time),
    replica: &mut Replica,
    cx: &mut Context,
) -> io::Result<Result<Box<Excerpt>, Unread>> {
    let (leader, marks) = ((epoch, cx.me.run), replica.marks());
    let is_forgotten = asked.after < marks.horizon.forgotten;
    if held.matched_by != Some(leader) && rules::holds(551) {
        let objection = match part {
            Part::Records if is_forgotten => Some(Unread::Gone),
            _ => mismatch(held, asked.after, closed, replica, cx)?,
        };
        if let Some(objection) = objection {
            return Ok(Err(objection));
        }
    }

    let through = asked.through.min(closed).max(asked.after);
    let after = if part == Part::Receipts { asked.after.max(marks.horizon.forgotten) } else { asked.after };
    let saved = Stretch { after, through: through.min(marks.saved) };
    // There are no entries from the last that was saved to the closed time.
    let up_to =
        |reached| Stretch { through: if reached == saved.through { through } else { reached }, ..asked };
    let piece = match part {
        _ if saved.is_empty() => Ok(Piece::Records(up_to(saved.through), Vec::new())),
        Part::Records => match replica.log.read(saved, cx.tuning.batch_bytes / PIECES_A_BATCH, cx.files)? {
            (entries, reached) if reached > after => Ok(Piece::Records(up_to(reached), entries)),
            _ if after < marks.horizon.trimmed => Err(Unread::Gone),
            _ => Err(Unread::NotNow),
        },
        Part::Receipts => match replica.oldest_piece(part, saved, cx)? {
            Some(Piece::Receipts(read, receipts)) => Ok(Piece::Receipts(up_to(read.through), receipts)),
            _ => Err(Unread::NotNow),
        },
    };
    let ledgers = replica.entered.counts.ledgers();
    let leader = LeaderState { horizon: marks.horizon, clock: cx.time(), run: leader, ledgers };
    Ok(piece.map(|piece| Box::new(Excerpt { piece, leader })))
}

/// Compares the end of a copy that is complete up to `end` with the receipts, which outlast the entries.
fn mismatch(
    held: Held,
    end: Time,
    closed: Time,
    replica: &mut Replica,
    cx: &mut Context,
) -> io::Result<Option<Unread>> {
    let marks = replica.marks();
    let after = Time(held.last.0.saturating_sub(held.is_entry.into())).max(marks.horizon.forgotten);
    let mut left = Stretch { after, through: end.min(marks.saved) };
    let mut lacks_last = held.last > after;
    while !left.is_empty() {
        let Some(Piece::Receipts(read, receipts)) = replica.oldest_piece(Part::Receipts, left, cx)? else {
            return Ok(Some(Unread::NotNow));
        };
        // The copy of a ledger that was added begins with its first request, and may lack empty entries before that.
        let may_lack_some = !held.is_entry && cx.ledger >= cx.map.founding_ledgers();
        if receipts.iter().any(|it| it.time != held.last && (it.claim.is_a_request() || !may_lack_some)) {
            return Ok(Some(Unread::Diverged));
        }
        lacks_last &= receipts.is_empty();
        left.after = read.through;
    }
    // A leader that has been replaced, and does not know, lacks the entries of its successors.
    Ok(if lacks_last && held.last <= closed {
        Some(Unread::Diverged)
    } else {
        (closed < end).then_some(Unread::NotNow)
    })
}

/// How far the log may be trimmed, if the stores have all up to `stored`. `room` is that of the members and the stores.
pub fn trim(stored: Time, room: Room, replica: &Replica, cx: &mut Context) -> Time {
    let (pulse, settings) = (cx.uplink.pulse(), &cx.map.settings);
    let Some((target, head)) = cx.map.backup.as_ref().zip(pulse.backed_up) else { return stored };
    // A jump of cluster time makes an entry look old that the backup has had no time to take.
    let is_steady = cx.now().since(cx.clock.jumped) >= MIN_HOLD || !rules::holds(860);
    let oldest = if is_steady { cx.time() - MIN_HOLD.max(settings.purge_after / 2) } else { Time::ZERO };
    let needed = head.max(replica.marks().horizon.forgotten).max(oldest);
    if needed >= stored || room != Room::Ample || !rules::holds(550) {
        return stored;
    }
    let bytes = replica.log.bytes();
    let can_hold = bytes <= target.hold_bytes
        && pulse.headroom.is_none_or(|headroom| bytes < headroom)
        && cx.files.has_room_for(bytes, settings.disk_reserve_bytes);
    if can_hold { needed } else { stored }
}
