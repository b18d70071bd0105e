//! The memory and the disk that one query has for rows that it must keep.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use crc_fast::crc32_iscsi;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryConsumer, MemoryPool, MemoryReservation};

use crate::error::{SqlError, SqlState};

/// Larger parts would only miss the processor's caches more often.
const MOST_PART_BYTES: usize = 8 << 20;
/// A row of a few numbers, with room to spare.
const ROW_BYTES: usize = 64;
/// A query leaves others three times the disk that it takes.
const DISK_SHARES: u64 = 4;
/// The kernel would gather gigabytes, and then keep the disk's other users waiting while it writes them.
const MOST_UNSYNCED_BYTES: u64 = 8 << 20;

/// What a query may use.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How many threads it has.
    pub threads: usize,
    /// All of its memory. Rows that wait take a quarter of that before they go to disk.
    pub memory_bytes: usize,
    /// Its temporary files may not be larger than this, nor than a quarter of the disk's free space.
    pub disk_bytes: u64,
    /// How much of the disk all queries together leave free.
    pub spared_disk_bytes: u64,
    /// They are on the disk of this folder. They have no names, so they end with the process.
    pub folder: PathBuf,
}

/// Holds the queries of a session, one at a time, to their [`Limits`].
#[derive(Debug)]
pub struct Room {
    limits: Limits,
    memory: Arc<dyn MemoryPool>,
    /// Locked while writing, so that a query asks one thing of the disk at a time.
    disk_bytes: Mutex<u64>,
    written_bytes: AtomicU64,
}

impl Room {
    /// An empty one.
    pub fn new(limits: Limits) -> Arc<Self> {
        let memory = Arc::new(GreedyMemoryPool::new(limits.memory_bytes / 4));
        Arc::new(Self { limits, memory, disk_bytes: Mutex::new(0), written_bytes: AtomicU64::new(0) })
    }

    /// All that has ever been written to temporary files.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// What temporary files hold now.
    pub fn disk_bytes(&self) -> u64 {
        *self.disk_bytes.lock().expect(NO_PANIC)
    }

    pub(super) fn of(context: &TaskContext) -> Arc<Self> {
        context.session_config().get_extension().expect("every session has a room")
    }

    pub(crate) fn threads(&self) -> usize {
        self.limits.threads
    }

    /// The rows that one thread works on at once. Hash tables and results take a few times more.
    pub(super) fn part_bytes(&self) -> usize {
        (self.limits.memory_bytes / 16 / self.limits.threads).min(MOST_PART_BYTES)
    }

    /// The rows that all threads may share, or that one may sort at once.
    pub(super) fn large_part_bytes(&self) -> usize {
        4 * self.part_bytes()
    }

    /// About how many rows make a part.
    pub(crate) fn part_rows(&self) -> u64 {
        (self.part_bytes() / ROW_BYTES).max(1) as u64
    }

    /// Memory for rows that wait, if there is enough.
    pub(super) fn reserve(&self, bytes: usize) -> Option<MemoryReservation> {
        let reservation = MemoryConsumer::new("rows that wait").register(&self.memory);
        reservation.try_grow(bytes).ok().map(|()| reservation)
    }

    /// Checks that the query, which has `used` bytes on a disk with `free` left, may write `more`.
    fn check_disk(&self, used: u64, more: u64, free: u64) -> Result<(), SqlError> {
        let share = self.limits.disk_bytes.min((used + free) / DISK_SHARES);
        if free < more + self.limits.spared_disk_bytes {
            Err(disk_failure(io::ErrorKind::StorageFull.into()))
        } else if used + more > share {
            Err(SqlState::new("53400").error(format!(
                "temporary file size exceeds temp_file_limit ({}kB); narrow the query with WHERE",
                share >> 10
            )))
        } else {
            Ok(())
        }
    }
}

const NO_PANIC: &str = "nothing panics under this lock";

fn disk_failure(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => SqlState::new("53100")
            .error("could not write to a temporary file: too little space is left on the disk; try another node"),
        _ => SqlState::UNREADABLE.error(format!("could not use a temporary file: {error}; try another node")),
    }
}

/// Batches on disk.
pub(super) struct TempFile {
    file: File,
    room: Arc<Room>,
    length: AtomicU64,
}

/// Where a batch lies in a [`TempFile`]. Its checksum stays in memory, so a write that went astray is noticed too.
#[derive(Clone)]
pub(super) struct Stored {
    bytes: Range<u64>,
    checksum: u32,
}

impl TempFile {
    pub fn create(room: &Arc<Room>) -> Result<Arc<Self>> {
        let file = tempfile::tempfile_in(&room.limits.folder).map_err(disk_failure)?;
        Ok(Arc::new(Self { file, room: room.clone(), length: AtomicU64::new(0) }))
    }

    /// Says where each batch lies.
    pub fn append(&self, batches: &[RecordBatch]) -> Result<Vec<Stored>> {
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for batch in batches {
            let start = bytes.len() as u64;
            let mut writer = StreamWriter::try_new(&mut bytes, batch.schema_ref())?;
            writer.write(batch)?;
            writer.finish()?;
            places.push((start..bytes.len() as u64, crc32_iscsi(&bytes[start as usize..])));
        }
        let start = self.write(&bytes)?;
        Ok(places
            .into_iter()
            .map(|(it, checksum)| Stored { bytes: start + it.start..start + it.end, checksum })
            .collect())
    }

    fn write(&self, bytes: &[u8]) -> Result<u64, SqlError> {
        let (mut used, more) = (self.room.disk_bytes.lock().expect(NO_PANIC), bytes.len() as u64);
        let disk = rustix::fs::fstatvfs(&self.file).map_err(|error| disk_failure(error.into()))?;
        self.room.check_disk(*used, more, disk.f_bavail * disk.f_frsize)?;
        *used += more;
        self.room.written_bytes.fetch_add(more, Relaxed);
        let start = self.length.fetch_add(more, Relaxed);
        self.file.write_all_at(bytes, start).map_err(disk_failure)?;
        if start / MOST_UNSYNCED_BYTES < (start + more) / MOST_UNSYNCED_BYTES {
            self.file.sync_data().map_err(disk_failure)?;
        }
        Ok(start)
    }

    pub fn read(&self, Stored { bytes: place, checksum }: Stored) -> Result<RecordBatch> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start).map_err(disk_failure)?;
        if crc32_iscsi(&bytes) != checksum {
            return Err(disk_failure(io::Error::other("the disk has damaged it")).into());
        }
        let batch = StreamReader::try_new(&bytes[..], None)?.next();
        Ok(batch.ok_or_else(|| disk_failure(io::ErrorKind::UnexpectedEof.into()))??)
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        *self.room.disk_bytes.lock().expect(NO_PANIC) -= *self.length.get_mut();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_takes_a_quarter_of_the_free_space_and_never_the_last_of_it() {
        let room = Room::new(Limits {
            threads: 1,
            memory_bytes: 0,
            disk_bytes: u64::MAX,
            spared_disk_bytes: 5 << 30,
            folder: PathBuf::new(),
        });
        let check = |used: u64, free: u64| {
            let outcome = room.check_disk(used << 30, 1 << 20, free << 30);
            outcome.map_or_else(|error| error.state.code().to_owned(), |()| "fits".into())
        };
        assert_eq!([check(24, 76), check(25, 75)], ["fits", "53400"]);
        assert_eq!([check(0, 6), check(0, 5)], ["fits", "53100"]);
    }
}
