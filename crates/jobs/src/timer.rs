//! Mutations that run by themselves: `every` and `cron`.
//!
//! A timer keeps the date of its last run, in the same record as that run's writes, and is next due when a later period
//! begins. So no period has two runs that count, and any number of missed ones give one.

use chrono::DateTime;
use croner::Cron;
use croner::parser::{CronParser, Seconds, Year};
use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::clock::MAX_STEP;
use hence_wire::map::{App, Crons, Timer};
use hence_wire::message::dispatch::{Action, Progress};
use serde::{Deserialize, Serialize};

/// A timer's register. This is part of the disk format. The default is that of one that has never run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// How many steps it has taken.
    pub steps: u64,
    /// The date of the last, in milliseconds since 1970.
    pub last: u64,
    /// When to try again, unless the next period begins sooner.
    pub retry_at: Option<u64>,
    pub progress: Progress,
    /// The [`schedule`] under which the last step was taken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<u32>,
}

/// Tells one `every` or `cron` from another. This is part of the disk format.
pub fn schedule(timer: &Timer) -> u32 {
    u32::from_le_bytes(blake3::hash(crate::to_json(timer).as_bytes()).as_bytes().as_chunks().0[0])
}

impl State {
    pub fn parse(json: &str) -> Option<State> {
        serde_json::from_str(json).ok()
    }

    /// As [`State::next`], but a `cron` first notes when it was `deployed`. That is ignored if it is far beyond the time `now`, as
    /// the app has then come from a cluster with another date.
    pub fn next_as_of(&self, timer: &Timer, deployed: Option<u64>, now: u64) -> (Action, u64) {
        match deployed.filter(|&it| self.last < it && it <= now + MAX_STEP.as_millis() as u64) {
            None => self.next(timer),
            since => (Action::SetTimer { schedule: schedule(timer), since }, 0),
        }
    }

    /// What its next step does, and the date from which that is due.
    pub fn next(&self, timer: &Timer) -> (Action, u64) {
        let schedule = schedule(timer);
        let next_period = match timer {
            // Times from before this pattern was deployed were not missed.
            Timer::Cron(_) if self.is_new_to(timer) => {
                return (Action::SetTimer { schedule, since: None }, 0);
            }
            Timer::Every(_) if self.steps == 0 => Some(0),
            _ => next_period(timer, self.last),
        };
        let at = next_period.into_iter().chain(self.retry_at).fold(crate::MAX_DATE, u64::min);
        (Action::RunTimer { at, schedule }, at)
    }

    /// Whether it has yet to take a step under this `every` or `cron`.
    pub fn is_new_to(&self, timer: &Timer) -> bool {
        self.steps == 0 || self.schedule.is_some_and(|last| last != schedule(timer))
    }

    /// Whether any of its steps may have run the function. A `cron`'s first does not.
    pub fn has_run(&self, timer: Option<&Timer>) -> bool {
        let is_cron =
            |timer: &Timer| matches!(timer, Timer::Cron(_)) && self.schedule == Some(schedule(timer));
        self.steps > u64::from(timer.is_some_and(is_cron))
    }
}

/// When the period after that of `date` begins.
pub(crate) fn next_period(timer: &Timer, date: u64) -> Option<u64> {
    match timer {
        Timer::Cron(pattern) => next_match(&parse_cron(pattern).ok()?, date),
        Timer::Every(period) => date.saturating_add(1).checked_next_multiple_of(*period),
    }
}

/// Dates each `cron` that an app did not have `before` a deploy or a rollback. The `date` is zero if it is not known.
pub fn note_deploy(before: Option<&App>, app: &mut App, date: Time) {
    let has = |app: &App, name: &Text, timer: &Timer| {
        app.manifest.functions.get(name).is_some_and(|it| it.timer.as_ref() == Some(timer))
    };
    let dates = crons_of(app).filter_map(|(name, timer)| {
        let since = match before.filter(|before| has(before, name, timer)) {
            Some(before) => *before.crons.since.get(name)?,
            None => date.as_millis(),
        };
        (since > 0).then(|| (name.clone(), since))
    });
    let is_kept = |(name, timer)| has(app, name, timer);
    let are_unbroken = before.is_none_or(|it| it.crons.are_unbroken && crons_of(it).all(is_kept));
    app.crons = Crons { since: dates.collect(), are_unbroken };
}

fn crons_of(app: &App) -> impl Iterator<Item = (&Text, &Timer)> {
    let timers = app.manifest.functions.iter().filter_map(|(name, it)| Some((name, it.timer.as_ref()?)));
    timers.filter(|(_, timer)| matches!(timer, Timer::Cron(_)))
}

