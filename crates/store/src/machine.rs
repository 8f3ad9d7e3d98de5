use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_follow::{BackupTasks, Identity, Tail, Tailed, Uplink};
use hence_lattice::spans::Spans;
use hence_wire::advice::END_A_FORK;
use hence_wire::flow::{Flow, Naps};
use hence_wire::map::{Epoch, Map, Role};
use hence_wire::message::control::{Detail, Effort, Report};
use hence_wire::message::read::{Read, Unable};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::message::survey::Survey;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::busy;
use crate::compaction::{Compactor, Limits};
use crate::engine::{Disk, Engine, Fault, MemoryDisk, RealDisk, Result, Sizes};
use crate::history::History;
use crate::import::{Situation, Stager};
use crate::replica::{Pressure, REREAD_PAUSE, Replica, Written};
use crate::scrub::Scrub;
use crate::serve::{Batches, FLOOD_KEYS, Get, Server};
use crate::space::{DiskSpace, RETRY_WHEN_FULL};
use crate::survey::Surveys;
use crate::workers::{Done, Lane, Workers};

/// In a fleet, a get may wait this long for those of other readers.
const NAP: Duration = Duration::from_micros(500);
const LOOK_AT_KEPT_EVERY: Duration = Duration::from_secs(1);

/// The state machine of the store role.
pub struct Store {
    uplink: Uplink,
    disk: Box<dyn Disk>,
    workers: Workers,
    /// Opened when the first map says how much memory it may use.
    engine: Option<Arc<Engine>>,
    replica: Option<Replica>,
    /// A map has come that the replica has not been opened with.
    may_open: bool,
    /// The version of the map that the disk was last written under, as of then.
    disk_version: u64,
    /// The replica has followed another branch than the map's. It hears nothing more, and closes after its write.
    is_closing: bool,
    /// The epochs that the rows are of, where a ledger has forked.
    forks: Vec<(LedgerId, Epoch)>,
    server: Server,
    surveys: Surveys,
    backup_tasks: BackupTasks,
    stager: Stager,
    scrub: Scrub,
    compactor: Compactor,
    space: DiskSpace,
    meter: busy::Meter,
    effort: Option<Effort>,
    /// When to try again, if the disk was too full to be opened or failed the reads.
    reopen: Moment,
    /// When it first failed the reads.
    unavailable_since: Option<Moment>,
    /// How often it has found damage.
    damages: u32,
    /// The first frontier that it had. A folder that was set aside goes once every range is whole beyond it.
    first_frontier: Option<Time>,
    has_removed_set_aside: bool,
    next_look_at_kept: Moment,
    /// Until then it has only reads to see to. Anything else that happens brings this forward.
    next_full_turn: Moment,
    /// Its memory, unless the settings say.
    default_memory: u64,
    /// Whether the cluster is large enough that most packets bring one get.
    is_in_a_fleet: bool,
    naps: Naps,
}

impl Store {
    /// A store that keeps its rows under `folder`. Its threads call `wake` when it needs a turn.
    pub fn on_disk(identity: Identity, folder: PathBuf, wake: impl Fn() + Send + Sync + 'static) -> Store {
        Store::new(identity, Box::new(RealDisk(folder)), Workers::threads(wake))
    }

    /// A store with no threads or files, whose every choice comes from its `Io`.
    pub fn simulated(identity: Identity, disk: MemoryDisk) -> Store {
        Store::new(identity, Box::new(disk), Workers::simulated())
    }

    /// Gives it so many bytes for its caches and recent history, unless the settings say otherwise.
    pub fn with_memory(mut self, bytes: u64) -> Store {
        self.default_memory = bytes;
        self
    }

    /// Has `charge` called for each key that it reads, so that reading takes simulated time.
    pub fn charging(mut self, charge: impl Fn(Flow) + 'static) -> Store {
        self.server.on_key = Some(Box::new(charge));
        self
    }

    /// Has a simulated store read in batches whenever this many keys wait. It otherwise has one core, and never does.
    pub fn batching_from(mut self, keys: usize) -> Store {
        self.server.batches = Batches::new(2, keys);
        self
    }

