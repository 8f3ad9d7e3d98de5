//! What a caller does about callees that are silent, lost or unable.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::View;
use hence_executor::Executor;
use hence_lattice::{Family, Op, Write};
use hence_wire::flow::{Overloaded, Resource};
use hence_wire::message::invoke::{Call, Invoke, Outcome, Refusal, Returned, Roster, Stats};
use hence_wire::message::miss::Miss;
use hence_wire::message::read::Unable;
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, FRONTIER, Outbox, address, call, connect_cache, start};

const APP: &str = "import { mutation } from 'hence';
    export const leaf = mutation(() => 'here');
    export const middle = mutation((ctx) => ctx.call(leaf, {}, { affinity: 'a' }));";

/// An executor in the middle of chains, and what it has told its callees and its caller.
struct Middle {
    executor: Executor,
    io: Outbox,
    /// The executors of the roster, in the order of their choice for the affinity.
    choices: Vec<Peer>,
    /// Those that answer no ping.
    silent: Vec<Peer>,
    calls: Vec<(Peer, u64)>,
    cancels: Vec<(Peer, u64)>,
    pings: usize,
    roster_requests: usize,
    /// Each number of descendants that it has reported.
    reports: Vec<u32>,
    returns: Vec<Result<Returned, Refusal>>,
    /// Whom it has told that a machine is cut off.
    warned: Vec<Peer>,
}

impl Middle {
    /// It has sent one call, to its first choice.
    fn new() -> Middle {
        let mut io = Outbox::default();
        let executor = start(APP, hence_runtime::Limits::default(), &mut io);
        let mut choices = Vec::new();
        for choice in roster(1, 3..9).choices("a").map(Peer::At) {
            if !choices.contains(&choice) {
                choices.push(choice);
            }
        }
        let (silent, calls, cancels, reports, returns) = Default::default();
        let mut middle = Middle {
            executor,
            io,
            choices,
            silent,
            calls,
            cancels,
            pings: 0,
            roster_requests: 0,
            reports,
            returns,
            warned: Vec::new(),
        };
        middle.call(1);
        connect_cache(&mut middle.executor, &mut middle.io);
        middle.run(1);
        assert_eq!(middle.callees(), middle.choices[..1]);
        middle
    }

    /// Hands it a call whose request knows this version of the roster.
    fn call(&mut self, roster: u64) {
        let mut call = crate::rig::callee(View::at(FRONTIER), self.io.now.0, "middle");
        call.scope.roster = roster;
        self.receive(CALLER, Invoke::Call(call));
    }

    fn receive(&mut self, from: Peer, message: Invoke) {
        self.executor.receive(from, message.into(), &mut self.io);
    }

    fn run(&mut self, millis: u32) {
        for _ in 0..millis {
            self.executor.poll(&mut self.io);
            self.io.now = self.io.now + Duration::from_millis(1);
            for (to, message) in std::mem::take(&mut self.io.sent) {
                match message {
                    Invoke::Call(call) => self.calls.push((to, call.id)),
                    Invoke::Cancel(id) => self.cancels.push((to, id)),
                    Invoke::Progress { descendants, .. } => self.reports.push(descendants),
                    Invoke::Return { returned, .. } => self.returns.push(returned),
                    Invoke::CutOff { .. } => self.warned.push(to),
                    Invoke::AskRoster { .. } => self.roster_requests += 1,
                    Invoke::Ping if self.silent.contains(&to) => self.pings += 1,
                    Invoke::Ping => self.receive(to, Invoke::Pong),
                    other => panic!("it sent {other:?}"),
                }
            }
        }
    }

    fn callees(&self) -> Vec<Peer> {
        self.calls.iter().map(|&(to, _)| to).collect()
    }

    /// Answers one of the calls that it has sent.
    fn answer(&mut self, call: usize, returned: Result<Returned, Refusal>) {
        let (callee, id) = self.calls[call];
        self.receive(callee, Invoke::Return { id, returned });
    }

    /// Has one of the calls that it has sent report its descendants.
    fn report(&mut self, call: usize, descendants: u32) {
        let (callee, id) = self.calls[call];
        self.receive(callee, Invoke::Progress { id, descendants });
        self.run(10);
    }

    fn lose(&mut self, choice: usize) {
        self.executor.lost(self.choices[choice], &mut self.io);
    }

