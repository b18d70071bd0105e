//! A worker's transaction.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use tokio_postgres::error::SqlState;
use weir_engine::Transaction;
use weir_ledger::RowBuffer;
use weir_runtime::{Host, faults};

use crate::names::{Owner, array};
use crate::recovery::list_prepared;
use crate::session::{Session, has_code};
use crate::{copy, readiness};

/// How the server says that it has no room for a prepared transaction, or that its name is taken.
const CROWDED_OUT: [SqlState; 2] = [SqlState::OUT_OF_MEMORY, SqlState::DUPLICATE_OBJECT];

/// Makes `rows` durable and invisible as `own`.
pub(crate) async fn pre_commit(
    host: &Host,
    session: &Session,
    owner: &Owner,
    own: Transaction,
    rows: &[RowBuffer],
) -> Result<()> {
    let admission = format!("SELECT admit('{owner}', {}, {})", own.generation.0, own.epoch.0);
    // The prepared transaction must keep no lock on `job`, which every other call needs.
    let look = format!("SAVEPOINT look; {admission}; ROLLBACK TO look; RELEASE look");
    let write = async || {
        session.run(&format!("BEGIN; {look}")).await?;
        // No epoch is decided without this writer. The database may have been replaced since the last.
        if own.writer == 0 {
            let schemas = Vec::from_iter(rows.iter().map(|rows| Arc::clone(rows.schema())));
            readiness::rehearse_epoch(session, own, &schemas).await?;
        }
        copy::send(host, session, own, rows).await?;
        // A clone of this worker may write `own` too. Its receipt is in the way, until the head or the fence has moved.
        session.run(&format!("{}; {look}", receipt(own, rows))).await
    };
    write().await?;
    faults::crash_point("postgres-before-prepare");
    if let Err(error) = session.run(&format!("PREPARE TRANSACTION '{}'", owner.transaction(own))).await {
        if !CROWDED_OUT.iter().any(|code| has_code(&error, code)) || list_prepared(session, owner).await?.contains(&own)
        {
            return Err(error);
        }
        // Any login can bring that about. Committed rows are as durable, and as invisible until the head moves.
        write().await?;
        session.run(&format!("SELECT FROM job FOR SHARE; {admission}; COMMIT")).await?;
    }
    faults::crash_point("postgres-after-prepare");
    Ok(())
}

fn receipt(Transaction { generation, epoch, writer }: Transaction, rows: &[RowBuffer]) -> String {
    let names = || rows.iter().map(|rows| format!("'{}_changes'", rows.schema().name));
    let Range { start, end } = copy::orders_of(writer);
    format!(
        "INSERT INTO receipts VALUES ({}, {}, {writer}, {}, {}, {})",
        generation.0,
        epoch.0,
        array("text", names()),
        array("bigint", rows.iter().map(RowBuffer::rows)),
        array("numeric", names().map(|name| format!("digest_copied({name}, {}, '[{start},{end})')", epoch.0))),
    )
}
