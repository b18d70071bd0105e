//! A topic that can be read again from its beginning, without the job's offsets going back.
//!
//! The offsets stand still at where the upgrade found them. How far a reader has come on its way back there is [`Kept`]
//! with each of them, so a replay goes on after a crash, and with any number of workers.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use async_trait::async_trait;
use weir::log::{Decoder, Kept, Replay, Topic, TopicReader};
use weir::{Appended, Edition, Partitions, Reader, Source};
use weir_runtime::Moment;
use weir_runtime::faults::{planted, reached, show};

use crate::backlog::Backlog;
use crate::catch_up::CatchUp;
use crate::progress::Progress;
use crate::source::Read;

type Offsets = BTreeMap<u32, i64>;
type Excused = BTreeMap<u32, Range<i64>>;

const WAY_BACK: &str = "a changed view cannot catch up, and an upgrade to the old file would bring the old one back";

/// Shown to the simulator after each read of so many records of history, so that a test can make a replay last.
#[doc(hidden)]
pub struct HistoryRead(pub usize);

pub(crate) struct Replayable<D> {
    pub topic: Rc<Topic<D>>,
    /// What new views wait for, if the source is new too.
    pub backlog: Option<Backlog>,
    pub catch_up: Rc<CatchUp>,
    pub part: usize,
    /// That of each source of the topic.
    pub progress: Vec<Rc<Progress>>,
    pub fingerprints: Cell<BTreeMap<u32, String>>,
    pub excused: Cell<Excused>,
    pub starts: Cell<Offsets>,
}

#[async_trait(?Send)]
impl<D: Decoder> Partitions for Replayable<D> {
    async fn start(&self) -> Result<Offsets> {
        self.topic.start().await
    }

    async fn would_start(&self) -> Result<Offsets> {
        self.topic.would_start().await
    }

    async fn release(&self, offsets: &Offsets) -> Result<()> {
        self.topic.release(offsets).await
    }

    fn can_replay(&self) -> bool {
        true
    }

    fn still_needs(&self, offset: i64, fingerprint: &str) -> i64 {
        Kept::read(fingerprint).replay.filter(|_| !planted("replay-holds-nothing")).map_or(offset, |it| it.position)
    }

    fn without_proof(&self, fingerprint: &str) -> Option<String> {
        Kept { proof: "", ..Kept::read(fingerprint) }.write()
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

    async fn edition(&self) -> Option<Edition> {
        self.topic.edition().await
    }

    fn held_topic(&self) -> Option<String> {
        self.topic.held_topic()
    }

    fn can_be_compacted(&self) -> bool {
        self.topic.can_be_compacted()
    }

    async fn look_for_gaps(&self, offsets: &Offsets) -> Result<()> {
        self.topic.look_for_gaps(offsets).await
    }

    async fn take_census(&self, offsets: &Offsets, with_past: bool) -> Result<Option<String>> {
        self.topic.take_census(offsets, with_past).await
    }
}

impl<D: Decoder<Output = Read>> Source for Replayable<D> {
    type Record = Read;
    type Reader = ReplayingReader<D>;

    fn open(&self, offsets: Offsets) -> ReplayingReader<D> {
        let (topic, catch_up, fingerprints) = (self.topic.clone(), self.catch_up.clone(), self.fingerprints.take());
        let (part, excused, backlog) = (self.part, self.excused.take(), self.backlog.clone());
        let (starts, progress) = (self.starts.take(), self.progress.clone().into());
        ReplayingReader {
            topic,
            backlog,
            catch_up,
            part,
            progress,
            offsets,
            fingerprints,
            excused,
            starts,
            reader: None,
        }
    }

    fn insist_on(&self, identity: &str) {
        self.topic.insist_on(identity);
    }

    fn resume_after(&self, fingerprints: BTreeMap<u32, String>) {
        self.fingerprints.set(fingerprints);
    }

    fn insist_on_all_but(&self, excused: Excused) {
        self.excused.set(excused);
    }

    fn insist_on_census(&self, census: &str) {
        self.topic.insist_on_census(census);
    }

    fn excuse_before(&self, starts: Offsets) {
        if self.catch_up.parts[self.part].may_lack_expired {
            self.starts.set(starts);
        }
    }

