//! The clients of `deploys.js`. They punch tickets, send their keys again, and change keys that may be retired.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_simnet::Random;
use hence_wire::message::invoke::Outcome;
use serde_json::{Value, json};

use super::{Call, Response, Users};

const SESSIONS: usize = 12;
/// A call that has no answer by then is given up, though it may yet be applied.
const PATIENCE: Duration = Duration::from_millis(1000);

#[derive(Default)]
struct Session {
    token: String,
    /// Its latest call.
    send: Option<usize>,
    due: Duration,
}

pub struct DeployUsers {
    random: Random,
    sessions: [Session; SESSIONS],
    /// The function of each call.
    sends: Vec<&'static str>,
    /// Each ticket's, once it has one.
    outcomes: Vec<Option<Value>>,
    /// The first ticket that was made after the deploy had returned.
    first_guarded: Option<usize>,
    /// Once this is false, they only read.
    pub is_writing: bool,
    /// The entries of all the tickets, as they were last read.
    line: Option<Vec<Value>>,
    pub answers: usize,
}

impl DeployUsers {
    pub fn new(random: Random) -> DeployUsers {
        let (sessions, sends, outcomes, first_guarded, line, answers) = Default::default();
        DeployUsers { random, sessions, sends, outcomes, first_guarded, is_writing: true, line, answers }
    }

    pub fn note_deploy_has_returned(&mut self) {
        self.first_guarded.get_or_insert(self.outcomes.len());
    }

    /// Each key has counted once, with the outcome that it was given, and from the deploy on each call has seen all before it.
    pub fn check_line(&self) -> Result<(), String> {
        let line = self.line.as_ref().ok_or("the line could not be read")?;
        let (mut tickets, mut is_guarded) = (BTreeSet::new(), false);
        for (place, entry) in line.iter().enumerate() {
            let ticket = ticket_of(entry);
            is_guarded |= self.first_guarded.is_some_and(|first| ticket >= first);
            if !tickets.insert(ticket) {
                return Err(format!("ticket {ticket} has counted twice"));
            } else if is_guarded && (entry["turn"] != place || entry["isGuarded"] != true) {
                return Err(format!(
                    "{entry} is at {place}, after a call that began once the guard was deployed"
                ));
            }
        }
        match self.outcomes.iter().flatten().find(|outcome| !line.contains(outcome)) {
            Some(outcome) => Err(format!("{outcome} was answered, and is not in the line")),
            None => Ok(()),
        }
    }

    /// A new ticket, or one of the last few, or any.
    fn ticket(&mut self) -> usize {
        if self.outcomes.is_empty() || self.random.one_in(2) {
            self.outcomes.push(None);
            return self.outcomes.len() - 1;
        }
        let reach = self.random.pick(&[10, usize::MAX]).min(self.outcomes.len());
        self.outcomes.len() - 1 - self.random.below(reach)
    }
}

fn ticket_of(entry: &Value) -> usize {
    entry["ticket"].as_u64().expect("an entry has one") as usize
}

impl Users for DeployUsers {
    fn act(&mut self, now: Duration) -> Vec<Call> {
        let due = Vec::from_iter((0..SESSIONS).filter(|&it| self.sessions[it].due <= now));
        let call = |number: usize| {
            let functions = if self.is_writing {
                ["punch", "change", "change", "look"]
            } else {
                ["wholeLine", "look", "look", "look"]
            };
            let function = self.random.pick(&functions);
            let ticket = (function == "punch").then(|| self.ticket());
            let (send, session) = (self.sends.len(), &mut self.sessions[number]);
            (session.send, session.due) = (Some(send), now + PATIENCE);
            self.sends.push(function);
            Call {
                send,
                gateway: self.random.below(100),
                function: function.into(),
                arguments: json!({ "ticket": ticket, "queue": "" }).to_string(),
                session: session.token.clone(),
                key: ticket.map(|it| format!("ticket {it}")),
                affinity: None,
                wait: None,
            }
        };
        due.into_iter().map(call).collect()
    }

    fn receive(&mut self, send: usize, response: Response, now: Duration) -> Result<(), String> {
        let (function, mut session) =
            (self.sends[send], self.sessions.iter_mut().find(|it| it.send == Some(send)));
        if let Some(session) = &mut session {
            session.due = now + self.random.millis(if self.is_writing { 1..120 } else { 200..800 });
        }
        let (result, token): (Value, _) = match response {
            Ok((Outcome::Returned(json), token)) => (serde_json::from_str(&json).expect("it is JSON"), token),
            Ok((Outcome::Threw(error), _)) => return Err(format!("{function} threw {error}")),
            Err(_) => return Ok(()),
        };
        self.answers += 1;
        session.into_iter().for_each(|session| session.token.clone_from(&token));
        match function {
            "punch" => match self.outcomes[ticket_of(&result)].get_or_insert(result.clone()) {
                first if *first == result => Ok(()),
                first => Err(format!("one key has had the outcomes {first} and {result}")),
            },
            "wholeLine" => {
                self.line = result.as_array().cloned();
                Ok(())
            }
            _ if result == json!([]) => Ok(()),
            _ => Err(format!(
                "{function} found a retired key with something in it, or a sum without an add: {result}"
            )),
        }
    }
}
