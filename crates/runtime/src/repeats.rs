//! Finds the ids that repeat only because each call begins from the same top level. Writes under them would replace each other.
//!
//! No look at the top level can tell a counter from a cache, so a call that has changed it is [tried](crate::trial). An id is such a
//! repeat if another takes its place when the call goes on from the top level that it left, and yet every new call gets it,
//! whatever its random numbers. The call may have written under it, or [left it to a later call](crate::id_values) to do so.

use std::collections::BTreeSet;
use std::rc::Rc;

use hence_lattice::Json;
use hence_wire::TableSet;
use hence_wire::message::invoke::Outcome;

use crate::changes::{Changed, Sharing};
use crate::engine::Engine;
use crate::id_values::{self, IdValue};
use crate::quickjs::Draft;
use crate::report::Report;
use crate::trial::{Made, Trials, hash};
use crate::{Host, Step, load};

/// How many new calls must get an id, if there is time. One of few values, such as a shard's number, may recur by chance.
const NEW_CALLS: u64 = 64;
const MAX_NAMED_FILES: usize = 3;
const MAX_PASSED: usize = 4096;

/// The kinds of query whose changes have had no part in their results. Most are a schema's or a cache's, and to try
/// each call would be to run its memos again each time.
#[derive(Default)]
pub struct Passed(TableSet<u64>);

/// A call that has returned, and whose ids are yet to be checked.
pub struct Check {
    pub engine: Rc<Engine>,
    pub changed: Changed,
    pub result: Json,
    pub trials: Trials,
}

impl Check {
    /// How the call ends. If it must wait for reads, this is called again.
    #[cold]
    pub fn advance(&mut self, passed: &mut Passed, host: &mut dyn Host) -> Step {
        let returned = Step::Done(Outcome::Returned(self.result.clone()));
        let (function, mut kind) = (&self.trials.function, None);
        if !self.may_share_seed() && !self.engine.app.is_mutation(function) {
            if host.is_callee(self.trials.call) {
                return returned;
            }
            let places =
                BTreeSet::from_iter(id_values::find(0, function, &self.result).iter().map(|it| it.0));
            kind = (!self.changed.has_counted).then(|| hash((function, self.changed, &places)));
            if places.is_empty() || kind.is_some_and(|kind| passed.0.contains(&kind)) {
                return returned;
            }
        }
        match self.run_trials(host) {
            Ok(is_unaffected) => {
                if passed.0.len() == MAX_PASSED {
                    passed.0.clear();
                }
                passed.0.extend(kind.filter(|_| is_unaffected));
                returned
            }
            Err(step) => step,
        }
    }

    /// The call has a seed of its own, but each of its memos begins from that same one.
    fn may_share_seed(&self) -> bool {
        self.changed.in_memo && self.engine.top_level.seeded_file().is_some()
    }

    /// Returns whether the changes left its result as it was. An error takes the place of its outcome.
    fn run_trials(&mut self, host: &mut dyn Host) -> Result<bool, Step> {
        let (may_share_seed, seed) = (self.may_share_seed(), self.trials.seed);
        let Check { engine, trials, .. } = self;
        let mut draft = engine.vm.draft();
        let first = trials.run(engine, &mut draft, Sharing::All, seed, host)?;

        if may_share_seed {
            let apart = trials.run(engine, &mut engine.vm.draft(), Sharing::AllButMemos, seed, host)?;
            let has_fewer =
                variety(&apart).into_iter().zip(variety(&first)).any(|(apart, first)| apart < first);
            if has_fewer && apart.memos.len() == first.memos.len() {
                return Err(refusal(format!(
                    "a memo takes values from a generator in {}, which gives every run of it the same: \
                     make them in the function, and hand them to the memo",
                    files(engine, &mut draft)
                )));
            }
        }
        if first.ids.is_empty() && first.id_values.is_empty() {
            return Ok(false);
        }

        let next = trials.run(engine, &mut draft, Sharing::All, seed, host)?;
        let (mut ids, mut values) =
            (replaced(&first.ids, &next.ids), replaced(&first.id_values, &next.id_values));
        if ids.is_empty() && !values.is_empty() {
            let third = trials.run(engine, &mut draft, Sharing::All, seed, host)?;
            let is_new = |it: &&IdValue| !first.id_values.contains(it) && !extends(it, &next.id_values);
            let still_moving = BTreeSet::from_iter(third.id_values.iter().filter(is_new).map(|it| it.0));
            values.retain(|(place, _)| still_moving.contains(place));
        }
        if ids.is_empty() && values.is_empty() {
            return Ok(first.result.is_some() && first.result == next.result);
        }
        let other = match engine.top_level.seeded_file() {
            Some(_) => load::load(engine.app.clone()).map_err(|_| Step::NoEngine)?,
            None => engine.clone(),
        };
        for call in 1..=NEW_CALLS {
            let again = trials.run(&other, &mut other.vm.draft(), Sharing::All, seed ^ call, host)?;
            ids.retain(|id| again.ids.contains(id));
            values.retain(|value| again.id_values.contains(value));
            if ids.is_empty() && values.is_empty() {
                return Ok(false);
            }
            if trials.is_out_of_time(engine) {
                break;
            }
        }
        Err(refusal(format!(
            "it {} an id from a counter or a generator in {}. Each call begins with that as the deploy left it, so all \
             would get the same id. Use ctx.uuid(), or give the function `repeatsIds: true` if that is meant",
            if ids.is_empty() { "returns or stores" } else { "writes under" },
            files(engine, &mut draft)
        )))
    }
}

fn refusal(complaint: String) -> Step {
    Step::Done(Outcome::Threw(Report::default().saying(complaint).encode()))
}

/// Those of `first` that `next` lacks, where it has others in their place.
fn replaced<'a, T: Ord>(first: &'a BTreeSet<(u64, T)>, next: &'a BTreeSet<(u64, T)>) -> Vec<&'a (u64, T)> {
    let moved_on = BTreeSet::from_iter(next.difference(first).map(|(place, _)| place));
    first.difference(next).filter(|(place, _)| moved_on.contains(place)).collect()
}

/// Whether it is one of `earlier`, or such a string with more added: a text that a call builds up is no counter.
fn extends(value @ (place, json): &IdValue, earlier: &BTreeSet<IdValue>) -> bool {
    earlier.range(..=value).next_back().is_some_and(|(other_place, other)| {
        let is_longer = other.strip_suffix('"').is_some_and(|start| json.starts_with(start));
        other_place == place && (other == json || is_longer)
    })
}

/// How many distinct ids a trial made, how many results of memos, and how many parts of its own result.
fn variety(made: &Made) -> [usize; 3] {
    let parts = made.result.iter().flat_map(|json| json.split(['"', ',', ':', '[', ']', '{', '}']));
    [made.ids.len(), BTreeSet::from_iter(made.memos.values()).len(), BTreeSet::from_iter(parts).len()]
}

/// Some of those whose code made the draft's changes, the likeliest first.
fn files(engine: &Engine, draft: &mut Draft) -> String {
    let list = |engine: &Engine| {
        let mut all = engine.vm.changing_files(false)?;
        all.sort_by_key(|file| file.contains("node_modules/"));
        Ok([engine.vm.changing_files(true)?, all].concat())
    };
    let found =
        (!engine.vm.is_wrecked()).then(|| engine.vm.in_draft(draft, || load::at_top_level(engine, list)));
    let Some(Ok(mut files)) = found else { return "the top level".into() };
    let mut seen = BTreeSet::new();
    files.retain(|file| seen.len() < MAX_NAMED_FILES && seen.insert(file.clone()));
    files.join(" or ")
}
