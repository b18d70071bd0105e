use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use weir_runtime::{Moment, faults};

use super::Pipe;
use crate::checkpoint::Identities;
use crate::pipeline::{Reader, Source};
use crate::resuming::{census_note, excused_ends, excused_starts};
use crate::time::{AppendTimes, ReadingClock};

/// A source of any type, as a worker reads it.
pub(crate) trait Input {
    fn open(
        &mut self,
        offsets: BTreeMap<u32, i64>,
        fingerprints: BTreeMap<u32, String>,
        name: &str,
        identities: &Identities,
    );

    /// Hands on at most `helping` records, and says how many.
    fn poll_feed(&mut self, task: &mut Context<'_>, helping: usize) -> Poll<anyhow::Result<usize>>;

    /// The offsets that cover just what has been handed on.
    fn offsets(&self) -> BTreeMap<u32, i64>;

    /// How many records must still be handed on before a barrier, at least.
    fn owed(&self) -> usize;

    /// Those that go with the offsets.
    fn fingerprints(&self) -> BTreeMap<u32, String>;

    fn gather_until(&self, moment: Moment);

    fn backlog(&self) -> Option<u64>;

    fn unanswered(&self) -> Vec<(u32, i64)>;

    fn is_at_end(&self, partition: u32, offset: i64) -> bool;

    fn writable_for(&self, partition: u32) -> Duration;

    /// From now on it hands on records of only one append time at once, and puts that time in `context`.
    fn give_append_times(&mut self, context: &Rc<super::Context>);

    fn gives_append_times(&self) -> bool;

    fn is_timed_by_reading(&self) -> bool;

    /// How far it has come by those, if it gives them.
    fn append_times(&self) -> AppendTimes;
}

pub(crate) struct SourceInput<S: Source> {
    source: Rc<S>,
    reader: Option<S::Reader>,
    /// Read, but not handed on. A slow operator gets a large read in small helpings, so polls are answered.
    unfed: std::collections::VecDeque<S::Record>,
    output: Rc<Pipe<S::Record>>,
    /// Where the append times go, if they are wanted.
    context: Option<Rc<super::Context>>,
    /// That of each partition's last record.
    last_appended_ms: BTreeMap<u32, i64>,
    /// It gives the times instead, if the source is timed by reading.
    clock: Option<ReadingClock>,
}

impl<S: Source> SourceInput<S> {
    pub fn new(source: Rc<S>, output: Rc<Pipe<S::Record>>) -> SourceInput<S> {
        SourceInput {
            source,
            reader: None,
            unfed: Default::default(),
            output,
            context: None,
            last_appended_ms: BTreeMap::new(),
            clock: None,
        }
    }
}

impl<S: Source> Input for SourceInput<S> {
    fn open(
        &mut self,
        offsets: BTreeMap<u32, i64>,
        fingerprints: BTreeMap<u32, String>,
        name: &str,
        identities: &Identities,
    ) {
        self.source.resume_after(fingerprints);
        identities.get(name).inspect(|identity| self.source.insist_on(identity));
        let excused = excused_ends(identities, name).into_iter();
        self.source.insist_on_all_but(excused.map(|(partition, end)| (partition, 0..end)).collect());
        identities.get(&census_note(name)).inspect(|census| self.source.insist_on_census(census));
        self.source.excuse_before(excused_starts(identities, name));
        self.reader = (!offsets.is_empty()).then(|| self.source.open(offsets));
        let context = self.context.as_ref().filter(|_| self.is_timed_by_reading());
        self.clock = context.map(|context| ReadingClock::start(&context.environment));
    }

    fn poll_feed(&mut self, task: &mut Context<'_>, helping: usize) -> Poll<anyhow::Result<usize>> {
        if let (Some(context), Some(clock)) = (&self.context, &mut self.clock) {
            context.appended_ms.set(Some(std::task::ready!(clock.poll_now_ms(task))));
        }
        if self.unfed.is_empty() {
            let Some(reader) = self.reader.as_mut() else { return Poll::Pending };
            let mut records = Vec::from(std::mem::take(&mut self.unfed));
            let outcome = reader.poll_read(task, &mut records);
            self.unfed = records.into();
            self.clock.iter_mut().filter(|_| outcome.is_pending()).for_each(|clock| clock.note_ends(reader));
            std::task::ready!(outcome)?;
        }
        let mut count = self.unfed.len().min(helping);
        if let (Some(context), None, Some(reader), 1..) = (&self.context, &self.clock, &mut self.reader, count) {
            let appended = std::task::ready!(reader.poll_appended(task, self.unfed.len()));
            context.appended_ms.set(appended.map(|it| it.at_ms));
            self.last_appended_ms.extend(appended.map(|it| (it.partition, it.at_ms)));
            count = appended.map_or(count, |it| it.records.clamp(1, count));
        }
        self.output.extend(self.unfed.drain(..count));
        Poll::Ready(Ok(count))
    }

    fn offsets(&self) -> BTreeMap<u32, i64> {
        if !self.unfed.is_empty() {
            faults::reached("barrier-falls-inside-a-read");
        }
        self.reader.as_ref().map(|reader| reader.offsets(self.unfed.len())).unwrap_or_default()
    }

    fn owed(&self) -> usize {
        self.reader.as_ref().map_or(0, |reader| reader.owed(self.unfed.len()))
    }

    fn fingerprints(&self) -> BTreeMap<u32, String> {
        let Some(reader) = &self.reader else { return BTreeMap::new() };
        let offsets = reader.offsets(self.unfed.len()).into_iter();
        offsets.filter_map(|(partition, offset)| Some((partition, reader.fingerprint(partition, offset)?))).collect()
    }

    fn gather_until(&self, moment: Moment) {
        self.reader.iter().for_each(|reader| reader.gather_until(moment));
    }

    fn backlog(&self) -> Option<u64> {
        Some(self.reader.as_ref().map_or(Some(0), Reader::backlog)? + self.unfed.len() as u64)
    }

    fn unanswered(&self) -> Vec<(u32, i64)> {
        self.reader.as_ref().map(Reader::unanswered).unwrap_or_default()
    }

    fn is_at_end(&self, partition: u32, offset: i64) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.is_at_end(partition, offset))
    }

    fn writable_for(&self, partition: u32) -> Duration {
        self.reader.as_ref().map_or(Duration::ZERO, |reader| reader.writable_for(partition))
    }

    fn give_append_times(&mut self, context: &Rc<super::Context>) {
        self.context = Some(context.clone());
    }

    fn gives_append_times(&self) -> bool {
        self.context.is_some()
    }

    fn is_timed_by_reading(&self) -> bool {
        self.source.is_timed_by_reading()
    }

    fn append_times(&self) -> AppendTimes {
        let offsets = self.context.iter().flat_map(|_| self.offsets());
        let partitions = offsets.map(|(partition, offset)| {
            let is_at_end = self.is_at_end(partition, offset);
            match &self.clock {
                Some(clock) => clock.append_times(partition, is_at_end),
                None if let Some(at_ms) = self.reader.as_ref().and_then(|reader| reader.lags_at_ms(partition)) => {
                    AppendTimes::of_partition(Some(at_ms), false)
                }
                None => AppendTimes::of_partition(self.last_appended_ms.get(&partition).copied(), is_at_end),
            }
        });
        partitions.fold(AppendTimes::default(), AppendTimes::merge)
    }
}
