//! One user's flood holds up no other.

use std::time::Duration;

use hence_gateway::Call;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::STUCK;

/// Floods one executor with ten times what it can serve, for 8 s, beside other users who together take a twentieth of it.
/// Returns the longest that one of those waited after the first second, and how many of the flood's calls were served.
fn flood(cost: Duration) -> (Duration, usize) {
    let (mut rig, mut flood, mut others) = (Rig::new(1, cost), Vec::new(), Vec::new());
    for round in 0..8000 / cost.as_millis() {
        flood.extend([(); 10].map(|()| rig.send(Call { user: Some("eve"), ..call("echo", None) })));
        if round % 20 == 0 {
            others.push(rig.send(Call { user: Some(&round.to_string()), ..call("echo", None) }));
        }
        rig.run(cost.as_millis() as u32);
    }
    rig.run(6000);
    assert!(flood.iter().all(|&it| matches!(rig.calls[it].status, Some(200 | 429))));
    assert!(others.iter().all(|&it| rig.calls[it].status == Some(200) && rig.calls[it].took < 20 * cost));
    let longest = others[others.len() / 8..].iter().map(|&it| rig.calls[it].took).max().unwrap();
    (longest, flood.iter().filter(|&&it| rig.calls[it].status == Some(200)).count())
}

#[test]
fn a_users_flood_gets_only_what_the_others_leave() {
    for (cost, allowed) in [(MILLISECOND, 20 * MILLISECOND), (20 * MILLISECOND, 120 * MILLISECOND)] {
        let (longest, served) = flood(cost);
        assert!(longest <= allowed, "another user waited {longest:?} behind calls of {cost:?}");
        assert!(
            cost * served as u32 > Duration::from_secs(7),
            "the executor idled: {served} calls of {cost:?}"
        );
    }
}

#[test]
fn a_users_burst_is_served_whole_while_executors_die() {
    let mut rig = Rig::new(3, MILLISECOND);
    (0..1000).for_each(|_| _ = rig.send(Call { user: Some("ada"), ..call("echo", Some("ada")) }));
    for victim in 0..2 {
        rig.run(100);
        rig.world.kill(rig.world.host_of(rig.executors[victim]));
    }
    rig.run(3000);
    assert!(rig.slowest(0..1000) < Duration::from_secs(2));
}

#[test]
fn one_users_large_calls_leave_the_app_room_for_others() {
    let (mut rig, large) = (Rig::new(1, 100 * MILLISECOND), format!("{:?}", "x".repeat(3 << 20)));
    (0..100).for_each(|_| _ = rig.send(Call { user: Some("eve"), arguments: &large, ..call("echo", None) }));
    let other = rig.send(Call { user: Some("ada"), arguments: &large, ..call("echo", None) });
    rig.run(2000);
    assert_eq!([rig.calls[other - 1].status, rig.calls[other].status], [Some(429), Some(200)]);
}

/// Sends a call of a user who has four others of its function under way. Those stall, as if their ledger had no leader.
fn send_behind_stalled_calls(rig: &mut Rig) -> usize {
    let adas = Call { user: Some("ada"), ..call("key", None) };
    (0..4).for_each(|_| _ = rig.send(Call { arguments: STUCK, ..adas }));
    rig.send(adas)
}

#[test]
fn a_call_waits_behind_its_users_others_for_five_seconds_at_most() {
    let mut rig = Rig::new(1, MILLISECOND);
    let last = send_behind_stalled_calls(&mut rig);
    rig.run(5500);
    assert!(matches!(rig.calls[last].status, Some(200 | 429)));
}

#[test]
fn a_users_stalled_calls_do_not_keep_out_those_that_can_be_served() {
    let mut rig = Rig::new(1, MILLISECOND);
    let last = send_behind_stalled_calls(&mut rig);
    rig.run(5500);
    assert!(rig.calls[last].status == Some(200), "it was not served");
}

#[test]
fn a_flood_with_no_credential_holds_up_no_such_caller_at_another_address() {
    let mut rig = Rig::new(1, 20 * MILLISECOND);
    let from = |host: u8| Call { bearer: "", source: Some([192, 0, 2, host].into()), ..call("open", None) };
    (0..6000).for_each(|_| _ = rig.send(from(1)));
    let other = rig.send(from(2));
    rig.run(1000);
    assert_eq!([rig.calls[other - 1].status, rig.calls[other].status], [Some(429), Some(200)]);
}
