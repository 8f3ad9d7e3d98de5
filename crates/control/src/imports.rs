//! Takes an import from its stores' reports to its record, in the manner of a two-phase commit.
//!
//! Stores vote by reporting that they have prepared the import. A swap of the map decides, so the
//! decision is about exactly the replicas that the map names, and an abort cannot cross it. Any controller
//! may then send the record, and the ledger saves it once (rule 310). Earlier builds could repeat it, so stores
//! count only the first.
//!
//! **Each step waits until most controllers have the one before on their disks.** So whatever becomes of the registry,
//! an import that has a record is never aborted, and one that was called done is never made again.
//!
//! **An import that may have [old expiries](hence_jobs::old_expiries) gets its record only once no call of its app can be
//! running.** Gateways hold the app's calls from then until those are converted, and the app's next import stays staged until then.
//!
//! A store that reaches the record without having prepared a span must copy that span. So the replicas
//! that voted are kept until three are synced past the record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, View, rules};
use hence_jobs::old_expiries;
use hence_lattice::{Place, Span, Text, Write};
use hence_wire::ballot::Edition;
use hence_wire::deletion::Deletions;
use hence_wire::import::{Import, ImportEdit, MAX_PARTS, Phase};
use hence_wire::level::Level;
use hence_wire::map::{App, Map, NodeId, Range, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::control::{Detail, Report};
use hence_wire::{Io, Moment, Peer, Table};

use crate::fence::Fence;
use crate::fleet::Fleet;
use crate::liveness::Liveness;

const MAX_NAME_BYTES: usize = 200;
const SUBMIT_AGAIN: Duration = Duration::from_millis(200);

/// Applies a command's edit. Applying it twice is the same as applying it once.
pub fn apply(edit: &ImportEdit, map: &mut Map) -> Result<(), String> {
    let (id, current) = (edit_id(edit), map.import.as_mut());
    match (edit, current) {
        (ImportEdit::Begin { app, name, parts, follows, .. }, current) => {
            let Some(known) = map.apps.get(app) else {
                return Err(format!("there is no app named {app}: `hence deploy` it first"));
            };
            if let Some(last) = current {
                let is_same = (&last.app, &last.name) == (app, name);
                if !last.is_over() {
                    let is_resumed = is_same && last.ends.len() == *parts as usize;
                    return if is_resumed { resume(last, known, map.level) } else { Err(in_the_way(last)) };
                }
                let is_moot = match last.phase {
                    Phase::Aborted => *follows != Some(last.id),
                    _ => is_same && !name.is_empty(),
                };
                if !last.precedes(id) || is_moot {
                    return Ok(());
                }
                // A command tells a repeat by its lines, but only if both have one part.
                if last.done_before(app).any(|it| it.name == *name && (*parts > 1 || it.end.is_none())) {
                    return Err(format!(
                        "an import into {app} named {name} is done already; to make another, give it another name"
                    ));
                }
            }
            if !(1..=MAX_PARTS).contains(parts) || name.len() > MAX_NAME_BYTES {
                return Err(format!(
                    "an import has up to {MAX_PARTS} parts, and a name of {MAX_NAME_BYTES} bytes"
                ));
            }
            let families = crate::indexes::families_for_import(known, map.level)?;
            if map.deletions.untracked_imports.is_none() {
                begin_tracking(map.import.as_mut(), &mut map.deletions);
            }
            map.import = Some(Import {
                id,
                app: app.clone(),
                name: name.clone(),
                families,
                ends: vec![None; *parts as usize],
                phase: Phase::Staging,
                earlier: map.import.as_ref().map(Import::history).unwrap_or_default(),
            });
            Ok(())
        }
        (ImportEdit::End { part, end, .. }, Some(import)) if import.id == id => {
            match import.ends.get_mut(*part as usize).map(|known| *known.get_or_insert(*end)) {
                Some(known) if known == *end => Ok(()),
                _ => Err("another command has ended this part with other lines".into()),
            }
        }
        // A late repeat. The map tells its command how the import ended.
        (ImportEdit::End { part, .. }, Some(import)) if import.state_of(id, *part).is_some() => Ok(()),
        (ImportEdit::Abort { .. }, Some(import)) if import.id == id => match import.phase {
            Phase::Staging | Phase::Aborted => {
                import.phase = Phase::Aborted;
                Ok(())
            }
            _ => Err("it is too late to abort the import: it has been committed".into()),
        },
        _ => Err("another import has taken the place of this one".into()),
    }
}

/// Comes before this release's first import. An earlier one's `last` still names its app, even if that has been deleted.
fn begin_tracking(last: Option<&mut Import>, deletions: &mut Deletions) {
    deletions.untracked_imports = Some(last.as_deref().map_or(Time::ZERO, Import::all_done_by));
    let Some(last) = last else { return };
    for finished in deletions.finished.iter().filter(|it| it.deletion.family.is_none()) {
        if last.phase.done().is_some_and(|time| time < finished.cleared) {
            last.forget(&finished.app);
        }
    }
}

/// Takes in the families that have been deployed since it began, or whose indexes have been closed.
fn resume(import: &mut Import, app: &App, level: Level) -> Result<(), String> {
    // Only an earlier build lets a deploy do this.
    if let Some(name) = changed_family(import, app) {
        return Err(format!(
            "a deploy has changed the family {name} since this import began: `hence import {} --abort`, and \
             begin again",
            import.app
        ));
    }
    if import.phase == Phase::Staging {
        for (name, declared) in crate::indexes::families_for_import(app, level)? {
            import.families.entry(name).or_insert(declared);
        }
    }
    Ok(())
}

/// Rule 270: refuses the map that a deploy or a rollback of `app` has made, if it changes a family under an import.
pub fn check_deploy(app: &Text, map: &Map) -> Result<(), String> {
    let import = map.import.as_ref().filter(|import| import.app == *app);
    let Some(name) = import.and_then(|import| changed_family(import, &map.apps[app])) else { return Ok(()) };
    Err(format!(
        "this would change the family {name} while an import into {app} is under way: finish that first, or \
         `hence import {app} --abort`"
    ))
}

/// Notes which imports came before the losses that a deploy or a rollback has added to those `before` it.
pub fn note_losses(before: &BTreeMap<Text, u64>, app: &mut App, latest: Option<&Import>) {
    let Some(import) = latest else { return };
    let time = if let Phase::Committed(time) | Phase::Done(time) = import.phase { time } else { import.id };
    let new = app.retired.losses.iter().filter(|&(name, count)| before.get(name) != Some(count));
    app.retired.imports_before_loss.extend(new.map(|(name, _)| (name.clone(), time)));
}

/// One that `app` declares otherwise than the lines of an import that has yet to take effect are parsed.
fn changed_family<'a>(import: &Import, app: &'a App) -> Option<&'a Text> {
    let is_pending = matches!(import.phase, Phase::Staging | Phase::Committing);
    app.manifest
        .families
        .iter()
        .find_map(|(name, declared)| (is_pending && import.families.get(name)? != declared).then_some(name))
}

