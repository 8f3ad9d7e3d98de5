//! The code in the guide's page on modelling data, under races.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

const PAGE: &str = include_str!("../../../../docs/guide/modelling.md");

fn serving() -> (Cluster, Client) {
    let blocks = PAGE.split("```ts\n").skip(1).filter_map(|rest| rest.split("```").next());
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3 --ledgers 2");
    let client = cluster.deploy(&cluster.write_app("app", &String::from_iter(blocks)));
    cluster.run("scale app --min 2 --max 2");
    (cluster, client)
}

/// Has eight new sessions do `work` at once, and gives the client all that they saw and wrote.
fn race<T: Send>(client: &mut Client, work: impl Fn(&mut Client, usize) -> T + Sync) -> Vec<T> {
    let ends = together(8, |number| {
        let mut racer = client.stranger();
        (work(&mut racer, number), racer)
    });
    ends.iter().for_each(|(_, racer)| client.join(racer));
    ends.into_iter().map(|(result, _)| result).collect()
}

fn length(answer: Value) -> usize {
    answer.as_array().unwrap().len()
}

#[test]
fn both_ends_of_a_like_agree_and_no_like_outlives_an_erasure() {
    let (_cluster, mut client) = serving();
    for round in 0..20 {
        let like = json!({ "user": format!("user {round}"), "post": format!("post {round}") });
        let counts = |client: &mut Client| {
            ["whatILiked", "whoLiked"].map(|it| length(client.call(it, like.clone()).ok()))
        };
        race(&mut client, |racer, number| racer.call(["like", "unlike"][number % 2], like.clone()).ok());
        assert!(matches!(counts(&mut client), [0, 0] | [1, 1]));
        race(&mut client, |racer, _| racer.call("like", like.clone()).ok());
        assert_eq!(counts(&mut client), [1, 1]);
        race(&mut client, |racer, number| {
            racer.call(if number == 0 { "erase" } else { "like" }, like.clone()).ok()
        });
        assert_eq!(counts(&mut client), [0, 0]);
    }
}

#[test]
fn a_reply_follows_its_question_and_only_unseen_messages_stay_unread() {
    let (_cluster, mut client) = serving();
    let chat = json!({ "chat": "chat", "user": "ann" });
    let say = |client: &mut Client, text: &str| {
        client.call("say", json!({ "chat": "chat", "to": "ann", "text": text })).ok()
    };
    for round in 0..10 {
        say(&mut client, "question");
        say(&mut client, "reply");
        let latest: Vec<(String, String)> =
            serde_json::from_value(client.call("latest", chat.clone()).ok()).unwrap();
        assert_eq!([&latest[0].1, &latest[1].1], ["reply", "question"]);
        let (seen, ids) = (client.clone(), Vec::from_iter(latest.iter().map(|(id, _)| id)));
        race(&mut client, |racer, number| {
            racer.join(&seen);
            if number < 3 {
                say(racer, "more")
            } else {
                racer.call("markRead", json!({ "user": "ann", "ids": ids })).ok()
            }
        });
        assert_eq!(client.call("unreadCount", chat.clone()).ok(), 3, "round {round}");
    }
}

#[test]
fn transfers_keep_the_total_and_overdraw_nobody() {
    let (_cluster, mut client) = serving();
    let users = ["ann", "bob", "cyd"];
    client.call("deposit", json!({ "payee": "ann", "cents": 100 })).ok();
    client.call("deposit", json!({ "payee": "bob", "cents": -1 })).thrown();
    let funded = client.clone();
    let paid = race(&mut client, |racer, number| {
        racer.join(&funded);
        let pay = |turn: &usize| {
            let (payer, payee) = (users[(number + turn) % 3], users[(number + turn + 1) % 3]);
            let answer = racer.call("transfer", json!({ "payer": payer, "payee": payee, "cents": 60 })).ok();
            let balances: [i64; 3] =
                serde_json::from_value(racer.call("balancesOf", json!({ "users": users })).ok()).unwrap();
            assert!(
                balances.iter().sum::<i64>() == 100 && balances.iter().all(|&it| it >= 0),
                "{balances:?}"
            );
            answer["paid"] == true
        };
        (0..25).filter(pay).count()
    });
    assert!((1..200).contains(&paid.iter().sum::<usize>()), "{paid:?}");
}

#[test]
fn the_top_ten_is_exact_once_the_adds_stop() {
    let (_cluster, mut client) = serving();
    client.call("useTag", json!({ "tag": "x".repeat(1000) })).thrown();
    // Enough tags for several pages, of which the busiest come last.
    race(&mut client, |racer, number| {
        let once = (0..80).map(|tag| format!("rare {number} {tag}"));
        for tag in once.chain((1..=12).flat_map(|times| vec![format!("tag {times}"); times])) {
            racer.call("useTag", json!({ "tag": tag })).ok();
        }
    });
    let top = Value::from_iter(
        (3..=12).rev().map(|times| json!({ "id": format!("tag {times}"), "value": 8 * times })),
    );
    eventually("the top ten", || (client.call("topTen", json!({})).ok() == top).then_some(()));
}
