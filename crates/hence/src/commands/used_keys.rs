//! The idempotency keys that an [export's date](super::export_date) does not cover: those with no date, or a later one.
//!
//! An export lists their hashes, and an import gives each a receipt, so that a retry gets 410. Some receipts do not say
//! [whose they are](owner), so those are listed too, and no outcome is.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_causal::{LedgerId, Time, View};
use hence_executor::owner;
use hence_wire::Message;
use hence_wire::message::admin::Status;
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Verdict};
use hence_wire::message::invoke::Outcome;
use hence_wire::message::replicate::Receipt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::export_date::LEDGERS_HEAR_WITHIN;
use crate::cluster::Cluster;
use crate::terminal::wait;

const KEYS_AT_ONCE: usize = 4096;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UsedKey {
    key: Uuid,
    /// It chooses the ledger.
    guard: Option<Uuid>,
    /// In Unix milliseconds.
    date: Option<u64>,
}

/// Writes the lines for some receipts, in an export of that namespace and date.
pub fn write(receipts: &[Receipt], namespace: &str, exported: u64, out: &mut impl Write) -> Result<()> {
    let own = receipts.iter().filter(|it| owner::may_own(namespace, &it.claim));
    let used = own.filter_map(|Receipt { claim, guard, .. }| {
        let date = match claim.issued {
            Issued::Undated { .. } => None,
            Issued::Dated(date) if date.as_millis() > exported => Some(date.as_millis()),
            Issued::Dated(_) | Issued::After(_) | Issued::Unknown => return None,
        };
        Some(UsedKey { key: Uuid::from_u128(claim.key), guard: guard.map(Uuid::from_u128), date })
    });
    for keys in Vec::from_iter(used).chunks(KEYS_AT_ONCE) {
        writeln!(out, r#"{{"exported":{exported},"used":{}}}"#, serde_json::to_string(keys)?)?;
    }
    Ok(())
}

/// Returns once each of these keys has a receipt, or has expired.
pub fn save(cluster: &Cluster, keys: &[UsedKey]) -> Result<()> {
    for keys in keys.chunks(KEYS_AT_ONCE) {
        let mut left = Vec::from_iter(keys.iter().map(|&key| (None, key)));
        wait("Noting the exported cluster's idempotency keys", LEDGERS_HEAR_WITHIN, || {
            let mut offer_all = || {
                left = offer(cluster, &cluster.status()?, &left)?;
                ensure!(
                    left.is_empty(),
                    "the ledgers have not taken {}: see `hence status`, and check the clocks",
                    left.len()
                );
                Ok(())
            };
            Ok(offer_all().err().map(|why| why.to_string()))
        })?;
    }
    Ok(())
}

/// A key, and the ledger that it is known to belong to.
type Routed = (Option<LedgerId>, UsedKey);

/// Returns those that must be offered again.
fn offer(cluster: &Cluster, Status { map, frontier, .. }: &Status, keys: &[Routed]) -> Result<Vec<Routed>> {
    let by_ledger = keys.iter().map(|&(ledger, key)| {
        (ledger.unwrap_or_else(|| key.attempt(*frontier).first_ledger(map.ledgers.len(), &map.growths)), key)
    });
    let mut left = Vec::new();
    for (ledger, keys) in by_ledger.into_group_map() {
        let mut leader = cluster.connect(map.leader(ledger).context("a ledger has no leader")?)?;
        for (id, key) in (0..).zip(&keys) {
            leader.send(Append::Submit { id, ledger, attempt: Arc::new(key.attempt(*frontier)) });
        }
        for _ in &keys {
            let Message::Append(Append::Verdict { id, verdict, .. }) = leader.receive(ANSWER_TIMEOUT)? else {
                bail!("a ledger has answered another question");
            };
            match verdict {
                Verdict::Saved(_)
                | Verdict::OutcomeUnknown
                | Verdict::KeyReused
                | Verdict::Earlier { .. } => {}
                Verdict::KeyExpired if keys[id as usize].date.is_some() => {}
                Verdict::Moved { to, .. } => left.push((Some(to), keys[id as usize])),
                _ => left.push((Some(ledger), keys[id as usize])),
            }
        }
    }
    Ok(left)
}

impl UsedKey {
    fn attempt(self, frontier: Time) -> Attempt {
        let issued = self
            .date
            .map_or(Issued::Undated { sent: frontier }, |date| Issued::Dated(Time::from_millis(date)));
        Attempt {
            terms: Default::default(),
            claim: Claim { key: self.key.as_u128(), fingerprint: Claim::USED_ELSEWHERE, issued },
            guard: self.guard.map(|guard| guard.as_u128()),
            view: View::at(frontier),
            writes: Vec::new(),
            outcome: Outcome::Returned("null".into()),
            barrier: false,
            only_asks: false,
            rerun_within: None,
            link: None,
        }
    }
}
