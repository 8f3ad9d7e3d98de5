//! `index` and `changes`, and what they add to a put. [`hence_wire::index`] has the design, and `index.js` the parts that wait for reads.

mod at_hand;
mod definition;
mod entries;
mod order;
mod page;
mod reach;
mod reads;
mod upkeep;

use std::rc::Rc;

use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_wire::auth::Access;
use hence_wire::index::{self as names, BUILD, FINISH_CHANGES, MARKS, READ_CHANGES, SWEEP};
use hence_wire::map::Function;

use super::Native;
use super::check::{self, must_be};
use super::declare::{self, Declared};
use super::web::{Arguments, Method};
use crate::CallId;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Template};
pub(super) use definition::add_to;
pub use definition::compare_with_deploy;
pub use entries::StreamEntry;
use entries::{Entry, Record};
pub use reach::{Reach, indexes_with_functions, reach};

const MAX_INDEXES_A_FAMILY: usize = 32;
const MAX_NAME_BYTES: usize = 200;

const MAX_SHARDS: u64 = 1024;

const NATIVES: [(&str, Method); 21] = [
    ("snapshotOf", snapshot_of),
    ("markOf", mark_of),
    ("notBuilt", not_built),
    ("writesSoFar", reads::writes_so_far),
    ("membersAt", reads::members),
    ("valuesAt", reads::values),
    ("textOf", reads::text),
    ("plan", page::plan),
    ("within", page::within),
    ("atHand", at_hand::items),
    ("cursor", page::cursor),
    ("gives", |it| gives(it).map(Js::boolean)),
    ("linesOf", lines_of),
    ("file", file),
    ("listed", listed),
    ("startOf", start_of),
    ("sweepLater", upkeep::sweep_later),
    ("sweepBusy", upkeep::sweep_busy),
    ("sweepIfNew", upkeep::sweep_if_new),
    ("followDate", upkeep::follow_date),
    ("mayRaceBuilds", upkeep::may_race_builds),
];

pub struct Index {
    name: Text,
    source_name: Text,
    source: Family,
    entries: Family,
    records: Family,
    /// Of a page's items.
    item: Template,
    live: at_hand::Live,
    listing: Listing,
}

/// Where a record's entries come from.
enum Listing {
    Function(Js),
    /// It has one, in the shard that its id falls in, of this many.
    Changes(u64),
}

impl Index {
    fn is_map(&self) -> bool {
        self.source.kind() == Kind::Map
    }
}

/// Those that the top level has declared.
#[derive(Default)]
pub struct Indexes {
    all: Vec<Rc<Index>>,
    /// What `index.js` gives.
    script: Option<Js>,
    /// The deploy's indexes that this run of the top level has made otherwise, or not at all, with their families.
    astray: Vec<(Text, Family)>,
}

pub(super) fn declare(engine: &Engine, name: Ref, source: Ref, function: Ref) -> Attempt<Js> {
    add(engine, name, source, Listing::Function(engine.vm.keep(function)))
}

pub(super) fn declare_changes(engine: &Engine, name: Ref, source: Ref, options: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    let [shards] = check::options(vm, options, ["shards"])?;
    let shards = if shards.get().is_nullish() { 1 } else { check::limit(vm, "shards", shards.get())? };
    if !(1..=MAX_SHARDS).contains(&shards) {
        return Err(must_be(vm, ErrorKind::Range, "shards", &format!("from 1 to {MAX_SHARDS}")));
    } else if !matches!(engine.declarations.borrow().family_of(vm, source), Some((_, Kind::Register))) {
        return Err(must_be(vm, ErrorKind::Type, "what a stream of changes follows", "a register"));
    }
    add(engine, name, source, Listing::Changes(shards))?;
    let script = script(engine)?;
    for (name, key, mutation) in [(READ_CHANGES, "read", false), (FINISH_CHANGES, "done", true)] {
        add_function(
            engine,
            name,
            vm.property(script.get(), key)?,
            Function { mutation, ..Function::default() },
        );
    }
    Ok(Js::UNDEFINED)
}

fn add_function(engine: &Engine, name: &str, handler: Js, traits: Function) {
    engine.declarations.borrow_mut().add_hidden(name, Declared { handler, traits, name: None, route: None });
}

