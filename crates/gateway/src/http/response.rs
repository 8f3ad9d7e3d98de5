//! HTTP/1.1 responses, written straight into a connection's buffer.

use wire::message::invoke::Outcome;

use super::request::Manner;
use crate::{Problem, Response, Served};

pub const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
pub const JSON: &str = "application/json";
const PROBLEM: &str = "application/problem+json";

/// Any page may call: a key is needed anyway, and no cookie is ever looked at.
const CORS: &str = "Access-Control-Allow-Origin: *\r\n\
    Access-Control-Expose-Headers: Hence-Session, Hence-Stats, Hence-Load, Retry-After\r\n";
const PREFLIGHT: &str = "Access-Control-Allow-Methods: GET, POST\r\n\
    Access-Control-Allow-Headers: Authorization, Content-Type, Hence-Session, Hence-Affinity, Idempotency-Key, Traceparent, Tracestate\r\n\
    Access-Control-Max-Age: 86400\r\n";

/// A response whose head is not finished.
pub struct Head<'a> {
    out: &'a mut Vec<u8>,
    manner: Manner,
}

impl<'a> Head<'a> {
    pub fn new(out: &'a mut Vec<u8>, status: u16, manner: Manner) -> Head<'a> {
        let head =
            Head { out, manner }.text("HTTP/1.1 ").number(status).text(" ").text(reason(status)).text("\r\n");
        head.text(if manner.has_origin { CORS } else { "" }).text(match manner {
            Manner { keep_alive: false, .. } => "Connection: close\r\n",
            Manner { http_1_0: true, .. } => "Connection: keep-alive\r\n",
            _ => "",
        })
    }

    pub fn text(self, text: &str) -> Self {
        self.out.extend_from_slice(text.as_bytes());
        self
    }

    fn number(self, number: impl itoa::Integer) -> Self {
        self.text(itoa::Buffer::new().format(number))
    }

    pub fn body(self, kind: &str, body: &str) {
        let shown = if self.manner.head_only { "" } else { body };
        self.text("Content-Type: ")
            .text(kind)
            .text("\r\nContent-Length: ")
            .number(body.len())
            .text("\r\n\r\n")
            .text(shown);
    }
}

pub fn write(out: &mut Vec<u8>, response: &Response, load: Option<u8>, manner: Manner) {
    let served = match response {
        Ok(served) => served,
        Err(problem) => return write_problem(out, problem, manner),
    };
    match &served.outcome {
        Outcome::Returned(result) => {
            out.reserve(512 + result.len());
            served_head(out, 200, served, load, manner).body(JSON, result);
        }
        Outcome::Threw(message) => {
            served_head(out, 422, served, load, manner)
                .body(PROBLEM, &problem_json(422, "function_error", message, false));
        }
    }
}

fn served_head<'a>(
    out: &'a mut Vec<u8>,
    status: u16,
    Served { token, stats, .. }: &Served,
    load: Option<u8>,
    manner: Manner,
) -> Head<'a> {
    let head = Head::new(out, status, manner).text("Hence-Session: ").text(token);
    let head =
        head.text("\r\nHence-Stats: calls=").number(stats.calls).text(", executors=").number(stats.executors);
    let head = head.text(", hits=").number(stats.hits).text(", misses=").number(stats.misses).text("\r\n");
    load.into_iter().fold(head, |head, load| head.text("Hence-Load: ").number(load).text("\r\n"))
}

pub fn write_problem(out: &mut Vec<u8>, problem: &Problem, manner: Manner) {
    let (status, code, detail) = problem.describe();
    let advice = match status {
        401 => "WWW-Authenticate: Bearer\r\n",
        405 => "Allow: POST, OPTIONS\r\n",
        429 | 503 => "Retry-After: 1\r\n",
        _ => "",
    };
    Head::new(out, status, manner)
        .text(advice)
        .body(PROBLEM, &problem_json(status, code, detail, problem.is_retryable()));
}

pub fn write_preflight(out: &mut Vec<u8>, manner: Manner) {
    Head::new(out, 204, manner).text(PREFLIGHT).text("\r\n");
}

fn problem_json(status: u16, code: &str, detail: &str, retryable: bool) -> String {
    let detail = serde_json::Value::from(detail);
    format!(r#"{{"status":{status},"code":"{code}","detail":{detail},"retryable":{retryable}}}"#)
}

fn reason(status: u16) -> &'static str {
    match status {
        200 => "OK",
        204 => "No Content",
        400 => "Bad Request",
        401 => "Unauthorized",
        403 => "Forbidden",
        404 => "Not Found",
        405 => "Method Not Allowed",
        408 => "Request Timeout",
        409 => "Conflict",
        410 => "Gone",
        413 => "Content Too Large",
        422 => "Unprocessable Content",
        429 => "Too Many Requests",
        431 => "Request Header Fields Too Large",
        503 => "Service Unavailable",
        504 => "Gateway Timeout",
        _ => "",
    }
}
