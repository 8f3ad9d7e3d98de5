//! Schemas, errors and guards.

use super::*;
use crate::harness::together;

#[test]
fn an_end_user_gets_an_app_errors_data_and_nothing_of_any_other_error() {
    let (_cluster, key) = club();
    let (mut ada, mut server) =
        (signed_in(&key, "ada", json!({})), Client { user: Some("ada".into()), ..key });
    let id = json!({ "id": "n" });
    let refusal = ada.send("refuse", "first", id.clone());
    assert!(!refusal.thrown().contains("index.ts") && refusal.body["data"]["nonce"].is_string());
    let retry = server.send("refuse", "first", id.clone());
    assert!(
        retry.thrown().contains("index.ts") && retry.body["data"] == refusal.body["data"],
        "{}",
        retry.body
    );
    assert_eq!(ada.call("relay", id.clone()).ok(), json!([true, ["nonce"]]));
    assert_eq!(ada.call("count", id).ok(), 0);

    // The second imitates the form in which a receipt keeps data.
    for text in ["private", "\0\"private\"\0"] {
        let [hidden, shown] = [&mut ada, &mut server]
            .map(|it| it.send("crash", &text.len().to_string(), json!({ "text": text })));
        assert_eq!((hidden.thrown(), hidden.body.get("data")), ("the function failed", None));
        assert!(shown.thrown().contains("private"));
    }

    for function in ["takeTrimmed", "callTrimmed"] {
        let invalid = ada.call(function, json!({ "name": 7 }));
        invalid.thrown();
        assert_eq!(
            invalid.body["data"],
            json!({ "issues": [{ "message": "not text", "path": ["name", 0] }] })
        );
    }
}

#[test]
fn guards_with_one_name_and_value_exclude_each_other_however_they_came_by_it() {
    let (_cluster, mut key) = club();
    for race in 0..20 {
        let entrants =
            [("takePlain", "ada"), ("takeComputed", "Ada"), ("takeTrimmed", " ADA"), ("takeThrough", "aDa")];
        let won = together(8, |index| {
            let ((function, name), mut client) = (entrants[index % 4], key.stranger());
            client.call(function, json!({ "name": format!("{name}{race}") })).ok() == true
        });
        assert_eq!(won.iter().filter(|&&won| won).count(), 1, "{won:?}");
    }
    let stray = key.call("takeThrough", json!({ "name": "bob", "other": "eve" }));
    assert!(stray.thrown().contains("does not hold that guard"));
    assert!(key.call("takeComputed", json!({})).thrown().contains("TypeError"));
    assert!(key.call("restless", json!({ "id": "n" })).thrown().contains("differs in every run"));
    let reuses =
        ["Di", "Ed", "DI"].map(|name| key.send("takeComputed", "reused", json!({ "name": name })).status);
    assert_eq!(reuses, [200, 200, 409], "a key is scoped to its guard's value");
    // The gateway makes its key.
    assert_eq!(key.post("takeComputed", None, br#"{"name": "Cy"}"#).unwrap().ok(), true);

    let statuses = together(40, |index| {
        signed_in(&key, ["ada", "bob"][index % 2], json!({})).call("limited", json!({})).status
    });
    assert_eq!([200, 422].map(|status| statuses.iter().filter(|&&it| it == status).count()), [10, 30]);
}

#[test]
fn a_retry_gets_its_outcome_though_its_guard_has_another_value_or_its_function_has_gone() {
    let (cluster, key) = club();
    let send = |role: &str| {
        let mut ada = signed_in(&key, "ada", json!({ "role": role }));
        (ada.send("byRole", "once", json!({ "id": "n" })).ok(), ada.call("count", json!({ "id": "n" })).ok())
    };
    let first = send("guest");
    assert_eq!(first.1, 1);
    assert_eq!(send("member"), first);
    for (from, to) in [("=> user.claims.role", "=> [user.claims.role]"), ("const byRole", "const renamed")] {
        assert!(SOURCE.contains(from));
        cluster.deploy(&cluster.write_app("club", &SOURCE.replace(from, to)));
        assert_eq!(send("guest"), first);
    }
}
