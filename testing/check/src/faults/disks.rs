//! What can happen to a node's folder while the node is not looking.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::Result;
use fastrand::Rng;

use super::process::output_of;

const BALLAST: &str = "ballast";
const SECTOR: u64 = 4096;

pub fn wipe(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(fs::create_dir_all(folder)?)
}

/// Keeps a copy for [`restore`].
pub fn back_up(folder: &Path) -> Result<()> {
    output_of(Command::new("cp").args(["-a", "--sparse=always"]).arg(folder).arg(backup_of(folder))).map(drop)
}

pub fn restore(folder: &Path) -> Result<()> {
    fs::remove_dir_all(folder)?;
    Ok(fs::rename(backup_of(folder), folder)?)
}

/// Keeps a copy for [`return_to_image`], in place of any earlier one.
pub fn make_image(folder: &Path) -> Result<()> {
    wipe(&image_of(folder))?;
    mirror(folder, &image_of(folder))
}

/// Unlike [`restore`] it keeps the folder's inode, as a disk's image does, so nothing shows that the files are old.
pub fn return_to_image(folder: &Path) -> Result<()> {
    output_of(Command::new("find").arg(folder).args(["-mindepth", "1", "-delete"]))?;
    mirror(&image_of(folder), folder)
}

fn image_of(folder: &Path) -> PathBuf {
    folder.with_extension("image")
}

/// Mounts a file system in memory over the folder, with the same contents and little room for more.
/// The real disk keeps its files, for [`move_back`].
pub fn move_to_small_disk(folder: &Path) -> Result<()> {
    let script = r#"mv "$0" "$1"; mkdir "$0"
                    mount -t tmpfs -o "size=$(($(du -sm "$1" | cut -f1) + 200))m" none "$0"
                    cp -a --sparse=always "$1/." "$0""#;
    output_of(Command::new("sh").args(["-ec", script]).arg(folder).arg(backup_of(folder))).map(drop)
}

/// Uses up the room on a disk from [`move_to_small_disk`].
pub fn fill(folder: &Path) {
    // This ends with the error that it is meant to cause.
    let _ = File::create(folder.join(BALLAST)).map(|mut file| io::copy(&mut io::repeat(1), &mut file));
}

/// Undoes [`fill`].
pub fn make_room(folder: &Path) -> Result<()> {
    Ok(fs::remove_file(folder.join(BALLAST))?)
}

/// Undoes [`move_to_small_disk`]. Only what the node has changed is written: it syncs all its files when it
/// starts, and would otherwise be timed as it waits for a whole copy that is none of its doing.
pub fn move_back(folder: &Path) -> Result<()> {
    mirror(folder, &backup_of(folder))?;
    // A command that another thread is starting has a copy of this one's open folders, until it has begun.
    output_of(Command::new("umount").arg("--lazy").arg(folder))?;
    restore(folder)
}

/// Brings an earlier copy of a folder up to date. A file with the same length and time of writing is left alone.
fn mirror(folder: &Path, copy: &Path) -> Result<()> {
    for entry in fs::read_dir(copy)? {
        let entry = entry?;
        let (path, old) = (folder.join(entry.file_name()), entry.metadata()?);
        match fs::symlink_metadata(&path) {
            Ok(new) if new.is_dir() && old.is_dir() => mirror(&path, &entry.path())?,
            Ok(new) if new.is_file() && (new.len(), new.modified()?) == (old.len(), old.modified()?) => {}
            _ if old.is_dir() => fs::remove_dir_all(entry.path())?,
            _ => fs::remove_file(entry.path())?,
        }
    }
    let mut missing = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    missing.retain(|entry| !copy.join(entry.file_name()).exists());
    if !missing.is_empty() {
        let paths = missing.iter().map(fs::DirEntry::path);
        output_of(Command::new("cp").args(["-a", "--sparse=always"]).args(paths).arg(copy))?;
    }
    Ok(())
}

/// Does the same to several folders side by side, so that their nodes are not down for longer than they need be.
pub fn at_once(folders: &[PathBuf], change: fn(&Path) -> Result<()>) -> Result<()> {
    thread::scope(|scope| {
        let changes = Vec::from_iter(folders.iter().map(|folder| scope.spawn(move || change(folder))));
        changes.into_iter().try_for_each(|change| change.join().expect("it does not panic"))
    })
}

