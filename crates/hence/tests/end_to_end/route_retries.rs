//! A request for a route applies once, whatever is deployed between its tries, and nobody else gets its response.

use std::time::SystemTime;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, succeeds, uuid_v7};
use crate::users::{ONE, TWO, trust};

const HOSTS: [&str; 2] = ["one.test", "two.test"];
const PATH: &str = "/accounts/ada/pay";
const PLAIN: &str = "'/accounts/:account/pay', {}";
const GUARDED: &str = "'/accounts/:account/pay', { guard: 'account' }";
const CHECKED: &str = "'/accounts/:account/pay', { access: 'user' }";

struct Bank {
    cluster: Cluster,
    client: Client,
}

#[derive(Clone, Debug)]
struct Try {
    host: &'static str,
    path: String,
    key: String,
    /// It names the counter that the route adds to.
    body: String,
    headers: Vec<(&'static str, String)>,
}

impl Try {
    fn new(key: &str) -> Try {
        Try { host: HOSTS[0], path: PATH.into(), key: key.into(), body: key.into(), headers: Vec::new() }
    }

    fn with(&self, name: &'static str, value: &str) -> Try {
        let others = self.headers.iter().filter(|(other, _)| *other != name).cloned();
        Try { headers: others.chain([(name, value.into())]).collect(), ..self.clone() }
    }

    fn by(&self, jwt: String) -> Try {
        self.with("Authorization", &format!("Bearer {jwt}"))
    }
}

fn random_key() -> String {
    uuid_v7(SystemTime::now())
}

/// An app with a route for each of these paths and options.
fn source(routes: &[&str]) -> String {
    let routes =
        routes.iter().enumerate().map(|(n, it)| format!("export const pay{n} = route.post({it}, pay);"));
    format!(
        "import {{ counter, query, route }} from 'hence';
        const paid = counter('paid');
        export const times = query((ctx, id) => paid.get(ctx, id));
        const pay = (ctx, {{ text, headers }}) =>
            headers.signature === 'forged' ? {{ status: 401, body: ctx.uuid() }} : (paid.add(ctx, text, 1), {{ body: ctx.uuid() }});
        {}",
        String::from_iter(routes)
    )
}

impl Bank {
    fn new(routes: &[&str]) -> Bank {
        let cluster = Cluster::unstarted();
        cluster.up("--storage 3");
        let client = cluster.deploy(&cluster.write_app("club", &source(routes)));
        HOSTS.into_iter().for_each(|host| _ = cluster.run(&format!("routes club --add-host {host}")));
        trust(&cluster, &[ONE]);
        Bank { cluster, client }
    }

    fn deploy(&self, routes: &[&str]) {
        self.cluster.deploy(&self.cluster.write_app("club", &source(routes)));
    }

    /// Each try goes to the next gateway.
    fn send(&mut self, sent: &Try) -> (u16, String) {
        eventually("the route has an outcome", || {
            self.client.gateways.rotate_left(1);
            let url = format!("{}{}", self.client.gateways[0], sent.path);
            let request = Client::http().build().new_agent().post(url);
            let request = request.header("Host", sent.host).header("Idempotency-Key", &sent.key);
            let request = request.header("Hence-Session", &self.client.token);
            let request = sent.headers.iter().fold(request, |it, (name, value)| it.header(*name, value));
            let (head, mut body) = request.send(&sent.body).ok()?.into_parts();
            if let Some(token) = head.headers.get("Hence-Session") {
                self.client.token = token.to_str().unwrap().into();
            }
            let status = head.status.as_u16();
            (status < 500 && status != 429).then(|| (status, body.read_to_string().unwrap()))
        })
    }

    #[track_caller]
    fn apply(&mut self, sent: &Try) -> (u16, String) {
        let response = self.send(sent);
        assert_eq!(response.0, 200, "{sent:?} got {response:?}");
        response
    }

