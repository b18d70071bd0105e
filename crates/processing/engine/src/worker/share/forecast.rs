//! Output shows only at a commit, so records may gather until shortly before the next barrier, and no longer.
//!
//! What still lies in a sender at the barrier is worked through stage by stage, and each stage waits for the slowest
//! worker. See `journal/where-the-time-goes.md`.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::Notify;
use weir_runtime::Moment;
use weir_runtime::faults::reached;

use super::Share;
use crate::protocol::Stage;

/// See [`Reader::gather_until`](crate::Reader::gather_until).
const LONGEST_GATHERING: Duration = Duration::from_secs(1);
/// For a barrier that comes a little early, and for the last fetch to arrive.
const MARGIN: Duration = Duration::from_millis(100);
/// A flush costs a message to each peer, so it has to take this much work out of the alignment.
const WORK_IN_A_FLUSH: Duration = Duration::from_millis(3);
const SHORTEST_FLUSH_PERIOD: Duration = Duration::from_millis(50);
/// With less work in an epoch than so many flushes are worth, the barrier is quick anyway.
const LEAST_FLUSHES: u32 = 4;

#[derive(Default)]
pub(super) struct Forecast {
    last_barrier: Cell<Option<Tally>>,
    /// From when, and how often, to flush before the next barrier.
    flushes: Cell<Option<(Moment, Duration)>>,
    changed: Notify,
}

/// What a worker had done by some moment.
#[derive(Clone, Copy)]
struct Tally {
    at: Moment,
    occupied: Duration,
    /// The time spent in the stages behind an exchange.
    received: Duration,
}

impl Share {
    /// Takes the next epoch to be like the one whose barrier has just come.
    pub(super) fn forecast_next_barrier(&self) {
        let (at, dataflow) = (self.now(), self.dataflow.borrow());
        let occupied = self.meter.worked.get() + self.paces[0].borrow().times(at).held_back;
        let received = self.paces[1..].iter().map(|pace| pace.borrow().times(at).busy).sum();
        let Some(last) = self.forecast.last_barrier.replace(Some(Tally { at, occupied, received })) else { return };
        let until = at + time_to_spare(at - last.at, occupied.saturating_sub(last.occupied));
        // An early barrier would take a partition for idle while its records gather, and time would pass them by.
        if dataflow.timed_sources.is_empty() && !dataflow.inputs.iter().any(|(_, input)| input.gives_append_times()) {
            dataflow.inputs.iter().for_each(|(_, input)| input.gather_until(until));
        }
        self.forecast.flushes.set(flush_period(at - last.at, received - last.received).map(|period| (until, period)));
        self.forecast.changed.notify_one();
    }

    /// Has the receivers work through the epoch's records before its barrier comes.
    pub(super) async fn keep_ahead_of_barriers(&self) -> Infallible {
        loop {
            self.exchange.borrow_mut().expects_barrier = false;
            tokio::select! {
                biased;
                () = self.forecast.changed.notified() => {}
                never = self.flush_as_forecast() => return never,
            }
        }
    }

    async fn flush_as_forecast(&self) -> Infallible {
        let Some((from, period)) = self.forecast.flushes.get() else { return std::future::pending().await };
        let host = &self.context.environment.host;
        host.sleep_until(from).await;
        self.exchange.borrow_mut().expects_barrier = true;
        loop {
            host.sleep(period).await;
            if self.closing.get().is_none() {
                reached("records-go-ahead-of-their-barrier");
                let dataflow = self.dataflow.borrow();
                (1..=dataflow.last_stage().0).for_each(|stage| self.flush(&dataflow, Stage(stage)));
            }
        }
    }
}

/// How often to flush, if the records that a worker receives in an `epoch` are so much `work`.
fn flush_period(epoch: Duration, work: Duration) -> Option<Duration> {
    (work >= LEAST_FLUSHES * WORK_IN_A_FLUSH)
        .then(|| epoch.mul_f64(WORK_IN_A_FLUSH.div_duration_f64(work)).max(SHORTEST_FLUSH_PERIOD))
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

    #[test]
    fn only_a_worker_with_much_to_do_flushes_before_the_barrier() {
        let period = |(epoch, work)| flush_period(Duration::from_millis(epoch), Duration::from_millis(work));
        let cases = [(1000, 0), (1000, 11), (1000, 12), (1000, 60), (1000, 1000), (10_000, 96), (0, 100)];
        let expected = [None, None, Some(250), Some(50), Some(50), Some(312), Some(50)];
        assert_eq!(cases.map(|case| period(case).map(|it| it.as_millis())), expected);
    }
}
