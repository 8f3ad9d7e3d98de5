//! Attempts that cross a deploy. A request keeps its code while it runs, and a ledger may not have heard of the newest.
//!
//! - **A guarded attempt that counts has seen all those of its app's earlier code** (rule 671), if any of that code computes
//!   a guard or lacked one. The two may give one thing different values, which no ledger could tell were the same guard.
//! - **Nothing of earlier code is stamped after a write that it would undo** (rule 674). A plain append would drop a greater
//!   entry from a feed that has become ordered, and a clear would lift a retirement.
//!
//! Both work alike. A ledger refuses other code that disagrees with its map, and the request runs again with the present
//! code. What relies on that waits until every ledger has heard of the deploy.

use std::collections::BTreeMap;

use hence_causal::{View, rules};
use hence_lattice::{Family, Life, Op, Text, Write};
use hence_wire::map::{App, GuardChange};
use hence_wire::message::append::{Attempt, CodeOfRun, FunctionOfRun, Verdict};

use crate::context::Context;

/// Why an attempt cannot count, if a deploy is in its way.
pub fn objection(attempt: &Attempt, cx: &Context) -> Option<Verdict> {
    let code = attempt.commit()?.code.as_ref()?;
    let is_guarded = attempt.guard.is_some() && rules::holds(671);
    let Some(app) = cx.map.apps.get(&code.app) else {
        return (is_guarded && code.computes_guards).then_some(Verdict::OtherCode);
    };
    let writes = if rules::holds(674) { attempt.writes() } else { &[] };
    if app.code != code.id && (guards_differ(attempt, code, app) || families_differ(writes, code, app)) {
        return Some(Verdict::OtherCode);
    }
    let needs_new_options = || app.retired.has_new_options.0 && writes.iter().any(relies_on_an_option);
    let done = match app.retired.guard_change.filter(|_| is_guarded || needs_new_options())? {
        GuardChange::Begun(version) => cx.uplink.guards_passed(cx.map.ballot.era, version),
        GuardChange::Done(time) => Some(time),
    };
    let Some(time) = done else { return Some(Verdict::GuardKept) };
    (is_guarded && attempt.view.snapshot() < time).then(|| Verdict::Behind(View::at(time)))
}

/// Whether the map's code might have given this attempt of other code another guard. The map may be the older of the two.
fn guards_differ(attempt: &Attempt, code: &CodeOfRun, app: &App) -> bool {
    let differs = |name: &str, guard: &Option<Text>| app.manifest.guards_otherwise(name, guard);
    let has_other_guard = |it: &FunctionOfRun| differs(&it.name, &it.guard);
    // Its callees are not named, so any function of its code may be one.
    let may_have_called_one = || {
        code.function.0.as_deref().is_none_or(|it| it.has_callees)
            && match app.earlier.iter().find(|it| it.code == code.id) {
                Some(own) => {
                    own.manifest.functions.iter().any(|(name, it)| it.mutation && differs(name, &it.guard))
                }
                None => !app.retired.once_unguarded.is_empty(),
            }
    };
    let is_computed = attempt.guard.is_some() && (code.computes_guards || app.manifest.computes_guards());
    rules::holds(671)
        && (is_computed || code.function.0.as_deref().is_some_and(has_other_guard) || may_have_called_one())
}

/// Whether these writes of other code are not what the map's would make of its families.
fn families_differ(writes: &[Write], code: &CodeOfRun, app: &App) -> bool {
    let (manifest, namespace) = (&app.manifest, app.manifest.namespace(&code.app));
    let declared = BTreeMap::from_iter(manifest.families.iter().map(|(name, it)| {
        (Family::new(namespace, name, it.kind), (it.order, manifest.retirable.0.contains(name)))
    }));
    writes.iter().any(|write| {
        declared.get(&write.family).is_some_and(|&(order, is_retirable)| match write.op {
            Op::Clear => is_retirable,
            Op::Expire(Life::RETIRED) => !is_retirable,
            ref op => op.as_append().is_some_and(|append| append.order != order),
        })
    })
}

fn relies_on_an_option(write: &Write) -> bool {
    matches!(write.op, Op::AppendRanked { .. } | Op::Expire(Life::RETIRED))
}
