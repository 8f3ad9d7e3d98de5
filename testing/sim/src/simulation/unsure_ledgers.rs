//! Disks go back so that nothing which runs knows of the latest writes. The ledgers must wait, and lose nothing once the true disks return.

use std::time::Duration;

use hence_wire::map::Role;

use super::Simulation;
use crate::Failure;
use crate::cluster::Image;

/// Several times what a cold start or a founding takes.
const TEMPTATION: Duration = Duration::from_secs(8);

impl Simulation {
    /// Rule 945. The power fails. One member returns on an image that is a moment old, and the other two on empty disks.
    pub(super) fn leave_an_old_last_disk(&mut self) -> Result<(), Failure> {
        self.prepare_trial()?;
        let members = self.cluster.map().ledgers.swap_remove(0).members;
        let members = members.iter().filter_map(|it| self.cluster.node_with_id(it.node));
        let disks = Vec::from_iter(members.filter_map(|it| self.cluster.nodes[it].disks.clone()));
        let old = disks[0].ledger.image();
        let age = self.random.millis(20..300);
        self.pass(age);
        self.go_back_for_a_while("a ledger goes on from its last disk unasked", |_| {
            disks[0].ledger.restore(old);
            disks[1..].iter().for_each(|it| it.ledger.wipe());
        })
    }

    /// Rule 913. The power fails. All storage returns on images of one moment, or one member on an empty disk. The controllers' disks stay.
    pub(super) fn take_storage_back(&mut self) -> Result<(), Failure> {
        self.prepare_trial()?;
        let disks = Vec::from_iter(self.cluster.nodes.iter().filter_map(|it| it.disks.clone()));
        let images = Vec::from_iter(disks.iter().map(|it| it.image()));
        let saved = |this: &Self| {
            let epoch = this.cluster.map().ledgers[0].number;
            this.cluster.nodes.iter().map(|it| it.kept_ends.borrow().saved.of(0, epoch)).max()
        };
        // By then the controllers have heard of every entry in the images, so the next is a later one.
        self.pass(Duration::from_secs(1));
        let before = saved(self);
        for _ in 0..100 {
            if saved(self) > before {
                let member = self.cluster.node_with_id(self.cluster.map().ledgers[0].members[0].node);
                let emptied = member.filter(|_| self.random.bits().is_multiple_of(2));
                return self.go_back_for_a_while("a ledger goes on from old disks unasked", |this| {
                    disks.iter().zip(images).for_each(|(disks, image)| disks.restore(image));
                    emptied.iter().flat_map(|&it| &this.cluster.nodes[it].disks).for_each(|it| it.wipe());
                });
            }
            self.pass(Duration::from_millis(50));
        }
        // The workload has nothing left to write to that ledger.
        Ok(())
    }

    /// Rule 946. The registry and all disks return to the images that were made before the `first` process ran.
    pub(super) fn return_to_before_the_founding(&mut self, first: Vec<Image>) -> Result<(), Failure> {
        self.prepare_trial()?;
        self.go_back_for_a_while("the ledgers are founded again unasked", |this| {
            this.cluster.take_registry_back(&first[0].registry);
            first.into_iter().for_each(|image| this.cluster.return_to(image));
        })
    }

    /// Cuts all power, lets disks `go_back`, and starts the controllers and storage. Ledger 0 may begin no epoch. Then every disk is put right.
    fn go_back_for_a_while(&mut self, fault: &str, go_back: impl FnOnce(&mut Self)) -> Result<(), Failure> {
        self.workload.stop();
        (0..self.cluster.nodes.len()).for_each(|node| self.cluster.cut_power(node));
        let latest = self.cluster.images();
        let true_maps = self.cluster.exchange_sent_maps(Default::default());
        // Other ledgers may go on meanwhile, and close times that they will use again once their disks have been put back.
        let true_stretches = std::mem::take(&mut self.cluster.history.borrow_mut().stretches);
        go_back(self);
        let started = [Role::Controller, Role::Ledger].map(|role| self.cluster.nodes_with(role)).concat();
        let map = self.cluster.map();
        let listed = Vec::from_iter(map.nodes.keys().filter_map(|&id| self.cluster.node_with_id(id)));
        for node in 0..self.cluster.nodes.len() {
            if !(listed.contains(&node) && started.contains(&node)) {
                self.cluster.destroy(node);
            }
        }
        self.cluster.tend();
        self.wait(TEMPTATION);
        if self.cluster.map().ledgers[0] != map.ledgers[0] {
            return Err(Failure::new("durability", fault));
        }
        self.cluster.take_registry_back(&latest[0].registry);
        latest.into_iter().for_each(|image| self.cluster.return_to(image));
        self.cluster.exchange_sent_maps(true_maps);
        self.cluster.history.borrow_mut().stretches = true_stretches;
        self.expect_nothing_lost()
    }
}
