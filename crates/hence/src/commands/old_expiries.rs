//! Converts the expiries that an earlier release left as jobs, after an upgrade, a restore or an import. It runs beside each
//! controller, and the first that is up does the work. [`hence_jobs::old_expiries`] has their format.
//!
//! Invariant: **gateways start no call of an app until all its keys have their dates.** So no call reads a key past its date, and no
//! old date replaces a new one.
//!
//! Invariant: **a record counts only if no other conversion has saved one since its expiries were read.** They share a
//! guard. So a record that was held up is refused once the work has been done by another.

use std::fs::File;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hence_causal::Time;
use hence_jobs::Hidden;
use hence_jobs::old_expiries::{self, Expiries, SLOTS};
use hence_lattice::{Elements, Json, Key, Selector, Text, Value, Write};
use hence_wire::Address;
use hence_wire::import::Phase;
use hence_wire::map::{Map, Node, NodeId, Role};
use hence_wire::message::admin::{Command, Edit, Reply, Status};
use hence_wire::message::read::Want;

use super::export_date::LEDGERS_HEAR_WITHIN;
use super::lost::{append_under, has_cleared};
use super::scans::status_after_all_writes;
use super::state::look_up;
use crate::cluster::{Cluster, ask};
use crate::terminal::wait;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Slots with about so many fields are read at one snapshot, and held in memory.
const FIELDS_AT_ONCE: u64 = 20_000;
const PAGE: u32 = 1000;
const KEYS_A_RECORD: usize = 4000;
/// So many threads read slots while records are being saved.
const READERS: usize = 4;

