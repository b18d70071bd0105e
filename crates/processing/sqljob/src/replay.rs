//! A topic that can be read again from its beginning, without the job's offsets going back.
//!
//! The offsets stand still at where the upgrade found them. How far a reader has come on its way back there is kept in
//! each partition's fingerprint, so a replay goes on after a crash, and with any number of workers.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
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
    fn write(&self) -> String {
        format!("{} {} {}", self.round, self.offset, self.of_topic)
    }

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
        ReplayingReader { topic, catch_up, part: self.part, offsets, fingerprints, earliest: None, reader: None }
    }

    fn insist_on(&self, identity: &str) {
        self.topic.insist_on(identity);
    }

    fn resume_after(&self, fingerprints: BTreeMap<u32, String>) {
        self.fingerprints.set(fingerprints);
    }

    fn is_timed_by_reading(&self) -> bool {
        self.topic.is_timed_by_reading()
    }
}

pub(crate) struct ReplayingReader<S: Source> {
    topic: Rc<S>,
    catch_up: Rc<CatchUp>,
    part: usize,
    /// The checkpoint's. Records before these are history.
    offsets: Offsets,
    fingerprints: BTreeMap<u32, String>,
    /// Asks where the topic begins now, for a replay that may do without expired records.
    earliest: Option<LocalBoxFuture<'static, Result<Offsets>>>,
    /// The first read opens it, since where to begin is known only once the state has been restored.
    reader: Option<S::Reader>,
}

impl<S: Source<Record = Read>> ReplayingReader<S> {
    /// Where this generation begins to read `partition`.
    fn beginning(&self, partition: u32) -> Mark<'_> {
        let (round, mark) = (self.catch_up.round(), self.fingerprints.get(&partition).and_then(|it| Mark::read(it)));
        let offset = match self.catch_up.duty(self.part).replays {
            true => mark.as_ref().filter(|mark| mark.round == round).map_or(0, |mark| mark.offset),
            false => self.offsets[&partition],
        };
        Mark { round, offset, of_topic: mark.filter(|mark| mark.offset == offset).map_or("", |mark| mark.of_topic) }
    }

    fn poll_open(&mut self, task: &mut Context<'_>) -> Poll<Result<S::Reader>> {
        let mut earliest = Offsets::new();
        if self.catch_up.parts[self.part].may_lack_expired && self.is_replaying(0) {
            let topic = self.topic.clone();
            let asking = self.earliest.get_or_insert_with(|| Box::pin(async move { topic.start().await }));
            let answer = ready!(asking.as_mut().poll(task));
            self.earliest = None;
            earliest = answer?;
        }
        let (mut beginnings, mut fingerprints) = (Offsets::new(), BTreeMap::new());
        for (&partition, &end_of_history) in &self.offsets {
            let Mark { offset, of_topic, .. } = self.beginning(partition);
            if 0 < offset && offset < end_of_history {
                reached("replay-is-resumed");
            }
            let kept = earliest.get(&partition).map_or(offset, |&earliest| earliest.clamp(offset, end_of_history));
            beginnings.insert(partition, kept);
            fingerprints.extend((kept == offset && !of_topic.is_empty()).then(|| (partition, of_topic.to_owned())));
        }
        self.topic.resume_after(fingerprints);
        Poll::Ready(Ok(self.topic.open(beginnings)))
    }

    fn is_replaying(&self, unused: usize) -> bool {
        self.catch_up.duty(self.part).replays
            && match &self.reader {
                Some(reader) => reader.offsets(unused).iter().any(|(partition, read)| *read < self.offsets[partition]),
                None => self.offsets.iter().any(|(&partition, &end)| self.beginning(partition).offset < end),
            }
    }

    /// Where the topic's `reader` is at a barrier, given one of [`Reader::offsets`].
    fn position(&self, reader: &S::Reader, partition: u32, offset: i64) -> i64 {
        match self.catch_up.duty(self.part).replays {
            true => offset.min(reader.offsets(0)[&partition]),
            false => offset,
        }
    }
}

impl<S: Source<Record = Read>> Reader<Read> for ReplayingReader<S> {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        if self.reader.is_none() {
            self.reader = Some(ready!(self.poll_open(task))?);
        }
        let (before, is_replaying) = (records.len(), self.is_replaying(0));
        ready!(self.reader.as_mut().expect("it has just been opened").poll_read(task, records))?;
        if is_replaying {
            records[before..].iter_mut().for_each(|read| read.is_history = read.offset < self.offsets[&read.partition]);
            show(|| HistoryRead(records.len() - before));
        }
        Poll::Ready(Ok(()))
    }

    fn offsets(&self, unused: usize) -> Offsets {
        let Some(reader) = &self.reader else { return self.offsets.clone() };
        let offsets = reader.offsets(unused).into_iter();
        offsets.map(|(partition, read)| (partition, read.max(self.offsets[&partition]))).collect()
    }

    /// No barrier falls inside a read of history, so at a barrier the topic's reader is where the job is.
    ///
    /// The engine asks this last of all before each barrier, so it also notes whether the replay is over.
    fn owed(&self, unused: usize) -> usize {
        let is_replaying = self.is_replaying(unused);
        self.catch_up.is_replaying[self.part].set(is_replaying);
        self.reader.as_ref().map_or(0, |reader| reader.owed(unused)).max(if is_replaying { unused } else { 0 })
    }

    fn fingerprint(&self, partition: u32, offset: i64) -> Option<String> {
        let Some(reader) = &self.reader else { return Some(self.beginning(partition).write()) };
        let offset = self.position(reader, partition, offset);
        let of_topic = &reader.fingerprint(partition, offset).unwrap_or_default();
        Some(Mark { round: self.catch_up.round(), offset, of_topic }.write())
    }

    fn poll_appended(&mut self, task: &mut Context<'_>, unused: usize) -> Poll<Option<Appended>> {
        self.reader.as_mut().map_or(Poll::Ready(None), |reader| reader.poll_appended(task, unused))
    }

    fn gather_until(&self, moment: Moment) {
        self.reader.iter().for_each(|reader| reader.gather_until(moment));
    }

    fn backlog(&self) -> Option<u64> {
        self.reader.as_ref()?.backlog()
    }

    fn unanswered(&self) -> Vec<(u32, i64)> {
        self.reader.as_ref().map(Reader::unanswered).unwrap_or_default()
    }

    fn is_at_end(&self, partition: u32, offset: i64) -> bool {
        self.reader.as_ref().is_some_and(|it| it.is_at_end(partition, self.position(it, partition, offset)))
    }
}
