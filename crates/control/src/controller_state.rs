//! What a controller does once it has a map.
//!
//! All controllers hear everything and could do everything. To keep them from doing it all at once,
//! the first one that is up *leads*: it alone places ranges and executors. Nothing breaks if two
//! think that they lead, so this needs no election.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_follow::Follower;
use hence_registry::Registry;
use hence_wire::map::{MAX_RANGES, Map, Node, NodeId, Role};
use hence_wire::message::admin::{Reply, Status};
use hence_wire::message::archive::{Archive, WriterReport};
use hence_wire::message::control::{Control, Detail, Heartbeat, Pulse, Report};
use hence_wire::message::invoke::Invoke;
use hence_wire::message::publish::{LastSaved, Progress};
use hence_wire::{Io, Moment, Peer, Room};

use crate::backups::Backups;
use crate::code_cache::CodeCache;
use crate::collector::Collector;
use crate::deploys::{GuardChanges, Retirements};
use crate::edit_queue::EditQueue;
use crate::fleet::Fleet;
use crate::growth::Grower;
use crate::imports::{self, Committer};
use crate::leases::Leases;
use crate::liveness::Liveness;
use crate::map_copy::MapCopy;
use crate::map_sender::MapSender;
use crate::news::News;
use crate::placement;
use crate::starts::History;
use crate::timekeeper::Timekeeper;

/// Work that grows with the cluster is done this often, not in every turn.
const CHORES: Duration = Duration::from_millis(100);
/// A turn this late means that the process was frozen.
const PAUSE: Duration = Duration::from_millis(500);

pub struct ControllerState {
    node: NodeId,
    pub map: Arc<Map>,
    /// The controllers that it lists.
    council: Vec<NodeId>,
    map_sender: MapSender,
    /// Whether most controllers have it on their disks, but for its ledgers and ranges.
    pub is_saved: bool,
    /// The first map in which this controller saw the present council.
    council_since: u64,
    pub news: News,
    /// Rule 72. A ledger has forked, so reads may lack acknowledged writes, and any store may have their last copy.
    pub has_forked: bool,
    pub history: History,
    pub liveness: Liveness,
    gateways: crate::slow_gateways::SlowGateways,
    turnstile: crate::turnstile::Turnstile,
    pub pulse: Pulse,
    pub timekeeper: Timekeeper,
    /// Whether it heard too few other controllers at its last chores.
    is_cut_off: bool,
    /// Rule 542. A ledger whose disks end before this has lost writes.
    pub saved: LastSaved,
    /// Rule 913. What its disk held when it started. Emptied once all ledgers have gone on.
    kept: Progress,
    /// Until then the pulse may rest on heartbeats that lay in its sockets during a pause.
    doubts_until: Moment,
    pub follower: Follower,
    /// When the frontier last moved.
    advanced: Moment,
    pub leases: Leases,
    pub code_cache: CodeCache,
    pub collector: Collector,
    pub edit_queue: EditQueue,
    pub committer: Committer,
    pub backups: Backups,
    retirements: Retirements,
    guard_changes: GuardChanges,
    pub fleet: Fleet,
    chores_due: Moment,
    placement_due: bool,
    /// When ranges were last looked at.
    placed: Moment,
    imbalance: placement::Imbalance,
    grower: Grower,
    /// When a node last joined or left, or else when this controller started.
    nodes_changed: Moment,
    /// The highest version that any node has had from an earlier era. It takes no map until that is passed.
    earlier_version: u64,
}

