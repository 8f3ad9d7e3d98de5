//! Clients that take their answers slowly.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::harness::{Cluster, eventually};

#[test]
fn a_gateway_that_is_told_to_stop_waits_for_a_slow_client() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let code = "import { query } from 'hence'; export const long = query(() => 'x'.repeat(4_000_000));";
    let mut client = cluster.deploy(&cluster.write_app("app", code));
    client.call("long", ().into()).ok();
    let gateway = client.gateways[0].clone();

    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.connect(&gateway.trim_start_matches("http://").parse::<SocketAddr>().unwrap().into()).unwrap();
    let mut socket = TcpStream::from(socket);
    write!(socket, "POST /v1/apps/app/call/long HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", client.key)
        .unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");

    cluster.nodes("gateway")[0].signal(libc::SIGTERM);
    eventually("it takes no more calls", || {
        client.post("absent", None, b"").ok().is_none_or(|answer| answer.status == 503).then_some(())
    });
    std::thread::sleep(Duration::from_secs(1));
    // A process that had ended would answer this with a reset.
    _ = socket.write_all(b"\r\n");
    let mut rest = Vec::new();
    _ = socket.read_to_end(&mut rest);
    assert!(rest.len() > 4_000_000 && rest.ends_with(b"x\""), "{} bytes came", rest.len());
}
