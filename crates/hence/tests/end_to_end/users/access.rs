use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::*;
use crate::harness::uuid_v7;

#[test]
fn each_caller_may_call_just_what_is_open_to_it() {
    let (cluster, key) = club();
    let (jwt, nobody) = (signed_in(&key, "ada", json!({})), bearing(&key, String::new()));
    let naming = |client: &Client, user: &str| Client { user: Some(user.into()), ..client.clone() };
    // A status, or else the id that the function saw.
    for (mut client, expected) in [
        (key.clone(), json!([null, 403, null, 404, 404])),
        (naming(&key, "Zoë"), json!(["Zoë", "Zoë", "Zoë", 404, 404])),
        (naming(&key, ""), json!([400, 400, 400, 400, 400])),
        (jwt.clone(), json!([403, "ada", "ada", 404, 404])),
        (naming(&jwt, "bob"), json!([403, 403, 403, 404, 404])),
        (nobody.clone(), json!([401, 401, null, 401, 401])),
        (naming(&nobody, "bob"), json!([401, 401, 401, 401, 401])),
        (bearing(&key, " ".into()), json!([401, 401, 401, 401, 401])),
        (bearing(&key, TWO.token("ada", json!({}))), json!([401, 401, 401, 401, 401])),
    ] {
        let seen = ["key", "user", "anyone", "internal", "absent"].map(|function| {
            let answer = client.call(function, json!({}));
            if answer.status == 200 { answer.body } else { answer.status.into() }
        });
        assert_eq!(json!(seen), expected, "{:?} for {:?}", client.key, client.user);
    }

    assert!(cluster.refuses("call club internal").contains("--internal"));
    assert_eq!(cluster.run("call club internal --internal --user ada"), r#""ada""#);
    assert_eq!(cluster.run("call club user --internal"), "null");
    let context = signed_in(&key, "ada", json!({ "role": ["a\"b", 1.5] })).call("context", json!({})).ok();
    let callees = ["ada"; 4];
    assert_eq!(
        context,
        json!({ "role": ["a\"b", 1.5], "callees": callees, "memo": ["undefined", "undefined"] })
    );

    cluster.deploy(&cluster.write_app("other", SOURCE));
    assert_eq!(Client { app: "other".into(), ..jwt }.call("user", json!({})).status, 401);
}

#[test]
fn a_token_that_has_been_seen_stops_working_when_it_expires_or_its_key_is_withdrawn() {
    let (cluster, key) = club();
    let expiry = SystemTime::now() + Duration::from_secs(5);
    let mut brief =
        signed_in(&key, "ada", json!({ "exp": expiry.duration_since(UNIX_EPOCH).unwrap().as_secs_f64() }));
    brief.gateways.truncate(1);
    let first = brief.call("user", json!({}));
    assert!(first.status == 200 || SystemTime::now() + Duration::from_secs(1) > expiry, "{}", first.body);
    std::thread::sleep(expiry.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_secs(1));
    let late = brief.call("anyone", json!({}));
    assert_eq!(
        (late.status, late.body["detail"].as_str()),
        (401, Some("the JWT is refused: it has expired (`exp`)"))
    );

    let statuses = || [ONE, TWO].map(|signer| status_everywhere(&key, signer));
    assert_eq!(statuses(), [200, 401]);
    trust(&cluster, &[TWO]);
    assert_eq!(statuses(), [401, 200]);
    assert!(cluster.run("auth club").contains("EdDSA 2"));
    assert!(cluster.refuses(&format!("{AUTH} club/index.ts")).contains("not a JWKS"));
    assert_eq!(statuses(), [401, 200]);
    cluster.run("auth club --off");
    assert_eq!(statuses(), [401, 401]);
}

#[test]
fn an_idempotency_key_is_each_users_own() {
    let (_cluster, mut key) = club();
    let (shared, arguments) = (uuid_v7(SystemTime::now()), json!({ "id": "n" }));
    let mut nobody = bearing(&key, String::new());
    let callers =
        [key.clone(), nobody.clone(), signed_in(&key, "bob", json!({})), signed_in(&key, "ada", json!({}))];
    let [.., adas] = callers.map(|mut client| {
        let first = client.send("add", &shared, arguments.clone()).ok();
        assert_eq!(client.stranger().send("add", &shared, arguments.clone()).ok(), first);
        key.join(&client);
        first
    });
    for mut ada in
        [signed_in(&key, "ada", json!({ "iat": 2 })), Client { user: Some("ada".into()), ..key.stranger() }]
    {
        assert_eq!(ada.send("add", &shared, arguments.clone()).ok(), adas);
    }
    assert_eq!(nobody.send("add", "order 7", arguments.clone()).status, 400);
    assert_eq!(key.call("count", arguments).ok(), 4);
}

#[test]
fn whoever_holds_every_byte_of_a_call_is_its_sender() {
    let (_cluster, key) = club();
    let shared = uuid_v7(SystemTime::now());
    let [first, copy] =
        [(); 2].map(|()| bearing(&key, String::new()).send("add", &shared, json!({ "id": "n" })).ok());
    assert_eq!(first, copy);
}
