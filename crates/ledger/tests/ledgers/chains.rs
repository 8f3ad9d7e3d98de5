//! Attempts that have run on the unsaved writes of others with their guard.

use hence_causal::View;
use hence_ledger::Tuning;
use hence_wire::message::append::{Attempt, Follows, Link, Verdict};

use crate::cluster::seconds;
use crate::script::{Script, stamp_of};

/// A run of the request with this key, which follows another run and has so many `unsaved` records.
fn link(script: &mut Script, key: u64, run: u64, follows: Option<(u64, usize)>) -> Attempt {
    let link = Link { run, follows: follows.map(|(run, unsaved)| Follows { run, unsaved }) };
    Attempt { guard: Some(7), view: View::default(), link: Some(link), ..script.attempt(key) }
}

fn ask(script: &mut Script, key: u64, run: u64, follows: Option<(u64, usize)>) -> Verdict {
    let attempt = link(script, key, run, follows);
    script.ask(attempt)
}

#[test]
fn a_link_is_saved_as_having_seen_those_before_it_and_its_receipt_outlives_the_leader() {
    let mut script = Script::new(4, Tuning::default());
    let leader = script.members()[0];
    for run in 0..40 {
        let attempt = link(&mut script, run, run, (run > 0).then(|| (run - 1, run as usize)));
        script.submit(leader, attempt);
    }
    script.wait(seconds(1));
    let mut verdicts = script.verdicts().into_iter();
    let mut stamps = vec![stamp_of(verdicts.next().unwrap())];
    for verdict in verdicts {
        let Verdict::Chained(origin) = verdict else { panic!("{verdict:?}") };
        assert_eq!(origin.view.references(), stamps);
        stamps.push(origin.stamp);
    }
    (0..4).for_each(|node| script.kill(node));
    (0..4).for_each(|node| script.start(node));
    script.wait(seconds(3));
    let retry = ask(&mut script, 39, 39, Some((38, 39)));
    assert!(matches!(&retry, Verdict::Earlier { token, .. } if token.references() == stamps), "{retry:?}");
    assert!(matches!(ask(&mut script, 40, 40, Some((39, 40))), Verdict::Behind(_)));
}

#[test]
fn rule_660_a_link_does_not_count_after_another_run_of_the_request_that_it_read() {
    let mut script = Script::new(3, Tuning::default());
    stamp_of(ask(&mut script, 0, 100, None));
    assert!(matches!(ask(&mut script, 0, 200, None), Verdict::Earlier { .. }));
    assert!(matches!(ask(&mut script, 1, 201, Some((200, 1))), Verdict::Behind(_)));
    assert!(matches!(ask(&mut script, 2, 101, Some((100, 1))), Verdict::Chained(_)));
    assert!(matches!(ask(&mut script, 3, 102, Some((100, 1))), Verdict::Behind(_)), "a chain has forked");
}

#[test]
fn rule_660_a_link_does_not_count_if_its_snapshot_has_what_it_read_as_unsaved() {
    let mut script = Script::new(3, Tuning::default());
    let view = View::at(stamp_of(ask(&mut script, 0, 100, None)).time());
    let attempt = Attempt { view, ..link(&mut script, 1, 101, Some((100, 1))) };
    assert!(matches!(script.ask(attempt), Verdict::Behind(_)));
}
