//! `CREATE SINK`: a view's changes as records, in the form that a source with a primary key reads.
//!
//! The sink remembers what it has last said of each key. So when an upgrade changes its view, the topic gets just the
//! difference between the old view and the new.

use std::collections::BTreeMap;
use std::ops::Bound;

use anyhow::Result;
use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use weir::topics::{Message, Topics};
use weir::{Pipeline, Stream};
use weir_dialect::{SqlState, Type, to_text};
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_runtime::faults::planted;
use weir_sql::views::StoredView;
use weir_views::{Changes, Failure};

use crate::exchange::{BUCKETS, bucket_of, deliver};
use crate::job::{Output, release_in};
use crate::publish::Edits;

const ROWS_AT_ONCE: usize = 1024;
/// The highest `max_record_kib`. A row may join several of the largest records, and its key may repeat it.
const LONGEST_RECORD_BYTES: usize = 16 << 20;
/// Room for the number of a row's copy, in its key.
const COPY_BYTES: usize = 32;
/// The entry of a bucket that says which view all of its records are from.
const VIEW: &[u8] = &[];

/// A key, and its value unless it is deleted.
type Record = (String, Option<String>);

pub(crate) fn write(
    pipeline: &Pipeline,
    edits: Stream<Edits>,
    Output { view, first_release, .. }: &Output,
    has_answer: Box<dyn Fn() -> bool>,
    topics: &Topics,
    topic: &str,
) {
    let (tokenizer, described) = (pipeline.environment().meta.tokenizer(), view.clone());
    let records = edits.flat_map(move |edits| records(&described, &edits).expect("every value has a text"));
    let records = deliver(records.map(move |record| (bucket_of(&tokenizer, record.0.as_bytes()), record)));
    let news = records.process_batches(&format!("news for {topic}"), |setup| News {
        said: setup.maps(&format!("records of {topic}")),
        view: view.table.clone(),
        first_release: if planted("sink-trusts-a-removed-one") { 0 } else { *first_release },
        has_answer,
        may_have_former: !planted("sink-keeps-rows-of-its-former-view"),
    });
    news.write_to(topics.topic(topic, |message: &Message| Ok(message.clone())).allowing(LONGEST_RECORD_BYTES));
}

/// Those of some rows of `view` whose records no topic would take.
pub(crate) fn too_long(view: &StoredView, columns: &[ArrayRef]) -> Result<BTreeMap<usize, Failure>> {
    let (texts, mut failures) = (columns.iter().map(to_text).collect::<Result<Vec<_>, _>>()?, BTreeMap::new());
    let names: usize = view.columns.iter().map(|column| column.name.len() + COPY_BYTES).sum();
    for row in 0..columns.first().map_or(0, |column| column.len()) {
        // JSON makes at most six bytes of one, and both the key and the value may have it.
        let values: usize = texts.iter().map(|texts| texts.as_string::<i32>().value(row).len()).sum();
        if 12 * (names + values) <= LONGEST_RECORD_BYTES {
            continue;
        }
        let alone = Changes { columns: columns.iter().map(|column| column.slice(row, 1)).collect(), weights: vec![1] };
        let (key, value) = records(view, &Edits(alone))?.remove(0);
        if key.len() + value.map_or(0, |value| value.len()) + COPY_BYTES > LONGEST_RECORD_BYTES {
            let error = SqlState::LIMIT_EXCEEDED.error("a sink's record may have 16 MiB");
            failures.insert(row, Failure::new(error, columns, row));
        }
    }
    Ok(failures)
}

fn records(view: &StoredView, Edits(edits): &Edits) -> Result<Vec<Record>> {
    let fields = view.columns.iter().zip(&edits.columns).map(|(column, values)| fields(&column.name, values));
    let (fields, key) = (fields.collect::<Result<Vec<_>>>()?, view.key_columns());
    let object = |fields: Vec<&str>| format!("{{{}}}", fields.join(","));
    let is_json = |column: usize| matches!(Type::of(edits.columns[column].data_type()), Some(Type::Json | Type::Jsonb));
    let record = |(row, &copy): (usize, &i64)| {
        let number = (copy.abs() > 1).then(|| format!("\"#\":{}", copy.abs()));
        // JSON's own null is another value, and needs another key.
        let key = key.iter().filter(|&&column| edits.columns[column].is_valid(row) || !is_json(column));
        let key = key.map(|&column| &*fields[column][row]).chain(number.as_deref());
        (object(key.collect()), (copy > 0).then(|| object(fields.iter().map(|column| &*column[row]).collect())))
    };
    Ok(edits.weights.iter().enumerate().map(record).collect())
}

