//! A gateway and its executors each lose half of their time, 5 to 40 ms at once, and calls come in clumps.

use std::ops::Range;
use std::time::Duration;

use hence_gateway::Call;
use hence_simnet::Random;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::Executor;

/// The calls a millisecond that the executors have the time for.
const CAPACITY: usize = 10;

struct Stuttering {
    rig: Rig,
    random: Random,
}

impl Stuttering {
    fn new(seed: u64) -> Stuttering {
        let mut rig = Rig::new(4, MILLISECOND / 5);
        for executor in rig.executors.clone() {
            rig.world.drive(executor, |it: &mut Executor, _| it.room = usize::MAX);
        }
        rig.offer(7, 500);
        Stuttering { rig, random: Random::new(seed) }
    }

    /// Offers `rate` calls a millisecond, and returns their tickets.
    fn offer(&mut self, rate: usize, millis: u32) -> Range<usize> {
        let Stuttering { rig, random } = self;
        let first = rig.calls.len();
        let threads = [rig.gateway].into_iter().chain(rig.executors.clone());
        let mut threads = Vec::from_iter(threads.map(|address| (address, false, Duration::ZERO)));
        let (mut due, mut next_clump) = (0, Duration::ZERO);
        for _ in 0..millis {
            let now = rig.world.now();
            for (address, is_stalled, until) in threads.iter_mut().filter(|(.., until)| now >= *until) {
                let (host, time) = (rig.world.host_of(*address), random.millis(5..41));
                (*is_stalled, *until) = (!*is_stalled, now + time);
                if *is_stalled && *address != rig.gateway {
                    rig.world.drive(*address, |it: &mut Executor, _| it.lose(time));
                }
                if *is_stalled { rig.world.pause(host) } else { rig.world.resume(host) }
            }
            due += rate;
            if threads[0].1 {
                rig.world.run_for(MILLISECOND);
                continue;
            }
            if now >= next_clump {
                for _ in 0..std::mem::take(&mut due) {
                    let user = random.below(1_000_000).to_string();
                    rig.send(Call { arguments: &user, ..call("echo", Some(&user)) });
                }
                next_clump = if random.one_in(50) { now + random.millis(50..101) } else { now };
            }
            rig.run(1);
        }
        threads.iter().for_each(|&(address, ..)| rig.world.resume(rig.world.host_of(address)));
        first..rig.calls.len()
    }

    fn served(&self, tickets: Range<usize>) -> usize {
        self.rig.calls[tickets].iter().filter(|sent| sent.status == Some(200)).count()
    }
}

#[test]
fn an_overload_is_served_as_far_as_there_is_time_and_refusals_end_with_it() {
    for seed in 1..=3 {
        let mut machine = Stuttering::new(seed);
        let [_, overload, _, after] = [(20, 1000), (20, 4000), (7, 1000), (7, 6000)]
            .map(|(tenths, millis)| machine.offer(CAPACITY * tenths / 10, millis));
        machine.rig.run(500);
        assert!(machine.served(overload) > 4000 * CAPACITY * 85 / 100);
        assert_eq!(machine.served(after.clone()), after.len());
    }
}
