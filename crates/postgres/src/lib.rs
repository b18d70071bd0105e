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
mod recovery;
mod session;
mod setup;
mod tables;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_engine::connections::Postgres;
use weir_engine::{Commit, Recovery, Settings, Sink, Skip, Transaction};
use weir_ledger::{Epoch, Generation, RowBuffer, TableSchema};
use weir_runtime::rpc::Realm;
use weir_runtime::{Host, faults};

use crate::names::{Owner, array, quote};
use crate::recovery::{finish, list_prepared};
use crate::session::{Server, Session};

/// Writes the rows of some [`RowBuffer`]s, one for each table, to PostgreSQL.
pub struct PostgresSink {
    server: Rc<Server>,
    owner: Owner,
    settings: Settings,
    /// As last heard. A rescale does not restart the coordinator.
    workers: Cell<usize>,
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
        let (owner, workers) = (Owner::new(realm, &connection.schema), Cell::new(settings.workers));
        PostgresSink { server, owner, settings: settings.clone(), workers, buffers }
    }

    fn schemas(&self) -> Vec<Arc<TableSchema>> {
        self.buffers.borrow().iter().map(|table| table.schema().clone()).collect()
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
                let names = || written.iter().map(|rows| format!("'{}_changes'", rows.schema().name));
                let receipt = format!(
                    "INSERT INTO receipts VALUES ({}, {}, {writer}, {}, {}, {})",
                    generation.0,
                    epoch.0,
                    array("text", names()),
                    array("bigint", written.iter().map(RowBuffer::rows)),
                    array("numeric", names().map(|name| format!("digest_copied({name}, {})", epoch.0))),
                );
                // The prepared transaction must keep no lock on `job`, which every other call needs.
                let admission = format!("SELECT admit('{owner}', {}, {})", generation.0, epoch.0);
                session.run(&format!("BEGIN; SAVEPOINT look; {admission}; ROLLBACK TO look; RELEASE look")).await?;
                // No epoch is decided without this writer. The database may have been replaced since the last.
                if writer == 0 {
                    readiness::rehearse_epoch(session, transaction, &schemas).await?;
                }
                copy::send(&server.host, session, transaction, written).await?;
                session.run(&receipt).await?;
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
        let check = async |session: &Session| {
            readiness::check_prepared(session, &self.owner, transactions).await?;
            setup::restore_views(session, &self.server.connection.schema, &self.schemas()).await
        };
        self.server.call(&self.owner.coordinator(), check).await
    }

    async fn settle(&self, recovery: Recovery<'_>) -> Result<()> {
        self.workers.set(recovery.workers);
        let schema = &self.server.connection.schema;
        let settle = async |session: &Session| recovery::settle(session, schema, &self.owner, recovery).await;
        self.server.call(&self.owner.coordinator(), settle).await
    }

    async fn fence(&self, generation: Generation) -> Result<()> {
        let (schema, schemas) = (&self.server.connection.schema, self.schemas());
        let fence = async |session: &Session| {
            setup::check_server(session, self.workers.get()).await?;
            setup::claim_schema(session, schema, &self.owner).await?;
            session.run(&format!("SELECT fence('{}', {})", self.owner, generation.0)).await?;
            recovery::evict_writers(&self.server.host, session, &self.owner, generation).await?;
            setup::restore_views(session, schema, &schemas).await?;
            setup::declare(session, schema, &schemas).await
        };
        self.server.call(&self.owner.coordinator(), fence).await
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        let publish = async |session: &Session| {
            let prepared = list_prepared(session, &self.owner).await?;
            for &transaction in commit.transactions.iter().filter(|transaction| prepared.contains(transaction)) {
                finish(session, "COMMIT", &self.owner, transaction).await?;
                faults::crash_point("sink-between-commits");
            }
            session.run(&self.publication(commit)).await.map(drop)
        };
        self.server.call(&self.owner.coordinator(), publish).await
    }

    async fn abort_before(&self, generation: Generation) -> Result<()> {
        let abort = async |session: &Session| {
            for transaction in list_prepared(session, &self.owner).await? {
                if transaction.generation < generation {
                    finish(session, "ROLLBACK", &self.owner, transaction).await?;
                }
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
