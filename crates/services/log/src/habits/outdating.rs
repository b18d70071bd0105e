//! Spares clients the refusal of requests that only look [held up](weir_catalog::log::Late). No safety rests on this.
//!
//! A client has a connection to each broker, and the catalog cannot tell that they are one client's. So when it deletes
//! a topic at the controller and makes it again, its others are *outdated*. Java's client then asks again on a new
//! connection, but librdkafka reports a failure. It does replace, without a word, a connection that is closed while idle.
//!
//! So the broker closes an outdated connection once it has been [`QUIET`], and the creation is answered only after that.
//! A connection that is used meanwhile stays: its client is not waiting for that answer, and closing could hit a request.

use std::{cell::Cell, time::Duration};

use futures::future::OptionFuture;
use weir_runtime::{Host, Moment};

use super::{Habits, Purpose, Software};
use crate::{api::Line, broker::Broker};

/// No round number, which a client that polls might have as its period.
const QUIET: Duration = Duration::from_millis(270);
/// By then the other brokers have heard that a topic was made again, and have closed what that outdates.
pub(crate) const CLOSED_EVERYWHERE: Duration = Duration::from_millis(700);

impl Habits {
    pub fn note_all_answered(&self, host: &Host) {
        if self.latest_purpose.take() > Purpose::FindingBrokers {
            self.is_outdated.set(false);
        }
        if self.may_be_closed() {
            self.idle_since.set(Some(host.now()));
            self.news.notify_one();
        }
    }

    fn may_be_closed(&self) -> bool {
        match (self.software.get(), self.purpose.get()) {
            // sarama does not notice, so its next request would fail, whatever that is.
            (Some(Software::Sarama), _) | (_, Purpose::Working) => false,
            // These may not notice either, but their next try to delete records would be refused anyway.
            (None | Some(Software::KafkaPython), purpose) => purpose == Purpose::Trimming,
            // It may be a producer that has yet to send, and kcat ends once it has lost a connection to each broker.
            (Some(Software::Librdkafka), purpose) => purpose > Purpose::FindingBrokers,
            (Some(Software::Confluent | Software::Aiokafka), _) => true,
        }
    }

    /// Waits until the connection is to be closed.
    pub async fn outdating(&self, broker: &Broker, line: &Cell<Line>) {
        let mut known = None;
        while !self.has_worked() {
            let remaking = broker.view.borrow().layout.last_remaking;
            if std::mem::replace(&mut known, remaking) != remaking && remaking.is_some_and(|it| line.get().precedes(it))
            {
                // One connection has to stay. librdkafka starts over if it loses them all, and its next call may hang.
                self.is_outdated.set(!broker.view.borrow().is_controller());
            }
            let due = self.closes_at();
            if due.is_some_and(|due| due <= broker.host.now()) {
                return;
            }
            tokio::select! {
                biased;
                () = broker.surveyed.notified() => {}
                () = self.news.notified() => {}
                Some(()) = OptionFuture::from(due.map(|due| broker.host.sleep_until(due))) => {}
            }
        }
        std::future::pending().await
    }

    fn closes_at(&self) -> Option<Moment> {
        self.idle_since.get().filter(|_| self.is_outdated.get()).map(|since| since + QUIET)
    }
}
