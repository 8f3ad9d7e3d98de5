//! One run: found a cluster, then in each round do harm under load, heal, and demand recovery.

mod admissions;
mod backups;
mod commands;
mod deletions;
mod deploys;
mod full_disks;
mod imports;
mod indexes;
mod jobs;
mod lost_ledgers;
mod own_apps;
mod repairs;
mod restores;
mod scans;
mod unsure_ledgers;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Signer, Time};
use hence_simnet::Random;
use hence_wire::Machine;
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::Status;

use crate::cluster::{Cluster, Notice, SECRET};
use crate::history::Described;
use crate::nemesis::{Nemesis, begin_trial, stop_all_but_some};
use crate::plan::Plan;
use crate::workload::Workload;
use crate::workload::watchers::{self, Watchers};
use crate::{Failure, Focus, Summary, check};
use imports::Importing;
use restores::Restorer;

/// From healing until every request is answered and every replica has every write.
const TO_CONVERGE: Duration = Duration::from_secs(10);
/// From healing until every lost copy has been made again.
const TO_REPAIR: Duration = Duration::from_secs(30);
/// Clients go on for this long after healing, so that recovery is under load.
const AFTERMATH: Duration = Duration::from_millis(500);
/// By then a ledger that needs an operator has said so.
const OPERATOR_ARRIVES: Duration = Duration::from_secs(3);
/// From a trial's fault until all is answered and visible. Clients may wait on a frozen gateway first.
const TO_SERVE_THROUGH: Duration = Duration::from_secs(10);
/// How long to wait for a move. There may be nowhere to move to.
const TO_PROPOSE: Duration = Duration::from_secs(3);
/// By then every node has sent a heartbeat.
const TO_REPORT: Duration = Duration::from_millis(300);
const INSPECT_CACHES_EVERY: Duration = Duration::from_millis(30);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Simulation {
    plan: Plan,
    random: Random,
    cluster: Cluster,
    workload: Workload,
    watchers: Option<Watchers>,
    nemesis: Option<Nemesis>,
    importing: Option<Importing>,
    restorer: Option<Restorer>,
    on_trial: bool,
    /// The nodes whose disks the last round may have rolled back, and when the operator next looks for a last disk.
    unsound: Vec<usize>,
    next_visit: Duration,
    /// The nodes that a trial has left out of a restart of all the others.
    left_out: Vec<usize>,
    next_inspection: Duration,
    faults: usize,
    proposals: usize,
}

impl Simulation {
    pub fn new(focus: Focus, seed: u64, trace: bool) -> Simulation {
        let mut random = Random::new(seed);
        let mut plan = Plan::draw(&mut random, trace);
        plan.grows = focus == Focus::Growth;
        plan.reroutes = seed % 7 == 3;
        plan.orders_feeds = focus == Focus::OrderedFeeds;
        let focus = if plan.orders_feeds { [Focus::Clears, Focus::Dates][seed as usize % 2] } else { focus };
        let focus = if plan.grows { focus.faults_of(seed) } else { focus };
        plan.sends = focus == Focus::Sends;
        plan.jobs = focus == Focus::Jobs || plan.sends;
        plan.grows |= plan.sends && seed % 11 == 6;
        plan.watches = focus == Focus::Watches || focus == Focus::Clears && seed % 11 < 2;
        plan.watches |= focus == Focus::Dates && [0, 1, 6].contains(&(seed % 11));
        plan.habits.mix.dates_one_in = (focus == Focus::Dates).then(|| random.pick(&[2, 5, 20]));
        plan.habits.mix.clears_one_in =
            matches!(focus, Focus::Clears | Focus::Dates).then(|| random.pick(&[4, 12, 50]));
        let focus = focus.faults_of(seed);
        match focus {
            Focus::All if seed % 4 == 1 => plan.add_backup(&mut random),
            Focus::All
            | Focus::Jobs
            | Focus::Watches
            | Focus::Clears
            | Focus::Dates
            | Focus::OrderedFeeds
            | Focus::Growth
            | Focus::Indexes
            | Focus::Sends => {}
            // Its keys are sent again until the end.
            Focus::Deploys => plan.settings.receipt_life = Duration::from_secs(3600),
            Focus::Backups => plan.focus_on_backups(&mut random),
            Focus::Restores | Focus::Repairs | Focus::LostLedgers => {
                plan.focus_on_using_backups(focus, &mut random)
            }
            Focus::LedgerReads => plan.focus = focus,
            Focus::Images => plan.focus_on_images(&mut random),
            Focus::Callees => plan.focus_on_callees(&mut random),
            Focus::Guards => plan.focus_on_guards(&mut random),
            Focus::Barriers => plan.focus_on_barriers(&mut random),
            Focus::Brokers => plan.focus_on_brokers(&mut random),
            Focus::Caches => plan.focus_on_caches(&mut random),
            Focus::Deletions => plan.focus_on_deletions(&mut random),
        }
        if plan.orders_feeds {
            plan.habits.mix.families.extend([crate::workload::program::Family::Feed; 3]);
        }
        let cluster = Cluster::found(&plan, &mut random);
        cluster.history.borrow_mut().orders_feeds = plan.orders_feeds;
        cluster.history.borrow_mut().jobs = plan.jobs.then(|| crate::history::jobs::Jobs::new(plan.sends));
        cluster.world.note(format_args!("{plan:?}"));
        let workload = Workload::new(plan.habits.clone(), Signer::new(&SECRET), random.fork());
        let watchers =
            plan.watches.then(|| Watchers::new(plan.habits.mix.clone(), Signer::new(&SECRET), random.fork()));
        Simulation {
            plan,
            random,
            cluster,
            workload,
            watchers,
            nemesis: None,
            importing: None,
            restorer: None,
            on_trial: false,
            unsound: Vec::new(),
            next_visit: Duration::ZERO,
            left_out: Vec::new(),
            next_inspection: Duration::ZERO,
            faults: 0,
            proposals: 0,
        }
    }

