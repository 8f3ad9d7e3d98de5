//! At each level that has been recorded, this build sends and stores just what the record says.

use std::path::Path;

use hence_wire::level::Level;
use hence_wire::{Message, shape};

/// What a build writes while its cluster is at `level`. A format that a later level changes must come to depend on that.
fn written_at(level: Level) -> String {
    let messages = level.apply(shape::fingerprint::<Message>);
    let (ledger, store) = (hence_ledger::folder_format(), hence_store::folder_format());
    let (registry, backup) = (hence_registry::document::FORMAT, hence_backup::format::FORMAT);
    format!("messages {messages:016x}, ledger {ledger}, store {store}, {registry}, {backup}")
}

#[test]
fn no_change_breaks_a_recorded_level() {
    for level in [Level::OLDEST, Level::NEWEST] {
        let (file, written) = (format!("crates/wire/levels/{}", level.0), written_at(level));
        let recorded =
            std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&file));
        let advice = if level == Level::NEWEST {
            format!(
                "If that level is unreleased, run\n\n    echo '{written}' > {file}\n\nOtherwise open the next level"
            )
        } else {
            "Its release could not run beside this one, so put the change in the newest level".into()
        };
        // A level that is being worked on need have no record.
        assert!(
            recorded.as_ref().map_or(level == Level::NEWEST, |it| it.trim() == written),
            "{file} has {recorded:?}, but this build writes {written:?}. {advice}: see docs/internals/levels.md"
        );
    }
}
