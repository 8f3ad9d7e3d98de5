//! HTTP routes, through a real gateway. `console/test/routes.test.mjs` has HTTP/2, a browser and other parties' packages.

use std::time::SystemTime;

use serde_json::{Value, json};
use ureq::http::{Request, Response};

use crate::balancer::Balancer;
use crate::harness::{Client, Cluster, fails, together, uuid_v7};

struct Site {
    cluster: Cluster,
    client: Client,
    url: String,
}

impl Site {
    fn new() -> Site {
        let cluster = Cluster::unstarted();
        cluster.up("");
        let client = cluster.deploy(&cluster.write_app("site", include_str!("../apps/site/index.js")));
        Site { url: cluster.run("routes site --url"), cluster, client }
    }

    fn send(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> Response<Vec<u8>> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let agent = Client::http().max_redirects(0).build().new_agent();
        agent.run(request.body(body).unwrap()).unwrap().map(|mut body| body.read_to_vec().unwrap())
    }

    fn json(&self, line: &str, headers: &[(&str, &str)]) -> Value {
        serde_json::from_slice(self.send(line, headers, b"").body()).unwrap()
    }
}

#[test]
fn a_route_gets_the_whole_request_and_gives_any_response() {
    let site = Site::new();
    let headers = [("Authorization", "Basic YTpi"), ("Cookie", "a=1"), ("Cookie", "b=2")];
    let seen = site.json("GET /caf%C3%A9/a%2Fb%2525/c/d%20e?q=1&q=x+%26&session=mine", &headers);
    assert_eq!(seen["params"], json!({ "first": "a/b%25", "rest": "c/d e" }));
    assert_eq!(seen["query"], json!({ "q": "x &", "session": "mine" }));
    assert_eq!([&seen["headers"]["authorization"], &seen["headers"]["cookie"]], ["Basic YTpi", "a=1; b=2"]);

    let bytes = Vec::from_iter((0..=255).cycle().take(2 << 20));
    let echo = site.send("PUT /echo", &[("Origin", "https://other.example")], &bytes);
    assert!(echo.status() == 201 && *echo.body() == bytes);
    assert_eq!(Vec::from_iter(echo.headers().get_all("set-cookie")), ["a=1", "b=2"]);
    assert!(!echo.headers().contains_key("access-control-allow-origin"));

    let head = site.send("HEAD /counts/a", &[], b"");
    assert!(head.body().is_empty() && head.headers()["content-length"] == "1");
    assert_eq!(site.send("HEAD /files/a?length=5000", &[], b"").headers()["content-length"], "5000");
    assert!(!site.send("HEAD /files/a", &[], b"").headers().contains_key("content-length"));
    let named = site.send("POST /counts/named", &[], r#"{"headers": {"Name": " Ada "}}"#.as_bytes());
    assert_eq!(named.headers()["name"], "Ada");
    assert_eq!(site.send("DELETE /counts/a", &[], b"").headers()["allow"], "GET, HEAD, POST, PATCH");
    assert_eq!(site.json("GET /absent", &[])["code"], "no_such_route");
    assert_eq!(site.json("GET /health", &[])["ready"], true);
}

#[test]
fn a_response_that_cannot_be_sent_saves_no_write() {
    let site = Site::new();
    for bad in [
        "not JSON",
        r#""text""#,
        r#"{"status": 101}"#,
        r#"{"status": 204, "body": "a"}"#,
        r#"{"body": {}}"#,
        r#"{"json": 1}"#,
        r#"{"headers": {"Location": "/\r\nSet-Cookie: a=1"}}"#,
        r#"{"headers": {"a b": "c"}}"#,
        r#"{"headers": {"Hence-Session": "c"}}"#,
    ] {
        assert_eq!(site.send("POST /counts/a", &[], bad.as_bytes()).status(), 422, "{bad}");
    }
    let saved =
        site.send("POST /counts/a", &[], "\u{feff}{\"status\": 500, \"body\": \"\\ud800\"}".as_bytes());
    assert_eq!((saved.status().as_u16(), &saved.body()[..]), (500, "\u{fffd}".as_bytes()));
    assert_eq!(site.json("GET /counts/a", &[]), 1);
}

#[test]
fn a_retry_applies_once_and_a_key_that_can_be_guessed_gives_nothing_away() {
    let site = Site::new();
    let post = |line, key: &str, signature| {
        site.send(line, &[("Idempotency-Key", key), ("Signature", signature)], b"").into_body()
    };
    let key = uuid_v7(SystemTime::now());
    assert_eq!(post("POST /counts/a", &key, "first"), post("POST /counts/a", &key, "second"));
    assert_eq!(site.json("POST /counts/b", &[("Idempotency-Key", &key)])["code"], "key_reused");
    assert_eq!(["first", "second"].map(|signature| post("POST /names/ada", &key, signature)), [b"true"; 2]);
    assert_eq!(site.json("GET /counts/a", &[]), 1);

    for key in ["order 7", "00000000-0000-0000-0000-000000000000", "2ed6657d-e927-568b-95e1-2665a8aea6a2"] {
        let signatures = ["true", "true", "forged"];
        let [first, copy, guess] = signatures.map(|it| {
            site.send(
                "POST /counts/c",
                &[("Idempotency-Key", key), ("Signature", &format!("{it} {key}"))],
                b"",
            )
            .into_body()
        });
        assert!(first == copy && first != guess, "{key}");
    }
}

#[test]
fn a_route_shares_guards_and_access_rules_with_calls_and_cannot_be_called() {
    let site = Site::new();
    for name in 0..10 {
        let claims = together(6, |index| match index % 2 {
            0 => site.json(&format!("POST /names/{name}"), &[]),
            _ => site.client.stranger().call("claimByCall", json!({ "name": name.to_string() })).ok(),
        });
        assert_eq!(claims.iter().filter(|&won| won == true).count(), 1, "{claims:?}");
    }
    let headers = [("Hence-User", "ada"), ("Authorization", &format!("Bearer {}", site.client.key))];
    assert_eq!(site.json("GET /me", &headers), json!(["ada", null]));
    assert_eq!(site.send("GET /me", &headers[..1], b"").status(), 401);
    assert_eq!(site.json("POST /v1/apps/site/call/GET%20%2Fme", &headers)["code"], "no_such_function");
    assert!(site.client.stranger().call("callsRoute", json!({})).thrown().contains("ctx.call"));
}

#[test]
fn a_link_with_a_session_shows_its_write_at_once() {
    let site = Site::new();
    for id in 0..20 {
        let added = site.send(&format!("PATCH /counts/{id}"), &[], b"");
        let token = added.headers()["hence-session"].to_str().unwrap();
        assert_eq!(site.json(&format!("GET /counts/{id}?session={token}"), &[]), 1);
    }
}

#[test]
fn each_app_has_hosts_of_its_own_which_a_balancer_passes_on() {
    let mut site = Site::new();
    let app =
        |routes: &str| site.cluster.write_app("other", &format!("import {{ route }} from 'hence'; {routes}"));
    let clash = app("export const a = route.get('/:a', () => {}), b = route.get('/:b', () => {});");
    assert!(fails(site.cluster.command("deploy").arg(clash)).contains("match the same paths"));
    site.cluster.deploy(&app("export const all = route.get('/*all', () => ({ body: '\"other\"' }));"));
    assert_ne!(site.cluster.run("routes other --url"), site.url);

    site.cluster.run("routes site --add-host Site.Example");
    site.cluster.run("routes other --add-host other.example");
    assert!(site.cluster.refuses("routes other --add-host site.example").contains("cannot share"));
    let balancer = Balancer::with(&site.client.gateways[0], &[]);
    let local = site.url.trim_start_matches("http://").to_owned();
    site.url = format!("http://{}", balancer.address);
    let at = |host| site.json("GET /counts/a", &[("Host", host)]);
    assert_eq!([at("SITE.example:443"), at("other.example")], [json!(0), json!("other")]);
    assert_eq!(at(&local)["code"], "not_found", "a local address is not for a balancer's clients");
    for host in ["site.example:@evil.example", "site.example:1.evil.example", "site.example:99999"] {
        site.url = site.client.gateways[0].clone();
        assert_eq!(site.json("GET /counts/a", &[("Host", host)])["code"], "bad_request");
    }
    site.url = format!("http://{}", balancer.address);
    let at = |host| site.json("GET /counts/a", &[("Host", host)]);

    let refusal = site.send("POST /counts/a", &[("Host", "site.example")], br#"{"status": 503}"#);
    assert!(refusal.status() == 503 && !refusal.headers().contains_key("access-control-allow-origin"));
    assert_eq!(at("site.example"), 1, "the balancer's retries count once");
    site.cluster.run("routes site --remove-host site.example");
    assert_eq!(at("site.example")["code"], "not_found");
}
