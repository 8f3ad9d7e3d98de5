//! HTTP/1.1 and HTTP/2 in front of a [`Gateway`].
//!
//! Three quarters of a gateway's time goes to sockets, TLS and framing, and those are the work of **workers**,
//! each with its own connections. On a small machine the only worker runs within the gateway's turns. On a
//! large one each has a thread. There is one [`Gateway`] either way, so a machine has one lease, one heartbeat
//! and one window for each function, however many cores it has.

mod calls;
mod connection;
mod handshakes;
mod heap;
mod http1;
mod http2;
mod intake;
mod listeners;
mod pipe;
mod places;
mod queues;
pub(crate) mod request;
mod response;
mod routes;
mod source;
mod waits;
mod worker;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use hence_net::tls::Acceptor;
use hence_net::{Driver, Event, Host, Listener, Poller, Tenant, Waker};
use hence_wire::message::control::Control;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::{Gateway, Ticket};
use calls::{MAX_WORKERS, worker_of};
pub(crate) use calls::{ticket_of_live_run, ticket_of_no_worker};
use queues::{Answer, Answers, Batch, Delivery, Inbox, Outbox, Request, Stranger, room_after};
pub(crate) use response::Reply;
pub(crate) use routes::{Found, Sites};
pub(crate) use waits::CATCHING_UP;
use worker::Worker;

const MEASURE_LOAD_EVERY: Duration = Duration::from_secs(1);

/// How a gateway takes calls.
pub struct Http {
    pub listener: Listener,
    pub https: Option<Acceptor>,
    /// How many threads to start for connections. With none, the gateway's own thread serves them.
    pub threads: usize,
    /// Those threads' window for [coalescing](Driver::coalescing) wake-ups.
    pub window: Duration,
    /// What each of them does first.
    pub prepare_thread: fn(),
    /// What the allocator knows of the calling thread. Without it, an HTTP/2 connection may hold more than it is charged for.
    pub heap_in_use: Option<heap::HeapInUse>,
    /// How many its machine has.
    pub cores: u32,
    /// The addresses whose `Hence-Balancer-Clock` is believed.
    pub trusted_balancers: Vec<std::net::IpAddr>,
    /// The addresses that are passed over in `X-Forwarded-For`, and whose own is believed.
    pub proxies: Vec<ipnet::IpNet>,
    /// The time for a whole request to arrive, or a whole response to be taken.
    pub transfer_limit: Duration,
}

impl Http {
    pub const TRANSFER_LIMIT: Duration = Duration::from_secs(30);
}

pub struct Server {
    gateway: Gateway,
    /// The only worker, if there are no threads for them.
    own_worker: Option<Worker>,
    /// These three have an item for each worker.
    batches: Vec<Receiver<Batch>>,
    inboxes: Arc<[Inbox]>,
    answers: Vec<Vec<(Ticket, Answer)>>,
    machine_busy: Box<dyn FnMut() -> f32 + Send>,
    /// A moving average of that, and when it is next measured.
    load: f32,
    cores: u32,
    load_due: Moment,
}

impl Server {
    /// `poller` and `waker` are those of the driver and the endpoint that will run it.
    pub fn new(mut gateway: Gateway, http: Http, poller: &Poller, waker: Waker) -> io::Result<Server> {
        gateway.trust_balancers(&http.trusted_balancers);
        let mut drivers = Vec::new();
        for _ in 0..http.threads.min(MAX_WORKERS) {
            drivers.push_mut(Driver::coalescing(http.window)?.coalesce_answers()).add(None, None)?;
        }
        let wakers = if drivers.is_empty() {
            vec![waker.clone()]
        } else {
            drivers.iter().map(Driver::waker).collect()
        };
        let (inboxes, deliveries): (Vec<_>, Vec<_>) = wakers.into_iter().map(Inbox::new).unzip();
        let mut server = Server {
            gateway,
            own_worker: None,
            batches: Vec::new(),
            answers: inboxes.iter().map(|_| Vec::new()).collect(),
            inboxes: inboxes.into(),
            machine_busy: Box::new(|| 0.0),
            load: 0.0,
            cores: http.cores,
            load_due: Moment(0),
        };
        let (mut drivers, mut listener) = (drivers.into_iter(), Some(http.listener));
        for (number, deliveries) in deliveries.into_iter().enumerate() {
            let driver = drivers.next();
            let (outbox, batches) = Outbox::new(number, driver.is_some().then(|| waker.clone()));
            let (inboxes, poller) = (server.inboxes.clone(), driver.as_ref().map_or(poller, Driver::poller));
            let mut worker =
                Worker::new(inboxes, deliveries, outbox, listener.take(), http.https.clone(), poller)?;
            (worker.proxies, worker.heap_in_use) = (http.proxies.clone(), http.heap_in_use);
            worker.transfer_limit = http.transfer_limit;
            server.batches.push(batches);
            match driver {
                Some(driver) => spawn(number, driver, worker, http.prepare_thread)?,
                None => server.own_worker = Some(worker),
            }
        }
        Ok(server)
    }

    /// With local routing only clients can even out the machines' load, so answers tell them of it.
    /// `busy` gives the share of its time that this machine has been busy since it was last asked.
    pub fn report_load(&mut self, busy: impl FnMut() -> f32 + Send + 'static) {
        self.machine_busy = Box::new(busy);
    }

