//! Which keys have no good copy, by what the stores last told a controller.

use std::collections::{BTreeMap, BTreeSet};

use causal::Time;
use lattice::{Place, Span};
use wire::map::{NodeId, Role};
use wire::message::admin::Status;
use wire::message::control::Detail;

use lattice::spans::Spans;

/// The places that no store which is up can read.
#[derive(Clone, Debug, PartialEq)]
pub struct Lost {
    spans: Spans,
    /// The stores that are down, or have yet to say what they have. Any of them may hold a good copy, even one
    /// that the map gives no part in these spans.
    pub unheard: Vec<NodeId>,
    /// How many times each of the others has tried again to read what it has set aside.
    pub rereads: BTreeMap<NodeId, u64>,
    /// The tables that cover some of these places and do not say which ids they had, by store. Such a table counts
    /// with its whole span, so most of the ids there may have sound rows in other files.
    pub files: BTreeSet<(NodeId, String)>,
    /// The stores that have rows in these places which are not known to be damaged, though they cannot use them.
    pub unusable: BTreeSet<NodeId>,
}

impl Lost {
    /// A place counts if some store that is to hold it is up, and every store that is up lacks it.
    pub fn of(status: &Status) -> Lost {
        let (mut missing, mut rereads, mut whole) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (mut files, mut unusable) = (Vec::new(), Vec::new());
        for store in status.roles.iter().filter(|role| role.role == Role::Store && role.up) {
            if let (Some(report), Detail::Store(ranges)) = (&store.report.missing, &store.report.detail) {
                missing.insert(store.node, Spans::from_iter(report.spans.iter().copied()));
                rereads.insert(store.node, report.rereads);
                files.extend(report.files.iter().map(|file| (store.node, file)));
                unusable.extend(report.unusable.iter().map(|&span| (store.node, span)));
                whole.extend(&report.strays);
                whole.extend(ranges.iter().filter(|range| range.durable.is_some()).map(|range| range.span));
            }
        }
        let mut spans = Vec::new();
        for range in &status.map.ranges {
            let holders = missing.iter().filter(|&(&node, _)| range.involves(node));
            let lacking = holders.map(|(_, spans)| Spans::from_iter(spans.within(range.span)));
            spans.extend(lacking.reduce(|a, b| a.intersection(&b)).unwrap_or_default().iter());
        }
        let stores = status.map.with_role(Role::Store).map(|(node, _)| node);
        let spans = Spans::from_iter(spans).difference(&whole.into_iter().collect());
        files.retain(|(_, file)| spans.overlaps(file.span));
        unusable.retain(|&(_, span)| spans.overlaps(span));
        Lost {
            spans,
            unusable: unusable.into_iter().map(|(node, _)| node).collect(),
            files: files.into_iter().map(|(node, file)| (node, file.name.clone())).collect(),
            unheard: stores.filter(|node| !missing.contains_key(node)).collect(),
            rereads,
        }
    }

    /// Whether to give these places up could erase rows that no damage is known to have touched (rule 90).
    pub fn may_have_sound_rows(&self) -> bool {
        !self.files.is_empty() || !self.unusable.is_empty()
    }

    /// They are in order.
    pub fn spans(&self) -> Vec<Span> {
        self.spans.iter().collect()
    }

    /// Whether every key has a good copy, as far as is known.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Whether the keys with this id are among them.
    pub fn contains(&self, id: &str) -> bool {
        self.spans.contains(Place::of(id))
    }

    /// The part of all places that they are.
    pub fn fraction(&self) -> f64 {
        self.spans.iter().map(Span::fraction).sum()
    }

    /// Whether these places can be read again, by a `status` from after a record at `time` gave them up.
    pub fn is_over(&self, status: &Status, time: Time) -> bool {
        let reports =
            status.roles.iter().filter(|role| role.up).filter_map(|role| match &role.report.detail {
                Detail::Store(ranges) => Some(ranges),
                _ => None,
            });
        let whole = reports.flatten().filter(|range| range.durable >= Some(time)).map(|range| range.span);
        // A range with other damage is not whole, and its replicas then say only that these are not missing.
        let lost = Lost::of(status).spans;
        let damaged = status.map.ranges.iter().map(|range| range.span).filter(|&span| lost.overlaps(span));
        self.spans.intersection(&lost).is_empty()
            && self.spans.difference(&whole.chain(damaged).collect()).is_empty()
    }

    /// Keeps only what `later` has too.
    pub fn confirm(&mut self, later: &Lost) {
        self.spans = self.spans.intersection(&later.spans);
    }
}
