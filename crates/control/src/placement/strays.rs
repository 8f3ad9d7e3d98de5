//! Fitting the map to what stores really hold.
//!
//! A **stray** is a whole copy that a store has and the map does not list. After the registry has been
//! restored from an old snapshot, strays may be all there is: ranges have been split and moved since, the
//! replicas in the map have dropped their rows, and the ledgers no longer have the records. Stores keep
//! their strays, follow the ledgers for them, and report them like any other range. Two steps use them:
//!
//! 1. A range is cut wherever a store's copy begins or ends inside it. Each store then has each piece
//!    entirely or not at all, which is what copying and the rest of placement expect.
//! 2. A store with a stray takes the place of a replica that lacks the range, by an ordinary move that
//!    has nothing to copy. One that may not, because it is drained, or on the wrong machine or in the wrong
//!    failure domain, is listed as `leaving`, so that it answers reads and is copied from.
//!
//! Neither step gives up a copy, so a report that is out of date costs only time. Ranges never merge, so
//! the first step does nothing unless the map has gone back, or a store has restarted halfway through a copy.

use std::collections::BTreeSet;

use hence_lattice::{Place, Span};
use hence_wire::map::{Move, NodeId, Range};

use super::moves::{may_replace, planned, swapped};
use super::store_reports::StoreReports;

/// Cuts ranges at the ends of the stores' whole copies, and puts the strays among those to use.
pub fn reclaim(ranges: &mut Vec<Range>, seen: &StoreReports) {
    cut(ranges, seen);
    ranges.iter_mut().for_each(|range| enlist(range, seen));
}

fn cut(ranges: &mut Vec<Range>, seen: &StoreReports) {
    let reports = seen.all().filter_map(|node| seen.store_report(node)).flat_map(|store| store.ranges);
    let starts: BTreeSet<u64> = reports
        .filter(|report| report.durable.is_some())
        .flat_map(|report| [report.span.first.0, report.span.last.0.wrapping_add(1)])
        .collect();
    for mut range in std::mem::take(ranges) {
        let Span { first, last } = range.span;
        for &start in starts.range(first.0..=last.0).filter(|&&start| start > first.0) {
            ranges.push(Range { span: Span { last: Place(start - 1), ..range.span }, ..range.clone() });
            range.span.first = Place(start);
        }
        ranges.push(range);
    }
}

fn enlist(range: &mut Range, seen: &StoreReports) {
    let is_whole = |node: NodeId, range: &Range| seen.durable(node, range).is_some();
    let whole_replicas = range.replicas.iter().filter(|&&node| is_whole(node, range)).count();
    if whole_replicas == range.replicas.len() {
        return;
    }
    for holder in seen.all() {
        // A replica that is being let go in the usual way is called back only if no other is whole.
        let is_listed = if whole_replicas == 0 { range.needs(holder) } else { range.involves(holder) };
        if is_listed || !is_whole(holder, range) {
            continue;
        }
        let nodes = planned(range);
        let zones_without = |from: NodeId| seen.map.zones(&swapped(&nodes, from, holder));
        // A replica that has only just gone silent probably has the range still.
        let lacks_it = |node: NodeId| seen.gone(node) || (seen.up(node) && !is_whole(node, range));
        let replaced = (range.replicas.iter().copied())
            .filter(|&from| {
                nodes.contains(&from) && lacks_it(from) && may_replace(seen.map, &nodes, from, holder)
            })
            .max_by_key(|&from| (zones_without(from), seen.gone(from)));
        if let Some(from) = replaced.filter(|_| !seen.draining(holder)) {
            tracing::info!(span = ?range.span, "node {holder} replaces node {from}, as it has a whole copy");
            range.leaving.retain(|&node| node != holder);
            range.joining.push(Move {
                from,
                to: holder,
                source: holder,
                after: seen.map.version,
                is_for_absence: false,
            });
        } else if whole_replicas == 0 && !range.involves(holder) {
            tracing::info!(span = ?range.span, "node {holder} has a whole copy, and no replica does");
            range.leaving.push(holder);
        }
    }
}
