use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::job::FoundedAt;
use weir_catalog::{Token, TokenRange};
use weir_runtime::{Moment, faults};
use weir_state::Holds;

use super::clock::Claim;
use super::progress::{Limits, Progress};
use super::quiet::Quiet;
use super::{FURTHEST, Reading, Timed, milliseconds};
use crate::Stream;
use crate::dataflow::{Contents, Context, Durable, Entry, Input, Saved, Snapshot, Visit, decode_all, encode};
use crate::layout::{StateLayout, watermarks_part};
use crate::protocol::Stage;

/// No record was written later than this. A timestamp that says so is in another unit, or is garbage.
const YEAR_2200: i64 = 7_258_118_400_000;

/// How a source's records move the job's *watermark*: the time before which no more records are expected.
///
/// Each partition offers its highest event time, less the lateness. At each barrier the watermark moves to the
/// lowest offer of all partitions, of all sources, that are not idle. It never goes back, not even after a crash
/// or an upgrade.
///
/// ```
/// # use std::time::Duration;
/// # use weir_engine::Watermarks;
/// let watermarks = Watermarks::with_lateness(Duration::from_secs(5)).idle_after(Duration::from_secs(30));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermarks {
    lateness: Duration,
    idle_after: Duration,
    most_ahead: Duration,
}

impl Watermarks {
    /// A record is in time if it is at most `lateness` older than the newest before it in its partition.
    pub fn with_lateness(lateness: Duration) -> Watermarks {
        Watermarks { lateness, idle_after: Duration::from_secs(60), most_ahead: Duration::from_secs(3600) }
    }

    /// A partition that is read to its end, and has had no record for so long, holds nothing up until it has another.
    /// Nor does one that has had only rejected records for so long.
    ///
    /// The default is a minute. With [`Duration::MAX`] the job waits for every partition, however long it is quiet.
    pub fn idle_after(self, idle_after: Duration) -> Watermarks {
        Watermarks { idle_after, ..self }
    }

    /// A record further ahead of its own [timestamp](Arrival) is [`Rejected::Future`]. The default is an hour.
    ///
    /// One that is this far ahead of all before it, or of the time of day, is counted, but may come from a wrong clock.
    /// It moves the watermark only once it is borne out: see `docs/event-time.md`.
    pub fn most_ahead(self, most_ahead: Duration) -> Watermarks {
        Watermarks { most_ahead, ..self }
    }
}

/// What a source knows of a record, without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The partition that holds it.
    pub partition: u32,
    /// When it was written, in milliseconds since 1970. It must be the same whenever the record is read.
    pub timestamp_ms: Option<i64>,
    /// When the source got it, by another clock than its producer's. This stands in for the time of day, so that a
    /// record which was ahead of its time is known as such however late it is read.
    pub appended_ms: Option<i64>,
}

/// A partition, for a source whose records have no timestamps.
impl From<u32> for Arrival {
    fn from(partition: u32) -> Arrival {
        Arrival { partition, timestamp_ms: None, appended_ms: None }
    }
}

/// A source's record that has no place in event time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rejected<T, E> {
    /// Its time lies before the watermark, so its windows may have closed.
    Late(i64, T),
    /// Its time is too far ahead of when it was written to be true.
    Future(i64, T),
    /// It has no time, since it could not be decoded.
    Unreadable(E),
}

