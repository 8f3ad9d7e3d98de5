use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, succeeds};

fn fetch(url: &str, key: &str) -> (u16, String) {
    let http: ureq::Agent = Client::http().build().into();
    let mut answer = http.get(url).header("Authorization", format!("Bearer {key}")).call().unwrap();
    (answer.status().as_u16(), answer.body_mut().read_to_string().unwrap())
}

#[test]
fn a_node_has_metrics_and_health_for_all_and_a_console_for_its_operator() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --gateways 1");
    client.call("nothing", json!({})).ok();
    let address = cluster.run("console");
    let (node, key) = address.split_once("/#").unwrap();

    let get = |path: &str, key: &str| fetch(&format!("{node}{path}"), key);
    eventually("the call is counted", || {
        get("/metrics", "").1.contains("\nhence_gateway_answered_total 1\n").then_some(())
    });
    assert_eq!([get("/health/live", "").0, get("/health/ready", "").0], [200, 200]);
    assert_eq!(["", &client.key, key].map(|key| get("/api/status", key).0), [401, 401, 200]);
    assert_eq!(cluster.nodes("gateway").len(), 1, "serving the console leaves a node in its cluster");

    cluster.nodes("controller").iter().for_each(|controller| controller.kill());
    eventually("the gateway says that it has no lease", || (get("/health/ready", "").0 == 503).then_some(()));
    assert_eq!(get("/health/live", "").0, 200);
}

#[test]
fn no_apps_key_opens_the_console() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    let address = cluster.run("console");
    let (node, key) = address.split_once("/#").unwrap();
    let source = "import { query } from 'hence'; export const nothing = query(() => {});";
    let client = cluster.deploy(&cluster.write_app(".console", source));
    assert_eq!([&client.key, key].map(|key| fetch(&format!("{node}/api/status"), key).0), [401, 200]);
    assert_eq!(cluster.run("key .console"), client.key);
}

