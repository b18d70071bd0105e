//! A broker that alone cannot write has its partitions led by others.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::health::Quarantine;
use weir_catalog::job::LatestCheckpoint;
use weir_catalog::settings::ReadSettings;
use weir_health::timeouts::{STALL, STALL_FACTOR};
use weir_runtime::Moment;
use weir_store::Store;

use crate::broker::Broker;

const LOOK: Duration = Duration::from_secs(1);

/// Has its machine left out for as long as a flush is stuck, while the job's checkpoints show that others can write.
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
            () = store.probe() => false,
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

/// Waits until the flush that `began` then has ended, or has stalled though one checkpoint followed another on time.
///
/// One is enough, since a worker of this machine may well hold up the next.
async fn is_stuck_alone(broker @ Broker { host, meta, .. }: &Broker, began: Moment) -> bool {
    let Some(settings) = meta.query(ReadSettings).await else { return false };
    let (mut latest, mut changed_at) = (meta.query(LatestCheckpoint).await, None);
    let watched_from = host.now();
    loop {
        latest = meta.watch(LatestCheckpoint, &latest).await;
        let now = host.now();
        if broker.waiting_since() != Some(began) {
            return false;
        }
        // If checkpoints are late by any sizeable part of the wait, all stores are slow, and this flush is just unlucky.
        let is_on_time = |at: Moment| now - at <= settings.interval + (now - began) / STALL_FACTOR;
        if changed_at.replace(now).is_some_and(is_on_time) {
            host.sleep(STALL.saturating_sub(now - watched_from)).await;
            return broker.waiting_since() == Some(began);
        }
    }
}
