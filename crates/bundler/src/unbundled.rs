//! A `require` of a computed name finds only what its file also requires by that very name, and an `import()` of one
//! finds nothing.
//!
//! A package takes an error there for an optional part that is absent. That is right if there is no such file or
//! package. If there may be one, the call or the deploy fails, even if it catches the error (rule 163).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use hence_wire::message::invoke::Module;

use crate::commonjs::quote;
use crate::resolve::Resolver;

/// For the files of the package in `root`, a module whose `check` fails for a name that may mean something on the disk.
pub fn checker(resolver: &Resolver, root: &Path) -> Module {
    let mut stems = BTreeSet::from([String::new()]);
    add_stems(root, &mut stems);
    let packages =
        root.ancestors().flat_map(|folder| entries(&folder.join("node_modules"))).map(|(name, _)| name);
    let list = |names: BTreeSet<String>| quote(&format!("/{}/", Vec::from_iter(names).join("/")));
    let code = format!(
        r#"import {{ __fail }} from "hence";
export function check(file, name, verb = "requires") {{
  const parts = `${{name}}`.split("/");
  const mayExist = /^\.*$/.test(parts[0])
    ? parts.includes("node_modules") || {}.includes(`/${{parts.at(-1).split(".")[0]}}/`)
    : {}.includes(`/${{parts[0]}}/`);
  if (mayExist) __fail(`${{file}} ${{verb}} "${{name}}" by a computed name, so that was not bundled: use a literal name`);
}}"#,
        list(stems),
        list(packages.collect())
    );
    Module { name: checker_name(resolver, root), code, mappings: Vec::new() }
}

fn checker_name(resolver: &Resolver, root: &Path) -> String {
    format!("{}?unbundled", resolver.name(root))
}

/// What stands for an `import()` of a computed name in `file`: a call that is yet to be given that name.
pub fn checked_import(resolver: &Resolver, file: &str) -> String {
    let checker = quote(&checker_name(resolver, &resolver.root_of(file)));
    format!(
        "((name) => import({checker}).then((it) => (it.check({}, name, 'imports'), import(name))))()",
        quote(file)
    )
}

/// The names of all files and folders beneath one, up to their first dots.
fn add_stems(folder: &Path, stems: &mut BTreeSet<String>) {
    for (name, path) in entries(folder).filter(|(name, _)| name != "node_modules") {
        stems.extend(name.split('.').next().map(String::from));
        if !path.is_symlink() {
            add_stems(&path, stems);
        }
    }
}

/// Those that are not hidden.
fn entries(folder: &Path) -> impl Iterator<Item = (String, PathBuf)> + use<> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .filter_map(|it| Some((it.file_name().into_string().ok()?, it.path())))
        .filter(|(name, _)| !name.starts_with('.'))
}
