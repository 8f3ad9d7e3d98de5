//! Executors' requests for single records.
//!
//! One that is no longer in memory costs a whole extent, and on a newcomer that is a piece of a megabyte. An executor
//! asks again while it has no answer, so a member that read for each request as it came would fall ever further behind,
//! and be replaced by another newcomer. So such requests wait. A turn reads one extent, and answers all that it can
//! from that (rule 172).

use std::collections::BTreeSet;
use std::io;

use hence_causal::{Stamp, Time};
use hence_wire::message::append::Append;
use hence_wire::message::replicate::Stretch;
use hence_wire::{Moment, Peer};

use crate::context::Context;
use crate::replica::Log;

/// Further requests go unanswered. Their executors will ask again.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub struct Fetches {
    waiting: BTreeSet<(Time, Peer)>,
}

impl Fetches {
    pub fn ask(&mut self, from: Peer, time: Time, log: &mut Log, cx: &mut Context) -> io::Result<()> {
        if log.is_in_memory(time) {
            answer(&[(time, from)], log, cx)?;
        } else if self.waiting.len() < MAX_WAITING {
            self.waiting.insert((time, from));
        }
        Ok(())
    }

    pub fn lost(&mut self, peer: Peer) {
        self.waiting.retain(|(_, requester)| *requester != peer);
    }

    pub fn poll(&mut self, log: &mut Log, cx: &mut Context) -> io::Result<Moment> {
        let requests = Vec::from_iter(self.waiting.iter().copied());
        self.waiting = requests[answer(&requests, log, cx)?..].iter().copied().collect();
        Ok(if self.waiting.is_empty() { Moment::NEVER } else { cx.now() })
    }
}

/// Answers the first of some requests, which are in order, and as many more as the same read allows. Returns how many.
fn answer(requests: &[(Time, Peer)], log: &mut Log, cx: &mut Context) -> io::Result<usize> {
    let (Some(&(first, _)), Some(&(through, _))) = (requests.first(), requests.last()) else { return Ok(0) };
    let (entries, reached) =
        log.read(Stretch { after: Time(first.0.saturating_sub(1)), through }, 1, cx.files)?;
    let count = requests.partition_point(|&(time, _)| time <= reached.max(first));
    for &(time, requester) in &requests[..count] {
        let place = entries.binary_search_by_key(&time, |entry| entry.time());
        let record = place.ok().map(|place| entries[place].record.clone());
        cx.io.send(requester, Append::Fetched(Stamp::new(time, cx.ledger), record).into());
    }
    Ok(count)
}
