//! The edits that begin and end imports.

use causal::Time;
use wire::import::ImportEdit;
use wire::map::Manifest;
use wire::message::admin::Edit;

use crate::cluster::{Cluster, deploy};

/// Stores tell imports' rows apart by the millisecond of their ids, and a command's edit may come late.
#[test]
fn no_two_imports_have_ids_in_one_millisecond() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    let begin = |id| ImportEdit::Begin { id: Time(id), app: "app".into(), name: "".into(), parts: 1 };
    let mut latest_after = |edit| {
        cluster.edit(0, Edit::Import(edit)).unwrap();
        cluster.registry.map().import.as_ref().unwrap().id
    };
    latest_after(begin(5_100));
    latest_after(ImportEdit::Abort { id: Time(5_100) });
    assert_eq!(latest_after(begin(5_900)), Time(5_100));
    assert_eq!(latest_after(begin(6_000)), Time(6_000));
}
