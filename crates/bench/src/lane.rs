//! One thread's share of a run: its users, its arrivals and its report.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fastrand::Rng;
use indicatif::ProgressBar;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tokio::task::spawn_local;
use tokio::time::{sleep, sleep_until};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::absent::Absent;
use crate::actions::Visit;
use crate::anomaly::Anomaly;
use crate::args::{Args, Part};
use crate::audit::{self, Written};
use crate::client::Client;
use crate::http::{Request, Response};
use crate::mix::Action;
use crate::pace::Pacer;
use crate::page::{self, Counts, digest};
use crate::population::{Population, STARS, Zipf};
use crate::proportions::Proportions;
use crate::report::{Class, Effort, Report, Run};
use crate::schedule::Schedule;
use crate::session::{Post, Session};
use crate::tally::Tally;
use crate::text::{self, Nonce};
use crate::{load, probe, threads};

const RATE_OF_A_THREAD: f64 = 8000.0;
const MAX_IN_FLIGHT: usize = 16_384;
/// About how many posts all lanes together keep exact counts of.
const TALLIED_POSTS: f64 = 30_000.0;
const RECENT_READERS: usize = 4096;
/// How many users are asked before an arrival counts as missed, when most are awaiting answers.
const DRAWS: usize = 16;
/// Lanes look for each other from this long before the start, so their clocks may differ by less than this.
const RENDEZVOUS: Duration = Duration::from_secs(1);

/// Runs this driver's lanes and adds up their reports.
pub fn run_all(args: &Args) -> Result<Report> {
    let Args { drivers, traffic, data, .. } = args;
    let schedule = Schedule::new(traffic);
    let alone = drivers.driver.count == 1;
    ensure!(alone || drivers.start_at.is_some(), "several drivers need a common --start-at");
    ensure!(
        load::has_announced(args, load::ALL_LOADED)?,
        "run `hence bench load` with the same data options first"
    );
    let enough = if alone { (schedule.peak_rate() / RATE_OF_A_THREAD).ceil().max(1.0) as u32 } else { 1 };
    let threads = drivers.threads.unwrap_or(enough);
    let start_ms = drivers.start_at.map_or(unix_time().as_millis() as u64 + 500, |seconds| seconds * 1000);
    let run = Run {
        start_ms,
        // Nine digits are easy to type, and survive readers of JSON that have only floats.
        traffic_seed: traffic.traffic_seed.unwrap_or(xxh3_64(&start_ms.to_le_bytes()) % 1_000_000_000),
        proportions: Proportions::of(args, &schedule),
        warm_up_s: traffic.warm_up,
        seconds: schedule.length().as_secs() as u32 - traffic.warm_up,
        window_s: args.output.window,
        rate: traffic.rate,
        lanes: drivers.driver.count * threads,
        options: xxh3_64(format!("{data:?}{traffic:?}").as_bytes()),
    };
    ensure!(run.lanes <= args.present_users(), "there are more driver threads than present users");
    ensure!(traffic.cold == 0.0 || args.present_users() < data.users, "cold pages need --absent users");
    let wait =
        Duration::from_millis(run.start_ms).checked_sub(unix_time()).context("--start-at has passed")?;
    let start = Instant::now() + wait;
    let bar = threads::progress_bar(schedule.length().as_secs());
    let reports = threads::each(drivers.driver, threads, async |part| {
        if drivers.pin {
            threads::pin(part.index % threads)?;
        }
        Lane::new(args, part, &run, start).await?.run(&schedule, &bar).await
    });
    bar.finish_and_clear();
    Report::combine(reports?)
}

pub struct Lane {
    pub args: Args,
    pub part: Part,
    pub population: Population,
    pub client: Rc<Client>,
    /// In the nonces of this run's posts.
    pub run: u16,
    pub start: Instant,
    pub end: Instant,
    pub viral: Vec<Post>,
    pub report: RefCell<Report>,
    pub written: RefCell<Written>,
    tally_one_in: u64,
    activity: Zipf,
    absent: Absent,
    /// Of the present users, the most active first. A session is taken out while it awaits an answer.
    sessions: RefCell<Vec<Option<Box<Session>>>>,
    recent_readers: RefCell<VecDeque<u32>>,
    in_flight: Cell<usize>,
}

