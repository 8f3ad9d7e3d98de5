//! Finds the file that an import means, as a bundler for browsers would, and names it.

use std::path::{Path, PathBuf};

use oxc_resolver::{ResolveError, ResolveOptions};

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
    for_import: oxc_resolver::Resolver,
    for_require: oxc_resolver::Resolver,
}

impl Resolver {
    pub fn new(folder: &Path) -> Result<Resolver, Error> {
        let folder = folder
            .canonicalize()
            .map_err(|error| Error(format!("cannot open {}: {error}", folder.display())))?;
        let for_import = oxc_resolver::Resolver::new(options("import", &["browser", "module", "main"]));
        let for_require = for_import.clone_with_options(options("require", &["browser", "main"]));
        Ok(Resolver { folder, for_import, for_require })
    }

    pub fn entry(&self) -> Result<String, Error> {
        let entry = ["index.ts", "index.js"].into_iter().find(|name| self.path(name).is_file());
        let entry = entry.ok_or_else(|| Error(format!("{} has no index.ts", self.folder.display())))?;
        Ok(self.name(&self.path(entry).canonicalize().unwrap_or_else(|_| self.path(entry))))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    /// Whether the nearest `package.json` above a file says that its `.js` files are ES modules.
    pub fn is_in_module_package(&self, name: &str) -> bool {
        let file = self.path(name);
        let file = file.canonicalize().unwrap_or(file);
        let mut folders = file.ancestors().skip(1).take_while(|folder| !folder.ends_with("node_modules"));
        let package = folders.find_map(|folder| std::fs::read(folder.join("package.json")).ok());
        let package = package.and_then(|text| serde_json::from_slice::<serde_json::Value>(&text).ok());
        package.is_some_and(|package| package["type"] == "module")
    }

    /// Whether a file's fields are assigned in the constructor, as TypeScript did before JavaScript had them. That is up to
    /// the `tsconfig.json` that `tsc` would find from its package, or else from the app.
    pub fn assigns_class_fields(&self, name: &str) -> bool {
        let root = self.root_of(name);
        let mut paths = root.ancestors().chain(self.folder.ancestors()).map(|it| it.join("tsconfig.json"));
        let config = paths.find(|it| it.is_file()).and_then(|it| self.for_import.resolve_tsconfig(it).ok());
        let Some(config) = config else { return false };
        let options = &config.compiler_options;
        let is_old = |target: &str| {
            target.get(2..).and_then(|year| year.parse::<u32>().ok()).is_some_and(|year| year < 2022)
        };
        options.use_define_for_class_fields.map_or(options.target.as_deref().is_some_and(is_old), |it| !it)
    }

    /// The folder of the package or the app that a file is in, or else its own.
    pub fn root_of(&self, name: &str) -> PathBuf {
        let file = self.path(name);
        let file = file.canonicalize().unwrap_or(file);
        let is_root = |folder: &&Path| *folder == self.folder || folder.join("package.json").is_file();
        file.ancestors().skip(1).find(is_root).or(file.parent()).unwrap_or(&self.folder).into()
    }

    pub fn import(&self, importer: &str, specifier: &str) -> Result<String, String> {
        self.resolve(&self.for_import, importer, specifier)
    }

    pub fn require(&self, importer: &str, specifier: &str) -> Result<String, String> {
        self.resolve(&self.for_require, importer, specifier)
    }

    fn resolve(
        &self,
        by: &oxc_resolver::Resolver,
        importer: &str,
        specifier: &str,
    ) -> Result<String, String> {
        if specifier == HENCE {
            return Ok(HENCE.into());
        }
        let importer = self.path(importer);
        let importer = importer.canonicalize().unwrap_or(importer);
        match by.resolve(importer.parent().unwrap_or(&self.folder), specifier) {
            Ok(found) => Ok(self.name(found.path())),
            Err(ResolveError::Ignored(_)) => Ok(NOTHING.into()),
            Err(_) if specifier.starts_with("node:") || NODE_MODULES.contains(&specifier) => Err(format!(
                "{specifier:?} is part of Node, and functions have no files, sockets or environment"
            )),
            Err(_) if specifier.starts_with(['.', '/']) => Err(format!("cannot find {specifier:?}")),
            Err(ResolveError::NotFound(_)) => Err(format!("cannot find {specifier:?}: npm install it first")),
            Err(error) => Err(format!("cannot import {specifier:?}: {error}")),
        }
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
