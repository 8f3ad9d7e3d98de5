//! A controller that has restarted counts only once it is shown to be current, and waits no longer than that.

use hence_wire::Settings;
use hence_wire::message::admin::{Command, Edit, Reply};
use hence_wire::message::append::Verdict;

use crate::cluster::ms;
use crate::machines::Machines;

#[test]
fn a_restart_beside_a_serving_majority_needs_no_registry_and_no_other_controller() {
    let mut machines = Machines::start(5, 5, 1);
    let [dead, restarted] = machines.others(&machines.members())[..] else { panic!() };
    machines.registry.set_down(true);
    machines.stop([dead, restarted]);
    machines.all[restarted].controllers_copy.restore(&Default::default());
    machines.boot([restarted]);
    let terms = Vec::from_iter(machines.others(&[dead]).into_iter().map(|it| machines.grant(it).unwrap()));
    assert_eq!(terms, [terms[0]; 4]);
}

#[test]
fn a_restart_of_all_needs_no_registry_once_all_have_answered() {
    let mut machines = Machines::start(5, 5, 1);
    let before = machines.registry.map();
    machines.registry.set_down(true);
    machines.stop(0..5);
    machines.boot(0..4);
    assert_eq!((machines.waits_for(0), machines.map(0)), (Some("m4".into()), None));
    machines.boot([4]);
    machines.expect_apps_of(&before, 0..5);
}

#[test]
fn a_waiting_controller_says_for_whom_and_is_released_only_by_their_names() {
    let mut machines = Machines::start(5, 5, 1);
    let before = machines.registry.map();
    machines.stop(0..5);
    machines.boot(0..3);
    let Ok(Reply::Status(status)) = machines.command(0, Command::Status) else { panic!() };
    let complaints = status.roles.iter().flat_map(|role| &role.report.waiting_for);
    let is_advice = |it: &&String| it.contains("waits for m3, m4") && it.contains("`hence ledger recover`");
    assert_eq!(complaints.filter(is_advice).count(), 3);
    assert!(machines.deploy(0, "second").is_err());

    machines.release(0, "m3");
    assert_eq!(machines.registry.map(), before);
    machines.release(0, "m3 m4");
    machines.expect_apps_of(&before, 0..3);
    machines.deploy(1, "second").unwrap();
}

#[test]
fn nothing_releases_a_minority() {
    let mut machines = with_recover_after(5, 1000);
    machines.stop(0..5);
    machines.boot(0..2);
    machines.release(0, "m2 m3 m4");
    assert_eq!(machines.waits_for(0).unwrap(), "m2 m3 m4");
}

fn with_recover_after(controllers: usize, millis: u64) -> Machines {
    let mut machines = Machines::start(5, controllers, 1);
    let to = Box::new(Settings { recover_after: ms(millis), ..Settings::default() });
    machines.edit(0, Edit::Settings { from: Default::default(), to }).unwrap();
    machines.world.run_for(ms(100));
    machines
}

#[test]
fn recover_after_releases_a_majority_only_if_one_old_disk_could_hide_nothing() {
    let cases = [
        (5, 4, false, false),
        (5, 4, true, true),
        (5, 3, false, true),
        (4, 3, false, false),
        (4, 3, true, true),
        (3, 2, false, true),
    ];
    for (controllers, started, wipes_one, waits) in cases {
        let mut machines = with_recover_after(controllers, 10_000);
        machines.stop(0..5);
        machines
            .all
            .iter()
            .take(wipes_one.into())
            .for_each(|it| it.controllers_copy.restore(&Default::default()));
        machines.boot(0..started);
        assert!(machines.waits_for(1).is_some());
        machines.world.run_for(ms(3000));
        assert_eq!(machines.waits_for(1).is_some(), waits);
    }
}

