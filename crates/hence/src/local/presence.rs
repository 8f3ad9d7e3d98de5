//! Which processes of a local cluster are alive, whatever state its controllers are in.
//!
//! Each process locks one byte of one file. The kernel drops a lock when its holder dies and will
//! name the holder of any byte, so unlike a file of pids this cannot point at a zombie, nor at a
//! stranger that has been given the same number.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};

/// A node's byte is its port's offset. An executor's is this plus its pid.
const FIRST_EXECUTOR: i64 = 1 << 16;

pub struct Presence(File);

#[derive(Clone, Copy)]
pub enum Slot {
    Node(u16),
    Executor(u32),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Running(u32),
    /// By a signal.
    Frozen(u32),
    /// It has been killed, but may still hold its ports and files.
    Dying,
    Dead,
}

impl Presence {
    pub fn open(cluster: &Path) -> Result<Presence> {
        let path = cluster.join("processes.lock");
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(&path);
        Ok(Presence(file.with_context(|| format!("cannot open {}", path.display()))?))
    }

    /// For the rest of this process's life. It must not open the file again: closing that would
    /// drop the lock.
    pub fn take(self, slot: Slot) -> Result<()> {
        self.control(libc::F_SETLK, slot.byte(), 1).context("it is running already")?;
        std::mem::forget(self);
        Ok(())
    }

    pub fn condition(&self, slot: Slot) -> Condition {
        let Some((_, pid)) = self.holder(slot.byte(), 1) else { return Condition::Dead };
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim();
        let killed =
            u64::from_str_radix(field("ShdPnd:"), 16).is_ok_and(|set| set >> (libc::SIGKILL - 1) & 1 == 1);
        match field("State:").chars().next() {
            _ if killed => Condition::Dying,
            Some('Z' | 'X') => Condition::Dying,
            Some('T') => Condition::Frozen(pid),
            _ => Condition::Running(pid),
        }
    }

    /// The pid of every process, nodes first.
    pub fn everyone(&self) -> Vec<u32> {
        let mut found = Vec::from_iter(self.holders());
        found.sort_unstable();
        found.into_iter().map(|(_, pid)| pid).collect()
    }

    /// Each locked byte, and the pid that holds it.
    fn holders(&self) -> impl Iterator<Item = (i64, u32)> {
        let mut unsearched = Vec::from([(0, i64::MAX)]);
        std::iter::from_fn(move || {
            loop {
                let (start, end) = unsearched.pop()?;
                if let Some((byte, pid)) = (start < end).then(|| self.holder(start, end - start)).flatten() {
                    unsearched.extend([(start, byte), (byte + 1, end)]);
                    return Some((byte, pid));
                }
            }
        })
    }

    /// Whether a process in another pid namespace, which cannot be signalled, has a slot.
    pub fn has_unseen_holder(&self) -> bool {
        let lock = self.control(libc::F_GETLK, 0, i64::MAX);
        lock.is_ok_and(|lock| lock.l_type != libc::F_UNLCK as libc::c_short && lock.l_pid == 0)
    }

    /// Some locked byte of these, and the pid that holds it.
    fn holder(&self, start: i64, length: i64) -> Option<(i64, u32)> {
        let lock = self.control(libc::F_GETLK, start, length).ok()?;
        // A holder in another pid namespace shows as 0, which to `kill` means our whole group.
        (lock.l_type != libc::F_UNLCK as libc::c_short && lock.l_pid > 0)
            .then_some((lock.l_start, lock.l_pid as u32))
    }

    fn control(&self, command: libc::c_int, start: i64, length: i64) -> io::Result<libc::flock> {
        let (l_type, l_whence) = (libc::F_WRLCK as libc::c_short, libc::SEEK_SET as libc::c_short);
        let mut lock = libc::flock { l_type, l_whence, l_start: start, l_len: length, l_pid: 0 };
        // SAFETY: the descriptor is open, and `lock` outlives the call.
        let failed = unsafe { libc::fcntl(self.0.as_raw_fd(), command, &mut lock) } < 0;
        if failed { Err(io::Error::last_os_error()) } else { Ok(lock) }
    }
}

impl Slot {
    fn byte(self) -> i64 {
        match self {
            Slot::Node(offset) => offset.into(),
            Slot::Executor(pid) => FIRST_EXECUTOR + i64::from(pid),
        }
    }
}

impl Condition {
    pub fn pid(self) -> Option<u32> {
        match self {
            Condition::Running(pid) | Condition::Frozen(pid) => Some(pid),
            Condition::Dying | Condition::Dead => None,
        }
    }
}