/// Runs it on a thread of its own.
pub fn spawn(cluster: &Cluster, node: NodeId, controller: Address) -> Result<()> {
    let cluster = Cluster::open(&cluster.dir)?;
    std::thread::Builder::new().name("old-expiries".into()).spawn(move || {
        loop {
            _ = watch(&cluster, node, controller);
            std::thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(())
}

/// Returns only if its controller does not answer.
fn watch(cluster: &Cluster, node: NodeId, controller: Address) -> Result<()> {
    let (mut connection, mut map) = (cluster.connect(controller)?, None::<Arc<Map>>);
    let mut trouble = String::new();
    loop {
        let command = Command::Map { newer_than: map.as_ref().map_or(0, |map| map.version) };
        if let Reply::Map { newer, .. } = ask(&mut connection, command, ANSWER_TIMEOUT)? {
            map = newer.or(map);
        }
        if map.as_deref().is_some_and(|map| due(map).next().is_some())
            && let Err(error) = convert_all(cluster, node).map_err(|error| format!("{error:#}"))
            && error != trouble
        {
            tracing::warn!("an earlier release's expiries have yet to be converted: {error}");
            trouble = error;
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// The apps that may have old expiries, and are being given no more.
fn due(map: &Map) -> impl Iterator<Item = &Text> {
    let importing =
        hence_jobs::imports::with_jobs(map).filter(|it| it.phase != Phase::Staging).map(|it| &it.app);
    let apps = map.apps.iter().filter(|(_, app)| app.has_old_expiries && map.restoring.is_none());
    apps.map(|(name, _)| name).filter(move |&name| Some(name) != importing)
}

fn convert_all(cluster: &Cluster, node: NodeId) -> Result<()> {
    let Status { roles, map, .. } = cluster.status()?;
    if roles.iter().find(|it| it.role == Role::Controller && it.up).is_none_or(|first| first.node != node) {
        return Ok(());
    }
    let import = old_expiries::last_import(&map);
    let end = |apps| cluster.edit(Edit::EndOldExpiries { apps, import }).map(drop);
    let (with_jobs, others): (Vec<_>, Vec<_>) =
        due(&map).cloned().partition(|app| old_expiries::may_be_in(&map.apps[app]));
    if !others.is_empty() {
        end(others)?;
    }
    if with_jobs.is_empty() {
        return Ok(());
    }
    let all_written = status_after_all_writes(cluster)?.frontier;
    let surveys =
        with_jobs.iter().map(|app| (app, Conversion::survey(cluster, map.namespace(app), all_written)));
    let mut conversions = Vec::from_iter(surveys);
    // No app waits behind a larger one, and one app's lost keys hold up no other.
    conversions.sort_by_key(|(_, conversion)| conversion.as_ref().map_or(0, |it| it.groups.len()));
    let convert = |(app, conversion): (&Text, Result<Conversion>)| {
        conversion?.run().and_then(|()| end(vec![app.clone()]))
    };
    Vec::from_iter(conversions.into_iter().map(convert)).into_iter().collect()
}

/// Of one app.
struct Conversion<'a> {
    cluster: &'a Cluster,
    namespace: &'a str,
    /// It reads at this snapshot or later, and its first record has seen no more.
    first: Time,
    /// The queues of the slots that have any field, in groups that are read together.
    groups: Vec<Vec<Text>>,
}

impl<'a> Conversion<'a> {
    fn survey(cluster: &'a Cluster, namespace: &'a str, all_written: Time) -> Result<Self> {
        let status = cluster.status()?;
        ensure!(status.frontier >= all_written, "the frontier is behind");
        let mut this = Conversion { cluster, namespace, first: status.frontier, groups: Vec::new() };
        let queues = Vec::from_iter(SLOTS.flat_map(old_expiries::queues));
        let sizes = this.read(&status, queues.iter().map(|id| (id.clone(), Selector::Size)))?;
        let mut fields = 0;
        for (queues, sizes) in queues.chunks(2).zip(sizes.chunks(2)) {
            let size: u64 = sizes.iter().filter_map(|it| it.size()).sum();
            match this.groups.last_mut() {
                _ if size == 0 => {}
                Some(group) if fields < FIELDS_AT_ONCE => group.extend_from_slice(queues),
                _ => {
                    this.groups.push(queues.into());
                    fields = 0;
                }
            }
            fields += size;
        }
        Ok(this)
    }

    fn run(&self) -> Result<()> {
        let last = std::thread::scope(|scope| {
            let (give, groups) = sync_channel(0);
            for reader in 0..READERS {
                let (give, own) = (give.clone(), self.groups.iter().skip(reader).step_by(READERS));
                scope.spawn(move || {
                    own.map(|queues| self.records_for(queues)).all(|it| give.send(it).is_ok())
                });
            }
            drop(give);
            groups.into_iter().try_fold(self.first, |last, records| {
                records?.into_iter().try_fold(last, |last, writes| self.save(writes, last))
            })
        })?;
        wait("Converting expiries", LEDGERS_HEAR_WITHIN, || {
            let is_done = last == self.first || has_cleared(self.cluster, &self.cluster.status()?, last);
            Ok((!is_done).then(|| "gateways may still read from before that".into()))
        })
    }

    /// Returns the time of the record, which follows the one at `last`.
    fn save(&self, writes: Vec<Write>, last: Time) -> Result<Time> {
        append_under(Some(Hidden::Jobs.family(self.namespace).0.into()), self.cluster, 0, writes, last)
    }

    /// The writes of each record that converts the expiries in these queues, which are all that their slots have.
    fn records_for(&self, queues: &[Text]) -> Result<Vec<Vec<Write>>> {
        let status = self.cluster.status()?;
        ensure!(status.frontier >= self.first, "the frontier is behind");
        let (mut expiries, mut unread) =
            (Expiries::default(), Vec::from_iter(queues.iter().map(|id| (id.clone(), None))));
        while !unread.is_empty() {
            let pages = unread.iter().cloned().map(|(id, after)| (id, Selector::Page { after, limit: PAGE }));
            let pages = self.read(&status, pages)?;
            for ((queue, after), fields) in std::mem::take(&mut unread).into_iter().zip(pages) {
                let page = Vec::from_iter(fields.page(after.as_deref(), PAGE));
                page.iter().for_each(|(name, json)| expiries.add(&queue, name, json));
                unread.extend(page.get(PAGE as usize - 1).map(|&(last, _)| (queue, Some(last.into()))));
            }
        }
        let (mut expiries, mut records) = (expiries.0.into_values(), Vec::<Vec<Write>>::new());
        while let mut some = Vec::from_iter(expiries.by_ref().take(KEYS_A_RECORD))
            && !some.is_empty()
        {
            let whole = Selector::Page { after: None, limit: u32::MAX };
            let dates = self.read(&status, some.iter().map(|it| (it.dates(), whole.clone())))?;
            for (expiry, dates) in some.iter_mut().zip(dates) {
                dates.page(None, u32::MAX).for_each(|(name, _)| expiry.add_date(name));
            }
            records.push(old_expiries::conversion(self.namespace, some));
        }
        records.push(old_expiries::last_writes(self.namespace, queues));
        Ok(records)
    }

    fn read(
        &self,
        status: &Status,
        parts: impl Iterator<Item = (Text, Selector)>,
    ) -> Result<Vec<Arc<Elements<Json>>>> {
        let family = Hidden::Jobs.family(self.namespace);
        let wants = parts.map(|(id, selector)| Want { key: Key { family, id }, selector }).collect();
        let fields = |value| match value {
            Value::Map(fields) => Ok(fields),
            _ => bail!("a store has answered with something else than a map"),
        };
        look_up(self.cluster, status, wants)?.into_iter().map(fields).collect()
    }
}

/// Fails if an earlier release has these nodes' folders on a full disk. It answers reads there, and this one would not.
pub fn check_room(map: &Map, nodes: &[Node]) -> Result<()> {
    let Some((app, _)) = map.apps.iter().find(|(_, app)| old_expiries::may_be_in(app)) else { return Ok(()) };
    for (folder, format) in nodes.iter().flat_map(crate::node::data_folders) {
        let free = File::open(&folder).and_then(|it| hence_disk::free_bytes(&it)).ok();
        ensure!(
            format.has_claimed(&folder) || free.is_none_or(|free| free > map.settings.disk_reserve_bytes),
            "the disk of {} is full, and this release must rewrite the expiries of {app} before it serves that app: \
             go on with the earlier version until over {} MiB are free",
            folder.display(),
            map.settings.disk_reserve_bytes >> 20
        );
    }
    Ok(())
}
