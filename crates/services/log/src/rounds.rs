//! Reads the connections of many light producers in rounds, and not whenever one of their requests comes.
//!
//! Those requests would only wait for the next flush. Left in its socket until then, a connection's five take one
//! read and no wake-up. `journal/small-requests.md` has the measurements.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use tokio::sync::{Notify, oneshot};
use weir_runtime::{Moment, faults::reached};

use crate::{broker::Broker, census, census::Census, staging::Haste};

/// About a millisecond's work.
const CONNECTIONS_A_TURN: usize = 32;
/// A connection that is throttled, or finds no room, holds the others up for no longer.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// Two timers for one beat may fire this far apart.
const SLACK: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Rounds {
    /// Of the [light](crate::pace::Pace) connections.
    pub census: Census,
    waiting: RefCell<Vec<oneshot::Sender<Turn>>>,
    has_waiting: Notify,
    /// When the next round begins, or when the one under way did.
    due: Cell<Option<Moment>>,
    ended: Notify,
}

/// A connection holds this while it reads what has come. The next ones are woken once all that share it have dropped it.
pub(crate) type Turn = Rc<oneshot::Sender<()>>;

impl Rounds {
    /// Waits for the caller's turn in the next round.
    pub async fn wait_for_next(&self) -> Option<Turn> {
        let (sender, turn) = oneshot::channel();
        self.waiting.borrow_mut().push(sender);
        self.has_waiting.notify_one();
        turn.await.ok()
    }

    /// Waits for the end of a round that is under way or about to begin, so that one flush takes all of it.
    pub async fn wait_for_end(&self, now: Moment) {
        if self.due.get().is_some_and(|due| due <= now + SLACK) {
            self.ended.notified().await;
        }
    }

    /// It divides the flush period, so that each beat has a round.
    fn period(&self, now: Moment, flush_period: Duration) -> Duration {
        let (wanted_ms, flush_ms) =
            (census::gap_for(self.census.connections(now)).as_millis(), flush_period.as_millis());
        let divisor = (wanted_ms.max(2 * SLACK.as_millis())..flush_ms).find(|&ms| flush_ms.is_multiple_of(ms));
        divisor.map_or(flush_period, |ms| Duration::from_millis(ms as u64))
    }
}

pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, rounds, cadence, staging, .. } = &*broker;
    loop {
        rounds.has_waiting.notified().await;
        let period = rounds.period(host.now(), cadence.period());
        // The last round's flush needs some time, and until it is answered most of these clients send nothing.
        // What is relayed must reach its leaders before their beat.
        let lead = if broker.relay.is_in_use() { period / 4 } else { Duration::ZERO };
        let due = host.now() + (host.tick_from(host.now() + period / 4 + lead, period) - host.now() - lead);
        rounds.due.set(Some(due));
        host.sleep_until(due).await;
        reached("log-reads-in-rounds");
        let mut waiting = rounds.waiting.take().into_iter().peekable();
        while waiting.peek().is_some() {
            let (turn, over) = oneshot::channel();
            let turns = std::iter::repeat_n(Rc::new(turn), CONNECTIONS_A_TURN);
            turns.zip(&mut waiting).for_each(|(turn, connection)| _ = connection.send(turn));
            _ = host.timeout(LONGEST_TURN, over).await;
        }
        rounds.due.set(None);
        rounds.ended.notify_waiters();
        if period == cadence.period() && lead.is_zero() {
            staging.hasten(Haste::Quiet);
        }
    }
}
