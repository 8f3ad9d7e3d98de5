//! Builds one index: opens it, lists its family's ids, has the app's executors add their entries, and makes its mark even.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hence_lattice::{Family, Key, Kind, Place, Text};
use hence_wire::index::{self, BUILD, Index, Phase};
use hence_wire::map::{Manifest, Map};
use hence_wire::message::survey::Selection;

use super::{is_built, mark_now, move_on, next_mark, publish, raise};
use crate::cluster::{Cluster, app_named, in_parallel};
use crate::commands::client::{Client, Request, Session, may_be_too_large};
use crate::commands::export_date::await_ledgers;
use crate::commands::import::await_barrier;
use crate::commands::scans::{scan, status_after_all_writes, with_retries};
use crate::commands::way::Way;
use crate::terminal::spinner;

const KEYS_A_CALL: usize = 250;
/// The most that a call takes of all its maps.
const FIELDS_A_CALL: u32 = 512;
const CALLS_AT_ONCE: usize = 8;
/// Where there is no terminal, progress is printed this often.
const LOG_EVERY: Duration = Duration::from_secs(10);
/// A build takes a new mark this often, which tells the controllers that it has not been [abandoned](super::resume).
pub const RENEW_EVERY: Duration = Duration::from_secs(8);

/// An id, whether it has entries from before, and in a map the field after which it is still to be done.
type Unbuilt = (Text, bool, Option<Text>);

pub struct Build<'a> {
    cluster: &'a Cluster,
    app: &'a str,
    name: &'a Text,
    index: &'a Index,
    is_of_map: bool,
}

impl<'a> Build<'a> {
    pub fn of(
        cluster: &'a Cluster,
        app: &'a str,
        manifest: &Manifest,
        name: &'a Text,
        index: &'a Index,
    ) -> Self {
        Build { cluster, app, name, index, is_of_map: manifest.families[&index.family].kind == Kind::Map }
    }

    /// `None` if it was built already.
    pub fn run(&self) -> Result<Option<String>> {
        let &Build { cluster, app, name, index, .. } = self;
        let (status, began) = (status_after_all_writes(cluster)?, Instant::now());
        if is_built(cluster, &status, app, name)? {
            return Ok(None);
        }
        let from = app_named(&status.map, app)?.index_phases.get(name).copied();
        let mut mark = next_mark(&status, from);
        let map = move_on(cluster, app, [(name, index, from)], Phase::Open(mark))?;
        let Some(count) = self.renewing(&mut mark, || self.fill(&map))? else {
            return Ok(Some(format!("The index {name} is built once {app} is started")));
        };
        let done = raise(map.namespace(app), name, index, mark);
        let status = publish(cluster, vec![done], &status_after_all_writes(cluster)?)?;
        // A second build may have begun meanwhile, but only a closing undoes this one.
        let is_open = mark_now(cluster, &status, app, name)?.is_some_and(|it| it % 2 == 0);
        ensure!(is_open, "another command has overtaken this one");
        Ok(Some(format!("Built the index {name} over {count} ids in {:.1} s", began.elapsed().as_secs_f64())))
    }

