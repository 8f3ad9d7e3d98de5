//! Which packages may change the top level in a call, and what a developer is told when other code does.
//!
//! A change ends with its call, so a counter or a seeded generator would give every call the same id. `engine/fixed.c` therefore
//! fails the call, unless the code that wrote is listed in `reviewed.txt`, or is in a package that the app's `package.json` allows.
//! Neither lets a package change the app's own data.

use std::ffi::{CStr, c_char};

use hence_wire::message::invoke::{Bundle, Module};

use crate::reviewed;

/// The module that carries the list in a bundle. Each line is a comment with the beginning of a file's name.
const ALLOWED: &str = "hence?allowed";

/// After a package's name, in either list, it lets that package change what it made for the app.
pub const INSTANCES: &str = "+instances";

/// Whose a thing of the top level is. `engine/extras.h` has the same list, with the meanings.
#[repr(C)]
#[derive(Clone, Copy)]
#[expect(dead_code, reason = "the engine makes them")]
pub enum Owner {
    Package,
    Instance,
    Result,
    App,
}

/// A bit for each [`Owner`].
pub type Owners = u8;

impl Owner {
    pub const fn bit(self) -> Owners {
        1 << self as u8
    }
}

/// Whose things a function may change. All but the first hold only for things that its own package made, or was given.
#[repr(C)]
#[derive(Default)]
pub struct Trust {
    /// Because `package.json` names its package.
    pub by_app: Owners,
    /// Unless it is within a function that is listed.
    pub by_default: Owners,
    /// If it is listed, what it and the functions of its package that it calls may change.
    pub within: Owners,
    /// Objects, as against variables and functions.
    pub with_objects: Owners,
    /// While a call loads a module, which may set the package up.
    pub in_loads: Owners,
    /// Whether the list has its name.
    pub is_listed: bool,
    /// Whether nothing may be changed within it, whoever has called it, but by a listed function that it calls.
    pub is_barred: bool,
    /// Whether the list has the name of any function of its package.
    pub depends_on_callers: bool,
    /// Whether the list has a variable that it may not write.
    pub bars_variables: bool,
    /// Whether what is stored within it will be handed out again.
    pub keeps: bool,
    /// Whether that is so of any function of its file.
    pub may_keep: bool,
    /// Whether it may change the numbers in an object that it was given.
    pub may_renumber: bool,
    /// Whether it is excepted just for what its package made for the app.
    pub spares_instances: bool,
    /// Whether its package caches what the app's callbacks make.
    pub keeps_callbacks: bool,
    /// Whether the list has a variable in which it only leaves things behind.
    pub leaves_in_variables: bool,
}

/// Their state is a counter or a seeded generator.
const ID_MAKERS: [&str; 4] = ["bson-objectid", "lodash.uniqueid", "cuid", "flake-idgen"];

/// Whether no app may allow this package.
pub fn makes_ids(package: &str) -> bool {
    ID_MAKERS.contains(&package) || way_out(package).is_some()
}

/// What to do in place of allowing a package that has generators among its functions.
fn way_out(package: &str) -> Option<&'static str> {
    match package {
        "chance" | "@faker-js/faker" => Some(
            "Make a seeded generator inside the function. For one with no seed, deploy the package's latest version",
        ),
        "bson" => Some("Deploy the package's latest version, or use ctx.uuid() for an id"),
        "lodash" | "lodash-es" | "underscore" => Some(OWN_WAY_OUT),
        _ => None,
    }
}

const OWN_WAY_OUT: &str = "Make that value inside the function, or finish it at the top level. Use ctx.uuid() for an id, \
                           a memo for a cache, and a family for what must last";

/// The module by which a bundle lets calls change the top level from the files whose names begin with one of `prefixes`.
/// [`INSTANCES`] may follow each, after a space. The empty prefix, which only tests can give, allows every change.
pub fn allowing(prefixes: impl IntoIterator<Item = String>) -> Module {
    let code = prefixes.into_iter().flat_map(|prefix| ["//".into(), prefix, "\n".into()]).collect();
    Module { name: ALLOWED.into(), code, mappings: Vec::new() }
}

