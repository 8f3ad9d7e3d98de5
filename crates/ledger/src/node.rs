//! The machine: it opens the disk, and hands each message to the participant of its ledger.

use std::io;
use std::time::Duration;

use hence_causal::{LedgerId, Time, rules};
use hence_follow::{Identity, Uplink};
use hence_wire::map::{Member, Role};
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::archive::{Archive, Unread};
use hence_wire::message::control::{Control, Detail, Report};
use hence_wire::message::oversee::Oversee;
use hence_wire::message::publish::Publish;
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::audit::Digest;
use crate::backup::Backup;
use crate::clock::Clock;
use crate::context::Context;
use crate::detours::Detours;
use crate::leader::Requester;
use crate::participant::{Participant, WantedCopy};
use crate::registry_probe::RegistryProbe;
use crate::replica::{Files, Name, Replica};
use crate::scrubber::Scrubber;
use crate::slow_members::Speeds;
use crate::{Disk, Tuning};

/// Further requests for a digest go unanswered.
const MAX_DIGESTS: usize = 256;
/// While one waits for a turn, the disk reads for the other.
const SCRUBS_AT_ONCE: usize = 2;
/// Several times what it takes to add up a piece.
const SYNC_TIME_PER_PIECE: Duration = Duration::from_millis(20);
/// `hence found` repeats its order well within this.
const FOUNDING_ORDER_STANDS: Duration = Duration::from_secs(5);

/// The ledger role of one node: its part in every ledger.
pub struct LedgerNode {
    uplink: Uplink,
    tuning: Tuning,
    clock: Clock,
    registry_probe: RegistryProbe,
    speeds: Speeds,
    detours: Detours,
    backup_tasks: hence_follow::BackupTasks,
    digests: Vec<(Peer, LedgerId, Digest)>,
    scrubber: Scrubber,
    /// Rule 946. Until then it may found the cluster's first ledgers. This is never stored, so no old disk can bring it back.
    founds_until: Moment,
    state: State,
}

enum State {
    /// Only the map can say whether the disk is this cluster's.
    AwaitingMap(Box<dyn Disk>),
    Running {
        /// Random, and new each time the node starts.
        run: u64,
        files: Box<Files>,
        /// By ledger. Any that the map lacks, as it has gone back, stand still until it has them again.
        participants: Vec<Participant>,
        /// The files that it found of ledgers which no map has had yet.
        unclaimed: Vec<Name>,
    },
    Halted,
}

impl LedgerNode {
    pub fn new(identity: Identity, disk: impl Disk + 'static, tuning: Tuning) -> LedgerNode {
        LedgerNode {
            uplink: Uplink::new(identity, Role::Ledger),
            tuning,
            clock: Clock::default(),
            registry_probe: RegistryProbe::default(),
            speeds: Speeds::default(),
            detours: Detours::default(),
            backup_tasks: Default::default(),
            digests: Vec::new(),
            scrubber: Scrubber::first_due(Moment::NEVER),
            founds_until: Moment(0),
            state: State::AwaitingMap(Box::new(disk)),
        }
    }

    /// For a cluster that is made inside one program, as in tests. It stands in for [`Oversee::Found`].
    pub fn told_to_found(self, is_told: bool) -> LedgerNode {
        LedgerNode { founds_until: if is_told { Moment::NEVER } else { Moment(0) }, ..self }
    }

    /// This process as an epoch of `ledger` would name it. `None` unless it has opened its disk and is running.
    pub fn member(&self, ledger: LedgerId) -> Option<Member> {
        let State::Running { run, files, .. } = &self.state else { return None };
        Some(Member { node: self.uplink.node(), disk: files.disk_id(ledger), run: *run })
    }

    /// After a failed sync nothing is known of what the disk holds, so the node goes no further.
    fn halt(&mut self, error: io::Error, io: &mut dyn Io) {
        self.state = State::Halted;
        io.halt(format!("the ledgers cannot use their disk: {error}"));
    }