/// Says what is wrong with a pattern, for its developer.
pub fn check_cron(pattern: &str) -> Result<(), String> {
    next_match(&parse_cron(pattern)?, 0).map(drop).ok_or_else(|| "no date matches it".into())
}

fn parse_cron(pattern: &str) -> Result<Cron, String> {
    // As in crontab(5), the two fields of the day are alternatives only if neither begins with a star.
    let needs_both = pattern.split_whitespace().skip(2).step_by(2).any(|day| day.starts_with('*'));
    let parser = CronParser::builder().seconds(Seconds::Disallowed).year(Year::Disallowed);
    parser.dom_and_dow(needs_both).build().parse(pattern).map_err(|error| error.to_string())
}

fn next_match(cron: &Cron, after: u64) -> Option<u64> {
    let after = DateTime::from_timestamp((after / 1000) as i64, 0)?;
    cron.find_next_occurrence(&after, false).ok()?.timestamp_millis().try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A Friday, at 08:00 UTC.
    const NOW: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    fn due(timer: Timer, last: u64, retry_at: Option<u64>) -> u64 {
        State { steps: 1, last, retry_at, ..State::default() }.next(&timer).1
    }

    #[test]
    fn a_period_that_has_run_does_not_come_again_at_an_earlier_time() {
        let state = State { steps: 2, last: NOW + HOUR, ..State::default() };
        assert_eq!(state.next_as_of(&Timer::Every(HOUR), None, NOW + 3000).1, NOW + 2 * HOUR);
    }

    #[test]
    fn a_timer_is_due_when_a_later_period_begins() {
        let cron = |pattern: &str| Timer::Cron(pattern.into());
        for timer in [Timer::Every(HOUR), cron("0 * * * *")] {
            let dates = [NOW - 1, NOW, NOW + 999, NOW + HOUR - 1].map(|last| due(timer.clone(), last, None));
            assert_eq!(dates, [NOW, NOW + HOUR, NOW + HOUR, NOW + HOUR]);
            assert_eq!(
                [1, 2 * HOUR].map(|it| due(timer.clone(), NOW, Some(NOW + it))),
                [NOW + 1, NOW + HOUR]
            );
        }
        assert_eq!(due(cron("30 9 * * MON"), NOW, None), NOW + 73 * HOUR + HOUR / 2);
        // As in every cron, a day of the month and one of the week are alternatives.
        assert_eq!(due(cron("0 8 16 * MON"), NOW, None), NOW + 24 * HOUR);
    }

    #[test]
    fn a_new_pattern_counts_from_its_deploy_and_not_from_the_last_run() {
        let daily = Timer::Cron("0 4 * * *".into());
        for (before, runs) in
            [(Timer::Cron("0 4 1 1 *".into()), false), (Timer::Every(HOUR), false), (daily.clone(), true)]
        {
            let state = State { steps: 5, last: NOW, schedule: Some(schedule(&before)), ..State::default() };
            assert_eq!(state.next(&daily).0.runs_function(), runs);
        }
    }

    #[test]
    fn a_day_field_that_begins_with_a_star_must_match_along_with_the_other() {
        for (pattern, days) in [("0 8 */2 * SAT", 8), ("0 8 1-7 * */7", 23)] {
            assert_eq!(due(Timer::Cron(pattern.into()), NOW, None), NOW + days * 24 * HOUR);
        }
    }

    #[test]
    fn a_pattern_has_five_fields_and_some_date() {
        assert_eq!(check_cron("*/5 0-6 29 2 *"), Ok(()));
        for bad in ["", "* * * *", "* * * * * *", "60 * * * *", "*/0 * * * *", "0 0 30 2 *", "é * * * *"] {
            assert!(check_cron(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn what_has_been_stored_still_reads() {
        let json = r#"{"steps":1,"last":2,"retry_at":3,"progress":{"guard":null,"moves":0,"tries":4}}"#;
        assert_eq!(&*crate::to_json(&State::parse(json).unwrap()), json);
        let with_lead =
            json.replace(r#""last":2"#, r#""last":2,"lead":{"ms":5,"date":6,"has_jumped":true},"agreed":1"#);
        let with_lead = with_lead.replace(r#""tries":4"#, r#""tries":4,"has_repeats":false,"rewinds":1"#);
        assert_eq!(State::parse(&with_lead), State::parse(json));
    }
}
