//! The PostgreSQL sink, against a real server.

mod altered;
mod cloned;
mod conformance;
mod copies;
mod failures;
mod hazards;
mod readiness;
mod recovery;
mod refusals;
mod restores;
mod roles;
mod tables;
mod views;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{FutureExt, ready};
use weir::connections::Postgres;
use weir::{Commit, Destination, Epoch, Generation, Offsets, Recovery, Settings, Sink, Transaction};
use weir_ledger::{ColumnType, RowBuffer, TableSchema};
use weir_postgres::PostgresSink;
use weir_runtime::Host;
use weir_runtime::rpc::Realm;
use weir_servers::postgres::Server;

/// Defaults that would break a sink that took them as they are.
const SETTINGS: &str = "max_prepared_transactions = 16
    default_transaction_isolation = 'repeatable read'
    synchronous_commit = off";

fn connection(server: &Server) -> Postgres {
    let (host, database, schema, user) = ("127.0.0.1".into(), "weir".into(), "public".into(), "weir".into());
    Postgres { host, port: server.port, database, schema, user, password_file: None, tls: None, clear_text: false }
}

fn numbers() -> TableSchema {
    TableSchema::new("numbers").column("number", ColumnType::BigInt)
}

fn one_row(rows: &mut RowBuffer) {
    rows.upsert().integer(1).finish().unwrap();
}

/// A process that writes one table.
struct Process {
    sink: Rc<PostgresSink>,
    buffers: Rc<RefCell<Vec<RowBuffer>>>,
    /// For how long its cluster has been frozen, which the catalog leaves out of the running time.
    frozen: Rc<Cell<Duration>>,
}

impl Process {
    fn new(host: &Host, connection: &Postgres, table: TableSchema) -> Process {
        Process::with(host, Realm::new(1, 0), connection, &Settings::default(), table)
    }

    fn with(host: &Host, realm: Realm, connection: &Postgres, settings: &Settings, table: TableSchema) -> Process {
        let buffers = Rc::new(RefCell::new(vec![RowBuffer::new(table)]));
        let frozen = Rc::new(Cell::new(Duration::ZERO));
        let (clock, began, left_out) = (host.clone(), host.now(), frozen.clone());
        let running_time = move || ready((clock.now() - began).saturating_sub(left_out.get())).boxed_local();
        let sink = PostgresSink::new(host, realm, connection, settings, buffers.clone(), running_time);
        Process { sink: Rc::new(sink), buffers, frozen }
    }

    async fn freeze(&self, host: &Host, time: Duration) {
        host.sleep(time).await;
        self.frozen.set(self.frozen.get() + time);
    }

    async fn fence(&self, generation: u64) -> Result<()> {
        self.sink.fence(Generation(generation)).await
    }

    /// Does what a coordinator does whose latest checkpoint is `epoch`, which one worker wrote in generation 1.
    async fn recover(&self, generation: u64, last_opened: u64, epoch: u64) -> Result<()> {
        let (last_opened, transactions) = (Generation(last_opened), &[transaction(epoch, 0)]);
        let recovery = Recovery {
            generation: Generation(generation),
            last_opened,
            epoch: Epoch(epoch),
            transactions,
            workers: 1,
            gaps: &Default::default(),
        };
        self.sink.settle(recovery).await?;
        self.fence(generation).await?;
        self.commit(epoch, 1).await?;
        self.sink.abort_before(Generation(generation)).await
    }

    async fn prepare(&self, epoch: u64, writer: u32, fill: impl FnOnce(&mut RowBuffer)) -> Result<()> {
        fill(&mut self.buffers.borrow_mut()[0]);
        self.sink.pre_commit(transaction(epoch, writer)).await
    }

    async fn commit(&self, epoch: u64, writers: u32) -> Result<()> {
        let transactions: Vec<_> = (0..writers).map(|writer| transaction(epoch, writer)).collect();
        let offsets = Offsets::from([("it's a \\topic".to_owned(), [(7, epoch as i64)].into())]);
        self.sink.commit(Commit { epoch: Epoch(epoch), transactions: &transactions, offsets: &offsets }).await
    }

    /// Takes an epoch of one worker as far as its decision.
    async fn offer(&self, transaction: Transaction, fill: impl FnOnce(&mut RowBuffer)) -> Result<()> {
        fill(&mut self.buffers.borrow_mut()[0]);
        self.sink.pre_commit(transaction).await?;
        self.sink.check_prepared(&[transaction]).await
    }

    async fn write_epoch(&self, epoch: u64, fill: impl FnOnce(&mut RowBuffer)) {
        self.prepare(epoch, 0, fill).await.unwrap();
        self.commit(epoch, 1).await.unwrap();
    }
}

impl Destination<i64> for Process {
    fn name(&self) -> String {
        "numbers".into()
    }

    fn write(&mut self, records: &[i64]) -> Result<()> {
        let buffer = &mut self.buffers.borrow_mut()[0];
        Ok(records.iter().try_for_each(|&number| buffer.upsert().integer(number).finish())?)
    }
}

fn transaction(epoch: u64, writer: u32) -> Transaction {
    Transaction { generation: Generation(1), epoch: Epoch(epoch), writer }
}

/// A session of somebody other than the job, which is busy with `statements` until it is waited for.
fn meanwhile(server: &Server, user: &str, name: &str, statements: &str) -> std::process::Child {
    let mut psql = std::process::Command::new("psql");
    psql.args(["-Xq", "-h", "127.0.0.1", "-p", &server.port.to_string(), "-U", user, "-d", "weir", "-c", statements]);
    psql.env("PGAPPNAME", name).stdout(std::process::Stdio::null()).spawn().unwrap()
}

fn slow_publishing(server: &Server, seconds: u32) {
    server.query(&format!(
        "CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep({seconds}); RETURN NULL; END';
         CREATE TRIGGER slow AFTER INSERT ON public_weir.epochs FOR EACH ROW EXECUTE FUNCTION linger()"
    ));
}

async fn until(host: &Host, server: &Server, condition: &str) {
    while server.query(&format!("SELECT EXISTS (SELECT FROM {condition})")) != "t" {
        host.sleep(Duration::from_millis(20)).await;
    }
}

#[track_caller]
fn assert_fails(outcome: Result<()>, words: &str) {
    let error = format!("{:#}", outcome.unwrap_err());
    assert!(error.contains(words), "{error}");
}
