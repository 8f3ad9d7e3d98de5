//! `deploy/haproxy.cfg`, as it is shipped, in a real HAProxy.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::harness::{Client, Cluster, Ports, eventually, uuid_v7};
use crate::strangers_over_http::{PREFACE, frame};

/// It is killed when this is dropped.
pub struct Balancer {
    process: Child,
    pub address: String,
    _ports: Ports,
}

impl Balancer {
    /// Sends all calls to one address.
    fn before(gateway: &str) -> Balancer {
        Balancer::with(gateway, &[])
    }

    /// The same, with variables that name files.
    pub fn with(gateway: &str, files: &[(&str, &Path)]) -> Balancer {
        let ports = Ports::claim();
        let address = format!("127.0.0.1:{}", ports.first);
        let process = Command::new("haproxy")
            .args(["-db", "-f", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/haproxy.cfg")])
            .envs([("HENCE_BIND", address.as_str()), ("HENCE_MAXCONN", "100")])
            .envs(["HENCE_1", "HENCE_2", "HENCE_3"].map(|name| (name, gateway.trim_start_matches("http://"))))
            .envs(files.iter().copied())
            .env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin")
            .spawn()
            .expect("haproxy is missing: run scripts/install-tools");
        eventually("HAProxy listens", || TcpStream::connect(&address).ok());
        Balancer { process, address, _ports: ports }
    }

    /// Makes a call, and keeps its connection if there is an answer.
    fn user(&self, key: &str) -> Option<TcpStream> {
        let mut socket = TcpStream::connect(&self.address).ok()?;
        let request = "POST /v1/apps/contract/call/nothing HTTP/1.1\r\nHost: x\r\nContent-Length: 0";
        socket.write_all(format!("{request}\r\nAuthorization: Bearer {key}\r\n\r\n").as_bytes()).ok()?;
        socket.read_exact(&mut [0]).ok().map(|()| socket)
    }

    /// Connects from another address than the clients'.
    fn stranger(&self) -> Option<TcpStream> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
        socket.connect(&self.address.parse::<SocketAddr>().unwrap().into()).ok()?;
        Some(socket.into())
    }

    fn client(&self, app: &str, key: &str) -> Client {
        Client::new(vec![format!("http://{}", self.address)], app, key.into())
    }
}

impl Drop for Balancer {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
    }
}

/// Each is a literal header, without indexing (RFC 7541).
fn http2_head(method: &str, path: &str, length: &str) -> Vec<u8> {
    let headers = [(":method", method), (":scheme", "http"), (":path", path), ("content-length", length)];
    headers.map(|(name, value)| http2_header(name, value)).concat()
}

fn http2_header(name: &str, value: &str) -> Vec<u8> {
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    [vec![0], text(name), text(value)].concat()
}

/// Whether the other end has closed it.
fn is_closed(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read_to_end(&mut Vec::new()).err().is_none_or(|error| error.kind() != ErrorKind::WouldBlock)
}

#[test]
fn a_strangers_malformed_header_ends_no_call_but_its_own_and_an_empty_key_is_refused() {
    let (_cluster, direct) = Cluster::serving();
    let balancer = Balancer::before(&direct.gateways[0]);
    let mut client = balancer.client("contract", &direct.key);
    client.call("nothing", json!({})).ok();
    assert_eq!(client.send("gamble", "", json!({"id": "a"})).status, 400);

    // The gateway sees each stranger's request on a connection that has no other call, so it can answer it.
    for _ in 0..20 {
        let status_line = eventually("the gateway is healthy", || {
            let mut stranger = BufReader::new(TcpStream::connect(&balancer.address).unwrap());
            stranger
                .get_mut()
                .write_all(b"POST /x HTTP/1.1\r\nHost: x\r\nOdd: \x01\r\nContent-Length: 0\r\n\r\n")
                .unwrap();
            let line = stranger.lines().next().expect("the gateway's connection broke").unwrap();
            (!line.contains(" 503 ")).then_some(line)
        });
        assert!(status_line.contains(" 400 "), "{status_line}");
    }
}

