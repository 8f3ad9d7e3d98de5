//! Requests, and how those of HTTP/1.1 are read from bytes that may come in any pieces.
//!
//! `httparse` reads the head. What is left to do here is framing, and it is strict: a request whose
//! length could be read in two ways is refused, so that no proxy in front can be made to disagree.

use std::borrow::Cow;
use std::mem::MaybeUninit;
use std::time::Duration;

use httparse::Status;

use crate::Problem;

pub const MAX_BODY: usize = 4 << 20;
pub const MAX_HEAD: usize = 32 << 10;
pub const MAX_HEADERS: usize = 100;
const MAX_CHUNK_LINE: usize = 1024;
/// Stands for an `Authorization` of another form, which must not pass for none.
const NOT_A_BEARER: &str = "?";

/// How to answer a request, apart from what to say.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Manner {
    pub keep_alive: bool,
    /// It must be told that the connection stays open.
    pub http_1_0: bool,
    /// It came from a browser, which needs leave to read the answer.
    pub has_origin: bool,
    pub head_only: bool,
    /// Its whole length, if a proxy got it over HTTP/2. Else zero.
    pub proxied_length: usize,
}

#[derive(Debug, Default, PartialEq)]
pub struct Request<'a> {
    pub method: &'a str,
    /// Without the query.
    pub path: &'a str,
    /// What follows the `?`.
    pub query: &'a str,
    /// With its port, if it names one.
    pub host: &'a str,
    pub headers: Headers<'a>,
    /// It is empty only if there is no `Authorization`.
    pub bearer: &'a str,
    pub user: Option<Cow<'a, str>>,
    pub session: Option<Cow<'a, str>>,
    pub key: Option<Cow<'a, str>>,
    pub affinity: Option<Cow<'a, str>>,
    pub traceparent: Option<&'a str>,
    pub forwarded_for: Option<&'a str>,
    pub balancer_clock: Option<&'a str>,
    pub timeout: Option<Duration>,
    pub wait: Option<&'a str>,
    pub unless: Option<&'a str>,
    /// It has a `Content-Encoding`, such as gzip.
    pub is_encoded: bool,
    pub manner: Manner,
    pub body: Cow<'a, [u8]>,
}

