//! A ledger that has lost some of its history never goes on, whatever an operator says.

use hence_causal::{Time, View};
use hence_lattice::Span;
use hence_ledger::{Damage, Disk, Image, Tuning};
use hence_wire::Settings;
use hence_wire::loss::Loss;
use hence_wire::map::{Epoch, NodeId};
use hence_wire::message::append::{Issued, Verdict};
use hence_wire::message::oversee::Oversee;
use hence_wire::message::publish::Publish;
use hence_wire::message::replicate::{Replicate, Step, Stretch};

use crate::clocks::{DAY, set_clocks};
use crate::cluster::{millis, seconds};
use crate::script::{Published, Script, small, stamp_of};
use crate::service::guarded;

const NO_DISK: &str = "no running node has a member's disk";
const A_HOLE: &str = "that no running node has";
/// Requests whose texts [`rot`] can find.
const VICTIM: u64 = 123_456_789;
const NEIGHBOURS: [u64; 2] = [314_159_265, 271_828_182];

pub fn dated(script: &mut Script, key: u64, date: Time) -> Verdict {
    issued(script, key, Issued::Dated(date))
}

fn issued(script: &mut Script, key: u64, issued: Issued) -> Verdict {
    let mut attempt = script.attempt(key);
    attempt.claim.issued = issued;
    script.ask(attempt)
}

/// An operator's command changes nothing, and the ledger says why and what else can be done.
#[track_caller]
pub fn expect_refusal(script: &mut Script, reason: &str) {
    let epoch = script.epoch().number;
    script.order_recovery();
    script.wait(seconds(20));
    assert!(matches!(script.request(99), Verdict::NotNow));
    assert_eq!(script.epoch().number, epoch);
    let waiting_for = script.waiting_for();
    let says_why = |it: &String| it.contains(reason) && it.contains("`hence restore`");
    assert!(waiting_for.iter().any(says_why), "{waiting_for:?}");
}

/// Starts a node on a disk that was thought to be lost.
fn bring_back(script: &mut Script, node: NodeId, image: Image) {
    script.kill(node);
    script.disk(node).restore(image);
    script.start(node);
    script.wait(seconds(2));
}

#[test]
fn no_retry_is_applied_again_after_every_disk_is_lost_whatever_its_key_and_the_clocks() {
    let kinds: [fn(Time) -> Issued; 4] = [
        Issued::After,
        |sent| Issued::Undated { sent },
        Issued::Dated,
        |now| Issued::Dated(now + seconds(60)),
    ];
    for (kind, clocks) in kinds.into_iter().flat_map(|kind| [0, -DAY, 7 * DAY].map(|clocks| (kind, clocks))) {
        let mut script = Script::new(6, Tuning::default());
        let key = kind(stamp_of(guarded(&mut script, 0, View::default())).time());
        let stamp = stamp_of(issued(&mut script, 1, key));
        set_clocks(&mut script, clocks);
        let members = script.members();
        let last = script.disk(members[0]).image();
        members.into_iter().for_each(|node| script.destroy(node));
        members.into_iter().for_each(|node| script.start(node));
        script.wait(seconds(2));
        // The last of these is after the latest key's date.
        for _ in 0..3 {
            expect_refusal(&mut script, NO_DISK);
            assert!(matches!(issued(&mut script, 1, key), Verdict::NotNow));
            assert!(matches!(guarded(&mut script, 2, View::default()), Verdict::NotNow));
            assert_eq!(script.replay().closed, Time::ZERO);
        }

        bring_back(&mut script, members[0], last);
        script.recover_from_the_last_disk();
        assert_eq!(stamp_of(issued(&mut script, 1, key)), stamp);
        assert_eq!(script.replay().keys, [0, 1]);
    }
}

/// Two members are away, and the third is back from an old image. Returns the time of a write that it lacks.
fn one_old_disk_is_left() -> (Script, Time) {
    let mut script = Script::new(6, Tuning::default());
    script.write(0);
    let members = script.members();
    let old = script.disk(members[0]).image();
    script.wait(seconds(1));
    let lacked = script.write(1).time();
    members.into_iter().for_each(|node| script.kill(node));
    bring_back(&mut script, members[0], old);
    (script, lacked)
}

