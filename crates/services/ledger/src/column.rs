//! Rows in memory, column by column.

use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_catalog::ledger::ColumnType;

/// Some rows of a table.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Batch {
    /// How many rows there are, which matters when there are no columns.
    pub rows: usize,
    /// The columns that were asked for.
    pub columns: Vec<Column>,
}

/// The cells of one column. The vectors have Arrow's layout, except that booleans take a byte each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// One value for each row. A null has the type's zero.
    pub values: Values,
    /// The rows that are null, in increasing order.
    pub nulls: Vec<u32>,
}

/// The values of a [`Column`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Values {
    /// `BIGINT` and `TIMESTAMPTZ`.
    Integers(Vec<i64>),
    /// `NUMERIC`, without its point.
    Numerics(Vec<i128>),
    /// `DOUBLE PRECISION`.
    Doubles(Vec<f64>),
    /// `BOOLEAN`.
    Booleans(Vec<bool>),
    /// `TEXT` and `BYTEA`.
    Strings(Strings),
}

/// Byte strings, end to end: string `i` is `data[offsets[i]..offsets[i + 1]]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strings {
    /// One more offset than there are strings, starting with 0.
    pub offsets: Vec<i32>,
    /// The bytes of all strings.
    pub data: Vec<u8>,
}

/// One cell, for when convenience matters more than speed.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Value {
    /// `NULL`.
    Null,
    /// A `BIGINT` or a `TIMESTAMPTZ`.
    Integer(i64),
    /// A `NUMERIC`, without its point.
    Numeric(i128),
    /// A `DOUBLE PRECISION`.
    Double(f64),
    /// A `BOOLEAN`.
    Boolean(bool),
    /// A `TEXT` or a `BYTEA`.
    String(Vec<u8>),
}

/// A row of one among several columns.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pick {
    pub source: u32,
    pub row: u32,
}

/// Runs `$fixed` on the vector inside `$values`, whatever its element, or `$strings` on its strings.
macro_rules! for_any_type {
    ($values:expr, $vector:ident => $fixed:expr, $strings:ident => $variable:expr) => {
        match $values {
            Values::Integers($vector) => $fixed,
            Values::Numerics($vector) => $fixed,
            Values::Doubles($vector) => $fixed,
            Values::Booleans($vector) => $fixed,
            Values::Strings($strings) => $variable,
        }
    };
}

impl Batch {
    /// The rows, cell by cell.
    pub fn to_rows(&self) -> Vec<Vec<Value>> {
        (0..self.rows).map(|row| self.columns.iter().map(|column| column.value(row)).collect()).collect()
    }

    pub(crate) fn of(columns: Vec<Column>) -> Self {
        Self { rows: columns[0].len(), columns }
    }
}

