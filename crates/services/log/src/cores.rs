//! Checks large requests' batches on other cores, once that work takes a good part of the broker's own thread.
//!
//! Nothing is decided there. A batch that is faulty, or out of the ordinary, is left to the broker's thread, which
//! [charges its client](crate::expansion) step by step.

use std::sync::Arc;

use tokio::sync::Semaphore;
use weir_kafka::{Batch, BatchReader, Progress, Storable, Validation};
use weir_runtime::{Moment, faults::reached};

use crate::{Settings, broker::Broker, budget::Budget, expansion::WORK_PER_BYTE};

/// The broker's own thread could not feed more.
const OTHER_CORES: usize = 8;
/// They are used once the checks take one part in this many of the time.
const PARTS: u32 = 4;
/// What one request may take of another core: about 10 ms, and this much memory at a time.
const MOST_WORK: usize = 16 << 20;
const MOST_READER_BYTES: usize = 8 << 20;

pub(crate) struct Cores {
    time: Budget,
    idle: Arc<Semaphore>,
}

/// What a finished [`Validation`] has found.
pub(crate) struct Checked {
    pub storable: Storable,
    pub max_timestamp: i64,
    pub largest_record_bytes: usize,
}

impl Cores {
    pub fn new(settings: &Settings) -> Cores {
        Cores { time: Budget::with_credit(settings.parallel_after), idle: Arc::new(Semaphore::new(OTHER_CORES)) }
    }

    /// Notes that the checks of a large request `began` then, and have ended `now`.
    pub fn note_checks(&self, began: Moment, now: Moment) {
        self.time.spend(now, PARTS * (now - began));
    }
}

impl From<Validation> for Checked {
    fn from(validation: Validation) -> Checked {
        let (max_timestamp, largest_record_bytes) = (validation.max_timestamp(), validation.largest_record_bytes());
        Checked { storable: validation.finish(), max_timestamp, largest_record_bytes }
    }
}

/// Checks some of `batches`, each with its limit for records, and gives the outcomes in order.
///
/// It gives none at all if the broker has time itself, or no core is idle. So no user waits here for another.
pub(crate) async fn check(
    Broker { host, meta, cores, settings, .. }: &Broker,
    batches: impl Iterator<Item = Option<(Batch, usize)>>,
) -> Vec<Option<Checked>> {
    let is_wanted = cores.time.is_spent(host.now());
    let Some(Ok(core)) = is_wanted.then(|| cores.idle.clone().try_acquire_owned()) else { return Vec::new() };
    reached("log-uses-another-core");
    let (batches, limit, version) = (Vec::from_iter(batches), settings.max_batch_bytes, meta.version());
    let work = move || {
        let (_core, mut reader, mut work_left) = (core, BatchReader::with_limit(limit), MOST_WORK);
        reader.validate_for(version);
        Vec::from_iter(batches.into_iter().map(|batch| check_if_ordinary(&mut reader, batch?, &mut work_left)))
    };
    host.compute(work).await
}

fn check_if_ordinary(
    reader: &mut BatchReader,
    (batch, max_record_bytes): (Batch, usize),
    work_left: &mut usize,
) -> Option<Checked> {
    let most_work = Some((WORK_PER_BYTE * batch.bytes().len()).min(*work_left)).filter(|&work| work > 0)?;
    let is_ordinary = |reader: &BatchReader| reader.work() <= most_work && reader.memory_bytes() <= MOST_READER_BYTES;
    let mut validation = Validation::begin(reader, &batch, max_record_bytes).ok()?;
    let mut progress = Ok(Progress::Unfinished);
    while progress == Ok(Progress::Unfinished) && is_ordinary(reader) {
        progress = validation.step(reader);
    }
    *work_left = work_left.saturating_sub(reader.work());
    (progress == Ok(Progress::Finished) && is_ordinary(reader)).then(|| validation.into())
}
