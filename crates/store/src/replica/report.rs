//! What a store tells the controllers in each heartbeat. Placement and the ledgers' trimming go by it.
//!
//! Invariant: a range is reported as durable only while it is whole, and only once the frontier has moved since the disk was
//! opened. Until then the rows may be too old for the ledgers to bring up to date.

use std::time::Duration;

use hence_causal::Time;
use hence_follow::Follower;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use hence_wire::Moment;
use hence_wire::import::{Import, Phase};
use hence_wire::map::Map;
use hence_wire::message::control::{Detail, Missing, RangeReport, Report};

use super::Replica;
use super::copy::Copy;
use crate::engine::Version;
use crate::history::{Generation, History};

/// This bounds the size of a heartbeat.
const MAX_MISSING_SPANS: usize = 4096;
/// A frontier that has stood for this long is worth telling an operator about.
const STALLED: Duration = Duration::from_secs(2);

impl Replica {
    pub fn report(&mut self, now: Moment) -> Report {
        let version = self.engine.version();
        let ranges = self.range_reports(&version, now);
        let damaged = self.damaged.iter().count();
        let warning = (damaged > 0)
            .then(|| format!("{damaged} spans of keys are damaged here, and wait for a sound copy"));
        Report {
            waiting_for: self.waiting_for(&ranges, &version, now),
            warnings: Vec::from_iter(warning),
            gauges: self
                .gauges(ranges.len(), &version)
                .into_iter()
                .map(|(name, reading)| (name.into(), reading))
                .collect(),
            missing: (self.advanced.is_some() || self.held.is_empty()).then(|| self.missing(&version)),
            saved: self.follower.as_ref().map(Follower::saved).unwrap_or_default(),
            detail: Detail::Store(self.with_strays(ranges)),
            ..Report::default()
        }
    }

    fn range_reports(&mut self, version: &Version, now: Moment) -> Vec<RangeReport> {
        let newest = self.history.as_ref().map(|history| &history.newest);
        let disk_bytes = version.file_bytes as f64;
        let whole: f64 =
            newest.into_iter().flat_map(|newest| newest.whole.iter()).map(|span| span.fraction()).sum();
        // Rows that are set aside need the records since, if they can be read again. Ledgers wait for them as they
        // would for a store that is down: until it has caught up, or has been replaced.
        let released = |span: Span, base: Time| {
            let set_aside = version.set_aside.iter().filter(|kept| kept.spans.overlaps(span));
            set_aside.filter_map(|kept| kept.base).fold(base, Time::min)
        };
        let lasting = newest.map(|newest| lasting(newest, &self.map, version)).unwrap_or_default();
        let sound_or_damaged = lasting.union(&self.damaged);
        let ranges = self.load.sample(now).map(|(span, operations_per_second)| {
            let newest = newest.filter(|_| self.advanced.is_some());
            let released = newest.map(|newest| released(span, newest.base));
            // Places are hashes, so bytes are spread evenly over them but for the odd huge key.
            let sound: f64 = newest.map_or(0.0, |_| lasting.within(span).map(Span::fraction).sum());
            let bytes = ((disk_bytes - version.staged_bytes as f64) * sound / whole) as u64;
            let newest = newest.filter(|_| lasting.covers(span));
            RangeReport {
                span,
                durable: newest.map(|newest| newest.base),
                released,
                is_damaged: bytes > 0 && newest.is_none() && sound_or_damaged.covers(span),
                bytes,
                operations_per_second,
            }
        });
        ranges.collect()
    }

    fn waiting_for(&self, ranges: &[RangeReport], version: &Version, now: Moment) -> Vec<String> {
        let mut waiting_for = Vec::new();
        let lacking =
            ranges.iter().filter(|range| range.durable.is_none() && self.needed.covers(range.span)).count();
        if lacking > 0 && self.lacks_room && !version.set_aside_files().is_empty() {
            waiting_for.push(format!(
                "room to copy {lacking} ranges beside the rows that it cannot read, which it keeps until three other \
                 stores have them: add a store, or make its disk larger"
            ));
        } else if self.advanced.is_none_or(|advanced| now.since(advanced) > STALLED) {
            let slowest = self.follower.as_ref().and_then(Follower::slowest);
            waiting_for.extend(slowest.map(|ledger| format!("ledger {ledger} to close a time")));
        } else if lacking > 0 {
            waiting_for.push(format!("copies of {lacking} ranges from their other replicas"));
        }
        waiting_for
    }

