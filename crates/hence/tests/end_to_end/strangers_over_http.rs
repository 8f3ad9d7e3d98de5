//! Whoever has no key can use only so much of a gateway's memory and log.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::harness::{Client, Cluster};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// The limit on buffers is 256 MiB, and the allocator keeps some of what is freed.
const ALLOWED_MB: usize = 600;

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn connect(client: &Client) -> TcpStream {
    TcpStream::connect(client.gateways[0].trim_start_matches("http://")).unwrap()
}

/// Waits until the gateway has dealt with all that was sent on an HTTP/2 connection. Returns false if it has closed it.
fn ping(mut socket: &TcpStream) -> bool {
    _ = socket.write_all(&frame(6, 0, 0, b"the last"));
    let (mut seen, mut buffer) = (Vec::<u8>::new(), [0; 4096]);
    while let Ok(length @ 1..) = socket.read(&mut buffer) {
        seen.extend(&buffer[..length]);
        if seen.windows(8).any(|bytes| bytes == b"the last") {
            return true;
        }
    }
    false
}

/// Checks by how much the first gateway's node grows, at its peak, under an attack.
fn memory_is_bounded_under(attack: impl FnOnce(&Client) -> Vec<TcpStream>) {
    let (cluster, mut client) = Cluster::serving();
    let status = format!("/proc/{}/status", cluster.nodes("gateway")[0].pid.unwrap());
    let peak_mb = || {
        let status = std::fs::read_to_string(&status).unwrap();
        let kilobytes = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        kilobytes.parse::<usize>().unwrap() >> 10
    };
    let (before, _sockets) = (peak_mb(), attack(&client));
    let grown = peak_mb().saturating_sub(before);
    assert!(grown < ALLOWED_MB, "{grown} MB");
    client.call("nothing", json!({})).ok();
}

#[test]
fn a_byte_that_follows_a_large_request_does_not_keep_its_buffer() {
    let body = "x".repeat(4 << 20);
    // A body is read only if it comes with a key.
    for has_key in [false, true] {
        memory_is_bounded_under(|client| {
            let key = if has_key { format!("Authorization: Bearer {}\r\n", client.key) } else { "".into() };
            let request =
                format!("POST /nothing HTTP/1.1\r\n{key}Content-Length: {}\r\n\r\n{body}G", body.len());
            let ask = |mut socket: &TcpStream| {
                _ = socket.write_all(request.as_bytes()).and_then(|()| socket.read(&mut [0]))
            };
            (0..250).map(|_| connect(client)).inspect(ask).collect()
        });
    }
}

#[test]
fn headers_that_expand_are_counted_as_they_are_decoded() {
    // GET / over http, and then a header and 980 references to it (RFC 7541).
    let head = [&b"\x82\x86\x84\x40\x01a\x00"[..], &[0xbe; 980]].concat();
    let burst = Vec::from_iter((0..60).flat_map(|number| frame(1, 0x05, 2 * number + 1, &head)));
    memory_is_bounded_under(|client| {
        let sockets = Vec::from_iter((0..400).map(|_| connect(client)));
        for mut socket in &sockets {
            _ = socket.write_all(PREFACE);
            ping(socket);
        }
        sockets.iter().for_each(|mut socket| _ = socket.write_all(&burst));
        sockets.iter().for_each(|socket| _ = ping(socket));
        sockets
    });
}

#[test]
fn buffers_that_small_headers_keep_alive_are_counted() {
    // GET /health over http, an authority that enters the compression table, and 16,000 bytes that do not (RFC 7541).
    let head = [&b"\x82\x86\x04\x07/health\x41\x01a\x00\x01b\x7f\x81\x7c"[..], &[b'c'; 16_000]].concat();
    let burst = Vec::from_iter((0..95).flat_map(|number| frame(1, 0x05, 2 * number + 1, &head)));
    memory_is_bounded_under(|client| {
        let visit =
            |mut socket: &TcpStream| _ = (socket.write_all(&[PREFACE, &burst].concat()), ping(socket));
        (0..600).map(|_| connect(client)).inspect(visit).collect()
    });
}

#[test]
fn visitors_connections_are_not_closed_for_what_they_no_longer_hold() {
    let (_cluster, client) = Cluster::serving();
    let sent = [PREFACE, &frame(0xf0, 0, 0, &[0; 16_000]).repeat(8)].concat();
    let visit = |mut socket: &TcpStream| assert!(socket.write_all(&sent).is_ok() && ping(socket));
    let sockets = Vec::from_iter((0..400).map(|_| connect(&client)).inspect(visit));
    assert!(sockets.iter().all(ping), "some were closed");
}

#[test]
fn answers_to_pings_that_were_never_sent_are_not_logged() {
    let (cluster, client) = Cluster::serving();
    let mut socket = connect(&client);
    socket.write_all(&[PREFACE, &frame(6, 1, 0, &[0xff; 8]).repeat(20_000)].concat()).unwrap();
    ping(&socket);
    let log = cluster.dir().join(format!("logs/{}.log", cluster.nodes("gateway")[0].id));
    let lines = std::fs::read_to_string(log).unwrap().lines().count();
    assert!(lines < 1000, "{lines} lines");
}
