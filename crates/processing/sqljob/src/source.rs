//! From a topic's records to batches of columns, and `rejects`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use weir::log::{Origin, Record, Rows};
use weir::{Data, Key, Pipeline, SideOutput, Stream, Token, Tokenizer};
use weir_columns::Malformed;
use weir_engine::{BatchOperator, BatchOutput};
use weir_runtime::Host;
use weir_runtime::faults::{planted, show};
use weir_views::{Changes, Coordinates, Decoded, Source};

use crate::backlog::Backlog;
use crate::catch_up::{Batch, CatchUp, Duty};
use crate::exchange::{Hashed, Outbox, Parcel, deliver, unpack};
use crate::graph::Graph;
use crate::lateness::Times;
use crate::progress::Progress;
use crate::rejects::Reject;
use crate::replay::Replayable;
use crate::starts::first_offsets;
use crate::{order, repeats};

const FULL_BATCH_BYTES: usize = 1 << 20;
const ROOM_BYTES: usize = 32 << 10;

/// Shown to the simulator for each read, when the next begins.
#[doc(hidden)]
pub struct RowsRead {
    /// What its rows take of the memory.
    pub bytes: usize,
}

/// One record.
pub(crate) struct Read {
    pub partition: u32,
    pub offset: i64,
    pub audience: Audience,
    own: Verdict,
    /// Those of the topic's other sources.
    others: Vec<Verdict>,
}

/// Which of its topic's sources a [`Read`] is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Audience {
    All,
    /// All but those that are new, and have yet to get here.
    Kept,
    /// Those that are new. The others have had it since the upgrade.
    New,
    /// Those that read the topic again. It is history to those that are kept.
    Replaying,
}

impl Audience {
    fn includes(self, source: Duty) -> bool {
        let is_new = source.replays && source.is_behind;
        match self {
            Audience::All => true,
            Audience::Kept => !is_new,
            Audience::New => is_new,
            Audience::Replaying => source.replays,
        }
    }
}

/// A source's part, and its row for a record, or why it has none.
type Verdict = (usize, Result<Row, String>);

#[derive(Clone)]
pub(crate) struct Row {
    /// The id of `dedup_by`, and then the values.
    bytes: Bytes,
    /// `None` if it has no id.
    id_bytes: Option<usize>,
    /// Its source.
    pub part: usize,
    pub about: About,
    /// Until it is sent on.
    times: Times,
}

#[derive(Clone, Copy, Serialize, Deserialize, Data)]
pub(crate) struct About {
    pub partition: u32,
    pub offset: i64,
    pub is_history: bool,
    pub weight: i64,
    /// As its batch has it, or for `dedup_by` without the jumps of the log's clock.
    pub appended_ms: Option<i64>,
}

/// The rows of each source of `topic`, by its part. The job's own come before those in reserve.
pub(crate) fn read(
    graph: &Graph<'_>,
    topic: &str,
    rejects: &SideOutput<(usize, Reject)>,
) -> Vec<(usize, Stream<Batch>)> {
    let sources = Vec::from_iter(graph.plan.sources().filter(|(_, source)| source.topic == topic));
    let horizons =
        BTreeMap::from_iter(sources.iter().filter_map(|(part, it)| Some((*part, it.dedup.as_ref()?.horizon))));
    let mut rows = decode(graph, topic, &sources).divert_errors(rejects);
    let timed = Vec::from_iter(sources.iter().filter(|(_, it)| it.watermark.is_some()).map(|(part, _)| *part));
    if !horizons.is_empty() || !timed.is_empty() {
        rows = drop_some(graph, topic, (horizons, timed), rows, rejects);
    }
    let needs_order = |source: &Source| graph.order != order::Order::Arrival && !source.key.is_empty();
    let parts = |is_placed| Vec::from_iter(sources.iter().filter(|it| needs_order(it.1) == is_placed).map(|it| it.0));
    let (placed, mut rows, mut streams) = (parts(true), Mixed::of(graph, sources.len(), rows), Vec::new());
    if !placed.is_empty() {
        streams = order::place(graph, &placed, topic, rows.take(&placed));
    }
    for part in parts(false) {
        let (types, full_rows) = (graph.plan.nodes[part].types.clone(), graph.batch_rows());
        let gather = Gather { types, full_rows, rows: Vec::new(), bytes: Vec::new() };
        streams.push((part, rows.take(&[part]).process_batches(&graph.label(part), |_| gather)));
    }
    streams
}

