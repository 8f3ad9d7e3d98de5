//! More is destroyed than Hence promises to survive, and the operator gives it up. Nothing else may go with it.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::json;

use super::cluster::{APP, Role::*};
use super::{Nemesis, disks};
use crate::history::Event;
use crate::record::NEIGHBOUR;

/// A large value, which is in no ledger, rots on every replica. Its id is written to in another family, both before
/// and after it is deleted.
pub fn lose_id(nemesis: &mut Nemesis) -> Result<()> {
    let (id, mark, filler) = (nemesis.new_id(), nemesis.new_id(), "x".repeat(50_000));
    let line = json!({"family": "ballast", "id": id, "value": format!("{filler}{mark}{filler}")});
    let input = nemesis.cluster.folder.join("doomed.jsonl");
    std::fs::write(&input, line.to_string())?;
    nemesis.cluster.hence(&["import", APP, &input.to_string_lossy()])?;

    let mut spoiled = 0;
    for store in nemesis.all(|node| node.role == Storage) {
        nemesis.signal(&[store], Signal::STOP);
        nemesis.pause(0.02..0.05);
        spoiled += disks::spoil(&nemesis.cluster.nodes[store].folder.join("store"), &mark)?;
        nemesis.signal(&[store], Signal::CONT);
    }
    ensure!(spoiled >= 3, "an imported value was in {spoiled} files");
    nemesis.cluster.insist(|cluster| {
        // This makes every store read its rows.
        let is_whole = cluster.hence(&["verify"]).is_ok();
        ensure!(!is_whole && cluster.hence(&["storage", "lost", &id])?.contains(&id), "no loss was noticed");
        Ok(())
    })?;
    nemesis.call("punch", json!({"ticket": id}))?;
    nemesis.hold();
    nemesis.cluster.insist(|_| delete_lost(nemesis))?;
    nemesis.call("punch", json!({"ticket": id}))?;
    nemesis.require_answer("weighBallast", json!([id]), json!([0]))?;
    nemesis.require_answer("punches", json!([id]), json!([1]))
}

/// Runs `hence storage lost | hence storage delete --spans -`.
pub fn delete_lost(Nemesis { cluster, recording, clients, .. }: &Nemesis) -> Result<()> {
    let spans = cluster.hence(&["storage", "lost"])?;
    if spans.trim().is_empty() {
        return Ok(());
    }
    let began = recording.now();
    let (listing, were_owed) = (clients.listing(), clients.listing().is_owed());
    listing.owe();
    let words = ["storage", "delete", "--with-later-writes", "--spans"].into_iter().chain(spans.lines());
    let outcome = cluster.hence(&Vec::from_iter(words));
    recording.add(&Event::Deletion(began..recording.now()));
    let is_refused = outcome.as_ref().is_err_and(|it| format!("{it:#}").contains("nothing was deleted"));
    if is_refused && !were_owed && listing.is_owed() {
        listing.settle();
    }
    outcome.map(drop)
}

/// Gives the stream its receiver's ids if a deletion has stopped it, as `docs/guide/changes.md` says.
pub fn list_ids(Nemesis { cluster, clients, .. }: &Nemesis) -> Result<()> {
    let listing = clients.listing();
    if !listing.is_owed() {
        return Ok(());
    }
    let read = json!({"name": "rows", "shard": 0, "after": null, "limit": 1}).to_string();
    let outcome = cluster.insist(|cluster| match cluster.hence(&["call", NEIGHBOUR, "$index/read", &read]) {
        Err(error) if format!("{error:#}").contains("--ids FILE") => {
            let (file, ids) = (cluster.folder.join("ids"), listing.ids(clients.name()));
            std::fs::write(&file, String::from_iter(ids.iter().map(|id| format!("{}\n", json!(id)))))?;
            cluster.hence(&["changes", NEIGHBOUR, "rows", "--ids", &file.to_string_lossy()])
        }
        outcome => outcome,
    });
    listing.settle();
    outcome.map(drop)
}