impl Lane {
    async fn new(args: &Args, part: Part, run: &Run, start: Instant) -> Result<Rc<Lane>> {
        let (population, schedule) = (Population::new(&args.data), Schedule::new(&args.traffic));
        let slots = part.size(args.present_users());
        let session = |slot| {
            let user = population.by_activity(part.member(slot));
            Some(Box::new(Session::new(user, population.name(user))))
        };
        let additions = schedule.requests() * args.traffic.mix.share(&[Action::React, Action::Reply]);
        let mut lane = Lane {
            args: args.clone(),
            part,
            client: Rc::new(Client::new(&args.target, args.drivers.connections)?),
            run: (run.start_ms / 1000 % u64::from(u16::MAX)) as u16 + 1,
            start,
            end: start + schedule.length(),
            viral: Vec::new(),
            report: RefCell::new(Report::new(run.clone())),
            written: RefCell::new(Written::new(part)),
            tally_one_in: (additions / TALLIED_POSTS).ceil().max(1.0) as u64,
            activity: Zipf::new(slots, args.traffic.activity),
            absent: Absent::new(args, part),
            sessions: RefCell::new((0..slots).map(session).collect()),
            recent_readers: RefCell::default(),
            in_flight: Cell::new(0),
            population,
        };
        let _checks = lane.client.check_health();
        lane.post_viral(run).await?;
        lane.reserve_absent(run, &schedule).await?;
        if args.drivers.driver.count > 1 {
            lane.rendezvous(run).await?;
        }
        Ok(Rc::new(lane))
    }

    /// Makes a post under a key that every lane of the run uses, so that all learn the same id.
    async fn post_once(
        &self,
        run: &Run,
        name: &str,
        user: &str,
        nonce: Nonce,
        token: &str,
    ) -> Result<Response> {
        let key = format!("{name}-{}-{}", run.options, run.start_ms);
        let text = text::compose(nonce, user, "", self.args.data.text_bytes);
        let arguments = &json!({"user": user, "text": text}).to_string();
        let request =
            Request { function: "post", arguments, key: &key, token, affinity: user, is_traced: false };
        self.client.insist(request).await
    }

    /// A nonce that every lane of the run gives the post with this name.
    fn common_nonce(&self, run: &Run, name: &str) -> Nonce {
        Nonce::new(self.run, xxh3_64_with_seed(name.as_bytes(), run.options ^ run.start_ms))
    }

    /// Learns how many absent users earlier runs have reserved, and reserves the next for this one.
    /// Each run leaves the total in the nonce of a post, so the app itself remembers it.
    async fn reserve_absent(&self, run: &Run, schedule: &Schedule) -> Result<()> {
        let user = &self.population.name(format_args!("absent-from-{}", self.args.present_users()));
        let response = self.client.ask("timeline", &json!({"user": user}).to_string()).await?;
        let posts = page::timeline(response.body()).map_err(|anomaly| anyhow!("{anomaly:?}"))?;
        let earlier = posts.iter().filter(|post| post.nonce.run() != self.run);
        let reserved = earlier.map(|post| post.nonce.random() >> 16).max().unwrap_or(0);
        let total = self.absent.reserve(reserved, schedule.requests() * self.args.traffic.cold);
        self.post_once(run, &format!("absent-{total}"), user, Nonce::new(self.run, total << 16), "")
            .await
            .map(drop)
    }

    /// Fails unless every lane is about to start.
    /// A lane that ran at another time would take the others' posts and counts for anomalies.
    async fn rendezvous(&self, run: &Run) -> Result<()> {
        // The more drivers there are, the slower is the slowest.
        let from = self.start - RENDEZVOUS * (1 + self.args.drivers.driver.count / 8);
        if let Err(ready) = self.meet(run, "drivers", "", from..self.start).await? {
            bail!(
                "only {ready} of {} driver threads were ready in time: give every driver the same options, a \
                 --start-at that leaves it time to prepare, and a clock that is right",
                run.lanes
            );
        }
        Ok(())
    }

