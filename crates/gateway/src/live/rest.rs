//! How soon a wait may run again.

use std::time::Duration;

use hence_wire::Moment;

/// A wait runs again at most this often, and a costly one rests for so many times what it takes.
pub const MIN_RERUN_GAP: Duration = Duration::from_millis(250);
const REST_FOR_CPU: u32 = 8;

pub struct Rest {
    pub end: Moment,
    /// For a write that it is known to lack. A run that was only in doubt does not put this off.
    end_for_news: Moment,
    has_news: bool,
}

impl Rest {
    pub fn until(end: Moment) -> Rest {
        Rest { end, end_for_news: end, has_news: false }
    }

    /// Returns when it may run.
    pub fn take_news(&mut self) -> Moment {
        self.has_news = true;
        self.end_for_news
    }

    /// Notes that a run begins, which should take `cpu`.
    pub fn begin_after(&mut self, cpu: Duration, now: Moment) {
        self.end = now + MIN_RERUN_GAP.max(cpu * REST_FOR_CPU);
        self.end_for_news = if std::mem::take(&mut self.has_news) { self.end } else { now + MIN_RERUN_GAP };
    }

    pub fn put_off(&mut self, end: Moment) {
        (self.end, self.end_for_news) = (end, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_costly_run_that_was_only_in_doubt_holds_up_no_write() {
        let (now, cpu) = (Moment(0), Duration::from_secs(1));
        let mut rest = Rest::until(now);
        for wait in [MIN_RERUN_GAP, cpu * REST_FOR_CPU] {
            rest.begin_after(cpu, now);
            assert_eq!(rest.take_news(), now + wait);
        }
    }
}
