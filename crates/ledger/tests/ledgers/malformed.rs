//! Nonsense from another node is dropped before it can reach a disk, or an assertion.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_lattice::{Origin, Record};
use hence_ledger::Tuning;
use hence_wire::message::append::{Attempt, Commit};
use hence_wire::message::replicate::{Batch, Entry, Marks, Replicate, Step};

use crate::cluster::millis;
use crate::script::Script;

fn entry_at(time: Time, Attempt { claim, guard, outcome, purpose, .. }: Attempt) -> Arc<Entry> {
    let Commit { writes, barrier, .. } = purpose.into_commit().unwrap();
    let origin = Origin::new(Stamp::new(time, 0), View::default());
    Arc::new(Entry { record: Arc::new(Record { origin, writes }), claim, guard, outcome, barrier })
}

#[test]
fn a_batch_that_is_out_of_order_is_dropped() {
    for steps in [[2, 1], [1, 1]] {
        let mut script = Script::new(3, Tuning::default());
        let after = script.write(0).time();
        let [leader, backup, _] = script.members();
        let entries = steps.map(|step| entry_at(Time(after.0 + step), script.attempt(9))).to_vec();
        let batch = Batch { epoch: script.epoch().number, after, entries, marks: Marks::default() };
        script.tell(backup, Replicate { ledger: 0, from: leader, step: Step::Batch(batch) });
        script.wait(millis(20));
        script.write(1);
        script.wait(millis(200));
        assert_eq!((script.replay().keys, script.audit()), (vec![0, 1], Vec::new()));
    }
}
