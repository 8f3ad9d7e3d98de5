//! Hosts take half of the time of every serving machine's threads, and calls come in clumps.

use std::ops::Range;
use std::time::Duration;

use hence_simnet::Random;

use super::rig::{CAPACITY, MACHINES, MILLISECOND, Rig, SECOND};
use super::{USERS, simulate};

/// Offers pages at this share of the capacity that is left. Each host runs and stalls by turns, for 5 to 40 ms at a time.
fn offer_in_clumps(rig: &mut Rig, random: &mut Random, share: f64, length: Duration) -> Range<Duration> {
    let span = rig.cluster.world.now()..rig.cluster.world.now() + length;
    let hosts = (0..MACHINES).flat_map(|machine| rig.serving(machine));
    let mut hosts = Vec::from_iter(hosts.map(|host| (host, false, span.start)));
    let (mut due, mut next_clump) = (0.0, span.start);
    while rig.cluster.world.now() < span.end {
        let now = rig.cluster.world.now();
        for (host, is_stalled, until) in hosts.iter_mut().filter(|(.., until)| now >= *until) {
            (*is_stalled, *until) = (!*is_stalled, now + random.millis(5..41));
            if *is_stalled { rig.cluster.world.pause(*host) } else { rig.cluster.world.resume(*host) }
        }
        due += share * CAPACITY / 2.0 * MILLISECOND.as_secs_f64();
        if now >= next_clump {
            (0..due as usize).for_each(|_| _ = rig.arrive("page", random.within(USERS)));
            due = due.fract();
            next_clump = if random.one_in(50) { now + random.millis(50..101) } else { now };
        }
        rig.offer(&[], MILLISECOND);
    }
    hosts.iter().for_each(|&(host, ..)| rig.cluster.world.resume(host));
    span
}

fn random() -> Random {
    Random::new(std::env::var("HENCE_OVERLOAD_SEED").map_or(1, |seed| seed.parse().expect("a number")))
}

#[test]
fn machines_that_stutter_refuse_nothing_that_they_have_the_time_for() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let span = offer_in_clumps(&mut rig, &mut random(), 0.7, 15 * SECOND);
        rig.finish(span.start);
        rig.all(&span).assert_all_answered();
    });
}

#[test]
fn machines_that_stutter_serve_what_they_can_of_an_overload_and_stop_refusing_when_it_ends() {
    simulate(|round_trip| {
        let (mut rig, random) = (Rig::warm(round_trip, USERS), &mut random());
        let [onset, overload, _, after] = [(2.0, 1), (2.0, 5), (0.7, 1), (0.7, 8)]
            .map(|(share, seconds)| offer_in_clumps(&mut rig, random, share, seconds * SECOND));
        rig.finish(onset.start);
        assert!(rig.all(&overload).answered_a_second() > 0.85 * CAPACITY / 2.0, "{}", rig.all(&overload));
        rig.all(&after).assert_all_answered();
    });
}
