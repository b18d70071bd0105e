use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::job::{FoundedAt, IdleMarks, IdleMarksOf};
use weir_catalog::{Token, TokenRange};
use weir_runtime::{Moment, Task, faults};
use weir_state::Holds;

use super::clock::Claim;
use super::partition::{Partition, Partitions, describe, described};
use super::progress::{Limits, Progress};
use super::quiet::Quiet;
use super::{FURTHEST, Reading, Timed, milliseconds};
use crate::dataflow::{Contents, Context, Durable, Entry, Input, Saved, Snapshot, Visit, encode};
use crate::layout::{StateLayout, watermarks_part};
use crate::protocol::Stage;
use crate::report::Holdup;
use crate::{Environment, Stream};

/// No record was written later than this. A timestamp that says so is in another unit, or is garbage.
const YEAR_2200: i64 = 7_258_118_400_000;
/// After this long a partition that stands still is reported.
const PATIENCE: Duration = Duration::from_secs(60);

/// How a source's records move the job's *watermark*: the time before which no more records are expected.
///
/// Each partition offers its highest event time, less the lateness. At each barrier the watermark moves to the
/// lowest offer of all partitions, of all sources, that are not idle. It never goes back, not even after a crash
/// or an upgrade, and it never passes the time at which the log appended the records.
///
/// ```
/// # use std::time::Duration;
/// # use weir_engine::Watermarks;
/// let watermarks = Watermarks::with_lateness(Duration::from_secs(5)).idle_after(Duration::from_secs(30));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermarks {
    lateness: Duration,
    idle_after: Option<Duration>,
    most_ahead: Duration,
}

impl Watermarks {
    /// A record is in time if it is at most `lateness` older than the newest before it in its partition.
    pub fn with_lateness(lateness: Duration) -> Watermarks {
        Watermarks { lateness, idle_after: None, most_ahead: Duration::from_secs(3600) }
    }

    /// A partition that is read to its end, and has had no record for so long, holds nothing up until it has another.
    /// Nor does one that has had only rejected records for so long. A [fault](crate::Reader::writable_for) restarts the wait.
    ///
    /// Its producer may only be cut off, and all that it sends later may then be [`Rejected::Late`]. So without this call
    /// no partition goes idle by itself, not even one that has never had a record. Make it if a partition can stay unused,
    /// and prompt results matter more than the records of a producer that is away for longer.
    pub fn idle_after(self, idle_after: Duration) -> Watermarks {
        Watermarks { idle_after: Some(idle_after), ..self }
    }