    fn new(identity: Identity, disk: Box<dyn Disk>, workers: Workers) -> Store {
        let mut server = Server::default();
        server.batches = Batches::new(workers.batch_threads(), FLOOD_KEYS);
        Store {
            uplink: Uplink::new(identity, Role::Store),
            disk,
            workers,
            engine: None,
            replica: None,
            may_open: false,
            disk_version: 0,
            is_closing: false,
            forks: Vec::new(),
            server,
            surveys: Surveys::default(),
            backup_tasks: BackupTasks::default(),
            stager: Stager::default(),
            scrub: Scrub::default(),
            compactor: Compactor::default(),
            space: DiskSpace::default(),
            meter: busy::Meter::default(),
            effort: None,
            reopen: Moment::NEVER,
            unavailable_since: None,
            damages: 0,
            first_frontier: None,
            has_removed_set_aside: false,
            next_look_at_kept: Moment(0),
            next_full_turn: Moment(0),
            default_memory: 1 << 30,
            is_in_a_fleet: false,
            naps: Naps::default(),
        }
    }

    fn frontier(&self) -> Time {
        self.replica.as_ref().and_then(Replica::history).map_or(Time::ZERO, |history| history.frontier())
    }

    fn survey(&mut self, from: Peer, message: Survey, io: &mut dyn Io) {
        match (message, self.replica.as_mut().filter(|_| !self.is_closing)) {
            (question @ (Survey::Begin { .. } | Survey::Next { .. } | Survey::Hold { .. }), replica) => {
                self.surveys.receive(from, question, replica.and_then(Replica::source), &mut self.workers, io)
            }
            // A store that has nothing whole follows the ledgers only from its start, and one that is away for long is not
            // waited for, so it may never see the deletion's record.
            (Survey::Keep { spans, time }, _) => self.run_on_engine(Lane::Write, move |engine| {
                Done::Kept(from, engine.and_then(|engine| engine.keep(&Spans::from_iter(spans), time)))
            }),
            (Survey::FindLater(spans), _) => self.run_on_engine(Lane::Compare, move |engine| {
                Done::Later(
                    from,
                    engine.and_then(|engine| crate::later_rows::find(engine, &Spans::from_iter(spans))),
                )
            }),
            (Survey::Offer(spans), Some(replica)) => replica.offers.note(from, spans),
            (answer, Some(replica)) => replica.copied(from, answer, io.now()),
            (_, None) => {}
        }
    }

    fn run_on_engine(&mut self, lane: Lane, job: impl FnOnce(Result<&Engine>) -> Done + Send + 'static) {
        let engine = self.engine.clone();
        self.workers.run(lane, move || {
            Ok(job(engine
                .as_deref()
                .ok_or_else(|| Fault::Unavailable("it has yet to open its folder".into()))))
        });
    }

    fn open(&mut self) -> Result<()> {
        let Some(map) = self.uplink.map() else { return Ok(()) };
        let engine = match &self.engine {
            Some(engine) => engine,
            None => {
                let cache_bytes = map.settings.store_memory_bytes.unwrap_or(self.default_memory) / 4;
                let engine = match Engine::open(&*self.disk, cache_bytes) {
                    Err(fault @ Fault::Unreadable(_)) => {
                        tracing::error!(
                            "{fault}; it is set aside, and its ranges will be copied from other replicas"
                        );
                        self.disk.set_aside()?;
                        self.damages += 1;
                        Engine::open(&*self.disk, cache_bytes)
                    }
                    opened => opened,
                };
                let mut engine = engine?;
                if let bytes @ 1.. = map.settings.store_disk_bytes {
                    engine.sizes.table = engine.sizes.table.min(Sizes::table_for(bytes));
                }
                self.engine.insert(Arc::new(engine))
            }
        };
        self.disk_version = engine.version().checkpoint.as_ref().map_or(0, |saved| saved.map_version);
        self.forks =
            engine.version().checkpoint.iter().flat_map(|it| it.lineage.forks(map, it.base)).collect();
        if !self.forks.is_empty() {
            self.replica = None;
            return Ok(());
        }
        let earlier = self.replica.take();
        self.replica = Replica::open(self.uplink.node(), map, engine.clone(), self.default_memory)?;
        self.replica.iter_mut().zip(earlier).for_each(|(replica, earlier)| replica.inherit(&earlier));
        Ok(())
    }

