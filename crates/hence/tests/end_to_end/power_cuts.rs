//! Every machine restarts, and one of them is not as it was.

use hence_machines::hardware::{self, Condition, Hardware};
use rcgen::{CertificateParams, DnType, Issuer, KeyPair};

use crate::backups::now_ms;
use crate::harness::eventually;
use crate::identity::copy;
use crate::machines::{EVERYTHING, Fleet, Foreground, host};

/// Starts `hence` under a wall clock that is so far ahead. It logs to `name`.log.
fn start_with_clock(fleet: &Fleet, name: &str, clock_ahead_s: i64, words: &str, last: &[&str]) -> Foreground {
    let scratch = fleet.cluster.scratch.path();
    hardware::compile(&scratch.join(format!("{name}.hardware"))).unwrap();
    let hardware = Hardware::new(&scratch.join(format!("{name}.hardware")), name).unwrap();
    hardware.set(Condition { clock_ahead_s, ..Condition::SOUND }).unwrap();
    let mut command = fleet.cluster.command(&format!("{words} --data {name}"));
    hardware.attach(command.args(last));
    Foreground::start(&mut command, &scratch.join(format!("{name}.log")))
}

fn join_with_clock(fleet: &Fleet, name: &str, clock_ahead_s: i64) -> Foreground {
    let (port, address) = (fleet.cluster.ports.first, host(2));
    let words = format!("join --zone z2 --port {port} --roles {EVERYTHING} --address {address}");
    start_with_clock(fleet, name, clock_ahead_s, &words, &[])
}

fn join_at_1970(fleet: &Fleet) -> Foreground {
    join_with_clock(fleet, "flat", 60 - now_ms() as i64 / 1000)
}

fn reissue_members_certificate(fleet: &Fleet, first_year: i32) {
    let path = |name| fleet.cluster.dir().join("credentials").join(name);
    let key = |name| KeyPair::from_pem(&std::fs::read_to_string(path(name)).unwrap()).unwrap();
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Hence cluster authority");
    let mut member = CertificateParams::new(["member.hence.internal".into(), host(0)]).unwrap();
    member.not_before = rcgen::date_time_ymd(first_year, 1, 1);
    let member = member.signed_by(&key("member.key"), &Issuer::new(authority, key("authority.key")));
    std::fs::write(path("member.pem"), member.unwrap().pem()).unwrap();
}

#[test]
fn a_machine_whose_clock_shows_1970_takes_part() {
    let fleet = Fleet::init("etcds", 1);
    let _others = [fleet.start("etcd", 0), fleet.join(0, EVERYTHING), fleet.join(1, EVERYTHING)];
    let _flat = join_at_1970(&fleet);
    fleet.wait_until_serving(3);
}

/// An earlier release's certificates begin in 1975, as this one does.
#[test]
fn a_machine_at_1970_uses_etcd_with_an_earlier_releases_certificates() {
    let fleet = Fleet::init("etcds", 1);
    reissue_members_certificate(&fleet, 1975);
    let _others = [fleet.start("etcd", 0), fleet.join(0, "controller")];
    fleet.cluster.run_until_it_succeeds("status");
    std::fs::remove_file(fleet.cluster.dir().join("controllers.json")).unwrap();
    let _flat = join_at_1970(&fleet);
    eventually("it joins", || {
        let log = fleet.log("flat");
        assert!(!log.contains("not valid yet"), "it cannot use etcd");
        log.contains("is node").then_some(())
    });
}

/// A preloaded library cannot change etcd's clock. So the certificate, and every other clock, are put years ahead of it.
#[test]
#[should_panic(expected = "etcd refuses the cluster's certificate")]
fn known_issue_a_member_of_etcd_whose_clock_is_from_before_the_certificate_stays_out() {
    const YEAR_S: i64 = 31_556_952;
    let fleet = Fleet::init("etcds", 1);
    reissue_members_certificate(&fleet, 1975 + (now_ms() as i64 / 1000 / YEAR_S) as i32);
    let etcd = format!("etcd --address {}", host(0));
    let _etcd = start_with_clock(&fleet, "etcd", 10 * YEAR_S, &etcd, &["--", "--log-level=warn"]);
    let _node = join_with_clock(&fleet, "node", 10 * YEAR_S);
    eventually("a node joins", || {
        assert!(!fleet.log("etcd").contains("not yet valid"), "etcd refuses the cluster's certificate");
        fleet.log("node").contains("is node").then_some(())
    });
}

/// The first empty disk leaves a tenure in etcd that no controller has seen.
#[test]
fn a_node_whose_disk_is_emptied_in_two_outages_does_not_exit_as_replaced() {
    for roles in ["storage", "controller,storage"] {
        let fleet = Fleet::init("etcd", 1);
        let boot_others = || [0, 1, 2].map(|machine| fleet.join(machine, EVERYTHING));
        let boot_empty = |starts| {
            fleet.wipe("join-3");
            let node = fleet.join(3, roles);
            eventually("it starts", || {
                (fleet.log("join-3").matches(" is node ").count() > starts).then_some(())
            });
            node
        };
        let (etcd, others) = (fleet.start("etcd", 0), boot_others());
        fleet.wait_until_serving(3);
        let node = fleet.join(3, roles);
        fleet.wait_until_serving(4);
        fleet.cluster.deploy_contract();
        drop((others, node));
        let starts = fleet.log("join-3").matches(" is node ").count();
        drop((boot_empty(starts), etcd));

        let _others = boot_others();
        let mut node = boot_empty(starts + 1);
        eventually("it has the controllers' map", || (fleet.cluster.nodes("relay").len() == 4).then_some(()));
        let _etcd = fleet.start("etcd", 0);
        fleet.cluster.run_until_it_succeeds("settings --cache-mb 9");
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(node.is_running(), "{}", fleet.log("join-3"));
        fleet.wait_until_serving(4);
    }
}

