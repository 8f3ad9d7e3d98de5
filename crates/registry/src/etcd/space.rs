//! Keeping etcd within its quota.
//!
//! etcd keeps every old value until its history is *compacted*, and its file never shrinks until it
//! is *defragmented*. Once the file reaches the quota it raises the NOSPACE alarm, and refuses all
//! writes until someone clears that. A failover is a write, so code may use only half the quota.
//! See <https://etcd.io/docs/v3.4/op-guide/maintenance/>.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::{Value, json};

use super::{CODE_TIMEOUT, COMPACTED, Etcd, number, post};

/// The quota of an etcd that does not publish its own.
pub const DEFAULT_QUOTA: u64 = 2 << 30;
const DEFRAGMENT_TIMEOUT: Duration = Duration::from_secs(120);
/// etcd counts a page as free only this many commits after it was last used.
const COMMITS_TO_FREE: usize = 3;

impl Etcd {
    fn status(&self) -> io::Result<Value> {
        self.call("maintenance/status", &json!({}), CODE_TIMEOUT)
    }

    /// Learns the quota from the member that last answered. Before 3.6, only its metrics have it.
    pub(super) fn refresh_quota(&self) {
        let url = format!("{}/metrics", self.urls[self.preferred.load(Relaxed) % self.urls.len()]);
        let request = self.http.get(url).config().timeout_global(Some(CODE_TIMEOUT)).build();
        let metrics = request.call().and_then(|mut it| it.body_mut().read_to_string()).unwrap_or_default();
        let quota = metrics.lines().find_map(|line| line.strip_prefix("etcd_server_quota_backend_bytes "));
        if let Some(quota) = quota.and_then(|it| it.parse::<f64>().ok()).filter(|&quota| quota > 0.0) {
            self.quota.store(quota as u64, Relaxed);
        }
    }

    /// Fails unless `bytes` more would leave half the quota free, after compacting if need be.
    pub(super) fn require_room(&self, bytes: usize) -> io::Result<()> {
        let quota = self.quota.load(Relaxed);
        let mut used = 0;
        for attempt in 0..=COMMITS_TO_FREE {
            if attempt > 0 {
                // Only a write gives it something to commit, and a compaction commits at once.
                let written = self.call("kv/put", &self.entry("compacting", ""), CODE_TIMEOUT)?;
                self.compact(&written)?;
            }
            used = number(&self.status()?["dbSizeInUse"]);
            if used + bytes as u64 <= quota / 2 {
                return Ok(());
            }
        }
        let [used, bytes, quota] = [used, bytes as u64, quota].map(|bytes| bytes as f64 / 1e6);
        Err(io::Error::new(
            io::ErrorKind::StorageFull,
            format!(
                "etcd holds {used:.1} MB, and {bytes:.1} MB more would pass half of its \
                 --quota-backend-bytes of {quota:.0} MB; the rest is kept for failovers"
            ),
        ))
    }

    /// Drops the history before the revision of `answer`, and waits until it is gone.
    fn compact(&self, answer: &Value) -> io::Result<()> {
        let revision = number(&answer["header"]["revision"]);
        if revision != self.compacted.load(Relaxed) {
            let request = json!({ "revision": revision, "physical": true });
            match self.call("kv/compaction", &request, CODE_TIMEOUT) {
                Err(error) if !error.to_string().contains(COMPACTED) => return Err(error),
                _ => self.compacted.store(revision, Relaxed),
            }
        }
        Ok(())
    }

    /// Compacts. If the NOSPACE alarm is raised, also shrinks each member's file and clears the alarm.
    pub(super) fn reclaim(&self) -> io::Result<()> {
        let status = self.status()?;
        self.compact(&status)?;
        if !status["errors"].to_string().contains("NOSPACE") {
            return Ok(());
        }
        tracing::warn!("etcd is out of space: defragmenting it");
        // A member serves nothing meanwhile, so they take turns, and only when writes have stopped anyway.
        for url in &self.urls {
            // One that is frozen would cost the whole of the long timeout.
            let defragmented = post(&self.http, &format!("{url}/v3/maintenance/status"), "{}", CODE_TIMEOUT)
                .and_then(|_| {
                    post(&self.http, &format!("{url}/v3/maintenance/defragment"), "{}", DEFRAGMENT_TIMEOUT)
                });
            if let Err(error) = defragmented {
                tracing::warn!("cannot defragment {url}: {error}");
            }
        }
        self.refresh_quota();
        if number(&self.status()?["dbSize"]) > self.quota.load(Relaxed) / 10 * 9 {
            let advice = "etcd is full though compacted: remove others' keys, or raise --quota-backend-bytes";
            return Err(io::Error::new(io::ErrorKind::StorageFull, advice));
        }
        let raised = self.call("maintenance/alarm", &json!({ "action": "GET" }), CODE_TIMEOUT)?;
        for alarm in raised["alarms"].as_array().into_iter().flatten().filter(|it| it["alarm"] == "NOSPACE") {
            let request =
                json!({ "action": "DEACTIVATE", "memberID": alarm["memberID"], "alarm": "NOSPACE" });
            self.call("maintenance/alarm", &request, CODE_TIMEOUT)?;
        }
        tracing::info!("cleared etcd's NOSPACE alarm");
        Ok(())
    }
}
