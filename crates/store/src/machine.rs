use std::path::PathBuf;
use std::sync::Arc;

use causal::Time;
use follow::{Identity, Uplink};
use wire::map::Role;
use wire::message::control::{Detail, Effort, Report};
use wire::message::read::{Read, Unable};
use wire::message::survey::Survey;
use wire::{Io, Machine, Message, Moment, Peer};

use crate::busy;
use crate::engine::{Disk, Engine, Fault, Folder, MemoryDisk, Result};
use crate::layout::Manifest;
use crate::replica::Replica;
use crate::scrub::Scrub;
use crate::serve::{Get, Server};
use crate::space::{DiskSpace, RETRY_WHEN_FULL};
use crate::survey::Surveys;
use crate::workers::{Done, Workers};

/// A disk that damages what is written to it is broken, and copying to it again will not help.
const MOST_DAMAGES: u32 = 5;

pub struct Store {
    uplink: Uplink,
    disk: Box<dyn Disk>,
    workers: Workers,
    /// Opened when the first map says how much memory it may use.
    engine: Option<Arc<dyn Engine>>,
    replica: Option<Replica>,
    /// A map has come that the replica has not been opened with.
    may_open: bool,
    /// The version of the map that the disk was last written under, as of then.
    disk_version: u64,
    server: Server,
    surveys: Surveys,
    scrub: Scrub,
    space: DiskSpace,
    meter: busy::Meter,
    effort: Option<Effort>,
    /// When to try again, if the disk was too full to be opened.
    reopen: Moment,
    damages: u32,
}

impl Store {
    /// A store that keeps its rows under `folder`. Its threads call `wake` when it needs a turn.
    pub fn on_disk(identity: Identity, folder: PathBuf, wake: impl Fn() + Send + Sync + 'static) -> Store {
        Store::new(identity, Box::new(Folder(folder)), Workers::threads(wake))
    }

    /// A store with no threads or files, whose every choice comes from its `Io`.
    pub fn simulated(identity: Identity, disk: MemoryDisk) -> Store {
        Store::new(identity, Box::new(disk), Workers::simulated())
    }

    fn new(identity: Identity, disk: Box<dyn Disk>, workers: Workers) -> Store {
        Store {
            uplink: Uplink::new(identity, Role::Store),
            disk,
            workers,
            engine: None,
            replica: None,
            may_open: false,
            disk_version: 0,
            server: Server::default(),
            surveys: Surveys::default(),
            scrub: Scrub::default(),
            space: DiskSpace::default(),
            meter: busy::Meter::default(),
            effort: None,
            reopen: Moment::NEVER,
            damages: 0,
        }
    }

    fn frontier(&self) -> Time {
        self.replica.as_ref().and_then(Replica::history).map_or(Time::ZERO, |history| history.frontier())
    }

    fn survey(&mut self, from: Peer, message: Survey, io: &mut dyn Io) {
        let (id, outcome) = match (message, &mut self.replica) {
            (Survey::Begin { id, span, snapshot, purpose }, replica) => {
                let begin = |replica: &mut Replica| {
                    let copy_bytes = replica.copy_bytes();
                    let (history, _) = replica.serving().filter(|_| span.first <= span.last)?;
                    Some(self.surveys.begin(
                        (from, id),
                        (span, snapshot, purpose),
                        history,
                        copy_bytes,
                        &mut self.workers,
                        io.now(),
                    ))
                };
                (id, replica.as_mut().and_then(begin).unwrap_or(Err(Unable::NotHere)))
            }
            (Survey::Next { id }, _) => (id, self.surveys.next((from, id), &mut self.workers)),
            (answer, Some(replica)) => return replica.copied(from, &answer, io.now()),
            (_, None) => return,
        };
        if let Err(why) = outcome {
            io.send(from, Survey::Refused { id, why, frontier: self.frontier() }.into());
        }
    }

    fn open(&mut self) -> Result<()> {
        let Some(map) = self.uplink.map() else { return Ok(()) };
        let engine = match &self.engine {
            Some(engine) => engine,
            None => self.engine.insert(self.disk.open(map.settings.store_memory_bytes / 4)?),
        };
        self.disk_version = Manifest::load(&*engine.rows())?.map_or(0, |manifest| manifest.map_version);
        self.replica = Replica::open(self.uplink.node(), map, engine.clone())?;
        Ok(())
    }

