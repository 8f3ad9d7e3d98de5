//! A flag for each of a cluster's settings.

use std::time::Duration;

use anyhow::{Result, ensure};
use hence_wire::leasing::Leasing;
use hence_wire::{Routing, Settings};
use serde::{Deserialize, Serialize};

/// How a flag's number becomes a setting, and how a setting is written as one.
struct Unit<T>(fn(u32) -> T, fn(T) -> String);

const COUNT: Unit<u32> = Unit(|count| count, |count| count.to_string());
const SMALL_COUNT: Unit<u8> = Unit(|count| count.try_into().unwrap_or(u8::MAX), |count| count.to_string());
const MEGABYTES: Unit<u64> = Unit(|count| u64::from(count) << 20, |bytes| (bytes >> 20).to_string());
const MEMORY: Unit<Option<u64>> = Unit(
    |count| (count != AUTO).then(|| MEGABYTES.0(count)),
    |bytes| bytes.map_or("auto".into(), MEGABYTES.1),
);
const MILLISECONDS: Unit<Duration> =
    Unit(|count| Duration::from_millis(count.into()), |span| span.as_millis().to_string());
const SECONDS: Unit<Duration> =
    Unit(|count| Duration::from_secs(count.into()), |span| span.as_secs().to_string());

/// The number that stands for `auto`, which has each machine go by its own memory.
const AUTO: u32 = u32::MAX;

