//! Finds the file that an import means, as a bundler for browsers would, and names it.
//!
//! A `package.json` or `tsconfig.json` that is there and cannot be read never passes for absent: the code would mean something
//! else. It is noted and [fails the deploy](Resolver::check_configs), even where an import that is not found would not.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use oxc_resolver::{ResolveError, ResolveOptions, TsConfig, TsconfigDiscovery};

use crate::Error;

/// The one module that the runtime provides.
pub const HENCE: &str = "hence";
/// Stands for a file that a package's `browser` field leaves out.
pub const NOTHING: &str = "(nothing).json";

/// Those most often imported without `node:`.
const NODE_MODULES: [&str; 9] =
    ["child_process", "crypto", "fs", "http", "https", "net", "os", "path", "util"];

pub struct Resolver {
    folder: PathBuf,
    for_import: Finder,
    for_require: Finder,
    /// For an import as Node has it, which knows no `module` field.
    for_node: Finder,
    /// The `main` files that an import has passed over for a `module`, and those that it must not.
    passed_over: RefCell<BTreeMap<String, String>>,
    required_mains: BTreeSet<String>,
    /// Follows a `tsconfig.json`'s `references`.
    projects: oxc_resolver::Resolver,
    /// What is wrong with the first configuration that could not be read.
    unreadable: OnceCell<String>,
}

/// Where there is both an `x.ts` and an `x.js`, an app means its source, and an installed package what it was built to.
struct Finder {
    source_first: oxc_resolver::Resolver,
    built_first: oxc_resolver::Resolver,
}

impl Finder {
    fn new(options: ResolveOptions) -> Finder {
        let mut built_first = options.clone();
        let aliases = built_first.extension_alias.iter_mut().map(|(_, extensions)| extensions);
        for extensions in aliases.chain([&mut built_first.extensions]) {
            extensions.sort_by_key(|extension| (extension == ".json", extension.ends_with("ts")));
        }
        let source_first = oxc_resolver::Resolver::new(options);
        Finder { built_first: source_first.clone_with_options(built_first), source_first }
    }

    fn find(&self, folder: &Path, specifier: &str) -> Result<PathBuf, ResolveError> {
        Ok(match self.source_first.resolve(folder, specifier)? {
            found if is_installed(found.path()) => self.built_first.resolve(folder, specifier)?,
            found => found,
        }
        .into_path_buf())
    }
}

fn is_installed(file: &Path) -> bool {
    file.iter().any(|part| part == "node_modules")
}

/// A link that leads nowhere is there too.
fn is_there(file: &Path) -> bool {
    file.symlink_metadata().is_ok()
}

impl Resolver {
    pub fn new(folder: &Path) -> Result<Resolver, Error> {
        let folder = folder
            .canonicalize()
            .map_err(|error| Error(format!("cannot open {}: {error}", folder.display())))?;
        let for_import = Finder::new(options("import", &["browser", "module", "main"]));
        let for_require = Finder::new(options("require", &["browser", "main"]));
        let projects =
            ResolveOptions { tsconfig: Some(TsconfigDiscovery::Auto), ..ResolveOptions::default() };
        let projects = oxc_resolver::Resolver::new(projects);
        let for_node = Finder::new(options("import", &["browser", "main"]));
        Ok(Resolver {
            folder,
            for_import,
            for_require,
            for_node,
            passed_over: RefCell::default(),
            required_mains: BTreeSet::new(),
            projects,
            unreadable: OnceCell::new(),
        })
    }

    /// Fails if any answer so far has lacked a configuration that could not be read.
    pub fn check_configs(&self) -> Result<(), Error> {
        self.unreadable.get().cloned().map_or(Ok(()), |problem| Err(Error(problem)))
    }

    fn note_unreadable(&self, config: &Path, cause: impl Display) {
        self.unreadable.get_or_init(|| format!("cannot read {}: {cause}", self.name(config)));
    }

    /// Notes an error of the resolver's, which arose in `config` unless it names another.
    fn note_error(&self, config: &Path, error: &ResolveError) {
        match error {
            ResolveError::TsconfigLoadFailed { path, source } => self.note_error(path, source),
            ResolveError::Json(error) => self.note_unreadable(&error.path, &error.message),
            ResolveError::TsconfigNotFound(base) => {
                let base = if base.is_absolute() { self.name(base) } else { base.display().to_string() };
                self.note_unreadable(config, format!("it needs {base}, which is missing"));
            }
            _ => self.note_unreadable(config, error),
        }
    }