    fn turn(&mut self, io: &mut dyn Io) -> Result<Moment> {
        let now = io.now();
        while let Some(done) = self.workers.finished(now) {
            match done? {
                Done::Nothing => {}
                Done::Written(written) => {
                    self.replica.as_mut().expect("a replica outlives its writes").written(written, now);
                }
                Done::Measured(capacity) => self.space.measured(capacity, now),
                Done::Paged(paged) => self.surveys.paged(paged, io),
                Done::Answered(to, answer) => self.server.answered(to, answer, io),
                Done::Scrubbed(pass) => {
                    let map = self.uplink.map().expect("the engine was opened with one");
                    self.scrub.stepped(pass, map.settings.scrub_rest, now);
                }
            }
        }
        if now >= self.reopen {
            self.reopen = Moment::NEVER;
            self.may_open = self.replica.is_none();
        }
        if std::mem::take(&mut self.may_open)
            || self.replica.as_ref().is_some_and(|replica| replica.is_stranded(now))
        {
            self.open()?;
        }
        self.surveys.prune(None, now, &mut self.workers);
        let Some(engine) = &self.engine else { return Ok(self.reopen) };
        let next = self.scrub.poll(&**engine, &mut self.workers, now);
        let next = next.min(self.space.poll(engine, &mut self.workers, now));
        let settings = &self.uplink.map().expect("the engine was opened with one").settings;
        let is_full = self.space.update(self.replica.as_ref(), settings).is_some_and(wire::Space::is_full);
        let Some(replica) = &mut self.replica else { return Ok(next) };
        replica.advance(now);
        let next = next.min(self.server.poll(replica, &mut self.workers, io)?);
        Ok(next.min(replica.poll(self.uplink.pulse(), is_full, &mut self.workers, io)))
    }

    fn measure_effort(&mut self, now: Moment) -> Option<Effort> {
        let reading = self.workers.reading_time()?;
        let serving = busy::runnable_time().unwrap_or_default();
        let operations = self.replica.as_ref()?.operations();
        let is_copying = busy::is_copying(self.uplink.map()?, self.uplink.node());
        Some(self.meter.sample(busy::Totals { operations, serving, reading }, is_copying, now))
    }

    /// Carries on as a store with an empty disk.
    fn start_afresh(&mut self, damage: Fault) -> Result<()> {
        if self.damages >= MOST_DAMAGES {
            return Err(Fault::Failed(format!("again and again, {damage}")));
        }
        tracing::error!("{damage}; it is set aside, and will be copied from other replicas");
        self.workers.disown();
        self.workers.discard((self.engine.take(), self.replica.take(), std::mem::take(&mut self.surveys)));
        self.workers.discard(std::mem::take(&mut self.scrub));
        (self.server, self.may_open) = (Server::default(), true);
        self.space = DiskSpace::default();
        self.disk.set_aside().map(|()| self.damages += 1)
    }
}

impl Machine for Store {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match (message, &mut self.replica) {
            (Message::Read(Read::Get { id, snapshot, wants }), replica) => {
                let get = Get { from, id, snapshot, wants };
                match replica {
                    Some(_) => self.server.receive(get, io),
                    None => get.refuse(Unable::NotHere, io),
                }
            }
            (Message::Publish(message), Some(replica)) => replica.publish(message, io),
            (Message::Survey(message), _) => self.survey(from, message, io),
            (Message::Control(message), replica) => {
                let changed = self.uplink.receive(from, message, io);
                match (replica, self.uplink.map().filter(|_| changed)) {
                    (Some(replica), Some(map)) => replica.adopt(map.clone()),
                    _ => self.may_open |= changed,
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.surveys.prune(Some(peer), io.now(), &mut self.workers);
        self.replica.iter_mut().for_each(|replica| replica.lost(peer, io));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let next = match self.turn(io) {
            Err(damage @ Fault::Damaged(_)) => self.start_afresh(damage).map(|()| io.now()),
            other => other,
        };
        let next = next.unwrap_or_else(|fault| {
            if let Fault::Full(_) = fault {
                self.space.cannot_open();
                self.may_open = false;
                self.reopen = io.now() + RETRY_WHEN_FULL;
                return self.reopen;
            }
            io.halt(fault.to_string());
            Moment::NEVER
        });
        let now = io.now();
        if now >= self.uplink.next_heartbeat() {
            self.effort = self.measure_effort(now);
        }
        let effort = self.effort;
        let heartbeat = self.uplink.poll(io, || {
            let mut report =
                self.replica.as_mut().map_or_else(Report::default, |replica| replica.report(now));
            if self.replica.is_none() {
                report.waiting_for.push("a map that has ranges, and is no older than its disk".into());
                report.detail = Detail::AwaitsMap(self.disk_version);
            }
            self.space.report(&mut report);
            report.effort = effort;
            report.gauges.extend(effort.map(|effort| ("busy_ratio".into(), effort.busy)));
            report.gauges.push(("scrubs".into(), self.scrub.passes as f64));
            report.gauges.push(("keys_read".into(), self.server.keys_read as f64));
            report.gauges.push(("keys_read_by_workers".into(), self.server.keys_handed_off as f64));
            report
        });
        next.min(heartbeat).min(self.workers.poll(io))
    }
}
