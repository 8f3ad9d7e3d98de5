//! Hand-made histories. Each starts from the same good one and goes wrong in one way.

mod story;

use serde_json::{Value, json};
use story::*;

use crate::catalog::{Browsing, Import, Outcome, Page};
use crate::errand::{Deed, Errand};
use crate::history::{Comparison, Drought, Fault, Purpose, SECOND, Service, Verification};
use crate::plan::{Family, Look, Part, Plan, REFUSAL};

const NONE: [&str; 0] = [];

#[test]
fn a_good_history_passes_and_an_empty_one_does_not() {
    assert_eq!(broken_by(|_| {}), NONE);
    assert_eq!(Story::default().broken(), ["progress"]);
}

#[test]
fn a_lost_write() {
    let broken = broken_by(|story| {
        story.write(BOB, [0, 0], &[]);
        story.written[BOB] = 0;
    });
    assert_eq!(broken, ["durability"]);
}

#[test]
fn a_restore_that_lacks_a_write_has_a_later_one_or_is_no_snapshot() {
    let restored = |views: &[[u32; 2]]| {
        broken_by(|story| {
            let first = story.write(ANN, [0, 0], &[]);
            story.write(BOB, [1, 0], &[]);
            story.write(ANN, [1, 1], &[]);
            let (after, before) = (first * SECOND + 10, (first + 1) * SECOND + 10);
            for &view in views {
                let read = story.read(view);
                story.history.operations[read as usize].purpose = Purpose::Restored { after, before };
            }
        })
    };
    assert_eq!([restored(&[[1, 0]]), restored(&[[1, 1]])], [NONE; 2]);
    for wrong in [&[[0, 0]][..], &[[2, 1]], &[[1, 0], [1, 1]]] {
        assert_eq!(restored(wrong), ["restores"]);
    }
}

#[test]
fn a_lost_write_that_a_later_one_covers_up() {
    let mut story = Story::default();
    story.write(ANN, [0, 0], &[]);
    story.write(ANN, [1, 0], &[]);
    story.look([2, 0], Look::Notes { writer: ANN, first: 1, count: 2 }, json!([null, mark(ANN, 2)]));
    story.history.operations[2].purpose = Purpose::Audit;
    assert!(story.broken().contains(&"durability"));
}

#[test]
fn an_effect_without_a_cause_that_it_read() {
    let broken = broken_by(|story| {
        story.write(ANN, [0, 0], &[]);
        story.write(BOB, [1, 0], &[]);
        story.read([0, 1]);
    });
    assert_eq!(broken, ["causality"]);
}

#[test]
fn an_effect_without_a_cause_that_it_was_handed() {
    let broken = broken_by(|story| {
        let cause = story.write(ANN, [0, 0], &[]);
        let effect = story.write(BOB, [0, 0], &[]);
        story.history.operations[effect as usize].plan.write.as_mut().unwrap().blind = true;
        story.last_attempt().body = json!({"draw": DRAW, "before": []}).to_string();
        story.send_tokens(effect, &[cause]);
        story.read([0, 1]);
    });
    assert_eq!(broken, ["causality"]);
}

#[test]
fn half_a_write() {
    for (seen, notes) in [([1, 0], json!([null, null])), ([0, 0], json!([null, mark(ANN, 1)]))] {
        let broken = broken_by(|story| {
            story.write(ANN, [0, 0], &[]);
            story.look(seen, Look::Edge { writer: ANN }, notes);
        });
        assert_eq!(broken, ["atomicity"]);
    }
}

#[test]
fn a_callee_on_another_snapshot() {
    let broken = broken_by(|story| {
        story.write(ANN, [0, 0], &[]);
        let plan = Plan { route: vec!["elsewhere".into()], ..Plan::default() };
        story.add(Purpose::Read, "read", plan, json!({"before": [view([0, 0], &[]), view([1, 0], &[])]}));
    });
    assert_eq!(broken, ["one snapshot"]);
}

#[test]
fn a_callee_with_another_time_or_the_same_id() {
    let mut later = view([0, 0], &[]);
    later["now"] = json!(1);
    let twin = view([0, 0], &[]);
    for views in [[view([0, 0], &[]), later], [twin.clone(), twin]] {
        let broken = broken_by(|story| {
            let plan = Plan { route: vec!["elsewhere".into()], ..Plan::default() };
            story.add(Purpose::Read, "read", plan, json!({"before": views}));
        });
        assert_eq!(broken, ["context"]);
    }
}

