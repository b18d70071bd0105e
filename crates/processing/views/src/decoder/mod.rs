//! Makes an encoded row of each record of a source, or says why it does not fit.
//!
//! `serde_json` reads the text. The log's columns are a quicker way to the same row, which may accept a record and never
//! refuses one: whatever is unusual is printed, and judged as text.

mod envelopes;
mod metadata;
mod values;

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;
use std::rc::Rc;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use weir_columns::json::Objects;
use weir_columns::{Malformed, Printer, Row, Token};
use weir_dialect::Type;

pub use self::metadata::Coordinates;
pub(crate) use self::metadata::{METADATA, Metadata};
use self::values::Column;
use crate::plan::Source;
use crate::rows::{NULL, take_integer};

/// A record is rejected if its `jsonb` values grow by more than this, as `1e1999` does to 2,000 digits.
const MOST_GROWTH_BYTES: usize = 4 << 20;

/// How a record is judged. State has the verdicts of the rules that built it, so a record keeps its first rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rules {
    /// Those of cluster versions 1 and 2: the text `null` is rejected, and an envelope is a row like any other.
    Former,
    /// In a source with a primary key, the text `null` deletes. An envelope is rejected.
    Current,
}

/// Decodes the records of one source.
pub struct Decoder {
    columns: Vec<Column>,
    key: Vec<usize>,
    id_columns: Vec<usize>,
    row: Vec<u8>,
    /// Where each column begins in `row`, and where the last one ends.
    starts: Vec<usize>,
    id: Vec<u8>,
    growth: Option<Rc<Cell<usize>>>,
    at: Coordinates,
    time_column: Option<usize>,
}

/// A record that fits its source.
#[derive(Debug, PartialEq, Eq)]
pub struct Decoded<'a> {
    /// For [`Changes::from_rows`](crate::Changes::from_rows).
    pub row: &'a [u8],
    /// What `dedup_by` knows it by. A record whose id has a `NULL` has none.
    pub id: Option<&'a [u8]>,
    /// 1, or -1 if it deletes the row of its key. Its other columns are then `NULL`.
    pub weight: i64,
    /// The value of its watermark's column in microseconds, or else 0.
    pub time: i64,
}

/// Where the records of one shape have a source's columns.
struct Layout {
    slots: Vec<Option<usize>>,
    unread_slots: Vec<usize>,
}

type Each<'a> = dyn FnMut(usize, Result<Decoded<'_>, String>) + 'a;

impl Source {
    /// For its records.
    pub fn decoder(&self) -> Decoder {
        Decoder {
            columns: self.columns.iter().map(|it| Column::new(it.clone(), self.time_unit)).collect(),
            key: self.key.clone(),
            id_columns: self.dedup.iter().flat_map(|dedup| dedup.columns.clone()).collect(),
            row: Vec::new(),
            starts: vec![0; self.columns.len() + 1],
            id: Vec::new(),
            growth: None,
            time_column: self.watermark.map(|it| it.column),
            at: Coordinates::default(),
        }
    }
}

impl Decoder {
    /// Has it add to `bytes` what records grow by, even those that it then rejects.
    #[must_use]
    pub fn counting_growth_in(self, bytes: &Rc<Cell<usize>>) -> Decoder {
        Decoder { growth: Some(bytes.clone()), ..self }
    }

    /// Says where the next record lies. For [`Decoder::rows`], that is the first of the batch.
    pub fn at(&mut self, coordinates: Coordinates) -> &mut Decoder {
        self.at = coordinates;
        self
    }

    /// A new record's row, or the reason for which it is rejected.
    pub fn record(&mut self, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<Decoded<'_>, String> {
        self.record_by(Rules::Current, key, value)
    }

    /// The same for a record that has these `rules`.
    pub fn record_by(&mut self, rules: Rules, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<Decoded<'_>, String> {
        let null_deletes = rules == Rules::Current && !self.key.is_empty();
        let value = value.filter(|value| !(null_deletes && value.trim_ascii() == b"null"));
        let (part, bytes) = match (key, value) {
            (_, Some(value)) => ("value", value),
            _ if self.key.is_empty() => return Err("the value is null, and the source has no primary key".into()),
            _ if self.key.iter().all(|&it| self.columns[it].declared.metadata.is_some()) => ("key", &b"{}"[..]),
            (Some(key), None) => ("key of a record with a null value", key),
            (None, None) => return Err("the value is null, and no key names the row to delete".into()),
        };
        let members = members_of(bytes).map_err(|cause| format!("the {part} is not one JSON object: {cause}"))?;
        if rules == Rules::Current {
            self.check_envelope(members.iter().map(|(name, _)| &*name.0))
                .map_err(|cause| format!("the {part} {cause}"))?;
        }
        let fields = self.by_column(members.iter().map(|(name, value)| (&*name.0, value.get())))?;
        self.row.clear();
        let room = &mut { MOST_GROWTH_BYTES };
        for (position, (column, field)) in self.columns.iter().zip(fields).enumerate() {
            if value.is_some() || self.key.contains(&position) {
                let before = *room;
                let outcome = match column.declared.metadata {
                    Some(metadata) => column.put_metadata(metadata, (&self.at, key), &mut self.row),
                    None => column.put_json(field, &mut self.row, room),
                };
                self.growth.iter().for_each(|bytes| bytes.set(bytes.get() + before - *room));
                outcome.map_err(|cause| format!("{}: {cause}", column.name()))?;
            } else {
                self.row.push(NULL);
            }
            self.starts[position + 1] = self.row.len();
        }
        Ok(self.decoded(if value.is_some() { 1 } else { -1 }))
    }

