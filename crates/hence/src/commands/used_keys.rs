//! The idempotency keys that an [export's date](super::export_date) does not cover: those with no date, or a later one.
//!
//! An export lists their hashes, and the namespaces that went into those. An import [marks](Claim::mark) each in every
//! ledger, and has its app look for its keys under those namespaces too, so that a retry gets 410. Some receipts do not
//! say [whose they are](owner), so those are listed too, and no outcome is. No other app finds the marks.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_causal::{LedgerId, Time, View};
use hence_executor::owner;
use hence_lattice::Text;
use hence_wire::Message;
use hence_wire::failure::Failure;
use hence_wire::message::admin::{Edit, Status};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::invoke::Outcome;
use hence_wire::message::replicate::Receipt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::export_date::LEDGERS_HEAR_WITHIN;
use crate::cluster::{Cluster, app_named};
use crate::terminal::wait;

const KEYS_AT_ONCE: usize = 4096;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UsedKey {
    key: Uuid,
    /// Earlier releases wrote it.
    #[serde(default, skip_serializing, rename = "guard")]
    _guard: Option<Uuid>,
    /// In Unix milliseconds.
    date: Option<u64>,
}

/// Writes the lines for some receipts, in an export of that date. The last of the `namespaces` is its app's own.
pub fn write(receipts: &[Receipt], namespaces: &[Text], exported: u64, out: &mut impl Write) -> Result<()> {
    let namespace = namespaces.last().expect("an app has a namespace");
    let mark = mark_of(namespace);
    let marks =
        receipts.iter().filter(|it| !it.claim.is_a_request() && it.outcome == mark).map(|it| it.claim);
    let used =
        owner::possibly_own(namespace, receipts.iter().map(|it| it.claim)).chain(marks).filter_map(|claim| {
            let date = match claim.issued {
                Issued::Undated { .. } => None,
                Issued::Dated(date) if date.as_millis() > exported => Some(date.as_millis()),
                Issued::Dated(_) | Issued::After(_) | Issued::Unknown => return None,
            };
            let key =
                if claim.is_a_request() { claim.without_secret() } else { Claim::mark(namespace, claim.key) };
            Some(UsedKey { key: Uuid::from_u128(key), _guard: None, date })
        });
    let apps = serde_json::to_string(namespaces)?;
    // Level 1 has other names for strangers' requests to routes, if their keys can be guessed.
    let of_strangers =
        receipts.iter().filter(|it| it.claim.is_salted() && Failure::is_among_strangers(&it.outcome));
    let of_level_2 = BTreeSet::from_iter(of_strangers.map(|it| it.claim.without_secret()));
    for keys in Vec::from_iter(used).chunks(KEYS_AT_ONCE) {
        let level =
            if keys.iter().any(|it| of_level_2.contains(&it.key.as_u128())) { r#","level":2"# } else { "" };
        writeln!(
            out,
            r#"{{"exported":{exported}{level},"apps":{apps},"used":{}}}"#,
            serde_json::to_string(keys)?
        )?;
    }
    Ok(())
}

/// Returns once `app` refuses each of these keys, which were used in these `namespaces`.
pub fn save(cluster: &Cluster, app: &str, keys: &[UsedKey], namespaces: &[Text]) -> Result<()> {
    let map = cluster.status()?.map;
    let (own, known) = (map.namespace(app), &app_named(&map, app)?.retired.namespaces);
    // An earlier release's export does not say.
    let likely = [app.into(), own.into()];
    for namespace in
        if namespaces.is_empty() { &likely } else { namespaces }.iter().filter(|it| !known.contains(it))
    {
        cluster.edit(Edit::InheritKeys { app: app.into(), namespace: namespace.clone() })?;
    }
    for keys in keys.chunks(KEYS_AT_ONCE) {
        let mut left = Vec::from_iter((0..map.followed_ledgers()).cartesian_product(keys.iter().copied()));
        wait("Noting the exported cluster's idempotency keys", LEDGERS_HEAR_WITHIN, || {
            let mut offer_all = || {
                left = offer(cluster, &cluster.status()?, own, &left)?;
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

/// A key, and a ledger that is to mark it.
type Routed = (LedgerId, UsedKey);

/// Returns those that must be offered again.
fn offer(
    cluster: &Cluster,
    Status { map, frontier, .. }: &Status,
    namespace: &str,
    keys: &[Routed],
) -> Result<Vec<Routed>> {
    let mut left = Vec::new();
    for (ledger, keys) in keys.iter().copied().into_group_map() {
        let mut leader = cluster.connect(map.leader(ledger).context("a ledger has no leader")?)?;
        for (id, key) in (0..).zip(&keys) {
            leader.send(Append::Submit { id, ledger, attempt: Arc::new(key.attempt(namespace, *frontier)) });
        }
        for _ in &keys {
            let Message::Append(Append::Verdict { id, verdict, .. }) = leader.receive(ANSWER_TIMEOUT)? else {
                bail!("a ledger has answered another question");
            };
            match verdict {
                Verdict::Saved(_) | Verdict::Earlier { .. } => {}
                Verdict::KeyExpired if keys[id as usize].date.is_some() => {}

                _ => left.push((ledger, keys[id as usize])),
            }
        }
    }
    Ok(left)
}

/// The outcome in the receipts that mark keys for this namespace.
fn mark_of(namespace: &str) -> Outcome {
    Outcome::Returned(serde_json::json!(namespace).to_string().as_str().into())
}

impl UsedKey {
    fn attempt(self, namespace: &str, frontier: Time) -> Attempt {
        let issued = self
            .date
            .map_or(Issued::Undated { sent: frontier }, |date| Issued::Dated(Time::from_millis(date)));
        Attempt {
            outcome: mark_of(namespace),
            ..Attempt::new(
                Claim { key: Claim::mark(namespace, self.key.as_u128()), fingerprint: 0, issued },
                View::at(frontier),
                Purpose::commit(Vec::new()),
            )
        }
    }
}
