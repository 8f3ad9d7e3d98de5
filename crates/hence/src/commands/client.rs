//! The command line as a client, through a gateway like any other.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_causal::Time;
use hence_wire::message::admin::Status;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http::HeaderValue;

use super::way::{Gateway, Way};
use crate::cluster::{Cluster, lock, read_file, write_file};

const GIVE_UP: Duration = Duration::from_secs(30);
const HEDGE_AFTER: Duration = Duration::from_secs(5);
/// How many may be under way at once. Two machines may be frozen or cut off.
const MAX_ATTEMPTS: usize = 3;
/// Clocks that differ by less than this agree.
const MAX_DATE_ERROR: Duration = Duration::from_secs(30);
/// Each call that runs beside others leaves a token, and proxies and gateways take only so long a header.
const MAX_HEADER: usize = 6000;
/// A batch of a stream may be larger than any other result.
const MAX_ANSWER: u64 = 32 << 20;
const TOO_MANY_MISSES: &str = "too_many_misses";

/// Calls one app. Its clones share their connections.
#[derive(Clone)]
pub struct Client {
    app: String,
    key: String,
    /// In the order in which they are tried.
    gateways: Vec<Gateway>,
    /// A load balancer may have made attempts of its own, so only a gateway can say that a key was never used.
    may_be_balanced: bool,
    receipt_life: Duration,
}

#[derive(Default)]
pub struct Request<'a> {
    pub function: &'a str,
    pub arguments: &'a str,
    pub idempotency_key: Option<String>,
    pub user: Option<&'a HeaderValue>,
    /// It does no harm if it is applied twice, so its key needs no date, and nobody need know that key.
    pub is_idempotent: bool,
    /// Its sender would rather ask for less than wait for caches to have all that it reads.
    pub is_divisible: bool,
    /// Is told what went wrong with an attempt, before the next.
    pub on_retry: Option<&'a dyn Fn(&str)>,
}

/// Where a session's tokens are kept, with commas between them.
pub enum Session {
    /// Other commands may use it at the same time.
    File(PathBuf),
    Memory(String),
}

impl Default for Session {
    fn default() -> Session {
        Session::Memory(String::new())
    }
}

impl Session {
    fn tokens(&self) -> Result<String> {
        match self {
            Session::File(path) => Ok(read_file(path)?.unwrap_or_default()),
            Session::Memory(tokens) => Ok(tokens.clone()),
        }
    }

    /// Puts an answer's token in place of those that its request `sent`. Other calls' tokens stay (rule 13).
    fn replace(&mut self, sent: &str, token: Option<&str>) -> Result<()> {
        let is_kept = |held: &&str| {
            !held.is_empty() && Some(*held) != token && !sent.split(',').any(|sent| sent == *held)
        };
        let replaced = |held: &str| Vec::from_iter(held.split(',').filter(is_kept).chain(token)).join(",");
        match self {
            Session::File(path) => {
                let _lock = lock(&path.with_extension("lock"))?;
                write_file(path, &replaced(&read_file(path)?.unwrap_or_default()))?;
            }
            Session::Memory(tokens) => *tokens = replaced(tokens),
        }
        Ok(())
    }
}

/// An answer that ends a call.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
struct Problem {
    code: String,
    detail: String,
}

pub fn has_code(error: &anyhow::Error, code: &str) -> bool {
    error.downcast_ref::<Problem>().is_some_and(|it| it.code == code)
}

/// Whether a [divisible](Request::is_divisible) request might succeed if it asked for less.
pub fn may_be_too_large(error: &anyhow::Error) -> bool {
    has_code(error, "function_error") || has_code(error, TOO_MANY_MISSES)
}

impl Client {
    /// An `internal` one may call any function, as the app's own functions can.
    pub fn new(cluster: &Cluster, status: &Status, app: &str, internal: bool, way: Way) -> Result<Client> {
        let key =
            if internal { super::keys::internal } else { super::keys::usual }(cluster, &status.map, app)?;
        let (may_be_balanced, receipt_life) = (way.may_be_balanced(), status.map.settings.receipt_life);
        let gateways = way.gateways(cluster, status, GIVE_UP)?;
        Ok(Client { app: app.into(), key, gateways, may_be_balanced, receipt_life })
    }

    /// The one with this number, of several that work side by side. They begin at different gateways.
    pub fn worker(&self, number: usize) -> Client {
        let mut worker = self.clone();
        worker.gateways.rotate_left(number % self.gateways.len());
        worker
    }