    pub fn entry(&self) -> Result<String, Error> {
        let entry = ["index.ts", "index.js"].into_iter().find(|name| self.path(name).is_file());
        let entry = entry.ok_or_else(|| Error(format!("{} has no index.ts", self.folder.display())))?;
        Ok(self.name(&self.real_path(entry)))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    fn real_path(&self, name: &str) -> PathBuf {
        let path = self.path(name);
        path.canonicalize().unwrap_or(path)
    }

    /// Whether the nearest `package.json` above a file says that its `.js` files are ES modules.
    pub fn is_in_module_package(&self, name: &str) -> bool {
        self.packages_above(name).next().is_some_and(|package| package["type"] == "module")
    }

    /// The folders of the packages that the app's `package.json` lets change the top level in a call.
    pub fn allowed_packages(&self, entry: &str) -> Result<Vec<String>, Error> {
        let wrong = |problem: &str| Error(format!("package.json: hence.mayChangeTopLevel {problem}"));
        let list = self.packages_above(entry).find_map(|it| it.pointer("/hence/mayChangeTopLevel").cloned());
        let names: Vec<String> = list
            .map_or(Ok(Vec::new()), serde_json::from_value)
            .map_err(|_| wrong("must be a list of packages' names"))?;
        let folder = |entry: String| {
            let name = entry
                .strip_suffix(hence_runtime::INSTANCES)
                .and_then(|it| it.strip_suffix(' '))
                .unwrap_or(&entry);
            if name.is_empty() || name.contains(char::is_whitespace) {
                Err(wrong(&format!("has {name:?}, which is no package's name")))
            } else if hence_runtime::makes_ids(name) {
                Err(wrong(&format!("cannot have {name}, whose ids would repeat")))
            } else {
                Ok(format!("node_modules/{name}/{}", &entry[name.len()..]))
            }
        };
        names.into_iter().map(folder).collect()
    }

    /// Each `package.json` above a file, the nearest first, up to the folder that it is installed in.
    fn packages_above(&self, name: &str) -> impl Iterator<Item = serde_json::Value> + use<'_> {
        let file = self.real_path(name);
        let folders = file.ancestors().skip(1).take_while(|folder| !folder.ends_with("node_modules"));
        let paths: Vec<_> = folders.map(|folder| folder.join("package.json")).collect();
        paths.into_iter().filter(|path| is_there(path)).filter_map(|path| self.read_package(&path))
    }

    fn read_package(&self, path: &Path) -> Option<serde_json::Value> {
        let text =
            std::fs::read_to_string(path).inspect_err(|error| self.note_unreadable(path, error)).ok()?;
        let package = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        package.inspect_err(|error| self.note_unreadable(path, error)).ok()
    }

    /// The `tsconfig.json` that `tsc` would find from a file's package, or else from the app. If that only lists other
    /// projects, it is the one of those that has the file.
    fn tsconfig(&self, name: &str) -> Option<Arc<TsConfig>> {
        let root = self.root_of(name);
        let mut paths = root.ancestors().chain(self.folder.ancestors()).map(|it| it.join("tsconfig.json"));
        let path = paths.find(|path| is_there(path))?;
        let load = |resolver: &oxc_resolver::Resolver, path: &Path| {
            let config =
                resolver.resolve_tsconfig(path).inspect_err(|error| self.note_error(path, error)).ok()?;
            config.diagnostics().iter().for_each(|problem| self.note_error(&problem.path, &problem.error));
            Some(config)
        };
        let config = load(&self.for_import.source_first, &path)?;
        let has_no_files = config.files.as_ref().is_some_and(Vec::is_empty)
            && config.include.as_ref().is_none_or(Vec::is_empty);
        if !has_no_files {
            return Some(config);
        }
        load(&self.projects, &path)?;
        let owner = self.projects.find_tsconfig(self.real_path(name));
        let owner = owner.inspect_err(|error| self.note_error(&path, error)).ok()?;
        owner.map_or(Some(config), |owner| load(&self.for_import.source_first, owner.path()))
    }

    /// Whether a file's fields are assigned in the constructor, as TypeScript did before JavaScript had them.
    pub fn assigns_class_fields(&self, name: &str) -> bool {
        let Some(config) = self.tsconfig(name) else { return false };
        let options = &config.compiler_options;
        let is_old = |target: &str| {
            target.get(2..).and_then(|year| year.parse::<u32>().ok()).is_some_and(|year| year < 2022)
        };
        options.use_define_for_class_fields.map_or(options.target.as_deref().is_some_and(is_old), |it| !it)
    }

    /// The folder of the package or the app that a file is in, or else its own.
    pub fn root_of(&self, name: &str) -> PathBuf {
        let file = self.real_path(name);
        let is_root = |folder: &&Path| *folder == self.folder || folder.join("package.json").is_file();
        file.ancestors().skip(1).find(is_root).or(file.parent()).unwrap_or(&self.folder).into()
    }

    pub fn import(&self, importer: &str, specifier: &str) -> Result<String, String> {
        let found = self.resolve(&self.for_import, importer, specifier)?;
        match self.resolve(&self.for_node, importer, specifier) {
            Ok(main) if self.required_mains.contains(&main) => return Ok(main),
            Ok(main) if main != found => _ = self.passed_over.borrow_mut().insert(main, found.clone()),
            _ => {}
        }
        Ok(found)
    }