fn edit_id(edit: &ImportEdit) -> Time {
    let (ImportEdit::Begin { id, .. } | ImportEdit::End { id, .. } | ImportEdit::Abort { id }) = edit;
    *id
}

fn in_the_way(Import { app, name, ends, .. }: &Import) -> String {
    let name = if name.is_empty() { "no name".into() } else { format!("the name {name}") };
    format!(
        "an import into {app} is under way, with {name} and {} parts: finish it, or `hence import {app} --abort`",
        ends.len()
    )
}

/// Whether ranges must stay as they are, because the time that their replicas must reach is not known yet.
pub fn pins_ranges(map: &Map) -> bool {
    rules::holds(60) && map.import.as_ref().is_some_and(|import| import.phase == Phase::Committing)
}

/// The time of an import's record, until every replica is synced past it. Former replicas may be all that can supply it.
pub fn unsynced_record(map: &Map) -> Option<Time> {
    let Phase::Committed(time) = map.import.as_ref()?.phase else { return None };
    rules::holds(60).then_some(time)
}

/// One controller's part in committing imports.
#[derive(Default)]
pub struct Committer {
    /// When the record may next be sent.
    due: Moment,
    /// The last import whose record is known to be saved, and the time of that record.
    saved: Option<(Time, Time)>,
    /// The last import whose record the ledger has refused, as it may have forgotten an earlier one.
    expired: Option<Time>,
    /// Rule 363: ledgers put off an app's guarded writes once they hear that this import of it is committing.
    fence: Fence<Time>,
    hold: Option<Hold>,
}