    /// Tries until the outcome is known or time is up. Returns the result, as JSON.
    pub fn call(&mut self, request: Request, session: &mut Session) -> Result<String> {
        let Client { app, key, gateways, may_be_balanced, receipt_life } = self;
        let Request { function, arguments, idempotency_key, user, is_idempotent, is_divisible, on_retry } =
            request;
        let idempotency_key = idempotency_key.or_else(|| is_idempotent.then(crate::random_hex::<16>));
        let unknown = |problem: &str, key: &str| match is_idempotent {
            true if problem.contains("certificate") => {
                format!(
                    "no gateway is trusted ({problem}): set HENCE_GATEWAY to their URL, and HENCE_AUTHORITY to their signer's file"
                )
            }
            true => format!("no gateway has answered ({problem})"),
            false => format!("the outcome is unknown ({problem}); call again with --idempotency-key {key}"),
        };
        let (may_be_retry, on_retry) = (idempotency_key.is_some(), on_retry.unwrap_or(&|_| {}));
        let mut may_change_key = !may_be_retry && !*may_be_balanced;
        // A key that has no date would count as new once its receipt has gone.
        let give_up_undated = GIVE_UP.min(*receipt_life / 2);
        let (date, mut give_up) = (hence_net::wall(), if may_be_retry { give_up_undated } else { GIVE_UP });
        let mut idempotency_key = idempotency_key.unwrap_or_else(|| uuid_v7(date));
        let call_path = format!("call/{}", utf8_percent_encode(function, NON_ALPHANUMERIC));

        let began = hence_net::now();
        let (mut attempts, mut problem) = (Attempts::new(gateways.len()), String::new());
        let mut is_in_doubt = false;
        loop {
            if (!is_in_doubt || hence_net::now().since(began) <= give_up)
                && let Some(gateway) = attempts.free_gateway()
            {
                let Gateway { url, origin, http } = &gateways[gateway];
                let held = session.tokens()?;
                let tokens = first_tokens(&held).to_owned();
                // Too many for one header are first joined, a part at a time.
                let is_call = tokens.len() == held.len();
                let path = if is_call { &call_path } else { "session" };
                let mut request = (http.post(format!("{origin}/v1/apps/{app}/{path}")))
                    .header("Authorization", format!("Bearer {key}"))
                    .header("Idempotency-Key", idempotency_key.as_bytes())
                    .header("Hence-Session", &tokens);
                if let Some(user) = user {
                    request = request.header("Hence-User", user);
                }
                let arguments = arguments.to_owned();
                is_in_doubt |= attempts.under_way > 0;
                attempts.start(gateway, url.clone(), move || {
                    let mut answer = request.send(arguments)?;
                    Ok((
                        answer.body_mut().with_config().limit(MAX_ANSWER).read_to_string()?,
                        answer,
                        tokens,
                        is_call,
                    ))
                });
            }
            ensure!(attempts.under_way > 0, unknown(&problem, &idempotency_key));
            problem = match attempts.wait() {
                None => continue,
                Some(Ok((body, answer, tokens, is_call))) => {
                    if let Some(token) = answer.headers().get("Hence-Session") {
                        // A read-only folder makes each call a session of its own.
                        let replaced = session.replace(&tokens, Some(token.to_str()?));
                        if !is_call {
                            replaced?;
                            continue;
                        }
                    }
                    if answer.status() == 200 {
                        // It is the likeliest to answer the next call.
                        gateways.rotate_left(attempts.free.back().copied().unwrap_or_default());
                        return Ok(body);
                    }
                    let problem: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
                    let mut detail = problem["detail"].as_str().unwrap_or(&body).to_owned();
                    if matches!(problem["code"].as_str(), Some("lost_history" | "bad_token")) {
                        session.replace(&tokens, None).context(detail.clone())?;
                        detail += ". The next call begins a new session";
                    }
                    if let Some(now) = problem["now"].as_u64().filter(|_| may_change_key && !is_in_doubt) {
                        idempotency_key = key_after_refusal(date, Time::from_millis(now));
                        give_up = give_up_undated;
                        may_change_key = false;
                        continue;
                    }
                    let code = problem["code"].as_str().unwrap_or_default().to_owned();
                    match answer.status().as_u16() {
                        _ if is_divisible && code == TOO_MANY_MISSES => bail!(Problem { code, detail }),
                        408 | 429 | 500.. => detail,
                        422 => bail!(Problem { code, detail }),
                        _ if !is_in_doubt => bail!(Problem { code, detail }),
                        _ => bail!(unknown(&detail, &idempotency_key)),
                    }
                }
                Some(Err(error)) => format!("{error:#}"),
            };
            is_in_doubt = true;
            on_retry(&problem);
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

/// Hedged requests: a silent gateway may only be slow, so it is waited for while the next is asked.
struct Attempts<T> {
    /// The numbers of the gateways that have no attempt under way, the next first.
    free: VecDeque<usize>,
    under_way: usize,
    finish: Sender<(usize, Result<T>)>,
    finished: Receiver<(usize, Result<T>)>,
}

impl<T: Send + 'static> Attempts<T> {
    fn new(gateways: usize) -> Attempts<T> {
        let (finish, finished) = channel();
        Attempts { free: (0..gateways).collect(), under_way: 0, finish, finished }
    }

    fn free_gateway(&mut self) -> Option<usize> {
        self.free.pop_front_if(|_| self.under_way < MAX_ATTEMPTS)
    }

    fn start(&mut self, gateway: usize, url: String, attempt: impl FnOnce() -> Result<T> + Send + 'static) {
        let finish = self.finish.clone();
        self.under_way += 1;
        std::thread::spawn(move || _ = finish.send((gateway, attempt().context(url))));
    }

    /// How the next attempt to end does so, or `None` if it is time for another.
    fn wait(&mut self) -> Option<Result<T>> {
        let (gateway, outcome) = self.finished.recv_timeout(HEDGE_AFTER).ok()?;
        self.under_way -= 1;
        self.free.push_back(gateway);
        Some(outcome)
    }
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