#[test]
fn an_operator_cannot_go_on_from_a_disk_that_a_store_has_passed() {
    let (mut script, lacked) = one_old_disk_is_left();
    script.registry.borrow_mut().closed = lacked;
    expect_refusal(&mut script, "it had gone further than the disks");

    // Controllers forget that when they restart.
    script.registry.borrow_mut().closed = Time::ZERO;
    expect_refusal(&mut script, "it had gone further than the disks");
    (0..6).for_each(|node| script.start(node));
    script.wait(seconds(2));
    assert_eq!(script.replay().keys, [0, 1]);
}

#[test]
fn nor_do_three_members_go_on_by_themselves_from_such_disks() {
    let (mut script, lacked) = one_old_disk_is_left();
    script.registry.borrow_mut().closed = lacked;
    script.wait(seconds(1));
    script.members()[1..].iter().for_each(|&node| bring_back(&mut script, node, Image::default()));
    expect_refusal(&mut script, "it had gone further than the disks");
}

#[test]
fn a_last_copy_is_old_if_anyone_has_heard_of_a_later_entry_whatever_it_has_reserved() {
    let (mut script, lacked) = one_old_disk_is_left();
    script.registry.borrow_mut().saved.0 = vec![lacked];
    script.wait(seconds(1));
    script.members()[1..].iter().for_each(|&node| bring_back(&mut script, node, Image::default()));
    expect_refusal(&mut script, "it had gone further than the disks");
}

/// No store or controller remembers anything past the image, so all is as if the other two disks had been lost just as it was made.
#[test]
fn rule_945_a_last_disk_waits_for_an_operator_though_nobody_has_passed_it() {
    let (mut script, _) = one_old_disk_is_left();
    let [_, second, third] = script.members();
    let latest = script.disk(third).image();
    let expect_to_wait = |script: &mut Script| {
        script.wait(seconds(20));
        assert_eq!(script.epoch().number, 1);
        assert!(script.waiting_for().iter().any(|it| it.contains("`hence ledger recover 0` goes on")));
    };
    [second, third].into_iter().for_each(|node| bring_back(&mut script, node, Image::default()));
    expect_to_wait(&mut script);

    // This disk is as lonely, since the other that is left is older.
    bring_back(&mut script, third, latest);
    expect_to_wait(&mut script);
    script.recover();
    assert_eq!(script.replay().keys, [0, 1]);
}

#[test]
fn an_order_that_was_refused_is_not_carried_out_on_the_next_disk_to_come() {
    let (mut script, _) = one_old_disk_is_left();
    let [node, ..] = script.members();
    let old = script.disk(node).image();
    bring_back(&mut script, node, Image::default());
    expect_refusal(&mut script, NO_DISK);
    let [_, other, _] = script.members();
    bring_back(&mut script, other, old);
    script.wait(seconds(10));
    assert_eq!(script.epoch().number, 1);
}

#[test]
fn an_old_disk_does_not_vouch_for_a_longer_log_that_has_lost_its_end() {
    let (mut script, _) = one_old_disk_is_left();
    let [_, damaged, emptied] = script.members();
    let names = script.disk(damaged).clone().list().unwrap();
    script.disk(damaged).damage(names.iter().rfind(|it| it.ends_with(".log")).unwrap(), Damage::Truncated, 0);
    script.start(damaged);
    bring_back(&mut script, emptied, Image::default());
    expect_refusal(&mut script, NO_DISK);
}

#[test]
fn a_store_that_returns_from_past_a_recovery_stops_the_ledger() {
    let (mut script, lacked) = one_old_disk_is_left();
    let first = script.epoch();
    script.recover();
    let object = |script: &mut Script, start| {
        for node in script.members() {
            let step = Step::Objection(Epoch { start, ..first.clone() });
            script.tell(node, Replicate { ledger: 0, from: 5, step });
        }
        script.wait(millis(100));
    };
    let reservation = script.epoch().start;
    assert!(reservation < lacked, "it has not started at the disk's reservation");
    object(&mut script, reservation);
    script.write(2);
    object(&mut script, lacked);
    expect_refusal(&mut script, "has forked");
}

