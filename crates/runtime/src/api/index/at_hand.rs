//! A page's items, when the host has all their records at hand.
//!
//! An entry counts only if the index's function still gives it for its record. That follows from the entry and the record's JSON
//! alone, so an engine remembers which pairs it has found live, and runs the function only for others. If encoding the record gave back
//! its JSON, it stays text from then on, as a memo's result does.

use std::cell::{Cell, OnceCell};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};

use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;
use hence_lattice::{Json, Part, Selector};
use smallvec::SmallVec;

use super::entries::Record;
use super::{Index, index_at, is_given, order};
use crate::api::check;
use crate::api::web::Arguments;
use crate::decoded::decode_one;
use crate::engine::Engine;
use crate::json::MAX_SPLICED_DEPTH;
use crate::quickjs::{Attempt, Js};
use crate::{BATCH, CallId, DecodedSlot, Question};

const REMEMBERED: usize = 1 << 15;

#[derive(Clone)]
struct Value {
    value: Js,
    /// What to remember if its entry is live, unless that is known.
    unchecked: Option<u64>,
}

/// In a remembered hash: the record may stay text.
const AS_TEXT: u64 = 1 << 62;
/// A larger record is worth keeping decoded.
const MAX_TEXT_BYTES: usize = 1000;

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
        hasher.finish() & !AS_TEXT | 1 << 63
    }

    fn place_of(&self, hash: u64) -> &Cell<u64> {
        &self.hashes.get_or_init(|| vec![Cell::new(0); REMEMBERED].into())[hash as usize % REMEMBERED]
    }
}

/// Takes a `ctx`, an index, an `in`, members, two bounds, how many items are wanted, and how many writes count. Gives an item, or `null` if it is dead, for
/// each member until the first that is not between the bounds, or until there are enough. Gives `undefined` if a read would wait.
pub fn items(arguments: &Arguments) -> Attempt<Js> {
    let (engine, vm, index) = (arguments.engine, &arguments.engine.vm, index_at(arguments, 1)?);
    let (call, group) = (engine.call_of(arguments.get(0))?, check::name(vm, "`in`", arguments.get(2))?);
    let (low, high) = (vm.text(arguments.get(4))?, vm.text(arguments.get(5))?);
    let (mut items, mut wanted) = (vm.array(), arguments.get(6).as_number().unwrap_or_default());
    let mark = arguments.get(7).as_number().unwrap_or_default() as u32;
    let Some(given) = arguments.get(3).elements() else { return Ok(Js::UNDEFINED) };
    let members = given.iter().map(|&it| check::name(vm, "an entry", it)).collect::<Attempt<Vec<_>>>()?;
    let within = members.iter().take_while(|it| order::is_between(it, low.as_deref(), high.as_deref()));
    // A map's fields are asked for one at a time.
    for batch in members[..within.count()].chunks(if index.is_map() { 1 } else { BATCH }) {
        let keys = batch.iter().map(|it| order::record_of(it)).collect::<Option<SmallVec<[_; BATCH]>>>();
        let keys = keys.ok_or_else(|| vm.throw_error("an index has a bad entry"))?;
        let ids: SmallVec<[&str; BATCH]> = keys.iter().map(|(id, _)| &**id).collect();
        let hash = |at: usize, json: &str| index.live.hash((&*group, &*batch[at], json));
        let values = read(engine, (call, mark), &index, (&ids, &keys[0].1), hash)?;
        for (((id, field), member), value) in keys.iter().zip(batch).zip(values) {
            let Some(Value { value, unchecked }) = value else { return Ok(Js::UNDEFINED) };
            engine.memo.depend_on(vm, index.source, id)?;
            if let Some(hash) = unchecked {
                if !is_given(engine, &index, &Record { id, field, value: value.get() }, &group, member)? {
                    items.push(Js::NULL);
                    continue;
                }
                index.live.place_of(hash).set(hash);
            }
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

/// The records that are at hand. `hash` takes the place of each and its JSON, which is empty if it is absent.
fn read(
    engine: &Engine,
    (call, mark): (CallId, u32),
    index: &Index,
    (ids, field): (&[&str], &str),
    hash: impl Fn(usize, &str) -> u64,
) -> Attempt<SmallVec<[Option<Value>; BATCH]>> {
    let selector = if index.is_map() { Selector::Element(field.into()) } else { Selector::Whole };
    let question = Question { call, mark, family: index.source, selector };
    let (mut values, mut outcome) = (SmallVec::from_elem(None, ids.len()), Ok(()));
    engine.with_host(|host| {
        host.read_batch(&question, ids, &mut |at, part, slot| match part {
            _ if outcome.is_err() => {}
            Part::Json(json) => {
                outcome =
                    decode(engine, &index.live, hash(at, json), json, slot).map(|it| values[at] = Some(it))
            }
            _ => values[at] = Some(Value { value: Js::UNDEFINED, unchecked: Some(hash(at, "")) }),
        });
        outcome
    })?;
    Ok(values)
}

fn decode(engine: &Engine, live: &Live, hash: u64, json: &str, slot: Option<&DecodedSlot>) -> Attempt<Value> {
    let (vm, known) = (&engine.vm, live.place_of(hash).get());
    let value = if known == hash | AS_TEXT { vm.lazy(json)? } else { decode_one(engine, json, slot)? };
    if known & !AS_TEXT == hash {
        return Ok(Value { value, unchecked: None });
    }
    // With no `toJSON` on a prototype, encoding runs none of the app's code.
    let may_stay_text = json.starts_with('{')
        && json.len() <= MAX_TEXT_BYTES
        && Json::depth(json) <= MAX_SPLICED_DEPTH
        && vm.are_literals_data()
        && engine.codec.encode(vm, value.get(), MAX_TEXT_BYTES).is_ok_and(|it| *it == *json);
    Ok(Value { value, unchecked: Some(hash | if may_stay_text { AS_TEXT } else { 0 }) })
}
