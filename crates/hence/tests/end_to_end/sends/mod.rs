//! `ctx.send` and `hence allow`, against a mock on loopback.

mod responses;
mod restores;

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use serde_json::{Value, json};

use crate::formats::contents;
use crate::harness::{Client, Cluster, eventually, succeeds};

const APP: &str = include_str!("../../apps/sends/index.ts");

/// A server that keeps every request, for as long as it lives.
pub struct Mock {
    origin: String,
    pub requests: Arc<Mutex<Vec<Request<String>>>>,
    _runtime: tokio::runtime::Runtime,
}

impl Mock {
    /// `respond` may block. It is told how many requests have had that path.
    fn serve(respond: impl Fn(&Request<String>, usize) -> Response<String> + Send + Sync + 'static) -> Mock {
        Mock::serve_at("127.0.0.1:0", respond)
    }

    pub fn serve_at(
        address: &str,
        respond: impl Fn(&Request<String>, usize) -> Response<String> + Send + Sync + 'static,
    ) -> Mock {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
        let (origin, requests) = (
            format!("http://{}", listener.local_addr().unwrap()),
            Arc::<Mutex<Vec<Request<String>>>>::default(),
        );
        let shared = Arc::new((requests.clone(), respond));
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            let shared = shared.clone();
            async move {
                let ((requests, respond), (head, body)) = (&*shared, request.into_parts());
                let body = body.collect().await.unwrap_or_default().to_bytes();
                let request = Request::from_parts(head, String::from_utf8_lossy(&body).into_owned());
                requests.lock().unwrap().push(request.clone());
                let count = requests.lock().unwrap().iter().filter(|it| it.uri() == request.uri()).count();
                Ok::<_, Infallible>(tokio::task::block_in_place(|| respond(&request, count)))
            }
        });
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let stream = hyper_util::rt::TokioIo::new(stream);
                tokio::spawn(
                    hyper::server::conn::http1::Builder::new().serve_connection(stream, service.clone()),
                );
            }
        });
        Mock { origin, requests, _runtime: runtime }
    }

    fn paths(&self) -> Vec<String> {
        let mut paths = Vec::from_iter(self.requests.lock().unwrap().iter().map(|it| it.uri().to_string()));
        paths.sort();
        paths
    }

    /// Has the app send a GET for the path of this id. Returns the job's id.
    fn post(&self, client: &mut Client, id: &str) -> Value {
        let request = json!({"url": format!("{}/{id}", self.origin), "headers": {"Idempotency-Key": id}});
        client.send("post", id, json!({"id": id, "request": request})).ok()
    }
}

pub fn response(status: u16, body: &str) -> Response<String> {
    Response::builder().status(status).header("location", "/elsewhere").body(body.into()).unwrap()
}

fn serving(options: &str) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up(options);
    let client = cluster.deploy(&cluster.write_app("sends", APP));
    (cluster, client)
}

/// The responses that `then` has had for each id, once it has had some for all and no job is left.
fn responses(cluster: &Cluster, client: &mut Client, ids: Value) -> Value {
    let mut read = || client.call("responsesTo", ids.clone()).ok();
    eventually("all are answered", || (!read().as_array()?.contains(&json!([]))).then_some(()));
    eventually("no job is left", || {
        cluster.run_until_it_succeeds("jobs sends").starts_with("0 due, 0 later").then_some(())
    });
    read()
}

