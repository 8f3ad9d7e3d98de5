//! Sends a caller's writes to each other executor once, and not with every call.
//!
//! A large [segment](crate::write_log) gets a random name, and its receiver keeps it for a moment. A segment never changes, so
//! a name means the same writes for good. A receiver that has let one go asks for the call again, which costs only time.

use std::rc::Rc;
use std::time::Duration;

use hence_causal::rules;
use hence_wire::message::invoke::Batch;
use hence_wire::{Address, Moment, Table};
use rand::Rng;

use crate::write_log::{Receivers, Segment};

/// A smaller segment is sent with each call.
const MIN_NAMED_BYTES: usize = 1 << 10;
/// For how long after a segment's last use its sender counts on the receiver to have it, who keeps it twice as long.
const KNOWN_FOR: Duration = Duration::from_secs(1);
const MAX_KEPT_BYTES: usize = 64 << 20;

impl Segment {
    pub fn batch_for(&self, to: Address, now: Moment, random: &mut impl Rng) -> Batch {
        if self.bytes() < MIN_NAMED_BYTES {
            return Batch::Small(self.writes.clone());
        }
        let Receivers { name, known_until } = &mut *self.receivers.borrow_mut();
        let name =
            *name.get_or_insert_with(|| u128::from(random.next_u64()) << 64 | u128::from(random.next_u64()));
        match known_until.insert(to, now + KNOWN_FOR) {
            Some(until) if now < until => Batch::Known(name),
            _ => Batch::Named(name, self.writes.clone()),
        }
    }

    pub fn forget_receiver(&self, receiver: Address) {
        self.receivers.borrow_mut().known_until.remove(&receiver);
    }
}

/// The segments that this executor has been sent, and until when it keeps each.
#[derive(Default)]
pub struct KeptBatches {
    segments: Table<u128, (Rc<Segment>, Moment)>,
    bytes: usize,
}

impl KeptBatches {
    /// `None` if it lacks one.
    pub fn resolve(&mut self, batches: Vec<Batch>, now: Moment) -> Option<Vec<Rc<Segment>>> {
        let until = now + 2 * KNOWN_FOR;
        let resolve = |batch| {
            let (segment, kept_until) = match batch {
                Batch::Small(writes) => return Some(Segment::new(writes)),
                Batch::Known(name) => match self.segments.get_mut(&name) {
                    Some(kept) => kept,
                    None => return (!rules::holds(570)).then(|| Segment::new(Vec::new())),
                },
                Batch::Named(name, writes) => self.segments.entry(name).or_insert_with(|| {
                    let segment = Segment::new(writes);
                    self.bytes += segment.bytes();
                    (segment, until)
                }),
            };
            *kept_until = until;
            Some(segment.clone())
        };
        let segments = batches.into_iter().map(resolve).collect();
        if self.bytes > MAX_KEPT_BYTES {
            *self = KeptBatches::default();
        }
        segments
    }

    pub fn expire(&mut self, now: Moment) {
        self.segments.retain(|_, (_, until)| now < *until);
        self.bytes = self.segments.values().map(|(segment, _)| segment.bytes()).sum();
    }

    /// When an executor with nothing else to do should next [expire](KeptBatches::expire) them.
    pub fn next_expiry(&self, now: Moment) -> Moment {
        if self.segments.is_empty() { Moment::NEVER } else { now + KNOWN_FOR }
    }
}
