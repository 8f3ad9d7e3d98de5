//! The clients who run [errands](crate::errand). Most never retry, so they keep coming during an outage.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use fastrand::Rng;
use hence_bench::Target;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::caller::{ATTEMPT_LIFE, Caller, GIVE_UP, short_timeout};
use super::http::{Gateway, Request, Response};
use super::{OtherKeys, Phase};
use crate::errand::{Deed, Errand};
use crate::history::{Event, Recording};

pub const NEIGHBOUR: &str = "neighbour";
const DOERS: usize = 4;
const RACES: usize = 40;
const TALLIES: usize = 8;
const ADDS: i64 = 13;
const CONNECTIONS: usize = 300;
const TICKETS_A_REQUEST: usize = 500;
/// A baton that is held up is dropped, and the next one tried.
const LAP_LIFE: Duration = Duration::from_secs(1);
/// A gateway's machine may be gone for good, and must not use up the audit's time.
const COUNT_LIFE: Duration = Duration::from_secs(2);

pub struct Errands {
    name: String,
    caller: Rc<Caller>,
    home: Vec<Gateway>,
    next_door: Option<Vec<Gateway>>,
    /// The ways into the witness app with a key that must not work.
    back_doors: Vec<(Deed, Vec<Gateway>)>,
    tickets: Cell<usize>,
}

impl Errands {
    pub fn new(name: String, caller: Rc<Caller>, target: &Target, keys: &OtherKeys) -> Result<Errands> {
        let door = |app: &str, key: &String| {
            Gateway::all(
                &Target { app: app.to_owned(), key: Some(key.clone()), ..target.clone() },
                CONNECTIONS,
            )
        };
        let bad_keys = [
            (Deed::UnknownKey, &Some("unknown".to_owned())),
            (Deed::RevokedKey, &keys.revoked_key),
            (Deed::NeighboursKey, &keys.neighbour_key),
        ];
        let back_doors = bad_keys.into_iter().filter_map(|(deed, key)| Some((deed, key.as_ref()?)));
        Ok(Errands {
            name,
            caller,
            home: Gateway::all(target, CONNECTIONS)?,
            next_door: keys.neighbour_key.as_ref().map(|key| door(NEIGHBOUR, key)).transpose()?,
            back_doors: back_doors
                .map(|(deed, key)| Ok((deed, door(&target.app, key)?)))
                .collect::<Result<_>>()?,
            tickets: Cell::new(0),
        })
    }

    pub fn open(self: &Rc<Self>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
        for _ in 0..DOERS {
            let (errands, mut rng) = (self.clone(), rng.fork());
            tasks.spawn_local(async move {
                while errands.rest(rng.u64(..300)).await {
                    errands.do_deed(&mut rng).await;
                }
            });
        }
        let errands = self.clone();
        tasks.spawn_local(async move {
            while errands.rest(5).await {
                if let Phase::ClockAhead { seconds } = errands.phase() {
                    errands.punch_after_jump(seconds).await;
                }
            }
        });
        let errands = self.clone();
        tasks.spawn_local(async move {
            let mut races = JoinSet::new();
            while errands.rest(10).await {
                while races.try_join_next().is_some() {}
                if races.len() < RACES && (errands.caller.phase() == Phase::Racing || fastrand::u8(..20) == 0)
                {
                    races.spawn_local(errands.clone().race());
                }
            }
            races.join_all().await;
        });
        let errands = self.clone();
        tasks.spawn_local(async move {
            let mut lap = 0;
            while errands.rest(40).await {
                lap += 1;
                let _ = timeout(LAP_LIFE, errands.pass_baton(lap)).await;
            }
        });
        let errands = self.clone();
        tasks.spawn_local(async move {
            while errands.rest(15).await {
                let _ = timeout(LAP_LIFE, errands.chase_baton()).await;
            }
        });
        for gateway in 0..self.home.len() {
            let errands = self.clone();
            tasks.spawn_local(async move {
                while errands.rest(5).await {
                    if errands.phase() == Phase::Tallying {
                        errands.tally(gateway).await;
                    }
                }
            });
        }
        for _ in 0..2 {
            let errands = self.clone();
            tasks.spawn_local(async move {
                while errands.rest(50).await {
                    errands.write_late().await;
                }
            });
        }
    }

    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let errands = self.clone();
        tasks.spawn_local(async move {
            for first in (0..errands.tickets.get()).step_by(TICKETS_A_REQUEST) {
                let Some(counts) = errands.count(&errands.home, first).await else { return };
                errands.note(Errand::Count { first, counts });
            }
            if let Some(next_door) = &errands.next_door
                && let Some(counts) = errands.count(next_door, 0).await
            {
                errands.note(Errand::CountNextDoor { counts });
            }
        });
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn any_gateway(&self) -> &Gateway {
        &self.home[fastrand::usize(..self.home.len())]
    }