    /// Tells the members of each ledger that has forked.
    fn object(&self, io: &mut dyn Io) {
        let Some(map) = self.uplink.map() else { return };
        for (ledger, own) in &self.forks {
            let members = map.ledgers[usize::from(*ledger)].members.iter();
            for address in members.filter_map(|member| map.address(member.node, Role::Ledger)) {
                let step = Step::Objection(own.clone());
                io.send(
                    Peer::At(address),
                    Replicate { ledger: *ledger, from: self.uplink.node(), step }.into(),
                );
            }
        }
    }

    fn turn(&mut self, io: &mut dyn Io) -> Result<Moment> {
        let now = io.now();
        while let Some(done) = self.workers.finished(now) {
            if !matches!(done, Ok(Done::Read(_) | Done::Unfinished(_) | Done::Batch(_))) {
                self.next_full_turn = now;
            }
            match done? {
                Done::Nothing => {}
                Done::Written(written) => {
                    if let Written::Swept = written {
                        self.space.hurry(now);
                    }
                    self.replica.as_mut().expect("a replica outlives its writes").written(written, now);
                    self.compactor.wake();
                }
                Done::Compacted(outcome) => {
                    self.compactor.compacted(outcome);
                    self.replica.iter_mut().for_each(Replica::committed);
                }
                Done::Ingested(ingested) => {
                    if let Some(replica) = &mut self.replica {
                        replica.ingested(ingested, now);
                    }
                }
                Done::Reread(reread) => {
                    if let Some(replica) = &mut self.replica {
                        replica.reread(*reread);
                    }
                }
                Done::Kept(requester, Err(Fault::Full(_))) => {
                    io.send(requester, Survey::Kept(Ok(false)).into())
                }
                Done::Kept(requester, kept) => {
                    io.send(requester, Survey::Kept(kept.map(|()| true).map_err(|it| it.to_string())).into())
                }
                Done::Later(requester, ids) => {
                    io.send(requester, Survey::Later(ids.map_err(|it| it.to_string())).into())
                }
                Done::Measured(measurement) => self.space.measured(measurement, now),
                Done::Paged(paged) => self.surveys.paged(paged, &mut self.workers),
                Done::Staged(staged) => {
                    self.stager.finished(
                        staged,
                        self.engine.as_ref().expect("an engine outlives its jobs"),
                        io,
                    );
                }
                Done::Read(finished) => self.server.finished(finished, &self.uplink, io),
                Done::Batch(gets) => self.server.batch_finished(gets, &self.uplink, io),
                Done::Unfinished(rest) => self.server.unfinished(rest, &mut self.workers, &self.uplink, io),
                Done::Scrubbed(pass) => {
                    let map = self.uplink.map().expect("the engine was opened with one");
                    self.scrub.stepped(pass, map.settings.scrub_rest, now);
                }
            }
        }
        let mut reads_due = Moment::NEVER;
        let has_only_reads = now < self.next_full_turn.min(self.uplink.next_heartbeat()) && !self.is_closing;
        if let Some(replica) = self.replica.as_mut().filter(|_| has_only_reads) {
            reads_due = self.server.poll(replica, &mut self.workers, &self.uplink, io)?;
            if !replica.engine().has_damage() {
                return Ok(reads_due.min(self.next_full_turn));
            }
        }
        self.next_full_turn = self.full_turn(now, &mut reads_due, io)?;
        Ok(reads_due.min(self.next_full_turn))
    }

