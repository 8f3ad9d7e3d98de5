use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use hence_disk::Volume;

use super::{Chore, Damage, Disk, FreeSpace};
use crate::replica::Name;

/// How far a disk may overdraw a full volume. A real one would then wait, and this one cannot.
const BALLAST_BYTES: u64 = 512 << 10;

/// A disk for simulations. Clones are handles on the same disk: give one to the node, and keep one
/// to do it harm. Every method that takes a `draw` wants a random number.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
    volume: Volume,
}

/// What a disk held at one moment.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, Vec<u8>>);

#[derive(Default)]
struct State {
    files: Image,
    chores: VecDeque<Chore>,
    done: u64,
    /// Chores take a few turns each, so that crashes find some unfinished.
    turns: u64,
    unsynced: BTreeSet<String>,
    failing: Option<u64>,
    counts: Counts,
    /// Files whose reads fail from some byte on.
    unreadable: BTreeMap<String, usize>,
    unread: Option<Range<u64>>,
}

/// What a disk has been asked to do, over all its life.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub commits: u64,
    /// A scrub's reads are left out.
    pub reads: u64,
    pub bytes_written: u64,
}

impl MemoryDisk {
    /// An empty disk that shares `volume`.
    pub fn on(volume: Volume) -> MemoryDisk {
        MemoryDisk { state: Arc::default(), volume }
    }

    /// Call this between a node's death and its next start, whether or not the power went.
    /// Chores are lost, and after `fail` unsynced writes may be torn. A disk that was failing works again.
    pub fn crash(&self, draw: u64) {
        let mut state = self.state();
        if let Some(Chore::Put { name, bytes }) = state.chores.pop_front()
            && draw.is_multiple_of(2)
        {
            state.files.write(&name, 0, &bytes);
        }
        if state.failing.is_some() {
            for name in std::mem::take(&mut state.unsynced) {
                state.files.0.entry(name).and_modify(|bytes| *bytes = torn(bytes, draw).to_vec());
            }
        }
        let (files, unreadable) = (std::mem::take(&mut state.files), std::mem::take(&mut state.unreadable));
        *state = State { files, unreadable, counts: state.counts, ..State::default() };
    }

    /// From now until `crash`, a commit writes some or all of its bytes and then fails. This is
    /// also how to lose power in the middle of one.
    pub fn fail(&self, draw: u64) {
        self.state().failing = Some(draw);
    }

    /// Has reads of a file fail from byte `from` on, through crashes too. No byte changes, and a scrub is not affected.
    pub fn fail_reads(&self, file: &str, from: usize) {
        self.state().unreadable.insert(file.into(), from);
    }

    /// Ends every [`MemoryDisk::fail_reads`].
    pub fn mend_reads(&self) {
        self.state().unreadable.clear();
    }

    pub fn image(&self) -> Image {
        self.state().files.clone()
    }

    /// Puts an old disk in place, or with `Image::default()` an empty one. The node must be down.
    pub fn restore(&self, image: Image) {
        self.crash(0);
        self.state().files = image;
        self.volume.set_used("ledger", self.bytes() as u64);
    }

    pub fn wipe(&self) {
        self.restore(Image::default());
    }

    /// Flips a bit in one file. The node may be running.
    pub fn corrupt(&self, draw: u64) {
        self.corrupt_one_of(|_| true, draw);
    }

    /// Like [`MemoryDisk::corrupt`], but only a file whose name passes `may_harm` is chosen.
    pub fn corrupt_one_of(&self, may_harm: impl Fn(&str) -> bool, draw: u64) {
        let mut state = self.state();
        let in_use = state.files.0.iter_mut().filter(|(name, _)| !name.ends_with(".damaged"));
        let mut files: Vec<_> = in_use.filter(|(name, _)| may_harm(name)).map(|(_, bytes)| bytes).collect();
        let count = files.len().max(1);
        if let Some(file) = files.get_mut(draw as usize % count) {
            let used = file.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            if used > 0 {
                file[(draw >> 16) as usize % used] ^= 1 << (draw >> 61);
            }
        }
    }

    /// Harms a file from one of its frames on, counting back from the last. The node must be down.
    pub fn damage(&self, file: &str, damage: Damage, frame: usize) {
        let files = &mut self.state().files.0;
        if let Some(name) = Name::parse(file)
            && let Some(left) = files.remove(file).and_then(|bytes| damage.apply(name, bytes, frame))
        {
            files.insert(file.into(), left);
        }
    }