    /// Its first choice is frozen, and its call has been hedged on the second.
    fn hedged() -> Middle {
        let mut middle = Middle::new();
        middle.silent.push(middle.choices[0]);
        middle.run(145);
        assert_eq!(middle.callees(), middle.choices[..2]);
        middle
    }

    fn has_run_it_here(&self) -> bool {
        matches!(&self.returns[..], [Ok(it)] if it.outcome == Outcome::Returned("\"here\"".into()))
    }
}

fn roster(version: u64, ports: std::ops::Range<u16>) -> Arc<Roster> {
    Arc::new(Roster {
        app: "app".into(),
        version,
        slots: ports.map(|port| Some(address(port))).collect(),
        ..Roster::default()
    })
}

fn cut_off(machine: IpAddr) -> Invoke {
    Invoke::CutOff { machine: hence_wire::map::MachineId::At(machine), time_left: Duration::from_secs(10) }
}

/// An answer with one write, of this id.
pub fn wrote(id: usize) -> Returned {
    Returned {
        reached: Default::default(),
        knows_secret: false,
        outcome: Outcome::Returned("0".into()),
        writes: vec![Write { family: Family(1), op: Op::Assign(None), ids: [id.to_string().into()].into() }],
        barrier: false,
        is_guarded: false,
        calls_made: 0,
        descendants: 0,
        stats: Stats::default(),
        executors: Vec::new(),
        spans: Vec::new(),
        reads: Default::default(),
    }
}

#[test]
fn a_quick_call_costs_no_ping_and_a_short_pause_no_hedge() {
    let mut middle = Middle::new();
    middle.silent.push(middle.choices[0]);
    middle.run(25);
    assert_eq!(middle.pings, 0);
    middle.run(100);
    assert_eq!((middle.pings, middle.calls.len()), (1, 1));
}

#[test]
fn calls_that_all_take_long_soon_cost_no_pings() {
    let mut middle = Middle::new();
    middle.silent.push(middle.choices[0]);
    for call in 0..20 {
        middle.run(60);
        middle.answer(call, Ok(wrote(0)));
        middle.call(1);
    }
    assert!(middle.pings < 10, "{} pings", middle.pings);
}

#[test]
fn either_attempt_may_answer_and_only_its_writes_count() {
    for winner in 0..2 {
        let mut middle = Middle::hedged();
        middle.answer(winner, Ok(wrote(winner)));
        middle.answer(1 - winner, Ok(wrote(1 - winner)));
        middle.run(10);
        assert!(matches!(&middle.returns[..], [Ok(it)] if it.writes == wrote(winner).writes));
        assert_eq!(middle.cancels, [middle.calls[1 - winner]]);
    }
}

#[test]
fn the_hedge_is_cancelled_when_the_first_callee_speaks() {
    let mut middle = Middle::hedged();
    middle.silent.clear();
    middle.run(2000);
    assert_eq!((middle.calls.len(), &middle.cancels[..]), (2, &middle.calls[1..]));
}

#[test]
fn a_callee_that_is_always_slow_to_answer_pings_is_soon_left_alone() {
    let mut middle = Middle::new();
    middle.silent.push(middle.choices[0]);
    for _ in 0..20 {
        middle.run(250);
        middle.receive(middle.choices[0], Invoke::Pong);
    }
    assert_eq!((middle.calls.len(), middle.cancels.len()), (2, 1));
}

#[test]
fn giving_up_a_hedged_call_cancels_both_attempts() {
    let mut middle = Middle::hedged();
    middle.executor.lost(CALLER, &mut middle.io);
    middle.run(1);
    assert_eq!(middle.cancels, middle.calls);
}

#[test]
fn a_call_that_has_frozen_two_executors_goes_to_no_third_even_when_they_are_killed() {
    for order in [[0, 1], [1, 0]] {
        let mut middle = Middle::hedged();
        middle.silent.push(middle.choices[1]);
        for choice in order {
            middle.run(5000);
            middle.lose(choice);
        }
        middle.run(10);
        assert_eq!(middle.calls.len(), 2);
        assert!(matches!(middle.returns[..], [Err(Refusal::TimedOut)]));
    }
}

#[test]
fn a_call_whose_two_executors_stay_frozen_is_soon_refused() {
    for is_first_lost in [false, true] {
        let mut middle = Middle::hedged();
        middle.silent.push(middle.choices[1]);
        if is_first_lost {
            middle.lose(0);
        }
        middle.run(4000);
        assert_eq!(middle.calls.len(), 2);
        assert!(matches!(middle.returns[..], [Err(Refusal::TimedOut)]));
    }
}

