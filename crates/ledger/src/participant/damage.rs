//! When a participant reads its damaged files again, and when it lets them go.
//!
//! A failing read holds up every ledger of the node. So files are read again only while they are needed: another node
//! asks for what this one lacks, or a recovery does not end.

use std::io;
use std::time::Duration;

use hence_wire::Moment;

use super::{Duty, Participant};
use crate::context::Context;
use crate::replica::Replica;

const MIN_PAUSE: Duration = Duration::from_secs(2);
/// The pause is at least this many times as long as the last try took.
const PAUSE_RATIO: u32 = 10;

/// When the damaged files are next read.
#[derive(Clone, Copy, Default)]
pub struct Rereads {
    due: Option<Moment>,
    last_took: Duration,
}

impl Rereads {
    /// Has the files read after a pause, in which another node may supply what is needed.
    pub fn request(&mut self, cx: &Context) {
        if self.due.is_none() && !cx.files.kept_of(cx.ledger).is_empty() {
            self.due = Some(cx.now() + MIN_PAUSE.max(PAUSE_RATIO * self.last_took));
        }
    }
}

impl Participant {
    pub(super) fn tend_damage(&mut self, cx: &mut Context) -> io::Result<Moment> {
        if let Some(date) = cx.uplink.date(cx.now()) {
            cx.files.empty_copied(date, cx.map.settings.purge_after / 4)?;
        }
        if cx.files.has_unused() && self.is_whole(cx) && !self.replica.log.has_lost_its_end {
            cx.files.clear_unused(cx.ledger);
        }
        let is_provisional = cx.files.is_disk_id_provisional(cx.ledger);
        if is_provisional && matches!(self.duty, Duty::Sealed(_)) {
            self.rereads.request(cx);
        }
        let began = cx.now();
        if self.rereads.due.take_if(|due| began >= *due).is_some() {
            if is_provisional && self.replica.can_read_further(cx)? {
                tracing::info!(ledger = cx.ledger, "more of the log can be read, and it is loaded again");
                self.take_up(Duty::aside(cx), cx);
                *self = Participant::new(Replica::reload(cx)?);
                self.follow_map(cx)?;
            } else {
                self.replica.reread(cx)?;
            }
            self.rereads.last_took = cx.now().since(began);
        }
        Ok(self.rereads.due.unwrap_or(Moment::NEVER))
    }
}
