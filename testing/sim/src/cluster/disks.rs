use std::cell::Cell;
use std::rc::Rc;

use hence_disk::Volume;
use hence_ledger::{Damage, Disk};
use hence_registry::Memory;
use hence_simnet::Random;

/// A storage node's disks. Clones are handles on the same ones.
#[derive(Clone)]
pub struct Disks {
    /// The file system that both are on.
    pub volume: Volume,
    pub ledger: hence_ledger::MemoryDisk,
    pub store: hence_store::MemoryDisk,
    /// The node's copy of the map.
    pub map: Memory,
    failing: Rc<Cell<bool>>,
    failing_reads: Rc<Cell<bool>>,
    damaged: Rc<Cell<bool>>,
    has_lost_power: Rc<Cell<bool>>,
}

#[derive(Clone)]
pub struct DisksImage(hence_ledger::Image, hence_store::DiskImage, Memory);

/// Which of the ledgers' files may be harmed. Harm to both a log's end and its watermark leaves no trace.
#[derive(Clone, Copy)]
pub enum Reach {
    Everything,
    NotLogs,
    NotWatermarks,
}

impl Reach {
    fn includes(self, name: &str) -> bool {
        match self {
            Reach::Everything => true,
            Reach::NotLogs => !name.ends_with(".log"),
            Reach::NotWatermarks => !name.ends_with(".synced"),
        }
    }
}

impl Default for Disks {
    fn default() -> Disks {
        let volume = Volume::default();
        Disks {
            ledger: hence_ledger::MemoryDisk::on(volume.clone()),
            store: hence_store::MemoryDisk::on(volume.clone()),
            map: Memory::default(),
            volume,
            failing: Rc::default(),
            failing_reads: Rc::default(),
            damaged: Rc::default(),
            has_lost_power: Rc::default(),
        }
    }
}

impl Disks {
    /// Something else takes up the free space, all but `left` bytes.
    pub fn fill(&self, left: u64) {
        self.volume.resize(self.volume.used() + left);
    }

    /// They are made so large that they never fill.
    pub fn add_room(&self) {
        self.volume.resize(Volume::ENDLESS);
    }

    /// For a node that is about to start: what its last run had not synced is lost or torn.
    pub fn reopen(&self, draw: u64) {
        self.ledger.crash(draw);
        self.store.fail(false);
        self.fail_store_reads(false);
        // Otherwise only the process died, and what it had not synced may yet be lost in a later power cut.
        if self.has_lost_power.take() {
            self.store.cut_power(draw);
        }
        self.failing.set(false);
    }

    /// Notes that their computer has lost power, which takes effect when they are reopened.
    pub fn cut_power(&self) {
        self.has_lost_power.set(true);
    }

    /// Stops the store's disk after this many more writes, which halts its node in the middle of a job.
    pub fn stop_store_after(&self, writes: u64) {
        self.store.fail_after(writes);
        self.failing.set(true);
    }

    /// Whether anything worse than a crash has ever been done to their contents.
    pub fn were_ever_damaged(&self) -> bool {
        self.damaged.get()
    }

    /// Until they are reopened, a write is torn and returns an error.
    pub fn fail(&self, draw: u64) {
        self.ledger.fail(draw);
        self.store.fail(true);
        self.failing.set(true);
    }

    /// While this is set the store's reads fail, though no byte changes.
    pub fn fail_store_reads(&self, failing: bool) {
        self.store.fail_reads(if failing { u64::MAX } else { 0 });
        self.failing_reads.set(failing);
        self.damaged.set(self.damaged.get() || failing);
    }

    /// Has reads fail in about half of the ledgers' files, though no byte changes. Watermarks are left to [`Reach`].
    pub fn fail_ledger_reads(&self, random: &mut Random) {
        let names = self.ledger.clone().list().expect("a disk in memory can be listed");
        for name in
            names.iter().filter(|name| [".log", ".copy", ".receipts"].iter().any(|it| name.ends_with(it)))
        {
            if random.one_in(2) {
                self.ledger.fail_reads(name, random.pick(&[0, 200, 2000]));
            }
        }
    }

    /// Ends all failures of reads.
    pub fn mend_reads(&self) {
        self.fail_store_reads(false);
        self.ledger.mend_reads();
    }

    pub fn are_failing(&self) -> bool {
        self.failing.get()
    }

    /// A node may stop if its writes fail, or if reads that still fail have kept its store from opening.
    pub fn excuse_a_halt(&self, reason: &str) -> bool {
        self.failing.get() || self.failing_reads.get() && reason.starts_with("the store cannot read its disk")
    }

    /// Does what a node does before it asks to join under a new name.
    pub fn note_joining(&self) {
        let (name, text) = hence_ledger::NEWCOMERS_NOTE;
        _ = self.ledger.clone().commit(name, 0, text);
    }

    pub fn wipe(&self) {
        self.ledger.wipe();
        self.store.wipe();
        self.map.restore(&Memory::default());
    }

    /// Flips a bit in one of the ledgers' files, and damages the store's.
    pub fn corrupt(&self, draw: u64, reach: Reach) {
        self.damaged.set(true);
        self.ledger.corrupt_one_of(|name| reach.includes(name), draw);
        self.store.corrupt(draw);
    }

    /// Makes part of one of the ledgers' files unreadable, or removes the file. The node must be down.
    pub fn make_unreadable(&self, draw: u64, reach: Reach) {
        self.damaged.set(true);
        let names = self.ledger.clone().list().expect("a disk in memory can be listed");
        // Half the time it is the newest segment of some ledger, whose loss nothing later shows.
        let newest = names.iter().rfind(|name| name.ends_with(".log")).filter(|_| draw.is_multiple_of(2));
        if let Some(name) = newest.or(names.get((draw >> 8) as usize % names.len().max(1)))
            && reach.includes(name)
        {
            let damage = Damage::ALL[(draw >> 32) as usize % Damage::ALL.len()];
            self.ledger.damage(name, damage, (draw >> 58) as usize);
        }
    }

    pub fn image(&self) -> DisksImage {
        DisksImage(self.ledger.image(), self.store.image(), self.map.snapshot())
    }

    pub fn restore(&self, image: DisksImage) {
        self.ledger.restore(image.0);
        self.store.restore(image.1);
        self.map.restore(&image.2);
    }
}