#[test]
fn a_request_is_traced_through_its_functions_misses_and_append() {
    let (cluster, collector) = (Cluster::unstarted(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut up = cluster.command(&format!("up --detach --storage 3 --port {}", cluster.ports.first));
    up.env("OTEL_EXPORTER_OTLP_HEADERS", "Authorization=Basic%20dTpw").env("OTEL_SERVICE_NAME", "shop");
    succeeds(up.env("OTEL_EXPORTER_OTLP_ENDPOINT", format!("http://{}", collector.local_addr().unwrap())));
    let client = cluster.deploy_contract();

    let (trace, parent) = ("4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7");
    let call =
        |id: usize| json!(["call", "read", {"steps": [["counter.get", id.to_string()]]}, id.to_string()]);
    let steps: Vec<_> = (0..20).map(call).chain([json!(["counter.add", "a", 1])]).collect();
    let request = client.http.post(format!("{}/v1/apps/contract/call/write", client.gateways[0]));
    let request = request.header("Authorization", format!("Bearer {}", client.key));
    let answer = request
        .header("traceparent", format!("00-{trace}-{parent}-01"))
        .send(json!({"steps": steps}).to_string());
    assert_eq!(answer.unwrap().status(), 200);

    collector.set_nonblocking(true).unwrap();
    let take_export = |status: &str| {
        let mut export = BufReader::new(eventually("an export", || collector.accept().ok()).0);
        let head: Vec<_> =
            export.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        assert_eq!(head[0], "POST /v1/traces HTTP/1.1");
        assert!(head.contains(&"authorization: Basic dTpw".into()), "{head:?}");
        let body: Value =
            serde_json::Deserializer::from_reader(&mut export).into_iter().next().unwrap().unwrap();
        write!(export.get_mut(), "HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            .unwrap();
        assert!(body["resourceSpans"][0]["resource"].to_string().contains("shop"));
        body["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().unwrap().clone()
    };
    let mut spans = take_export("503 Service Unavailable");
    assert_eq!(take_export("200 OK"), spans);
    // A batch may end in the middle of a trace.
    while !spans.iter().any(|span| span["name"] == "append") {
        spans.extend(take_export("200 OK"));
    }
    let parent_of = |span: &Value| spans.iter().find(|other| other["spanId"] == span["parentSpanId"]);
    let beneath = |name: &str, above: &str| {
        spans.iter().filter(|span| span["name"] == name && parent_of(span).unwrap()["name"] == above).count()
    };
    assert!(spans.iter().all(|span| span["traceId"] == trace) && spans[0]["parentSpanId"] == parent);
    let whole = "POST /v1/apps/contract/call/write";
    assert_eq!([beneath("write", whole), beneath("append", whole)], [1, 1]);
    assert_eq!([beneath("read", "write"), beneath("miss", "read")], [20, 20]);
    assert!(beneath("read", "read") > 0, "some calls ran on other executors");
}

#[test]
fn status_does_not_say_serving_while_a_ledger_is_stalled() {
    let (cluster, _client) = Cluster::serving_with("--storage 3 --gateways 1");
    // There is no fourth node to take its place.
    let member = cluster.nodes("ledger").swap_remove(0);
    member.signal(libc::SIGSTOP);
    let status = eventually("status notices", || {
        Some(cluster.run("status")).filter(|status| status.contains("Not serving"))
    });
    assert!(status.contains("has closed no time for"), "{status}");
    member.signal(libc::SIGCONT);
    eventually("it serves again", || cluster.run("status").contains("Serving at").then_some(()));
}

/// Waits until the first serving machine looks healthy, or stuck, both to an operator and to a load balancer.
fn wait_for_health(cluster: &Cluster, client: &Client, is_healthy: bool) -> String {
    let expected = if is_healthy { 200 } else { 503 };
    eventually("the health check changes", || {
        let (status, body) = fetch(&format!("{}/health", client.gateways[0]), "");
        (status == expected && (is_healthy || body.contains("cache_stuck"))).then_some(())
    });
    eventually("the status changes", || {
        let status = cluster.run("status");
        let row = status.lines().find(|line| line.starts_with("serving-1 ")).unwrap();
        (row.contains("STUCK") != is_healthy).then_some(status)
    })
}

#[test]
fn a_machine_whose_cache_server_takes_no_turns_looks_unhealthy() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    client.read(json!([["counter.get", "a"]]));
    wait_for_health(&cluster, &client, true);

    // On a small machine the gateway is on the same thread, and so falls silent with it.
    let Some(thread) = cluster.nodes("cache")[0].thread("cache").filter(|it| it.freeze()) else { return };
    let status = wait_for_health(&cluster, &client, false);
    assert!(status.contains("serving-1: its cache is stuck"), "{status}");

    thread.thaw();
    wait_for_health(&cluster, &client, true);
    client.read(json!([["counter.get", "b"]]));
}

#[test]
fn a_machine_whose_cache_has_no_relay_looks_unhealthy() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --serving 1");
    // An idle app's rows are kept, and fed, for longer the more there are.
    for batch in 0..20 {
        client.read((0..5000).map(|id| json!(["counter.get", format!("{batch}/{id}")])).collect());
    }
    let relays = cluster.nodes("relay");
    relays.iter().for_each(|relay| relay.signal(libc::SIGSTOP));
    let status = wait_for_health(&cluster, &client, false);
    assert!(status.contains("serving-1: its cache has had no relay"), "{status}");

    relays.iter().for_each(|relay| relay.signal(libc::SIGCONT));
    wait_for_health(&cluster, &client, true);
}

#[test]
fn a_slow_function_shows_in_top_the_metrics_and_the_log() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --gateways 1");
    let source = "import { mutation, query } from 'hence';
        export const save = mutation(() => {});
        export const fail = query(() => { throw 'no'; });
        export const hash = query(async (_, { iterations }) => {
            const key = await crypto.subtle.importKey('raw', new Uint8Array(8), 'PBKDF2', false, ['deriveBits']);
            await crypto.subtle.deriveBits({ name: 'PBKDF2', hash: 'SHA-256', salt: new Uint8Array(8), iterations }, key, 256);
        });";
    let mut client = cluster.deploy(&cluster.write_app("costly", source));
    client.call("hash", json!({"iterations": 50_000})).ok();
    (0..3).for_each(|_| assert_eq!(client.call("fail", json!({})).status, 422));

    let top: Value = serde_json::from_str(&cluster.run("top costly --json")).unwrap();
    let rows = top["functions"].as_array().unwrap();
    let row = |name: &str| rows.iter().find(|row| row["function"] == name).unwrap();
    assert_eq!([&row("hash")["calls"], &row("hash")["errors"], &row("fail")["errors"]], [1, 0, 3]);
    assert!(row("hash")["cpu_seconds"].as_f64() > Some(0.0));
    assert_eq!(cluster.run("top costly --seconds 1"), "No calls.");

    let address = cluster.run("console");
    let (_, metrics) = fetch(&format!("{}/metrics", address.split_once("/#").unwrap().0), "");
    assert!(metrics.contains(r#"hence_function_errors_total{app="costly",function="fail"} 3"#), "{metrics}");
    assert!(metrics.contains(r#"hence_function_seconds_bucket{app="costly",function="fail",le="+Inf"} 3"#));

    // A write waits for as long as its ledger's members do.
    let members = cluster.nodes("ledger");
    eventually("a slow call is logged", || {
        members.iter().for_each(|it| it.signal(libc::SIGSTOP));
        std::thread::scope(|scope| {
            scope.spawn(|| client.call("save", json!({})));
            std::thread::sleep(std::time::Duration::from_millis(700));
            members.iter().for_each(|it| it.signal(libc::SIGCONT));
        });
        let log = cluster.run("logs costly");
        log.lines()
            .any(|line| line.contains("save: slow call") && line.contains("misses=0, reruns=0"))
            .then_some(())
    });
}
