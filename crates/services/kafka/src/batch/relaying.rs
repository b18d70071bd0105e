//! The form in which a valid batch goes from the broker that has checked it to its partition's leader.

use bytes::Bytes;

use super::storing::Form;
use super::{Batch, BatchError, BatchReader, Coder, Progress, Storable, Validation};

/// With fewer records, a block's own template would cost the log more than its columns save on the way.
const FEWEST_RECORDS: i32 = 32;

impl Coder {
    /// Appends `batch` to `output`, for [`Storable::relayed`]. Gives whether that is as the log stores it.
    ///
    /// If not, it is as it was sent, and the leader is to split it with its neighbours.
    pub fn relay(&mut self, batch: &Storable, output: &mut Vec<u8>) -> bool {
        if matches!(batch.form, Form::Small(_)) && batch.sent.record_count() < FEWEST_RECORDS {
            output.extend_from_slice(&batch.sent.0);
            return false;
        }
        self.store(&[batch], 0, batch.sent.max_timestamp(), output);
        true
    }
}

impl Storable {
    /// Undoes [`Coder::relay`]. Of a batch that `is_stored`, only the framing is checked, and [`Storable::sent`] is lost.
    pub fn relayed(bytes: Bytes, is_stored: bool, reader: &mut BatchReader) -> Result<Storable, BatchError> {
        let mut rest = bytes.clone();
        let mut next = || Batch::split_from(&mut rest)?.ok_or(BatchError::Corrupt("it is cut short"));
        let first = next()?;
        if !is_stored {
            let mut validation = Validation::begin(reader, &first, usize::MAX)?;
            while validation.step(reader)? == Progress::Unfinished {}
            return Ok(validation.finish());
        }
        let mut size = first.0.len();
        while size < bytes.len() {
            size += next()?.0.len();
        }
        Ok(Storable { sent: first, form: Form::Recoded(bytes[..].into()), footprint: 0 })
    }
}
