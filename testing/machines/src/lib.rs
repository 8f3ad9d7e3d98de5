//! Machines on one host, for the outside check and the scenarios. It knows nothing of Hence but its threads' and folders' names.

#![allow(clippy::disallowed_methods)]

pub mod hardware;
pub mod network;
pub mod process;
