//! The catalog as snapshots and backups hold it.
//!
//! The first job lies where 0.3.0 and earlier releases keep their only job, and all others lie in a field that those
//! releases skip. So one format serves at every cluster version, and a voter can go back until the version is raised.

use serde::{Deserialize, Serialize};

use crate::jobs::{JobSlot, Jobs, LaterJobs};
use crate::{Catalog, backups, changes, extents, health, incarnations, job, ledger, log, plan, sessions};

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredCatalog {
    history: changes::History,
    sessions: sessions::Sessions,
    health: health::Verdicts,
    extents: extents::Extents,
    log: log::Log,
    ledger: ledger::StoredLedger,
    job: job::Job,
    plan: plan::Plan,
    counter: u64,
    #[serde(default)]
    incarnations: incarnations::Incarnations,
    #[serde(default)]
    backups: backups::Backups,
    #[serde(default)]
    settings_version: u64,
    #[serde(default)]
    rehearsals: u64,
    #[serde(default)]
    later_jobs: LaterJobs,
}

impl From<Catalog> for StoredCatalog {
    fn from(mut catalog: Catalog) -> StoredCatalog {
        let (JobSlot { job, ledger, output, .. }, later_jobs) = catalog.jobs.into_parts();
        catalog.log.stored_output = output;
        StoredCatalog {
            history: catalog.history,
            sessions: catalog.sessions,
            health: catalog.health,
            extents: catalog.extents,
            log: catalog.log,
            ledger: ledger::StoredLedger::join(ledger, catalog.readers),
            job,
            plan: catalog.plan,
            counter: catalog.counter,
            incarnations: catalog.incarnations,
            backups: catalog.backups,
            settings_version: catalog.settings_version,
            rehearsals: catalog.rehearsals,
            later_jobs,
        }
    }
}

impl From<StoredCatalog> for Catalog {
    fn from(mut stored: StoredCatalog) -> Catalog {
        let (ledger, readers) = stored.ledger.split();
        let output = std::mem::take(&mut stored.log.stored_output);
        let first = JobSlot { job: stored.job, ledger, output, ..JobSlot::default() };
        Catalog {
            history: stored.history,
            sessions: stored.sessions,
            health: stored.health,
            extents: stored.extents,
            log: stored.log,
            jobs: Jobs::from_parts(first, stored.later_jobs),
            readers,
            plan: stored.plan,
            counter: stored.counter,
            incarnations: stored.incarnations,
            backups: stored.backups,
            settings_version: stored.settings_version,
            rehearsals: stored.rehearsals,
        }
    }
}
