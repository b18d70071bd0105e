//! The records inside a batch, once they are decompressed.

use weir_columns::Parts;

use super::{BASE_TIMESTAMP, Batch, BatchError, field, varint};

pub(super) const MALFORMED: BatchError = BatchError::Invalid("a record is malformed or missing");
/// Headers begin with their count.
pub(super) const NO_HEADERS: &[u8] = &[0];
/// A record's length, attributes, timestamp and offset, the lengths of its key and value, and [`NO_HEADERS`] take at most this.
pub(super) const FRAMING_BYTES: usize = 32;

/// One record, borrowed from its batch or from the reader's buffer. Its headers are passed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// Its place in the partition.
    pub offset: i64,
    /// Milliseconds since 1970.
    pub timestamp: i64,
    /// The key, unless it is null.
    pub key: Option<&'a [u8]>,
    /// The value, unless it is null.
    pub value: Option<&'a [u8]>,
}

/// The parts of a record that only validation looks at.
pub(super) struct Extras<'a> {
    pub attributes: u8,
    pub headers: &'a [u8],
    /// Whether a number before the headers is not in its shortest form.
    pub is_odd: bool,
}

/// The records of one batch, in order. It ends after an error.
pub struct Records<'a> {
    pub(super) input: &'a [u8],
    pub(super) cursor: Cursor,
}

/// What it takes to read on in a batch's records, apart from their bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor {
    pub remaining: u32,
    pub from_offset: i64,
    base_offset: i64,
    base_timestamp: i64,
    /// Set when a broker stamped the whole batch with the time of appending.
    append_time: Option<i64>,
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, BatchError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        while self.cursor.remaining > 0 {
            let Some((record, _)) = self.cursor.parse(&mut self.input) else {
                self.cursor.remaining = 0;
                return Some(Err(MALFORMED));
            };
            if record.offset >= self.cursor.from_offset {
                return Some(Ok(record));
            }
        }
        None
    }
}

impl Cursor {
    pub fn new(batch: &Batch, from_offset: i64) -> Result<Cursor, BatchError> {
        let count = u32::try_from(batch.record_count()).map_err(|_| BatchError::Invalid("its count is negative"))?;
        Ok(Cursor {
            remaining: if batch.is_control() { 0 } else { count },
            from_offset,
            base_offset: batch.base_offset(),
            base_timestamp: i64::from_be_bytes(field(&batch.0, BASE_TIMESTAMP)),
            append_time: batch.append_time(),
        })
    }

    /// Takes a record off `input`, or nothing if it is malformed or [cut short](is_cut_short).
    #[inline(always)]
    pub fn parse<'a>(&mut self, input: &mut &'a [u8]) -> Option<(Record<'a>, Extras<'a>)> {
        let (mut rest, mut is_odd) = (*input, false);
        let (&attributes, mut body) = nullable_bytes(&mut rest, &mut is_odd)??.split_first()?;
        let timestamp = self.base_timestamp.wrapping_add(varint::read(&mut body, &mut is_odd)?);
        let offset = self.base_offset.wrapping_add(varint::read_short(&mut body, &mut is_odd)?.into());
        let key = nullable_bytes(&mut body, &mut is_odd)?;
        let value = nullable_bytes(&mut body, &mut is_odd)?;
        (*input, self.remaining) = (rest, self.remaining - 1);
        let record = Record { offset, timestamp: self.append_time.unwrap_or(timestamp), key, value };
        Some((record, Extras { attributes, headers: body, is_odd }))
    }
}

/// Writes a record at `at`. Gives where its key starts, where its value starts, and where it ends.
#[inline(always)]
pub(super) fn write(
    room: &mut [u8],
    at: usize,
    time_delta: i64,
    offset_delta: i64,
    parts @ Parts { key, value, headers }: Parts<'_>,
) -> (usize, usize, usize) {
    let length = |field: Option<&[u8]>| field.map_or(-1, |bytes| bytes.len() as i64);
    let numbers =
        varint::size(time_delta) + varint::size(offset_delta) + varint::size(length(key)) + varint::size(length(value));
    let size = 1 + numbers + parts.size() + usize::from(headers.is_none());
    let at = varint::put(room, at, size as i64);
    room[at] = 0; // No attributes.
    let at = varint::put(room, at + 1, time_delta);
    let at = varint::put(room, at, offset_delta);
    let key_start = varint::put(room, at, length(key));
    let at = put(room, key_start, key.unwrap_or_default());
    let value_start = varint::put(room, at, length(value));
    let at = put(room, value_start, value.unwrap_or_default());
    (key_start, value_start, headers.map(|it| put(room, at, it)).unwrap_or_else(|| put(room, at, NO_HEADERS)))
}

#[inline(always)]
fn put(room: &mut [u8], at: usize, bytes: &[u8]) -> usize {
    room[at..][..bytes.len()].copy_from_slice(bytes);
    at.wrapping_add(bytes.len())
}

/// Whether `input` is only the beginning of a record.
pub(super) fn is_cut_short(mut input: &[u8]) -> bool {
    let may_lack_length = input.len() < 5;
    varint::read_short(&mut input, &mut false).map_or(may_lack_length, |length| i64::from(length) > input.len() as i64)
}

/// The outer `None` is for malformed input, and the inner for null.
#[inline(always)]
pub(super) fn nullable_bytes<'a>(input: &mut &'a [u8], is_odd: &mut bool) -> Option<Option<&'a [u8]>> {
    match varint::read_short(input, is_odd)? {
        -1 => Some(None),
        length => input.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