#[test]
fn a_request_leaves_once_with_its_secret_and_its_last_response_comes_back_once() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|request, count| match (request.uri().path(), count) {
        ("/flaky", 1) => response(503, "not yet"),
        ("/moved", _) => response(307, ""),
        ("/large", _) => response(200, &"\u{1}".repeat(2 << 20)),
        _ => response(200, "é"),
    });
    cluster.run(&format!("allow sends {}/", mock.origin.to_uppercase()));
    assert_eq!(cluster.run("allow sends"), mock.origin);
    let file = cluster.scratch.path().join("secret");
    std::fs::write(&file, "Bearer hunter2").unwrap();
    succeeds(cluster.command("secret sends TOKEN").stdin(std::fs::File::open(file).unwrap()));

    let headers = json!({"Authorization": {"secret": "TOKEN"}, "X-Plain": "a", "Idempotency-Key": "order-1"});
    let request = json!({"url": format!("{}/full?q=a b", mock.origin), "body": "ü", "headers": headers});
    assert!(
        client
            .call("post", json!({"id": "thrown", "request": request, "throws": true}))
            .thrown()
            .contains("nothing")
    );
    let [job, again] =
        [(); 2].map(|()| client.send("post", "key", json!({"id": "full", "request": request})).ok());
    assert_eq!(job, again);
    ["flaky", "moved", "large"].iter().for_each(|id| drop(mock.post(&mut client, id)));

    let once = |status: u16, body: &str| json!([{"status": status, "body": body}]);
    let expected = json!([once(200, "é"), once(200, "é"), once(307, "")]);
    assert_eq!(responses(&cluster, &mut client, json!(["full", "flaky", "moved"])), expected);
    let large: Value = serde_json::from_str(&cluster.run("state sends responses large")).unwrap();
    assert!(large == json!([{"status": 200, "body": "\u{1}".repeat(1 << 20), "bodyError": "too_long"}]));
    assert_eq!(mock.paths(), ["/flaky", "/flaky", "/full?q=a%20b", "/large", "/moved"]);
    let sent = mock.requests.lock().unwrap().iter().find(|it| it.method() == "POST").cloned().unwrap();
    let headers =
        ["authorization", "x-plain", "idempotency-key"].map(|name| sent.headers()[name].to_str().unwrap());
    assert_eq!((headers, sent.body().as_str()), (["Bearer hunter2", "a", "order-1"], "ü"));
    let logs = String::from_iter(
        contents(&cluster.dir().join("logs")).values().map(|log| String::from_utf8_lossy(log)),
    );
    assert!(logs.contains("answered 503") && !logs.contains("hunter2"), "{logs}");
}

#[test]
fn each_trouble_of_a_burst_is_logged() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|request, _| response(request.uri().path()[1..].parse().unwrap(), ""));
    cluster.run(&format!("allow sends {}", mock.origin));
    let statuses = ["400", "401", "402", "403", "404", "405", "406", "410"];
    statuses.iter().for_each(|id| drop(mock.post(&mut client, id)));
    responses(&cluster, &mut client, json!(statuses));
    let logs = cluster.run("logs --lines 1000");
    assert!(statuses.iter().all(|status| logs.contains(&format!("answered {status}"))), "{logs}");
}

#[test]
fn nothing_goes_to_an_origin_that_is_not_allowed_or_is_no_longer() {
    let (cluster, mut client) = serving("--storage 3");
    let [mock, other] = [(); 2].map(|()| Mock::serve(|_, _| response(200, "")));
    for bad in
        ["127.0.0.1", "ftp://127.0.0.1", "http://127.0.0.1/path", "http://a@127.0.0.1", "https://*.test"]
    {
        assert!(!cluster.command("allow sends").arg(bad).output().unwrap().status.success(), "{bad}");
    }
    cluster.run(&format!("allow sends {}", mock.origin));
    let url = &mock.origin;
    for (request, complaint) in [
        (json!({"url": other.origin}), "hence allow"),
        (json!({"url": other.origin.replace("http://", &format!("{url}@"))}), "no user or password"),
        (json!({"url": "/path"}), "http or https"),
        (json!(url), "an object with a url"),
        (json!({"url": url, "redirect": "follow"}), "redirect"),
        (json!({"url": url, "method": "connect"}), "no method"),
        (json!({"url": url, "body": {}}), "expected a string"),
        (json!({"url": url, "body": "x".repeat(65536)}), "65536 bytes"),
        (json!({"url": url, "headers": {"Host": "other"}}), "no header"),
        (json!({"url": url, "headers": {"a": "b\r\nc: d"}}), "control character"),
        (json!({"url": url, "headers": {"a": {"secret": "NONE"}}}), "NONE is not set"),
        (json!({"url": url}), "needs an Idempotency-Key"),
        (json!({"url": url, "headers": {"Idempotency-Key": " "}}), "needs an Idempotency-Key"),
    ] {
        let answer = client.call("post", json!({"id": "refused", "request": request}));
        assert!(answer.thrown().contains(complaint), "{complaint}: {answer:?}");
    }

    cluster.run("jobs sends --pause");
    mock.post(&mut client, "waiting");
    cluster.run(&format!("allow sends {url} --delete"));
    cluster.run("jobs sends --resume");
    eventually("it is tried", || cluster.run("logs --lines 50").contains("may not send to").then_some(()));
    eventually("the app's log says why", || {
        cluster.run("logs sends").contains("did not leave").then_some(())
    });
    assert!(mock.paths().is_empty() && other.paths().is_empty());
    cluster.run(&format!("allow sends {url}"));
    assert_eq!(responses(&cluster, &mut client, json!(["waiting"]))[0][0]["status"], 200);
}

