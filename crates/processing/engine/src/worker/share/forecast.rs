//! Output shows only at a commit, so sources may let records gather until shortly before the next barrier.

use std::cell::Cell;
use std::time::Duration;

use weir_runtime::Moment;

use super::Share;

/// See [`Reader::gather_until`](crate::Reader::gather_until).
const LONGEST_GATHERING: Duration = Duration::from_secs(1);
/// For a barrier that comes a little early, and for the last fetch to arrive.
const MARGIN: Duration = Duration::from_millis(100);

/// When the last barrier came, and for how long the worker had been occupied by then.
#[derive(Default)]
pub(super) struct Forecast(Cell<Option<(Moment, Duration)>>);

impl Share {
    /// Takes the next epoch to be like the one whose barrier has just come.
    pub(super) fn forecast_next_barrier(&self) {
        let (now, dataflow) = (self.now(), self.dataflow.borrow());
        let occupied = self.meter.worked.get() + self.paces[0].borrow().times(now).held_back;
        let Some((began, occupied_before)) = self.forecast.0.replace(Some((now, occupied))) else { return };
        // An early barrier would take a partition for idle while its records gather, and time would pass them by.
        if dataflow.timed_sources.is_empty() && !dataflow.inputs.iter().any(|(_, input)| input.gives_append_times()) {
            let until = now + time_to_spare(now - began, occupied.saturating_sub(occupied_before));
            dataflow.inputs.iter().for_each(|(_, input)| input.gather_until(until));
        }
    }
}

/// What is left of an `epoch` after twice the time that a worker needs for the records which may have gathered.
fn time_to_spare(epoch: Duration, occupied: Duration) -> Duration {
    if 2 * occupied >= epoch {
        return Duration::ZERO;
    }
    let needed = occupied.div_f64(epoch.div_duration_f64(LONGEST_GATHERING).max(1.0));
    epoch.saturating_sub(2 * needed + MARGIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busier_a_worker_and_the_shorter_an_epoch_the_less_gathers() {
        let spare = |epoch, occupied| time_to_spare(Duration::from_millis(epoch), Duration::from_millis(occupied));
        let cases = [(10_000, 1000), (10_000, 10_000), (1000, 100), (1000, 500), (100, 0), (0, 0)];
        assert_eq!(cases.map(|(epoch, occupied)| spare(epoch, occupied).as_millis()), [9700, 0, 700, 0, 0, 0]);
    }
}
