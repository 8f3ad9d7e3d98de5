//! `ctx.send`: a job that is a request to the outside.
//!
//! ```text
//!        ┌──────────── silence, 408, 429 or 5xx: after 1, 2, 4… s ─────────────┐
//!        ▼                                                                     │
//! due ─ Send ─► claimed for 30 s ── the gateway sends it ──────────────────► Sent ─► a job for `then`
//!        ▲            │ it died
//!        └────────────┘
//! ```
//!
//! Invariants:
//!
//! - A request leaves only once its claim is saved, and has been cleared as a barrier is. So its own request's writes have
//!   counted, and no call that begins afterwards misses them.
//! - `Sent` and the next `Send` are the same step, with one receipt. So of all responses only one reaches `then`.
//! - No request ends unnoticed: it got a 2xx, or `then` gets its last response, or it is kept as failed.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_lattice::{Json, Text};
use hence_wire::auth::{Origins, Secrets};
use hence_wire::message::dispatch::Task;
use http::header::{self, HeaderName, HeaderValue};
use http::{Method, Request};
use serde::{Deserialize, Serialize};

/// Stands for a function's name in its task, and so in logs and metrics.
pub const FUNCTION: &str = "ctx.send";
/// How long one try may take, and how much of a response's body is kept.
pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// How long a claim lasts, in milliseconds.
pub const CLAIM: u64 = 30_000;
/// The longest that a receiver may have a request wait.
const MAX_RETRY_AFTER: Duration = Duration::from_hours(24);
/// The app names each request by this header, as only it knows which two are the same. A request that an earlier release stored
/// without one has its job's id there.
pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// Its task's arguments. This and all in it is part of the disk format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Exchange {
    pub request: Outgoing,
    /// A mutation, and an object for its arguments.
    pub then: Option<(Text, Json)>,
    /// How many tries the receiver has turned away without beginning them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turned_away: Option<u64>,
    /// Only in the step that saves it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub response: Option<Incoming>,
    /// Why the request did not leave, if it did not. That is only in the same step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withheld: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a url")]
pub struct Outgoing {
    /// As the URL Standard spells it, once it is stored.
    pub url: String,
    pub method: Option<String>,
    pub body: Option<String>,
    #[serde(default)]
    pub headers: BTreeMap<String, Header>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a header must be a string or { secret: NAME }")]
pub enum Header {
    Plain(String),
    Secret { secret: Text },
}

/// The default stands for no answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incoming {
    pub status: u16,
    pub body: String,
    #[serde(default, rename = "bodyError", skip_serializing_if = "Option::is_none")]
    pub body_error: Option<BodyError>,
    /// The app is not shown this.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub retry_after: Duration,
}

/// Why a response's `body` is not all that the receiver meant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BodyError {
    TooLong,
    BrokenOff,
    NotText,
}

/// What a response says of its request.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Taken,
    Refused,
    /// Only another try can tell.
    Open,
}

/// What may follow the step that saves a response.
pub(crate) struct Sequel {
    pub again: Task,
    pub then: Option<Task>,
    /// The least pause before another try, in milliseconds. `None` if the response is final.
    pub least_pause: Option<u64>,
}

impl Outgoing {
    /// All that comes before the path. It has a password if the URL does, and is then no origin that is allowed.
    pub fn origin(&self) -> &str {
        self.url.match_indices('/').nth(2).map_or("", |(path, _)| &self.url[..path])
    }

    /// Whether the app has given it an [`IDEMPOTENCY_KEY`].
    pub fn is_named(&self) -> bool {
        self.headers.iter().any(|(name, value)| {
            IDEMPOTENCY_KEY == name.as_str() && matches!(value, Header::Plain(key) if !key.trim().is_empty())
        })
    }

    /// The request with its secrets filled in, or why it may not be sent. That names no secret's value.
    pub fn prepare(&self, secrets: &Secrets, origins: &Origins) -> Result<Request<String>, String> {
        if !origins.contains(self.origin()) {
            return Err(format!("the app may not send to {0}: see `hence allow APP {0}`", self.origin()));
        }
        let method = self.method.as_deref().unwrap_or(if self.body.is_some() { "POST" } else { "GET" });
        let parsed = method.to_ascii_uppercase().parse().ok();
        let method: Method = parsed
            .filter(|it| ![Method::CONNECT, Method::TRACE].contains(it))
            .ok_or_else(|| format!("{method:?} is no method that can be sent"))?;
        let has_body = self.body.is_some() || [Method::POST, Method::PUT, Method::PATCH].contains(&method);
        let body = self.body.clone().unwrap_or_default();
        let mut request = Request::builder().method(method).uri(&self.url);
        if has_body {
            request = request.header(header::CONTENT_LENGTH, body.len());
        }
        for (name, value) in &self.headers {
            let parsed = name.parse().ok().filter(|name| !is_reserved(name));
            let name: HeaderName = parsed.ok_or_else(|| format!("{name:?} is no header that can be set"))?;
            let text = match value {
                Header::Plain(text) => text,
                Header::Secret { secret } => secrets
                    .get(secret)
                    .ok_or_else(|| format!("the secret {secret} is not set: see `hence secret`"))?
                    .expose(),
            };
            let mut filled = HeaderValue::from_bytes(text.as_bytes())
                .map_err(|_| format!("the header {name} has a control character"))?;
            filled.set_sensitive(matches!(value, Header::Secret { .. }));
            request = request.header(name, filled);
        }
        request.body(body).map_err(|error| format!("the url cannot be sent: {error}"))
    }
}