    /// One attempt, at any gateway.
    pub async fn ask_neighbour(&self, request: Request<'_>) -> Option<Response> {
        send(self.next_door.as_ref()?, request).await
    }

    pub fn phase(&self) -> Phase {
        self.caller.phase()
    }

    pub fn listing(&self) -> &super::streams::Listing {
        self.caller.listing()
    }

    pub fn recording(&self) -> &Recording {
        self.caller.recording()
    }

    /// Sends the request with one key until it gets a 200, and returns its result and token. Any other final
    /// answer is a mishap, and so is having none long after the run has ended.
    pub async fn insist<T: DeserializeOwned>(&self, request: Request<'_>) -> Option<(T, String)> {
        self.insist_as(|| None, Request { key: &uuid::Uuid::now_v7().to_string(), ..request }).await
    }

    /// The same, with the request's own key. Each attempt has the `jwt` that is made for it, or else the app's key.
    pub async fn insist_as<T: DeserializeOwned>(
        &self,
        jwt: impl Fn() -> Option<String>,
        request: Request<'_>,
    ) -> Option<(T, String)> {
        let attempt = async || match jwt() {
            Some(jwt) => self.any_gateway().send_as(&jwt, request).await.ok(),
            None => send(&self.home, request).await,
        };
        let began = Instant::now();
        let mut complaint = "no final answer".to_owned();
        while !self.caller.is_stopping() || began.elapsed() < GIVE_UP {
            match timeout(COUNT_LIFE, attempt()).await.ok().flatten() {
                None | Some(Response { status: 429 | 500.., .. }) => sleep(Duration::from_millis(50)).await,
                Some(Response { status, token, body }) => match serde_json::from_str(&body) {
                    Ok(result) if status == 200 => return Some((result, token)),
                    _ => {
                        complaint = format!("{status} {body}");
                        break;
                    }
                },
            }
        }
        let (function, now) = (request.function, self.recording().since(0));
        self.recording().add(&Event::Mishap(format!("at {now:.1?}, `{function}` got {complaint}")));
        None
    }

    /// One attempt, which may still be applied once it has been given up. Any final answer but a 200 is a mishap.
    pub async fn attempt<T: DeserializeOwned>(
        &self,
        function: &str,
        arguments: serde_json::Value,
        token: &str,
    ) -> Option<(T, String)> {
        let request = Request { function, arguments: &arguments.to_string(), token, ..Request::default() };
        let Response { status, token, body } =
            timeout(COUNT_LIFE, send(&self.home, request)).await.ok()??;
        match (status, serde_json::from_str(&body)) {
            (200, Ok(result)) => return Some((result, token)),
            (429 | 500.., _) => {}
            _ => self.recording().add(&Event::Mishap(format!("`{function}` got {status} {body}"))),
        }
        None
    }

    /// Pauses, and says whether to go on.
    pub async fn rest(&self, milliseconds: u64) -> bool {
        sleep(Duration::from_millis(milliseconds)).await;
        while self.caller.phase() == Phase::Lull {
            sleep(Duration::from_millis(10)).await;
        }
        !self.caller.is_stopping()
    }