/// All of a request's headers. Only a route needs them, so a call pays nothing to list them.
#[derive(Debug, Default, PartialEq)]
pub enum Headers<'a> {
    #[default]
    None,
    /// The whole head.
    Http1(&'a [u8]),
    Http2(&'a http::HeaderMap),
}

impl<'a> Headers<'a> {
    pub fn for_each(&self, mut visit: impl FnMut(&'a str, &'a [u8])) {
        match *self {
            Headers::None => {}
            Headers::Http1(bytes) => {
                let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
                let mut head = httparse::Request::new(&mut []);
                head.parse_with_uninit_headers(bytes, &mut headers).expect("it has been parsed before");
                head.headers.iter().for_each(|header| visit(header.name, header.value));
            }
            Headers::Http2(all) => {
                all.iter().for_each(|(name, value)| visit(name.as_str(), value.as_bytes()))
            }
        }
    }
}

impl<'a> Request<'a> {
    /// Takes note of a header that means the same in every version of HTTP.
    pub fn add_header(&mut self, name: &str, value: &'a [u8]) {
        let is = |expected: &str| name.eq_ignore_ascii_case(expected);
        if is("authorization") {
            let parts = str::from_utf8(value).ok().and_then(|value| value.split_once(' '));
            self.bearer = parts
                .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
                .map(|(_, key)| key.trim_ascii())
                .filter(|key| !key.is_empty())
                .unwrap_or(NOT_A_BEARER);
        } else if is("host") && self.host.is_empty() {
            self.host = str::from_utf8(value).unwrap_or_default();
        } else if is("hence-user") {
            self.user = Some(text(value).unwrap_or_default());
        } else if is("hence-session") {
            let tokens = text(value).unwrap_or_default();
            self.session = Some(self.session.take().map_or(tokens.clone(), |earlier| earlier + "," + tokens));
        } else if is("idempotency-key") {
            // An empty one is a mistake, and must not pass for none.
            self.key = Some(unquoted(value).or_else(|| text(value)).unwrap_or_default());
        } else if is("hence-affinity") {
            self.affinity = text(value);
        } else if is("hence-timeout") {
            let millis = str::from_utf8(value).ok().and_then(|value| value.parse().ok());
            self.timeout = millis.map(Duration::from_millis);
        } else if is("content-encoding") {
            self.is_encoded |= !value.eq_ignore_ascii_case(b"identity");
        } else if is("traceparent") {
            self.traceparent = str::from_utf8(value).ok();
        } else if is("x-forwarded-for") {
            self.forwarded_for = str::from_utf8(value).ok();
        } else if is("hence-balancer-clock") {
            self.balancer_clock = str::from_utf8(value).ok();
        } else if is("hence-wait") {
            self.wait = Some(str::from_utf8(value).unwrap_or_default());
        } else if is("hence-unless") {
            self.unless = Some(str::from_utf8(value).unwrap_or_default());
        }
    }
}

/// The string in a value that is one of RFC 8941's, as the draft standard for `Idempotency-Key` has it sent.
fn unquoted(value: &[u8]) -> Option<Cow<'_, str>> {
    let mut bytes = value.strip_prefix(b"\"")?.strip_suffix(b"\"")?.iter();
    let mut text = String::new();
    while let Some(byte) = bytes.next() {
        text.push(char::from(*match byte {
            b'\\' => bytes.next().filter(|next| b"\"\\".contains(next))?,
            b' ' | b'!' | b'#'..=b'~' => byte,
            _ => return None,
        }));
    }
    Some(text.into())
}

#[derive(Debug, PartialEq)]
pub enum Parsed<'a> {
    /// With the number of bytes that it took.
    Whole(Request<'a>, usize),
    Partial {
        /// The client may be waiting for a `100 Continue`.
        wants_continue: bool,
        /// The request without its body, if its head has just come.
        head: Option<Request<'a>>,
    },
    Refused(Problem, Manner),
}

/// What has been made of a request so far, so that one sent in many pieces costs no more to read.
#[derive(Default)]
pub struct Parser {
    /// Nothing new can be said of fewer bytes than this.
    needs: usize,
    /// No head ends within this many.
    searched: usize,
    /// Of a chunked body: what it holds so far, and how many of its bytes gave that.
    dechunked: Vec<u8>,
    consumed: usize,
    continued: bool,
}

#[derive(Default)]
struct Framing {
    length: Option<usize>,
    chunked: bool,
    expects_continue: bool,
}

