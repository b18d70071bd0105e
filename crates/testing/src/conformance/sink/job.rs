//! The engine's side of the protocol, and what readers should see of it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use weir::{Commit, Destination, Epoch, Generation, Offsets, Skip, Transaction};
use weir_runtime::Host;

use super::Store;

const PATIENCE: Duration = Duration::from_secs(120);
/// A call may fail while a killed one is still at work in the store. The engine then begins another generation.
const RECOVERY_TRIES: usize = 10;
const RECOVERY_PAUSE: Duration = Duration::from_millis(200);
/// It is written after a pre-commit was called, so it belongs to a transaction that never comes.
const STRAY: i64 = -1;

pub(super) type Call = LocalBoxFuture<'static, Result<()>>;

pub(super) struct Job<'a> {
    host: &'a Host,
    pub store: &'a dyn Store,
    generation: Generation,
    /// The transactions of the epoch that is under way, and their records.
    open: (Vec<Transaction>, Vec<i64>),
    /// Those of the newest decided epoch.
    latest: Vec<Transaction>,
    /// The records of all decided epochs, in increasing order.
    decided: Vec<i64>,
    /// How many of those there were at the end of each epoch, from epoch 0 on.
    ends: Vec<usize>,
    seen: usize,
    last_record: i64,
}