fn add(engine: &Engine, name: Ref, source: Ref, listing: Listing) -> Attempt<Js> {
    let (vm, declarations) = (&engine.vm, || engine.declarations.borrow());
    if declarations().is_complete() {
        return Err(vm.throw_error("indexes must be made at the top level of a module"));
    }
    let name = Text::from(check::name(vm, "an index's name", name)?);
    let found =
        declarations().family_of(vm, source).filter(|(_, kind)| matches!(kind, Kind::Register | Kind::Map));
    let (source_name, kind) =
        found.ok_or_else(|| must_be(vm, ErrorKind::Type, "what an index lists", "a register or a map"))?;
    let siblings = declarations().indexes.all.iter().filter(|it| it.source_name == source_name).count();
    if name.len() > MAX_NAME_BYTES {
        return Err(must_be(
            vm,
            ErrorKind::Range,
            "an index's name",
            &format!("at most {MAX_NAME_BYTES} bytes long"),
        ));
    } else if matches!(&listing, Listing::Function(it) if !vm.is_function(it.get())) {
        return Err(must_be(vm, ErrorKind::Type, "an index's last argument", "a function"));
    } else if declarations().indexes.all.iter().any(|it| it.name == name) {
        return Err(vm.throw_error(&format!("there are two indexes named {name:?}")));
    } else if siblings == MAX_INDEXES_A_FAMILY {
        return Err(vm.throw_error(&format!("a family may have at most {MAX_INDEXES_A_FAMILY} indexes")));
    }

    let ([entries, records], parts) = (names::families_of(&name), vm.object()?);
    let hidden = |name: &str, kind| declare::hidden_family(engine, name, kind);
    for (key, value) in [
        ("name", vm.string(&name)?),
        ("family", vm.string(&source_name)?),
        ("isMap", Js::boolean(kind == Kind::Map)),
        ("shards", Js::number(if let Listing::Changes(shards) = listing { shards as f64 } else { 0.0 })),
        ("source", vm.keep(source)),
        ("entries", hidden(&entries, Kind::Set)?),
        ("records", hidden(&records, Kind::Set)?),
        ("marks", hidden(MARKS, Kind::Max)?),
    ] {
        vm.define(parts.get(), &vm.atom(key)?, value, false)?;
    }
    let [entries, records] = [entries, records].map(|name| Family::new(&engine.app.name, &name, Kind::Set));
    let source = Family::new(&engine.app.name, &source_name, kind);
    let add = vm.property(script(engine)?.get(), "add")?;
    let mut item = vm.empty_template();
    for key in ["id", "field", "value"].into_iter().filter(|&key| key != "field" || kind == Kind::Map) {
        item = vm.extend_template(item, &vm.atom(key)?, true)?.expect("the keys are distinct");
    }
    let live = at_hand::Live::new();
    let index = Index { name, source_name, source, entries, records, listing, item, live };
    engine.declarations.borrow_mut().indexes.all.push(Rc::new(index));
    vm.call(add.get(), Ref::UNDEFINED, &[parts.get()])
}

/// Loads `index.js`, and gives the app its two mutations.
fn script(engine: &Engine) -> Attempt<Js> {
    if let Some(script) = &engine.declarations.borrow().indexes.script {
        return Ok(script.clone());
    }
    let script = load(engine, include_str!("index.js"), &NATIVES)?;
    for (name, key) in [(SWEEP, "sweep"), (BUILD, "build")] {
        let traits = Function { mutation: true, access: Access::Internal, ..Function::default() };
        add_function(engine, name, engine.vm.property(script.get(), key)?, traits);
    }
    engine.declarations.borrow_mut().indexes.script = Some(script.clone());
    Ok(script)
}

fn load(engine: &Engine, source: &str, natives: &[(&'static str, Method)]) -> Attempt<Js> {
    let vm = &engine.vm;
    let natives =
        engine.natives.object_with(vm, natives.iter().map(|&(name, it)| (name, Native::Web(it))))?;
    vm.call(vm.run_script("hence?index", source)?.get(), Ref::UNDEFINED, &[natives.get()])
}

/// Those on a family, unless this engine cannot keep them all.
fn indexes_of(engine: &Engine, family: Family) -> Attempt<Vec<Rc<Index>>> {
    let Indexes { all, astray, .. } = &engine.declarations.borrow().indexes;
    let is_deployed =
        |index: &&Rc<Index>| engine.app.manifest.get().is_some_and(|it| it.indexes.contains_key(&index.name));
    match astray.iter().find(|(_, source)| *source == family) {
        Some((name, _)) => Err(astray_error(engine, name)),
        None => Ok(all.iter().filter(|it| it.source == family).filter(is_deployed).cloned().collect()),
    }
}

fn astray_error(engine: &Engine, name: &str) -> crate::quickjs::Thrown {
    engine.vm.throw_error(&format!(
        "the index {name:?} is not as it was when the app was deployed: it must not depend on a time or a random number of the top level"
    ))
}

/// Adds a put's entries. They go before it, so that it is not saved without them, whatever is thrown and caught.
#[inline]
pub(super) fn before_write(engine: &Engine, call: CallId, write: &Write) -> Attempt<()> {
    let (field, json) = match &write.op {
        _ if engine.app.manifest.get().is_none_or(|it| it.indexes.is_empty()) => return Ok(()),
        Op::Assign(Some(json)) => ("", json),
        Op::AssignField(field, Some(json)) => (field.as_str(), json),
        _ => return Ok(()),
    };
    let indexes = indexes_of(engine, write.family)?;
    if indexes.is_empty() {
        return Ok(());
    }
    let is_only_streamed = indexes.iter().all(|it| matches!(it.listing, Listing::Changes(_)));
    if is_only_streamed && !engine.declarations.borrow().retirable.contains(&indexes[0].source_name) {
        engine.with_host(|host| {
            host.note_only_streamed(call, write.family);
            Ok(())
        })?;
    }
    // A stream has no function to show the value to.
    let value = if is_only_streamed { Js::NULL } else { engine.codec.decode_frozen(&engine.vm, json)? };
    let record = Record { id: &write.ids[0], field, value: value.get() };
    let found =
        indexes.iter().map(|index| entries::of(engine, index, &record)).collect::<Attempt<Vec<_>>>()?;
    let mut all =
        indexes.iter().zip(&found).flat_map(|(index, found)| found.iter().map(move |it| (index, it)));
    all.try_for_each(|(index, entry)| entry.add(engine, call, index, &record))
}

/// The index whose number is this argument.
fn index_at(arguments: &Arguments, at: usize) -> Attempt<Rc<Index>> {
    let (engine, number) = (arguments.engine, arguments.get(at).as_number().unwrap_or_default());
    let Indexes { all, astray, .. } = &engine.declarations.borrow().indexes;
    let index = all[number as usize].clone();
    if astray.iter().any(|(name, _)| *name == index.name) {
        Err(astray_error(engine, &index.name))
    } else {
        Ok(index)
    }
}

fn mark_of(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index) = (arguments.engine, index_at(arguments, 0)?);
    let deployed = engine.app.manifest.get().and_then(|it| it.indexes.get(&index.name));
    engine.vm.string(&names::mark_id(&index.name, deployed.ok_or_else(|| astray_error(engine, &index.name))?))
}

/// Takes a `ctx` and an index, and throws. Unless the function does without the page, its request is refused and tried again.
fn not_built(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index) = (arguments.engine, index_at(arguments, 1)?);
    let call = engine.call_of(arguments.get(0))?;
    engine.memo.depend_on_chance();
    engine.with_host(|host| {
        host.note_unbuilt_index(call);
        Err(engine
            .vm
            .throw_error(&format!("the index {:?} is not built yet: see `hence indexes`", index.name)))
    })
}

