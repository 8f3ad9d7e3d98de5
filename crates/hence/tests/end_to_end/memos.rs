//! The table of memos' results that a machine's executors share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, together};

const APP: &str = "import { counter, memo, mutation, query } from 'hence';
    const likes = counter('likes');
    const greeting = memo((ctx, name: string) => console.log(`ran for ${name}`));
    export const greet = query((ctx, name: string) => greeting.get(ctx, name));

    const describe = async (ctx, id: string) => ({ likes: await likes.get(ctx, id.slice(-1)), text: id.repeat(+id), id });
    const card = memo(describe);
    export const like = mutation((ctx, id: string) => likes.add(ctx, id, 7));
    export const countWrongCards = query(async (ctx) => {
      const ids = Array.from({ length: 100 }, () => `${Math.floor(1500 * Math.random() ** 4)}`);
      const [kept, fresh] = await Promise.all([card.getMany(ctx, ids), Promise.all(ids.map((id) => describe(ctx, id)))]);
      return kept.filter((it, at) => JSON.stringify(it) !== JSON.stringify(fresh[at])).length;
    });";

/// Its table holds about a quarter of the cards.
fn one_machine() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1 --memo-mb 1");
    let client = cluster.deploy(&cluster.write_app("cards", APP));
    cluster.run("scale cards --min 3 --max 3");
    cluster.wait_for_executors(3);
    (cluster, client)
}

#[test]
fn a_result_outlasts_the_executor_that_computed_it() {
    let (cluster, mut client) = one_machine();
    let mut greet = |name: &str| {
        client.call("greet", json!(name)).ok();
        let line = format!("ran for {name}");
        eventually(&line, || Some(cluster.run("logs cards")).filter(|logs| logs.contains(&line)))
    };
    greet("Ada");
    let before = greet("Bob").matches("ran for Ada").count();
    cluster.nodes("executor").iter().for_each(|executor| executor.kill());
    greet("Ada");
    assert_eq!(greet("Cy").matches("ran for Ada").count(), before);
}

#[test]
fn results_stay_right_while_the_executors_that_write_them_die_and_freeze() {
    let (cluster, client) = one_machine();
    let done = AtomicBool::new(false);
    together(8, |role| {
        let mut client = client.stranger();
        for fault in (0..10).filter(|_| role == 0) {
            std::thread::sleep(Duration::from_millis(200));
            let executors = cluster.nodes("executor");
            let Some(victim) = executors.get(fault % 3) else { continue };
            victim.freeze();
            std::thread::sleep(Duration::from_millis(300));
            if fault % 2 == 0 { victim.kill() } else { victim.signal(libc::SIGCONT) }
        }
        done.fetch_or(role == 0, Ordering::Relaxed);
        for round in (0..).take_while(|_| !done.load(Ordering::Relaxed)) {
            match role {
                1 => _ = client.call("like", json!((round % 10).to_string())).ok(),
                _ => assert_eq!(client.call("countWrongCards", json!({})).ok(), 0),
            }
        }
    });
}

#[test]
fn an_id_from_a_counter_on_another_executor_is_refused() {
    let source = "import { memo, mutation, query, set } from 'hence';
        let count = 0;
        const all = set('all'), kept = memo(() => ++count);
        export const make = query(() => ++count), warm = query((ctx) => kept.get(ctx));
        export const byCallee = mutation(async (ctx, affinity) => all.add(ctx, 'a', `${await ctx.call(make, {}, { affinity })}`));
        export const byMemo = mutation(async (ctx) => all.add(ctx, 'a', `${await kept.get(ctx)}`));";
    let (cluster, _) = one_machine();
    let mut client = cluster.deploy(&cluster.write_app("cards", source));
    assert_eq!(client.call("warm", json!({})).status, 422);
    for function in ["byCallee", "byMemo"] {
        for affinity in 0..12 {
            let answer = client.call(function, json!(affinity.to_string()));
            assert!(
                answer.body.to_string().contains("changed `count` of the top level"),
                "{function}: {}",
                answer.body
            );
        }
    }
}

#[test]
fn an_id_from_a_counter_is_refused_behind_reads_of_the_requests_own_writes() {
    let source = "import { mutation, set } from 'hence';
        let count = 0;
        const all = set('all');
        export const open = mutation((ctx) => all.add(ctx, 'a', 'open'));
        export const afterCallee = mutation(async (ctx) => {
          await ctx.call(open);
          if (await all.has(ctx, 'a', 'open')) all.add(ctx, 'b', `${++count}`);
        });
        export const beforeWrite = mutation(async (ctx) => {
          ctx.schedule(open, {});
          all.add(ctx, 'a', 'open');
          if (await all.size(ctx, 'a') == 1) all.add(ctx, 'a', `${++count}`);
        });";
    let (cluster, _) = Cluster::serving();
    let mut client = cluster.deploy(&cluster.write_app("orders", source));
    let answers =
        ["afterCallee", "beforeWrite"].map(|function| client.call(function, json!({})).body.to_string());
    assert!(answers.iter().all(|it| it.contains("changed `count` of the top level")), "{answers:?}");
}

const SLOW_APP: &str = "import { counter, memo, mutation, query } from 'hence';
    const likes = counter('likes');
    const ranking = memo(async (ctx, name: string) => {
      const count = await likes.get(ctx, 'all');
      let sum = 0;
      for (let n = 0; n < 1e6; n++) sum += n % (count + 2);
      return { count: count + 0, sum };
    });
    export const like = mutation((ctx) => likes.add(ctx, 'all', 1));
    export const front = query(async (ctx, { name }) => [(await ranking.get(ctx, name)).count, await likes.get(ctx, 'all')]);";

#[test]
fn the_callers_of_a_slow_memo_whose_keys_keep_changing_each_see_one_snapshot() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --serving 1");
    let mut writer = cluster.deploy(&cluster.write_app("app", SLOW_APP));
    let (reader, is_over) = (writer.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                writer.call("like", json!({})).ok();
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        let read = || {
            let (mut client, mut last) = (reader.clone(), 0);
            for _ in 0..3 {
                let answer = client.post("front", None, br#"{"name":"today"}"#).unwrap().ok();
                assert!(answer[0] == answer[1] && answer[0].as_u64() >= Some(last), "{answer} after {last}");
                last = answer[0].as_u64().unwrap();
            }
        };
        let readers = Vec::from_iter((0..60).map(|_| scope.spawn(read)));
        let failures = readers.into_iter().filter_map(|it| it.join().err()).count();
        is_over.store(true, Ordering::Relaxed);
        assert_eq!(failures, 0);
    });
}
