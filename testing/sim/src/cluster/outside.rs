//! Whoever gets the requests that one gateway sends.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use hence_gateway::{Delivery, Gateway, Reply};
use hence_jobs::outgoing::{CLAIM, IDEMPOTENCY_KEY, Incoming};
use hence_wire::{Io, Moment};

use crate::history::History;
use crate::history::jobs::Received;

pub struct Outside {
    history: Rc<RefCell<History>>,
    deliveries: Receiver<Delivery>,
    responses: Vec<(Moment, Reply, Result<Incoming, String>)>,
}

impl Outside {
    pub fn new(gateway: &mut Gateway, history: Rc<RefCell<History>>) -> Outside {
        let (sender, deliveries) = channel();
        gateway.send_with(move |delivery| _ = sender.send(delivery));
        Outside { history, deliveries, responses: Vec::new() }
    }

    /// Gives the gateway the responses that are due.
    pub fn respond(&mut self, now: Moment) {
        self.responses
            .extract_if(.., |(due, ..)| *due <= now)
            .for_each(|(_, reply, response)| reply.send(response));
    }

    /// Takes what the gateway has sent, and returns when the next response is due. A first try may fail, or be answered
    /// just as its claim runs out.
    pub fn receive(&mut self, io: &mut dyn Io) -> Moment {
        for Delivery { request, reply } in self.deliveries.try_iter() {
            let history = &mut *self.history.borrow_mut();
            let received = &mut history.jobs.as_mut().expect("an app that sends has jobs").received;
            let run = serde_json::from_str(request.body()).expect("the app sends its run");
            let choice = if received.iter().any(|it| it.run == run) { 0 } else { io.random() % 12 };
            let key = request.headers()[IDEMPOTENCY_KEY].as_bytes().into();
            received.push(Received { run, key, sends_before: history.sends.len() });
            let with = |status| Ok(Incoming { status, body: request.into_body(), ..Incoming::default() });
            let (response, delay) = match choice {
                1 => (with(503), 0),
                2 => (Err("it was cut off".into()), 0),
                3 => (with(200), CLAIM - 200),
                _ => (with(200), 0),
            };
            self.responses.push((
                io.now() + Duration::from_millis(delay + io.random() % 300),
                reply,
                response,
            ));
        }
        self.responses.iter().map(|(due, ..)| *due).min().unwrap_or(Moment::NEVER)
    }
}