#[test]
fn one_of_two_joined_tokens_ignored() {
    let broken = broken_by(|story| {
        let tokens = [story.write(ANN, [0, 0], &[]), story.write(BOB, [0, 0], &[])];
        let read = story.read([1, 0]);
        story.send_tokens(read, &tokens);
    });
    assert_eq!(broken, ["sessions"]);
}

#[test]
fn a_second_outcome_for_a_key() {
    for purpose in [Purpose::Replay, Purpose::Reuse] {
        let broken = broken_by(|story| {
            let first = story.write(ANN, [0, 0], &[]);
            story.add(purpose(first), "write", Plan::default(), json!({"draw": DRAW + 1}));
        });
        assert_eq!(broken, ["exactly once"]);
    }
}

#[test]
fn a_refused_write_that_is_applied() {
    let broken = broken_by(|story| {
        story.write(BOB, [0, 0], &[]);
        story.answer_instead(422, "function_error", REFUSAL);
        story.written[BOB] = 0;
        story.read([0, 1]);
    });
    assert_eq!(broken, ["exactly once"]);
}

#[test]
fn two_holders_of_a_guard() {
    let broken = broken_by(|story| {
        story.call("guarded", ANN, [0, 0], &[]);
        story.call("guarded", BOB, [0, 0], &[]);
    });
    assert_eq!(broken, ["guards"]);
}