impl ControllerState {
    pub fn new(node: NodeId, map: Arc<Map>, kept: Progress, io: &mut dyn Io) -> ControllerState {
        let mut retirements = Retirements::default();
        retirements.adopt(&map, io.now());
        let liveness = Liveness::new(&map, io.now());
        ControllerState {
            node,
            council: map.with_role(Role::Controller).map(|(node, _)| node).collect(),
            map_sender: MapSender::new(map.clone()),
            is_saved: false,
            council_since: map.version,
            news: News::of(&map),
            has_forked: false,
            history: History::default(),
            gateways: Default::default(),
            turnstile: Default::default(),
            pulse: Pulse::default(),
            timekeeper: Timekeeper::default(),
            is_cut_off: false,
            saved: LastSaved::default(),
            kept,
            doubts_until: io.now(),
            follower: Follower::new(None, Vec::new()),
            advanced: io.now(),
            leases: Leases::new(&map, io),
            code_cache: CodeCache::default(),
            collector: Collector::default(),
            edit_queue: EditQueue::default(),
            committer: Committer::default(),
            backups: Backups::default(),
            retirements,
            guard_changes: GuardChanges::default(),
            fleet: Fleet::new(node, &liveness, io.now()),
            liveness,
            chores_due: io.now(),
            placement_due: false,
            placed: io.now(),
            imbalance: Default::default(),
            grower: Grower::default(),
            nodes_changed: io.now(),
            earlier_version: 0,
            map,
        }
    }

    pub fn adopt(&mut self, map: Arc<Map>, io: &mut dyn Io) {
        // In the versions between, the council may have changed and changed back.
        let has_skipped = map.version > self.map.version + 1;
        if self.leases.follow_council(&map, io) || has_skipped {
            self.leases.doubt_that_most_know_the_council();
            self.council_since = map.version;
        }
        if !map.nodes.keys().eq(self.map.nodes.keys()) {
            self.nodes_changed = io.now();
        }
        self.news = self.news.after(&self.map, &map);
        if self.news.of_serving == map.version {
            self.leases.require(&map);
        }
        self.map_sender.follow(&map);
        self.liveness.adopt(&map, io.now());
        self.fleet.reconsider();
        self.retirements.adopt(&map, io.now());
        self.council = map.with_role(Role::Controller).map(|(node, _)| node).collect();
        hence_wire::level::reach(map.level);
        self.map = map;
    }

    /// Sends a map of this controller's that has just been chosen. A newcomer is no hurry: when hundreds
    /// join together, the others hear of many at a time, with their next heartbeat.
    pub fn announce(&mut self, map: &Arc<Map>, io: &mut dyn Io) {
        let newcomer = map.nodes.len() > self.map.nodes.len() && map.council() == self.map.council();
        let for_gateways = self.news.after(&self.map, map).of_serving == map.version;
        // A cache must be rid of a lost history before any request of the new one reaches it.
        let has_other_starts = map.starts != self.map.starts;
        self.map_sender.follow(map);
        for node_role in self.liveness.node_roles() {
            let hurried = match node_role.heartbeat.role {
                Role::Controller => false,
                _ if has_other_starts => true,
                role if role.is_numerous() => for_gateways && role == Role::Gateway,
                _ => !newcomer,
            };
            if hurried {
                self.map_sender.send(node_role, io);
            }
        }
    }

    /// A version from an earlier era may be that of a map which the controllers have forgotten, so it counts as none.
    fn discount_earlier_era(&mut self, heartbeat: &mut Heartbeat) {
        if heartbeat.era < self.map.ballot.era && hence_causal::rules::holds(514) {
            self.earlier_version = self.earlier_version.max(std::mem::take(&mut heartbeat.map_version));
        }
    }

    /// Takes a heartbeat from the gateway of its node, which is sent any map that it asks for.
    pub fn carried_heartbeat(&mut self, from: Peer, mut heartbeat: Heartbeat, io: &mut dyn Io) {
        self.discount_earlier_era(&mut heartbeat);
        if self.map.has_replaced(heartbeat.node, heartbeat.tenure) {
            return;
        }
        if let Detail::AwaitsMap(version) = heartbeat.report.detail
            && let Some(gateway) = self.liveness.node_role(heartbeat.node, Role::Gateway)
            && gateway.heartbeat.guide == self.map.address(self.node, Role::Controller)
            && (gateway.sent_version.max(gateway.heartbeat.map_version) + 1..=self.map.version)
                .contains(&version)
        {
            self.map_sender.send(gateway, io);
        }
        self.liveness.record(from, heartbeat, io.now());
    }

