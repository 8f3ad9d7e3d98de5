//! Reads `reviewed.txt`, the list of what each package may change of its own top level. That file explains its words.

use std::sync::LazyLock;

use hence_wire::Table;

use crate::fixed::{INSTANCES, Owner, Owners, Trust, makes_ids, package_of};

/// The number of every package that is not listed. The app's own code has 0.
const UNLISTED: u8 = 1;
/// The path of a line that holds in any package.
const ANY_PACKAGE: &str = "*";

struct Line {
    path: &'static str,
    owners: Owners,
    words: Vec<&'static str>,
}

impl Line {
    fn has(&self, mark: &str, name: &str) -> bool {
        self.words.iter().any(|word| word.strip_prefix(mark) == Some(name))
    }

    fn names_functions(&self) -> bool {
        self.words.iter().any(|word| !word.starts_with(['*', '=', '+', '!', '^', '~']))
    }
}

struct Package {
    /// Packages that are one line's paths share a number, and so count as one.
    number: u8,
    lines: Vec<Line>,
}

static PACKAGES: LazyLock<Table<&str, Package>> = LazyLock::new(|| {
    let mut all = Table::<_, Package>::default();
    let lines =
        include_str!("reviewed.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    for (number, line) in (UNLISTED + 1..).zip(lines) {
        let (paths, words) = line.split_once(' ').unwrap_or((line, ""));
        let words = Vec::from_iter(words.split_whitespace());
        let owners =
            Owner::Package.bit() | if words.contains(&INSTANCES) { Owner::Instance.bit() } else { 0 };
        for path in paths.split(',') {
            let package = all.entry(package_of(path)).or_insert(Package { number, lines: Vec::new() });
            package.lines.push(Line { path, owners, words: words.clone() });
        }
    }
    all
});

fn path_of(file: &str) -> &str {
    file.strip_prefix("node_modules/").unwrap_or_default()
}

fn lines_of_package(file: &str) -> impl Iterator<Item = &'static Line> {
    PACKAGES.get(package_of(path_of(file))).into_iter().flat_map(|package| &package.lines)
}

fn lines_for(file: &str) -> impl Iterator<Item = &'static Line> {
    let fitting = || lines_of_package(file).filter(|line| path_of(file).starts_with(line.path));
    let longest = fitting().map(|line| line.path.len()).max();
    fitting().filter(move |line| Some(line.path.len()) == longest)
}

pub fn has(package: &str) -> bool {
    PACKAGES.contains_key(package)
}

pub fn package_number(file: &str) -> u8 {
    PACKAGES.get(package_of(path_of(file))).map_or(UNLISTED, |package| package.number)
}

pub fn trust(file: &str, function: &str) -> Trust {
    let (mut trust, function) = (Trust::default(), function.trim_start_matches("get "));
    for line in lines_for(file) {
        let owners_if = |holds: bool| if holds { line.owners } else { 0 };
        trust.by_default |= owners_if(line.has("", "*"));
        trust.within |= owners_if(line.has("", function));
        trust.with_objects |= owners_if(line.has("+", "objects"));
        trust.in_loads |= owners_if(!makes_ids(package_of(line.path)));
        trust.is_barred |= line.has("--", function);
        trust.bars_variables |= line.words.iter().any(|word| word.starts_with('!'));
        trust.keeps |= !line.has("+", "leaves") || line.has("^", function);
        trust.may_keep |= !line.has("+", "leaves") || line.words.iter().any(|word| word.starts_with('^'));
        trust.may_renumber |= line.has("+", "numbers");
        trust.spares_instances |= line.has(".", function);
        trust.keeps_callbacks |= line.has("+", "callbacks");
        trust.leaves_in_variables |= line.words.iter().any(|word| word.starts_with('~'));
        trust.is_listed |= line.has("", function) || line.has("-", function);
    }
    trust.depends_on_callers = lines_of_package(file).any(Line::names_functions);
    trust
}

/// Only `is_listed`, `within` and `leaves_in_variables` say anything.
pub fn trust_with_variable(file: &str, variable: &str) -> Trust {
    let mut trust = Trust::default();
    for line in lines_for(file).chain(&PACKAGES[ANY_PACKAGE].lines) {
        trust.within |= if line.has("=", variable) { line.owners } else { 0 };
        trust.leaves_in_variables |= line.has("~", variable);
        trust.is_listed |= line.has("=", variable) || line.has("!", variable);
    }
    trust
}
