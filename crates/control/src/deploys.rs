//! What a deploy or a rollback does to an app, and which are refused.
//!
//! New code meets what all earlier code left behind, so it is compared with the last declaration
//! of each name, however many deploys ago that was. The comparison is part of the map's
//! compare-and-swap, so of two racing deploys the second is compared with the first.
//!
//! - Rule 24: a mutation keeps its guard for as long as it may be retried. The guard is part of the
//!   name of a receipt and chooses its ledger, so a retry under another guard would be applied again.
//!   Only one that began with no guard may change it, as its requests go on beginning under none (rule 1060).
//! - Rule 25: a family keeps its kind, and a feed keeps as much, unless the command names it. The
//!   kind is part of every key, and each append drops the entries beyond its `keep`.
//! - Rule 311: a higher `keep` is announced in one map, and its code goes live in a later one, once the
//!   ledger nodes have noted it. They then keep a request of the old code, which may be held up, from cutting the feed.
//! - Rule 671: new code may have new guards, or compute other values for them. So ledgers take no attempt that earlier code
//!   may have guarded otherwise once they hear of it, and no guarded one of the new until a controller or a later map says
//!   when all of them had heard.
//! - Rule 674: the same goes for the writes to a feed that has become ordered, or to a family that has become retirable.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;

use hence_causal::Time;
use hence_lattice::{Kind, Order, Text};
use hence_wire::Moment;
use hence_wire::map::{
    App, CodeId, Declaration, Deploy, GuardChange, Manifest, Map, Retired, RetiredMutation,
};
use hence_wire::message::control::GuardsPassed;

use crate::fence::Fence;
use crate::liveness::Liveness;

const MAX_EARLIER_DEPLOYS: usize = 5;
/// How much of an app's earlier code is kept. The last deploy is kept whatever its size.
const MAX_EARLIER_BYTES: u64 = 16 << 20;

/// Makes `new` the app's current deploy. `version` is that of the map which is being edited.
pub fn deploy(app: &mut App, new: Deploy, allow_loss: &[Text], version: u64) -> Result<(), String> {
    // Former names lead only to those that a function had last, as any other may come back for another function.
    let is_present = |name: &Text| app.manifest.functions.contains_key(name);
    for names in app.retired.aliases.values_mut().filter(|names| names.iter().any(is_present)) {
        names.retain(is_present);
    }
    note_aliases(app, &new.manifest);
    if app.code != new.code {
        let replaced = switch(app, new, allow_loss, version)?;
        app.earlier.push(replaced);
        let bytes = |earlier: &[Deploy]| earlier.iter().map(|deploy| deploy.code_bytes).sum::<u64>();
        while app.earlier.len() > MAX_EARLIER_DEPLOYS
            || (app.earlier.len() > 1 && bytes(&app.earlier) > MAX_EARLIER_BYTES)
        {
            app.earlier.remove(0);
        }
    } else if !app.retired.announced.is_empty() {
        switch(app, new, allow_loss, version)?;
    }
    Ok(())
}

/// Refuses a mutation with a timer under two names. A timer's state belongs to a name, so it would run twice in each period.
pub fn check_timers(new: &Manifest) -> Result<(), String> {
    let twins = new.functions.iter().filter(|(_, it)| it.timer.is_some());
    match twins.filter_map(|(name, it)| Some((name, it.filed_as.as_ref()?))).next() {
        None => Ok(()),
        Some((one, other)) => Err(format!(
            "{one} and {other} are one mutation with a timer, which would run twice in each period: export it under \
             one name. To rename a job's function that has a timer, first give the timer a mutation of its own"
        )),
    }
}

/// Leads each name of a mutation to its others, and so too the names that led to it after earlier renamings.
fn note_aliases(app: &mut App, new: &Manifest) {
    let aliases = &mut app.retired.aliases;
    // What this code has under a name is what the name now means.
    aliases.retain(|name, _| !new.functions.contains_key(name));
    let mut groups = BTreeMap::<&Text, BTreeSet<Text>>::new();
    for (name, filed_as) in new.functions.iter().filter_map(|(name, it)| Some((name, it.filed_as.as_ref()?)))
    {
        groups.entry(filed_as).or_default().extend([name.clone(), filed_as.clone()]);
    }
    for group in groups.values() {
        aliases.extend(group.iter().map(|name| (name.clone(), group.clone())));
        aliases.values_mut().filter(|it| !it.is_disjoint(group)).for_each(|it| it.extend(group.clone()));
    }
}

/// Goes back one deploy, if the app still runs `from`.
pub fn roll_back(app: &mut App, from: CodeId, allow_loss: &[Text], version: u64) -> Result<(), String> {
    if app.code == from {
        let earlier = app.earlier.pop().ok_or("there is no earlier deploy to go back to")?;
        note_aliases(app, &earlier.manifest);
        switch(app, earlier, allow_loss, version)?;
    }
    Ok(())
}