#[test]
fn a_node_that_starts_afresh_does_not_repeat_a_take_over() {
    let fleet = Fleet::init("etcd", 1);
    let boot_others = || [0, 1, 2].map(|machine| fleet.join(machine, "controller,storage"));
    let (_etcd, others) = (fleet.start("etcd", 0), boot_others());
    let node = fleet.join(3, "gateway,executor --take-over");
    fleet.wait_until_serving(4);
    fleet.cluster.deploy_contract();
    drop(others);
    let _others = boot_others();
    eventually("it starts afresh", || (fleet.log("join-3").matches(" is node ").count() > 1).then_some(()));
    let words = std::fs::read_to_string(format!("/proc/{}/cmdline", node.id())).unwrap();
    assert!(words.contains("--roles") && !words.contains("--take-over"), "{words}");
    fleet.wait_until_serving(4);
}

#[test]
fn a_node_that_joins_a_restored_registry_under_a_used_id_serves_once_the_newest_map_is_back() {
    let fleet = Fleet::init("etcd", 1);
    let boot_first = || [fleet.start("etcd", 0), fleet.join(0, EVERYTHING)];
    let boot_storage = || [1, 2].map(|machine| fleet.join(machine, EVERYTHING));
    let first = boot_first();
    fleet.cluster.run_until_it_succeeds("status");
    drop(first);
    let [folder, image] = ["etcd-0", "image"].map(|name| fleet.cluster.scratch.path().join(name));
    copy(&folder, &image);
    let join_alone = |machine| {
        let running = [fleet.start("etcd", 0), fleet.join(machine, EVERYTHING)];
        let id = eventually("it joins", || {
            Some(
                fleet
                    .log(&format!("join-{machine}"))
                    .split_once(" is node ")?
                    .1
                    .split_once(',')?
                    .0
                    .to_owned(),
            )
        });
        (id, running)
    };
    let (used, running) = join_alone(3);
    let others = (fleet.join(0, EVERYTHING), boot_storage());
    fleet.wait_until_serving(4);
    fleet.cluster.deploy_contract();
    drop((running, others));
    fleet.wipe("etcd-0");
    copy(&image, &folder);

    let (id, _running) = join_alone(4);
    assert_eq!(id, used);
    let _others = (fleet.join(0, EVERYTHING), boot_storage(), fleet.join(3, EVERYTHING));
    fleet.wait_until_serving(5);
    fleet.cluster.wait_until_whole();
}

#[test]
fn a_node_that_boots_first_on_an_image_from_before_a_swap_of_its_disk_catches_up() {
    let fleet = Fleet::init("etcd", 1);
    let boot_others = || [fleet.start("etcd", 0), fleet.join(0, EVERYTHING), fleet.join(1, "storage")];
    let (others, node) = (boot_others(), fleet.join(2, "storage"));
    fleet.wait_until_serving(3);
    fleet.cluster.deploy_contract();
    drop(node);
    let [folder, image] = ["join-2", "image"].map(|name| fleet.cluster.scratch.path().join(name));
    std::fs::rename(&folder, &image).unwrap();
    let node = fleet.join(2, "storage");
    fleet.cluster.wait_until_whole();
    drop((others, node));

    fleet.wipe("join-2");
    copy(&image, &folder);
    std::fs::remove_file(folder.with_extension("log")).unwrap();
    let _node = fleet.join(2, "storage");
    eventually("it runs", || fleet.log("join-2").contains("is node").then_some(()));
    let _others = boot_others();
    fleet.wait_until_serving(3);
    fleet.cluster.wait_until_whole();
}

#[test]
fn so_does_one_that_finds_its_name_there_though_that_has_been_removed_since() {
    let fleet = Fleet::init("etcd", 1);
    let boot_others = || [0, 1, 2].map(|machine| fleet.join(machine, EVERYTHING));
    let (others, running) = (boot_others(), (fleet.start("etcd", 0), fleet.join(3, "gateway --name n")));
    fleet.wait_until_serving(4);
    drop(running);
    let [folder, image] = ["etcd-0", "image"].map(|name| fleet.cluster.scratch.path().join(name));
    copy(&folder, &image);
    let etcd = fleet.start("etcd", 0);
    fleet.cluster.run_until_it_succeeds("node remove n");
    drop((etcd, others));
    ["etcd-0", "join-3"].into_iter().for_each(|name| fleet.wipe(name));
    copy(&image, &folder);

    let (_etcd, node) = (fleet.start("etcd", 0), fleet.join(3, "gateway --name n"));
    eventually("it joins", || (fleet.log("join-3").matches(" is node ").count() > 1).then_some(()));
    // One that saw the ledgers start would begin afresh for that.
    node.signal(libc::SIGSTOP);
    let _others = boot_others();
    fleet.wait_until_serving(3);
    node.signal(libc::SIGCONT);
    fleet.wait_until_serving(4);
}