/// Takes an index, an id, a field and their value. Gives the record's live lines, or `null` if the function refuses it.
fn lines_of(arguments: &Arguments) -> Attempt<Js> {
    let (engine, vm, index) = (arguments.engine, &arguments.engine.vm, index_at(arguments, 0)?);
    let (id, field) = (arguments.text(1)?, arguments.text(2)?);
    match entries::of(engine, &index, &Record { id: &id, field: &field, value: arguments.get(3) }) {
        Ok(found) => vm.array_of(found.iter().map(|entry| vm.string(&entry.line(&field)))),
        Err(thrown) if vm.has_broken_limit() => Err(thrown),
        Err(thrown) => {
            vm.catch(thrown);
            Ok(Js::NULL)
        }
    }
}

/// Takes an index, an id, a field, their value, an `in` and a member.
fn gives(arguments: &Arguments) -> Attempt<bool> {
    let (engine, index) = (arguments.engine, index_at(arguments, 0)?);
    let text = |at| check::name(&engine.vm, "a part of an entry", arguments.get(at));
    let (id, field, group, member) = (text(1)?, text(2)?, text(4)?, text(5)?);
    is_given(engine, &index, &Record { id: &id, field: &field, value: arguments.get(3) }, &group, &member)
}

fn is_given(engine: &Engine, index: &Index, record: &Record, group: &str, member: &str) -> Attempt<bool> {
    let found = entries::of(engine, index, record)?;
    Ok(found.iter().any(|entry| entry.group == group && entry.member(record.id, record.field) == member))
}

/// Takes a `ctx`, an index, an id, a field and their value, and adds its entries.
fn file(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index) = (arguments.engine, index_at(arguments, 1)?);
    let (call, id, field) = (engine.call_of(arguments.get(0))?, arguments.text(2)?, arguments.text(3)?);
    let record = Record { id: &id, field: &field, value: arguments.get(4) };
    entries::of(engine, &index, &record)?
        .iter()
        .try_for_each(|entry| entry.add(engine, call, &index, &record))?;
    Ok(Js::UNDEFINED)
}

/// Takes a `ctx`, and gives the time of its snapshot in microseconds.
fn snapshot_of(arguments: &Arguments) -> Attempt<Js> {
    let call = arguments.engine.call_of(arguments.get(0))?;
    arguments.engine.with_host(|host| Ok(Js::number(host.snapshot(call).0 as f64)))
}

/// Takes a line and its id. Gives `[field, in, member]`.
fn listed(arguments: &Arguments) -> Attempt<Js> {
    let vm = &arguments.engine.vm;
    let (field, entry) =
        Entry::of_line(&arguments.text(0)?).ok_or_else(|| vm.throw_error("an index has a bad line"))?;
    vm.array_of([&field, &entry.group, &entry.member(&arguments.text(1)?, &field)].map(|it| vm.string(it)))
}

/// What the lines of a field begin with. One that is too long to have any gives as much as a name can hold.
fn start_of(arguments: &Arguments) -> Attempt<Js> {
    let mut start = String::new();
    order::push_text(&mut start, &arguments.text(0)?);
    arguments.engine.vm.string(&start[..start.floor_char_boundary(hence_lattice::MAX_NAME_BYTES)])
}
