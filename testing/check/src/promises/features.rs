//! Retired keys, ordered ids, gained guards, routes and streams of changes. Each has clients of its own in [`crate::record`].

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::errands::audited;
use crate::errand::{Errand, Retirement};
use crate::judge::{Findings, Graph};
use crate::receiver::Receiver;

/// A view with a retirement has nothing in the keys, and one without has every write.
pub fn retired_keys(graph: &Graph, findings: &mut Findings) {
    for errand in &graph.history.errands {
        let &Errand::Retirement { is_owed, found: Retirement { retired, written, held, sizes }, .. } = errand
        else {
            continue;
        };
        let count = if retired > 0 { 0 } else { written };
        let is_right = (held, sizes) == ([count > 0; 3], [count; 4]) && (retired > 0 || !is_owed);
        findings.require(is_right, || format!("{errand:?}"));
    }
}

pub fn ordered_ids(graph: &Graph, findings: &mut Findings) {
    let mut all = FxHashSet::default();
    for errand in &graph.history.errands {
        let Errand::OrderedIds { seen, made, .. } = errand else { continue };
        let is_right =
            seen.iter().chain(made).is_sorted_by(|a, b| a < b) && made.iter().all(|id| all.insert(id));
        findings.require(is_right, || format!("{errand:?}"));
    }
}

pub fn gained_guards(graph: &Graph, findings: &mut Findings) {
    turns(graph, findings, false);
}

pub fn routes(graph: &Graph, findings: &mut Findings) {
    turns(graph, findings, true);
}

/// Whichever code each attempt met, a key has one outcome and counts once. No two calls of the guarded code had the same turn.
fn turns(graph: &Graph, findings: &mut Findings, of_routes: bool) {
    let is_wanted = |it: &&Errand| matches!(it, Errand::Turn { is_route, .. } if *is_route == of_routes);
    let errands = graph.history.errands.iter().filter(is_wanted);
    let (audited, mut outcomes, mut first_sent) = (audited(graph), BTreeMap::new(), BTreeMap::new());
    for errand in errands.clone() {
        if let &Errand::Turn { ticket, sent, .. } = errand {
            first_sent.entry(ticket).and_modify(|first| *first = sent.min(*first)).or_insert(sent);
        }
    }
    for errand in errands {
        let Errand::Turn { ticket, ended, status, body, .. } = errand else { continue };
        let is_right = match status {
            Some(200) => *outcomes.entry(ticket).or_insert(body) == body,
            Some(410) => ended - first_sent[ticket] > graph.history.receipt_life / 2,
            None | Some(429 | 500..) => true,
            Some(_) => false,
        };
        findings.require(is_right, || format!("{errand:?}, after {:?}", outcomes.get(ticket)));
    }
    let mut turns = FxHashMap::default();
    for ticket in first_sent.keys() {
        let (count, outcome) = (audited.get(ticket), outcomes.get(ticket));
        findings.require(count == Some(&1) || count == Some(&0) && outcome.is_none(), || {
            format!("ticket {ticket}, with the outcome {outcome:?}, was applied {count:?} times")
        });
        let turn =
            outcome.and_then(|body| serde_json::from_str::<serde_json::Value>(body).ok()?["turn"].as_u64());
        if let Some(turn) = turn {
            let other = turns.insert(turn, ticket);
            findings
                .require(other.is_none(), || format!("tickets {ticket} and {other:?} both had turn {turn}"));
        }
    }
}

pub fn streams(graph: &Graph, findings: &mut Findings) {
    let mut receiver = Receiver::default();
    for errand in &graph.history.errands {
        match errand {
            Errand::Received(batch) => receiver.store(batch),
            Errand::Scanned { rows } => rows.iter().for_each(|row| {
                findings.require(receiver.is_right(row), || {
                    format!("the receiver has {:?} for {row:?}", receiver.get(&row.id))
                })
            }),
            _ => {}
        }
    }
}
