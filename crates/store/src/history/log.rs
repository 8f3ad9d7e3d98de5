//! What is known of one busy key in one generation. The serving thread and its workers share it, so none of them copies
//! the key's changes, or goes through those that another has.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::read::Memo;
use crate::effort::{Effort, Unfinished};

/// The memory that the logs of one generation take.
#[derive(Clone, Default)]
pub struct Weight(Arc<AtomicUsize>);

impl Weight {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, bytes: usize) {
        if bytes > 0 {
            self.0.fetch_add(bytes, Relaxed);
        }
    }

    /// Whether both are of one generation.
    pub fn is_clone_of(&self, other: &Weight) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

pub struct Log {
    /// The newest touches. They wait here so that the serving thread can add them while a worker reads.
    arrivals: Mutex<Vec<u64>>,
    /// All the others, oldest first.
    notes: Mutex<(Vec<u64>, Memo)>,
    weight: Weight,
}

impl Log {
    pub fn new(touches: Vec<u64>, memo: Memo, weight: Weight) -> Log {
        weight.add(2 * size_of::<Log>() + size_of_val(&touches[..]) + memo.inherited_weight());
        Log { arrivals: Mutex::default(), notes: Mutex::new((touches, memo)), weight }
    }

    /// Adds touches that are newer than all so far, and are given newest first. Returns whether there were any.
    pub fn add(&self, touches: impl Iterator<Item = u64>) -> bool {
        let arrivals = &mut *self.arrivals.lock();
        let known = arrivals.len();
        arrivals.extend(touches);
        arrivals[known..].reverse();
        self.weight.add(size_of_val(&arrivals[known..]));
        arrivals.len() > known
    }

    /// Shows `visit` its touches and its memo, unless another thread keeps them for longer than `effort` waits.
    pub fn open<T>(
        &self,
        effort: &Effort,
        visit: impl FnOnce(&[u64], &mut Memo) -> T,
    ) -> Result<T, Unfinished> {
        let wait = || (!effort.patience.is_zero()).then(|| self.notes.try_lock_for(effort.patience))?;
        let (touches, memo) = &mut *self.notes.try_lock().or_else(wait).ok_or(Unfinished)?;
        match &mut *self.arrivals.lock() {
            arrivals if touches.is_empty() => std::mem::swap(touches, arrivals),
            arrivals => touches.append(arrivals),
        }
        let outcome = visit(touches, memo);
        self.weight.add(effort.take_growth());
        Ok(outcome)
    }
}