impl Column {
    /// How many rows there are.
    pub fn len(&self) -> usize {
        for_any_type!(&self.values, vector => vector.len(), strings => strings.offsets.len() - 1)
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// One cell.
    pub fn value(&self, row: usize) -> Value {
        match &self.values {
            _ if self.is_null(row as u32) => Value::Null,
            Values::Integers(vector) => Value::Integer(vector[row]),
            Values::Numerics(vector) => Value::Numeric(vector[row]),
            Values::Doubles(vector) => Value::Double(vector[row]),
            Values::Booleans(vector) => Value::Boolean(vector[row]),
            Values::Strings(strings) => Value::String(strings.get(row).to_vec()),
        }
    }

    pub(crate) fn nulls(kind: ColumnType, rows: usize) -> Self {
        let mut values = Self::empty(kind).values;
        for_any_type!(&mut values, values => values.resize(rows, Default::default()), strings => strings.offsets.resize(rows + 1, 0));
        Self { values, nulls: (0..rows as u32).collect() }
    }

    pub(crate) fn empty(kind: ColumnType) -> Self {
        Self::from(match kind {
            ColumnType::BigInt | ColumnType::Timestamp => Values::Integers(Vec::new()),
            ColumnType::Numeric { .. } => Values::Numerics(Vec::new()),
            ColumnType::Double => Values::Doubles(Vec::new()),
            ColumnType::Boolean => Values::Booleans(Vec::new()),
            ColumnType::Text | ColumnType::Bytes => Values::Strings(Strings::default()),
        })
    }

    /// The memory that the cells take.
    pub(crate) fn bytes(&self) -> usize {
        let values = for_any_type!(&self.values,
            vector => size_of_val(vector.as_slice()),
            strings => size_of_val(strings.offsets.as_slice()) + strings.data.len());
        values + size_of_val(self.nulls.as_slice())
    }

    /// The length of the strings in some rows, which is 0 in a column of another type.
    pub(crate) fn string_bytes(&self, rows: Range<usize>) -> usize {
        match &self.values {
            Values::Strings(strings) => (strings.offsets[rows.end] - strings.offsets[rows.start]) as usize,
            _ => 0,
        }
    }

    pub(crate) fn is_null(&self, row: u32) -> bool {
        self.nulls.binary_search(&row).is_ok()
    }

    /// Compares two rows of a key column.
    #[inline]
    pub(crate) fn compare(&self, left: usize, right: usize) -> Ordering {
        for_any_type!(&self.values,
            vector => vector[left].partial_cmp(&vector[right]).expect("a key is never a float"),
            strings => strings.get(left).cmp(strings.get(right)))
    }

    /// Makes room for so many more rows.
    pub(crate) fn reserve(&mut self, rows: usize) {
        for_any_type!(&mut self.values, vector => vector.reserve(rows), strings => strings.offsets.reserve(rows));
    }

    /// Appends some rows of a column of the same type.
    pub(crate) fn extend(&mut self, from: &Column, rows: Range<usize>) {
        let (length, start) = (self.len() as u32, rows.start as u32);
        let nulls = from.nulls[from.nulls.partition_point(|&row| row < start)..].iter();
        self.nulls.extend(nulls.take_while(|&&row| row < rows.end as u32).map(|row| row - start + length));
        for_any_type!(&mut self.values,
            vector => vector.extend_from_slice(&Element::all(&from.values)[rows]),
            strings => rows.for_each(|row| strings.push(from.values.strings().get(row))));
    }

    /// Some of its rows.
    pub(crate) fn select(&self, rows: impl IntoIterator<Item = Range<usize>>) -> Column {
        let mut column = Column::from(match self.values {
            Values::Integers(_) => Values::Integers(Vec::new()),
            Values::Numerics(_) => Values::Numerics(Vec::new()),
            Values::Doubles(_) => Values::Doubles(Vec::new()),
            Values::Booleans(_) => Values::Booleans(Vec::new()),
            Values::Strings(_) => Values::Strings(Strings::default()),
        });
        rows.into_iter().filter(|rows| !rows.is_empty()).for_each(|rows| column.extend(self, rows));
        column
    }

    /// How many of `rows`, from the first on, have the very values that `other` has from `start` on. Nulls count as zeros.
    pub(crate) fn common_rows(&self, rows: Range<usize>, other: &Column, start: usize) -> usize {
        fn count<T>(own: &[T], other: &[T], is_same: impl Fn(&T, &T) -> bool) -> usize {
            own.iter().zip(other).position(|(own, other)| !is_same(own, other)).unwrap_or(own.len().min(other.len()))
        }
        match (&self.values, &other.values) {
            (Values::Integers(own), Values::Integers(other)) => count(&own[rows], &other[start..], i64::eq),
            (Values::Numerics(own), Values::Numerics(other)) => count(&own[rows], &other[start..], i128::eq),
            (Values::Booleans(own), Values::Booleans(other)) => count(&own[rows], &other[start..], bool::eq),
            (Values::Doubles(own), Values::Doubles(other)) => {
                count(&own[rows], &other[start..], |own, other| own.to_bits() == other.to_bits())
            }
            (Values::Strings(own), Values::Strings(strings)) => {
                rows.zip(start..other.len()).take_while(|&(row, other)| own.get(row) == strings.get(other)).count()
            }
            _ => 0,
        }
    }

    /// Appends rows picked from several columns of the same type.
    pub(crate) fn gather(&mut self, sources: &[&Column], picks: impl Iterator<Item = Pick> + Clone) {
        if sources.iter().any(|source| !source.nulls.is_empty()) {
            let rows = (self.len() as u32..).zip(picks.clone());
            let nulls = rows.filter(|(_, pick)| sources[pick.source as usize].is_null(pick.row));
            self.nulls.extend(nulls.map(|(row, _)| row));
        }
        for_any_type!(&mut self.values,
        vector => gather_into(vector, sources, picks),
        strings => picks.for_each(|pick| {
            strings.push(sources[pick.source as usize].values.strings().get(pick.row as usize));
        }));
    }
}

fn gather_into<T: Element>(target: &mut Vec<T>, sources: &[&Column], picks: impl Iterator<Item = Pick>) {
    let sources: Vec<&[T]> = sources.iter().map(|source| T::all(&source.values)).collect();
    target.extend(picks.map(|pick| sources[pick.source as usize][pick.row as usize]));
}

impl From<Values> for Column {
    fn from(values: Values) -> Self {
        Self { values, nulls: Vec::new() }
    }
}

impl Values {
    pub(crate) fn is_like(&self, other: &Values) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    fn strings(&self) -> &Strings {
        let Self::Strings(strings) = self else { panic!("a column changed its type") };
        strings
    }
}

/// A value of fixed size.
pub(crate) trait Element: Copy {
    /// The values, which must be of this type.
    fn all(values: &Values) -> &[Self];
}

macro_rules! elements {
    ($($element:ty => $variant:ident),*) => {$(
        impl Element for $element {
            fn all(values: &Values) -> &[Self] {
                let Values::$variant(vector) = values else { panic!("a column changed its type") };
                vector
            }
        }
    )*};
}
elements!(i64 => Integers, i128 => Numerics, f64 => Doubles, bool => Booleans);

impl Strings {
    /// One string.
    pub fn get(&self, row: usize) -> &[u8] {
        &self.data[self.offsets[row] as usize..self.offsets[row + 1] as usize]
    }

    pub(crate) fn push(&mut self, string: &[u8]) {
        self.data.extend_from_slice(string);
        self.offsets.push(i32::try_from(self.data.len()).expect("buffers and scans keep a column under 2 GiB"));
    }
}

impl Default for Strings {
    fn default() -> Self {
        Self { offsets: vec![0], data: Vec::new() }
    }
}