    /// Each lane reacts to one post, and waits for the others' reactions. Returns a token that covers every lane's
    /// `token`, or else how many lanes had come.
    pub async fn meet(
        &self,
        run: &Run,
        name: &str,
        token: &str,
        time: Range<Instant>,
    ) -> Result<Result<String, u32>> {
        let (user, name) = (&self.population.name("drivers"), format!("{name}-{}", run.lanes));
        let posted = self.post_once(run, &name, user, self.common_nonce(run, &name), "").await?;
        let id = page::created(posted.body()).map_err(|anomaly| anyhow!("{anomaly:?}"))?;
        let key = &format!("{id}-{}", self.part.index);
        let token =
            &if token.is_empty() { posted.token.clone() } else { format!("{},{token}", posted.token) };
        let arguments = &json!({"user": user, "post": id}).to_string();
        let request = Request { function: "thread", arguments, token, ..Request::default() };
        sleep_until(time.start.into()).await;
        self.client.insist(Request { function: "react", key, ..request }).await?;
        loop {
            sleep(RENDEZVOUS / 10).await;
            let response = self.client.insist(request).await?;
            let thread = page::thread(response.body(), id).map_err(|anomaly| anyhow!("{anomaly:?}"))?;
            let ready = thread.map_or(0, |thread| thread.post.counts.reactions);
            if Instant::now() >= time.end {
                return Ok(Err(ready));
            }
            if ready == run.lanes {
                return Ok(Ok(response.token));
            }
        }
    }

    async fn post_viral(&mut self, run: &Run) -> Result<()> {
        let mut token = String::new();
        for number in 0..self.args.traffic.viral_posts {
            let author = number % STARS;
            let user = self.population.name(author);
            let name = format!("viral-{number}");
            let nonce = self.common_nonce(run, &name);
            let response = self.post_once(run, &name, &user, nonce, &token).await?;
            let id = page::created(response.body()).map_err(|anomaly| anyhow!("{anomaly:?}"))?;
            let counts = Counts::default();
            self.report.get_mut().tallies.insert(digest(id), Tally::new(id.into(), counts));
            self.viral.push(Post { id: id.into(), author, nonce, counts });
            token = response.token;
        }
        // Users hear of these posts out of band, so they must be handed what that depends on.
        self.sessions.get_mut().iter_mut().flatten().for_each(|session| session.token.clone_from(&token));
        self.written.get_mut().began_with = token;
        Ok(())
    }

    async fn run(self: Rc<Self>, schedule: &Schedule, bar: &ProgressBar) -> Result<Report> {
        let _checks = self.client.check_health();
        let probe = spawn_local(probe::watch_visibility(self.clone()));
        let effort = spawn_local(self.clone().watch_effort(bar.clone()));
        let traffic = &self.args.traffic;
        let seed = self.report.borrow().run.traffic_seed;
        let mut rng = Rng::with_seed(xxh3_64_with_seed(&self.part.index.to_le_bytes(), seed));
        let share = 1.0 / traffic.requests_per_arrival() / f64::from(self.part.count);
        let pacer = Pacer::new()?;
        for at in schedule.arrivals(share, rng.fork()) {
            pacer.until(self.start + at).await?;
            self.arrive(self.start + at, rng.fork());
            // A lane that is behind never sleeps, yet must let its requests go out.
            tokio::task::consume_budget().await;
        }
        while self.in_flight.get() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
        probe.await??;
        let effort = effort.await?;
        self.report.borrow_mut().efforts.push(effort);
        self.report.borrow_mut().totals.retries = self.client.retries.get();
        self.report.borrow_mut().totals.held_back = self.client.held_back.get();
        bar.set_message("auditing");
        // The audit first reads with no token, so an answer that came late needs as long to become visible as any other.
        let settled = self.end.max(Instant::now()) + Duration::from_secs(traffic.settle.into());
        sleep_until(settled.max(self.end + audit::GRACE).into()).await;
        audit::audit(&self).await;
        Ok(self.report.borrow().clone())
    }