impl Parser {
    /// `bytes` begin with the request, and with all that the last call was given if that was partial.
    pub fn parse<'a>(&mut self, bytes: &'a [u8]) -> Parsed<'a> {
        let mut request = Request::default();
        let had_head = self.needs > 0;
        match self.fill(bytes, &mut request) {
            Ok(Status::Complete(length)) => {
                *self = Parser::default();
                Parsed::Whole(request, length)
            }
            Ok(Status::Partial) => Parsed::Partial {
                wants_continue: std::mem::take(&mut self.continued),
                head: (!had_head && self.needs > 0).then_some(request),
            },
            Err(problem) => Parsed::Refused(problem, Manner { keep_alive: false, ..request.manner }),
        }
    }

    /// Whether it has seen part of a request, and waits for the rest.
    pub fn has_begun(&self) -> bool {
        self.needs > 0 || self.searched > 0
    }

    /// The least length that the request can have, by what has come of it.
    pub fn least_length(&self) -> usize {
        self.needs
    }

    pub fn held_bytes(&self) -> usize {
        self.dechunked.capacity()
    }

    fn fill<'a>(&mut self, bytes: &'a [u8], request: &mut Request<'a>) -> Result<Status<usize>, Problem> {
        let may_end_head =
            self.searched == 0 || bytes[self.searched..].contains(&b'\n') || bytes.len() > MAX_HEAD;
        if bytes.len() < self.needs || !may_end_head {
            return Ok(Status::Partial);
        }
        let Some((head, framing)) = read_head(&bytes[..bytes.len().min(MAX_HEAD)], request)? else {
            self.searched = bytes.len();
            return if bytes.len() < MAX_HEAD { Ok(Status::Partial) } else { Err(Problem::HeadTooLarge) };
        };
        self.continued = framing.expects_continue && self.needs == 0;
        (self.searched, self.needs) = (0, head + framing.length.unwrap_or(0));
        if framing.chunked {
            let Some(length) = self.dechunk(&bytes[head..], head)? else { return Ok(Status::Partial) };
            request.body = std::mem::take(&mut self.dechunked).into();
            return Ok(Status::Complete(head + length));
        }
        let Some(body) = bytes.get(head..self.needs) else { return Ok(Status::Partial) };
        request.body = body.into();
        Ok(Status::Complete(self.needs))
    }

    /// The length of the whole chunked body, if it is all here.
    fn dechunk(&mut self, body: &[u8], head: usize) -> Result<Option<usize>, Problem> {
        const MALFORMED: Problem = Problem::BadRequest("the chunked body is malformed");
        loop {
            let rest = &body[self.consumed..];
            if rest.first().is_some_and(|first| !first.is_ascii_hexdigit()) {
                return Err(MALFORMED);
            }
            let line =
                httparse::parse_chunk_size(&rest[..rest.len().min(MAX_CHUNK_LINE)]).map_err(|_| MALFORMED)?;
            let Status::Complete((line, size)) = line else {
                return if rest.len() < MAX_CHUNK_LINE { Ok(None) } else { Err(MALFORMED) };
            };
            check_line_ends(&rest[..line])?;
            // The framing is bounded too, or a body of tiny chunks could be of any length.
            if size > (MAX_BODY - self.dechunked.len()) as u64 || self.consumed > 3 * MAX_BODY {
                return Err(Problem::BodyTooLarge);
            }
            if size == 0 {
                let trailers = &rest[line..rest.len().min(line + MAX_CHUNK_LINE)];
                return match httparse::parse_headers(trailers, &mut [httparse::EMPTY_HEADER; 16]) {
                    Ok(Status::Complete((length, _))) => {
                        check_line_ends(&trailers[..length])?;
                        Ok(Some(self.consumed + line + length))
                    }
                    Ok(Status::Partial) if trailers.len() < MAX_CHUNK_LINE => Ok(None),
                    _ => Err(MALFORMED),
                };
            }
            let end = line + size as usize + 2;
            let Some(chunk) = rest.get(line..end) else {
                self.needs = head + self.consumed + end;
                return Ok(None);
            };
            append(&mut self.dechunked, chunk.strip_suffix(b"\r\n").ok_or(MALFORMED)?);
            self.consumed += end;
        }
    }
}