/// Announces the `keep`s that `new` raises. Returns whether it has to wait for the ledger nodes to note any.
pub fn announce(app: &mut App, new: &Manifest) -> bool {
    let keep = |family: Option<&Declaration>| family.filter(|it| it.kind == Kind::Feed).map(|it| it.keep);
    let mut must_wait = false;
    for (name, family) in new.families.iter().filter(|(_, family)| family.kind == Kind::Feed) {
        let live = keep(app.manifest.families.get(name));
        // No code that a restore could bring back cuts a feed that is new. One that has changed its kind may not be.
        let last = live.max(keep(app.retired.families.get(name)));
        if last.or(app.retired.losses.get(name).map(|_| 0)).is_some_and(|last| last < family.keep) {
            app.retired.families.insert(name.clone(), family.clone());
            app.retired.announced.insert(name.clone());
        }
        must_wait |= live < Some(family.keep) && app.retired.announced.contains(name);
    }
    must_wait
}

/// Returns the deploy that was replaced.
fn switch(app: &mut App, new: Deploy, allow_loss: &[Text], version: u64) -> Result<Deploy, String> {
    crate::indexes::switch(app, &new.manifest)?;
    // Everything is retired, and then what the new code declares is brought back.
    let retired = &mut app.retired;
    for (name, function) in app.manifest.functions.iter().filter(|(_, function)| function.mutation) {
        let mutation = RetiredMutation { guard: function.guard.clone(), version, access: function.access };
        retired.mutations.insert(name.clone(), mutation);
    }
    for (name, family) in &app.manifest.families {
        retired.families.entry(name.clone()).or_insert_with(|| family.clone());
    }

    let changes_guards = app.manifest.computes_guards()
        || new.manifest.computes_guards()
        || retired.mutations.iter().any(|(name, before)| new.manifest.guards_otherwise(name, &before.guard));
    for (name, function) in &new.manifest.functions {
        let Some(before) = retired.mutations.remove(name) else { continue };
        let change = if !function.mutation {
            format!("make the mutation {name} a query, so a retry would not get its first outcome")
        } else if before.guard.is_none() || retired.once_unguarded.contains(name) {
            retired.once_unguarded.extend(function.guard.is_some().then(|| name.clone()));
            continue;
        } else if function.guard != before.guard {
            let describe =
                |guard: &Option<Text>| guard.as_ref().map_or("none".into(), |it| format!("`{it}`"));
            let (from, to) = (describe(&before.guard), describe(&function.guard));
            format!("change the guard of {name} from {from} to {to}, so a retry could be applied twice")
        } else {
            continue;
        };
        return Err(format!(
            "this would {change}: give the function a new name, for new requests only. \
             The old name is free once no deploy has had it for twice --receipt-life-s"
        ));
    }

    let (mut losses, mut flags) = (Vec::new(), String::new());
    for (name, family) in &new.manifest.families {
        retired.announced.remove(name);
        let before = retired.families.remove(name);
        // What was announced is already the new declaration, so only the live one tells.
        let is_ordered = |it: &Declaration| it.order == Order::Ranked;
        let is_now_ordered = is_ordered(family)
            && before.is_some()
            && !app.manifest.families.get(name).is_some_and(is_ordered);
        let is_now_retirable =
            new.manifest.retirable.0.contains(name) && !app.manifest.retirable.0.contains(name);
        retired.has_new_options.0 |= is_now_ordered || (is_now_retirable && before.is_some());
        match before.and_then(|before| loss(name, &before, family)) {
            None => {}
            Some(_) if allow_loss.contains(name) => *retired.losses.entry(name.clone()).or_default() += 1,
            Some(lost) => {
                losses.push(lost);
                flags += &format!(" {}", hence_wire::advice::option("allow-loss", name));
            }
        }
    }
    if !losses.is_empty() {
        return Err(format!(
            "this would {}. Use a new name for the family, or go ahead by giving `hence deploy` or \
             `hence rollback`{flags}",
            losses.join("; and ")
        ));
    }
    if changes_guards || retired.has_new_options.0 {
        retired.guard_change = Some(GuardChange::Begun(version));
    }
    let replaced = Deploy {
        code: replace(&mut app.code, new.code),
        code_bytes: replace(&mut app.code_bytes, new.code_bytes),
        manifest: replace(&mut app.manifest, new.manifest),
    };
    Ok(replaced)
}

