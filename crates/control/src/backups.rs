//! What a controller has heard from the writers of the continuous backup.
//!
//! It passes that on: to the ledgers, which hold their trim back, to the other writers, which stand by, and to
//! operators. All of it is a hint. A controller that has restarted knows nothing, and so has the ledgers keep all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::backup::{BackupStatus, Progress};
use hence_wire::import::{Import, Phase};
use hence_wire::map::{Map, NodeId};
use hence_wire::message::archive::{News, WriterReport};

const HURRY_FOR: Duration = Duration::from_secs(2);
/// An import does not wait for a backup that has committed nothing for this long.
const STUCK_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Backups {
    /// The id of the backup that the rest is about.
    target: Option<u64>,
    progress: Option<Progress>,
    busy_until: BTreeMap<NodeId, Moment>,
    failures: BTreeMap<NodeId, String>,
    damage: BTreeMap<NodeId, Option<String>>,
    since: Option<Moment>,
    /// When the progress last grew, or else when an import first waited for some.
    moved: Option<Moment>,
    awaited_until: Moment,
}

impl Backups {
    /// Takes a writer's report, and answers it. `date` is the median of the wall clocks.
    pub fn hear(
        &mut self,
        report: WriterReport,
        map: &Arc<Map>,
        frontier: Time,
        date: Time,
        now: Moment,
    ) -> News {
        if self.target != target(map) {
            *self = Backups {
                target: target(map),
                since: Some(now),
                awaited_until: self.awaited_until,
                ..Backups::default()
            };
        }
        if let Some(node) =
            report.node.filter(|it| report.target == self.target && map.nodes.contains_key(it))
        {
            if report.progress.map(|it| it.head) > self.progress.map(|it| it.head) {
                self.progress = report.progress;
                self.moved = Some(now);
            }
            self.busy_until.insert(node, now + report.busy_for);
            self.damage.insert(node, report.damage);
            self.failures.remove(&node);
            self.failures.extend(report.failure.map(|failure| (node, failure)));
        }
        let is_wanted = map.rank() > report.map && self.target.or(report.target).is_some();
        let busy = self.busy_until.iter().find(|&(&node, &until)| Some(node) != report.node && now < until);
        News {
            asked: report.asked,
            map: is_wanted.then(|| map.clone()),
            frontier,
            date,
            target: self.target,
            progress: self.progress,
            busy: busy.map(|(&node, _)| node),
            is_awaited: now < self.awaited_until,
        }
    }

    /// Notes that a command has begun to wait for the backup.
    pub fn hurry(&mut self, now: Moment) {
        self.awaited_until = now + HURRY_FOR;
    }

    /// Whether the map's import is to stay prepared, as the backup is still copying its rows.
    pub fn holds_import(&mut self, map: &Map, now: Moment) -> bool {
        let is_ending = |it: &&Import| it.phase == Phase::Staging && !it.ends.contains(&None);
        let Some(import) = map.import.as_ref().filter(is_ending) else { return false };
        let copied = self.progress.filter(|_| self.target == target(map)).and_then(|it| it.import);
        map.backup.is_some()
            && copied != Some(import.id)
            && now.since(*self.moved.get_or_insert(now)) < STUCK_AFTER
    }

    /// See [`Pulse::backed_up`](hence_wire::message::control::Pulse::backed_up).
    pub fn head(&self, map: &Map) -> Option<Time> {
        let progress = self.progress.filter(|_| self.target == target(map));
        map.backup.as_ref().map(|_| progress.unwrap_or_default().head)
    }

    pub fn status(&self, map: &Map) -> BackupStatus {
        if self.target != target(map) {
            return BackupStatus::default();
        }
        BackupStatus {
            progress: self.progress,
            failures: self.failures.clone().into_iter().collect(),
            damage: self.damage.values().flatten().next().cloned(),
            since: self.since,
        }
    }
}

fn target(map: &Map) -> Option<u64> {
    map.backup.as_ref().map(|target| target.id)
}
