//! What one seed decides before anything runs: the cluster, its settings and its clients.
//!
//! Sizes and lifetimes are drawn small, so that eviction, trimming, splitting and expiry, which take
//! hours in production, happen within seconds. Each seed also leaves out most kinds of fault and
//! some kinds of request, since a few things done often find more than everything done rarely.

use std::time::Duration;

use hence_simnet::Random;
use hence_wire::backup::Target;
use hence_wire::codec::MAX_FRAME;
use hence_wire::leasing::Leasing;
use hence_wire::{Message, Routing, Settings};

use crate::Focus;
use crate::workload::program::{Family, Function};
use crate::workload::{Habits, Mix};

#[derive(Clone, Debug)]
pub struct Plan {
    pub storage_nodes: usize,
    pub controllers: usize,
    /// Whether controllers run on the storage nodes' computers, and so fail with them.
    pub shared_computers: bool,
    /// How many relays are nodes of their own, and so can fall far behind while stores keep up. With none,
    /// each storage node has one.
    pub separate_relays: usize,
    pub gateways: usize,
    /// Whether every gateway has executors on its own machine, and not just every other one.
    pub all_gateways_have_agents: bool,
    /// Whether each agent's node has a gateway too.
    pub agents_have_gateways: bool,
    pub ledgers: usize,
    pub settings: Settings,
    pub tuning: hence_ledger::Tuning,
    pub network: hence_simnet::Config,
    /// The longest turn of a healthy machine.
    pub turn: Duration,
    /// What a store takes to read one key.
    pub key_cost: Duration,
    /// What each relay has for its caches' keys.
    pub relay_memory: u64,
    pub habits: Habits,
    /// Rounds, faults and pauses are this many times longer, so that the longest timeouts are reached.
    pub slow_motion: u32,
    /// How long each round of faults lasts. The cluster must be whole again after each.
    pub rounds: Vec<Duration>,
    /// Whether the run ends with one lasting fault, through which service must go on.
    pub trial: bool,
    /// About how large the disks are during a round, if the workload may fill them. Healing adds room.
    pub disk_bytes: Option<u64>,
    /// Whether the cluster must recover with no operator's help, wherever the documents promise that.
    pub unattended: bool,
    /// Whether each round has an import.
    pub imports: bool,
    /// Whether the app has jobs and a timer.
    pub jobs: bool,
    /// Whether it also sends requests, and has keys expire.
    pub sends: bool,
    /// Whether the app's feeds keep their greatest entries.
    pub orders_feeds: bool,
    /// Whether some clients have live queries.
    pub watches: bool,
    /// Whether each round adds ledgers.
    pub grows: bool,
    /// Whether the cluster looks for an earlier release's receipts, as after an upgrade.
    pub reroutes: bool,
    pub backup: Option<(Target, hence_backup::Tuning)>,
    pub focus: Focus,
}

/// Stores with little memory send small pages. Their frames are scaled down to match, so that one
/// large value fits in a frame and a key that holds a few does not.
fn small_pages(message: &Message) -> usize {
    if matches!(message, Message::Survey(_)) { 24 << 10 } else { MAX_FRAME }
}

