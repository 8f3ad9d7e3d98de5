//! The promises of `hence_wire::Peer` and `hence_wire::Io`, on real sockets.

use std::io::{ErrorKind, Read, Write};
use std::num::NonZeroU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use hence_net::tls::Authority;
use hence_net::{Client, Driver, Ended, Listener, Membership, Tenant, Tls, Waker};
use hence_wire::codec::{BadGreeting, ClusterId};
use hence_wire::map::CodeId;
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

mod certificates;
mod offload;

const PATIENCE: Duration = Duration::from_secs(30);

/// Sends everything back, but hangs up on a ping and halts on a pong. A request for code offloads the link, and a cancellation hastens it.
struct Echo;

impl Machine for Echo {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Invoke(Invoke::Ping) => return io.close(from),
            Message::Invoke(Invoke::Pong) => io.halt("asked to".into()),
            Message::Invoke(Invoke::AskCode(_)) => io.offload(from),
            Message::Invoke(Invoke::Cancel(_)) => io.hasten(from),
            _ => {}
        }
        io.send(from, message);
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

fn echo(membership: impl Into<Membership>) -> (Address, Waker, JoinHandle<Result<(), Ended>>) {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.address();
    let mut driver = Driver::new(Some(listener), membership).unwrap();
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
    let greeted = |rest: &[u8]| [&hence_wire::codec::greeting(ClusterId::default()), rest].concat();
    for nonsense in [
        b"GET / HTTP/1.1\r\n".to_vec(),
        greeted(&[255; 4]),
        greeted(&[&hence_wire::codec::header(1)[..], &[120]].concat()),
    ] {
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        socket.write_all(&nonsense).unwrap();
        let _ = socket.read_to_end(&mut Vec::new());
        round_trips(&mut client, &[10]);
    }
}

#[test]
fn another_build_is_told_whom_it_has_dialled_and_is_not_heard() {
    let (address, ..) = echo(None);
    let mut other_messages = hence_wire::codec::greeting(ClusterId::default());
    *other_messages.last_mut().unwrap() ^= 1;
    for mut sent in [other_messages, b"hence\x01".to_vec()] {
        hence_wire::codec::encode(&Invoke::Pong.into(), &mut sent);
        let (mut socket, mut answer) = (std::net::TcpStream::connect(address).unwrap(), Vec::new());
        socket.write_all(&sent).unwrap();
        let _ = socket.read_to_end(&mut answer);
        assert_eq!(answer, hence_wire::codec::greeting(ClusterId::default()));
    }
    // It would have halted on a pong.
    round_trips(&mut Client::new(address, None).unwrap(), &[1]);
}

#[test]
fn another_cluster_is_not_heard_even_with_the_same_certificate() {
    for tls in [None, member(&Authority::generate().unwrap())] {
        let of = |name, founding| Membership {
            cluster: ClusterId { name, founding: NonZeroU64::new(founding) },
            ..tls.clone().into()
        };
        let (address, ..) = echo(of(1, 1));
        let refusal = |membership| {
            let mut client = Client::new(address, membership).unwrap();
            client.send(Invoke::Pong);
            client.receive(PATIENCE).unwrap_err()
        };
        assert!(matches!(hence_net::bad_greeting(&refusal(of(2, 1))), Some(BadGreeting::OtherCluster)));
        assert!(matches!(hence_net::bad_greeting(&refusal(of(1, 2))), Some(BadGreeting::OtherFounding)));
        // It would have halted on a pong.
        round_trips(&mut Client::new(address, of(1, 1)).unwrap(), &[1]);
        round_trips(&mut Client::new(address, of(1, 0)).unwrap(), &[1]);
    }
}

/// Ends each turn by saying so, and waiting to be let go on.
struct Stepped(mpsc::SyncSender<()>);

impl Machine for Stepped {
    fn receive(&mut self, _: Peer, _: Message, _: &mut dyn Io) {}

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.0.send(()).and_then(|()| self.0.send(())).is_err() {
            io.halt("the test is over".into());
        }
        Moment(0)
    }
}

