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
/// Has the job's id in every try.
pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// Its task's arguments. This and all in it is part of the disk format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Exchange {
    pub request: Outgoing,
    /// A mutation, and an object for its arguments.
    pub then: Option<(Text, Json)>,
    /// Only in the step that saves it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub response: Option<Incoming>,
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
}

impl Outgoing {
    /// All that comes before the path. It has a password if the URL does, and is then no origin that is allowed.
    pub fn origin(&self) -> &str {
        self.url.match_indices('/').nth(2).map_or("", |(path, _)| &self.url[..path])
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
        let mut request = Request::builder().method(method).uri(&self.url);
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
            let mut filled = HeaderValue::from_str(text)
                .map_err(|_| format!("the header {name} has a control character"))?;
            filled.set_sensitive(matches!(value, Header::Secret { .. }));
            request = request.header(name, filled);
        }
        request
            .body(self.body.clone().unwrap_or_default())
            .map_err(|error| format!("the url cannot be sent: {error}"))
    }
}

/// These would name another host, change how the request is framed, or replace its key.
fn is_reserved(name: &HeaderName) -> bool {
    use header::*;
    [HOST, CONNECTION, CONTENT_LENGTH, EXPECT, TE, TRAILER, TRANSFER_ENCODING, UPGRADE, IDEMPOTENCY_KEY]
        .contains(name)
}

impl Exchange {
    /// `None` if the task is of another kind.
    pub fn of(function: &str, arguments: &str) -> Option<Exchange> {
        (function == FUNCTION).then(|| serde_json::from_str(arguments).ok())?
    }

    pub fn to_json(&self) -> Json {
        crate::to_json(self)
    }

    /// What went wrong, if its response calls for another try.
    pub fn complaint(&self) -> Option<String> {
        match (self.response.as_ref()?.status, self.request.origin()) {
            (0, origin) => Some(format!("{origin} gave no answer")),
            (status @ (408 | 429 | 500..600), origin) => Some(format!("{origin} answered {status}")),
            _ => None,
        }
    }

    /// Splits the task of a step that saves a response into that of another try, and that of `then`.
    pub(crate) fn split(task: Task) -> (Task, Option<Task>) {
        let Some(mut exchange) = Exchange::of(&task.function, &task.arguments) else { return (task, None) };
        let response = crate::to_json(&exchange.response.take());
        let again = Task { arguments: exchange.to_json(), ..task };
        let then = exchange.then.map(|(function, object)| {
            let rest = object.strip_prefix('{').unwrap_or("}");
            let arguments =
                format!(r#"{{"response":{}{}{rest}"#, &*response, if rest == "}" { "" } else { "," });
            Task { function, arguments: arguments.as_str().into(), user: again.user.clone() }
        });
        (again, then)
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
