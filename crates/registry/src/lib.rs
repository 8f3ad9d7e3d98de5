//! The one place where a cluster agrees: its map, under compare-and-swap, and its apps' code.
//!
//! A [`Backend`] blocks, and suits a command line. A controller must not block, so it talks to a
//! [`Registry`]: [`Threaded`] over a real backend, or a client of [`Memory`] in a simulation.
//! Neither is ever on a request's path.
//!
//! All the code that the map names is stored. Two conditions keep it so, however deploys and deletions
//! race: code is deleted only while the map is at a version that was seen not to name it, and a map
//! that names new code is swapped in only while that code is there. The exception is a registry that has gone back in
//! time: controllers put the map back first, and its code within seconds.
//!
//! A node's own copy of the map and the code is a backend too: see [`open_copy`].

#[doc(hidden)]
pub mod document;
mod etcd;
mod file;
mod memory;
mod threaded;

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use hence_wire::Moment;
use hence_wire::ballot::Rank;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::Bundle;

pub use etcd::members::{Member, Members};
pub use etcd::{EtcdConfig, Tls, wal};
pub use memory::Memory;
pub use threaded::Threaded;

#[derive(Clone, Debug)]
pub enum Location {
    /// A folder, shared by the controllers of one machine.
    File(PathBuf),
    Etcd(EtcdConfig),
}

pub fn open(location: &Location) -> io::Result<Box<dyn Backend>> {
    Ok(match location {
        Location::File(folder) => Box::new(file::Folder::open(folder)?),
        Location::Etcd(config) => Box::new(etcd::Etcd::new(config)?),
    })
}

/// A node's own copy, which no other process writes. The folder is made at the first [`Backend::keep`].
pub fn open_copy(folder: PathBuf) -> Box<dyn Backend> {
    Box::new(file::Folder(folder))
}

/// The error for one who has had a map from a registry that now has none.
pub fn lost_map() -> io::Error {
    io::Error::other("it has lost the cluster's map")
}

/// Whether the `stored` version is above one that is `known` to have been stored. Zero stands for no map.
fn is_newer(stored: u64, known: u64) -> io::Result<bool> {
    match stored {
        _ if stored >= known => Ok(stored > known),
        0 => Err(lost_map()),
        _ => Err(io::Error::other(format!("it has gone back to version {stored} of the map, from {known}"))),
    }
}

/// Tells whether it has become too late for a write. A backend asks as late as it can, and sees to it that a
/// process which freezes after the answer does not make the write on waking.
pub type IsLate<'a> = &'a dyn Fn() -> bool;

fn require_in_time(is_late: IsLate) -> io::Result<()> {
    if is_late() {
        Err(io::Error::new(io::ErrorKind::TimedOut, "an edit was held up for too long"))
    } else {
        Ok(())
    }
}

/// Linearizable and durable. A write that returns an error may still have happened.
pub trait Backend: Send + Sync {
    /// The map, if there is one and its version is above `version`. It is an error if that version has
    /// been [lost](lost_map), and the registry has an earlier one or none.
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>>;

    /// Stores `map` if the stored version is `expected`, where zero means that there is no map, and
    /// `new_code` is stored. That is the code which `map` may name though the stored map does not.
    fn replace(
        &self,
        expected: u64,
        map: &Map,
        new_code: Option<CodeId>,
        is_late: Option<IsLate>,
    ) -> io::Result<bool>;

    /// Fails with [`io::ErrorKind::StorageFull`] rather than take the room that the map may need.
    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()>;

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>>;

    /// All the code that is stored, in whole or in part.
    fn stored_code(&self) -> io::Result<BTreeSet<CodeId>>;

    /// Deletes code if the map is still at `version`, which the caller has seen not to name it.
    fn delete_code(&self, id: CodeId, version: u64) -> io::Result<bool>;

    /// Frees the room that old maps and deleted code still take.
    fn free_space(&self) -> io::Result<()>;

