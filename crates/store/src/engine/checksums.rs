//! A pass over the real engine's tables, comparing each file with the checksum of all its bytes.
//!
//! Reading the rows instead would decode every one, skip filters and indexes, and take from the
//! caches whatever they hold.

use lsm_tree::{AbstractTree, AnyTree, Table, TableId};
use medium::{PIECE_BYTES, Reader};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Fault, Pass, Result};

const STEP_BYTES: usize = 1 << 20;

pub struct Checksums {
    tree: AnyTree,
    /// Those that were there at the first step. Only the one being read is held, or a pass of hours
    /// would keep on the disk all that compaction replaced meanwhile.
    left: Option<Vec<TableId>>,
    reading: Option<(Table, Reader, Xxh3Default)>,
}

impl Checksums {
    pub fn new(tree: AnyTree) -> Checksums {
        Checksums { tree, left: None, reading: None }
    }

    fn next_table(&mut self) -> Option<Table> {
        let version = self.tree.current_version();
        let left = self.left.get_or_insert_with(|| version.iter_tables().map(Table::id).collect());
        std::iter::from_fn(|| left.pop())
            .find_map(|id| version.iter_tables().find(|it| it.id() == id).cloned())
    }
}

impl Pass for Checksums {
    fn step(&mut self) -> Result<bool> {
        for _ in 0..STEP_BYTES / PIECE_BYTES {
            let Some((table, reader, hasher)) = &mut self.reading else {
                let Some(table) = self.next_table() else { return Ok(false) };
                self.reading = Some((table.clone(), Reader::open(&table.path)?, Xxh3Default::new()));
                continue;
            };
            match reader.next_piece()? {
                Some(piece) => hasher.update(piece),
                None if hasher.digest128() == table.checksum().into_u128() => self.reading = None,
                None => return Err(Fault::Damaged(format!("{} fails its checksum", table.path.display()))),
            }
        }
        Ok(true)
    }
}