fn decode(graph: &Graph<'_>, name: &str, sources: &[(usize, &Source)]) -> Stream<Result<Row, (usize, Reject)>> {
    let (pipeline, catch_up) = (graph.pipeline, graph.catch_up.clone());
    let read_bytes = Rc::default();
    let progress = Vec::from_iter(sources.iter().map(|(part, _)| Rc::new(Progress::of(graph, *part, name))));
    let decoders = sources.iter().zip(progress.clone());
    let decoders = Vec::from_iter(
        decoders.map(|((part, it), progress)| (*part, it.decoder().counting_growth_in(&read_bytes), progress)),
    );
    let (host, (room, read_ms)) = (pipeline.environment().host.clone(), Default::default());
    let decoder = Decoder { decoders: decoders.into(), room, read_bytes, read_ms, host, catch_up: catch_up.clone() };
    let topic = Rc::new(weir::log::locate(pipeline.environment(), name, decoder));
    // A job's first views follow its input from the start.
    let backlog = pipeline.has_past().then(|| Backlog::of(&pipeline.environment().host, topic.clone()));
    let all = sources.iter().map(|(part, source)| (*part, (*source).clone())).collect();
    let replayable = Replayable::new(graph, topic, backlog, all, progress);
    let starts = pipeline.starts_of(name);
    let later = sources.iter().filter(|(_, source)| source.start.is_some() && !planted("source-ignores-its-start"));
    let later = BTreeMap::from_iter(later.map(|(part, source)| (*part, first_offsets(&starts, source))));
    let (topic, append_time) = (name.to_owned(), pipeline.append_time());
    let with_ids = Vec::from_iter(sources.iter().filter(|(_, it)| it.dedup.is_some()).map(|(part, _)| *part));
    let sort = move |(part, row): Verdict, partition, offset, audience: Audience| {
        let is_early = later.get(&part).and_then(|starts| starts.get(&partition)).is_some_and(|&start| offset < start);
        if is_early || audience != Audience::All && !audience.includes(catch_up.duty(part)) {
            return None;
        }
        let is_history = audience == Audience::Replaying && !catch_up.duty(part).is_behind;
        match row {
            Ok(row) => {
                let appended_ms = if with_ids.contains(&part) { append_time() } else { row.about.appended_ms };
                Some(Ok(Row { about: About { is_history, appended_ms, ..row.about }, ..row }))
            }
            // It was listed when it was first read.
            Err(_) if is_history => None,
            Err(reason) => Some(Err((part, Reject { topic: topic.clone(), partition, offset, reason }))),
        }
    };
    let records = pipeline.source(name, replayable);
    if sources.len() == 1 {
        return records.flat_map(move |read| sort(read.own, read.partition, read.offset, read.audience));
    }
    records.flat_map(move |Read { partition, offset, audience, own, others }| {
        Vec::from_iter([own].into_iter().chain(others).filter_map(|it| sort(it, partition, offset, audience)))
    })
}

