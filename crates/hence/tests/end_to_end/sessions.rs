//! Tokens, idempotency keys, guards and barriers.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, SystemTime};

use serde_json::json;

use crate::harness::{Cluster, eventually, together, uuid_v7};

#[test]
fn a_session_reads_its_writes_and_can_be_handed_over() {
    // A long tick keeps the frontier far behind, so more references pile up than a token holds.
    let (_cluster, mut client) = Cluster::serving_with("--ledgers 2 --tick-ms 100");
    for count in 1..=100 {
        client.write(json!([["counter.add", "a", 1]]));
        let mut friend = client.stranger();
        friend.join(&client);
        assert_eq!(friend.read(json!([["counter.get", "a"]])), json!([count]));
        friend.write(json!([["max.raise", "seen", count]]));

        let seen = client.stranger().read(json!([["max.get", "seen"], ["counter.get", "a"]]));
        assert!(seen[0].as_u64() <= seen[1].as_u64(), "an effect before its cause: {seen}");
    }
}

#[test]
fn every_attempt_with_a_key_gets_the_first_outcome() {
    let (_cluster, mut client) = Cluster::serving();
    for key in [uuid_v7(SystemTime::now()), "any string at all".into()] {
        let arguments = json!({ "id": key });
        let attempts = together(8, |_| {
            let mut attempt = client.stranger();
            let result = attempt.send("gamble", &key, arguments.clone()).ok();
            (result, attempt.read(json!([["counter.get", key], ["set.members", key]])))
        });
        let first = &attempts[0].0;
        assert!(
            attempts.iter().all(|attempt| *attempt == (first.clone(), json!([1, [first["drawn"]]]))),
            "{attempts:?}"
        );

        let respelt = format!("{{ \"\\u0069d\": {key:?} }}\n");
        assert_eq!(client.post("gamble", Some(&key), respelt.as_bytes()).unwrap().ok(), *first);
        let reused = client.send("gamble", &key, json!({"id": "another"}));
        assert_eq!((reused.status, &reused.body["code"]), (409, &json!("key_reused")));
    }
    assert_eq!(client.read(json!([["counter.get", "another"]])), json!([0]));

    // Without a key, each request is its own.
    for _ in 0..2 {
        client.post("gamble", None, br#"{"id": "keyless"}"#).unwrap().ok();
    }
    assert_eq!(client.read(json!([["counter.get", "keyless"]])), json!([2]));
}

#[test]
fn a_throw_is_an_outcome_and_keys_belong_to_their_app() {
    let (cluster, mut contract) = Cluster::serving();
    let source = r#"import { mutation, register } from "hence";
        const flags = register("register");
        export const open = mutation((ctx) => flags.put(ctx, "open", true));
        export const enter = mutation(async (ctx) => { if (!(await flags.get(ctx, "open"))) throw new Error("shut"); });"#;
    let mut door = cluster.deploy(&cluster.write_app("door", source));
    let first = door.send("enter", "once", json!({}));
    door.call("open", json!({})).ok();
    assert_eq!(door.send("enter", "once", json!({})).thrown(), first.thrown());
    door.call("enter", json!({})).ok();

    contract.join(&door);
    assert_eq!(
        contract.send("write", "once", json!({"steps": [["register.get", "open"]]})).ok(),
        json!(["undefined"])
    );
}

#[test]
fn the_command_keeps_the_tokens_of_calls_that_ended_meanwhile_and_its_keys_have_dates() {
    let (cluster, _) = Cluster::serving();
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let call = format!("call contract nothing --gateway http://{}", gateway.local_addr().unwrap());
    let take_call = || {
        let socket = gateway.accept().unwrap().0;
        let lines = BufReader::new(&socket).lines().map(Result::unwrap);
        (Vec::from_iter(lines.take_while(|line| !line.is_empty())), socket)
    };
    let answer = |mut socket: &TcpStream, token: &str| {
        write!(socket, "HTTP/1.1 200 OK\r\nHence-Session: {token}\r\nContent-Length: 1\r\n\r\n1").unwrap();
    };
    std::thread::scope(|scope| {
        let commands = [(); 2].map(|()| scope.spawn(|| cluster.run(&call)));
        let calls = [(); 2].map(|()| take_call());
        calls.iter().zip(["a", "b"]).for_each(|((_, socket), token)| answer(socket, token));
        commands.into_iter().for_each(|command| drop(command.join().unwrap()));

        let command = scope.spawn(|| cluster.run(&call));
        let (head, socket) = take_call();
        answer(&socket, "c");
        command.join().unwrap();
        let header = |name| head.iter().find_map(|line| line.strip_prefix(name)).unwrap();
        assert!(matches!(header("hence-session: "), "a,b" | "b,a"), "{head:?}");
        assert!(matches!(header("idempotency-key: ").as_bytes(), key if key.len() == 36 && key[14] == b'7'));
    });
}

#[test]
fn a_gateway_joins_tokens_without_a_call() {
    let (_cluster, mut client) = Cluster::serving_with("--storage 3 --tick-ms 100");
    let write = |_| {
        let mut other = client.stranger();
        other.write(json!([["counter.add", "a", 1]]));
        other.token
    };
    let tokens = together(8, write).join(",");
    let join = |key: &str| {
        let request = client.http.post(format!("{}/v1/apps/contract/session", client.gateways[0]));
        let request =
            request.header("Authorization", format!("Bearer {key}")).header("Hence-Session", &tokens);
        request.send_empty().ok().filter(|answer| answer.status() != 503)
    };
    assert_eq!(eventually("an answer", || join("wrong")).status(), 401);
    let joined = eventually("an answer", || join(&client.key));
    client.token = joined.headers()["Hence-Session"].to_str().unwrap().into();
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([8]));
}

