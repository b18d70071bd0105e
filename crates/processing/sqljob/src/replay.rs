//! A topic that can be read again from its beginning, without the job's offsets going back.
//!
//! How far a reader has come on its way back is [`Kept`] with each offset, so a replay goes on after a crash, and with any
//! number of workers. A [`Backfill`] does that beside the job's own reader. But if all of the topic's sources are
//! new, or before cluster version 3, the job's own reader goes back, and the offsets stand still until it has returned.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use weir::log::{Decoder, Kept, Replay, Topic, TopicReader};
use weir::{Appended, Edition, Environment, Partitions, Reader, Source};
use weir_runtime::Moment;
use weir_runtime::faults::{planted, reached, show};

use crate::backfill::Backfill;
use crate::backlog::Backlog;
use crate::catch_up::{CatchUp, Duty};
use crate::clocks::JobClocks;
use crate::graph::Graph;
use crate::progress::{Marks, Progress};
use crate::quiet::{Quiet, Sight};
use crate::source::{Audience, Read};
use crate::starts;

type Offsets = BTreeMap<u32, i64>;
pub(crate) type Excused = BTreeMap<u32, Range<i64>>;

/// While records keep coming, a backfill gets one read in so many.
const BACKFILL_TURNS: u32 = 8;
const OLD_SOURCES: &str =
    "if only the old sources need records that are gone, upgrade to the same file with `--drop 'way back'`";
const WAY_BACK: &str = "a changed view cannot catch up, and an upgrade to the old file would bring the old one back";
const LEAVE_OUT: &str =
    "a new view cannot catch up. It skips nothing that the job has read before, so upgrade to a file without that view";
const CANCEL: &str = "a changed view cannot catch up, and `weir upgrade --cancel` would let the old one go on";

/// Shown to the simulator after each read of so many records of history, so that a test can make a replay last.
#[doc(hidden)]
pub struct HistoryRead(pub usize);

/// The sources of one topic.
struct Sources {
    catch_up: Rc<CatchUp>,
    /// Each with its part.
    all: Vec<(usize, weir_views::Source)>,
    /// What has been looked up of their starts.
    starts: weir_engine::Offsets,
    /// Where history ends, in a round that has a [`Backfill`].
    ends_of_history: Marks,
    clocks: Rc<JobClocks>,
    /// Whether an operator has let the job go on without what compaction had removed.
    has_census: Cell<bool>,
}

impl Sources {
    fn any(&self, is_meant: impl Fn(Duty) -> bool) -> bool {
        self.all.iter().any(|(part, _)| is_meant(self.catch_up.duty(*part)))
    }

    /// The first offset of `partition` that any needs again, of those that are meant.
    fn first_needed(&self, partition: u32, is_meant: impl Fn(&weir_views::Source, Duty) -> bool) -> i64 {
        let all = self.all.iter().map(|(part, source)| (source, self.catch_up.duty(*part)));
        let replaying = all.filter(|(source, duty)| duty.replays && is_meant(source, *duty));
        replaying.map(|(source, _)| starts::first_offset(&self.starts, source, partition)).min().unwrap_or(i64::MAX)
    }

    fn quiet(&self) -> Option<&Rc<Quiet>> {
        self.clocks.quiet.get(&self.all[0].1.topic)
    }

    fn first_part(&self) -> usize {
        self.all[0].0
    }
}

pub(crate) struct Replayable<D> {
    environment: Environment,
    topic: Rc<Topic<D>>,
    /// What new views wait for, if a source is new too.
    backlog: Option<Backlog>,
    sources: Rc<Sources>,
    /// That of each source.
    progress: Vec<Rc<Progress>>,
    fingerprints: Cell<BTreeMap<u32, String>>,
    excused: Cell<Excused>,
    excused_starts: Cell<Offsets>,
}

impl<D> Replayable<D> {
    /// For `all` sources of the `topic`, each with its part.
    pub fn new(
        graph: &Graph<'_>,
        topic: Rc<Topic<D>>,
        backlog: Option<Backlog>,
        all: Vec<(usize, weir_views::Source)>,
        progress: Vec<Rc<Progress>>,
    ) -> Self {
        let (pipeline, name) = (graph.pipeline, &all[0].1.topic);
        let (starts, ends_of_history) =
            (pipeline.starts_of(name), Marks::new(pipeline, format!("the history of {name}")));
        let (catch_up, clocks) = (graph.catch_up.clone(), graph.clocks.clone());
        let sources = Rc::new(Sources { catch_up, all, starts, ends_of_history, clocks, has_census: Cell::new(false) });
        let (environment, (fingerprints, excused, excused_starts)) =
            (pipeline.environment().clone(), Default::default());
        Replayable { environment, topic, backlog, sources, progress, fingerprints, excused, excused_starts }
    }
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

