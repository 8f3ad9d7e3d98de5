//! The one program: every role of a cluster, and every command for it.
//!
//! - [`cluster`] finds a cluster from its folder and talks to its controllers.
//! - [`node`] turns the roles' machines into a process.
//! - [`local`] starts and stops such processes on this machine.
//! - [`watch`] shows a running cluster: metrics, health, traces and the console.
//! - [`commands`] is what people type.

#![allow(clippy::disallowed_methods)]

mod allocator;
mod cluster;
mod commands;
mod key_sets;
mod local;
mod node;
#[cfg(target_arch = "x86_64")]
mod processor;
mod terminal;
mod watch;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> ExitCode {
    hence_net::raise_file_limit();
    hence_net::tls::install_provider();
    match commands::Hence::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// From the operating system, so fit for secrets.
fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

fn random_hex<const BYTES: usize>() -> String {
    random::<BYTES>().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn random_seed() -> u64 {
    u64::from_le_bytes(random())
}