/// What a family would lose by being declared as `after`.
fn loss(name: &str, before: &Declaration, after: &Declaration) -> Option<String> {
    if before.kind != after.kind {
        let [from, to] = [before.kind, after.kind].map(|kind| format!("{kind:?}").to_lowercase());
        let mut loss = format!(
            "change {name} from a {from} to a {to}, which hides all its data until it is a {from} again"
        );
        // Only the last declaration is remembered, and an earlier one may have kept more.
        if after.kind == Kind::Feed && after.keep != u64::MAX {
            loss += &format!(
                ", and, if it has been a feed before, destroys all but the newest {} of those entries \
                 in each id that is appended to",
                after.keep
            );
        }
        return Some(loss);
    }
    let from = if before.keep == u64::MAX { "everything".into() } else { before.keep.to_string() };
    (after.keep < before.keep).then(|| {
        format!(
            "lower what {name} keeps from {from} to {}, which destroys older entries that no \
             rollback can bring back",
            after.keep
        )
    })
}

/// Ends the [`GuardChange`]s that deploys begin.
#[derive(Default)]
pub struct GuardChanges(Fence<Vec<u64>>);

impl GuardChanges {
    /// How far this controller knows them to have come. Any may tell ledgers, as the one that leads may not hear them all, or be
    /// unable to save a map.
    pub fn passed(
        &mut self,
        map: &Map,
        liveness: &Liveness,
        frontier: Time,
        now: Moment,
    ) -> Option<GuardsPassed> {
        let begun = Some(Vec::from_iter(map.apps.values().filter_map(begun))).filter(|it| !it.is_empty())?;
        let time = self.0.passed(begun.clone(), map, liveness, frontier, now)?;
        Some(GuardsPassed { era: map.ballot.era, begun, time })
    }

    /// The map in which they are done, once they are.
    pub fn draft(&mut self, map: &Map, liveness: &Liveness, frontier: Time, now: Moment) -> Option<Map> {
        let GuardsPassed { time, .. } = self.passed(map, liveness, frontier, now)?;
        let mut draft = map.clone();
        for app in draft.apps.values_mut().filter(|app| begun(app).is_some()) {
            app.retired.guard_change = Some(GuardChange::Done(time));
            app.retired.has_new_options.0 = false;
        }
        Some(draft)
    }
}

fn begun(app: &App) -> Option<u64> {
    match app.retired.guard_change? {
        GuardChange::Begun(version) => Some(version),
        GuardChange::Done(_) => None,
    }
}

/// Frees the names of retired mutations once no request to them can be retried.
///
/// The wait is timed on this controller's monotonic clock, from when it first saw the retirement.
/// A wrong wall clock therefore cannot shorten it, and a restart only makes it longer.
#[derive(Default)]
pub struct Retirements {
    /// By [`RetiredMutation::version`].
    first_seen: BTreeMap<u64, Moment>,
}

impl Retirements {
    /// Notes the retirements in a new map.
    pub fn adopt(&mut self, map: &Map, now: Moment) {
        let retired = map.apps.values().flat_map(|app| app.retired.mutations.values());
        let versions: BTreeSet<u64> = retired.map(|mutation| mutation.version).collect();
        let first_seen = |version| (version, self.first_seen.get(&version).copied().unwrap_or(now));
        self.first_seen = versions.into_iter().map(first_seen).collect();
    }

    /// The map without the retired mutations whose time is up, if there are any.
    pub fn expire(&self, map: &Map, now: Moment) -> Option<Map> {
        // A key may be dated half a life ahead, and a request may begin just before the retirement.
        let wait = map.settings.receipt_life * 2 + map.settings.request_limit;
        let is_over = |seen: &Moment| now.since(*seen) > wait;
        let mut draft = self.first_seen.values().any(is_over).then(|| map.clone())?;
        for app in draft.apps.values_mut() {
            app.retired.mutations.retain(|_, it| !self.first_seen.get(&it.version).is_some_and(is_over));
            let Retired { mutations, once_unguarded, .. } = &mut app.retired;
            once_unguarded
                .retain(|name| mutations.contains_key(name) || app.manifest.functions.contains_key(name));
        }
        Some(draft)
    }
}

#[cfg(test)]
mod tests {
    use hence_wire::map::{Function, Scale};

    use super::*;

    /// It has one mutation, under these names.
    fn code(id: u128, names: &[&str]) -> Deploy {
        let filed_as = names.get(1).map(|&name| name.into());
        let function = Function { mutation: true, filed_as, ..Function::default() };
        let functions = names.iter().map(|&name| (name.into(), function.clone())).collect();
        Deploy { code: CodeId(id), code_bytes: 0, manifest: Manifest { functions, ..Manifest::default() } }
    }

