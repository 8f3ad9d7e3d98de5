//! What one app's waits may take: of the gateway's memory, of the executors' time, and of the [gateway's own](super::effort).
//!
//! Reruns queue by what they cost, and each queue gets the same share of that time. So a backlog of costly ones does not
//! stand before a cheap one. Within a queue users take turns, and none has all the places.

use std::net::IpAddr;
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::{Moment, SecretTable};

use super::entrance::Entrance;
use super::places::{Owner, Places};
use crate::rota::Rota;
use crate::{Problem, Ticket};

/// Reruns get one part in so many of the executors' time. All apps' together get as much of the gateway's.
const TIME_SHARE: u32 = 4;
/// They may run ahead of that by this long, so that a burst of changes is not slowed.
const BURST: Duration = Duration::from_secs(1);
/// The longest that one rerun holds up all others. The rest of its cost holds up only its own user's costly ones.
const MAX_CHARGE: Duration = Duration::from_secs(1);
/// Where each queue but the first begins.
const COSTS: [Duration; 3] =
    [Duration::from_millis(1), Duration::from_millis(10), Duration::from_millis(100)];

/// An end user, with an address if they have no credential.
pub type Holder<'a> = (Option<&'a Text>, Option<IpAddr>);

#[derive(Default)]
struct Queue {
    waits: Rota<Owner, Ticket>,
    /// Its virtual time, as in fair queueing.
    used: Duration,
}

/// Memory, limited to so many MiB for the whole app, for callers with no credential together, and for one end user.
/// One address may have half of what the others with no credential have left.
#[derive(Default)]
pub struct Budget<const APP: usize, const ANONYMOUS: usize, const USER: usize> {
    bytes: usize,
    /// By the id of an end user, which is empty for those with no credential.
    users: SecretTable<Text, usize>,
    /// Of those with no credential.
    addresses: SecretTable<IpAddr, usize>,
}

impl<const APP: usize, const ANONYMOUS: usize, const USER: usize> Budget<APP, ANONYMOUS, USER> {
    /// Counts some memory, if there is room for it.
    pub fn hold(&mut self, (user, address): Holder, bytes: usize) -> bool {
        let has_room = self.bytes + bytes <= APP << 20
            && user.is_none_or(|user| {
                let limit = if user.is_empty() { ANONYMOUS } else { USER };
                let to_leave = address.map_or(0, |it| self.addresses.get(&it).unwrap_or(&0) + bytes);
                self.users.get(user).unwrap_or(&0) + bytes + to_leave <= limit << 20
            });
        if has_room {
            self.bytes += bytes;
            user.into_iter().for_each(|user| *self.users.entry(user.clone()).or_default() += bytes);
            address.into_iter().for_each(|it| *self.addresses.entry(it).or_default() += bytes);
        }
        has_room
    }

    /// Undoes a [`Budget::hold`].
    pub fn release(&mut self, (user, address): Holder, bytes: usize) {
        self.bytes -= bytes;
        deduct(&mut self.users, user, bytes);
        deduct(&mut self.addresses, address.as_ref(), bytes);
    }

    /// Counts `bytes` in place of what is `held`, or nothing if there is no room for them.
    pub fn resize(&mut self, holder: Holder, held: &mut usize, bytes: usize) -> Result<(), Problem> {
        self.release(holder, std::mem::take(held));
        self.hold(holder, bytes).then(|| *held = bytes).ok_or(Problem::TooManyWaits)
    }
}

fn deduct<Key: Eq + std::hash::Hash>(all: &mut SecretTable<Key, usize>, key: Option<&Key>, bytes: usize) {
    if let Some((key, held)) = key.and_then(|key| all.remove_entry(key))
        && held > bytes
    {
        all.insert(key, held - bytes);
    }
}

#[derive(Default)]
pub struct Quota {
    /// For questions and read sets.
    pub waits: Budget<512, 256, 8>,
    /// For the results and keys of batches whose other queries are still running.
    pub results: Budget<256, 64, 32>,
    pub entrance: Entrance,
    /// The waits that are due to run again.
    queues: [Queue; COSTS.len() + 1],
    /// The virtual time at which the latest rerun began.
    used: Duration,
    /// Those of the reruns under way.
    places: Places,
    /// When the reruns so far will have been paid for.
    paid_at: Moment,
    /// The same for their effort.
    effort_paid_at: Moment,
    /// When owners will have paid for what their reruns cost beyond [`MAX_CHARGE`], and how many more wait for that.
    debts: SecretTable<Owner, (Moment, u64)>,
}