#[test]
fn a_strangers_slow_bodies_hold_none_of_the_balancers_connections() {
    let (_cluster, direct) = Cluster::serving();
    let balancer = Balancer::before(&direct.gateways[0]);
    balancer.client("contract", &direct.key).call("nothing", json!({})).ok();
    let descriptors = || std::fs::read_dir(format!("/proc/{}/fd", balancer.process.id())).unwrap().count();
    let call = "/v1/apps/contract/call/nothing";
    for (method, path, length, status) in [
        ("POST", call, "9", 401),
        ("POST", call, "9999999", 413),
        ("POST", "/x", "9", 404),
        ("GET", "/health", "9", 400),
    ] {
        let head = http2_head(method, path, length);
        let (before, _stranger) = eventually("a stranger's requests are refused", || {
            let (before, mut stranger) = (descriptors(), TcpStream::connect(&balancer.address).unwrap());
            stranger.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
            stranger.write_all(PREFACE).unwrap();
            (0..40).for_each(|number| _ = stranger.write_all(&frame(1, 0x04, 2 * number + 1, &head)));
            let (mut seen, mut buffer) = (String::new(), [0; 4096]);
            while seen.matches(&format!("{{\"status\":{status},")).count() < 40 {
                let length = stranger.read(&mut buffer).ok().filter(|&length| length > 0)?;
                seen += &String::from_utf8_lossy(&buffer[..length]);
            }
            Some((before, stranger))
        });
        // Its own time limits would free them after half a minute.
        let mut tries = (0..400).inspect(|_| std::thread::sleep(Duration::from_millis(50)));
        assert!(tries.any(|_| descriptors() < before + 30), "{method} {path}");
    }
}

#[test]
fn a_stranger_cannot_take_all_connections_but_the_users_of_one_address_can() {
    let (_cluster, direct) = Cluster::serving();
    let balancer = Balancer::before(&direct.gateways[0]);
    balancer.client("contract", &direct.key).call("nothing", json!({})).ok();
    let user = || balancer.user(&direct.key).expect("a user is let in");
    drop(Vec::from_iter((0..95).map(|_| user())));

    let strangers = Vec::from_iter((0..120).filter_map(|_| balancer.stranger()));
    user();
    let held = strangers.iter().filter(|stranger| !is_closed(stranger)).count();
    assert!(held >= 32, "the user had to wait until the stranger's connections had timed out");
}

#[test]
#[should_panic(expected = "a user is let in")]
fn known_issue_a_stranger_keeps_out_the_users_of_its_own_address() {
    let (_cluster, direct) = Cluster::serving();
    let (balancer, mut strangers) = (Balancer::before(&direct.gateways[0]), Vec::new());
    for _ in 0..20 {
        strangers.extend((0..20).filter_map(|_| TcpStream::connect(&balancer.address).ok()));
        balancer.user(&direct.key).expect("a user is let in");
    }
}

#[test]
fn a_stranger_that_takes_no_responses_cannot_hold_all_connections_to_gateways() {
    let (_cluster, direct) = Cluster::serving();
    let balancer = Balancer::before(&direct.gateways[0]);
    let mut client = balancer.client("contract", &direct.key);
    client.call("nothing", json!({})).ok();
    let (no_window, head) = (frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]), http2_head("GET", "/health", "0"));
    let requests = Vec::from_iter((0..100).map(|number| frame(1, 0x05, 2 * number + 1, &head)));
    let strangers = [(); 3].map(|()| balancer.stranger().unwrap());
    for mut stranger in &strangers {
        _ = stranger.write_all(&[PREFACE, &no_window, &requests.concat()].concat());
    }
    // Its own time limits would end them after a minute.
    let mut tries = (0..400).inspect(|_| std::thread::sleep(Duration::from_millis(50)));
    assert!(tries.any(|_| strangers.iter().all(is_closed)), "the stranger's requests are still held");
    client.call("nothing", json!({})).ok();
}

