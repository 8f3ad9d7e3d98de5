//! Which attempt counts.
//!
//! Attempts are judged as a batch is put together, when nothing is in flight. So every earlier
//! attempt is either saved, with a receipt, or in this same batch.

use std::io;
use std::sync::Arc;

use hence_causal::{Stamp, Time, View, assert_rule, rules};
use hence_lattice::{Op, Origin, Record};
use hence_wire::SecretTable;
use hence_wire::failure::Failure;
use hence_wire::message::append::{Attempt, Claim, Commit, Expiry, Issued, Purpose, Verdict};
use hence_wire::message::invoke::Outcome;
use hence_wire::message::replicate::{Entry, Receipt};

use super::ownership::Ownership;
use super::{deploys, imports};
use crate::context::Context;
use crate::expiry::{self, MisdatedKeys, Retention};
use crate::replica::Replica;

pub enum Decision {
    Accept,
    /// It rests on what is saved already.
    Now(Verdict),
    /// It rests on an entry of this batch, or on still being the leader, and means nothing unless the batch is saved.
    OnceSaved(Verdict),
}

/// A batch in the making.
#[derive(Default)]
pub struct PendingBatch {
    pub entries: Vec<Arc<Entry>>,
    pub bytes: usize,
    claims: SecretTable<u128, usize>,
    guards: SecretTable<u128, usize>,
}