/// The head's length and what it says of the body, if it is all here.
fn read_head<'a>(bytes: &'a [u8], request: &mut Request<'a>) -> Result<Option<(usize, Framing)>, Problem> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut []);
    let length = match head.parse_with_uninit_headers(bytes, &mut headers) {
        Ok(Status::Complete(length)) => length,
        Ok(Status::Partial) => return Ok(None),
        Err(httparse::Error::TooManyHeaders) => return Err(Problem::HeadTooLarge),
        Err(_) => return Err(Problem::BadRequest("this is not HTTP/1.1")),
    };
    check_line_ends(&bytes[..length])?;
    let target = head.path.unwrap_or_default();
    // A client that takes this for a proxy sends the whole URL.
    let after_scheme = target.strip_prefix("http://").or_else(|| target.strip_prefix("https://"));
    let (host, target) =
        after_scheme.and_then(|rest| Some(rest.split_at(rest.find('/')?))).unwrap_or(("", target));
    (request.host, request.headers) = (host, Headers::Http1(&bytes[..length]));
    request.method = head.method.unwrap_or_default();
    (request.path, request.query) = target.split_once('?').unwrap_or((target, ""));
    let http_1_0 = head.version == Some(0);
    request.manner =
        Manner { keep_alive: !http_1_0, http_1_0, head_only: request.method == "HEAD", ..Manner::default() };

    let (mut framing, mut is_via_http2) = (Framing::default(), false);
    for &httparse::Header { name, value } in head.headers.iter() {
        let is = |expected: &str| name.eq_ignore_ascii_case(expected);
        let has = |word: &[u8]| {
            value.split(|&byte| byte == b',').any(|item| item.trim_ascii().eq_ignore_ascii_case(word))
        };
        if is("content-length") {
            let length = number(value).filter(|&length| framing.length.is_none_or(|other| other == length));
            framing.length = Some(length.ok_or(Problem::BadRequest("Content-Length is not one number"))?);
        } else if is("transfer-encoding") {
            if framing.chunked || !value.eq_ignore_ascii_case(b"chunked") {
                return Err(Problem::BadRequest("the only Transfer-Encoding taken is chunked"));
            }
            framing.chunked = true;
        } else if is("connection") {
            request.manner.keep_alive = !has(b"close") && (request.manner.keep_alive || has(b"keep-alive"));
        } else if is("expect") {
            framing.expects_continue = has(b"100-continue") && !http_1_0;
        } else if is("via") {
            is_via_http2 |= value.starts_with(b"2");
        } else if is("origin") {
            request.manner.has_origin = true;
        } else {
            request.add_header(name, value);
        }
    }
    if is_via_http2 && !framing.expects_continue {
        request.manner.proxied_length = length.saturating_add(framing.length.unwrap_or(0));
    }
    match framing.length {
        _ if framing.chunked && http_1_0 => Err(Problem::BadRequest("HTTP/1.0 has no chunked bodies")),
        Some(_) if framing.chunked => Err(Problem::BadRequest("a chunked body has no Content-Length")),
        Some(length) if length > MAX_BODY => Err(Problem::BodyTooLarge),
        _ => Ok(Some((length, framing))),
    }
}

/// Refuses a line feed without a carriage return, which some proxies take for the end of a line and some do not.
fn check_line_ends(lines: &[u8]) -> Result<(), Problem> {
    // With no branch, this looks at many bytes at once.
    let pairs = lines.iter().zip(lines.get(1..).unwrap_or_default());
    let is_sound = pairs
        .fold(!lines.starts_with(b"\n"), |all, (&last, &byte)| all & ((byte != b'\n') | (last == b'\r')));
    is_sound.then_some(()).ok_or(Problem::BadRequest("a line does not end with CR LF"))
}

/// Adds to a buffer. It grows by a quarter and not by doubling, since all its room counts against a limit.
pub fn append(buffer: &mut Vec<u8>, bytes: &[u8]) {
    if buffer.capacity() - buffer.len() < bytes.len() {
        buffer.reserve_exact(bytes.len().max(buffer.len() / 4));
    }
    buffer.extend_from_slice(bytes);
}

pub fn number(digits: &[u8]) -> Option<usize> {
    let step = |number: usize, &digit: &u8| {
        digit.is_ascii_digit().then(|| number.saturating_mul(10).saturating_add((digit - b'0').into()))
    };
    digits.iter().try_fold(0, step).filter(|_| !digits.is_empty())
}

/// What is not UTF-8 is read as Latin-1, as browsers write it, so that different keys stay different.
pub fn text(value: &[u8]) -> Option<Cow<'_, str>> {
    let latin_1 = |_| value.iter().copied().map(char::from).collect::<String>().into();
    (!value.is_empty()).then(|| str::from_utf8(value).map_or_else(latin_1, Cow::Borrowed))
}

