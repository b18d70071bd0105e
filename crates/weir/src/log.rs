//! Topics as sources, read over the Kafka protocol.

mod census;
mod clock_errors;
mod decode;
mod gap_list;
mod gaps;
mod kept;
mod stretches;
mod throttle;
mod topic;

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Context as _;
use futures::FutureExt;
use futures::future;
use serde::de::DeserializeOwned;
use weir_catalog::sessions::{ListSessions, Role};
use weir_engine::{Appended, Arrival, Environment, Pipeline, Reader, Rejected, Source, Stream, Timed, Watermarks};
use weir_kafka::{Batch, Client, Consumer, ConsumerSettings, Fetched, Progress, TopicPartition};
use weir_runtime::Moment;
use weir_runtime::faults::planted;

pub use weir_kafka::UNREADABLE;

use self::clock_errors::KnownErrors;
use self::decode::{BatchDecoder, Json};
#[doc(hidden)]
pub use self::decode::{Decoder, Origin, Rows};
use self::gaps::Gaps;
#[doc(hidden)]
pub use self::kept::{Kept, Replay};
use self::stretches::{Stretch, Stretches};
use self::throttle::Throttle;
pub use self::topic::Topic;

/// One partition may fill a fetch: each one of old records costs the broker a query of the catalog.
const FETCH_BYTES: usize = 2 << 20;

/// One record of a topic. It borrows from the batch that it came in, so that reading copies nothing.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// The partition that holds it.
    pub partition: u32,
    /// Its place there.
    pub offset: i64,
    /// Its producer's timestamp, in milliseconds since 1970.
    pub timestamp_ms: i64,
    /// When the log appended it, by the log's own clock. Apache Kafka says so only if the topic has `LogAppendTime`.
    pub appended_ms: Option<i64>,
    /// The key, unless it is null.
    pub key: Option<&'a [u8]>,
    /// The value, unless it is null.
    pub value: Option<&'a [u8]>,
}

/// One record of a topic, with its value parsed as JSON.
#[derive(Clone, Copy, Debug)]
pub struct Parsed<Fields> {
    /// The partition that holds it.
    pub partition: u32,
    /// Its place there.
    pub offset: i64,
    /// Its producer's timestamp, in milliseconds since 1970.
    pub timestamp_ms: i64,
    /// When the log appended it, as in [`Record::appended_ms`].
    pub appended_ms: Option<i64>,
    /// What [`json::object`](crate::json::object) makes of the value. It is `None` if that is null, or is no such object.
    pub value: Option<Fields>,
}

/// The records of `topic`, each as `decode` reads it. Partitions that are added later are read too.
///
/// The topic is in Apache Kafka if the cluster has the setting `kafka`. Otherwise it is in Weir's own log, where it is
/// created if it does not exist. There it takes only idempotent producers, and no more partitions: see [`Pipeline::tolerate`].
///
/// A record of Apache Kafka that is malformed, or longer than 64 MiB, comes with no key and the value [`UNREADABLE`].
///
/// A record that cannot be decoded must not stop the job: return a `Result`, and see [`Stream::divert_errors`].
///
/// If the values are JSON and the job needs no keys, [`read_json`] is quicker.
///
/// ```
/// #[derive(serde::Deserialize)]
/// struct Click {
///     page: i64,
/// }
///
/// /// Each click, or else where the bad record lies.
/// fn clicks(pipeline: &weir::Pipeline) -> weir::Stream<Result<Click, (u32, i64)>> {
///     weir::log::read(pipeline, "clicks", |record| {
///         record.value.and_then(weir::json::object).ok_or((record.partition, record.offset))
///     })
/// }
/// ```
pub fn read<T: 'static>(pipeline: &Pipeline, topic: &str, decode: impl Fn(Record<'_>) -> T + 'static) -> Stream<T> {
    source(pipeline, topic, decode)
}