/// Reads a flag's number, or `auto` if that is its default.
fn parse(text: &str, least: u32, default: &str) -> Result<u32> {
    let number = if text == "auto" && text == default { AUTO } else { text.parse()? };
    ensure!(number >= least, "the least is {least}");
    Ok(number)
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
enum RoutingFlag {
    /// Any, by affinity
    Global,
    /// Those on its own machine. Clients must keep a user on one gateway
    Local,
}

impl From<RoutingFlag> for Routing {
    fn from(flag: RoutingFlag) -> Routing {
        match flag {
            RoutingFlag::Global => Routing::Global,
            RoutingFlag::Local => Routing::Local,
        }
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
enum LeasingFlag {
    /// Direct up to 128 gateways, and brokered beyond
    Auto,
    /// With every controller. Barriers are quickest, until a gateway dies
    Direct,
    /// Through a relay, for just under half as long
    Brokered,
    /// The same, but every barrier waits as if a gateway had died
    Aged,
}

impl From<LeasingFlag> for Leasing {
    fn from(flag: LeasingFlag) -> Leasing {
        match flag {
            LeasingFlag::Auto => Leasing::Auto,
            LeasingFlag::Direct => Leasing::Direct,
            LeasingFlag::Brokered => Leasing::Brokered,
            LeasingFlag::Aged => Leasing::Aged,
        }
    }
}

macro_rules! flags {
    ($($flag:ident: $setting:ident in $unit:ident, $least:literal.., $help:literal;)*) => {
        #[derive(Clone, Default, PartialEq, clap::Args, Serialize, Deserialize)]
        #[command(next_help_heading = "Settings")]
        #[serde(default)]
        pub struct Tuning {$(
            #[arg(long, value_name = "N", value_parser = |text: &str| parse(text, $least, &$unit.1(Settings::default().$setting)))]
            #[arg(help = format!("{} [default: {}]", $help, $unit.1(Settings::default().$setting)))]
            $flag: Option<u32>,
        )*
            /// Which executors a gateway uses [default: local]
            #[arg(long, value_enum)]
            routing: Option<RoutingFlag>,
            /// How gateways renew their leases [default: auto]
            #[arg(long, value_enum)]
            leasing: Option<LeasingFlag>,
        }

        impl Tuning {
            fn apply(&self, settings: &mut Settings) {
                $(settings.$setting = self.$flag.map_or(settings.$setting, $unit.0);)*
                settings.routing = self.routing.map_or(settings.routing, Routing::from);
                settings.leasing = self.leasing.map_or(settings.leasing, Leasing::from);
            }

            /// The flags that would choose these settings.
            pub fn flags(settings: &Settings) -> Vec<(String, String)> {
                let flag = |name: &str| format!("--{}", name.replace('_', "-"));
                vec![
                    $((flag(stringify!($flag)), $unit.1(settings.$setting)),)*
                    (flag("routing"), format!("{:?}", settings.routing).to_lowercase()),
                    (flag("leasing"), format!("{:?}", settings.leasing).to_lowercase()),
                ]
            }
        }
    };
}

flags! {
    // For those that are off by default, `hence_wire::Settings` says what each gains and when to turn it on.
    cache_mb: cache_bytes in MEMORY, 0.., "Each serving machine's cache, which its executors share; auto is half of its memory";
    memo_mb: memo_bytes in MEMORY, 0.., "The results of memos that each app keeps on a machine; auto shares out a sixteenth of the machine's memory";
    relay_cache_mb: relay_cache_bytes in MEGABYTES, 0.., "What a relay keeps of the new rows that it may push to caches. With 0 it pushes none";
    push_limit: push_limit in SMALL_COUNT, 0.., "How many ticks may change a cached key, unread, before it is dropped";
    shards: shards in SMALL_COUNT, 0.., "How many shards relays divide the keys into, each with three relays or more; 0 follows the cluster's size";
    store_memory_mb: store_memory_bytes in MEMORY, 1.., "Each store's caches and recent history; auto is a quarter of its machine's memory";
    store_disk_mb: store_disk_bytes in MEGABYTES, 0.., "The most of its disk that a store counts as its own; 0 is all";
    disk_reserve_mb: disk_reserve_bytes in MEGABYTES, 0.., "What is left free on each storage disk, for the ledgers";
    store_operations: store_operations in COUNT, 1.., "Keys that a store should read and write a second, at most";
    ledger_writes: ledger_writes in COUNT, 0.., "Ledgers are added when each has long had more writes than this a second; 0 is never";
    range_mb: range_bytes in MEGABYTES, 1.., "A larger range is split";
    tick_ms: tick in MILLISECONDS, 1.., "How often ledgers close a time: freshness against messages";
    request_limit_s: request_limit in SECONDS, 1.., "How long a request may take";
    history_s: history in SECONDS, 2.., "How long stores keep a snapshot readable";
    receipt_life_s: receipt_life in SECONDS, 1.., "How long an idempotency key is remembered";
    lease_ms: lease in MILLISECONDS, 100.., "How long a gateway serves without hearing from most controllers";
    suspect_after_ms: suspect_after in MILLISECONDS, 3.., "How long a node may be silent before it is given up on; a whole ledger waits two fifths of this";
    repair_after_s: repair_after in SECONDS, 1.., "How long a store may be down before its ranges are copied elsewhere";
    recover_after_s: recover_after in SECONDS, 0.., "How long restarted ledgers, controllers and etcd wait for an absent minority; 0 is for ever. Only if no two machines can roll back together";
    scrub_rest_s: scrub_rest in SECONDS, 1.., "How long a storage node rests between scrubs of its files";
    purge_after_s: purge_after in SECONDS, 1.., "How long deleted data may stay on the disks";
    copy_mb_s: copy_rate in MEGABYTES, 0.., "How fast one store may copy ranges from others; 0 is no limit";
}

impl Tuning {
    pub fn applied_to(&self, mut settings: Settings) -> Result<Settings> {
        self.apply(&mut settings);
        ensure!(settings.history > settings.request_limit, "give a --history-s above --request-limit-s");
        // A leader reserves a whole tick, and its successor moves cluster time past that.
        ensure!(settings.tick <= Duration::from_secs(3), "give a --tick-ms of at most 3000");
        ensure!(settings.tick < settings.request_limit, "give a --tick-ms below --request-limit-s");
        ensure!(
            settings.suspect_after > 2 * settings.tick,
            "give a --suspect-after-ms of more than two ticks"
        );
        Ok(settings)
    }
}