impl Plan {
    pub fn draw(random: &mut Random, trace: bool) -> Plan {
        let millis = Duration::from_millis;
        let request_limit = millis(random.pick(&[700, 1500, 4000]));
        let slow_motion = if random.one_in(8) { 4 } else { 1 };
        let keys_expire = random.one_in(3);
        let settings = Settings {
            tick: millis(random.pick(&[10, 25, 50, 50, 80])),
            request_limit,
            history: request_limit + millis(random.pick(&[200, 2000])),
            receipt_life: if keys_expire { random.millis(1000..4000) } else { Duration::from_secs(3600) },
            lease: millis(random.pick(&[400, 1000])),
            suspect_after: millis(random.pick(&[200, 300])),
            repair_after: millis(random.pick(&[800, 2500])),
            cache_bytes: Some(random.pick(&[1 << 10, 16 << 10, 16 << 20])),
            memo_bytes: Some(random.pick(&[8 << 10, 16 << 20, 16 << 20])),
            relay_cache_bytes: random.pick(&[1 << 10, 16 << 20]),
            push_limit: random.pick(&[0, 1, 4, 200]),
            store_memory_bytes: Some(random.pick(&[16 << 10, 64 << 10, 1 << 20, 1 << 30])),
            store_operations: random.pick(&[100, 400_000, 400_000, 400_000]),
            range_bytes: random.pick(&[2 << 10, 1 << 30, 1 << 30]),
            disk_reserve_bytes: 2 << 10,
            purge_after: millis(random.pick(&[2000, 10_000, 86_400_000])),
            shards: random.pick(&[0, 3]),
            routing: random.pick(&[Routing::Global, Routing::Local]),
            ..Settings::default()
        };
        let delay = Duration::from_micros(random.pick(&[100, 1000, 4000]));
        let network = hence_simnet::Config {
            delay: delay / 4..delay,
            timeout: millis(500)..millis(random.pick(&[1000, 8000])),
            max_frame: if settings.store_memory_bytes <= Some(1 << 20) { small_pages } else { |_| MAX_FRAME },
            decode: random.one_in(8),
            trace,
            ..hence_simnet::Config::default()
        };
        let sessions = 2 + random.below(6);
        let requests_a_second = random.pick(&[20, 50, 50, 120]);
        let habits = Habits {
            sessions,
            pause: Duration::ZERO..millis(2000 * sessions as u64 / requests_a_second) * slow_motion,
            patience: millis(random.pick(&[20, 400]))..millis(1500) * slow_motion,
            keys_expire,
            receipt_life: settings.receipt_life,
            mix: Mix::draw(random),
        };
        let rounds = if random.one_in(25) { 4 } else { 1 };
        let mut plan = Plan {
            storage_nodes: random.pick(&[5, 6, 6, 7]),
            controllers: random.pick(&[3, 3, 5]),
            shared_computers: random.one_in(2),
            separate_relays: random.pick(&[0, 0, 0, 0, 0, 0, 3, 6, 9]),
            gateways: random.pick(&[2, 2, 3]),
            all_gateways_have_agents: false,
            agents_have_gateways: false,
            ledgers: random.pick(&[1, 2, 2, 3, 4]),
            settings,
            tuning: hence_ledger::Tuning::drawn(random.bits()),
            network,
            relay_memory: 1 << 30,
            key_cost: Duration::from_micros(random.pick(&[0, 0, 0, 600])),
            turn: Duration::from_micros(random.pick(&[0, 0, 200, 1500])),
            habits,
            slow_motion,
            trial: slow_motion == 1 && random.one_in(3),
            rounds: (0..rounds).map(|_| random.millis(2000..7000) * slow_motion).collect(),
            disk_bytes: random.one_in(4).then(|| random.pick(&[16 << 10, 64 << 10, 256 << 10])),
            unattended: random.one_in(2),
            imports: random.one_in(3),
            jobs: false,
            sends: false,
            orders_feeds: false,
            watches: false,
            grows: false,
            reroutes: false,
            backup: None,
            focus: Focus::All,
        };
        // After a long run an audit may ask one store for 700 keys, which at that cost outlast the shortest limit.
        if request_limit == millis(700) && (rounds > 1 || plan.trial) {
            plan.key_cost /= 2;
        }
        if plan.unattended && random.one_in(2) {
            plan.settings.recover_after = millis(random.pick(&[1, 300, 1500]));
        }
        // In the other runs rot lingers, until a read, a restart or `verify` comes upon it.
        if plan.rounds[0].as_millis().is_multiple_of(2) {
            plan.settings.scrub_rest = plan.rounds[0] / (4 * slow_motion);
        }
        plan
    }

    /// Leaves out what would only take time before the loss. Two members may not go on alone, as both may be harmed.
    pub fn focus_on_deletions(&mut self, random: &mut Random) {
        self.focus = Focus::Deletions;
        self.slow_motion = 1;
        self.trial = false;
        self.unattended = false;
        self.disk_bytes = None;
        self.rounds = vec![random.millis(500..2000)];
        self.settings.recover_after = Duration::ZERO;
    }

    /// Mostly five computers that each have a controller and storage. `recover_after` is for disks that never go back.
    pub fn focus_on_images(&mut self, random: &mut Random) {
        self.focus = Focus::Images;
        self.trial = false;
        self.disk_bytes = None;
        self.settings.recover_after = Duration::ZERO;
        if !random.one_in(4) {
            self.shared_computers = true;
            self.controllers = 5;
            self.storage_nodes = random.pick(&[5, 5, 6]);
        }
    }

    /// Has the cluster keep a backup, with objects and periods that are as small as all else here.
    pub fn add_backup(&mut self, random: &mut Random) {
        let millis = Duration::from_millis;
        let target = Target {
            id: 0,
            to: "backup".into(),
            access: None,
            label: random.bits(),
            keep: millis(random.pick(&[500, 4000, 86_400_000])),
            renew_after: millis(random.pick(&[1000, 5000, 86_400_000])),
            hold_bytes: random.pick(&[0, 1 << 30, 1 << 30]),
        };
        let interval = millis(random.pick(&[200, 1000]));
        let object_bytes = random.pick(&[256, 4 << 10, 4 << 20]);
        self.backup = Some((target, hence_backup::Tuning { interval, object_bytes }));
    }

    /// Leaves out the trials that are not about the backup.
    pub fn focus_on_backups(&mut self, random: &mut Random) {
        self.focus = Focus::Backups;
        self.trial = false;
        self.imports = random.one_in(2);
        self.add_backup(random);
    }

    /// A backup that can always be gone on from, after one short round.
    pub fn focus_on_using_backups(&mut self, focus: Focus, random: &mut Random) {
        self.focus_on_backups(random);
        self.focus = focus;
        self.slow_motion = 1;
        self.disk_bytes = None;
        self.rounds = vec![random.millis(500..3000)];
        self.backup.iter_mut().for_each(|(target, _)| target.hold_bytes = 1 << 30);
    }

