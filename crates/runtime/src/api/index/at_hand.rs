//! A page's items, when the host has all their records at hand.
//!
//! An entry counts only if the index's function still gives it for its record. That follows from the entry and the record's JSON
//! alone, so an engine remembers which pairs it has found live, and runs the function only for others.

use std::cell::{Cell, OnceCell};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;
use hence_lattice::{Part, Selector};
use smallvec::SmallVec;

use super::entries::Record;
use super::{Index, index_at, is_given, order};
use crate::api::web::Arguments;
use crate::api::{check, memo};
use crate::decoded::decode_one;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js};
use crate::{BATCH, CallId, Question};

const REMEMBERED: usize = 1 << 15;

type Values = SmallVec<[Option<(Js, u64)>; BATCH]>;

/// The hashes of pairs that were live. Users choose the pairs, so the hash has a secret seed. Each has one place.
pub struct Live {
    secret: SharedSeed,
    hashes: OnceCell<Box<[Cell<u64>]>>,
}

impl Live {
    pub fn new() -> Live {
        Live { secret: SharedSeed::from_u64(RandomState::new().hash_one(0)), hashes: OnceCell::new() }
    }

    /// It is never that of an empty place.
    fn hash(&self, pair: impl Hash) -> u64 {
        let mut hasher = FoldHasher::with_seed(0, &self.secret);
        pair.hash(&mut hasher);
        hasher.finish() | 1 << 63
    }

    fn place_of(&self, hash: u64) -> &Cell<u64> {
        &self.hashes.get_or_init(|| vec![Cell::new(0); REMEMBERED].into())[hash as usize % REMEMBERED]
    }
}

/// Takes a `ctx`, an index, an `in`, members, two bounds, and how many items are wanted. Gives an item, or `null` if it is dead, for
/// each member until the first that is not between the bounds, or until there are enough. Gives `undefined` if a read would wait.
pub fn items(arguments: &Arguments) -> Attempt<Js> {
    let (engine, vm, index) = (arguments.engine, &arguments.engine.vm, index_at(arguments, 1)?);
    let (call, group) = (engine.call_of(arguments.get(0))?, check::name(vm, "`in`", arguments.get(2))?);
    let (low, high) = (vm.text(arguments.get(4))?, vm.text(arguments.get(5))?);
    let (mut items, mut wanted) = (vm.array(), arguments.get(6).as_number().unwrap_or_default());
    let Some(given) = arguments.get(3).elements() else { return Ok(Js::UNDEFINED) };
    let members = given.iter().map(|&it| check::name(vm, "an entry", it)).collect::<Attempt<Vec<_>>>()?;
    let within = members.iter().take_while(|it| order::is_between(it, low.as_deref(), high.as_deref()));
    // A map's fields are asked for one at a time.
    for batch in members[..within.count()].chunks(if index.is_map() { 1 } else { BATCH }) {
        let keys = batch.iter().map(|it| order::record_of(it)).collect::<Option<SmallVec<[_; BATCH]>>>();
        let keys = keys.ok_or_else(|| vm.throw_error("an index has a bad entry"))?;
        let ids: SmallVec<[&str; BATCH]> = keys.iter().map(|(id, _)| &**id).collect();
        let hash = |at: usize, json: &str| index.live.hash((&*group, &*batch[at], json));
        let values = read(engine, call, &index, (&ids, &keys[0].1), hash)?;
        for (((id, field), member), value) in keys.iter().zip(batch).zip(values) {
            let Some((value, hash)) = value else { return Ok(Js::UNDEFINED) };
            engine.memo.depend_on(vm, index.source, id)?;
            let (known, record) = (index.live.place_of(hash), Record { id, field, value: value.get() });
            if known.get() != hash && !is_given(engine, &index, &record, &group, member)? {
                items.push(Js::NULL);
                continue;
            }
            known.set(hash);
            items.push(match index.is_map() {
                true => vm.cast(index.item, [vm.string(id)?, vm.string(field)?, value].into_iter(), true)?,
                false => vm.cast(index.item, [vm.string(id)?, value].into_iter(), true)?,
            });
            wanted -= 1.0;
            if wanted == 0.0 {
                return items.finish();
            }
        }
    }
    items.finish()
}

/// The value of each record that is at hand, with what `hash` makes of its place and its JSON, which is empty if it is absent.
fn read(
    engine: &Engine,
    call: CallId,
    index: &Index,
    (ids, field): (&[&str], &str),
    hash: impl Fn(usize, &str) -> u64,
) -> Attempt<Values> {
    let selector = if index.is_map() { Selector::Element(field.into()) } else { Selector::Whole };
    let question = Question { call, mark: memo::mark(engine, call)?, family: index.source, selector };
    let (mut values, mut outcome) = (SmallVec::from_elem(None, ids.len()), Ok(()));
    engine.with_host(|host| {
        host.read_batch(&question, ids, &mut |at, part, slot| match part {
            _ if outcome.is_err() => {}
            Part::Json(json) => {
                outcome = decode_one(engine, json, slot).map(|it| values[at] = Some((it, hash(at, json))))
            }
            _ => values[at] = Some((Js::UNDEFINED, hash(at, ""))),
        });
        outcome
    })?;
    Ok(values)
}
