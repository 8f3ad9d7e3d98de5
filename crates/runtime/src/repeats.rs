//! Finds the ids that repeat only because each call begins from the same top level. Writes under them would replace each other.
//!
//! No look at the top level can tell a counter from a cache, so a call that has changed it is [tried](crate::trial). An id is such a
//! repeat if another takes its place when the call goes on from the top level that it left, and yet every new call gets it,
//! whatever its random numbers.

use std::collections::BTreeSet;
use std::rc::Rc;

use crate::changes::{Changed, Sharing};
use crate::engine::Engine;
use crate::quickjs::Draft;
use crate::trial::{Made, Trials};
use crate::{Step, load};

/// How many new calls must get an id, if there is time. One of few values, such as a shard's number, may recur by chance.
const NEW_CALLS: usize = 64;
const MAX_NAMED_FILES: usize = 3;

/// Why the call, which has returned, must fail, if it must. An error says why it must run again to find out.
#[cold]
pub fn find(engine: &Rc<Engine>, changed: Changed, mut trials: Trials) -> Result<Option<String>, Step> {
    let is_seeded = engine.top_level.seeded_file().is_some();
    let (seed, mut draft) = (trials.host.random(), engine.vm.draft());
    let first = trials.run(engine, &mut draft, Sharing::All, seed)?;

    // The call has a seed of its own, but each of its memos begins from that same one.
    if is_seeded && changed.in_memo {
        let apart = trials.run(engine, &mut engine.vm.draft(), Sharing::AllButMemos, seed)?;
        let has_fewer = variety(&apart).into_iter().zip(variety(&first)).any(|(apart, first)| apart < first);
        if has_fewer && apart.memos.len() == first.memos.len() {
            return Ok(Some(format!(
                "a memo takes values from a generator in {}, which gives every run of it the same: \
                 make them in the function, and hand them to the memo",
                files(engine, &mut draft)
            )));
        }
    }
    if first.ids.is_empty() {
        return Ok(None);
    }

    let next = trials.run(engine, &mut draft, Sharing::All, seed)?;
    let moved_on = BTreeSet::from_iter(next.ids.difference(&first.ids).map(|(family, _)| family));
    let mut repeats =
        Vec::from_iter(first.ids.difference(&next.ids).filter(|(family, _)| moved_on.contains(family)));
    if repeats.is_empty() {
        return Ok(None);
    }
    let other =
        if is_seeded { load::load(engine.app.clone()).map_err(|_| Step::NoEngine)? } else { engine.clone() };
    for _ in 0..NEW_CALLS {
        let seed = trials.host.random();
        let again = trials.run(&other, &mut other.vm.draft(), Sharing::All, seed)?;
        repeats.retain(|id| again.ids.contains(id));
        if repeats.is_empty() {
            return Ok(None);
        }
        if trials.cpu > 4 * engine.app.limits.cpu {
            break;
        }
    }
    Ok(Some(format!(
        "it writes under an id from a counter or a generator in {}. Each call begins with that as the deploy left it, so all \
         would get the same id. Use ctx.uuid(), or give the mutation `repeatsIds: true` if that is meant",
        files(engine, &mut draft)
    )))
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