/// How far gateways are with holding an app's calls for an import.
struct Hold {
    import: Time,
    /// A map that tells them to.
    map: Edition,
    /// Since when every gateway with a lease has had it.
    since: Option<Moment>,
}

impl Committer {
    /// Takes which maps every gateway with a lease has.
    pub fn note_enforced(&mut self, is_enforced: impl Fn(Edition) -> bool, now: Moment) {
        if let Some(hold) = self.hold.as_mut().filter(|hold| hold.since.is_none() && is_enforced(hold.map)) {
            hold.since = Some(now);
        }
    }

    /// Whether no call of the import's app can be running, or begin. An executor whose agent is silent may still be at work.
    fn is_app_still(&mut self, import: &Import, map: &Map, fleet: &Fleet, now: Moment) -> bool {
        self.hold.take_if(|hold| (hold.import, hold.map.0) != (import.id, map.ballot.era));
        let hold = self.hold.get_or_insert(Hold { import: import.id, map: map.edition(), since: None });
        hold.since.is_some_and(|since| {
            !fleet.may_run(&import.app, now) || now >= since + map.settings.request_limit
        })
    }

    /// Sends the record of an import that is committing, unless that has just been done or it is saved.
    pub fn submit(&mut self, map: &Map, liveness: &Liveness, fleet: &Fleet, frontier: Time, io: &mut dyn Io) {
        let is_due = |it: &&Import| {
            it.phase == Phase::Committing && self.saved.is_none_or(|(saved, _)| saved != it.id)
        };
        let Some(import) = map.import.as_ref().filter(is_due) else { return };
        let Some(leader) = map.leader(0).filter(|_| io.now() >= self.due) else { return };
        if self.fence.passed(import.id, map, liveness, frontier, io.now()).is_none() {
            return;
        }
        let may_have_expiries = map.apps.get(&import.app).is_some_and(old_expiries::may_be_in);
        if may_have_expiries && !self.is_app_still(import, map, fleet, io.now()) {
            return;
        }
        let key = u128::from(Place::of("import").0) << 64 | u128::from(import.id.0);
        // Rule 310. A voter shows that there is no record until some time, and the ledger's receipts show the rest.
        let voters = liveness.present(Role::Store, io.now()).map(|store| &store.heartbeat.report);
        let voters = voters.filter(|it| it.prepared.as_ref().is_some_and(|vote| vote.import == import.id));
        let after = voters.filter_map(|it| it.unrecorded_until(import.id)).fold(import.id, Time::max);
        let attempt = Arc::new(Attempt::new(
            Claim { key, fingerprint: 0, issued: Issued::After(after) },
            View::at(import.id),
            Purpose::barrier(vec![Write::import(import.id)]),
        ));
        io.send(Peer::At(leader), Append::Submit { id: import.id.0, ledger: 0, attempt }.into());
        self.due = io.now() + SUBMIT_AGAIN;
    }

    /// Takes a ledger's verdict, if it is on the record of the map's import.
    pub fn receive(&mut self, message: &Append, map: &Map) {
        let (Append::Verdict { id, verdict, .. }, Some(import)) = (message, &map.import) else { return };
        match verdict {
            _ if *id != import.id.0 => {}
            Verdict::Saved(stamp) => self.saved = Some((import.id, stamp.time())),
            Verdict::Earlier { barrier: Some(time), .. } => self.saved = Some((import.id, *time)),
            Verdict::KeyExpired => self.expired = Some(import.id),
            _ => {}
        }
    }