    fn times(&mut self, sent: &Try) -> u64 {
        self.client.call("times", json!(sent.body)).ok().as_u64().unwrap()
    }
}

/// A request of each kind: with a random key and one that can be guessed, and with a JWT and perhaps with none.
fn tries(label: &str, needs_jwt: bool) -> Vec<Try> {
    let keys = |who| [random_key(), format!("{who}'s order of {label}")].map(|key| Try::new(&key));
    let signed = keys("ada").map(|it| it.by(ONE.token("ada", json!({}))));
    signed.into_iter().chain(keys("nobody").into_iter().filter(|_| !needs_jwt)).collect()
}

/// Each pair of deploys has a path of its own, so that one deploy makes all the changes, and one rollback undoes them.
#[test]
fn a_retry_gets_the_first_response_after_each_kind_of_deploy_and_after_its_rollback() {
    let changes = [
        (PLAIN, "'/accounts/:id/pay', {}"),
        (GUARDED, "'/accounts/:id/pay', { guard: 'id' }"),
        (GUARDED, "'/accounts/:id/pay', {}"),
        (PLAIN, "'/accounts/:id/pay', { guard: 'id' }"),
        (GUARDED, "'/accounts/:account/pay', { guard: { name: 'bank', value: () => 1 } }"),
        (PLAIN, CHECKED),
        (GUARDED, "'/accounts/:account/pay', { guard: 'account', access: 'user' }"),
        (PLAIN, "'/accounts/:id/pay', { guard: '$user', access: 'user' }"),
        (GUARDED, "'/accounts/ada/pay', {}"),
        (PLAIN, "'/*rest', { guard: 'rest' }"),
        (PLAIN, "'/elsewhere', {}"),
        (GUARDED, "'/elsewhere', {}"),
        (CHECKED, "'/elsewhere', {}"),
    ];
    let routes = |side: fn(&(&'static str, &'static str)) -> &'static str| {
        Vec::from_iter(changes.iter().enumerate().map(|(n, it)| side(it).replacen('/', &format!("/{n}/"), 1)))
    };
    let [before, after] = [routes(|it| it.0), routes(|it| it.1)];
    let [before, after] = [&before, &after].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    let mut bank = Bank::new(&before);
    let mut applied = Vec::new();
    for round in ["deploy", "rollback"] {
        for (n, (from, to)) in
            changes.iter().enumerate().filter(|(_, it)| round == "deploy" || !it.1.contains("else"))
        {
            for sent in tries(&format!("{round} {n}"), format!("{from}{to}").contains("access")) {
                let sent = Try { path: format!("/{n}{PATH}"), ..sent };
                applied.push((bank.apply(&sent), sent));
            }
        }
        match round {
            "deploy" => bank.deploy(&after),
            _ => _ = bank.cluster.run("rollback club"),
        }
        for (first, sent) in &applied {
            assert_eq!((&bank.send(sent), bank.times(sent)), (first, 1), "after the {round}: {sent:?}");
        }
    }
}

#[test]
fn a_path_that_has_gone_answers_only_retries() {
    let mut bank = Bank::new(&[PLAIN]);
    let applied = Vec::from_iter(tries("before", false).into_iter().map(|it| (bank.apply(&it), it)));
    bank.deploy(&[]);
    applied.iter().for_each(|(first, sent)| assert_eq!(bank.send(sent), *first));
    for sent in tries("after", false) {
        let (status, body) = bank.send(&sent);
        assert!(status == 404 && body.contains("no_such_route") && bank.times(&sent) == 0, "{body}");
    }
}

#[test]
fn a_request_to_another_host_is_no_retry_and_an_empty_key_is_refused() {
    let mut bank = Bank::new(&[PLAIN]);
    for sent in tries("hosts", false) {
        let first = bank.apply(&sent);
        assert_eq!(bank.send(&Try { host: "ONE.test:443", ..sent.clone() }), first);
        let second = bank.send(&Try { host: HOSTS[1], ..sent.clone() });
        let expected = if sent.key.contains("order") { (200, 2) } else { (409, 1) };
        assert!(second != first && (second.0, bank.times(&sent)) == expected, "{sent:?} got {second:?}");
    }
    assert_eq!(bank.send(&Try::new("")).0, 400);
}

#[test]
fn a_key_that_can_be_guessed_applies_once_and_gives_a_forger_nothing() {
    for route in [PLAIN, GUARDED] {
        let mut bank = Bank::new(&[route]);
        let (sent, forged) =
            (Try::new("7").with("Signature", "true"), Try::new("7").with("Signature", "forged"));
        let refusal = bank.send(&forged);
        assert_eq!((refusal.0, bank.send(&forged)), (401, refusal.clone()));

        let first = bank.apply(&sent);
        assert_eq!(bank.send(&sent.with("Traceparent", "another").with("X-Request-Id", "2")), first);
        for other in
            [sent.with("Signature", "signed anew"), sent.with("Cookie", "a=1"), forged.with("Guess", "2")]
        {
            assert_eq!(bank.send(&other).0, 409);
        }
        assert_eq!((bank.send(&forged), bank.times(&sent)), (refusal, 1));

        // Other senders have the same key.
        bank.apply(&Try { body: "another order".into(), ..sent.clone() });
        bank.apply(&sent.by(ONE.token("bob", json!({}))));
    }
}

