//! As much of etcd's write-ahead log as tells whose it is, where it ends, and which term its member is in.
//!
//! A file is a run of frames, and then zeros. A frame is a length, a record in protocol buffers, and padding.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;

/// The file with which a member's log begins.
const FIRST_FILE: &str = "0000000000000000-0000000000000000.wal";
/// This many zeros after the last frame are the end of a file, and not a hole in it.
const ZEROS_AT_THE_END: u64 = 64 << 10;
/// That of the entries with which a founder lists the members. Leaders have later ones.
const FOUNDING_TERM: u64 = 1;

/// What etcd would find in a member's log.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Log {
    pub cluster: u64,
    pub member: u64,
    /// The term and the index of the last entry. Raft takes the log with the greater pair for the newer.
    pub last: (u64, u64),
    /// It surely has no entry from any leader.
    pub has_only_founding: bool,
    /// It is the member's whole history, and no client has written a key in it.
    pub has_no_keys: bool,
}

impl Log {
    /// Reads the log that is made of these files, if there are any.
    pub fn read(mut files: Vec<PathBuf>) -> io::Result<Option<Log>> {
        files.sort();
        let Some(newest) = files.last() else { return Ok(None) };
        let Reader { mut log, snapshots, state, end, torn_at, has_keys, .. } = Reader::through(&files)?;
        let has_snapshot = snapshots.iter().any(|&(_, index)| index > 0);
        log.has_no_keys =
            end.or(torn_at).is_some() && newest.ends_with(FIRST_FILE) && !has_snapshot && !has_keys;
        // A leader's snapshot replaces the entries, but only once the member has noted it as committed.
        log.last =
            snapshots.into_iter().filter(|&(_, index)| index <= state.committed).fold(log.last, Ord::max);
        log.has_only_founding = end.is_some() && newest.ends_with(FIRST_FILE) && log.last.0 <= FOUNDING_TERM;
        Ok(Some(log))
    }
}

/// Puts a stopped member in `term`, as a message from that term's leader would, so that it ignores earlier leaders.
/// A torn end is cut off, as etcd would do. A damaged log is left for etcd to judge.
pub fn raise_term(mut files: Vec<PathBuf>, term: u64) -> io::Result<()> {
    files.sort();
    let Reader { state, checksum, end, torn_at, .. } = Reader::through(&files)?;
    let Some((newest, end)) = files.last().zip(end.or(torn_at)).filter(|_| state.term < term) else {
        return Ok(());
    };
    let data = State { term, ..state }.encode_to_vec();
    let record =
        Record { kind: STATE, checksum: crc32c::crc32c_append(checksum, &data), data }.encode_to_vec();
    let padding = record.len().next_multiple_of(8) - record.len();
    let head = record.len() as u64 | if padding > 0 { (0x80 | padding as u64) << 56 } else { 0 };
    let file = File::options().write(true).open(newest)?;
    if torn_at.is_some() {
        file.set_len(end)?;
        file.sync_data()?;
    }
    file.write_all_at(&[&head.to_le_bytes(), &record[..], &vec![0; padding]].concat(), end)?;
    file.sync_data()
}

#[derive(Default)]
struct Reader {
    log: Log,
    snapshots: Vec<(u64, u64)>,
    state: State,
    has_keys: bool,
    /// Of the data of all records so far.
    checksum: u32,
    /// Where the last file's next frame would go, unless one of them is torn or damaged.
    end: Option<u64>,
    /// Where its last whole frame ends, if what follows was never wholly written.
    torn_at: Option<u64>,
}

impl Reader {
    fn through(sorted: &[PathBuf]) -> io::Result<Reader> {
        let mut reader = Reader::default();
        // The newest may have no entry yet. The one before was ended because it was full of them.
        for file in &sorted[sorted.len().saturating_sub(2)..] {
            reader.end = reader.read(file)?;
        }
        Ok(reader)
    }

