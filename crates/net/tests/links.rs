//! The promises of `wire::Peer` and `wire::Io`, on real sockets.

use std::io::{ErrorKind, Read, Write};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use hence_net::tls::Authority;
use hence_net::{Client, Driver, Ended, Listener, Tls, Waker};
use wire::map::CodeId;
use wire::message::invoke::{Bundle, Invoke};
use wire::{Address, Io, Machine, Message, Moment, Peer};

const PATIENCE: Duration = Duration::from_secs(30);

/// Sends everything back, but hangs up on a ping and halts on a pong.
struct Echo;

impl Machine for Echo {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Invoke(Invoke::Ping) => return io.close(from),
            Message::Invoke(Invoke::Pong) => io.halt("asked to".into()),
            _ => {}
        }
        io.send(from, message);
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

fn echo(tls: Option<Tls>) -> (Address, Waker, JoinHandle<Result<(), Ended>>) {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.address();
    let mut driver = Driver::new(Some(listener), tls).unwrap();
    (address, driver.waker(), std::thread::spawn(move || driver.run(&mut Echo)))
}

fn member(authority: &Authority) -> Option<Tls> {
    Some(Tls::new(&authority.issue("test", &[]).unwrap()).unwrap())
}

fn round_trips(client: &mut Client, sizes: &[usize]) {
    for (number, &size) in sizes.iter().enumerate() {
        let bundle = Bundle::of("x".repeat(size));
        client.send(Invoke::Code(CodeId(number as u128), Some(Arc::new(bundle))));
    }
    for (number, &size) in sizes.iter().enumerate() {
        let Message::Invoke(Invoke::Code(id, Some(bundle))) = client.receive(PATIENCE).unwrap() else {
            panic!()
        };
        assert_eq!((id.0, bundle.modules[0].code.len()), (number as u128, size));
    }
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order() {
    for tls in [None, member(&Authority::generate().unwrap())] {
        let (address, waker, thread) = echo(tls.clone());
        let sizes: Vec<usize> = (0..25).map(|power| 1 << power).chain(0..2000).collect();
        round_trips(&mut Client::new(address, tls).unwrap(), &sizes);
        waker.stop();
        thread.join().unwrap().unwrap();
    }
}

#[test]
fn a_stranger_is_neither_heard_nor_believed() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let (address, ..) = echo(member(&ours));
    let mut trusting = theirs.issue("stranger", &[]).unwrap();
    trusting.authority = ours.certificate.clone();
    for tls in [None, member(&theirs), Some(Tls::new(&trusting).unwrap())] {
        let mut client = Client::new(address, tls).unwrap();
        client.send(Invoke::Pong);
        assert_ne!(client.receive(PATIENCE).unwrap_err().kind(), ErrorKind::TimedOut);
    }
    round_trips(&mut Client::new(address, member(&ours)).unwrap(), &[1]);
}

#[test]
fn nonsense_costs_only_its_own_connection() {
    let (address, ..) = echo(None);
    let mut client = Client::new(address, None).unwrap();
    let greeted = |rest: &[u8]| [&wire::codec::greeting(), rest].concat();
    for nonsense in [b"GET / HTTP/1.1\r\n".to_vec(), greeted(&[255; 4]), greeted(&[1, 0, 0, 0, 120])] {
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        socket.write_all(&nonsense).unwrap();
        let _ = socket.read_to_end(&mut Vec::new());
        round_trips(&mut client, &[10]);
    }
}

#[test]
fn another_build_is_told_whom_it_has_dialled_and_is_not_heard() {
    let (address, ..) = echo(None);
    let mut other_messages = wire::codec::greeting();
    *other_messages.last_mut().unwrap() ^= 1;
    for mut sent in [other_messages, b"hence\x01".to_vec()] {
        wire::codec::encode(&Invoke::Pong.into(), &mut sent);
        let (mut socket, mut answer) = (std::net::TcpStream::connect(address).unwrap(), Vec::new());
        socket.write_all(&sent).unwrap();
        let _ = socket.read_to_end(&mut answer);
        assert_eq!(answer, wire::codec::greeting());
    }
    // It would have halted on a pong.
    round_trips(&mut Client::new(address, None).unwrap(), &[1]);
}

#[test]
fn nothing_comes_after_a_close_and_the_next_send_dials_again() {
    let (address, ..) = echo(None);
    let mut client = Client::new(address, None).unwrap();
    client.send(Invoke::Ping);
    client.send(Invoke::Pong);
    assert_ne!(client.receive(PATIENCE).unwrap_err().kind(), ErrorKind::TimedOut);
    round_trips(&mut client, &[1, 2]);
}

#[test]
fn a_halted_machine_sends_nothing_more() {
    let (address, _, thread) = echo(None);
    let mut client = Client::new(address, None).unwrap();
    client.send(Invoke::Pong);
    assert!(matches!(thread.join().unwrap(), Err(Ended::Halted(_))));
    assert!(client.receive(PATIENCE).is_err());
    for _ in 0..5 {
        client.send(Invoke::Ping);
        assert_eq!(client.receive(PATIENCE).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    }
}
