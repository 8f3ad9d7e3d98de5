//! A record's entries: what its index's function gives, and the writes that add them.
//!
//! Each entry is a member of the set for its `in`, and a **line** of the set under its record's id, by which a sweep finds it.

use hence_lattice::{MAX_NAME_BYTES, Op, Write};

use super::order::{self, Part};
use super::{Index, Listing};
use crate::CallId;
use crate::api::check::{self, must_be};
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type, Vm};
use crate::report::report_of;

const MAX_ENTRIES: u32 = 256;
/// For an entry's `in`, `by`, id and field, as they are spelt.
const MAX_ENTRY_BYTES: usize = MAX_NAME_BYTES - 8;
const ID_LIMIT: &str = "under 1,000 bytes, of which U+0000 to U+0002 take two each";

pub struct Record<'a> {
    pub id: &'a str,
    /// It is empty in a register.
    pub field: &'a str,
    /// As a read would give it.
    pub value: Ref<'a>,
}

pub struct Entry {
    pub group: String,
    /// Its `by`.
    parts: String,
}

/// How a stream holds an id, for the commands that move one to another cluster.
pub struct StreamEntry {
    pub shard: String,
    pub member: String,
    pub line: String,
}

impl StreamEntry {
    /// `None` if the id is too long for a stream.
    pub fn of(id: &str, shards: u64) -> Option<StreamEntry> {
        let entry = Some(Entry::in_stream(id, shards)).filter(|it| it.fits(id, ""))?;
        Some(StreamEntry { member: entry.member(id, ""), line: entry.line(""), shard: entry.group })
    }

    pub fn id_of(member: &str) -> Option<String> {
        order::record_of(member).map(|(id, _)| id.into())
    }
}

impl Entry {
    fn in_stream(id: &str, shards: u64) -> Entry {
        let shard = hence_jobs::hash(&[id.as_bytes()]) % u128::from(shards);
        Entry { group: shard.to_string(), parts: String::new() }
    }

    pub fn member(&self, id: &str, field: &str) -> String {
        let mut member = self.parts.clone();
        order::push_record(&mut member, id, field);
        member
    }

    fn fits(&self, id: &str, field: &str) -> bool {
        (self.member(id, field).len() + self.group.len()).max(self.line(field).len()) <= MAX_ENTRY_BYTES
    }

    pub fn line(&self, field: &str) -> String {
        let mut line = String::new();
        order::push_text(&mut line, field);
        order::push_text(&mut line, &self.group);
        line + &self.parts
    }

    /// A line's field and entry.
    pub fn of_line(line: &str) -> Option<(String, Entry)> {
        let (field, rest) = order::take_text(line)?;
        let (group, parts) = order::take_text(rest)?;
        Some((field.into(), Entry { group: group.into(), parts: parts.into() }))
    }

    /// The line comes first, so that a request which runs out of room between the two leaves nothing that a sweep misses.
    pub fn add(&self, engine: &Engine, call: CallId, index: &Index, record: &Record) -> Attempt<()> {
        let (line, member) = (self.line(record.field), self.member(record.id, record.field));
        for (family, id, member) in [(index.records, record.id, line), (index.entries, &self.group, member)] {
            let write = Write { family, op: Op::Insert(member.into()), ids: [id.into()].into() };
            engine.with_host(|host| host.write(call, write).map_err(|why| engine.vm.throw_error(&why)))?;
        }
        Ok(())
    }
}

/// Throws an error that names the index and the record, if the function throws or gives anything but entries.
pub fn of(engine: &Engine, index: &Index, record: &Record) -> Attempt<Vec<Entry>> {
    let vm = &engine.vm;
    if record.value.type_of() == Type::Undefined {
        return Ok(Vec::new());
    }
    run(engine, index, record).map_err(|thrown| {
        if vm.has_broken_limit() {
            return thrown;
        }
        let why = report_of(engine, vm.catch(thrown).get()).to_string();
        let field = if index.is_map() { format!(", field {:?}", record.field) } else { String::new() };
        vm.throw_error(&format!(
            "the index {:?} cannot take the id {:?}{field}: {why}",
            index.name, record.id
        ))
    })
}

