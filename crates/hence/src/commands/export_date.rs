//! The line that heads an export, `{"exported":UNIX_MS}`, and what an import does about it.
//!
//! An export has no receipts, so the cluster that imports it cannot tell a retry from a new request. It therefore
//! refuses every dated key from before the export, and [those that such lines list](super::used_keys). Every ledger has
//! heard of that before the import's input ends, and so before any of its lines shows.
//!
//! Nor does the input end until cluster time has reached that date, or the line's `time` if the exported cluster's was further on.
//! Ordered ids and a stream's versions are cluster times, and would otherwise go back.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::Result;
use hence_causal::Time;
use hence_lattice::Text;
use hence_store::import::BadLine;
use hence_wire::level::Level;
use hence_wire::map::Role;
use hence_wire::message::admin::{Edit, Status};
use serde::Deserialize;

use super::indexes::moved_streams;
use super::used_keys::{self, UsedKey};
use crate::cluster::Cluster;
use crate::terminal::wait;

const START: &[u8] = br#"{"exported""#;
/// A later date is refused, as nothing can undo it, and no dated key would be taken until it had come.
const MAX_AHEAD: Duration = Duration::from_secs(60);
const AHEAD: &str = "this export is dated in the future: check the clocks of both machines, and `hence clock` of both clusters";
const LATER_LEVEL: &str =
    "this cluster would not know retries with these keys: run `hence upgrade finalise` on it first";
const LOOK_AT_TIME_EVERY: Duration = Duration::from_millis(50);
const MAX_NAMESPACE_BYTES: usize = 256;
pub const LEDGERS_HEAR_WITHIN: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    exported: u64,
    #[serde(default)]
    time: u64,
    #[serde(default)]
    used: Vec<UsedKey>,
    #[serde(default)]
    apps: Vec<Text>,
    /// The least at which a cluster looks for those keys by these hashes.
    level: Option<Level>,
    stream: Option<moved_streams::Ids>,
}

/// The latest date in an import's input, in Unix milliseconds. Its reader raises it, and the command acts on it.
#[derive(Default)]
pub struct ExportDate {
    /// What cluster time was at some moment, if that is known.
    clock: Option<(Time, Instant)>,
    level: Level,
    read: AtomicU64,
    applied: AtomicU64,
    /// The cluster time that must be reached, and the last that was.
    time: AtomicU64,
    reached: AtomicU64,
    /// When cluster time was last found to be before it.
    was_ahead: Mutex<Option<Instant>>,
    /// Those whose keys have no receipts yet, or whose ids are not in their streams.
    used: Mutex<Vec<Header>>,
    /// Those that wait for [`ExportDate::save_streams`].
    streams: Mutex<Vec<moved_streams::Ids>>,
}

impl ExportDate {
    pub fn new(status: &Status) -> ExportDate {
        let clock = status.date.map(|date| (date.max(status.frontier), Instant::now()));
        ExportDate { clock, level: status.map.level, ..ExportDate::default() }
    }

    /// Notes the headers among some lines, and blanks them. There are several if exports have been concatenated.
    pub fn take_headers(&self, text: &mut [u8]) -> Result<(), BadLine> {
        for start in Vec::from_iter(memchr::memmem::find_iter(text, START)) {
            let (before, rest) = text.split_at_mut(start);
            if before.last().is_none_or(|&byte| byte == b'\n') {
                let end = memchr::memchr(b'\n', rest).unwrap_or(rest.len());
                let bad = |why| BadLine { index: memchr::memchr_iter(b'\n', before).count() as u64, why };
                let header = parse_header(&rest[..end], self.clock.map(|(time, then)| time + then.elapsed()))
                    .map_err(bad)?;
                if header.level > Some(self.level) {
                    return Err(bad(LATER_LEVEL.into()));
                }
                self.time.fetch_max(header.exported.max(header.time), SeqCst);
                self.read.fetch_max(header.exported, SeqCst);
                self.used
                    .lock()
                    .expect("a panic aborts")
                    .extend(Some(header).filter(|it| !it.used.is_empty() || it.stream.is_some()));
                rest[..end].fill(b' ');
            }
        }
        Ok(())
    }

    /// Whether the ledgers have yet to hear of a date or a key that has been read.
    pub fn is_pending(&self) -> bool {
        self.applied.load(SeqCst) < self.read.load(SeqCst)
            || self.reached.load(SeqCst) < self.time.load(SeqCst)
            || !self.used.lock().expect("a panic aborts").is_empty()
    }

