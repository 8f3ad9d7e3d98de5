//! From a request for one of an app's [routes](hence_wire::route) to a call, and from that call's result to a response.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use hence_causal::{BadToken, Signer};
use hence_jobs::hash;
use hence_lattice::Text;
use hence_wire::Table;
use hence_wire::map::Map;
use hence_wire::route::{METHODS, PROXY_HEADERS, Routes};
use http::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::request::{Request, number, text, unescape};
use crate::Problem;

/// The gateway frames a response itself.
const FRAMING: [&str; 8] = [
    "connection",
    "content-length",
    "keep-alive",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// These headers may differ between a request's tries, and prove nothing of its sender. Each gateway may have its own port.
const OF_ONE_TRY: [&str; 7] =
    ["expect", "host", "idempotency-key", "traceparent", "tracestate", "via", "x-request-id"];

/// Every app's routes, under one version of the map.
#[derive(Default)]
pub struct Sites {
    apps_by_host: Table<Text, Text>,
    by_app: Table<Text, Site>,
    signer: Option<Signer>,
}

struct Site {
    routes: Routes,
    /// A retry gets its outcome even if its path has gone since.
    retired: Routes,
}

/// The route that a request is for.
pub struct Found<'a> {
    pub app: &'a Text,
    pub function: &'a Text,
    /// Without its port, and in lower case.
    host: &'a Text,
    params: BTreeMap<&'a str, Text>,
}

impl Sites {
    pub fn new(map: &Map) -> Sites {
        let mut sites = Sites { signer: Some(Signer::new(&map.secret)), ..Sites::default() };
        for (host, app) in map.hosts() {
            sites.apps_by_host.insert(host, app.clone());
            sites.by_app.entry(app.clone()).or_insert_with(|| {
                let (mut routes, mut retired) = (Routes::default(), Routes::default());
                // The deploy has checked them.
                map.apps[app].routes().for_each(|function| _ = routes.add(function));
                // Of two that match the same paths, this keeps the later.
                map.apps[app].retired_routes().into_iter().for_each(|function| _ = retired.add(function));
                Site { routes, retired }
            });
        }
        sites
    }

    pub fn hosts(&self) -> impl Iterator<Item = &Text> {
        self.apps_by_host.keys()
    }

    /// `None` if the request is for the gateway itself. Calls and health checks work at every host.
    pub fn find(
        &self,
        host: &str,
        method: &str,
        path: &str,
        has_key: bool,
    ) -> Option<Result<Found<'_>, Problem>> {
        let (name, port) = name_and_port(host);
        let (host, app) = self.apps_by_host.get_key_value(&Text::from(name).to_ascii_lowercase())?;
        // A route may put the header in a link, where `shop.test:@evil.test` would lead elsewhere.
        if !port.is_empty() && number(port.as_bytes()).is_none_or(|port| port > u16::MAX.into()) {
            return Some(Err(Problem::BadRequest("Host is not a name with an optional port")));
        }
        let Site { routes, retired } = &self.by_app[app];
        let Some(path) = normalize(path) else {
            return Some(Err(Problem::BadRequest("the path is not UTF-8")));
        };
        let gone = || retired.find(method, &path).filter(|_| has_key);
        if let Some(found) = routes.find(method, &path).or_else(gone) {
            let params = found.params.iter().map(|(name, value)| (name, unescape(value).into())).collect();
            return Some(Ok(Found { app, function: found.value, host, params }));
        }
        let allowed = Vec::from_iter(METHODS.into_iter().filter(|it| routes.find(it, &path).is_some()));
        match &allowed[..] {
            _ if path == "/health" => None,
            [] => Some(Err(Problem::NoSuchRoute)),
            _ => Some(Err(Problem::WrongMethod(allowed.join(", ").into()))),
        }
    }

    /// The route that a request is for now, given the [arguments](Found::arguments) that an earlier one had, and those for it.
    pub fn find_again(&self, arguments: &str) -> Option<Result<(Found<'_>, String), Problem>> {
        #[derive(Deserialize)]
        struct Earlier<'a> {
            method: &'a str,
            path: String,
            params: &'a RawValue,
            headers: Host,
        }
        #[derive(Deserialize)]
        struct Host {
            host: String,
        }
        let Earlier { method, path, params, headers } = serde_json::from_str(arguments).ok()?;
        Some(self.find(&headers.host, method, &path, false)?.map(|found| {
            let new = serde_json::to_string(&found.params).expect("they are all text");
            let [old, new] = [params.get(), &new].map(|params| format!(r#","params":{params}"#));
            (found, arguments.replacen(&old, &new, 1))
        }))
    }

    /// The token in a link's `?session=`. Any other value there is the app's own.
    pub fn session_in<'a>(&self, query: &'a str) -> Option<Cow<'a, str>> {
        let (_, token) = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "session")?;
        let verdict = self.signer.as_ref()?.read_all(token.as_bytes());
        (!token.is_empty() && !matches!(verdict, Err(BadToken::Foreign))).then_some(token)
    }
}