/// Undoes a path segment's percent-encoding.
pub fn unescape(segment: &str) -> Cow<'_, str> {
    if segment.contains('%') {
        percent_encoding::percent_decode_str(segment).decode_utf8_lossy()
    } else {
        segment.into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_key_in_quotes_is_that_key() {
        for (sent, key) in [
            (r#""a b""#, "a b"),
            (r#""\"a\\""#, r#""a\"#),
            (r#""""#, ""),
            ("\"", "\""),
            (r#""a"b""#, r#""a"b""#),
        ] {
            let mut request = Request::default();
            request.add_header("Idempotency-Key", sent.as_bytes());
            assert_eq!(request.key.unwrap(), key);
        }
    }

    const PLAIN: &[u8] = b"POST /a?b HTTP/1.1\r\nAuthorization: bearer k\r\nHence-Session: s\r\nhence-session: t\r\nContent-Length: 7\r\n\r\n[1,2,3]";
    const CHUNKED: &[u8] = b"POST http://host/a HTTP/1.1\r\nAuthorization: Bearer k\r\nHence-Session: s,t\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\n[1,\r\n4\r\n2,3]\r\n0\r\nTrailer: 1\r\n\r\n";

    /// The first verdict on bytes that come `step` at a time.
    fn in_pieces(bytes: &[u8], step: usize) -> Option<Parsed<'_>> {
        let mut parser = Parser::default();
        let ends = (step..bytes.len()).step_by(step).chain([bytes.len()]);
        ends.map(|end| parser.parse(&bytes[..end])).find(|parsed| !matches!(parsed, Parsed::Partial { .. }))
    }

    #[test]
    fn a_request_ends_where_it_should_however_it_is_cut() {
        for (text, step) in
            [PLAIN, CHUNKED].into_iter().flat_map(|text| (1..400).map(move |step| (text, step)))
        {
            let twice = text.repeat(2);
            let Some(Parsed::Whole(request, length)) = in_pieces(&twice, step) else { panic!("step {step}") };
            assert_eq!((length, request.path, request.bearer), (text.len(), "/a", "k"));
            assert_eq!((request.session.as_deref(), &*request.body), (Some("s,t"), &b"[1,2,3]"[..]));
        }
    }

    #[test]
    fn doubtful_lengths_are_refused() {
        for (rest, status) in [
            ("Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
            ("Content-Length: +1\r\n\r\n", 400),
            ("Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", 400),
            ("Transfer-Encoding: gzip, chunked\r\n\r\n", 400),
            ("Transfer-Encoding: chunked\r\n\r\n1\r\nabc\r\n", 400),
            ("Transfer-Encoding: chunked\r\n\r\n\r\n\r\n", 400),
            ("Transfer-Encoding: chunked\r\n\r\n1;\nx\r\na\r\n0\r\n\r\n", 400),
            ("Transfer-Encoding: chunked\r\n\r\n0\r\n\nGET / HTTP/1.1\r\n\r\n", 400),
            ("A: b\nContent-Length: 1\r\n\r\na", 400),
            ("Transfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n", 413),
            ("Content-Length: 99999999999999999999999\r\n\r\n", 413),
            (&format!("A: {}", "a".repeat(MAX_HEAD)), 431),
        ] {
            let text = format!("POST / HTTP/1.1\r\n{rest}");
            let Some(Parsed::Refused(problem, _)) = in_pieces(text.as_bytes(), 7) else { panic!("{rest}") };
            assert_eq!(problem.status(), status, "{rest}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn damaged_requests_get_one_verdict_however_they_are_cut(
            text in prop::sample::select(vec![PLAIN, CHUNKED]),
            damage in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), prop::sample::select(&b"\r\n0f:; "[..])]), 1..4),
            step in 1..40usize,
        ) {
            let mut text = [text, b"\n"].concat();
            damage.into_iter().for_each(|(place, byte)| *place.get_mut(&mut text[..]) = byte);
            text.push(b'\n');
            prop_assert_eq!(in_pieces(&text, step), in_pieces(&text, text.len()));
        }
    }
}
