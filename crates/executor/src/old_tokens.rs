//! Removes with `onlySeen`, when the client's token is old.
//!
//! Stores may by then have let one of a member's concurrent inserts stand in for the others, so a reference cannot
//! single one out. The remove looks at the member's inserts instead, and covers a plain snapshot: the highest
//! in which the token has seen them all. Writes cannot wait, so a call that lacks them runs again once they have come.
//!
//! A token may also have lost references, so that it cannot tell whether its client saw some records. If a remove, or a put to
//! versions, meets one of those, it is **undecided**, and its request is refused. So is one that may have seen an insert above
//! that snapshot, one that still lacks the inserts
//! in its call's last run, and one that meets an import whose time is lost, with a token from when that may have been loading.

use hence_causal::{Time, View, rules};
use hence_lattice::{Key, Op, Selector, Tag, Write};
use hence_wire::message::read::Want;

use crate::call::CallId;
use crate::run::inserts;
use crate::work::Work;

/// The mark is in the write, so that it comes back from a callee with that, or is dropped with a run that does not count.
/// A call that throws keeps such writes, as its error may follow from having read them.
pub fn is_undecided(write: &Write) -> bool {
    write.op.seen().is_some_and(|seen| seen.snapshot() == Time::MAX)
}

impl Work {
    /// If this is such a remove, trades its references for a snapshot that covers no more of the member's inserts.
    pub(crate) fn settle_old_references(&mut self, call_id: CallId, write: &mut Write) {
        let (member, seen, id) = match (&mut write.op, &write.ids[..]) {
            (Op::RemoveSeen(member, seen), [id]) => (Some(&*member), seen, id),
            (Op::ReviseSeen(_, seen), [id]) => (None, seen, id),
            _ => return,
        };
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        let (run, snapshot) = (&mut job.run, job.scope.view.snapshot());
        let is_old = member.is_some()
            && !seen.references().is_empty()
            && seen.snapshot() < run.old_token.distinct_since
            && rules::holds(8);
        let maybe_seen = job.scope.maybe_seen;
        let mut is_undecided = maybe_seen > seen.snapshot();
        let forgotten_by = run.old_token.imports_forgotten_by;
        let may_predate_import = Time::ZERO < seen.snapshot() && seen.snapshot() < forgotten_by;
        if !is_old && !is_undecided && !may_predate_import {
            return;
        }
        let name = (Tag::of(write.family, id), write.family, id.as_str());
        let selector = member.cloned().map_or(Selector::Whole, Selector::Element);
        let cached = self.cache.value(name, snapshot, Some(std::slice::from_ref(&selector)));
        let known = [cached.as_ref(), run.fetches.fetched.get(name).map(|(value, _)| value)]
            .into_iter()
            .flatten()
            .find(|it| it.answers(&selector));
        let want = Want { key: Key { family: write.family, id: id.clone() }, selector };
        let adds = match known {
            Some(value) => Some(inserts(value, &want.selector)),
            None => run.old_token.inserts.0.entry(want.clone()).or_default().clone(),
        };
        let mut through = seen.snapshot();
        if let Some(adds) = adds {
            let adds = adds.unwrap_or_default();
            through = adds.seen_through(seen, snapshot);
            is_undecided &=
                adds.stamps().iter().any(|&stamp| stamp.time() <= maybe_seen && !seen.contains(stamp));
            is_undecided |= is_old && adds.may_have_seen_above(seen, through);
            // An import replaces its keys, so nothing in them is older.
            if may_predate_import && let Some(&oldest) = adds.stamps().first() {
                if oldest.time() <= through {
                    is_undecided |= oldest.is_undated_import(forgotten_by);
                } else if is_old || member.is_none() || seen.references().is_empty() {
                    // The snapshot covers nothing here, but could on a replica that has lost the import's time.
                    through = Time::ZERO;
                    **seen = View::from_numbers(through, seen.numbers());
                }
            }
        } else if call.reruns.discount_run() {
            run.fetches.wants.add(call_id, want);
            if run.fetches.missing.last() != Some(&call_id) {
                run.fetches.missing.push(call_id);
                self.missed.push(call.job);
            }
        } else {
            is_undecided = true;
        }
        if is_undecided {
            **seen = View::at(Time::MAX);
        } else if is_old {
            **seen = View::at(through);
        }
    }
}