    pub fn heartbeat(&mut self, from: Peer, mut heartbeat: Heartbeat, io: &mut dyn Io) {
        let (now, own_address) = (io.now(), self.map.address(self.node, Role::Controller));
        self.discount_earlier_era(&mut heartbeat);
        let Heartbeat { node, tenure, role, map_version, sent, guide, .. } = heartbeat;
        if self.map.has_replaced(node, tenure) {
            // Its word is not the node's, and the map will stop it.
            return io.send(from, Control::Map(self.map.clone()).into());
        }
        self.has_forked |= heartbeat.report.has_forked() && hence_causal::rules::holds(72);
        if role == Role::Store || heartbeat.era == self.map.ballot.era {
            self.saved.join(&heartbeat.report.saved);
        }
        let needs_latest =
            matches!(heartbeat.report.detail, Detail::AwaitsMap(version) if version <= self.map.version);
        if role == Role::Gateway {
            let fleet = || self.map.gateways(self.liveness.guests.census());
            self.gateways.hear(node, heartbeat.report.lateness, fleet, now);
        }
        let (node_role, before) = self.liveness.record(from, heartbeat, now);
        // Its guide sends it the map. The others do only if that has not worked.
        let needed = if role.is_numerous() && !needs_latest { self.news.of_nodes } else { self.map.version };
        let (behind, turn) = (node_role.behind, self.map_sender.guides_turn(node_role));
        node_role.behind = (needed > map_version).then(|| behind.unwrap_or(now));
        let is_stuck = behind.map_or(guide.is_none() && turn.is_zero(), |since| now >= since + turn);
        if (guide == own_address || is_stuck) && needed > map_version.max(node_role.sent_version) {
            self.map_sender.send(node_role, io);
        }
        let mut pulse = Pulse { asked: sent, sent: now, ..self.pulse.clone() };
        if role == Role::Ledger {
            pulse.saved = self.saved.clone();
            (pulse.kept_ends, pulse.kept_closed.0) = (self.kept.saved.clone(), self.kept.closed.clone());
        }
        pulse.guests = Some(self.liveness.guests.sample(node, role, &self.map));
        pulse.lacks_rosters =
            role == Role::Gateway && !self.map.apps.is_empty() && self.fleet.rosters().next().is_none();
        pulse.is_slow = role == Role::Gateway && self.gateways.is_out(node, now);
        pulse.is_invited = self.turnstile.invites(node);
        (pulse.date, pulse.date_bounds) = (self.date(now), self.timekeeper.walls(now));
        // A store drops its stray rows on this word, so the ledgers beside it must first have looked for a fork.
        let is_unchecked = self.map.address(node, Role::Ledger).is_some()
            && self.liveness.map_version(node, Role::Ledger) == 0;
        if is_unchecked || self.has_forked {
            pulse.synced = Time::ZERO;
        }
        // Rule 330: stores that were whole before a pause may have lost their disks during it.
        if self.has_been_paused(now) || now < self.doubts_until {
            (pulse.synced, pulse.synced_twice) = (Time::ZERO, Time::ZERO);
        }
        io.send(from, Control::Pulse(pulse).into());
        if role != Role::Gateway || guide != own_address {
            return;
        }
        if before.is_none_or(|before| before.guide != guide) {
            self.fleet.rosters().for_each(|roster| io.send(from, Invoke::Roster(roster.clone()).into()));
        } else {
            let versions = self.fleet.rosters().map(|roster| (roster.app.clone(), roster.version));
            io.send(from, Invoke::RosterVersions(versions.collect()).into());
        }
    }

    /// Takes a heartbeat that it may not answer, as its map is not known to be chosen.
    pub fn overhear(&mut self, from: Peer, heartbeat: Heartbeat, now: Moment) {
        if heartbeat.role == Role::Store {
            self.saved.join(&heartbeat.report.saved);
        }
        self.liveness.record(from, Heartbeat { map_version: 0, ..heartbeat }, now);
    }

    /// How many controllers that are up come before this one.
    pub fn rank(&self, now: Moment) -> usize {
        self.controllers_up(now).filter(|&node| node < self.node).count()
    }

    /// One that is cut off from the others would see most nodes as dead, and must not act on that.
    fn leads(&self, now: Moment) -> bool {
        self.rank(now) == 0 && self.controllers_up(now).count() >= self.majority()
    }