/// Splits a `Host` at its first colon. The name loses any final dot.
pub fn name_and_port(host: &str) -> (&str, &str) {
    let (name, port) = host.split_once(':').unwrap_or((host, ""));
    (name.strip_suffix('.').unwrap_or(name), port)
}

/// Undoes a path's percent-encoding, except that of `%` and `/`, so that its segments stay as they are.
fn normalize(path: &str) -> Option<Cow<'_, str>> {
    if !path.contains('%') {
        return Some(path.into());
    }
    let segments = path.split('/').map(|segment| {
        let plain = percent_encoding::percent_decode_str(segment).decode_utf8().ok()?;
        Some(plain.replace('%', "%25").replace('/', "%2F"))
    });
    Some(segments.collect::<Option<Vec<_>>>()?.join("/").into())
}

/// A route's arguments begin with these.
#[derive(Serialize)]
struct Target<'a> {
    method: &'a str,
    path: &'a str,
    search: &'a str,
    params: &'a BTreeMap<&'a str, Text>,
    query: BTreeMap<Cow<'a, str>, Cow<'a, str>>,
}

impl Found<'_> {
    /// The request as its function's arguments. A credential that the gateway has checked is not among them.
    pub fn arguments(&self, request: &Request, has_checked_credential: bool) -> String {
        let mut headers = headers_of(request);
        if has_checked_credential {
            headers.remove("authorization");
        }
        let target = Target {
            method: request.method,
            path: request.path,
            search: request.query,
            params: &self.params,
            query: form_urlencoded::parse(request.query.as_bytes()).collect(),
        };
        let mut arguments = serde_json::to_string(&target).expect("it is all text");
        let headers = serde_json::to_string(&headers).expect("they are all text");
        arguments.reserve(request.body.len() / 3 * 4 + headers.len() + 32);
        arguments.pop();
        // Base64 needs no escapes, and to look for any would take longer than to write it.
        arguments.push_str(r#","body":""#);
        BASE64_STANDARD.encode_string(&request.body, &mut arguments);
        // The headers come last, where `hence_wire::route::without_headers` looks for them.
        arguments + r#"","headers":"# + &headers + "}"
    }

    /// See [`RouteKey::request`](hence_wire::route_key::RouteKey::request). This is part of the disk format.
    pub fn hash_of_request(&self, Request { method, path, query, body, .. }: &Request) -> u128 {
        hash(&[self.host.as_bytes(), method.as_bytes(), path.as_bytes(), query.as_bytes(), body])
    }
}

/// The headers that a route may see, by their names in lower case.
fn headers_of<'a>(request: &'a Request) -> BTreeMap<Text, Cow<'a, str>> {
    let mut headers = BTreeMap::<Text, Cow<str>>::from([("host".into(), request.host.into())]);
    request.headers.for_each(|name, value| {
        let (name, value) = (Text::from(name).to_ascii_lowercase(), text(value).unwrap_or_default());
        if name == "host" || name.starts_with("hence-") {
            return;
        }
        let separator = if name == "cookie" { "; " } else { ", " };
        headers.entry(name).and_modify(|all| all.to_mut().extend([separator, &value])).or_insert(value);
    });
    headers
}

/// The `headers` and `own_headers` of a [`RouteKey`](hence_wire::route_key::RouteKey). This is part of the disk format.
pub fn hashes_of_headers(request: &Request) -> [u128; 2] {
    /// No header can have this value. A route can tell that a header is there without reading it, so its name still counts.
    const UNREAD: &str = "\n";
    let mut headers = headers_of(request);
    headers.retain(|name, _| !FRAMING.contains(&name.as_str()) && !OF_ONE_TRY.contains(&name.as_str()));
    [&[][..], &PROXY_HEADERS].map(|unread| {
        let lines = headers.iter().flat_map(|(name, value)| {
            [name.as_bytes(), if unread.contains(&name.as_str()) { UNREAD } else { value }.as_bytes()]
        });
        hash(&Vec::from_iter(lines))
    })
}

