//! All that a broker must check before it stores a producer's batch, so that no consumer can choke on it.
//!
//! The same walk through the records brings them into the [form in which they are stored](super::storing).

use weir_columns::{Parts, RUN};
use weir_runtime::version::ClusterVersion;

use super::reader::Step;
use super::recompressor::Recompressor;
use super::records::{Extras, FRAMING_BYTES, nullable_bytes};
use super::storing::{Form, parts_of, suits_columns};
use super::{Batch, BatchError, BatchReader, CODEC_MASK, Compression, Progress, Record, Storable, varint};

/// The largest [footprint](Validation::footprint) of a batch, and of all the batches in the answer to a fetch.
pub const MOST_FOOTPRINT: usize = 128 << 20;
/// Roughly what a consumer allocates for each record and each header, besides their bytes.
pub(super) const RECORD_FOOTPRINT: usize = 128;
pub(super) const HEADER_FOOTPRINT: usize = 32;
/// The work for each byte of headers, which can be little but lengths.
const HEADER_WORK: usize = 3;
/// A batch is small if its records have fewer bytes than this, and at most so many times its size. That bounds a flush's work.
const SMALL_BYTES: usize = 16 << 10;
const SMALL_EXPANSION: usize = 8;
const MALFORMED_HEADERS: BatchError = BatchError::Invalid("a record's headers are malformed, or a name is not UTF-8");

/// The check of one batch, in steps like its reading. It [gives](Self::finish) the batch to store.
pub struct Validation {
    sent: Batch,
    codec: Compression,
    course: Course,
    /// Whether all records so far can go into columns, and gain from that.
    suits_columns: bool,
    footprint: usize,
    max_record_bytes: usize,
    largest_record_bytes: usize,
    next_offset: i64,
    max_timestamp: i64,
}

/// What is being made of the records.
enum Course {
    Undecided,
    /// With the batches of columns so far.
    Splitting(Vec<u8>),
    Recompressing(Box<Recompressor>),
    Keeping(Form),
}

impl Validation {
    /// Checks the header, and opens `batch` in `reader`, whose limit it may not expand beyond. No record may have more
    /// than `max_record_bytes` of key, value and headers.
    pub fn begin(reader: &mut BatchReader, batch: &Batch, max_record_bytes: usize) -> Result<Validation, BatchError> {
        batch.verify_checksum()?;
        check_header(batch)?;
        // This refuses a batch of columns, which a reader would open.
        let codec = batch.compression()?;
        reader.open(batch, i64::MIN)?;
        reader.output.is_strict = true;
        Ok(Validation {
            sent: batch.clone(),
            codec,
            course: Course::Undecided,
            suits_columns: batch.attributes() & !CODEC_MASK == 0,
            footprint: 0,
            max_record_bytes,
            largest_record_bytes: 0,
            next_offset: batch.base_offset(),
            max_timestamp: i64::MIN,
        })
    }

    /// Whether the records are compressed again, which about doubles the work.
    pub fn recompresses(&self) -> bool {
        !self.codec.is_stored_as_sent()
    }

    /// Checks the next records. The batch is valid once this has finished.
    pub fn step(&mut self, reader: &mut BatchReader) -> Result<Progress, BatchError> {
        if matches!(self.course, Course::Undecided) {
            reader.refill()?;
            self.course = self.choose_course(reader);
        }
        let footprint_before = self.footprint;
        let progress = match self.course {
            Course::Splitting(_) => self.split(reader)?,
            _ => self.walk(reader, |_| true)?,
        };
        if !self.suits_columns && matches!(self.course, Course::Splitting(_) | Course::Keeping(Form::Small(_))) {
            self.course = self.course_without_columns();
            if self.recompresses() && footprint_before > 0 {
                return self.begin_again(reader);
            }
        }
        if let Course::Recompressing(recompressor) = &mut self.course {
            reader.work += recompressor.write(reader.stepped_records(), progress == Progress::Finished);
            reader.validation_bytes = recompressor.memory_bytes();
        }
        Ok(progress)
    }

