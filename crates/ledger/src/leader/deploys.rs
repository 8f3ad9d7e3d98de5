//! **A guarded attempt that counts has seen all those of its app's earlier code** (rule 671), if any of that code computes
//! a guard. The two may give one thing different values, which no ledger could tell were the same guard.

use hence_causal::{View, rules};
use hence_wire::map::GuardChange;
use hence_wire::message::append::{Attempt, GuardedCode, Verdict};

use crate::context::Context;

/// Why a guarded attempt cannot count, if a deploy is in its way.
pub fn objection(attempt: &Attempt, cx: &Context) -> Option<Verdict> {
    let GuardedCode { app, id: code, computes_guards } =
        attempt.commit()?.code.as_ref().filter(|_| rules::holds(671))?;
    let Some(app) = cx.map.apps.get(app) else {
        return computes_guards.then_some(Verdict::OtherCode);
    };
    let change = app.retired.guard_change;
    // This map may be from before the first change.
    if app.code != *code && (change.is_some() || *computes_guards || app.manifest.computes_guards()) {
        return Some(Verdict::OtherCode);
    }
    let done = match change? {
        GuardChange::Begun(version) => cx.uplink.guards_passed(cx.map.ballot.era, version),
        GuardChange::Done(time) => Some(time),
    };
    let Some(time) = done else { return Some(Verdict::GuardKept) };
    (attempt.view.snapshot() < time).then(|| Verdict::Behind(View::at(time)))
}
