//! What a request's clears, or a batch, do to the keys' dates.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Family, Op, Text, Write};
use hence_wire::map::Declaration;
use uuid::Uuid;

use super::dates::{self, Dates, Editor, Entry};
use super::{Expiry, Queued};
use crate::queue::{Bucket, Field};
use crate::{Hidden, Lead, Now};

/// A repeat that comes after its date has cleared the key waits so many milliseconds longer. Requests that ran beside it
/// may be giving the key a later date.
pub(super) const GRACE: i64 = 5000;
/// Once a date has come, a request waits for a fence that is no further off than this. Else the clocks have jumped.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A fence that is moved leaves a request at least so many milliseconds to be saved.
const TIME_TO_SAVE: i64 = 100;

enum Change {
    Ask(u64),
    Clear,
    /// A batch has found this field. If it `is_old`, it is from before keys had dates.
    Due {
        at: u64,
        is_old: bool,
    },
}

/// The keys whose dates an attempt may change. Those must be read before it is made.
pub struct Changes {
    app: Text,
    jobs: Family,
    keys: BTreeMap<Uuid, (Expiry, Vec<Change>)>,
    /// Those that remove a batch's fields.
    removals: Vec<Write>,
}

pub enum Conclusion {
    /// The attempt has these writes too, and must not be stamped above the fence.
    Save { writes: Vec<Write>, fence: Option<Time> },
    /// The request must run again, on this snapshot or a later one.
    Wait(Time),
    /// It must run again once each of these has been saved, on its view and under that guard.
    First(BTreeMap<Uuid, Vec<Write>>),
}

impl Changes {
    fn new(app: &str) -> Changes {
        Changes {
            app: app.into(),
            jobs: Hidden::Jobs.family(app),
            keys: BTreeMap::new(),
            removals: Vec::new(),
        }
    }

    fn add(&mut self, key: Expiry, change: Change) {
        self.keys.entry(key.job()).or_insert((key, Vec::new())).1.push(change);
    }

    /// Finds the clears among a function's writes to the `families` of `app`, and takes out those that have a date.
    pub fn take(writes: &mut Vec<Write>, app: &str, families: &BTreeMap<Text, Declaration>) -> Changes {
        let (mut changes, mut names) = (Changes::new(app), BTreeMap::new());
        writes.retain(|write| {
            if write.family == changes.jobs
                && let Some((key, name)) = Expiry::set_by(write)
                && let Some(field) = Field::parse(name)
            {
                changes.add(key, Change::Ask(field.at));
                return false;
            }
            let kind = write.family.kind();
            let find = || families.keys().find(|name| Family::new(app, name, kind) == write.family);
            if write.op == Op::Clear
                && let Some(family) = *names.entry(write.family).or_insert_with(find)
            {
                for id in &write.ids {
                    changes.add(Expiry { family: family.clone(), kind, id: id.clone() }, Change::Clear);
                }
            }
            true
        });
        changes
    }

    /// Those of a [batch](super::batch) with these arguments. A field that does not parse clears nothing.
    pub fn of_batch(arguments: &str, app: &str) -> Changes {
        let (bucket, fields): (Text, Vec<(Text, String)>) =
            serde_json::from_str(arguments).unwrap_or_default();
        let mut changes = Changes::new(app);
        for (name, json) in fields {
            if let (Some(Field { at, .. }), Ok(Queued { key, lead })) =
                (Field::parse(&name), serde_json::from_str(&json))
            {
                changes.add(key, Change::Due { at, is_old: lead.is_none() });
            }
            let op = Op::AssignField(name, None);
            changes.removals.push(Write { family: changes.jobs, op, ids: [bucket.clone()].into() });
        }
        changes
    }

    /// Where the keys' dates are.
    pub fn to_read(&self) -> (Family, impl Iterator<Item = Text>) {
        (self.jobs, self.keys.keys().copied().map(dates::id))
    }