    fn controllers_up(&self, now: Moment) -> impl Iterator<Item = NodeId> {
        let council = self.council.iter().copied();
        council.filter(move |&node| node == self.node || self.liveness.is_up(node, Role::Controller, now))
    }

    fn majority(&self) -> usize {
        self.council.len() / 2 + 1
    }

    pub fn poll(
        &mut self,
        copy: Option<&mut MapCopy>,
        registry: &mut dyn Registry,
        io: &mut dyn Io,
    ) -> Moment {
        let now = io.now();
        if self.has_been_paused(now) {
            // What it knew is old, and its plans may have been overtaken.
            self.liveness.listen_afresh(&self.map, now);
            self.fleet = Fleet::new(self.node, &self.liveness, now);
            self.doubts_until = now + PAUSE + placement::FRESH;
        }
        if let Some(advance) = self.follower.advance() {
            (self.advanced, self.kept) = (now, Progress::default());
            self.leases.advance(advance.frontier, now);
        }
        if self.follower.trimmed() {
            // Only the frontier is wanted, so there is nothing to miss by starting again from now.
            self.follower = Follower::new(None, Vec::new());
        }
        if now >= self.chores_due {
            self.chores_due = now + CHORES;
            self.chores(io);
            self.code_cache.tidy(&self.map, copy, registry, io);
        }
        if self.collector.is_due(|| self.leads(now), now) {
            self.collector.start(registry, now);
        }
        if now >= self.fleet.due() {
            self.keep_fleet(io);
        }
        let (following, probing) = (self.follower.poll(&self.map, io), self.leases.poll(&self.map, io));
        let hurrying = self.leases.hurry_barriers(&self.map, io);
        following.min(probing).min(hurrying).min(self.fleet.due()).min(self.chores_due)
    }

    /// Passes a turn in which its map is not known to be chosen, so that it only listens, and makes room for one that will be.
    pub fn idle(&mut self, registry: &mut dyn Registry, now: Moment) {
        if self.collector.is_due(|| false, now) {
            self.collector.start(registry, now);
        }
        self.chores_due = now;
    }

    /// Zero if it is not known. A controller that is cut off may have missed an operator's word.
    fn date(&self, now: Moment) -> Time {
        self.timekeeper.given_date(now).filter(|_| !self.is_cut_off).unwrap_or_default()
    }

    /// Rule 913. A ledger may propose its `next` epoch before any pulse has told it what this controller kept.
    pub fn is_from_old_disks(&self, ledger: hence_causal::LedgerId, next: &hence_wire::map::Epoch) -> bool {
        let ended = next.number.saturating_sub(1);
        next.ends.first().is_some_and(|end| self.kept.is_past(ledger, ended, end.last, next.start))
            && next.forced.iter().all(|&(epoch, _)| epoch != ended)
            && hence_causal::rules::holds(913)
    }

    fn has_been_paused(&self, now: Moment) -> bool {
        now > self.chores_due + PAUSE
    }

