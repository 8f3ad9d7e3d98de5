//! Which packages may change the top level in a call, and what a developer is told when other code does.
//!
//! A change ends with its call, so a counter or a seeded generator would give every call the same id. `engine/fixed.c` therefore
//! fails the call, unless the code that wrote is listed in `reviewed.txt`, or is in a package that the app's `package.json` allows.
//! Neither lets a package change the app's own data.

use std::ffi::{CStr, c_char};
use std::sync::LazyLock;

use hence_wire::Table;
use hence_wire::message::invoke::{Bundle, Module};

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

fn package_of(path: &str) -> &str {
    path.match_indices('/').nth(path.starts_with('@').into()).map_or(path, |(end, _)| &path[..end])
}

/// The package that a file of a bundle is in, unless it is the app's own.
pub fn package_of_file(file: &str) -> Option<&str> {
    file.rsplit_once("node_modules/").map(|(_, path)| package_of(path))
}

/// Whether all of a file's code may change the top level.
pub fn is_trusted(bundle: &Bundle, file: &str) -> bool {
    let Some(file) = file.rfind("node_modules/").map(|at| &file[at..]) else { return false };
    is_reviewed(file, "", false) || is_allowed(&allowed_files(bundle), file, Owner::Package)
}

fn is_allowed(lines: &str, file: &str, owner: Owner) -> bool {
    lines.lines().any(|line| {
        let (prefix, with_instances) = line.split_once(' ').map_or((line, false), |it| (it.0, true));
        file.starts_with(prefix)
            && match owner {
                Owner::Package => true,
                Owner::Instance | Owner::Result => with_instances || prefix.is_empty(),
                Owner::App => prefix.is_empty(),
            }
    })
}

fn is_reviewed(file: &str, function: &str, is_instance: bool) -> bool {
    /// By package: the words of each of its lines.
    static REVIEWED: LazyLock<Table<&str, Vec<Vec<&str>>>> = LazyLock::new(|| {
        let mut all = Table::<_, Vec<_>>::default();
        for line in
            include_str!("reviewed.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
        {
            let words: Vec<_> = line.split(' ').collect();
            all.entry(package_of(words[0])).or_default().push(words);
        }
        all
    });
    let path = file.strip_prefix("node_modules/").unwrap_or(file);
    let covers = |line: &Vec<&str>| {
        let named = line[1..].strip_prefix(&[INSTANCES]).or((!is_instance).then_some(&line[1..]));
        path.starts_with(line[0]) && named.is_some_and(|it| it.is_empty() || it.contains(&function))
    };
    REVIEWED.get(package_of(path)).is_some_and(|lines| lines.iter().any(covers))
}

/// # Safety
///
/// Both are C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_is_reviewed(
    file: *const c_char,
    function: *const c_char,
    is_instance: bool,
) -> bool {
    // SAFETY: as above.
    let [file, function] =
        [file, function].map(|text| unsafe { CStr::from_ptr(text) }.to_str().unwrap_or_default());
    is_reviewed(file, function, is_instance)
}

/// # Safety
///
/// Both are C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn hence_is_allowed(lines: *const c_char, file: *const c_char, owner: Owner) -> bool {
    // SAFETY: as above.
    let [lines, file] =
        [lines, file].map(|text| unsafe { CStr::from_ptr(text) }.to_str().unwrap_or_default());
    is_allowed(lines, file, owner)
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
