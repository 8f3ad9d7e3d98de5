//! An upgrade by the guide's steps, and a second app that is exported and deleted while stores fail.

use std::fs;
use std::process::Stdio;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::Nemesis;
use super::cluster::Role;

const APP: &str = "doomed";
const SOURCE: &str = "import { query, register } from 'hence';
    const rows = register('rows');
    export const get = query((ctx, { id }) => rows.get(ctx, id));";
/// Enough that each store sends several pages.
const ROWS: usize = 30_000;

pub fn upgrade(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = nemesis.all(|node| node.role != Role::Etcd);
    for &node in &nodes {
        let folder = nemesis.cluster.nodes[node].folder.to_string_lossy();
        nemesis.cluster.hence(&["upgrade", "--data", &folder, "--check"])?;
    }
    nemesis.kill(&nodes);
    nemesis.cluster.start_the_dead()?;
    for member in nemesis.all(|node| node.role == Role::Etcd) {
        nemesis.kill(&[member]);
        nemesis.cluster.start_the_dead()?;
        nemesis.cluster.await_etcd()?;
    }
    Ok(())
}

/// The export must have every row once, and the app's successor none.
pub fn export_and_delete(nemesis: &mut Nemesis) -> Result<()> {
    let scratch = tempfile::tempdir_in(&nemesis.cluster.folder)?;
    let [source, lines, out] = [APP, "lines", "out"].map(|it| scratch.path().join(it).display().to_string());
    fs::create_dir(&source)?;
    fs::write(format!("{source}/index.ts"), SOURCE)?;
    let row = |id: usize| json!({"family": "rows", "id": format!("{id:06}"), "value": format!("{id:0600}")});
    fs::write(&lines, String::from_iter((0..ROWS).map(|id| format!("{}\n", row(id)))))?;
    nemesis.cluster.hence(&["deploy", &source])?;
    nemesis.cluster.hence(&["import", APP, &lines])?;

    kill_a_store_during(nemesis, &["export", APP, &out], 0.0..0.4)?;
    let text =
        fs::read_dir(&out)?.map(|file| fs::read_to_string(file?.path())).collect::<Result<String, _>>()?;
    let mut found = text.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    found.retain(|line| line["id"].is_string());
    found.sort_by(|a, b| a["id"].as_str().cmp(&b["id"].as_str()));
    ensure!(found.into_iter().eq((0..ROWS).map(row)), "the export has other rows than the app");

    kill_a_store_during(nemesis, &["delete", APP, "--yes"], 9.5..11.0)?;
    nemesis.cluster.hence(&["deploy", &source])?;
    let value = nemesis.cluster.hence(&["call", APP, "get", r#"{"id":"000000"}"#])?;
    ensure!(value.trim() == "null", "a deleted app's successor has its rows");
    Ok(())
}

/// The command must succeed even so.
fn kill_a_store_during(
    nemesis: &mut Nemesis,
    words: &[&str],
    after_seconds: std::ops::Range<f64>,
) -> Result<()> {
    let command = nemesis.cluster.command(words).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    nemesis.pause(after_seconds);
    let victim = nemesis.any(1, Role::Storage);
    nemesis.kill(&victim);
    let output = command.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`hence {}` failed: {}",
        words[0],
        String::from_utf8_lossy(&output.stderr)
    );
    nemesis.cluster.start_the_dead()
}
