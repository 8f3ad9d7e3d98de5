#![allow(clippy::disallowed_methods)]

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use hence_follow::Identity;
use hence_gateway::{Gateway, Http, Server};
use hence_net::tls::Acceptor;
use hence_net::{Driver, Listener};
use hence_wire::{Address, Machine};

use crate::stand_ins::{BUSY, CULPRIT, Controller, Executor, map};

pub static GATEWAY: LazyLock<Address> = LazyLock::new(|| once_ready(start_gateway(None)));

fn once_ready(address: Address) -> Address {
    while Client::to(address).ask("GET /health HTTP/1.1\r\n\r\n").status != 200 {
        std::thread::sleep(Duration::from_millis(10));
    }
    address
}

/// Starts a gateway, with stand-ins behind it. It is not ready at once.
pub fn start_gateway(https: Option<Acceptor>) -> Address {
    start_gateway_for(Executor::default(), https, 0)
}

fn start_gateway_for(executor: Executor, https: Option<Acceptor>, threads: usize) -> Address {
    fn start<M: Machine + Send + 'static>(make: impl FnOnce(Address) -> M) -> Address {
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, mut machine) = (listener.address(), make(listener.address()));
        std::thread::spawn(move || Driver::new(Some(listener), None).unwrap().run(&mut machine));
        address
    }
    let executor = start(|_| executor);
    start_gateway_under(vec![start(|address| Controller::new(map(&[address]), &[executor]))], https, threads)
}

