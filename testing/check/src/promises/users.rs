//! A JWT is taken just if a key that the app then trusts has signed it, and each user's idempotency keys are their own.

use serde_json::json;

use crate::errand::Errand;
use crate::history::Micros;
use crate::judge::{Findings, Graph};
use crate::users::{Jwt, STEADY_KEY, UserEvent};

/// A key, when the command to trust it began, and when that succeeded.
type Rotation = (u8, Micros, Option<Micros>);

pub fn check(graph: &Graph, findings: &mut Findings) {
    let events = || {
        graph.history.errands.iter().filter_map(|it| if let Errand::User(it) = it { Some(it) } else { None })
    };
    let rotations = Vec::from_iter(events().filter_map(|event| match *event {
        UserEvent::Rotation { key, began, succeeded } => Some((key, began, succeeded)),
        _ => None,
    }));
    events().for_each(|event| findings.require(is_right(event, &rotations), || format!("{event:?}")));
}

fn is_right(event: &UserEvent, rotations: &[Rotation]) -> bool {
    match event {
        UserEvent::Rotation { .. } => true,
        UserEvent::SharedKey { user, outcomes, times_applied } => {
            *times_applied == 1 && outcomes[0].0 == *user && outcomes.iter().all(|it| *it == outcomes[0])
        }
        &UserEvent::Visit { jwt, ref user, sent, ended, status, ref body } => {
            // The last rotation that was over may be in force, and so may any that began after it.
            let over = rotations.iter().rposition(|&(_, _, succeeded)| succeeded.is_some_and(|at| at < sent));
            let later = rotations[over.unwrap_or(0)..].iter().take_while(|&&(_, began, _)| began < ended);
            let mut trusted = later.map(|&(key, ..)| key).chain(over.is_none().then_some(STEADY_KEY));
            let is_good =
                |trusted| matches!(jwt, Jwt::SignedWith(key) if key == trusted || key == STEADY_KEY);
            match status {
                200 => trusted.any(is_good) && serde_json::from_str(body).ok() == Some(json!([user, user])),
                _ => status == 401 && !trusted.all(is_good),
            }
        }
    }
}

#[test]
fn a_jwt_that_is_taken_or_refused_at_the_wrong_time_is_found() {
    let allowed = |jwt, sent| {
        [200, 401].map(|status| {
            let (user, body) = ("ann".into(), r#"["ann","ann"]"#.into());
            let visit = UserEvent::Visit { jwt, user, sent, ended: sent + 1, status, body };
            is_right(&visit, &[(1, 10, Some(20)), (2, 30, Some(40))])
        })
    };
    let over_time = [5, 15, 25, 35, 45].map(|sent| allowed(Jwt::SignedWith(1), sent));
    assert_eq!(over_time, [[false, true], [true, true], [true, false], [true, true], [false, true]]);
    assert_eq!(
        [Jwt::SignedWith(STEADY_KEY), Jwt::Forged].map(|jwt| allowed(jwt, 15)),
        [[true, false], [false, true]]
    );
}
