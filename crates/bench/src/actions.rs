//! What a user does on one arrival, and what each answer must then look like.

use std::time::{Duration, Instant};

use fastrand::Rng;
use serde_json::{Value, json};

use crate::anomaly::{Anomaly, Kind};
use crate::archive::{self, OldThread};
use crate::audit::{Expected, GRACE};
use crate::balancer::Route;
use crate::client::{Miss, new_key};
use crate::http::{Request, Response};
use crate::lane::Lane;
use crate::mix::Action;
use crate::page::{self, Counts, Shown, THREAD_LENGTH, TIMELINE_LENGTH};
use crate::population::STARS;
use crate::report::{Class, Pages};
use crate::session::{Post, Session};
use crate::steps::{self, Timed};
use crate::text::{self, LOADED, Nonce};

/// How many posts of a timeline the user may go on to act on.
const IN_VIEW: usize = 4;

/// A visit ends early with an anomaly, or with `None` if a request was missed.
pub type Outcome<T = ()> = Result<T, Option<Anomaly>>;

pub struct Visit<'a> {
    pub lane: &'a Lane,
    pub session: &'a mut Session,
    pub rng: Rng,
    /// When the next request should have been sent.
    pub due: Instant,
    /// It is a read of what is unlikely to be cached: the user has been away, or opens an old thread.
    pub cold: bool,
}

