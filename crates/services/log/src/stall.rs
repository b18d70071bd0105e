//! A broker that alone cannot write has its partitions led by others.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::{ApiVersionsRequest, ApiVersionsResponse};
use weir_catalog::job::LatestCheckpoint;
use weir_catalog::{health::Quarantine, log};
use weir_health::timeouts::{STALL, STALL_FACTOR};
use weir_kafka::Connection;
use weir_runtime::{Moment, faults::planted};
use weir_security::Caller;
use weir_store::Store;

use crate::{broker::Broker, door::Guest};

const LOOK: Duration = Duration::from_secs(1);
const ASKED_BROKERS: usize = 4;
/// The field with which a broker asks another for a small write, and the first version of the request that can have it.
const TRIAL_TAG: i32 = 22_370;
const TRIAL_VERSION: i16 = 3;

/// Has its machine left out for as long as a flush is stuck, while other brokers can write.
pub(crate) async fn watch(broker: Rc<Broker>) {
    let Broker { host, meta, .. } = &*broker;
    loop {
        host.tick(LOOK).await;
        let Some(began) = broker.waiting_since().filter(|began| host.now() - *began >= 2 * LOOK) else {
            continue;
        };
        // A large flush may just be slow. A small write, on connections that do not have to carry it, is not.
        let store = Store::new(host.clone(), meta.clone());
        let is_at_fault = tokio::select! {
            biased;
            () = store.probe(), if broker.clock.is_set() => false,
            is_stuck = is_stuck_alone(&broker, began) => is_stuck,
        };
        drop(store);
        if !is_at_fault {
            host.sleep(STALL / 2).await;
        } else {
            tracing::warn!("this machine is left out, because its broker cannot write though others can");
            let machines = [meta.identity().machine.clone()].into();
            meta.execute(Quarantine { machines, ..Quarantine::default() }).await;
        }
    }
}

/// Waits until the flush that `began` then has ended, or has stalled though another broker could write.
async fn is_stuck_alone(broker @ Broker { host, meta, .. }: &Broker, began: Moment) -> bool {
    let is_stuck = || broker.waiting_since() == Some(began);
    host.sleep(STALL / 2).await;
    let mut known = None;
    while is_stuck() {
        let mut others =
            Vec::from_iter(broker.view.borrow().layout.serving().filter(|it| it.session != meta.session()).cloned());
        others.sort_by_cached_key(|_| host.random());
        // If they take any sizeable part of the wait, all stores are slow, and this flush is just unlucky.
        let patience = (host.now() - began + STALL / 2) / STALL_FACTOR;
        let answers = join_all(others.iter().take(ASKED_BROKERS).map(|it| can_write(broker, it, patience))).await;
        let mut can_others_write = answers.contains(&Some(true));
        // Whatever keeps it from the stores may keep it from the other brokers too.
        if !answers.is_empty() && answers.iter().all(Option::is_none) && !planted("stuck-broker-only-asks-others") {
            let written = (meta.query(LatestCheckpoint).await, total_of_ends(broker).await);
            can_others_write = *known.get_or_insert(written) != written;
        } else {
            known = None;
        }
        if can_others_write {
            // An outage of all stores may just have ended.
            host.sleep(STALL / 2).await;
            return is_stuck();
        }
        host.sleep(LOOK).await;
    }
    false
}

/// It changes with every flush of any broker.
async fn total_of_ends(broker: &Broker) -> i64 {
    broker.meta.query(log::Survey).await.1.iter().fold(0, |total, bounds| total.wrapping_add(bounds.end))
}

/// Gives nothing if there is no connection to be had.
async fn can_write(Broker { host, meta, .. }: &Broker, other: &log::Broker, patience: Duration) -> Option<bool> {
    let (opening, deadline) =
        (Connection::open_within(host, &other.address, meta.realm()), host.now() + patience + LOOK);
    let mut connection = host.timeout(patience + LOOK, opening).await.ok()?.ok()?;
    let request = ApiVersionsRequest::default().with_unknown_tagged_field(TRIAL_TAG, Bytes::new());
    let response = host.timeout(patience.min(deadline - host.now()), connection.call_in(TRIAL_VERSION, &request)).await;
    Some(response.is_ok_and(|it| it.is_ok_and(|it| it.unknown_tagged_fields.contains_key(&TRIAL_TAG))))
}

/// If another broker's `request` asks for a small write, makes it, and says so in the `response`.
pub(crate) async fn try_write_if_asked(
    Broker { host, store, clock, .. }: &Broker,
    guest: &Guest,
    request: &ApiVersionsRequest,
    response: ApiVersionsResponse,
) -> ApiVersionsResponse {
    let is_asked = request.unknown_tagged_fields.contains_key(&TRIAL_TAG) && matches!(guest.caller, Caller::Trusted);
    match is_asked && clock.is_set() && host.timeout(STALL, store.probe()).await.is_ok() {
        true => response.with_unknown_tagged_field(TRIAL_TAG, Bytes::new()),
        false => response,
    }
}
