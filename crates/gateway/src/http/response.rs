//! What a gateway answers, in either version of HTTP, and how HTTP/1.1 spells it.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fmt::Display;

use hence_causal::Time;
use hence_wire::failure::Failure;
use hence_wire::flow::Resource;
use hence_wire::message::invoke::{Outcome, RequestId};

use super::request::Manner;
use super::routes::Page;
use crate::{Problem, Response, Served, Ticket};

pub const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
const JSON: &str = "application/json";
const PROBLEM: &str = "application/problem+json";

type Headers = &'static [(&'static str, &'static str)];

/// Any page may call: it must send any credential itself, as no cookie is ever looked at.
const CORS: Headers = &[
    ("Access-Control-Allow-Origin", "*"),
    (
        "Access-Control-Expose-Headers",
        "Hence-Session, Hence-Stats, Hence-Load, Hence-Digest, Hence-Mutation, Hence-Request-Id, Retry-After",
    ),
];
const PREFLIGHT: Headers = &[
    ("Access-Control-Allow-Methods", "GET, POST"),
    // The wildcard covers all others, such as those that a page's tracing adds.
    (
        "Access-Control-Allow-Headers",
        "Authorization, Content-Type, Hence-Session, Hence-Affinity, Hence-Timeout, Hence-User, Hence-Wait, Hence-Unless, Idempotency-Key, Traceparent, Tracestate, *",
    ),
    ("Access-Control-Max-Age", "86400"),
];

/// An HTTP response that is not yet encoded.
#[derive(Default)]
pub struct Reply<'a> {
    pub status: u16,
    pub body: Cow<'a, [u8]>,
    fixed_headers: Headers,
    other_headers: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    /// A route has made it, and has chosen its type and which pages may read it.
    is_page: bool,
    /// See [`Page::stated_length`].
    stated_length: Option<usize>,
    served: Option<&'a Served>,
    load: Option<u8>,
}

impl<'a> Reply<'a> {
    /// Makes the reply to a call. `load` is how busy this machine is, in percent.
    pub fn to_call(response: &'a Response, load: Option<u8>) -> Reply<'a> {
        let served = match response {
            Ok(served) => served,
            Err(problem) => return Reply::problem(problem),
        };
        let (status, body) = match &served.outcome {
            _ if served.is_unchanged => (204, Cow::default()),
            Outcome::Returned(result) if served.is_route => {
                let Some(Page { status, headers: other_headers, body, stated_length }) = Page::read(result)
                else {
                    return Reply::problem(&Problem::Unavailable);
                };
                let served = Some(served);
                return Reply {
                    status,
                    body,
                    other_headers,
                    is_page: true,
                    stated_length,
                    served,
                    load,
                    fixed_headers: &[],
                };
            }
            Outcome::Returned(result) => (200, Cow::Borrowed(result.as_bytes())),
            Outcome::Threw(text) => {
                let (message, data) = Failure::read(text).parts();
                (
                    422,
                    problem_json(422, "function_error", message, false, data.map(|data| ("data", data)))
                        .into_bytes()
                        .into(),
                )
            }
        };
        Reply { status, body, served: Some(served), load, ..Reply::default() }
    }

    /// Adds the request's id, if this is an error.
    pub fn naming(mut self, ticket: Ticket) -> Reply<'a> {
        if self.status >= 400 {
            self.other_headers.push(("Hence-Request-Id".into(), RequestId(ticket).to_string().into()));
        }
        self
    }

