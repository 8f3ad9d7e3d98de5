//! What a developer is told when a function throws: the message, and the line of source at fault.

use std::fmt;

use hence_lattice::Json;
use hence_wire::failure::Failure;
use hence_wire::message::invoke::Module;

use crate::engine::Engine;
use crate::json::Unencodable;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Thrown, Type, Vm};

/// A mutation's error is saved for an hour, and a log line is kept in memory.
const MAX_TEXT_BYTES: usize = 4096;
/// The same goes for an `AppError`'s data.
const MAX_DATA_BYTES: usize = 1 << 20;
/// Where an error that came from a callee was first thrown.
const THROWN_AT: &str = "thrownAt";
/// The engine records fewer, but a function may give an error any `stack`.
const MAX_FRAMES: usize = 64;
const MAX_CALLERS: usize = 8;
pub const NOT_SHOWN: &str = "[not shown, as this request has read a secret]";

#[derive(Default)]
pub struct Report {
    message: String,
    /// `file:line`
    place: Option<String>,
    /// The app's other lines on the stack, as in `, called from index.ts:3`.
    callers: String,
    /// That of an `AppError`.
    data: Option<Json>,
}

impl Report {
    pub fn saying(self, message: String) -> Report {
        Report { message, data: None, ..self }
    }

    /// What may leave a request that has read a secret: the type of a built-in error, the places, and an `AppError`'s data, which
    /// the app means its client to have. No search could find every encoding of a secret in the rest.
    pub fn without_words(self) -> Report {
        const TYPES: [&str; 6] =
            ["AppError: ", "RangeError: ", "ReferenceError: ", "SyntaxError: ", "TypeError: ", "URIError: "];
        let kind = TYPES.into_iter().find(|kind| self.message.starts_with(kind)).unwrap_or_default();
        // With no place after it, [`without_data`] could take the end of the data for one.
        let words = self.data.as_deref().filter(|_| self.place.is_some()).unwrap_or(NOT_SHOWN);
        Report { message: shorten(format!("{kind}{}", words.trim_matches('"'))), ..self }
    }

    /// As an outcome holds it.
    pub fn encode(&self) -> String {
        Failure::Error { message: &self.to_string(), data: self.data.as_deref() }.encode()
    }

    /// An outcome is saved and sent to clients, so only the log gets these.
    pub fn note_callers(&self, engine: &Engine) {
        if let Some(call) = engine.running.id().filter(|_| !self.callers.is_empty()) {
            let noted = engine.with_host(|host| {
                host.note_callers(call, &self.callers);
                Ok(())
            });
            drop(noted.map_err(|thrown| engine.vm.catch(thrown)));
        }
    }

    /// Puts `context` before the message.
    pub fn prefixed(self, context: &str) -> Report {
        Report { message: format!("{context}: {}", self.message), ..self }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)?;
        self.place.as_ref().map_or(Ok(()), |place| write!(f, " (at {place})"))
    }
}

/// This may run the app's code, and survives its throwing again.
pub fn report_of(engine: &Engine, thrown: Ref) -> Report {
    let vm = &engine.vm;
    let quietly = |attempt: Attempt<String>| attempt.map_err(|thrown| vm.catch(thrown)).ok();
    let text_of = |value: Attempt<Js>| {
        let value = value.map_err(|thrown| vm.catch(thrown)).ok()?;
        if value.get().is_nullish() { None } else { quietly(vm.display(value.get())) }
    };
    let text = |name| text_of(vm.property(thrown, name));
    if !thrown.is_error() {
        let message = quietly(show_data(engine, thrown)).unwrap_or_else(|| "a value that has no text".into());
        return Report { message: shorten(engine.running.redacted(message)), ..Report::default() };
    }
    let message = match (text("name"), text("message").unwrap_or_default()) {
        (Some(name), message) if message.is_empty() => name,
        (Some(name), message) if name != "Error" => format!("{name}: {message}"),
        (_, message) => message,
    };
    let (place, callers) = match text(THROWN_AT).filter(|place| is_place(engine, place)) {
        Some(place) => (Some(place), String::new()),
        None => places(&engine.app.bundle.modules, &text_of(vm.trace(thrown)).unwrap_or_default()),
    };
    let (message, data) = match data_of(engine, thrown).map_err(|thrown| vm.catch(thrown)) {
        Ok(data) => (message, data),
        Err(_) => {
            (format!("an AppError's data must be JSON of at most {}: {message}", size(MAX_DATA_BYTES)), None)
        }
    };
    Report { message: shorten(engine.running.redacted(message)), place: place.map(shorten), callers, data }
}

/// `None` unless the error is an `AppError`.
fn data_of(engine: &Engine, error: Ref) -> Attempt<Option<Json>> {
    let vm = &engine.vm;
    if vm.property(error, "~appError")?.get().is_nullish() {
        return Ok(None);
    }
    let data = engine.codec.encode_for_client(vm, vm.property(error, "data")?.get(), MAX_DATA_BYTES);
    let data = data.map(|json| engine.running.redacted_data(json.to_string()).as_str().into());
    data.map(Some).map_err(|why| unencodable(vm, "an AppError's data", why, MAX_DATA_BYTES))
}