/// One controller misses the growth from three to five. The two others of the first three restart beside it, out of
/// the registry's reach.
#[test]
fn restarted_controllers_do_not_vouch_for_each_other() {
    for are_emptied in [false, true] {
        let mut machines = Machines::start(7, 3, 1);
        let (first_council, unreachable) = (machines.registry.map().council(), machines.registry.snapshot());
        unreachable.set_down(true);
        machines.connect(&[0], &unreachable);
        machines.cut_off(&[0]);
        (0..2).for_each(|_| machines.add_controller(1));

        machines.stop([1, 2]);
        for machine in machines.all[1..3].iter().filter(|_| are_emptied) {
            [&machine.controllers_copy, &machine.storage_copy]
                .iter()
                .for_each(|it| it.restore(&Default::default()));
        }
        machines.cut_off(&[0, 1, 2]);
        machines.connect(&[1, 2], &unreachable);
        machines.boot([1, 2]);
        assert!([1, 2].iter().all(|&it| machines.waits_for(it).is_some()));
        // The other storage nodes have the later map.
        machines.cut_off(&[3, 4]);
        machines.world.run_for(ms(8000));
        assert_eq!(machines.map(0).unwrap().council(), first_council);
        assert!([1, 2].iter().all(|&it| machines.waits_for(it).is_some() && machines.grant(it).is_none()));
    }
}

/// The image is from when it was the only controller. Some other storage nodes may have been cut off ever since.
#[test]
fn a_controller_that_was_once_the_only_one_does_not_serve_that_map_again() {
    for side in [&[0][..], &[0, 3, 4]] {
        let mut machines = Machines::start(6, 1, 1);
        let (image, unreachable) = (machines.image(0), machines.registry.snapshot());
        machines.cut_off(&side[1..]);
        (0..2).for_each(|_| machines.add_controller(0));
        machines.stop([0]);
        machines.deploy(1, "second").unwrap();
        let (latest, registry) = (machines.registry.map(), machines.registry.clone());

        machines.go_back(0, image);
        unreachable.set_down(true);
        machines.connect(&[0], &unreachable);
        machines.cut_off(side);
        machines.boot([0]);
        assert!(side.len() == 3 || machines.map(0).is_none(), "it has gone on from its own disk alone");
        machines.cut_off(&[1, 2]);
        machines.world.run_for(ms(3000));
        assert_eq!((machines.waits_for(0), machines.grant(0)), (Some("m1 m2".into()), None));

        machines.cut_off(&[]);
        machines.connect(&[0], &registry);
        machines.world.run_for(ms(3000));
        machines.expect_apps_of(&latest, 0..3);
        assert!((0..3).all(|it| machines.grant(it).is_some()));
    }
}

#[test]
fn the_only_controller_undoes_nothing_when_it_returns_from_an_image_with_the_registry() {
    let mut machines = Machines::start(3, 1, 1);
    let (image, snapshot) = (machines.image(0), machines.registry.snapshot());
    machines.deploy(0, "second").unwrap();
    let latest = machines.registry.map();

    machines.stop([0]);
    machines.go_back(0, image);
    machines.registry.restore(&snapshot);
    machines.cut_off(&[0]);
    machines.boot([0]);
    assert_eq!(machines.waits_for(0), Some("m1 m2".into()));
    machines.cut_off(&[]);
    machines.world.run_for(ms(3000));
    machines.expect_apps_of(&latest, [0]);
}

/// The `old` machines return from images beside those that were `cut` off, and make a majority of the registry with them.
/// The images are made `age` before the cut. Both are given by their places among the ledger's members.
fn return_from_images(mut machines: Machines, cut: &[usize], old: &[usize], age: u64, restarts_all: bool) {
    let [cut, old] = [cut, old].map(|places| Vec::from_iter(places.iter().map(|&it| machines.members()[it])));
    let images = Vec::from_iter(old.iter().map(|&it| machines.image(it)));
    machines.world.run_for(ms(age));
    let (stale, side) = (machines.registry.snapshot(), [&cut[..], &old].concat());
    stale.set_down(true);
    machines.connect(&cut, &stale);
    machines.cut_off(&cut);
    machines.stop(cut.iter().copied().filter(|_| restarts_all));
    machines.world.run_for(ms(3000));
    assert!(matches!(machines.write(old[0], 1), Some(Verdict::Saved(_))));
    machines.deploy(old[0], "second").unwrap();
    let before = machines.registry.map();

    let restarted = if restarts_all { side.clone() } else { old.clone() };
    machines.stop(old.clone());
    old.iter().zip(images).for_each(|(&it, image)| machines.go_back(it, image));
    machines.cut_off(&side);
    machines.connect(&old, &stale);
    stale.set_down(false);
    machines.boot(restarted);
    machines.world.run_for(ms(20_000));
    for &index in &side {
        assert!(!matches!(machines.write(index, 1), Some(Verdict::Saved(_))), "a write is applied again");
    }
    assert!(side.iter().filter_map(|&it| machines.grant(it)).count() < 3, "a gateway there would serve");
    assert!(machines.deploy(cut[0], "third").is_err());

    // The stale half of the registry wins, as it may.
    machines.cut_off(&[]);
    machines.connect(&machines.others(&side), &stale);
    machines.registry = stale;
    machines.world.run_for(ms(8000));
    machines.expect_apps_of(&before, 0..5);
    assert!(
        matches!(machines.write(0, 1), Some(Verdict::Earlier { .. })),
        "an acknowledged write is missing"
    );
    assert!((0..5).all(|it| machines.grant(it).is_some()));
}