    /// Does nothing, and returns `None`, unless the node is running and there is such a ledger.
    fn with_participant<T>(
        &mut self,
        ledger: LedgerId,
        io: &mut dyn Io,
        act: impl FnOnce(&mut Participant, &mut Context) -> io::Result<T>,
    ) -> Option<T> {
        let LedgerNode {
            uplink,
            tuning,
            clock,
            registry_probe,
            speeds,
            founds_until,
            state: State::Running { run, files, participants, .. },
            ..
        } = self
        else {
            return None;
        };
        let map = uplink.map().filter(|map| usize::from(ledger) < map.ledgers.len())?;
        let participant = participants.get_mut(usize::from(ledger))?;
        if *founds_until > Moment(0) && (io.now() >= *founds_until || map.has_founded_its_ledgers()) {
            *founds_until = Moment(0);
        }
        let result = act(
            participant,
            &mut Context {
                may_found: *founds_until > Moment(0),
                ledger,
                me: Member { node: uplink.node(), disk: files.disk_id(ledger), run: *run },
                io,
                files,
                clock,
                registry_probe,
                speeds,
                uplink,
                map,
                tuning,
            },
        );
        result.map_err(|error| self.halt(error, io)).ok()
    }

    fn each_participant(
        &mut self,
        io: &mut dyn Io,
        mut act: impl FnMut(&mut Participant, &mut Context) -> io::Result<()>,
    ) {
        for ledger in 0..self.uplink.map().map_or(0, |map| map.ledgers.len()) {
            self.with_participant(ledger as LedgerId, io, &mut act);
        }
    }

    fn open(&mut self, io: &mut dyn Io) -> io::Result<()> {
        let (Some(map), State::AwaitingMap(_)) = (self.uplink.map(), &self.state) else { return Ok(()) };
        let State::AwaitingMap(mut disk) = std::mem::replace(&mut self.state, State::Halted) else {
            return Ok(());
        };
        crate::replica::check_ids_are_readable(&mut *disk)?;
        let (files, unclaimed) = Files::open(disk, &map.secret, || io.random())?;
        self.scrubber = Scrubber::first_due(io.now() + map.settings.scrub_rest);
        self.state =
            State::Running { run: io.random(), files: Box::new(files), participants: Vec::new(), unclaimed };
        Ok(())
    }

    /// Loads what the disk has of each ledger that is new in the map.
    fn add_participants(&mut self, io: &mut dyn Io) -> io::Result<()> {
        let LedgerNode { uplink, tuning, clock, registry_probe, speeds, state, .. } = self;
        let (Some(map), State::Running { run, files, participants, unclaimed }) = (uplink.map(), state)
        else {
            return Ok(());
        };
        for ledger in participants.len() as LedgerId..map.ledgers.len() as LedgerId {
            let its_names = Vec::from_iter(unclaimed.extract_if(.., |name| name.ledger == ledger));
            let me = Member { node: uplink.node(), disk: files.disk_id(ledger), run: *run };
            let mut cx = Context {
                ledger,
                me,
                io,
                files,
                clock,
                registry_probe,
                speeds,
                uplink,
                map,
                tuning,
                may_found: false,
            };
            participants.push(Participant::new(Replica::load(&its_names, &mut cx)?));
        }
        if usize::from(self.scrubber.ledger) >= map.ledgers.len() {
            self.scrubber = Scrubber::first_due(io.now());
        }
        Ok(())
    }

    /// Whether a copy of a ledger fits beside those that are being made of others (rule 194).
    fn has_room_for_copy(&mut self, ledger: LedgerId, copy_bytes: u64) -> bool {
        let (State::Running { files, participants, .. }, Some(map)) = (&mut self.state, self.uplink.map())
        else {
            return false;
        };
        let needs = (0..).zip(participants).map(|(own, participant): (LedgerId, _)| match own == ledger {
            true => copy_bytes.saturating_sub(participant.replica.bytes()),
            false => participant.bytes_to_copy(),
        });
        files.has_room_for(needs.fold(0, u64::saturating_add), map.settings.disk_reserve_bytes)
    }

