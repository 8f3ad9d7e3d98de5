//! Keeps a cluster's certificates, keys and secrets out of any git repository that its folder lies in.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub const FILE: &str = ".gitignore";
/// What a crash may leave of a file that was being written.
const DRAFTS: &str = ".tmp??????";

/// Has git ignore these `entries` of a folder, which may be a project's own, with other files and rules.
pub fn add(folder: &Path, entries: &[&str]) -> io::Result<()> {
    let path = folder.join(FILE);
    let rules = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        rules => rules?,
    };
    let rules = String::from_utf8_lossy(&rules);
    // A file that the cluster made ignores itself. A project's own is not ours to hide or close.
    let is_ours = rules.is_empty() || rules.lines().any(|line| line.strip_prefix('/') == Some(FILE));
    let itself = is_ours.then_some(FILE);
    let wanted = entries.iter().copied().chain([DRAFTS]).chain(itself).map(|entry| format!("/{entry}"));
    let lacking = Vec::from_iter(wanted.filter(|rule| rules.lines().all(|line| line != rule)));
    if !lacking.is_empty() {
        let text = format!("\n# A Hence cluster, with its keys and secrets\n{}\n", lacking.join("\n"));
        File::options().append(true).create(true).open(&path)?.write_all(text.as_bytes())?;
    }
    if is_ours { super::close(&path) } else { Ok(()) }
}

/// The same, for a process that must start even on a full disk.
pub fn add_or_warn(folder: &Path, entries: &[&str]) {
    if let Err(error) = add(folder, entries) {
        tracing::warn!("cannot write a {FILE} in {}: {error}", folder.display());
    }
}
