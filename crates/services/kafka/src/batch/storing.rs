//! The form in which the log stores valid batches.
//!
//! A large batch is split into columns while it is [validated](super::Validation). Small ones wait for their flush, where
//! all that follow each other in a partition become one batch of columns. A reading that came alone would otherwise
//! take ten times the room, because of its batch's header and its template.

#[cfg(test)]
mod tests;

use weir_columns::{LARGEST_RECORD, Parts, Printer, Splitter};
use weir_runtime::version::ClusterVersion;

use super::readback::Checksum;
use super::recompressor::Recompressor;
use super::records::{Cursor, NO_HEADERS};
use super::{Batch, Compression, Envelope, HEADER_BYTES, Record, Sequence};

/// The work of reading one record back.
const READBACK_WORK: usize = 32;

/// A valid batch, on its way into the log.
#[derive(Clone)]
pub struct Storable {
    pub(super) sent: Batch,
    pub(super) form: Form,
    pub(super) footprint: u32,
}

#[derive(Clone)]
pub(super) enum Form {
    AsSent,
    /// One or more batches, with their footprints noted.
    Recoded(Box<[u8]>),
    /// It is to be split with its neighbours. These are its records, if they came compressed.
    Small(Option<Box<[u8]>>),
}

impl Storable {
    /// The batch that the producer sent.
    pub fn sent(&self) -> &Batch {
        &self.sent
    }

    /// About the most that it takes in the log.
    pub fn size(&self) -> usize {
        match &self.form {
            Form::Recoded(batches) => batches.len(),
            _ => self.sent.0.len(),
        }
    }

    /// The memory that it holds besides the batch that was sent.
    pub fn own_bytes(&self) -> usize {
        match &self.form {
            Form::Recoded(bytes) | Form::Small(Some(bytes)) => bytes.len(),
            Form::AsSent | Form::Small(None) => 0,
        }
    }

    fn small_records(&self) -> Option<&[u8]> {
        let Form::Small(records) = &self.form else { return None };
        Some(records.as_deref().unwrap_or(&self.sent.0[HEADER_BYTES..]))
    }

    fn codec(&self) -> Compression {
        self.sent.compression().expect("it is valid")
    }

    /// Appends it as it was sent, unless it is small and its codec needs compressing again.
    fn write_without_columns(&self, output: &mut Vec<u8>) {
        let start = output.len();
        match self.small_records().and_then(|records| Some((records, Recompressor::new(&self.sent.0, self.codec())?))) {
            Some((records, mut recompressor)) => {
                recompressor.write(records, true);
                output.extend(recompressor.finish());
            }
            None => output.extend_from_slice(&self.sent.0),
        }
        Batch::note_footprint(&mut output[start..], self.footprint);
    }
}

/// Makes batches of columns. It keeps its buffers, but no batch depends on those before.
#[derive(Default)]
pub struct Coder {
    pub(super) splitter: Splitter,
    base_timestamp: i64,
    /// That of the records in the splitter.
    pushed: Checksum,
    printer: Printer,
    work: usize,
}

impl Coder {
    /// One for a cluster at `version`. From the third on, it cuts binary values into their fields.
    pub fn at(version: ClusterVersion) -> Coder {
        let mut coder = Coder::default();
        coder.follow(version);
        coder
    }

    /// Has it write what a cluster at `version` can read.
    pub fn follow(&mut self, version: ClusterVersion) {
        self.splitter.cut_binary(version >= ClusterVersion::THIRD);
    }

    /// The [work](super::BatchReader::work) of all that it has [stored](Self::store) so far.
    pub fn work(&self) -> usize {
        self.work
    }

    /// Appends to `output` the batches that the log stores for `batches`, which follow each other from `offset` and are
    /// appended at `now_ms`. Gives the offset after them.
    pub fn store(&mut self, mut batches: &[&Storable], mut offset: i64, now_ms: i64, output: &mut Vec<u8>) -> i64 {
        let mut start = output.len();
        while let Some(first) = batches.first() {
            let mut count = 1;
            match &first.form {
                Form::AsSent => first.write_without_columns(output),
                Form::Recoded(batches) => output.extend_from_slice(batches),
                Form::Small(_) => count = self.gather(batches, output),
            }
            batches = &batches[count..];
        }
        while let Some(size) = Batch::size_of_first(&output[start..]) {
            let batch = &mut output[start..][..size];
            // Clients go by the records' own timestamps, so this field can tell a job when the batch was appended.
            Batch::claim_max_timestamp(batch, now_ms);
            (offset, start) = (Batch::place(batch, offset), start + size);
        }
        offset
    }

