//! `hence verify` passes when every member has been read, and only then.

use std::cell::Cell;
use std::rc::Rc;

use hence_causal::Time;
use hence_ledger::{Auditor, Disk, Tuning};
use hence_simnet::Fate;
use hence_wire::map::{NodeId, Role};
use hence_wire::message::oversee::{Description, Oversee};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Address, Message, Peer};

use crate::cluster::{millis, seconds};
use crate::script::{Script, small};
use crate::slow_syncs::CHORES_WAIT;

#[test]
fn an_audit_outruns_the_expiry_of_receipts() {
    let mut script = Script::new(3, Tuning { table_bytes: 64, ..Tuning::default() });
    script.edit(|map| map.settings.receipt_life = seconds(20));
    for key in 0..400 {
        script.write(key);
        script.wait(millis(50));
    }
    // Reading every table now takes two seconds, and forty expire in that time.
    (0..3).for_each(|node| {
        let address = script.address(node);
        script.world.set_turn_time(address, millis(5)..millis(6));
    });
    let began = script.world.now();
    assert_eq!(script.audit(), [""; 0]);
    assert!(
        script.world.now() < began + seconds(15),
        "it passed only once there was nothing left to compare"
    );
}

#[test]
fn an_audit_takes_no_turn_for_each_table_of_receipts() {
    let mut script = Script::new(3, Tuning { table_bytes: 64, ..Tuning::default() });
    for key in 0..1000 {
        script.write(key);
        script.wait(millis(100));
    }
    for node in 0..3 {
        let address = script.address(node);
        script.world.set_turn_time(address, millis(5)..millis(6));
    }
    let began = script.world.now();
    assert_eq!(script.audit(), [""; 0]);
    assert!(script.world.now() < began + seconds(1), "it took {:?}", script.world.now() - began);
}

#[test]
fn a_former_members_late_sum_does_not_stand_in_for_its_successors() {
    let mut script = Script::new(4, Tuning::default());
    let (mut map, [first, second, former]) = (script.map(), script.members());
    let successor = (0..4).find(|node| ![first, second, former].contains(node)).expect("there are four");
    let nodes: Vec<Address> = (0..4).map(|_| script.world.add_probe("stand-in")).collect();
    for (id, &address) in (0..).zip(&nodes) {
        map.nodes.get_mut(&id).expect("it is in the map").roles = [(Role::Ledger, address)].into();
    }
    let mut epoch = script.epoch();
    (epoch.number, epoch.members[2].node) = (2, successor);
    let host = script.world.add_host("auditor");
    script.world.start(host, host.address(1), Auditor::new(map.into()));

    // Each answers on the connection that it was last asked on.
    let mut requesters: [Option<Peer>; 4] = [None; 4];
    let mut answer = |from: &[NodeId], answer: &Oversee| {
        script.wait(millis(10));
        for node in from.iter().map(|&node| node as usize) {
            requesters[node] =
                script.world.received(nodes[node]).pop().map(|(peer, _)| peer).or(requesters[node]);
            script.world.send(nodes[node], requesters[node].expect("it was asked"), answer.clone());
        }
        script.wait(millis(10));
        script.world.inspect::<Auditor>(host.address(1)).and_then(Auditor::outcome)
    };
    let (horizon, through) = Default::default();
    let description = Description { epoch, whole: true, saved: through, horizon };
    let described = Oversee::Described { ledger: 0, description: Box::new(description) };
    let digested = Oversee::Digested { ledger: 0, horizon, through, digest: Some(7) };
    answer(&[first], &described);
    answer(&[first, second, successor], &described);
    assert_eq!(answer(&[first, second, former], &digested), None);
    assert_eq!(answer(&[successor], &digested), Some(Vec::new()));
}

