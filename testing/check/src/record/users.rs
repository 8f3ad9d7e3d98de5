//! End users: some show every gateway JWTs, good and bad, and some use one idempotency key between them.

use std::rc::Rc;
use std::time::Duration;

use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Phase;
use super::errands::Errands;
use super::http::Request;
use crate::errand::Errand;
use crate::history::Event;
use crate::users::{Jwt, ROTATING_KEYS, STEADY_KEY, SigningKey, UserEvent};

/// A visit may outlast a gateway's freeze, and others go on meanwhile.
const VISIT_LIFE: Duration = Duration::from_secs(6);
const MAX_VISITS: usize = 100;

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>) {
    let visitors = errands.clone();
    tasks.spawn_local(async move {
        let mut visits = JoinSet::new();
        while visitors.rest(if visitors.phase() == Phase::Watching { 15 } else { 100 }).await {
            while visits.try_join_next().is_some() {}
            if visits.len() < MAX_VISITS {
                visits.spawn_local(timeout(VISIT_LIFE, visit(visitors.clone())));
            }
        }
    });
    let errands = errands.clone();
    tasks.spawn_local(async move {
        while errands.rest(500).await {
            let key = uuid::Uuid::now_v7().to_string();
            tokio::join!(
                share(&errands, "ann", &key),
                share(&errands, "bob", &key),
                share(&errands, "", &key)
            );
        }
    });
}

async fn visit(errands: Rc<Errands>) {
    // Users are few, so that a gateway has mostly seen a JWT before, and may remember a verdict that no longer holds.
    let (user, steady) = (format!("user-{}", fastrand::u8(..3)), SigningKey(STEADY_KEY));
    let jwt = match fastrand::u8(..12) {
        0 => Jwt::Expired,
        1 => Jwt::ForAnotherApp,
        2 => Jwt::Forged,
        _ => Jwt::SignedWith(fastrand::u8(..=ROTATING_KEYS)),
    };
    let bearer = match jwt {
        Jwt::SignedWith(key) => SigningKey(key).token(&user, json!({})),
        Jwt::Expired => steady.token(&user, json!({ "exp": 1 })),
        Jwt::ForAnotherApp => steady.token(&user, json!({ "aud": "another" })),
        Jwt::Forged => {
            let [other, good] =
                [json!({ "role": "admin" }), json!({})].map(|claims| steady.token(&user, claims));
            let signed = |token: &str| token.rfind('.').expect("a JWT has three parts");
            [&other[..signed(&other)], &good[signed(&good)..]].concat()
        }
    };
    let (recording, request) = (errands.recording(), Request { function: "whoAmI", ..Request::default() });
    let sent = recording.now();
    if let Ok(response) = errands.any_gateway().send_as(&bearer, request).await
        && !matches!(response.status, 429 | 500..)
    {
        let (ended, status, body) = (recording.now(), response.status, response.body);
        recording.add(&Event::Errand(Errand::User(UserEvent::Visit {
            jwt,
            user,
            sent,
            ended,
            status,
            body,
        })));
    }
}

/// Sends a mutation twice at once and then again, each attempt with a JWT of its own. With no `user`, it uses the app's key.
async fn share(errands: &Errands, user: &str, key: &str) -> Option<()> {
    let jwt = || {
        (!user.is_empty())
            .then(|| SigningKey(STEADY_KEY).token(user, json!({ "jti": fastrand::u32(..).to_string() })))
    };
    let arguments = &json!(key).to_string();
    let enter =
        || errands.insist_as(jwt, Request { function: "enter", arguments, key, ..Request::default() });
    let (first, second) = tokio::join!(enter(), enter());
    let answers: [(_, String); 3] = [first?, second?, enter().await?];
    let token = &answers.each_ref().map(|(_, token)| token.as_str()).join(",");
    let (times_applied, _) = errands
        .insist_as(jwt, Request { function: "timesEntered", arguments, token, ..Request::default() })
        .await?;
    let event = UserEvent::SharedKey {
        user: user.into(),
        outcomes: answers.map(|(outcome, _)| outcome),
        times_applied,
    };
    errands.recording().add(&Event::Errand(Errand::User(event)));
    Some(())
}
