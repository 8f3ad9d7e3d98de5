//! Which keys have no good copy, by what the stores last told a controller.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Place, Salvage, Span, Write};
use hence_wire::import::Phase;
use hence_wire::map::{NodeId, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::control::{Detail, Flaw, Imported, Salvageable};

use hence_lattice::spans::Spans;

/// The places that no store which is up can read.
#[derive(Clone, Debug, PartialEq)]
pub struct Lost {
    spans: Spans,
    /// Where some store has yet to tell a lost table's ids from the others. A remedy leaves that for later (rule 147).
    untold: Spans,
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
    /// Where those rows cannot be salvaged whole, by store.
    in_pieces: Vec<(NodeId, Spans)>,
    /// The rows that can be salvaged, by store. The best come first.
    salvageable: Vec<(NodeId, Salvageable)>,
    /// The last import that the map or some store knows to have taken effect, and whether a ledger has lost its record.
    last_import: Option<(Imported, bool)>,
    /// Every store that lacks anything has heeded the remedies up to this time.
    frontier: Time,
}

/// How the cluster can go on without what is lost.
pub struct Remedy {
    /// Each is for a record of its own.
    pub writes: Vec<Write>,
    /// Whether they could erase rows that no damage is known to have touched, and that nothing as good replaces (rule 90).
    pub may_erase_sound_rows: bool,
    /// Whether every place goes on from rows that are whole.
    pub is_whole: bool,
}

impl Lost {
    /// A place counts if some store that is to hold it is up, and every store that is up lacks it.
    pub fn of(status: &Status) -> Lost {
        let (mut missing, mut rereads, mut whole) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (mut files, mut unusable, mut in_pieces, mut salvageable) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut untold, mut imports, mut frontier) = (Vec::new(), Vec::new(), Time::MAX);
        for store in status.roles.iter().filter(|role| role.role == Role::Store && role.up) {
            if let (Some(report), Detail::Store(ranges)) = (&store.report.missing, &store.report.detail) {
                missing.insert(store.node, Spans::from_iter(report.spans.iter().copied()));
                rereads.insert(store.node, report.rereads);
                files.extend(report.files.iter().map(|file| (store.node, file)));
                unusable.extend(report.unusable.iter().map(|&span| (store.node, span)));
                salvageable.extend(report.salvageable.iter().map(|rows| (store.node, rows.clone())));
                let complete = report.salvageable.iter().filter(|rows| rows.flaw != Flaw::Damaged);
                let complete = complete.flat_map(|rows| &rows.spans).copied().collect();
                in_pieces.push((
                    store.node,
                    Spans::from_iter(report.unusable.iter().copied()).difference(&complete),
                ));
                untold.extend(&report.untold);
                imports.extend(report.last_import);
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
        unusable.retain(|&(_, span)| spans.overlaps(span));
        salvageable.retain(|(_, rows)| rows.spans.iter().any(|&span| spans.overlaps(span)));
        let is_lost =
            |time| status.map.lost_records().any(|(ledger, loss)| ledger == 0 && loss.contains(time));
        // A record that is lost has taken effect only if a store says so.
        imports.extend(status.map.import.as_ref().and_then(|import| match import.phase {
            Phase::Committed(time) | Phase::Done(time) if !is_lost(time) => {
                Some(Imported { id: import.id, time })
            }
            _ => None,
        }));
        // A store that began with nothing after an import's record has taken a repeat for that.
        let last_import = imports.into_iter().max_by_key(|import| (import.id, Reverse(import.time)));
        let last_import = last_import.map(|import| (import, is_lost(import.time)));
        salvageable.sort_by_key(|(_, it)| {
            // Rule 215: only rows from before an import can take in keys from both sides of it, and they need its record.
            let is_on_worse_side =
                last_import.is_some_and(|(import, is_lost)| (it.base < import.time) == is_lost);
            // Rule 213: replicas cut an id into different blocks, so one may have keys that another has lost.
            // Newer rows have more of what a ledger lost. After a fork they lack more of the branch that goes on.
            let age = if it.flaw == Flaw::Forked { it.base.0 } else { !it.base.0 };
            (it.flaw, it.flaw == Flaw::Damaged && is_on_worse_side, Reverse(it.sound_keys), age)
        });
        Lost {
            spans,
            last_import,
            frontier,
            untold: untold.into_iter().collect(),
            salvageable,
            in_pieces,
            unusable: unusable.into_iter().map(|(node, _)| node).collect(),
            files: files.into_iter().map(|(node, file)| (node, file.name.clone())).collect(),
            unheard: stores.filter(|node| !missing.contains_key(node)).collect(),
            rereads,
        }
    }

    /// Whether these places have rows that no damage is known to have touched.
    pub fn may_have_sound_rows(&self) -> bool {
        !self.files.is_empty() || !self.unusable.is_empty()
    }

    /// Whether some store has undamaged rows in these places, which a ledger's recovery has left out of step.
    pub fn has_disputed_rows(&self) -> bool {
        self.salvageable.iter().any(|(_, rows)| rows.flaw != Flaw::Damaged)
    }

    /// Salvages the best rows that there are for each place, and gives up the rest. The ledgers have every record
    /// after `trimmed`.
    pub fn remedy(&self, trimmed: Time) -> Remedy {
        let (mut rest, mut salvages) = (self.told(), Vec::new());
        // Rule 215. Where damaged rows are chosen, every other store that has some is named after them, once.
        let (mut damaged, mut named) = (Spans::default(), BTreeMap::<NodeId, Spans>::new());
        for (store, rows) in self.salvageable.iter().filter(|(_, rows)| rows.base >= trimmed) {
            let (offered, named) =
                (Spans::from_iter(rows.spans.iter().copied()), named.entry(*store).or_default());
            let mut spans = rest.intersection(&offered);
            rest = rest.difference(&spans);
            let discard_through = (rows.flaw == Flaw::Damaged).then_some(trimmed);
            if discard_through.is_some() {
                damaged = damaged.union(&spans);
                // Rule 219: their sound keys have more of what a ledger lost than older rows that are whole.
                let is_behind = |it: &&Salvage| it.discard_through.is_none() && it.base < rows.base;
                let behind =
                    salvages.iter().filter(is_behind).flat_map(|it| it.spans.iter().copied()).collect();
                spans = damaged.union(&behind).intersection(&offered).difference(named);
                *named = named.union(&spans);
            }
            let salvage =
                Salvage { store: *store, base: rows.base, discard_through, spans: spans.iter().collect() };
            salvages.extend((!spans.is_empty()).then_some(salvage));
        }
        let is_too_old = |(_, rows): &(_, Salvageable)| rows.spans.iter().any(|&span| rest.overlaps(span));
        let erases = |(store, pieces): &(NodeId, Spans)| {
            let lent_to_whole = named.get(store).map(|it| it.difference(&damaged)).unwrap_or_default();
            !pieces.difference(&lent_to_whole).intersection(&self.spans).is_empty()
        };
        let may_erase_sound_rows = !self.files.is_empty()
            || self.has_untold()
            || self.in_pieces.iter().any(erases)
            || self.salvageable.iter().any(is_too_old);
        let salvage = (!salvages.is_empty()).then(|| Write::salvage(salvages.into()));
        let discard = (!rest.is_empty()).then(|| self.discard(trimmed, rest.iter().collect()));
        let is_whole = salvage.is_some() && rest.is_empty() && damaged.is_empty();
        Remedy { writes: salvage.into_iter().chain(discard).collect(), may_erase_sound_rows, is_whole }
    }

    /// Gives up `spans`, but for the records after `trimmed`. Their replay must begin afresh at the last import, and at
    /// no repeat of it. So the record names an import that the replay would not meet (rule 210).
    pub(crate) fn discard(&self, trimmed: Time, spans: Box<[Span]>) -> Write {
        match self.last_import.filter(|&(import, is_lost)| is_lost || import.time <= trimmed) {
            Some((import, _)) => Write::discard_after_import(import.id, trimmed.max(import.time), spans),
            None => Write::discard_through(trimmed, spans),
        }
    }

    /// The places that a remedy is for.
    pub fn told(&self) -> Spans {
        self.spans.difference(&self.untold)
    }

    /// Whether its remedy leaves some places for another.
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

    /// What has come of the remedy for these places, whose last record was at `time`: those that are lost still, as the
    /// rows that it chose have proved damaged or too old. It is `None` until the others can be read again (rule 212).
    pub fn left_by_remedy(&self, status: &Status, time: Time) -> Option<Spans> {
        let reports =
            status.roles.iter().filter(|role| role.up).filter_map(|role| match &role.report.detail {
                Detail::Store(ranges) => Some(ranges),
                _ => None,
            });
        let whole = reports.flatten().filter(|range| range.durable >= Some(time)).map(|range| range.span);
        // A range with other damage is not whole, and its replicas then say only that these are not missing.
        let Lost { spans: lost, frontier, unheard, .. } = Lost::of(status);
        let damaged = status.map.ranges.iter().map(|range| range.span).filter(|&span| lost.overlaps(span));
        let told = self.told();
        let left = told.intersection(&lost);
        // A store that has stopped since may be the one whose rows were chosen.
        let is_current =
            left.is_empty() || frontier >= time && unheard.iter().all(|it| self.unheard.contains(it));
        (is_current && told.difference(&whole.chain(damaged).collect()).is_empty()).then_some(left)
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