/// Flips a bit in about a third of the files.
pub fn corrupt(folder: &Path, rng: &mut Rng) -> Result<()> {
    damage(folder, rng, |file, offset, byte| file.write_all_at(&[byte ^ 0x10], offset))
}

/// Flips one bit of all that the folder holds, and says where.
pub fn flip_one_bit(folder: &Path, rng: &mut Rng) -> Result<String> {
    damage_once(folder, rng, |file, offset, rng| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ (1 << rng.u8(..8))], offset).and(Ok(offset))
    })
}

/// Flips a bit of this text in each of the folder's files that has it, and counts those.
pub fn spoil(folder: &Path, text: &str) -> Result<usize> {
    let mut spoiled = 0;
    for path in output_of(Command::new("find").arg(folder).args(["-type", "f"]))?.lines() {
        let bytes = fs::read(path)?;
        if let Some(at) = bytes.windows(text.len()).position(|window| window == text.as_bytes()) {
            File::options().write(true).open(path)?.write_all_at(&[bytes[at] ^ 1], at as u64)?;
            spoiled += 1;
        }
    }
    Ok(spoiled)
}

/// Zeroes the first or the last sector of a file, where it is likely to describe itself, and says where.
pub fn zero_one_sector(folder: &Path, rng: &mut Rng) -> Result<String> {
    damage_once(folder, rng, |file, _, rng| {
        let length = file.metadata()?.len();
        let start = if rng.u8(..4) == 0 { 0 } else { (length - 1) / SECTOR * SECTOR };
        file.write_all_at(&vec![0; SECTOR.min(length - start) as usize], start).and(Ok(start))
    })
}

/// Picks one byte of all that the folder holds for `at`, which returns where it did its harm. Reserved space is left out.
fn damage_once(
    folder: &Path,
    rng: &mut Rng,
    at: fn(&File, u64, &mut Rng) -> io::Result<u64>,
) -> Result<String> {
    let listing = output_of(Command::new("find").arg(folder).args(["-type", "f", "!", "-name", BALLAST]))?;
    let files: Vec<_> =
        listing.lines().map(|path| Ok((path, fs::metadata(path)?.len()))).collect::<Result<_>>()?;
    let mut offset = rng.u64(..files.iter().map(|(_, length)| length).sum::<u64>().max(1));
    for (path, length) in files {
        if offset < length {
            let offset = at(&File::options().read(true).write(true).open(path)?, offset, rng)?;
            return Ok(format!("{}@{offset}", Path::new(path).strip_prefix(folder)?.display()));
        }
        offset -= length;
    }
    anyhow::bail!("{folder:?} holds nothing to damage")
}

/// Cuts about a third of the files short.
pub fn tear(folder: &Path, rng: &mut Rng) -> Result<()> {
    damage(folder, rng, |file, offset, _| file.set_len(offset))
}

fn damage(folder: &Path, rng: &mut Rng, at: fn(&File, u64, u8) -> io::Result<()>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            damage(&path, rng, at)?;
        } else if path.is_file() && rng.u8(..3) == 0 {
            // Logs are often allocated ahead, and harm to their empty ends would prove nothing.
            let bytes = fs::read(&path)?;
            if let Some(last_used) = bytes.iter().rposition(|&byte| byte != 0) {
                let offset = rng.usize(..=last_used);
                at(&File::options().write(true).open(&path)?, offset as u64, bytes[offset])?;
            }
        }
    }
    Ok(())
}

fn backup_of(folder: &Path) -> PathBuf {
    folder.with_extension("old")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_mirror_has_every_change_and_rewrites_nothing_else() {
        let root = tempfile::tempdir().unwrap();
        let run = |script| output_of(Command::new("sh").args(["-ec", script]).current_dir(&root)).unwrap();
        run("mkdir -p node/ledger node/gone; cd node; echo a > gone/file; cd ledger
             for file in same overwritten longer removed renamed; do echo a > $file; done
             touch -d '1 minute ago' *; cd ../..; cp -a node copy; ln copy/ledger/same kept");
        run("cd node; rm -r gone; mkdir new; echo a > new/file; cd ledger
             echo b > overwritten; echo b >> longer; rm removed; mv renamed other");
        mirror(&root.path().join("node"), &root.path().join("copy")).unwrap();
        run("diff -r node copy");
        assert_eq!(fs::metadata(root.path().join("kept")).unwrap().nlink(), 2);
    }
}
