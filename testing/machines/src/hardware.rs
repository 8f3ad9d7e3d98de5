//! A wall clock that jumps, a thread that stalls, and a disk that is slow, hangs, fails or loses power.
//!
//! `hardware.c` is preloaded into each node, and stands between it and the C library. To lose power is to
//! undo the writes that no sync has covered. Making, renaming and removing files is never undone, so this
//! is kinder than a real disk, and never harsher.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;

use super::process::output_of;

const LIBRARY: &str = "hardware.so";

/// What is wrong with a node's hardware.
#[derive(Clone, Copy)]
pub struct Condition {
    pub clock_ahead_s: i64,
    pub sync_us: i64,
    pub write_us_per_kib: i64,
    /// No sync returns.
    pub hangs: bool,
    /// Every sync returns this error, unless it is 0.
    pub sync_error: i32,
    /// Writes from now on can be undone by [`Hardware::lose_unsynced_writes`].
    pub lists_writes: bool,
    /// This share of a store's reads fail with an I/O error.
    pub failing_reads_percent: i64,
    /// Those are the ledger's reads instead.
    pub fails_ledger: bool,
    /// The threads of the relay and the store get no core, while the ledger's runs on.
    pub stalls_followers: bool,
    /// The sender threads of the relay, the store and the cache server get no core.
    pub stalls_senders: bool,
    /// The gateway's thread gets no core, if it has one to itself.
    pub stalls_gateway: bool,
    /// The clock that counts from the boot is ahead by this much, as after a sleep. It must never be lowered.
    pub slept_s: i64,
    /// Whether the kernel says that NTP has synchronised the wall clock.
    pub is_synchronised: bool,
}

impl Condition {
    pub const SOUND: Condition = Condition {
        clock_ahead_s: 0,
        sync_us: 0,
        write_us_per_kib: 0,
        hangs: false,
        sync_error: 0,
        lists_writes: false,
        failing_reads_percent: 0,
        fails_ledger: false,
        stalls_followers: false,
        stalls_senders: false,
        stalls_gateway: false,
        slept_s: 0,
        is_synchronised: true,
    };
}

pub struct Hardware {
    library: PathBuf,
    controls: PathBuf,
    unsynced: PathBuf,
}

/// What it takes to undo one write.
struct Undo<'a> {
    /// In the list.
    place: u64,
    inode: u64,
    offset: u64,
    old_size: u64,
    replaced: &'a [u8],
}

pub fn compile(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    fs::write(folder.join("hardware.c"), include_str!("hardware.c"))?;
    let arguments = ["-O2", "-shared", "-fPIC", "-o", LIBRARY, "hardware.c", "-ldl"];
    output_of(Command::new("cc").args(arguments).current_dir(folder))
        .map(drop)
        .context("compiling hardware.c")
}

impl Hardware {
    /// `folder` is the one that [`compile`] was given.
    pub fn new(folder: &Path, node: &str) -> Result<Hardware> {
        let [controls, unsynced] = ["controls", "unsynced"].map(|kind| folder.join(format!("{node}.{kind}")));
        File::create(&controls)?;
        File::create(&unsynced)?;
        let hardware = Hardware { library: folder.join(LIBRARY), controls, unsynced };
        hardware.set(Condition::SOUND)?;
        Ok(hardware)
    }

    pub fn attach(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library);
        command.env("HENCE_CHECK_CONTROLS", &self.controls).env("HENCE_CHECK_UNSYNCED", &self.unsynced);
    }

    pub fn set(&self, condition: Condition) -> Result<()> {
        let words = [
            condition.clock_ahead_s,
            condition.sync_us,
            condition.write_us_per_kib,
            condition.hangs.into(),
            condition.sync_error.into(),
            condition.lists_writes.into(),
            condition.failing_reads_percent,
            condition.fails_ledger.into(),
            condition.stalls_followers.into(),
            condition.stalls_senders.into(),
            condition.stalls_gateway.into(),
            condition.slept_s,
            condition.is_synchronised.into(),
        ];
        // In place, as the node has the file mapped.
        let file = File::options().write(true).open(&self.controls)?;
        Ok(file.write_all_at(words.map(i64::to_ne_bytes).as_flattened(), 0)?)
    }

    /// The node must be dead. `survivors` says how many of so many unsynced writes reached the disk anyway,
    /// the oldest first. Returns how many did not.
    pub fn lose_unsynced_writes(
        &self,
        folder: &Path,
        survivors: impl FnOnce(usize) -> usize,
    ) -> Result<usize> {
        let list = fs::read(&self.unsynced)?;
        File::create(&self.unsynced)?;
        let (mut files, mut lost) = (FxHashMap::default(), unsynced(&list));
        find_files(folder, &mut files)?;
        lost.retain(|undo| files.contains_key(&undo.inode));
        lost.drain(..survivors(lost.len()));
        for undo in lost.iter().rev() {
            let file = File::options().write(true).open(&files[&undo.inode])?;
            file.write_all_at(undo.replaced, undo.offset)?;
            file.set_len(undo.old_size)?;
        }
        Ok(lost.len())
    }
}

fn unsynced(list: &[u8]) -> Vec<Undo<'_>> {
    let (mut writes, mut rest) = (Vec::<Undo>::new(), list);
    while let Some((head, tail)) = rest.split_first_chunk::<40>() {
        let [is_sync, inode, offset, old_size, length] =
            std::array::from_fn(|word| u64::from_ne_bytes(head.as_chunks().0[word]));
        let Some((replaced, tail)) = tail.split_at_checked(length as usize) else { break };
        match is_sync {
            0 => writes.push(Undo {
                place: (list.len() - rest.len()) as u64,
                inode,
                offset,
                old_size,
                replaced,
            }),
            _ => writes.retain(|write| write.inode != inode || write.place >= offset),
        }
        rest = tail;
    }
    writes
}

fn find_files(folder: &Path, by_inode: &mut FxHashMap<u64, PathBuf>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            find_files(&path, by_inode)?;
        } else {
            by_inode.insert(path.metadata()?.ino(), path);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losing_power_undoes_exactly_what_was_not_synced() {
        let folder = tempfile::tempdir().unwrap();
        let (tools, disk) = (folder.path().join("tools"), folder.path().join("disk"));
        compile(&tools).unwrap();
        fs::create_dir(&disk).unwrap();
        let hardware = Hardware::new(&tools, "node").unwrap();
        hardware.set(Condition { lists_writes: true, ..Condition::SOUND }).unwrap();
        let script = r#"const fs = require("fs"), file = fs.openSync("file", "w");
            fs.writeSync(file, "saved"); fs.fdatasyncSync(file);
            fs.writeSync(file, " and appended"); fs.writeSync(file, "over", 0);"#;
        let mut command = Command::new("node");
        hardware.attach(command.args(["-e", script]).current_dir(&disk));
        output_of(&mut command).unwrap();
        assert_eq!(fs::read_to_string(disk.join("file")).unwrap(), "overd and appended");
        assert_eq!(hardware.lose_unsynced_writes(&disk, |_| 0).unwrap(), 2);
        assert_eq!(fs::read_to_string(disk.join("file")).unwrap(), "saved");
    }
}