#[test]
fn rules_510_and_511_one_machine_that_returns_from_an_image_across_a_partition_forks_nothing() {
    for seed in 0..3 {
        let old = seed as usize;
        return_from_images(Machines::start(5, 5, seed), &[(old + 1) % 3, (old + 2) % 3], &[old], 5000, false);
    }
}

#[test]
fn recover_after_lets_no_old_image_fork_the_cluster() {
    return_from_images(with_recover_after(5, 1000), &[1, 2], &[0], 5000, false);
}

/// These three disks, and their registry, are just as a loss of power would have left them when the third member stopped.
#[test]
fn rule_511_two_images_made_as_the_third_member_stopped_fork_nothing() {
    for seed in 0..3 {
        let cut = seed as usize;
        return_from_images(Machines::start(5, 5, seed), &[cut], &[(cut + 1) % 3, (cut + 2) % 3], 0, true);
    }
}

#[test]
fn restarted_controllers_learn_the_chosen_map_though_they_start_with_a_later_one() {
    let mut machines = Machines::start(5, 2, 1);
    machines.add_controller(0);
    machines.stop([0, 1]);
    let mut unchosen = machines.registry.map();
    unchosen.version += 1;
    for place in [&machines.registry, &machines.all[1].controllers_copy, &machines.all[0].controllers_copy] {
        assert!(hence_registry::Backend::swap(place, &unchosen).unwrap());
    }
    // They start without the survivor's address, so it gets no heartbeat to answer with its map.
    machines.controllers = 2;
    machines.boot([0, 1]);
    assert_eq!(machines.waits_for(1), None);
    machines.expect_apps_of(&unchosen, 0..3);
}

#[test]
fn a_ledger_that_is_being_added_keeps_no_controller_waiting() {
    let mut machines = Machines::start(3, 3, 1);
    machines.stop(0..3);
    let mut grown = machines.registry.map();
    grown.grow_ledgers(2);
    grown.version += 1;
    assert!(hence_registry::Backend::swap(&machines.registry, &grown).unwrap());
    machines.all[0].controllers_copy.restore(&Default::default());
    machines.all_had_copies = true;
    machines.boot(0..3);
    assert_eq!(machines.waits_for(1), None);
}

#[test]
fn three_storage_nodes_on_two_machines_are_no_witnesses() {
    let mut machines = Machines::start(5, 1, 1);
    let mut second = machines.registry.map().nodes[&3].clone();
    second.machine = Some(machines.controller(1).ip());
    machines.edit(0, Edit::Join(second)).unwrap();
    machines.world.run_for(ms(3000));
    machines.stop(0..5);
    machines.registry.set_down(true);
    machines.boot(0..3);
    assert_eq!(machines.waits_for(0), Some("m3 m4".into()));
    machines.boot([3]);
    assert_eq!(machines.waits_for(0), None);
}

/// They do not know what they had cleared, so they grant nothing until a probe is saved and every ledger has passed it.
#[test]
#[should_panic(expected = "reads are refused")]
fn known_issue_controllers_that_restart_while_a_ledger_has_no_leader_grant_no_lease() {
    let mut machines = Machines::start(3, 1, 1);
    machines.stop([2]);
    machines.world.run_for(ms(2000));
    assert!(machines.grant(0).is_some());
    machines.stop([0]);
    machines.boot([0]);
    machines.release(0, "m2");
    assert_eq!(machines.waits_for(0), None);
    assert!(machines.grant(0).is_some(), "reads are refused");
}