    async fn fix_starts(&self, known: &mut weir_engine::Offsets, offsets: &Offsets, is_first_read: bool) -> Result<()> {
        if !self.sources.catch_up.is_third {
            let has_starts = self.sources.all.iter().any(|(_, source)| source.start.is_some());
            ensure!(!has_starts, "a source with a start needs `weir raise-version` first");
            return Ok(());
        }
        if !is_first_read {
            starts::note_earlier_read(&self.topic, known).await?;
        }
        starts::note_partitions(known, offsets, is_first_read);
        for (_, source) in self.sources.all.iter().filter(|(_, source)| source.start.is_some()) {
            let found = starts::look_up(&self.environment, &self.topic, source, known).await?;
            if (found.is_some() || is_first_read)
                && let Some((partition, offset)) = starts::first_loss(known, source, &self.topic.earliest().await?)
            {
                bail!(
                    "a source may need records before offset {offset} of partition {partition}, which have expired. \
                     Give it `start_offsets` from there on"
                );
            }
            // A later gap stops the reader, since it insists on all records from the start.
            if let Some(found) = found
                && let Some((partition, offset)) = starts::find_gap(&self.topic, source, &found).await?
            {
                bail!(
                    "a source may need offset {offset} of partition {partition}, which compaction has removed. If it \
                     can do without such records, give it `compacted = 'allow'`"
                );
            }
        }
        Ok(())
    }

    fn first_insisted(&self, known: &weir_engine::Offsets, partition: u32) -> i64 {
        let strict = self.sources.all.iter().filter(|(_, it)| it.start.is_some() && !it.allows_compaction);
        strict.map(|(_, source)| starts::first_offset(known, source, partition)).min().unwrap_or(i64::MAX)
    }

    fn first_wanted(&self, known: &weir_engine::Offsets, partition: u32) -> i64 {
        self.sources.all.iter().map(|(_, source)| starts::first_offset(known, source, partition)).min().unwrap_or(0)
    }

    fn allows_compaction(&self) -> bool {
        self.sources.all.iter().all(|(_, source)| source.allows_compaction)
    }

    fn has_deletions(&self) -> bool {
        self.sources.all.iter().any(|(_, source)| !source.key.is_empty())
    }