    pub fn problem(problem: &Problem) -> Reply<'static> {
        let (status, code, detail) = problem.describe();
        let fixed_headers: Headers = match status {
            401 => &[("WWW-Authenticate", "Bearer")],
            // It tells a balancer that other calls of the function may well be served.
            429 if matches!(problem, Problem::Overloaded(cause) if cause.resource == Resource::Guard) => {
                &[("Retry-After", "1"), ("Hence-Busy-Guard", "1")]
            }
            429 | 503 => &[("Retry-After", "1")],
            _ => &[],
        };
        let extra = match problem {
            Problem::QueriesTimedOut(queries) => Some(("queries", serde_json::json!(queries))),
            _ => problem.date().map(|date| ("now", serde_json::json!(date.since(Time::ZERO).as_millis()))),
        };
        let body = problem_json(status, code, &detail, problem.is_retryable(), extra).into_bytes().into();
        let other_headers = match problem {
            Problem::WrongMethod(allowed) => vec![("Allow".into(), allowed.clone())],
            _ => Vec::new(),
        };
        Reply { status, body, fixed_headers, other_headers, ..Reply::default() }
    }

    pub fn preflight() -> Reply<'static> {
        Reply { status: 204, fixed_headers: PREFLIGHT, ..Reply::default() }
    }

    pub fn healthy() -> Reply<'static> {
        Reply { status: 200, body: br#"{"ready":true}"#.into(), ..Reply::default() }
    }

    /// Gives each header's name to `add`, with its value in pieces.
    pub fn headers(&self, manner: Manner, mut add: impl FnMut(&str, &[&str])) {
        let cors = if manner.has_origin && !self.is_page { CORS } else { &[] };
        for (name, value) in self.fixed_headers.iter().chain(cors) {
            add(name, &[value]);
        }
        self.other_headers.iter().for_each(|(name, value)| add(name, &[value]));
        if !self.other_headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("date")) {
            with_date(|date| add("Date", &[date]));
        }
        let [a, b, c, d] = &mut [itoa::Buffer::new(); 4];
        if let Some(Served { token, stats, is_mutation, is_route, is_checked, digest, timing, .. }) =
            self.served
        {
            add("Hence-Session", &[token]);
            if *is_mutation {
                add("Hence-Mutation", &["1"]);
            }
            // A balancer may take any call's token for proof of a good credential, but most routes check none.
            if *is_route && *is_checked {
                add("Hence-Checked", &["1"]);
            }
            if let Some(digest) = digest {
                add("Hence-Digest", &[digest]);
            }
            // A route's response is the app's own.
            if let Some(timing) = timing.as_ref().filter(|_| !is_route) {
                add("Server-Timing", &[timing]);
            }
            #[rustfmt::skip]
            add("Hence-Stats", &[
                "calls=", a.format(stats.calls),
                ", executors=", b.format(stats.executors),
                ", hits=", c.format(stats.hits),
                ", misses=", d.format(stats.misses),
            ]);
        }
        if let Some(load) = self.load {
            add("Hence-Load", &[a.format(load)]);
        }
        if self.status != 204 && !self.is_page {
            add("Content-Type", &[if self.status == 200 { JSON } else { PROBLEM }]);
        }
        let length =
            if manner.head_only && self.body.is_empty() { self.stated_length } else { Some(self.body.len()) };
        if let Some(length) = length.filter(|_| !matches!(self.status, 204 | 304)) {
            add("Content-Length", &[a.format(length)]);
        }
    }

    /// Appends the reply to a connection's buffer, as HTTP/1.1.
    pub fn write(&self, out: &mut Vec<u8>, manner: Manner) {
        out.reserve(512 + self.body.len());
        let mut put = |texts: &[&str]| texts.iter().for_each(|text| out.extend_from_slice(text.as_bytes()));
        let connection = match manner {
            Manner { keep_alive: false, .. } => "Connection: close\r\n",
            Manner { http_1_0: true, .. } => "Connection: keep-alive\r\n",
            _ => "",
        };
        let mut status = itoa::Buffer::new();
        put(&["HTTP/1.1 ", status.format(self.status), " ", reason(self.status), "\r\n", connection]);
        self.headers(manner, |name, value| {
            put(&[name, ": "]);
            put(value);
            put(&["\r\n"]);
        });
        put(&["\r\n"]);
        out.extend_from_slice(if manner.head_only { &[] } else { &self.body });
    }
}

/// Gives `take` the value of a `Date` header, which each thread spells once a second.
fn with_date(take: impl FnOnce(&str)) {
    thread_local!(static LAST: RefCell<(u64, String)> = const { RefCell::new((u64::MAX, String::new())) });
    let now = hence_net::wall().since(Time::ZERO);
    LAST.with_borrow_mut(|(second, date)| {
        if *second != now.as_secs() {
            (*second, *date) = (now.as_secs(), httpdate::fmt_http_date(std::time::UNIX_EPOCH + now));
        }
        take(date);
    });
}

/// `extra` is another member, whose value prints as JSON.
fn problem_json(
    status: u16,
    code: &str,
    detail: &str,
    retryable: bool,
    extra: Option<(&str, impl Display)>,
) -> String {
    let detail = serde_json::Value::from(detail);
    let extra = extra.map_or(String::new(), |(name, value)| format!(r#","{name}":{value}"#));
    format!(r#"{{"status":{status},"code":"{code}","detail":{detail},"retryable":{retryable}{extra}}}"#)
}

fn reason(status: u16) -> &'static str {
    http::StatusCode::from_u16(status).ok().and_then(|status| status.canonical_reason()).unwrap_or("")
}
