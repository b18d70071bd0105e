//! Which reads may wait for a bucket that fails them.
//!
//! A caller that waits holds what others need for reading from the stores. So of the reads that fail, only one for each
//! object goes on, as its *trial*. A failure says nothing of other objects until many have failed and none has been read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tokio::sync::{Semaphore, SemaphorePermit, TryAcquireError};
use weir_catalog::extents::ExtentId;
use weir_runtime::faults::planted;

/// With the scouts, they take half of the places that a broker has for one user's reads.
const MOST_TRIALS: usize = 8;
/// So many reads that fail with no success between them show an outage.
const OUTAGE_FAILURES: u32 = 8;
/// So many new reads at a time are let through in an outage. The first that succeeds ends it.
const MOST_SCOUTS: usize = 8;

pub(crate) struct Trials {
    /// Each with whether the bucket has let some other object be read since.
    objects: RefCell<BTreeMap<ExtentId, bool>>,
    /// How many reads have failed since a request last succeeded.
    failures: Cell<u32>,
    scouts: Semaphore,
}

/// The right to go on with a read that is failing.
pub(crate) struct Trial<'a>(&'a Trials, ExtentId);

impl Default for Trials {
    fn default() -> Trials {
        Trials { objects: RefCell::default(), failures: Cell::new(0), scouts: Semaphore::new(MOST_SCOUTS) }
    }
}

impl Trials {
    /// Fails if a read of `objects` should give up without a request. Keep the result for as long as it lasts.
    pub fn admit(
        &self,
        mut objects: impl Iterator<Item = ExtentId>,
    ) -> Result<Option<SemaphorePermit<'_>>, TryAcquireError> {
        let is_general = planted("one-object-stands-for-the-bucket") && self.are_under_way();
        if is_general || objects.any(|object| self.objects.borrow().contains_key(&object)) {
            return Err(TryAcquireError::NoPermits);
        }
        (self.failures.get() >= OUTAGE_FAILURES).then(|| self.scouts.try_acquire()).transpose()
    }

    /// Notes that a read is failing on `object`. It gives up unless it gets a trial.
    pub fn note_failure(&self, object: ExtentId) -> Option<Trial<'_>> {
        self.failures.update(|count| count.saturating_add(1));
        let mut objects = self.objects.borrow_mut();
        (objects.len() < MOST_TRIALS && !objects.contains_key(&object)).then(|| {
            objects.insert(object, false);
            Trial(self, object)
        })
    }

    pub fn note_success(&self) {
        self.failures.set(0);
    }

    pub fn are_under_way(&self) -> bool {
        !self.objects.borrow().is_empty()
    }

    /// Whether some read fails, and nothing shows that only its object is at fault.
    pub fn is_bucket_in_doubt(&self) -> bool {
        self.objects.borrow().values().any(|has_read_another| !has_read_another)
    }
}

impl Trial<'_> {
    pub fn note_other_read(&self) {
        self.0.objects.borrow_mut().insert(self.1, true);
        self.0.note_success();
    }
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        self.0.objects.borrow_mut().remove(&self.1);
    }
}