/// See [`Sent::key_at_level_1`](crate::route_key::Sent::key_at_level_1).
pub fn key_at_level_1(arguments: &str) -> uuid::Uuid {
    let hash = *blake3::hash(arguments.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes");
    uuid::Builder::from_custom_bytes(hash).into_uuid()
}

/// What a route has answered.
pub struct Page<'a> {
    pub status: u16,
    pub headers: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    pub body: Cow<'a, [u8]>,
    /// Its own `Content-Length`, which counts only in an answer to HEAD that has no body to measure.
    pub stated_length: Option<usize>,
}

#[derive(Deserialize)]
struct Borrowed<'a>(#[serde(borrow)] Cow<'a, str>);

impl Page<'_> {
    /// The runtime has checked the result, so this is `None` only if an executor has gone wrong.
    pub fn read(result: &str) -> Option<Page<'_>> {
        let (status, lines, Borrowed(body), is_base64): (u16, Vec<Borrowed>, _, bool) =
            serde_json::from_str(result).ok()?;
        let (mut headers, mut lines, mut has_type) = (Vec::new(), lines.into_iter(), false);
        let mut stated_length = None;
        while let Some((Borrowed(name), Borrowed(mut value))) = lines.next().zip(lines.next()) {
            // HTTP/1.1 ignores outer spaces, and HTTP/2 forbids them.
            if value.trim_ascii().len() < value.len() {
                value = value.trim_ascii().to_owned().into();
            }
            let known = HeaderValue::from_str(&value).ok().and(HeaderName::try_from(&*name).ok())?;
            has_type |= known == http::header::CONTENT_TYPE;
            if known == http::header::CONTENT_LENGTH {
                stated_length = number(value.as_bytes());
            }
            headers.extend((!FRAMING.contains(&known.as_str())).then_some((name, value)));
        }
        if !has_type && !body.is_empty() {
            let kind = if is_base64 { "application/octet-stream" } else { "text/plain; charset=utf-8" };
            headers.push(("Content-Type".into(), kind.into()));
        }
        let body = match body {
            _ if is_base64 => BASE64_STANDARD.decode(&*body).ok()?.into(),
            Cow::Borrowed(text) => text.as_bytes().into(),
            Cow::Owned(text) => text.into_bytes().into(),
        };
        (200..600).contains(&status).then_some(Page { status, headers, body, stated_length })
    }
}

#[cfg(test)]
mod tests {
    use super::super::request::{Parsed, Parser};
    use super::*;

    #[test]
    #[should_panic(expected = "it is applied again")]
    fn known_issue_a_strangers_key_of_level_1_is_another_at_another_port() {
        let [first, retry] = [7700, 12000].map(|port| {
            let sent = format!("POST /a HTTP/1.1\r\nHost: a.test:{port}\r\nIdempotency-Key: 1\r\n\r\n");
            let Parsed::Whole(request, _) = Parser::default().parse(sent.as_bytes()) else {
                panic!("it is not whole")
            };
            let name = &Text::from("a.test");
            let found = Found { app: name, function: name, host: name, params: BTreeMap::new() };
            key_at_level_1(&found.arguments(&request, false))
        });
        assert_eq!(first, retry, "it is applied again");
    }

    #[test]
    fn no_change_alters_the_hashes_that_a_routes_receipts_are_named_by() {
        let sent =
            b"POST /a?b HTTP/1.1\r\nHost: A.test:1\r\nSignature: c\r\nVia: d\r\nContent-Length: 1\r\n\r\ne";
        let Parsed::Whole(request, _) = Parser::default().parse(sent) else { panic!("it is not whole") };
        let name = &Text::from("a.test");
        let found = Found { app: name, function: name, host: name, params: BTreeMap::new() };
        assert_eq!(found.hash_of_request(&request), hash(&[b"a.test", b"POST", b"/a", b"b", b"e"]));
        assert_eq!(hashes_of_headers(&request), [hash(&[b"signature", b"c"]); 2]);
        let arguments = r#"{"method":"POST","path":"/a","search":"b","params":{},"query":{"b":""},"body":"ZQ==","headers":{"content-length":"1","host":"A.test:1","signature":"c","via":"d"}}"#;
        assert_eq!(found.arguments(&request, false), arguments);

        let sent = b"POST / HTTP/1.1\r\nHost: a\r\nX-Real-IP: f\r\n\r\n";
        let Parsed::Whole(proxied, _) = Parser::default().parse(sent) else { panic!("it is not whole") };
        assert_eq!(hashes_of_headers(&proxied), [b"f", b"\n"].map(|value| hash(&[b"x-real-ip", value])));
    }
}