#[test]
fn strangers_handshakes_take_only_a_part_of_each_turn() {
    const CALLERS: usize = 24;
    let tls = member(&Authority::generate().unwrap()).unwrap();
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut callers = [(); CALLERS].map(|()| std::net::TcpStream::connect(listener.address()).unwrap());
    let (mut driver, (sender, steps)) = (Driver::coalescing(Duration::ZERO).unwrap(), mpsc::sync_channel(0));
    let counters = driver.add(Some(listener), Some(tls.clone())).unwrap().counters();
    std::thread::spawn(move || driver.run(&mut Stepped(sender)));
    let take_a_turn = || (0..2).for_each(|_| steps.recv().unwrap());
    steps.recv().unwrap();
    while counters.connections.load(Relaxed) < CALLERS as u64 {
        take_a_turn();
    }

    for caller in &mut callers {
        tls.dial().write_tls(caller).unwrap();
        caller.set_nonblocking(true).unwrap();
    }
    let answered = || callers.iter().filter(|caller| caller.peek(&mut [0]).is_ok()).count();
    take_a_turn();
    assert!(answered() <= CALLERS / 3, "{} were answered in one turn", answered());
    while answered() < CALLERS {
        take_a_turn();
    }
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

/// As on a link that was so slow that the other end's answer, and then its hanging up, were lost.
#[test]
fn a_peer_that_vanishes_in_the_middle_of_a_handshake_is_soon_lost() {
    const DROP_ALL: socket2::SockFilter =
        socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client =
        Client::new(listener.local_addr().unwrap(), member(&Authority::generate().unwrap())).unwrap();
    let peer = std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        assert!(socket.read(&mut [0; 4096]).unwrap() > 0);
        let options = socket2::SockRef::from(&socket);
        options.set_tcp_quickack(true).unwrap();
        options.attach_filter(&[DROP_ALL]).unwrap();
        socket
    });
    client.send(Invoke::Pong);
    let error = client.receive(Duration::from_secs(18)).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::ETIMEDOUT), "{error}");
    drop(peer.join());
}

#[test]
fn a_halted_machine_sends_nothing_more() {
    let (address, _, thread) = echo(None);
    let mut client = Client::new(address, None).unwrap();
    client.send(Invoke::Pong);
    assert!(matches!(thread.join().unwrap(), Err(Ended::Halted { .. })));
    assert!(client.receive(PATIENCE).is_err());
    for _ in 0..5 {
        client.send(Invoke::Ping);
        assert_eq!(client.receive(PATIENCE).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    }
}

/// How a caller reaches its peer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    SameThread,
    SameProcess,
    SameMachine,
    Tcp,
}

/// Sends everything at once. It stops its driver when it has it all back, or loses the connection. It offloads its own
/// end once a request for code 1 comes back.
struct Caller {
    to: Peer,
    unsent: Vec<Message>,
    expected: usize,
    received: Vec<Message>,
    is_lost: bool,
    waker: Waker,
}

impl Machine for Caller {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Invoke(Invoke::AskCode(CodeId(1))) = message {
            io.offload(from);
        }
        self.received.push(message);
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {
        self.is_lost = true;
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.unsent.drain(..).for_each(|message| io.send(self.to, message));
        if self.is_lost || self.received.len() == self.expected {
            self.waker.stop();
        }
        Moment::NEVER
    }
}