/// These would name another host, or change how the request is framed.
fn is_reserved(name: &HeaderName) -> bool {
    use header::*;
    [HOST, CONNECTION, CONTENT_LENGTH, EXPECT, TE, TRAILER, TRANSFER_ENCODING, UPGRADE].contains(name)
}

impl Exchange {
    /// `None` if the task is of another kind.
    pub fn of(function: &str, arguments: &str) -> Option<Exchange> {
        (function == FUNCTION).then(|| serde_json::from_str(arguments).ok())?
    }

    pub fn to_json(&self) -> Json {
        crate::to_json(self)
    }

    /// Goes by the response that the step of this number saves.
    fn fate(&self, step: u64) -> Fate {
        // Before its own claim, each try that was turned away took two steps. Any other may still be under way.
        let may_be_in_progress = step / 2 > self.turned_away.unwrap_or(0);
        match self.status() {
            200..300 => Fate::Taken,
            0 | 408 | 429 | 500..600 => Fate::Open,
            // That is how a receiver which knows the key answers a repeat of what it has not finished.
            409 if may_be_in_progress => Fate::Open,
            _ => Fate::Refused,
        }
    }

    fn status(&self) -> u16 {
        self.response.as_ref().map_or(0, |response| response.status)
    }

    /// What went wrong, unless the response that this step saves is a success, or is for `then` to judge.
    pub fn complaint(&self, step: u64) -> Option<String> {
        let origin = self.request.origin();
        match (self.fate(step), self.status()) {
            (Fate::Taken, _) => None,
            (Fate::Refused, _) if self.then.is_some() => None,
            (_, 0) => Some(self.withheld.clone().unwrap_or_else(|| format!("{origin} gave no answer"))),
            (_, status) => Some(format!("{origin} answered {status}")),
        }
    }

    /// Takes the task and the number of a step that saves a response.
    pub(crate) fn sequel(task: Task, step: u64) -> Sequel {
        let Some(mut exchange) = Exchange::of(&task.function, &task.arguments) else {
            return Sequel { again: task, then: None, least_pause: Some(0) };
        };
        let is_open = exchange.fate(step) == Fate::Open;
        exchange.withheld = None;
        let mut response = exchange.response.take().unwrap_or_default();
        let retry_after = std::mem::take(&mut response.retry_after).min(MAX_RETRY_AFTER);
        if matches!(response.status, 408 | 429) {
            *exchange.turned_away.get_or_insert(0) += 1;
        }
        let response = crate::to_json(&response);
        let again = Task { arguments: exchange.to_json(), ..task };
        let then = exchange.then.map(|(function, object)| {
            let rest = object.strip_prefix('{').unwrap_or("}");
            let arguments =
                format!(r#"{{"response":{}{}{rest}"#, &*response, if rest == "}" { "" } else { "," });
            Task { function, arguments: arguments.as_str().into(), user: again.user.clone() }
        });
        Sequel { again, then, least_pause: is_open.then_some(retry_after.as_millis() as u64) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_url_that_is_spelt_with_an_allowed_origin_is_prepared() {
        let is_allowed = |url: &str| {
            let request = Outgoing { url: url.into(), method: None, body: None, headers: BTreeMap::new() };
            request.prepare(&Secrets::new(), &["https://a.test".into()].into()).is_ok()
        };
        assert!(is_allowed("https://a.test/") && is_allowed("https://a.test/b/c?d=/"));
        for other in [
            "https://a.test.b.test/",
            "https://a.test@b.test/",
            "https://a.test:1/",
            "http://a.test/",
            "",
            "//",
        ] {
            assert!(!is_allowed(other), "{other}");
        }
    }

    #[test]
    fn what_has_been_stored_still_reads() {
        let json = concat!(
            r#"{"request":{"url":"https://a.test/","method":null,"body":"b","headers":{"a":"1","b":{"secret":"S"}}},"#,
            r#""then":["f","{}"]}"#
        );
        assert_eq!(&*Exchange::of(FUNCTION, json).unwrap().to_json(), json);
    }
}
