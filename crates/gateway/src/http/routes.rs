//! From a request for one of an app's [routes](hence_wire::route) to a call, and from that call's result to a response.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use hence_causal::{BadToken, Signer};
use hence_lattice::Text;
use hence_wire::Table;
use hence_wire::map::Map;
use hence_wire::route::{METHODS, Routes};
use http::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use super::request::{Request, text, unescape};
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

/// Every app's routes, under one version of the map.
#[derive(Default)]
pub struct Sites {
    apps_by_host: Table<Text, Text>,
    routes_by_app: Table<Text, Routes>,
    signer: Option<Signer>,
}

/// The route that a request is for.
pub struct Found<'a> {
    pub app: &'a Text,
    pub function: &'a Text,
    params: BTreeMap<&'a str, Text>,
}

impl Sites {
    pub fn new(map: &Map) -> Sites {
        let mut sites = Sites { signer: Some(Signer::new(&map.secret)), ..Sites::default() };
        for (host, app) in map.hosts() {
            sites.apps_by_host.insert(host, app.clone());
            sites.routes_by_app.entry(app.clone()).or_insert_with(|| {
                let mut routes = Routes::default();
                // The deploy has checked them.
                map.apps[app].routes().for_each(|function| _ = routes.add(function));
                routes
            });
        }
        sites
    }

    pub fn hosts(&self) -> impl Iterator<Item = &Text> {
        self.apps_by_host.keys()
    }

    /// `None` if the request is for the gateway itself. Calls and health checks work at every host.
    pub fn find(&self, host: &str, method: &str, path: &str) -> Option<Result<Found<'_>, Problem>> {
        let host = host.rsplit_once(':').map_or(host, |(host, _port)| host);
        let app = self.apps_by_host.get(&Text::from(host.trim_end_matches('.')).to_ascii_lowercase())?;
        let routes = &self.routes_by_app[app];
        let Some(path) = normalize(path) else {
            return Some(Err(Problem::BadRequest("the path is not UTF-8")));
        };
        if let Some(found) = routes.find(method, &path) {
            let params = found.params.iter().map(|(name, value)| (name, unescape(value).into())).collect();
            return Some(Ok(Found { app, function: found.value, params }));
        }
        let allowed = Vec::from_iter(METHODS.into_iter().filter(|it| routes.find(it, &path).is_some()));
        match &allowed[..] {
            _ if path == "/health" => None,
            [] => Some(Err(Problem::NoSuchRoute)),
            _ => Some(Err(Problem::WrongMethod(allowed.join(", ").into()))),
        }
    }

    /// The token in a link's `?session=`. Any other value there is the app's own.
    pub fn session_in<'a>(&self, query: &'a str) -> Option<Cow<'a, str>> {
        let (_, token) = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "session")?;
        let verdict = self.signer.as_ref()?.read_all(token.as_bytes());
        (!token.is_empty() && !matches!(verdict, Err(BadToken::Foreign))).then_some(token)
    }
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

#[derive(Serialize)]
struct Arguments<'a> {
    method: &'a str,
    path: &'a str,
    search: &'a str,
    params: &'a BTreeMap<&'a str, Text>,
    query: BTreeMap<Cow<'a, str>, Cow<'a, str>>,
    /// In Base64.
    body: String,
    /// They come last, where [`hence_wire::route::without_headers`] looks for them.
    headers: BTreeMap<Text, Cow<'a, str>>,
}

impl Found<'_> {
    /// The request as its function's arguments. A credential that the gateway has checked is not among them.
    pub fn arguments(&self, request: &Request, has_checked_credential: bool) -> String {
        let mut headers = BTreeMap::<Text, Cow<str>>::from([("host".into(), request.host.into())]);
        request.headers.for_each(|name, value| {
            let (name, value) = (Text::from(name).to_ascii_lowercase(), text(value).unwrap_or_default());
            if name == "host"
                || name.starts_with("hence-")
                || name == "authorization" && has_checked_credential
            {
                return;
            }
            let separator = if name == "cookie" { "; " } else { ", " };
            headers.entry(name).and_modify(|all| all.to_mut().extend([separator, &value])).or_insert(value);
        });
        let arguments = Arguments {
            method: request.method,
            path: request.path,
            search: request.query,
            params: &self.params,
            query: form_urlencoded::parse(request.query.as_bytes()).collect(),
            body: BASE64_STANDARD.encode(&request.body),
            headers,
        };
        serde_json::to_string(&arguments).expect("they are all text")
    }
}

/// The idempotency key of a request with no credential. All such callers share their keys, and a sender may well use one
/// that others can guess, such as an order's number. That kind names only exact copies of its request, signature and all.
pub fn key_of_stranger<'a>(key: &'a str, arguments: &str) -> Cow<'a, str> {
    if hence_wire::salt::is_random(key) {
        return key.into();
    }
    let hash = *blake3::hash(arguments.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes");
    uuid::Builder::from_custom_bytes(hash).into_uuid().to_string().into()
}

/// What a route has answered.
pub struct Page<'a> {
    pub status: u16,
    pub headers: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    pub body: Cow<'a, [u8]>,
}

#[derive(Deserialize)]
struct Borrowed<'a>(#[serde(borrow)] Cow<'a, str>);

impl Page<'_> {
    /// The runtime has checked the result, so this is `None` only if an executor has gone wrong.
    pub fn read(result: &str) -> Option<Page<'_>> {
        let (status, lines, Borrowed(body), is_base64): (u16, Vec<Borrowed>, _, bool) =
            serde_json::from_str(result).ok()?;
        let (mut headers, mut lines, mut has_type) = (Vec::new(), lines.into_iter(), false);
        while let Some((Borrowed(name), Borrowed(value))) = lines.next().zip(lines.next()) {
            let known = HeaderValue::from_str(&value).ok().and(HeaderName::try_from(&*name).ok())?;
            has_type |= known == http::header::CONTENT_TYPE;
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
        (200..600).contains(&status).then_some(Page { status, headers, body })
    }
}