impl Quota {
    fn queue_for(&mut self, cpu: Duration) -> &mut Queue {
        &mut self.queues[COSTS.partition_point(|&least| least <= cpu)]
    }

    /// Adds a wait whose run should take `cpu`.
    pub fn enqueue(&mut self, wait: Ticket, owner: &Owner, cpu: Duration) {
        let (used, queue) = (self.used, self.queue_for(cpu));
        queue.used = queue.used.max(used);
        queue.waits.push(owner.clone(), wait);
    }

    pub fn dequeue(&mut self) -> Option<Ticket> {
        let may = |owner: &Owner| self.places.has_room_for(owner);
        self.queues
            .iter_mut()
            .filter(|it| it.waits.callers().any(may))
            .min_by_key(|it| it.used)?
            .waits
            .pop(may)
    }

    /// When the next may run.
    pub fn next_rerun(&self) -> Moment {
        let mut owners = self.queues.iter().flat_map(|it| it.waits.callers());
        if self.places.is_full() || !owners.any(|owner| self.places.has_room_for(owner)) {
            return Moment::NEVER;
        }
        Moment(self.paid_at.max(self.effort_paid_at).0.saturating_sub(BURST.as_micros() as u64))
    }

    /// Whether it has reruns under way, or queued.
    pub fn is_busy(&self) -> bool {
        !self.places.is_empty() || self.next_rerun() < Moment::NEVER
    }

    /// Counts a rerun's effort, while so many apps [are busy](Quota::is_busy).
    pub fn charge(&mut self, effort: Duration, apps: u32, now: Moment) {
        self.effort_paid_at = self.effort_paid_at.max(now) + effort * TIME_SHARE * apps.max(1);
    }

    /// Counts a rerun that should take `cpu`, with so much `effort` at once, on a gateway that has so many `executors` to itself.
    /// Fails, with when to try again, if it is costly and its owner is in debt.
    pub fn begin_rerun(
        &mut self,
        owner: &Owner,
        (cpu, effort): (Duration, Duration),
        executors: u32,
        now: Moment,
    ) -> Result<(), Moment> {
        let executors = executors.max(1);
        let shared = cpu.min(MAX_CHARGE * executors / TIME_SHARE);
        if shared < cpu {
            self.debts.retain(|_, (paid_at, _)| *paid_at > now);
            if let Some((paid_at, waiting)) = self.debts.get_mut(owner) {
                // A microsecond apart, so that they wake in the order in which they came.
                *waiting += 1;
                return Err(*paid_at + Duration::from_micros(*waiting - 1));
            }
            self.debts.insert(owner.clone(), (now + (cpu - shared) * TIME_SHARE / executors, 0));
        }
        self.places.take(owner, effort);
        self.used = self.queue_for(cpu).used;
        self.queue_for(cpu).used += shared;
        self.paid_at = self.paid_at.max(now) + shared * TIME_SHARE / executors;
        Ok(())
    }

    /// Leaves a rerun only one of the places that it took for this `effort`.
    pub fn stall_rerun(&mut self, owner: &Owner, effort: &mut Duration) {
        self.places.give_back(owner, std::mem::take(effort));
        self.places.take(owner, *effort);
    }

