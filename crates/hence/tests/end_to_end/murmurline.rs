//! What the example app needs a whole cluster to show. Its other tests are in the bundler's `murmurline.rs`.

use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, eventually, together};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline");

#[test]
fn of_batches_that_race_for_an_id_only_one_succeeds() {
    let (cluster, _) = Cluster::serving();
    let client = cluster.deploy(FOLDER.as_ref());
    cluster.run("scale murmurline --min 3");
    for race in 0..20 {
        let id = &format!("old-{race}");
        let add = |author: &'static str| {
            let mut client = client.stranger();
            let replies = json!([{ "id": format!("{id}-{author}"), "author": author, "text": "" }]);
            let thread =
                json!({ "id": id, "author": author, "text": "", "reactions": 1, "replies": replies });
            move || (author, client.call("addOldThreads", json!({ "threads": [thread] })), client)
        };
        let mut answers = std::thread::scope(|scope| {
            ["ann", "bob", "eve"].map(|author| scope.spawn(add(author))).map(|it| it.join().unwrap())
        });
        answers.sort_by_key(|(_, answer, _)| answer.status);
        let [(winner, won, mut session), losers @ ..] = answers;
        won.ok();
        for (_, lost, _) in losers {
            assert!(lost.thrown().contains("already a post"), "{}", lost.body);
        }
        let post = &session.call("thread", json!({ "user": winner, "post": id })).ok()["post"];
        assert_eq!(json!([post["author"], post["reactions"], post["replies"]]), json!([winner, 1, 1]));
    }
}

#[test]
fn a_deleted_account_leaves_no_post_even_of_those_that_raced_with_it() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let mut key = cluster.deploy(FOLDER.as_ref());
    let [mut ada, mut bob] = ["@ada", "@bob"].map(|user| Client { user: Some(user.into()), ..key.clone() });
    let first = ada.call("myPost", json!({ "text": "first" })).ok()["id"].take();
    ada.call("myFollow", json!({ "targets": ["@bob"] })).ok();
    // More than an outbox keeps, or one job erases.
    ada.call("postMany", json!({ "user": "@ada", "texts": vec!["filler"; 600] })).ok();
    bob.join(&ada);
    let reply = bob.call("myReply", json!({ "parent": first, "text": "second" })).ok()["id"].take();
    eventually("Ada is notified", || {
        (ada.call("myNotifications", json!({})).ok()["replies"][0]["id"] == reply).then_some(())
    });

    let raced = together(9, |number| {
        let function = if number == 4 { "myDeleteAccount" } else { "myPost" };
        ada.clone().call(function, json!({ "text": "late" })).body["id"].take()
    });
    assert_eq!(ada.stranger().call("myPost", json!({ "text": "" })).body["data"]["deleted"], true);
    eventually("her keys are cleared", || {
        key.call("profile", json!({ "user": "@ada" })).ok()["lastPosted"].is_null().then_some(())
    });
    for post in raced.iter().chain([&first]).filter(|id| id.is_string()) {
        assert_eq!(key.call("thread", json!({ "user": "@bob", "post": post })).ok()["post"], Value::Null);
    }
    key.call("post", json!({ "user": "@bob", "text": "third" })).ok();
    let items = &key.call("timeline", json!({ "user": "@bob" })).ok()["items"];
    assert_eq!(items[1]["parent"], json!({ "id": first, "hidden": true }));
    assert_eq!(key.call("timeline", json!({ "user": "@ada" })).ok()["items"], json!([]));
}

#[test]
fn posts_and_follows_that_were_never_listed_go_with_their_account_once_it_is_migrated() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let key = cluster.deploy(FOLDER.as_ref());
    let users = ["@before", "@during", "@after", "@stays"];
    let post =
        |id| json!({ "family": "posts", "id": id, "value": { "author": id, "text": "", "parent": null } });
    let lines =
        users.map(post).into_iter().chain([json!({ "family": "subscribers", "id": "star", "value": users })]);
    let lines = Vec::from_iter(lines.map(|line| line.to_string()));
    std::fs::write(cluster.scratch.path().join("lines"), lines.join("\n")).unwrap();
    cluster.run("import murmurline lines");

    let delete = |user: &str| {
        Client { user: Some(user.into()), ..key.clone() }.call("myDeleteAccount", json!({})).ok()
    };
    delete("@before");
    together(3, |number| match number {
        0 => drop(cluster.run("each murmurline posts listPost")),
        1 => drop(cluster.run("each murmurline subscribers listFollows")),
        _ => drop(delete("@during")),
    });
    delete("@after");
    crate::backups::await_output(&cluster, "jobs murmurline", "0 due, 0 later");
    for user in users {
        assert_eq!(
            cluster.run(&format!("state murmurline posts {user}")) == "null",
            user != "@stays",
            "{user}"
        );
    }
    let subscribers: Value = serde_json::from_str(&cluster.run("state murmurline subscribers star")).unwrap();
    assert_eq!(subscribers, json!(["@stays"]));
}

