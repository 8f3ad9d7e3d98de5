//! What deleting an app or a family does to the map.
//!
//! Invariant: **no code declares a family while its keys are being cleared** (rule 834). So nothing reads it in part, and no
//! new write is cleared with the old ones.

use std::collections::BTreeSet;

use hence_jobs::Hidden;
use hence_lattice::Text;
use hence_wire::deletion::{Deletion, DeletionEdit, Finished};
use hence_wire::map::{App, Map};

/// The families that may hold data, and that the app's code no longer declares.
pub fn dropped_families(app: &App) -> impl Iterator<Item = &Text> {
    app.retired
        .families
        .keys()
        .filter(|name| !app.manifest.families.contains_key(*name) && !Hidden::has_name(name))
        .filter(|name| *name != hence_wire::index::MARKS)
}

pub fn apply(edit: &DeletionEdit, map: &mut Map) -> Result<(), String> {
    match edit {
        DeletionEdit::Begin { app, family, command } => {
            let deletion = match map.deletions.unfinished.get(app) {
                Some(same) if same.family == *family => Deletion { command: *command, ..same.clone() },
                Some(other) if family.is_some() => return Err(other.advice(app)),
                _ => begin(app, family, *command, map)?,
            };
            map.deletions.unfinished.insert(app.clone(), deletion);
        }
        DeletionEdit::LostIds(time) => map.deletions.of_lost_ids = map.deletions.of_lost_ids.max(*time),
        DeletionEdit::End { app, command, cleared } => {
            let deletion = map.deletions.unfinished.remove(app).filter(|it| it.command == *command);
            let deletion = deletion.ok_or("another `hence delete` has taken over")?;
            let family = deletion.family.clone();
            map.deletions.finished.retain(|it| (&it.app, &it.deletion.family) != (app, &family));
            map.deletions.finished.push(Finished { app: app.clone(), deletion, cleared: *cleared });
            map.deletions.forget_names(map.apps.keys());
            if let Some((family, app)) = family.zip(map.apps.get_mut(app)) {
                app.retired.families.remove(&family);
                app.retired.announced.remove(&family);
                app.retired.losses.remove(&family);
            }
        }
    }
    Ok(())
}

fn begin(name: &Text, family: &Option<Text>, command: u64, map: &mut Map) -> Result<Deletion, String> {
    let app = map.apps.get(name).ok_or_else(|| format!("there is no app named {name}"))?;
    if map.import.as_ref().is_some_and(|import| import.app == *name && !import.is_over()) {
        return Err(format!(
            "an import into {name} is under way: finish that first, or `hence import {name} --abort`"
        ));
    }
    let namespace = app.manifest.namespace(name).into();
    let names = match family {
        Some(family) if app.manifest.families.contains_key(family) => {
            return Err(format!("{name} declares the family {family}: deploy it without that first"));
        }
        Some(family) if dropped_families(app).all(|it| it != family) => {
            return Err(format!("{name} has dropped no family {family}; `hence state {name}` lists them"));
        }
        Some(family) => BTreeSet::from([family.clone()]),
        None => {
            let declared = app.manifest.families.keys().chain(app.retired.families.keys());
            declared.cloned().chain(Hidden::ALL.map(|it| it.name().into())).collect()
        }
    };
    if family.is_none() {
        map.apps.remove(name);
        map.deletions.apps.insert(name.clone(), map.deletions.count(name) + 1);
        map.import.iter_mut().for_each(|import| import.forget(name));
    }
    Ok(Deletion { family: family.clone(), namespace, names, command })
}

/// Refuses the map that a deploy or a rollback of the app `name` has made, if its code could meet deleted keys.
pub fn check_deploy(name: &Text, map: &Map) -> Result<(), String> {
    let manifest = &map.apps[name].manifest;
    let is_declared = |it: &&Deletion| it.family.as_ref().is_none_or(|it| manifest.families.contains_key(it));
    if let Some(deletion) = map.deletions.unfinished.get(name).filter(is_declared) {
        return Err(deletion.advice(name));
    }
    if manifest.namespace != map.deletions.namespace_for(name) {
        return Err(format!("{name} has been deleted meanwhile: deploy it again, if you want a new one"));
    }
    Ok(())
}