    pub fn run(mut self) -> Result<Summary, Failure> {
        let first_images = self.cluster.images();
        self.cluster.install_app(&mut self.random);
        self.await_until(TO_CONVERGE, Self::is_settled)?;
        if matches!(self.plan.focus, Focus::Images | Focus::Brokers) {
            self.cluster.add_revocable_keys();
        }
        // Otherwise it is started later, when the ledgers hold receipts already.
        if self.plan.backup.is_some() && !self.random.one_in(3) {
            self.check_backup()?;
        }
        for length in self.plan.rounds.clone() {
            self.cluster.restore_all();
            self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
            self.round(length)?;
            self.check_backup()?;
        }
        if self.plan.trial {
            self.trial(|this| begin_trial(&mut this.random, &mut this.cluster))?;
            self.trial(Self::stop_registry_in_a_move)?;
            self.trial(Self::stop_registry_in_a_failover)?;
        }
        if self.plan.trial && self.plan.sends {
            self.outwait_claims()?;
        }
        if self.plan.trial && self.plan.jobs {
            self.trial(Self::cut_off_a_dispatcher)?;
        }
        if self.plan.watches && self.plan.separate_relays > 0 && self.plan.slow_motion == 1 {
            self.trial(Self::cut_off_a_cache)?;
        }
        if self.plan.unattended && self.plan.slow_motion == 1 {
            self.trial(Self::restart_all_but_some)?;
        }
        if self.plan.disk_bytes.is_some() && self.plan.slow_motion == 1 {
            self.fill_every_disk()?;
        }
        match self.plan.focus {
            Focus::Images => self.try_admission()?,
            Focus::Restores => self.destroy_and_restore()?,
            Focus::Repairs => self.lose_rows_and_repair()?,
            Focus::LostLedgers => {
                self.leave_an_old_last_disk()?;
                self.take_storage_back()?;
                self.return_to_before_the_founding(first_images)?;
                self.lose_a_ledger()?
            }
            _ => self.try_backup()?,
        }
        check::all(&self.cluster.history.borrow())?;
        if self.plan.focus == Focus::Deletions {
            self.lose_rows_and_delete_them()?;
        }
        let history = self.cluster.history.borrow();
        Ok(Summary {
            simulated: self.now(),
            answers: history.answers.len(),
            records: history.records.len(),
            faults: self.faults,
            epochs: self.cluster.map().ledgers.iter().map(|epoch| epoch.number).sum(),
            hash: self.cluster.world.hash(),
        })
    }