    fn append(&mut self, from: Peer, message: Append, io: &mut dyn Io) {
        match message {
            Append::Submit { id, ledger, attempt } => {
                let requester = Requester::new(from, id, io.now());
                let taken = self.with_participant(ledger, io, |participant, cx| {
                    Ok(participant.leader().map(|it| it.submit(requester, attempt, cx)))
                });
                if taken.flatten().is_none() {
                    requester.tell(Verdict::NotNow, io);
                }
            }
            Append::Detour { id, ledger, attempt } => {
                match self
                    .with_participant(ledger, io, |participant, cx| Ok(participant.pass_on(cx)))
                    .flatten()
                {
                    Some(leader) => {
                        self.detours.pass_on(Requester::new(from, id, io.now()), ledger, attempt, leader, io)
                    }
                    None => self.append(from, Append::Submit { id, ledger, attempt }, io),
                }
            }
            Append::Verdict { id, verdict, commit_time } => {
                if let Some(ledger) = self.detours.pass_back(id, verdict, commit_time, io) {
                    self.with_participant(ledger, io, |participant, _| {
                        participant.backup().into_iter().for_each(Backup::heard_a_verdict);
                        Ok(())
                    });
                }
            }
            Append::Fetch(stamp) => {
                let taken = self.with_participant(stamp.ledger(), io, |participant, cx| {
                    participant.fetches.ask(from, stamp.time(), &mut participant.replica.log, cx)
                });
                if taken.is_none() {
                    io.send(from, Append::Fetched(stamp, None).into());
                }
            }
            Append::Fetched(..) => {}
        }
    }

    fn publish(&mut self, from: Peer, message: Publish, io: &mut dyn Io) {
        io.offload(from);
        match message {
            Publish::Follow { ledger, ledgers, stream, .. }
            | Publish::Replay { ledger, ledgers, stream, .. }
            | Publish::Detour { ledger, ledgers, stream, .. }
                if Some(ledgers)
                    < self.with_participant(ledger, io, |it, _| Ok(it.replica.entered.counts.ledgers()))
                    && rules::holds(743) =>
            {
                io.send(from, Publish::NotLeader { ledger, stream }.into());
            }
            Publish::Follow { ledger, epoch, stream, after, spans, .. } => {
                self.clock.hear(io.now(), after.unwrap_or_default());
                let taken = self.with_participant(ledger, io, |participant, _| {
                    Ok(participant.leader().map(|it| it.publisher.follow(from, stream, after, spans, epoch)))
                });
                if taken.flatten().is_none() {
                    io.send(from, Publish::NotLeader { ledger, stream }.into());
                }
            }
            Publish::Replay { ledger, epoch, stream, after, spans, .. } => {
                let taken = self.with_participant(ledger, io, |participant, _| {
                    Ok(participant.leader().map(|it| it.publisher.replay(from, stream, after, spans, epoch)))
                });
                if taken.flatten().is_none() {
                    io.send(from, Publish::NotLeader { ledger, stream }.into());
                }
            }
            Publish::Detour { ledger, epoch, stream, after, spans, heard, .. } => {
                self.clock.hear(io.now(), after.unwrap_or_default());
                self.with_participant(ledger, io, |participant, cx| {
                    participant.hear_from_follower(epoch, heard.0, cx);
                    Ok(participant
                        .publisher(epoch)
                        .map(|it| it.detour(from, stream, after, spans, epoch, cx.now())))
                });
            }
            Publish::Taken { ledger, stream, through, clock, lag } => {
                self.clock.hear(io.now(), clock);
                self.with_participant(ledger, io, |participant, cx| {
                    Ok(participant.publisher(0).map(|it| it.taken(from, stream, through, lag, cx.now())))
                });
            }
            Publish::Records { .. } | Publish::NotLeader { .. } | Publish::Trimmed { .. } => {}
        }
    }

