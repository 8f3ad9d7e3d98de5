//! How like the target's evening a run was. A run on few users, or a short one, costs less for each request.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::args::Args;
use crate::mix::Action;
use crate::page::TIMELINE_LENGTH;
use crate::schedule::Schedule;

/// The target has 40 million users and 1.5 million requests a second.
const TARGET_USERS_PER_RATE: f64 = 40e6 / 1.5e6;

/// What follows from a run's options.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proportions {
    pub users: u32,
    /// Those of the users who are not absent.
    pub present: u32,
    pub follows: u32,
    /// Present users for each request a second that is offered, on average.
    pub users_per_rate: f64,
    /// How long it takes for a page of new posts to reach a user with the mean number of follows, at the
    /// warm-up's rate. `None` if nobody posts.
    pub turnover_s: Option<u32>,
}

impl Proportions {
    /// Works them out for the run that `args` describe.
    pub fn of(args: &Args, schedule: &Schedule) -> Proportions {
        let Args { data, traffic, .. } = args;
        let post_share = traffic.mix.share(&[Action::Post, Action::Reply]) / traffic.requests_per_arrival();
        let received_per_s =
            schedule.first_rate() * post_share * f64::from(data.follows) / f64::from(data.users);
        Proportions {
            users: data.users,
            present: args.present_users(),
            follows: data.follows,
            users_per_rate: (10.0 * f64::from(args.present_users()) / schedule.mean_rate()).round() / 10.0,
            turnover_s: (received_per_s > 0.0)
                .then(|| (TIMELINE_LENGTH as f64 / received_per_s).ceil() as u32),
        }
    }

    /// Says why the run's pages were cheaper than they would be after hours, if they were.
    pub fn warning(&self, warm_up_s: u32) -> Option<String> {
        match self.turnover_s {
            None => Some("nobody posts, so pages never turn over and caches are never out of date".into()),
            Some(turnover_s) => (warm_up_s < turnover_s).then(|| {
                format!(
                    "pages take {turnover_s} s to turn over and the warm-up was {warm_up_s} s, so caches are sent \
                     fewer changes than in a long run. Use --warm-up {turnover_s}"
                )
            }),
        }
    }
}

impl fmt::Display for Proportions {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Proportions { users, present, follows, users_per_rate, .. } = self;
        write!(
            out,
            "{users} users with {follows} follows each, of whom {present} are present: {users_per_rate:.1} for each \
             request a second (the target has {TARGET_USERS_PER_RATE:.0})"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::args::tests::parse;

    fn proportions(options: &str) -> Proportions {
        let args = parse(options);
        Proportions::of(&args, &Schedule::new(&args.traffic))
    }

    #[test]
    fn at_the_target_a_page_takes_five_minutes_to_turn_over() {
        let target = proportions("--users 40000000 --absent 0 --rate 1500000");
        assert_eq!((target.users_per_rate, target.turnover_s), (26.7, Some(316)));
        assert!(target.warning(315).is_some() && target.warning(316).is_none());
        assert_eq!(proportions("--users 340000 --rate 10000").users_per_rate, 27.0);
        assert!(proportions("--mix reads").warning(u32::MAX).is_some());
    }
}