/// Sends messages to an [`Echo`], whose thread coalesces wake-ups. Only with `Way::Tcp` has it a port.
fn converse(way: Way, messages: Vec<Message>) -> Caller {
    let (port, own_port) = [(); 2].map(|()| Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap()).into();
    let (address, own_address) = (port.address(), own_port.address());
    let add = |driver: &mut Driver, address, listener| {
        let endpoint = driver.add(listener, None).unwrap();
        match way {
            Way::SameThread | Way::SameProcess => endpoint.link_within_process(address),
            Way::SameMachine => {
                endpoint.link_within_machine(Listener::bind_local(address, &None.into()).unwrap()).unwrap()
            }
            Way::Tcp => {}
        }
    };
    let [mut near, mut far] = [(); 2].map(|()| Driver::coalescing(Duration::from_micros(200)).unwrap());
    add(&mut near, own_address, None);
    // Otherwise the port is kept but never served, so that no other test is given its number.
    let mut port = Some(port);
    add(
        if way == Way::SameThread { &mut near } else { &mut far },
        address,
        port.take_if(|_| way == Way::Tcp),
    );
    let mut caller = Caller {
        to: Peer::At(address),
        expected: messages.len(),
        unsent: messages,
        received: Vec::new(),
        is_lost: false,
        waker: near.waker(),
    };
    if way == Way::SameThread {
        near.run_all(&mut [Tenant::Machine(&mut caller), Tenant::Machine(&mut Echo)]).unwrap();
    } else {
        let (waker, thread) = (far.waker(), std::thread::spawn(move || far.run(&mut Echo)));
        near.run(&mut caller).unwrap();
        waker.stop();
        let _ = thread.join().unwrap();
    }
    caller
}

fn code(number: usize, size: usize) -> Message {
    Invoke::Code(CodeId(number as u128), Some(Arc::new(Bundle::of("x".repeat(size))))).into()
}

#[test]
fn every_way_delivers_in_order_through_a_backlog() {
    let sizes: Vec<usize> = (0..25).map(|power| 1 << power).chain(0..4000).collect();
    for way in [Way::SameThread, Way::SameProcess, Way::SameMachine, Way::Tcp] {
        let caller =
            converse(way, sizes.iter().enumerate().map(|(number, &size)| code(number, size)).collect());
        let received = caller.received.iter().map(|message| match message {
            Message::Invoke(Invoke::Code(id, Some(bundle))) => (id.0 as usize, bundle.modules[0].code.len()),
            _ => panic!("{way:?} brought something else"),
        });
        assert!(received.eq(sizes.iter().copied().enumerate()), "{way:?}");
    }
}

#[test]
fn every_way_tells_of_a_peer_that_hangs_up_or_ends() {
    for way in [Way::SameThread, Way::SameProcess, Way::SameMachine, Way::Tcp] {
        let caller = converse(way, vec![Invoke::Ping.into(), code(0, 10)]);
        assert!(caller.is_lost && caller.received.is_empty(), "{way:?}");
        if way != Way::SameThread {
            let caller = converse(way, vec![Invoke::Pong.into(), code(0, 8 << 20)]);
            assert!(caller.is_lost && caller.received.is_empty(), "{way:?}");
        }
    }
}

#[test]
fn a_hastened_caller_is_answered_within_a_busy_threads_window() {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, mut driver) = (listener.address(), Driver::coalescing(10 * PATIENCE).unwrap());
    driver.add(Some(listener), None).unwrap();
    std::thread::spawn(move || driver.run(&mut Echo));
    let mut hastened = Client::new(address, None).unwrap();
    hastened.send(Invoke::Cancel(0));
    hastened.receive(PATIENCE).unwrap();
    // A batch in one packet begins a window.
    let (mut busy, mut batch) =
        (std::net::TcpStream::connect(address).unwrap(), hence_wire::codec::greeting(ClusterId::default()));
    (0..50).for_each(|id| hence_wire::codec::encode(&Invoke::AskWrites(id).into(), &mut batch));
    busy.write_all(&batch).unwrap();
    busy.read_exact(&mut batch).unwrap();
    busy.write_all(&batch[hence_wire::codec::greeting(ClusterId::default()).len()..]).unwrap();
    busy.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    assert_eq!(busy.read(&mut batch).unwrap_err().kind(), ErrorKind::WouldBlock);
    round_trips(&mut hastened, &[1]);
}
