//! HTTP/2 on real sockets, from a library's client and from hostile ones.

#![allow(clippy::disallowed_methods)]

use std::io::{ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::client::{Builder, ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use hence_net::tls::Acceptor;
use hence_wire::Address;
use http::HeaderMap;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls};

use crate::http::{GATEWAY, start_gateway};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

struct Client(SendRequest<Bytes>);

struct Answer {
    status: u16,
    headers: HeaderMap,
    body: String,
}

impl Client {
    async fn over(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Client {
        let mut builder = Builder::new();
        builder.initial_connection_window_size(1 << 30).initial_max_send_streams(100);
        let (sender, connection) = builder.handshake(stream).await.unwrap();
        tokio::spawn(connection);
        Client(sender)
    }

    async fn to(address: Address) -> Client {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut client = Client::over(socket).await;
        client.wait_until_healthy().await;
        client
    }

    async fn wait_until_healthy(&mut self) {
        while self.ask("GET", "/health", &[], "").await.status != 200 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn open(
        &mut self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
    ) -> (ResponseFuture, SendStream<Bytes>) {
        let request = http::Request::builder().method(method).uri(format!("http://gateway{path}"));
        let headers = [("authorization", "Bearer app")].iter().chain(headers);
        let request = headers.fold(request, |request, &(name, value)| request.header(name, value.as_bytes()));
        std::future::poll_fn(|context| self.0.poll_ready(context)).await.unwrap();
        self.0.send_request(request.body(()).unwrap(), false).unwrap()
    }

    async fn begin(&mut self, function: &str, body: &str) -> (ResponseFuture, SendStream<Bytes>) {
        let (response, mut sink) = self.open("POST", &path(function), &[]).await;
        sink.send_data(body.to_owned().into(), true).unwrap();
        (response, sink)
    }

    async fn ask(&mut self, method: &str, path: &str, headers: &[(&str, &str)], body: &str) -> Answer {
        let (response, mut sink) = self.open(method, path, headers).await;
        sink.send_data(body.to_owned().into(), true).unwrap();
        answer(response).await.unwrap()
    }

    async fn echo(&mut self, body: &str) -> Answer {
        self.ask("POST", &path("echo"), &[], body).await
    }
}

fn path(function: &str) -> String {
    format!("/v1/apps/app/call/{function}")
}

async fn answer(response: ResponseFuture) -> Result<Answer, h2::Error> {
    let (head, mut source) = response.await?.into_parts();
    let mut body = Vec::new();
    while let Some(data) = source.data().await.transpose()? {
        source.flow_control().release_capacity(data.len())?;
        body.extend(data);
    }
    Ok(Answer { status: head.status.as_u16(), headers: head.headers, body: String::from_utf8(body).unwrap() })
}

fn json_of_length(length: usize) -> String {
    format!("\"{}\"", "x".repeat(length - 2))
}

/// Its executor answers none of these calls, so they come to fill their user's room.
#[tokio::test]
async fn an_upload_for_which_there_is_no_room_is_refused_before_its_body_has_come() {
    let (mut client, body) = (Client::to(*GATEWAY).await, Bytes::from(json_of_length(4_000_000)));
    let (headers, mut streams) = ([("hence-user", "ada"), ("content-length", "4000000")], Vec::new());
    let refusal = loop {
        assert!(streams.len() < 50, "no head has been refused");
        let (_, sink) = streams.push_mut(client.open("POST", &path("stall"), &headers).await);
        sink.send_data(body.clone(), true).unwrap();
        assert_eq!(client.echo(&json_of_length(4_000_000)).await.status, 200);
        let (response, _sink) = client.open("POST", &path("stall"), &headers).await;
        if let Ok(answer) = tokio::time::timeout(Duration::from_millis(200), answer(response)).await {
            break answer.unwrap();
        }
    };
    assert!(refusal.body.contains("too_many_calls"), "{}", refusal.body);
    assert_eq!(client.echo("1").await.status, 200);
}

#[tokio::test]
async fn answers_are_those_of_http_1() {
    let mut client = Client::to(*GATEWAY).await;
    let echo = client.ask("POST", &path("ech%6F?x"), &[("origin", "http://a")], "[1]").await;
    assert_eq!((echo.status, echo.body.as_str()), (200, "[1]"));
    assert_eq!(echo.headers["content-length"], "3");
    assert_eq!(echo.headers["hence-stats"], "calls=1, executors=2, hits=3, misses=4");
    assert_eq!(echo.headers["access-control-allow-origin"], "*");

    let token = ("hence-session", echo.headers["hence-session"].to_str().unwrap());
    let threw = client.ask("POST", &path("throw"), &[token, token], "").await;
    assert_eq!((threw.status, threw.headers["hence-session"].to_str().unwrap()), (422, token.1));
    assert_eq!(threw.headers["content-type"], "application/problem+json");
    assert_eq!(client.ask("POST", &path("key"), &[("idempotency-key", "a b")], "").await.body, "\"a b\"");

    for (method, function, header, body, status) in [
        ("POST", "echo", ("a", "b"), "{", 400),
        ("POST", "echo", ("hence-session", "forged"), "", 400),
        ("POST", "echo", ("authorization", "Bearer wrong"), "", 401),
        ("POST", "none", ("a", "b"), "", 404),
        ("GET", "echo", ("a", "b"), "", 405),
        ("OPTIONS", "echo", ("a", "b"), "", 204),
        ("POST", "echo", ("a", &"b".repeat(33 << 10)), "", 431),
    ] {
        assert_eq!(client.ask(method, &path(function), &[header], body).await.status, status);
    }
    assert_eq!(client.ask("POST", &path("echo"), &[("a", "b"); 101], "").await.status, 431);
    let head = client.ask("HEAD", "/health", &[], "").await;
    assert_eq!((head.status, head.body.as_str()), (200, ""));
}

#[tokio::test]
async fn streams_that_stall_in_any_way_hold_up_no_other() {
    let mut client = Client::to(start_gateway(None)).await;
    let _never_answered = client.begin("stall", "").await;
    let (half_sent, mut rest) = client.open("POST", &path("echo"), &[]).await;
    rest.send_data("[1,".into(), false).unwrap();
    let (unread, _) = client.begin("echo", &json_of_length(1 << 20)).await;

    for round in 0..100 {
        let mut responses = Vec::new();
        for number in round..round + 20 {
            responses.push((number, client.begin("echo", &number.to_string()).await.0));
        }
        for (number, response) in responses {
            assert_eq!(answer(response).await.unwrap().body, number.to_string());
        }
    }
    rest.send_data("2]".into(), true).unwrap();
    assert_eq!(answer(half_sent).await.unwrap().body, "[1,2]");
    assert_eq!(answer(unread).await.unwrap().body.len(), 1 << 20);
}

#[tokio::test]
async fn the_largest_body_passes_and_a_larger_one_costs_only_its_stream() {
    let mut client = Client::to(*GATEWAY).await;
    let largest = json_of_length(4 << 20);
    for _ in 0..3 {
        assert!(client.echo(&largest).await.body == largest);
        assert_eq!(client.echo(&largest.repeat(3)).await.status, 413);
        let (declared, _unsent) = client.open("POST", &path("echo"), &[("content-length", "4194305")]).await;
        assert_eq!(answer(declared).await.unwrap().status, 413);
    }
}

#[tokio::test]
async fn uploads_that_never_end_are_shed_and_their_connection_lives() {
    let mut client = Client::to(start_gateway(None)).await;
    let part = Bytes::from(vec![b' '; 3 << 20]);
    let (mut responses, mut sinks) = (tokio::task::JoinSet::new(), Vec::new());
    for _ in 0..95 {
        let (response, mut sink) = client.open("POST", &path("echo"), &[]).await;
        sink.send_data(part.clone(), false).unwrap();
        responses.spawn(response);
        sinks.push(sink);
    }
    let first = responses.join_next().await.unwrap().unwrap();
    assert_eq!(first.unwrap_err().reason(), Some(Reason::REFUSED_STREAM));
    assert_eq!(client.echo("1").await.body, "1");
}

#[tokio::test]
async fn a_reset_request_is_never_run_in_part() {
    let mut client = Client::to(*GATEWAY).await;
    // More than a connection may have under way, so a leak would show.
    for _ in 0..3000 {
        let (_, mut whole) = client.begin("echo", "1").await;
        let (_, mut partial) = client.open("POST", &path("stall"), &[]).await;
        partial.send_data("12".into(), false).unwrap();
        tokio::task::yield_now().await;
        whole.send_reset(Reason::CANCEL);
        partial.send_reset(Reason::NO_ERROR);
        assert_eq!(client.echo("2").await.body, "2");
    }
}

#[tokio::test]
async fn tls_offers_http_2() {
    let made = rcgen::generate_simple_self_signed(["gateway".into()]).unwrap();
    let acceptor = Acceptor::https(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "the gateway has no post-quantum key exchange either")]
    let builder =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec(), b"h2".to_vec()];

    let socket = TcpStream::connect(start_gateway(Some(acceptor))).await.unwrap();
    let stream =
        TlsConnector::from(Arc::new(config)).connect("gateway".try_into().unwrap(), socket).await.unwrap();
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
    let mut client = Client::over(stream).await;
    client.wait_until_healthy().await;
    let large = json_of_length(2 << 20);
    assert!(client.echo(&large).await.body == large);
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

#[test]
fn the_preface_may_come_a_byte_at_a_time() {
    let mut socket = std::net::TcpStream::connect(*GATEWAY).unwrap();
    socket.set_nodelay(true).unwrap();
    for &byte in PREFACE {
        socket.write_all(&[byte]).unwrap();
        std::thread::sleep(Duration::from_millis(2));
    }
    let mut settings = [0; 9];
    socket.read_exact(&mut settings).unwrap();
    assert_eq!(settings[3..], [4, 0, 0, 0, 0, 0]);
}

#[tokio::test]
async fn a_flood_of_resets_loses_its_connection() {
    let address = start_gateway(None);
    let mut other = Client::to(address).await;
    let target = path("stall");
    // POST, http, and then the path and the key as literals (RFC 7541).
    let head =
        [&[0x83, 0x86, 0x04, target.len() as u8], target.as_bytes(), b"\x0f\x08\x0aBearer app"].concat();
    let pair = |stream| [frame(1, 0x05, stream, &head), frame(3, 0, stream, &8u32.to_be_bytes())].concat();
    let flood: Vec<u8> = (0..500_000).flat_map(|number| pair(2 * number + 1)).collect();

    let mut socket = std::net::TcpStream::connect(address).unwrap();
    socket.write_all(PREFACE).unwrap();
    assert!(socket.write_all(&flood).is_err());
    assert_eq!(other.echo("1").await.body, "1");
}

#[tokio::test]
async fn a_client_that_reads_nothing_is_made_to_stop_sending() {
    let mut socket = std::net::TcpStream::connect(*GATEWAY).unwrap();
    socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    socket.write_all(PREFACE).unwrap();
    let pings = frame(6, 0, 0, &[0; 8]).repeat(60_000);
    let refused = (0..200).find_map(|_| socket.write_all(&pings).err());
    assert_eq!(refused.map(|error| error.kind()), Some(ErrorKind::WouldBlock));
    assert_eq!(Client::to(*GATEWAY).await.echo("1").await.body, "1");
}

/// Each change of the window's size costs a step for each open stream.
#[test]
fn a_flood_of_costly_frames_is_worked_off_in_small_parts() {
    const FRAMES: usize = 30_000;
    let address = start_gateway(None);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut other = runtime.block_on(Client::to(address));
    let streams = (0..1000).map(|number| frame(1, 0x04, 2 * number + 1, &[0x83, 0x86, 0x84]));
    let settings = (0..FRAMES).map(|number| frame(4, 0, 0, &[0, 4, 0, 0, 0, 1 + number as u8 % 2]));
    let flood = [PREFACE.to_vec()].into_iter().chain(streams).chain(settings).collect::<Vec<_>>().concat();

    let mut socket = std::net::TcpStream::connect(address).unwrap();
    let mut sender = socket.try_clone().unwrap();
    std::thread::spawn(move || sender.write_all(&flood));
    let acknowledgements = std::thread::spawn(move || socket.read_exact(&mut vec![0; 9 * FRAMES]));
    let mut served_meanwhile = 0;
    while !acknowledgements.is_finished() {
        assert_eq!(runtime.block_on(other.echo("1")).body, "1");
        served_meanwhile += 1;
    }
    acknowledgements.join().unwrap().unwrap();
    assert!(served_meanwhile > 20, "{served_meanwhile} calls were served during the flood");
}

#[tokio::test]
async fn strangers_streams_that_fill_the_buffers_end_no_users_upload() {
    let (address, body) = (start_gateway(None), json_of_length(3 << 20));
    let mut user = Client::to(address).await;
    let (response, mut sink) = user.open("POST", &path("echo"), &[]).await;
    sink.send_data(body.clone().into(), false).unwrap();
    user.echo("1").await;

    let (flood, mut strangers) = (Bytes::from(json_of_length(2 << 20)), Vec::new());
    for _ in 0..200 {
        let mut stranger = Client::to(address).await;
        let request = http::Request::post(format!("http://gateway{}", path("echo"))).body(()).unwrap();
        let (unanswered, mut sink) = stranger.0.send_request(request, false).unwrap();
        _ = sink.send_data(flood.clone(), false);
        // The window widens only as the gateway reads.
        sink.reserve_capacity(1);
        std::future::poll_fn(|context| sink.poll_capacity(context)).await;
        strangers.push((stranger, unanswered, sink));
    }
    sink.send_data(Bytes::new(), true).unwrap();
    assert!(answer(response).await.unwrap().body == body);

    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let mut ends =
        strangers.iter_mut().map(|(_, response, _)| std::pin::Pin::new(response).poll(&mut context));
    assert!(ends.any(|end| matches!(end, std::task::Poll::Ready(Err(_)))), "the buffers were never full");
}

#[tokio::test]
async fn every_character_of_a_header_arrives_while_the_clients_table_turns_over() {
    let mut client = Client::to(*GATEWAY).await;
    let characters =
        Vec::from_iter(('!'..='\u{17f}').filter(|it| !it.is_control() && !matches!(it, '"' | '\\')));
    for window in characters.windows(40).step_by(7).cycle().take(200) {
        let key = format!("<{}>", String::from_iter(window));
        let answer = client.ask("POST", &path("key"), &[("idempotency-key", &key)], "").await;
        assert_eq!(answer.body, format!("{key:?}"));
    }
}

#[tokio::test]
async fn responses_keep_within_small_windows_and_to_a_client_with_no_table() {
    Client::to(*GATEWAY).await;
    let socket = TcpStream::connect(*GATEWAY).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let handshake = Builder::new().initial_window_size(1000).header_table_size(0).handshake(socket);
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let (mut client, body, mut answers) = (Client(sender), json_of_length(30_000), Vec::new());
    client.wait_until_healthy().await;
    for _ in 0..100 {
        answers.push(tokio::spawn(answer(client.begin("echo", &body).await.0)));
    }
    for answer in answers {
        assert!(answer.await.unwrap().unwrap().body == body);
    }
}

/// Sends frames and then a request on stream 99. Returns the kind, stream and reason of each head, reset and farewell up to its answer.
fn reactions_to(frames: &[Vec<u8>]) -> Vec<(u8, u8, u8)> {
    let mut socket = std::net::TcpStream::connect(*GATEWAY).unwrap();
    socket.write_all(&[PREFACE, &frames.concat(), &frame(1, 0x05, 99, &options(&[]))].concat()).unwrap();
    let (mut header, mut reactions) = ([0; 9], Vec::new());
    while reactions.last().is_none_or(|&(_, stream, _)| stream != 99)
        && socket.read_exact(&mut header).is_ok()
    {
        let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        socket.read_exact(&mut payload).unwrap();
        match header[3] {
            1 => reactions.push((1, header[8], 0)),
            3 | 7 => reactions.push((header[3], header[8], *payload.last().unwrap())),
            _ => {}
        }
    }
    reactions
}

/// The head of a request that is answered at once.
fn options(more: &[(&str, &str)]) -> Vec<u8> {
    options_at("/", more)
}

fn options_at(path: &str, more: &[(&str, &str)]) -> Vec<u8> {
    let pseudo = [(":method", "OPTIONS"), (":scheme", "http"), (":path", path)];
    let fields = pseudo.iter().chain(more);
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    fields.flat_map(|(name, value)| [vec![0], text(name), text(value)].concat()).collect()
}

#[test]
#[should_panic(expected = "left: [(3, 1, 1), (1, 99, 0)]")]
fn known_issue_a_path_with_an_unescaped_angle_bracket_is_reset() {
    assert_eq!(reactions_to(&[frame(1, 0x05, 1, &options_at("/<", &[]))]), [(1, 1, 0), (1, 99, 0)]);
}

#[test]
fn a_request_may_have_padding_a_priority_a_head_in_parts_and_trailers() {
    let head = options(&[("content-length", "2"), ("expect", "100-continue")]);
    let frames = [
        frame(1, 0x28, 1, &[&[2, 0, 0, 0, 0, 9], &head[..7], &[0, 0]].concat()),
        frame(9, 0, 1, &[]),
        frame(9, 0x04, 1, &head[7..]),
        frame(2, 0, 7, &[0; 5]),
        frame(77, 0, 1, b"unknown"),
        frame(0, 0x08, 1, b"\x01{}\0"),
        frame(1, 0x05, 1, b"\0\x01a\x01b"),
    ];
    assert_eq!(reactions_to(&frames), [(1, 1, 0), (1, 1, 0), (1, 99, 0)]);
}

#[test]
fn a_head_that_never_ends_loses_its_connection() {
    let mut socket = std::net::TcpStream::connect(*GATEWAY).unwrap();
    socket.write_all(&[PREFACE, &frame(1, 0, 1, &[])].concat()).unwrap();
    assert!(socket.write_all(&frame(9, 0, 1, &[0x83; 16 << 10]).repeat(2000)).is_err());
}
