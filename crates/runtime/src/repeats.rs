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
use crate::trial::{Callees, Made, Trials, hash};
use crate::{CallId, Host, Step, load};

/// How many new calls must get an id, if there is time. One of few values, such as a shard's number, may recur by chance.
const NEW_CALLS: u64 = 20;
const MAX_NAMED_FILES: usize = 3;
const MAX_PASSED: usize = 4096;

/// The kinds of call whose changes have had no part in what they did. Most are a schema's or a cache's, and to try
/// each would be to run a query's memos again each time, and to make a long request three times as long.
#[derive(Default)]
pub struct Passed(TableSet<u64>);

/// A call that has returned, and whose ids are yet to be checked.
pub struct Check {
    pub engine: Rc<Engine>,
    pub changed: Changed,
    /// Whether it has changed a top level that drew a random number, and that other calls begin from too.
    pub shares_seed: bool,
    pub result: Json,
    pub trials: Trials,
}

/// What a call's changes to the top level did to it.
enum Finding {
    Nothing,
    /// They may have had a part in what it did, but that is not the same for every call.
    Harmless,
    InResult,
    InArguments,
    Refusal(String),
}

/// Which of a trial's changes the next one sees.
#[derive(Clone, Copy, PartialEq)]
enum Carry {
    All,
    /// For a call that does less the second time, as its module has kept a `ctx`, or remembers its arguments.
    Counters,
}

impl Carry {
    fn run(
        self,
        trials: &mut Trials,
        engine: &Engine,
        draft: &mut Draft,
        seed: u64,
        host: &mut dyn Host,
    ) -> Result<Made, Step> {
        if self == Carry::Counters {
            engine.vm.keep_counters(draft);
        }
        trials.run(engine, draft, Sharing::All, seed, host)
    }
}

impl Check {
    /// How the call ends, or `None` if it needs a seed of its own. If it must wait for reads, this is called again.
    #[cold]
    pub fn advance(&mut self, passed: &mut Passed, host: &mut dyn Host) -> Option<Step> {
        let returned = Some(Step::Done(Outcome::Returned(self.result.clone())));
        let (function, call, changed) = (&self.trials.function, self.trials.call, self.changed);
        let is_mutation = self.engine.app.is_mutation(function);
        let places = BTreeSet::from_iter(id_values::in_result(function, &self.result).iter().map(|it| it.0));
        let kind = hash((function, changed, &places));
        let has_no_id = places.is_empty() && !is_mutation && !host.is_callee(call);
        let has_passed = !changed.has_counted && !changed.by_callee && passed.0.contains(&kind);
        let is_exempt = if self.shares_seed { has_passed && !changed.here } else { has_passed || has_no_id };
        if is_exempt && !self.memos_share_seed() {
            return returned;
        }
        match self.find(host) {
            Err(step) => return Some(step),
            Ok(Finding::Nothing) if is_mutation && self.trials.cpu < self.engine.app.limits.cpu / 20 => {}
            Ok(Finding::Nothing) => {
                if passed.0.len() == MAX_PASSED {
                    passed.0.clear();
                }
                passed.0.insert(kind);
            }
            Ok(_) if self.shares_seed => return None,
            Ok(Finding::Harmless | Finding::InArguments) => {}
            Ok(Finding::InResult) => warn_caller(call, host),
            Ok(Finding::Refusal(complaint)) => return Some(refusal(complaint)),
        }
        returned
    }

    /// Even if the call has a seed of its own, each of its memos begins from that same one.
    fn memos_share_seed(&self) -> bool {
        self.changed.in_memo && self.engine.top_level.seeded_file().is_some()
    }

    /// Its callees have been checked, so they run again only if something is amiss without them.
    /// If they are then too much for one run, a [sample](crate::sample) of them does.
    fn find(&mut self, host: &mut dyn Host) -> Result<Finding, Step> {
        loop {
            match self.run_trials(Carry::All, host)? {
                Finding::InArguments | Finding::Refusal(_) if self.trials.has_replayed => {
                    (self.trials.callees, self.trials.has_replayed) = (Callees::Run, false);
                }
                Finding::Harmless if !self.shares_seed && self.trials.lighten(&self.engine) => {
                    if self.engine.vm.is_wrecked() {
                        self.engine = load::twin(&self.engine).map_err(|_| Step::NoEngine)?;
                    }
                }
                Finding::Nothing if self.trials.is_sampled() => return Ok(Finding::Harmless),
                found => return Ok(found),
            }
        }
    }

