//! The command line as a client, through a gateway like any other.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_causal::Time;
use hence_wire::auth::Access;
use hence_wire::map::{App, Manifest, Role};
use hence_wire::message::admin::Status;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http::HeaderValue;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use crate::cluster::{Cluster, app_named, lock, read_file, write_file};
use crate::terminal::{print, spinner};

/// The file of tokens, in the cluster's folder.
pub const SESSION: &str = "session";
const GIVE_UP: Duration = Duration::from_secs(30);
const HEDGE_AFTER: Duration = Duration::from_secs(5);
/// How many may be under way at once. Two machines may be frozen or cut off.
const MAX_ATTEMPTS: usize = 3;
/// Clocks that differ by less than this agree.
const MAX_DATE_ERROR: Duration = Duration::from_secs(30);
/// Each call that runs beside others leaves a token, and proxies and gateways take only so long a header.
const MAX_HEADER: usize = 6000;

/// Calls a function and prints its result. Calls from one folder are one session
#[derive(clap::Args, serde::Deserialize)]
pub struct Call {
    app: String,
    function: String,
    /// JSON
    #[arg(default_value = "{}", allow_hyphen_values = true)]
    arguments: String,
    /// Calls with the same one are applied once [default: a new one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Act for the user with this id, whom the function gets as ctx.user
    #[arg(long, value_name = "ID")]
    user: Option<String>,
    /// Call the function whatever its `access`, as the app's own functions can
    #[arg(long)]
    #[serde(default)]
    internal: bool,
    /// Call through this URL, for gateways whose certificate is your own and names another host
    #[arg(long, value_name = "URL", env = "HENCE_GATEWAY")]
    #[serde(skip)]
    gateway: Option<String>,
    /// A PEM file of who signed that certificate [default: the public authorities with --gateway, or else the cluster's]
    #[arg(long, value_name = "FILE", env = "HENCE_AUTHORITY")]
    #[serde(skip)]
    authority: Option<PathBuf>,
}

/// A header that a gateway will read as just this text. Without its outer spaces it would name something else.
fn header_for(what: &str, text: &str) -> Result<HeaderValue> {
    ensure!(!text.trim().is_empty(), "{what} is empty");
    ensure!(text.trim_ascii() == text, "{what} cannot begin or end with white space");
    HeaderValue::from_bytes(text.as_bytes()).with_context(|| format!("no header can hold {what}"))
}

/// A function has thrown, or broken a limit.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Threw(String);

impl Call {
    /// One of the platform's own functions.
    pub fn internal(app: &str, function: &str, arguments: String) -> Call {
        let (app, function) = (app.into(), function.into());
        Call {
            app,
            function,
            arguments,
            idempotency_key: None,
            user: None,
            internal: true,
            gateway: std::env::var("HENCE_GATEWAY").ok(),
            authority: std::env::var_os("HENCE_AUTHORITY").map(Into::into),
        }
    }

    pub fn run(self, cluster: &Cluster) -> Result<()> {
        self.send(cluster).map(print)
    }