    async fn do_deed(&self, rng: &mut Rng) {
        use Deed::*;
        let (back_deed, back_door) = &self.back_doors[rng.usize(..self.back_doors.len())];
        let cheap = [
            AncientKey,
            KeyOfOtherGuard,
            KeyOfOtherApp,
            *back_deed,
            NoSuchFunction,
            BadJson,
            ForgedToken,
            WriteInQuery,
            WithoutGuard,
            TooDeep,
            Hang,
            ShortTimeout,
            Abandoned,
            Unawaited,
            Unawaited,
            UnawaitedError,
            WriteInMemo,
            LateFamily,
        ];
        let deed = match rng.usize(..400) {
            dear @ 0..3 => [Spin, TooLargeWrites, TooLargeBody][dear],
            3..200 => cheap[rng.usize(..cheap.len())],
            _ => Keyless,
        };
        let function = match deed {
            NoSuchFunction => "missing",
            KeyOfOtherGuard => "guardedPunch",
            WriteInQuery => "punchInQuery",
            WithoutGuard => "punchWithoutGuard",
            TooDeep => "punchTooDeep",
            Hang => "punchAndHang",
            Unawaited => "punchLater",
            UnawaitedError => "punchAndThrowLater",
            WriteInMemo => "punchInMemo",
            LateFamily => "punchAndDeclare",
            Spin => "punchAndSpin",
            TooLargeWrites => "punchTooHard",
            _ => "punch",
        };
        let ticket = self.new_ticket();
        let padding = "x".repeat(if deed == TooLargeBody { 4 << 20 } else { 0 });
        let mut arguments = json!({"ticket": self.id_of(ticket), "padding": padding}).to_string();
        let (mut key, mut token) = (String::new(), String::new());
        match deed {
            BadJson => arguments.push('}'),
            AncientKey => key = ancient_key(),
            KeyOfOtherGuard => key.clone_from(&self.name),
            KeyOfOtherApp => {
                let Some(next_door) = &self.next_door else { return };
                key = uuid::Uuid::now_v7().to_string();
                let arguments = r#"{"ticket": "next door"}"#;
                send(next_door, Request { function, arguments, key: &key, ..Request::default() }).await;
            }
            ForgedToken => match self.read_lap(&self.home, "").await {
                Some((_, true_token)) => token = forge(true_token, rng),
                None => return,
            },
            _ => {}
        }
        let request =
            Request { function, arguments: &arguments, token: &token, key: &key, ..Request::default() };
        let sent = self.caller.recording().now();
        let response = match deed {
            ShortTimeout => {
                let gateway = &self.home[rng.usize(..self.home.len())];
                let exchange = gateway.send_http2(request, Some(short_timeout()));
                timeout(ATTEMPT_LIFE, exchange).await.ok().and_then(Result::ok)
            }
            Abandoned => timeout(short_timeout(), send(&self.home, request)).await.ok().flatten(),
            _ => send(if deed == *back_deed { back_door } else { &self.home }, request).await,
        };
        let (status, body) = response.map(|response| (response.status, response.body)).unzip();
        self.note(Errand::Deed { deed, ticket, sent, status, body: body.unwrap_or_default() });
    }

    /// Sends one write whose key is dated so many seconds ahead of this machine's clock.
    async fn punch_after_jump(&self, seconds: i64) {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let date = now.as_secs().saturating_add_signed(seconds);
        let key = &uuid::Uuid::new_v7(uuid::Timestamp::from_unix(uuid::NoContext, date, now.subsec_nanos()))
            .to_string();
        let (ticket, sent) = (self.new_ticket(), self.recording().now());
        let arguments = &json!({"ticket": self.id_of(ticket)}).to_string();
        let response =
            send(&self.home, Request { function: "punch", arguments, key, ..Request::default() }).await;
        let (status, body) = response.map(|response| (response.status, response.body)).unzip();
        self.note(Errand::Deed {
            deed: Deed::KeyAfterJump,
            ticket,
            sent,
            status,
            body: body.unwrap_or_default(),
        });
    }

