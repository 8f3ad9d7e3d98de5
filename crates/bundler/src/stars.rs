//! Rule 342: a name that is only asked of a CommonJS file hides none that an `export *` gives.
//!
//! The file offers that name in case it has it. The engine leaves out a name that two `export *` both give.

use std::collections::{BTreeMap, BTreeSet};

use oxc::ast::ast::{Declaration, Program, Statement};

use crate::commonjs::{quote, visible_exports};
use crate::compile::{Compiled, Format};

/// The names that an ES module exports other than by `export *`.
pub fn own_exports(program: &Program) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for statement in &program.body {
        match statement {
            Statement::ExportDeclaration(it) => match &it.declaration {
                Declaration::VariableDeclaration(it) => {
                    let variables = it.declarations.iter().flat_map(|it| it.id.get_binding_identifiers());
                    names.extend(variables.map(|it| it.name.to_string()));
                }
                it => names.extend(it.id().map(|it| it.name.to_string())),
            },
            Statement::ExportNamedDeclaration(it) => {
                names.extend(it.specifiers.iter().map(|it| it.exported.name().to_string()));
            }
            Statement::ExportFromDeclaration(it) => {
                names.extend(it.specifiers.iter().map(|it| it.exported.name().to_string()));
            }
            Statement::ExportAllDeclaration(it) => {
                names.extend(it.exported.iter().map(|it| it.name().to_string()))
            }
            _ => {}
        }
    }
    names
}

/// Code for the end of the module `name`, which exports each such name from the one file that is seen to have it.
pub fn settle(name: &String, files: &BTreeMap<String, Compiled>) -> String {
    let is_commonjs = |name: &&String| files[*name].format == Format::CommonJs;
    let commonjs: BTreeSet<_> = starred(name, files, |_| false).into_iter().filter(is_commonjs).collect();
    if commonjs.is_empty() {
        return String::new();
    }
    let visible: BTreeMap<_, BTreeSet<_>> =
        commonjs.into_iter().map(|it| (it, visible_exports(it, files).into_iter().collect())).collect();
    let uses = files.values().flat_map(|file| &file.links.uses).filter(|it| it.name != "default");
    let guesses = uses.filter(|it| visible.get(&it.module).is_some_and(|seen| !seen.contains(&it.name)));
    let mut code = String::new();
    for export in guesses.map(|it| &it.name).collect::<BTreeSet<_>>() {
        let has = |file: &String| match visible.get(file) {
            Some(seen) => seen.contains(export),
            None => files[file].links.own_exports.contains(export),
        };
        let owners: Vec<_> = starred(name, files, has).into_iter().filter(|it| has(it)).collect();
        if let [owner] = owners[..]
            && owner != name
        {
            code += &format!("\nexport {{ {0} as {0} }} from {1};", quote(export), quote(owner));
        }
    }
    code
}

/// The names that an ES module exports, by `export *` too.
pub fn all_exports(name: &String, files: &BTreeMap<String, Compiled>) -> BTreeSet<String> {
    starred(name, files, |_| false).into_iter().flat_map(|it| files[it].links.own_exports.clone()).collect()
}

/// `name` and all whose exports it passes on, but none beyond a file that `ends` the search.
fn starred<'a>(
    name: &'a String,
    files: &'a BTreeMap<String, Compiled>,
    ends: impl Fn(&String) -> bool,
) -> BTreeSet<&'a String> {
    let (mut seen, mut wanted) = (BTreeSet::new(), vec![name]);
    while let Some(name) = wanted.pop() {
        if let Some(file) = files.get(name)
            && seen.insert(name)
            && !ends(name)
        {
            wanted.extend(&file.links.stars);
        }
    }
    seen
}