/// `"name":value` for each of `values`.
fn fields(name: &str, values: &ArrayRef) -> Result<Vec<String>> {
    let (quoted, kind) = (|text: &str| serde_json::Value::from(text).to_string(), Type::of(values.data_type()));
    let json = |text: &str| match kind {
        Some(Type::Boolean) => text.starts_with('t').to_string(),
        Some(Type::SmallInt | Type::Integer | Type::BigInt | Type::Numeric | Type::Real | Type::Double)
            if text.ends_with(|last: char| last.is_ascii_digit()) =>
        {
            text.to_owned()
        }
        Some(Type::Timestamp | Type::TimestampTz) => quoted(&text.replacen(' ', "T", 1).replacen("+00", "Z", 1)),
        Some(Type::Json | Type::Jsonb) => text.to_owned(),
        _ => quoted(text),
    };
    let (name, texts) = (quoted(name), to_text(values)?);
    Ok(texts.as_string::<i32>().iter().map(|text| format!("{name}:{}", text.map_or("null".into(), json))).collect())
}

struct News {
    /// For each key in a bucket, the view that has last given it, and its value.
    said: Maps<u16>,
    view: String,
    /// What an earlier release has said may have gone with the topic. Its state stays if no checkpoint came in between.
    first_release: u64,
    has_answer: Box<dyn Fn() -> bool>,
    may_have_former: bool,
}

impl BatchOperator for News {
    type Input = (u16, Record);
    type Output = Message;

    fn process(&mut self, records: Vec<(u16, Record)>, output: &BatchOutput<Message>) -> Result<()> {
        records.iter().for_each(|(bucket, (key, _))| self.said.will_get(bucket, key.as_bytes()));
        for (bucket, (key, value)) in records {
            let said = self.said.get(&bucket, key.as_bytes());
            let said = said.as_deref().map(postcard::from_bytes::<(&str, &str)>).transpose()?;
            let entry = value.as_ref().map(|value| postcard::to_stdvec(&(&self.view, value))).transpose()?;
            self.said.set(&bucket, key.as_bytes(), entry.as_ref());
            let is_doubtful = || said.is_some_and(|(view, _)| release_in(view) < self.first_release);
            if said.map(|(_, value)| value) != value.as_deref() || is_doubtful() {
                output.emit(Message { key: Some(key.into()), value: value.map(Into::into) });
            }
        }
        Ok(())
    }

    /// With its first answer a view has given all of its rows. Any others are its predecessor's, and are deleted.
    fn end_epoch(&mut self, output: &BatchOutput<Message>) -> Result<()> {
        if !(self.has_answer)() || !std::mem::take(&mut self.may_have_former) {
            return Ok(());
        }
        let (mut buckets, view) = (Vec::from_iter(0..BUCKETS), Vec::from(self.view.clone()));
        buckets.retain(|bucket| self.said.owns(bucket));
        buckets.iter().for_each(|bucket| self.said.will_get(bucket, VIEW));
        buckets.retain(|bucket| self.said.get(bucket, VIEW).as_ref() != Some(&view));
        buckets.iter().for_each(|bucket| self.said.set(bucket, VIEW, Some(&view)));
        let mut sweep = self.said.sweep(buckets, (Bound::Excluded(VIEW), Bound::Unbounded));
        while let Some(entries) = sweep.take_some(&mut self.said, ROWS_AT_ONCE) {
            for (bucket, key, entry) in entries {
                if postcard::from_bytes::<(&str, &str)>(&entry)?.0 != self.view {
                    self.said.set(&bucket, &key, None);
                    output.emit(Message { key: Some(key), value: None });
                }
            }
        }
        Ok(())
    }
}
