//! A voter that was formatted claims to have forgotten nothing. That is so only in a cluster that has never run.
//!
//! So before it says or writes anything, it asks as many others as the boot gate would. If one of them has begun a term,
//! this voter may have been formatted after losing its disk, and starts again as one that has an empty folder. One that
//! merely comes late loses nothing by that, since no term begins until enough have started for the rest to catch up from.

use std::io;
use std::time::Duration;

use weir_consensus::TICK;
use weir_consensus::gate::reports_needed;
use weir_runtime::Host;

use super::Settings;
use super::journal::Journal;
use crate::Voters;

const PATIENCE: Duration = Duration::from_secs(1);

/// Returns once the voter may take part. Fails if it has to start again, and has then deleted its journal.
pub(super) async fn check_founding(host: &Host, settings: &Settings, journal: &Journal) -> io::Result<()> {
    let voters = Voters::new(host, settings.cluster, &settings.voters);
    loop {
        let mut statuses = voters.status(PATIENCE).await;
        statuses.remove(settings.slot);
        if statuses.iter().flatten().any(|status| status.term > 0) {
            journal.discard().await?;
            return Err(io::Error::other("it was formatted, but the cluster has run already, so it will catch up"));
        } else if statuses.iter().flatten().count() >= reports_needed(settings.voters.len()) {
            return Ok(());
        }
        host.sleep(TICK).await;
    }
}
