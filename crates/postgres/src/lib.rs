//! PostgreSQL as a sink, with the tables and the promises of the built-in ledger.
//!
//! Each worker copies its rows into a prepared transaction. The coordinator commits those one by one, which readers
//! do not see, and then *publishes* the epoch in one more transaction. `setup.sql` has the server's half of this.
//!
//! Every call has a connection of its own, so none is ever stale. An error never means that the call had no effect,
//! and the engine does not take it so: it begins a new generation, which finishes what was decided.

mod copy;
mod names;
mod readiness;
mod session;
mod setup;
mod tables;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use tokio_postgres::error::SqlState;
use weir_engine::connections::Postgres;
use weir_engine::{Commit, Settings, Sink, Skip, Transaction};
use weir_ledger::{Epoch, Generation, RowBuffer, TableSchema};
use weir_runtime::rpc::Realm;
use weir_runtime::{Host, faults};

use crate::names::{Owner, array, quote};
use crate::session::{Server, Session};

const EVICTION_POLL: Duration = Duration::from_millis(20);
const EVICTION_PATIENCE: Duration = Duration::from_secs(30);

/// Writes the rows of some [`RowBuffer`]s, one for each table, to PostgreSQL.
pub struct PostgresSink {
    server: Rc<Server>,
    owner: Owner,
    settings: Settings,
    buffers: Rc<RefCell<Vec<RowBuffer>>>,
}

impl PostgresSink {
    /// The sink of the cluster `realm`. It connects only when it is called.
    pub fn new(
        host: &Host,
        realm: Realm,
        connection: &Postgres,
        settings: &Settings,
        buffers: Rc<RefCell<Vec<RowBuffer>>>,
    ) -> PostgresSink {
        let server = Rc::new(Server { host: host.clone(), connection: connection.clone() });
        PostgresSink { server, owner: Owner::new(realm, &connection.schema), settings: settings.clone(), buffers }
    }

    fn schemas(&self) -> Vec<Arc<TableSchema>> {
        self.buffers.borrow().iter().map(|table| table.schema().clone()).collect()
    }

    /// Ends the sessions of older writers. One may have passed the fence before it rose, and be about to prepare.
    async fn evict_writers_before(&self, session: &Session, generation: Generation) -> Result<()> {
        let (host, pattern) = (&self.server.host, self.owner.older_than("application_name", generation));
        let evict = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND {pattern}"
        );
        let deadline = host.now() + EVICTION_PATIENCE;
        while !session.run(&evict).await?.is_empty() {
            if host.now() > deadline {
                bail!("the sessions of old workers do not end: see pg_stat_activity");
            }
            host.sleep(EVICTION_POLL).await;
        }
        Ok(())
    }

    fn publication(&self, Commit { epoch, transactions, offsets }: Commit<'_>) -> String {
        let offsets = || offsets.iter().flat_map(|(topic, all)| all.iter().map(move |offset| (topic, offset)));
        format!(
            "SELECT publish({}, {}, {}, {}, {}, {}, {})",
            epoch.0,
            array("bigint", transactions.iter().map(|transaction| transaction.generation.0)),
            array("bigint", transactions.iter().map(|transaction| transaction.writer)),
            array("text", offsets().map(|(topic, _)| quote(topic))),
            array("bigint", offsets().map(|(_, (partition, _))| partition)),
            array("bigint", offsets().map(|(_, (_, next_offset))| next_offset)),
            self.settings.kept_changes.as_secs_f64(),
        )
    }
}

