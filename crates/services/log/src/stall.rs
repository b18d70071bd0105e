//! A broker that alone cannot write has its partitions led by others.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::messages::{ApiVersionsRequest, ApiVersionsResponse};
use weir_catalog::{health::Quarantine, log};
use weir_health::timeouts::{STALL, STALL_FACTOR};
use weir_kafka::Connection;
use weir_runtime::Moment;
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
    while is_stuck() {
        let mut others =
            Vec::from_iter(broker.view.borrow().layout.serving().filter(|it| it.session != meta.session()).cloned());
        others.sort_by_cached_key(|_| host.random());
        // If they take any sizeable part of the wait, all stores are slow, and this flush is just unlucky.
        let patience = (host.now() - began + STALL / 2) / STALL_FACTOR;
        let trials =
            others.iter().take(ASKED_BROKERS).map(|it| host.timeout(patience + LOOK, can_write(broker, it, patience)));
        if join_all(trials).await.into_iter().any(|it| it.is_ok_and(|can| can)) {
            // An outage of all stores may just have ended.
            host.sleep(STALL / 2).await;
            return is_stuck();
        }
        host.sleep(LOOK).await;
    }
    false
}

async fn can_write(Broker { host, meta, .. }: &Broker, other: &log::Broker, patience: Duration) -> bool {
    let Ok(mut connection) = Connection::open_within(host, &other.address, meta.realm()).await else { return false };
    let request = ApiVersionsRequest::default().with_unknown_tagged_field(TRIAL_TAG, Bytes::new());
    let response = host.timeout(patience, connection.call_in(TRIAL_VERSION, &request)).await;
    response.is_ok_and(|it| it.is_ok_and(|it| it.unknown_tagged_fields.contains_key(&TRIAL_TAG)))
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
