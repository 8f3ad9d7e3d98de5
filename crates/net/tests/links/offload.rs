//! A link that moves to a sender thread promises what it did before.

use super::*;

const WAYS: [Way; 4] = [Way::SameThread, Way::SameProcess, Way::SameMachine, Way::Tcp];

fn offload() -> Message {
    Invoke::AskCode(CodeId(0)).into()
}

fn frames(messages: &[Message]) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages.iter().for_each(|message| hence_wire::codec::encode(message, &mut bytes));
    bytes
}

/// It moves with a backlog one way, and a part of a frame the other.
#[test]
fn a_link_keeps_its_order_wherever_it_is_offloaded() {
    for (way, at) in WAYS.into_iter().flat_map(|way| [0, 23, 500].map(|at| (way, at))) {
        let sizes = (0..24).map(|power| 1 << power).chain(0..1000);
        let mut messages = Vec::from_iter(sizes.enumerate().map(|(number, size)| code(number, size)));
        messages.insert(at, offload());
        assert!(frames(&messages) == frames(&converse(way, messages).received), "{way:?} at {at}");
    }
}

#[test]
fn an_offloaded_link_ends_when_its_machine_hangs_up_or_halts() {
    for way in WAYS {
        let caller = converse(way, vec![offload(), Invoke::Ping.into(), code(0, 10)]);
        assert!(caller.is_lost && caller.received.len() <= 1, "{way:?}");
        if way != Way::SameThread {
            let caller = converse(way, vec![offload(), code(0, 8 << 20), Invoke::Pong.into(), code(1, 10)]);
            assert!(caller.is_lost && caller.received.len() <= 2, "{way:?}");
        }
    }
}

#[test]
fn the_end_that_dialled_can_be_offloaded_too() {
    for way in WAYS {
        let sizes = (0..24).map(|power| 1 << power).chain(0..1000);
        let mut messages = vec![Invoke::AskCode(CodeId(1)).into()];
        messages.extend(sizes.enumerate().map(|(number, size)| code(number, size)));
        assert!(frames(&messages) == frames(&converse(way, messages.clone()).received), "{way:?}");
        messages.push(Invoke::Ping.into());
        assert!(converse(way, messages).is_lost, "{way:?}");
    }
}

/// Takes long turns. Once it has had every message, it answers with the most that it had in one turn.
#[derive(Default)]
struct Sluggard {
    in_this_turn: usize,
    most: usize,
}

impl Machine for Sluggard {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        io.offload(from);
        self.in_this_turn += 1;
        self.most = self.most.max(self.in_this_turn);
        if let Message::Invoke(Invoke::Ping) = message {
            io.send(from, code(self.most, 0));
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        self.in_this_turn = 0;
        #[allow(clippy::disallowed_methods, reason = "it stands for work")]
        std::thread::sleep(Duration::from_millis(150));
        Moment::NEVER
    }
}

#[test]
fn a_sender_reads_only_a_few_megabytes_ahead_of_its_machine() {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut client = Client::new(listener.address(), None).unwrap();
    let mut driver = Driver::new(Some(listener), None).unwrap();
    let waker = driver.waker();
    std::thread::spawn(move || driver.run(&mut Sluggard::default()));
    (0..40).for_each(|number| client.send(code(number, 1 << 20)));
    client.send(Invoke::Ping);
    let Message::Invoke(Invoke::Code(CodeId(megabytes), _)) = client.receive(4 * PATIENCE).unwrap() else {
        panic!()
    };
    assert!(megabytes <= 8, "{megabytes} MB in one turn");
    waker.stop();
}

/// Sends a caller more than its socket will hold, and says when it sees a backlog, and when it loses the caller.
struct Flood {
    caller: Option<Peer>,
    events: mpsc::Sender<&'static str>,
}

impl Machine for Flood {
    fn receive(&mut self, from: Peer, _: Message, io: &mut dyn Io) {
        io.offload(from);
        io.send(from, code(0, 1));
        io.send(from, code(1, 32 << 20));
        self.caller = Some(from);
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {
        _ = self.events.send("lost");
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.caller.take_if(|caller| io.backlog(*caller) > 8 << 20 && io.offload_lag().is_zero()).is_some()
        {
            _ = self.events.send("backlog");
        }
        io.now() + Duration::from_millis(5)
    }
}

#[test]
fn a_caller_that_reads_nothing_has_a_backlog_and_does_not_make_the_sender_lag() {
    let tls = member(&Authority::generate().unwrap());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut client = Client::new(listener.address(), tls.clone()).unwrap();
    let mut driver = Driver::new(Some(listener), tls).unwrap();
    let (waker, (events, seen)) = (driver.waker(), mpsc::channel());
    std::thread::spawn(move || driver.run(&mut Flood { caller: None, events }));
    client.send(offload());
    client.receive(PATIENCE).unwrap();
    assert_eq!(seen.recv_timeout(PATIENCE), Ok("backlog"));
    drop(client);
    assert_eq!(seen.recv_timeout(PATIENCE), Ok("lost"));
    waker.stop();
}

/// Offloads each caller, and says where it is.
struct Locator(mpsc::Sender<Option<std::net::IpAddr>>);

impl Machine for Locator {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        io.offload(from);
        self.0.send(io.host_of(from)).unwrap();
        io.send(from, message);
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

#[test]
fn an_offloaded_callers_host_is_still_known() {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, (sender, hosts)) = (listener.address(), mpsc::channel());
    let mut driver = Driver::new(Some(listener), None).unwrap();
    std::thread::spawn(move || driver.run(&mut Locator(sender)));
    round_trips(&mut Client::new(address, None).unwrap(), &[1]);
    assert_eq!(hosts.recv(), Ok(Some(address.ip())));
}

/// Answers with a million messages in one turn.
struct Torrent;

impl Machine for Torrent {
    fn receive(&mut self, from: Peer, _: Message, io: &mut dyn Io) {
        io.offload(from);
        (0..1_000_000).for_each(|_| io.send(from, Invoke::Ping.into()));
        io.send(from, Invoke::Pong.into());
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

#[test]
fn a_link_is_cut_rather_than_queue_for_its_sender_without_bound() {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut client = Client::new(listener.address(), None).unwrap();
    let mut driver = Driver::new(Some(listener), None).unwrap();
    std::thread::spawn(move || driver.run(&mut Torrent));
    client.send(Invoke::Ping);
    let mut received = std::iter::repeat_with(|| client.receive(4 * PATIENCE));
    let end = received.find(|it| !matches!(it, Ok(Message::Invoke(Invoke::Ping)))).unwrap();
    assert_ne!(end.expect_err("all were queued").kind(), std::io::ErrorKind::TimedOut);
}
