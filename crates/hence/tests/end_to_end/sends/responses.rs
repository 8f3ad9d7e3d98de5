//! What receivers really answer, and what the app learns of it.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use flate2::write::GzEncoder;
use serde_json::{Value, json};

use super::{Mock, response, responses, serving};
use crate::harness::eventually;

#[test]
fn a_refused_request_with_no_mutation_is_kept_as_failed_and_logged() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|_, count| response(if count == 1 { 401 } else { 200 }, ""));
    cluster.run(&format!("allow sends {}", mock.origin));
    let jobs = ["a", "b"].map(|path| client.call("notify", json!(format!("{}/{path}", mock.origin))).ok());
    for command in ["jobs sends --failed", "logs sends"] {
        eventually(command, || (cluster.run(command).matches("answered 401").count() >= 2).then_some(()));
    }
    cluster.run(&format!("jobs sends --retry {}", jobs[0].as_str().unwrap()));
    eventually("it is taken", || {
        cluster.run("jobs sends").starts_with("0 due, 0 later, 1 failed").then_some(())
    });
    assert_eq!(mock.paths(), ["/a", "/a", "/b"]);
}

#[test]
fn a_409_is_final_only_if_no_earlier_try_can_be_in_progress() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|request, count| match (request.uri().path(), count) {
        ("/slow", 1) => {
            std::thread::sleep(hence_jobs::outgoing::TIMEOUT + Duration::from_secs(2));
            response(200, "")
        }
        ("/proxied", 1) => response(504, ""),
        ("/limited", 1) => response(429, ""),
        (_, ..3) => response(409, ""),
        _ => response(200, ""),
    });
    cluster.run(&format!("allow sends {}", mock.origin));
    let ids = ["slow", "proxied", "limited", "conflict"];
    ids.iter().for_each(|id| drop(mock.post(&mut client, id)));
    let expected = [200, 200, 409, 409].map(|status| json!([{"status": status, "body": ""}]));
    assert_eq!(responses(&cluster, &mut client, json!(ids)), json!(expected));
}

#[test]
fn the_next_try_waits_for_as_long_as_the_receiver_asks() {
    let (cluster, mut client) = serving("--storage 3");
    for (id, retry_after) in [("seconds", "5"), ("date", "Mon, 01 Jan 2001 00:00:05 GMT")] {
        let first = OnceLock::new();
        let mock = Mock::serve(move |_, _| {
            let is_early = first.get_or_init(Instant::now).elapsed() < Duration::from_secs(4);
            let response = hyper::Response::builder().status(if is_early { 429 } else { 200 });
            let response = response.header("date", "Mon, 01 Jan 2001 00:00:00 GMT");
            response.header("retry-after", retry_after).body(String::new()).unwrap()
        });
        cluster.run(&format!("allow sends {}", mock.origin));
        mock.post(&mut client, id);
        assert_eq!(responses(&cluster, &mut client, json!([id])), json!([[{"status": 200, "body": ""}]]));
        assert_eq!(mock.paths().len(), 2);
    }
}

#[test]
fn a_status_counts_once_and_its_body_is_the_receivers_text_or_says_why_not() {
    let (cluster, mut client) = serving("--storage 3");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    cluster.run(&format!("allow sends {url}"));
    let gzip = |text: &str| {
        let mut member = GzEncoder::new(Vec::new(), flate2::Compression::default());
        member.write_all(text.as_bytes()).unwrap();
        member.finish().unwrap()
    };
    let whole = json!({"status": 200, "body": "Zoë"});
    let flawed = |body: &str, why: &str| json!({"status": 200, "body": body, "bodyError": why});
    let cases: [(&str, &[u8], Value); 6] = [
        ("Content-Type: text/plain; charset=\"ISO-8859-1\"", b"Zo\xeb", whole.clone()),
        ("Content-Type: application/json", "\u{feff}Zoë".as_bytes(), whole.clone()),
        ("Content-Encoding: gzip", &gzip("Zoë"), whole.clone()),
        ("content-encoding: gzip", &[gzip("Zo"), gzip("ë")].concat(), whole),
        ("Content-Type: image/png", b"Zo\xeb", flawed("Zo\u{fffd}", "not_text")),
        ("Content-Length: 4", b"Zo", flawed("Zo", "broken_off")),
    ];
    for (header, body, expected) in cases {
        let request = json!({"url": url, "headers": {"Idempotency-Key": header}});
        client.call("post", json!({"id": header, "request": request})).ok();
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
        let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n{header}\r\n\r\n");
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        drop(stream);
        assert_eq!(responses(&cluster, &mut client, json!([header])), json!([[expected]]), "{header}");
    }
}

