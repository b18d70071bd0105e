//! What a worker tells of its load. All of it is counted by the batch, and rides on an answer to a poll now and then.

use std::cell::Cell;
use std::time::Duration;

use weir_runtime::Moment;

use super::Share;
use crate::protocol::Gauges;
use crate::report::shortened;

const PERIOD: Duration = Duration::from_millis(1500);
/// Below this share, a key is the most frequent of a sample by mere chance.
const LEAST_HOT_SHARE: f32 = 0.03;
const LONGEST_KEY_BYTES: usize = 100;

#[derive(Default)]
pub(super) struct Meter {
    pub worked: Cell<Duration>,
    due_at: Cell<Moment>,
}

impl Meter {
    pub fn add_work(&self, took: Duration) {
        self.worked.set(self.worked.get() + took);
    }
}

impl Share {
    pub(super) fn gauges_if_due(&self) -> Option<Gauges> {
        let now = Some(self.now()).filter(|now| *now >= self.meter.due_at.get())?;
        self.meter.due_at.set(now + PERIOD);
        let dataflow = self.dataflow.borrow();
        let hottest = dataflow.edges.iter().map(|edge| {
            let (key, share) = edge.hottest_key().filter(|(_, share)| *share >= LEAST_HOT_SHARE)?;
            edge.is_well_sampled().then(|| (shortened(&key, LONGEST_KEY_BYTES).to_owned(), share))
        });
        Some(Gauges {
            at: now.since_start(),
            worked: self.meter.worked.get(),
            computed: self.context.computed(),
            stalled: self.context.stalled(),
            records: dataflow.outline.chart.records(),
            stages: self.paces.iter().map(|pace| pace.borrow().times(now)).collect(),
            hottest_keys: hottest.collect(),
        })
    }
}
