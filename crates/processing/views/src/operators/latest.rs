//! Turns the records of a source with a primary key into changes, in whichever order they come.
//!
//! Each key has one entry, with those of its records that no other is known to [replace](Position::replaces). Usually that
//! is one, which may be a deletion. If there are several and they differ, the key fails until a later record replaces them.
//!
//! An entry or a message is [`PLACED`], and then positions and rows. One that begins otherwise is a bare row, as all are
//! at cluster version 1. A deletion's row is empty.

use datafusion::arrow::array::AsArray;
use weir_dialect::SqlState;
use weir_runtime::faults::planted;

use super::{Send, Step};
use crate::changes::Changes;
use crate::failures::Failure;
use crate::net::Distinct;
use crate::plan::Node;
use crate::position::Position;
use crate::rows::{AFTER_ALL, Rows, decode, put_sized, take_sized};

const PLACED: u8 = AFTER_ALL;
/// PostgreSQL's `cardinality_violation`.
const AMBIGUOUS: SqlState = SqlState::new("21000");

#[derive(Default)]
pub(super) struct Latest {
    keys: Distinct,
    messages: Rows,
    /// The number of each message's key, and its own.
    numbers: Vec<(usize, usize)>,
}

#[derive(Clone, Copy)]
struct Record<'a> {
    position: Option<Position>,
    row: &'a [u8],
}

pub(super) fn send(node: &Node, key: &[usize], records: &Changes, send: &mut Send) {
    let (columns, positions) = records.columns.split_at(node.types.len());
    let keys = Rows::encode(&Vec::from_iter(key.iter().map(|&column| columns[column].clone())), records.len());
    let (rows, positions) = (Rows::encode(columns, records.len()), positions.first().map(AsArray::as_binary::<i32>));
    let mut message = vec![PLACED];
    for (place, &weight) in records.weights.iter().enumerate() {
        let row = if weight > 0 { rows.get(place) } else { &[] };
        if let Some(positions) = positions {
            message.truncate(1);
            message.extend_from_slice(positions.value(place));
            put_sized(&mut message, row);
        }
        send(keys.get(place), if positions.is_some() { &message } else { row });
    }
}

impl Latest {
    pub fn receive(&mut self, key: &[u8], message: &[u8]) {
        self.numbers.push((self.keys.number(key), self.messages.len()));
        self.messages.push(&[message]);
    }

    pub fn bytes(&self) -> usize {
        self.keys.bytes() + self.messages.bytes() + size_of_val(&self.numbers[..])
    }

    pub fn apply(mut self, node: &Node, columns: &[usize], step: &mut Step) {
        self.numbers.sort_unstable();
        let (by_key, mut entry) = (Vec::from_iter(self.numbers.chunk_by(|one, other| one.0 == other.0)), Vec::new());
        let most = if planted("views-first-record-of-a-key-wins") { 1 } else { usize::MAX };
        for chunk in by_key.chunks(step.output.batch_rows) {
            let keys = chunk.iter().map(|numbers| self.keys.rows.get(numbers[0].0));
            let (entries, mut latest) = (step.get_each(keys.clone()), Vec::new());
            for ((key, old_entry), numbers) in keys.zip(&entries).zip(chunk) {
                let old_entry = old_entry.as_deref().unwrap_or_default();
                latest.clear();
                latest.extend(records_in(old_entry));
                let old = latest[0].row;
                step.failures.extend(conflict(node, columns, key, &latest).map(|failure| (failure, -1)));
                let messages = numbers.iter().take(most).map(|&(_, number)| self.messages.get(number));
                messages.flat_map(records_in).for_each(|record| admit(record, &mut latest));
                step.failures.extend(conflict(node, columns, key, &latest).map(|failure| (failure, 1)));
                write(&latest, &mut entry);
                if entry != old_entry {
                    step.entries.set(key, &[], Some(&entry[..]).filter(|entry| !entry.is_empty()));
                }
                for (row, weight) in [(old, -1), (latest[0].row, 1)] {
                    if old != latest[0].row && !row.is_empty() {
                        step.output.push(&[row], weight);
                    }
                }
            }
        }
    }
}

pub(super) fn restate(keys: &[Vec<u8>], step: &mut Step) {
    for entry in step.get_each(keys.iter().map(Vec::as_slice)).iter().flatten() {
        records_in(entry).take(1).filter(|it| !it.row.is_empty()).for_each(|it| step.output.push(&[it.row], 1));
    }
}

/// Adds `new` to the `latest` records of its key, unless one of them replaces it. Takes out those that it replaces.
fn admit<'a>(new: Record<'a>, latest: &mut Vec<Record<'a>>) {
    let both = |old: &Record| new.position.zip(old.position);
    if !latest.iter().filter_map(both).any(|(new, old)| old.replaces(&new)) {
        latest.retain(|old| both(old).is_some_and(|(new, old)| !new.replaces(&old)));
        latest.push(new);
    }
}

/// The failure of `key`, if its `latest` records differ.
fn conflict(node: &Node, columns: &[usize], key: &[u8], latest: &[Record]) -> Option<Failure> {
    let (one, other) = (latest[0].position?, latest[1..].iter().find(|it| it.row != latest[0].row)?.position?);
    let error = AMBIGUOUS.error(format!(
        "the source \"{}\" has two records of one primary key, at offset {} of partition {} and offset {} of partition \
         {}, and nothing shows which is the later. Nothing is lost. Give all records of a row the same Kafka key, and \
         send the right one again",
        node.owner, one.offset, one.partition, other.offset, other.partition
    ));
    let types = Vec::from_iter(columns.iter().map(|&column| node.types[column].clone()));
    Some(Failure::new(error, &decode(vec![key], &types), 0))
}

/// There is at least one.
fn records_in(bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    let placed = bytes.strip_prefix(&[PLACED]);
    let (bare, mut rest) = (placed.is_none().then_some(Record { position: None, row: bytes }), placed.unwrap_or(&[]));
    bare.into_iter().chain(std::iter::from_fn(move || {
        let position;
        (position, rest) = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest))?.expect("it is a position");
        Some(Record { position: Some(position), row: take_sized(&mut rest) })
    }))
}

fn write(records: &[Record], out: &mut Vec<u8>) {
    out.clear();
    out.extend(records[0].position.map(|_| PLACED));
    for Record { position, row } in records {
        let Some(position) = position else { return out.extend_from_slice(row) };
        *out = postcard::to_extend(position, std::mem::take(out)).expect("a vector takes every write");
        put_sized(out, row);
    }
}
