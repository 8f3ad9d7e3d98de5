//! CommonJS in terms of ES modules.
//!
//! A file `f` can have two faces. The module `f` is what `import` sees. The module `f?require` exports
//! one function, `load`, which returns what `require` sees. A file's code is behind the face of its own
//! kind, and the other is a few generated lines. CommonJS is strict only if it says so, and a module always is, so
//! its code is in a script of its own, `f?script`.

use std::collections::{BTreeMap, BTreeSet};

use hence_wire::message::invoke::{Mapping, Module};

use crate::compile::Compiled;

/// Another name for a file's `require`, which its own variables do not hide.
pub const MODULE_REQUIRE: &str = "__module_require";

pub fn quote(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// The statement that throws as Node does for a module that is absent. `message` is an expression.
pub fn throw_not_found(message: &str) -> String {
    format!(r#"throw Object.assign(new Error({message}), {{ code: "MODULE_NOT_FOUND" }})"#)
}

pub fn required(name: &str) -> String {
    format!("{name}?require")
}

/// The code runs when it is first required, and again if it threw. Only hoisted declarations are used, so that holds
/// even in the middle of a cycle. A file that may compute a name has a [`checker`](crate::unbundled).
/// A `require.resolve` of a literal name has been replaced with its outcome by now.
pub fn wrap(file: &Compiled, checker: Option<&Module>) -> [Module; 2] {
    let Module { name, code, mappings } = &file.module;
    // In Node these are the file's parameters, which a `var` does not hide.
    let redeclared = file.links.redeclared.join(", ");
    let script = Module {
        name: format!("{name}?script"),
        code: format!(
            "(function (module, exports, require, global, {MODULE_REQUIRE} = require) {{ return function ({redeclared}) {{\n{code}\n}} }})"
        ),
        mappings: mappings.iter().map(|mapping| Mapping { line: mapping.line + 1, ..*mapping }).collect(),
    };
    let (mut imports, mut cases) = (String::new(), String::new());
    for (index, (specifier, module)) in file.links.requires.iter().enumerate() {
        imports += &format!("import {{ load as load{index} }} from {};\n", quote(&required(module)));
        cases += &format!("case {}: return load{index}();\n", quote(specifier));
    }
    let mut check = String::new();
    if let Some(checker) = checker {
        imports += &format!("import {{ check }} from {};\n", quote(&checker.name));
        check = format!("check({}, name);", quote(name));
    }
    let not_found = throw_not_found(r#"`cannot find module "${name}"`"#);
    let code = format!(
        r#"import {{ __script }} from "hence";
{imports}
function require(name) {{
  switch (name) {{ {cases} }}
  resolve(name);
}}
function resolve(name) {{
  {check}
  {not_found};
}}
var module, hasRun, importers;
export function watch(take) {{
  if (!hasRun) importers = {{ take, next: importers }};
  take(module.exports);
}}
export function load() {{
  if (!module) {{
    const {{ exports }} = (module = {{ exports: {{}} }});
    require.resolve = resolve;
    try {{
      __script({})(module, exports, require, globalThis).call(exports, {redeclared});
      hasRun = true;
    }} finally {{
      if (!hasRun) module = undefined;
    }}
    for (; importers; importers = importers.next) importers.take(module.exports);
  }}
  return module.exports;
}}"#,
        quote(&script.name)
    );
    [script, Module { name: required(name), code, mappings: Vec::new() }]
}

/// The names that a file seems to export, with those of the files that it passes on.
pub fn visible_exports<'a>(name: &'a String, files: &'a BTreeMap<String, Compiled>) -> Vec<&'a String> {
    let (mut names, mut seen, mut wanted) = (Vec::new(), BTreeSet::new(), vec![name]);
    while let Some(name) = wanted.pop() {
        if let Some(file) = files.get(name).filter(|_| seen.insert(name)) {
            names.extend(&file.links.exports);
            wanted.extend(&file.links.reexports);
        }
    }
    names
}

/// An ES module's exports must be named in advance, so this offers the `names` that the file seems
/// to export and those that anyone asks of it. If a module that the file requires imports it in turn, they are taken
/// again when the file has run.
pub fn for_importers(name: &str, names: Vec<&String>) -> Module {
    let mut code = format!("import {{ load, watch }} from {};\nload();\n", quote(&required(name)));
    code += "let _default; export { _default as default };\n";
    let mut takes = String::from(match name.ends_with(".json") {
        true => "_default = all;\n",
        false => "_default = all?.__esModule && 'default' in all ? all.default : all;\n",
    });
    for (index, export) in
        names.into_iter().filter(|name| *name != "default").collect::<BTreeSet<_>>().iter().enumerate()
    {
        code += &format!("let _{index}; export {{ _{index} as {} }};\n", quote(export));
        takes += &format!("_{index} = all?.[{}];\n", quote(export));
    }
    code += &format!("watch((all) => {{\n{takes}}});\n");
    Module { name: name.into(), code, mappings: Vec::new() }
}

pub fn node_face(name: &str) -> String {
    format!("{name}?node")
}

/// Rule 341: to a file that Node would run as an ES module, the default is `module.exports`, whatever `__esModule` says.
pub fn for_node(name: &str) -> Module {
    let code = format!(
        "export * from {};
import {{ load, watch }} from {};
load();
let _default; export {{ _default as default }};
watch((all) => {{ _default = all }});",
        quote(name),
        quote(&required(name))
    );
    Module { name: node_face(name), code, mappings: Vec::new() }
}

pub fn json_keys(name: &str) -> String {
    format!("{name}?keys")
}

/// What an `import *` or `import()` of a JSON file gives. It is a plain object, because the time to link a module grows with the square
/// of its exports.
pub fn json_namespace(name: &str) -> Module {
    let code = format!(
        "import all from {};
export default Object.freeze({{ __proto__: null, ...(typeof all === 'object' && !Array.isArray(all) && all), default: all }});",
        quote(name)
    );
    Module { name: json_keys(name), code, mappings: Vec::new() }
}

/// Rule 340: the module runs when it is first required. The engine links what `f?linked` imports, but does not run it.
/// Only the [`declarers`](crate::inert::declarers) run before. An ES module's exports are live, so this gives getters.
pub fn for_requirers(name: &str, declarers: &[&str]) -> [Module; 2] {
    let (linked, target) = (format!("{name}?linked"), quote(name));
    let early: String = declarers.iter().map(|name| format!("import {};\n", quote(name))).collect();
    let code = format!(
        r#"import {{ __require }} from "hence";
import {{ all }} from {};
{early}var view;
export function load() {{
  __require({target});
  if (view) return view;
  const names = Reflect.ownKeys(all).filter((name) => typeof name === "string");
  const getters = names.map((name) => [name, {{ get: () => all[name], enumerable: true }}]);
  return (view = Object.defineProperties({{}}, {{ ...Object.fromEntries(getters), __esModule: {{ value: true }} }}));
}}"#,
        quote(&linked)
    );
    [(required(name), code), (linked, format!("export * as all from {target};"))].map(|(name, code)| Module {
        name,
        code,
        mappings: Vec::new(),
    })
}
