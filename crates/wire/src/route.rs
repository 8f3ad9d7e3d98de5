//! HTTP routes, as far as the runtime, the executor and the gateway must agree on them.
//!
//! A route is an ordinary query or mutation, whose name in the manifest is its method and its pattern, such as
//! `GET /users/:user`. So it has a function's limits, queues, metrics and receipts. The gateway passes the request as the
//! function's arguments, and reads the response from its result.
//!
//! Invariant: a host leads to one app at most, so no two apps' pages share an origin or cookies.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use hence_lattice::Text;

use crate::map::{App, Map};

pub const METHODS: [&str; 7] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"];

/// Proxies add these, to say where a request came from or to trace it. A retry may have other values, but a route may trust them.
/// This is part of the disk format.
pub const PROXY_HEADERS: [&str; 7] = [
    "cf-connecting-ip",
    "cf-ray",
    "forwarded",
    "true-client-ip",
    "x-amzn-trace-id",
    "x-forwarded-for",
    "x-real-ip",
];

/// `matchit` panics at 26.
const MAX_PARAMETERS: usize = 16;

/// Begins the last member of a route's arguments.
const HEADERS_MEMBER: &str = r#","headers":{"#;

/// The method and the pattern, if the function is a route.
pub fn parts(function: &str) -> Option<(&str, &str)> {
    function.split_once(' ').filter(|(method, pattern)| METHODS.contains(method) && pattern.starts_with('/'))
}

/// What a request has in common with its retries. Proxies and senders give each attempt its own headers.
pub fn without_headers(arguments: &str) -> String {
    arguments.rsplit_once(HEADERS_MEMBER).map_or_else(|| arguments.into(), |(rest, _)| format!("{rest}}}"))
}

/// Whether a route's result is a response that refuses its request as malformed or unauthorized.
pub fn turns_away(result: &str) -> bool {
    ["[400,", "[401,", "[403,"].iter().any(|status| result.starts_with(status))
}

/// Some routes of one app.
///
/// A router cannot hold a `:name` and a `*name` at the same place. So each method has one for each place of a `*name`.
#[derive(Default)]
pub struct Routes([BTreeMap<Option<usize>, matchit::Router<Text>>; METHODS.len()]);

impl Routes {
    /// Adds a function, if it is a route. It fails if the pattern is bad, or matches just what another does.
    pub fn add(&mut self, function: &str) -> Result<(), String> {
        let Some((method, pattern)) = parts(function) else { return Ok(()) };
        let segments = pattern.split('/').map(spell_for_matchit).collect::<Option<Vec<_>>>();
        let mut names = Vec::from_iter(parameters(pattern));
        names.sort_unstable();
        let segments = segments.filter(|_| names.len() <= MAX_PARAMETERS && names.is_sorted_by(|a, b| a < b)).ok_or_else(|| {
            format!(
                "the route {function} has a bad path: each part between slashes must be :name, *name, or text \
                 without spaces or any of ?#%{{}}, and there may be {MAX_PARAMETERS} names, all different"
            )
        })?;
        let place = pattern.split('/').position(|segment| segment.starts_with('*'));
        let router = self.0[number_of(method).expect("it has been checked")].entry(place).or_default();
        router.insert(segments.join("/"), function.into()).map_err(|error| match error {
            matchit::InsertError::Conflict { with } => {
                let other = with.replace("{*", "*").replace('{', ":").replace('}', "");
                format!("the routes {function} and {method} {other} match the same paths: remove one")
            }
            other => format!("the route {function} has a bad path: {other}"),
        })
    }

