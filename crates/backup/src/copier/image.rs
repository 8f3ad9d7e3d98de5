//! Takes one image: the pages of an ordinary copy from one replica, as far as its first installment goes.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use hence_wire::message::archive::{Outcome, Task};
use hence_wire::message::read::Unable;
use hence_wire::message::survey::{Content, Purpose, Survey};
use hence_wire::{Io, Message, Moment, Peer};

use super::task::Copy;
use crate::failure::Failure;
use crate::format::{Contents, Rows};
use crate::uploads::Uploads;

pub struct ImageCopy {
    id: u64,
    store: Peer,
    object_bytes: usize,
    timeout: Duration,
    /// When to give up on the next page.
    due: Moment,
    contents: Contents,
    /// What the store has of the span.
    spans: Spans,
    /// The frames that are not in an object yet.
    rows: Rows,
}

impl ImageCopy {
    pub fn new(task: &Task, span: Span, snapshot: Time, purpose: Purpose, io: &mut dyn Io) -> ImageCopy {
        let (&Task { id, object_bytes, timeout, .. }, store) = (task, Peer::At(task.source));
        io.send(store, Survey::Begin { id, spans: vec![span], snapshot, purpose }.into());
        let contents = Contents { span, store_format: 0, imports: Vec::new(), rows: Vec::new(), bytes: 0 };
        let due = io.now() + timeout;
        ImageCopy {
            id,
            store,
            object_bytes,
            timeout,
            due,
            contents,
            spans: span.into(),
            rows: Rows::default(),
        }
    }
}

impl Copy for ImageCopy {
    fn expects(&self, message: &Message) -> bool {
        matches!(message, Message::Survey(Survey::Page { id, .. } | Survey::Refused { id, .. }) if *id == self.id)
    }

    fn receive(
        &mut self,
        message: Message,
        uploads: &mut Uploads,
        io: &mut dyn Io,
    ) -> Result<Option<Outcome>, Failure> {
        let (content, last) = match message {
            Message::Survey(Survey::Page { content, last, .. }) => (content, last),
            Message::Survey(Survey::Refused { why, .. }) => return Ok(Some(Outcome::Image(Err(why)))),
            _ => return Ok(None),
        };
        let Content::Rows { format, frame, lacking, stops_before, imports, .. } = content else {
            return Ok(Some(Outcome::Image(Err(Unable::NotHere))));
        };
        if !last {
            io.send(self.store, Survey::Next { id: self.id }.into());
            io.flush();
        }
        let unsent = lacking.into_iter().chain(stops_before.map(|first| Span { first, ..Span::ALL }));
        self.spans = self.spans.difference(&unsent.collect());
        let contents = &mut self.contents;
        contents.store_format = format;
        contents.imports = imports;
        contents.bytes += frame.len() as u64;
        self.rows.0.push(frame);
        if last || self.rows.0.iter().map(|frame| frame.len()).sum::<usize>() >= self.object_bytes {
            contents.rows.push(uploads.put(&std::mem::take(&mut self.rows), io)?);
        }
        if !last {
            self.due = io.now() + self.timeout;
            return Ok(Some(Outcome::Working));
        }
        contents.span.last = stops_before.map_or(contents.span.last, |place| Place(place.0 - 1));
        Ok(Some(Outcome::Image(Ok((self.spans.iter().collect(), uploads.put(contents, io)?)))))
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Moment, Outcome> {
        if io.now() < self.due { Ok(self.due) } else { Err(Outcome::Silent) }
    }
}
