//! Sinks that write bills.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::mpsc;
use weir_catalog::Tokenizer;
use weir_ledger::{ColumnType, Epoch, Generation, Ledger, RowBuffer, TableSchema, TransactionId};
use weir_meta::{Identity, Meta};
use weir_runtime::real;
use weir_store::Store;

use crate::Options;

pub fn schema() -> TableSchema {
    TableSchema::new("bills")
        .key("account", ColumnType::BigInt)
        .key("month", ColumnType::BigInt)
        .column("readings", ColumnType::BigInt)
        .column("milli_wh", ColumnType::BigInt)
        .column("charge", ColumnType::Numeric { scale: 12 })
        .column("posted", ColumnType::Numeric { scale: 12 })
}

/// Accounts are neither small nor dense.
pub fn account(index: u64) -> i64 {
    (mix(index) >> 1) as i64
}

pub fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

pub struct Writers {
    orders: Vec<mpsc::Sender<Epoch>>,
    outcomes: mpsc::Receiver<Result<Prepared>>,
}

pub struct Prepared {
    pub id: TransactionId,
    pub rows: u64,
    /// All that the writer's thread has used since its previous transaction.
    pub cpu: Duration,
}

impl Writers {
    pub fn start(options: &Options, identity: &Identity, tokenizer: &Tokenizer, folder: &Path) -> Writers {
        let mut shares = vec![Vec::new(); options.writers];
        for account in (0..options.keys).map(account) {
            shares[tokenizer.integer(account as u64).share(options.writers)].push(account);
        }
        let (report, outcomes) = mpsc::channel(options.writers);
        let start = |(writer, accounts): (u32, Vec<i64>)| {
            let (order, mut orders) = mpsc::channel(1);
            let (report, identity, folder, one_in) =
                (report.clone(), identity.clone(), folder.to_owned(), options.one_in);
            std::thread::spawn(move || {
                real::run(&folder, async |host| {
                    let meta = Meta::join(&host, identity).await;
                    let ledger = Ledger::new(host.clone(), meta.clone(), Store::new(host, meta));
                    let mut writer =
                        Writer { writer, accounts, one_in, ledger, buffer: [RowBuffer::new(schema())], cpu: cpu() };
                    while let Some(epoch) = orders.recv().await {
                        drop(report.send(writer.prepare(epoch).await).await);
                    }
                });
            });
            order
        };
        Writers { orders: (0..).zip(shares).map(start).collect(), outcomes }
    }

    pub async fn prepare(&mut self, epoch: Epoch) -> Result<Vec<Prepared>> {
        for order in &self.orders {
            order.send(epoch).await?;
        }
        let mut prepared = Vec::new();
        while prepared.len() < self.orders.len() {
            prepared.push(self.outcomes.recv().await.context("the writers have stopped")??);
        }
        Ok(prepared)
    }
}

struct Writer {
    writer: u32,
    accounts: Vec<i64>,
    one_in: usize,
    ledger: Ledger,
    buffer: [RowBuffer; 1],
    cpu: Duration,
}

impl Writer {
    async fn prepare(&mut self, epoch: Epoch) -> Result<Prepared> {
        let buffer = &mut self.buffer[0];
        buffer.clear();
        for &account in self.accounts.iter().skip(epoch.0 as usize % self.one_in).step_by(self.one_in) {
            // As in the middle of a month: one or two meters, each with some 130,000 readings of about 2 Wh.
            let (fixed, fresh) = (mix(account as u64), mix(account as u64 ^ epoch.0));
            let readings = (130_000 + epoch.0 - fixed % 512) as i64 * (1 + i64::from(fixed >> 9 & 3 == 0));
            let milli_wh = readings * (fixed >> 52) as i64 + (fresh >> 52) as i64;
            let price = 100_000 + i128::from(fixed >> 20 & 0x3ffff);
            let mut row = buffer.upsert();
            row.integer(account).integer(202_701).integer(readings).integer(milli_wh);
            row.numeric(i128::from(milli_wh) * price).numeric(i128::from(fresh >> 52) * price).finish()?;
        }
        let id = TransactionId { generation: Generation(1), epoch, writer: self.writer };
        self.ledger.prepare(id, &self.buffer).await?;
        let before = std::mem::replace(&mut self.cpu, cpu());
        Ok(Prepared { id, rows: self.buffer[0].rows() as u64, cpu: self.cpu - before })
    }
}

/// The time that this thread has run for.
fn cpu() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").expect("the benchmark needs Linux");
    let nanoseconds = statistics.split(' ').next().and_then(|first| first.parse().ok());
    Duration::from_nanos(nanoseconds.expect("the first number is the time run"))
}
