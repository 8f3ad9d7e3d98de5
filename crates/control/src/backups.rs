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
use hence_wire::import::Phase;
use hence_wire::map::{Map, NodeId};
use hence_wire::message::archive::{News, WriterReport};

const HURRY_FOR: Duration = Duration::from_secs(2);
/// An import does not wait for a backup that has got no more of its rows for this long.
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
    /// The import that is held back, the most that the backup has had of it, and since when.
    held: Option<(Time, f64, Moment)>,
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

    /// Whether the map's import, which the stores are ready for, is to wait while the backup copies its rows.
    pub fn holds_import(&mut self, map: &Map, now: Moment) -> bool {
        let Some(import) = map.import.as_ref().filter(|it| it.phase == Phase::Staging) else { return false };
        let copied = self.progress.filter(|_| self.target == target(map)).and_then(|it| it.import);
        let share = copied.filter(|(id, _)| *id == import.id).map_or(0.0, |(_, share)| share);
        self.held.take_if(|(id, most, _)| *id != import.id || *most < share);
        let (.., since) = *self.held.get_or_insert((import.id, share, now));
        map.backup.is_some() && share < 1.0 && now.since(since) < STUCK_AFTER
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

#[cfg(test)]
mod tests {
    use hence_wire::backup::Target;
    use hence_wire::import::Import;

    use super::*;

    #[test]
    fn an_import_waits_only_while_the_backup_gets_more_of_its_rows() {
        let (id, keep) = (Time(1), Duration::MAX);
        let (app, name, families, ends, earlier) = Default::default();
        let map = Map {
            import: Some(Import { id, app, name, families, ends, phase: Phase::Staging, earlier }),
            backup: Some(Target {
                id: 1,
                to: "/b".into(),
                access: None,
                label: 1,
                keep,
                renew_after: keep,
                hold_bytes: 0,
            }),
            ..Map::new([0; 32], Default::default())
        };
        let mut backups = Backups { target: Some(1), ..Backups::default() };
        // Its log goes on all the while.
        let released = (0..200).find(|&second| {
            let import = Some((id, second.min(50) as f64 / 100.0));
            backups.progress = Some(Progress { head: Time(second), import, ..Progress::default() });
            !backups.holds_import(&map, Moment(second * 1_000_000))
        });
        assert_eq!(released, Some(70));
    }
}