#[async_trait(?Send)]
impl Sink for PostgresSink {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let take = |buffer: &mut RowBuffer| std::mem::replace(buffer, RowBuffer::new(buffer.schema().clone()));
        let written: Vec<_> = self.buffers.borrow_mut().iter_mut().map(take).collect();
        let (server, owner, schemas) = (self.server.clone(), self.owner.clone(), self.schemas());
        Box::pin(async move {
            let Transaction { generation, epoch, writer } = transaction;
            let prepare = async |session: &Session| {
                let relations = array("text", written.iter().map(|rows| format!("'{}_changes'", rows.schema().name)));
                let totals = array("bigint", written.iter().map(RowBuffer::rows));
                let receipt = format!("{}, {}, {writer}, {relations}, {totals}", generation.0, epoch.0);
                session.run(&format!("BEGIN; SELECT enter('{owner}', {receipt})")).await?;
                // No epoch is decided without this writer. The database may have been replaced since the last.
                if writer == 0 {
                    readiness::rehearse_epoch(session, transaction, &schemas).await?;
                }
                copy::send(&server.host, session, transaction, written).await?;
                faults::crash_point("postgres-before-prepare");
                session.run(&format!("PREPARE TRANSACTION '{}'", owner.transaction(transaction))).await?;
                faults::crash_point("postgres-after-prepare");
                Ok(())
            };
            server.call(&owner.writer(generation), prepare).await
        })
    }

    fn buffered_bytes(&self) -> u64 {
        self.buffers.borrow().iter().map(|table| table.bytes() as u64).sum()
    }

    async fn check(&self) -> Result<()> {
        let (schema, schemas) = (&self.server.connection.schema, self.schemas());
        let check = async |session: &Session| {
            setup::check_server(session, self.settings.workers).await?;
            setup::check_schema(session, schema, &self.owner, &schemas).await
        };
        self.server.call("weir:check", check).await
    }

    fn identity(&self) -> Option<String> {
        Some("PostgreSQL".to_owned())
    }

    async fn check_holds(&self, latest: Epoch, transactions: &[Transaction]) -> Result<()> {
        let schema = &self.server.connection.schema;
        let check =
            async |session: &Session| readiness::check_holds(session, schema, &self.owner, latest, transactions).await;
        self.server.call("weir:check", check).await
    }

    async fn check_prepared(&self, transactions: &[Transaction]) -> Result<()> {
        let check = async |session: &Session| readiness::check_prepared(session, &self.owner, transactions).await;
        self.server.call(&self.owner.coordinator(), check).await
    }

    async fn fence(&self, generation: Generation) -> Result<()> {
        let (schema, schemas) = (&self.server.connection.schema, self.schemas());
        let fence = async |session: &Session| {
            setup::check_server(session, self.settings.workers).await?;
            setup::claim_schema(session, schema, &self.owner).await?;
            session.run(&format!("SELECT fence('{}', {})", self.owner, generation.0)).await?;
            self.evict_writers_before(session, generation).await?;
            setup::restore_views(session, schema, &schemas).await?;
            setup::declare(session, schema, &schemas).await
        };
        self.server.call(&self.owner.coordinator(), fence).await
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        let publish = async |session: &Session| {
            for &transaction in commit.transactions {
                finish(session, "COMMIT", &self.owner.transaction(transaction)).await?;
                faults::crash_point("sink-between-commits");
            }
            session.run(&self.publication(commit)).await.map(drop)
        };
        self.server.call(&self.owner.coordinator(), publish).await
    }

    async fn abort_before(&self, generation: Generation) -> Result<()> {
        let pattern = self.owner.older_than("gid", generation);
        let list = format!("SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND {pattern}");
        let abort = async |session: &Session| {
            for row in session.run(&list).await? {
                finish(session, "ROLLBACK", &row[0]).await?;
            }
            Ok(())
        };
        self.server.call(&self.owner.coordinator(), abort).await
    }

    async fn skip(&self, Skip { generation, after, through }: Skip) -> Result<()> {
        let skip = format!("SELECT skip('{}', {}, {}, {})", self.owner, generation.0, after.0, through.0);
        self.server.call(&self.owner.coordinator(), async |session| session.run(&skip).await.map(drop)).await
    }
}

/// A transaction that is gone was finished before, or lost. Only `publish` needs to know which, and finds out.
async fn finish(session: &Session, verb: &str, name: &str) -> Result<()> {
    match session.run(&format!("{verb} PREPARED {}", quote(name))).await {
        Err(error)
            if error.downcast_ref().and_then(tokio_postgres::Error::code) == Some(&SqlState::UNDEFINED_OBJECT) =>
        {
            Ok(())
        }
        outcome => outcome.map(drop),
    }
}
