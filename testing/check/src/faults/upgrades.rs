//! A rolling upgrade by the guide's steps: forward, back and forward again, and then finalised.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::Value;

use super::Nemesis;
use super::catalogue::{Kind, fault};
use super::cluster::{Release, Role, ZONES};

const FORWARD: &Kind = &fault("upgrade a zone", |nemesis| move_a_zone(nemesis, Release::Next));
const BACK: &Kind = &fault("roll a zone back", |nemesis| move_a_zone(nemesis, Release::First));
const FINALISE: &Kind = &fault("finalise, as a controller is killed", finalise);
const RETURN: &Kind = &fault("start the old release too late", start_too_late);
const STOPS_WITHIN: Duration = Duration::from_secs(40);

/// Spreads the faults over the steps of an upgrade, so that most of them meet a cluster of both releases.
pub fn around(faults: Vec<&'static Kind>) -> Vec<&'static Kind> {
    let mut steps = [FORWARD, BACK, FORWARD].map(|step| [step; ZONES.len()]).concat();
    steps.extend([FINALISE, RETURN]);
    let after =
        |step: usize| &faults[faults.len() * step / steps.len()..faults.len() * (step + 1) / steps.len()];
    steps.iter().enumerate().flat_map(|(place, &step)| [&[step], after(place)].concat()).collect()
}

/// Restarts a zone that is on the other release. One of its nodes is killed again as it starts.
fn move_a_zone(nemesis: &mut Nemesis, release: Release) -> Result<()> {
    let zones = Vec::from_iter((0..ZONES.len()).filter(|&zone| nemesis.cluster.releases[zone] != release));
    let zone = zones[nemesis.rng.usize(..zones.len())];
    let nodes = nemesis.all(|node| node.zone() == zone);
    let gateways = nemesis.all(|node| node.zone() == zone && node.role == Role::Gateway);
    nemesis.cluster.releases[zone] = release;
    nemesis.cluster.commands_release = release;
    for place in nemesis.all(|node| node.zone() == zone && node.role == Role::Storage) {
        let folder = nemesis.cluster.nodes[place].folder.to_string_lossy();
        nemesis.cluster.hence(&["upgrade", "--data", &folder, "--check"])?;
    }
    gateways.iter().for_each(|&place| nemesis.cluster.nodes[place].may_stop = true);
    nemesis.signal(&gateways, Signal::TERM);
    await_exit(nemesis, &gateways)?;
    nemesis.kill(&nodes);
    nemesis.cluster.start_the_dead()?;
    nemesis.pause(0.0..0.3);
    let unlucky = nodes[nemesis.rng.usize(..nodes.len())];
    nemesis.kill(&[unlucky]);
    nemesis.cluster.start_the_dead()?;
    nemesis.cluster.hence(&["upgrade", "wait", "--timeout-s=30", "--settle-s=0"])?;
    nemesis.cluster.await_etcd()?;
    if nemesis.cluster.releases.contains(&Release::First) {
        ensure!(!try_finalising(nemesis), "the upgrade was finalised while a zone ran the old release");
    }
    Ok(())
}

fn try_finalising(nemesis: &mut Nemesis) -> bool {
    let usual = std::mem::replace(&mut nemesis.cluster.commands_release, Release::Next);
    let outcome = nemesis.cluster.hence(&["upgrade", "finalise"]);
    nemesis.cluster.commands_release = usual;
    outcome.is_ok()
}

fn level(nemesis: &Nemesis) -> Result<Option<u64>> {
    Ok(serde_json::from_str::<Value>(&nemesis.cluster.hence(&["status", "--json"])?)?["level"].as_u64())
}

/// The first try may fail, or not know how it has ended. The second must succeed.
fn finalise(nemesis: &mut Nemesis) -> Result<()> {
    let before = level(nemesis)?;
    let mut first = nemesis.cluster.command(&["upgrade", "finalise"]);
    let mut first = first.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    nemesis.pause(0.0..0.2);
    let victim = nemesis.any(1, Role::Controller);
    nemesis.kill(&victim);
    first.wait()?;
    nemesis.cluster.start_the_dead()?;
    nemesis.cluster.hence(&["upgrade", "wait", "--timeout-s=30", "--settle-s=0"])?;
    nemesis.cluster.hence(&["upgrade", "finalise"])?;
    let after = level(nemesis)?;
    ensure!(before.is_some() && after > before, "the level went from {before:?} to {after:?}");
    Ok(())
}

/// A storage node and a controller on the old release must stop, say why, and leave their folders fit for the new.
fn start_too_late(nemesis: &mut Nemesis) -> Result<()> {
    let nodes = [Role::Storage, Role::Controller].map(|role| nemesis.any(1, role)).concat();
    nemesis.kill(&nodes);
    nemesis.cluster.releases.fill(Release::First);
    let started = nemesis.cluster.start_the_dead();
    nemesis.cluster.releases.fill(Release::Next);
    nodes.iter().for_each(|&place| nemesis.cluster.nodes[place].may_stop = true);
    started.and_then(|()| await_exit(nemesis, &nodes))?;
    nodes.iter().try_for_each(|&place| nemesis.cluster.nodes[place].require_last_words("finalised"))
}

fn await_exit(nemesis: &mut Nemesis, nodes: &[usize]) -> Result<()> {
    let began = Instant::now();
    for &place in nodes {
        let node = &mut nemesis.cluster.nodes[place];
        while node.is_running() {
            ensure!(began.elapsed() < STOPS_WITHIN, "{} has not stopped", node.name);
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    Ok(())
}