    /// Sees to everything. Returns when that is next needed, apart from reads.
    fn full_turn(&mut self, now: Moment, reads_due: &mut Moment, io: &mut dyn Io) -> Result<Moment> {
        if self.is_closing {
            if self.replica.as_ref().is_some_and(Replica::is_writing) {
                return Ok(Moment::NEVER);
            }
            (self.replica, self.is_closing, self.may_open) = (None, false, true);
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
        self.surveys.poll(self.frontier(), &mut self.workers, io);
        let Some(engine) = &self.engine else { return Ok(self.reopen) };
        let next = self.space.poll(engine, &mut self.workers, now);
        let settings = &self.uplink.map().expect("the engine was opened with one").settings;
        let space = self.space.update(self.replica.as_ref(), settings);
        let is_full = space.is_some_and(hence_wire::Space::is_full);
        let Some(replica) = &mut self.replica else { return Ok(next.min(self.reopen)) };
        let next = next.min(replica.advance(io));
        *reads_due = self.server.poll(replica, &mut self.workers, &self.uplink, io)?;
        for damage in engine.take_damage() {
            replica.damaged(&damage);
            self.scrub.hurry(now);
            self.damages += 1;
        }
        let next = next.min(self.scrub.poll(engine, &mut self.workers, now));
        let pressure = Pressure {
            share: space.map_or(0.0, hence_wire::Space::share),
            taken: self.space.taken(),
            full_at: space.map_or(u64::MAX, |space| (space.capacity as f64 * hence_wire::Space::FULL) as u64),
            is_crowded: self.compactor.is_behind(engine),
        };
        let next = next.min(replica.poll(self.uplink.pulse(), pressure, &mut self.workers, io));
        let situation = Situation {
            import: self.uplink.map().and_then(|map| map.import.as_ref()),
            memory_bytes: replica.memory() as u64,
            needed: replica.needed(),
            held: replica.held(),
            frontier: replica.history().map(History::frontier),
            is_full,
        };
        let next = next.min(self.stager.poll(situation, engine, &mut self.workers, now));

        let fold = replica.history().and_then(History::oldest_fold).unwrap_or_else(|| engine.version().folds);
        // A change cannot be purged while the history needs the rows from before it.
        let purge_after = settings.purge_after.saturating_sub(settings.history);
        let oldest = replica.history().map_or(Time::MAX, History::oldest_snapshot);
        let limits = Limits::new(fold, purge_after, space, self.uplink.node()).reading_from(oldest);
        self.compactor.poll(engine, limits, &mut self.workers);
        self.remove_set_aside();
        self.remove_kept(purge_after, now);
        Ok(next)
    }

    /// Removes the files that deletions of lost ids have kept. It waits while other ids are lost, as those may be in them too.
    fn remove_kept(&mut self, purge_after: Duration, now: Moment) {
        if now >= self.next_look_at_kept && self.replica.as_ref().is_some_and(Replica::has_all_that_it_holds)
        {
            self.next_look_at_kept = now + LOOK_AT_KEPT_EVERY;
            self.engine.iter().for_each(|engine| engine.remove_kept(self.frontier() - purge_after));
        }
    }

    /// Removes any folder that was set aside, once every range has been whole since this store opened.
    fn remove_set_aside(&mut self) {
        self.first_frontier = self.first_frontier.or(Some(self.frontier()).filter(|&time| time > Time::ZERO));
        let synced = self.uplink.pulse().synced;
        // That may rest on the last process's heartbeat, while this one replays the ledgers from their start.
        let is_synced =
            |(replica, map): (&Replica, &Arc<Map>)| replica.is_synced(synced + map.settings.history);
        if !self.has_removed_set_aside
            && self.first_frontier.is_some_and(|first| synced > first)
            && self.replica.as_ref().zip(self.uplink.map()).is_some_and(is_synced)
        {
            self.has_removed_set_aside = true;
            let engine = self.engine.clone();
            self.workers.run(Lane::Bulk, move || {
                engine.inspect(|engine| engine.remove_set_aside());
                Ok(Done::Nothing)
            });
        }
    }

    fn measure_effort(&mut self, now: Moment) -> Option<Effort> {
        let reading = self.workers.reading_time()?;
        let serving = busy::runnable_time().unwrap_or_default();
        let operations = self.replica.as_ref()?.operations();
        let is_copying = busy::is_copying(self.uplink.map()?, self.uplink.node());
        Some(self.meter.sample(busy::Totals { operations, serving, reading }, is_copying, now))
    }
}

impl Tailed for Store {
    fn uplink(&self) -> &Uplink {
        &self.uplink
    }

