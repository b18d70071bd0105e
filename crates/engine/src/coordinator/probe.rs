//! One worker's slow write says nothing against its machine if the stores are slow for all.

use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_health::timeouts::STALL;
use weir_store::AppenderOptions;

use crate::Environment;

/// The first ones may wait for the stores of the machines that are at fault.
const TRIES: usize = 3;

/// Executes `command` if a small write takes no longer than `limit`.
pub(super) async fn leave_out(Environment { host, meta, store, .. }: Environment, command: LeaveOut, limit: Duration) {
    for _ in 0..TRIES {
        let (appender, began) = (store.appender(AppenderOptions::default()), host.now());
        if host.timeout(STALL.max(limit), appender.stage(&[0u8][..])).await.is_ok() && host.now() - began <= limit {
            tracing::warn!("going on without {:?}, which the failures have in common", command.machines);
            return meta.execute(command).await;
        }
    }
}