/// Drops the late records of the `timed` sources of `topic`, and the repeats of those that have `horizons`. History lacks
/// just the records that were dropped the first time.
fn drop_some(
    graph: &Graph<'_>,
    topic: &str,
    (horizons, timed): (BTreeMap<usize, Duration>, Vec<usize>),
    mut rows: Stream<Row>,
    rejects: &SideOutput<(usize, Reject)>,
) -> Stream<Row> {
    let ([without_ids, history, repeats], catch_up) =
        ([(); 3].map(|()| graph.pipeline.side_output()), graph.catch_up.clone());
    let parts = Vec::from_iter(BTreeSet::from_iter(horizons.keys().chain(&timed).copied()));
    let send = |rows: Stream<Row>, what: &str, token: Placing| {
        let parts = Tagging::of(&parts);
        send(graph, rows, &format!("{what} of {topic}"), parts, token, Vec::new())
            .flat_map(move |it| rows_in(&it, parts))
    };
    if !timed.is_empty() {
        rows = in_time(graph, topic, rows, rejects).divert_errors(&history);
    }
    let sift = |dropped: Stream<Row>| {
        let others = send(dropped, "offsets", Row::token_of_partition);
        let mut others = Mixed::of(graph, parts.len(), others.map(|(_, (_, row))| row));
        Vec::from_iter(parts.iter().map(|&part| repeats::sift(graph, part, topic, others.take(&[part]))))
    };
    if horizons.is_empty() {
        return sift(history.into_stream()).into_iter().fold(rows, Stream::merge);
    }
    let with_ids = divert(rows, &without_ids, |row| row.id_bytes.is_none());
    let news = divert(with_ids, &history, |row| row.about.is_history);
    // A source that is changed judges all records again, with ids of its own.
    let round = move |row: &Row| Some(catch_up.duty(row.part).id_space());
    let (all, catch_up) = (horizons, graph.catch_up.clone());
    let horizon = move |row: Option<&Row>| match row {
        Some(row) => all[&row.part],
        None => all.iter().filter(|(part, _)| !catch_up.is_retired(**part)).map(|it| *it.1).max().unwrap_or_default(),
    };
    let first = send(news, "ids", Row::token_of_id).dedup_in_place(topic, round, horizon, &repeats);
    let counted = sift(repeats.into_stream().merge(history.into_stream()));
    first.map(|(_, row)| row).merge(counted.into_iter().fold(without_ids.into_stream(), Stream::merge))
}

/// Rejects late records. Those, and the history of sources that have watermarks, are the errors that it gives.
fn in_time(
    graph: &Graph<'_>,
    topic: &str,
    rows: Stream<Row>,
    rejects: &SideOutput<(usize, Reject)>,
) -> Stream<Result<Row, Row>> {
    let (clocks, topic) = (graph.clocks.clone(), topic.to_owned());
    let judge = move |row: Row| {
        let (Row { part, times, .. }, About { partition, offset, is_history, .. }) = (&row, row.about);
        let verdicts = match clocks.sources.get(part) {
            Some(_) if is_history && !planted("history-keeps-its-late-records") => (None, Err(row)),
            Some(it) if !is_history && let Err(reason) = it.judge((partition, offset), *times, clocks.values()) => {
                (Some((*part, Reject { topic: topic.clone(), partition, offset, reason })), Err(row))
            }
            _ => (None, Ok(row)),
        };
        verdicts.0.map(Err).into_iter().chain([Ok(verdicts.1)])
    };
    rows.flat_map(judge).divert_errors(rejects)
}

fn divert(rows: Stream<Row>, to: &SideOutput<Row>, is_diverted: impl Fn(&Row) -> bool + 'static) -> Stream<Row> {
    rows.map(move |row| if is_diverted(&row) { Err(row) } else { Ok(row) }).divert_errors(to)
}

/// The rows of several sources.
struct Mixed<'a> {
    pipeline: &'a Pipeline,
    sources: usize,
    rows: Option<Stream<Row>>,
}

impl<'a> Mixed<'a> {
    fn of(graph: &Graph<'a>, sources: usize, rows: Stream<Row>) -> Mixed<'a> {
        Mixed { pipeline: graph.pipeline, sources, rows: Some(rows) }
    }

    fn take(&mut self, parts: &[usize]) -> Stream<Row> {
        let (rows, parts) = (self.rows.take().expect("each source is taken once"), parts.to_vec());
        self.sources -= parts.len();
        if self.sources == 0 {
            return rows;
        }
        let taken = self.pipeline.side_output();
        self.rows = Some(divert(rows, &taken, move |row| parts.contains(&row.part)));
        taken.into_stream()
    }
}

struct Decoder {
    /// That of each source, with its part.
    decoders: RefCell<Vec<(usize, weir_views::Decoder, Rc<Progress>)>>,
    /// For the next rows, so that they need no allocation each.
    room: RefCell<BytesMut>,
    /// The size of the rows that this read has made, and what its records have grown by.
    read_bytes: Rc<Cell<usize>>,
    /// When this read began.
    read_ms: Cell<i64>,
    host: Host,
    catch_up: Rc<CatchUp>,
}

impl weir::log::Decoder for Decoder {
    type Output = Read;