#[test]
fn a_call_goes_to_the_next_executor_if_its_first_has_a_long_backlog() {
    let mut middle = Middle::new();
    let Peer::At(node) = middle.choices[0] else { unreachable!() };
    middle.answer(0, Err(Refusal::Overloaded(Overloaded { node, resource: Resource::Cpu })));
    middle.run(1);
    assert_eq!(middle.callees(), middle.choices[..2]);
}

#[test]
fn executors_that_froze_together_are_not_held_against_a_call() {
    let mut middle = Middle::new();
    middle.silent = middle.choices[..3].to_vec();
    middle.run(360);
    assert_eq!(middle.callees(), [middle.choices[0], middle.choices[3]]);
}

/// A zone has been cut off, and the connections to its executors fail before a hedge has found one that answers.
#[test]
fn nor_are_those_that_were_lost_before_any_other_had_answered() {
    let mut middle = Middle::new();
    middle.silent = middle.choices[..3].to_vec();
    middle.run(145);
    middle.lose(0);
    middle.run(110);
    middle.lose(1);
    middle.run(300);
    assert!(middle.returns.is_empty(), "it has been given up");
    assert_eq!(middle.callees().last(), Some(&middle.choices[3]));
}

#[test]
fn a_call_runs_here_when_all_others_are_frozen() {
    let mut middle = Middle::new();
    middle.silent = middle.choices.clone();
    middle.run(1000);
    assert!(middle.has_run_it_here());
    assert_eq!(middle.cancels, middle.calls);
}

#[test]
fn a_frozen_or_lost_callee_gets_no_calls_until_it_answers_a_ping() {
    let mut lost = Middle::new();
    lost.silent.push(lost.choices[0]);
    lost.lose(0);
    for mut middle in [Middle::hedged(), lost] {
        for is_back in [false, true] {
            middle.silent.retain(|_| !is_back);
            for _ in 0..2 {
                middle.run(3000);
                middle.call(1);
                middle.run(1);
            }
            assert_eq!(middle.callees().last(), Some(&middle.choices[usize::from(!is_back)]));
        }
    }
}

#[test]
fn one_freeze_does_not_make_the_next_cost_more() {
    let mut middle = Middle::hedged();
    middle.answer(1, Ok(wrote(1)));
    middle.run(1500);
    middle.receive(middle.choices[0], Invoke::Pong);
    middle.run(10);
    middle.call(1);
    middle.run(146);
    assert_eq!(middle.callees()[2..], middle.choices[..2]);
}

#[test]
fn overload_behind_a_callee_is_passed_up_and_not_tried_again() {
    let overload = Refusal::Overloaded(Overloaded { node: address(1), resource: Resource::Reads });
    for refusal in [overload, Refusal::TimedOut] {
        let mut middle = Middle::new();
        middle.answer(0, Err(refusal));
        middle.run(10);
        assert_eq!(middle.calls.len(), 1);
        assert!(matches!(middle.returns[..], [Err(it)] if it == refusal));
    }
}

#[test]
fn a_call_that_three_callees_cannot_take_runs_here() {
    let mut middle = Middle::new();
    let Peer::At(node) = middle.choices[0] else { unreachable!() };
    middle.answer(0, Err(Refusal::Overloaded(Overloaded { node, resource: Resource::Memory })));
    middle.run(1);
    middle.answer(1, Err(Refusal::Unavailable));
    middle.run(1);
    middle.lose(2);
    middle.run(1);
    assert_eq!(middle.callees(), middle.choices[..3]);
    assert!(middle.has_run_it_here());
}

#[test]
fn what_no_executor_can_read_is_not_tried_again_at_each_level_of_a_chain() {
    let app = "import { mutation, register } from 'hence';
        const things = register('things');
        export const leaf = mutation((ctx) => things.get(ctx, 'a'));
        export const middle = mutation((ctx) => ctx.call(leaf, {}, { affinity: 'a' }));";
    let (io, mut refusal) = (&mut Outbox::default(), None);
    let mut below = start(app, hence_runtime::Limits::default(), io);
    call(&mut below, 1, "middle", io);
    connect_cache(&mut below, io);
    for _ in 0..10 {
        for (to, message) in std::mem::take(&mut io.sent) {
            match message {
                Invoke::Call(Call { id, .. }) => {
                    below.receive(to, Invoke::Return { id, returned: Err(Refusal::Unavailable) }.into(), io)
                }
                Invoke::Return { returned, .. } => refusal = returned.err(),
                _ => {}
            }
        }
        if io.misses.iter().any(|(_, miss)| matches!(miss, Miss::Read { .. })) {
            below.lost(Peer::At(address(1)), io);
        }
        below.poll(io);
    }
    let mut above = Middle::new();
    above.answer(0, Err(refusal.expect("the leaf could not read here either")));
    above.run(10);
    assert_eq!((above.calls.len(), above.returns.len()), (1, 1));
}

