//! From a topic's records to batches of columns, and `rejects`.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, TableSchema};
use weir::log::{Origin, Record, Rows};
use weir::{Key, SideOutput, Stream, Token, Tokenizer};
use weir_columns::Malformed;
use weir_engine::{BatchOperator, BatchOutput};
use weir_views::{Changes, Decoded, Source};

use crate::backlog::Backlog;
use crate::catch_up::Batch;
use crate::exchange::{Hashed, Outbox, Parcel, deliver, unpack};
use crate::graph::Graph;
use crate::replay::Replayable;
use crate::{order, repeats};

pub(crate) const REJECTS: &str = "rejects";
const FULL_BATCH_BYTES: usize = 1 << 20;
const ROOM_BYTES: usize = 32 << 10;

/// One record.
pub(crate) struct Read {
    pub partition: u32,
    pub offset: i64,
    pub is_history: bool,
    /// The row, or why there is none.
    row: Result<Row, String>,
}

pub(crate) struct Row {
    /// The id of `dedup_by`, and then the values.
    bytes: Bytes,
    /// `None` if it has no id.
    id_bytes: Option<usize>,
    pub about: About,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct About {
    pub partition: u32,
    pub offset: i64,
    pub is_history: bool,
    pub weight: i64,
    /// As its batch has it, or for `dedup_by` without the jumps of the log's clock.
    pub appended_ms: Option<i64>,
}

pub(crate) struct Reject {
    topic: Rc<str>,
    partition: u32,
    offset: i64,
    reason: String,
}

pub(crate) fn read(graph: &Graph<'_>, part: usize, source: &Source, rejects: &SideOutput<Reject>) -> Stream<Batch> {
    let (pipeline, catch_up) = (graph.pipeline, graph.catch_up.clone());
    let decoder = Decoder(RefCell::new((source.decoder(), BytesMut::new())));
    let topic = Rc::new(weir::log::locate(pipeline.environment(), &source.topic, decoder));
    let (fingerprints, excused) = Default::default();
    // A job's first views follow its input from the start.
    let backlog = (pipeline.first_epoch().0 > 1).then(|| Backlog::of(&pipeline.environment().host, topic.clone()));
    let replayable = Replayable { topic, backlog, catch_up: catch_up.clone(), part, fingerprints, excused };
    let (topic, append_time) = (Rc::<str>::from(source.topic.as_str()), pipeline.append_time());
    let has_ids = source.dedup.is_some();
    let sort = move |Read { partition, offset, is_history, row }| {
        let is_history = is_history && !catch_up.duty(part).is_behind;
        match row {
            Ok(row) => {
                let appended_ms = if has_ids { append_time() } else { row.about.appended_ms };
                Some(Ok(Row { about: About { is_history, appended_ms, ..row.about }, ..row }))
            }
            // It was listed when it was first read.
            Err(_) if is_history => None,
            Err(reason) => Some(Err(Reject { topic: topic.clone(), partition, offset, reason })),
        }
    };
    let mut rows = pipeline.source(&source.topic, replayable).flat_map(sort).divert_errors(rejects);
    if let Some(dedup) = &source.dedup {
        rows = drop_repeats(graph, part, &source.topic, dedup.horizon, rows);
    }
    if graph.order != order::Order::Arrival && !source.key.is_empty() {
        return order::place(graph, part, &source.topic, rows);
    }
    let (types, full_rows) = (graph.plan.nodes[part].types.clone(), graph.batch_rows());
    rows.process_batches(&graph.label(part), |_| Gather { types, full_rows, rows: Vec::new(), bytes: Vec::new() })
}

fn drop_repeats(graph: &Graph<'_>, part: usize, topic: &str, horizon: Duration, rows: Stream<Row>) -> Stream<Row> {
    let ([without_ids, history, repeats], catch_up) =
        ([(); 3].map(|()| graph.pipeline.side_output()), graph.catch_up.clone());
    let divert = |rows: Stream<Row>, to: &SideOutput<Row>, is_diverted: fn(&Row) -> bool| {
        rows.map(move |row| if is_diverted(&row) { Err(row) } else { Ok(row) }).divert_errors(to)
    };
    let send = |rows: Stream<Row>, what: &str, token: Placing| {
        send(graph, rows, &format!("{what} of {topic}"), token, Vec::new()).flat_map(|parcel| rows_in(&parcel))
    };
    let with_ids = divert(rows, &without_ids, |row| row.id_bytes.is_none());
    let news = divert(with_ids, &history, |row| row.about.is_history);
    // A source that is changed judges all records again, with ids of its own.
    let round = move |_: &Row| Some(catch_up.duty(part).added);
    let first = send(news, "ids", Row::token_of_id).dedup_in_place(topic, round, horizon, &repeats);
    let others = send(repeats.into_stream().merge(history.into_stream()), "offsets", Row::token_of_partition);
    let counted = repeats::sift(graph, part, topic, others.map(|(_, (_, row))| row));
    first.map(|(_, row)| row).merge(without_ids.into_stream().merge(counted))
}

/// With room for the next rows, so that they need no allocation each.
struct Decoder(RefCell<(weir_views::Decoder, BytesMut)>);

impl weir::log::Decoder for Decoder {
    type Output = Read;

    fn record(&self, Record { partition, offset, appended_ms, key, value, .. }: Record<'_>) -> Read {
        let (decoder, room) = &mut *self.0.borrow_mut();
        Read::new(Origin { partition, appended_ms }, offset, decoder.record(key, value), room)
    }

    fn rows(&self, rows: Rows<'_>, output: &mut Vec<Read>) -> Result<(), Malformed> {
        let (Rows { objects, indexes, printer, origin, base_offset }, (decoder, room)) =
            (rows, &mut *self.0.borrow_mut());
        decoder.rows(objects, indexes, printer, &mut |index, decoded| {
            output.push(Read::new(origin, base_offset + index as i64, decoded, room));
        })
    }
}

impl Read {
    fn new(origin: Origin, offset: i64, decoded: Result<Decoded<'_>, String>, room: &mut BytesMut) -> Read {
        let Origin { partition, appended_ms } = origin;
        let row = decoded.map(|Decoded { row, id, weight }| {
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
            Row { bytes: room.split().freeze(), id_bytes, about }
        });
        Read { partition, offset, is_history: false, row }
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

/// Sends each row to the worker that owns its `token`. In an epoch with any, each of `alerted` gets an empty parcel too.
pub(crate) fn send(graph: &Graph, rows: Stream<Row>, name: &str, token: Placing, alerted: Vec<Token>) -> Stream<Bytes> {
    let sending = Sending { outbox: Outbox::new(graph.pipeline), token, alerted, has_sent: false };
    deliver(rows.process_batches(name, |_| sending)).map(|(_, parcel)| parcel)
}

struct Sending {
    outbox: Outbox,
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
pub(crate) fn rows_in(parcel: &Bytes) -> Vec<(String, (Option<i64>, Row))> {
    let row = |(id, message): (&[u8], _)| {
        let (about, values): (About, _) = postcard::take_from_bytes(message).expect("its sender wrote it");
        let row = Row { bytes: parcel.slice_ref(values), id_bytes: None, about };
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

impl weir::ledger::Row for Reject {
    fn schema() -> TableSchema {
        let table = TableSchema::new(REJECTS).column("topic", Text);
        table.column("log_partition", BigInt).column("log_offset", BigInt).column("reason", Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.topic).integer(self.partition.into()).integer(self.offset).text(&self.reason);
    }
}