    fn record(&self, Record { partition, offset, timestamp_ms, appended_ms, key, value }: Record<'_>) -> Read {
        let (origin, decoders) = (Origin { partition, appended_ms }, &mut *self.decoders.borrow_mut());
        let running = decoders.iter_mut().filter(|(part, ..)| !self.catch_up.is_retired(*part));
        let mut verdicts = running.map(|(part, it, progress)| {
            let it = it.at(Coordinates { partition, offset, timestamp_ms, appended_ms });
            self.verdict(
                *part,
                origin,
                (offset, timestamp_ms),
                it.record_by(progress.rules(partition)(offset), key, value),
            )
        });
        let own = verdicts.next().expect("the job's own source runs");
        Read { partition, offset, audience: Audience::All, own, others: verdicts.collect() }
    }

    fn rows(&self, rows: Rows<'_>, output: &mut Vec<Read>) -> Result<(), Malformed> {
        let Rows { objects, mut indexes, printer, origin, base_offset } = rows;
        let (first, partition, mut decoders) = (output.len(), origin.partition, self.decoders.borrow_mut());
        for (part, decoder, progress) in decoders.iter_mut().filter(|(part, ..)| !self.catch_up.is_retired(*part)) {
            let (is_other, rules) = (output.len() > first, progress.rules(partition));
            let at = Coordinates { partition, offset: base_offset, timestamp_ms: 0, appended_ms: origin.appended_ms };
            decoder.at(at).rows(
                objects,
                indexes.clone().take_while(|_| is_other || self.has_room()),
                |index| rules(base_offset + index as i64),
                printer,
                &mut |index, decoded| {
                    let offset = base_offset + index as i64;
                    let verdict = self.verdict(*part, origin, (offset, objects.block().timestamps()[index]), decoded);
                    match output.get_mut(first + index - indexes.start) {
                        Some(read) => read.others.push(verdict),
                        None => output.push(Read {
                            partition,
                            offset,
                            audience: Audience::All,
                            own: verdict,
                            others: Vec::new(),
                        }),
                    }
                },
            )?;
            indexes.end = indexes.start + output.len() - first;
        }
        Ok(())
    }

    #[inline]
    fn has_room(&self) -> bool {
        self.read_bytes.get() < FULL_BATCH_BYTES || planted("read-ignores-the-size-of-its-rows")
    }

    fn begin_read(&self) {
        self.read_ms.set(self.host.wall_clock_ms());
        let bytes = self.read_bytes.take();
        show(|| RowsRead { bytes });
    }
}

impl Decoder {
    /// Where Apache Kafka gives no append time, the record's timestamp stands for it, unless that cannot be true.
    fn times(&self, event: i64, appended_ms: Option<i64>, timestamp_ms: i64) -> Times {
        let read_ms = self.read_ms.get();
        let known_ms = appended_ms.or(Some(timestamp_ms).filter(|it| (1..=read_ms).contains(it)));
        Times { event, appended: known_ms.unwrap_or(read_ms).saturating_mul(1000), is_only_read: known_ms.is_none() }
    }

    #[inline]
    fn verdict(
        &self,
        part: usize,
        origin: Origin,
        (offset, timestamp_ms): (i64, i64),
        decoded: Result<Decoded<'_>, String>,
    ) -> Verdict {
        let (Origin { partition, appended_ms }, mut room) = (origin, self.room.borrow_mut());
        self.read_bytes.update(|bytes| bytes + decoded.as_ref().map_or(0, |it| it.row.len()));
        let row = decoded.map(|Decoded { row, id, weight, time }| {
            if room.capacity() < 3 * row.len() {
                room.reserve(ROOM_BYTES);
            }
            // The engine keeps text more cheaply than bytes, so each byte of an id stands for the character of that number.
            match id.unwrap_or_default() {
                id if id.is_ascii() => room.extend_from_slice(id),
                id => room.extend_from_slice(String::from_iter(id.iter().copied().map(char::from)).as_bytes()),
            }
            let id_bytes = id.map(|_| room.len());
            room.extend_from_slice(row);
            let about = About { partition, offset, is_history: false, weight, appended_ms };
            Row {
                bytes: room.split().freeze(),
                id_bytes,
                part,
                about,
                times: self.times(time, appended_ms, timestamp_ms),
            }
        });
        (part, row)
    }
}

impl Row {
    fn split(&self) -> (&[u8], &[u8]) {
        self.bytes.split_at(self.id_bytes.unwrap_or(0))
    }

