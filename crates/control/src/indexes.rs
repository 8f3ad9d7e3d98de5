//! Rule 992: an index is closed before its code is replaced by code without it, and throughout an import that may name its family.
//!
//! Commands write the marks that [`hence_wire::index`] describes. The map only puts their steps in one order.

use std::collections::BTreeMap;

use hence_lattice::Text;
use hence_wire::index::{Change, Phase, families_of, shards_in};
use hence_wire::level::Level;
use hence_wire::map::{App, Declaration, Manifest, Map};

const OVERTAKEN: &str = "another command is changing the app's indexes: try again";

/// Applying it twice is the same as applying it once.
pub fn apply(name: &Text, changes: &[Change], map: &mut Map) -> Result<(), String> {
    let import = map.import.as_ref().filter(|import| import.app == *name && !import.is_over());
    let app = map.apps.get_mut(name).ok_or_else(|| format!("there is no app named {name}"))?;
    for Change { name: index_name, index, from, to } in changes {
        if import.is_some_and(|it| it.families.contains_key(&index.family)) && matches!(to, Phase::Open(_)) {
            return Err(format!(
                "an import into {name} is under way, and its indexes are built once that ends"
            ));
        }
        let phase = app.index_phases.get(index_name).copied();
        if app.manifest.indexes.get(index_name) != Some(index) || ![*from, Some(*to)].contains(&phase) {
            return Err(OVERTAKEN.into());
        }
        app.index_phases.insert(index_name.clone(), *to);
    }
    Ok(())
}

/// Refuses to go on to code with the manifest `new` if that would leave an open index behind, change a stream's shards, or
/// have a stream and an index share their families.
pub fn switch(app: &mut App, new: &Manifest) -> Result<(), String> {
    let earlier =
        || app.manifest.families.keys().chain(app.retired.families.keys()).filter_map(|it| shards_in(it));
    for (stream, to) in new.families.keys().filter_map(|it| shards_in(it)) {
        if let Some((_, from)) = earlier().find(|&(name, from)| name == stream && from != to) {
            return Err(format!(
                "this would change the shards of {stream} from {from} to {to}, so its readers would miss changes: \
                 add a stream with a new name, and move the readers to that"
            ));
        }
    }
    let is_stream = |manifest: &Manifest, name: &str| {
        manifest.families.keys().any(|it| shards_in(it).is_some_and(|it| it.0 == name))
    };
    for name in new.indexes.keys() {
        let [entries, _] = families_of(name);
        let was_stream = match app.manifest.indexes.contains_key(name) {
            true => Some(is_stream(&app.manifest, name)),
            false => app.retired.families.contains_key(&entries).then(|| earlier().any(|it| it.0 == name)),
        };
        if was_stream.is_some_and(|was| was != is_stream(new, name)) {
            return Err(format!(
                "{name} would name both an index and a stream of changes, which would then miss deletions: give the new one another name"
            ));
        }
    }
    let stays = |name: &Text| app.manifest.indexes.get(name) == new.indexes.get(name);
    let left = app.index_phases.extract_if(.., |name, _| !stays(name));
    require_closed(Vec::from_iter(left.map(|(_, phase)| phase)))
}

/// The streams that the app of this name has or has had, if there is one.
pub fn streams_of(name: &Text, map: &Map) -> Vec<Text> {
    map.apps.get(name).into_iter().flat_map(App::streams).map(Text::from).collect()
}

/// In a restored cluster, rewinds those of an app's streams that were not `known` before its code changed.
pub fn rewind_new_streams(name: &Text, known: &[Text], map: &mut Map) {
    let Some(cut) = map.restored_to.0 else { return };
    for stream in streams_of(name, map).into_iter().filter(|it| !known.contains(it)) {
        map.apps.entry(name.clone()).and_modify(|app| app.rewind_stream(stream, cut));
    }
}

/// The families that an import which begins now may name: none with an open index. Commands of level 1 expect to get them all.
pub fn families_for_import(app: &App, level: Level) -> Result<BTreeMap<Text, Declaration>, String> {
    if level < Level(2) {
        require_closed(app.index_phases.values().copied())?;
    }
    let mut families = hence_jobs::imports::families_of(app);
    for (name, index) in &app.manifest.indexes {
        if require_closed(app.index_phases.get(name).copied()).is_err() {
            families.remove(&index.family);
        }
    }
    Ok(families)
}

fn require_closed(phases: impl IntoIterator<Item = Phase>) -> Result<(), String> {
    let are_closed = phases.into_iter().all(|phase| matches!(phase, Phase::Closed(_)));
    if are_closed { Ok(()) } else { Err(OVERTAKEN.into()) }
}

#[cfg(test)]
mod tests {
    use hence_wire::index::Index;
    use hence_wire::map::{CodeId, Deploy, Scale};

    use super::*;

    #[test]
    fn a_build_that_overtakes_a_closing_keeps_other_code_and_imports_out() {
        let index = Index { family: "posts".into(), definition: 1, reach: Default::default() };
        let families = [("posts".into(), Declaration::of(hence_lattice::Kind::Register))].into();
        let manifest =
            Manifest { families, indexes: [("byTag".into(), index.clone())].into(), ..Manifest::default() };
        let (name, mut map) = (Text::from("app"), Map::new([0; 32], Default::default()));
        let deploy = Deploy { code: CodeId(1), code_bytes: 0, manifest: manifest.clone() };
        map.apps.insert(name.clone(), App::new(deploy, Scale { min: 0, max: 1, idle: Default::default() }));
        let mut step = |from, to| {
            let is_taken =
                apply(&name, &[Change { name: "byTag".into(), index: index.clone(), from, to }], &mut map)
                    .is_ok();
            let app = &map.apps[&name];
            assert!(switch(&mut app.clone(), &manifest).is_ok());
            let may_import = families_for_import(app, Level(2)).unwrap().contains_key("posts");
            assert_eq!(families_for_import(app, Level(1)).is_ok(), may_import);
            [is_taken, switch(&mut app.clone(), &Manifest::default()).is_ok(), may_import]
        };
        assert_eq!(step(None, Phase::Closing(1)), [true, false, false]);
        assert_eq!(step(Some(Phase::Closing(1)), Phase::Open(2)), [true, false, false]);
        assert_eq!(step(Some(Phase::Closing(1)), Phase::Closed(1)), [false; 3]);
        assert_eq!(step(Some(Phase::Open(2)), Phase::Closing(3)), [true, false, false]);
        assert_eq!(step(Some(Phase::Closing(3)), Phase::Closed(3)), [true; 3]);
    }
}