    /// Takes a file's records up to the first that is torn or damaged. Returns where they end, if there is no such.
    fn read(&mut self, file: &Path) -> io::Result<Option<u64>> {
        let mut end = 0;
        self.torn_at = None;
        let mut file = BufReader::new(File::open(file)?);
        let mut next = |count| {
            let mut bytes = Vec::new();
            file.by_ref().take(count).read_to_end(&mut bytes).map(|_| bytes)
        };
        loop {
            let head = next(8)?.try_into().map_or(0, u64::from_le_bytes);
            if head == 0 {
                let is_whole = is_blank(&next(ZEROS_AT_THE_END)?);
                self.torn_at = (!is_whole).then_some(end);
                return Ok(is_whole.then_some(end));
            }
            let (record, padding) = (next(head & u64::from(u32::MAX))?, next(head >> 56 & 7)?);
            let is_short =
                ((record.len() + padding.len()) as u64) < (head & u64::from(u32::MAX)) + (head >> 56 & 7);
            if is_short || self.take(&record).is_none() {
                self.torn_at =
                    (is_short || has_a_blank_sector(&[record, padding].concat(), end + 8)).then_some(end);
                return Ok(None);
            }
            end += (8 + record.len() + padding.len()) as u64;
        }
    }

    fn take(&mut self, record: &[u8]) -> Option<()> {
        let Record { kind, checksum, data } = Record::decode(record).ok()?;
        if kind != CHECKSUM && checksum != crc32c::crc32c_append(self.checksum, &data) {
            return None;
        }
        self.checksum = checksum;
        match kind {
            METADATA => {
                let Metadata { member, cluster } = Metadata::decode(&*data).ok()?;
                self.log = Log { member, cluster, ..self.log };
            }
            // An entry replaces any that had its index or a higher one.
            ENTRY => {
                let Entry { term, index, data } = Entry::decode(&*data).ok()?;
                self.log.last = (term, index);
                self.has_keys |= Request::decode(&*data).is_ok_and(|it| it.writes_keys());
            }
            STATE => self.state = State::decode(&*data).ok()?,
            SNAPSHOT => self.snapshots.push(Snapshot::decode(&*data).map(|it| (it.term, it.index)).ok()?),
            CHECKSUM => {}
            _ => return None,
        }
        Some(())
    }
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// This is how etcd tells a torn write from damage, for bytes that begin at `offset` in their file.
fn has_a_blank_sector(bytes: &[u8], offset: u64) -> bool {
    const SECTOR: usize = 512;
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - offset as usize % SECTOR));
    is_blank(first) || rest.chunks(SECTOR).any(is_blank)
}

const METADATA: u64 = 1;
const ENTRY: u64 = 2;
const STATE: u64 = 3;
/// A file begins with the checksum that the last one ended with.
const CHECKSUM: u64 = 4;
const SNAPSHOT: u64 = 5;

#[derive(Message)]
struct Record {
    #[prost(uint64, tag = "1")]
    kind: u64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes = "vec", tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member: u64,
    #[prost(uint64, tag = "2")]
    cluster: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "vec", tag = "4")]
    data: Vec<u8>,
}

/// What an entry holds if it is a client's. The members' own entries lack the header, or else both kinds of write.
#[derive(Message)]
struct Request {
    #[prost(bytes = "vec", optional, tag = "100")]
    header: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "4")]
    put: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "6")]
    transaction: Option<Vec<u8>>,
}

impl Request {
    fn writes_keys(&self) -> bool {
        self.header.is_some() && (self.put.is_some() || self.transaction.is_some())
    }
}

#[derive(Message)]
struct State {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "3")]
    committed: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_with_a_torn_end_is_put_in_the_term_and_a_damaged_one_is_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let files = vec![file.path().to_owned()];
        let term_after = |term| {
            raise_term(files.clone(), term).unwrap();
            Reader::through(&files).unwrap().state.term
        };
        assert_eq!([2, 3].map(term_after), [2, 3]);
        file.as_file().set_len(file.as_file().metadata().unwrap().len() - 8).unwrap();
        assert_eq!(term_after(4), 4, "it would believe its old leader");
        let last_record = file.as_file().metadata().unwrap().len() - 16;
        file.as_file().write_all_at(&[0; 16], last_record).unwrap();
        assert_eq!(term_after(5), 5);
        file.as_file().write_all_at(&[1; 16], last_record).unwrap();
        assert_eq!(term_after(6), 2);
    }
}