    /// Writes as many of the first `batches` as are small and fit one block, and says how many.
    fn gather(&mut self, batches: &[&Storable], output: &mut Vec<u8>) -> usize {
        let (mut count, mut records, mut plain_bytes, mut sent_bytes) = (0, 0, 0, 0);
        let (mut codec, mut may_stay) = (Compression::None, true);
        for (batch, plain) in batches.iter().map_while(|batch| Some((batch, batch.small_records()?))) {
            let more = (records + batch.sent.record_count() as usize, plain_bytes + plain.len());
            if !self.splitter.has_room(more.0, more.1) {
                break;
            }
            (count, (records, plain_bytes), sent_bytes) = (count + 1, more, sent_bytes + batch.size());
            may_stay &= batch.codec().is_stored_as_sent();
            if codec == Compression::None || batch.codec() == Compression::Lz4 {
                codec = batch.codec();
            }
        }
        let (batches, start) = (&batches[..count], output.len());
        if records > 1 || !may_stay {
            batches.iter().for_each(|batch| self.push_all(batch));
            let is_worth_compressing = codec == Compression::Lz4 || count == 1 || sent_bytes < plain_bytes;
            let footprint = batches.iter().map(|batch| batch.footprint).sum();
            let sequence = batches[0].sent.sequence().filter(|_| count == 1);
            let codec = if is_worth_compressing { codec } else { Compression::None };
            self.work += plain_bytes + self.finish(codec, sequence, footprint, output);
        }
        if output.len() == start || may_stay && output.len() - start >= sent_bytes {
            output.truncate(start);
            batches.iter().for_each(|batch| batch.write_without_columns(output));
        }
        count
    }

    fn push_all(&mut self, batch: &Storable) {
        let mut records = batch.small_records().expect("it is small");
        let mut cursor = Cursor::new(&batch.sent, i64::MIN).expect("it is valid");
        while cursor.remaining > 0 {
            let (record, extras) = cursor.parse(&mut records).expect("it is valid");
            self.push(record.timestamp, parts_of(record, extras.headers));
        }
    }

    /// Adds a record that [suits columns](suits_columns).
    #[inline(always)]
    pub(super) fn push(&mut self, timestamp: i64, parts: Parts<'_>) {
        if self.splitter.is_empty() {
            (self.base_timestamp, self.pushed) = (timestamp, Checksum::default());
        }
        self.pushed.add(timestamp, parts);
        self.splitter.push(timestamp, parts);
    }

    /// Adds several such, and says whether they still gain from columns.
    pub(super) fn push_until_futile(&mut self, records: &[(i64, Parts<'_>)]) -> bool {
        if let Some(&(timestamp, _)) = records.first().filter(|_| self.splitter.is_empty()) {
            (self.base_timestamp, self.pushed) = (timestamp, Checksum::default());
        }
        records.iter().for_each(|&(timestamp, parts)| self.pushed.add(timestamp, parts));
        self.splitter.push_until_futile(records);
        !self.splitter.is_futile()
    }

    /// Appends a batch of the records so far, which other consumers are to get in `codec`. Gives the work that they took.
    ///
    /// It appends nothing unless the batch gives the very same records back.
    pub(super) fn finish(
        &mut self,
        codec: Compression,
        sequence: Option<Sequence>,
        footprint: u32,
        output: &mut Vec<u8>,
    ) -> usize {
        let (count, base_timestamp) = (self.splitter.len(), self.base_timestamp);
        let envelope = Envelope { codec: codec as u8, sequence, appended_ms: -1, footprint };
        let start = output.len();
        let (work, read) = envelope.wrap(count, base_timestamp, output, |output| {
            let block = output.len();
            (self.splitter.finish(output), Checksum::of_block(&output[block..], &mut self.printer))
        });
        if read != Ok(self.pushed) {
            tracing::error!("records came back changed from columns, and are stored without. Please report this");
            output.truncate(start);
        }
        work + READBACK_WORK * count
    }
}

#[inline(always)]
pub(super) fn parts_of<'a>(Record { key, value, .. }: Record<'a>, headers: &'a [u8]) -> Parts<'a> {
    Parts { key, value, headers: (headers != NO_HEADERS).then_some(headers) }
}

/// Whether a record may leave the batch that it came in.
///
/// One whose timestamp is before 1970 or after about 2248 may not. sarama would misread its new neighbours: it takes a
/// negative base for none, and counts distances in nanoseconds.
#[inline(always)]
pub(super) fn suits_columns(timestamp: i64, parts: Parts<'_>) -> bool {
    (0..1 << 43).contains(&timestamp) && parts.size() <= LARGEST_RECORD
}