/// A cluster that has imported these families' ids and values, and a client with the app's key.
fn imported(keys: impl IntoIterator<Item = (&'static str, String, Value)>) -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let key = cluster.deploy(FOLDER.as_ref());
    let line = |(family, id, value)| format!("{}\n", json!({ "family": family, "id": id, "value": value }));
    std::fs::write(cluster.scratch.path().join("lines"), String::from_iter(keys.into_iter().map(line)))
        .unwrap();
    cluster.run("import murmurline lines");
    (cluster, key)
}

fn old_post(id: &str) -> (&'static str, String, Value) {
    ("posts", id.into(), json!({ "author": "@ada", "text": "old", "parent": null }))
}

fn delete_account(key: &Client, user: &str) -> Value {
    Client { user: Some(user.into()), ..key.clone() }.call("myDeleteAccount", json!({})).ok()
}

#[test]
fn a_deletion_hides_imported_posts_lists_no_hidden_one_and_buries_no_notification() {
    let (cluster, mut key) = imported([old_post("old")]);
    let mut call = |function, arguments| key.call(function, arguments).ok()["id"].take();
    call("follow", json!({ "user": "@eve", "targets": ["@ada"] }));
    call("follow", json!({ "user": "@fay", "targets": ["@bob"] }));
    call("block", json!({ "user": "@bob", "target": "@fay" }));
    let [hidden, parent] = ["@ada", "@cy"].map(|user| call("post", json!({ "user": user, "text": "" })));
    call("hide", json!({ "user": "@ada", "post": hidden, "from": "@eve" }));
    let question = call("reply", json!({ "user": "@di", "parent": parent, "text": "" }));
    (0..45).for_each(|_| _ = call("reply", json!({ "user": "@bob", "parent": parent, "text": "" })));
    ["@ada", "@bob"].into_iter().for_each(|user| _ = delete_account(&key, user));
    crate::backups::await_output(&cluster, "jobs murmurline", "0 due, 0 later");

    for user in ["@eve", "@fay"] {
        assert_eq!(key.call("timeline", json!({ "user": user })).ok()["items"], json!([]));
    }
    assert_eq!(key.call("notifications", json!({ "user": "@cy" })).ok()["replies"][0]["id"], question);
    assert_eq!(key.call("thread", json!({ "user": "@cy", "post": "old" })).ok()["post"], Value::Null);
}

#[test]
fn a_deletion_erases_posts_that_were_imported_with_their_list_and_else_says_that_it_is_pending() {
    let lists =
        [("postsOfAccount", "@ada".into(), json!(["old"])), ("listedAccounts", "@ada".into(), json!(true))];
    let (cluster, key) = imported(lists.into_iter().chain([old_post("old")]));
    assert_eq!(delete_account(&key, "@bob"), json!({ "pending": true }));
    assert_eq!(delete_account(&key, "@ada"), Value::Null);
    crate::backups::await_output(&cluster, "jobs murmurline", "0 due, 0 later");
    assert_eq!(cluster.run("state murmurline posts old"), "null", "it is still stored");
}

#[test]
fn a_deleted_account_is_shown_nothing_and_nothing_more_is_kept_for_it() {
    // As a post that had not seen the deletion would find it, this subscription is in no list of the account's.
    let (cluster, mut key) = imported([("subscribers", "news".into(), json!(["@eve"]))]);
    let post = key.call("post", json!({ "user": "@ada", "text": "not for Eve" })).ok()["id"].take();
    key.call("hide", json!({ "user": "@ada", "post": post, "from": "@eve" })).ok();
    delete_account(&key, "@eve");
    crate::backups::await_output(&cluster, "jobs murmurline", "0 due, 0 later");

    assert_eq!(key.call("thread", json!({ "user": "@eve", "post": post })).ok()["post"], Value::Null);
    assert_eq!(key.call("cards", json!({ "user": "@eve", "ids": [post] })).ok(), json!([]));
    for function in ["reply", "react", "post", "follow"] {
        let arguments =
            json!({ "user": "@eve", "post": post, "parent": post, "text": "", "targets": ["@ada"] });
        key.call(function, arguments).thrown();
    }
    key.call("post", json!({ "user": "news", "text": "" })).ok();
    // More accounts than a request may schedule jobs.
    let reply =
        |number| json!({ "id": format!("reply{number}"), "author": format!("@{number}"), "text": "" });
    let replies = Value::from_iter((0..1100).map(reply));
    let thread = json!({ "id": "old", "author": "@eve", "text": "Eve's own words", "reactions": 0, "replies": replies });
    key.call("addOldThreads", json!({ "threads": [thread] })).ok();
    let mut exports = 0..;
    let kept = eventually("her old post is erased", || {
        let kept = crate::online_export::export(&cluster, "murmurline", &format!("out{}", exports.next()?));
        (!kept.contains_key("archivedPosts/old")).then_some(kept)
    });
    assert!(kept.contains_key("archivedPosts/reply0"));
    assert!(kept.get("inbox/@eve").is_none_or(Value::is_null), "{}", kept["inbox/@eve"]);
}

#[test]
fn an_account_that_was_deleted_before_loses_the_inbox_that_it_kept() {
    let (cluster, _) = imported([
        ("deletedAccounts", "@eve".into(), json!(true)),
        ("inbox", "@eve".into(), json!(["post"])),
    ]);
    assert_eq!(cluster.run("state murmurline inbox @eve"), r#"["post"]"#);
    cluster.run("each murmurline deletedAccounts eraseAgain");
    eventually("it is erased", || (cluster.run("state murmurline inbox @eve") == "[]").then_some(()));
}

#[test]
fn a_deletion_lists_no_post_of_an_unfollowed_account_or_of_one_of_many_blockers() {
    let blockers = Value::from_iter((0..100).map(|number| format!("@other{number}")));
    let (cluster, mut key) = imported([("blockingAuthors", "@fay".into(), blockers)]);
    let mut call = |function, arguments| _ = key.call(function, arguments).ok();
    ["@eve", "@fay"]
        .into_iter()
        .for_each(|user| call("follow", json!({ "user": user, "targets": ["@bob"] })));
    call("block", json!({ "user": "@bob", "target": "@fay" }));
    call("post", json!({ "user": "@bob", "text": "" }));
    call("unfollow", json!({ "user": "@eve", "target": "@bob" }));
    delete_account(&key, "@bob");
    crate::backups::await_output(&cluster, "jobs murmurline", "0 due, 0 later");
    for user in ["@eve", "@fay"] {
        assert_eq!(key.call("timeline", json!({ "user": user })).ok()["items"], json!([]), "{user}");
    }
}

#[test]
fn a_post_reaches_a_follower_whom_a_stalled_ledger_had_kept_out_of_its_snapshot() {
    let cluster = Cluster::unstarted();
    cluster.up("--ledgers 2");
    let key = cluster.deploy(FOLDER.as_ref());
    let call = |function, arguments| key.stranger().call(function, arguments).ok();
    let pairs = Vec::from_iter((0..32).map(|number| (format!("reader{number}"), format!("author{number}"))));
    let members =
        Vec::from_iter(cluster.nodes("ledger").into_iter().filter(|node| node.ledgers.contains(&1)));
    assert!(members.iter().all(|node| !node.ledgers.contains(&0)));
    members.iter().for_each(|node| node.freeze());
    let posts = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(5));
            members.iter().for_each(|node| node.signal(libc::SIGCONT));
        });
        together(pairs.len(), |number| {
            let (reader, author) = &pairs[number];
            call("follow", json!({ "user": reader, "targets": [author] }));
            std::thread::sleep(Duration::from_millis(1100));
            let mut session = key.stranger();
            (session.call("post", json!({ "user": author, "text": "" })).ok()["id"].take(), session)
        })
    });
    for ((reader, _), (post, mut session)) in pairs.iter().zip(posts) {
        let items = session.call("timeline", json!({ "user": reader })).ok()["items"].take();
        assert!(items[0]["id"] == post && items[1].is_null(), "{reader} has {items}");
    }
}

/// Pages through Bob's timeline, whose posts are out of order in that feed.
fn page_through(family: &'static str, owner: &str) {
    let mut ids = Vec::from_iter((0..70).map(|number| format!("p{:02}", number * 31 % 70)));
    let feeds = [(family, owner.into(), json!(ids)), ("pulledAuthors", "@bob".into(), json!(["@ada"]))];
    let (_cluster, key) = imported(ids.iter().map(|id| old_post(id)).chain(feeds));
    let shown = Client { user: Some("@bob".into()), ..key }.call("myTimeline", json!({ "pages": 10 })).ok();
    let shown = Vec::from_iter(shown["items"].as_array().unwrap().iter().map(|item| item["id"].clone()));
    ids.sort_by(|one, other| other.cmp(one));
    assert_eq!(shown, ids, "a post is skipped or repeated");
}

#[test]
fn pages_give_each_post_once_in_whatever_order_they_reached_the_inbox() {
    page_through("inbox", "@bob");
}

#[test]
fn pages_give_each_post_once_in_whatever_order_they_reached_an_outbox() {
    page_through("outbox", "@ada");
}
