//! A topic that can be read again from its beginning, without the job's offsets going back.
//!
//! The offsets stand still at where the upgrade found them. How far a reader has come on its way back there is kept in
//! each partition's fingerprint, so a replay goes on after a crash, and with any number of workers.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use async_trait::async_trait;
use weir::{Appended, Partitions, Reader, Source};
use weir_runtime::Moment;
use weir_runtime::faults::{planted, reached, show};

use crate::catch_up::CatchUp;
use crate::source::Read;

type Offsets = BTreeMap<u32, i64>;

/// Shown to the simulator after each read of so many records of history, so that a test can make a replay last.
#[doc(hidden)]
pub struct HistoryRead(pub usize);

pub(crate) struct Replayable<S> {
    pub topic: Rc<S>,
    pub catch_up: Rc<CatchUp>,
    pub part: usize,
    pub fingerprints: Cell<BTreeMap<u32, String>>,
}

/// A fingerprint: `ROUND OFFSET`, and after another space that of the topic's own reader at this offset.
struct Mark<'a> {
    round: u64,
    offset: i64,
    of_topic: &'a str,
}

impl Mark<'_> {
    fn read(fingerprint: &str) -> Option<Mark<'_>> {
        let mut words = fingerprint.splitn(3, ' ');
        Some(Mark { round: words.next()?.parse().ok()?, offset: words.next()?.parse().ok()?, of_topic: words.next()? })
    }
}

#[async_trait(?Send)]
impl<S: Source> Partitions for Replayable<S> {
    async fn start(&self) -> Result<Offsets> {
        self.topic.start().await
    }

    async fn release(&self, offsets: &Offsets) -> Result<()> {
        self.topic.release(offsets).await
    }

    fn still_needs(&self, offset: i64, fingerprint: &str) -> i64 {
        Mark::read(fingerprint).filter(|_| !planted("replay-holds-nothing")).map_or(offset, |mark| mark.offset)
    }

    async fn added(&self, known: &Offsets) -> Result<Offsets> {
        self.topic.added(known).await
    }

    async fn ends(&self, known: &Offsets) -> Result<Offsets> {
        self.topic.ends(known).await
    }

    async fn identity(&self) -> Result<Option<String>> {
        self.topic.identity().await
    }
}

impl<S: Source<Record = Read>> Source for Replayable<S> {
    type Record = Read;
    type Reader = ReplayingReader<S>;

    fn open(&self, offsets: Offsets) -> ReplayingReader<S> {
        let (topic, catch_up, fingerprints) = (self.topic.clone(), self.catch_up.clone(), self.fingerprints.take());
        ReplayingReader { topic, catch_up, part: self.part, offsets, fingerprints, reader: OnceCell::new() }
    }

    fn insist_on(&self, identity: &str) {
        self.topic.insist_on(identity);
    }

    fn resume_after(&self, fingerprints: BTreeMap<u32, String>) {
        self.fingerprints.set(fingerprints);
    }
}

pub(crate) struct ReplayingReader<S: Source> {
    topic: Rc<S>,
    catch_up: Rc<CatchUp>,
    part: usize,
    /// The checkpoint's. Records before these are history.
    offsets: Offsets,
    fingerprints: BTreeMap<u32, String>,
    /// Where to begin is known only once the state has been restored: by the first read, or the first barrier.
    reader: OnceCell<S::Reader>,
}

impl<S: Source<Record = Read>> ReplayingReader<S> {
    fn reader(&self) -> &S::Reader {
        self.reader.get_or_init(|| {
            let (mut beginnings, mut fingerprints) = (self.offsets.clone(), BTreeMap::new());
            for (&partition, beginning) in &mut beginnings {
                let mark = self.fingerprints.get(&partition).and_then(|it| Mark::read(it));
                if self.catch_up.duty(self.part).replays {
                    let resumed = mark.as_ref().filter(|it| it.round == self.catch_up.round()).map(|it| it.offset);
                    resumed.filter(|resumed| resumed < beginning).inspect(|_| reached("replay-is-resumed"));
                    *beginning = resumed.unwrap_or(0);
                }
                let mark = mark.filter(|mark| mark.offset == *beginning && !mark.of_topic.is_empty());
                fingerprints.extend(mark.map(|mark| (partition, mark.of_topic.to_owned())));
            }
            self.catch_up.is_replaying[self.part].set(beginnings != self.offsets);
            self.topic.resume_after(fingerprints);
            self.topic.open(beginnings)
        })
    }

    fn is_replaying(&self, unused: usize) -> bool {
        self.catch_up.duty(self.part).replays
            && self.reader().offsets(unused).iter().any(|(partition, read)| *read < self.offsets[partition])
    }

    /// Where the topic's reader is, given one of [`Reader::offsets`].
    fn position(&self, partition: u32, offset: i64) -> i64 {
        match self.catch_up.is_replaying[self.part].get() {
            true => offset.min(self.reader().offsets(0)[&partition]),
            false => offset,
        }
    }
}

impl<S: Source<Record = Read>> Reader<Read> for ReplayingReader<S> {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        let (before, _) = (records.len(), self.reader());
        ready!(self.reader.get_mut().expect("it has just been opened").poll_read(task, records))?;
        if self.catch_up.is_replaying[self.part].get() {
            records[before..].iter_mut().for_each(|read| read.is_history = read.offset < self.offsets[&read.partition]);
            self.catch_up.is_replaying[self.part].set(self.is_replaying(0));
            show(|| HistoryRead(records.len() - before));
        }
        Poll::Ready(Ok(()))
    }

    fn offsets(&self, unused: usize) -> Offsets {
        let Some(reader) = self.reader.get() else { return self.offsets.clone() };
        reader
            .offsets(unused)
            .into_iter()
            .map(|(partition, read)| (partition, read.max(self.offsets[&partition])))
            .collect()
    }

    /// No barrier falls inside a read of history, so at a barrier the topic's reader is where the job is.
    fn owed(&self, unused: usize) -> usize {
        self.reader().owed(unused).max(if self.is_replaying(unused) { unused } else { 0 })
    }

    fn fingerprint(&self, partition: u32, offset: i64) -> Option<String> {
        let (reader, offset) = (self.reader(), self.position(partition, offset));
        Some(format!(
            "{} {offset} {}",
            self.catch_up.round(),
            reader.fingerprint(partition, offset).unwrap_or_default()
        ))
    }

    fn poll_appended(&mut self, task: &mut Context<'_>, unused: usize) -> Poll<Option<Appended>> {
        self.reader.get_mut().map_or(Poll::Ready(None), |reader| reader.poll_appended(task, unused))
    }

    fn gather_until(&self, moment: Moment) {
        self.reader.get().inspect(|reader| reader.gather_until(moment));
    }

    fn backlog(&self) -> Option<u64> {
        self.reader.get()?.backlog()
    }

    fn unanswered(&self) -> Vec<(u32, i64)> {
        self.reader.get().map(Reader::unanswered).unwrap_or_default()
    }

    fn is_at_end(&self, partition: u32, offset: i64) -> bool {
        self.reader.get().is_some_and(|reader| reader.is_at_end(partition, self.position(partition, offset)))
    }
}
