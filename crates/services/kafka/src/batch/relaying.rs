//! The form in which a valid batch goes from the broker that has checked it to its partition's leader.

use bytes::Bytes;

use super::storing::Form;
use super::{Batch, BatchError, BatchReader, Progress, Storable, Validation};

/// With fewer records, a block's own template would cost the log more than its columns save on the way.
const FEWEST_RECORDS: i32 = 32;

impl Storable {
    /// Whether it is relayed as it was sent, for the leader to split with its neighbours. Any other goes as it is stored.
    pub fn is_relayed_as_sent(&self) -> bool {
        matches!(self.form, Form::Small(_)) && self.sent.record_count() < FEWEST_RECORDS
    }

    /// Takes one that was relayed as it was sent off the front of `bytes`.
    pub fn take_sent(bytes: &mut Bytes, reader: &mut BatchReader) -> Result<Storable, BatchError> {
        let mut validation = Validation::begin(reader, &take_batch(bytes)?, usize::MAX)?;
        while validation.step(reader)? == Progress::Unfinished {}
        Ok(validation.finish())
    }

    /// Takes the stored batches of so many `records` off the front of `bytes`. It checks only their framing, and what was
    /// [sent](Storable::sent) is lost.
    pub fn take_stored(bytes: &mut Bytes, records: u32) -> Result<Storable, BatchError> {
        let (all, first) = (bytes.clone(), take_batch(bytes)?);
        let mut taken = i64::from(first.record_count());
        while taken < records.into() {
            taken += i64::from(take_batch(bytes)?.record_count());
        }
        let form = Form::Recoded(all[..all.len() - bytes.len()].into());
        let is_whole = taken == i64::from(records);
        is_whole
            .then_some(Storable { sent: first, form, footprint: 0 })
            .ok_or(BatchError::Corrupt("it has too many records"))
    }
}

fn take_batch(bytes: &mut Bytes) -> Result<Batch, BatchError> {
    Batch::split_from(bytes)?.ok_or(BatchError::Corrupt("it is cut short"))
}
