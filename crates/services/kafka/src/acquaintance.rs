//! What a process learns of an outside cluster, and keeps from one generation of the job to the next.
//!
//! A limit that is too short for a slow broker would be run into for ever. One that grew with each failure would be too
//! long after an outage. So a broker that has run into a limit is *timed*, and its limits grow only by what that shows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::Address;

use crate::client::describing;
use crate::{Client, Error, Metadata};

/// By then Apache Kafka has closed the connection as idle, unless it is told otherwise.
pub(crate) const LONGEST_ANSWER: Duration = Duration::from_secs(600);
/// A broker that logs in and answers so quickly needs no more than the usual limits.
const PROMPT: Duration = Duration::from_millis(250);
const TIMING_PERIOD: Duration = Duration::from_secs(2);

/// The brokers that a cluster last listed. A process that starts anew can find it by them, if those that are configured
/// have retired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBrokers {
    /// Through which it was found. Others may be meant to lead to another copy of the cluster.
    configured: Vec<Address>,
    listed: Vec<Address>,
}

pub(crate) struct Acquaintance {
    brokers: RefCell<KnownBrokers>,
    /// The brokers that are being timed, and how long each takes to log in and answer.
    delays: RefCell<BTreeMap<Address, Duration>>,
}

impl Acquaintance {
    pub fn new(configured: Vec<Address>) -> Acquaintance {
        Acquaintance { brokers: KnownBrokers { configured, listed: Vec::new() }.into(), delays: RefCell::default() }
    }

    pub fn listed(&self) -> Vec<Address> {
        self.brokers.borrow().listed.clone()
    }

    pub fn note_listed(&self, brokers: &[Address]) {
        self.brokers.borrow_mut().listed = brokers.to_vec();
    }
}

impl Client {
    /// What to keep for [`Client::recall`].
    pub fn known_brokers(&self) -> KnownBrokers {
        self.acquaintance.as_ref().map(|it| it.brokers.borrow().clone()).unwrap_or_default()
    }

    /// Has a client of an outside cluster turn to `known` whenever all of its own brokers have failed.
    pub fn recall(&self, known: &KnownBrokers) {
        if let Some(own) = self.acquaintance.as_ref().filter(|it| it.brokers.borrow().configured == known.configured) {
            own.note_listed(&known.listed);
        }
    }

    /// Until it has found its cluster, an answer that lacks the topic may be a stranger's. It would be asked first for ever.
    pub(crate) fn turn_from(&self, stranger: &Metadata) {
        if let Some(acquaintance) = self.acquaintance.as_ref().filter(|_| self.cluster_id().is_none()) {
            self.start_over(acquaintance.brokers.borrow().configured.clone());
            stranger.brokers.iter().for_each(|broker| self.suspect(broker));
        }
    }

    /// Gives up on `work` with `broker` after `limit`, and as much more as that broker has been seen to need.
    pub(crate) async fn within<T>(
        &self,
        broker: &Address,
        limit: Duration,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let delay = self.acquaintance.as_ref().and_then(|it| it.delays.borrow().get(broker).copied());
        self.host.timeout(limit + 2 * delay.unwrap_or_default(), work).await.unwrap_or_else(|_| {
            if let Some(acquaintance) = &self.acquaintance
                && !acquaintance.delays.borrow().contains_key(broker)
            {
                acquaintance.delays.borrow_mut().insert(broker.clone(), Duration::ZERO);
                self.host.spawn(self.clone().keep_timing(broker.clone())).detach();
            }
            Err(Error::unanswered("the broker is silent"))
        })
    }

    /// How much longer than usual a question may take, which can be several to the slowest broker.
    pub(crate) fn allowance(&self) -> Duration {
        8 * self.acquaintance.as_ref().and_then(|it| it.delays.borrow().values().copied().max()).unwrap_or_default()
    }

    /// Ends once `broker` is prompt, or does not answer at all.
    async fn keep_timing(self, broker: Address) {
        let delays = &self.acquaintance.as_ref().expect("only outside brokers are timed").delays;
        let mut before = Duration::ZERO;
        loop {
            let greet = async { self.connect(&broker).await?.call(&describing(&[])).await };
            let began = self.host.now();
            let outcome = self.host.timeout(LONGEST_ANSWER, greet).await;
            let took = self.host.now() - began;
            if !matches!(outcome, Ok(Ok(_))) || took < PROMPT {
                break;
            }
            // One long wait may have been an outage, or this process's own pause.
            delays.borrow_mut().insert(broker.clone(), took.min(before));
            before = took;
            self.host.sleep(TIMING_PERIOD).await;
        }
        delays.borrow_mut().remove(&broker);
    }
}