    pub fn end_rerun(&mut self, owner: &Owner, effort: Duration) {
        self.places.give_back(owner, effort);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reruns_take_a_quarter_of_the_executors_time() {
        let (mut quota, mut cpu) = (Quota::default(), Duration::ZERO);
        quota.enqueue(0, &None, cpu);
        while quota.next_rerun() < Moment(0) + Duration::from_secs(99) {
            quota
                .begin_rerun(&None, (Duration::from_millis(1), Duration::ZERO), 2, quota.next_rerun())
                .unwrap();
            quota.end_rerun(&None, Duration::ZERO);
            cpu += Duration::from_millis(1);
        }
        assert_eq!(cpu, Duration::from_secs(2 * 100 / 4));
    }

    #[test]
    fn two_apps_reruns_take_an_eighth_of_the_gateways_time_each_however_many_executors_they_have() {
        let (mut quota, mut effort) = (Quota::default(), Duration::ZERO);
        quota.enqueue(0, &None, Duration::ZERO);
        while quota.next_rerun() < Moment(0) + Duration::from_secs(7) {
            quota.charge(Duration::from_millis(1), 2, quota.next_rerun());
            effort += Duration::from_millis(1);
        }
        assert_eq!(effort, Duration::from_secs(1));
    }

    #[test]
    fn cheap_reruns_pass_a_backlog_of_costly_ones_and_do_not_starve_it() {
        let (mut quota, costs) = (Quota::default(), [Duration::from_micros(100), Duration::from_millis(10)]);
        (0..1000).for_each(|_| quota.enqueue(1, &None, costs[1]));
        (0..1000).for_each(|_| quota.enqueue(0, &None, costs[0]));
        let mut runs = [0; 2];
        for _ in 0..505 {
            let kind = quota.dequeue().unwrap() as usize;
            quota.begin_rerun(&None, (costs[kind], Duration::ZERO), 1, Moment(0)).unwrap();
            quota.end_rerun(&None, Duration::ZERO);
            runs[kind] += 1;
        }
        assert_eq!(runs, [500, 5]);
    }

    #[test]
    fn a_costly_rerun_is_paid_for_by_its_own_user() {
        let (mut quota, [ada, bob]) = (Quota::default(), ["ada", "bob"].map(|id| Some(id.into())));
        let (now, cpu) = (Moment(0), Duration::from_secs(12));
        quota.begin_rerun(&ada, (cpu, Duration::ZERO), 1, now).unwrap();
        quota.enqueue(0, &bob, cpu);
        assert_eq!(quota.next_rerun(), now);
        assert_eq!(
            quota.begin_rerun(&ada, (cpu, Duration::ZERO), 1, now),
            Err(now + Duration::from_secs(47))
        );
        assert_eq!(quota.begin_rerun(&ada, (COSTS[0], Duration::ZERO), 1, now), Ok(()));
        assert_eq!(quota.begin_rerun(&bob, (cpu, Duration::ZERO), 1, now), Ok(()));
    }

    #[test]
    fn a_debtors_costly_reruns_wake_in_the_order_in_which_they_came() {
        let mut quota = Quota::default();
        let [first, second, third] = [(); 3]
            .map(|()| quota.begin_rerun(&None, (Duration::from_secs(1), Duration::ZERO), 1, Moment(0)));
        assert!(first.is_ok() && second.unwrap_err() < third.unwrap_err());
    }

    #[test]
    fn one_users_backlog_neither_stands_before_anothers_rerun_nor_takes_all_places() {
        let (mut quota, owners) = (Quota::default(), ["ada", "bob"].map(|id| Some(id.into())));
        (0..1000).for_each(|_| quota.enqueue(0, &owners[0], COSTS[0]));
        quota.enqueue(1, &owners[1], COSTS[0]);
        let mut begun = Vec::new();
        while let Some(wait) = quota.dequeue() {
            quota.begin_rerun(&owners[wait as usize], (COSTS[0], Duration::ZERO), 1, Moment(0)).unwrap();
            begun.push(wait);
        }
        assert_eq!((begun[1], begun.len(), quota.next_rerun()), (1, 17, Moment::NEVER));
    }

    #[test]
    fn few_reruns_of_much_effort_are_under_way_at_once() {
        let mut quota = Quota::default();
        quota.enqueue(0, &None, Duration::ZERO);
        for _ in 0..8 {
            assert_eq!(quota.next_rerun(), Moment(0));
            quota.begin_rerun(&None, (Duration::ZERO, Duration::from_millis(1)), 1, Moment(0)).unwrap();
        }
        assert_eq!(quota.next_rerun(), Moment::NEVER);
    }

    #[test]
    fn no_end_user_can_take_the_room_of_the_rest() {
        let (mut quota, [ada, bob, nobody]) = (Quota::default().waits, ["ada", "bob", ""].map(Text::from));
        let mut fill =
            |user| std::iter::repeat_n((), 1000).take_while(|()| quota.hold((user, None), 1 << 20)).count();
        assert_eq!([Some(&ada), Some(&nobody), Some(&bob), None].map(&mut fill), [8, 256, 8, 240]);
        (0..8).for_each(|_| quota.release((Some(&ada), None), 1 << 20));
        assert!(!quota.users.contains_key(&ada) && quota.hold((Some(&ada), None), 8 << 20));
    }

    #[test]
    fn no_address_can_take_the_room_of_other_callers_with_no_credential() {
        let (mut quota, nobody) = (Quota::default().waits, Text::from(""));
        let at = |host: u8| (Some(&nobody), Some([192, 0, 2, host].into()));
        let fill = |host| (0..1000).take_while(|_| quota.hold(at(host), 1 << 20)).count();
        assert_eq!([1, 2, 3].map(fill), [128, 64, 32]);
        quota.release(at(1), 128 << 20);
        assert_eq!(quota.addresses.len(), 2);
    }
}