    /// Has every member of every ledger refuse the keys from before the dates that have been read, if cluster time has reached those.
    pub fn expire_keys(&self, cluster: &Cluster, app: &str) -> Result<()> {
        // A reader would ignore a deletion whose version is from before the export.
        let is_due = |it: &mut Header| it.stream.is_none() || it.exported <= self.applied.load(SeqCst);
        // The lock holds the reading back meanwhile.
        for Header { used, apps, stream, .. } in
            self.used.lock().expect("a panic aborts").extract_if(.., is_due)
        {
            match stream {
                Some(ids) if ids.rewinds() || ids.needs_records() => {
                    self.streams.lock().expect("a panic aborts").push(ids)
                }
                Some(ids) => ids.save(cluster, app)?,
                None => used_keys::save(cluster, app, &used, &apps)?,
            }
        }
        let date = self.read.load(SeqCst);
        if !self.has_reached_time(cluster)? || date <= self.applied.load(SeqCst) {
            return Ok(());
        }
        let version = cluster.edit(Edit::ExpireKeys(Time::from_millis(date)))?.version;
        await_ledgers("Expiring the exported cluster's keys", version, cluster)?;
        self.applied.store(date, SeqCst);
        Ok(())
    }

    /// Saves those of the streams' lines that have been held back, and are now due.
    pub fn save_streams(
        &self,
        cluster: &Cluster,
        app: &str,
        is_due: fn(&moved_streams::Ids) -> bool,
    ) -> Result<()> {
        self.streams
            .lock()
            .expect("a panic aborts")
            .extract_if(.., |it| is_due(it))
            .try_for_each(|it| it.save(cluster, app))
    }

    pub fn has_stream_lines(&self) -> bool {
        self.used.lock().expect("a panic aborts").iter().any(|it| it.stream.is_some())
    }

    /// Saves the streams' lines that wait for an import's records. All others were saved before their part ended.
    pub fn finish_streams(&self, cluster: &Cluster, app: &str) -> Result<()> {
        let unsorted = std::mem::take(&mut *self.used.lock().expect("a panic aborts"));
        self.streams.lock().expect("a panic aborts").extend(unsorted.into_iter().filter_map(|it| it.stream));
        self.save_streams(cluster, app, moved_streams::Ids::needs_records)
    }

    /// It does not wait, as the import must go on meanwhile.
    fn has_reached_time(&self, cluster: &Cluster) -> Result<bool> {
        let (time, mut was_ahead) = (self.time.load(SeqCst), self.was_ahead.lock().expect("a panic aborts"));
        if time > self.reached.load(SeqCst)
            && was_ahead.is_none_or(|then| then.elapsed() >= LOOK_AT_TIME_EVERY)
        {
            self.reached.store(cluster.status()?.frontier.as_millis(), SeqCst);
            *was_ahead = Some(Instant::now());
        }
        Ok(time <= self.reached.load(SeqCst))
    }
}

/// Returns once every member of every ledger has this version of the map.
pub fn await_ledgers(activity: &'static str, version: u64, cluster: &Cluster) -> Result<()> {
    wait(activity, LEDGERS_HEAR_WITHIN, || {
        let status = cluster.status()?;
        let is_member = |node| status.map.ledgers.iter().flat_map(|it| &it.members).any(|it| it.node == node);
        let mut members = status.roles.iter().filter(|it| it.role == Role::Ledger && is_member(it.node));
        let is_heard = status.map.version >= version && members.all(|it| it.map_version >= version);
        Ok((!is_heard).then(|| "a ledger has not heard of it".into()))
    })
}

fn parse_header(line: &[u8], cluster_time: Option<Time>) -> Result<Header, String> {
    let header: Header = serde_json::from_slice(line)
        .map_err(|_| r#"an export's first line is {"exported":N}, with N in Unix milliseconds"#)?;
    let is_ahead = |date: u64, now: Time| date > (now + MAX_AHEAD).as_millis();
    if is_ahead(header.exported, hence_net::wall())
        || cluster_time.is_some_and(|now| is_ahead(header.exported.max(header.time), now))
    {
        return Err(AHEAD.into());
    }
    if header.apps.iter().any(|name| name.len() > MAX_NAMESPACE_BYTES) {
        return Err("this names no app that can have been exported".into());
    }
    Ok(header)
}