    /// Gives `each` the index of each record of `indexes`, and what [`Decoder::record_by`] makes of it.
    pub fn rows(
        &mut self,
        objects: &Objects,
        indexes: impl Iterator<Item = usize>,
        rules_of: impl Fn(usize) -> Rules,
        printer: &mut Printer,
        each: &mut Each<'_>,
    ) -> Result<(), Malformed> {
        let layouts = Vec::from_iter((0..objects.block().shapes().len()).map(|shape| self.layout(objects, shape)));
        let base_offset = self.at.offset;
        for index in indexes {
            let record = objects.block().row(index);
            (self.at.offset, self.at.timestamp_ms) = (base_offset + index as i64, objects.block().timestamps()[index]);
            match layouts[record.shape_number()].as_ref().and_then(|layout| self.accept(layout, record)) {
                Some(()) => each(index, Ok(self.decoded(1))),
                None => printer
                    .print(record)
                    .map(|parts| each(index, self.record_by(rules_of(index), parts.key, parts.value)))?,
            }
        }
        Ok(())
    }

    fn layout(&self, objects: &Objects, shape: usize) -> Option<Layout> {
        let needs_key = self.columns.iter().any(|it| it.declared.metadata == Some(Metadata::Key));
        let members = Vec::from_iter(objects.members(shape).filter(|_| !needs_key)?);
        self.check_envelope(members.iter().map(|(name, _)| *name)).ok()?;
        let fields = self.by_column(members.into_iter()).ok()?;
        let slots = fields.into_iter().map(|field| field.map_or(Some(None), |slot| slot.map(Some)));
        let slots = slots.collect::<Option<Vec<_>>>()?;
        let all = 0..objects.block().shapes()[shape].literals().len() - 1;
        Some(Layout { unread_slots: all.filter(|slot| !slots.contains(&Some(*slot))).collect(), slots })
    }

    #[inline]
    fn accept(&mut self, layout: &Layout, record: Row<'_>) -> Option<()> {
        let is_valid =
            |&slot: &usize| record.is_regular(slot) || !matches!(record.token(slot), Err(_) | Ok(Token::Verbatim(_)));
        layout.unread_slots.iter().all(is_valid).then_some(())?;
        self.row.clear();
        for ((column, slot), end) in self.columns.iter().zip(&layout.slots).zip(&mut self.starts[1..]) {
            match column.declared.metadata {
                Some(metadata) => column.put_metadata(metadata, (&self.at, None), &mut self.row).ok()?,
                None => {
                    column.put_token(slot.map_or(Ok(Token::Null), |slot| record.token(slot)).ok()?, &mut self.row)?
                }
            }
            *end = self.row.len();
        }
        Some(())
    }

    fn check_envelope<'a>(&self, members: impl Iterator<Item = &'a str> + Clone) -> Result<(), String> {
        envelopes::check(members, |name| self.columns.iter().any(|column| column.name().eq_ignore_ascii_case(name)))
    }

    /// Each column's member. SQL folds names to small letters, so `userId` is the column `userid`, unless another has that name.
    fn by_column<'a, T: Clone>(&self, members: impl Iterator<Item = (&'a str, T)>) -> Result<Vec<Option<T>>, String> {
        let (mut fields, names) = (vec![None; self.columns.len()], || self.columns.iter().map(Column::name));
        for (name, value) in members {
            let position =
                names().position(|it| it == name).or_else(|| names().position(|it| it.eq_ignore_ascii_case(name)));
            if let Some(position) = position.filter(|&it| self.columns[it].declared.metadata.is_none())
                && fields[position].replace(value).is_some()
            {
                return Err(format!("{}: the field appears twice", self.columns[position].name()));
            }
        }
        Ok(fields)
    }

    #[inline]
    fn decoded(&mut self, weight: i64) -> Decoded<'_> {
        let value = |column: &usize| &self.row[self.starts[*column]..self.starts[column + 1]];
        let id = match &self.id_columns[..] {
            columns if columns.is_empty() || columns.iter().any(|column| value(column) == [NULL]) => None,
            // Without the marks around it, so that ids of one alphabet are stored compactly.
            [column] if self.columns[*column].kind == Type::Text => Some(&value(column)[1..value(column).len() - 1]),
            columns => {
                self.id.clear();
                columns.iter().for_each(|column| self.id.extend_from_slice(value(column)));
                Some(&self.id[..])
            }
        };
        let time = self.time_column.map_or(0, |column| take_integer(&mut value(&column)));
        Decoded { row: &self.row, id, weight, time }
    }
}

#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

/// In the order of the text, with any repeats.
fn members_of(bytes: &[u8]) -> Result<Vec<(Name<'_>, &RawValue)>, String> {
    struct Members;

    impl<'de> Visitor<'de> for Members {
        type Value = Vec<(Name<'de>, &'de RawValue)>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }

    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8")?;
    if !text.trim_ascii_start().starts_with('{') {
        return Err("it does not begin with {".into());
    }
    let mut parser = serde_json::Deserializer::from_str(text);
    parser
        .deserialize_map(Members)
        .and_then(|members| parser.end().map(|()| members))
        .map_err(|cause| cause.to_string())
}
