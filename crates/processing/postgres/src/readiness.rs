//! Whether a server could publish an epoch: one that is yet to be decided, or one that has been.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use weir_engine::Transaction;
use weir_ledger::{Epoch, Generation, TableSchema};

use crate::names::{Owner, list, quote};
use crate::recovery::list_prepared;
use crate::session::Session;
use crate::setup;

const UNFIT: &str = "it could not publish an epoch (see docs/postgres.md)";

/// Fails if a table has been altered so that it could lose or change rows.
pub(crate) const CHECK_SHAPES: &str = include_str!("shapes.sql");

/// Fails unless the sink's tables and functions are whole, and this user may use them. It needs no transaction.
pub(crate) async fn rehearse(session: &Session) -> Result<()> {
    session.run(&[CHECK_SHAPES, include_str!("rehearsal.sql")].concat()).await.map(drop).context(UNFIT)
}

/// Within the transaction `own`, before it is prepared: fails unless its epoch could be published with all of `tables`.
pub(crate) async fn rehearse_epoch(session: &Session, own: Transaction, tables: &[Arc<TableSchema>]) -> Result<()> {
    // A prepared transaction would keep the rehearsal's locks.
    let names = quote(&Vec::from_iter(tables.iter().map(|table| table.name.as_str())).join(" "));
    session.run(&format!("SAVEPOINT rehearsal; SET LOCAL weir.tables = {names}")).await?;
    rehearse(session).await?;
    let known = session.run("SELECT name FROM tables; ROLLBACK TO rehearsal; RELEASE rehearsal").await?;
    if let Some(table) = tables.iter().find(|table| !known.iter().any(|row| row[0] == table.name)) {
        bail!("{UNFIT}: the sink's table `tables` lacks `{}`", table.name);
    }
    let strays = format!("SELECT epoch FROM receipts WHERE generation < {} LIMIT 1", own.generation.0);
    let Some(stray) = session.run(&strays).await?.pop() else { return Ok(()) };
    bail!("{UNFIT}: a prepared transaction of epoch {} that no checkpoint holds was committed by hand", stray[0])
}

/// Fails unless the server shows `latest`, or has all of its `transactions` and would let this user finish them.
/// If it is a copy, it must be whole.
pub(crate) async fn check_holds(
    session: &Session,
    schema: &str,
    owner: &Owner,
    latest: Epoch,
    transactions: &[Transaction],
) -> Result<()> {
    // The job may be running. A transaction moves from each of these three places to the next, so none is missed.
    let prepared = list_prepared(session, owner).await?;
    ensure!(
        setup::is_claimed(session, schema).await?,
        "the schema `{schema}` has none of the job's output, so this is not the job's database"
    );
    let committed = list_committed(session).await?;
    let job = session.run("SELECT head FROM job").await?.pop().context("the sink's table `job` is empty")?;
    let visible = Epoch(job[0].parse()?);

    let is_there = |transaction| committed.contains(transaction) || prepared.contains(transaction);
    ensure!(
        visible >= latest || visible.next() == latest && !transactions.is_empty() && transactions.iter().all(is_there),
        "the job is at {latest}, and this database only at {visible}, without the prepared transactions of the rest"
    );
    // Only another incarnation's epochs can follow the job's latest after a jump.
    let following = format!("SELECT epoch FROM epochs WHERE epoch > {} ORDER BY epoch LIMIT 1", latest.0);
    if let Some(row) = session.run(&following).await?.pop() {
        let next = Epoch(row[0].parse()?);
        ensure!(
            next == latest.next(),
            "the job is at {latest}, and a copy of this cluster has gone on there at {next}"
        );
    }
    session.run("SELECT check_counts()").await.map(drop)
}

/// Fails unless all of an undecided epoch's `transactions` are in this database, and that is no faulty copy.
///
/// Each call finds the server anew by its name, which may have come to mean another, or not the same on all machines.
pub(crate) async fn check_prepared(session: &Session, owner: &Owner, transactions: &[Transaction]) -> Result<()> {
    let prepared = list_prepared(session, owner).await?;
    if let Some(left) = prepared.iter().find(|it| transactions.iter().all(|own| own.generation != it.generation)) {
        bail!("it still has a prepared transaction of {}. Has its name led to another server since?", left.generation);
    }
    let mut absent = Vec::from_iter(transactions.iter().filter(|transaction| !prepared.contains(transaction)));
    if !absent.is_empty() {
        let committed = list_committed(session).await?;
        absent.retain(|transaction| !committed.contains(transaction));
    }
    let writers = list(absent.iter().map(|transaction| transaction.writer));
    ensure!(
        writers.is_empty(),
        "it lacks what writers {{{writers}}} have prepared. Does its name lead to the same server on every machine?"
    );
    session.run("SELECT admit_copy()").await.map(drop)
}

/// The transactions that are committed, and not published.
async fn list_committed(session: &Session) -> Result<Vec<Transaction>> {
    let receipts = session.run("SELECT generation, epoch, writer FROM receipts").await?;
    let read = |row: &Vec<String>| {
        Ok(Transaction {
            generation: Generation(row[0].parse()?),
            epoch: Epoch(row[1].parse()?),
            writer: row[2].parse()?,
        })
    };
    receipts.iter().map(read).collect()
}
