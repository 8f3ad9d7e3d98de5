//! The example app's own logic, on one host with no concurrency.

#[path = "../../runtime/tests/support/mod.rs"]
mod support;

use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_runtime::{Host, Limits};
use serde_json::{Value, json};
use support::App;

/// One more than the app lets subscribe to an account.
const CROWD: usize = 10_001;

struct Murmurline(App);

impl Murmurline {
    fn new() -> Murmurline {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline");
        Murmurline(App::load(&hence_bundler::bundle(folder.as_ref()).unwrap().0, Limits::default()))
    }

    /// With no fan-out.
    fn pulling() -> Murmurline {
        let (from, to) =
            (concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline"), tempfile::tempdir().unwrap());
        for file in std::fs::read_dir(from).unwrap().map(Result::unwrap).filter(|it| it.path().is_file()) {
            let source = std::fs::read_to_string(file.path()).unwrap();
            let source = source.replace("MOST_SUBSCRIBERS = 10_000", "MOST_SUBSCRIBERS = 0");
            std::fs::write(to.path().join(file.file_name()), source).unwrap();
        }
        Murmurline(App::load(&hence_bundler::bundle(to.path()).unwrap().0, Limits::default()))
    }

    /// A throw comes back as a string.
    fn call(&mut self, function: &str, arguments: Value) -> Value {
        self.0.host.now += 1;
        let answer = self.0.call(function, &arguments.to_string());
        serde_json::from_str(&answer).unwrap_or(answer.into())
    }

    fn post(&mut self, user: &str, text: &str) -> Value {
        self.call("post", json!({ "user": user, "text": text }))["id"].take()
    }

    fn follow(&mut self, user: &str, targets: &[&str]) {
        assert_eq!(self.call("follow", json!({ "user": user, "targets": targets })), Value::Null);
    }

    fn timeline(&mut self, user: &str) -> Vec<String> {
        let items = self.call("timeline", json!({ "user": user }))["items"].take();
        assert_eq!(items, self.call("page", json!({ "user": user }))["items"]);
        items.as_array().unwrap().iter().map(|item| item["text"].as_str().unwrap().into()).collect()
    }
}

#[test]
fn a_conversation() {
    let mut app = Murmurline::new();
    app.follow("cat", &["bob", "cat"]);
    let post = app.post("ann", "first");
    let reply = app.call("reply", json!({ "user": "bob", "parent": post, "text": "second" }))["id"].take();
    app.call("react", json!({ "user": "cat", "post": post }));

    let opening =
        json!({ "id": post, "author": "ann", "text": "first", "reactions": 1, "replies": 1, "parent": null });
    let item = |parent| json!({ "id": reply, "author": "bob", "text": "second", "reactions": 0, "replies": 0, "parent": parent });
    let (cat, thread) = (json!({ "user": "cat" }), json!({ "user": "cat", "post": post }));
    assert_eq!(
        app.call("thread", thread.clone()),
        json!({ "post": opening, "replies": [item(json!({ "id": post }))] })
    );
    let quoted = json!({ "id": post, "author": "ann", "text": "first" });
    assert_eq!(app.call("timeline", cat.clone()), json!({ "items": [item(quoted)] }));

    assert!(app.call("hide", json!({ "user": "bob", "post": post, "from": "cat" })).is_string());
    app.call("hide", json!({ "user": "ann", "post": post, "from": "cat" }));
    assert_eq!(app.call("timeline", cat), json!({ "items": [item(json!({ "id": post, "hidden": true }))] }));
    assert_eq!(app.call("thread", thread.clone()), json!({ "post": null, "replies": [] }));
    assert!(app.call("react", thread).is_string());
    assert_eq!(app.call("thread", json!({ "user": "cat", "post": "none" }))["post"], Value::Null);
}

#[test]
fn a_thread_with_no_replies_needs_only_what_a_timeline_has_read() {
    let mut app = Murmurline::new();
    let post = app.post("ann", "first");
    app.0.host.cached = Some(Default::default());
    app.call("timeline", json!({ "user": "ann" }));
    let cached = app.0.host.cached.clone();
    let thread = app.call("thread", json!({ "user": "ann", "post": post }));
    assert_eq!((&thread["post"]["text"], &thread["replies"]), (&json!("first"), &json!([])));
    assert_eq!(app.0.host.cached, cached);
    assert_eq!(app.call("thread", json!({ "user": "ann", "post": post, "recount": true })), thread);
    assert_ne!(app.0.host.cached, cached, "a recount must read the list");
}

#[test]
fn a_handle_has_one_owner() {
    let mut app = Murmurline::new();
    let answers = ["ann", "bob", "ann"]
        .map(|user| app.call("signup", json!({ "user": user, "handle": "a" }))["ok"].take());
    assert_eq!(answers, [true, false, true]);
}

#[test]
fn a_timeline_looks_past_what_is_filtered_out() {
    let mut app = Murmurline::new();
    app.follow("reader", &["quiet", "loud", "rude"]);
    let quiet: Vec<_> = (0..25).map(|n| n.to_string()).collect();
    app.call("postMany", json!({ "user": "quiet", "texts": quiet }));
    for author in ["loud", "rude"] {
        app.call("postMany", json!({ "user": author, "texts": vec![author; 80] }));
    }
    app.call("block", json!({ "user": "rude", "target": "reader" }));
    app.call("unfollow", json!({ "user": "reader", "target": "loud" }));
    assert!(app.timeline("reader").iter().eq(quiet.iter().rev().take(20)));
    app.follow("reader", &["loud"]);
    assert_eq!(app.timeline("reader"), ["loud"; 20]);
}

#[test]
fn subscribers_and_pullers_see_the_same() {
    let mut app = Murmurline::new();
    app.follow("early", &["star", "friend"]);
    app.follow("twice", &["star", "friend"]);
    (0..CROWD).for_each(|fan| app.follow(&fan.to_string(), &["star"]));
    app.follow("late", &["star", "friend"]);
    app.follow("twice", &["star"]);
    for n in 0..80 {
        app.post(if n % 3 == 0 || n > 50 { "star" } else { "friend" }, &n.to_string());
        let expected: Vec<_> = (0..=n).rev().take(20).map(|n| n.to_string()).collect();
        for reader in ["early", "late", "twice"] {
            assert_eq!(app.timeline(reader), expected, "{reader}");
        }
    }
    app.call("unfollow", json!({ "user": "late", "target": "star" }));
    assert_eq!(app.timeline("late")[0], "50");
}

#[test]
fn a_reader_may_pull_more_authors_than_fit_a_page() {
    let mut app = Murmurline::new();
    let stars: Vec<_> = (0..40).map(|star| format!("star{star}")).collect();
    let subscribers = Family::new("app", "subscribers", Kind::Set);
    for fan in 0..CROWD {
        let (op, ids) = (Op::Insert(fan.to_string().into()), stars.iter().map(Text::from).collect());
        app.0.host.write(0, Write { family: subscribers, op, ids }).unwrap();
    }
    app.follow("reader", &stars.iter().map(String::as_str).collect::<Vec<_>>());
    for n in 0..120usize {
        app.post(&stars[if n < 90 { n * 7 % 37 } else { n % 2 }], &n.to_string());
        assert!(app.timeline("reader").into_iter().eq((0..=n).rev().take(20).map(|n| n.to_string())));
    }
}

#[test]
fn pages_go_back_through_delivered_and_pulled_posts_with_no_gap() {
    let mut app = Murmurline::new();
    app.follow("reader", &["near"]);
    let pull = Write {
        family: Family::new("app", "pulledAuthors", Kind::Set),
        op: Op::Insert("famous".into()),
        ids: ["reader".into()].into(),
    };
    app.0.host.write(0, pull).unwrap();
    let mut ids = Vec::from_iter((0..90).map(|n| app.post(["near", "famous", "famous"][n % 3], "")));
    let mut arguments = json!({ "user": "reader" });
    while !ids.is_empty() {
        let items = app.call("timeline", arguments.clone())["items"].take();
        let expected = ids.split_off(ids.len().saturating_sub(20));
        assert!(
            items.as_array().unwrap().iter().map(|item| &item["id"]).eq(expected.iter().rev()),
            "{items}"
        );
        arguments["below"] = expected[0].clone();
    }
}

#[test]
fn pages_end_where_an_inbox_has_dropped_posts_though_an_outbox_goes_on() {
    let mut app = Murmurline::new();
    app.follow("reader", &["near"]);
    let family = Family::new("app", "pulledAuthors", Kind::Set);
    app.0
        .host
        .write(0, Write { family, op: Op::Insert("famous".into()), ids: ["reader".into()].into() })
        .unwrap();
    let all = Vec::from_iter((0..400).map(|n| app.post(["famous", "near", "near", "near"][n % 4], "")));
    let mut listed = Vec::<Value>::new();
    loop {
        let arguments =
            listed.last().map_or(json!({ "user": "reader" }), |id| json!({ "user": "reader", "below": id }));
        let items = app.call("timeline", arguments)["items"].take();
        listed.extend(items.as_array().unwrap().iter().map(|item| item["id"].clone()));
        if items[19].is_null() {
            break;
        }
    }
    assert!(
        listed.len() >= 200 && listed.iter().eq(all.iter().rev().take(listed.len())),
        "a post is skipped"
    );
}

#[test]
fn timelines_are_the_same_with_no_fan_out() {
    let [pushed, pulled] = [Murmurline::new(), Murmurline::pulling()].map(|mut app| {
        let authors = Vec::from_iter((0..40).map(|number| format!("author{number}")));
        app.follow("reader", &Vec::from_iter(authors.iter().map(String::as_str)));
        app.call("unfollow", json!({ "user": "reader", "target": "author9" }));
        (0..100).for_each(|number| _ = app.post(&authors[number * number % 37], &number.to_string()));
        app.post("reader", "own");
        app.timeline("reader")
    });
    assert_eq!((pushed.len(), pushed), (20, pulled));
}

#[test]
fn cold_pages_take_few_trips() {
    let mut app = Murmurline::new();
    let post = app.post("ann", "first");
    app.call("reply", json!({ "user": "bob", "parent": post, "text": "second" }));
    for (function, trips) in [("timeline", 3), ("thread", 2)] {
        (app.0.host.cached, app.0.host.rounds, app.0.host.memoizer) = (Some(Default::default()), 0, None);
        app.call(function, json!({ "user": "bob", "post": post }));
        assert_eq!(app.0.host.rounds, trips, "{function}");
    }
}

#[test]
fn spread_requests_make_ten_calls() {
    let mut app = Murmurline::new();
    for function in ["page", "chain"] {
        let before = app.0.host.calls;
        assert!(!app.call(function, json!({ "user": "ann" })).is_string());
        assert_eq!(app.0.host.calls - before, 10, "{function}");
    }
}

fn old_thread(id: &Value, replies: &[&Value]) -> Value {
    let replies =
        Vec::from_iter(replies.iter().map(|id| json!({ "id": id, "author": "bob", "text": "old" })));
    json!({ "id": id, "text": "old", "reactions": 2, "replies": replies })
}

fn batch_by(author: &str, mut threads: Value) -> Value {
    threads.as_array_mut().unwrap().iter_mut().for_each(|thread| thread["author"] = author.into());
    json!({ "threads": threads })
}

#[test]
fn an_archive_replaces_no_post() {
    let mut app = Murmurline::new();
    app.0.host.now = 1_800_000_000_000;
    let (post, old, reply, new) = (app.post("ann", "mine"), json!("old"), json!("reply"), json!("new"));
    let batch = batch_by("ann", json!([old_thread(&old, &[&reply])]));
    assert_eq!(app.call("addOldThreads", batch.clone()), Value::Null);
    let show = |app: &mut Murmurline| {
        [&post, &old, &new].map(|id| app.call("thread", json!({ "user": "ann", "post": id })))
    };
    let before = show(&mut app);
    assert_eq!(app.call("addOldThreads", batch), Value::Null);

    // As the ids of posts that this snapshot has yet to see, or that have yet to be made.
    let [unseen, future] = [&post.as_str().unwrap()[..9], "zzzzzzzzz"].map(|it| json!(format!("{it:0<21}")));
    for age in [0, 7_200_000] {
        app.0.host.now += age;
        for id in [&post, &old, &reply, &future].into_iter().chain((age == 0).then_some(&unseen)) {
            for threads in [
                json!([old_thread(&new, &[]), old_thread(id, &[])]),
                json!([old_thread(&new, &[id])]),
                json!([old_thread(&new, &[&new])]),
            ] {
                let answer = app.call("addOldThreads", batch_by("eve", json!(threads)));
                assert!(answer.is_string(), "{threads} gave {answer}");
            }
        }
    }
    assert_eq!(show(&mut app), before);
}

#[test]
fn archived_threads_push_no_newer_post_off_a_timeline() {
    let mut app = Murmurline::new();
    app.0.host.now = 1_800_000_000_000;
    (0..CROWD).for_each(|fan| app.follow(&format!("fan{fan}"), &["star"]));
    app.follow("ada", &["star", "bob"]);
    let archive = |app: &mut Murmurline, ids: Vec<String>| {
        let threads: Vec<_> = ids.iter().map(|id| old_thread(&json!(id), &[])).collect();
        assert_eq!(app.call("addOldThreads", batch_by("star", json!(threads))), Value::Null);
    };
    let dated = |time: u32| format!("{time:09}{:012}", 0);
    archive(&mut app, vec![dated(1)]);
    archive(&mut app, (0..30).map(|number| format!("old-{number:02}")).collect());
    app.post("star", "first");
    archive(&mut app, (2..32).map(dated).collect());
    app.post("bob", "second");
    assert_eq!(app.timeline("ada"), ["second", "first", "old"]);
    assert_eq!(app.timeline("star"), ["first", "old"]);
}

#[test]
fn a_reply_to_an_archived_post_takes_no_time_from_an_id_of_another_form() {
    let mut app = Murmurline::new();
    for id in [json!("zzzzzzzzz"), json!("#1")] {
        app.call("addOldThreads", batch_by("eve", json!([old_thread(&id, &[])])));
        let before = app.post("ann", "before");
        let reply = app.call("reply", json!({ "user": "ann", "parent": id, "text": "" }))["id"].take();
        assert!(
            reply.as_str().is_some_and(|id| id.len() == 21) && reply.as_str() > before.as_str(),
            "{reply}"
        );
    }
}

#[test]
fn no_texts_or_names_make_a_page_too_large() {
    let mut app = Murmurline::new();
    let (text, name) = ("€".repeat(((64 << 10) - 2) / 3), "\u{1}".repeat(256));
    app.follow("cat", &[&name]);
    let post = app.post(&name, &text);
    let post = app.call("reply", json!({ "user": name, "parent": post, "text": text }))["id"].take();
    for _ in 0..50 {
        app.call("reply", json!({ "user": name, "parent": post, "text": text }));
    }
    let (long_text, long_name) = (format!("{text}€"), "é".repeat(129));
    let old = |author: &str, text: &str| {
        let replies = json!([{ "id": "reply", "author": author, "text": text }]);
        batch_by("eve", json!([{ "id": "old", "text": "", "reactions": 0, "replies": replies }]))
    };
    for (function, arguments) in [
        ("reply", json!({ "user": "eve", "parent": post, "text": long_text })),
        ("post", json!({ "user": "eve", "text": "\u{1}".repeat(11_000) })),
        ("post", json!({ "user": long_name, "text": "" })),
        ("follow", json!({ "user": long_name, "targets": ["cat"] })),
        ("addOldThreads", old("eve", &long_text)),
        ("addOldThreads", old(&long_name, "")),
    ] {
        let answer = app.call(function, arguments);
        assert!(answer.as_str().is_some_and(|it| it.contains("must be at most")), "{function} gave {answer}");
    }
    let thread = app.call("thread", json!({ "user": "cat", "post": post }));
    assert_eq!(thread["replies"].as_array().map(Vec::len), Some(50));
    assert_eq!(app.timeline("cat").len(), 20);
}

#[test]
fn a_stranger_who_hides_very_many_posts_from_a_user_breaks_none_of_their_pages() {
    let mut app = Murmurline::new();
    app.follow("cat", &["ann", "bob", "dan"]);
    let [shown, hidden, blocked] = ["ann", "bob", "dan"].map(|user| app.post(user, user));
    let reply = app.call("reply", json!({ "user": "ann", "parent": hidden, "text": "reply" }))["id"].take();
    app.call("hide", json!({ "user": "bob", "post": hidden, "from": "cat" }));
    app.call("block", json!({ "user": "dan", "target": "cat" }));
    // These sort before the real ones.
    for (name, count) in [("hiddenPosts", 250_001), ("blockingAuthors", 2000)] {
        let family = Family::new("app", name, Kind::Set);
        for number in 0..count {
            let op = Op::Insert(format!("!{number:06}").into());
            app.0.host.write(0, Write { family, op, ids: [Text::from("cat")].into() }).unwrap();
        }
    }
    assert_eq!(app.timeline("cat"), ["reply", "ann"]);
    let thread = |post| json!({ "user": "cat", "post": post });
    assert_eq!(app.call("thread", thread(&reply))["post"]["parent"], json!({ "id": hidden, "hidden": true }));
    assert_eq!(app.call("react", thread(&shown)), Value::Null);
    for post in [&hidden, &blocked] {
        assert_eq!(app.call("thread", thread(post)), json!({ "post": null, "replies": [] }));
        assert!(app.call("react", thread(post)).is_string());
    }
}

#[test]
fn a_user_with_very_many_unfollows_can_unfollow_and_follow_again() {
    let mut app = Murmurline::new();
    app.follow("cat", &["ann", "bob"]);
    for author in ["ann", "bob"] {
        app.post(author, author);
    }
    let family = Family::new("app", "unfollowedAuthors", Kind::Set);
    for number in 0..250_001 {
        let op = Op::Insert(format!("!{number:06}").into());
        app.0.host.write(0, Write { family, op, ids: [Text::from("cat")].into() }).unwrap();
    }
    app.call("unfollow", json!({ "user": "cat", "target": "bob" }));
    assert_eq!(app.timeline("cat"), ["ann"]);
    app.follow("cat", &["bob"]);
    assert_eq!(app.timeline("cat"), ["bob", "ann"]);
}

/// The key is what vouches for every name, as it does for `user`.
#[test]
fn an_archive_can_do_nothing_in_a_name_that_its_key_could_not_do_with_reply() {
    let mut app = Murmurline::new();
    app.call("addOldThreads", batch_by("eve", json!([old_thread(&json!("old"), &[&json!("reply")])])));
    app.call("reply", json!({ "user": "bob", "parent": "old", "text": "new" }));
    let thread = app.call("thread", json!({ "user": "eve", "post": "old" }));
    assert_eq!([0, 1].map(|index| &thread["replies"][index]["author"]), ["bob"; 2]);
}