    /// Fails if level 1, which has one router for each method, could not load these functions.
    pub fn check_for_level_1<'a>(functions: impl Iterator<Item = &'a Text>) -> Result<(), String> {
        let mut routers = BTreeMap::<&str, matchit::Router<()>>::new();
        for (method, pattern) in functions.filter_map(|function| parts(function)) {
            let segments = Vec::from_iter(pattern.split('/').filter_map(spell_for_matchit));
            routers.entry(method).or_default().insert(segments.join("/"), ()).map_err(|_| {
                format!(
                    "the route {method} {pattern} and another have a :name and a *name at the same place, which the \
                     previous release cannot serve: run `hence upgrade finalise` first"
                )
            })?;
        }
        Ok(())
    }

    /// The function for a request, and its parameters. From the left, text in a pattern goes before a `:name`, and that before
    /// a `*name`. A GET route answers HEAD too, unless a HEAD route fits as closely.
    pub fn find<'a, 'p>(&'a self, method: &str, path: &'p str) -> Option<matchit::Match<'a, 'p, &'a Text>> {
        let methods = [Some(method), (method == "HEAD").then_some("GET")].into_iter().flatten();
        let routers = methods.filter_map(number_of).flat_map(|number| self.0[number].values());
        let matches = routers.filter_map(|router| router.at(path).ok());
        matches.min_by(|one, other| looseness(one.value).cmp(looseness(other.value)))
    }
}

/// How much each segment of a route's pattern matches.
fn looseness(function: &str) -> impl Iterator<Item = Option<usize>> {
    function.split('/').map(|segment| [':', '*'].iter().position(|&sign| segment.starts_with(sign)))
}

/// Whether these functions are routes that may both match some request. A route's name changes with its parameters' names,
/// so one that overlaps it may have taken its place.
pub fn overlap(one: &str, other: &str) -> bool {
    let (Some((method, one)), Some((other_method, other))) = (parts(one), parts(other)) else { return false };
    let (mut one, mut other) = (one.split('/'), other.split('/'));
    method == other_method
        && loop {
            match (one.next(), other.next()) {
                (Some(a), Some(b)) if a.starts_with('*') || b.starts_with('*') => break true,
                (Some(a), Some(b)) if a == b || a.starts_with(':') || b.starts_with(':') => {}
                rest => break rest == (None, None),
            }
        }
}

/// A route without the names of its parameters. Routes of one shape match the same requests.
pub fn shape(function: &str) -> impl Iterator<Item = &str> {
    function.split('/').map(|segment| if segment.starts_with([':', '*']) { &segment[..1] } else { segment })
}

/// The names that a pattern gives to parts of a path.
pub fn parameters(pattern: &str) -> impl Iterator<Item = &str> {
    pattern.split('/').filter_map(|segment| segment.strip_prefix([':', '*']))
}

fn number_of(method: &str) -> Option<usize> {
    METHODS.iter().position(|&known| known == method)
}

fn spell_for_matchit(segment: &str) -> Option<String> {
    let is_name = |name: &str| !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || it == '_');
    let is_special = |it: char| it.is_whitespace() || it.is_control() || "?#%{}".contains(it);
    match segment.split_at_checked(1) {
        Some((":", name)) => is_name(name).then(|| format!("{{{name}}}")),
        Some(("*", name)) => is_name(name).then(|| format!("{{*{name}}}")),
        _ => (!segment.contains(is_special)).then(|| segment.into()),
    }
}

/// The address at which a gateway on loopback serves an app's routes. A name under `localhost` would be easier to read, but
/// many resolvers do not know those.
pub fn local_address(app: &str) -> Ipv4Addr {
    let [a, b, c, ..] = *blake3::hash(app.as_bytes()).as_bytes();
    Ipv4Addr::new(127, a | 128, b, c.clamp(1, 254))
}

impl App {
    pub fn routes(&self) -> impl Iterator<Item = &Text> {
        self.manifest.functions.keys().filter(|name| parts(name).is_some())
    }

    /// The routes that have gone, but whose requests may still be retried. The last to go is first.
    pub fn retired_routes(&self) -> Vec<&Text> {
        let mut routes = Vec::from_iter(self.retired.mutations.keys().filter(|name| parts(name).is_some()));
        routes.sort_by_key(|&name| std::cmp::Reverse(self.retired.mutations[name].version));
        routes
    }
}

