//! Settles how much of a ledger's lost records each span keeps: as much as any store that is up has (rule 92).

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_wire::Moment;
use hence_wire::loss::{Kept, Prefix, Remnant, Settlement};
use hence_wire::map::{MAX_KEPT_SPANS, Map, Role};
use hence_wire::message::replicate::Stretch;

use crate::liveness::Liveness;

/// The map with one settlement made or added to, or without those that no store can need, if there is such a change.
pub fn draft(map: &Map, liveness: &Liveness, (trim, frontier): (Time, Time), now: Moment) -> Option<Map> {
    let is_needed = |settlement: &Settlement| {
        let losses = &map.ledgers[usize::from(settlement.ledger)].losses;
        let is_end = losses.iter().any(|loss| loss.part.is_none() && loss.stretch == settlement.loss);
        trim <= settlement.changed.max(settlement.loss.through) || is_end && settlement.keeps_nothing()
    };
    if !map.settlements.iter().all(is_needed) {
        return Some(Map {
            settlements: map.settlements.iter().filter(|it| is_needed(it)).cloned().collect(),
            ..map.clone()
        });
    }
    let stores = || map.with_role(Role::Store);
    let reports = || liveness.present(Role::Store, now).map(|store| &store.heartbeat.report.remnants);
    // Rule 110: if two losses were settled by stores that differ, no store might have just what is kept of both.
    let settled = map.settlements.iter().flat_map(|it| &it.kept).map(|kept| kept.version).max();
    let current = || reports().flatten().filter(|remnant| Some(remnant.map_version) >= settled);
    let settlement = map.lost_records().find_map(|(ledger, loss)| {
        let remnants = Vec::from_iter(current().filter(|it| (it.ledger, it.loss) == (ledger, loss)));
        let is_awaited =
            remnants.iter().any(|it| it.prefix.frontier < loss.through || !it.waiting.is_empty());
        if !is_awaited
            || remnants.len() < stores().filter(|&(node, _)| liveness.is_up(node, Role::Store, now)).count()
        {
            return None;
        }
        let old = map.settlement(ledger, loss);
        let mut new = old.cloned().unwrap_or_else(|| {
            let floor = floor(map, &remnants, remnants.len() < stores().count());
            Settlement { ledger, loss, floor, changed: frontier, kept: Vec::new() }
        });
        let settled = new.kept.len();
        let damaged = damaged_parts(&remnants);
        add(&mut new, remnants.into_iter().chain(&damaged).collect(), map.version + 1);
        if !has_room(map, &new.kept[settled..]) {
            // Rule 142: every store gives way, and the choice is left to a salvage, which is not kept in the map.
            new.kept.truncate(settled);
            new.floor = loss.through;
        }
        (old != Some(&new)).then_some(Settlement { changed: frontier, ..new })
    })?;
    let mut draft = map.clone();
    let key = |it: &Settlement| -> (_, Stretch) { (it.ledger, it.loss) };
    draft.settlements.retain(|old| key(old) != key(&settlement));
    draft.settlements.push(settlement);
    Some(draft)
}

/// Whether the map can take these entries. A single span always fits, as the loss itself has taken as much.
fn has_room(map: &Map, added: &[Kept]) -> bool {
    let spans = |kept: &[Kept]| kept.iter().map(|kept| kept.spans.len()).sum::<usize>();
    let listed: usize = map.settlements.iter().map(|settlement| spans(&settlement.kept)).sum();
    spans(added) <= 1 || listed + spans(added) <= MAX_KEPT_SPANS
}

/// An empty disk must not pass for the last copy of anything. Nor may one that is far behind, if a store that is down
/// could have better: a replica that was at work has folded all but the last half of its history.
///
/// Rule 121. A store that holds nothing may have begun to follow after the loss, which says nothing of the others.
fn floor(map: &Map, remnants: &[&Remnant], is_any_down: bool) -> Time {
    let holders = remnants.iter().filter(|remnant| !remnant.spans.is_empty());
    let newest = holders.map(|remnant| remnant.prefix.newest).max().unwrap_or_default();
    match is_any_down {
        true => (newest - 2 * map.settings.history).max(Time(1)),
        false => newest.min(Time(1)),
    }
}

/// Rule 219. Damaged rows count where a replica that is whole would otherwise go on without what they have.
fn damaged_parts(remnants: &[&Remnant]) -> Vec<Remnant> {
    let whole = Spans::from_iter(remnants.iter().flat_map(|it| &it.spans).copied());
    let parts = remnants.iter().flat_map(|&remnant| remnant.damaged.iter().map(move |part| (remnant, part)));
    let part = |(remnant, (prefix, spans)): (&Remnant, &(Prefix, Vec<_>))| {
        let spans = Spans::from_iter(spans.iter().copied()).intersection(&whole).iter().collect();
        Remnant { prefix: *prefix, spans, ..remnant.clone() }
    };
    parts.map(part).collect()
}

/// Gives each place that has no prefix yet the longest that a store has there.
fn add(settlement: &mut Settlement, mut remnants: Vec<&Remnant>, version: u64) {
    let waiting = Spans::from_iter(remnants.iter().flat_map(|remnant| &remnant.waiting).copied());
    remnants.retain(|remnant| remnant.prefix.frontier >= settlement.floor && !remnant.spans.is_empty());
    remnants.sort_by_key(|remnant| (std::cmp::Reverse(remnant.prefix.frontier), remnant.prefix.newest));
    // If no store has any of it, one entry will do, however many ranges there are.
    let newest = remnants.iter().map(|remnant| remnant.prefix.newest).max();
    let common = remnants.last().zip(newest.filter(|&newest| newest <= settlement.loss.after));
    let common = common.map(|(shortest, newest)| Prefix { newest, ..shortest.prefix });
    for alike in remnants.chunk_by(|a, b| common.is_some() || a.prefix == b.prefix) {
        // Rule 176. Rows that are being read again then count too, or the loss would seem to have left a trace.
        let set_aside = alike.iter().filter(|_| common.is_some()).flat_map(|remnant| &remnant.set_aside);
        let offered = Spans::from_iter(alike.iter().flat_map(|it| &it.spans).chain(set_aside).copied());
        let spans = Vec::from_iter(offered.difference(&settlement.spans(|_| true)).iter());
        if !spans.is_empty() {
            settlement.kept.push(Kept { spans, prefix: common.unwrap_or(alike[0].prefix), version });
        }
    }
    // Rule 214. Where nothing else is left, mended rows go on with none of it, so a store that is down must come to know that.
    let spans = Vec::from_iter(waiting.difference(&settlement.spans(|_| true)).iter());
    if !spans.is_empty() {
        let prefix = Prefix { frontier: settlement.loss.after, newest: Time::ZERO };
        settlement.kept.push(Kept { spans, prefix, version });
    }
}