    fn arrive(self: &Rc<Self>, due: Instant, mut rng: Rng) {
        let action = self.args.traffic.mix.draw(rng.f64());
        let cold = rng.f64() < self.args.traffic.chance_of_cold(action);
        let session = match action {
            _ if self.in_flight.get() >= MAX_IN_FLIGHT => None,
            Action::Timeline | Action::Page if cold => Some((None, self.absent_session())),
            _ => self.idle_session(action, &mut rng).map(|(slot, session)| (Some(slot), session)),
        };
        let Some((slot, mut session)) = session else {
            self.report.borrow_mut().totals.unsent += 1;
            return self.record(Class::of(action), due, None);
        };
        self.in_flight.set(self.in_flight.get() + 1);
        let lane = self.clone();
        spawn_local(async move {
            lane.record(Class::SendLag, due, Some(due.elapsed()));
            let done = Visit { lane: &lane, session: &mut session, rng, due, cold }.act(action).await;
            if let Err(Some(anomaly)) = done {
                lane.note(anomaly);
            }
            lane.in_flight.set(lane.in_flight.get() - 1);
            let Some(slot) = slot else { return };
            if action == Action::Timeline {
                let mut readers = lane.recent_readers.borrow_mut();
                readers.truncate(RECENT_READERS - 1);
                readers.push_front(slot);
            }
            lane.sessions.borrow_mut()[slot as usize] = Some(session);
        });
    }

    /// A session for the next absent user. It is not kept, as the user does not call again.
    fn absent_session(&self) -> Box<Session> {
        let (rank, is_reused) = self.absent.next();
        self.report.borrow_mut().totals.absent_reused += u64::from(is_reused);
        let user = self.population.by_activity(rank);
        Box::new(Session::new(user, self.population.name(user)))
    }

    fn idle_session(&self, action: Action, rng: &mut Rng) -> Option<(u32, Box<Session>)> {
        let (mut sessions, readers) = (self.sessions.borrow_mut(), self.recent_readers.borrow());
        (0..DRAWS).find_map(|draw| {
            let mut slot = self.activity.draw(rng.f64());
            let sees_nothing = sessions[slot as usize].as_ref().is_some_and(|idle| idle.in_view.is_empty());
            // Among millions, most users have not read yet. One who just did acts in their place.
            if action.needs_post() && sees_nothing && draw < readers.len().min(DRAWS / 2) {
                slot = readers[rng.usize(..readers.len())];
            }
            Some((slot, sessions[slot as usize].take()?))
        })
    }

    async fn watch_effort(self: Rc<Self>, bar: ProgressBar) -> Effort {
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let mut effort = Effort { lane: self.part.index, cpu_s: 0.0, busiest: 0.0 };
        sleep_until(self.start.into()).await;
        while Instant::now() < self.end {
            let (began, cpu_before) = (Instant::now(), cpu_time());
            let timed = self.window(began).is_some();
            bar.set_position((began - self.start).as_secs());
            bar.set_message(if timed { "measuring" } else { "warming up" });
            sleep(Duration::from_secs(1)).await;
            if timed {
                let used = (cpu_time() - cpu_before).as_secs_f64();
                effort.cpu_s += used;
                effort.busiest = effort.busiest.max(used / began.elapsed().as_secs_f64());
            }
        }
        effort
    }

    /// The window of a request that was due then. `None` during the warm-up.
    pub fn window(&self, due: Instant) -> Option<usize> {
        let timed_from = self.start + Duration::from_secs(self.args.traffic.warm_up.into());
        let seconds = due.checked_duration_since(timed_from)?.as_secs();
        Some((seconds / u64::from(self.args.output.window)) as usize)
    }

    /// `None` is a miss.
    pub fn record(&self, class: Class, due: Instant, latency: Option<Duration>) {
        let windows = &mut self.report.borrow_mut().windows;
        if let Some((window, last)) = self.window(due).zip(windows.len().checked_sub(1)) {
            windows[window.min(last)].0[class as usize].record(latency);
        }
    }

    pub fn note(&self, mut anomaly: Anomaly) {
        anomaly.detail.insert_str(0, &format!("at {:.3} s, ", self.start.elapsed().as_secs_f64()));
        self.report.borrow_mut().anomalies.note(anomaly);
    }

    /// Changes the post's tally, if it is one of those that all lanes keep.
    pub fn tally(&self, post: &Post, change: impl FnOnce(&mut Tally)) {
        let (tallies, digest) = (&mut self.report.borrow_mut().tallies, digest(&post.id));
        if digest.is_multiple_of(self.tally_one_in) || tallies.contains_key(&digest) {
            change(tallies.entry(digest).or_insert_with(|| Tally::new(post.id.clone(), post.counts)));
        }
    }
}

fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