    /// Does `work`, and meanwhile moves the index on to later marks, unless another command has moved it.
    fn renewing<T>(&self, mark: &mut u64, work: impl FnOnce() -> T) -> T {
        let &Build { cluster, app, name, index, .. } = self;
        let renew = |mark: u64| {
            let from = Some(Phase::Open(mark));
            let next = next_mark(&cluster.status()?, from);
            move_on(cluster, app, [(name, index, from)], Phase::Open(next)).map(|_| next)
        };
        let (working, ended) = channel::<()>();
        std::thread::scope(|scope| {
            let _until_it_returns = working;
            scope.spawn(move || {
                while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                    *mark = renew(*mark).unwrap_or(*mark);
                }
            });
            work()
        })
    }

    /// Returns how many ids it has done, or `None` if that must wait for the app to have executors.
    pub fn fill(&self, map: &Map) -> Result<Option<usize>> {
        await_ledgers("Building an index", map.version, self.cluster)?;
        let ids = with_retries(|| self.list(map))?;
        let count = ids.len();
        if count > 0 && app_named(map, self.app)?.scale.max == 0 {
            return Ok(None);
        }
        await_barrier(self.cluster)?;
        self.add_all(ids).map(|()| Some(count))
    }

    /// The ids that have records or only a date, and those that have entries. An import may have emptied one of the latter.
    /// They are in the stores' order, so that a call reads few blocks.
    fn list(&self, map: &Map) -> Result<Vec<Unbuilt>> {
        let (manifest, [_, records]) = (&app_named(map, self.app)?.manifest, index::families_of(self.name));
        let family = |name: &str, kind| Family::new(map.namespace(self.app), name, kind);
        let families = [
            family(&self.index.family, manifest.families[&self.index.family].kind),
            family(&records, Kind::Set),
        ];
        let (status, mut ids) = (status_after_all_writes(self.cluster)?, BTreeMap::new());
        scan(self.cluster, &status, Selection::keys_of(families).with_renewable(), |page| {
            for Key { family, id } in page.heads()?.into_iter().filter(|key| families.contains(&key.family)) {
                *ids.entry((Place::of(&id), id)).or_default() |= family == families[1];
            }
            Ok(())
        })?;
        Ok(ids.into_iter().map(|((_, id), has_entries)| (id, has_entries, None)).collect())
    }

    fn add_all(&self, mut left: Vec<Unbuilt>) -> Result<()> {
        let (total, done, fields) = (left.len(), AtomicU64::new(0), AtomicU32::new(FIELDS_A_CALL));
        let (bar, logged) =
            (spinner(format!("Building the index {}", self.name)), Mutex::new(Instant::now()));
        let show = |more: usize| {
            let done = done.fetch_add(more as u64, Relaxed) + more as u64;
            let text = format!("Building the index {}: {done} of {total} ids", self.name);
            let mut logged = logged.lock().expect("a panic aborts");
            if bar.is_hidden() && logged.elapsed() > LOG_EVERY {
                *logged = Instant::now();
                eprintln!("{text}");
            }
            bar.set_message(text);
        };
        while !left.is_empty() {
            let client =
                Client::new(self.cluster, &self.cluster.status()?, self.app, true, Way::from_environment())?;
            let shares = left.chunks(left.len().div_ceil(CALLS_AT_ONCE).max(KEYS_A_CALL));
            let rest = in_parallel(&Vec::from_iter(shares.enumerate()), |&(number, share)| {
                let mut client = client.worker(number);
                let add = |keys: &[Unbuilt]| {
                    self.add(&mut client, keys, &fields).inspect(|rest| show(keys.len() - rest.len()))
                };
                share.chunks(KEYS_A_CALL).map(add).collect::<Result<Vec<_>>>()
            });
            left = rest.into_iter().collect::<Result<Vec<_>>>()?.concat().concat();
        }
        Ok(())
    }

    /// Returns what is left to do of these keys. Large records may break a call's limits, so a call that fails is halved: by its keys, and
    /// then by its `fields`.
    fn add(&self, client: &mut Client, keys: &[Unbuilt], fields: &AtomicU32) -> Result<Vec<Unbuilt>> {
        let mut count = fields.load(Relaxed);
        loop {
            let arguments =
                &serde_json::json!({ "name": self.name, "keys": keys, "fields": count }).to_string();
            let is_divisible = keys.len() > 1 || self.is_of_map && count > 1;
            let request = Request {
                function: BUILD,
                arguments,
                is_idempotent: true,
                is_divisible,
                ..Request::default()
            };
            match client.call(request, &mut Session::default()) {
                Ok(rest) => {
                    fields.store(FIELDS_A_CALL.min(count + count.div_ceil(8)), Relaxed);
                    return Ok(serde_json::from_str(&rest)?);
                }
                Err(error) if !is_divisible || !may_be_too_large(&error) => return Err(error),
                Err(_) if keys.len() == 1 => count /= 2,
                Err(_) => {
                    let (first, second) = keys.split_at(keys.len() / 2);
                    return Ok([self.add(client, first, fields)?, self.add(client, second, fields)?].concat());
                }
            }
        }
    }
}