    fn choose_course(&self, reader: &BatchReader) -> Course {
        let records = reader.unread();
        if reader.has_more_to_expand() || records.len() >= SMALL_BYTES.min(SMALL_EXPANSION * self.sent.0.len()) {
            return Course::Splitting(Vec::new());
        }
        Course::Keeping(Form::Small((self.codec != Compression::None).then(|| records.into())))
    }

    fn course_without_columns(&self) -> Course {
        let recompressor = Recompressor::new(&self.sent.0, self.codec);
        recompressor.map_or(Course::Keeping(Form::AsSent), |it| Course::Recompressing(Box::new(it)))
    }

    /// Goes back for the records of earlier steps, which the compressor has not seen.
    fn begin_again(&mut self, reader: &mut BatchReader) -> Result<Progress, BatchError> {
        let work = reader.work;
        reader.open(&self.sent, i64::MIN)?;
        (reader.work, reader.output.is_strict) = (work, true);
        (self.footprint, self.next_offset) = (0, self.sent.base_offset());
        Ok(Progress::Unfinished)
    }

    /// Makes one batch of columns of a step's records.
    fn split(&mut self, reader: &mut BatchReader) -> Result<Progress, BatchError> {
        let (mut coder, footprint_before) = (reader.coder.take().unwrap_or_default(), self.footprint);
        let outcome = self.walk(reader, |records| coder.push_until_futile(records));
        if let Course::Splitting(batches) = &mut self.course {
            if outcome.is_ok() && self.suits_columns && !coder.splitter.is_empty() {
                let earlier = self.next_offset.wrapping_sub(self.sent.base_offset()) as usize - coder.splitter.len();
                let sequence = self.sent.sequence().map(|first| first.after(earlier as i32));
                let (before, footprint) = (batches.len(), (self.footprint - footprint_before) as u32);
                reader.work += coder.finish(self.codec, sequence, footprint, batches);
                self.suits_columns = (before + 1..self.sent.0.len()).contains(&batches.len());
            }
            reader.validation_bytes = batches.capacity() + coder.splitter.memory_bytes();
        }
        reader.work += coder.splitter.clear();
        reader.coder = Some(coder);
        outcome
    }

