//! Finishing prepared transactions, and ending sessions. Neither needs the lock of any table.
//!
//! Any user can give a transaction or a session any name. So one is the job's only if its role may write `receipts`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio_postgres::error::SqlState;
use weir_engine::{Recovery, Transaction};
use weir_ledger::{Epoch, Generation};
use weir_runtime::Host;

use crate::names::{Owner, list, quote};
use crate::session::Session;
use crate::setup;

const EVICTION_POLL: Duration = Duration::from_millis(20);
const EVICTION_PATIENCE: Duration = Duration::from_secs(30);

const NEWER: &str = "so it is newer than this cluster, which has old disks or is a copy. Nothing was changed in it. Put \
                     the right disks back, or restore the database to the same time";

/// Refuses a database that a later state of the job has written to. Finishes the epoch that was under way in any other.
///
/// The tables are read last: `VACUUM FULL` may wait for a prepared transaction, and every reader then waits behind it.
pub(crate) async fn settle(session: &Session, schema: &str, owner: &Owner, recovery: Recovery<'_>) -> Result<()> {
    let Recovery { generation, last_opened, epoch, transactions, .. } = recovery;
    let prepared = list_prepared(session, owner).await?;
    if let Some(later) = prepared.iter().find(|it| it.generation > last_opened || it.epoch > epoch.next()) {
        bail!("it has a prepared transaction of {} by {}, {NEWER}", later.epoch, later.generation);
    }
    for transaction in prepared {
        if transactions.contains(&transaction) {
            finish(session, "COMMIT", owner, transaction).await?;
        } else if transaction.epoch > epoch && transaction.generation < generation {
            finish(session, "ROLLBACK", owner, transaction).await?;
        }
    }
    if setup::is_claimed(session, schema).await? {
        // Another cluster's schema is refused by the fence, in better words.
        let later = format!("SELECT head FROM job WHERE owner = '{owner}' AND head > {}", epoch.0);
        if let Some(row) = session.run(&later).await?.pop() {
            bail!("it is at {} and the job only at {epoch}, {NEWER}", Epoch(row[0].parse()?));
        }
    }
    Ok(())
}

/// The job's prepared transactions. Fails if this user could not finish one.
pub(crate) async fn list_prepared(session: &Session, owner: &Owner) -> Result<Vec<Transaction>> {
    let query =
        "SELECT gid, owner, owner = current_user OR current_setting('is_superuser')::boolean FROM pg_prepared_xacts
        WHERE database = current_database() AND has_table_privilege(owner, to_regclass('receipts'), 'INSERT')";
    let mut prepared = Vec::new();
    for row in session.run(query).await? {
        let Some(transaction) = owner.transaction_called(&row[0]) else { continue };
        ensure!(
            row[2] == "t",
            "only `{}` or a superuser could finish the job's prepared transaction {}",
            row[1],
            row[0]
        );
        prepared.push(transaction);
    }
    Ok(prepared)
}

/// A transaction that is gone was finished before, or lost. Only `publish` needs to know which, and finds out.
pub(crate) async fn finish(session: &Session, verb: &str, owner: &Owner, transaction: Transaction) -> Result<()> {
    match session.run(&format!("{verb} PREPARED {}", quote(&owner.transaction(transaction)))).await {
        Err(error)
            if error.downcast_ref().and_then(tokio_postgres::Error::code) == Some(&SqlState::UNDEFINED_OBJECT) =>
        {
            Ok(())
        }
        outcome => outcome.map(drop),
    }
}

/// Ends the sessions of older writers. One may have passed the fence before it rose, and be about to prepare.
pub(crate) async fn evict_writers(host: &Host, session: &Session, owner: &Owner, before: Generation) -> Result<()> {
    let writers = format!(
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND {}
         AND (usename = session_user OR has_table_privilege(usesysid, 'receipts', 'INSERT'))",
        owner.older_than("application_name", before)
    );
    let deadline = host.now() + EVICTION_PATIENCE;
    loop {
        let processes = list(session.run(&writers).await?.iter().map(|row| &row[0]));
        if processes.is_empty() {
            return Ok(());
        }
        ensure!(host.now() <= deadline, "the sessions of old workers do not end: see pg_stat_activity");
        // A session belongs to the user who logged in, and not to a group that the user acts as.
        session.run(&format!("SET LOCAL ROLE NONE; SELECT pg_terminate_backend(unnest(ARRAY[{processes}]))")).await?;
        host.sleep(EVICTION_POLL).await;
    }
}
