//! A voter that was formatted claims to have forgotten nothing. That is so only in a cluster that has never run.
//!
//! So before it says or writes anything, it asks all the others: any one of them may be the last to have kept its disk.
//! If one has begun a term, this voter may have been formatted after losing its own, and starts again as one that has an
//! empty folder. One that is merely slow loses nothing by that, since no term begins until enough have started for the
//! rest to catch up from.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::incarnations::{Reservation, Succession};
use weir_consensus::{TICK, restored_journal};
use weir_runtime::{Disk, Durability, Host};

use super::journal::Journal;
use super::{Settings, file_of, replay};
use crate::Voters;

const PATIENCE: Duration = Duration::from_secs(1);
/// How often it says whom it waits for.
const REMINDER: Duration = Duration::from_secs(10);

/// Returns once the voter may take part. Fails if it has to start again, and has then deleted its journal.
pub(super) async fn check_founding(host: &Host, settings: &Settings, journal: &Journal) -> io::Result<()> {
    let voters = Voters::of(host, &settings.tool());
    let mut reminded_at = host.now();
    loop {
        let statuses = voters.status(PATIENCE).await;
        let silent = (0..statuses.len()).filter(|&slot| slot != settings.slot && statuses[slot].is_none());
        let silent = Vec::from_iter(silent.map(|slot| settings.voters[slot].to_string()));
        if statuses.iter().flatten().any(|status| status.term > 0) {
            journal.discard().await?;
            return Err(io::Error::other("it was formatted, but the cluster has run already, so it will catch up"));
        } else if silent.is_empty() {
            return Ok(());
        } else if host.now() - reminded_at >= REMINDER {
            reminded_at = host.now();
            tracing::warn!(
                "a new cluster starts only once all of its voters answer. Waiting for {}",
                silent.join(", ")
            );
        }
        host.sleep(TICK).await;
    }
}

/// Makes an empty folder that of a voter which starts from `catalog`, and begins an incarnation at `reserved`.
pub async fn format_restored(
    disk: Rc<dyn Disk>,
    settings: &Settings,
    catalog: &Catalog,
    succession: Succession,
    reserved: Reservation,
) -> io::Result<()> {
    disk.create(file_of(succession)).await?.append(vec![reserved.to_string().into()], Durability::Synced).await?;
    disk.sync_names().await?;
    let (owner, index) = (settings.owner(), catalog.history.timelines.latest().index);
    Journal::new(disk, settings).found(restored_journal(owner, index, replay::snapshot_of(catalog))).await
}