    fn chores(&mut self, io: &mut dyn Io) {
        let (now, map) = (io.now(), &self.map);
        self.liveness.review_guests(map, now);
        self.leases.set_pace(self.liveness.serving_period());
        self.pulse.down = self.liveness.down(map, now);
        let is_cut_off = self.controllers_up(now).count() < self.majority();
        self.is_cut_off = is_cut_off;
        // A restore founds its ledgers on the first three machines, and its ranges once all have joined.
        let is_new = map.ledgers.iter().all(|epoch| epoch.members.is_empty())
            || (map.restoring.is_some() && map.ranges.is_empty());
        if is_new || self.timekeeper.is_due(now) {
            // One that is cut off may hear only the few machines whose clocks are wrong.
            let clocks = if is_cut_off { Default::default() } else { self.liveness.clocks(map, now) };
            self.timekeeper.read(clocks, is_new, self.pulse.closed, io);
        }
        self.pulse.guards_passed = self
            .guard_changes
            .passed(map, &self.liveness, self.leases.frontier(), now)
            .filter(|_| !self.has_forked);
        self.history.forget_silent_witnesses(now);
        self.has_forked = (self.liveness.hears_of_a_fork(now) || self.history.has_witnesses())
            && hence_causal::rules::holds(72);
        if self.turnstile.is_due(now) {
            let reports = |role| self.liveness.present(role, now).map(|it| &it.heartbeat);
            let busy = Vec::from_iter(reports(Role::Store).filter_map(|it| Some(it.report.effort?.busy)));
            let gateways = reports(Role::Gateway).map(|it| (it.node, it.report.intake));
            self.turnstile.review(gateways, busy.iter().sum::<f64>() / busy.len().max(1) as f64, now);
        }
        let stores = self.liveness.stores(map, now);
        self.pulse.trim = placement::trim(map, &stores);
        let mut lacking = placement::lacking(map, &stores);
        lacking.extend(self.pulse.down.iter().filter(|node| stores.contains_key(node)));
        self.pulse.lacking = lacking.into_iter().collect();
        self.pulse.backed_up = self.backups.head(map);
        self.pulse.synced = placement::synced(map, &stores);
        self.pulse.synced_twice = placement::synced_twice(map, &stores);
        self.pulse.closed = self.pulse.closed.max(self.liveness.highest_closed()).max(self.leases.frontier());
        self.pulse.history = map.starts.latest_from_disks();
        self.pulse.headroom = placement::headroom(map, &stores);
        let ledgers = self.liveness.present(Role::Ledger, now);
        self.pulse.claims = Report::greatest_claims(ledgers.map(|it| &it.heartbeat.report));
        let room = placement::room(map, &stores);
        match room {
            _ if room == self.pulse.room => {}
            Room::Ample => tracing::info!("the stores have room again"),
            _ => tracing::warn!(?room, "the stores are full, so writes will be refused"),
        }
        self.pulse.room = room;
        self.placement_due = now >= self.placed + placement::period(map) && !self.has_forked;
        if is_cut_off {
            self.fleet.cut_off(now);
        }
        if self.leads(now) && self.is_saved {
            self.committer.submit(map, &self.liveness, &self.fleet, self.leases.frontier(), io);
        }
        self.hear_council(now);
    }

    /// Notes what the other controllers' heartbeats show that they know.
    fn hear_council(&mut self, now: Moment) {
        let map = &self.map;
        let is_member = |node| map.address(node, Role::Controller).is_some();
        let council = self.liveness.present(Role::Controller, now).map(|node_role| &node_role.heartbeat);
        let others = Vec::from_iter(council.filter(|other| other.node != self.node && is_member(other.node)));
        let informed = others.iter().filter(|other| other.map_version >= self.council_since);
        if informed.count() + usize::from(is_member(self.node)) >= self.majority() {
            self.leases.most_know_the_council(now);
        }
    }

    /// The map after the first of the operators' edits that can be made now.
    pub fn draft_edit(&mut self, registry: &mut dyn Registry, io: &mut dyn Io) -> Option<Map> {
        let (now, own) = (io.now(), self.node);
        let is_up =
            |node, role| (node, role) == (own, Role::Controller) || self.liveness.is_up(node, role, now);
        let ledgers_have =
            |version: u64| self.liveness.ledgers_have(&self.map, version.min(self.news.of_keeps), now);
        let mut draft = self.edit_queue.draft(
            &self.map,
            self.leases.council_may_change(now),
            &is_up,
            ledgers_have,
            registry,
            io,
        )?;
        for (name, app) in &mut draft.apps {
            let before = self.map.apps.get(name);
            if before.is_none_or(|before| before.code != app.code) {
                hence_jobs::timer::note_deploy(
                    before,
                    app,
                    self.timekeeper.given_date(now).map_or(Time::ZERO, |date| date.max(self.pulse.closed)),
                );
            }
        }
        Some(draft)
    }