/// One prefix on each line.
pub fn allowed_files(bundle: &Bundle) -> String {
    bundle
        .modules
        .iter()
        .filter(|module| module.name == ALLOWED)
        .map(|module| module.code.replace("//", ""))
        .collect()
}

pub fn package_of(path: &str) -> &str {
    path.match_indices('/').nth(path.starts_with('@').into()).map_or(path, |(end, _)| &path[..end])
}

/// The package that a file of a bundle is in, unless it is the app's own.
pub fn package_of_file(file: &str) -> Option<&str> {
    file.rsplit_once("node_modules/").map(|(_, path)| package_of(path))
}

/// Whether a file's code may change its package's top level, other than in functions that the list excepts.
pub fn is_trusted(bundle: &Bundle, file: &str) -> bool {
    let Some(file) = file.rfind("node_modules/").map(|at| &file[at..]) else { return false };
    let trust = trust(&allowed_files(bundle), file, "");
    trust.by_app | trust.by_default != 0
}

fn trust(allowed: &str, file: &str, function: &str) -> Trust {
    let owners = |line: &str| match line.split_once(' ') {
        _ if line.is_empty() => Owners::MAX,
        Some((prefix, _)) if file.starts_with(prefix) => !Owner::App.bit(),
        None if file.starts_with(line) => Owner::Package.bit(),
        _ => 0,
    };
    Trust {
        by_app: allowed.lines().fold(0, |all, line| all | owners(line)),
        ..reviewed::trust(file, function)
    }
}

/// # Safety
///
/// It is a C string, which outlives the result.
unsafe fn text<'a>(text: *const c_char) -> &'a str {
    // SAFETY: as above.
    unsafe { CStr::from_ptr(text) }.to_str().unwrap_or_default()
}

/// # Safety
///
/// All are C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_trust(
    allowed: *const c_char,
    file: *const c_char,
    function: *const c_char,
) -> Trust {
    // SAFETY: as above.
    unsafe { trust(text(allowed), text(file), text(function)) }
}

/// # Safety
///
/// Both are C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_trust_with_variable(file: *const c_char, variable: *const c_char) -> Trust {
    // SAFETY: as above.
    unsafe { reviewed::trust_with_variable(text(file), text(variable)) }
}

/// # Safety
///
/// It is a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_package_number(file: *const c_char) -> u8 {
    // SAFETY: as above.
    reviewed::package_number(unsafe { text(file) })
}

#[cold]
pub fn complaint(file: &str, variable: &str, owner: Owner) -> String {
    let file = file.split('?').next().filter(|it| !it.is_empty()).unwrap_or("the function");
    let what = if variable.is_empty() { "a value".into() } else { format!("`{variable}`") };
    let line =
        |entry: &str| format!(r#"add this to package.json: "hence": {{ "mayChangeTopLevel": ["{entry}"] }}"#);
    let way_out = match (package_of_file(file), owner) {
        (Some(package), _) if makes_ids(package) => {
            way_out(package).unwrap_or("Use ctx.uuid() for an id").into()
        }
        (Some(package), Owner::Package) if reviewed::has(package) => format!(
            "Set {package} up at the top level, or give it options in each use. If you get no ids from what is changed, {}",
            line(package)
        ),
        (Some(package), Owner::Package) => {
            format!("If you get no ids or random values from {package}, {}", line(package))
        }
        (Some(package), Owner::Instance | Owner::Result) => format!(
            "Make that value inside the function. Or, if nothing that {package} makes for you counts, or gives ids or random values, {}",
            line(&format!("{package} {INSTANCES}"))
        ),
        (None, _) | (_, Owner::App) => OWN_WAY_OUT.into(),
    };
    format!("{file} changed {what} of the top level, which is fixed once the app has loaded. {way_out}")
}
