//! A broker that alone cannot write has its partitions led by others.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_catalog::job::LatestCheckpoint;
use weir_catalog::settings::ReadSettings;
use weir_health::timeouts::STALL;
use weir_runtime::Moment;
use weir_store::{AppenderOptions, Store};

use crate::broker::Broker;

const LOOK: Duration = Duration::from_secs(1);
/// It takes more than one packet.
static PROBE: [u8; 2048] = [0; 2048];

/// Has its machine left out for as long as a flush is stuck, while the job's checkpoints show that others can write.
pub(crate) async fn watch(broker: Rc<Broker>) {
    let Broker { host, meta, staging, .. } = &*broker;
    loop {
        host.sleep(LOOK).await;
        let Some(began) = staging.flushing_since.get().filter(|began| host.now() - *began >= 2 * LOOK) else {
            continue;
        };
        // A large flush may just be slow. A small write, on connections that do not have to carry it, is not.
        let appender = Store::new(host.clone(), meta.clone()).appender(AppenderOptions::default());
        let is_at_fault = tokio::select! {
            biased;
            _ = appender.stage(&PROBE[..]) => false,
            is_stuck = is_stuck_alone(&broker, began) => is_stuck,
        };
        drop(appender);
        if !is_at_fault {
            host.sleep(STALL / 2).await;
        } else {
            tracing::warn!("this machine is left out, because its broker cannot write though others can");
            let machines = [meta.identity().machine.clone()].into();
            meta.execute(LeaveOut { machines, ..LeaveOut::default() }).await;
        }
    }
}

/// Waits until the flush that `began` then has ended, or has stalled while one checkpoint followed another on time.
async fn is_stuck_alone(Broker { host, meta, staging, .. }: &Broker, began: Moment) -> bool {
    let Some(settings) = meta.query(ReadSettings).await else { return false };
    let (mut latest, mut changed_at) = (meta.query(LatestCheckpoint).await, None);
    let watched_from = host.now();
    loop {
        host.sleep(LOOK).await;
        let before = std::mem::replace(&mut latest, meta.query(LatestCheckpoint).await);
        let now = host.now();
        if staging.flushing_since.get() != Some(began) {
            return false;
        }
        let is_on_time = |at: Moment| now - at <= settings.interval + STALL / 4;
        if latest != before && changed_at.replace(now).is_some_and(is_on_time) && now - watched_from >= STALL {
            return true;
        }
    }
}