    /// Deletes those `candidates` that the map does not name, and frees what room it can. Returns the
    /// code that is left though the map does not name it.
    fn collect(&self, candidates: &BTreeSet<CodeId>) -> io::Result<BTreeSet<CodeId>> {
        let Some(map) = self.read()? else { return Ok(BTreeSet::new()) };
        let mut unnamed = &self.stored_code()? - &map.named_code();
        let deleted = (&unnamed & candidates).into_iter().try_for_each(|id| {
            if self.delete_code(id, map.version)? {
                tracing::info!("deleted the code {:08x}, which no app needs", id.0 >> 96);
                unnamed.remove(&id);
            }
            Ok(())
        });
        // A full etcd refuses even deletions, until this has been done.
        self.free_space().and(deleted).map(|()| unnamed)
    }

    /// Makes it hold this map, whatever it held, and of the code only what that names. Returns the code that it then has.
    /// It is for a backend with one writer.
    fn keep(&self, map: &Map, new_code: &[(CodeId, Arc<Bundle>)]) -> io::Result<BTreeSet<CodeId>> {
        new_code.iter().try_for_each(|(id, bundle)| self.put_code(*id, bundle))?;
        self.replace(self.read()?.map_or(0, |stored| stored.version), map, None, None)?;
        self.collect(&self.stored_code()?)?;
        self.stored_code()
    }

    fn read(&self) -> io::Result<Option<Map>> {
        self.newer_than(0)
    }

    /// Founds a cluster, unless there is one.
    fn create(&self, map: &Map) -> io::Result<bool> {
        self.replace(0, map, None, None)
    }

    /// Stores `map` if it is the very next version.
    fn swap(&self, map: &Map) -> io::Result<bool> {
        self.replace(map.version - 1, map, None, None)
    }
}

/// A backend that does not block. Every request gets one response.
pub trait Registry: Send {
    fn submit(&mut self, request: Request, now: Moment);

    fn next(&mut self, now: Moment) -> Option<Response>;

    /// When `next` will have something, if this registry cannot wake its machine.
    fn due(&self) -> Moment {
        Moment::NEVER
    }
}

#[derive(Clone, Debug)]
pub enum Request {
    Read {
        newer_than: u64,
    },
    /// It is made only if the stored version is `expected`, and not after the `deadline`.
    Swap {
        expected: u64,
        map: Arc<Map>,
        new_code: Option<CodeId>,
        deadline: Option<Moment>,
    },
    PutCode(CodeId, Arc<Bundle>),
    GetCode(CodeId),
    Collect(BTreeSet<CodeId>),
    ListCode,
    Keep {
        map: Arc<Map>,
        code: Vec<(CodeId, Arc<Bundle>)>,
    },
}

#[derive(Debug)]
pub enum Response {
    Read(io::Result<Option<Arc<Map>>>),
    Swap(Arc<Map>, io::Result<bool>),
    PutCode(CodeId, io::Result<()>),
    GetCode(CodeId, io::Result<Option<Bundle>>),
    Collect(io::Result<BTreeSet<CodeId>>),
    ListCode(io::Result<BTreeSet<CodeId>>),
    Keep(Rank, io::Result<BTreeSet<CodeId>>),
}

impl Request {
    fn run(self, backend: &dyn Backend, clock: impl Fn() -> Moment) -> Response {
        match self {
            Request::Read { newer_than } => {
                Response::Read(backend.newer_than(newer_than).map(|map| map.map(Arc::new)))
            }
            Request::Swap { expected, map, new_code, deadline } => {
                let is_late = deadline.map(|deadline| move || clock() >= deadline);
                let is_late = is_late.as_ref().map(|is_late| is_late as IsLate);
                Response::Swap(map.clone(), backend.replace(expected, &map, new_code, is_late))
            }
            Request::PutCode(id, bundle) => Response::PutCode(id, backend.put_code(id, &bundle)),
            Request::GetCode(id) => Response::GetCode(id, backend.code(id)),
            Request::Collect(candidates) => Response::Collect(backend.collect(&candidates)),
            Request::ListCode => Response::ListCode(backend.stored_code()),
            Request::Keep { map, code } => Response::Keep(map.rank(), backend.keep(&map, &code)),
        }
    }
}