    fn gauges(&self, ranges: usize, version: &Version) -> Vec<(&str, f64)> {
        let history_bytes = self.history.as_ref().map_or(0, History::weight) as f64;
        vec![
            ("copy_backlog_bytes", self.copies.iter().map(|copy| copy.weight).sum::<usize>() as f64),
            ("disk_bytes", version.file_bytes as f64),
            ("history_bytes", history_bytes),
            ("index_bytes", self.engine.index_bytes() as f64),
            ("ranges", ranges as f64),
            ("staged_bytes", version.staged_bytes as f64),
            ("runs", version.runs.len() as f64),
        ]
    }

    fn missing(&self, version: &Version) -> Box<Missing> {
        let spans =
            self.lacking(Copy::has_pages).difference(&self.damaged.difference(self.rereader.unreadable()));
        let unfitted = self.rereader.unfitted(&version.set_aside).intersection(&self.held);
        let spans = spans.union(&unfitted);
        let listed: Spans = spans.iter().take(MAX_MISSING_SPANS).collect();
        Box::new(Missing {
            strays: self.whole().intersection(&self.strays).iter().collect(),
            spans: listed.iter().collect(),
            untold: listed.intersection(self.rereader.untold()).iter().collect(),
            awaits_room: !unfitted.is_empty(),
            rereads: self.rereader.rounds,
            frontier: self.history.as_ref().map(History::frontier).unwrap_or_default(),
            last_import: version.imports.last(),
            files: self.rereader.unopened().take(MAX_MISSING_SPANS).cloned().collect(),
        })
    }

    /// Adds the whole spans that `reports` leave out: strays, and parts of ranges that are wider in the map than
    /// on this disk. A part takes the place of its range's report, so that the result is in order and disjoint.
    fn with_strays(&self, mut reports: Vec<RangeReport>) -> Vec<RangeReport> {
        let Some(History { newest, .. }) = self.history.as_ref().filter(|_| self.advanced.is_some()) else {
            return reports;
        };
        // A range that lacks only what is damaged is no stray: it is being repaired where it is.
        let ours = newest.whole.union(&self.damaged);
        let listed: Spans = reports.iter().map(|it| it.span).filter(|&span| ours.covers(span)).collect();
        // Nor are the first installments of a copy, at whose ends the range would be cut.
        let unlisted = newest.whole.difference(&listed).difference(&self.in_installments);
        // Nor are the pieces between damaged ids, which may be thousands. Copies still find those, by asking any store.
        let is_beside_damage = |span: &Span| {
            let neighbours = [span.first.0.checked_sub(1), span.last.0.checked_add(1)];
            neighbours.into_iter().flatten().any(|place| self.damaged.contains(Place(place)))
        };
        let unlisted = Spans::from_iter(unlisted.iter().filter(|span| !is_beside_damage(span)));
        let elsewhere = unlisted.complement();
        reports.retain(|report| elsewhere.covers(report.span));
        let durable = Some(newest.base);
        reports.extend(unlisted.iter().map(|span| RangeReport {
            span,
            released: durable,
            durable,
            is_damaged: false,
            bytes: 0,
            operations_per_second: 0,
        }));
        reports.sort_by_key(|report| report.span);
        reports
    }
}

/// The whole spans, less those that will stop being whole when the record of a committed import comes.
fn lasting(newest: &Generation, map: &Map, version: &Version) -> Spans {
    let is_coming = |import: &&Import| match import.phase {
        Phase::Committing => version.imports.time_of(import.id).is_none_or(|time| newest.base < time),
        Phase::Committed(time) => newest.base < version.imports.time_of(import.id).unwrap_or(time),
        _ => false,
    };
    let Some(import) = map.import.as_ref().filter(is_coming) else { return newest.whole.clone() };
    let staging = version.staging.as_ref().filter(|staging| staging.import == import.id);
    staging.map(|staging| staging.prepared_spans.intersection(&newest.whole)).unwrap_or_default()
}