    fn round(&mut self, length: Duration) -> Result<(), Failure> {
        self.workload.start(self.now());
        if let Some(bytes) = self.plan.disk_bytes {
            self.cluster
                .disks()
                .for_each(|disks| disks.volume.resize(self.random.within(bytes / 2..2 * bytes)));
        }
        if self.plan.imports {
            self.importing = Some(Importing::plan(self.random.fork(), &self.plan, length, &self.cluster));
        }
        self.watch_round();
        let nemesis = Nemesis::new(self.random.fork(), &self.plan, &self.cluster);
        self.nemesis =
            Some(if self.plan.grows { nemesis.with_growth(&self.cluster, length) } else { nemesis });
        self.pass(length);
        let nemesis = self.nemesis.take().expect("it has just been at work");
        self.faults += nemesis.strikes;
        self.unsound = [&nemesis.unsound[..], &nemesis.taken_back].concat();
        self.cluster.end_registry_fork(nemesis.strikes.is_multiple_of(2));
        self.cluster.heal();
        let mut healed = self.now();
        self.pass(AFTERMATH);
        self.workload.stop();
        if self.cluster.release_stranded_controllers(&[]) {
            healed = self.now();
        }
        if nemesis.may_need_operator() {
            self.wait(OPERATOR_ARRIVES);
            if !self.plan.unattended {
                self.cluster.recover_ledgers();
                healed = self.now();
            } else if self.cluster.rightly_waits(&[], &nemesis.unsound) {
                self.cluster.world.note(format_args!("a ledger rightly waits, and its member comes back"));
                self.cluster.bring_back();
                healed = self.now();
            }
        }

        self.await_until(healed + TO_CONVERGE, Self::is_answered)?;
        self.await_until(healed + TO_CONVERGE, |this| this.audit().map(drop))?;
        self.await_until(healed + TO_REPAIR, Self::has_imported)?;
        self.await_until(self.now() + TO_CONVERGE, Self::takes_writes)?;
        self.repeat_old_orders();
        self.await_running_jobs()?;
        self.await_until(healed + TO_REPAIR, Self::is_settled)?;
        self.await_watches()?;
        if nemesis.may_hide_damage() && self.plan.settings.scrub_rest < TO_CONVERGE {
            self.verify_after_scrubs(healed + TO_REPAIR)?;
        } else {
            self.await_until(healed + TO_REPAIR, |this| this.verify(nemesis.may_hide_damage()))?;
        }
        self.await_until(self.now() + TO_CONVERGE, |this| this.cluster.registry_is_current())?;
        self.cluster.crashes_left_no_damage().map_err(|why| Failure::new("durability", why))?;
        self.await_until(self.now() + TO_CONVERGE, Self::inspect)
    }