    /// Checks a step's records. `take` gets runs of them, for as long as they suit columns, and says whether they still do.
    #[inline(always)]
    fn walk(
        &mut self,
        reader: &mut BatchReader,
        mut take: impl FnMut(&[(i64, Parts<'_>)]) -> bool,
    ) -> Result<Progress, BatchError> {
        let (mut header_bytes, first_offset) = (0, self.next_offset);
        let progress = reader.step_through(|records| {
            let (mut run, mut count) = ([(0, Parts { key: None, value: None, headers: None }); RUN], RUN);
            while count == RUN {
                count = self.check_run(records, &mut run, &mut header_bytes)?;
                let suiting =
                    run[..count].iter().take_while(|(timestamp, parts)| suits_columns(*timestamp, *parts)).count();
                self.suits_columns = self.suits_columns && take(&run[..suiting]) && suiting == count;
            }
            Ok(())
        });
        reader.work += HEADER_WORK * header_bytes;
        let progress = progress?;
        if reader.has_stray_bytes() {
            return Err(BatchError::Invalid("bytes follow its records"));
        }
        self.check_size(reader.partial_record_bytes().saturating_sub(FRAMING_BYTES))?;
        reader.output.check_limit(reader.expanded_bytes)?;
        self.footprint +=
            reader.stepped_bytes + RECORD_FOOTPRINT * self.next_offset.wrapping_sub(first_offset) as usize;
        if self.footprint > MOST_FOOTPRINT {
            let what = "the memory that a consumer needs for a batch's records and headers";
            return Err(BatchError::TooLarge { what, limit: MOST_FOOTPRINT });
        }
        Ok(progress)
    }

    /// Fills `run` with checked records, and says how many there were.
    #[inline(never)]
    fn check_run<'a>(
        &mut self,
        records: &mut Step<'a>,
        run: &mut [(i64, Parts<'a>); RUN],
        header_bytes: &mut usize,
    ) -> Result<usize, BatchError> {
        for (count, place) in run.iter_mut().enumerate() {
            let Some((record, extras)) = records.next() else { return Ok(count) };
            *header_bytes += extras.headers.len();
            *place = (record.timestamp, parts_of(record, extras.headers));
            self.check(record, place.1, extras)?;
        }
        Ok(RUN)
    }

    /// What to store, once the steps have finished.
    pub fn finish(self) -> Storable {
        let footprint = self.footprint();
        let form = match self.course {
            Course::Undecided => panic!("the steps have not begun"),
            Course::Splitting(batches) => Form::Recoded(batches.into()),
            Course::Recompressing(recompressor) => {
                let mut batch = recompressor.finish();
                Batch::note_footprint(&mut batch, footprint);
                Form::Recoded(batch.into())
            }
            Course::Keeping(form) => form,
        };
        Storable { sent: self.sent, form, footprint }
    }

    /// The highest timestamp of the records so far.
    pub fn max_timestamp(&self) -> i64 {
        self.max_timestamp
    }

    /// The size of the largest record so far.
    pub fn largest_record_bytes(&self) -> usize {
        self.largest_record_bytes
    }

    /// An estimate of the memory that the records so far take in a consumer, once they are decompressed and parsed.
    pub fn footprint(&self) -> u32 {
        self.footprint as u32
    }

    #[inline(always)]
    fn check(
        &mut self,
        record: Record<'_>,
        parts: Parts<'_>,
        Extras { attributes, is_odd, .. }: Extras<'_>,
    ) -> Result<(), BatchError> {
        if attributes != 0 {
            return Err(BatchError::Invalid("a record has attributes, of which none is defined"));
        }
        if is_odd {
            return Err(BatchError::Invalid("a number in a record is padded, or has over 64 bits"));
        }
        if record.offset != self.next_offset {
            return Err(BatchError::Invalid("its records' offsets are not consecutive"));
        }
        self.check_size(parts.size())?;
        if let Some(headers) = parts.headers {
            self.footprint += HEADER_FOOTPRINT * count_headers(headers).ok_or(MALFORMED_HEADERS)?;
        }
        self.next_offset = self.next_offset.wrapping_add(1);
        self.max_timestamp = self.max_timestamp.max(record.timestamp);
        Ok(())
    }

    #[inline(always)]
    fn check_size(&mut self, record_bytes: usize) -> Result<(), BatchError> {
        if record_bytes > self.max_record_bytes {
            return Err(BatchError::TooLarge { what: "a record", limit: self.max_record_bytes });
        }
        self.largest_record_bytes = self.largest_record_bytes.max(record_bytes);
        Ok(())
    }
}

impl BatchReader {
    /// Has its validations write all that a cluster at `version` can read. Until then they keep to the first.
    pub fn validate_for(&mut self, version: ClusterVersion) {
        self.coder.get_or_insert_default().follow(version);
    }

    /// A whole [`Validation`] at once. Gives the records' highest timestamp.
    pub fn validate(&mut self, batch: &Batch, max_record_bytes: usize) -> Result<i64, BatchError> {
        let mut validation = Validation::begin(self, batch, max_record_bytes)?;
        while validation.step(self)? == Progress::Unfinished {}
        Ok(validation.max_timestamp)
    }
}

fn check_header(batch: &Batch) -> Result<(), BatchError> {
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

/// Gives nothing if they are malformed.
pub(super) fn count_headers(mut input: &[u8]) -> Option<usize> {
    let mut is_odd = false;
    let count = usize::try_from(varint::read_short(&mut input, &mut is_odd)?).ok()?;
    for _ in 0..count {
        let _name = str::from_utf8(nullable_bytes(&mut input, &mut is_odd)??).ok()?;
        let _value = nullable_bytes(&mut input, &mut is_odd)?;
    }
    (input.is_empty() && !is_odd).then_some(count)
}
