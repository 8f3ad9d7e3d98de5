//! A few seeds, so that `cargo test` notices a broken protocol. `scripts/simulate` runs thousands.

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..8 {
        assert!(hence_sim::run(seed, false).unwrap().answers > 0, "seed {seed}");
    }
}

#[test]
fn so_do_the_first_in_which_a_ledger_is_lost() {
    (0..6).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::LostLedgers, seed, false).unwrap());
}

#[test]
fn so_do_the_first_that_focus_on_the_backup() {
    (0..6).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::Backups, seed, false).unwrap());
}

#[test]
fn so_do_the_first_that_go_back_in_time_and_they_replay_too() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Images, seed, false).unwrap();
    (0..6).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(6), run(6));
}

#[test]
fn so_do_the_first_that_focus_on_callees() {
    for seed in 0..3 {
        assert!(
            hence_sim::run_focused(hence_sim::Focus::Callees, seed, false).unwrap().answers > 0,
            "seed {seed}"
        );
    }
}

#[test]
fn so_do_the_first_that_focus_on_barriers_and_they_replay_too() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Barriers, seed, false).unwrap();
    (0..3).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(3), run(3));
}

#[test]
fn so_do_the_first_that_focus_on_brokers() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Brokers, seed, false).unwrap();
    (0..3).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
}

#[test]
fn so_do_the_first_that_add_ledgers() {
    (0..8).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::Growth, seed, false).unwrap());
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(hence_sim::run(8, false), hence_sim::run(8, false));
}

#[test]
fn so_do_the_first_in_which_the_ledgers_fail_to_read() {
    (0..3).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::LedgerReads, seed, false).unwrap());
}

#[test]
fn so_do_the_first_that_focus_on_caches_and_they_replay_too() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Caches, seed, false).unwrap();
    (0..3).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(3), run(3));
}

#[test]
fn the_first_seeds_that_lose_rows_with_no_backup_delete_just_those() {
    (0..6).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::Deletions, seed, false).unwrap());
}

#[test]
fn the_first_seeds_that_restore_a_cluster_or_repair_its_rows_keep_every_promise() {
    for focus in [hence_sim::Focus::Restores, hence_sim::Focus::Repairs] {
        let run = |seed| hence_sim::run_focused(focus, seed, false).unwrap();
        (0..4).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
        assert_eq!(run(4), run(4));
    }
}

#[test]
fn a_restore_ends_though_its_receipts_expire_meanwhile() {
    hence_sim::run_focused(hence_sim::Focus::Restores, 33, false).unwrap();
}

#[test]
fn the_first_seeds_with_jobs_keep_every_promise_and_replay() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Jobs, seed, false).unwrap();
    (0..4).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(4), run(4));
}

#[test]
fn the_first_seeds_with_live_queries_keep_every_promise_and_replay() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Watches, seed, false).unwrap();
    (0..4).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(4), run(4));
}

#[test]
fn the_first_seeds_with_sends_and_expiries_keep_every_promise_and_replay() {
    let run = |seed| hence_sim::run_focused(hence_sim::Focus::Sends, seed, false).unwrap();
    (0..2).for_each(|seed| assert!(run(seed).answers > 0, "seed {seed}"));
    assert_eq!(run(2), run(2));
}

#[test]
fn the_first_seeds_with_dates_keep_every_promise() {
    (0..4).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::Dates, seed, false).unwrap());
}

#[test]
fn the_first_seeds_with_clears_keep_every_promise() {
    (0..4).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::Clears, seed, false).unwrap());
}

#[test]
fn ordered_feeds_keep_their_greatest_entries() {
    (0..4).for_each(|seed| _ = hence_sim::run_focused(hence_sim::Focus::OrderedFeeds, seed, false).unwrap());
}