    /// Returns the result, as JSON.
    pub fn send(self, cluster: &Cluster) -> Result<String> {
        let Call { app, function, arguments, idempotency_key, user, internal, gateway, authority } = self;
        let status = cluster.status()?;
        let App { manifest: Manifest { functions, .. }, retired, .. } = app_named(&status.map, &app)?;
        let may_be_retry = idempotency_key.is_some();
        let names = functions.keys().map(|name| name.as_str()).collect::<Vec<_>>().join(", ");
        ensure!(
            functions.contains_key(function.as_str())
                || may_be_retry && retired.mutations.contains_key(function.as_str()),
            "{app} has no function {function}; call one of {names}"
        );
        match functions.get(function.as_str()).map(|it| it.access).filter(|_| !internal) {
            Some(Access::Internal) => bail!("{function} is internal; give --internal to call it"),
            Some(Access::User) if user.is_none() => {
                bail!("{function} is for users; give --user ID to act for one")
            }
            _ => {}
        }
        let mut key = super::keys::usual(cluster, &status.map, &app)?;
        if internal {
            key = hence_gateway::internal_key(&status.map, blake3::hash(key.as_bytes()).as_bytes());
        }
        let user = user.map(|id| header_for("the user's id", &id)).transpose()?;
        if let Some(key) = &idempotency_key {
            header_for("the idempotency key", key)?;
        }
        // A load balancer may have made attempts of its own, so only a gateway can say that a key was never used.
        let mut may_change_key = !may_be_retry && gateway.is_none();
        // A key that has no date would count as new once its receipt has gone.
        let give_up_undated = GIVE_UP.min(status.map.settings.receipt_life / 2);
        let (date, mut give_up) = (hence_net::wall(), if may_be_retry { give_up_undated } else { GIVE_UP });
        let mut idempotency_key = idempotency_key.unwrap_or_else(|| uuid_v7(date));
        let session = cluster.dir.join(SESSION);
        let call_path = format!("call/{}", utf8_percent_encode(&function, NON_ALPHANUMERIC));
        let (http, gateways) = match gateway {
            Some(url) => (http(authority)?, vec![url.trim_end_matches('/').to_owned()]),
            None => (http(authority.or_else(|| cluster.credentials().authority()))?, gateways(&status)?),
        };

        let (spinner, began) = (spinner(format!("Calling {function}")), hence_net::now());
        if function == hence_wire::index::BUILD {
            spinner.finish_and_clear();
        }
        let (mut attempts, mut problem) = (Attempts::new(gateways), String::new());
        let mut is_in_doubt = false;
        loop {
            if (!is_in_doubt || hence_net::now().since(began) <= give_up)
                && let Some(gateway) = attempts.free_gateway()
            {
                let held = read_file(&session)?.unwrap_or_default();
                let tokens = first_tokens(&held).to_owned();
                // Too many for one header are first joined, a part at a time.
                let is_call = tokens.len() == held.len();
                let path = if is_call { &call_path } else { "session" };
                let mut request = (http.post(format!("{gateway}/v1/apps/{app}/{path}")))
                    .header("Authorization", format!("Bearer {key}"))
                    .header("Idempotency-Key", idempotency_key.as_bytes())
                    .header("Hence-Session", &tokens);
                if let Some(user) = &user {
                    request = request.header("Hence-User", user);
                }
                let arguments = arguments.clone();
                is_in_doubt |= attempts.under_way > 0;
                attempts.start(gateway, move || {
                    let mut answer = request.send(arguments)?;
                    Ok((answer.body_mut().read_to_string()?, answer, tokens, is_call))
                });
            }
            ensure!(attempts.under_way > 0, unknown(&problem, &idempotency_key));
            problem = match attempts.wait() {
                None => continue,
                Some(Ok((body, answer, tokens, is_call))) => {
                    if let Some(token) = answer.headers().get("Hence-Session") {
                        // A read-only folder makes each call a session of its own.
                        let replaced = replace_tokens(&session, &tokens, Some(token.to_str()?));
                        if !is_call {
                            replaced?;
                            continue;
                        }
                    }
                    if answer.status() == 200 {
                        return Ok(body);
                    }
                    let problem: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
                    let mut detail = problem["detail"].as_str().unwrap_or(&body).to_owned();
                    if matches!(problem["code"].as_str(), Some("lost_history" | "bad_token")) {
                        replace_tokens(&session, &tokens, None).context(detail.clone())?;
                        detail += ". The next call begins a new session";
                    }
                    if let Some(now) = problem["now"].as_u64().filter(|_| may_change_key && !is_in_doubt) {
                        idempotency_key = key_after_refusal(date, Time::from_millis(now));
                        give_up = give_up_undated;
                        may_change_key = false;
                        continue;
                    }
                    match answer.status().as_u16() {
                        408 | 429 | 500.. => detail,
                        422 => bail!(Threw(detail)),
                        _ if !is_in_doubt => bail!(detail),
                        _ => bail!(unknown(&detail, &idempotency_key)),
                    }
                }
                Some(Err(error)) => format!("{error:#}"),
            };
            is_in_doubt = true;
            spinner.set_message(format!("Calling {function} again: {problem}"));
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

/// Hedged requests: a silent gateway may only be slow, so it is waited for while the next is asked.
struct Attempts<T> {
    /// The gateways that have no attempt under way, the next first.
    free: VecDeque<String>,
    under_way: usize,
    finish: Sender<(String, Result<T>)>,
    finished: Receiver<(String, Result<T>)>,
}

impl<T: Send + 'static> Attempts<T> {
    fn new(gateways: Vec<String>) -> Attempts<T> {
        let (finish, finished) = channel();
        Attempts { free: gateways.into(), under_way: 0, finish, finished }
    }

    fn free_gateway(&mut self) -> Option<String> {
        self.free.pop_front_if(|_| self.under_way < MAX_ATTEMPTS)
    }

    fn start(&mut self, gateway: String, attempt: impl FnOnce() -> Result<T> + Send + 'static) {
        let finish = self.finish.clone();
        self.under_way += 1;
        std::thread::spawn(move || _ = finish.send((gateway.clone(), attempt().context(gateway))));
    }

    /// How the next attempt to end does so, or `None` if it is time for another.
    fn wait(&mut self) -> Option<Result<T>> {
        let (gateway, outcome) = self.finished.recv_timeout(HEDGE_AFTER).ok()?;
        self.under_way -= 1;
        self.free.push_back(gateway);
        Some(outcome)
    }
}

fn unknown(problem: &str, idempotency_key: &str) -> String {
    format!("the outcome is unknown ({problem}); call again with --idempotency-key {idempotency_key}")
}

/// A key with a date, by which a retry that comes too late is refused, and not applied again.
fn uuid_v7(date: Time) -> String {
    let (millis, noise) = (date.since(Time::ZERO).as_millis(), crate::random_hex::<9>());
    let time = format!("{:08x}-{:04x}", millis >> 16, millis & 0xffff);
    format!("{time}-7{}-8{}-{}", &noise[..3], &noise[3..6], &noise[6..])
}

/// Either this machine's clock is wrong, or the cluster's clocks have been set back and it refuses the date that they show.
fn key_after_refusal(refused: Time, now: Time) -> String {
    let agrees = refused.since(now).max(now.since(refused)) < MAX_DATE_ERROR;
    if agrees { crate::random_hex::<16>() } else { uuid_v7(now) }
}

/// As many of a session's tokens as fit a header.
fn first_tokens(held: &str) -> &str {
    let mut commas = held.match_indices(',').map(|(at, _)| at);
    &held[..commas.find(|&at| at > MAX_HEADER).unwrap_or(held.len())]
}

/// Puts an answer's token in place of those that its request `sent`. Other calls' tokens stay (rule 13).
fn replace_tokens(session: &Path, sent: &str, token: Option<&str>) -> Result<()> {
    let _lock = lock(&session.with_extension("lock"))?;
    let held = read_file(session)?.unwrap_or_default();
    let is_kept =
        |held: &&str| !held.is_empty() && Some(*held) != token && !sent.split(',').any(|sent| sent == *held);
    write_file(session, &Vec::from_iter(held.split(',').filter(is_kept).chain(token)).join(","))
}

/// The URLs of those that are up.
pub fn gateways(status: &Status) -> Result<Vec<String>> {
    let up = status.roles.iter().filter(|role| role.role == Role::Gateway && role.up);
    let urls: Vec<_> = up.filter_map(|role| status.map.nodes.get(&role.node)?.url.clone()).collect();
    ensure!(!urls.is_empty(), "no gateway is up; see `hence status`");
    Ok(urls)
}

fn http(authority: Option<PathBuf>) -> Result<ureq::Agent> {
    let mut tls = TlsConfig::builder();
    if let Some(path) = authority {
        let unreadable = || format!("cannot read a certificate from {}", path.display());
        let pem = std::fs::read(&path).with_context(unreadable)?;
        let mut authorities = Vec::new();
        for item in parse_pem(&pem) {
            if let PemItem::Certificate(authority) = item.with_context(unreadable)? {
                authorities.push(authority);
            }
        }
        anyhow::ensure!(!authorities.is_empty(), unreadable());
        tls = tls.root_certs(RootCerts::new_with_certs(&authorities));
    }
    let config =
        ureq::Agent::config_builder().http_status_as_error(false).proxy(None).tls_config(tls.build());
    Ok(config.timeout_connect(Some(Duration::from_secs(2))).timeout_global(Some(GIVE_UP)).build().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_key_gives_way_to_one_with_the_clusters_date_unless_it_had_that() {
        let now = Time::from_millis(0x0123_4567_89ab);
        assert!(key_after_refusal(now - Duration::from_secs(7200), now).starts_with("01234567-89ab-7"));
        assert!(!key_after_refusal(now - Duration::from_secs(1), now).contains('-'));
    }
}