    /// A new source that had come as far as the job skips with it. One that is further back would lack what others have.
    fn after_skipping(&self, fingerprint: &str, lost: &Range<i64>) -> Option<String> {
        let skip =
            |it: Replay| Replay { position: if it.position < lost.start { it.position } else { lost.end }, ..it };
        Kept { replay: Kept::read(fingerprint).replay.map(skip), proof: "" }.write()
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

    fn is_outside(&self) -> bool {
        self.topic.is_outside()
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

    async fn span_gaps(&self, offsets: &Offsets, census: Option<&str>) -> Result<BTreeMap<u32, Range<i64>>> {
        self.topic.span_gaps(offsets, census).await
    }
}

impl<D: Decoder<Output = Read>> Source for Replayable<D> {
    type Record = Read;
    type Reader = ReplayingReader<D>;

    fn open(&self, offsets: Offsets) -> ReplayingReader<D> {
        ReplayingReader {
            topic: self.topic.clone(),
            backlog: self.backlog.clone(),
            sources: self.sources.clone(),
            progress: self.progress.clone().into(),
            offsets,
            fingerprints: self.fingerprints.take(),
            excused: self.excused.take(),
            excused_starts: self.excused_starts.take(),
            reader: None,
            backfill: None,
            live_reads: 1,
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
        self.sources.has_census.set(true);
        self.topic.insist_on_census(census);
    }

    fn excuse_before(&self, starts: Offsets) {
        if self.sources.catch_up.parts[self.sources.first_part()].may_lack_expired {
            self.excused_starts.set(starts);
        }
    }

    fn is_timed_by_reading(&self) -> bool {
        self.topic.is_timed_by_reading()
    }
}

pub(crate) struct ReplayingReader<D> {
    topic: Rc<Topic<D>>,
    backlog: Option<Backlog>,
    sources: Rc<Sources>,
    /// That of each source of the topic, until it has begun.
    progress: Cell<Vec<Rc<Progress>>>,
    /// The checkpoint's.
    offsets: Offsets,
    fingerprints: BTreeMap<u32, String>,
    excused: Excused,
    /// Where the topic began at an upgrade of an earlier release, if that lets the replay do without expired records.
    excused_starts: Offsets,
    /// The first read opens it, since where to begin is known only once the state has been restored.
    reader: Option<TopicReader<D>>,
    backfill: Option<Backfill<D>>,
    /// Counts the reads since the backfill's last.
    live_reads: u32,
}

impl<D: Decoder<Output = Read>> ReplayingReader<D> {
    /// Whether the job's own reader goes through history.
    fn goes_back(&self) -> bool {
        self.sources.any(|duty| duty.replays && !duty.reads_beside)
    }

    fn reads_beside(&self) -> bool {
        self.sources.any(|duty| duty.reads_beside)
    }

    /// Whether the backfill has to catch up with the job's own reader.
    fn chases(&self) -> bool {
        self.sources.any(|duty| duty.reads_beside && duty.is_behind)
    }

    /// Whether this generation begins with any of `partition` to read again.
    fn has_past(&self, partition: u32) -> bool {
        self.beginning(partition)
            < if self.chases() { self.offsets[&partition] } else { self.end_of_history(partition) }
    }

    /// Records before this are history.
    fn end_of_history(&self, partition: u32) -> i64 {
        match self.reads_beside() && !self.sources.catch_up.opens_round() && !planted("history-grows-with-the-job") {
            true => self.sources.ends_of_history.get(partition).unwrap_or(0),
            false => self.offsets[&partition],
        }
    }

    /// The first offset of `partition` that this generation reads.
    fn beginning(&self, partition: u32) -> i64 {
        // Rounds are counted anew after a job in Rust, so what a new source finds may be of another with the same number.
        let catch_up = &self.sources.catch_up;
        let replay = self.kept(partition).replay.filter(|it| !catch_up.opens_round() && it.round == catch_up.round());
        let start = self.sources.first_needed(partition, |_, _| true);
        let start = start.max(self.excused_starts.get(&partition).copied().unwrap_or(0));
        replay.map_or(0, |replay| replay.position).max(start).min(self.offsets[&partition])
    }

    fn each_partition(&self, offset_of: impl Fn(u32) -> i64) -> Offsets {
        self.offsets.keys().map(|&partition| (partition, offset_of(partition))).collect()
    }

    /// This comes before the first record and the first barrier.
    fn begin_progress(&self) {
        for progress in self.progress.take() {
            for (&partition, &offset) in &self.offsets {
                progress.begin(partition, self.beginning(partition), offset);
                self.sources.quiet().inspect(|quiet| quiet.begin(partition, offset));
                if self.reads_beside() {
                    self.sources.ends_of_history.set(partition, self.end_of_history(partition));
                }
            }
        }
    }

    fn kept(&self, partition: u32) -> Kept<'_> {
        self.fingerprints.get(&partition).map(|text| Kept::read(text)).unwrap_or_default()
    }

    /// What the job may lack excuses nothing in its history, which compaction may have thinned since it was read.
    fn excused_gaps(&self, reads_history: bool) -> Excused {
        let may_lack = self.sources.catch_up.parts[self.sources.first_part()].may_lack_compacted;
        let is_first_read = !self.sources.has_census.get() && !planted("new-source-shares-an-excuse");
        let excused = self.offsets.iter().map(|(&partition, &offset)| {
            // A new source with a start takes no gap, whatever the first reader of its topic does without.
            let insisted = self.sources.first_needed(partition, |it, duty| {
                is_first_read && duty.is_behind && it.start.is_some() && !it.allows_compaction
            });
            let end = self.excused.get(&partition).map_or(0, |it| it.end).min(insisted).max(offset);
            let strict = self.sources.first_needed(partition, |it, duty| !(it.allows_compaction && duty.is_behind));
            // The job's own reader judges all from its offset on, and a backfill may find more of that gone later.
            let is_backfill = reads_history && self.reads_beside();
            let offsets = match reads_history {
                true if is_backfill && strict == i64::MAX => 0..i64::MAX,
                true if is_backfill && !self.chases() => self.end_of_history(partition)..i64::MAX,
                true if may_lack || strict >= offset => 0..end,
                true if end == offset => 0..strict,
                _ => offset..end,
            };
            (partition, offsets)
        });
        excused.collect()
    }

    fn open(&mut self) {
        let beginnings = self.each_partition(|it| self.beginning(it));
        let pending = Offsets::from_iter(beginnings.clone().into_iter().filter(|(it, _)| self.has_past(*it)));
        if pending.values().any(|&offset| offset > 0) {
            reached("replay-is-resumed");
        }
        self.topic.resume_after(self.fingerprints.clone());
        self.topic.read_again_up_to(self.offsets.clone());
        self.topic.insist_on_all_but(self.excused_gaps(self.goes_back()));
        self.reader = Some(self.topic.open(if self.goes_back() { beginnings } else { self.offsets.clone() }));
        if self.reads_beside() {
            let ends = self.each_partition(|it| self.end_of_history(it));
            self.backfill = Some(Backfill::new(self.topic.clone(), pending, ends, self.excused_gaps(true)));
        }
    }

    fn is_replaying(&self, unused: usize) -> bool {
        match (&self.reader, &self.backfill) {
            (_, Some(backfill)) => !backfill.is_over(),
            (Some(reader), None) => {
                self.goes_back() && reader.offsets(unused).iter().any(|(at, read)| *read < self.offsets[at])
            }
            (None, None) => self.offsets.keys().any(|&it| self.has_past(it)),
        }
    }

    fn note_quiet_partitions(&self, unused: usize) {
        let Sources { all, clocks, catch_up, .. } = &*self.sources;
        let timed = Vec::from_iter(all.iter().filter_map(|(part, _)| Some((*part, clocks.sources.get(part)?))));
        if timed.is_empty() {
            return;
        }
        let unanswered = self.unanswered();
        for (partition, offset) in self.offsets(unused) {
            let is_chased = self.chases() && self.backfill.as_ref().is_none_or(|it| it.position(partition).is_some());
            if let Some(quiet) = self.sources.quiet() {
                let writable_for = self.reader.as_ref().map(|it| it.writable_for(partition)).unwrap_or_default();
                let is_answered = unanswered.iter().all(|(it, _)| *it != partition);
                quiet.note(partition, Sight { offset, is_replaying: is_chased, writable_for, is_answered });
            }
            let is_at_end = self.is_at_end(partition, offset);
            for (part, lateness) in &timed {
                lateness.note(partition, is_at_end && !(is_chased && catch_up.duty(*part).is_behind));
            }
        }
    }

    fn has_backlog(&self, unused: usize) -> bool {
        let backlog = self.backlog.as_ref().filter(|_| self.sources.any(|duty| duty.is_behind));
        backlog.is_some_and(|backlog| backlog.is_unread(&self.offsets(unused)))
    }

    /// Where the topic's `reader` is at a barrier, given one of [`Reader::offsets`].
    fn position(&self, reader: &TopicReader<D>, partition: u32, offset: i64) -> i64 {
        if self.goes_back() { offset.min(reader.offsets(0)[&partition]) } else { offset }
    }

    /// The one that gave the latest records, if that was not the job's own reader.
    fn latest_backfill(&self) -> Option<&Backfill<D>> {
        self.backfill.as_ref().filter(|_| self.live_reads == 0)
    }

    fn poll_own(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        let (before, is_replaying) = (records.len(), self.backfill.is_none() && self.is_replaying(0));
        let outcome = ready!(self.reader.as_mut().expect("it has been opened").poll_read(task, records));
        let Sources { catch_up, all, .. } = &*self.sources;
        let starts_later = || all.iter().all(|(part, it)| it.start.is_some() || catch_up.parts[*part].is_former);
        let has_later_start = || all.iter().any(|(_, it)| it.start.is_some());
        outcome.map_err(|error| match is_replaying {
            true => self.explain(error),
            false if catch_up.has_reserve() && starts_later() => error.context(OLD_SOURCES),
            false if catch_up.is_staged && has_later_start() => error.context(OLD_SOURCES),
            false => error,
        })?;
        self.live_reads = self.live_reads.saturating_add(1);
        if let Some(backfill) = &mut self.backfill {
            backfill.let_go();
            let is_ahead = |read: &&mut Read| {
                backfill.position(read.partition).is_some() && !planted("new-source-gets-records-twice")
            };
            records[before..].iter_mut().filter(is_ahead).for_each(|read| read.audience = Audience::Kept);
        } else if is_replaying {
            let is_history = |read: &&mut Read| read.offset < self.offsets[&read.partition];
            records[before..].iter_mut().filter(is_history).for_each(|read| read.audience = Audience::Replaying);
            show(|| HistoryRead(records.len() - before));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_backfill(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        let (ends, before) = (self.chases().then(|| self.offsets(0)), records.len());
        let backfill = self.backfill.as_mut().expect("it has a turn");
        ready!(backfill.poll_read(task, records, ends.as_ref())).map_err(|error| self.explain(error))?;
        self.live_reads = 0;
        show(|| HistoryRead(records.len() - before));
        Poll::Ready(Ok(()))
    }

    fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        match &self.sources.catch_up {
            catch_up if catch_up.is_staged => error.context(CANCEL),
            catch_up if catch_up.has_reserve() => error.context(WAY_BACK),
            _ => error.context(LEAVE_OUT),
        }
    }
}

impl<D: Decoder<Output = Read>> Reader<Read> for ReplayingReader<D> {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        if self.reader.is_none() {
            // It asks now, so that the first barrier has the answer.
            self.has_backlog(0);
            self.begin_progress();
            self.open();
        }
        let Some(backfill) = self.backfill.as_ref().filter(|it| !it.is_over()) else {
            return self.poll_own(task, records);
        };
        // Neither may be left where no barrier can fall.
        if backfill.owed() > 0 {
            return self.poll_backfill(task, records);
        } else if self.reader.as_ref().is_some_and(|reader| reader.owed(0) > 0) {
            return self.poll_own(task, records);
        }
        let mut turns = [Self::poll_own, Self::poll_backfill];
        turns.rotate_left(usize::from(self.live_reads >= BACKFILL_TURNS));
        turns.into_iter().map(|poll| poll(self, task, records)).find(Poll::is_ready).unwrap_or(Poll::Pending)
    }

    fn offsets(&self, unused: usize) -> Offsets {
        let Some(reader) = &self.reader else { return self.offsets.clone() };
        let offsets = reader.offsets(if self.latest_backfill().is_some() { 0 } else { unused }).into_iter();
        offsets.map(|(partition, read)| (partition, read.max(self.offsets[&partition]))).collect()
    }

    /// No barrier falls inside a read of history, so at a barrier the topic's readers are where the job is.
    ///
    /// The engine asks this last of all before each barrier, so it also notes whether the replay is over.
    fn owed(&self, unused: usize) -> usize {
        self.begin_progress();
        let is_replaying = self.is_replaying(unused);
        self.sources.catch_up.is_replaying[self.sources.first_part()].set(is_replaying || self.has_backlog(unused));
        self.note_quiet_partitions(unused);
        if let Some(backfill) = self.latest_backfill() {
            return backfill.owed().max(unused);
        }
        let is_history = is_replaying && self.backfill.is_none();
        self.reader.as_ref().map_or(0, |reader| reader.owed(unused)).max(if is_history { unused } else { 0 })
    }

    fn fingerprint(&self, partition: u32, offset: i64) -> Option<String> {
        let (position, proof) = match &self.reader {
            Some(reader) => (self.position(reader, partition, offset), reader.fingerprint(partition, offset)),
            None => (self.beginning(partition), Some(self.kept(partition).proof.to_owned())),
        };
        let position = self.backfill.as_ref().and_then(|it| it.position(partition)).unwrap_or(position);
        let replay = Some(Replay { round: self.sources.catch_up.round(), position });
        Kept { replay, proof: &proof.unwrap_or_default() }.write()
    }

    fn poll_appended(&mut self, task: &mut Context<'_>, unused: usize) -> Poll<Option<Appended>> {
        match (&mut self.backfill, &mut self.reader) {
            (Some(backfill), _) if self.live_reads == 0 => backfill.poll_appended(task, unused),
            (_, Some(reader)) => reader.poll_appended(task, unused),
            _ => Poll::Ready(None),
        }
    }

    /// A new source must not forget an id while its repeats may be to come.
    fn lags_at_ms(&self, partition: u32) -> Option<i64> {
        self.backfill.as_ref().filter(|_| self.chases())?.lags_at_ms(partition)
    }

    /// An early barrier would take a partition for idle while its records gather, and the watermark would pass them by.
    fn gather_until(&self, moment: Moment) {
        let may_idle = self.sources.all.iter().any(|(_, it)| it.idle_after().is_some());
        if !may_idle || planted("records-of-idle-partitions-gather") {
            self.reader.iter().for_each(|reader| reader.gather_until(moment));
        }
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