    fn oversee(&mut self, from: Peer, message: Oversee, io: &mut dyn Io) {
        match message {
            Oversee::Recover { ledger, epoch } => {
                self.with_participant(ledger, io, |participant, cx| participant.force(epoch, cx));
            }
            Oversee::Found => self.founds_until = io.now() + FOUNDING_ORDER_STANDS,
            Oversee::Describe(ledger) => {
                if let Some(description) = self
                    .with_participant(ledger, io, |participant, cx| Ok(Box::new(participant.describe(cx))))
                {
                    io.send(from, Oversee::Described { ledger, description }.into());
                }
            }
            Oversee::Digest { ledger, horizon, through } if self.digests.len() < MAX_DIGESTS => {
                // The auditor has given up on the last.
                self.digests.retain(|&(requester, own, _)| (requester, own) != (from, ledger));
                self.digests.push((from, ledger, Digest::new(horizon, through)));
            }
            Oversee::Digest { .. } | Oversee::Described { .. } | Oversee::Digested { .. } => {}
        }
    }

    /// Reads one piece a turn, so that commits go on between them. Slow syncs make turns few, and leave time for more.
    /// No sum waits for a scrub, as its records may be trimmed meanwhile (rule 232).
    fn advance_digests(&mut self, io: &mut dyn Io) {
        let State::Running { files, .. } = &self.state else { return self.digests.clear() };
        let mut pieces = 0..=files.syncs.quickest().div_duration_f32(SYNC_TIME_PER_PIECE) as usize;
        let mut scrubs = 0..SCRUBS_AT_ONCE;
        let mut digests = std::mem::take(&mut self.digests);
        digests.retain_mut(|(requester, ledger, digest)| {
            while digest.is_summing() && pieces.next().is_some() {
                if !self.advance_digest(*requester, *ledger, digest, io) {
                    return false;
                }
            }
            // One step takes in what a scrub has read, and the next asks for more.
            let steps = if !digest.is_summing() && scrubs.next().is_some() { 2 } else { 0 };
            (0..steps).all(|_| self.advance_digest(*requester, *ledger, digest, io))
        });
        self.digests = digests;
    }

    /// Returns whether there is more to do.
    fn advance_digest(
        &mut self,
        requester: Peer,
        ledger: LedgerId,
        digest: &mut Digest,
        io: &mut dyn Io,
    ) -> bool {
        let step =
            self.with_participant(ledger, io, |participant, cx| digest.advance(&mut participant.replica, cx));
        step.is_some_and(|answer| answer.map(|answer| io.send(requester, answer.into())).is_none())
    }

    fn advance_scrubber(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.scrubber.due {
            let last = match &self.state {
                State::Running { participants, .. } => {
                    participants.iter().map(|it| it.replica.log.last).max()
                }
                _ => None,
            };
            let mut scrubber = std::mem::replace(&mut self.scrubber, Scrubber::first_due(Moment::NEVER));
            if self
                .with_participant(scrubber.ledger, io, |participant, cx| {
                    scrubber.advance(last.unwrap_or_default(), &mut participant.replica, cx)
                })
                .is_some()
            {
                self.scrubber = scrubber;
            }
        }
        self.scrubber.due
    }

    fn report(&mut self, io: &mut dyn Io) -> Report {
        let (mut report, mut ledgers) = (Report::default(), Vec::new());
        if let (State::Running { files, .. }, Some(map)) = (&mut self.state, self.uplink.map()) {
            files.measure_room(map.settings.disk_reserve_bytes);
            report.gauges.push(("disk_short".into(), f64::from(files.room != hence_wire::Room::Ample)));
        }
        report.gauges.push(("slow".into(), f64::from(self.speeds.is_slow(io.now()))));
        self.each_participant(io, |participant, cx| {
            ledgers.extend(participant.report(&mut report, cx));
            Ok(())
        });
        if let State::Running { files, .. } = &self.state {
            report.gauges.push(("scrubs".into(), self.scrubber.passes as f64));
            report.gauges.push(("damaged_files".into(), files.damaged as f64));
            let kept = files.kept();
            report.gauges.push(("kept_files".into(), kept.len() as f64));
            report.warnings.extend(kept.first().map(|first| {
                format!(
                    "its ledger folder has been damaged, and {} files are kept, such as {first}. Check the disk. Once \
                     `hence verify` passes, delete those that end in .damaged",
                    kept.len()
                )
            }));
        }
        Report { detail: Detail::Ledger(ledgers), ..report }
    }
}

