//! Which mutations ask for their receipts before they run.

use hence_causal::Time;
use hence_executor::Executor;
use hence_wire::Machine;
use hence_wire::message::append::Verdict;
use hence_wire::message::invoke::{Invoke, Outcome, Refusal, Request};

use crate::guards::{judge, mutation, with_key};
use crate::receipts::{DATED, earlier, saved};
use crate::rig::{CALLER, Outbox};

/// When that key was made.
const MADE_MILLIS: u64 = 0x0190_1234_abcd;

fn first_outcome() -> Outcome {
    Outcome::Returned("\"first\"".into())
}

struct Flooded {
    executor: Executor,
    io: Outbox,
}

impl Flooded {
    /// An executor that has answered a hundred replays, and how many of them it has run.
    fn new() -> (Flooded, usize) {
        let mut io = Outbox::default();
        let mut executor = with_key("order 7", "idle", "{}", &mut io);
        judge(&mut executor, saved(), &mut io);
        let mut flooded = Flooded { executor, io };
        let runs = (0..100).filter(|_| {
            let ([has_run], answer) = flooded.call(60_000, [earlier(first_outcome())]);
            assert_eq!(answer, Ok(first_outcome()));
            has_run
        });
        let runs = runs.count();
        (flooded, runs)
    }

    /// Makes a call with a key of this age, whose attempts get these verdicts. Returns whether each was of a run, and the answer.
    fn call<const N: usize>(
        &mut self,
        age_millis: u64,
        verdicts: [Verdict; N],
    ) -> ([bool; N], Result<Outcome, Refusal>) {
        let Flooded { executor, io } = self;
        let date = Time::from_millis(MADE_MILLIS + age_millis);
        let request = Request { date, ..mutation((DATED, None), "idle", "{}") };
        executor.receive(CALLER, Invoke::Request(request).into(), io);
        let runs = verdicts.map(|verdict| !judge(executor, verdict, io).only_asks());
        let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
        (runs, reply.map(|answer| answer.outcome))
    }

    /// The verdict that saves the run of such a call.
    fn saved() -> Verdict {
        Verdict::Saved(hence_causal::Stamp::new(Time::from_millis(MADE_MILLIS + 100_000), 0))
    }
}

#[test]
fn a_flood_of_replays_is_answered_without_running_them() {
    let (_, runs) = Flooded::new();
    assert!(runs < 10, "{runs} have run");
}

#[test]
fn a_mutation_that_has_asked_in_vain_runs_and_soon_none_asks() {
    let ((mut flooded, _), own) = (Flooded::new(), Ok(Outcome::Returned("1".into())));
    for verdict in [Verdict::NoReceipt, Verdict::KeyExpired].into_iter().cycle().take(6) {
        assert_eq!(flooded.call(60_000, [verdict, Flooded::saved()]), ([false, true], own.clone()));
    }
    assert_eq!(flooded.call(60_000, [Flooded::saved()]), ([true], own));
}

#[test]
fn a_mutation_with_a_fresh_key_never_asks_first() {
    assert_eq!(Flooded::new().0.call(100, [Flooded::saved()]).0, [true]);
}