fn run(engine: &Engine, index: &Index, &Record { id, field, value }: &Record) -> Attempt<Vec<Entry>> {
    let function = match &index.listing {
        Listing::Function(function) => function,
        Listing::Changes(shards) => {
            let entry = Entry::in_stream(id, *shards);
            let too_long = || must_be(&engine.vm, ErrorKind::Range, "an id", ID_LIMIT);
            return if entry.fits(id, field) { Ok(vec![entry]) } else { Err(too_long()) };
        }
    };
    let (vm, chances) = (&engine.vm, || (engine.vm.clock_reads(), engine.memo.chances()));
    let (before, names) =
        (chances(), [vm.string(id)?, if index.is_map() { vm.string(field)? } else { Js::UNDEFINED }]);
    let (given, has_hidden_compiler) = vm.watching_compilers(|| {
        let given = vm.call(function.get(), Ref::UNDEFINED, &[value, names[0].get(), names[1].get()])?;
        entries_in(vm, given.get(), id, field)
    });
    let entries = given?;
    if has_hidden_compiler {
        return Err(vm.throw_error(
            "its function compiled code by another name than `Function` or `eval`, so a deploy could not tell what it reads: \
             use one of those names there",
        ));
    }
    match chances() == before {
        true => Ok(entries),
        false => Err(vm.throw_error("its function used the time or a random number: put that in the record")),
    }
}

/// Reads what an index's function has returned, which may run its getters.
fn entries_in(vm: &Vm, given: Ref, id: &str, field: &str) -> Attempt<Vec<Entry>> {
    let misshapen = || must_be(vm, ErrorKind::Type, "what its function returns", "an array of { in, by }");
    let count = if given.is_array() { vm.length(given)? } else { return Err(misshapen()) };
    if count > MAX_ENTRIES {
        return Err(vm.throw_error(&format!("a record may have {MAX_ENTRIES} entries, and this has {count}")));
    }
    let entry = |at| {
        let entry = vm.element(given, at)?;
        if entry.get().type_of() != Type::Object {
            return Err(misshapen());
        }
        let [group, by] = check::options(vm, entry.get(), ["in", "by"])?;
        let group = check::name(vm, "`in`", group.get())?.into_owned();
        let parts = if by.get().type_of() == Type::Undefined {
            String::new()
        } else {
            spell_parts(vm, "`by`", by.get())?
        };
        let entry = Entry { group, parts };
        match !entry.fits(id, field) {
            true => Err(must_be(
                vm,
                ErrorKind::Range,
                "`in`, `by`, the id and the field",
                "under 1,000 bytes in all",
            )),
            false => Ok(entry),
        }
    };
    (0..count).map(entry).collect()
}

/// Takes an array of parts, or one part.
pub fn spell_parts(vm: &Vm, what: &str, parts: Ref) -> Attempt<String> {
    let mut spelt = String::new();
    for at in 0..if parts.is_array() { vm.length(parts)? } else { 1 } {
        let given = if parts.is_array() { vm.element(parts, at)? } else { vm.keep(parts) };
        let text = vm.text(given.get())?;
        let part = match (given.get().type_of(), given.get().as_number(), &text) {
            (_, _, Some(text)) => Part::Text(text),
            (_, Some(number), _) if !number.is_nan() => Part::Number(number),
            (Type::Boolean(flag), ..) => Part::Boolean(flag),
            (Type::Null, ..) => Part::Null,
            _ => {
                return Err(must_be(
                    vm,
                    ErrorKind::Type,
                    what,
                    "made of strings, numbers, booleans and null",
                ));
            }
        };
        order::push_part(&mut spelt, part);
        // Its caller refuses it.
        if spelt.len() > MAX_NAME_BYTES {
            break;
        }
    }
    Ok(spelt)
}