    /// A record further ahead of its own [timestamp](Arrival) is [`Rejected::Future`]. The default is an hour.
    ///
    /// One that is this far ahead of all before it is counted, but may come from a wrong clock.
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
    /// When the source got it, by another clock than its producer's. The record cannot move the watermark past this.
    /// Without it, the worker's time of day stands in.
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
            let now_ms = times.context.environment.host.wall_clock_ms();
            let wall_clock = faults::planted("future-follows-workers-clock").then_some(now_ms);
            let now_ms = now_ms.max(times.founded_at_ms.get());
            // Records come in runs from one partition, which spares nearly all of them a look-up.
            let mut run: Option<(u32, Partition)> = None;
            output.extend(batch.drain(..).filter_map(|(arrival, record)| {
                let Arrival { partition, timestamp_ms, appended_ms } = arrival.into();
                partitions.extend(run.take_if(|(current, _)| *current != partition));
                let (_, known) = run.get_or_insert_with(|| {
                    let mut known = partitions.get(&partition).copied().unwrap_or_default();
                    known.news.has_records = true;
                    (partition, known)
                });
                let timestamp = |time: i64| wall_clock.or(timestamp_ms).unwrap_or(time).min(YEAR_2200);
                rejects.push(match record {
                    Ok((time, value)) if time < limits.watermark => {
                        known.note_late(time, milliseconds(watermarks.lateness));
                        Rejected::Late(time, value)
                    }
                    Ok((time, value)) if time > (timestamp(time) + limits.most_ahead).min(FURTHEST) => {
                        Rejected::Future(time, value)
                    }
                    Ok((time, value)) => {
                        known.note(time, timestamp(time), appended_ms.unwrap_or(now_ms), limits);
                        return Some((time, value));
                    }
                    Err(error) => Rejected::Unreadable(error),
                });
                known.news.is_active |= faults::planted("rejects-keep-partition-active");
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
    source: Rc<str>,
    /// The source's place among the dataflow's inputs.
    pub input: usize,
    partitions: RefCell<Partitions>,
    quiet: RefCell<BTreeMap<u32, Quiet>>,
    frozen: RefCell<Option<Bytes>>,
    /// It is no earlier than this, however far this machine's clock has been set back.
    founded_at_ms: Cell<i64>,
    /// The operator's marks, and the task that follows them once a partition has stood still.
    marks: OnceCell<(Rc<RefCell<IdleMarks>>, Task)>,
    /// Those of the last barrier, each with its offer.
    holdups: RefCell<Vec<(i64, Holdup)>>,
}

impl SourceTimes {
    fn register<T>(stream: &Stream<T>, watermarks: Watermarks) -> Rc<SourceTimes> {
        let (pipeline, source) = (&stream.pipeline, &stream.origin);
        let input = pipeline.dataflow().inputs.iter().position(|(name, _)| name == source);
        let input = input.filter(|_| stream.stage == Stage::SOURCES);
        let input =
            input.unwrap_or_else(|| panic!("watermarks follow `{source}`; give them straight after one source"));
        let (partitions, quiet, frozen, founded_at_ms, marks, holdups) = Default::default();
        let times = Rc::new(SourceTimes {
            context: pipeline.context().clone(),
            source: source.clone(),
            watermarks,
            input,
            partitions,
            quiet,
            frozen,
            founded_at_ms,
            marks,
            holdups,
        });
        pipeline.add_state(&watermarks_part(source), times.clone());
        pipeline.dataflow().timed_sources.push(times.clone());
        times
    }

    fn limits(&self) -> Limits {
        let Watermarks { idle_after, most_ahead, .. } = self.watermarks;
        Limits {
            watermark: self.context.clock.watermark(),
            most_ahead: milliseconds(most_ahead),
            confirmation: milliseconds(idle_after.unwrap_or(PATIENCE).min(most_ahead)),
        }
    }

    /// What the partitions offer, now that they stand at a barrier.
    pub fn read(&self, now: Moment, input: &dyn Input) -> Reading {
        let (offsets, mut partitions) = (input.offsets(), self.partitions.borrow_mut());
        partitions.retain(|partition, _| offsets.contains_key(partition));
        let (mut quiet, mut holdups) = (self.quiet.borrow_mut(), self.holdups.borrow_mut());
        holdups.clear();
        let idle_after = self.watermarks.idle_after;
        let patience = idle_after.unwrap_or(PATIENCE);
        // An unused partition is reported at once, unless it will soon go idle or the job is still waiting for any record.
        let reports_unused = self.context.clock.last_reading().has_begun && idle_after.is_none_or(|it| it > PATIENCE);
        let all_writable_for = self.context.clock.last_reading().writable_for.unwrap_or(Duration::MAX);
        let offers = offsets.into_iter().map(|(partition, offset)| {
            let known = partitions.entry(partition).or_default();
            let (progress, has_begun, news) = (known.progress, known.has_begun(), std::mem::take(&mut known.news));
            let quiet =
                quiet.entry(partition).or_insert(Quiet::new(now, progress.highest, known.is_marked_and_silent()));
            let offer = progress.highest - milliseconds(self.watermarks.lateness);
            let standing = Some(quiet.standing_for(now, progress.highest))
                .filter(|time| *time >= PATIENCE || reports_unused && !has_begun);

            // Any record ends a silence, since a producer that comes back begins with its oldest. But more of the kind
            // that offer nothing must not hold the watermark for ever.
            let is_back = quiet.ends_silence(now, news.has_records, patience.min(PATIENCE));
            let writable_for = input.writable_for(partition);
            let may_hold_up_others = quiet.may_hold_up_others(now, writable_for);
            let is_quiet = quiet.quiet_for(now, news.is_active || is_back, writable_for, all_writable_for) >= patience;
            let may_be_marked = known.is_marked() || standing.is_some() || news.has_producer && !news.is_active;
            if may_be_marked && (is_back || news.has_producer) {
                known.wake();
            }
            let is_marked = known.is_marked() || standing.is_some() && self.is_marked_idle(partition, known.place());
            known.set_marked(is_marked, quiet.is_silent());

            // The checkpoint has a mark only if the partition stood still, which a new generation has yet to see.
            let may_rest = standing.is_some() || !faults::planted("mark-waits-after-a-recovery");
            let is_excused = is_quiet && idle_after.is_some() || may_rest && is_marked;
            let is_idle = is_excused && input.is_at_end(partition, offset);
            holdups.extend(standing.filter(|_| !is_excused).map(|standing_for| {
                let (source, highest_ms) = (self.source.to_string(), known.place());
                (offer, Holdup { source, partition, highest_ms, standing_for, behind: Duration::ZERO })
            }));
            let (most_ahead, origin) = (milliseconds(self.watermarks.most_ahead), (self.input, partition));
            let claim = progress.is_in_doubt().then_some(Claim { offer, most_ahead, is_idle, origin });
            let (slowest, fastest) = ((!is_idle).then_some(offer), claim.is_none().then_some(offer));
            let writable_for = may_hold_up_others.then_some(writable_for);
            Reading { slowest, fastest, claims: [claim, None], has_begun, writable_for, ..Reading::default() }
        });
        offers.fold(Reading::default(), Reading::merge)
    }

    /// The partitions that stood still at the barrier which has just ended an epoch.
    pub fn take_holdups(&self) -> Vec<Holdup> {
        let Reading { fastest, claims: [highest_claim, _], .. } = self.context.clock.last_reading();
        let fastest = fastest.max(highest_claim.map(|claim| claim.offer));
        let with_distance = |(offer, holdup): (i64, Holdup)| {
            let behind_ms = fastest.map_or(0, |fastest| fastest - offer);
            Holdup { behind: Duration::from_millis(behind_ms.max(0) as u64), ..holdup }
        };
        self.holdups.take().into_iter().map(with_distance).collect()
    }

    /// For an import that reads on in the very same `partitions`: takes the entries that the savepoint has of them.
    pub fn carry_on(&self, partitions: impl Iterator<Item = u32>) {
        if self.context.here.0 == 0 {
            self.partitions.replace(partitions.map(|number| (number, Partition::default())).collect());
        }
    }

    pub fn is_of(&self, source: &str) -> bool {
        *self.source == *source
    }

    fn is_marked_idle(&self, partition: u32, place: i64) -> bool {
        let (marks, _) = self.marks.get_or_init(|| {
            let Environment { host, meta, .. } = &self.context.environment;
            let marks = Rc::<RefCell<IdleMarks>>::default();
            let (meta, query, known) = (meta.clone(), IdleMarksOf(self.source.to_string()), marks.clone());
            let follow = async move {
                loop {
                    let before = known.borrow().clone();
                    known.replace(meta.watch(query.clone(), &before).await);
                }
            };
            (marks, host.spawn(follow))
        });
        marks.borrow().get(&partition) == Some(&place)
    }
}

/// Partitions are not dealt out by token, so every worker restores what all have saved, and later keeps its own.
#[async_trait(?Send)]
impl Saved for SourceTimes {
    fn contents(&self) -> &dyn Contents {
        self
    }

    async fn restore(&self, descriptions: Vec<Bytes>, _memory: usize) -> anyhow::Result<()> {
        let saved = descriptions.iter().map(described).collect::<anyhow::Result<Vec<_>>>()?;
        self.partitions.replace(saved.into_iter().flatten().collect());
        self.founded_at_ms.set(self.context.environment.meta.query(FoundedAt).await);
        Ok(())
    }

    fn freeze(&self) {
        let partitions = self.partitions.borrow();
        self.frozen.replace((!partitions.is_empty()).then(|| describe(&partitions)));
    }

    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let description = self.frozen.take()?;
        let durable = Durable { ranges: vec![(TokenRange::ALL, description, Vec::new())], holds: Holds::default() };
        Some(Box::new(|_| Box::pin(std::future::ready(durable))))
    }
}

/// Each partition is an entry. An import takes only those that [carry on](SourceTimes::carry_on): new ones speak for themselves.
#[async_trait(?Send)]
impl Contents for SourceTimes {
    fn layout(&self) -> StateLayout {
        StateLayout::of::<u32, Progress>("the watermarks of a source")
    }

    fn locate(&self, _key: &Value) -> Option<Token> {
        None
    }

    async fn scan(&self, descriptions: &[Bytes], _range: TokenRange, visit: Visit<'_>) -> anyhow::Result<()> {
        for description in descriptions {
            for (number, partition) in described(description)? {
                visit(Entry { key: &encode(&number), slot: None, value: &encode(&partition) })?;
            }
        }
        Ok(())
    }

    fn show(&self, _entry: Entry<'_>) -> anyhow::Result<(Value, String)> {
        anyhow::bail!("the watermarks of a source have no keys")
    }

    fn load(&self, entry: Entry<'_>) -> anyhow::Result<()> {
        if let Some(partition) = self.partitions.borrow_mut().get_mut(&postcard::from_bytes(entry.key)?) {
            *partition = postcard::from_bytes(entry.value)?;
        }
        Ok(())
    }
}
