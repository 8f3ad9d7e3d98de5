//! Stands in for a backup and `hence storage recover`: an image of the rows, and every record that the ledger has had.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::map::Map;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::cluster::Cluster;
use super::rows::open;
use crate::engine::FORMAT;
use crate::export::Export;
use crate::rebuild::{Donor, Rebuild};
use crate::{Lost, MemoryDisk};

/// The default is that of a cluster which has yet to be written to.
#[derive(Default)]
pub struct Image {
    snapshot: Time,
    frames: Vec<Vec<u8>>,
    imports: Vec<(Time, Time)>,
}

impl Image {
    /// That of a store which has every range whole.
    pub fn of(disk: &MemoryDisk) -> Image {
        let version = open(&disk.fork()).version();
        let saved = version.checkpoint.as_ref().filter(|saved| saved.whole.covers(Span::ALL)).unwrap();
        let (frame, is_last) =
            Export::of_runs(version.rows().within(&saved.whole)).unwrap().page(16 << 20, false).unwrap();
        assert!(is_last);
        Image { snapshot: saved.base, frames: vec![frame], imports: version.imports.to_vec() }
    }
}

struct Command(Donor, Arc<Map>);

impl Machine for Command {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.0.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.0.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.0.poll(&self.1, io).unwrap()
    }
}

/// Begins to repair what is lost, from a backup that is as old as the cluster.
pub fn repair(cluster: &mut Cluster) {
    repair_from(cluster, Image::default());
}

/// The command runs for as long as the cluster does.
pub fn repair_from(cluster: &mut Cluster, Image { snapshot, frames, imports }: Image) {
    let status = cluster.status();
    let lost = Spans::from_iter(Lost::of(&status).spans());
    assert!(!lost.is_empty(), "nothing is listed as lost");
    let mut rebuild = Rebuild::simulated(16 << 20, status.map.settings.collapse_age()).unwrap();
    let mut writer = rebuild.image_writer(lost, FORMAT).unwrap();
    frames.into_iter().for_each(|frame| writer.add(frame).unwrap());
    rebuild.add_image(writer.finish().unwrap(), snapshot, &imports);
    cluster.ledger().archive.iter().for_each(|record| rebuild.add_record(record.clone()).unwrap());
    rebuild.fold().unwrap();
    let (host, donor) =
        (cluster.world.add_host("repair"), Donor::simulated(rebuild, cluster.ledger().closed));
    cluster.world.start(host, host.address(1), Command(donor, status.map));
}