    /// The map without the serving nodes whose names or addresses guests now have. If the cluster `serves_by_guests`, those
    /// that have not come back since a restart go too, as they can come back only as guests.
    pub fn unlist_serving_nodes(&self, serves_by_guests: bool, now: Moment) -> Option<Map> {
        let has_gone = |id: &NodeId, node: &Node| {
            node.only_serves()
                && (self.liveness.guests.supersede(node)
                    || serves_by_guests && self.liveness.has_never_heard(*id, node, now))
        };
        let is_due = self.placement_due && self.leads(now);
        (is_due && self.map.nodes.iter().any(|(id, node)| has_gone(id, node))).then(|| {
            let mut draft = Map::clone(&self.map);
            draft.nodes.retain(|id, node| !has_gone(id, node));
            draft
        })
    }

    /// The map without the retired mutations that can no longer be retried, if there are any.
    pub fn expire_retired(&self, now: Moment) -> Option<Map> {
        self.retirements.expire(&self.map, now)
    }

    /// The map with its import a phase further, if this controller leads and that phase has been reached.
    pub fn advance_import(&mut self, now: Moment) -> Option<Map> {
        let is_due = self.placement_due && self.leads(now) && self.is_saved;
        let draft = is_due.then(|| self.committer.draft(&self.map, &self.liveness, now))?;
        draft.filter(|_| !self.backups.holds_import(&self.map, now))
    }

    /// The map in which new code may take its guards, if this controller leads and that is safe.
    pub fn pass_guards(&mut self, now: Moment) -> Option<Map> {
        let is_due = !self.has_forked && self.leads(now) && self.is_saved;
        is_due.then(|| self.guard_changes.draft(&self.map, &self.liveness, self.leases.frontier(), now))?
    }

    /// The map with more ledgers, or their growth a step further, if this controller leads and that is due.
    pub fn grow_ledgers(&mut self, now: Moment) -> Option<Map> {
        (self.placement_due && self.leads(now)).then(|| self.grower.draft(&self.map, &self.liveness, now))?
    }

    /// The map with ranges better placed, if this controller leads and they can be.
    pub fn place_ranges(&mut self, now: Moment) -> Option<Map> {
        if !self.leads(now) {
            self.imbalance.note(&[], now);
        }
        if !std::mem::take(&mut self.placement_due) || !self.leads(now) || imports::pins_ranges(&self.map) {
            return None;
        }
        self.placed = now;
        let mut draft = Map::clone(&self.map);
        let stores = self.liveness.stores(&self.map, now);
        // A store that has yet to join is waited for as long as one that is down, before a spare takes its place.
        let all_have_joined = now.since(self.nodes_changed) > self.map.settings.repair_after;
        let is_better = placement::improve(&mut draft, &stores, &mut self.imbalance, now)
            || (all_have_joined && placement::found_with_spares(&mut draft, &stores));
        is_better.then_some(draft)
    }

    /// The map as it is, under a version that every node will take. Some may have had later ones, if the controllers
    /// have all restarted and gone on without the newest map.
    pub fn raise_version(&self, now: Moment) -> Option<Map> {
        let stores = self.leads(now).then(|| self.liveness.present(Role::Store, now))?;
        let awaited = stores.filter_map(|store| match store.heartbeat.report.detail {
            Detail::AwaitsMap(version) => version.checked_sub(1),
            _ => None,
        });
        let version = awaited.fold(self.earlier_version, u64::max);
        (version >= self.map.version).then(|| Map { version, ..Map::clone(&self.map) })
    }

    fn keep_fleet(&mut self, io: &mut dyn Io) {
        let (now, own_address) = (io.now(), self.map.address(self.node, Role::Controller));
        let slow = self.liveness.slow_caches(&self.map, now);
        for message in self.fleet.poll(&self.map, &self.liveness, self.leads(now), &slow, io) {
            for gateway in self.liveness.node_roles() {
                let Heartbeat { role, guide, .. } = gateway.heartbeat;
                if let (Role::Gateway, true, Some(peer)) = (role, guide == own_address, gateway.peer) {
                    io.send(peer, message.clone().into());
                }
            }
        }
    }