    /// The map with its import in the next phase, if that has been reached.
    pub fn draft(&self, map: &Map, liveness: &Liveness, now: Moment) -> Option<Map> {
        let import = map.import.as_ref().filter(|import| !import.is_over())?;
        let stores = liveness.present(Role::Store, now).map(|store| &store.heartbeat);
        let reports: Table<NodeId, &Report> = stores.map(|store| (store.node, &store.report)).collect();
        let every_replica = |test: &dyn Fn(&Report, Span) -> bool| {
            let passes = |range: &Range| {
                range.replicas.iter().all(|node| reports.get(node).is_some_and(|it| test(it, range.span)))
            };
            !map.ranges.is_empty() && map.ranges.iter().all(passes)
        };
        // A store prepares only once every part has ended.
        let needs_no_votes = !rules::holds(60) && !import.ends.contains(&None);
        let has_voted = |report: &Report, span| {
            durable(report, span).is_some() && (has_prepared(report, import.id, span) || needs_no_votes)
        };
        let has_lost_it =
            |report: &Report, span| report.missing.is_some() && !has_prepared(report, import.id, span);
        let taken_in = reports.values().filter_map(|report| report.last_import());
        let earliest = taken_in.filter(|last| last.id >= import.id).min_by_key(|last| (last.id, last.time));
        let phase = match (import.phase, self.saved) {
            (Phase::Staging, _) if every_replica(&has_voted) && !old_expiries::hold_up_import(map) => {
                Phase::Committing
            }
            (Phase::Committing, Some((id, time))) if id == import.id => Phase::Committed(time),
            (Phase::Committing, _) if let Some(last) = earliest => Phase::Committed(last.time),
            // Nothing can say whether it has a record, and no rows are left for one to bring in.
            (Phase::Committing, _) if self.expired == Some(import.id) && every_replica(&has_lost_it) => {
                Phase::Aborted
            }
            (Phase::Committed(time), _)
                if every_replica(&|report, span| durable(report, span) >= Some(time)) =>
            {
                Phase::Done(time)
            }
            _ => return None,
        };
        tracing::info!(app = %import.app, ?phase, "the import moves on");
        let mut draft = map.clone();
        draft.import.as_mut()?.phase = phase;
        if phase == Phase::Committing
            && hence_jobs::imports::with_jobs(map).is_some()
            && let Some(app) = draft.apps.get_mut(&import.app)
        {
            app.has_old_expiries = true;
        }
        Some(draft)
    }
}

/// How far a store has synced a span, if it has all of it.
fn durable(report: &Report, span: Span) -> Option<Time> {
    let Detail::Store(ranges) = &report.detail else { return None };
    let range = ranges.get(ranges.partition_point(|range| range.span.last < span.last))?;
    range.durable.filter(|_| range.span.first <= span.first)
}

fn has_prepared(report: &Report, id: Time, span: Span) -> bool {
    report.prepared.as_ref().is_some_and(|prepared| {
        let found = prepared.spans.get(prepared.spans.partition_point(|own| own.last < span.last));
        prepared.import == id && found.is_some_and(|own| own.first <= span.first)
    })
}

#[cfg(test)]
mod tests {
    use hence_wire::deletion::{Deletion, Finished};

    use super::*;

    #[test]
    fn an_earlier_releases_import_is_forgotten_if_its_app_was_deleted_afterwards() {
        for (deleted, cleared, left) in [("app", 3, ""), ("app", 1, "app"), ("other", 3, "app")] {
            let (id, name, families, ends, earlier) = Default::default();
            let mut last =
                Import { id, app: "app".into(), name, families, ends, phase: Phase::Done(Time(2)), earlier };
            let deletion = Deletion { family: None, namespace: deleted.into(), names: [].into(), command: 0 };
            let finished = vec![Finished { app: deleted.into(), deletion, cleared: Time(cleared) }];
            begin_tracking(Some(&mut last), &mut Deletions { finished, ..Deletions::default() });
            assert_eq!(last.app, left);
        }
    }
}
