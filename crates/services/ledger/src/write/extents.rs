//! When a writer moves to a new extent.
//!
//! An extent is deleted only when all of its files have expired. With many writers, each fills one slowly, and would
//! keep far more epochs on disk than were asked for. So an extent spans only a share of the retention.

use std::cell::Cell;
use std::time::Duration;

use weir_catalog::ledger::Retention;
use weir_runtime::Moment;
use weir_store::{Appender, AppenderOptions, ExtentId};

/// The limits on an extent, however long changes are kept.
pub(crate) const EXTENTS: AppenderOptions =
    AppenderOptions { roll_bytes: 64 << 20, roll_age: Duration::from_secs(10 * 60) };
const EXTENTS_PER_RETENTION: u32 = 4;

pub(super) struct Extents {
    pub appender: Appender,
    current: Cell<Option<Use>>,
}

#[derive(Clone, Copy)]
struct Use {
    extent: ExtentId,
    since: Moment,
    epochs: u32,
}

impl Extents {
    pub fn new(appender: Appender) -> Self {
        Self { appender, current: Cell::new(None) }
    }

    /// Notes that another epoch was prepared, and which extent it wrote to last, if it wrote at all.
    pub fn roll_if_due(&self, written: Option<ExtentId>, retention: Retention, now: Moment) {
        let continued = self.current.take().filter(|current| written.is_none_or(|extent| extent == current.extent));
        let Some(mut current) = continued.or(written.map(|extent| Use { extent, since: now, epochs: 0 })) else {
            return;
        };
        current.epochs += 1;
        let has_many = retention.epochs.is_some_and(|kept| current.epochs >= kept.div_ceil(EXTENTS_PER_RETENTION));
        if has_many || now - current.since >= retention.duration / EXTENTS_PER_RETENTION {
            self.appender.abandon(current.extent);
        } else {
            self.current.set(Some(current));
        }
    }
}
