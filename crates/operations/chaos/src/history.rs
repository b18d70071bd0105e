//! All that happened in a run. On disk it is one [`Event`] a line, in JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::Kind;

/// A run's events, in the order in which they were noted.
#[derive(Clone, Debug, Default)]
pub struct History(pub Vec<Event>);

/// Microseconds since the run began, by one steady clock.
pub type Micros = u64;
/// A topic and a number, like `readings-3`.
pub type Partition = String;
/// 64 bits that stand for a record's timestamp, key and value.
pub type Digest = u64;
/// A bill's account, month and count of readings. The count grows with each change.
pub type Change = [i64; 3];

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A fault struck.
    Fault {
        /// When.
        at: Micros,
        /// Of which kind.
        kind: Kind,
        /// What it did, in words.
        story: String,
    },
    /// From now on these machines suffer a fault, or have not yet made up for a lost disk.
    Harmed {
        /// When.
        at: Micros,
        /// Their names.
        machines: BTreeSet<String>,
    },
    /// A producer learned the fate of some records, or gave up on learning it.
    Sent(Sent),
    /// A consumer was given records while faults raged.
    Tailed(Stretch),
    /// A consumer of the job's own topic was given records.
    Announced {
        /// The number of their partition.
        partition: usize,
        /// What they say, in order.
        changes: Vec<Change>,
    },
    /// Afterwards, the ledger of a job with such a topic had these changes, each with its epoch.
    FinalChanges(Vec<(Change, u64)>),
    /// A statement on the ledger ended.
    Read(Read),
    /// Afterwards, the log held these records.
    FinalLog(Stretch),
    /// Afterwards, the ledger listed this epoch.
    FinalEpoch(FinalEpoch),
    /// Afterwards, every epoch's rows were compared with the oracle's.
    Compared {
        /// How many epochs were.
        epochs: usize,
        /// What was wrong.
        differences: Option<String>,
    },
    /// Afterwards, this was still lying about, or still missing, after a minute.
    Leftovers(Vec<String>),
    /// The lines of the cluster's logs that report a panic.
    Panics(Vec<String>),
    /// The run is over.
    Ended {
        /// When.
        at: Micros,
        /// Why it did not get to its end, if it did not.
        error: Option<String>,
    },
}

/// Records that one producer sent to one partition in one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    /// Which producer.
    pub producer: u64,
    /// How many records that producer had sent before the first of these.
    pub sequence: u64,
    /// Where to.
    pub partition: Partition,
    /// When the first was sent.
    pub sent_at: Micros,
    /// When their fate was known.
    pub settled_at: Micros,
    /// What became of them.
    pub fate: Fate,
    /// The records, in order.
    pub records: Vec<Digest>,
}

/// What a producer was told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// The records are in the log, from this offset on.
    Acknowledged(i64),
    /// They are not, for this reason.
    Refused(String),
    /// They may be.
    Unknown,
}

/// Records that follow each other in a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// Which partition.
    pub partition: Partition,
    /// The offset of the first.
    pub offset: i64,
    /// The records.
    pub records: Vec<Digest>,
}

/// One statement on one of the ledger's nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The node's address.
    pub node: String,
    /// When it was sent.
    pub began: Micros,
    /// When it was answered, or given up.
    pub ended: Micros,
    /// What it saw, or why it failed.
    pub answer: Result<Sight, String>,
}

/// What one statement saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sight {
    /// The newest epoch.
    pub epoch: u64,
    /// Only some statements read every table.
    pub totals: Option<Totals>,
}

/// Sums over all tables, from one statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Totals {
    /// How many rows `epochs` had.
    pub epochs: usize,
    /// When the newest was committed.
    pub committed_at: String,
    /// How many readings its offsets cover.
    pub covered: i64,
    /// How many readings were billed, held or rejected.
    pub accounted: i64,
    /// The sum of all bills, as the ledger printed it.
    pub charge: String,
}

/// One epoch, as the ledger showed it after the last fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalEpoch {
    /// Its number.
    pub epoch: u64,
    /// When it was committed.
    pub committed_at: String,
    /// The first offset of each partition that it does not cover.
    pub offsets: BTreeMap<Partition, i64>,
    /// What it added to all bills.
    pub posted: String,
}

impl History {
    /// Reads a file that `weir chaos` wrote.
    pub fn load(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let parse = |(index, line): (usize, io::Result<String>)| {
            serde_json::from_str(&line?)
                .with_context(|| format!("line {} of {} is no event", index + 1, path.display()))
        };
        BufReader::new(file).lines().enumerate().map(parse).collect::<Result<_>>().map(History)
    }
}

pub(crate) fn partition(topic: &str, number: i32) -> Partition {
    format!("{topic}-{number}")
}

/// Digests are compared only with others of the same run, so the function may change between builds.
pub(crate) fn digest(timestamp_ms: i64, key: Option<&[u8]>, value: Option<&[u8]>) -> Digest {
    let mut hasher = DefaultHasher::new();
    (timestamp_ms, key, value).hash(&mut hasher);
    hasher.finish()
}

/// Writes a history, for any number of threads.
#[derive(Clone)]
pub(crate) struct Recorder {
    began: Instant,
    /// The first failure takes the file's place, since a history with a hole proves nothing.
    file: Arc<Mutex<io::Result<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Recorder { began: Instant::now(), file: Arc::new(Mutex::new(Ok(file))) })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as u64
    }

    pub fn add(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("every event can be written as JSON") + "\n";
        let mut file = self.file.lock().expect("no holder of this lock panics");
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(line.as_bytes())) {
            *file = Err(error);
        }
    }

    pub fn finish(&self) -> Result<()> {
        match &*self.file.lock().expect("no holder of this lock panics") {
            Ok(_) => Ok(()),
            Err(error) => anyhow::bail!("cannot write the history: {error}"),
        }
    }
}