#[test]
fn a_route_that_checks_no_key_does_not_make_the_balancer_trust_one() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let direct = cluster.deploy(&cluster.write_app("site", include_str!("../apps/site/index.js")));
    cluster.run("routes site --add-host site.test");
    let balancer = Balancer::before(&direct.gateways[0]);
    // Whether, after one request, an address may have 70 under way with this key. They take no bodies, and so never end.
    let is_trusted = |bearer: &str, path: &str| {
        let url = format!("http://{}{path}", balancer.address);
        let ask = || {
            let request = direct.http.get(&url).header("Host", "site.test").header("Hence-User", "ada");
            request
                .header("Authorization", format!("Bearer {bearer}"))
                .call()
                .ok()
                .filter(|it| it.status() == 200)
        };
        eventually("the route is served", ask);
        let head =
            [http2_head("GET", "/health", "0"), http2_header("authorization", &format!("Bearer {bearer}"))]
                .concat();
        let requests = Vec::from_iter((0..70).map(|number| frame(1, 0x05, 2 * number + 1, &head)));
        let mut socket = balancer.stranger().unwrap();
        _ = socket.write_all(&[PREFACE, &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]), &requests.concat()].concat());
        let mut heads = 0;
        let mut next_frame = || {
            let mut head = [0; 9];
            socket.read_exact(&mut head).ok()?;
            socket
                .read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize])
                .ok()?;
            Some(head[3])
        };
        while heads < 70
            && let Some(kind @ (0..=2 | 4..=6 | 8)) = next_frame()
        {
            heads += usize::from(kind == 1);
        }
        heads == 70
    };
    assert!(is_trusted(&direct.key, "/me"));
    assert!(!is_trusted("made-up", "/counts/a"));
}

#[test]
fn a_retry_keeps_its_dated_key_and_cannot_say_that_nothing_was_applied() {
    // This gateway applies the first attempt with each key but fails to say so, and refuses the second.
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (seen, keys)) = (gateway.local_addr().unwrap().to_string(), mpsc::channel());
    std::thread::spawn(move || {
        let mut last_key = String::new();
        for mut socket in gateway.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let key = head.iter().find_map(|line| line.strip_prefix("idempotency-key: "));
            let status = match key {
                None => 200,
                Some("once") => 401,
                Some(key) if std::mem::replace(&mut last_key, key.into()) == key => 401,
                Some(_) => 503,
            };
            key.into_iter().for_each(|key| drop(seen.send(key.to_owned())));
            let body = json!({"code": "", "detail": "", "retryable": status == 503}).to_string();
            let headers = format!("Content-Type: application/problem+json\r\nContent-Length: {}", body.len());
            drop(write!(socket, "HTTP/1.1 {status} \r\nConnection: close\r\n{headers}\r\n\r\n{body}"));
            drop(socket.read(&mut [0]));
        }
    });
    let balancer = Balancer::before(&address);
    let mut client = balancer.client("app", "key");

    let before = uuid_v7(SystemTime::now());
    let (status, key) = eventually("the gateway is healthy", || {
        let status = client.post("pay", None, b"").unwrap().status;
        keys.try_recv().ok().map(|key| (status, key))
    });
    assert_eq!((status, keys.try_recv().unwrap()), (503, key.clone()));
    let after = uuid_v7(SystemTime::now());
    let dates = &before[..15]..=&after[..15];
    assert!(key.len() == 36 && dates.contains(&&key[..15]), "{key} is no UUIDv7 of the present time");
    eventually("a refusal is passed on", || {
        (client.post("pay", Some("once"), b"").unwrap().status == 401).then_some(())
    });
}

#[test]
fn a_browser_can_read_the_balancers_own_refusal() {
    let nobody = Ports::claim();
    let balancer = Balancer::before(&format!("127.0.0.1:{}", nobody.first));
    let mut socket = TcpStream::connect(&balancer.address).unwrap();
    let request = "POST /v1/apps/app/call/f HTTP/1.1\r\nHost: x\r\nOrigin: http://y\r\nContent-Length: 0";
    write!(socket, "{request}\r\n\r\n").unwrap();
    let lines = BufReader::new(socket).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    assert!(head[0].contains(" 503 "), "{head:?}");
    for header in ["access-control-allow-origin: *", "access-control-expose-headers: Retry-After"] {
        assert!(head.iter().any(|line| line.eq_ignore_ascii_case(header)), "{head:?}");
    }
}

