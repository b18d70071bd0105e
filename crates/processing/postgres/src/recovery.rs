//! Finishing prepared transactions, and ending sessions. Neither needs the lock of any table.
//!
//! Readers see nothing beyond the head. So a transaction of the next epoch may be committed before it is decided, or
//! though it never is: `undecided.sql` takes its rows out again. Rolling one back is the step that cannot be undone.
//!
//! Any user can give a transaction or a session any name. So one is the job's only if its role may write `receipts`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio_postgres::error::SqlState;
use weir_engine::{Recovery, Transaction};
use weir_ledger::{Epoch, Generation};
use weir_runtime::Host;

use crate::names::{Owner, list, quote};
use crate::progress::LAST_EPOCH;
use crate::session::{Server, Session, has_code};
use crate::setup;

const EVICTION_POLL: Duration = Duration::from_millis(20);
const EVICTION_PATIENCE: Duration = Duration::from_secs(30);

const BLOCKING_POLL: Duration = Duration::from_secs(2);

const NEWER: &str = "so it is newer than this cluster, which has old disks or is a copy. Nothing was changed in it. Put \
                     the right disks back, or restore the database to the same time";

/// Refuses a database that is ahead of the job, or behind it. Finishes the epoch that was under way in any other.
///
/// The tables are read last: `VACUUM FULL` may wait for a prepared transaction, and every reader then waits behind it.
pub(crate) async fn settle(session: &Session, schema: &str, owner: &Owner, recovery: Recovery<'_>) -> Result<()> {
    let Recovery { generation, last_opened, epoch, transactions, gaps, .. } = recovery;
    // Each incarnation since the checkpoint may have begun an epoch.
    let jumps = gaps.epochs.iter().map(|gap| gap.next).filter(|&next| next > epoch);
    let nexts = Vec::from_iter([epoch.next()].into_iter().chain(jumps));
    let prepared = list_prepared(session, owner).await?;
    let is_later = |it: &&Transaction| it.generation > last_opened || it.epoch > epoch && !nexts.contains(&it.epoch);
    if let Some(later) = prepared.iter().find(is_later) {
        bail!("it has a prepared transaction of {} by {}, {NEWER}", later.epoch, later.generation);
    }
    for transaction in prepared {
        let is_over = transaction.epoch > epoch && transaction.generation < generation;
        // If this cluster is a snapshot of the real one, that may have decided what its last generation wrote.
        if transactions.contains(&transaction) || is_over && transaction.generation == last_opened {
            finish(session, "COMMIT", owner, transaction).await?;
        } else if is_over {
            finish(session, "ROLLBACK", owner, transaction).await?;
        }
    }
    if !setup::is_claimed(session, schema).await? {
        return Ok(());
    }
    // Another cluster's schema is refused by the fence, in better words.
    let reached =
        format!("SELECT head + is_decided::int, coalesce(offered, 0), {LAST_EPOCH} FROM job WHERE owner = '{owner}'");
    if let Some(row) = session.run(&reached).await?.pop() {
        let (head, offered, last) = (Epoch(row[0].parse()?), Generation(row[1].parse()?), Epoch(row[2].parse()?));
        // An earlier restore of this checkpoint has moved the head to its own jump, and has then decided nothing.
        let is_only_moved = last == epoch && nexts.iter().any(|&next| head < next);
        ensure!(
            head <= epoch || nexts.contains(&head.next()) || is_only_moved,
            "it is at {head} and the job only at {epoch}, {NEWER}"
        );
        ensure!(offered <= last_opened, "it has an epoch that {offered} has written, {NEWER}");
    }
    // One that is behind may be the original's, which the fence would shut out.
    if !transactions.is_empty() {
        session.run(&format!("SELECT check_head(job, {}) FROM job WHERE owner = '{owner}'", epoch.0)).await?;
    }
    Ok(())
}

/// After the fence of `own`: puts the `decided` epoch back, if a snapshot of this cluster has set it aside.
pub(crate) async fn take_back(session: &Session, owner: &Owner, own: Generation, decided: Transaction) -> Result<()> {
    // The snapshot's workers may have prepared that epoch anew, just before the fence.
    for transaction in list_prepared(session, owner).await? {
        if transaction.epoch == decided.epoch
            && decided.generation < transaction.generation
            && transaction.generation < own
        {
            finish(session, "ROLLBACK", owner, transaction).await?;
        }
    }
    let take_back = format!("SELECT take_back('{owner}', {}, {}, {})", own.0, decided.generation.0, decided.epoch.0);
    session.run(&take_back).await.map(drop)
}

/// After the fence and the commit: removes all that generations `before` have written, and that is not published.
pub(crate) async fn abort(session: &Session, owner: &Owner, before: Generation) -> Result<()> {
    let offered = session.run("SELECT offered, head + 1 FROM job").await?;
    for transaction in list_prepared(session, owner).await?.into_iter().filter(|it| it.generation < before) {
        let is_offered = offered.contains(&vec![transaction.generation.0.to_string(), transaction.epoch.0.to_string()]);
        finish(session, if is_offered { "COMMIT" } else { "ROLLBACK" }, owner, transaction).await?;
    }
    session.run(&format!("SELECT discard('{owner}', {})", before.0)).await.map(drop)
}

/// Runs `call` for the epoch of `own`. If somebody waits for that epoch's prepared transactions meanwhile, commits them.
///
/// Otherwise `call` could wait behind a `VACUUM FULL`, which waits for them, while they wait for `call`.
pub(crate) async fn making_way<T>(
    server: &Server,
    owner: &Owner,
    own: Transaction,
    call: impl Future<Output = T>,
) -> T {
    let make_way = async |session: &Session| {
        // A prepared transaction has no process.
        let waiting = "SELECT FROM pg_locks WHERE CASE WHEN NOT granted THEN 0 = ANY (pg_blocking_pids(pid)) END";
        if session.run(waiting).await?.is_empty() {
            return Ok(());
        }
        for transaction in list_prepared(session, owner).await? {
            if (transaction.generation, transaction.epoch) == (own.generation, own.epoch) {
                finish(session, "COMMIT", owner, transaction).await?;
            }
        }
        Ok(())
    };
    let watch = async {
        loop {
            server.host.sleep(BLOCKING_POLL).await;
            // Another worker may be doing the same. A server that fails also fails `call`.
            _ = server.call("weir:watch", &make_way).await;
        }
    };
    tokio::select! {
        biased;
        outcome = call => outcome,
        never = watch => never,
    }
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
        Err(error) if has_code(&error, &SqlState::UNDEFINED_OBJECT) => Ok(()),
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
