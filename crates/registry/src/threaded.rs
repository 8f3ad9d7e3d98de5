use std::sync::{Arc, mpsc};

use hence_wire::Moment;

use crate::{Backend, Registry, Request, Response};

/// Runs a backend on two threads: one for the map and one for code, so that a large deploy does not
/// delay a failover. The caller bounds how many requests are outstanding.
pub struct Threaded {
    map_requests: mpsc::Sender<Request>,
    code_requests: mpsc::Sender<Request>,
    responses: mpsc::Receiver<Response>,
}

impl Threaded {
    /// `clock` is the machine's. `wake` is called after each response, to give the machine a turn.
    pub fn spawn(
        backend: Box<dyn Backend>,
        clock: fn() -> Moment,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Threaded {
        let shared = Arc::new((backend, wake));
        let (respond, responses) = mpsc::channel();
        let worker = || {
            let (sender, requests) = mpsc::channel::<Request>();
            let (shared, respond) = (shared.clone(), respond.clone());
            std::thread::spawn(move || {
                let (backend, wake) = &*shared;
                for request in requests {
                    if respond.send(request.run(&**backend, clock)).is_ok() {
                        wake();
                    }
                }
            });
            sender
        };
        Threaded { map_requests: worker(), code_requests: worker(), responses }
    }
}

impl Registry for Threaded {
    fn submit(&mut self, request: Request, _now: Moment) {
        let worker = match request {
            Request::Read { .. } | Request::Swap { .. } => &self.map_requests,
            _ => &self.code_requests,
        };
        worker.send(request).expect("a worker runs until its sender is dropped");
    }

    fn next(&mut self, _now: Moment) -> Option<Response> {
        self.responses.try_recv().ok()
    }
}
