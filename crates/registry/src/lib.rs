//! The one place where a cluster agrees: its map, under compare-and-swap, and its apps' code.
//!
//! A [`Backend`] blocks, and suits a command line. A controller must not block, so it talks to a
//! [`Registry`]: [`Threaded`] over a real backend, or a client of [`Memory`] in a simulation.
//! Neither is ever on a request's path.

#[doc(hidden)]
pub mod document;
mod etcd;
mod file;
mod memory;
mod threaded;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use wire::Moment;
use wire::map::{CodeId, Map};
use wire::message::invoke::Bundle;

pub use etcd::{EtcdConfig, Tls};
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

/// Linearizable and durable. A write that returns an error may still have happened.
pub trait Backend: Send + Sync {
    /// The map, if there is one and its version is above `version`.
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>>;

    /// Stores `map` if the stored version is `expected`, where zero means that there is no map.
    fn replace(&self, expected: u64, map: &Map) -> io::Result<bool>;

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()>;

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>>;

    fn read(&self) -> io::Result<Option<Map>> {
        self.newer_than(0)
    }

    /// Founds a cluster, unless there is one.
    fn create(&self, map: &Map) -> io::Result<bool> {
        self.replace(0, map)
    }

    /// Stores `map` if it is the very next version.
    fn swap(&self, map: &Map) -> io::Result<bool> {
        self.replace(map.version - 1, map)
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
    Read { newer_than: u64 },
    Swap(Arc<Map>),
    PutCode(CodeId, Arc<Bundle>),
    GetCode(CodeId),
}

#[derive(Debug)]
pub enum Response {
    Read(io::Result<Option<Arc<Map>>>),
    Swap(Arc<Map>, io::Result<bool>),
    PutCode(CodeId, io::Result<()>),
    GetCode(CodeId, io::Result<Option<Bundle>>),
}

impl Request {
    fn run(self, backend: &dyn Backend) -> Response {
        match self {
            Request::Read { newer_than } => {
                Response::Read(backend.newer_than(newer_than).map(|map| map.map(Arc::new)))
            }
            Request::Swap(map) => Response::Swap(map.clone(), backend.swap(&map)),
            Request::PutCode(id, bundle) => Response::PutCode(id, backend.put_code(id, &bundle)),
            Request::GetCode(id) => Response::GetCode(id, backend.code(id)),
        }
    }
}