impl Visit<'_> {
    pub async fn act(mut self, action: Action) -> Outcome {
        if self.cold && action == Action::Thread {
            match archive::any_thread(&self.lane.population, &mut self.rng) {
                Some(thread) => return self.old_thread(&thread).await,
                None => self.cold = false,
            }
        }
        let post = if action.needs_post() { self.choose_post(action) } else { None };
        match (action, post) {
            (Action::Post, _) => self.post().await,
            (Action::Follow | Action::Unfollow, _) => self.change_follows(action).await,
            (Action::Thread, Some(post)) => self.thread(&post, None).await,
            (Action::React, Some(post)) => self.react(&post).await,
            (Action::Reply, Some(post)) => self.reply(&post).await,
            (Action::Hide | Action::Block, Some(post)) => self.be_shut_out(action, &post).await,
            (Action::Page, _) => self.timeline(Action::Page, None).await,
            // A user with nothing in view to act on looks for something.
            _ => self.timeline(Action::Timeline, None).await,
        }
    }

    fn choose_post(&mut self, action: Action) -> Option<Post> {
        let private = Class::of(action) == Class::Barrier;
        if !private && self.rng.f64() < self.lane.args.traffic.viral_share {
            return self.rng.choice(&self.lane.viral).cloned();
        }
        let post = self.rng.choice(&self.session.in_view)?;
        let may_shut_out = post.author >= STARS && post.author != self.session.user;
        (!private || may_shut_out).then(|| post.clone())
    }

    /// `own` is a post that the user has just made.
    async fn timeline(&mut self, action: Action, own: Option<&str>) -> Outcome {
        let due = self.due;
        let response = self.send(action, json!({"user": self.session.name})).await?;
        let items = page::timeline(response.body())?;
        if self.lane.window(due).is_some() {
            self.count_page(&items, response.stats.misses);
        }
        if let Some(own) = own {
            self.find_own(own, &items, TIMELINE_LENGTH)?;
        }
        self.observe(&items)?;
        let (user, population) = (self.session.user, &self.lane.population);
        let circle = population.circle(user);
        let author = |item: &Shown| {
            let known = population.number(item.author).filter(|&by| by == user || circle.contains(by));
            known.ok_or_else(|| Kind::Stranger.because(format!("user {user} is shown {}", item.author)))
        };
        let authors = items.iter().map(author).collect::<Result<Vec<_>, _>>()?;
        self.session.in_view.clear();
        for _ in 0..IN_VIEW.min(items.len()) {
            let place = self.rng.usize(..items.len());
            let Shown { id, nonce, counts, .. } = items[place];
            self.session.in_view.push(Post { id: id.into(), author: authors[place], nonce, counts });
        }
        Ok(())
    }

    fn count_page(&self, items: &[Shown], misses: u64) {
        let totals = &mut self.lane.report.borrow_mut().totals;
        let pages = if self.cold { &mut totals.cold_pages } else { &mut totals.other_pages };
        *pages += Pages { count: 1, that_missed: u64::from(misses > 0), misses };
        totals.posts_shown += items.len() as u64;
        totals.new_posts_shown += items.iter().filter(|item| item.nonce.run() != LOADED).count() as u64;
    }

    async fn old_thread(&mut self, old: &OldThread) -> Outcome {
        let id = old.post.id();
        let response = self.open(&id).await?;
        let found = page::thread(response.body(), &id)?;
        // Earlier runs' hides and blocks are not known, but all came from authors on this user's timeline.
        let may_hide =
            |author| author >= STARS && self.lane.population.circle(self.session.user).contains(author);
        old.check(found.as_ref(), may_hide)?;
        let Some(thread) = found else { return Ok(()) };
        self.observe(&thread.replies)?;
        Ok(self.observe(&[thread.post])?)
    }

    /// `own` is a reply that the user has just made.
    async fn thread(&mut self, post: &Post, own: Option<&str>) -> Outcome {
        let response = self.open(&post.id).await?;
        let Some(thread) = page::thread(response.body(), &post.id)? else {
            return Err(self.vanished(&post.id));
        };
        if let Some(own) = own {
            // Replies that are hidden from this user may take up places among the newest.
            let hidden = (thread.post.counts.replies as usize).saturating_sub(thread.replies.len());
            self.find_own(own, &thread.replies, THREAD_LENGTH.saturating_sub(hidden))?;
        }
        self.observe(&thread.replies)?;
        Ok(self.observe(&[thread.post])?)
    }

    async fn open(&mut self, id: &str) -> Outcome<Response> {
        let mut arguments = json!({"user": self.session.name, "post": id});
        if self.rng.f64() < self.lane.args.traffic.recount {
            arguments["recount"] = true.into();
        }
        self.send(Action::Thread, arguments).await
    }

    /// A post just made must be listed, unless a full page of newer ones has pushed it out.
    fn find_own(&self, own: &str, items: &[Shown], full: usize) -> Result<(), Anomaly> {
        let is_older = |item: &Shown| item.nonce.run() != self.lane.run || self.session.has_seen(item);
        let pushed_out = items.len() >= full && !items.iter().any(is_older);
        if pushed_out || items.iter().any(|item| item.id == own) {
            return Ok(());
        }
        Err(Kind::OwnWriteMissing.because(format!("{} does not see {own}", self.session.name)))
    }

    fn observe(&mut self, items: &[Shown]) -> Result<(), Anomaly> {
        let tallies = &mut self.lane.report.borrow_mut().tallies;
        for item in items {
            let Some(tally) = tallies.get_mut(&item.digest) else { continue };
            tally.saw(item.counts);
            // A lone lane knows all that was sent, so it can catch a count that is too high only for a while.
            if self.lane.part.count == 1 {
                tally.check()?;
            }
        }
        self.session.observe(items)
    }

    async fn post(&mut self) -> Outcome {
        let (nonce, text) = self.compose("");
        let response = self.send(Action::Post, json!({"user": self.session.name, "text": text})).await?;
        let id = page::created(response.body())?;
        self.expect(Expected::Present { id: id.into(), nonce, token: self.session.token.clone() });
        if self.rereads() { self.timeline(Action::Timeline, Some(id)).await } else { Ok(()) }
    }

    async fn reply(&mut self, parent: &Post) -> Outcome {
        let (nonce, text) = self.compose(&parent.id);
        let arguments = json!({"user": self.session.name, "parent": parent.id, "text": text});
        let response = self.add_to(parent, Counts::REPLY, Action::Reply, arguments).await?;
        let id = page::created(response.body())?;
        self.expect(Expected::Present { id: id.into(), nonce, token: self.session.token.clone() });
        if self.rereads() { self.thread(parent, Some(id)).await } else { Ok(()) }
    }

    async fn react(&mut self, post: &Post) -> Outcome {
        let arguments = json!({"user": self.session.name, "post": post.id});
        self.add_to(post, Counts::REACTION, Action::React, arguments).await?;
        if self.rereads() { self.thread(post, None).await } else { Ok(()) }
    }

    async fn add_to(
        &mut self,
        post: &Post,
        added: Counts,
        action: Action,
        arguments: Value,
    ) -> Outcome<Response> {
        self.lane.tally(post, |tally| tally.sent = tally.sent.plus(added));
        let response = self.send(action, arguments).await;
        // Even without an answer, the audit needs a token that covers the post and the counts that were seen.
        self.lane.tally(post, |_| self.lane.written.borrow_mut().cover(self.session));
        let response = response?;
        // Other lanes begin to audit at a fixed time, however late this one's answers are.
        if Instant::now() < self.lane.end + GRACE {
            self.lane.tally(post, |tally| tally.acknowledged = tally.acknowledged.plus(added));
        }
        self.session.added(post, added);
        Ok(response)
    }

    async fn change_follows(&mut self, action: Action) -> Outcome {
        let (user, circle) = (&self.session.name, self.lane.population.circle(self.session.user));
        let mut pick =
            |accounts: &[u32]| self.lane.population.name(accounts[self.rng.usize(..accounts.len())]);
        let arguments = match action {
            Action::Follow => json!({"user": user, "targets": [pick(circle.prospects())]}),
            _ => json!({"user": user, "target": pick(circle.followed())}),
        };
        self.send(action, arguments).await.map(drop)
    }

    /// The post's author hides it from this user, or blocks them, and the user looks again at once.
    async fn be_shut_out(&mut self, action: Action, post: &Post) -> Outcome {
        let (author, user) = (self.lane.population.name(post.author), self.session.name.clone());
        let arguments = match action {
            Action::Hide => json!({"user": author, "post": post.id, "from": user}),
            _ => json!({"user": author, "target": user}),
        };
        self.session.in_view.retain(|other| other.author != post.author);
        // The user keeps the token from before, so that only the barrier can make the next look right.
        let token = self.session.token.clone();
        self.send(action, arguments).await.inspect_err(|_| self.session.unsure = true)?;
        self.session.token = token;
        match action {
            Action::Hide => self.session.hide(&post.id),
            _ => self.session.block(author),
        }
        self.expect(Expected::Hidden { id: post.id.clone(), from: user.clone() });
        self.session.strays = true;
        let response = self.send(Action::Thread, json!({"user": user, "post": post.id})).await?;
        match page::thread(response.body(), &post.id)? {
            Some(_) => Err(Some(Kind::Privacy.because(format!("{user} opens {} after a barrier", post.id)))),
            None => Ok(()),
        }
    }

    /// Sends one request of this session, times it, and wants a 200.
    async fn send(&mut self, action: Action, arguments: Value) -> Outcome<Response> {
        let (lane, class) = (self.lane, Class::of(action));
        let (arguments, due) = (arguments.to_string(), self.due);
        let answer = self.attempt(action, &arguments).await;
        self.due = Instant::now();
        let latency = answer.is_ok().then(|| self.due - due);
        lane.record(class, due, latency);
        if self.cold {
            lane.record(Class::Cold, due, latency);
        }
        if let Err(Miss::Refused) = answer {
            lane.record(Class::Refusal, due, Some(self.due - due));
        }
        if let (Ok(response), Some(window)) = (&answer, lane.window(due))
            && !response.timing.is_empty()
        {
            lane.report.borrow_mut().timed.push(Timed {
                class,
                is_cold: self.cold,
                window,
                gateway: response.gateway,
                misses: response.stats.misses,
                took: steps::millis(self.due - due),
                steps: steps::parse(&response.timing),
            });
        }
        let totals = &mut lane.report.borrow_mut().totals;
        let mut response = answer.map_err(|miss| {
            match miss {
                Miss::Refused => totals.refused += 1,
                Miss::Unanswered(_) => totals.unanswered += 1,
            }
            None
        })?;
        if lane.window(due).is_some() {
            totals.stats += response.stats;
            totals.answer_bytes += response.body().len() as u64;
        }
        match response.status {
            200 => self.session.token = std::mem::take(&mut response.token),
            422 if self.session.unsure => return Err(None),
            status => {
                let detail = format!("{status} {} to {action:?} {arguments}", response.text());
                return Err(Some(Kind::UnexpectedStatus.because(detail)));
            }
        }
        Ok(response)
    }

    /// Decides the route and the key, and sometimes sends a write twice at once.
    async fn attempt(&mut self, action: Action, arguments: &str) -> Result<Response, Miss> {
        let (lane, traffic) = (self.lane, &self.lane.args.traffic);
        let (key, patience) = match Class::of(action) {
            Class::Read => (String::new(), Duration::from_millis(500)),
            Class::Write => (new_key(), Duration::from_millis(1500)),
            _ => (new_key(), Duration::from_secs(5)),
        };
        let Session { name, token, strays, .. } = &mut *self.session;
        let route = if std::mem::take(strays) { Route::any() } else { Route::of(name) };
        let is_traced = traffic.traced > 0.0 && fastrand::f64() < traffic.traced;
        let request =
            Request { function: action.function(), arguments, token, key: &key, affinity: name, is_traced };
        let elsewhere = self.rng.u32(..);
        let rerouted = async || {
            let affinity = &elsewhere.to_string();
            lane.client.call(Request { affinity, ..request }, Route::any(), patience).await
        };
        if !key.is_empty() && self.rng.f64() < traffic.duplicate {
            let both =
                Box::pin(async { tokio::join!(lane.client.call(request, route, patience), rerouted()) });
            let (first, second) = both.await;
            if let (Ok(first), Ok(second)) = (&first, &second)
                && (first.status, first.body()) != (second.status, second.body())
            {
                lane.note(Kind::DuplicateDiffers.because(format!(
                    "{key}: {}, {}",
                    first.text(),
                    second.text()
                )));
            }
            first.or(second)
        } else if self.rng.f64() < traffic.reroute {
            Box::pin(rerouted()).await
        } else {
            lane.client.call(request, route, patience).await
        }
    }

    fn compose(&self, parent: &str) -> (Nonce, String) {
        // Not from the seed, which a later run may share.
        let nonce = Nonce::new(self.lane.run, fastrand::u64(..));
        (nonce, text::compose(nonce, &self.session.name, parent, self.lane.args.data.text_bytes))
    }

    fn rereads(&mut self) -> bool {
        self.rng.f64() < self.lane.args.traffic.reread
    }

    fn expect(&self, expected: Expected) {
        self.lane.written.borrow_mut().add(expected);
    }

    fn vanished(&self, id: &str) -> Option<Anomaly> {
        let session = &self.session;
        (!session.unsure).then(|| Kind::Vanished.because(format!("{} no longer sees {id}", session.name)))
    }
}