impl PendingBatch {
    /// An attempt `is_attached` unless it follows a [link](super::chains) that has not counted.
    pub fn judge(
        &self,
        attempt: &Attempt,
        is_attached: bool,
        misdated: &mut MisdatedKeys,
        (retention, ownership): (&Retention, &Ownership),
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<Decision> {
        let decision =
            match self.weigh(attempt, is_attached, misdated, (retention, ownership), replica, cx)? {
                _ if rules::holds(4) && !replica.has_all_receipts() => Decision::Now(Verdict::NotNow),
                Decision::OnceSaved(verdict) if !rules::holds(3) => Decision::Now(verdict),
                decision => decision,
            };
        if let Decision::Now(Verdict::Earlier { .. } | Verdict::KeyReused) = decision {
            let is_in_batch = self.claims.contains_key(&attempt.claim.key);
            assert_rule!(3, !is_in_batch, "a retry is told of an attempt in a batch that is not saved");
        }
        Ok(decision)
    }

    fn weigh(
        &self,
        attempt: &Attempt,
        is_attached: bool,
        misdated: &mut MisdatedKeys,
        (retention, ownership): (&Retention, &Ownership),
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<Decision> {
        let Attempt { claim, guard, view, .. } = attempt;
        let renews = matches!(attempt.purpose, Purpose::Renew);
        let is_renewed = |outcome: &Outcome| renews && *outcome == attempt.outcome;
        if let Some(&index) = self.claims.get(&claim.key)
            && !is_renewed(&self.entries[index].outcome)
        {
            return Ok(Decision::OnceSaved(repeat(claim, self.entries[index].receipt())));
        }
        if let Some(receipt) = replica.receipts.of_claim(claim, cx.files)?
            && !is_renewed(&receipt.outcome)
        {
            assert_rule!(3, receipt.time <= replica.marks().saved, "a receipt's attempt is not saved");
            return Ok(Decision::Now(repeat(claim, receipt)));
        }
        for &key in &attempt.marks {
            if let Some(&index) = self.claims.get(&key) {
                return Ok(Decision::OnceSaved(repeat(claim, self.entries[index].receipt())));
            }
            if let Some(receipt) = replica.receipts.of_claim(&Claim { key, ..*claim }, cx.files)? {
                return Ok(Decision::Now(repeat(claim, receipt)));
            }
        }
        let horizon = replica.marks().horizon;
        let expiry =
            expiry::may_be_forgotten(claim.issued, &horizon, retention, cx).then(|| match claim.issued {
                Issued::Undated { .. } => Expiry::Late(cx.time()),
                _ => Expiry::KeyExpired,
            });
        if let Some(verdict) = ownership.redirection(attempt, expiry, cx).or(expiry.map(Verdict::from)) {
            return Ok(Decision::Now(verdict));
        }
        if !is_attached {
            return Ok(Decision::Now(Verdict::Behind(View::default())));
        }
        if attempt.only_asks() && !(matches!(attempt.purpose, Purpose::Reserve) && guard.is_some()) {
            // Rule 265: a leader that has been replaced lacks its successor's receipts.
            return Ok(Decision::OnceSaved(Verdict::NoReceipt));
        }
        if let Issued::Dated(date) = claim.issued
            && expiry::is_misdated(date, cx)
            && let Some(verdict) = misdated.objection(claim.key, date, cx)
        {
            return Ok(Decision::Now(verdict));
        }
        if hence_jobs::imports::must_wait(attempt.writes(), cx.map) {
            return Ok(Decision::Now(Verdict::NotNow));
        }

        // Stores keep one of a member's concurrent inserts once they are older than the collapse
        // age. A remove that saw that one by reference, and not the others, would undo them all.
        let age = cx.map.settings.collapse_age();
        let oldest = cx.time() - (cx.map.settings.request_limit.min(age * 3 / 4) + age) / 2;
        if rules::holds(8)
            && view.snapshot() < oldest
            && !view.references().is_empty()
            && attempt.writes().iter().any(|write| matches!(write.op, Op::Remove(_)))
        {
            return Ok(Decision::Now(Verdict::Behind(View::at(oldest))));
        }

        // So would one that is confined to an old token. The executor trades the references of a token
        // that is half that age older than its snapshot, so a newer snapshot puts this right too.
        let is_stale = |seen: &View| seen.snapshot() < oldest && !seen.references().is_empty();
        if rules::holds(8)
            && attempt
                .writes()
                .iter()
                .any(|write| matches!(&write.op, Op::RemoveSeen(_, seen) if is_stale(seen)))
        {
            return Ok(Decision::Now(Verdict::Behind(View::at(oldest + age / 2))));
        }

        if let Some(verdict) = deploys::objection(attempt, cx) {
            return Ok(Decision::Now(verdict));
        }
        let Some(guard) = guard.filter(|_| !renews) else { return Ok(Decision::Accept) };
        if let Some(verdict) = imports::objection(attempt, cx.map) {
            return Ok(Decision::Now(verdict));
        }
        if let Some(&index) = self.guards.get(&guard) {
            let last = &self.entries[index].record.origin;
            return Ok(if view.contains(last.stamp) {
                Decision::Accept
            } else {
                Decision::OnceSaved(Verdict::Behind(last.token()))
            });
        }
        // The stores may have a write whose receipt has been forgotten.
        let unknown = horizon.forgotten;
        Ok(match replica.receipts.of_guard(guard, view.snapshot(), cx.files)? {
            Some(last) if !view.contains(Stamp::new(last.time, cx.ledger)) => {
                Decision::Now(Verdict::Behind(last.token))
            }
            Some(last) if last.time > unknown => Decision::Accept,
            _ if view.snapshot() < unknown => Decision::Now(Verdict::Behind(View::at(unknown))),
            _ => Decision::Accept,
        })
    }

    /// Adds an entry that is nobody's request, and writes nothing.
    pub fn add_blank(&mut self, stamp: Stamp, cx: &mut Context) {
        let key = u128::from(cx.io.random()) << 64 | u128::from(cx.io.random());
        let attempt = Attempt::new(
            Claim { key, fingerprint: 0, issued: Issued::Unknown },
            View::default(),
            Purpose::commit(Vec::new()),
        );
        self.accept(attempt, stamp);
    }

    pub fn accept(&mut self, attempt: Attempt, stamp: Stamp) -> &Origin {
        let Attempt { claim, guard, view, outcome, purpose, .. } = attempt;
        let Commit { writes, barrier, now, fence, .. } =
            purpose.into_commit().expect("a question is not saved");
        // No clock hears the greatest time, which only a faulty peer could send.
        let (time, seen) = (stamp.time(), view.ceiling().max(now));
        assert!(time > seen || seen == Time::MAX, "{stamp:?} is not above all that its request has seen");
        assert!(self.entries.last().is_none_or(|last| last.time() < time), "{stamp:?} is out of order");
        assert!(fence.is_none_or(|fence| time <= fence), "{stamp:?} is past its fence");
        self.claims.insert(claim.key, self.entries.len());
        self.guards.extend(guard.filter(|_| !writes.is_empty()).map(|guard| (guard, self.entries.len())));
        let record = Arc::new(Record { origin: Origin { stamp, view, now }, writes });
        let entry = Entry { record, claim, guard, outcome, barrier };
        self.bytes += entry.weight();
        self.entries.push(Arc::new(entry));
        &self.entries[self.entries.len() - 1].record.origin
    }
}

fn repeat(claim: &Claim, first: Receipt) -> Verdict {
    if first.claim.fingerprint == Claim::USED_ELSEWHERE
        || (claim.key != first.claim.key && !first.claim.is_a_request())
    {
        return Verdict::OutcomeUnknown;
    }
    // A move has applied nothing. Only the receipt that it leads to can tell whether the key is used.
    let is_move = matches!(Failure::of(&first.outcome), Some(Failure::Moved(_)));
    if claim.fingerprint != first.claim.fingerprint && !is_move {
        return Verdict::KeyReused;
    }
    Verdict::Earlier {
        outcome: first.outcome,
        token: first.token,
        barrier: first.barrier.then_some(first.time),
    }
}