    fn run_trials(&mut self, carry: Carry, host: &mut dyn Host) -> Result<Finding, Step> {
        let (memos_share_seed, seed) = (self.memos_share_seed(), self.trials.seed);
        let Check { engine, trials, shares_seed, .. } = self;
        let mut draft = engine.vm.draft();
        let first = trials.run(engine, &mut draft, Sharing::All, seed, host)?;
        if first.result.is_none() && trials.has_replayed {
            return Ok(Finding::InArguments);
        }
        if first.is_cut_short && trials.is_sampled() {
            return Ok(Finding::Harmless);
        }

        if memos_share_seed {
            let apart = trials.run(engine, &mut engine.vm.draft(), Sharing::AllButMemos, seed, host)?;
            let has_fewer =
                variety(&apart).into_iter().zip(variety(&first)).any(|(apart, first)| apart < first);
            if has_fewer && apart.memos.len() == first.memos.len() {
                return Ok(Finding::Refusal(format!(
                    "a memo takes values from a generator in {}, which gives every run of it the same: \
                     make them in the function, and hand them to the memo",
                    files(engine, &mut draft)
                )));
            }
        }

        let next = carry.run(trials, engine, &mut draft, seed, host)?;
        if first.result.is_some() && first == next {
            return Ok(if carry == Carry::All { Finding::Nothing } else { Finding::Harmless });
        }
        if *shares_seed {
            return Ok(Finding::Harmless);
        }
        if carry == Carry::All
            && !(first.is_cut_short && next.is_cut_short)
            && (next.result.is_none() || next.ids.len() < first.ids.len())
            && replaced(&first, &next, false).is_empty()
        {
            return self.run_trials(Carry::Counters, host);
        }
        let is_callee = host.is_callee(trials.call);
        let mut repeats = replaced(&first, &next, is_callee);
        if !repeats.is_empty() {
            let third = carry.run(trials, engine, &mut draft, seed, host)?;
            keep_moving(&mut repeats, [&first, &next, &third]);
        }
        if !repeats.is_empty() && host.mark(trials.call) != trials.mark {
            // What comes from the store, through a module's cache, moves on with the call's own writes.
            let mark = std::mem::replace(&mut trials.mark, host.mark(trials.call));
            let later = trials.run(engine, &mut engine.vm.draft(), Sharing::All, seed, host);
            trials.mark = mark;
            let stored = replaced(&first, &later?, is_callee);
            let has_stored_id = |family| {
                stored.range(Repeat::Id((family, 0))..=Repeat::Id((family, u64::MAX))).next().is_some()
            };
            repeats.retain(|it| {
                !stored.contains(it) && !matches!(*it, Repeat::Field((family, _)) if has_stored_id(family))
            });
        }
        let (mut fields, mut recurring) = (first.fields, BTreeSet::new());
        for call in 1..=NEW_CALLS {
            if repeats.is_empty() || call > 1 && trials.is_out_of_time(engine) {
                break;
            }
            let mut other = engine.clone();
            if engine.top_level.seeded_file().is_some() {
                other = load::twin(engine).map_err(|_| Step::NoEngine)?;
                trials.cpu += other.top_level.cpu();
            }
            let mut draft = other.vm.draft();
            let mut run = || carry.run(trials, &other, &mut draft, seed ^ call, host);
            let again = run()?;
            repeats = &repeats & &replaced(&again, &run()?, is_callee);
            recurring.extend(again.fields.into_iter().filter(|&it| !fields.insert(it)).map(|it| it.0));
        }
        repeats.retain(|it| !matches!(it, Repeat::Field(field) if !recurring.contains(field)));
        let deed = match repeats.first() {
            None => return Ok(Finding::Harmless),
            Some(Repeat::Id(_) | Repeat::Field(_)) => "writes under",
            Some(Repeat::Value(_)) => "returns or stores",
            Some(Repeat::Argument(_)) => return Ok(Finding::InArguments),
            Some(Repeat::Result(_)) => return Ok(Finding::InResult),
        };
        Ok(Finding::Refusal(format!(
            "it {deed} an id from a counter or a generator in {}. Each call begins with that as the deploy left it, so all \
             would get the same id. Use ctx.uuid(), or give the function `repeatsIds: true` if that is meant",
            files(engine, &mut draft)
        )))
    }
}

/// Has a callee's callers checked, as its outcome may have a value that every call gets.
pub fn warn_caller(callee: CallId, host: &mut dyn Host) {
    if let Some(has_repeats) = host.repeats(callee) {
        *has_repeats = true;
    }
}

fn refusal(complaint: String) -> Step {
    Step::Done(Outcome::Threw(Report::default().saying(complaint).encode()))
}

/// Something that a call made, and that every call may. The worst come first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Repeat {
    Id((u64, u64)),
    /// Under an id that is drawn from few, such as a shard's.
    Field((u64, u64)),
    Value(IdValue),
    Argument(IdValue),
    Result(IdValue),
}

/// What `first` made and `next` did not, where that made something else in its place.
fn replaced(first: &Made, next: &Made, is_callee: bool) -> BTreeSet<Repeat> {
    fn among<'a, T: Ord + Clone>(
        first: &'a BTreeSet<(u64, T)>,
        next: &'a BTreeSet<(u64, T)>,
    ) -> impl Iterator<Item = (u64, T)> {
        let moved_on = BTreeSet::from_iter(next.difference(first).map(|it| it.0));
        first.difference(next).filter(move |it| moved_on.contains(&it.0)).cloned()
    }
    let fields = |made: &Made| made.fields.iter().map(|it| it.0).collect();
    let for_caller = |made: &Made| {
        made.result.iter().filter(|_| is_callee).flat_map(|json| id_values::parts(0, json)).collect()
    };
    among(&first.ids, &next.ids)
        .map(Repeat::Id)
        .chain(among(&fields(first), &fields(next)).map(Repeat::Field))
        .chain(among(&first.id_values, &next.id_values).map(Repeat::Value))
        .chain(among(&first.arguments, &next.arguments).map(Repeat::Argument))
        .chain(among(&for_caller(first), &for_caller(next)).map(Repeat::Result))
        .collect()
}

/// Keeps what gives way to something new each time, as a counter's value does and a flag's does not.
fn keep_moving(repeats: &mut BTreeSet<Repeat>, [first, next, third]: [&Made; 3]) {
    let ids = third.ids.iter().filter(|it| !first.ids.contains(it) && !next.ids.contains(it));
    let values =
        third.id_values.iter().filter(|it| !first.id_values.contains(it) && !extends(it, &next.id_values));
    let moving = BTreeSet::from_iter(ids.map(|it| it.0).chain(values.map(|it| it.0)));
    repeats.retain(|it| match it {
        Repeat::Id((place, _)) | Repeat::Field((place, _)) | Repeat::Value((place, _)) => {
            moving.contains(place)
        }
        Repeat::Argument(_) | Repeat::Result(_) => true,
    });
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
