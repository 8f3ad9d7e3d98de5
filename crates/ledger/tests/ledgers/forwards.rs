//! Receipts that only send a request on to another guard.

use hence_ledger::Tuning;
use hence_wire::failure::Failure;
use hence_wire::message::append::{Attempt, Purpose, Verdict};

use crate::cluster::seconds;
use crate::script::{Script, stamp_of};

fn forward(script: &mut Script, guard: u128, renews: bool) -> Verdict {
    let purpose = if renews { Purpose::Renew } else { Purpose::commit(Vec::new()) };
    let attempt = Attempt { outcome: Failure::Moved(guard).into(), purpose, ..script.attempt(1) };
    script.ask(attempt)
}

#[track_caller]
fn assert_leads_to(verdict: Verdict, guard: u128) {
    assert!(
        matches!(&verdict, Verdict::Earlier { outcome, .. } if *outcome == Failure::Moved(guard).into()),
        "{verdict:?}"
    );
}

#[test]
fn a_move_does_not_use_up_its_key() {
    let mut script = Script::new(3, Tuning::default());
    stamp_of(forward(&mut script, 7, false));
    let mut other = script.attempt(1);
    other.claim.fingerprint += 1;
    assert_leads_to(script.ask(other), 7);
}

#[test]
fn rule_672_a_move_that_is_saved_again_has_a_new_life_and_no_new_address() {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| map.settings.receipt_life = seconds(60));
    let [first, _] = [stamp_of(forward(&mut script, 7, false)), script.write(2)];
    script.wait(seconds(55));
    assert_leads_to(forward(&mut script, 8, true), 7);
    assert!(stamp_of(forward(&mut script, 7, true)) > first);
    script.wait(seconds(55));
    // A receipt of the same age has gone.
    script.write(2);
    assert_leads_to(forward(&mut script, 8, false), 7);
}
