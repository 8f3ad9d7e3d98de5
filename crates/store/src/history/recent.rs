//! One key's changes in one generation, as the serving thread or a worker finds them, and the fill that they give.

use hence_causal::{Time, assert_rule};
use hence_lattice::{Place, Selector};
use hence_wire::message::read::{Fill, Want};

use super::gaps::{GapTable, Gaps};
use super::journal::Journal;
use super::log::Log;
use super::read::{Changes, Memo, Reading, Unread};
use crate::effort::{Effort, Unfinished};
use crate::engine::{Reader, RowKey};
use crate::layout;

/// What is asked, and of which rows.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    /// It is on the rows of the generation that covers the snapshot.
    pub reader: &'a Reader,
    pub want: &'a Want,
    pub snapshot: Time,
    pub effort: &'a Effort,
}

/// A key's touches, oldest first.
#[derive(Clone, Copy)]
pub(super) enum Touches<'a> {
    Few(&'a [u64]),
    Logged(&'a Log),
}

impl Touches<'_> {
    /// Shows `visit` the changes that `journal` has, and their memo. A worker's journal may end before the touches do.
    pub fn open<T>(
        self,
        journal: &Journal,
        effort: &Effort,
        visit: impl FnOnce(Changes, &mut Memo) -> T,
    ) -> Result<T, Unfinished> {
        let visit = |all: &[u64], memo: &mut Memo, effort: &Effort| {
            let is_held = |&number: &u64| number < journal.end();
            let own = if all.last().is_none_or(is_held) { all } else { &all[..all.partition_point(is_held)] };
            visit(Changes { journal, own, effort }, memo)
        };
        match self {
            Touches::Few(all) => Ok(visit(all, &mut Memo::default(), &effort.for_few_changes())),
            Touches::Logged(log) => log.open(effort, |all, memo| visit(all, memo, effort)),
        }
    }
}

/// It has at least the key's changes in `base < time <= end`.
pub(super) struct Recent<'a> {
    pub base: Time,
    pub end: Time,
    pub journal: &'a Journal,
    pub touches: Touches<'a>,
    pub table: &'a GapTable,
    /// Gaps to use if those in the table have moved on beyond `end`.
    pub earlier_gaps: Option<&'a Gaps>,
}

pub(super) fn is_page(selector: &Selector) -> bool {
    selector.page_length().is_some()
}

impl Recent<'_> {
    /// `allowance` is how many bytes the answer may take, and is reduced by them.
    pub fn read(self, question: Question, allowance: &mut usize) -> Result<Fill, Unread> {
        let Question { reader, want: Want { key, selector }, snapshot, effort } = question;
        let Recent { base, end, journal, touches, table, earlier_gaps } = self;
        assert_rule!(10, snapshot <= end, "a store answers only up to its frontier");
        if !layout::fits(&key.id) {
            return Err(Unread::TooLarge);
        }
        let head = RowKey::head(Place::of(&key.id), key.family, &key.id);
        let read = |all: Changes, memo: &mut Memo| {
            // Only this generation's changes are at hand to bring them to the snapshot.
            let known =
                is_page(selector).then(|| table.within(key, base..=end).or_else(|| earlier_gaps.cloned()));
            let changes = all.through(snapshot);
            let mut gaps = match known.flatten() {
                Some(gaps) if !memo.is_emptied(all, snapshot..gaps.time, || reader.life(head))? => {
                    gaps.at(snapshot, all)?
                }
                _ => Gaps::none_at(snapshot),
            };
            let value = Reading { reader, head, changes, memo }.value(selector, &mut gaps, allowance)?;
            table.keep(key, gaps);
            let time = |number: &u64| journal.get(*number).1.time();
            let since = changes.own.last().map_or(base, time);
            let through = all.own.get(changes.own.len()).map_or(end.max(snapshot), |it| Time(time(it).0 - 1));
            Ok(Fill { value, since, through })
        };
        touches.open(journal, effort, read)?.map_err(|unread| match unread {
            Unread::Fault(fault) => Unread::Fault(fault.at(head.place)),
            other => other,
        })
    }
}