    pub fn values(&self) -> &[u8] {
        self.split().1
    }

    fn token_of_id(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.bytes(self.split().0)
    }

    fn token_of_partition(&self, tokenizer: &Tokenizer) -> Token {
        self.about.partition.token(tokenizer)
    }
}

type Placing = fn(&Row, &Tokenizer) -> Token;

/// How a row's source is known after an exchange.
#[derive(Clone, Copy)]
pub(crate) enum Tagging {
    Only(usize),
    /// Each message begins with it.
    Each,
}

impl Tagging {
    pub fn of(parts: &[usize]) -> Tagging {
        if let [only] = parts { Tagging::Only(*only) } else { Tagging::Each }
    }
}

/// Sends each row to the worker that owns its `token`. In an epoch with any, each of `alerted` gets an empty parcel too.
pub(crate) fn send(
    graph: &Graph,
    rows: Stream<Row>,
    name: &str,
    tagging: Tagging,
    token: Placing,
    alerted: Vec<Token>,
) -> Stream<Bytes> {
    let sending = Sending { outbox: Outbox::new(graph.pipeline), tagging, token, alerted, has_sent: false };
    deliver(rows.process_batches(name, |_| sending)).map(|(_, parcel)| parcel)
}

struct Sending {
    outbox: Outbox,
    tagging: Tagging,
    token: Placing,
    alerted: Vec<Token>,
    has_sent: bool,
}

impl BatchOperator for Sending {
    type Input = Row;
    type Output = Parcel;

    fn process(&mut self, rows: Vec<Row>, output: &BatchOutput<Parcel>) -> Result<()> {
        let mut message = Vec::new();
        self.has_sent |= !rows.is_empty();
        for row in rows {
            let (id, values) = row.split();
            message.clear();
            if let Tagging::Each = self.tagging {
                message = postcard::to_extend(&row.part, message)?;
            }
            message = postcard::to_extend(&row.about, message)?;
            message.extend_from_slice(values);
            self.outbox.add((self.token)(&row, &self.outbox.tokenizer), id, &message, output);
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Parcel>) -> Result<()> {
        self.outbox.send_all(output);
        if std::mem::take(&mut self.has_sent) {
            self.alerted.iter().for_each(|token| output.emit((Hashed(token.0), Bytes::new())));
        }
        Ok(())
    }
}

/// Each with its id and its append time.
pub(crate) fn rows_in(parcel: &Bytes, tagging: Tagging) -> Vec<(String, (Option<i64>, Row))> {
    let row = |(id, message): (&[u8], _)| {
        let (part, message) = match tagging {
            Tagging::Only(part) => (part, message),
            Tagging::Each => postcard::take_from_bytes(message).expect("its sender wrote it"),
        };
        let (about, values): (About, _) = postcard::take_from_bytes(message).expect("its sender wrote it");
        let row = Row { bytes: parcel.slice_ref(values), id_bytes: None, part, about, times: Times::default() };
        (str::from_utf8(id).expect("an id is text").to_owned(), (about.appended_ms, row))
    };
    unpack(parcel).map(row).collect()
}

/// Turns rows into columns.
struct Gather {
    types: Vec<DataType>,
    full_rows: usize,
    /// Where the values of each are in `bytes`.
    rows: Vec<(Range<usize>, About)>,
    bytes: Vec<u8>,
}

impl BatchOperator for Gather {
    type Input = Row;
    type Output = Batch;

    fn process(&mut self, rows: Vec<Row>, output: &BatchOutput<Batch>) -> Result<()> {
        for row in rows {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(row.split().1);
            self.rows.push((start..self.bytes.len(), row.about));
            if self.rows.len() >= self.full_rows || self.bytes.len() >= FULL_BATCH_BYTES {
                self.end_epoch(output)?;
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Batch>) -> Result<()> {
        for is_history in [true, false] {
            let mut rows = self.rows.iter().filter(|(_, about)| about.is_history == is_history).peekable();
            if rows.peek().is_some() {
                let rows = rows.map(|(place, about)| (&self.bytes[place.clone()], about.weight));
                output.emit(Batch { changes: Changes::from_rows(rows, &self.types), is_history });
            }
        }
        self.rows.clear();
        self.bytes.clear();
        Ok(())
    }
}