#[test]
fn a_status_counts_whatever_headers_it_has() {
    let (cluster, mut client) = serving("--storage 3");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    cluster.run(&format!("allow sends {url}"));
    let many = "Set-Cookie: a=1\r\n".repeat(1000);
    for (id, headers) in
        [("many", &*many), ("folded", "A: b\r\n c\r\n"), ("spaced", "A : b\r\n"), ("invalid", "A b: c\r\n")]
    {
        client
            .call("post", json!({"id": id, "request": {"url": url, "headers": {"Idempotency-Key": id}}}))
            .ok();
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
        stream
            .write_all(format!("HTTP/1.1 200 OK\r\nConnection: close\r\n{headers}\r\nok").as_bytes())
            .unwrap();
        drop(stream);
        assert_eq!(
            responses(&cluster, &mut client, json!([id])),
            json!([[{"status": 200, "body": "ok"}]]),
            "{id}"
        );
    }
}

#[test]
#[should_panic(expected = "it is sent again")]
fn known_issue_a_request_whose_200_has_two_lengths_is_sent_again() {
    let (cluster, mut client) = serving("--storage 3");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    cluster.run(&format!("allow sends {url}"));
    client.call("notify", json!(url)).ok();
    // A connection is closed unused if the gateway's lease lapses while it is made.
    let has_a_request =
        |stream: &TcpStream| BufReader::new(stream).lines().map_while(Result::ok).any(|it| it.is_empty());
    let mut stream = listener.incoming().map(Result::unwrap).find(has_a_request).unwrap();
    stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nContent-Length: 3\r\n\r\nok").unwrap();
    drop(stream);
    listener.set_nonblocking(true).unwrap();
    eventually("its job has ended", || {
        assert!(listener.accept().is_err(), "it is sent again");
        cluster.run_until_it_succeeds("jobs sends").starts_with("0 due, 0 later").then_some(())
    });
}

#[test]
fn a_request_may_have_any_text_or_none_and_a_key_of_the_apps_own() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|request, _| {
        let header = |name| request.headers().get(name).map(|it| String::from_utf8_lossy(it.as_bytes()));
        let headers = ["content-length", "title", "idempotency-key"].map(header);
        response(200, &json!([request.uri().query(), request.body(), headers]).to_string())
    });
    cluster.run(&format!("allow sends {}", mock.origin));
    let request = json!({"url": mock.origin, "method": "PUT", "headers": {"Idempotency-Key": "put"}});
    client.call("post", json!({"id": "empty", "request": request})).ok();
    let mut seen = client.stranger();
    let mut seen = |id| responses(&cluster, &mut seen, json!([id]))[0][0]["body"].take();
    assert_eq!(seen("empty"), json!([null, "", ["0", null, "put"]]).to_string());
    client.call("postPreview", json!({"url": mock.origin, "text": "\\ud83d ë😀😀"})).ok();
    let expected = json!(["%EF%BF%BD", "\\ud83d ë😀\u{fffd}", ["16", "\\ud83d ë😀😀", "own"]]);
    assert_eq!(seen("preview"), expected.to_string());
}
