//! A cache never carries a lost history's rows over into the new one.

use std::sync::Arc;

use hence_cache::Regions;
use hence_cache_server::CacheServer;
use hence_follow::Identity;
use hence_simnet::World;
use hence_wire::level::Since;
use hence_wire::map::Map;
use hence_wire::message::control::Control;
use hence_wire::message::watch::{Directory, Watch};
use hence_wire::{Machine, Message, Peer};

/// Its map has the starts 1 and 2. No later map reaches it.
#[test]
fn a_cache_starts_afresh_when_a_relay_is_of_a_later_history_than_its_map() {
    for (history, is_later) in [(0, false), (1, false), (2, false), (3, true)] {
        let mut world = World::new(1);
        let host = world.add_host("serving");
        let (server, peer) = (host.address(1), host.address(2));
        let identity =
            Identity { node: 1, tenure: 0, guest: None, joins_again: false, pid: 1, controllers: vec![peer] };
        world.start(host, server, CacheServer::new(identity, Regions::default()));
        let mut map = Map::new([0; 32], Default::default());
        (1..=2).for_each(|start| map.starts.push(start));
        let directory = Directory { history: Since(history), ..Directory::default() };
        let messages: [Message; 2] =
            [Control::Map(Arc::new(map)).into(), Watch::Directory(directory.into()).into()];
        for message in messages {
            world.drive(server, |server: &mut CacheServer, io| server.receive(Peer::At(peer), message, io));
        }
        assert_eq!(world.wants_fresh_start(host), is_later, "{history}");
    }
}