/// It would come above the old disk's reservation, and then be taken for one that had been there before.
#[test]
fn a_follower_gets_no_record_until_its_map_has_the_recovery() {
    let (mut script, _) = one_old_disk_is_left();
    script.recover();
    script.write(2);
    assert_eq!(follow(&mut script, 1, Time::ZERO), Published::default());
    assert_eq!(follow(&mut script, 2, Time::ZERO).keys, [0, 2]);
}

/// As a store may be that has been away since before an upgrade.
#[test]
fn a_follower_within_what_an_earlier_release_gave_up_is_told_that_it_is_trimmed() {
    let mut script = Script::new(3, Tuning::default());
    let [after, through] = [0, 1].map(|key| script.write(key).time());
    let loss = Loss { part: None, stretch: Stretch { after, through }, date: through };
    script.edit(|map| map.ledgers[0].losses.push(loss));
    (0..3).for_each(|node| script.kill(node));
    (0..3).for_each(|node| script.start(node));
    script.write(2);
    assert!([Time::ZERO, after].into_iter().all(|after| follow(&mut script, 2, after).trimmed));
    assert_eq!(follow(&mut script, 2, through).keys, [2]);
    for date in [after, through + seconds(60)] {
        assert!(matches!(dated(&mut script, 3, date), Verdict::KeyExpired));
    }
    let date = script.wall() + seconds(1);
    stamp_of(dated(&mut script, 3, date));
}

#[test]
fn a_key_whose_receipt_an_earlier_release_may_have_given_up_does_not_skip_its_old_ledger() {
    let mut script = Script::new(3, Tuning::default());
    let [after, through] = [0, 1].map(|key| script.write(key).time());
    let loss = Loss { part: None, stretch: Stretch { after, through }, date: through };
    script.edit(|map| map.ledgers[0].losses.push(loss));
    (0..3).for_each(|node| script.kill(node));
    (0..3).for_each(|node| script.start(node));
    script.write(2);
    script.edit(|map| map.grow_ledgers(2));
    script.wait(seconds(3));
    let registry = script.registry.borrow();
    let mut reports = registry.reports.values().flat_map(|it| &it.leading);
    let cutover = reports.find(|it| it.ledger == 0).unwrap().cutover.unwrap();
    assert!([after, through + seconds(60)].into_iter().all(|date| cutover.dates.contains(date)));
}

