//! The files that had ids which an operator has deleted as lost. They may yet be readable, so they are kept for a while.
//! They also have other ids, whose data must go once it is deleted, so they are not kept for good.
//!
//! ```text
//! rows-1/             in use
//! kept/TIME/rows-1/   hard links to its files
//! ```

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::Result;

const KEPT: &str = "kept";

/// Keeps under this number those of the files `names` in `rows` that exist, and the folders that were `set_aside`.
pub fn keep(rows: &Path, names: &[String], set_aside: &[PathBuf], number: u64) -> Result<()> {
    let kept = rows.with_file_name(KEPT).join(number.to_string());
    let links = within(&kept, rows);
    fs::create_dir_all(&links)?;
    let linked = names.iter().map(|name| fs::hard_link(rows.join(name), links.join(name)));
    for outcome in linked.chain(set_aside.iter().map(|folder| fs::rename(folder, within(&kept, folder)))) {
        match outcome {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
            outcome => outcome?,
        }
    }
    links.ancestors().take(4).try_for_each(|folder| File::open(folder)?.sync_all())?;
    tracing::warn!(folder = ?kept, "the files that had rows of the deleted ids are kept for --purge-after-s: copy any that you need");
    Ok(())
}

/// Removes what is kept under any number below this.
pub fn remove_before(rows: &Path, number: u64) {
    for entry in fs::read_dir(rows.with_file_name(KEPT)).into_iter().flatten().map_while(Result::ok) {
        if entry.file_name().to_string_lossy().parse().is_ok_and(|kept: u64| kept < number)
            && let Err(error) = fs::remove_dir_all(entry.path())
        {
            tracing::warn!(%error, folder = ?entry.path(), "kept files with deleted data cannot be removed");
        }
    }
}

fn within(kept: &Path, rows: &Path) -> PathBuf {
    kept.join(rows.file_name().expect("it is named by its number"))
}