/// Like [`read`], for a topic whose values are JSON objects.
///
/// Weir's log stores such records as columns, from which this fills `Fields` with no text to parse, and without
/// unpacking the fields that it lacks. Each value is exactly what [`json::object`](crate::json::object) gives for the record's bytes.
///
/// ```
/// #[derive(serde::Deserialize)]
/// struct Click {
///     page: i64,
/// }
///
/// fn clicks(pipeline: &weir::Pipeline) -> weir::Stream<Result<Click, (u32, i64)>> {
///     weir::log::read_json(pipeline, "clicks", |record| record.value.ok_or((record.partition, record.offset)))
/// }
/// ```
pub fn read_json<Fields: DeserializeOwned + 'static, T: 'static>(
    pipeline: &Pipeline,
    topic: &str,
    decode: impl Fn(Parsed<Fields>) -> T + 'static,
) -> Stream<T> {
    source(pipeline, topic, Json(decode, PhantomData))
}

fn source<Decode: Decoder>(pipeline: &Pipeline, topic: &str, decode: Decode) -> Stream<Decode::Output> {
    pipeline.source(topic, locate(pipeline.environment(), topic, decode))
}

/// The cluster's `topic` as a source, wherever it lies.
#[doc(hidden)]
pub fn locate<Decode: Decoder>(environment: &Environment, topic: &str, decode: Decode) -> Topic<Decode> {
    let ignore = |_: Record<'_>| ();
    let source = match &environment.connections.kafka {
        Some(kafka) => {
            let (prefix, cluster) =
                (kafka.group.as_deref().unwrap_or("weir"), environment.meta.cluster().fingerprint());
            // In another Weir's log they would be holds too, which nobody has asked for.
            let prefix = prefix.trim_start_matches(weir_catalog::log::HOLD_PREFIX);
            // What a copy of the cluster commits must not vouch for the log that the original has read.
            let incarnation = match environment.meta.seen().incarnation {
                0 => String::new(),
                number => format!("-{number}"),
            };
            Topic::outside(&environment.host, kafka, topic, ignore)
                .sharing_brokers_with(
                    environment.outside_kafka.get_or_init(|| Client::outside(&environment.host, kafka)),
                )
                .witnessed_by(format!("{prefix}-witness-{cluster:016x}{incarnation}"))
        }
        None => Topic::built_in(built_in_client(environment), topic, environment.settings.partitions, ignore)
            .in_job_of(environment),
    };
    source.decoded_by(decode)
}

/// A process is told of the brokers that there were when its machine first started it. The catalog knows the rest.
fn built_in_client(Environment { host, meta, kafka, .. }: &Environment) -> Client {
    let meta = meta.clone();
    let client = Client::new(host, kafka.clone()).only_of_cluster(&meta.cluster().log_id()).signing_for(meta.realm());
    client.with_directory(move || {
        let meta = meta.clone();
        Box::pin(async move {
            let brokers = meta.query(ListSessions { role: Some(Role::Log) }).await;
            brokers.into_iter().filter(|session| session.is_up).filter_map(|session| session.address).collect()
        })
    })
}

/// Like [`read`], in event time: `decode` also gives each record's time, in milliseconds since 1970.
///
/// The second stream has the records that are late, far in the future or unreadable. It must lead somewhere.
///
/// ```
/// # use std::time::Duration;
/// # use weir::{Destination, Pipeline, Rejected, Timed, Watermarks};
/// fn pages(pipeline: &Pipeline, rejects: impl Destination<Rejected<String, i64>>) -> Timed<String> {
///     // Few pages may leave a partition unused, and the job should not wait for that one for ever.
///     let watermarks = Watermarks::with_lateness(Duration::from_secs(5)).idle_after(Duration::from_secs(60));
///     let (pages, rejected) = weir::log::read_timed(pipeline, "views", watermarks, |record| {
///         let page = record.value.and_then(|value| str::from_utf8(value).ok()).ok_or(record.offset)?;
///         Ok((record.timestamp_ms, page.to_owned()))
///     });
///     rejected.write_to(rejects);
///     pages
/// }
/// ```
pub fn read_timed<T: 'static, E: 'static>(
    pipeline: &Pipeline,
    topic: &str,
    watermarks: Watermarks,
    decode: impl Fn(Record<'_>) -> Result<(i64, T), E> + 'static,
) -> (Timed<T>, Stream<Rejected<T, E>>) {
    let decode = move |it: Record<'_>| (arrival(it.partition, it.timestamp_ms, it.appended_ms), decode(it));
    read(pipeline, topic, decode).with_watermarks(watermarks)
}

/// Like [`read_timed`], for a topic whose values are JSON objects. See [`read_json`].
pub fn read_json_timed<Fields: DeserializeOwned + 'static, T: 'static, E: 'static>(
    pipeline: &Pipeline,
    topic: &str,
    watermarks: Watermarks,
    decode: impl Fn(Parsed<Fields>) -> Result<(i64, T), E> + 'static,
) -> (Timed<T>, Stream<Rejected<T, E>>) {
    let decode = move |it: Parsed<Fields>| (arrival(it.partition, it.timestamp_ms, it.appended_ms), decode(it));
    read_json(pipeline, topic, decode).with_watermarks(watermarks)
}