impl<A: Into<Arrival> + 'static, T: 'static, E: 'static> Stream<(A, Result<(i64, T), E>)> {
    /// Lets a source's records move the watermark, and parts those that are in time from the rest.
    ///
    /// Each record is its partition or its [`Arrival`], and either its time in milliseconds since 1970 and its value, or
    /// an error. For topics, `weir::log::read_timed` does this.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use weir_engine::{Destination, Pipeline, Rejected, Source, Timed, Watermarks};
    /// struct Measured { partition: u32, time: i64, degrees: f64 }
    ///
    /// fn read(
    ///     pipeline: &Pipeline,
    ///     sensors: impl Source<Record = Measured>,
    ///     rejects: impl Destination<Rejected<f64, ()>>,
    /// ) -> Timed<f64> {
    ///     let (degrees, rejected) = (pipeline.source("sensors", sensors))
    ///         .map(|it| (it.partition, Ok((it.time, it.degrees))))
    ///         .with_watermarks(Watermarks::with_lateness(Duration::from_secs(5)));
    ///     rejected.write_to(rejects);
    ///     degrees
    /// }
    /// ```
    ///
    /// # Panics
    /// If the stream does not come straight from one source, or if the rejected records lead nowhere.
    pub fn with_watermarks(self, watermarks: Watermarks) -> (Timed<T>, Stream<Rejected<T, E>>) {
        let times = SourceTimes::register(&self, watermarks);
        let rejected = self.follower(self.stage).required("rejected records");
        let rejects = rejected.pipe.clone();
        let in_time = self.then("with_watermarks", move |batch, output| {
            let (limits, mut partitions) = (times.limits(), times.partitions.borrow_mut());
            let wall_clock =
                faults::planted("future-follows-workers-clock").then(|| times.context.environment.host.wall_clock_ms());
            // Records come in runs from one partition, which spares nearly all of them a look-up.
            let mut run: Option<(u32, Progress)> = None;
            output.extend(batch.drain(..).filter_map(|(arrival, record)| {
                let Arrival { partition, timestamp_ms, appended_ms } = arrival.into();
                partitions.extend(run.take_if(|(current, _)| *current != partition));
                let (_, progress) =
                    run.get_or_insert_with(|| (partition, partitions.get(&partition).copied().unwrap_or_default()));
                let timestamp = |time: i64| wall_clock.or(timestamp_ms).unwrap_or(time).min(YEAR_2200);
                rejects.push(match record {
                    Ok((time, value)) if time < limits.watermark => Rejected::Late(time, value),
                    Ok((time, value)) if time > (timestamp(time) + limits.most_ahead).min(FURTHEST) => {
                        Rejected::Future(time, value)
                    }
                    Ok((time, value)) => {
                        let limits = appended_ms.map_or(limits, |then| progress.heed(times.horizon(then), limits));
                        progress.note(time, timestamp(time), limits);
                        return Some((time, value));
                    }
                    Err(error) => Rejected::Unreadable(error),
                });
                progress.is_active |= faults::planted("rejects-keep-partition-active");
                None
            }));
            partitions.extend(run);
        });
        (Timed(in_time), rejected)
    }
}

/// How far in event time this worker's partitions of one source have come.
pub(crate) struct SourceTimes {
    context: Rc<Context>,
    watermarks: Watermarks,
    /// The source's place among the dataflow's inputs.
    pub input: usize,
    partitions: RefCell<BTreeMap<u32, Progress>>,
    quiet: RefCell<BTreeMap<u32, Quiet>>,
    frozen: RefCell<Option<Bytes>>,
    /// It is no earlier than this, however far this machine's clock has been set back.
    founded_at_ms: Cell<i64>,
}

impl SourceTimes {
    fn register<T>(stream: &Stream<T>, watermarks: Watermarks) -> Rc<SourceTimes> {
        let (pipeline, source) = (&stream.pipeline, &stream.origin);
        let input = pipeline.dataflow().inputs.iter().position(|(name, _)| name == source);
        let input = input.filter(|_| stream.stage == Stage::SOURCES);
        let input =
            input.unwrap_or_else(|| panic!("watermarks follow `{source}`; give them straight after one source"));
        let (context, (partitions, quiet, frozen, founded_at_ms)) = (pipeline.context().clone(), Default::default());
        let times = Rc::new(SourceTimes { context, watermarks, input, partitions, quiet, frozen, founded_at_ms });
        pipeline.add_state(&watermarks_part(source), times.clone());
        pipeline.dataflow().timed_sources.push(times.clone());
        times
    }

