//! What a clear needs of its key's dates.

use std::sync::Arc;

use hence_causal::Time;
use hence_runtime::Limits;
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Machine, Peer};

use crate::rig::{CALLER, Outbox, address, query, start};

const APP: &str = "import { counter, mutation } from 'hence';
    const counts = counter('counts');
    export const add = mutation((ctx) => counts.add(ctx, 'a', 1));
    export const clear = mutation((ctx) => counts.clear(ctx, 'a'));";

/// Whether a function's writes go to the ledger while no read is answered.
fn is_submitted(function: &str) -> bool {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    let key = Some(IdempotencyKey::Gateway { nonce: 1, floor: Time::ZERO });
    executor.receive(
        CALLER,
        Invoke::Request(Request { key, has_had_jobs: true, ..query(1, function) }).into(),
        io,
    );
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    (0..5).for_each(|_| _ = executor.poll(io));
    !io.appends.is_empty()
}

#[test]
#[should_panic(expected = "the clear waits")]
fn known_issue_a_clear_waits_if_its_keys_dates_are_lost() {
    assert!(is_submitted("add"));
    assert!(is_submitted("clear"), "the clear waits");
}
