//! What a process shows on each connection to be taken for a member of a cluster, and asks of the other end.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use hence_wire::Address;
use hence_wire::codec::ClusterId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Tls;

/// The id keeps clusters apart on every kind of connection. TLS keeps strangers off those over TCP.
#[derive(Clone)]
pub struct Membership {
    pub cluster: ClusterId,
    pub tls: Option<Tls>,
    /// Shared by all clones.
    pub whereabouts: Arc<Mutex<Whereabouts>>,
}

/// Where the controllers are, for roles that hear none of those they know. Another thread reads that from the registry.
#[derive(Default)]
pub struct Whereabouts {
    /// A role has asked since that thread last looked.
    pub is_wanted: bool,
    /// Of the map that listed them.
    pub version: u64,
    pub controllers: Vec<Address>,
}

impl Membership {
    /// For a cluster on many machines, each of which has a copy of its folder.
    pub fn named(name: &str, tls: Option<Tls>) -> Membership {
        Membership { cluster: ClusterId { name: xxh3_64(name.as_bytes()), founding: None }, ..tls.into() }
    }

    /// For a local cluster. Its folder holds all its data, so a copy of that is another cluster.
    pub fn local(name: &str, folder: &Path, tls: Option<Tls>) -> io::Result<Membership> {
        let name = xxh3_64_with_seed(folder.canonicalize()?.as_os_str().as_bytes(), xxh3_64(name.as_bytes()));
        Ok(Membership { cluster: ClusterId { name, founding: None }, ..tls.into() })
    }
}

/// For tests and benchmarks, whose machines have no cluster's folder. No real cluster takes it.
impl From<Option<Tls>> for Membership {
    fn from(tls: Option<Tls>) -> Membership {
        Membership { cluster: ClusterId::default(), tls, whereabouts: Arc::default() }
    }
}