#[test]
fn the_command_line_joins_more_tokens_than_fit_a_header() {
    let (cluster, mut client) = Cluster::serving();
    client.write(json!([["counter.add", "a", 1]]));
    let session = cluster.dir().join("session");
    std::fs::write(&session, vec![client.token.as_str(); 2000].join(",")).unwrap();
    cluster.run("call contract nothing");
    assert!(!std::fs::read_to_string(session).unwrap().contains(','));
}

#[test]
fn an_old_key_is_refused_and_never_applied_twice() {
    let (_cluster, mut client) = Cluster::serving_with("--storage 3 --receipt-life-s 2");
    let (key, arguments) = (uuid_v7(SystemTime::now()), json!({"id": "a"}));
    let first = client.send("gamble", &key, arguments.clone()).ok();
    let expired = eventually("the key expires", || {
        let answer = client.send("gamble", &key, arguments.clone());
        (answer.body != first).then_some(answer)
    });
    assert_eq!((expired.status, &expired.body["code"]), (410, &json!("key_expired")));

    let day = Duration::from_secs(86_400);
    assert_eq!(client.send("gamble", &uuid_v7(SystemTime::now() - day), arguments.clone()).status, 410);
    assert_eq!(client.send("gamble", &uuid_v7(SystemTime::now() + 400 * day), arguments).status, 400);
    assert_eq!(client.read(json!([["counter.get", "a"]])), json!([1]));
}

#[test]
fn a_call_that_lay_in_a_frozen_gateways_socket_does_not_outlive_its_receipt() {
    let (cluster, mut client) =
        Cluster::serving_with("--storage 3 --ledgers 1 --gateways 2 --receipt-life-s 2");
    let url = client.gateways.remove(0);
    let gateway = cluster.nodes("gateway").swap_remove(0);
    let connect = || TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let mut accepted = connect();
    accepted.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    accepted.read_exact(&mut [0]).unwrap();

    gateway.freeze();
    let mut sockets = [("accepted", accepted), ("queued", connect())];
    for (id, socket) in &mut sockets {
        let (arguments, bearer) = (json!({ "id": id }), &client.key);
        let length = arguments.to_string().len();
        let head =
            format!("Authorization: Bearer {bearer}\r\nIdempotency-Key: {id}\r\nContent-Length: {length}");
        write!(
            socket,
            "POST /v1/apps/contract/call/gamble HTTP/1.1\r\nConnection: close\r\n{head}\r\n\r\n{arguments}"
        )
        .unwrap();
        client.send("gamble", id, arguments).ok();
    }
    // Receipts are forgotten in order.
    let first = client.send("gamble", "later", json!({"id": "later"})).ok();
    eventually("a later key counts as new", || {
        (client.send("gamble", "later", json!({"id": "later"})).ok() != first).then_some(())
    });

    gateway.signal(libc::SIGCONT);
    for (id, mut socket) in sockets {
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("\"retryable\":true"), "{id}: {answer}");
        assert_eq!(client.read(json!([["counter.get", id]])), json!([1]));
    }
}

