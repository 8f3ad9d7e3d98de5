use std::time::Duration;

use hence_causal::Time;
use hence_wire::Space;
use hence_wire::map::{Map, NodeId, Range, Role};
use hence_wire::message::control::{Effort, RangeReport};

use super::cost::Demand;
use super::{COPIES, StoreReport, Stores};

/// A report older than this may be of a disk that has since been lost.
pub const FRESH: Duration = Duration::from_millis(1500);

/// What is known of the stores.
pub struct StoreReports<'a> {
    pub map: &'a Map,
    stores: &'a Stores<'a>,
    /// Those that are up and may take ranges.
    pub fit: Vec<NodeId>,
    /// Whether so many stores are gone that three machines in two zones need those that an operator is
    /// draining. They then take ranges like any other, until enough stores are back.
    pub drains_suspended: bool,
}

impl<'a> StoreReports<'a> {
    pub fn new(map: &'a Map, stores: &'a Stores<'a>) -> StoreReports<'a> {
        let mut seen = StoreReports { map, stores, fit: Vec::new(), drains_suspended: false };
        let stays = |node: &NodeId| map.nodes[node].spare || !map.nodes[node].draining;
        let (staying, leaving): (Vec<_>, Vec<_>) =
            seen.all().filter(|&node| !seen.gone(node)).partition(stays);
        seen.drains_suspended = !leaving.is_empty() && !map.is_spread(&staying);
        seen.fit = seen.all().filter(|&node| seen.up(node) && !seen.draining(node)).collect();
        seen
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> + use<'a> {
        self.map.with_role(Role::Store).map(|(node, _)| node)
    }

    pub fn store_report(&self, node: NodeId) -> Option<&StoreReport<'a>> {
        let fresh = FRESH.min(self.map.settings.repair_after);
        self.stores.get(&node).filter(|store| store.map_version > 0 && store.silent < fresh)
    }

    pub fn up(&self, node: NodeId) -> bool {
        self.store_report(node).is_some()
    }

    /// How long ago it was last heard. `None` if it is no store.
    pub fn silence(&self, node: NodeId) -> Option<Duration> {
        self.map.address(node, Role::Store)?;
        Some(self.stores.get(&node).map_or(Duration::ZERO, |store| store.silent))
    }

    /// Down for long enough to be replaced, unless it gets a [reprieve](super::reprieve).
    pub fn gone(&self, node: NodeId) -> bool {
        self.silence(node).is_none_or(|silent| silent > self.map.settings.repair_after)
    }

    pub fn draining(&self, node: NodeId) -> bool {
        self.map.nodes.get(&node).is_some_and(|node| node.draining && (node.spare || !self.drains_suspended))
    }

    /// How many sets of replicas the fit stores make.
    pub fn groups(&self) -> usize {
        self.fit.len().div_ceil(COPIES).max(1)
    }

    /// What `node` says of the range, or of the one that it was just split from.
    fn report(&self, node: NodeId, range: &Range) -> Option<&'a RangeReport> {
        let reports = self.store_report(node)?.ranges;
        let report = reports.get(reports.partition_point(|report| report.span.last < range.span.last))?;
        (report.span.first <= range.span.first).then_some(report)
    }

    /// `None` unless `node` is up and has a whole copy.
    pub fn durable(&self, node: NodeId, range: &Range) -> Option<Time> {
        self.report(node, range)?.durable
    }

    /// Whether `node` is up and has rows of the range, if not all of them.
    pub fn has_part(&self, node: NodeId, range: &Range) -> bool {
        self.report(node, range).is_some_and(|report| report.durable.is_some() || report.bytes > 0)
    }

    /// `None` unless `node` is up and knows which of the range's records it still needs.
    pub fn released(&self, node: NodeId, range: &Range) -> Option<Time> {
        self.report(node, range)?.released
    }

    /// Whether `node` has held back trimming for long with rows of the range that it can neither read nor replace,
    /// though another replica is whole. It is then replaced, like a store that is gone.
    pub fn is_failing(&self, node: NodeId, range: &Range) -> bool {
        let (Some(released), None) = (self.released(node, range), self.durable(node, range)) else {
            return false;
        };
        // Replicas fold at different moments, less than a history apart.
        let limit = released + self.map.settings.history + self.map.settings.repair_after;
        // One that is leaving copies nothing, so its old rows say nothing of its disk.
        range.needs(node) && range.replicas.iter().any(|&other| self.durable(other, range) > Some(limit))
    }

    /// `None` unless `node` is up and has measured its disk.
    pub fn space(&self, node: NodeId) -> Option<Space> {
        self.store_report(node)?.space
    }

    /// `None` unless `node` is up and can tell how busy it is.
    pub fn effort(&self, node: NodeId) -> Option<Effort> {
        self.store_report(node)?.effort
    }

    /// The efforts of the fit stores together.
    pub fn all_effort(&self) -> Effort {
        self.fit.iter().filter_map(|&node| self.effort(node)).fold(Effort::default(), |sum, one| Effort {
            operations_per_second: sum.operations_per_second + one.operations_per_second,
            busy: sum.busy + one.busy,
        })
    }

    /// The part of all places that `node` has whole copies of.
    pub fn whole_width(&self, node: NodeId) -> f64 {
        let reports = self.store_report(node).into_iter().flat_map(|store| store.ranges);
        reports.filter(|report| report.durable.is_some()).map(|report| report.span.fraction()).sum()
    }

    /// What the range asks of each store, as its whole copies tell. Its bytes are the least that any
    /// reports, because a store counts in what it has yet to compact or sweep. If no copy is whole, they are those of
    /// the largest part.
    pub fn demand(&self, range: &Range) -> Demand {
        let reports = range.replicas.iter().filter_map(|&node| self.report(node, range));
        let part_of = |report: &RangeReport| range.span.fraction() / report.span.fraction();
        let (mut bytes, mut operations, mut count) = (f64::INFINITY, 0.0, 0.0_f64);
        for report in reports.filter(|report| report.durable.is_some()) {
            let part = part_of(report);
            bytes = bytes.min(report.bytes as f64 * part);
            operations += f64::from(report.operations_per_second) * part;
            count += 1.0;
        }
        if count == 0.0 {
            let parts =
                range.replicas.iter().chain(&range.leaving).filter_map(|&node| self.report(node, range));
            bytes = parts.map(|report| report.bytes as f64 * part_of(report)).fold(0.0, f64::max);
        }
        Demand { bytes, operations: operations / count.max(1.0), width: range.span.fraction() }
    }
}
