use causal::Time;
use serde::{Deserialize, Serialize};

use super::{FORMAT, malformed};
use crate::engine::{Bytes, Fault, Result, Rows};
use crate::spans::Spans;

/// Sorts before every key's rows.
const KEY: [u8; 1] = [0];

/// What the rows are. It is a row itself, so it changes in the same batch as they do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: u64,
    /// An older map might not list ranges that the store has taken since.
    pub map_version: u64,
    /// The rows in `whole` are the fold of every record up to `base`. Other rows mean nothing.
    pub base: Time,
    pub whole: Spans,
}

impl Manifest {
    pub fn load(rows: &dyn Rows) -> Result<Option<Manifest>> {
        match rows.get(&KEY)?.as_deref() {
            None => Ok(None),
            Some([FORMAT, body @ ..]) => postcard::from_bytes(body).map(Some).map_err(|_| malformed()),
            Some(_) => Err(Fault::Failed("another version of hence wrote it: run that one".into())),
        }
    }

    pub fn row(&self) -> (Bytes, Option<Bytes>) {
        let body = postcard::to_extend(self, vec![FORMAT]).expect("a manifest serializes");
        (KEY.into(), Some(body.into()))
    }
}
