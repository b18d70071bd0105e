//! Output shows only at a commit, so records may gather until shortly before the next barrier, and no longer.
//!
//! What still lies in a sender at the barrier is worked through stage by stage, and each stage waits for the slowest
//! worker. See `journal/short-checkpoints.md`.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use weir_runtime::Moment;
use weir_runtime::faults::reached;

use super::Share;
use crate::protocol::Stage;

/// See [`Reader::gather_until`](crate::Reader::gather_until).
const LONGEST_GATHERING: Duration = Duration::from_secs(1);
/// For a barrier that comes a little early, and for the last fetch to arrive.
const MARGIN: Duration = Duration::from_millis(100);
/// A long alignment shows that some other worker is slower than this one. It gets this many times as long to catch up.
const LEAD_PER_ALIGNMENT: u32 = 4;
/// A flush costs a message to each peer, so it has to take this much work out of the alignment.
const WORK_IN_A_FLUSH: Duration = Duration::from_millis(3);
const WORK_IN_A_MESSAGE: Duration = Duration::from_micros(200);
/// For the stages that [need it](crate::exchange::Exchange::needs_flushing) all through an epoch.
const FLUSH_PERIOD: Duration = Duration::from_millis(500);
const SHORTEST_FLUSH_PERIOD: Duration = Duration::from_millis(50);
/// With less work in an epoch than so many flushes are worth, the barrier is quick anyway.
const LEAST_FLUSHES: u32 = 4;

#[derive(Default)]
pub(super) struct Forecast {
    last_barrier: Cell<Option<Tally>>,
    /// From when, and how often, to flush before the next barrier.
    flushes: Cell<Option<(Moment, Duration)>>,
    pub last_alignment: Cell<Duration>,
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
        let lead = LEAD_PER_ALIGNMENT * self.forecast.last_alignment.get();
        let until = at + time_to_spare(at - last.at, occupied.saturating_sub(last.occupied)).saturating_sub(lead);
        // An early barrier would take a partition for idle while its records gather, and time would pass them by.
        if dataflow.timed_sources.is_empty() && !dataflow.inputs.iter().any(|(_, input)| input.gives_append_times()) {
            dataflow.inputs.iter().for_each(|(_, input)| input.gather_until(until));
        }
        let period = flush_period(at - last.at, received - last.received, self.exchange.borrow().peer_count());
        self.forecast.flushes.set(period.map(|period| (until, period)));
    }

    /// Has the receivers work through the epoch's records before its barrier comes.
    pub(super) async fn keep_flushing(&self) -> Infallible {
        let (host, flushes) = (&self.context.environment.host, &self.forecast.flushes);
        loop {
            self.stirred.notified().await;
            let regular = host.tick_from(self.now() + FLUSH_PERIOD / 2, FLUSH_PERIOD);
            let early = flushes.get().map(|(from, period)| from.max(self.now()) + period);
            host.sleep_until(early.map_or(regular, |early| early.min(regular))).await;
            let expects_barrier =
                flushes.get().is_some_and(|(from, _)| from < self.now()) && self.closing.get().is_none();
            if expects_barrier {
                reached("records-go-ahead-of-their-barrier");
            }
            let dataflow = self.dataflow.borrow();
            for stage in (1..=dataflow.last_stage().0).map(Stage) {
                if expects_barrier || self.exchange.borrow().needs_flushing(stage) {
                    self.pack_parcels(&dataflow, Some(stage));
                    self.exchange.borrow_mut().flush(stage);
                    self.context.waker.wake();
                }
            }
        }
    }
}

/// How often to flush to so many `peers`, if the records that a worker receives in an `epoch` are so much `work`.
fn flush_period(epoch: Duration, work: Duration, peers: usize) -> Option<Duration> {
    let worth = WORK_IN_A_FLUSH.max(WORK_IN_A_MESSAGE * peers as u32);
    (work >= LEAST_FLUSHES * worth).then(|| epoch.mul_f64(worth.div_duration_f64(work)).max(SHORTEST_FLUSH_PERIOD))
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
        let period = |(epoch, work)| flush_period(Duration::from_millis(epoch), Duration::from_millis(work), 4);
        let cases = [(1000, 0), (1000, 11), (1000, 12), (1000, 60), (1000, 1000), (10_000, 96), (0, 100)];
        let expected = [None, None, Some(250), Some(50), Some(50), Some(312), Some(50)];
        assert_eq!(cases.map(|case| period(case).map(|it| it.as_millis())), expected);
        assert_eq!(
            flush_period(Duration::from_secs(1), Duration::from_millis(64), 40),
            Some(Duration::from_millis(125))
        );
    }
}
