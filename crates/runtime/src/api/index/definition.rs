//! An index's definition, which each executor can check for itself. `definition.js` has the walk, and `reach.rs` covers what that misses.

use hence_jobs::Hidden;
use hence_lattice::{Family, Kind};
use hence_wire::index as names;
use hence_wire::level::Since;
use hence_wire::map::{Declaration, Manifest};

use super::{Index, Listing, load};
use crate::api::web::Method;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};

const NATIVES: [(&str, Method); 1] = [("captured", |it| it.engine.vm.captured(it.get(0)))];

/// Defines the indexes of a top level that has run.
struct Definer<'a> {
    engine: &'a Engine,
    /// What `definition.js` gives, once an index needs it.
    describe: Option<Js>,
}

impl Definer<'_> {
    fn define(&mut self, index: &Index) -> Attempt<u64> {
        let vm = &self.engine.vm;
        let description = match &index.listing {
            Listing::Changes(shards) => format!("changes in {shards} shards"),
            Listing::Function(function) => {
                let describe = match &mut self.describe {
                    Some(describe) => describe,
                    none => none.insert(load(self.engine, include_str!("definition.js"), &NATIVES)?),
                };
                vm.display(vm.call(describe.get(), Ref::UNDEFINED, &[function.get()])?.get())?
            }
        };
        let parts = [index.source_name.as_bytes(), &[index.is_map().into()], description.as_bytes()];
        // JSON keeps so many bits exactly.
        Ok(hence_jobs::hash(&parts) as u64 >> 11)
    }
}

/// Adds the indexes to a deploy's manifest, once the top level has run.
pub fn add_to(engine: &Engine, manifest: &mut Manifest) -> Attempt<()> {
    let (all, mut definer) =
        (engine.declarations.borrow().indexes.all.clone(), Definer { engine, describe: None });
    for index in all {
        let (family, definition) = (index.source_name.clone(), definer.define(&index)?);
        manifest.indexes.insert(index.name.clone(), names::Index { family, definition, reach: Since(0) });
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
        if own != Some(deployed.definition) {
            let Declaration { kind, .. } = manifest.families[&deployed.family];
            let family = Family::new(&engine.app.name, &deployed.family, kind);
            engine.declarations.borrow_mut().indexes.astray.push((name.clone(), family));
        }
    }
    Ok(())
}