    fn take_requests(&mut self, io: &mut dyn Io) {
        for batch in Vec::from_iter(self.batches.iter().flat_map(Receiver::try_iter)) {
            for (ticket, request) in batch.requests() {
                match request {
                    Request::Call(call) => self.gateway.call(ticket, call, io),
                    Request::Announce(call, bytes) => self.gateway.announce(ticket, call, bytes, io),
                    Request::JoinTokens(call) => self.gateway.join_tokens(ticket, call, io.now()),
                    Request::Stranger(Stranger { map_version, problem }) => {
                        self.gateway.refuse_stranger(ticket, map_version, problem, io.now())
                    }
                    Request::Abandon => self.gateway.abandon(ticket, io.now()),
                    Request::Health => {
                        let health = Answer::Health(self.gateway.health(io.now()));
                        self.answers[worker_of(ticket)].push((ticket, health));
                    }
                }
            }
        }
    }

    fn deliver_answers(&mut self, now: Moment) {
        while let Some((ticket, response)) = self.gateway.next_response() {
            self.answers[worker_of(ticket)].push((ticket, Answer::Call(response)));
        }
        if now >= self.load_due {
            self.load_due = now + MEASURE_LOAD_EVERY;
            self.load = (self.load + (self.machine_busy)()) / 2.0;
            self.gateway.set_load(self.load, self.cores);
        }
        let load = self.gateway.routes_locally().then_some((self.load * 100.0) as u8);
        for (inbox, answers) in self.inboxes.iter().zip(&mut self.answers).filter(|(_, it)| !it.is_empty()) {
            let next = Vec::with_capacity(room_after(answers.len(), 64));
            let answers = Answers { answers: std::mem::replace(answers, next), load };
            match self.own_worker {
                Some(_) => inbox.leave(Delivery::Answers(answers)),
                None => inbox.send_answers(answers, now),
            }
        }
    }
}

fn spawn(number: usize, mut driver: Driver, mut worker: Worker, prepare: fn()) -> io::Result<()> {
    // A panic ends the whole node, which is right: nobody else would serve this worker's connections.
    let run = move || {
        prepare();
        driver.run_all(&mut [Tenant::Host(&mut worker)]).expect("an HTTP worker has stopped");
    };
    std::thread::Builder::new().name(format!("http-{number}")).spawn(run).map(drop)
}

impl Host for Server {
    fn prefetch_sockets(&self, events: &[Event]) {
        self.own_worker.iter().for_each(|worker| worker.prefetch_sockets(events));
    }

    fn ready(&mut self, event: Event, io: &mut dyn Io) -> usize {
        self.own_worker.as_mut().map_or(0, |worker| worker.ready(event, io))
    }
}

impl Machine for Server {
    fn prefetch(&self, messages: &[Message]) {
        self.gateway.prefetch(messages);
    }

    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let is_map = matches!(message, Message::Control(Control::Map(_) | Control::Patch(_)));
        self.gateway.receive(from, message, io);
        if let Some(keys) = self.gateway.keys().filter(|_| is_map) {
            self.inboxes.iter().for_each(|inbox| inbox.set_keys(keys.clone()));
            self.inboxes[0].send(Delivery::Map);
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.gateway.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.own_worker.iter_mut().for_each(Worker::hand_over);
        self.take_requests(io);
        let lags: Duration = self.inboxes.iter().map(|inbox| inbox.lag(io.now())).sum();
        self.gateway.set_http_lag(lags / self.inboxes.len() as u32);
        if self.gateway.is_leaving() {
            self.inboxes.iter().for_each(Inbox::announce_departure);
            if self.inboxes.iter().any(|inbox| inbox.is_sending.load(Relaxed)) {
                self.gateway.wait_for_clients(io.now());
            }
        }
        let deadline = self.gateway.poll(io);
        // Executors can be at work while the responses are written.
        io.flush();
        self.deliver_answers(io.now());
        deadline.min(self.own_worker.as_mut().map_or(Moment::NEVER, |worker| worker.poll(io)))
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn a_few_http2_connections_are_spread_evenly_whatever_comes_between_them() {
        let listener = Listener::bind_public("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, driver) = (listener.address(), Driver::new(None, None).unwrap());
        let gateway = Gateway::new(hence_follow::Identity {
            node: 1,
            tenure: 0,
            guest: None,
            joins_again: false,
            pid: 0,
            controllers: Vec::new(),
        });
        let http = Http {
            listener,
            https: None,
            threads: 3,
            window: Duration::ZERO,
            prepare_thread: || {},
            heap_in_use: None,
            transfer_limit: Http::TRANSFER_LIMIT,
            cores: 1,
            trusted_balancers: Vec::new(),
            proxies: Vec::new(),
        };
        let server = Server::new(gateway, http, driver.poller(), driver.waker()).unwrap();
        let counts = || Vec::from_iter(server.inboxes.iter().map(|it| it.http2_connections.load(Relaxed)));
        // Every third is HTTP/2, so they are all dealt to one worker.
        let open = |_| {
            let mut streams = [(); 3].map(|()| TcpStream::connect(address).unwrap());
            streams[0].write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
            streams[0].read_exact(&mut [0]).unwrap();
            streams
        };
        let streams = Vec::from_iter((0..6).map(open));
        assert_eq!(counts(), [2, 2, 2]);
        drop(streams);
        while counts() != [0, 0, 0] {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
