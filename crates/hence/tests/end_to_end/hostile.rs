//! A hostile client or app is stopped, while another app goes on being served.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use crate::harness::{Client, Cluster};

const HOSTILE: &str = r#"
import { feed, map, mutation, query, register, set } from "hence";
const values = register("values"), feeds = feed("feeds", { keep: 5 }), sets = set("sets"), maps = map("maps");
const ids = (count) => Array.from({ length: count }, (_, id) => `${id}`);

export const put = mutation((ctx) => {
  values.put(ctx, "a", "x".repeat(1e6));
  maps.put(ctx, "a", "z", "x".repeat(1e6));
});
export const get = query(async (ctx) => (await values.get(ctx, "a")).length);
export const readOften = query(async (ctx) => (await values.getMany(ctx, Array(1e4).fill("a"))).length);
export const readEach = query((ctx) => Promise.all(ids(1e4).map((after) => maps.entries(ctx, "a", { after, limit: 1 }))));
export const askAtLength = query(async (ctx) => (await sets.hasMany(ctx, Array(2e5).fill("a"), "x".repeat(1024))).length);
export const spread = mutation((ctx) => feeds.appendMany(ctx, ids(1e4), "x".repeat(1e6)));
export const shout = query(() => { for (;;) console.log("x".repeat(4000)) });
export const hoard = query(async (ctx) => {
  const held = new Uint8Array(100 << 20);
  for (let id = 0; ; id++) await values.get(ctx, `${id}`), held.length;
});
export const hoardTogether = query((ctx) => Promise.all(ids(12).map(() => ctx.call(hoard))));
export const nothing = query(() => {});
export const hold = query(async (ctx) => {
  const held = new Uint8Array(100 << 20);
  for (;;) await ctx.call(nothing), held.length, Array.from({ length: 1000 });
});
export const holdTogether = query((ctx) => Promise.all(ids(12).map(() => ctx.call(hold))));
"#;

/// Runs `attack` while the other app is written to. None of the platform's nodes may die.
fn withstands(cluster: &Cluster, mut bystander: Client, attack: impl FnOnce()) {
    struct Over<'a>(&'a AtomicBool);
    impl Drop for Over<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1..).take_while(|_| !over.load(Ordering::Relaxed)) {
                let steps = json!([["counter.add", "a", 1], ["counter.get", "a"]]);
                assert_eq!(bystander.write(steps), json!([count]));
            }
        });
        let _over = Over(&over);
        attack();
    });
    let is_executor = |roles: &[String]| roles == ["executor"];
    assert!(cluster.status().nodes.iter().all(|node| node.up || is_executor(&node.roles)));
}

fn peak_memory(pid: i32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn a_function_cannot_fill_the_memory_of_other_nodes() {
    let (cluster, bystander) = Cluster::serving();
    let mut hostile = cluster.deploy(&cluster.write_app("hostile", HOSTILE));
    withstands(&cluster, bystander, || {
        hostile.call("put", json!({})).ok();
        // Until stores have the write, its session is given it without asking them.
        cluster.wait_until_whole();
        for (function, complaint) in [
            ("readOften", "128 MiB"),
            ("readEach", "128 MiB"),
            ("spread", "64 MiB"),
            ("shout", "CPU time"),
            ("holdTogether", "1024 MiB"),
        ] {
            let answer = hostile.call(function, json!({}));
            assert!(answer.thrown().contains(complaint), "{function}: {}", answer.body);
        }
        let endless = hostile.post("hoardTogether", None, b"{}").unwrap();
        assert_eq!(
            (endless.status, &endless.body["code"]),
            (503, &json!("too_many_misses")),
            "{}",
            endless.body
        );
        assert_eq!(hostile.call("askAtLength", json!({})).ok(), 200_000);
        assert_eq!(hostile.call("get", json!({})).ok(), 1_000_000);
    });
    // Three of those each asked for 10 GB.
    for node in cluster.status().nodes.iter().filter(|node| node.roles != ["executor"]) {
        let peak = peak_memory(node.pid.unwrap());
        assert!(peak < 768 << 20, "{} took {peak} bytes", node.id);
    }
}

#[test]
fn clients_that_never_finish_hold_nobody_up() {
    let (cluster, bystander) = Cluster::serving();
    let mut newcomer = Client::new(bystander.gateways.clone(), "contract", bystander.key.clone());
    withstands(&cluster, bystander, || {
        let head = "POST /v1/apps/contract/call/echo HTTP/1.1\r\nContent-Length: 4000000\r\n\r\n";
        let most_of_it = head.to_owned() + &" ".repeat(3_900_000);
        // More bytes than a gateway will hold, so some are cut off.
        let stall = |number| {
            let mut stream = TcpStream::connect(("127.0.0.1", cluster.ports.first)).unwrap();
            let sent = if number % 5 == 0 { &most_of_it } else { &head[..number % head.len()] };
            let _ = stream.write_all(sent.as_bytes());
            stream
        };
        let _stalled: Vec<_> = (0..400).map(stall).collect();
        assert_eq!(newcomer.post("echo", None, b"1").unwrap().ok(), 1);
    });
}
