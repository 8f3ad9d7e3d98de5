//! Every machine restarts, and one of them is not as it was.

use hence_machines::hardware::{self, Condition, Hardware};

use crate::backups::now_ms;
use crate::harness::eventually;
use crate::identity::copy;
use crate::machines::{EVERYTHING, Fleet, Foreground, host};

#[test]
fn a_machine_whose_clock_shows_1970_takes_part() {
    let fleet = Fleet::init("etcds", 1);
    let scratch = fleet.cluster.scratch.path();
    hardware::compile(scratch).unwrap();
    let hardware = Hardware::new(scratch, "flat").unwrap();
    hardware.set(Condition { clock_ahead_s: 60 - now_ms() as i64 / 1000, ..Condition::SOUND }).unwrap();
    let _others = [fleet.start("etcd", 0), fleet.join(0, EVERYTHING), fleet.join(1, EVERYTHING)];
    let (port, address) = (fleet.cluster.ports.first, host(2));
    let words = format!("join --zone z2 --port {port} --roles {EVERYTHING} --address {address} --data flat");
    let mut join = fleet.cluster.command(&words);
    hardware.attach(&mut join);
    let _flat = Foreground::start(&mut join, &scratch.join("flat.log"));
    fleet.wait_until_serving(3);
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
