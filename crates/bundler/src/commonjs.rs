//! CommonJS in terms of ES modules.
//!
//! A file `f` can have two faces. The module `f` is what `import` sees. The module `f?require` exports
//! one function, `load`, which returns what `require` sees. A file's code is behind the face of its own
//! kind, and the other is a few generated lines.

use std::collections::BTreeSet;

use wire::message::invoke::{Mapping, Module};

use crate::compile::Compiled;

pub fn quote(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

fn required(name: &str) -> String {
    format!("{name}?require")
}

/// The code runs when it is first required. Only hoisted declarations are used, so that holds even
/// in the middle of a cycle.
pub fn wrap(file: &Compiled) -> Module {
    let Module { name, code, mappings } = &file.module;
    let (mut imports, mut cases) = (String::new(), String::new());
    for (index, (specifier, module)) in file.links.requires.iter().enumerate() {
        imports += &format!("import {{ load as __load{index} }} from {};\n", quote(&required(module)));
        cases += &format!("case {}: return __load{index}();\n", quote(specifier));
    }
    let code = format!(
        r#"function __run(module, exports, require, global) {{ return function () {{
{code}
}} }}
{imports}
function __require(name) {{
  switch (name) {{ {cases} }}
  throw Object.assign(new Error(`cannot find module "${{name}}"`), {{ code: "MODULE_NOT_FOUND" }});
}}
var __module;
function __load() {{
  if (!__module) {{
    const {{ exports }} = (__module = {{ exports: {{}} }});
    __run(__module, exports, __require, globalThis).call(exports);
  }}
  return __module.exports;
}}
export {{ __load as load }};"#
    );
    let mappings = mappings.iter().map(|mapping| Mapping { line: mapping.line + 1, ..*mapping }).collect();
    Module { name: required(name), code, mappings }
}

/// An ES module's exports must be named in advance, so this offers the `names` that the file seems
/// to export and those that anyone asks of it.
pub fn for_importers<'a>(name: &str, names: impl Iterator<Item = &'a String>) -> Module {
    let mut code = format!("import {{ load }} from {};\nconst all = load();\n", quote(&required(name)));
    code += "export default all?.__esModule && 'default' in all ? all.default : all;\n";
    for (index, export) in names.filter(|name| *name != "default").collect::<BTreeSet<_>>().iter().enumerate()
    {
        code += &format!("const _{index} = all?.[{0}]; export {{ _{index} as {0} }};\n", quote(export));
    }
    Module { name: name.into(), code, mappings: Vec::new() }
}

pub fn for_requirers(name: &str) -> Module {
    let code = format!(
        "import * as all from {};\nvar copy;\n\
         export function load() {{ return copy ??= Object.defineProperty({{ ...all }}, '__esModule', {{ value: true }}) }}",
        quote(name)
    );
    Module { name: required(name), code, mappings: Vec::new() }
}
