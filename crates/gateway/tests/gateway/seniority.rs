//! Retries in an overload, when other clients send the same call.

use std::time::Duration;

use hence_gateway::Call;
use hence_wire::message::invoke::Refusal;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::Executor;

/// Offers five times the capacity, and sends `own` in the middle of that. Returns its status.
fn status_in_flood(rig: &mut Rig, own: Call<&str>) -> u16 {
    let mut ticket = None;
    loop {
        for _ in 0..5 {
            let arguments = rig.calls.len().to_string();
            rig.send(Call { arguments: &arguments, ..call(own.function, None) });
        }
        let ticket = *ticket.get_or_insert_with(|| rig.send(own));
        rig.run(1);
        if let Some(status) = rig.calls[ticket].status {
            return status;
        }
    }
}

/// A gateway that sheds calls of the function.
fn shedding(function: &str) -> Rig {
    let mut rig = Rig::new(1, MILLISECOND);
    flood_until(&mut rig, function, Duration::from_secs(2));
    rig
}

fn flood_until(rig: &mut Rig, function: &str, end: Duration) {
    while rig.world.now() < end {
        status_in_flood(rig, Call { arguments: "[]", ..call(function, None) });
    }
}

#[test]
fn a_refused_write_is_answered_at_its_next_attempt_though_a_copy_has_had_its_turn() {
    let (mut rig, write) = (shedding("key"), Call { key: Some("a"), ..call("key", None) });
    assert_eq!([(); 4].map(|()| status_in_flood(&mut rig, write)), [429, 200, 200, 200]);
    let other = Call { arguments: "[1]", ..write };
    assert_eq!(status_in_flood(&mut rig, other), 429, "other arguments make no copy");
}

#[test]
fn a_key_with_other_arguments_spends_no_seniority_and_nor_does_an_attempt_that_times_out() {
    let write = Call { key: Some("a"), ..call("key", None) };
    for between in [Call { arguments: "[1]", ..write }, Call { timeout: Some(MILLISECOND), ..write }] {
        let mut rig = shedding("key");
        let [first, _, last] = [write, between, write].map(|call| status_in_flood(&mut rig, call));
        assert_eq!([first, last], [429, 200]);
    }
}

#[test]
fn a_write_that_meets_full_disks_spends_no_seniority() {
    let (mut rig, write) = (shedding("key"), Call { key: Some("a"), ..call("key", None) });
    assert_eq!(status_in_flood(&mut rig, write), 429);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.refusal = Some(Refusal::StorageFull));
    assert_eq!(status_in_flood(&mut rig, write), 507);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| it.refusal = None);
    flood_until(&mut rig, "key", Duration::from_secs(3));
    assert_eq!(status_in_flood(&mut rig, write), 200);
}

#[test]
fn a_lull_in_the_overload_takes_no_seniority_from_a_client_that_has_backed_off() {
    for (lull_millis, status) in [(5000, 200), (40_000, 429)] {
        let (mut rig, write) = (shedding("key"), Call { key: Some("a"), ..call("key", None) });
        assert_eq!(status_in_flood(&mut rig, write), 429);
        rig.run(lull_millis);
        let end = rig.world.now() + Duration::from_secs(2);
        flood_until(&mut rig, "key", end);
        assert_eq!(status_in_flood(&mut rig, write), status);
    }
}

/// Each write of the flood is served at another gateway once it is refused here, and is sent again ten seconds later.
#[test]
fn a_flood_of_late_copies_does_not_go_before_a_client_that_keeps_trying() {
    let mut rig = Rig::new(1, 2 * MILLISECOND);
    let mut count = 0;
    let mut flood = |rig: &mut Rig, millis| {
        for _ in 0..millis {
            for _ in 0..3 {
                count += 1;
                rig.send(Call { key: Some(&(count % 30_000).to_string()), ..call("key", None) });
            }
            rig.run(1);
        }
    };
    flood(&mut rig, 12_000);
    for own in ["a", "b", "c", "d", "e"] {
        let is_served = |_| {
            let ticket = rig.send(Call { key: Some(own), ..call("key", None) });
            flood(&mut rig, 500);
            rig.calls[ticket].status == Some(200)
        };
        assert!((0..2).any(is_served), "{own} is refused twice");
    }
}

#[test]
fn a_querys_key_keeps_equal_queries_with_no_token_from_spending_its_seniority() {
    let mut rig = shedding("echo");
    let statuses = ["first", "other", "first"]
        .map(|key| status_in_flood(&mut rig, Call { key: Some(key), ..call("echo", None) }));
    assert_eq!([statuses[0], statuses[2]], [429, 200]);
}

#[test]
fn an_equal_query_with_no_token_or_key_leaves_another_connection_its_seniority() {
    let mut rig = shedding("echo");
    let statuses = [0, 1, 0]
        .map(|number| status_in_flood(&mut rig, Call { connection: Some(number), ..call("echo", None) }));
    assert_eq!([statuses[0], statuses[2]], [429, 200]);
}

/// A balancer gives each attempt a new key.
#[test]
fn a_visitors_query_leaves_another_address_its_seniority() {
    let mut rig = shedding("open");
    let statuses = [(1, "a"), (2, "b"), (1, "c")].map(|(host, key)| {
        let (source, key) = (Some([192, 0, 2, host].into()), Some(key));
        status_in_flood(&mut rig, Call { bearer: "", source, key, ..call("open", None) })
    });
    assert_eq!(statuses, [429, 429, 200]);
}

#[test]
#[should_panic(expected = "the first client starts again")]
fn known_issue_an_equal_query_with_no_token_spends_anothers_seniority() {
    let mut rig = shedding("echo");
    let [first, _other, retry] = [(); 3].map(|()| status_in_flood(&mut rig, call("echo", None)));
    assert_eq!(first, 429);
    assert_eq!(retry, 200, "the first client starts again");
}