    /// How many commits there have been. A simulation can make each one cost time.
    pub fn commits(&self) -> u64 {
        self.counts().commits
    }

    /// Like [`Disk::chores_done`], but it does no more of them.
    pub fn chores_finished(&self) -> u64 {
        self.state().done
    }

    /// Returns what it has been asked to do so far.
    pub fn counts(&self) -> Counts {
        self.state().counts
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    /// Returns how many files it holds.
    pub fn files(&self) -> usize {
        self.state().files.0.len()
    }

    pub fn bytes(&self) -> usize {
        self.state().files.0.values().map(Vec::len).sum()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the disk")
    }
}

fn torn(bytes: &[u8], draw: u64) -> &[u8] {
    &bytes[..bytes.len().min(draw as usize % (2 * bytes.len() + 1))]
}

impl Image {
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) {
        let file = self.0.entry(name.into()).or_default();
        let end = offset as usize + bytes.len();
        file.resize(file.len().max(end), 0);
        file[offset as usize..end].copy_from_slice(bytes);
    }

    fn take(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.0.remove(name).ok_or_else(|| missing(name))
    }

    fn perform(&mut self, chore: Chore) -> io::Result<()> {
        match chore {
            Chore::Put { name, bytes } => drop(self.0.insert(name, Arc::unwrap_or_clone(bytes))),
            // Its length makes no difference here, but what a reused file still holds does.
            Chore::Prepare { name, reuse, .. } => {
                let stale = reuse.map(|old| self.take(&old)).transpose()?;
                self.0.insert(name, stale.unwrap_or_default());
            }
            Chore::Remove { name } => drop(self.take(&name)?),
            Chore::Rename { name, to } => {
                let bytes = self.take(&name)?;
                self.0.insert(to, bytes);
            }
            Chore::Release(_) => {}
            Chore::Inspect(inspections) => {
                for inspection in inspections {
                    let bytes = self.0.get(&inspection.name).ok_or_else(|| missing(&inspection.name))?;
                    inspection.show(bytes);
                }
            }
        }
        Ok(())
    }
}

fn missing(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("there is no file {name}"))
}

impl Disk for MemoryDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.state().files.0.keys().cloned().collect())
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state();
        state.counts.reads += 1;
        let file = state.files.0.get(name).ok_or_else(|| missing(name))?;
        let rest = file.get(offset as usize..).unwrap_or_default();
        let mut bytes = rest[..length.min(rest.len())].to_vec();
        let sound =
            state.unreadable.get(name).map_or(usize::MAX, |from| from.saturating_sub(offset as usize));
        state.unread = (sound < bytes.len()).then(|| offset + sound as u64..offset + bytes.len() as u64);
        bytes.iter_mut().skip(sound).for_each(|byte| *byte = 0);
        Ok(bytes)
    }

    fn unread(&self) -> Vec<Range<u64>> {
        Vec::from_iter(self.state().unread.clone())
    }

    fn commit(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.counts.commits += 1;
        state.counts.bytes_written += bytes.len() as u64;
        let failing = state.failing;
        state.files.write(name, offset, failing.map_or(bytes, |draw| torn(bytes, draw)));
        failing.map_or(Ok(()), |_| Err(io::Error::other("simulated input/output error")))
    }

    fn write_unsynced(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.counts.bytes_written += bytes.len() as u64;
        state.files.write(name, 0, bytes);
        state.unsynced.insert(name.into());
        Ok(())
    }

    fn queue(&mut self, chore: Chore) {
        let mut state = self.state();
        if let Chore::Put { bytes, .. } = &chore {
            state.counts.bytes_written += bytes.len() as u64;
        }
        state.chores.push_back(chore);
    }

    fn chores_done(&mut self) -> io::Result<u64> {
        let mut state = self.state();
        state.turns += 1;
        if state.turns.is_multiple_of(2)
            && let Some(chore) = state.chores.pop_front()
        {
            state.files.perform(chore)?;
            state.done += 1;
        }
        Ok(state.done)
    }

    fn free_space(&mut self) -> FreeSpace {
        self.volume.set_used("ledger", self.bytes() as u64);
        let free = self.volume.free();
        let ballast_held = BALLAST_BYTES.saturating_add_signed(free.min(0));
        FreeSpace { bytes: free.max(0) as u64, ballast_held, ballast_wanted: BALLAST_BYTES }
    }
}
