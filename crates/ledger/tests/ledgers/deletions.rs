//! Requests that were held up while `hence delete` ran.

use hence_causal::{Time, View};
use hence_lattice::Op;
use hence_ledger::Tuning;
use hence_simnet::Fate;
use hence_wire::Message;
use hence_wire::deletion::{Deletion, Finished};
use hence_wire::message::append::{Attempt, Verdict};
use hence_wire::message::control::Control;

use crate::cluster::seconds;
use crate::script::{Script, stamp_of};

fn ask(script: &mut Script, key: u64, op: Op, snapshot: Time) -> Verdict {
    let mut attempt = Attempt { view: View::at(snapshot), ..script.attempt(key) };
    attempt.writes_mut()[0].op = op;
    script.ask(attempt)
}

fn begin_deletion(script: &mut Script) {
    let deletion = Deletion {
        family: Some("marks".into()),
        namespace: "app".into(),
        names: ["marks".into()].into(),
        command: 1,
    };
    script.edit(|map| drop(map.deletions.unfinished.insert("app".into(), deletion)));
    script.wait(seconds(1));
}

/// Clears a key as the command does, whose records are no requests, and returns when that was.
fn end_deletion(script: &mut Script) -> Time {
    let mut clear = script.attempt(3);
    clear.claim.fingerprint = 0;
    clear.writes_mut()[0].op = Op::Clear;
    let cleared = stamp_of(script.ask(clear)).time();
    script.edit(|map| {
        let (app, deletion) = map.deletions.unfinished.pop_first().unwrap();
        map.deletions.finished.push(Finished { app, deletion, cleared });
    });
    cleared
}

#[test]
fn rule_880_no_write_from_before_a_deletion_is_saved_during_it_or_after_it() {
    let (mut script, put) = (Script::new(4, Tuning::default()), || Op::Assign(Some("1".into())));
    let before = script.write(1);
    begin_deletion(&mut script);
    assert!(matches!(ask(&mut script, 2, put(), before.time()), Verdict::FamilyDeleted));
    let cleared = end_deletion(&mut script);
    script.wait(seconds(1));
    script.destroy(script.members()[0]);
    script.await_next_epoch();
    stamp_of(ask(&mut script, 4, put(), cleared));
    for op in [put(), Op::Clear, Op::Expire(Time(1))] {
        assert!(matches!(ask(&mut script, 2, op, before.time()), Verdict::FamilyDeleted));
    }
    script.expect_receipt(1, before);
}

/// Another ledger may have heard, and saved a write to the family that has been declared again.
#[test]
fn rule_880_a_ledger_that_has_not_heard_of_a_deletions_end_saves_no_held_up_clear() {
    let mut script = Script::new(3, Tuning::default());
    let before = script.write(1).time();
    begin_deletion(&mut script);
    script.world.set_filter(|envelope| match envelope.message {
        Message::Control(Control::Map(_)) => Fate::Hold,
        _ => Fate::Deliver,
    });
    end_deletion(&mut script);
    let verdict = ask(&mut script, 2, Op::Clear, before);
    assert!(matches!(verdict, Verdict::FamilyDeleted), "{verdict:?}");
}

#[test]
fn rule_880_holds_once_the_map_has_forgotten_the_deletion() {
    let (mut script, put) = (Script::new(3, Tuning::default()), || Op::Assign(Some("1".into())));
    let before = script.write(1).time();
    begin_deletion(&mut script);
    let cleared = end_deletion(&mut script);
    script.edit(|map| {
        map.deletions.finished[0].deletion.names.extend((0..1000).map(|it| format!("{it:0100}").into()));
        map.deletions.trim();
        assert_eq!(map.deletions.finished, []);
    });
    script.wait(seconds(1));
    assert!(matches!(ask(&mut script, 2, put(), before), Verdict::FamilyDeleted));
    stamp_of(ask(&mut script, 4, put(), cleared));
}
