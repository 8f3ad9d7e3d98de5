use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hence_registry::{Registry, Request, Response};
use hence_wire::Moment;

/// How far one controller is from the registry, each way.
#[derive(Clone, Default)]
pub struct Lag(Arc<AtomicU64>);

impl Lag {
    pub fn set(&self, lag: Duration) {
        self.0.store(lag.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn before(&self, registry: Box<dyn Registry>) -> Box<dyn Registry> {
        Box::new(Distant {
            registry,
            lag: self.clone(),
            requests: VecDeque::new(),
            responses: VecDeque::new(),
        })
    }

    fn after(&self, now: Moment) -> Moment {
        now + Duration::from_micros(self.0.load(Ordering::Relaxed))
    }
}

struct Distant {
    registry: Box<dyn Registry>,
    lag: Lag,
    requests: VecDeque<(Moment, Request)>,
    responses: VecDeque<(Moment, Response)>,
}

impl Registry for Distant {
    fn submit(&mut self, request: Request, now: Moment) {
        self.requests.push_back((self.lag.after(now), request));
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        while let Some((_, request)) = self.requests.pop_front_if(|(due, _)| *due <= now) {
            self.registry.submit(request, now);
        }
        while let Some(response) = self.registry.next(now) {
            self.responses.push_back((self.lag.after(now), response));
        }
        self.responses.pop_front_if(|(due, _)| *due <= now).map(|(_, response)| response)
    }

    fn due(&self) -> Moment {
        let dues = [self.requests.front().map(|(due, _)| *due), self.responses.front().map(|(due, _)| *due)];
        dues.into_iter().flatten().fold(self.registry.due(), Moment::min)
    }
}