    /// The answer to [`Command::Map`](hence_wire::message::admin::Command::Map).
    pub fn map_if_newer(&mut self, version: u64, now: Moment) -> Reply {
        Reply::Map {
            newer: Some(self.map.clone()).filter(|map| map.version > version),
            frontier: self.leases.frontier(),
            cleared: self.leases.cleared(now),
            council: self.map.council(),
            term: self.leases.term().unwrap_or_default(),
            taken: now,
        }
    }

    /// Answers a writer of the backup, which takes the word of most controllers that it has the latest apps.
    pub fn hear_writer(&mut self, from: Peer, report: WriterReport, io: &mut dyn Io) {
        let news =
            self.backups.hear(report, &self.map, self.leases.frontier(), self.date(io.now()), io.now());
        if self.leases.term().is_some() && !self.has_forked {
            io.send(from, Archive::News(news).into());
        }
    }

    pub fn status(&self, lists_guests: bool, now: Moment) -> Status {
        let guests = &self.liveness.guests;
        let map = if lists_guests { Arc::new(self.map.with_guests(guests.iter())) } else { self.map.clone() };
        Status {
            date: self.timekeeper.given_date(now),
            roles: self.liveness.status(&map, now),
            map,
            executors: self.fleet.executors(lists_guests, now),
            guests_roles: guests.census().roles,
            backup: Box::new(self.backups.status(&self.map)),
            frontier: self.leases.frontier(),
            frontier_age: now.since(self.advanced),
            taken: now,
            is_provisional: self.has_been_paused(now)
                || self.liveness.is_provisional(&self.map, self.advanced, now),
        }
    }

    pub fn report(&self, now: Moment) -> Report {
        let mut report = Report { closed: self.pulse.closed, ..Report::default() };
        report.waiting_for.extend(self.history.waiting_for(&self.map));
        if self.leases.term().is_some() && !self.leases.is_granting() {
            let ledger = self.follower.slowest().unwrap_or_default();
            report.waiting_for.push(format!("ledger {ledger} to move, before it can grant leases"));
        }
        if self.controllers_up(now).count() < self.majority() {
            report.waiting_for.push(
                "most controllers to be up: `hence node start` those that are not. In the place of one that has gone \
                 for good, `hence join` a node with its --name, --zone and --roles, an empty folder and --take-over"
                    .into(),
            );
        }
        let stores = self.liveness.stores(&self.map, now);
        if self.leads(now) {
            report.waiting_for.extend(self.collector.waiting_for());
            report.waiting_for.extend(self.fleet.shortfalls(&self.map, &self.liveness, now));
            report.waiting_for.extend(placement::waiting_for(&self.map, &stores));
            report.warnings.extend(placement::disk_warning(&self.map, &stores, self.pulse.room));
            report.warnings.extend(self.map.lacks_machines().then(|| {
                "storage is on fewer than three machines, so each address stands for one, and copies share them: add machines"
                    .into()
            }));
            report.warnings.extend((self.map.ranges.len() >= MAX_RANGES).then(|| {
                format!("the map has room for no more than {MAX_RANGES} ranges, so they now grow without splitting")
            }));
        }
        let frontier = self.leases.frontier();
        let lag = self.follower.highest_closed().since(frontier).max(now.since(self.advanced));
        report.gauges = vec![
            ("leads".into(), f64::from(self.leads(now))),
            ("storage_full".into(), f64::from(self.pulse.room != Room::Ample)),
            (
                "fullest_disk_ratio".into(),
                placement::fullest(&self.map, &stores).map_or(0.0, |(_, share)| share),
            ),
            ("lease_holders".into(), self.leases.holders() as f64),
            ("serving_machines_away".into(), self.liveness.guests.vacancies.count() as f64),
            ("frontier_lag_seconds".into(), lag.as_secs_f64()),
            ("slowest_ledger".into(), f64::from(self.follower.slowest().unwrap_or_default())),
        ];
        self.timekeeper.report(self.pulse.closed, self.leads(now), now, &mut report);
        let wanted = [
            ("serving_machines_wanted", self.fleet.wanted_machines()),
            ("storage_machines_wanted", placement::wanted_stores(&self.map, &stores)),
        ];
        report
            .gauges
            .extend(wanted.into_iter().filter_map(|(name, count)| Some((name.into(), count? as f64))));
        report
    }
}