#[inline]
fn arrival(partition: u32, timestamp_ms: i64, appended_ms: Option<i64>) -> Arrival {
    // Producers that give a record no timestamp write -1 or 0.
    Arrival { partition, timestamp_ms: Some(timestamp_ms).filter(|&it| it > 0), appended_ms }
}

impl<Decode> Topic<Decode> {
    fn consumer_settings(&self) -> ConsumerSettings {
        ConsumerSettings {
            max_wait: Duration::from_secs(1),
            max_bytes: FETCH_BYTES,
            max_partition_bytes: FETCH_BYTES,
            topic_ids: self.id.get().map(|id| (self.name.clone(), id)).into_iter().collect(),
            takes_columns: self.is_built_in(),
            ..Default::default()
        }
    }
}

impl<Decode: Decoder> Source for Topic<Decode> {
    type Record = Decode::Output;
    type Reader = TopicReader<Decode>;

    fn insist_on(&self, identity: &str) {
        self.insist_on_identity(identity);
    }

    fn resume_after(&self, fingerprints: BTreeMap<u32, String>) {
        self.fingerprints.set(fingerprints);
    }

    fn insist_on_all_but(&self, excused: BTreeMap<u32, Range<i64>>) {
        self.excused.set(Some(excused));
    }

    fn insist_on_census(&self, census: &str) {
        self.census.set(Some(census.to_owned()));
    }

    /// Weir cannot tell a jump of Apache Kafka's clock from a silence.
    fn is_timed_by_reading(&self) -> bool {
        !self.has_sound_times()
    }

    fn open(&self, offsets: BTreeMap<u32, i64>) -> TopicReader<Decode> {
        let read_before = self.read_before.take();
        let mut settings = ConsumerSettings { witness_group: self.witness_group.clone(), ..self.consumer_settings() };
        if !self.is_built_in() {
            settings.read_before = self.locate(&read_before).into_iter().collect();
        }
        for (number, text) in self.fingerprints.take() {
            let (partition, Kept { replay, proof }) =
                (TopicPartition::new(&self.name, number as i32), Kept::read(&text));
            let (mut batch, testimony) = kept::read_proof(proof);
            // A replay of 0.2.0 kept the batch at its own position, which a reader that begins later has no use for.
            batch.take_if(|batch| replay.is_some() && Some(&batch.next_offset()) < offsets.get(&number));
            settings.fingerprints.extend(batch.map(|batch| (partition.clone(), batch)));
            settings.testimonies.extend(testimony.map(|testimony| (partition, testimony)));
        }
        self.reader(settings, offsets, self.excused.take().and_then(|excused| self.gaps(excused)))
    }
}

impl<Decode: Decoder> Topic<Decode> {
    /// A second reader, from `offsets` on, that insists on all but the `excused` records and vouches for none.
    #[doc(hidden)]
    pub fn open_beside(&self, offsets: &BTreeMap<u32, i64>, excused: BTreeMap<u32, Range<i64>>) -> TopicReader<Decode> {
        self.reader(self.consumer_settings(), offsets.clone(), self.gaps(excused))
    }

    fn reader(
        &self,
        settings: ConsumerSettings,
        offsets: BTreeMap<u32, i64>,
        gaps: Option<Gaps>,
    ) -> TopicReader<Decode> {
        let append_time = if self.has_sound_times() { built_in_append_time } else { Batch::append_time };
        TopicReader {
            consumer: Consumer::new(&self.client, settings, self.locate(&offsets)),
            batches: BatchDecoder::default(),
            stretches: Stretches::new(append_time),
            gaps,
            latest_read: (0, Vec::new()),
            latest_batches: Vec::new(),
            offsets: offsets.into_iter().collect(),
            append_time,
            clock_errors: self.catalog.as_ref().map(|meta| KnownErrors::new(meta, &self.name)),
            throttle: self.read_rate.clone().map(|(host, rate)| Throttle::new(host, rate)),
            decode: self.decode.clone(),
        }
    }
}

