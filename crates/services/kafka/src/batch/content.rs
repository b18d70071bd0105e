//! Tells whether two runs of records are the same, however each was batched and compressed.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};

use super::{BatchError, BatchReader, Progress, Record, records::Extras};

/// A checksum of the keys, values and headers of some records of one batch or several, made in steps like their reading.
///
/// It leaves timestamps out, because kafkajs and sarama stamp a record anew each time that they send it.
pub struct Content {
    places: Range<u32>,
    next_place: u32,
    digest: Box<Digest>,
}

impl Content {
    /// For the records at `places` among those that a reader is about to give. The first record's place is 0.
    pub fn of(places: Range<u32>) -> Content {
        Content { places, next_place: 0, digest: Box::new(Digest::new(CrcAlgorithm::Crc64Nvme)) }
    }

    /// Takes in the next records.
    pub fn step(&mut self, reader: &mut BatchReader) -> Result<Progress, BatchError> {
        let progress = reader.step_with_extras(|record, extras| {
            if self.places.contains(&self.next_place) {
                add_fields(&mut self.digest, &record, &extras);
            }
            self.next_place += 1;
            Ok(())
        })?;
        Ok(if self.next_place >= self.places.end { Progress::Finished } else { progress })
    }

    /// The checksum, unless the records go on in another batch.
    pub fn checksum(&self) -> Option<u64> {
        (self.next_place >= self.places.end).then(|| self.digest.finalize())
    }
}

impl BatchReader {
    /// Gives the offset, the timestamp and the fingerprint of the next records. A fingerprint is a checksum
    /// of one record's timestamp, key, value and headers.
    pub fn step_fingerprints(&mut self, mut visit: impl FnMut(i64, i64, u64)) -> Result<Progress, BatchError> {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        self.step_with_extras(|record, extras| {
            digest.update(&record.timestamp.to_le_bytes());
            add_fields(&mut digest, &record, &extras);
            visit(record.offset, record.timestamp, digest.finalize_reset());
            Ok(())
        })
    }

    /// The same for the records that have no key, with each one's offset and a fingerprint that leaves out its timestamp.
    pub fn step_keyless(&mut self, mut visit: impl FnMut(i64, u64)) -> Result<Progress, BatchError> {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        self.step_with_extras(|record, extras| {
            if record.key.is_none() {
                add_fields(&mut digest, &record, &extras);
                visit(record.offset, digest.finalize_reset());
            }
            Ok(())
        })
    }
}

fn add_fields(digest: &mut Digest, record: &Record<'_>, extras: &Extras<'_>) {
    for field in [record.key, record.value, Some(extras.headers)] {
        digest.update(&field.map_or(-1, |bytes| bytes.len() as i32).to_le_bytes());
        digest.update(field.unwrap_or_default());
    }
}