    /// Takes those dates, in the same order, as they are in a view with the snapshot `now.time`.
    pub fn conclude(self, dates: Vec<Dates>, now: Now) -> Conclusion {
        assert_eq!(dates.len(), self.keys.len(), "a key's dates have not been read");
        let Changes { app, jobs, keys, removals: mut writes } = self;
        let (mut fences, mut cleared, mut first) = (Vec::new(), Vec::new(), BTreeMap::new());
        for ((&job, (key, changes)), mut dates) in keys.iter().zip(dates) {
            if let Some((at, entry, fence)) = dates.latest()
                && changes.iter().any(|change| change.replaces(at, entry))
            {
                if now.time >= fence {
                    // A batch may be on its way to clear the key.
                    let writes = first.entry(Bucket::of_expiry(job).guard()).or_default();
                    let mut editor = Editor { jobs, job, key, writes };
                    match now.date >= at {
                        true => editor.expire(&app, &dates),
                        false => {
                            editor.put(at, Entry { lead: Lead(now.exact_lead().0 - TIME_TO_SAVE), ..entry })
                        }
                    }
                } else if now.date >= at && fence.since(now.time) <= MAX_WAIT && !entry.is_repeat {
                    return Conclusion::Wait(fence);
                }
                fences.push(fence);
            }
            let mut editor = Editor { jobs, job, key, writes: &mut writes };
            // A clear makes all before it idle, and so does a batch's later field.
            let last_clear = changes.iter().rposition(|change| !matches!(change, Change::Ask(_)));
            for change in &changes[last_clear.unwrap_or(0)..] {
                match *change {
                    Change::Ask(at) => ask(at, &mut dates, now, &mut editor),
                    Change::Clear => {
                        std::mem::take(&mut dates.0)
                            .into_iter()
                            .for_each(|(at, entry)| editor.write_field(at, entry, None));
                        cleared.push(job);
                    }
                    Change::Due { at, is_old } => take_due((at, is_old), &app, &mut dates, now, &mut editor),
                }
            }
        }
        if !cleared.is_empty() {
            writes.insert(0, dates::forget(jobs, cleared));
        }
        match first.is_empty() {
            true => Conclusion::Save { writes, fence: fences.into_iter().min() },
            false => Conclusion::First(first),
        }
    }
}

impl Change {
    /// Whether a request's change takes the place of a key's latest date.
    fn replaces(&self, latest: u64, entry: Entry) -> bool {
        match *self {
            // A date that had passed when the key was given a later one is from a request that is late.
            Change::Ask(at) => at > latest || (at < latest && at > entry.asked),
            Change::Clear => true,
            Change::Due { .. } => false,
        }
    }
}

fn ask(at: u64, dates: &mut Dates, now: Now, editor: &mut Editor) {
    if dates
        .latest()
        .is_some_and(|(latest, entry, _)| at != latest && !Change::Ask(at).replaces(latest, entry))
    {
        return;
    }
    let is_repeat = dates.latest().is_some_and(|(latest, ..)| latest == at);
    dates
        .0
        .extract_if(.., |&other, _| other != at || !is_repeat)
        .for_each(|(other, entry)| editor.remove(other, entry));
    match dates.0.get(&at) {
        Some(&entry) if entry.is_repeat => editor.put(at, entry),
        Some(&entry) => {
            editor.write_entry(
                at,
                true,
                Some(Entry { lead: Lead(entry.lead.0.saturating_sub(GRACE)), ..entry }),
            );
            editor.put_field(at, entry);
        }
        None => {
            let entry = Entry { asked: now.date, lead: now.lead(), is_repeat: false };
            editor.put(at, entry);
            dates.0.insert(at, entry);
        }
    }
}

/// Acts on a field that its batch removes.
fn take_due((at, is_old): (u64, bool), app: &str, dates: &mut Dates, now: Now, editor: &mut Editor) {
    match dates.latest() {
        // The date that counts may have lost its own field to an earlier batch, when a later one counted.
        Some((latest, entry, fence)) if latest != at || now.time < fence => editor.put_field(latest, entry),
        Some(_) => editor.expire(app, &std::mem::take(dates)),
        None if is_old => editor.expire(app, dates),
        None => {}
    }
}
