//! Imports of the [catalog](crate::catalog) under load, alone and with a fault in the middle.

use std::fs::File;
use std::io::Write;
use std::process::Command;
use std::thread;

use anyhow::{Result, ensure};

use super::cluster::{APP, MACHINES, Role::*};
use super::harms::{back_up_these, cut_off};
use super::machines::lose_power_after;
use super::{Nemesis, disks, output_of};
use crate::catalog::{self, Import, Outcome};
use crate::history::{Event, Recording};
use crate::record::Phase;

/// What a command says if it finds no cluster to begin with.
const NO_CLUSTER: [&str; 2] = ["no controller answers", "neither a controller nor etcd answers"];

pub fn import(nemesis: &mut Nemesis) -> Result<()> {
    import_during(nemesis, |_| Ok(()))
}

/// Several times, as the command takes about two seconds and has many steps that a fault might meet.
pub fn import_thrice(nemesis: &mut Nemesis, fault: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    (0..3).try_for_each(|_| {
        nemesis.pause(0.5..1.0);
        import_during(nemesis, fault)
    })
}

/// The fault begins at a random moment of the command, which must ride it out.
pub fn import_during(nemesis: &mut Nemesis, fault: fn(&mut Nemesis) -> Result<()>) -> Result<()> {
    let (generation, input) = prepare(nemesis)?;
    let name = format!("generation-{generation}");
    let (command, recording) =
        (nemesis.cluster.command(&["import", APP, &input, "--name", &name]), nemesis.recording);
    thread::scope(|scope| {
        let running = scope.spawn(move || run(command, generation, recording));
        nemesis.pause(0.0..2.0);
        let inflicted = fault(nemesis).and(nemesis.heal());
        match running.join().expect("running a command does not panic") {
            // It never began. The judge has its record, and excuses that only if the cluster was down.
            Err(error) if NO_CLUSTER.iter().any(|words| error.to_string().contains(words)) => inflicted,
            imported => imported.and(inflicted),
        }
    })
}

/// The gateway serves from its cache until its lease ends, and the command must outwait that.
pub fn import_behind_gateway(nemesis: &mut Nemesis) -> Result<()> {
    import_thrice(nemesis, |nemesis| {
        nemesis.clients.set_phase(Phase::Watching);
        cut_off(nemesis, Gateway, 100, 100)
    })
}

/// Nothing of it may ever show, and the next import must not be held up.
pub fn abort_import(nemesis: &mut Nemesis) -> Result<()> {
    let (generation, input) = prepare(nemesis)?;
    writeln!(File::options().append(true).open(&input)?, "a bad line")?;
    let began = nemesis.recording.now();
    let result = nemesis.cluster.hence(&["import", APP, &input]);
    nemesis.pause(0.5..1.0);
    // This fails if the command had stopped before it sent anything.
    let _ = nemesis.cluster.hence(&["import", APP, "--abort"]);
    let (ended, outcome) = (nemesis.recording.now(), Outcome::Aborted);
    nemesis.recording.add(&Event::Import(Import { generation, began, ended, outcome }));
    ensure!(result.is_err(), "an import with a bad line succeeded");
    import(nemesis)
}

/// Every write of the import that no sync has covered is undone, just after the command has said that it is done.
pub fn lose_power_after_import(nemesis: &mut Nemesis) -> Result<()> {
    lose_power_after(nemesis, &Vec::from_iter(0..MACHINES), import_without_healing)
}

pub fn import_without_healing(nemesis: &mut Nemesis) -> Result<()> {
    let (generation, input) = prepare(nemesis)?;
    run(nemesis.cluster.command(&["import", APP, &input]), generation, nemesis.recording)
}

/// Two stores come back as they were before an import, which is in no ledger for them to replay.
pub fn restore_disks_from_before_import(nemesis: &mut Nemesis) -> Result<()> {
    let victims = nemesis.any(2, Storage);
    back_up_these(nemesis, &victims)?;
    import(nemesis)?;
    nemesis.kill(&victims);
    victims.iter().try_for_each(|&victim| disks::restore(&nemesis.cluster.nodes[victim].folder))
}

/// Runs a command that imports this generation, and records what it said.
pub fn run(mut command: Command, generation: i64, recording: &Recording) -> Result<()> {
    let began = recording.now();
    let result = output_of(&mut command);
    let outcome = if result.is_ok() { Outcome::Done } else { Outcome::Unknown };
    recording.add(&Event::Import(Import { generation, began, ended: recording.now(), outcome }));
    result.map(drop)
}

/// Writes the next generation's input, and returns its number and the file's path.
fn prepare(nemesis: &mut Nemesis) -> Result<(i64, String)> {
    nemesis.generation += 1;
    let path = nemesis.cluster.folder.join("catalog.jsonl");
    catalog::write_input(&path, nemesis.clients.name(), nemesis.generation)?;
    Ok((nemesis.generation, path.to_string_lossy().into_owned()))
}
