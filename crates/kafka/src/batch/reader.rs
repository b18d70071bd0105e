use super::{APPEND_TIME, BASE_TIMESTAMP, Batch, BatchError, Compression, HEADER_BYTES, field, varint};

/// Reads batches' records without allocating: it decompresses into one buffer, which it keeps.
///
/// ```
/// # use weir_kafka::{BatchBuilder, BatchReader, Compression};
/// let mut builder = BatchBuilder::default();
/// builder.push(1_000, Some(b"17"), Some(b"first"));
/// builder.push(1_001, Some(b"17"), Some(b"second"));
/// let batch = builder.finish(Compression::Lz4, None);
///
/// let mut reader = BatchReader::default();
/// for record in reader.records(&batch, 1)? {
///     assert_eq!(record?.value, Some(&b"second"[..]));
/// }
/// # Ok::<(), weir_kafka::BatchError>(())
/// ```
pub struct BatchReader {
    buffer: Vec<u8>,
    max_expanded_bytes: usize,
}

/// One record, borrowed from its batch or from the reader's buffer. Headers are checked but not kept.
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

/// The records of one batch, in order. It ends after an error.
pub struct Records<'a> {
    input: &'a [u8],
    remaining: u32,
    from_offset: i64,
    base_offset: i64,
    base_timestamp: i64,
    /// Set when a broker stamped the whole batch with the time of appending.
    append_time: Option<i64>,
}

impl Default for BatchReader {
    fn default() -> Self {
        BatchReader::with_limit(1 << 30)
    }
}

impl BatchReader {
    /// A reader that refuses batches whose records expand to more than `max_expanded_bytes`.
    pub fn with_limit(max_expanded_bytes: usize) -> Self {
        BatchReader { buffer: Vec::new(), max_expanded_bytes }
    }

    /// The size to which the largest batch so far has grown the buffer.
    pub fn buffer_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The records of `batch` whose offset is `from_offset` or more. A control batch has none.
    pub fn records<'a>(&'a mut self, batch: &'a Batch, from_offset: i64) -> Result<Records<'a>, BatchError> {
        let count = u32::try_from(batch.record_count()).map_err(|_| BatchError::Invalid("its count is negative"))?;
        let body = &batch.0[HEADER_BYTES..];
        let input = match batch.compression()? {
            Compression::None => body,
            codec => codec.expand(body, &mut self.buffer, self.max_expanded_bytes)?,
        };
        Ok(Records {
            input,
            remaining: if batch.is_control() { 0 } else { count },
            from_offset,
            base_offset: batch.base_offset(),
            base_timestamp: i64::from_be_bytes(field(&batch.0, BASE_TIMESTAMP)),
            append_time: (batch.attributes() & APPEND_TIME != 0).then(|| batch.max_timestamp()),
        })
    }

    /// Checks all that a broker must before it stores a producer's batch, so that no consumer can choke on it.
    /// Gives the records' highest timestamp.
    pub fn validate(&mut self, batch: &Batch, max_record_bytes: usize) -> Result<i64, BatchError> {
        batch.verify_checksum()?;
        validate_header(batch)?;
        let mut records = self.records(batch, i64::MIN)?;
        let mut max_timestamp = i64::MIN;
        for index in 0..records.remaining {
            let record = records.parse().ok_or(MALFORMED)?;
            if record.offset.wrapping_sub(records.base_offset) != i64::from(index) {
                return Err(BatchError::Invalid("its records' offsets are not consecutive"));
            }
            if record.key.map_or(0, <[u8]>::len) + record.value.map_or(0, <[u8]>::len) > max_record_bytes {
                return Err(BatchError::TooLarge { what: "a record", limit: max_record_bytes });
            }
            max_timestamp = max_timestamp.max(record.timestamp);
        }
        if records.input.is_empty() { Ok(max_timestamp) } else { Err(BatchError::Invalid("bytes follow its records")) }
    }
}

const MALFORMED: BatchError = BatchError::Invalid("a record is malformed or missing");

fn validate_header(batch: &Batch) -> Result<(), BatchError> {
    if batch.is_control() || batch.is_transactional() {
        return Err(BatchError::Invalid("Kafka transactions are not supported; leave transactional.id unset"));
    }
    if batch.record_count() < 1 || batch.last_offset_delta() != batch.record_count() - 1 {
        return Err(BatchError::Invalid("its count does not match its offsets"));
    }
    if batch.sequence().is_some_and(|sequence| sequence.epoch < 0 || sequence.first < 0) {
        return Err(BatchError::Invalid("it has a producer id, but a negative epoch or sequence number"));
    }
    Ok(())
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, BatchError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        while self.remaining > 0 {
            self.remaining -= 1;
            let Some(record) = self.parse() else {
                self.remaining = 0;
                return Some(Err(MALFORMED));
            };
            if record.offset >= self.from_offset {
                return Some(Ok(record));
            }
        }
        None
    }
}

impl<'a> Records<'a> {
    #[inline(always)]
    fn parse(&mut self) -> Option<Record<'a>> {
        let (_attributes, mut body) = nullable_bytes(&mut self.input)??.split_first()?;
        let timestamp = self.base_timestamp.wrapping_add(varint::read(&mut body)?);
        let offset = self.base_offset.wrapping_add(varint::read_short(&mut body)?.into());
        let key = nullable_bytes(&mut body)?;
        let value = nullable_bytes(&mut body)?;
        if body != [0] {
            check_headers(body)?;
        }
        Some(Record { offset, timestamp: self.append_time.unwrap_or(timestamp), key, value })
    }
}

fn check_headers(mut input: &[u8]) -> Option<()> {
    for _ in 0..u32::try_from(varint::read_short(&mut input)?).ok()? {
        let _name = nullable_bytes(&mut input)??;
        let _value = nullable_bytes(&mut input)?;
    }
    input.is_empty().then_some(())
}

/// The outer `None` is for malformed input, and the inner for null.
#[inline(always)]
fn nullable_bytes<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match varint::read_short(input)? {
        -1 => Some(None),
        length => input.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
