use std::time::Duration;

use weir_runtime::Moment;

/// Long enough that a snapshot, or a wait for a core, does not fill half of it.
const PERIOD: Duration = Duration::from_secs(1);
/// After this much work it counts as saturated until the period shows otherwise, or windows would grow meanwhile.
const SUSPICIOUS: Duration = Duration::from_millis(150);
/// A slow worker also rests now and then, as when it waits for a barrier.
const MEMORY: Duration = Duration::from_secs(4);

/// Whether this worker is what holds the job back: for most of the time, it has records that it is free to work on.
#[derive(Debug, Default)]
pub(super) struct Saturation {
    period_began: Moment,
    working_since: Option<Moment>,
    worked_for: Duration,
    saturated_until: Moment,
}

impl Saturation {
    /// Notes whether there is such work from `now` on, and says whether the worker has lately been saturated.
    pub fn observe(&mut self, now: Moment, has_work: bool) -> bool {
        if let Some(since) = std::mem::replace(&mut self.working_since, has_work.then_some(now)) {
            self.worked_for += now - since;
        }
        let period = now - self.period_began;
        if period >= PERIOD {
            if std::mem::take(&mut self.worked_for) >= period / 2 {
                self.saturated_until = now + MEMORY;
            }
            self.period_began = now;
        }
        now < self.saturated_until || self.worked_for >= SUSPICIOUS
    }
}
