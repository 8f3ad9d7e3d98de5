mod issuer;

use hence_causal::Time;
use hence_jwt::{BadJwt, Verdicts, Verifier, read_key_set};
use hence_wire::auth::Auth;
use issuer::{SigningKey, key_set};
use serde_json::{Value, json};

const ONE: SigningKey = SigningKey(1);
const TWO: SigningKey = SigningKey(2);

fn auth(jwks: &str) -> Auth {
    let keys = read_key_set(jwks.as_bytes()).unwrap();
    Auth::new("issuer".into(), "audience".into(), keys)
}

/// The id of a token's user, so many seconds into 1970.
fn user_at(seconds: u64, verdicts: &Verdicts, auth: &Auth, token: &str) -> Result<String, BadJwt> {
    let verified = verdicts.verify(&Verifier::new(auth), token, hence_jwt::hash(token))?;
    Ok(verified.user_at(Time::from_millis(1000 * seconds))?.id.to_string())
}

#[test]
fn tokens_that_node_signed_are_good_in_all_three_algorithms_until_any_character_changes() {
    let (file, verdicts) = (include_str!("from_node.json"), Verdicts::default());
    let (auth, fixture) = (auth(file), serde_json::from_str::<Value>(file).unwrap());
    assert_eq!(auth.keys.len(), 3);
    for token in fixture["tokens"].as_array().unwrap().iter().map(|token| token.as_str().unwrap()) {
        assert_eq!(user_at(1000, &verdicts, &auth, token).unwrap(), "Zoë");
        for at in 0..token.len() {
            let other = if &token[at..=at] == "A" { "B" } else { "A" };
            let changed = [&token[..at], other, &token[at + 1..]].concat();
            assert!(user_at(1000, &verdicts, &auth, &changed).is_err(), "{changed}");
        }
    }
}

#[test]
fn each_fault_of_a_token_is_named_the_first_time_and_from_memory() {
    let (auth, verdicts) = (auth(&key_set(&[ONE])), Verdicts::default());
    let with = |changes| ONE.token("ada", changes);
    let headed = |key: SigningKey, header| key.token_with_header(header, "ada", json!({}));
    for (token, why) in [
        ("a.b.c".into(), BadJwt::Malformed),
        (with(json!({ "padding": "x".repeat(16 << 10) })), BadJwt::Malformed),
        (headed(ONE, json!({ "alg": "none" })), BadJwt::Malformed),
        (headed(ONE, json!({ "alg": "EdDSA", "crit": ["x"], "x": 1 })), BadJwt::Malformed),
        (headed(ONE, json!({ "alg": "HS256", "kid": "1" })), BadJwt::UnknownKey),
        (TWO.token("ada", json!({})), BadJwt::UnknownKey),
        (headed(TWO, json!({ "alg": "EdDSA", "kid": "1", "jwk": TWO.jwk() })), BadJwt::Signature),
        (with(json!({ "iss": "other" })), BadJwt::Issuer),
        (with(json!({ "iss": null })), BadJwt::Issuer),
        (with(json!({ "aud": ["other"] })), BadJwt::Audience),
        (with(json!({ "aud": null })), BadJwt::Audience),
        (with(json!({ "sub": "" })), BadJwt::Subject),
        (with(json!({ "sub": 7 })), BadJwt::Subject),
        (with(json!({ "exp": null })), BadJwt::Undated),
        (with(json!({ "nbf": "soon" })), BadJwt::Undated),
        (with(json!({ "exp": 1000 })), BadJwt::Expired),
        (with(json!({ "exp": -1 })), BadJwt::Expired),
        (with(json!({ "nbf": 1e300 })), BadJwt::Early),
    ] {
        assert_eq!(
            [(); 2].map(|()| user_at(1000, &verdicts, &auth, &token)),
            [Err(why), Err(why)],
            "{token:.300}"
        );
    }
}