    /// Has requests write enough for executors to keep each other's batches, on keys that are often cold.
    pub fn focus_on_callees(&mut self, random: &mut Random) {
        self.focus = Focus::Callees;
        self.slow_motion = 1;
        self.trial = false;
        self.disk_bytes = None;
        self.rounds = vec![random.millis(3000..6000)];
        let mix = &mut self.habits.mix;
        mix.loops_of_calls = true;
        mix.calls_one_in = random.pick(&[2, 3]);
        mix.large_values = false;
        mix.padding = random.pick(&[60, 999]);
    }

    /// Has guarded requests come faster than they can be committed one by one, among others on the same few keys.
    pub fn focus_on_guards(&mut self, random: &mut Random) {
        self.focus = Focus::Guards;
        self.slow_motion = 1;
        self.trial = false;
        self.disk_bytes = None;
        self.rounds = vec![random.millis(1000..2500)];
        let habits = &mut self.habits;
        habits.sessions = random.pick(&[8, 24, 64]);
        habits.pause =
            Duration::ZERO..Duration::from_millis(2000 * habits.sessions as u64 / random.pick(&[300, 600]));
        habits.mix.ids = random.pick(&[1, 2, 4]);
        habits.mix.large_values = false;
        habits.mix.padding = random.pick(&[0, 60]);
        let others = habits.mix.functions.len();
        habits
            .mix
            .functions
            .extend(std::iter::repeat_n(Function::Guarded, others * random.pick(&[1, 4, 20])));
    }

    /// Has barriers come singly, or so fast that rounds never stop.
    pub fn focus_on_barriers(&mut self, random: &mut Random) {
        self.focus = Focus::Barriers;
        self.slow_motion = 1;
        self.disk_bytes = None;
        self.gateways = random.pick(&[5, 7, 10, 13]);
        self.rounds = vec![random.millis(2000..5000)];
        let habits = &mut self.habits;
        habits.sessions = random.pick(&[8, 24]);
        habits.pause = Duration::ZERO..Duration::from_millis(20 * habits.sessions as u64);
        habits.mix.large_values = false;
        habits.mix.padding = 0;
        habits.mix.functions.extend(std::iter::repeat_n(Function::Barrier, random.pick(&[1, 10])));
        if random.one_in(3) {
            // So many that they carry the heartbeats of agents and cache servers.
            self.gateways = 24;
            self.agents_have_gateways = true;
        }
    }

    /// The same, with leases renewed as in a large fleet.
    pub fn focus_on_brokers(&mut self, random: &mut Random) {
        self.focus_on_barriers(random);
        self.focus = Focus::Brokers;
        self.separate_relays = random.pick(&[0, 3, 6]);
        self.settings.leasing = if random.one_in(5) { Leasing::Aged } else { Leasing::Brokered };
    }

    /// Brings together what a race in a cache needs, and what separate draws almost never give at once: several
    /// shards, relays that lag apart from the stores, and a few busy keys that are dropped and missed again.
    pub fn focus_on_caches(&mut self, random: &mut Random) {
        let millis = Duration::from_millis;
        self.focus = Focus::Caches;
        self.slow_motion = 1;
        self.trial = false;
        self.unattended = false;
        self.disk_bytes = None;
        self.key_cost = Duration::ZERO;
        self.controllers = 3;
        self.separate_relays = random.pick(&[6, 6, 9]);
        self.rounds = vec![random.millis(3000..8000)];
        self.settings.recover_after = Duration::ZERO;
        self.settings.store_operations = 400_000;
        self.settings.shards = random.pick(&[2, 3]);
        self.settings.tick = millis(random.pick(&[10, 10, 25]));
        self.settings.push_limit = random.pick(&[1, 2, 4, 200]);
        self.settings.cache_bytes = Some(random.pick(&[1 << 10, 4 << 10, 16 << 10, 16 << 20]));
        self.settings.relay_cache_bytes = random.pick(&[4 << 10, 16 << 20, 16 << 20]);
        self.relay_memory = random.pick(&[2 << 10, 1 << 30, 1 << 30, 1 << 30]);

        let habits = &mut self.habits;
        habits.sessions = random.pick(&[8, 16]);
        habits.pause = Duration::ZERO..millis(2000 * habits.sessions as u64 / random.pick(&[100, 200]));
        habits.patience = millis(400)..millis(1500);
        habits.mix.ids = random.pick(&[4, 8, 24]);
        habits.mix.large_values = false;
        habits.mix.padding = random.pick(&[0, 0, 60]);
        // A register hides a lost change, but it is what relays push, with the others as its companions.
        let collection = random.pick(&[Family::Set, Family::Feed]);
        habits.mix.families = vec![Family::Counter, collection, Family::Register, Family::Map];
        habits.mix.families.truncate(random.pick(&[1, 2, 3, 3, 4]));
    }
}
