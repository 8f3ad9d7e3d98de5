//! Refuses an app that seems to export a function which no request could call.
//!
//! A function's name is that of an export of the entry. One that lies inside an export has none, nor has one whose
//! name two `export *` both give, nor one that a CommonJS file exports in a way that cannot be seen in its text.

use std::collections::BTreeMap;

use hence_runtime::Runtime;

use crate::Error;
use crate::commonjs::{quote, required};
use crate::compile::{Compiled, Format};

pub fn check(runtime: &mut Runtime, files: &BTreeMap<String, Compiled>, entry: &str) -> Result<(), Error> {
    // The entry, and all whose exports it passes on.
    let mut sources = vec![entry];
    let mut code = String::new();
    for index in 0.. {
        let Some(&name) = sources.get(index) else { break };
        let Some(file) = files.get(name) else { continue };
        code += &match file.format {
            Format::Module => format!("import * as _{index} from {};\n", quote(name)),
            Format::CommonJs => format!(
                "import {{ load as load{index} }} from {}; const _{index} = load{index}();\n",
                quote(&required(name))
            ),
        };
        code += &format!("export {{ _{index} as {} }};\n", quote(name));
        let fresh: Vec<_> = file.links.stars.iter().filter(|it| !sources.contains(&it.as_str())).collect();
        sources.extend(fresh.into_iter().map(String::as_str));
    }
    let unnamed = runtime.find_unnamed(&code).map_err(Error)?;
    // An `export *` leaves out the default, and whatever is exported by name in its place.
    let is_left_out = |key: &str| key == "default" || runtime.manifest().functions.contains_key(key);
    for path in unnamed {
        let [file, keys @ ..] = &path[..] else { continue };
        if file == entry || !keys.first().is_none_or(|key| is_left_out(key)) {
            return Err(Error(format!(
                "{file} exports the function `{}`, but no request could call it: {entry} must export it by a name \
                 of its own",
                keys.join(".")
            )));
        }
    }
    Ok(())
}