    /// Has imports take a package's `main` if that is required anyway, so that it is loaded once. Returns each new one, with its `module`.
    pub fn prefer_mains(&mut self, is_required: impl Fn(&String) -> bool) -> BTreeMap<String, String> {
        let mut mains = self.passed_over.take();
        mains.retain(|main, _| is_required(main) && self.required_mains.insert(main.clone()));
        mains
    }

    pub fn require(&self, importer: &str, specifier: &str) -> Result<String, String> {
        self.resolve(&self.for_require, importer, specifier)
    }

    /// Fails if `tsc` would take an import of a package's name for some source file, by a `paths` or a `baseUrl`.
    pub fn check_unmapped(&self, importer: &str, specifier: &str) -> Result<(), String> {
        let Some(meant) = self.mapped(importer, specifier) else { return Ok(()) };
        // A workspace may map a package's name to that package's own source.
        if self.import(importer, specifier).is_ok_and(|found| self.is_built_from(&found, &meant)) {
            return Ok(());
        }
        Err(format!(
            "tsconfig.json has {specifier:?} stand for {meant}, which a deploy does not follow: use a relative path"
        ))
    }

    fn mapped(&self, importer: &str, specifier: &str) -> Option<String> {
        let is_own_typescript = importer.ends_with("ts") && !is_installed(Path::new(importer));
        if !is_own_typescript || specifier == HENCE || specifier.starts_with(['.', '/']) {
            return None;
        }
        let paths = self.tsconfig(importer)?.resolve_path_alias_or_base_url(specifier);
        let find = |path: &PathBuf| {
            let file = self.for_import.find(&self.folder, path.to_str()?).ok()?;
            // `tsc` never adds this extension itself.
            let is_json = |path: &Path| path.extension().is_some_and(|it| it == "json");
            (is_json(path) || !is_json(&file)).then_some(file)
        };
        let file = self.name(&paths.iter().find_map(find)?);
        let has_only_types = file.contains(".d.") && file.ends_with("ts");
        (!has_only_types && !is_installed(Path::new(&file))).then_some(file)
    }

    fn resolve(&self, by: &Finder, importer: &str, specifier: &str) -> Result<String, String> {
        if specifier == HENCE {
            return Ok(HENCE.into());
        }
        let from = self.real_path(importer);
        match by.find(from.parent().unwrap_or(&self.folder), specifier) {
            Ok(found) => Ok(self.name(&found)),
            Err(ResolveError::Ignored(_)) => Ok(NOTHING.into()),
            Err(ResolveError::Json(error)) => {
                // Its parser's errors are not for people.
                self.read_package(&error.path);
                self.note_unreadable(&error.path, &error.message);
                Err(error.message)
            }
            Err(_) if specifier.starts_with("node:") || NODE_MODULES.contains(&specifier) => Err(format!(
                "{specifier:?} is part of Node, and functions have no files, sockets or environment"
            )),
            Err(_) if specifier.starts_with(['.', '/']) => Err(format!("cannot find {specifier:?}")),
            Err(ResolveError::NotFound(_)) => Err(format!("cannot find {specifier:?}: npm install it first")),
            Err(error) => Err(format!("cannot import {specifier:?}: {error}")),
        }
    }

    /// Whether both files are of one package, be it linked or copied to where it is installed.
    fn is_built_from(&self, file: &str, source: &str) -> bool {
        let package = |name: &str| {
            self.packages_above(name).find_map(|package| package["name"].as_str().map(String::from))
        };
        file == source || package(source).is_some_and(|name| package(file) == Some(name))
    }

    /// Relative, so that the same app makes the same bundle wherever it lies.
    pub fn name(&self, file: &Path) -> String {
        let shared = self.folder.components().zip(file.components()).take_while(|(a, b)| a == b).count();
        let up = self.folder.components().skip(shared).map(|_| std::path::Component::ParentDir);
        up.chain(file.components().skip(shared)).collect::<PathBuf>().to_string_lossy().into_owned()
    }
}

/// A package's code for browsers is the likeliest to do without Node.
fn options(condition: &str, main_fields: &[&str]) -> ResolveOptions {
    let strings = |words: &[&str]| words.iter().map(|word| word.to_string()).collect::<Vec<_>>();
    ResolveOptions {
        condition_names: strings(&[HENCE, "browser", condition]),
        main_fields: strings(main_fields),
        alias_fields: vec![strings(&["browser"])],
        extensions: strings(&[".ts", ".mts", ".js", ".mjs", ".cjs", ".json"]),
        extension_alias: vec![
            (".js".into(), strings(&[".ts", ".js"])),
            (".mjs".into(), strings(&[".mts", ".mjs"])),
        ],
        node_path: false,
        ..ResolveOptions::default()
    }
}
