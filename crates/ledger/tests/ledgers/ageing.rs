//! Hours of steady writes, over which nothing that a write costs or leaves behind may grow.

use hence_causal::View;
use hence_ledger::{Counts, MemoryDisk, Tuning};
use hence_wire::message::append::{Attempt, Claim, Issued, Verdict};

use crate::cluster::{millis, seconds};
use crate::script::Script;

/// Writes come in bursts, one of which fills a table.
const BURST: u64 = 256;
const BURSTS_AN_HOUR: u64 = 360;
/// How many receipts a member holds once it is an hour old.
const LIVE: f64 = (BURST * BURSTS_AN_HOUR) as f64;

/// What a stretch of writes cost, and what was left after it. Each figure is for one member.
#[derive(Debug)]
struct Wear {
    files: f64,
    memory_bytes: f64,
    disk_bytes: f64,
    written_a_write: f64,
    /// These two are the leader's, as only it looks for receipts.
    reads_a_write: f64,
    steps_a_write: f64,
}

struct Ageing {
    script: Script,
    next_key: u64,
    /// The bytes that have been allocated since the start, and not freed.
    heap_bytes: i64,
}

impl Ageing {
    /// A receipt has its usual life. Timers are slow, so that idle hours are quick to simulate.
    fn new(nodes: u32) -> Ageing {
        let tuning = Tuning {
            reservation: seconds(6),
            segment_bytes: 64 << 10,
            recent_bytes: 64 << 10,
            table_bytes: 64 * BURST as usize,
            ..Tuning::default()
        };
        let mut script = Script::new(nodes, tuning);
        script.edit(|map| (map.settings.tick, map.settings.suspect_after) = (millis(500), seconds(3)));
        script.wait(seconds(10));
        Ageing { script, next_key: 0, heap_bytes: 0 }
    }

    /// Counts the memory that `work` takes and frees. The whole cluster is on the test's thread.
    fn measured(&mut self, work: impl FnOnce(&mut Ageing)) {
        let heap = allocation_counter::measure(|| work(self));
        self.heap_bytes += heap.bytes_current;
    }

    /// Keys are of every kind in turn. Some writes have a guard of their own, and some share one.
    fn attempt(&mut self, key: u64) -> Attempt {
        let (attempt, now) = (self.script.attempt(key), self.script.wall());
        let issued =
            [Issued::Unknown, Issued::Unknown, Issued::Dated(now), Issued::After(now)][key as usize % 4];
        let guard = key.is_multiple_of(32).then_some(u128::from(key).saturating_mul(u128::from(key % BURST)));
        Attempt { claim: Claim { issued, ..attempt.claim }, guard, view: View::at(now), ..attempt }
    }

    fn burst(&mut self) {
        let leader = self.script.members()[0];
        for key in self.next_key..self.next_key + BURST {
            let attempt = self.attempt(key);
            self.script.submit(leader, attempt);
        }
        self.next_key += BURST;
        self.script.wait(seconds(3600 / BURSTS_AN_HOUR));
        let saved = self.script.verdicts().into_iter().filter(|it| matches!(it, Verdict::Saved(_)));
        assert_eq!(saved.count() as u64, BURST);
        self.script.registry.borrow_mut().trim = self.script.wall();
    }

    fn total(&self, figure: impl Fn(&MemoryDisk) -> u64) -> f64 {
        self.script.disks.iter().map(figure).sum::<u64>() as f64
    }

    fn leaders_work(&self) -> (Counts, f64) {
        let leader = self.script.members()[0];
        let gauges = &self.script.registry.borrow().reports[&leader].gauges;
        let steps = gauges.iter().find(|(name, _)| name == "ledger_0_receipt_steps");
        (self.script.disk(leader).counts(), steps.expect("the leader reports it").1)
    }

    fn write_for(&mut self, minutes: u64) -> Wear {
        let written = |this: &Ageing| this.total(|disk| disk.counts().bytes_written);
        let (written_before, (counts_before, steps_before)) = (written(self), self.leaders_work());
        let bursts = BURSTS_AN_HOUR * minutes / 60;
        (0..bursts).for_each(|_| self.measured(Ageing::burst));

        let (writes, (counts, steps)) = ((bursts * BURST) as f64, self.leaders_work());
        let on_disks = self.total(|disk| disk.bytes() as u64);
        Wear {
            files: self.total(|disk| disk.files() as u64) / 3.0,
            memory_bytes: (self.heap_bytes as f64 - on_disks) / 3.0,
            disk_bytes: on_disks / 3.0,
            written_a_write: (written(self) - written_before) / 3.0 / writes,
            reads_a_write: (counts.reads - counts_before.reads) as f64 / writes,
            steps_a_write: (steps - steps_before) / writes,
        }
    }

    /// A key from this many minutes ago must still have its receipt.
    fn expect_receipt(&mut self, minutes: u64) {
        let key = self.next_key - BURST * BURSTS_AN_HOUR * minutes / 60 + 1;
        assert!(matches!(self.script.request(key), Verdict::Earlier { .. }));
    }
}

#[track_caller]
fn expect_bounded(wear: &Wear) {
    assert!(wear.reads_a_write < 0.01 && wear.steps_a_write < 200.0, "{wear:?}");
    assert!(wear.files < 1.1 * BURSTS_AN_HOUR as f64, "{wear:?}");
    assert!(wear.memory_bytes < 16.0 * LIVE && wear.disk_bytes < 64.0 * LIVE, "{wear:?}");
    assert!(wear.written_a_write < 150.0, "{wear:?}");
}

#[test]
fn hours_of_writes_cost_and_leave_no_more_than_the_first() {
    let mut ageing = Ageing::new(3);
    let young = ageing.write_for(1);
    let hours = Vec::from_iter((0..6).map(|_| ageing.write_for(60)));
    hours.iter().for_each(expect_bounded);
    let [_, early, .., late] = &hours[..] else { unreachable!() };
    assert!(late.memory_bytes < 1.05 * early.memory_bytes && late.disk_bytes < 1.05 * early.disk_bytes);
    ageing.measured(|it| it.expect_receipt(59));

    // Once the writes stop, their receipts go, and so does the memory that they took.
    ageing.measured(|it| it.script.wait(seconds(4500)));
    let left = ageing.write_for(1);
    let grown = |wear: &Wear| wear.memory_bytes - young.memory_bytes;
    assert!(left.files < 20.0 && grown(&left) < grown(late) / 5.0, "{young:?}, and then {left:?}");
}

#[test]
fn a_member_that_joins_or_restarts_after_an_hour_leads_as_cheaply() {
    let mut ageing = Ageing::new(4);
    ageing.write_for(60);
    let first_members = ageing.script.members();
    ageing.measured(|ageing| {
        ageing.script.destroy(first_members[0]);
        ageing.script.wait(seconds(60));
        for node in &first_members[1..] {
            ageing.script.kill(*node);
            ageing.script.start(*node);
            ageing.script.wait(seconds(30));
        }
        ageing.expect_receipt(50);
    });
    expect_bounded(&ageing.write_for(2));
    assert_eq!(ageing.script.audit(), Vec::<String>::new());
}