/// The error that a callee's [`Report`] stands for.
pub fn error_from(engine: &Engine, encoded: &str) -> Attempt<Js> {
    let vm = &engine.vm;
    let (report, data) = Failure::read(encoded).parts();
    let error = |message| match data {
        Some(data) => {
            let make = vm.property(engine.built_ins().app_error.clone().get(), "~from")?;
            vm.call(make.get(), Ref::UNDEFINED, &[engine.codec.decode(vm, data)?.get()])
        }
        None => vm.error(message),
    };
    let Some((message, place)) = message_and_place(engine, report) else {
        return error(report);
    };
    let error = error(message)?;
    vm.install(error.get(), THROWN_AT, vm.string(place)?).map(|()| error)
}

fn message_and_place<'a>(engine: &Engine, report: &'a str) -> Option<(&'a str, &'a str)> {
    report.strip_suffix(')')?.rsplit_once(" (at ").filter(|(_, place)| is_place(engine, place))
}

/// Whether it is a line of one of the app's files. A place is shown where words are not, so no other text may pass for one.
fn is_place(engine: &Engine, text: &str) -> bool {
    let is_file = |file| engine.app.bundle.modules.iter().any(|it| it.name.split('?').next() == Some(file));
    text.rsplit_once(':').is_some_and(|(file, line)| line.parse::<u32>().is_ok() && is_file(file))
}

/// What is logged of an `AppError` that has been through [`Report::without_words`].
pub fn without_data(report: &str) -> String {
    format!("AppError: {NOT_SHOWN}{}", report.rfind(" (at ").map_or("", |at| &report[at..]))
}

/// As `console.log` prints it.
pub fn show(engine: &Engine, values: &[Ref]) -> Attempt<String> {
    let mut line = String::new();
    for value in values {
        if line.len() <= MAX_TEXT_BYTES {
            engine.vm.check_time()?;
            let report = report_of(engine, *value);
            line += &format!("{report}{} ", report.callers);
        }
    }
    line.pop();
    Ok(shorten(line))
}

fn show_data(engine: &Engine, value: Ref) -> Attempt<String> {
    let vm = &engine.vm;
    if value.type_of() == Type::Object {
        match engine.codec.encode(vm, value, engine.app.limits.result_bytes) {
            Ok(json) => return Ok(json.to_string()),
            Err(Unencodable::Thrown(thrown)) => drop(vm.catch(thrown)),
            Err(_) => {}
        }
    }
    vm.display(value)
}

#[cold]
pub fn unencodable(vm: &Vm, what: &str, why: Unencodable, most_bytes: usize) -> Thrown {
    let (kind, problem) = match why {
        Unencodable::Thrown(thrown) => return thrown,
        Unencodable::Nothing => (ErrorKind::Type, "must be JSON, and not undefined or a function".into()),
        Unencodable::TooLarge => (ErrorKind::Range, format!("is larger than {}", size(most_bytes))),
        Unencodable::TooDeep => (ErrorKind::Range, "is nested too deeply".into()),
        Unencodable::Opaque(kind) => (ErrorKind::Type, format!("must be JSON, and cannot hold {kind}")),
    };
    vm.throw_new(kind, format!("{what} {problem}"))
}

pub fn size(bytes: usize) -> String {
    if bytes.is_multiple_of(1 << 20) { format!("{} MiB", bytes >> 20) } else { format!("{bytes} bytes") }
}

pub fn missing_global(global: &str) -> String {
    let more = match global {
        "Intl" => ", and so no locales or their options",
        _ if crate::api::is_web_global(global) => ", unless the app's code has that name in one piece",
        _ => "",
    };
    format!("ReferenceError: {global} is not defined: functions have no {global}{more}")
}

fn shorten(mut text: String) -> String {
    if text.len() > MAX_TEXT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        text.push('…');
    }
    text
}

/// The line of source that a position in a module's code was compiled from. The engine puts this in stack traces.
pub fn source_line(modules: &[Module], name: &str, line: u32, column: u32) -> Option<u32> {
    let mappings = &modules.iter().find(|module| module.name == name)?.mappings;
    let begun = mappings.partition_point(|mapping| (mapping.line, mapping.column) <= (line, column));
    Some(mappings.get(begun.saturating_sub(1))?.source_line)
}

/// The innermost frame of a stack trace that is in the app's own code, or else in a package's, and the app's frames beyond it.
fn places(modules: &[Module], stack: &str) -> (Option<String>, String) {
    let frames = || stack.lines().take(MAX_FRAMES).filter_map(|frame| place_of(modules, frame));
    let mut own = Vec::from_iter(frames().filter(|place| !place.contains("node_modules/")));
    own.dedup();
    let mut own = own.into_iter();
    let innermost = own.next().or_else(|| frames().next());
    (innermost, own.take(MAX_CALLERS).map(|place| format!(", called from {place}")).collect())
}

/// The `file:line` of a frame, which is `at function (module:line:column)` or `at module:line:column`.
fn place_of(modules: &[Module], frame: &str) -> Option<String> {
    let (rest, _column) = frame.trim_end_matches(')').rsplit_once(':')?;
    let (rest, line) = rest.rsplit_once(':')?;
    let line: u32 = line.parse().ok()?;
    let named = |module: &&Module| rest.strip_suffix(&module.name).is_some_and(|it| it.ends_with(['(', ' ']));
    Some(format!("{}:{line}", modules.iter().find(named)?.name.split('?').next()?))
}
