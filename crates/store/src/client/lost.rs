//! Which keys have no good copy, by what the stores last told a controller.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use hence_wire::map::{NodeId, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::control::Detail;

/// The places that no store which is up can read.
#[derive(Clone, Debug, PartialEq)]
pub struct Lost {
    spans: Spans,
    /// Where some store has yet to tell a lost table's ids from the others.
    untold: Spans,
    /// The stores that are down, or have yet to say what they have. Any of them may hold a good copy, even one
    /// that the map gives no part in these spans.
    pub unheard: Vec<NodeId>,
    /// How many times each of the others has tried again to read what it has set aside.
    pub rereads: BTreeMap<NodeId, u64>,
    /// The tables that cover some of these places and do not say which ids they had, by store. Such a table counts
    /// with its whole span, so most of the ids there may have sound rows in other files.
    pub files: BTreeSet<(NodeId, String)>,
    /// Every store that lacks anything has heeded the deletions up to this time.
    frontier: Time,
}

impl Lost {
    /// A place counts if some store that is to hold it is up, and every store that is up lacks it.
    pub fn of(status: &Status) -> Lost {
        let (mut missing, mut rereads, mut whole) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (mut files, mut untold, mut frontier) = (Vec::new(), Vec::new(), Time::MAX);
        for store in status.roles.iter().filter(|role| role.role == Role::Store && role.up) {
            if let (Some(report), Detail::Store(ranges)) = (&store.report.missing, &store.report.detail) {
                missing.insert(store.node, Spans::from_iter(report.spans.iter().copied()));
                rereads.insert(store.node, report.rereads);
                files.extend(report.files.iter().map(|file| (store.node, file)));
                untold.extend(&report.untold);
                if !report.spans.is_empty() {
                    frontier = frontier.min(report.frontier);
                }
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
        Lost {
            spans,
            frontier,
            untold: untold.into_iter().collect(),
            files: files.into_iter().map(|(node, file)| (node, file.name.clone())).collect(),
            unheard: stores.filter(|node| !missing.contains_key(node)).collect(),
            rereads,
        }
    }

    /// The places that may be deleted. A large table's ids are told from the others some at a time, as those before
    /// become whole, and until then the rest of its span must not go with them.
    pub fn told(&self) -> Spans {
        self.spans.difference(&self.untold)
    }

    /// Whether some places are not [told](Lost::told).
    pub fn has_untold(&self) -> bool {
        self.told() != self.spans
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

    /// The part of what was `deleted` at `time` that is lost still, as no store has seen the record: one with nothing
    /// whole follows the ledgers only from its start. It is `None` until the rest can be read.
    pub fn left_by_deletion(status: &Status, deleted: &Spans, time: Time) -> Option<Spans> {
        let reports =
            status.roles.iter().filter(|role| role.up).filter_map(|role| match &role.report.detail {
                Detail::Store(ranges) => Some(ranges),
                _ => None,
            });
        let whole = reports.flatten().filter(|range| range.durable >= Some(time)).map(|range| range.span);
        // A range with other damage is not whole, and its replicas then say only that these are not missing.
        let Lost { spans: lost, frontier, unheard, .. } = Lost::of(status);
        let damaged = status.map.ranges.iter().map(|range| range.span).filter(|&span| lost.overlaps(span));
        let left = deleted.intersection(&lost);
        let awaits_room = status
            .roles
            .iter()
            .any(|role| role.up && role.report.missing.as_ref().is_some_and(|it| it.awaits_room));
        let is_current = left.is_empty() || frontier >= time && unheard.is_empty() && !awaits_room;
        (is_current && deleted.difference(&whole.chain(damaged).collect()).is_empty()).then_some(left)
    }

    /// Narrows both to what has been lost in every report since this one, as only that has been read again. Returns
    /// a store that has yet to do so.
    pub fn recheck(&mut self, latest: &mut Lost) -> Option<NodeId> {
        self.spans = self.spans.intersection(&latest.spans);
        latest.spans = self.spans.clone();
        // The round that was under way at first may have passed the spans already.
        // A store that restarts counts from zero.
        for (&node, &rounds) in &latest.rereads {
            self.rereads.entry(node).and_modify(|first| *first = rounds.min(*first)).or_insert(rounds);
        }
        latest.rereads.iter().find(|&(node, &rounds)| rounds < self.rereads[node] + 2).map(|(node, _)| *node)
    }
}