#[test]
fn a_stranger_may_miss_a_write_but_not_a_barrier() {
    for (function, expected) in [("write", &NONE[..]), ("barrier", &["barriers"])] {
        let broken = broken_by(|story| {
            story.call(function, ANN, [0, 0], &[]);
            story.read([0, 0]);
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn registers_and_maps() {
    let (ann, bob) = (json!(mark(ANN, 1)), json!(mark(BOB, 1)));
    let field = (Family::Map.key(0), Look::Field { id: 0, field: 0 }, "map");
    for (cell, look, name) in [(Family::Register.key(0), Look::Register { id: 0 }, "register"), field] {
        let change = put(cell, 0);
        assert_eq!(merged(change, change, look, &[ann.clone(), ann.clone()]), NONE);
        assert_eq!(merged(change, change, look, &[ann.clone(), bob.clone()]), [name]);
        assert_eq!(in_turn(change, remove(cell), look, Value::Null), NONE);
        assert_eq!(in_turn(change, remove(cell), look, ann.clone()), [name]);
    }
    let (first, second) = (put(Family::Map.element(0, 1), 0), put(Family::Map.element(0, 3), 0));
    let page = |limit| Look::Entries { id: 0, after: None, limit };
    assert_eq!(in_turn(first, second, page(1), json!([[1, ann]])), NONE);
    assert_eq!(in_turn(first, second, page(2), json!([[1, ann]])), ["map"]);
    assert_eq!(in_turn(first, second, page(2), json!([[3, bob], [1, ann]])), ["map"]);
}

#[test]
fn versions() {
    let (change, look) = (put(Family::Versions.key(0), 0), Look::Versions { id: 0 });
    let both = json!([mark(BOB, 1), mark(ANN, 1)]);
    assert_eq!(in_turn(change, change, look, both.clone()), ["versions"]);
    assert_eq!(merged(change, change, look, &[both]), NONE);
    assert_eq!(merged(change, change, look, &[json!([mark(BOB, 1)])]), ["versions"]);
}

#[test]
fn counters_and_maxima() {
    let both = |family: Family, look, value: i64| {
        merged(put(family.key(0), 5), put(family.key(0), -2), look, &[value.into()])
    };
    assert_eq!(both(Family::Counter, Look::Counter { id: 0 }, 3), NONE);
    assert_eq!(both(Family::Counter, Look::Counter { id: 0 }, 8), ["counter"]);
    assert_eq!(both(Family::Max, Look::Max { id: 0 }, 5), NONE);
    assert_eq!(both(Family::Max, Look::Max { id: 0 }, -2), ["max"]);
}

#[test]
fn sets() {
    let (cell, has) = (Family::Set.element(0, 2), Look::Has { id: 0, member: 2 });
    assert_eq!(merged(put(cell, 0), remove(cell), has, &[true.into()]), NONE);
    assert_eq!(merged(put(cell, 0), remove(cell), has, &[false.into()]), ["set"]);
    assert_eq!(in_turn(put(cell, 0), remove(cell), has, true.into()), ["set"]);
    assert_eq!(merged(put(cell, 0), put(cell, 0), Look::Size { id: 0 }, &[2.into()]), ["set"]);
}

#[test]
fn large_sets() {
    let change = put(Family::Counter.key(0), 0);
    let look = Look::Crowd { part: Part::Members, writer: ANN, number: 0, limit: 5 };
    assert_eq!(merged(change, change, look, &[json!([[ANN, 1], [BOB, 1]])]), NONE);
    assert_eq!(merged(change, change, look, &[json!([[ANN, 1]])]), ["large values"]);
}

#[test]
fn feeds() {
    let (change, look) = (put(Family::Feed.key(0), 0), Look::Newest { id: 0, limit: 2, short: false });
    let (ann, bob) = (mark(ANN, 1), mark(BOB, 1));
    assert_eq!(merged(change, change, look, &[json!([ann, bob])]), NONE);
    assert_eq!(merged(change, change, look, &[json!([ann, bob]), json!([bob, ann])]), ["feed"]);
    assert_eq!(merged(change, change, look, &[json!([ann, ann])]), ["feed"]);
    assert_eq!(merged(change, change, look, &[json!([ann])]), ["feed"]);
    assert_eq!(in_turn(change, change, look, json!([ann, bob])), ["feed"]);
}

#[test]
fn replicas_that_agree_too_late() {
    let late =
        Verification { healed: 0, allowed: 10 * SECOND, last_failure: None, passed: Some(11 * SECOND) };
    assert_eq!(broken_by(|story| story.history.verifications.push(late)), ["convergence"]);
}

#[test]
fn a_slow_comparison_counts_from_its_start() {
    let late = &["convergence"][..];
    for (began, failure, expected) in
        [(9, None, &NONE[..]), (10, None, late), (1, None, late), (9, Some(""), late)]
    {
        let broken = broken_by(|story| {
            story.history.add_faults("0 2 a cut").unwrap();
            let (began, failure) = (began * SECOND, failure.map(str::to_owned));
            story.history.comparisons.push(Comparison { began, ended: began + 16 * SECOND, failure });
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn a_fault_that_is_blamed_on_the_function() {
    let broken = broken_by(|story| {
        story.read([0, 0]);
        story.answer_instead(422, "function_error", "the store timed out");
    });
    assert_eq!(broken, ["statuses"]);
}

#[test]
fn a_stall_is_excused_only_by_a_fault_that_may_stop_service() {
    for (service, expected) in [(Service::Nothing, &NONE[..]), (Service::Reads, &["progress"])] {
        let broken = broken_by(|story| {
            let (name, detail) = (String::new(), String::new());
            story.history.faults.push(Fault {
                name,
                detail,
                began: 0,
                healed: 20 * SECOND,
                service,
                bound: None,
                whole_within: 0,
            });
            story.read([0, 0]);
            story.last_attempt().ended = 21 * SECOND;
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn an_acknowledgement_with_too_few_disks() {
    for (until, expected) in [(1, &NONE[..]), (2, &["durability"])] {
        let broken = broken_by(|story| {
            story.write(ANN, [0, 0], &[]);
            story.history.droughts.push(Drought { from: 0, until });
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn a_refusal_whose_token_forgets_what_it_saw() {
    let broken = broken_by(|story| {
        story.write(ANN, [0, 0], &[]);
        let refused = story.write(BOB, [1, 0], &[]);
        story.answer_instead(422, "function_error", &format!("{REFUSAL}, having seen [1,0,0,0,0,0]"));
        story.written[BOB] = 0;
        let read = story.read([0, 0]);
        story.send_tokens(read, &[refused]);
    });
    assert_eq!(broken, ["sessions"]);
}

#[test]
fn only_a_plain_key_is_refused_early_and_only_after_a_restore() {
    let plain = crate::history::NOT_A_UUID;
    for (key, to_restored, expected) in
        [(plain, true, &NONE[..]), (plain, false, &["exactly once"]), ("a UUID", true, &["exactly once"])]
    {
        let broken = broken_by(|story| {
            story.history.receipt_life = 100 * SECOND;
            let first = story.write(ANN, [0, 0], &[]);
            let replay = story.add(Purpose::Replay(first), "write", Plan::default(), Value::Null);
            story.answer_instead(410, "key_expired", "");
            let replay = &mut story.history.operations[replay as usize];
            (replay.key, replay.to_restored) = (key.into(), to_restored);
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn a_key_that_expires_early() {
    for (life, expected) in [(SECOND, &NONE[..]), (2 * SECOND, &["exactly once"])] {
        let broken = broken_by(|story| {
            story.history.receipt_life = life;
            let first = story.write(ANN, [0, 0], &[]);
            story.add(Purpose::Replay(first), "write", Plan::default(), Value::Null);
            story.answer_instead(410, "key_expired", "");
        });
        assert_eq!(broken, expected);
    }
}

#[test]
fn two_deploys_in_one_request() {
    let mut newer = view([0, 0], &[]);
    newer["edition"] = json!(1);
    let broken = broken_by(|story| {
        let plan = Plan { route: vec!["elsewhere".into()], ..Plan::default() };
        story.add(Purpose::Read, "read", plan, json!({"before": [view([0, 0], &[]), newer]}));
    });
    assert_eq!(broken, ["one snapshot"]);
}

#[test]
fn deeds_and_their_tickets() {
    let is_fine = |deed, status, count| {
        let body = json!({"retryable": status == Some(503)}).to_string();
        let deed = Errand::Deed { deed, ticket: 0, sent: 0, status, body };
        let count = Errand::Count { first: 0, counts: vec![count] };
        broken_by(|story| story.history.errands = vec![deed, count]).is_empty()
    };
    assert!(is_fine(Deed::Keyless, None, 0) && is_fine(Deed::Keyless, Some(503), 1));
    assert!(!is_fine(Deed::Keyless, None, 2) && !is_fine(Deed::Keyless, Some(200), 0));
    assert!(is_fine(Deed::RevokedKey, Some(401), 0) && !is_fine(Deed::RevokedKey, Some(200), 1));
    assert!(!is_fine(Deed::TooDeep, Some(422), 1) && !is_fine(Deed::TooDeep, Some(503), 1));
}

#[test]
fn an_effect_in_one_app_without_its_cause_in_another() {
    let baton = Errand::Baton { sent: 0, effect: 2, cause: 1 };
    assert_eq!(broken_by(|story| story.history.errands.push(baton)), ["apps"]);
}

#[test]
fn a_counter_that_lacks_an_add_of_its_readers_tokens() {
    let tally = Errand::Tally { sent: 0, adds: 13, counts: vec![13, 12] };
    assert_eq!(broken_by(|story| story.history.errands.push(tally)), ["sessions"]);
}

#[test]
fn a_late_remove_that_takes_what_it_never_saw() {
    let left = ["second", "late", "second"].map(String::from).into();
    assert_eq!(
        broken_by(|story| story.history.errands.push(Errand::LateWrite { sent: 0, left })),
        ["late writes"]
    );
}

#[test]
fn imports() {
    // One session's pages, as (when, generations, visits, last visit). The import runs from 10 to 20.
    let is_fine = |outcome, pages: &[(u64, &[i64], i64, i64)]| {
        let browsing = |&(when, generations, visits, last): &(u64, &[i64], i64, i64)| {
            let page = Page { generations: generations.into(), visits: vec![visits], last };
            Browsing { session: Some(0), visit: None, began: when, ended: when, page }
        };
        let broken = broken_by(|story| {
            story.history.imports = vec![Import { generation: 1, began: 10, ended: 20, outcome }];
            story.history.browsings = pages.iter().map(browsing).collect();
        });
        broken.is_empty()
    };
    assert!(is_fine(Outcome::Done, &[(12, &[0], 5, 5), (15, &[1], 0, 0), (25, &[1], 2, 8)]));
    assert!(!is_fine(Outcome::Done, &[(15, &[0, 1], 0, 0)]), "half of it");
    assert!(!is_fine(Outcome::Done, &[(25, &[0], 0, 0)]), "missed afterwards");
    assert!(!is_fine(Outcome::Done, &[(12, &[1], 0, 0), (15, &[0], 0, 0)]), "taken back");
    assert!(!is_fine(Outcome::Done, &[(12, &[1], 1, 6), (15, &[1], 3, 7)]), "at two moments");
    assert!(!is_fine(Outcome::Aborted, &[(25, &[1], 0, 0)]), "given up, yet shown");
}

fn broken_by_errands(errands: impl IntoIterator<Item = Value>) -> Vec<&'static str> {
    let errands = Vec::from_iter(errands.into_iter().map(|it| serde_json::from_value(it).unwrap()));
    broken_by(|story| story.history.errands = errands)
}

#[test]
fn a_retired_key_that_holds_something_a_live_one_that_lacks_a_write_and_a_lost_retirement() {
    let found = |is_owed: bool, retired: u8, is_held: bool, size: u8| {
        let found = json!({"retired": retired, "written": 2, "held": ([is_held; 3]), "sizes": ([size; 4])});
        broken_by_errands([json!({"retirement": {"id": "", "sent": 0, "is_owed": is_owed, "found": found}})])
    };
    assert_eq!([found(true, 1, false, 0), found(false, 0, true, 2)], [NONE; 2]);
    let wrong = [
        found(true, 1, true, 0),
        found(true, 1, false, 1),
        found(false, 0, true, 1),
        found(true, 0, true, 2),
    ];
    assert_eq!(wrong, [["retired keys"]; 4]);
}

#[test]
fn an_ordered_id_that_is_too_low_or_made_twice() {
    let said = |seen: &str, made: [&str; 2]| json!({"orderedIds": {"sent": 0, "seen": [seen], "made": made}});
    assert_eq!(broken_by_errands([said("a", ["b", "d"]), said("a", ["c", "e"])]), NONE);
    for wrong in [said("f", ["e", "g"]), said("a", ["f", "e"]), said("a", ["c", "d"])] {
        assert_eq!(broken_by_errands([said("a", ["b", "d"]), wrong]), ["ordered ids"]);
    }
}

#[test]
fn a_key_that_counts_twice_across_a_gained_guard_and_a_turn_that_is_had_twice() {
    let turn = |ticket: u8, status: u16, turn: Option<u8>| {
        let body = json!({"turn": turn}).to_string();
        json!({"turn": {"ticket": ticket, "sent": 0, "ended": 0, "status": status, "body": body}})
    };
    let after_two = |last: Value, counts: [u8; 3]| {
        broken_by_errands([
            turn(0, 200, None),
            turn(1, 200, Some(1)),
            last,
            json!({"count": {"first": 0, "counts": counts}}),
        ])
    };
    assert_eq!(
        [after_two(turn(0, 200, None), [1, 1, 0]), after_two(turn(2, 503, None), [1, 1, 1])],
        [NONE; 2]
    );
    for (last, counts) in [
        (turn(0, 200, Some(2)), [1, 1, 0]),
        (turn(0, 503, None), [2, 1, 0]),
        (turn(0, 503, None), [0, 1, 0]),
        (turn(0, 410, None), [1, 1, 0]),
        (turn(2, 200, Some(1)), [1, 1, 1]),
    ] {
        assert_eq!(after_two(last, counts), ["gained guards"]);
    }
    let mut by_route = turn(2, 200, None);
    by_route["turn"]["is_route"] = true.into();
    assert_eq!(after_two(by_route, [1, 1, 2]), ["routes"]);
}

#[test]
fn a_receiver_that_lacks_a_last_state() {
    let batch = |version: u8, value: &str| json!({"received": {"version": version, "items": [{"id": "a", "value": value}]}});
    let scanned = |value: Option<&str>, dated_ms_ago: u32| {
        let scan = json!({"scanned": {"rows": [{"id": "a", "value": value, "datedMsAgo": dated_ms_ago}]}});
        broken_by_errands([batch(2, "new"), batch(1, "old"), scan])
    };
    assert_eq!([scanned(Some("new"), 60_000), scanned(None, 1000)], [NONE; 2]);
    assert_eq!(
        [scanned(Some("old"), 60_000), scanned(Some("newer"), 1000), scanned(None, 60_000)],
        [["streams"]; 3]
    );
}

#[test]
fn a_member_that_expires_early_or_late_or_comes_back() {
    let view = |is_window: bool, now: u32, found: &[&str], log: &[&str]| {
        let found = json!({"now": now, "found": found, "recalled": found, "log": log});
        json!({"dated": {"id": "a", "is_window": is_window, "found": found}})
    };
    let (renewed, lapsed) = (["1000/a", "1150/b"], ["1000/a", "1200/b"]);
    for right in [
        view(false, 1300, &renewed, &renewed),
        view(false, 1300, &lapsed[1..], &lapsed),
        view(true, 1200, &[], &renewed),
    ] {
        assert_eq!(broken_by_errands([right]), NONE);
    }
    for wrong in [
        view(false, 1300, &[], &renewed),
        view(false, 1300, &lapsed, &lapsed),
        view(true, 1200, &renewed[1..], &renewed),
    ] {
        assert_eq!(broken_by_errands([wrong]), ["expiry"]);
    }
    let returned = [view(false, 1250, &[], &renewed[..1]), view(false, 1300, &renewed, &renewed)];
    assert_eq!(broken_by_errands(returned), ["expiry"]);
}

#[test]
fn an_ordered_feed_that_has_dropped_a_greater_entry_and_a_merge_that_repeats_one() {
    let found = |newest: [u8; 4], merged: &[u8]| {
        let lane = json!({"newest": newest, "recalled": newest, "appended": [9, 1, 5, 5, 2]});
        broken_by_errands([json!({"ranked": {"merged": merged, "lanes": [lane]}})])
    };
    assert_eq!(found([9, 5, 5, 2], &[9, 5, 2]), NONE);
    assert_eq!([found([5, 5, 2, 1], &[9, 5, 2]), found([9, 5, 5, 2], &[9, 5, 5, 2])], [["ordered feed"]; 2]);
}