    fn tail(&mut self) -> Option<(Time, &Spans, &mut Tail)> {
        self.replica.as_mut().filter(|_| !self.is_closing)?.tail()
    }
}

impl Machine for Store {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if !matches!(message, Message::Read(_)) {
            self.next_full_turn = Moment(0);
        }
        match (message, self.replica.as_mut().filter(|_| !self.is_closing)) {
            (Message::Read(Read::Get { id, query, time_left }), replica) => {
                // Its packets are then most of a get's work. Two more wake-ups cost it a tenth of a millisecond.
                if self.is_in_a_fleet {
                    io.offload(from);
                }
                let get = Get::new(from, id, query, time_left, io.now());
                match replica {
                    Some(_) => self.server.receive(get, &mut self.workers, &self.uplink, io),
                    None => get.refuse(Unable::NotHere, &mut self.workers, io),
                }
            }
            (Message::Read(Read::Cancel(id)), _) => self.server.cancel(from, id, &mut self.workers),
            (Message::Publish(message), Some(replica)) => replica.publish(message, io),
            (Message::Survey(message), _) => self.survey(from, message, io),
            (Message::Archive(message), _) => self.backup_tasks.receive(from, message, io),
            (Message::Stage(message), Some(replica)) => {
                self.stager.receive(from, message, replica.held(), replica.engine(), io)
            }
            (Message::Control(message), replica) => {
                let changed = self.uplink.receive(from, message, io);
                if changed {
                    self.is_in_a_fleet = self.uplink.map().is_some_and(|map| map.shards() > 1);
                }
                match (replica, self.uplink.map().filter(|_| changed)) {
                    (Some(replica), Some(map)) if replica.has_diverged_from(map) => self.is_closing = true,
                    (Some(replica), Some(map)) => replica.adopt(map.clone()),
                    _ => self.may_open |= changed,
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.next_full_turn = Moment(0);
        self.surveys.lost(peer, &mut self.workers);
        self.stager.lost(peer);
        self.backup_tasks.lost(peer, io);
        self.replica.iter_mut().for_each(|replica| replica.lost(peer, io));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.naps.turn(if self.is_in_a_fleet { NAP } else { Duration::ZERO }, io.now());
        let next = self.turn(io).unwrap_or_else(|fault| {
            if let Fault::Full(_) = fault {
                self.space.cannot_open();
                self.may_open = false;
                self.reopen = io.now() + RETRY_WHEN_FULL;
                return self.reopen;
            }
            // A disk that goes on failing stops its node, untouched, so that the node is replaced.
            if let (Fault::Unavailable(_), Some(map)) = (&fault, self.uplink.map())
                && io.now().since(*self.unavailable_since.get_or_insert(io.now())) < map.settings.repair_after
            {
                tracing::warn!("{fault}; it tries again");
                self.reopen = io.now() + REREAD_PAUSE;
                return self.reopen;
            }
            io.halt(fault.to_string());
            Moment::NEVER
        });
        let now = io.now();
        if now >= self.uplink.next_heartbeat() {
            self.effort = self.measure_effort(now);
            self.object(io);
        }
        let effort = self.effort;
        let has_two_whole = self.uplink.pulse().synced_twice > Time::ZERO;
        self.workers.may_copy_slowly = has_two_whole;
        let heartbeat = self.uplink.poll(io, || {
            let mut report =
                self.replica.as_mut().map_or_else(Report::default, |replica| replica.report(now));
            if self.replica.is_none() {
                report.waiting_for.push(match self.forks.first() {
                    Some((ledger, _)) => format!(
                        "ledger {ledger} has forked, and this store has writes that the others lack. {END_A_FORK}"
                    ),
                    None => "a map that has ranges, and is no older than its disk".into(),
                });
                report.detail = Detail::AwaitsMap(self.disk_version);
            }
            self.space.report(&mut report, has_two_whole);
            report.effort = effort;
            report.closed = self.replica.as_ref().and_then(Replica::history).map_or(Time::ZERO, |it| it.frontier());
            report.prepared = self.engine.as_deref().and_then(|engine| self.stager.vote(engine));
            report.gauges.extend(effort.map(|effort| ("busy_ratio".into(), effort.busy)));
            report.gauges.push(("damages".into(), self.damages.into()));
            report.gauges.push(("scrubs".into(), self.scrub.passes as f64));
            report.gauges.push(("waiting_reads_bytes".into(), self.server.waiting_bytes() as f64));
            let in_batches = self.server.batches.keys_read;
            report.gauges.push(("keys_read".into(), (self.server.keys_read + in_batches) as f64));
            report.gauges.push(("keys_read_in_batches".into(), in_batches as f64));
            report.gauges.push(("keys_read_by_workers".into(), self.server.keys_handed_off as f64));
            report
        });
        next.min(heartbeat).min(self.workers.poll(io))
    }

    fn can_sleep_until(&self) -> Moment {
        self.naps.until()
    }
}
