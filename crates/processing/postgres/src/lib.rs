//! PostgreSQL as a sink, with the tables and the promises of the built-in ledger.
//!
//! Each worker copies its rows into a prepared transaction. The coordinator commits those one by one, which readers
//! do not see, and then *publishes* the epoch in one more transaction. `setup.sql` has the server's half of this.
//!
//! Every call has a connection of its own, so none is ever stale. An error never means that the call had no effect,
//! and the engine does not take it so: it begins a new generation, which finishes what was decided.

mod copy;
mod login;
mod names;
mod progress;
mod readiness;
mod recovery;
mod scrub;
mod session;
mod setup;
mod tables;
mod waiting;
mod writing;

use std::cell::{Cell, OnceCell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_catalog::incarnations::{Gaps, LogGap};
use weir_engine::connections::Postgres;
use weir_engine::{Commit, Recovery, Settings, Sink, Skip, Transaction};
use weir_ledger::{Epoch, Generation, RowBuffer, Store, TableSchema};
use weir_runtime::rpc::Realm;
use weir_runtime::{Host, Task, faults};

use crate::names::{Owner, array, quote};
pub use crate::progress::last_epoch;
use crate::recovery::{finish, list_prepared, making_way};
use crate::session::{Server, Session};
pub use crate::waiting::survey_waiting;

/// Writes the rows of some [`RowBuffer`]s, one for each table, to PostgreSQL.
pub struct PostgresSink {
    server: Rc<Server>,
    owner: Owner,
    settings: Settings,
    /// As last heard. A rescale does not restart the coordinator.
    workers: Cell<usize>,
    /// One of the latest checkpoint's transactions, as the last recovery found it.
    decided: Cell<Option<Transaction>>,
    /// Tells the last recovery from one with the same generation in a copy of the cluster.
    recovery: Cell<u64>,
    /// As the last recovery found them.
    gaps: RefCell<Gaps>,
    running_time: Box<dyn Fn() -> LocalBoxFuture<'static, Duration>>,
    /// Asks for the records that the job has skipped.
    skipped: Option<Box<dyn Fn() -> LocalBoxFuture<'static, Vec<LogGap>>>>,
    /// The checkpoint that the last recovery found, until a later one is published. Only a recovery skips records.
    recovered_at: Cell<Option<Epoch>>,
    /// The running time at which this coordinator last published an epoch, unless the job has recovered since.
    published_at: Cell<Option<Duration>>,
    /// Runs on a coordinator, from its first epoch on.
    scrub: OnceCell<Task<Infallible>>,
    buffers: Rc<RefCell<Vec<RowBuffer>>>,
    parking: Option<Store>,
}

impl PostgresSink {
    /// The sink of the cluster `realm`. It connects only when it is called.
    ///
    /// `running_time` tells for how long the cluster has run. Changes expire by that, as they do in the ledger.
    pub fn new(
        host: &Host,
        realm: Realm,
        connection: &Postgres,
        settings: &Settings,
        buffers: Rc<RefCell<Vec<RowBuffer>>>,
        running_time: impl Fn() -> LocalBoxFuture<'static, Duration> + 'static,
    ) -> PostgresSink {
        let server = Rc::new(Server { host: host.clone(), connection: connection.clone() });
        let (owner, workers) = (Owner::new(realm, &connection.schema), Cell::new(settings.workers));
        let (decided, recovery, gaps, published_at, scrub) = Default::default();
        PostgresSink {
            server,
            owner,
            settings: settings.clone(),
            workers,
            decided,
            recovery,
            gaps,
            running_time: Box::new(running_time),
            skipped: None,
            recovered_at: Cell::new(None),
            published_at,
            scrub,
            buffers,
            parking: None,
        }
    }

    /// Lets rows wait in `store`, if an epoch has more than fit in memory.
    pub fn parking_in(self, store: &Store) -> PostgresSink {
        PostgresSink { parking: Some(store.clone()), ..self }
    }

    /// Has `log_gaps` list the records that the job has `skipped`, from the first epoch that lacks them.
    pub fn listing(self, skipped: impl Fn() -> LocalBoxFuture<'static, Vec<LogGap>> + 'static) -> PostgresSink {
        PostgresSink { skipped: Some(Box::new(skipped)), ..self }
    }

    /// Those that `epoch` lacks, unless they are known to be listed.
    async fn unlisted_skips(&self, epoch: Epoch) -> Vec<LogGap> {
        let Some(skipped) = self.skipped.as_ref().filter(|_| self.recovered_at.get().is_some()) else { return vec![] };
        skipped().await.into_iter().filter(|gap| gap.epoch <= epoch).collect()
    }

    fn schemas(&self) -> Vec<Arc<TableSchema>> {
        self.buffers.borrow().iter().map(|table| table.schema().clone()).collect()
    }

    fn publication(&self, Commit { epoch, transactions, offsets }: Commit<'_>, now: Duration) -> String {
        let offsets = || offsets.iter().flat_map(|(topic, all)| all.iter().map(move |offset| (topic, offset)));
        let passed = now.saturating_sub(self.published_at.replace(Some(now)).unwrap_or(now));
        format!(
            "SELECT publish({}, {}, {}, {}, {}, {}, {}, {})",
            epoch.0,
            array("bigint", transactions.iter().map(|transaction| transaction.generation.0)),
            array("bigint", transactions.iter().map(|transaction| transaction.writer)),
            array("text", offsets().map(|(topic, _)| quote(topic))),
            array("bigint", offsets().map(|(_, (partition, _))| partition)),
            array("bigint", offsets().map(|(_, (_, next_offset))| next_offset)),
            self.settings.kept_changes.as_secs_f64(),
            passed.as_millis(),
        )
    }
}

#[async_trait(?Send)]
impl Sink for PostgresSink {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let take = |buffer: &mut RowBuffer| std::mem::replace(buffer, RowBuffer::new(buffer.schema().clone()));
        let written: Vec<_> = self.buffers.borrow_mut().iter_mut().map(take).collect();
        let (server, owner) = (self.server.clone(), self.owner.clone());
        Box::pin(async move {
            let write = async |session: &Session| {
                writing::pre_commit(&server.host, session, &owner, transaction, &written).await
            };
            making_way(&server, &owner, transaction, server.call(&owner.writer(transaction.generation), write)).await
        })
    }

    fn buffered_bytes(&self) -> u64 {
        self.buffers.borrow().iter().map(|table| table.bytes() as u64).sum()
    }

    fn make_room(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let (buffers, store) = (self.buffers.clone(), self.parking.clone()?);
        Some(Box::pin(async move { weir_ledger::park(&buffers, &store).await }))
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

    async fn last_fence(&self) -> Result<Option<Generation>> {
        Ok(progress::ask_number(&self.server, "SELECT fence FROM job").await?.map(Generation))
    }

    async fn last_epoch(&self) -> Result<Option<Epoch>> {
        progress::last_epoch_at(&self.server, &self.owner).await
    }

    async fn check_prepared(&self, transactions: &[Transaction]) -> Result<()> {
        let (PostgresSink { server, owner, .. }, Some(&first)) = (self, transactions.first()) else { return Ok(()) };
        self.scrub.get_or_init(|| server.host.spawn(scrub::scrub(server.clone())));
        let check = async |session: &Session| {
            readiness::check_prepared(session, owner, transactions).await?;
            let (schema, schemas) = (&server.connection.schema, self.schemas());
            if setup::restore_views(session, schema, &schemas).await? {
                setup::tell_of_losses(session, schema, &schemas).await?;
            }
            setup::guard_views(session, schema, &schemas).await?;
            session.run(&format!("SELECT offer('{owner}', {}, {})", first.generation.0, first.epoch.0)).await.map(drop)
        };
        making_way(server, owner, first, server.call(&owner.coordinator(), check)).await
    }

    async fn settle(&self, recovery: Recovery<'_>) -> Result<()> {
        self.workers.set(recovery.workers);
        self.published_at.set(None);
        self.recovered_at.set(Some(recovery.epoch));
        self.gaps.replace(recovery.gaps.clone());
        self.decided.set(recovery.transactions.first().copied());
        let schema = &self.server.connection.schema;
        let settle = async |session: &Session| {
            // A clone of this process, memory and all, would draw the same number as it does.
            self.recovery.set(session.run("SELECT (random() * 1e15)::bigint").await?[0][0].parse()?);
            recovery::settle(session, schema, &self.owner, recovery).await
        };
        self.server.call(&self.owner.coordinator(), settle).await
    }

    async fn fence(&self, generation: Generation) -> Result<()> {
        let (schema, schemas, gaps) = (&self.server.connection.schema, self.schemas(), self.gaps.borrow().clone());
        let fence = async |session: &Session| {
            setup::check_server(session, self.workers.get()).await?;
            setup::claim_schema(session, schema, &self.owner).await?;
            session.run(&format!("SELECT fence('{}', {}, {})", self.owner, generation.0, self.recovery.get())).await?;
            recovery::evict_writers(&self.server.host, session, &self.owner, generation).await?;
            if let Some(decided) = self.decided.get() {
                recovery::take_back(session, &self.owner, generation, decided).await?;
            }
            setup::note_gaps(session, &gaps).await?;
            setup::restore_views(session, schema, &schemas).await?;
            setup::declare(session, schema, &schemas).await?;
            setup::tell_of_losses(session, schema, &schemas).await?;
            setup::guard_views(session, schema, &schemas).await
        };
        self.server.call(&self.owner.coordinator(), fence).await
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        // They are asked before the call, which would take a wait for the voters for a silence of the server.
        let (now, skipped) = futures::join!((self.running_time)(), self.unlisted_skips(commit.epoch));
        let publish = async |session: &Session| {
            let prepared = list_prepared(session, &self.owner).await?;
            for &transaction in commit.transactions.iter().filter(|transaction| prepared.contains(transaction)) {
                finish(session, "COMMIT", &self.owner, transaction).await?;
                faults::crash_point("sink-between-commits");
            }
            // Publishing may take long, or fail. A copy of the cluster that knows of no decision stops from here on.
            if let Some(Transaction { generation, epoch, .. }) = commit.transactions.first() {
                let offer = format!("offered = {} AND head + 1 = {}", generation.0, epoch.0);
                session.run(&format!("UPDATE job SET is_decided = true WHERE {offer}")).await?;
            }
            // The check comes second, in the same transaction, since publishing holds the tables' locks by then.
            let (publication, listing) = (self.publication(commit, now), setup::listing_of(&skipped));
            session.run(&format!("{publication}; {listing} {}", readiness::CHECK_SHAPES)).await.map(drop)
        };
        self.server.call(&self.owner.coordinator(), publish).await?;
        self.recovered_at.update(|found| found.filter(|&found| commit.epoch <= found));
        Ok(())
    }

    async fn abort_before(&self, generation: Generation) -> Result<()> {
        let abort = async |session: &Session| recovery::abort(session, &self.owner, generation).await;
        self.server.call(&self.owner.coordinator(), abort).await
    }

    async fn skip(&self, Skip { generation, after, through }: Skip) -> Result<()> {
        let skip = format!("SELECT skip('{}', {}, {}, {})", self.owner, generation.0, after.0, through.0);
        self.server.call(&self.owner.coordinator(), async |session| session.run(&skip).await.map(drop)).await
    }
}
