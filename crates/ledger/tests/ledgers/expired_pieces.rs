//! Receipts that a restore sends when they have had their life.

use hence_causal::Time;
use hence_wire::message::replicate::{Horizon, Piece, Replicate, Step, Stretch};
use hence_wire::{Message, Peer};

use crate::cluster::seconds;
use crate::script::{Script, small};

/// A restore asks right after each piece, and sends it again unless the member is whole.
#[test]
fn a_member_stays_whole_when_it_is_sent_receipts_that_have_expired() {
    let mut script = Script::new(3, small());
    script.edit(|map| map.settings.receipt_life = seconds(10));
    let stretch = Stretch { after: Time::ZERO, through: script.write(1).time() };
    script.registry.borrow_mut().trim = Time::MAX;
    script.wait(seconds(120));
    let (restore, member) =
        (script.world.add_probe("restore"), Peer::At(script.address(script.members()[1])));
    for _ in 0..5 {
        for step in [Step::Copy(Some(Piece::Receipts(stretch, Vec::new())), Horizon::default()), Step::Probe]
        {
            script.world.send(restore, member, Replicate { ledger: 0, from: 0, step });
        }
        script.wait(seconds(5));
        let answers = script.world.received(restore);
        let [(_, Message::Replicate(Replicate { step: Step::Standing(standing), .. }))] = &answers[..] else {
            panic!("it answered {answers:?}")
        };
        assert!(standing.health.whole);
    }
}
