//! A follower's second stream.

use hence_causal::Time;
use hence_lattice::Span;
use hence_wire::message::publish::Publish;

use crate::script::{Script, small};

#[test]
fn a_replay_is_served_only_once_its_map_has_the_ceiling() {
    let mut script = Script::new(3, small());
    script.write(0);
    let before = script.epoch().number;
    (0..3).for_each(|node| script.kill(node));
    (0..3).for_each(|node| script.start(node));
    script.await_next_epoch();
    script.write(1);
    for (epoch, keys) in [(before, vec![]), (script.epoch().number, vec![0, 1])] {
        let (after, spans) = (Time::ZERO, vec![Span::ALL]);
        script.tell(
            script.members()[0],
            Publish::Replay { ledger: 0, ledgers: 1, epoch, stream: epoch, after, spans },
        );
        script.wait(std::time::Duration::from_millis(100));
        assert_eq!(script.published().keys, keys);
    }
}
