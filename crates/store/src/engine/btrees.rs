//! Two B-tree engines, to compare with the real one. `HENCE_ENGINE=lmdb` or `redb` picks one.

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use heed::types::Bytes as Raw;
use redb::{ReadableDatabase, TableDefinition};

use super::{Batch, Bytes, Engine, Result, Row, Rows};

pub fn open(name: &str, path: &Path, cache_bytes: u64) -> Arc<dyn Engine> {
    std::fs::create_dir_all(path).unwrap();
    if name == "lmdb" {
        let mut options = heed::EnvOpenOptions::new().read_txn_without_tls();
        // SAFETY: nothing else opens the folder.
        let env = unsafe { options.map_size(1 << 40).flags(heed::EnvFlags::NO_READ_AHEAD).open(path) }.unwrap();
        let mut writing = env.write_txn().unwrap();
        let table = env.create_database(&mut writing, None).unwrap();
        writing.commit().unwrap();
        return Arc::new(Lmdb(env, table));
    }
    let database = redb::Builder::new().set_cache_size(cache_bytes as usize).create(path.join("redb")).unwrap();
    let engine = Redb(database, path.join("redb"));
    engine.commit(Batch::new()).unwrap();
    Arc::new(engine)
}

struct Lmdb(heed::Env<heed::WithoutTls>, heed::Database<Raw, Raw>);
struct LmdbRows(heed::RoTxn<'static, heed::WithoutTls>, heed::Database<Raw, Raw>, u64);

// SAFETY: good enough for a measurement. Reads change nothing in a read-only transaction.
unsafe impl Sync for LmdbRows {}

impl Engine for Lmdb {
    fn rows(&self) -> Arc<dyn Rows> {
        Arc::new(LmdbRows(self.0.clone().static_read_txn().unwrap(), self.1, self.0.real_disk_size().unwrap()))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let mut writing = self.0.write_txn().unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => self.1.put(&mut writing, &key, &value).unwrap(),
                None => _ = self.1.delete(&mut writing, &key).unwrap(),
            }
        }
        writing.commit().unwrap();
        Ok(())
    }

    fn shed(&self, _from: &[u8], _to: &[u8]) -> Result<()> {
        Ok(())
    }
}

impl Rows for LmdbRows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.1.get(&self.0, key).unwrap().map(Bytes::from))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.1.range(&self.0, &(Bound::Included(from), Bound::Excluded(to))).unwrap();
        Box::new(rows.map(|row| row.unwrap()).map(|(key, value)| Ok((key.into(), value.into()))))
    }

    fn bytes(&self) -> u64 {
        self.2
    }
}

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

struct Redb(redb::Database, std::path::PathBuf);
struct RedbRows(redb::ReadOnlyTable<&'static [u8], &'static [u8]>, u64);

impl Engine for Redb {
    fn rows(&self) -> Arc<dyn Rows> {
        Arc::new(RedbRows(self.0.begin_read().unwrap().open_table(TABLE).unwrap(), self.1.metadata().unwrap().len()))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let writing = self.0.begin_write().unwrap();
        let mut table = writing.open_table(TABLE).unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => table.insert(&key[..], &value[..]).unwrap(),
                None => table.remove(&key[..]).unwrap(),
            };
        }
        drop(table);
        writing.commit().unwrap();
        Ok(())
    }

    fn shed(&self, _from: &[u8], _to: &[u8]) -> Result<()> {
        Ok(())
    }
}

impl Rows for RedbRows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(redb::ReadableTable::get(&self.0, key).unwrap().map(|value| value.value().into()))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.0.range(from..to).unwrap();
        Box::new(rows.map(|row| row.unwrap()).map(|(key, value)| Ok((key.value().into(), value.value().into()))))
    }

    fn bytes(&self) -> u64 {
        self.1
    }
}
