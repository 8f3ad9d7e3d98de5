//! Answering `Read::Get`.

use std::collections::VecDeque;
use std::time::Duration;

use causal::Time;
use lattice::{Place, Span};
use wire::message::read::{Fill, Read, Unable, Want};
use wire::{Io, Moment, Peer};

use crate::engine::Result;
use crate::history::{Generation, Unread};
use crate::ration::{LARGE_BYTES, Ration, SMALL_BYTES};
use crate::replica::Replica;
use crate::workers::{Done, Lane, Workers};

/// How long a read waits for the frontier.
const HOLD: Duration = Duration::from_millis(150);
/// A store that is this far behind is catching up, and another replica will be quicker.
const HOPELESS: Duration = Duration::from_secs(2);
const MOST_HELD: usize = 4096;
const MOST_ERRANDS: usize = 512;
/// What the serving thread reads for one message. A worker reads the rest.
const INLINE_BYTES: usize = 256 << 10;
/// A peer that has this much to take is not given more.
const MOST_BACKLOG: usize = 16 << 20;
/// A key with this many recent changes is hot: its rows are in memory, and its memo is worth using.
const HOT_CHANGES: usize = 64;

pub struct Get {
    pub from: Peer,
    pub id: u64,
    pub snapshot: Time,
    pub wants: Vec<Want>,
}

impl Get {
    pub fn refuse(self, why: Unable, io: &mut dyn Io) {
        let results = self.wants.iter().map(|_| Err(why)).collect();
        io.send(self.from, Read::Got { id: self.id, results }.into());
    }
}

#[derive(Default)]
pub struct Server {
    /// In order of arrival, each with the moment at which to give up on the frontier.
    held: VecDeque<(Get, Moment)>,
    errands: usize,
    ration: Ration,
    pub keys_read: u64,
    pub keys_handed_off: u64,
}

impl Server {
    pub fn receive(&mut self, get: Get, io: &mut dyn Io) {
        if self.held.len() < MOST_HELD && io.backlog(get.from) < MOST_BACKLOG {
            self.held.push_back((get, io.now() + HOLD));
        } else {
            get.refuse(Unable::Behind, io);
        }
    }

    pub fn answered(&mut self, to: Peer, answer: Read, io: &mut dyn Io) {
        self.errands -= 1;
        io.send(to, answer.into());
    }

    /// Answers the reads that the frontier has reached, and those that have waited long enough.
    pub fn poll(&mut self, replica: &mut Replica, workers: &mut Workers, io: &mut dyn Io) -> Result<Moment> {
        let now = io.now();
        for _ in 0..self.held.len() {
            let Some((get, patience)) = self.held.pop_front() else { break };
            let coming = replica.history().is_some_and(|history| {
                let frontier = history.frontier();
                let here = |want: &Want| history.newest.whole.contains(Place::of(&want.key.id));
                frontier < get.snapshot && get.snapshot < frontier + HOPELESS && get.wants.iter().any(here)
            });
            if causal::rules::holds(10) && coming && now < patience {
                self.held.push_back((get, patience));
            } else {
                self.answer(get, replica, workers, io)?;
            }
        }
        Ok(self.held.front().map_or(Moment::NEVER, |(_, patience)| *patience))
    }

    fn answer(
        &mut self,
        get: Get,
        replica: &mut Replica,
        workers: &mut Workers,
        io: &mut dyn Io,
    ) -> Result<()> {
        let Some((history, load)) = replica.serving() else {
            get.refuse(Unable::NotHere, io);
            return Ok(());
        };
        let Get { from, id, snapshot, wants } = get;
        self.keys_read += wants.len() as u64;
        let (cold, watch) = (workers.cold(io), workers.watch()());
        let (mut results, mut slow) = (Vec::with_capacity(wants.len()), Vec::new());
        let (mut allowance, mut overflowed) = (INLINE_BYTES, false);
        for want in wants {
            let place = Place::of(&want.key.id);
            load.count(place);
            let fill = match history.at(snapshot, Span { first: place, last: place }) {
                // Finding that a value is too large costs as much as reading it.
                Ok(_) if overflowed => None,
                Ok(generation) if cold && generation.changes_to(&want.key) < HOT_CHANGES => None,
                Ok(generation) => {
                    let fill = read(generation, &want, snapshot, &mut allowance)?;
                    overflowed = fill.is_none();
                    fill.map(Ok)
                }
                Err(unable) => Some(Err(unable)),
            };
            results.push(fill.unwrap_or_else(|| {
                slow.push((results.len(), want));
                Err(Unable::Behind)
            }));
        }
        drop(watch);

        let Some(generation) =
            history.covering(snapshot).filter(|_| !slow.is_empty() && self.errands < MOST_ERRANDS)
        else {
            io.send(from, Read::Got { id, results }.into());
            return Ok(());
        };
        self.errands += 1;
        self.keys_handed_off += slow.len() as u64;
        let (mut excerpt, watch) =
            (generation.excerpt(slow.iter().map(|(_, want)| &want.key)), workers.watch());
        let ration = self.ration.topped_up(io.now());
        workers.run(Lane::Read, move || {
            let _watch = watch();
            let (mut allowance, mut large) = (SMALL_BYTES, false);
            for (at, want) in slow {
                let mut before = allowance;
                let mut fill = read(&mut excerpt, &want, snapshot, &mut allowance)?;
                if fill.is_none() && !large && ration.take_large() {
                    (large, before) = (true, before + LARGE_BYTES - SMALL_BYTES);
                    allowance = before;
                    fill = read(&mut excerpt, &want, snapshot, &mut allowance)?;
                }
                let Some(fill) = fill else {
                    // One that does not fit beside the others may yet fit in a message of its own.
                    results[at] = Err(if before == LARGE_BYTES { Unable::TooLarge } else { Unable::Behind });
                    break;
                };
                results[at] = Ok(fill);
            }
            if large {
                ration.give_back(allowance);
            }
            Ok(Done::Answered(from, Read::Got { id, results }))
        });
        Ok(())
    }
}

/// `None` if the answer is over the allowance.
fn read(
    generation: &mut Generation,
    want: &Want,
    snapshot: Time,
    allowance: &mut usize,
) -> Result<Option<Fill>> {
    match generation.read(want, Place::of(&want.key.id), snapshot, allowance) {
        Ok(fill) => Ok(Some(fill)),
        Err(Unread::TooLarge) => Ok(None),
        Err(Unread::Fault(fault)) => Err(fault),
    }
}