#[test]
fn a_machine_that_is_cut_off_from_storage_is_passed_over_for_a_while() {
    let mut middle = Middle::new();
    middle.run(1000);
    middle.receive(middle.choices[0], cut_off(address(3).ip()));
    middle.answer(0, Err(Refusal::Unavailable));
    middle.run(10);
    middle.call(1);
    middle.run(10);
    assert_eq!((middle.calls.len(), middle.returns.len()), (1, 2), "its whole roster is on that machine");
    middle.run(10_000);
    middle.call(1);
    connect_cache(&mut middle.executor, &mut middle.io);
    middle.run(10);
    assert_eq!(middle.callees(), [middle.choices[0]; 2]);
}

#[test]
fn news_of_a_machine_that_is_cut_off_goes_up_and_down_a_chain() {
    let mut middle = Middle::new();
    middle.receive(CALLER, cut_off([10, 9, 9, 9].into()));
    middle.answer(0, Ok(wrote(0)));
    middle.run(10);
    middle.call(1);
    middle.run(10);
    assert_eq!(middle.warned, [CALLER, middle.choices[0]]);
}

#[test]
fn a_callee_that_waits_in_vain_for_storage_says_so_and_gives_back_its_other_calls() {
    let app = "import { mutation, register } from 'hence';
        const things = register('things');
        export const leaf = mutation((ctx) => things.get(ctx, 'a'));";
    for is_ready in [false, true] {
        let io = &mut Outbox::default();
        let mut executor = start(app, hence_runtime::Limits::default(), io);
        call(&mut executor, 1, "leaf", io);
        io.now = io.now + Duration::from_millis(600);
        call(&mut executor, 2, "leaf", io);
        if is_ready {
            connect_cache(&mut executor, io);
            let Some((server, Miss::Read { id, .. })) = io.misses.pop() else { panic!("no read") };
            let filled = Miss::Filled { id, values: Err(Unable::Behind), timing: Default::default() };
            executor.receive(server, filled.into(), io);
        } else {
            io.now = io.now + Duration::from_millis(600);
            executor.poll(io);
        }
        assert!(matches!(io.sent[0], (CALLER, Invoke::CutOff { .. })), "it sent {:?}", io.sent);
        assert!(executor.is_idle());
    }
}

#[test]
fn a_call_waits_briefly_for_a_newer_roster_which_is_seldom_asked_for() {
    let mut middle = Middle::new();
    middle.call(2);
    middle.run(20);
    middle.receive(CALLER, Invoke::Roster(roster(2, 20..21)));
    middle.run(1000);
    assert_eq!(middle.callees()[1..], [Peer::At(address(20))]);

    for _ in 0..10 {
        middle.call(3);
        middle.run(10);
    }
    assert_eq!((middle.calls.len(), middle.roster_requests), (12, 2));
}

#[test]
fn endless_calls_on_other_executors_are_stopped_before_any_returns() {
    let mut middle = Middle::new();
    middle.report(0, 99_999);
    assert_eq!((middle.reports.last(), middle.returns.len()), (Some(&100_000), 0));
    middle.report(0, 100_000);
    let [Ok(returned)] = &middle.returns[..] else { panic!("{:?}", middle.returns) };
    assert!(matches!(&returned.outcome, Outcome::Threw(why) if why.contains("at most 100000 calls")));
    assert_eq!((returned.descendants, &middle.cancels), (100_001, &middle.calls));
}

#[test]
fn the_descendants_of_a_call_that_is_sent_again_count_once() {
    let mut middle = Middle::new();
    middle.report(0, 60_000);
    middle.lose(0);
    middle.run(10);
    assert_eq!(middle.reports.last(), Some(&1));
    middle.report(1, 60_000);
    middle.answer(1, Ok(Returned { descendants: 70_000, ..wrote(1) }));
    middle.run(10);
    assert!(
        matches!(&middle.returns[..], [Ok(it)] if it.descendants == 70_001 && it.outcome == wrote(1).outcome)
    );
}