#[test]
fn a_live_query_waits_behind_it_and_ends_when_its_client_has_gone() {
    let (cluster, direct) = Cluster::serving();
    let balancer = Balancer::before(&direct.gateways[0]);
    let mut client = balancer.client("contract", &direct.key);
    client.call("nothing", json!({})).ok();
    let digest = client.live("nothing", "0", "", json!({})).header("Hence-Digest").to_owned();
    let socket = eventually("the call waits", || {
        let mut socket = TcpStream::connect(&balancer.address).unwrap();
        let head =
            format!("Authorization: Bearer {}\r\nHence-Wait: 300000\r\nHence-Unless: {digest}", direct.key);
        write!(socket, "POST /v1/apps/contract/call/nothing HTTP/1.1\r\nHost: x\r\n{head}\r\n\r\n").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        (socket.read(&mut [0]).is_err() && cluster.total("gateway.waits") > 0.0).then_some(socket)
    });
    drop(socket);
    cluster.await_waits(0);
}

#[test]
fn gateways_get_a_monotonic_clock_with_a_name_of_its_own_or_none_and_never_a_clients() {
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut socket in gateway.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let clock =
                String::from_iter(head.iter().filter_map(|it| it.strip_prefix("hence-balancer-clock: ")));
            drop(write!(
                socket,
                "HTTP/1.1 200 \r\nConnection: close\r\nContent-Length: {}\r\n\r\n{clock}",
                clock.len()
            ));
        }
    });
    let reading = |files: &[(&str, &Path)]| {
        let balancer = Balancer::with(&address, files);
        let response = eventually("the gateway is healthy", || {
            Some(response_to(&balancer, "key\r\nHence-Balancer-Clock: 1 2"))
                .filter(|it| it.starts_with("HTTP/1.1 200"))
        });
        Vec::from_iter(
            response
                .split_once("\r\n\r\n")
                .unwrap()
                .1
                .split_whitespace()
                .map(|it| it.parse::<u64>().unwrap()),
        )
    };
    let uptime = || {
        let text = std::fs::read_to_string("/proc/uptime").unwrap();
        text.split(' ').next().unwrap().replace('.', "").parse::<u64>().unwrap() * 10_000
    };
    assert!(reading(&[]).is_empty());
    let clock =
        [("HENCE_CLOCK", Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/haproxy-clock.lua")))];
    let (before, first, second, after) = (uptime(), reading(&clock), reading(&clock), uptime());
    assert!(
        first[0] != second[0] && [before, first[1], second[1], after].is_sorted(),
        "{first:?} {second:?}"
    );
}

/// Stands in for a gateway that refuses each request in which it finds "eve", or the key of a busy guard.
fn refusing_gateway() -> String {
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut socket in gateway.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let refusals = [(" eve", "429 "), (" busy", "429 \r\nHence-Busy-Guard: 1")];
            let status = refusals.iter().find(|(word, _)| head.contains(word)).map_or("200 ", |it| it.1);
            drop(write!(socket, "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"));
        }
    });
    address
}

fn response_to(balancer: &Balancer, headers: &str) -> String {
    let mut socket = TcpStream::connect(&balancer.address).unwrap();
    let request = format!(
        "POST /f HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer {headers}\r\n\r\n"
    );
    socket.write_all(request.as_bytes()).unwrap();
    std::io::read_to_string(socket).unwrap()
}

#[test]
fn one_callers_excess_is_throttled_and_neither_that_nor_a_busy_guard_refuses_another() {
    let balancer = Balancer::before(&refusing_gateway());
    eventually("the excess is throttled", || {
        (0..200).any(|_| response_to(&balancer, "eve").contains("the gateways are refusing")).then_some(())
    });
    for (refused, other) in [
        ("eve", "ada"),
        ("key\r\nHence-User: eve", "key\r\nHence-User: ada"),
        ("key\r\nIdempotency-Key: busy", "key"),
    ] {
        for _ in 0..20 {
            (0..30).for_each(|_| assert!(response_to(&balancer, refused).contains(" 429 ")));
            assert!(response_to(&balancer, other).contains(" 200 "), "{other}");
        }
    }
}

#[test]
fn a_head_that_gateways_take_passes() {
    assert!(response_to(&Balancer::before(&refusing_gateway()), &"x".repeat(32_000)).contains(" 200 "));
}