#[test]
fn a_leader_sends_no_batch_after_a_growth_until_its_disk_has_the_counts() {
    let mut script = Script::new(3, Tuning::default());
    script.write(0);
    let disk = script.disk(script.members()[0]).clone();
    script.hold(move |_, step| {
        if matches!(step, Step::Batch(batch) if batch.epoch == 2 && batch.after > Time::ZERO) {
            let file = disk.clone().read("0.epoch", 0, u32::MAX as usize).unwrap();
            let text = String::from_utf8_lossy(&file);
            assert!(text.contains(r#""counts":[1,2]"#), "{text}");
        }
        false
    });
    script.edit(|map| map.grow_ledgers(2));
    script.await_next_epoch();
    assert!(matches!(script.request(1), Verdict::Moved { to: 1, .. }));
}

#[test]
fn an_added_ledger_goes_on_from_its_disks_only_once_the_cutover_shows_that_they_are_not_old() {
    for are_old in [false, true] {
        let mut script = Script::new(3, Tuning::default());
        script.edit(|map| map.grow_ledgers(2));
        script.await_next_epoch();
        script.wait(seconds(1));
        let reports = script.registry.borrow().reports.clone().into_values();
        let cutover = reports.flat_map(|it| it.leading).find(|it| it.ledger == 0).unwrap().cutover;
        let mut images = [0, 1, 2].map(|node| script.disk(node).image());
        script.wait(seconds(2));
        if !are_old {
            images = [0, 1, 2].map(|node| script.disk(node).image());
        }
        (0..3).for_each(|node| script.kill(node));
        script.registry.borrow_mut().closed = script.wall() - millis(500);
        (0..).zip(images).for_each(|(node, image)| bring_back(&mut script, node, image));
        script.wait(seconds(5));
        assert_eq!(script.map().ledgers[1].number, 1);

        script.edit(|map| map.growths[0].cutover = cutover);
        script.wait(seconds(5));
        assert_eq!(script.map().ledgers[1].number, if are_old { 1 } else { 2 });
    }
}

/// So many of its disks go back, and the others are emptied.
fn expect_an_added_ledger_to_wait(old: NodeId) {
    let mut script = Script::new(3, Tuning::default());
    script.edit(|map| map.grow_ledgers(2));
    script.await_next_epoch();
    script.wait(seconds(1));
    let mut files = Vec::new();
    for mut disk in (0..old).map(|node| script.disk(node).clone()) {
        let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with('1'));
        files.extend(names.map(|name| (disk.clone(), disk.read(&name, 0, usize::MAX).unwrap(), name)));
    }
    script.wait(seconds(2));
    (0..3).for_each(|node| script.kill(node));
    script.registry.borrow_mut().closed = script.wall() - millis(500);
    for (mut disk, mut bytes, name) in files {
        bytes.resize(disk.read(&name, 0, usize::MAX).unwrap().len(), 0);
        disk.commit(&name, 0, &bytes).unwrap();
    }
    (0..old).for_each(|node| script.start(node));
    (old..3).for_each(|node| bring_back(&mut script, node, Image::default()));
    if old == 1 {
        script.recover_from_the_last_disk();
        script.wait(seconds(2));
    }
    let reports = script.registry.borrow().reports.clone().into_values();
    let cutover = reports.flat_map(|it| it.leading).find(|it| it.ledger == 0).unwrap().cutover;
    script.edit(|map| map.growths[0].cutover = cutover);
    script.wait(seconds(5));
    assert_eq!(script.map().ledgers[1].number, 1, "it goes on");
    (0..3).for_each(|node| script.tell(node, Oversee::Recover { ledger: 1, epoch: 1 }));
    script.wait(seconds(10));
    assert_eq!(script.map().ledgers[1].number, 1, "it goes on for an operator");
    assert!(script.waiting_for().iter().any(|it| it.contains("ledger 1 cannot go on: it had gone further")));
}

#[test]
fn a_cutover_from_after_a_restart_does_not_vouch_for_an_added_ledgers_old_disks() {
    (1..=3).for_each(expect_an_added_ledger_to_wait);
}

fn follow(script: &mut Script, epoch: u64, after: Time) -> Published {
    let follow = Publish::Follow {
        ledger: 0,
        ledgers: 1,
        epoch,
        stream: 0,
        after: Some(after),
        spans: vec![Span::ALL],
    };
    script.tell(script.members()[0], follow);
    script.wait(millis(100));
    script.published()
}

#[test]
fn one_members_disk_is_enough_for_an_operator_and_costs_no_key() {
    for writes in [0, 3] {
        let mut script = Script::new(6, Tuning::default());
        let date = script.wall();
        (0..writes).for_each(|key| _ = script.write(key));
        set_clocks(&mut script, -DAY);
        script.wait(seconds(1));
        let (members, closed) = (script.members(), script.replay().closed);
        script.registry.borrow_mut().closed = closed;
        members.into_iter().for_each(|node| script.kill(node));
        script.start(members[2]);
        script.wait(seconds(2));
        script.recover();
        assert!(stamp_of(dated(&mut script, writes, date)).time() > closed);
        assert_eq!(script.replay().keys, Vec::from_iter(0..=writes));
    }
}

/// Changes the text of a request in these of a node's files.
fn rot(script: &Script, node: NodeId, key: u64, is_wanted: impl Fn(&String) -> bool) {
    let (mut disk, text) = (script.disk(node).clone(), key.to_string().into_bytes());
    for file in disk.list().unwrap().into_iter().filter(is_wanted) {
        let at = disk.read(&file, 0, usize::MAX).unwrap().windows(9).position(|it| it == text);
        at.into_iter().for_each(|at| disk.commit(&file, at as u64, b"0").unwrap());
    }
}

/// One batch rots on the last disk. It is found by a restart, by a read or by a scrub. The disk that returns has
/// lost the batches on either side, so the first must have kept those.
#[test]
fn nothing_is_published_past_a_hole_until_another_disk_fills_it() {
    let keys = [0, 1, 2, NEIGHBOURS[0], VICTIM, NEIGHBOURS[1], 6, 7, 8, 9];
    for (place, finder) in (0..3).flat_map(|place| ["restart", "read", "scrub"].map(|it| (place, it))) {
        let mut script = Script::new(3, Tuning { table_bytes: 1 << 20, segment_bytes: 1 << 20, ..small() });
        script.wait(millis(500));
        // With no pause, only the batch that rots says that the one before it was saved (rule 320).
        let mut stamps = Vec::from_iter(keys[..9].iter().map(|&key| script.write(key)));
        script.wait(seconds(1));
        stamps.push(script.write(9));
        // By now no member has the batch in memory.
        script.wait(millis(300));
        let survivor = script.members()[place];
        let lost = [1, 2].map(|other| (survivor + other) % 3);
        NEIGHBOURS.into_iter().for_each(|key| rot(&script, lost[0], key, |_| true));
        let other = script.disk(lost[0]).image();
        lost.into_iter().for_each(|node| script.destroy(node));
        rot(&script, survivor, VICTIM, |_| true);
        match finder {
            "restart" => script.kill(survivor),
            "scrub" => script.wait(Settings::default().scrub_rest + seconds(1)),
            _ => {}
        }
        (0..3).for_each(|node| script.start(node));
        script.wait(seconds(4));
        script.order_recovery();
        script.wait(seconds(10));
        assert!(script.waiting_for()[0].contains(A_HOLE), "{:?}", script.waiting_for());
        let published = script.replay();
        assert!(published.keys == keys[..4] && published.closed < stamps[4].time(), "{published:?}");
        assert!(!matches!(script.request(VICTIM), Verdict::Saved(_)));

        bring_back(&mut script, lost[0], other);
        keys.into_iter().zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
        assert_eq!((script.replay().keys, script.audit()), (keys.into(), Vec::new()));
    }
}

/// A record rots on every disk, though its receipt is sound. One member's files with these endings are then zeroed.
#[test]
fn a_hole_in_the_records_costs_no_receipt() {
    for endings in [&[".receipts"][..], &[".receipts", ".epoch"]] {
        let mut script = Script::new(3, Tuning { table_bytes: 1, ..small() });
        let stamps = Vec::from_iter((0..9).map(|key| {
            script.wait(millis(500));
            script.write(if key == 4 { VICTIM } else { key })
        }));
        script.wait(millis(200));
        for node in 0..3 {
            script.kill(node);
            rot(&script, node, VICTIM, |file| !file.ends_with(".receipts"));
        }
        let mut disk = script.disk(0).clone();
        for file in disk.list().unwrap().iter().filter(|file| endings.iter().any(|it| file.ends_with(it))) {
            let length = disk.read(file, 0, usize::MAX).unwrap().len();
            disk.commit(file, 0, &vec![0; length]).unwrap();
        }
        (0..3).for_each(|node| script.start(node));
        script.wait(seconds(4));
        script.order_recovery();
        script.wait(seconds(4));
        assert!(script.waiting_for()[0].contains(A_HOLE), "{:?}", script.waiting_for());
        [1, 2].into_iter().for_each(|node| bring_back(&mut script, node, Image::default()));
        script.wait(seconds(4));
        script.expect_receipt(VICTIM, stamps[4]);
    }
}
