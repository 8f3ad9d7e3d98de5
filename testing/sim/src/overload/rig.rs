//! Three serving machines behind a load balancer, clients that arrive at a fixed rate, and their waits.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use hence_simnet::{Host, Random};
use hence_wire::flow::Overloaded;
use hence_wire::map::Role;
use hence_wire::message::invoke::Bundle;
use hence_wire::{Routing, Settings};

use crate::cluster::{Cluster, Notice};
use crate::plan::Plan;
use crate::workload::Call;

/// Requests a second that the three executors can run, at 500 µs each.
pub const CAPACITY: f64 = 5600.0;
pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);
/// The mean round trip within a machine, and between machines that have no distance between them.
pub const NEAR: Duration = Duration::from_micros(700);
pub const READ_LIMIT: Duration = Duration::from_millis(20);
pub const MACHINES: usize = 3;

/// Six stores read 24,000 keys a second between them, or 2,200 users who are not cached.
const KEY_COST: Duration = Duration::from_micros(250);
pub const MESSAGE_COST: Duration = Duration::from_micros(5);
const MIN_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Calls of one function, at a rate a second, from a range of users.
#[derive(Clone)]
pub struct Traffic(pub &'static str, pub f64, pub Range<u64>);

/// Nine pages to each reaction, at this share of [`CAPACITY`].
pub fn usual(share: f64, users: Range<u64>) -> Vec<Traffic> {
    vec![
        Traffic("page", 0.9 * share * CAPACITY, users.clone()),
        Traffic("react", 0.1 * share * CAPACITY, users),
    ]
}

pub struct Request {
    pub function: &'static str,
    pub user: u64,
    /// The number of the first attempt, whose key and arguments a retry has.
    first_attempt: usize,
    due: Duration,
    machine: usize,
    /// The status, and how long it took to come.
    ended: Option<(u16, Duration)>,
}

pub struct Rig {
    pub cluster: Cluster,
    random: Random,
    requests: Vec<Request>,
    /// What each refusal said was short.
    pub shortages: Vec<Overloaded>,
    /// The machine that the load balancer has found to be down.
    pub down: Option<usize>,
}

fn routing_locally(settings: Settings) -> Settings {
    Settings { routing: Routing::Local, relay_cache_bytes: 0, ..settings }
}

impl Rig {
    /// The app has no executor yet, and may have one on each machine. `round_trip` is the mean between machines.
    pub fn cold(round_trip: Duration) -> Rig {
        Rig::with_settings(round_trip, Settings::default())
    }

    /// The same, with these settings but for routing and relays' caches.
    pub fn with_settings(round_trip: Duration, settings: Settings) -> Rig {
        Rig::with_plan(round_trip, |plan| plan.settings = routing_locally(settings))
    }

    /// The same, with any changes to its plan.
    pub fn with_plan(round_trip: Duration, change: impl FnOnce(&mut Plan)) -> Rig {
        // Any change to messages acts like another seed, so a scenario should pass with nearly all of them.
        let seed = std::env::var("HENCE_OVERLOAD_SEED").map_or(1, |seed| seed.parse().expect("a number"));
        let mut random = Random::new(seed);
        let mut plan = Plan {
            storage_nodes: 6,
            controllers: MACHINES,
            gateways: MACHINES,
            ledgers: 2,
            shared_computers: false,
            separate_relays: 0,
            all_gateways_have_agents: true,
            settings: routing_locally(Settings::default()),
            tuning: hence_ledger::Tuning::default(),
            network: hence_simnet::Config {
                decode: false,
                distance: (round_trip - NEAR) / 2,
                ..hence_simnet::Config::default()
            },
            turn: Duration::ZERO,
            key_cost: KEY_COST,
            ..Plan::draw(&mut random, false)
        };
        change(&mut plan);
        let mut cluster = Cluster::found(&plan, &mut random);
        cluster.set_all_clocks(0, true);
        cluster.world.set_cost(|_| MESSAGE_COST);
        // The history overhears only the programs of the usual workload.
        cluster.world.clear_filter();
        cluster.install(Bundle::of(include_str!("app.js")));
        let mut rig = Rig { cluster, random, requests: Vec::new(), shortages: Vec::new(), down: None };
        rig.offer(&[], 3 * SECOND);
        rig
    }

    /// Each machine has an executor, which has served its share of these users.
    pub fn warm(round_trip: Duration, users: Range<u64>) -> Rig {
        let mut rig = Rig::cold(round_trip);
        rig.warm_up(users);
        rig
    }

    pub fn warm_up(&mut self, users: Range<u64>) {
        self.cluster.scale_to(MACHINES as u32);
        self.offer(&[], SECOND);
        for user in users {
            self.arrive("page", user);
            self.offer(&[], MILLISECOND);
        }
        self.offer(&[], SECOND);
    }

    /// Offers traffic for a time, and returns the span of the requests that were due in it.
    pub fn offer(&mut self, traffic: &[Traffic], length: Duration) -> Range<Duration> {
        let span = self.cluster.world.now()..self.cluster.world.now() + length;
        let total: f64 = traffic.iter().map(|Traffic(_, rate, _)| rate).sum();
        loop {
            let gap = (self.draw().ln() / total).abs().min(length.as_secs_f64());
            let next = self.cluster.world.now() + Duration::from_micros((gap * 1e6).round() as u64);
            self.run_until(next.min(span.end));
            if next >= span.end {
                return span;
            }
            let mut pick = self.draw() * total;
            let chosen = traffic.iter().find(|Traffic(_, rate, _)| {
                pick -= rate;
                pick <= 0.0
            });
            if let Some(Traffic(function, _, users)) = chosen {
                let user = users.start + self.random.bits() % (users.end - users.start);
                self.arrive(function, user);
            }
        }
    }

    /// A number above zero and at most one.
    fn draw(&mut self) -> f64 {
        ((self.random.bits() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    fn run_until(&mut self, end: Duration) {
        while let Some(notice) = self.cluster.run(end - self.cluster.world.now()) {
            if let Notice::Response { send, response, shortage } = notice {
                self.shortages.extend(shortage);
                let request = &mut self.requests[send];
                let status = response.err().map_or(200, |problem| problem.status());
                request.ended.get_or_insert((status, self.cluster.world.now() - request.due));
            }
        }
    }

    /// Has each user call a function over and over, and retry each call until it is answered. As in `hence-check`,
    /// the pause before a retry grows to a tenth of the time waited. Returns the longest that any call has waited.
    pub fn persist(&mut self, function: &'static str, users: Range<u64>, length: Duration) -> Duration {
        let (end, mut longest) = (self.cluster.world.now() + length, Duration::ZERO);
        let mut attempts: Vec<_> = users.map(|user| self.arrive(function, user)).collect();
        while self.cluster.world.now() < end {
            let now = self.offer(&[], MILLISECOND).end;
            for latest in &mut attempts {
                let Request { user, first_attempt, due, ended, .. } = self.requests[*latest];
                let waited = now - self.requests[first_attempt].due;
                longest = longest.max(waited);
                // The jitter keeps those who were refused together from coming back together.
                let pause = MIN_RETRY_PAUSE.max(waited / 10).mul_f64(0.5 + (*latest % 101) as f64 / 100.0);
                *latest = match ended {
                    Some((200, _)) => self.arrive(function, user),
                    Some((_, took)) if now >= due + took + pause => {
                        self.attempt(function, user, first_attempt)
                    }
                    _ => *latest,
                };
            }
        }
        longest
    }

    pub fn arrive(&mut self, function: &'static str, user: u64) -> usize {
        self.attempt(function, user, self.requests.len())
    }

    pub fn has_ended(&self, request: usize) -> bool {
        self.requests[request].ended.is_some()
    }

    fn attempt(&mut self, function: &'static str, user: u64, first_attempt: usize) -> usize {
        let (send, due) = (self.requests.len(), self.cluster.world.now());
        self.requests.push(Request { function, user, first_attempt, due, machine: 0, ended: None });
        self.send(send);
        send
    }

    /// Hashes the user to a machine. Those of a machine that is down are spread over the others.
    fn send(&mut self, send: usize) {
        let request = &mut self.requests[send];
        let (user, home) = (request.user, request.user as usize % MACHINES);
        let detour = if self.down == Some(home) { 1 + user as usize / MACHINES % (MACHINES - 1) } else { 0 };
        request.machine = (home + detour) % MACHINES;
        self.cluster.submit(Call {
            wait: None,
            send,
            gateway: request.machine,
            function: request.function.into(),
            arguments: format!(r#"{{"user": {user}, "nonce": {}}}"#, request.first_attempt),
            session: String::new(),
            key: Some(request.first_attempt.to_string()),
            affinity: Some(user.to_string()),
        });
    }

    /// The load balancer gives up on a machine, and sends what it owes to the others.
    pub fn take_out(&mut self, machine: usize) {
        self.down = Some(machine);
        for send in 0..self.requests.len() {
            if self.requests[send].machine == machine && self.requests[send].ended.is_none() {
                self.send(send);
            }
        }
    }

    /// The computers of a serving machine: its gateway's, and that of its agent and executors.
    pub fn serving(&self, machine: usize) -> Vec<Host> {
        let computer = |role| self.cluster.nodes[self.cluster.nodes_with(role)[machine]].computer;
        self.cluster.hosts_on(&[computer(Role::Gateway), computer(Role::Agent)])
    }

    /// The first node with a role.
    pub fn host_with(&self, role: Role) -> Host {
        self.cluster.nodes[self.cluster.nodes_with(role)[0]].host
    }

    /// What became of the requests that were due in a span and pass a test.
    pub fn tally(&self, span: &Range<Duration>, test: impl Fn(&Request) -> bool) -> Tally {
        let requests = self.requests.iter().filter(|request| span.contains(&request.due) && test(request));
        let mut tally = Tally { seconds: (span.end - span.start).as_secs_f64(), ..Tally::default() };
        for request in requests {
            match request.ended {
                Some((200, took)) => tally.answered.push(took),
                Some((429, took)) => tally.refused.push(took),
                _ => tally.failed += 1,
            }
        }
        tally.answered.sort();
        tally.refused.sort();
        tally
    }

    pub fn all(&self, span: &Range<Duration>) -> Tally {
        self.tally(span, |_| true)
    }

    pub fn pages(&self, span: &Range<Duration>) -> Tally {
        self.tally(span, |request| request.function == "page")
    }

    /// Lets the last requests end, and prints a line for each second since `start`.
    pub fn finish(&mut self, start: Duration) {
        let end = self.offer(&[], SECOND).start;
        for second in 0..(end - start).as_secs() as u32 {
            let span = start + second * SECOND..start + (second + 1) * SECOND;
            let others = self.tally(&span, |request| request.function != "page");
            println!("{second:>3} s  pages: {}   others: {others}", self.pages(&span));
        }
    }
}

#[derive(Default)]
pub struct Tally {
    seconds: f64,
    /// How long each took, in order.
    answered: Vec<Duration>,
    refused: Vec<Duration>,
    /// Any other status, or no response.
    pub failed: usize,
}

fn percentile(sorted: &[Duration], rank: usize) -> Duration {
    sorted.get(sorted.len() * rank / 100).copied().unwrap_or_default()
}

impl Tally {
    pub fn answered_a_second(&self) -> f64 {
        self.answered.len() as f64 / self.seconds
    }

    pub fn p99(&self) -> Duration {
        self.percentile(99)
    }

    pub fn percentile(&self, rank: usize) -> Duration {
        percentile(&self.answered, rank)
    }

    pub fn refusals_p99(&self) -> Duration {
        percentile(&self.refused, 99)
    }

    /// How long the slowest request waited, whether for an answer or for a refusal.
    pub fn longest(&self) -> Duration {
        assert_eq!(self.failed, 0, "{self}");
        self.answered.last().max(self.refused.last()).copied().unwrap_or_default()
    }

    #[track_caller]
    pub fn assert_all_answered(&self) {
        assert!(self.refused.is_empty() && self.failed == 0, "{self}");
    }

    /// Every request must have been answered, and 99% of them within 20 ms.
    #[track_caller]
    pub fn assert_within_limits(&self) {
        self.assert_within(READ_LIMIT);
    }

    #[track_caller]
    pub fn assert_within(&self, limit: Duration) {
        self.assert_all_answered();
        let quick = self.answered.partition_point(|&took| took <= limit);
        assert!(100 * quick >= 99 * self.answered.len(), "{self}");
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (answered, refused, failed) = (self.answered.len(), self.refused.len(), self.failed);
        let (p99, refusals) = (self.p99().as_millis(), self.refusals_p99().as_millis());
        write!(
            f,
            "{answered:>5} answered in {p99:>4} ms, {refused:>5} refused in {refusals:>4} ms, {failed} failed"
        )
    }
}
