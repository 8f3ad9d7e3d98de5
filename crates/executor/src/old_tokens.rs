//! Removes with `onlySeen`, when the client's token is old.
//!
//! Stores may by then have let one of a member's concurrent inserts stand in for the others, so a reference cannot
//! single one out (rule 8). The remove looks at the member's inserts instead, and covers a plain snapshot: the highest
//! in which the token has seen them all. Writes cannot wait, so a call that lacks them runs again once they have come.
//! If it may not, it covers just the token's snapshot.

use hence_causal::{View, rules};
use hence_lattice::{Adds, Key, Op, Selector, Tag, Value, Write};
use hence_wire::SecretTable;
use hence_wire::message::read::Want;

use crate::job::{CallId, Work};

/// The members that a job's removes have asked for, and the inserts of each once they have come. They are kept apart from
/// its other copies, which may be dropped for their weight before the remove runs again (rule 353).
#[derive(Default)]
pub struct Inserts(SecretTable<Want, Option<Option<Adds>>>);

impl Inserts {
    pub fn note(&mut self, want: &Want, value: &Value) {
        if let (Selector::Element(member), Value::Set(members)) = (&want.selector, value)
            && value.answers(&want.selector)
            && let Some(adds) = self.0.get_mut(want)
        {
            *adds = Some(members.element(member));
        }
    }

    pub fn weight(&self) -> usize {
        self.0.capacity() * size_of::<(Want, Adds)>()
    }
}

impl Work {
    /// If this is such a remove, trades its references for a snapshot that covers no more of the member's inserts.
    pub(crate) fn settle_old_references(&mut self, call_id: CallId, write: &mut Write) {
        let (Op::RemoveSeen(member, seen), [id]) = (&mut write.op, &write.ids[..]) else { return };
        let Some(call) = self.calls.get_mut(&call_id) else { return };
        let Some(job) = self.jobs.get_mut(&call.job) else { return };
        let (run, snapshot) = (&mut job.run, job.scope.view.snapshot());
        if seen.references().is_empty() || seen.snapshot() >= run.distinct_since || !rules::holds(8) {
            return;
        }
        let name = (Tag::of(write.family, id), write.family, id.as_str());
        let selector = Selector::Element(member.clone());
        let cached = self.cache.value(name, snapshot, Some(std::slice::from_ref(&selector)));
        let known = [cached.as_ref(), run.fetched.get(name).map(|(value, _)| value)]
            .into_iter()
            .flatten()
            .find(|it| it.answers(&selector));
        let want = Want { key: Key { family: write.family, id: id.clone() }, selector };
        let adds = match known {
            Some(Value::Set(members)) => Some(members.element(member)),
            _ => run.inserts.0.entry(want.clone()).or_default().clone(),
        };
        let mut through = seen.snapshot();
        if let Some(adds) = adds {
            through = adds.map_or(through, |adds| adds.seen_through(seen, snapshot));
        } else if call.reruns.discount_run() {
            run.wants.add(call_id, want);
            if run.missing.last() != Some(&call_id) {
                run.missing.push(call_id);
                self.missed.push(call.job);
            }
        }
        **seen = View::at(through);
    }
}