    /// A 409 says that the other has the key, so that must stay true. The loser keeps asking for as long
    /// as the winner has no answer, which is just when a failover might let it in after all.
    async fn race(self: Rc<Self>) {
        let (first, key) = (self.tickets.replace(self.tickets.get() + 2), uuid::Uuid::now_v7().to_string());
        let answered = Cell::new(0);
        let rival = async |ticket, other| {
            let arguments = json!({"ticket": self.id_of(ticket)}).to_string();
            let request =
                Request { function: "punch", arguments: &arguments, key: &key, ..Request::default() };
            for attempt in 0.. {
                let sent = self.caller.recording().now();
                let status = send(&self.home, request).await.map(|response| response.status);
                self.note(Errand::Rival { ticket, other, sent, status });
                answered.set(answered.get() + usize::from(attempt == 0));
                if answered.get() == 2 || status != Some(409) {
                    break;
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::join!(rival(first, first + 1), rival(first + 1, first));
    }

    /// See [`Errand::LateWrite`]. The late request's snapshot usually holds the second edit, and must not count.
    async fn write_late(&self) -> Option<()> {
        let (id, sent) = (format!("{}/{}", self.name, fastrand::u64(..)), self.recording().now());
        let step = async |function, add: &[&str], draft: &str, token: &str| {
            let arguments = &json!({"id": id, "add": add, "draft": draft}).to_string();
            self.insist::<Option<Vec<String>>>(Request { function, arguments, token, ..Request::default() })
                .await
        };
        let (_, old) = step("edit", &["first", "both"], "first", "").await?;
        let (_, second) = step("edit", &["both", "second"], "second", &old).await?;
        sleep(Duration::from_millis(fastrand::u64(..80))).await;
        let undo = if fastrand::bool() { "undoSeen" } else { "undoSeenElsewhere" };
        let (_, late) = step(undo, &[], "", &old).await?;
        // At once the writes come by reference, and later from the stores.
        for pause in [0, 60] {
            sleep(Duration::from_millis(pause)).await;
            let (left, _) = step("edits", &[], "", &format!("{second},{late}")).await?;
            self.note(Errand::LateWrite { sent, left: left.unwrap_or_default() });
        }
        Some(())
    }

    /// See [`Errand::Tally`]. One gateway takes it all, so that one cache does. A call that fails ends it.
    async fn tally(self: &Rc<Self>, gateway: usize) -> Option<()> {
        let (name, sent) = (fastrand::u64(..), self.recording().now());
        let ids: Vec<_> = (0..TALLIES).map(|tally| format!("{}/{name}/{tally}", self.name)).collect();
        let call = |function: &'static str, ids: &[String], token: String| {
            let (errands, arguments) = (self.clone(), json!(ids).to_string());
            spawn_local(async move {
                let request =
                    Request { function, arguments: &arguments, token: &token, ..Request::default() };
                send(&errands.home[gateway..=gateway], request).await.filter(|answer| answer.status == 200)
            })
        };
        call("punches", &ids, String::new());
        sleep(Duration::from_millis(15)).await;
        // A barrier puts the later misses ahead of a cache that lags.
        let first = call("punchAllForAll", &ids, String::new()).await.ok()??.token;
        let mut adds = Vec::new();
        for add in 1..ADDS {
            adds.push(call("punchAll", &ids, String::new()));
            if add % 4 == 0 {
                ids.chunks(1).for_each(|id| drop(call("punches", id, String::new())));
            }
            sleep(Duration::from_millis(4)).await;
        }
        let mut tokens = vec![first];
        for add in adds {
            tokens.push(add.await.ok()??.token);
        }
        // Until the frontier has passed them, a token's writes do not come from the cache.
        sleep(Duration::from_millis(300)).await;
        let answer = call("punches", &ids, tokens.join(",")).await.ok()??;
        self.note(Errand::Tally { sent, adds: ADDS, counts: serde_json::from_str(&answer.body).ok()? });
        Some(())
    }

    async fn pass_baton(&self, lap: u64) -> Option<Response> {
        let arguments = json!({"baton": self.name, "lap": lap}).to_string();
        let request = Request { function: "pass", arguments: &arguments, ..Request::default() };
        let cause = send(&self.home, request).await.filter(|response| response.status == 200)?;
        send(self.next_door.as_ref()?, Request { token: &cause.token, ..request }).await
    }

    async fn chase_baton(&self) -> Option<()> {
        let sent = self.caller.recording().now();
        let (effect, token) = self.read_lap(self.next_door.as_ref()?, "").await?;
        let (cause, _) = self.read_lap(&self.home, &token).await?;
        self.note(Errand::Baton { sent, effect, cause });
        Some(())
    }

    async fn read_lap(&self, door: &[Gateway], token: &str) -> Option<(u64, String)> {
        let arguments = json!({"baton": self.name}).to_string();
        let response =
            send(door, Request { function: "lap", arguments: &arguments, token, ..Request::default() })
                .await?;
        Some((serde_json::from_str(&response.body).ok()?, response.token))
    }

    async fn count(&self, door: &[Gateway], first: usize) -> Option<Vec<i64>> {
        let ids: Vec<_> = (first..first + TICKETS_A_REQUEST).map(|ticket| self.id_of(ticket)).collect();
        let arguments = json!(ids).to_string();
        let began = Instant::now();
        while began.elapsed() < GIVE_UP {
            let request = Request { function: "punches", arguments: &arguments, ..Request::default() };
            let response = timeout(COUNT_LIFE, send(door, request)).await.ok().flatten();
            match response.and_then(|response| serde_json::from_str(&response.body).ok()) {
                None => sleep(Duration::from_millis(500)).await,
                counts => return counts,
            }
        }
        None
    }

    /// The audit reads how often it was punched.
    pub fn new_ticket(&self) -> usize {
        self.tickets.replace(self.tickets.get() + 1)
    }

    pub fn id_of(&self, ticket: usize) -> String {
        format!("{}/{ticket}", self.name)
    }

    pub fn note(&self, errand: Errand) {
        self.caller.recording().add(&Event::Errand(errand));
    }
}

async fn send(door: &[Gateway], request: Request<'_>) -> Option<Response> {
    timeout(ATTEMPT_LIFE, door[fastrand::usize(..door.len())].send(request)).await.ok()?.ok()
}

fn ancient_key() -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let yesterday = uuid::Timestamp::from_unix(uuid::NoContext, now.as_secs() - 86_400, 0);
    uuid::Uuid::new_v7(yesterday).to_string()
}

/// Changes one character. Not the last, some of whose bits may mean nothing.
fn forge(mut token: String, rng: &mut Rng) -> String {
    let place = rng.usize(..token.len() - 1);
    token.replace_range(place..=place, if &token[place..=place] == "A" { "B" } else { "A" });
    token
}