#[test]
fn a_remembered_token_still_goes_by_the_date_and_by_the_present_settings() {
    let (first, verdicts) = (auth(&key_set(&[ONE])), Verdicts::default());
    let token = ONE.token("ada", json!({ "nbf": 10, "exp": 20 }));
    let check = |seconds, auth: &Auth| user_at(seconds, &verdicts, auth, &token).err();
    assert_eq!(
        [8, 9, 19, 20].map(|at| check(at, &first)),
        [Some(BadJwt::Early), None, None, Some(BadJwt::Expired)]
    );
    for (settings, verdict) in [
        (auth(&key_set(&[TWO])), Some(BadJwt::UnknownKey)),
        (auth(&key_set(&[TWO]).replace(r#""kid":"2""#, r#""kid":"1""#)), Some(BadJwt::Signature)),
        (Auth { issuer: "other".into(), ..first.clone() }, Some(BadJwt::Issuer)),
        (Auth { audience: "other".into(), ..first.clone() }, Some(BadJwt::Audience)),
        (auth(&key_set(&[ONE, TWO])), None),
    ] {
        assert_eq!(check(15, &settings), verdict);
    }
}

#[test]
fn a_token_with_no_kid_is_tried_against_each_key() {
    let token = TWO.token_with_header(json!({ "alg": "EdDSA" }), "ada", json!({}));
    assert_eq!(user_at(0, &Verdicts::default(), &auth(&key_set(&[ONE, TWO])), &token).unwrap(), "ada");
}

#[test]
fn a_key_set_gives_only_the_public_parts_of_its_signing_keys_however_it_was_saved() {
    let (mut private, mut encrypting) = (ONE.jwk(), TWO.jwk());
    private["d"] = "private".into();
    encrypting["use"] = "enc".into();
    let keys = json!({ "keys": [{ "kty": "oct", "k": "AAAA" }, { "kty": "RSA", "n": "AQAB", "e": "AQAB" }, 7, encrypting, private] });
    let saved = format!("\u{feff}{keys:#}\n").replace('\n', "\r\n");
    assert_eq!(auth(&saved), auth(&key_set(&[ONE])));
    for bad in ["", "-----BEGIN PRIVATE KEY-----", r#"{"keys": "PRIVATE"}"#] {
        assert!(!read_key_set(bad.as_bytes()).unwrap_err().to_string().contains("PRIVATE"));
    }
}

#[test]
fn a_token_is_remembered_by_its_whole_hash_for_as_long_as_it_is_used() {
    let (verifier, verdicts) = (Verifier::new(&auth(&key_set(&[ONE]))), Verdicts::default());
    let show = |user: &str| {
        let token = ONE.token(user, json!({ "padding": "x".repeat(12_000) }));
        verdicts.verify(&verifier, &token, hence_jwt::hash(&token)).map(|_| hence_jwt::hash(&token)).unwrap()
    };
    let recall =
        |hash| Some(verdicts.verify(&verifier, "", hash).ok()?.user_at(Time::ZERO).unwrap().id.to_string());
    let (busy, idle) = (show("busy"), show("idle"));
    let mut nearly = busy;
    nearly[31] ^= 1;
    assert_eq!(recall(nearly), None);
    // That is over 128 MiB.
    for other in 0..12_000 {
        show(&other.to_string());
        assert_eq!(recall(busy).as_deref(), Some("busy"));
    }
    assert_eq!(recall(idle), None);
}

#[test]
fn each_of_64_keys_verifies_tokens_with_no_kid_under_either_name_of_its_algorithm() {
    let keys = Vec::from_iter((1..=64).map(SigningKey));
    let auth = auth(&key_set(&keys));
    for (key, alg) in keys.iter().zip(["EdDSA", "Ed25519"].iter().cycle()) {
        let token = key.token_with_header(json!({ "alg": alg }), "ada", json!({}));
        assert_eq!(user_at(0, &Verdicts::default(), &auth, &token).unwrap(), "ada");
    }
}

#[test]
fn padded_keys_are_read() {
    let file = include_str!("from_node.json");
    let mut padded: Value = serde_json::from_str(file).unwrap();
    for key in padded["keys"].as_array_mut().unwrap() {
        for name in ["n", "e", "x", "y"] {
            if let Some(Value::String(number)) = key.get_mut(name) {
                number.push_str(&"=".repeat(number.len().next_multiple_of(4) - number.len()));
            }
        }
    }
    assert_eq!(auth(&padded.to_string()), auth(file));
}

#[test]
fn half_an_emoji_is_refused_only_in_a_users_id() {
    for (id, user) in [("ada", Ok("ada".into())), (r"ada\ud83d", Err(BadJwt::Subject))] {
        let claims =
            format!(r#"{{"iss":"issuer","aud":"audience","exp":2000,"sub":"{id}","name":"Ada \ud83d"}}"#);
        let token = ONE.sign(r#"{"alg":"EdDSA"}"#, &claims);
        assert_eq!(user_at(1000, &Verdicts::default(), &auth(&key_set(&[ONE])), &token), user);
    }
}