    fn limits(&self) -> Limits {
        let Watermarks { idle_after, most_ahead, .. } = self.watermarks;
        Limits {
            horizon: self.horizon(self.context.environment.host.wall_clock_ms()),
            watermark: self.context.clock.watermark(),
            most_ahead: milliseconds(most_ahead),
            confirmation: milliseconds(idle_after.min(most_ahead)),
        }
    }

    /// The horizon of a clock that says `now_ms`.
    fn horizon(&self, now_ms: i64) -> i64 {
        now_ms.max(self.founded_at_ms.get()).saturating_add(milliseconds(self.watermarks.most_ahead))
    }

    /// What the partitions offer, now that they stand at a barrier.
    pub fn read(&self, now: Moment, input: &dyn Input) -> Reading {
        let (offsets, mut partitions) = (input.offsets(), self.partitions.borrow_mut());
        partitions.retain(|partition, _| offsets.contains_key(partition));
        let mut quiet = self.quiet.borrow_mut();
        let offers = offsets.into_iter().map(|(partition, offset)| {
            let (progress, quiet) =
                (partitions.entry(partition).or_default(), quiet.entry(partition).or_insert(Quiet::new(now, offset)));
            let is_quiet =
                quiet.at_barrier(now, offset, std::mem::take(&mut progress.is_active), self.watermarks.idle_after);
            let is_idle = is_quiet && input.is_at_end(partition, offset);
            let offer = progress.highest - milliseconds(self.watermarks.lateness);
            let (most_ahead, origin) = (milliseconds(self.watermarks.most_ahead), (self.input, partition));
            let claim = progress.is_in_doubt().then_some(Claim { offer, most_ahead, is_idle, origin });
            let (slowest, fastest) = ((!is_idle).then_some(offer), claim.is_none().then_some(offer));
            Reading { slowest, fastest, claims: [claim, None], behind_at: None }
        });
        offers.fold(Reading::default(), Reading::merge)
    }
}

/// Partitions are not dealt out by token, so every worker restores what all have saved, and later keeps its own.
#[async_trait(?Send)]
impl Saved for SourceTimes {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, _memory: usize) -> anyhow::Result<()> {
        let saved = decode_all::<BTreeMap<u32, Progress>>(&descriptions)?;
        self.partitions.replace(saved.into_iter().flatten().collect());
        self.founded_at_ms.set(self.context.environment.meta.query(FoundedAt).await);
        Ok(())
    }

    fn freeze(&self) {
        let partitions = self.partitions.borrow();
        self.frozen.replace((!partitions.is_empty()).then(|| encode(&*partitions)));
    }

    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let description = self.frozen.take()?;
        let durable = Durable { tokens: TokenRange::ALL, description, spans: Vec::new(), holds: Holds::default() };
        Some(Box::new(|_| Box::pin(std::future::ready(durable))))
    }
}

/// It has no entries to export. Another cluster's partitions may be other ones, and they speak for themselves.
#[async_trait(?Send)]
impl Contents for SourceTimes {
    fn layout(&self) -> StateLayout {
        StateLayout::of::<u32, Progress>("the watermarks of a source")
    }

    fn locate(&self, _key: &Value) -> Option<Token> {
        None
    }

    async fn scan(&self, _descriptions: &[Bytes], _range: TokenRange, _visit: Visit<'_>) -> anyhow::Result<()> {
        Ok(())
    }

    fn show(&self, _entry: Entry<'_>) -> anyhow::Result<(Value, String)> {
        anyhow::bail!(NO_ENTRIES)
    }

    fn load(&self, _entry: Entry<'_>) -> anyhow::Result<()> {
        anyhow::bail!(NO_ENTRIES)
    }
}

const NO_ENTRIES: &str = "the watermarks of a source have no entries";