/// Reads some partitions of a [`Topic`].
pub struct TopicReader<Decode> {
    consumer: Consumer,
    batches: BatchDecoder,
    stretches: Stretches,
    gaps: Option<Gaps>,
    /// The place in `offsets` of the partition that was read last, and the offset of each record that it gave.
    latest_read: (usize, Vec<i64>),
    /// The batches that those are of.
    latest_batches: Vec<Batch>,
    /// Each partition and its next offset, in the consumer's order.
    offsets: Vec<(u32, i64)>,
    append_time: fn(&Batch) -> Option<i64>,
    clock_errors: Option<KnownErrors>,
    throttle: Option<Throttle>,
    decode: Rc<Decode>,
}

/// Weir's log puts it in place of the batch's highest timestamp.
fn built_in_append_time(batch: &Batch) -> Option<i64> {
    Some(batch.max_timestamp())
}

/// Small batches are read several at a time, until either is reached. Large ones take several reads.
const ENOUGH_RECORDS: usize = 512;
const ENOUGH_WORK: usize = 256 << 10;

impl<T, Decode: Decoder<Output = T>> Reader<T> for TopicReader<Decode> {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<T>) -> Poll<anyhow::Result<()>> {
        let mut stretch = match self.stretches.pop() {
            Some(stretch) => stretch,
            None => {
                ready!(self.poll_throttle(task));
                let fetched = ready!(pin!(self.consumer.next()).poll(task))?;
                self.admit(fetched)
            }
        };
        if let Some(verdict) = stretch.doubt.as_mut().map(|doubt| doubt.as_mut().poll(task)) {
            if let Poll::Ready(outcome) = &verdict {
                stretch.doubt =
                    outcome.as_ref().err().map(|error| future::err(anyhow::anyhow!("{error}")).boxed_local());
            }
            if stretch.doubt.is_some() {
                self.stretches.push(stretch);
                return verdict;
            }
        }
        self.latest_read.0 = stretch.index;
        self.latest_read.1.clear();
        self.latest_batches.clear();
        let (partition, next_offset) = &mut self.offsets[stretch.index];
        let (mut work, enough) = (0, records.len() + ENOUGH_RECORDS);
        self.decode.begin_read();
        while let Some(batch) =
            stretch.batches.front().filter(|_| records.len() < enough && work < ENOUGH_WORK && self.decode.has_room())
        {
            let unreadable =
                || format!("cannot read the batch at offset {} of partition {partition}", batch.base_offset());
            let work_before = if stretch.is_begun { self.batches.work() } else { 0 };
            if !stretch.is_begun {
                self.batches.open(batch, *next_offset).with_context(unreadable)?;
            }
            let origin = Origin { partition: *partition, appended_ms: (self.append_time)(batch) };
            let progress =
                self.batches.step(&*self.decode, origin, records, &mut self.latest_read.1).with_context(unreadable)?;
            self.latest_batches.push(batch.clone());
            stretch.is_begun = progress == Progress::Unfinished;
            work += self.batches.work() - work_before;
            if stretch.is_begun {
                *next_offset =
                    self.latest_read.1.last().map_or(*next_offset, |last| (*next_offset).max(last.saturating_add(1)));
            } else {
                *next_offset = batch.next_offset().max(*next_offset);
                stretch.batches.pop_front();
                self.batches.close();
            }
        }
        if stretch.batches.is_empty() {
            *next_offset = stretch.end;
        } else {
            self.stretches.push(stretch);
            self.take_in_others(task);
        }
        Poll::Ready(Ok(()))
    }

    fn offsets(&self, unused: usize) -> BTreeMap<u32, i64> {
        let (index, read) = &self.latest_read;
        let first_unused = read.get(read.len() - unused).map(|&offset| (self.offsets[*index].0, offset));
        self.offsets.iter().copied().chain(first_unused).collect()
    }

    fn owed(&self, unused: usize) -> usize {
        let (index, read) = &self.latest_read;
        let unused = &read[read.len() - unused..];
        let Some(&offset) = unused.first().or(self.offsets.get(*index).map(|(_, offset)| offset)) else { return 0 };
        let around = self.latest_batches.iter().find(|it| it.base_offset() < offset && offset < it.next_offset());
        let Some(batch) = around.filter(|batch| batch.is_misnumbered()) else { return 0 };
        unused.partition_point(|&offset| offset < batch.next_offset()).max(1)
    }

    fn fingerprint(&self, partition: u32, offset: i64) -> Option<String> {
        let index = self.index_of(partition)?;
        kept::write_proof(self.consumer.fingerprint(index, offset), self.consumer.testimony(index, offset))
    }

    fn poll_appended(&mut self, task: &mut Context<'_>, unused: usize) -> Poll<Option<Appended>> {
        let (index, read) = &self.latest_read;
        let (partition, unused) = (self.offsets[*index].0, &read[read.len() - unused..]);
        let (Some(&first), Some(&last)) = (unused.first(), unused.last()) else { return Poll::Ready(None) };
        let errors = match &mut self.clock_errors {
            Some(errors) => Some(ready!(errors.poll(task, partition, last))),
            None => None,
        };
        let append_time = |batch: &Batch| {
            let error_ms = errors.map_or(0, |errors| errors.error_ms(batch.base_offset()));
            Some((self.append_time)(batch)?.saturating_sub(error_ms))
        };
        let batches = &self.latest_batches[self.latest_batches.partition_point(|it| it.next_offset() <= first)..];
        Poll::Ready(batches.first().and_then(append_time).map(|at_ms| {
            let later = batches.iter().find(|batch| append_time(batch) != Some(at_ms));
            let records =
                later.map_or(unused.len(), |later| unused.partition_point(|&offset| offset < later.base_offset()));
            Appended { partition, at_ms, records }
        }))
    }

    fn gather_until(&self, moment: Moment) {
        self.consumer.gather_until(moment);
    }

    fn backlog(&self) -> Option<u64> {
        let in_hand = self.stretches.iter().map(|stretch| (stretch.end - self.offsets[stretch.index].1).max(0) as u64);
        Some(self.consumer.backlog()? + in_hand.sum::<u64>())
    }

    fn unanswered(&self) -> Vec<(u32, i64)> {
        let partitions = self.offsets.iter().enumerate();
        partitions.filter(|(index, _)| self.consumer.is_unanswered(*index)).map(|(_, it)| *it).collect()
    }

    fn is_at_end(&self, partition: u32, offset: i64) -> bool {
        self.index_of(partition).is_some_and(|index| self.consumer.is_at_end(index, offset))
    }

    fn writable_for(&self, partition: u32) -> Duration {
        self.index_of(partition).map_or(Duration::ZERO, |index| self.consumer.writable_for(index))
    }
}