#[test]
fn an_import_takes_a_waiting_request_only_once_the_app_can_send_it() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|_, _| response(200, ""));
    let request =
        json!({"url": format!("{}/", mock.origin), "headers": {"Authorization": {"secret": "TOKEN"}}});
    let exchange = json!({"request": request, "then": ["answered", r#"{"id":"moved"}"#]});
    let scratch = cluster.scratch.path();
    std::fs::write(scratch.join("jobs.jsonl"), crate::jobs::line_of_job(2, "ctx.send", exchange, 0)).unwrap();
    cluster.run("scale sends --max 0");
    assert!(cluster.refuses("import sends jobs.jsonl").contains("hence allow"));
    cluster.run(&format!("allow sends {}", mock.origin));
    assert!(cluster.refuses("import sends jobs.jsonl").contains("TOKEN is not set"));
    std::fs::write(scratch.join("secret"), "a secret").unwrap();
    let secret = std::fs::File::open(scratch.join("secret")).unwrap();
    crate::harness::succeeds(cluster.command("secret sends TOKEN").stdin(secret));
    cluster.run("import sends jobs.jsonl");
    cluster.run("scale sends --max 3");
    assert_eq!(responses(&cluster, &mut client, json!(["moved"]))[0][0]["status"], 200);
}

/// Ten tries take over eight minutes, so this imports requests that have had nine.
#[test]
fn after_the_tenth_try_its_response_goes_to_then_or_else_the_job_fails() {
    let (cluster, mut client) = serving("--storage 3");
    let mock = Mock::serve(|_, _| response(500, "down"));
    cluster.run(&format!("allow sends {}", mock.origin));
    let lines = [(2, json!(["answered", r#"{"id":"last"}"#])), (4, Value::Null)].map(|(number, then)| {
        let exchange = json!({"request": {"url": format!("{}/", mock.origin)}, "then": then});
        crate::jobs::line_of_job(number, "ctx.send", exchange, 9)
    });
    std::fs::write(cluster.scratch.path().join("jobs.jsonl"), lines.join("\n")).unwrap();
    ["scale sends --max 0", "import sends jobs.jsonl", "scale sends --max 3"]
        .iter()
        .for_each(|it| drop(cluster.run(it)));
    assert_eq!(responses(&cluster, &mut client, json!(["last"])), json!([[{"status": 500, "body": "down"}]]));
    assert!(cluster.run("jobs sends --failed").contains("answered 500"));
    assert_eq!(mock.paths().len(), 2);
}

#[test]
fn whoever_is_told_and_calls_back_with_no_token_finds_the_post_though_nodes_die() {
    let (cluster, mut client) = serving("--storage 6 --gateways 3");
    cluster.run("scale sends --min 3");
    let (stranger, victim) = (client.stranger(), Mutex::new(cluster.nodes("gateway").pop()));
    let mock = Mock::serve(move |request, _| {
        let id = &request.uri().path()[1..];
        victim.lock().unwrap().take_if(|_| id == "50").inspect(|gateway| gateway.kill());
        response(200, &stranger.stranger().call("exists", json!(id)).ok().to_string())
    });
    cluster.run(&format!("allow sends {}", mock.origin));
    let ids = Vec::from_iter((0..300).map(|id| id.to_string()));
    for (ids, role) in ids.chunks(100).zip(["executor", "store", "executor"]) {
        ids.iter().for_each(|id| drop(mock.post(&mut client, id)));
        cluster.nodes(role).first().inspect(|node| node.kill());
    }
    assert_eq!(
        responses(&cluster, &mut client, json!(ids)),
        json!(vec![json!([{"status": 200, "body": "true"}]); 300])
    );
}

#[test]
fn an_apps_successor_sends_its_own_requests_and_gets_no_response_to_the_old_ones() {
    let (cluster, mut old) = serving("--storage 3 --request-limit-s 3 --history-s 4");
    let mock = Mock::serve(|request, _| response(if request.uri() == "/old" { 503 } else { 200 }, ""));
    cluster.run(&format!("allow sends {}", mock.origin));
    mock.post(&mut old, "old");
    eventually("it has been sent", || mock.paths().pop());
    cluster.run("delete sends --yes");

    let mut new = cluster.deploy(&cluster.write_app("sends", include_str!("../../apps/sends/index.ts")));
    assert!(!cluster.run("allow sends").contains(&mock.origin));
    cluster.run(&format!("allow sends {}", mock.origin));
    let digest = new.live("responsesTo", "0", "", json!(["new"])).header("Hence-Digest").to_owned();
    let mut watcher = new.stranger();
    std::thread::scope(|scope| {
        let woken = scope.spawn(|| watcher.live("responsesTo", "20000", &digest, json!(["new"])));
        eventually("it waits", || (cluster.total("gateway.waits") > 0.0).then_some(()));
        mock.post(&mut new, "new");
        assert_eq!(woken.join().unwrap().ok()[0][0]["status"], 200);
    });
    assert_eq!(responses(&cluster, &mut new, json!(["new"])), json!([[{"status": 200, "body": ""}]]));
    assert_eq!(new.call("responsesTo", json!(["old"])).ok(), json!([[]]));
    let mut with_old_token = Client { key: new.key, ..old };
    assert_eq!(with_old_token.call("exists", json!("old")).ok(), Value::Null);
}

fn listener_with_a_queue_of_one() -> std::net::TcpListener {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).listen(0).unwrap();
    listener
}

/// Whether a connection to that port on loopback is being made.
fn is_being_dialled(port: u16) -> bool {
    const SYN_SENT: &str = "02";
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    sockets.contains(&format!(" 0100007F:{port:04X} {SYN_SENT} "))
}

/// The receiver's queue of connections is full until after the pause.
#[test]
fn a_request_whose_connection_is_made_after_a_pause_leaves_only_once_jobs_are_resumed() {
    use std::io::Read;

    let (cluster, mut client) = serving("--storage 3 --serving 1");
    let listener = listener_with_a_queue_of_one();
    let address = listener.local_addr().unwrap();
    drop(std::net::TcpStream::connect(address).unwrap());
    cluster.run(&format!("allow sends http://{address}"));
    let request = json!({"url": format!("http://{address}/late"), "headers": {"Idempotency-Key": "late"}});
    client.send("post", "late", json!({"id": "late", "request": request})).ok();
    eventually("it is being dialled", || is_being_dialled(address.port()).then_some(()));
    cluster.run("jobs sends --pause");

    listener.set_nonblocking(true).unwrap();
    let has_a_request =
        || listener.accept().is_ok_and(|(mut it, _)| it.read(&mut [0]).is_ok_and(|read| read > 0));
    eventually("the connection has been made", || {
        let is_over = !is_being_dialled(address.port());
        assert!(!has_a_request(), "a request has left after the pause");
        is_over.then_some(())
    });
    cluster.run("jobs sends --resume");
    eventually("the request leaves", || has_a_request().then_some(()));
}

#[test]
#[should_panic(expected = "a request has left after the pause")]
fn known_issue_a_gateway_that_froze_just_before_writing_a_request_sends_it_after_a_pause() {
    use std::io::Read;

    let cluster = Cluster::unstarted();
    let mut up =
        cluster.command(&format!("up --detach --port {} --storage 3 --serving 1", cluster.ports.first));
    succeeds(up.env("LD_PRELOAD", cluster.compile_library("sends/frozen_sender.c")));
    let mut client = cluster.deploy(&cluster.write_app("sends", APP));
    let (gateway, listener) =
        (cluster.nodes("gateway").remove(0), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let origin = format!("http://{}", listener.local_addr().unwrap());
    cluster.run(&format!("allow sends {origin}"));
    // The gateway must not freeze before it has answered this call.
    cluster.run("jobs sends --pause");
    client.call("notify", json!(format!("{origin}/freeze"))).ok();
    cluster.run("jobs sends --resume");
    gateway.await_freeze();
    cluster.run_until_it_succeeds("jobs sends --pause");

    gateway.signal(libc::SIGCONT);
    // A connection whose permit ended before the write is closed unused.
    listener.set_nonblocking(true).unwrap();
    let mut connections = std::iter::from_fn(|| listener.accept().ok());
    let has_left = connections.any(|(mut it, _)| it.read(&mut [0]).is_ok_and(|read| read > 0));
    assert!(!has_left, "a request has left after the pause");
}

/// The receiver answers a first request only after the pause, and keeps that connection open.
#[test]
fn a_request_that_is_being_dialled_takes_no_connection_that_is_freed_after_a_pause() {
    use std::io::{BufRead, BufReader, Write};

    let (cluster, mut client) = serving("--storage 3 --serving 1");
    let listener = listener_with_a_queue_of_one();
    let address = listener.local_addr().unwrap();
    cluster.run(&format!("allow sends http://{address}"));
    let mut post = |id: &str| {
        let request = json!({"url": format!("http://{address}/{id}"), "headers": {"Idempotency-Key": id}});
        client.send("post", id, json!({"id": id, "request": request})).ok()
    };
    post("first");
    let (mut first, _) = listener.accept().unwrap();
    let mut lines = BufReader::new(first.try_clone().unwrap()).lines().map_while(Result::ok);
    lines.find(String::is_empty);
    let _filler = std::net::TcpStream::connect(address).unwrap();
    post("second");
    eventually("it is being dialled", || is_being_dialled(address.port()).then_some(()));
    cluster.run("jobs sends --pause");

    // The gateway may have given up on it by now, if this test is slow.
    _ = first.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
    first.set_read_timeout(Some(std::time::Duration::from_secs(2))).unwrap();
    assert_eq!(lines.next(), None, "a request has left after the pause");
}

#[test]
fn top_counts_a_send_and_its_guarded_job_once() {
    let (cluster, mut client) = serving("--storage 3 --serving 1");
    let mock = Mock::serve(|_, _| response(200, ""));
    cluster.run(&format!("allow sends {}", mock.origin));
    let ids = Vec::from_iter((0..10).map(|id| id.to_string()));
    for id in &ids {
        mock.post(&mut client, id);
        responses(&cluster, &mut client, json!([id]));
    }
    for function in ["ctx.send", "answered"] {
        let successes = eventually("all are counted", || {
            let top: Value = serde_json::from_str(&cluster.run("top sends --json")).unwrap();
            let row = top["functions"].as_array()?.iter().find(|row| row["function"] == function)?;
            Some(row["calls"].as_u64()? - row["errors"].as_u64()?).filter(|&it| it >= 10)
        });
        // On a slow machine a second store may ask for the same step.
        assert!(successes < 20, "{function} has {successes}");
    }
}
