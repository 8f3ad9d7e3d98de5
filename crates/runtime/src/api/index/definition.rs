//! The hash by which a deploy tells that an index has changed. `definition.js` has the walk.

use hence_jobs::Hidden;
use hence_lattice::{Family, Kind};
use hence_wire::index as names;
use hence_wire::level::{self, Level};
use hence_wire::map::{Declaration, Manifest};

use super::{Index, Listing, load};
use crate::api::web::{Arguments, Method};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};

const NATIVES: [(&str, Method); 2] =
    [("captured", |it| it.engine.vm.captured(it.get(0))), ("codeOf", code_of)];

/// Defines the indexes of a top level that has run.
struct Definer<'a> {
    engine: &'a Engine,
    /// What `definition.js` gives, once an index needs it.
    describe: Option<Js>,
}

impl Definer<'_> {
    /// Its definition, and the one that level 1 gave it. They differ only if its function reaches something that is hidden from a plain walk.
    fn define(&mut self, index: &Index) -> Attempt<[names::Index; 2]> {
        let vm = &self.engine.vm;
        let [plain, hidden] = match &index.listing {
            Listing::Changes(shards) => [format!("changes in {shards} shards"), String::new()],
            Listing::Function(function) => {
                let describe = match &mut self.describe {
                    Some(describe) => describe,
                    none => none.insert(load(self.engine, include_str!("definition.js"), &NATIVES)?),
                };
                let parts = vm.call(describe.get(), Ref::UNDEFINED, &[function.get()])?;
                let part = |at| vm.display(vm.element(parts.get(), at)?.get());
                [part(0)?, part(1)?]
            }
        };
        let parts =
            [index.source_name.as_bytes(), &[index.is_map().into()], plain.as_bytes(), hidden.as_bytes()];
        // JSON keeps so many bits exactly.
        let of = |parts| names::Index {
            family: index.source_name.clone(),
            definition: hence_jobs::hash(parts) as u64 >> 11,
        };
        Ok([of(if hidden.is_empty() { &parts[..3] } else { &parts }), of(&parts[..3])])
    }
}

/// Takes a module's name. With none it gives a hash of all the modules.
fn code_of(arguments: &Arguments) -> Attempt<Js> {
    let (vm, modules) = (&arguments.engine.vm, &arguments.engine.app.bundle.modules);
    let name = vm.text(arguments.get(0))?;
    if let Some(module) = modules.iter().find(|module| name.as_deref() == Some(&*module.name)) {
        return vm.string(&module.code);
    }
    let all =
        Vec::from_iter(modules.iter().flat_map(|module| [module.name.as_bytes(), module.code.as_bytes()]));
    vm.string(&hence_jobs::hash(&all).to_string())
}

/// Adds the indexes to a deploy's manifest, once the top level has run.
pub fn add_to(engine: &Engine, manifest: &mut Manifest) -> Attempt<()> {
    let (all, mut definer) =
        (engine.declarations.borrow().indexes.all.clone(), Definer { engine, describe: None });
    for index in all {
        let [defined, at_level_1] = definer.define(&index)?;
        // Its executors compare the definition with their own.
        let is_level_1 = level::reached() == Some(Level(1));
        manifest.indexes.insert(index.name.clone(), if is_level_1 { at_level_1 } else { defined });
        if let Listing::Changes(shards) = index.listing {
            manifest
                .families
                .insert(names::family_of_shards(&index.name, shards), Declaration::of(Kind::Max));
        }
        manifest.families.extend([Hidden::Jobs, Hidden::Failed].map(Hidden::declaration));
    }
    Ok(())
}

/// Notes the deployed indexes that this engine cannot keep. Only a top level that has used chance can have any.
pub fn compare_with_deploy(engine: &Engine) -> Attempt<()> {
    let Some(manifest) = engine.app.manifest.get() else { return Ok(()) };
    let (all, mut definer) =
        (engine.declarations.borrow().indexes.all.clone(), Definer { engine, describe: None });
    for (name, deployed) in &manifest.indexes {
        let own = all.iter().find(|it| it.name == name).map(|it| definer.define(it)).transpose()?;
        if own.is_none_or(|own| !own.contains(deployed)) {
            let Declaration { kind, .. } = manifest.families[&deployed.family];
            let family = Family::new(&engine.app.name, &deployed.family, kind);
            engine.declarations.borrow_mut().indexes.astray.push((name.clone(), family));
        }
    }
    Ok(())
}
