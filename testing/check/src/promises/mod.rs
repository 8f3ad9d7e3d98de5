//! Everything that `docs/guide/guarantees.md` promises a client, with a checker for each.

mod atomicity;
mod barriers;
mod causality;
mod context;
mod convergence;
mod dates;
mod durability;
mod erasures;
mod errands;
mod exactly_once;
mod features;
mod guards;
mod imports;
mod jobs;
mod merge;
mod one_snapshot;
mod ordered_feeds;
mod progress;
mod restores;
mod sessions;
mod statuses;
mod users;
mod watches;

pub use progress::LONGEST_STALL;

use crate::judge::{Findings, Graph};

pub struct Promise {
    pub name: &'static str,
    pub text: &'static str,
    pub check: fn(&Graph, &mut Findings),
}

const fn promise(name: &'static str, check: fn(&Graph, &mut Findings), text: &'static str) -> Promise {
    Promise { name, text, check }
}

#[rustfmt::skip]
pub const PROMISES: &[Promise] = &[
    promise("durability", durability::check, "A write that got a 200 was on three disks by then, and is never lost."),
    promise("causality", causality::check, "Whoever sees a write sees every write that it depended on."),
    promise("atomicity", atomicity::check, "A request's writes become visible all together or not at all."),
    promise("one snapshot", one_snapshot::check, "All functions of a request read one snapshot, plus its own writes."),
    promise("context", context::check, "All functions of a request have one time, the right one, and no id is made twice."),
    promise("ordered ids", features::ordered_ids, "An ordered id sorts after all that its request saw or made, and is never made twice."),
    promise("sessions", sessions::check, "A request sees all that the holders of its tokens saw and wrote."),
    promise("exactly once", exactly_once::check, "A key has one outcome, which every attempt gets, and only it is applied."),
    promise("reused keys", errands::rivals, "A 409 means that the other arguments were applied, and these never are."),
    promise("guards", guards::check, "Mutations with one guard run as if one at a time."),
    promise("gained guards", features::gained_guards, "Retries across a deploy that adds or removes a guard apply once, and the guard holds."),
    promise("routes", features::routes, "A route's retry applies once and gets the first response, whatever is deployed meanwhile."),
    promise("barriers", barriers::check, "No request that begins after a barrier's 200 misses it."),
    promise("register", merge::last_wins::registers, "The last write wins, in one order that respects causes."),
    promise("map", merge::last_wins::maps, "The last write wins, a field at a time."),
    promise("versions", merge::versions::check, "All puts are kept until a put that saw them."),
    promise("counter", merge::numbers::counters, "A counter is the sum of its adds."),
    promise("max", merge::numbers::maxima, "A maximum is the highest value raised."),
    promise("set", merge::set::check, "An add wins over any remove that did not see it."),
    promise("late writes", errands::late_writes, "With `onlySeen`, a remove or a put overrules just what its token had seen."),
    promise("large values", merge::crowd::check, "Sets and maps of thousands of elements are as exact as small ones."),
    promise("feed", merge::feed::check, "All entries are kept, in one order that respects causes."),
    promise("ordered feed", ordered_feeds::check, "The greatest entries are kept, whatever the order of the appends, and merges give those."),
    promise("indexes", errands::indexes, "A page of an index is what a scan of the same view gives."),
    promise("streams", features::streams, "A receiver that keeps each id's highest version comes to have each record's last state."),
    promise("jobs", jobs::check, "A job exists just if its request's writes do, sees them, and counts exactly once."),
    promise("timers", erasures::timers, "A timer's writes apply at most once in each period."),
    promise("sends", erasures::sends, "A request is sent once no caller can miss its cause, and one response counts."),
    promise("clears", erasures::clears, "A clear wipes all that it saw and nothing later, and an expiry is carried out."),
    promise("expiry", dates::check, "A write lasts until its date, outlasts that only by renewals, and never comes back."),
    promise("retired keys", features::retired_keys, "A retired key is empty in every view that has its retirement, whatever else is written."),
    promise("live queries", watches::check, "They advance together, never go back, miss no own write or barrier, and are woken."),
    promise("imports", imports::check, "An import replaces its keys at one moment, and no later request misses it."),
    promise("restores", restores::check, "A restored cluster has one snapshot: all that was acknowledged by its date, and nothing sent later."),
    promise("convergence", convergence::check, "Replicas are identical within 10 s of healing, or 30 s of a lost disk."),
    promise("statuses", statuses::check, "Every answer is one that the reference allows, and no fault is a 422."),
    promise("refusals", errands::refusals, "A call that breaks a rule gets its status and applies nothing; a keyless one applies once."),
    promise("users", users::check, "A JWT is taken just if a trusted key signed it, and nobody gets another user's outcome."),
    promise("apps", errands::apps, "A token carries causes from one app to another, and no state is shared."),
    promise("progress", progress::check, "Service goes on where that is promised, and resumes after every fault."),
];
