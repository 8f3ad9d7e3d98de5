//! How any object is stored: a line with the format, the backup's id and a checksum, and then its body.

use hence_causal::Time;
use hence_wire::backup::Link;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Flaw, Result};

pub const FORMAT: &str = "hence-backup-1";
const ANY_FORMAT: &str = "hence-backup-";
/// Objects go in a folder for each hour, so that none grows too long to list.
const FOLDER_MICROS: u64 = 3_600_000_000;

/// Random, and drawn when a backup's folder is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId(pub u64);

/// An object that is ready to be stored.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub link: Link,
    pub bytes: Vec<u8>,
}

/// How the body of an object is written.
pub enum Encoding {
    Json,
    /// Postcard, then LZ4.
    Packed,
}

/// A kind of object.
pub trait Object: Serialize + DeserializeOwned {
    /// The first part of its name.
    const FOLDER: &str;
    const ENCODING: Encoding = Encoding::Json;

    /// Encodes it under a new name, which is made of the cluster's `time` and `random` bits.
    fn seal(&self, backup: BackupId, time: Time, random: u64) -> Sealed {
        self.seal_as(backup, format!("{}-{random:016x}", Self::names_from(time)))
    }

    /// Sorts before the names of this kind that are made from `time` on, and after all earlier ones.
    fn names_from(time: Time) -> String {
        format!("{}/{:07}/{:016}", Self::FOLDER, time.0 / FOLDER_MICROS, time.0)
    }

    /// Encodes it under the given name.
    fn seal_as(&self, backup: BackupId, name: String) -> Sealed {
        let body = match Self::ENCODING {
            Encoding::Json => serde_json::to_vec(self).expect("its keys are text and numbers"),
            Encoding::Packed => {
                lz4_flex::compress_prepend_size(&postcard::to_stdvec(self).expect("its lengths are known"))
            }
        };
        let backup = format!("{:016x}", backup.0);
        let checksum = checksum(&backup, &name, &body);
        let bytes = [format!("{FORMAT} {backup} {checksum}\n").as_bytes(), &body].concat();
        Sealed { link: Link { name, checksum }, bytes }
    }

    /// Checks and decodes what was stored under `name`. It must be of `backup`, if that is known.
    fn unseal(bytes: &[u8], backup: Option<BackupId>, name: &str) -> Result<(Self, Link)> {
        let (body, checksum) = check(bytes, backup, name).map_err(|flaw| flaw.of(name))?;
        let object = match Self::ENCODING {
            Encoding::Json => serde_json::from_slice(body).ok(),
            Encoding::Packed => {
                lz4_flex::decompress_size_prepended(body).ok().and_then(|it| postcard::from_bytes(&it).ok())
            }
        };
        Ok((object.ok_or_else(|| Flaw::UnknownFormat.of(name))?, Link { name: name.into(), checksum }))
    }
}

/// It covers the name, so an object that has been moved is damaged.
fn checksum(backup: &str, name: &str, body: &[u8]) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{FORMAT} {backup} {name}\n").as_bytes()).update(body).finalize().to_string()
}

/// Returns a sound object's body and checksum.
fn check<'a>(bytes: &'a [u8], backup: Option<BackupId>, name: &str) -> Result<(&'a [u8], String), Flaw> {
    let (heading, body) = bytes.splitn(2, |&byte| byte == b'\n').collect_tuple().ok_or(Flaw::Damaged)?;
    let mut words = str::from_utf8(heading).map_err(|_| Flaw::Damaged)?.split(' ');
    match words.next() {
        Some(FORMAT) => {}
        Some(format) if format.starts_with(ANY_FORMAT) => return Err(Flaw::UnknownFormat),
        _ => return Err(Flaw::Damaged),
    }
    let (owner, stated) = words.collect_tuple().ok_or(Flaw::Damaged)?;
    if stated != checksum(owner, name, body) {
        return Err(Flaw::Damaged);
    }
    if backup.is_some_and(|backup| u64::from_str_radix(owner, 16) != Ok(backup.0)) {
        return Err(Flaw::Foreign);
    }
    Ok((body, stated.into()))
}
