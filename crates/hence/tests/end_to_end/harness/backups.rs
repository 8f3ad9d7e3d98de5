//! Backing up, restoring and repairing, as an operator does.

use std::path::PathBuf;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use super::{Client, Cluster, eventually, succeeds};

impl Cluster {
    pub fn backup_folder(&self) -> PathBuf {
        self.scratch.path().join("backup")
    }

    /// Starts a backup, and returns once it can be restored from.
    #[track_caller]
    pub fn back_up(&self) {
        succeeds(self.command("backup start").arg(self.backup_folder()));
    }

    /// Waits until the backup has all that has been acknowledged. Returns a date for `--at` that has nothing which is sent later.
    #[track_caller]
    pub fn wait_until_backed_up(&self) -> u64 {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        eventually("the backup has caught up", || {
            let window = succeeds(self.command("backup status --json").arg(self.backup_folder()));
            serde_json::from_str::<serde_json::Value>(&window).unwrap()["latest_ms"]
                .as_u64()
                .filter(|&it| it > now_ms)
        })
    }

    /// The command that restores the backup of `old` into this folder.
    pub fn restore_command(&self, old: &Cluster, options: &str) -> Command {
        let mut command = self.command(&format!("restore --detach --port {} {options}", self.ports.first));
        command.arg(old.backup_folder());
        command
    }

    /// Makes a new cluster from this one's backup. It also returns a new session there, with the key of `client`.
    #[track_caller]
    pub fn restore(&self, client: &Client, options: &str) -> (Cluster, Client) {
        let new = Cluster::unstarted();
        succeeds(&mut new.restore_command(self, options));
        let client = new.welcome(client);
        (new, client)
    }

    /// A new session at this cluster, with the app and the key of another's `client`.
    pub fn welcome(&self, client: &Client) -> Client {
        Client { gateways: self.status().gateways, is_of_a_restore: true, ..client.stranger() }
    }

    /// Repairs the lost rows from the backup, and waits until all replicas are whole and alike.
    #[track_caller]
    pub fn repair(&self) {
        self.run("storage recover");
        self.wait_until_whole();
    }
}