    fn is_timed_by_reading(&self) -> bool {
        self.topic.is_timed_by_reading()
    }
}

pub(crate) struct ReplayingReader<D> {
    topic: Rc<Topic<D>>,
    backlog: Option<Backlog>,
    catch_up: Rc<CatchUp>,
    part: usize,
    /// That of each source of the topic, until it has begun.
    progress: Cell<Vec<Rc<Progress>>>,
    /// The checkpoint's. Records before these are history.
    offsets: Offsets,
    fingerprints: BTreeMap<u32, String>,
    excused: Excused,
    /// Where the topic began at the upgrade, if that lets the replay do without expired records.
    starts: Offsets,
    /// The first read opens it, since where to begin is known only once the state has been restored.
    reader: Option<TopicReader<D>>,
}

impl<D: Decoder<Output = Read>> ReplayingReader<D> {
    /// Where this generation begins to read `partition`.
    fn beginning(&self, partition: u32) -> i64 {
        // Rounds are counted anew after a job in Rust, so what a new source finds may be of another with the same number.
        let replay = self.kept(partition).replay.filter(|_| !self.catch_up.duty(self.part).is_new);
        let replay = replay.filter(|replay| replay.round == self.catch_up.round());
        let start = self.starts.get(&partition).map_or(0, |&start| start.min(self.offsets[&partition]));
        match self.catch_up.duty(self.part).replays {
            true => replay.map_or(0, |replay| replay.position).max(start),
            false => self.offsets[&partition],
        }
    }

    fn begin_progress(&self) {
        for progress in self.progress.take() {
            self.offsets
                .iter()
                .for_each(|(&partition, &offset)| progress.begin(partition, self.beginning(partition), offset));
        }
    }

    fn kept(&self, partition: u32) -> Kept<'_> {
        self.fingerprints.get(&partition).map(|text| Kept::read(text)).unwrap_or_default()
    }

    /// What the job may lack excuses nothing in its history, which compaction may have thinned since it was read.
    fn excused_gaps(&self) -> Excused {
        let may_lack = self.catch_up.parts[self.part].may_lack_compacted;
        let excused = self.offsets.iter().map(|(&partition, &end_of_history)| {
            let end = self.excused.get(&partition).map_or(0, |it| it.end).max(end_of_history);
            (partition, if may_lack { 0..end } else { end_of_history..end })
        });
        excused.collect()
    }

    fn open(&self) -> TopicReader<D> {
        let mut beginnings = Offsets::new();
        for (&partition, &end_of_history) in &self.offsets {
            let offset = self.beginning(partition);
            if 0 < offset && offset < end_of_history {
                reached("replay-is-resumed");
            }
            beginnings.insert(partition, offset);
        }
        self.topic.resume_after(self.fingerprints.clone());
        self.topic.read_again_up_to(self.offsets.clone());
        self.topic.insist_on_all_but(self.excused_gaps());
        self.topic.open(beginnings)
    }

    fn is_replaying(&self, unused: usize) -> bool {
        self.catch_up.duty(self.part).replays
            && match &self.reader {
                Some(reader) => reader.offsets(unused).iter().any(|(partition, read)| *read < self.offsets[partition]),
                None => self.offsets.iter().any(|(&partition, &end)| self.beginning(partition) < end),
            }
    }

    fn has_backlog(&self, unused: usize) -> bool {
        let backlog = self.backlog.as_ref().filter(|_| self.catch_up.duty(self.part).is_behind);
        backlog.is_some_and(|backlog| backlog.is_unread(&self.offsets(unused)))
    }

    /// Where the topic's `reader` is at a barrier, given one of [`Reader::offsets`].
    fn position(&self, reader: &TopicReader<D>, partition: u32, offset: i64) -> i64 {
        match self.catch_up.duty(self.part).replays {
            true => offset.min(reader.offsets(0)[&partition]),
            false => offset,
        }
    }
}

impl<D: Decoder<Output = Read>> Reader<Read> for ReplayingReader<D> {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        if self.reader.is_none() {
            // It asks now, so that the first barrier has the answer.
            self.has_backlog(0);
            self.begin_progress();
            self.reader = Some(self.open());
        }
        let (before, is_replaying) = (records.len(), self.is_replaying(0));
        let outcome = ready!(self.reader.as_mut().expect("it has just been opened").poll_read(task, records));
        outcome.map_err(
            |error| if is_replaying && self.catch_up.has_reserve() { error.context(WAY_BACK) } else { error },
        )?;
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
        self.begin_progress();
        let is_replaying = self.is_replaying(unused);
        self.catch_up.is_replaying[self.part].set(is_replaying || self.has_backlog(unused));
        self.reader.as_ref().map_or(0, |reader| reader.owed(unused)).max(if is_replaying { unused } else { 0 })
    }

    fn fingerprint(&self, partition: u32, offset: i64) -> Option<String> {
        let (position, proof) = match &self.reader {
            Some(reader) => (self.position(reader, partition, offset), reader.fingerprint(partition, offset)),
            None => (self.beginning(partition), Some(self.kept(partition).proof.to_owned())),
        };
        Kept { replay: Some(Replay { round: self.catch_up.round(), position }), proof: &proof.unwrap_or_default() }
            .write()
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
