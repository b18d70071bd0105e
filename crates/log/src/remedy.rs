//! Taking a machine with slow links out of the way of producers.
//!
//! A producer has at most five batches under way to a partition, so with small batches any delay limits its rate. A flush
//! waits for this broker's links, for the voters' leader's, and for those of each store with a copy. When small flushes
//! keep a producer waiting, whichever of these is much slower than its peers is replaced. The flusher sees to the stores.

use std::{cell::Cell, rc::Rc, time::Duration};

use tokio::sync::Notify;
use weir_catalog::log::SetFar;
use weir_meta::{Comparison, Voters};
use weir_runtime::{Backoff, faults::reached};

use crate::broker::Broker;

const PAUSE: Duration = Duration::from_secs(1);
/// How many comparisons in a row must agree before anything moves. The first includes the time to connect.
const TO_LEAVE: u32 = 3;
/// More, so that links which come and go do not move the partitions each time.
const TO_RETURN: u32 = 10;
/// After each remedy, in case it does not help.
const RESTS: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(320));

/// Whether a slow, small flush has held up a producer since this was last looked at.
#[derive(Default)]
pub(crate) struct Strain {
    is_felt: Cell<bool>,
    began: Notify,
}

impl Strain {
    pub fn note(&self) {
        self.is_felt.set(true);
        self.began.notify_waiters();
    }
}

/// Sends nothing while there is no strain, and this broker leads as usual.
pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, meta, strain, .. } = &*broker;
    // An impatient request of the session would close a slow connection that they shared.
    let voters = Voters::new(host, meta.cluster(), &meta.identity().voters);
    let mut rests = RESTS;
    loop {
        while !strain.is_felt.take() {
            strain.began.notified().await;
        }
        let Some(Comparison { is_far, far_leader, .. }) = lasting_fault(&broker, &voters).await else { continue };
        if is_far {
            reached("log-hands-over");
            tracing::warn!("handing over all partitions: this machine's links are much slower than the others'");
            meta.execute(SetFar(true)).await;
        }
        if let Some(term) = far_leader {
            voters.ask_to_make_way(term).await;
        }
        host.sleep(rests.next_pause()).await;
        if is_far {
            until_near(&broker, &voters).await;
            tracing::info!("taking partitions again");
            meta.execute(SetFar(false)).await;
        }
    }
}

/// What several comparisons in a row have found to be far, if anything, while the strain went on.
async fn lasting_fault(broker: &Broker, voters: &Voters) -> Option<Comparison> {
    let mut agreed = None;
    for _ in 0..TO_LEAVE {
        broker.host.sleep(PAUSE).await;
        if !broker.strain.is_felt.take() {
            return None;
        }
        let found = voters.compare_distances().await;
        let agreed = agreed.get_or_insert(found);
        agreed.is_far &= found.is_far;
        agreed.far_leader.take_if(|term| found.far_leader != Some(*term));
        if !agreed.is_far && agreed.far_leader.is_none() {
            return None;
        }
    }
    agreed
}

async fn until_near(broker: &Broker, voters: &Voters) {
    let mut in_a_row = 0;
    while in_a_row < TO_RETURN {
        broker.host.sleep(PAUSE).await;
        in_a_row = if voters.compare_distances().await.is_near { in_a_row + 1 } else { 0 };
    }
}