impl<'a> Job<'a> {
    pub fn new(host: &'a Host, store: &'a dyn Store) -> Job<'a> {
        let (generation, open, latest, decided) = Default::default();
        Job { host, store, generation, open, latest, decided, ends: vec![0], seen: 0, last_record: 0 }
    }

    /// One worker that lives through several epochs, of which some are empty, and is then fenced.
    pub async fn run_undisturbed(&mut self) -> Result<()> {
        self.recover().await?;
        let (sink, mut destination) = self.store.connect().await;
        for records in [0, 3, 0, 2000, 1] {
            let transaction = self.write(&mut *destination, records)?;
            self.in_time(sink.pre_commit(transaction)).await??;
            self.observe().await?;
            self.decide();
            self.commit().await?;
            self.commit().await.context("when a commit is repeated")?;
        }
        let late = self.write(&mut *destination, 1)?;
        self.recover().await?;
        ensure!(self.in_time(sink.pre_commit(late)).await?.is_err(), "a fenced generation could pre-commit");
        Ok(())
    }

    /// An upgrade drops the sink, or it has never been there. Another adds it and is undone, and a third stays.
    pub async fn miss_epochs(&mut self) -> Result<()> {
        self.recover().await?;
        let after = Epoch(self.ends.len() as u64 - 1);
        self.latest.clear();
        for _ in 0..2 {
            self.ends.extend([self.decided.len(); 10]);
            self.recover().await?;
            let skip = Skip { generation: self.generation, after, through: Epoch(self.ends.len() as u64 - 1) };
            self.in_time(self.store.connect().await.0.skip(skip)).await??;
            self.pre_commit_all().await?;
        }
        self.decide();
        self.commit().await?;
        self.recover().await
    }

    pub async fn lose_a_transaction(&mut self) -> Result<()> {
        self.pre_commit_all().await?;
        drop(self.pre_commit_one_more().await?);
        let before = self.decided.len();
        self.decide();
        let commit = self.commit_call().await;
        ensure!(self.in_time(commit).await?.is_err(), "the commit succeeded, and so hid the loss");
        self.observe().await?;
        ensure!(self.seen == before, "the commit failed, and yet showed its epoch");
        Ok(())
    }

    /// Does what a new coordinator does.
    pub async fn recover(&mut self) -> Result<()> {
        for _ in 1..RECOVERY_TRIES {
            if self.try_to_recover().await.is_ok() {
                return self.expect_all_visible().await;
            }
            self.host.sleep(RECOVERY_PAUSE).await;
        }
        self.try_to_recover().await.context("recovery keeps failing")?;
        self.expect_all_visible().await
    }

    async fn try_to_recover(&mut self) -> Result<()> {
        let fence = self.fence_call().await;
        self.in_time(fence).await??;
        if !self.latest.is_empty() {
            self.in_time(self.commit_call().await).await??;
        }
        self.in_time(self.abort_call().await).await?
    }

    /// The number of workers changes from one generation to the next.
    pub async fn pre_commit_all(&mut self) -> Result<()> {
        for _ in 0..2 + self.generation.0 % 2 {
            let call = self.pre_commit_one_more().await?;
            self.in_time(call).await?.context("a pre-commit failed")?;
        }
        Ok(())
    }

    pub async fn pre_commit_one_more(&mut self) -> Result<Call> {
        let (sink, mut destination) = self.store.connect().await;
        let call = sink.pre_commit(self.write(&mut *destination, 2)?);
        destination.write(&[STRAY])?;
        Ok(call)
    }

    /// Completes the checkpoint. From now on its records must appear.
    pub fn decide(&mut self) {
        let (transactions, records) = std::mem::take(&mut self.open);
        self.latest = transactions;
        self.decided.extend(records);
        self.ends.push(self.decided.len());
    }

    pub async fn commit(&mut self) -> Result<()> {
        self.in_time(self.commit_call().await).await?.context("a commit failed")?;
        self.expect_all_visible().await
    }

    pub async fn commit_call(&self) -> Call {
        let ((sink, _), transactions) = (self.store.connect().await, self.latest.clone());
        let offsets = Offsets::from([("input".to_owned(), [(0, self.decided.len() as i64)].into())]);
        Box::pin(async move {
            sink.commit(Commit { epoch: transactions[0].epoch, transactions: &transactions, offsets: &offsets }).await
        })
    }

    /// Begins a generation, which gives up the epoch that was under way.
    pub async fn fence_call(&mut self) -> Call {
        (self.generation, self.open) = (Generation(self.generation.0 + 1), Default::default());
        let ((sink, _), generation) = (self.store.connect().await, self.generation);
        Box::pin(async move { sink.fence(generation).await })
    }

    pub async fn abort_call(&self) -> Call {
        let ((sink, _), generation) = (self.store.connect().await, self.generation);
        Box::pin(async move { sink.abort_before(generation).await })
    }

    pub async fn observe(&mut self) -> Result<()> {
        let mut records = self.in_time(self.store.read()).await?.context("the store cannot be read")?;
        records.sort_unstable();
        let twice = records.windows(2).find(|pair| pair[0] == pair[1]);
        ensure!(twice.is_none(), "a reader saw a record twice");
        let is_decided = |record| self.decided.binary_search(record).is_ok();
        ensure!(records.iter().all(is_decided), "a reader saw a record that no complete checkpoint holds");
        let is_whole = self.decided.starts_with(&records) && self.ends.contains(&records.len());
        ensure!(is_whole, "a reader saw part of an epoch, or one without those before it");
        ensure!(records.len() >= self.seen, "a reader saw less than an earlier one did");
        self.seen = records.len();
        Ok(())
    }

    pub async fn expect_all_visible(&mut self) -> Result<()> {
        self.observe().await?;
        ensure!(self.seen == self.decided.len(), "an epoch was committed, and a reader does not see it");
        Ok(())
    }

    pub async fn in_time<T>(&self, call: impl Future<Output = T>) -> Result<T> {
        self.host.timeout(PATIENCE, call).await.context("a call never ends")
    }

    /// Writes new records as the open epoch's next writer.
    fn write(&mut self, destination: &mut dyn Destination<i64>, count: i64) -> Result<Transaction> {
        let records: Vec<_> = (self.last_record + 1..=self.last_record + count).collect();
        self.last_record += count;
        destination.write(&records)?;
        let (epoch, writer) = (Epoch(self.ends.len() as u64), self.open.0.len() as u32);
        let transaction = Transaction { generation: self.generation, epoch, writer };
        self.open.0.push(transaction);
        self.open.1.extend(records);
        Ok(transaction)
    }
}