/// Members that hold nothing of these writes but tables of their receipts.
fn with_only_receipts(keys: impl Iterator<Item = u64>) -> Script {
    let mut script = Script::new(3, Tuning { table_bytes: 64, ..Tuning::default() });
    keys.for_each(|key| _ = script.write(key));
    script.wait(Tuning::default().trim_slack + seconds(1));
    script.registry.borrow_mut().trim = script.wall();
    script.wait(seconds(5));
    script
}

#[test]
fn an_audit_finds_sound_tables_that_hold_other_receipts() {
    let mut script = with_only_receipts(10..30);
    let twin = with_only_receipts((10..20).chain([99]).chain(21..30));
    script.kill(2);
    script.disk(2).restore(twin.disk(2).image());
    script.start(2);
    script.wait(seconds(3));
    assert_eq!(script.audit(), ["the members of ledger 0 differ"]);
}

#[test]
fn an_audit_finds_a_rotten_bit_anywhere_in_a_table_and_has_it_mended() {
    let mut script = with_only_receipts(0..5);
    let names = |script: &Script| script.disk(0).clone().list().unwrap();
    for byte in 0..300 {
        let table = names(&script).into_iter().find(|name| name.ends_with(".receipts")).unwrap();
        script.disk(0).corrupt_one_of(|name| name == table, byte << 16);
        assert_eq!(script.audit(), [""; 0]);
        assert!(!names(&script).contains(&table), "byte {byte} was passed over");
    }
}

/// Counts the messages from now on that are `wanted`.
fn count(script: &mut Script, wanted: impl Fn(&Message) -> bool + 'static) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    script.world.set_filter(move |envelope| {
        counter.set(counter.get() + u32::from(wanted(envelope.message)));
        Fate::Deliver
    });
    count
}

#[test]
fn records_are_added_up_before_they_are_trimmed_however_long_another_ledger_is_scrubbed() {
    let mut script = Script::with_ledgers(3, 2, small());
    for key in 0..200 {
        let attempt = script.attempt(key);
        script.submit_to(1, attempt);
        script.wait(millis(20));
    }
    let asked = count(&mut script, |it| matches!(it, Message::Oversee(Oversee::Digest { .. })));
    CHORES_WAIT.set(true);
    let (host, auditor) = (script.world.add_host("auditor"), Auditor::new(script.map().into()));
    script.world.start(host, host.address(1), auditor);
    script.wait(millis(200));
    script.registry.borrow_mut().trim = script.wall();
    script.wait(seconds(1));
    CHORES_WAIT.set(false);
    script.wait(seconds(2));
    assert_eq!(script.world.inspect::<Auditor>(host.address(1)).and_then(Auditor::outcome), Some(Vec::new()));
    assert_eq!(asked.get(), 6, "some member has been read twice");
}

#[test]
fn a_member_drops_its_work_for_an_audit_that_has_begun_again() {
    let mut script = with_only_receipts(0..5);
    let answers = count(&mut script, |it| matches!(it, Message::Oversee(Oversee::Digested { .. })));
    for _ in 0..3 {
        script.tell(0, Oversee::Digest { ledger: 0, horizon: Default::default(), through: Time::ZERO });
    }
    script.wait(seconds(1));
    assert_eq!(answers.get(), 1);
}

#[test]
fn a_copy_runs_a_few_pieces_ahead_of_a_busy_disk_and_is_whole_only_once_they_are_written() {
    for (tables, pieces) in [(4, 3..7), (40, 4..9)] {
        let mut script = with_only_receipts(0..tables);
        let is_piece =
            |it: &Message| matches!(it, Message::Replicate(Replicate { step: Step::Copy(Some(_), _), .. }));
        let copied = count(&mut script, is_piece);
        CHORES_WAIT.set(true);
        script.destroy(2);
        script.start(2);
        script.wait(seconds(3));
        assert!(pieces.contains(&copied.get()), "{} pieces are copied", copied.get());
        assert_eq!(script.audit(), ["ledger 0 has 2 of its 3 copies"]);
        CHORES_WAIT.set(false);
        assert_eq!(script.audit(), [""; 0]);
    }
}
