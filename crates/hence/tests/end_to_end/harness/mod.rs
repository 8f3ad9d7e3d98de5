mod backups;
mod client;
mod cluster;
mod s3;
mod tallies;
mod waits;

use std::process::Command;
use std::time::{Duration, Instant};

pub use client::{Answer, Client, uuid_v7};
pub use cluster::{Cluster, Node, fails, hence, succeeds, transcript};
pub use hence_ports::Ports;
pub use s3::{Mishap, S3};
pub use tallies::Tallies;
pub use waits::Waiting;

/// Waits for `check` to give a value.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(90);
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(Instant::now() < deadline, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs the named test again in a namespace of the `kind` that `unshare` is told, unless this is that run.
pub fn has_namespace(kind: &str, test: &str) -> bool {
    if std::env::var_os("HENCE_TEST_HAS_NAMESPACE").is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", kind]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        eprintln!("{test} is left out: it needs `unshare` and user namespaces");
        return false;
    }
    let mut again = unshare();
    again.arg(std::env::current_exe().unwrap()).args(["--exact", test]);
    let output = again.env("HENCE_TEST_HAS_NAMESPACE", "1").output().unwrap();
    // A name that matches no test succeeds too.
    let has_passed = String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed");
    assert!(output.status.success() && has_passed, "{}", transcript(&again, &output));
    false
}

/// Runs `work(0..count)`, all at once.
pub fn together<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
