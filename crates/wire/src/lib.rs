//! What nodes say to each other, and the shape that every protocol has.
//!
//! Each role is a [`Machine`]: messages and the time go in, messages come out. It has no sockets,
//! threads or clock of its own, so the same code runs under the real driver and the simulator.

pub mod advice;
pub mod auth;
pub mod backup;
pub mod ballot;
pub mod cadence;
pub mod clock;
mod closing;
pub mod codec;
mod dates;
pub mod dates_read;
pub mod deletion;
pub mod failure;
pub mod flow;
pub mod growth;
pub mod guest;
pub mod import;
pub mod index;
pub mod keeps;
pub mod leasing;
pub mod level;
pub mod logs;
pub mod loss;
mod machine;
pub mod map;
pub mod message;
pub mod rerouting;
pub mod restore;
pub mod route;
pub mod route_key;
pub mod salt;
mod settings;
pub mod shape;
pub mod shards;
mod space;
pub mod subject;
mod tables;
pub mod usage;

pub use dates::Dates;
pub use machine::{Address, Io, Machine, Moment, Peer};
pub use message::Message;
pub use settings::{Routing, Settings};
pub use space::{Room, Space};
pub use tables::{SecretSet, SecretTable, Shrinking, Table, TableSet, secret_hash};