    #[test]
    fn an_old_job_does_not_run_a_new_function_that_has_taken_its_middle_name() {
        for between in [None, Some("other"), Some("b")] {
            let mut app = App::new(code(0, &["a"]), Scale { min: 0, max: 1, idle: Default::default() });
            for (id, names) in (1..).zip([&["a", "b"][..], &["b", "c"], &["c"]]) {
                deploy(&mut app, code(id, names), &[], id as u64).unwrap();
            }
            if let Some(name) = between {
                deploy(&mut app, code(4, &[name]), &[], 4).unwrap();
                assert_eq!(app.present_name(&"a".into()), "a", "with only {name}");
            }
            let mut both = code(5, &["c"]);
            both.manifest.functions.extend(code(5, &["b"]).manifest.functions);
            deploy(&mut app, both, &[], 5).unwrap();
            assert_eq!(app.present_name(&"a".into()), "c", "after {between:?}");
        }
    }

    #[test]
    fn an_old_job_finds_its_renamed_function_after_a_deploy_that_lacked_it() {
        let mut app = App::new(code(0, &["a"]), Scale { min: 0, max: 1, idle: Default::default() });
        for (id, names) in (1..).zip([&["a", "b"][..], &["b"], &["other"], &["b"]]) {
            deploy(&mut app, code(id, names), &[], id as u64).unwrap();
        }
        assert_eq!(app.present_name(&"a".into()), "b");
    }

    /// Nothing tells the jobs of the two functions that have had the name apart.
    #[test]
    fn no_job_of_a_reused_name_runs_the_renamed_function_after_a_rollback() {
        let mut app = App::new(code(0, &["a"]), Scale { min: 0, max: 1, idle: Default::default() });
        let mut both = code(3, &["a"]);
        both.manifest.functions.extend(code(3, &["b"]).manifest.functions);
        for (version, new) in (1..).zip([code(1, &["a", "b"]), code(2, &["b"]), both]) {
            deploy(&mut app, new, &[], version).unwrap();
        }
        roll_back(&mut app, CodeId(3), &[], 4).unwrap();
        assert_eq!(app.present_name(&"a".into()), "a");
    }

    #[test]
    #[should_panic(expected = "another function runs")]
    fn known_issue_a_job_runs_the_function_that_had_its_former_name_before_it() {
        let mut app = App::new(code(0, &["a"]), Scale { min: 0, max: 1, idle: Default::default() });
        for (id, names) in (1..).zip([&["c"][..], &["a", "b"], &["b"]]) {
            deploy(&mut app, code(id, names), &[], id as u64).unwrap();
        }
        for (version, from) in (4..).zip([3, 2, 1]) {
            roll_back(&mut app, CodeId(from), &[], version).unwrap();
        }
        assert_eq!(app.present_name(&"b".into()), "b", "another function runs");
    }

    #[test]
    fn a_route_that_gains_a_guard_under_another_name_changes_the_guards() {
        for (route, changes) in [("POST /add/:id", true), ("POST /other/:id", false)] {
            let mut app =
                App::new(code(0, &["POST /add/:who"]), Scale { min: 0, max: 1, idle: Default::default() });
            let mut new = code(1, &[route]);
            new.manifest.functions.values_mut().for_each(|it| it.guard = Some("id".into()));
            deploy(&mut app, new, &[], 1).unwrap();
            assert_eq!(app.retired.guard_change.is_some(), changes, "{route}");
        }
    }

    #[test]
    fn rule_674_a_feed_that_becomes_ordered_as_its_keep_is_raised_shuts_out_earlier_code() {
        let feed = |id, keep, order| {
            let mut it = code(id, &[]);
            it.manifest
                .families
                .insert("top".into(), Declaration { keep, order, ..Declaration::of(Kind::Feed) });
            it
        };
        let mut app =
            App::new(feed(0, 3, Order::default()), Scale { min: 0, max: 1, idle: Default::default() });
        let new = feed(1, 5, Order::Ranked);
        assert!(announce(&mut app, &new.manifest));
        deploy(&mut app, new, &[], 1).unwrap();
        assert!(app.retired.has_new_options.0 && app.retired.guard_change.is_some());
    }

    #[test]
    fn a_rollback_to_code_with_two_names_counts_as_a_rename() {
        let mut app = App::new(code(1, &["old"]), Scale { min: 0, max: 1, idle: Default::default() });
        deploy(&mut app, code(2, &["old", "new"]), &[], 1).unwrap();
        deploy(&mut app, code(3, &["old"]), &[], 2).unwrap();
        roll_back(&mut app, CodeId(3), &[], 3).unwrap();
        deploy(&mut app, code(4, &["new"]), &[], 4).unwrap();
        assert!(app.retired.aliases.get("old").is_some_and(|names| names.contains("new")));
    }
}