impl Machine for LedgerNode {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.speeds.wakeups.work(|| io.now());
        match message {
            Message::Control(Control::RegistryAnswers) => self.registry_probe.answered = true,
            Message::Control(control) => {
                let is_dated = matches!(&control, Control::Pulse(pulse) if pulse.date > Time::ZERO);
                let new_map = self.uplink.receive(from, control, io);
                let now = io.now();
                if is_dated && let Some((date, walls)) = self.uplink.date(now).zip(self.uplink.walls(now)) {
                    self.clock.hear_date(now, date, walls);
                }
                if new_map {
                    self.open(io)
                        .and_then(|()| self.add_participants(io))
                        .unwrap_or_else(|error| self.halt(error, io));
                    self.each_participant(io, Participant::follow_map);
                }
            }
            Message::Replicate(Replicate { ledger, from: node, step }) => {
                let copy = match step {
                    Step::CatchUp { copy_bytes, .. } | Step::Seal { copy_bytes, sure: true, .. } => {
                        Some(WantedCopy {
                            bytes: copy_bytes,
                            lacks_room: !self.has_room_for_copy(ledger, copy_bytes),
                        })
                    }
                    _ => None,
                };
                self.with_participant(ledger, io, |participant, cx| {
                    participant.copy = copy.unwrap_or(participant.copy);
                    participant.receive(from, node, step, cx)
                });
            }
            Message::Append(message) => self.append(from, message, io),
            Message::Publish(message) => self.publish(from, message, io),
            Message::Oversee(message) => self.oversee(from, message, io),
            Message::Archive(Archive::Read { id, ledger, part, stretch, held }) => {
                let answer =
                    self.with_participant(ledger, io, |it, cx| it.read_log((part, stretch, held), cx));
                let answer = answer.unwrap_or(Err(Unread::NotNow));
                io.send(from, Archive::Piece { id, ledger, answer }.into());
            }
            Message::Archive(message) => self.backup_tasks.receive(from, message, io),
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.digests.retain(|(requester, ..)| *requester != peer);
        self.detours.lost(peer, io);
        self.backup_tasks.lost(peer, io);
        self.each_participant(io, |participant, cx| {
            participant.lost(peer, cx);
            Ok(())
        });
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.speeds.wakeups.work(|| io.now());
        let now = io.now();
        self.speeds.stalls.add(self.speeds.wakeups.deaf_for(now), now);
        if let State::Running { files, .. } = &mut self.state {
            files.poll().unwrap_or_else(|error| self.halt(error, io));
        }
        // These come first, so that participants see at once any gap that they leave.
        self.advance_digests(io);
        let mut next = self.advance_scrubber(io);
        self.each_participant(io, |participant, cx| participant.poll(cx).map(|due| next = next.min(due)));
        self.registry_probe.answered = false;
        if let Some(pause) = self.digests.iter().map(|(.., digest)| digest.pause()).min() {
            next = next.min(io.now() + pause);
        }
        if io.now() >= self.uplink.next_heartbeat() {
            let report = self.report(io);
            self.uplink.poll(io, || report);
        }
        next = next.min(self.uplink.next_heartbeat());
        self.speeds.wakeups.sleep(io.now(), next);
        next
    }

    fn can_sleep_until(&self) -> Moment {
        let State::Running { participants, .. } = &self.state else { return Moment(0) };
        participants
            .iter()
            .filter_map(Participant::can_sleep_until)
            .min()
            .map_or(Moment(0), |time| self.clock.when(time))
    }
}
