//! Objects that are being stored, for a later commit to name. Nothing is written to a folder that is not this backup's.

use std::collections::VecDeque;

use hence_causal::{Time, rules};
use hence_wire::Io;

use crate::failure::Failure;
use crate::format::{Link, Object};
use crate::reader::{Objects, unless_missing};
use crate::storage::Pending;

const MAX_UNDER_WAY: usize = 32;
/// The last rows of an image, and its contents.
const PUTS_A_MESSAGE: usize = 2;

pub struct Uploads {
    pub objects: Objects,
    /// Goes in the names of new objects.
    pub time: Time,
    /// Nothing leads to these yet.
    pub names: Vec<String>,
    /// Oldest first.
    under_way: VecDeque<Pending<()>>,
}

impl Uploads {
    pub fn new(objects: Objects, time: Time) -> Uploads {
        Uploads { objects, time, names: Vec::new(), under_way: VecDeque::new() }
    }

    /// Begins to store an object.
    pub fn put(&mut self, object: &impl Object, io: &mut dyn Io) -> Result<Link, Failure> {
        let sealed = object.seal(self.objects.label.backup, self.time, io.random());
        self.names.push(sealed.link.name.clone());
        if self.under_way.is_empty() {
            self.check_label()?;
        }
        self.wait_until(MAX_UNDER_WAY - 1)?;
        match self.objects.storage.begin_create(&sealed.link.name, sealed.bytes) {
            Pending::Done(outcome) => outcome.map_err(Failure::Unwritable)?,
            upload => self.under_way.push_back(upload),
        }
        Ok(sealed.link)
    }

    /// Whether the most that one message leads to can be put without a wait.
    pub fn has_room(&self) -> bool {
        self.under_way.iter().rev().skip(MAX_UNDER_WAY - PUTS_A_MESSAGE).all(Pending::has_ended)
    }

    /// Whether none is still on its way.
    pub fn have_ended(&self) -> bool {
        self.under_way.iter().all(Pending::has_ended)
    }

    /// Waits until no more than so many are `left` under way.
    pub fn wait_until(&mut self, left: usize) -> Result<(), Failure> {
        let awaited = self.under_way.len().saturating_sub(left);
        self.under_way.drain(..awaited).try_for_each(Pending::wait).map_err(Failure::Unwritable)
    }

    pub fn adopt(&mut self, other: Uploads) {
        self.names.extend(other.names);
        self.under_way.extend(other.under_way);
    }

    /// Returns their names, once all are stored.
    pub fn finish(mut self) -> Result<Vec<String>, Failure> {
        match self.wait_until(if rules::holds(836) { 0 } else { MAX_UNDER_WAY }) {
            Ok(()) => Ok(self.names),
            Err(failure) => {
                self.discard();
                Err(failure)
            }
        }
    }

    /// Removes what it can of them. Any that are left expire in their time.
    pub fn discard(self) {
        _ = self.objects.storage.remove_all(&self.names);
    }

    /// A volume may be unmounted at any time, and another put in its place.
    pub fn check_label(&self) -> Result<(), Failure> {
        match unless_missing(Objects::open(self.objects.storage.clone()))? {
            Some(found) if found.label == self.objects.label => Ok(()),
            _ => Err(Failure::OtherFolder),
        }
    }
}