#[test]
fn guarded_mutations_run_one_at_a_time() {
    let (_cluster, mut client) = Cluster::serving_with("--ledgers 2");
    let draw =
        |_| [(); 5].map(|()| client.stranger().call("ticket", json!({"lock": "a"})).ok().as_u64().unwrap());
    let mut tickets = together(8, draw).concat();
    tickets.sort();
    assert_eq!(tickets, Vec::from_iter(1..=40));

    // A key is scoped to its guard's value.
    assert_eq!(client.send("ticket", "k", json!({"lock": "a"})).ok(), 41);
    assert_eq!(client.send("ticket", "k", json!({"lock": "b"})).ok(), 1);
    assert_eq!(client.send("ticket", "k", json!({"lock": "a"})).ok(), 41);

    for affinity in [None, Some("a"), Some("b"), Some("c")] {
        let steps = json!([["call", "guarded", {"lock": "a", "steps": []}, affinity]]);
        client.call("write", json!({ "steps": steps })).thrown();
        client.call("guarded", json!({"lock": "b", "steps": steps})).thrown();
        client.call("guarded", json!({"lock": "a", "steps": steps})).ok();
    }
}

#[test]
fn no_request_misses_a_barrier() {
    let (_cluster, mut client) = Cluster::serving_with("--ledgers 2 --tick-ms 50");
    let add = json!({"steps": [["counter.add", "a", 1]]});
    for count in 1..=12 {
        match count % 3 {
            0 => client.call("barrier", add.clone()).ok(),
            1 => client.write(json!([["call", "barrier", add]])),
            _ => client.write(json!([["call", "barrier", add, count.to_string()]])),
        };
        let mut stranger = client.stranger();
        for _ in 0..4 {
            assert_eq!(stranger.read(json!([["counter.get", "a"]])), json!([count]));
            stranger = stranger.stranger();
        }
    }
}

#[test]
fn running_out_of_time_is_not_an_outcome() {
    let (cluster, mut client) = Cluster::serving_with("--storage 3 --request-limit-s 2");
    let storage = cluster.nodes("store");
    storage.iter().for_each(|node| node.signal(libc::SIGSTOP));
    let answer = client.post("gamble", Some("once"), br#"{"id":"a"}"#).unwrap();
    assert!(matches!(answer.status, 503 | 504), "{answer:?}");
    storage.iter().for_each(|node| node.signal(libc::SIGCONT));
    let drawn = client.send("gamble", "once", json!({"id": "a"})).ok()["drawn"].clone();
    assert_eq!(client.read(json!([["counter.get", "a"], ["set.members", "a"]])), json!([1, [drawn]]));
}

#[test]
fn the_command_line_leaves_a_silent_gateway_for_another() {
    // So the controllers go on listing it as up.
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 2 --suspect-after-ms 120000");
    let gateways = cluster.nodes("gateway");
    eventually("the second machine has an executor", || {
        cluster.nodes("executor").iter().find(|executor| executor.zone == gateways[1].zone).map(drop)
    });
    gateways[0].freeze();
    assert_eq!(cluster.run("call contract echo 7"), "7");
}

#[test]
fn the_command_line_takes_a_late_answer_though_the_next_gateway_is_silent() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 2 --suspect-after-ms 120000");
    let gateways = cluster.nodes("gateway");
    eventually("the first machine has an executor", || {
        cluster.nodes("executor").iter().find(|executor| executor.zone == gateways[0].zone).map(drop)
    });
    gateways.iter().for_each(|gateway| gateway.freeze());
    std::thread::scope(|scope| {
        let call = scope.spawn(|| cluster.run("call contract echo 7"));
        // By now it has turned to the second.
        std::thread::sleep(Duration::from_secs(7));
        gateways[0].signal(libc::SIGCONT);
        assert_eq!(call.join().unwrap(), "7");
    });
}