fn start_gateway_under(controllers: Vec<Address>, https: Option<Acceptor>, threads: usize) -> Address {
    let listener = Listener::bind_public("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.address();
    std::thread::spawn(move || {
        let (mut driver, gateway) = (
            Driver::new(None, None).unwrap(),
            Gateway::new(Identity {
                node: 9,
                tenure: 0,
                guest: None,
                joins_again: false,
                pid: 0,
                controllers,
            }),
        );
        let http = Http {
            cores: 1,
            trusted_balancers: Vec::new(),
            proxies: Vec::new(),
            listener,
            https,
            threads,
            window: Duration::ZERO,
            prepare_thread: hence_net::use_short_slices,
            heap_in_use: None,
            // Tests keep uploads open while they fill the buffers, which takes long on a busy machine.
            transfer_limit: Duration::from_secs(600),
        };
        let mut server = Server::new(gateway, http, driver.poller(), driver.waker()).unwrap();
        driver.run_all(&mut [hence_net::Tenant::Host(&mut server)])
    });
    address
}

struct Client(BufReader<TcpStream>);

struct Answer {
    status: u16,
    head: String,
    body: String,
}

impl Answer {
    fn header(&self, name: &str) -> Option<&str> {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    fn problem(&self) -> serde_json::Value {
        assert_eq!(self.header("Content-Type"), Some("application/problem+json"));
        serde_json::from_str(&self.body).unwrap()
    }
}

impl Client {
    fn to(address: Address) -> Client {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.set_nodelay(true).unwrap();
        Client(BufReader::new(socket))
    }

    fn send(&mut self, text: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(text.as_ref()).unwrap();
    }

    fn answer(&mut self) -> Answer {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(self.0.read_line(&mut head).unwrap(), 0, "closed after {head:?}");
        }
        let mut answer = Answer { status: head[9..12].parse().unwrap(), head, body: String::new() };
        let length = answer.header("Content-Length").map_or(0, |length| length.parse().unwrap());
        self.0.by_ref().take(length).read_to_string(&mut answer.body).unwrap();
        answer
    }

    fn ask(&mut self, text: impl AsRef<[u8]>) -> Answer {
        self.send(text);
        self.answer()
    }

    fn is_closed(&mut self) -> bool {
        self.0.fill_buf().unwrap().is_empty()
    }
}

fn client() -> Client {
    Client::to(*GATEWAY)
}

/// A later `Authorization` among the headers replaces the right one.
fn post(target: &str, headers: &str, body: &str) -> String {
    let length = body.len();
    format!(
        "POST /v1/apps/{target} HTTP/1.1\r\nAuthorization: Bearer app\r\n{headers}Content-Length: {length}\r\n\r\n{body}"
    )
}

#[test]
fn clients_of_several_threads_each_get_their_own_answers() {
    let address = once_ready(start_gateway_for(Executor::default(), None, 3));
    let mut clients = Vec::from_iter((0..12).map(|_| Client::to(address)));
    for round in 0..20 {
        let body = |client: usize, call: usize| format!("[{round},{client},{call}]");
        for (number, client) in clients.iter_mut().enumerate() {
            client.send([0, 1].map(|call| post("app/call/echo", "", &body(number, call))).concat());
        }
        for (number, client) in clients.iter_mut().enumerate() {
            assert_eq!([client.answer().body, client.answer().body], [body(number, 0), body(number, 1)]);
        }
    }
}

#[test]
fn the_limit_on_buffers_is_for_all_threads_together() {
    let address = once_ready(start_gateway_for(Executor::default(), None, 3));
    let request = post("app/call/echo", "", &" ".repeat(3 << 20));
    let sockets = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    for mut socket in &sockets {
        // The gateway may close this very connection.
        _ = socket.write_all(&request.as_bytes()[..request.len() - 1]);
        socket.set_nonblocking(true).unwrap();
    }
    let is_held = |socket: &&TcpStream| match socket.peek(&mut [0]) {
        Ok(answered) if answered > 0 => panic!("the uploads were held until they timed out"),
        outcome => outcome.is_err_and(|error| error.kind() == ErrorKind::WouldBlock),
    };
    while sockets.iter().filter(is_held).count() > 256 / 3 {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(sockets.iter().filter(is_held).count() > 256 / 3 / 2);
}

/// Its executor answers none of these calls, so they come to fill their user's room.
#[test]
fn an_upload_for_which_there_is_no_room_is_refused_before_its_body_has_come() {
    let upload_of = |user| {
        post("app/call/stall", &format!("Hence-User: {user}\r\n"), &format!("1{}", " ".repeat(4_000_000)))
    };
    let (upload, mut whole, mut begun) = (upload_of("ada"), Vec::new(), Vec::new());
    let has_answer = |client: &mut Client| {
        let socket = client.0.get_ref();
        socket.set_nonblocking(true).unwrap();
        let has_answer = socket.peek(&mut [0]).is_ok();
        socket.set_nonblocking(false).unwrap();
        has_answer
    };
    let mut refused = loop {
        assert!(whole.len() < 50, "no head has been refused");
        whole.push_mut(client()).send(&upload);
        begun.push_mut(client()).send(&upload[..1000]);
        assert_eq!(client().ask(post("app/call/echo", "", "")).status, 200);
        if let Some(client) = begun.extract_if(.., has_answer).next() {
            break client;
        }
    };
    refused.send(&upload[1000..2000]);
    assert_eq!(refused.answer().problem()["code"], "too_many_calls");
    assert_eq!(client().ask(upload_of("bob").replace("/stall", "/echo")).status, 200);
}

#[test]
fn answers_are_as_the_contract_says() {
    let mut client = client();
    let answer = client.ask(post("app/call/ech%6F", "", "[1]"));
    assert_eq!((answer.status, answer.body.as_str()), (200, "[1]"));
    assert_eq!(answer.header("Hence-Stats"), Some("calls=1, executors=2, hits=3, misses=4"));

    let token = answer.header("Hence-Session").unwrap();
    let threw = client.ask(post("app/call/throw", &format!("Hence-Session: {token}, {token}\r\n"), ""));
    assert_eq!((threw.status, threw.header("Hence-Session")), (422, Some(token)));
    assert_eq!(
        threw.problem(),
        serde_json::json!({"status": 422, "code": "function_error", "detail": "\"no\"", "retryable": false})
    );

    assert_eq!(client.ask(post("app/call/key", "Idempotency-Key: a b\r\n", "")).body, "\"a b\"");
    assert_ne!(client.ask(post("app/call/key", "", "")).body, client.ask(post("app/call/key", "", "")).body);
}

#[test]
fn only_a_sampled_call_with_the_apps_key_is_told_where_its_time_went() {
    let timing = |flags: &str, credential: &str| {
        let header = format!("traceparent: 00-{:032}-{:016}-{flags}\r\n", 1, 1);
        let request = post("app/call/open", &header, "").replace("Authorization: Bearer app\r\n", credential);
        let answer = client().ask(request);
        assert_eq!(answer.status, 200);
        answer.header("Server-Timing").map(str::to_owned)
    };
    let key = "Authorization: Bearer app\r\n";
    assert!(
        timing("01", key).is_some_and(|it| it.starts_with("queue;dur=") && it.contains("commit;dur=0.000"))
    );
    assert_eq!([timing("00", key), timing("01", "")], [None, None]);
}

#[test]
fn bad_calls_are_explained_and_keep_their_connection() {
    let mut client = client();
    for (target, headers, body, status, code) in [
        ("app/call/echo", "", "{", 400, "bad_json"),
        ("app/call/echo", "Hence-Session: forged\r\n", "", 400, "bad_token"),
        ("app/call/echo", "Authorization: Bearer wrong\r\n", "", 401, "unauthorized"),
        ("app/call/echo", "Authorization: Basic app\r\n", "", 401, "unauthorized"),
        ("other/call/echo", "", "", 403, "forbidden"),
        ("none/call/echo", "", "", 404, "no_such_app"),
        ("app/call/none", "", "", 404, "no_such_function"),
        ("app", "", "", 404, "not_found"),
    ] {
        let answer = client.ask(post(target, headers, body));
        assert_eq!((answer.status, answer.problem()["code"].as_str()), (status, Some(code)));
    }
    assert_eq!(client.ask("GET /v1/apps/app/call/echo HTTP/1.1\r\n\r\n").status, 405);
}

#[test]
fn a_429_names_the_resource_and_the_node() {
    let mut executor = Executor::default();
    executor.refusal = Some(BUSY);
    let mut client = Client::to(once_ready(start_gateway_for(executor, None, 0)));
    // A call whose client has half closed is refused after a short wait, so this needs no flood.
    client.send(post("app/call/echo", "", ""));
    std::thread::sleep(Duration::from_millis(500));
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    let answer = client.answer();
    assert_eq!((answer.status, answer.header("Retry-After")), (429, Some("1")));
    assert!(answer.problem()["detail"].as_str().unwrap().starts_with(&format!("cpu at {CULPRIT}: ")));
}

#[test]
fn pipelined_requests_are_answered_in_order_even_after_a_half_close() {
    let mut client = client();
    let mut socket = client.0.get_ref().try_clone().unwrap();
    let request =
        |number| post(if number % 7 == 0 { "app" } else { "app/call/echo" }, "", &format!("{number}"));
    let writer = std::thread::spawn(move || {
        socket.write_all((0..5000).map(request).collect::<String>().as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
    });
    for number in 0..5000 {
        let answer = client.answer();
        assert!(if number % 7 == 0 { answer.status == 404 } else { answer.body == number.to_string() });
    }
    assert!(client.is_closed());
    writer.join().unwrap();
}

#[test]
fn the_largest_body_passes_and_a_larger_one_is_told_why_not() {
    let largest = format!("\"{}\"", "x".repeat((4 << 20) - 2));
    assert!(client().ask(post("app/call/echo", "", &largest)).body == largest);

    let mut client = client();
    let refused = client.ask(post("app/call/echo", "", &largest.repeat(4)));
    assert_eq!((refused.status, refused.problem()["retryable"].as_bool()), (413, Some(false)));
    assert!(client.is_closed());
}

#[test]
fn a_chunked_body_may_wait_for_leave_to_come() {
    let mut client = client();
    let head = "POST /v1/apps/app/call/echo HTTP/1.1\r\nAuthorization: Bearer app\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n";
    assert_eq!(client.ask(head).status, 100);
    b"2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n".iter().for_each(|&byte| client.send([byte]));
    assert_eq!(client.answer().body, "[1]");
}

#[test]
fn http_1_0_closes_unless_asked_not_to() {
    let mut client = client();
    let old = |headers| post("app/call/echo", headers, "1").replace("HTTP/1.1", "HTTP/1.0");
    assert_eq!(client.ask(old("Connection: Keep-Alive\r\n")).header("Connection"), Some("keep-alive"));
    assert_eq!(client.ask(old("")).body, "1");
    assert!(client.is_closed());
}

#[test]
fn browsers_may_call_and_read_the_token() {
    let mut client = client();
    let preflight = client.ask("OPTIONS /v1/apps/app/call/echo HTTP/1.1\r\nOrigin: http://a\r\n\r\n");
    assert!(preflight.header("Access-Control-Allow-Headers").unwrap().contains("Idempotency-Key"));
    let answer = client.ask(post("app/call/echo", "Origin: http://a\r\n", ""));
    assert!(answer.header("Access-Control-Expose-Headers").unwrap().contains("Hence-Session"));
}

#[test]
fn a_byte_order_mark_is_passed_over_and_an_encoding_is_named() {
    let mut client = client();
    let answer = client.ask(post("app/call/echo", "", "\u{feff}[1]"));
    assert_eq!(answer.body, "[1]");
    assert!(answer.header("Date").unwrap().ends_with(" GMT"));
    let mut zipped = post("app/call/echo", "Content-Encoding: gzip\r\n", "\x1f?").into_bytes();
    *zipped.last_mut().unwrap() = 0x8b;
    assert!(client.ask(zipped).body.contains("Content-Encoding"));
}

#[test]
fn a_refusal_waits_a_little_for_a_body_that_came_to_a_proxy_over_http2() {
    let head = "POST /v1/apps/app/call/echo HTTP/1.1\r\nAuthorization: Bearer no\r\nVia: 2 haproxy\r\nContent-Length: 3\r\n\r\n";
    let began = hence_net::now();
    assert_eq!(client().ask(head).status, 401);
    assert!(hence_net::now().since(began).as_millis() >= 400, "it did not wait");

    let mut client = client();
    client.send(format!("{head}["));
    assert_eq!(client.ask("1]").status, 401);
}

#[test]
fn an_empty_idempotency_key_is_refused() {
    for key in ["", " "] {
        assert_eq!(client().ask(post("app/call/key", &format!("Idempotency-Key:{key}\r\n"), "")).status, 400);
    }
}

/// The host may be an app's, and a 404 would tell the sender of a webhook to give up.
#[test]
fn only_a_gateway_with_a_map_and_a_lease_says_that_a_host_has_no_such_path() {
    let silent_controller = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let starting = start_gateway_under(vec![silent_controller.address()], None, 0);
    for request in [
        "GET /hook HTTP/1.1\r\nHost: shop.test\r\n\r\n",
        "OPTIONS /hook HTTP/1.1\r\nHost: shop.test\r\n\r\n",
        "POST /health HTTP/1.1\r\nHost: shop.test\r\n\r\n",
        "PUT /hook HTTP/1.1\r\nHost: shop.test\r\nContent-Length: 9\r\n\r\n",
    ] {
        let statuses = [starting, *GATEWAY].map(|gateway| Client::to(gateway).ask(request).status);
        assert_eq!(statuses, [503, 404], "{request}");
    }
}

#[test]
fn a_strangers_body_is_not_waited_for() {
    for (target, status) in [("app/call/echo", 401), ("app/session", 401), ("nothing", 404)] {
        // A load balancer may give a stranger a connection on which a user has been served.
        let mut stranger = client();
        stranger.ask(post("app/call/echo", "", ""));
        let request = post(target, "Authorization: Bearer wrong\r\n", "[1]");
        assert_eq!(stranger.ask(&request[..request.len() - 1]).status, status);
        assert!(stranger.is_closed());
    }
}

#[test]
fn strangers_who_fill_the_buffers_end_no_users_upload() {
    let address = once_ready(start_gateway(None));
    let body = format!("\"{}\"", "x".repeat(3 << 20));
    let (upload, mut user) = (post("app/call/echo", "Expect: 100-continue\r\n", &body), Client::to(address));
    assert_eq!(user.ask(&upload[..upload.len() - 1]).status, 100);

    let flood = post("app/call/echo", "Authorization: Bearer wrong\r\n", &body);
    let strangers = Vec::from_iter((0..200).map(|_| {
        // A load balancer may give a stranger a connection on which a user has been served.
        let mut stranger = Client::to(address);
        stranger.ask(post("app/call/echo", "", ""));
        _ = stranger.0.get_mut().write_all(&flood.as_bytes()[..flood.len() - 1]);
        stranger
    }));
    assert!(user.ask("\"").body == body);
    drop(strangers);
}
