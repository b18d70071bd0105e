use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::Value;
use weir_catalog::{Token, TokenRange};
use weir_runtime::Moment;
use weir_state::Holds;

use super::clock::Position;
use super::{FURTHEST, Reading, Timed, milliseconds};
use crate::Stream;
use crate::dataflow::{Contents, Context, Durable, Entry, Input, Saved, Snapshot, Visit, decode_all, encode};
use crate::layout::StateLayout;
use crate::protocol::Stage;

/// How a source's records move the job's *watermark*: the time before which no more records are expected.
///
/// Each partition offers its highest event time, less the lateness. At each barrier the watermark moves to the
/// lowest offer of all partitions, of all sources, that are not idle. It never goes back, not even after a crash.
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
    ///
    /// The default is a minute. With [`Duration::MAX`] the job waits for every partition, however long it is quiet.
    pub fn idle_after(self, idle_after: Duration) -> Watermarks {
        Watermarks { idle_after, ..self }
    }

    /// A record further ahead of the worker's own clock is [`Rejected::Future`]. The default is an hour.
    pub fn most_ahead(self, most_ahead: Duration) -> Watermarks {
        Watermarks { most_ahead, ..self }
    }
}

/// A source's record that has no place in event time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rejected<T, E> {
    /// Its time lies before the watermark, so its windows may have closed.
    Late(i64, T),
    /// Its time is too far ahead to be true. Believing it could make all other records late, for good.
    Future(i64, T),
    /// It has no time, since it could not be decoded.
    Unreadable(E),
}

impl<T: 'static, E: 'static> Stream<(u32, Result<(i64, T), E>)> {
    /// Lets a source's records move the watermark, and parts those that are in time from the rest.
    ///
    /// Each record is its partition, and either its time in milliseconds since 1970 and its value, or an error.
    /// For topics, `weir::log::read_timed` does this.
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
            let (earliest, latest) = (times.context.clock.watermark(), times.latest_credible());
            // Records come in runs from one partition, which spares nearly all of them a look-up.
            let mut run = (batch.first().map_or(0, |record| record.0), i64::MIN);
            output.extend(batch.drain(..).filter_map(|(partition, record)| {
                if partition != run.0 {
                    times.note(std::mem::replace(&mut run, (partition, i64::MIN)));
                }
                rejects.push(match record {
                    Ok((time, value)) if time < earliest => Rejected::Late(time, value),
                    Ok((time, value)) if time > latest => Rejected::Future(time, value),
                    Ok((time, value)) => {
                        run.1 = run.1.max(time);
                        return Some((time, value));
                    }
                    Err(error) => Rejected::Unreadable(error),
                });
                None
            }));
            times.note(run);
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
    highest: RefCell<BTreeMap<u32, i64>>,
    /// Each partition's offset at the last barrier, and when a barrier first found it there.
    positions: RefCell<BTreeMap<u32, (i64, Moment)>>,
    frozen: RefCell<Option<Bytes>>,
}

impl SourceTimes {
    fn register<T>(stream: &Stream<T>, watermarks: Watermarks) -> Rc<SourceTimes> {
        let (pipeline, source) = (&stream.pipeline, &stream.origin);
        let input = pipeline.dataflow().inputs.iter().position(|(name, _)| name == source);
        let input = input.filter(|_| stream.stage == Stage::SOURCES);
        let input =
            input.unwrap_or_else(|| panic!("watermarks follow `{source}`; give them straight after one source"));
        let (context, (highest, positions, frozen)) = (pipeline.context().clone(), Default::default());
        let times = Rc::new(SourceTimes { context, watermarks, input, highest, positions, frozen });
        pipeline.add_state(&format!("{source}/watermarks"), times.clone());
        pipeline.dataflow().timed_sources.push(times.clone());
        times
    }

    fn latest_credible(&self) -> i64 {
        (self.context.environment.host.wall_clock_ms() + milliseconds(self.watermarks.most_ahead)).min(FURTHEST)
    }

    fn note(&self, (partition, time): (u32, i64)) {
        let mut highest = self.highest.borrow_mut();
        let highest = highest.entry(partition).or_insert(-FURTHEST);
        *highest = time.max(*highest);
    }

    /// What the partitions offer, now that they stand at a barrier.
    pub fn read(&self, now: Moment, input: &dyn Input) -> Reading {
        let (offsets, mut highest) = (input.offsets(), self.highest.borrow_mut());
        highest.retain(|partition, _| offsets.contains_key(partition));
        let mut positions = self.positions.borrow_mut();
        let offers = offsets.into_iter().map(|(partition, offset)| {
            let position = positions.entry(partition).or_insert((offset, now));
            if position.0 != offset {
                *position = (offset, now);
            }
            let is_idle = now - position.1 >= self.watermarks.idle_after && input.is_at_end(partition, offset);
            let offer = highest.get(&partition).unwrap_or(&-FURTHEST) - milliseconds(self.watermarks.lateness);
            Reading { slowest: (!is_idle).then_some(offer), fastest: Some(offer), behind_at: None }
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
        for (position, highest) in decode_all::<(Position, BTreeMap<u32, i64>)>(&descriptions)? {
            self.context.clock.restore(position);
            self.highest.borrow_mut().extend(highest);
        }
        Ok(())
    }

    fn freeze(&self) {
        let highest = self.highest.borrow();
        let has_news = self.context.here.0 == 0 || !highest.is_empty();
        self.frozen.replace(has_news.then(|| encode(&(self.context.clock.position(), &*highest))));
    }

    fn snapshot(&self, _bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        let description = self.frozen.take()?;
        let durable = Durable { tokens: TokenRange::ALL, description, spans: Vec::new(), holds: Holds::default() };
        Some(Box::new(|_| Box::pin(std::future::ready(durable))))
    }
}

/// Only the clock is exported. Another cluster's partitions may be other ones, and they speak for themselves.
#[async_trait(?Send)]
impl Contents for SourceTimes {
    fn layout(&self) -> StateLayout {
        StateLayout::of::<u32, (Position, i64)>("the watermarks of a source")
    }

    fn locate(&self, _key: &Value) -> Option<Token> {
        None
    }

    async fn scan(&self, descriptions: &[Bytes], _range: TokenRange, visit: Visit<'_>) -> anyhow::Result<()> {
        let saved = decode_all::<(Position, BTreeMap<u32, i64>)>(descriptions)?;
        saved.iter().try_for_each(|(position, _)| visit(Entry { key: &[], slot: None, value: &encode(position) }))
    }

    fn show(&self, entry: Entry<'_>) -> anyhow::Result<(Value, String)> {
        Ok((Value::Null, serde_json::to_string(&postcard::from_bytes::<Position>(entry.value)?)?))
    }

    fn load(&self, entry: Entry<'_>) -> anyhow::Result<()> {
        self.context.clock.restore(postcard::from_bytes(entry.value)?);
        Ok(())
    }
}
