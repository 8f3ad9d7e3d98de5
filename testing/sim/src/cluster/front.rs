//! A gateway without its HTTP: calls are handed to it, and its responses go to the mailbox.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use hence_follow::Identity;
use hence_gateway::{Gateway, Problem};
use hence_wire::map::Role;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::operations::BEARER;
use super::outside::Outside;
use super::{Cluster, Mailbox, Notice, addresses};
use crate::history::History;
use crate::workload::watchers::FIRST_SEND;
use crate::workload::{APP, Call};

pub struct Front {
    pub gateway: Gateway,
    /// They wait here for a turn, as they would in a frozen gateway's sockets. Each has the moment that it came.
    calls: Vec<(Call, Moment)>,
    /// The sends of live queries, whose clients do nothing until they get a response or lose their connections.
    waiting: BTreeSet<usize>,
    mailbox: Rc<RefCell<Mailbox>>,
    outside: Outside,
}

impl Front {
    pub(super) fn new(
        identity: Identity,
        signal: super::guests::Signal,
        mailbox: Rc<RefCell<Mailbox>>,
        history: Rc<RefCell<History>>,
    ) -> Front {
        let mut gateway = Gateway::new(identity);
        gateway.leave_by(signal);
        Front {
            outside: Outside::new(&mut gateway, history),
            gateway,
            calls: Vec::new(),
            waiting: BTreeSet::new(),
            mailbox,
        }
    }

    fn hang_up(&mut self) {
        for send in std::mem::take(&mut self.waiting) {
            let notice = Notice::Response { send, response: Err(Problem::Starting), shortage: None };
            self.mailbox.borrow_mut().notices.push_back(notice);
        }
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        self.hang_up();
    }
}

impl Machine for Front {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.gateway.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.gateway.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        for (Call { send, function, arguments, session, key, affinity, wait, .. }, came) in
            self.calls.drain(..)
        {
            let call = hence_gateway::Call {
                app: APP,
                function: &function,
                bearer: BEARER,
                arguments: &arguments,
                session: Some(&session),
                key: key.as_deref(),
                affinity: affinity.as_deref(),
                waiting_since: Some(came),
                wait,
                is_batch: wait.is_some(),
                ..hence_gateway::Call::default()
            };
            self.gateway.call(send as u64, call, io);
        }
        self.outside.respond(io.now());
        let next = self.gateway.poll(io).min(self.outside.receive(io));
        while let Some((send, response)) = self.gateway.next_response() {
            if send as usize >= FIRST_SEND && !self.waiting.remove(&(send as usize)) {
                continue;
            }
            let shortage = if let Err(Problem::Overloaded(cause)) = response { Some(cause) } else { None };
            let response = response.map(|served| (served.outcome, served.token));
            let notice = Notice::Response { send: send as usize, response, shortage };
            self.mailbox.borrow_mut().notices.push_back(notice);
        }
        next
    }
}

impl Cluster {
    /// As a load balancer does once their health checks fail.
    pub fn hang_up_on_frozen_gateways(&mut self) {
        for gateway in addresses(&self.nodes, Role::Gateway) {
            if self.world.is_paused(self.world.host_of(gateway)) {
                self.world.drive(gateway, |front: &mut Front, _| front.hang_up());
            }
        }
    }

    /// Lets the app send, and has `receiver` get the requests of the gateways that now run.
    #[cfg(test)]
    pub fn answer_sends_with(
        &mut self,
        receiver: impl FnMut(hence_gateway::Delivery) + Clone + Send + 'static,
    ) {
        self.allow_sends();
        for gateway in addresses(&self.nodes, Role::Gateway) {
            self.world.drive(gateway, |front: &mut Front, _| front.gateway.send_with(receiver.clone()));
        }
    }

    /// A dead gateway refuses the connection, which is as good as a 503.
    pub fn submit(&mut self, call: Call) {
        let (send, gateways) = (call.send, addresses(&self.nodes, Role::Gateway));
        let gateway = gateways[call.gateway % gateways.len()];
        self.world.note(format_args!("client -> {} {call:?}", self.world.name(self.world.host_of(gateway))));
        let deliver = |front: &mut Front, io: &mut dyn Io| {
            front.waiting.extend(call.wait.map(|_| send));
            front.calls.push((call, io.now()));
        };
        if self.world.drive(gateway, deliver).is_none() {
            let notice = Notice::Response { send, response: Err(Problem::Starting), shortage: None };
            self.mailbox.borrow_mut().notices.push_back(notice);
        }
    }
}
