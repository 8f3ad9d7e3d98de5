//! Requests that were held up while `hence delete` ran.

use hence_causal::{Time, View};
use hence_jobs::expiry::Expiry;
use hence_jobs::steps::Writer;
use hence_lattice::{Kind, Op};
use hence_ledger::Tuning;
use hence_wire::deletion::{Deletion, Finished};
use hence_wire::message::append::{Attempt, Verdict};

use crate::cluster::seconds;
use crate::script::{Script, stamp_of};

fn ask(script: &mut Script, key: u64, op: Op, snapshot: Time) -> Verdict {
    let mut attempt = Attempt { view: View::at(snapshot), ..script.attempt(key) };
    attempt.writes[0].op = op;
    script.ask(attempt)
}

#[test]
fn rule_880_no_write_from_before_a_deletion_is_saved_during_it_or_after_it() {
    let (mut script, put) = (Script::new(4, Tuning::default()), || Op::Assign(Some("1".into())));
    let before = script.write(1);
    let deletion = Deletion {
        family: Some("marks".into()),
        namespace: "app".into(),
        names: ["marks".into()].into(),
        command: 1,
    };
    script.edit(|map| drop(map.deletions.unfinished.insert("app".into(), deletion.clone())));
    script.wait(seconds(1));
    assert!(matches!(ask(&mut script, 2, put(), before.time()), Verdict::FamilyDeleted));
    let cleared = stamp_of(ask(&mut script, 3, Op::Clear, before.time())).time();

    script.edit(|map| {
        map.deletions.unfinished.clear();
        map.deletions.finished.push(Finished { app: "app".into(), deletion, cleared });
    });
    script.wait(seconds(1));
    script.destroy(script.members()[0]);
    script.await_next_epoch();
    stamp_of(ask(&mut script, 4, put(), cleared));
    for op in [put(), Op::Clear] {
        assert!(matches!(ask(&mut script, 2, op, before.time()), Verdict::FamilyDeleted));
    }
    for (key, family) in [(5, "marks"), (6, "others")] {
        let expiry = Expiry { family: family.into(), kind: Kind::Register, id: "4".into() };
        let attempt = Attempt { writes: vec![Writer::new("app").expire(&expiry, 1)], ..script.attempt(key) };
        assert_eq!(matches!(script.ask(attempt), Verdict::Saved(_)), family == "others");
    }
    script.expect_receipt(1, before);
}
