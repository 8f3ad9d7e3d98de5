//! What one run of a job has gathered. A [restart](crate::restarts) drops all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hence_cache::Name;
use hence_causal::Time;
use hence_lattice::{Adds, Family, Key, Selector, Tag, Text, Value, Write};
use hence_wire::SecretTable;
use hence_wire::map::Manifest;
use hence_wire::message::invoke::{Outcome, Refusal};
use hence_wire::message::read::Want;
use hence_wire::message::wake::ReadSet;

use crate::call::CallId;
use crate::decoded::Source;
use crate::fence::Fence;
use crate::fetches::Fetches;
use crate::lives::Lives;
use crate::ops::Referenced;
use crate::overlay::{Folds, Parts};
use crate::tally::Tally;

#[derive(Default)]
pub struct Run {
    pub manifest: Option<Rc<Manifest>>,
    pub first: FirstCall,
    pub referenced: Referenced,
    /// What is read or computed under those records is kept like anything else, but under names that only this run has.
    /// Otherwise its cost, and so a 422, would depend on how far the frontier has come.
    pub overlaid: Parts<Source>,
    /// The keys that its callees have read under those records alone.
    pub callees_folds: Folds,
    pub memo_salt: Option<u128>,
    pub fetches: Fetches,
    pub old_token: OldToken,
    /// The dates of the keys that it has read. For a live query or a mutation, also every key that its calls and their memos have read,
    /// here or elsewhere.
    pub reads: ReadSet,
    /// Present once its function has returned, if its writes depend on dates.
    pub lives: Option<Box<Lives>>,
    /// How far its time is [ahead](crate::ahead) of the clock as it begins.
    pub lead: Duration,
    /// If it has a lead, the keys that its calls here have read.
    pub keys_read: BTreeMap<Tag, Key>,
    /// What its function has returned and written, while it waits for those lives or for that time.
    pub result: Option<Box<(Outcome, Vec<Write>)>>,
    /// Whether it builds or sweeps an index.
    pub tends_index: bool,
    pub spared_sweeps: Option<Box<Spared>>,
    /// Whether one of its calls runs here because other executors could not take it.
    pub has_fallen_back: bool,
    pub terms: Terms,
    pub tally: Tally,
}

impl Run {
    pub fn note_read(&mut self, (tag, family, id): Name) {
        self.reads.add(tag);
        if !self.lead.is_zero() {
            self.keys_read.entry(tag).or_insert_with(|| Key { family, id: id.into() });
        }
    }
}

/// What a run keeps of its first call, which it outlasts.
#[derive(Default)]
pub struct FirstCall {
    pub id: CallId,
    /// The lines that led to what it threw, for the log.
    pub callers: String,
    /// The guard that it has computed, if the request does not hold that.
    pub needed_guard: Option<u128>,
    /// These two are known once it has ended.
    pub is_guarded: bool,
    pub calls_made: u32,
    /// As they were when they were last looked at.
    pub descendants: u32,
}

/// What its commit needs to know, beside its writes and its outcome.
#[derive(Default)]
pub struct Terms {
    pub barrier: bool,
    pub fence: Fence,
    /// The lead that another run as long as this one would need.
    pub next_lead: Duration,
    /// Which of its writes are only its step's own.
    pub upkeep: Range<usize>,
    /// Present if it has scheduled a [shared sweep](hence_jobs::sweeps), or spared a new id its sweep.
    pub fence_of_sweeps: Option<Time>,
    /// Present if it has failed for want of an index. That is its answer, unless its key has a receipt.
    pub lack_of_index: Option<Refusal>,
    /// Whether it has yet to run, and [asks for its receipt](crate::replays) first.
    pub asks_first: bool,
    /// Why its move to another guard was not saved. That stands unless its key has a receipt there.
    pub refusal_of_move: Option<Refusal>,
}

/// What its removes go by if their client's token is [old](crate::old_tokens).
#[derive(Default)]
pub struct OldToken {
    /// Stores can tell a member's concurrent inserts apart back to this time, and well beyond.
    pub distinct_since: Time,
    /// A token from this time on has seen every import whose time a store may have lost.
    pub imports_forgotten_by: Time,
    pub inserts: Inserts,
}

/// The members that a job's removes have asked for, and the inserts of each once they have come. They are kept apart from
/// its other copies, which may be dropped for their weight before the remove runs again (rule 353).
#[derive(Default)]
pub struct Inserts(pub SecretTable<Want, Option<Option<Adds>>>);

impl Inserts {
    pub fn note(&mut self, want: &Want, value: &Value) {
        if value.answers(&want.selector)
            && let Some(adds) = self.0.get_mut(want)
        {
            *adds = Some(inserts(value, &want.selector));
        }
    }

    pub fn weight(&self) -> usize {
        self.0.capacity() * size_of::<(Want, Adds)>()
    }
}

/// The stamps that a write with `onlySeen` may overrule.
pub fn inserts(value: &Value, selector: &Selector) -> Option<Adds> {
    match (value.contents(), selector) {
        (Value::Set(members), Selector::Element(member)) => members.element(member),
        (Value::Versions(versions), _) => Some(versions.stamps().collect()),
        _ => None,
    }
}

/// What a run's calls here have learnt of which puts need no sweep. A sweep costs over twice what a put does.
#[derive(Default)]
pub struct Spared {
    /// The first put under one of these replaces nothing, and no other request can race with it. A new field is not enough: its key may
    /// be retired, which drops the put but not its entries.
    pub new_ids: BTreeSet<Text>,
    /// Only a record that has gone leaves its stream something to do, and whatever ends a record has a sweep.
    pub only_streamed: BTreeSet<Family>,
}