#[test]
fn a_retry_may_come_from_another_address_unless_the_route_has_read_that() {
    let mut bank = Bank::new(&[PLAIN]);
    let routes = [
        ("plain", "{}", "Object.keys(headers)", 200),
        ("guarded", "{ guard: 'id' }", "headers.signature", 200),
        ("reads", "{}", "headers['x-forwarded-for']", 409),
        ("copies", "{}", "({ ...headers })", 409),
        ("passes", "{}", "await ctx.call(echo, headers)", 409),
        ("stores", "{}", "seen.put(ctx, 'last', headers)", 409),
        (
            "computes",
            "{ guard: { name: 'a', value: (it) => it.headers['x-forwarded-for'].length } }",
            "0",
            409,
        ),
    ];
    let code = routes.map(|(name, options, looks, _)| {
        format!(
            "export const {name} = route.post('/{name}/:id', {options}, async (ctx, request) => {{
                const {{ headers }} = request;
                return {looks}, pay(ctx, request);
            }});"
        )
    });
    let shared = "import { register } from 'hence';
        const seen = register('seen');
        export const echo = query((ctx, it) => it);";
    bank.cluster.deploy(&bank.cluster.write_app("club", &(source(&[]) + shared + &code.concat())));
    for (name, .., status) in routes {
        let sent = Try { path: format!("/{name}/1"), ..Try::new(name) }.with("X-Forwarded-For", "192.0.2.1");
        let first = bank.apply(&sent);
        let moved = bank.send(&sent.with("X-Forwarded-For", "192.0.2.2"));
        assert!(moved.0 == status && (moved == first) == (status == 200), "{name} got {moved:?}");
        assert_eq!(bank.send(&sent.with("X-Real-IP", "192.0.2.1")).0, 409, "{name}");
        assert_eq!((bank.send(&sent), bank.times(&sent)), (first, 1), "{name}");
    }
}

#[test]
fn each_user_has_keys_of_their_own_even_once_the_route_is_open() {
    let mut bank = Bank::new(&[CHECKED]);
    let applied = [random_key(), "1".into()].map(|key| {
        let [ada, bob] =
            ["ada", "bob"].map(|user| bank.apply(&Try::new(&key).by(ONE.token(user, json!({})))));
        assert_ne!(ada, bob);
        (Try::new(&key), ada)
    });
    bank.deploy(&[PLAIN]);
    for (sent, first) in applied {
        assert_eq!(bank.send(&sent.by(TWO.token("ada", json!({})))).0, 409);
        assert_eq!(bank.send(&sent.by(ONE.token("ada", json!({ "renewed": true })))), first);
        assert_eq!(bank.times(&sent), 2);
    }
}

#[test]
fn a_key_is_new_under_another_value_of_the_guard() {
    let mut bank = Bank::new(&[GUARDED]);
    let sent = Try::new(&random_key());
    bank.apply(&sent);
    bank.apply(&Try { path: "/accounts/bob/pay".into(), ..sent.clone() });
    assert_eq!(bank.send(&Try { body: "other".into(), ..sent }).0, 409);
}

/// The names of the used keys in an export.
fn export(bank: &Bank) -> (std::path::PathBuf, Vec<String>) {
    bank.cluster.run("export club out");
    let file = bank.cluster.scratch.path().join("out/used-keys.jsonl");
    let lines = Vec::from_iter(std::fs::read_to_string(&file).unwrap().lines().map(String::from));
    let used = lines.iter().flat_map(|line| {
        serde_json::from_str::<serde_json::Value>(line).unwrap()["used"].as_array().unwrap().clone()
    });
    let mut names = Vec::from_iter(used.map(|it| it["key"].to_string()));
    names.sort();
    (file, names)
}

#[test]
fn an_export_confirms_no_guess_at_a_body() {
    let [right, wrong] = ["pin=4013", "pin=4014"].map(|pin| {
        let mut bank = Bank::new(&[PLAIN]);
        bank.apply(&Try { body: pin.into(), ..Try::new("unlock card 17") });
        export(&bank).1
    });
    assert!(!right.is_empty() && right == wrong, "{right:?} and {wrong:?}");
}

#[test]
fn a_retry_applies_nothing_after_a_restore_or_an_import_and_another_deploy() {
    let mut old = Bank::new(&[GUARDED]);
    old.cluster.back_up();
    let applied = Vec::from_iter(tries("moving", false).into_iter().map(|it| (old.apply(&it), it)));
    let (used_keys, _) = export(&old);
    assert!(std::fs::read_to_string(&used_keys).unwrap().contains(r#""level":2"#));
    old.cluster.wait_until_backed_up();
    let renamed = "'/accounts/:id/pay', {}";

    let (cluster, client) = old.cluster.restore(&old.client, "--storage 3");
    let mut restored = Bank { cluster, client };
    restored.deploy(&[renamed]);
    for (first, sent) in &applied {
        let response = restored.send(sent);
        assert!(
            if sent.key.contains("order") { response.0 == 410 } else { response == *first },
            "{response:?}"
        );
        assert_eq!(restored.times(sent), 1);
    }

    let mut importer = Bank::new(&[renamed]);
    importer.cluster.run("scale club --max 0");
    let rows = std::fs::read_dir(used_keys.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
    succeeds(
        importer
            .cluster
            .command("import club")
            .args(rows.filter(|it| it.extension().is_some_and(|it| it == "jsonl"))),
    );
    importer.cluster.run("scale club --max 1");
    applied.iter().for_each(|(_, sent)| assert_eq!((importer.send(sent).0, importer.times(sent)), (410, 1)));
}