impl Map {
    /// The app that each host leads to. Only a cluster on loopback has local addresses, and one that two apps' names give
    /// leads to neither.
    pub fn hosts(&self) -> BTreeMap<Text, &Text> {
        let is_local =
            self.nodes.values().flat_map(|node| node.roles.values()).any(|it| it.ip().is_loopback());
        let has_routes = |app: &App| app.routes().next().is_some() || !app.retired_routes().is_empty();
        let mut hosts = BTreeMap::new();
        for (name, app) in self.apps.iter().filter(|(_, app)| has_routes(app)) {
            for host in
                app.hosts.iter().cloned().chain(is_local.then(|| local_address(name).to_string().into()))
            {
                hosts.entry(host).and_modify(|owner| *owner = None).or_insert(Some(name));
            }
        }
        hosts.into_iter().filter_map(|(host, owner)| Some((host, owner?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_goes_before_a_parameter_and_head_falls_back_to_get() {
        let mut routes = Routes::default();
        for name in ["GET /users/:user", "GET /users/me", "GET /files/*path", "POST /users/:id", "post"] {
            routes.add(name).unwrap();
        }
        let find = |method, path| routes.find(method, path).map(|found| found.value.as_str());
        assert_eq!(find("GET", "/users/me"), Some("GET /users/me"));
        assert_eq!(find("HEAD", "/users/ada"), Some("GET /users/:user"));
        assert_eq!(find("POST", "/users/me"), Some("POST /users/:id"));
        assert_eq!([find("PUT", "/users/me"), find("GET", "/users/"), find("GET", "/users/a/b")], [None; 3]);
        assert_eq!(routes.find("GET", "/files/a/b").unwrap().params.get("path"), Some("a/b"));
    }

    #[test]
    fn the_closest_pattern_wins_among_catch_alls_and_between_head_and_get() {
        let mut routes = Routes::default();
        for name in [
            "GET /*all",
            "GET /:user/feed",
            "GET /:user/*rest",
            "GET /me/*rest",
            "HEAD /:user/feed",
            "HEAD /*all",
        ] {
            routes.add(name).unwrap();
        }
        for (method, path, expected) in [
            ("GET", "/ada", "GET /*all"),
            ("GET", "/ada/feed", "GET /:user/feed"),
            ("GET", "/ada/feed/1", "GET /:user/*rest"),
            ("GET", "/me/feed", "GET /me/*rest"),
            ("HEAD", "/ada", "HEAD /*all"),
            ("HEAD", "/ada/feed", "HEAD /:user/feed"),
            ("HEAD", "/ada/feed/1", "GET /:user/*rest"),
            ("HEAD", "/me/feed", "GET /me/*rest"),
        ] {
            assert_eq!(routes.find(method, path).unwrap().value, expected);
        }
        assert!(routes.add("GET /:id/*more").unwrap_err().contains("match the same"));
    }

    #[test]
    fn only_a_cluster_on_loopback_serves_routes_at_a_local_address() {
        use crate::map::{CodeId, Deploy, Manifest, Node, Role, Scale};
        let manifest =
            Manifest { functions: [("GET /".into(), Default::default())].into(), ..Manifest::default() };
        let scale = Scale { min: 0, max: 1, idle: Default::default() };
        let mut map = Map::new([0; 32], Default::default());
        map.apps.insert("shop".into(), App::new(Deploy { code: CodeId(1), code_bytes: 0, manifest }, scale));
        let hosts = ["127.0.0.1:7700", "10.0.0.1:7700"].map(|address| {
            let roles = [(Role::Controller, address.parse().unwrap())].into();
            map.nodes.insert(1, Node { roles, ..Node::default() });
            map.hosts().len()
        });
        assert_eq!(hosts, [1, 0]);
    }

    #[test]
    fn bad_and_clashing_patterns_are_refused() {
        let many = String::from_iter((0..40).map(|number| format!("/:p{number}")));
        for pattern in ["/:", "/*", "/a?b", "/{id}", "/:id.json", "/:a/:a", "/*rest/more", "/a b", &many] {
            let refusal = Routes::default().add(&format!("GET {pattern}")).unwrap_err();
            assert!(refusal.contains("bad path"), "{refusal}");
        }
        let mut routes = Routes::default();
        routes.add("GET /users/:user").unwrap();
        assert!(routes.add("GET /users/:id").unwrap_err().contains("GET /users/:user match the same"));
    }
}