impl<Decode> TopicReader<Decode> {
    /// Lets other partitions have their turns beside a stretch that takes several reads.
    fn take_in_others(&mut self, task: &mut Context<'_>) {
        if self.poll_throttle(task).is_ready() && !planted("reader-finishes-each-fetch-first") {
            for fetched in self.consumer.take_beside(self.stretches.iter().map(|it| it.index).collect()) {
                let stretch = self.admit(fetched);
                self.stretches.push(stretch);
            }
        }
    }

    fn poll_throttle(&mut self, task: &mut Context<'_>) -> Poll<()> {
        self.throttle.as_mut().map_or(Poll::Ready(()), |throttle| throttle.poll(task))
    }

    fn admit(&mut self, fetched: Fetched) -> Stretch {
        self.throttle.iter_mut().for_each(|throttle| throttle.charge(&fetched.batches));
        Stretch {
            doubt: self.gaps.as_ref().and_then(|gaps| gaps.check(self.offsets[fetched.index].0, &fetched)),
            index: fetched.index,
            batches: fetched.batches.into(),
            is_begun: false,
            end: fetched.next_offset,
        }
    }

    fn index_of(&self, partition: u32) -> Option<usize> {
        self.offsets.binary_search_by_key(&partition, |&(number, _)| number).ok()
    }
}