    /// Heals the cluster, and puts it under load.
    fn prepare_trial(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.workload.start(self.now());
        let warming = self.random.millis(100..1500);
        self.pass(warming);
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)
    }

    /// Service must go on while a fault lasts, and new writes must become visible.
    fn trial(&mut self, begin: fn(&mut Self)) -> Result<(), Failure> {
        self.prepare_trial()?;
        begin(self);
        self.on_trial = true;
        let deadline = self.now() + TO_SERVE_THROUGH;
        self.pass(AFTERMATH);
        self.cluster.release_stranded_controllers(&self.left_out);
        self.workload.stop();
        let mut is_excused = false;
        while let Err(why) = self.is_answered().and_then(|()| self.audit()) {
            if !self.left_out.is_empty() && self.cluster.rightly_waits(&self.left_out, &[]) {
                self.cluster.world.note(format_args!("a ledger rightly waits, so the trial ends"));
                break;
            }
            if self.now() > deadline {
                is_excused = self.only_expired_keys_wait() && self.audit().is_ok();
                if is_excused {
                    break;
                }
                let excuses = self.cluster.excuses();
                return Err(Failure::new("availability", format!("at {:?} {why}; {excuses:?}", self.now())));
            }
            self.pass(LOOK_EVERY);
        }
        if self.left_out.is_empty() {
            self.await_running_jobs()?;
            self.await_watches()?;
        }
        self.on_trial = false;
        self.cluster.heal();
        if is_excused {
            self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        }
        self.await_until(self.now() + TO_CONVERGE, |this| this.audit().map(drop))
    }

    /// Rule 87 holds back a 410 for an attempt that was sent twice, as each is while its leader is out of reach. So a request
    /// whose key expires during a trial may get its answer only afterwards. A ledger must have refused that very request.
    fn only_expired_keys_wait(&self) -> bool {
        let (history, life) = (self.cluster.history.borrow(), self.cluster.map().settings.receipt_life);
        let has_expired = |number: &usize| {
            let request = &history.requests[*number];
            let is_dated =
                request.key.as_ref().is_some_and(|key| key.len() == 36 && key.as_bytes()[14] == b'7');
            is_dated
                && self.now() > history.sends[request.first_send].at + life
                && history.expired.contains(number)
        };
        self.workload.open_requests().iter().all(has_expired)
    }

    /// Drains a ledger's member, and stops the registry about when the move is proposed. Then every
    /// connection between ledger nodes breaks.
    fn stop_registry_in_a_move(&mut self) {
        let epoch = self.random.pick(&self.cluster.map().ledgers);
        let member = self.cluster.node_with_id(self.random.pick(&epoch.members).node);
        member.and_then(|node| self.cluster.toggle_draining(node));
        self.await_proposal();
        let late = self.random.millis(0..6);
        self.pass(late);
        self.cluster.world.note(format_args!("a trial: no registry, in the middle of a move"));
        self.cluster.stop_registry();

        let later = self.random.millis(0..30);
        self.pass(later);
        let nodes = self.cluster.nodes_with(Role::Ledger);
        let hosts: Vec<_> = nodes.into_iter().map(|node| self.cluster.nodes[node].host).collect();
        for (index, &one) in hosts.iter().enumerate() {
            hosts[..index].iter().for_each(|&other| self.cluster.world.break_connections(one, other));
        }
    }

    /// Freezes a ledger's member until it is suspected, and just then stops the registry, or makes it
    /// so slow that the proposal lands after the ledger has gone on. The member then wakes.
    fn stop_registry_in_a_failover(&mut self) {
        let epoch = self.random.pick(&self.cluster.map().ledgers);
        let member = self.cluster.node_with_id(self.random.pick(&epoch.members).node);
        let host = self.cluster.nodes[member.expect("the cluster is whole")].host;
        self.cluster.world.pause(host);
        self.await_proposal();
        self.cluster.world.note(format_args!("a trial: no registry, in the middle of a failover"));
        if self.random.one_in(3) {
            let lag = self.random.millis(300..1500);
            self.cluster.nodes.iter().for_each(|node| node.registry_lag.set(lag));
        } else {
            let late = self.random.millis(0..3);
            self.pass(late);
            self.cluster.stop_registry();
        }
        let later = self.random.millis(0..300);
        self.pass(later);
        self.cluster.world.resume(host);
    }

    /// The nodes and the registry come back in any order, all at once or over a few seconds.
    fn restart_all_but_some(&mut self) {
        let left_out = stop_all_but_some(&mut self.random, &mut self.cluster);
        self.cluster.stop_registry();
        let mut nodes = Vec::from_iter((0..self.cluster.nodes.len()).filter(|node| !left_out.contains(node)));
        self.random.shuffle(&mut nodes);
        let (registry_turn, longest_gap) = (self.random.below(nodes.len()), self.random.pick(&[1, 40, 600]));
        for (turn, node) in nodes.into_iter().enumerate() {
            if turn == registry_turn {
                self.cluster.restore_registry();
            }
            self.cluster.start(node);
            let gap = self.random.millis(0..longest_gap);
            self.pass(gap);
        }
        self.left_out = left_out;
    }

    fn await_proposal(&mut self) {
        let (proposals, deadline) = (self.proposals, self.now() + TO_PROPOSE);
        while self.proposals == proposals && self.now() < deadline {
            self.pass(Duration::from_millis(1));
        }
    }

    fn is_answered(&mut self) -> Result<(), String> {
        let open = self.workload.open_requests();
        if open.is_empty() { Ok(()) } else { Err(format!("requests {open:?} have no answer")) }
    }

    /// Whatever the wall clocks say, every kind of key must work, and `ctx.now()` must have followed no large jump unasked.
    fn takes_writes(&mut self) -> Result<(), String> {
        let began = self.now();
        let probes = self.workload.probe(began, &mut self.cluster.history.borrow_mut());
        while self.is_answered().is_err() && self.now() < began + TO_CONVERGE {
            self.wait(LOOK_EVERY / 5);
        }
        self.workload.check_probes(&probes, &self.cluster.history.borrow())
    }

    fn is_settled(&mut self) -> Result<(), String> {
        self.cluster.is_whole()?;
        self.cluster.has_admitted_all()?;
        self.cluster.unfinished_edit().map_or(Ok(()), |_| Err("an operator's command is not done".into()))
    }

    /// A stranger, with no token, reads everything, and must see all that anyone has seen.
    fn audit(&mut self) -> Result<Time, String> {
        let began = self.now();
        self.workload.audit(began, &mut self.cluster.history.borrow_mut());
        while self.is_answered().is_err() && self.now() < began + TO_CONVERGE {
            self.wait(LOOK_EVERY / 5);
        }
        let history = self.cluster.history.borrow();
        let read = history.audit().ok_or("an audit has no answer")?.token.snapshot();
        let needed = history.answers.iter().map(|answer| answer.token.ceiling());
        let needed = needed.chain(history.records.keys().map(|stamp| stamp.time())).fold(read, Time::max);
        if read == needed {
            Ok(read)
        } else {
            Err(format!("a new session reads at {read:?}, below {needed:?}"))
        }
    }

    fn inspect(&mut self) -> Result<(), String> {
        let snapshot = self.audit()?;
        self.cluster.inspect_replicas(&self.plan.habits.mix.keys(), snapshot)
    }

    /// Does what `hence verify` does, which compares receipts and stored rows as well as values. A
    /// copy that is on the move, or has rotted unnoticed, is reason to try again. Copies that differ
    /// are not, and nor is a ledger that lacks a copy for any other reason.
    fn verify(&mut self, may_have_rotted: bool) -> Result<(), String> {
        let (frontier, map) = (self.audit()?, Arc::new(self.cluster.map()));
        let status = Status {
            date: None,
            map: map.clone(),
            roles: Vec::new(),
            executors: Vec::new(),
            guests_roles: 0,
            backup: Default::default(),
            frontier,
            frontier_age: Duration::ZERO,
            is_provisional: false,
            taken: hence_wire::Moment(0),
        };
        let stores = self.consult(hence_store::Verify::new(status), hence_store::Verify::outcome)?;
        self.cluster.history.borrow_mut().described = Described::default();
        let ledgers =
            self.consult(hence_ledger::Auditor::new(map.clone()), hence_ledger::Auditor::outcome)?;
        let moving = self.findings_of_moves(&map);
        let differ = |problem: &&String| problem.contains("differ");
        let inexcusable = ledgers.iter().filter(|problem| !may_have_rotted || differ(problem));
        let inexcusable = inexcusable.filter(|problem| !moving.contains(problem));
        let complaints = stores.problems.iter().filter(differ).chain(inexcusable);
        self.cluster.history.borrow_mut().complaints.extend(complaints.cloned());
        let whole = stores.ranges == map.ranges.len() && ledgers.is_empty();
        if whole { Ok(()) } else { Err(format!("verify finds {:?} and {ledgers:?}", stores.problems)) }
    }

    /// What `verify` must say of the ledgers that have moved since `before`, and whose newcomers are still copying.
    fn findings_of_moves(&self, before: &Map) -> Vec<String> {
        let (after, history) = (self.cluster.map(), self.cluster.history.borrow());
        let members = |map: &Map, ledger: LedgerId| {
            let members = map.ledgers[usize::from(ledger)].members.iter();
            Vec::from_iter(members.filter_map(|member| map.address(member.node, Role::Ledger)))
        };
        let excused =
            |ledger| history.described.excused(ledger, &members(before, ledger), &members(&after, ledger));
        (0..before.ledgers.len() as LedgerId).filter_map(excused).collect()
    }

    /// Scrubs must find and mend all rot unasked, and leave `verify` nothing to find or to excuse.
    fn verify_after_scrubs(&mut self, deadline: Duration) -> Result<(), Failure> {
        // The pass under way may be past the damage already.
        let before = self.cluster.gauges("scrubs");
        self.await_until(deadline, |this| {
            let mut now = this.cluster.gauges("scrubs").into_iter();
            let behind = now.find(|(role, passes)| *passes < before.get(role).unwrap_or(&0.0) + 2.0);
            behind.map_or(Ok(()), |(role, _)| Err(format!("{role:?} has not scrubbed its disk")))
        })?;
        self.await_until(deadline, Self::is_settled)?;
        let found = self.cluster.gauges("damaged_files");
        self.await_until(deadline, |this| this.verify(false))?;
        self.wait(TO_REPORT);
        let mut now = self.cluster.gauges("damaged_files").into_iter();
        let missed = now.find(|(role, files)| files > found.get(role).unwrap_or(&0.0));
        missed.map_or(Ok(()), |(role, _)| Err(Failure::new("scrub", format!("{role:?} missed some rot"))))
    }

    /// Runs one of the operator's tools to its end.
    fn consult<M: Machine + 'static, T>(
        &mut self,
        tool: M,
        outcome: fn(&M) -> Option<T>,
    ) -> Result<T, String> {
        let (host, deadline) = (self.cluster.world.add_host("verify"), self.now() + TO_REPAIR);
        self.cluster.world.start(host, host.address(1), tool);
        while self.now() < deadline {
            self.wait(LOOK_EVERY / 5);
            if let Some(outcome) = self.cluster.world.inspect(host.address(1)).and_then(outcome) {
                self.cluster.world.kill(host);
                return Ok(outcome);
            }
        }
        Err("verify does not finish".into())
    }

    /// Lets time pass until `condition` holds.
    fn await_until(
        &mut self,
        deadline: Duration,
        condition: impl Fn(&mut Self) -> Result<(), String>,
    ) -> Result<(), Failure> {
        while let Err(why) = condition(self) {
            if let Some(complaint) = self.cluster.history.borrow().complaints.first() {
                return Err(Failure::new("contract", complaint));
            }
            if self.now() > deadline {
                return Err(Failure::new(
                    "liveness",
                    format!("at {:?} {why}; {:?}", self.now(), self.cluster.excuses()),
                ));
            }
            if self.now() >= self.next_visit {
                self.next_visit = self.now() + Duration::from_secs(1);
                self.cluster.recover_last_disks(&self.unsound);
            }
            self.wait(LOOK_EVERY);
        }
        Ok(())
    }

    /// Lets time pass, and looks after the cluster unless it is on trial.
    fn wait(&mut self, span: Duration) {
        for _ in 0..span.as_micros().div_ceil(LOOK_EVERY.as_micros()) {
            if !self.on_trial {
                self.cluster.tend();
            }
            self.pass(span.min(LOOK_EVERY));
        }
    }

    fn pass(&mut self, span: Duration) {
        if self.nemesis.is_none() {
            self.cluster.give_missing_date();
        }
        let end = self.now() + span;
        while self.now() < end {
            self.nemesis.iter_mut().for_each(|nemesis| nemesis.act(&mut self.cluster));
            self.importing.iter_mut().for_each(|importing| importing.act(&mut self.cluster));
            self.restorer.iter_mut().for_each(|restorer| restorer.act(&mut self.cluster));
            if self.plan.focus == Focus::Caches
                && self.nemesis.is_some()
                && self.now() >= self.next_inspection
            {
                self.next_inspection = self.now() + INSPECT_CACHES_EVERY;
                self.cluster.inspect_caches(&self.plan.habits.mix.keys());
            }
            if self.plan.focus == Focus::Brokers && self.nemesis.is_some() {
                self.cluster.inspect_leases();
            }
            self.workload.clocks = self.cluster.clocks;
            let calls = self.workload.act(self.now(), &mut self.cluster.history.borrow_mut());
            let live = self.watchers_calls(&calls);
            calls.into_iter().chain(live).for_each(|call| self.cluster.submit(call));

            let due = [
                self.workload.next_due(),
                self.watchers.as_ref().and_then(Watchers::next_due),
                self.nemesis.as_ref().and_then(Nemesis::next_due),
                self.importing.as_ref().map(Importing::next_due),
                self.restorer.as_ref().map(Restorer::next_due),
            ];
            let next = due.into_iter().flatten().fold(end, Duration::min);
            match self.cluster.run(next.saturating_sub(self.now())) {
                Some(Notice::Response { send, response, shortage }) => {
                    self.cluster.world.note(format_args!("client <- send {send}: {response:?} {shortage:?}"));
                    let (now, history) = (self.now(), &mut self.cluster.history.borrow_mut());
                    if let Some(watchers) = &mut self.watchers {
                        if send >= watchers::FIRST_SEND {
                            watchers.receive(send, response, now, history);
                            continue;
                        }
                        response.iter().for_each(|(_, token)| watchers.latest_token.clone_from(token));
                    }
                    self.workload.receive(send, response, now, history);
                }
                Some(Notice::Proposal) => {
                    self.proposals += 1;
                    self.nemesis.iter_mut().for_each(|nemesis| nemesis.notice_proposal(&mut self.cluster));
                }
                None => {}
            }
        }
    }

    fn now(&self) -> Duration {
        self.cluster.world.now()
    }
}
