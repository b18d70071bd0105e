//! Asking the cluster's bucket or database whether the voters have gone back.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use weir_catalog::incarnations::{IsSystemAwaited, IsSystemHeard, ReportSystem, SYSTEM_TIMEOUT, System, Trace};
use weir_catalog::job::Epoch;
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Backoff, Host};

use crate::Meta;

const RETRIES: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(2));
const VERSION_PAUSE: Duration = Duration::from_secs(1);

impl Meta {
    /// Tells the catalog what `system` has, whenever most voters have restarted. `look` tries until it has an answer.
    pub async fn speak_for(&self, host: &Host, system: System, look: impl AsyncFn() -> Option<Trace>) -> Infallible {
        while self.version() < ClusterVersion::SECOND || planted("outside-systems-are-not-asked") {
            host.sleep(VERSION_PAUSE).await;
        }
        loop {
            self.watch(IsSystemHeard(system), &true).await;
            let excusing = async {
                loop {
                    host.sleep(SYSTEM_TIMEOUT).await;
                    self.execute(ReportSystem::Away(system)).await;
                    // The voters may restart again before the system is back.
                    self.watch(IsSystemAwaited(system), &false).await;
                }
            };
            let trace = select(pin!(look()), pin!(excusing)).await.factor_first().0;
            self.execute(ReportSystem::Heard(system, trace)).await;
        }
    }

    /// The same for a system that has epochs. `ask` tries once to get the last, and the job's recovery reports why it fails.
    pub async fn speak_for_output<E>(
        &self,
        host: &Host,
        system: System,
        ask: impl AsyncFn() -> Result<Option<Epoch>, E>,
    ) -> Infallible {
        let look = async || {
            let mut retries = RETRIES;
            loop {
                match ask().await {
                    Ok(epoch) => return epoch.map(Trace::Epoch),
                    Err(_) => host.sleep(retries.next_pause()).await,
                }
            }
        };
        self.speak_for(host, system, look).await
    }
}
