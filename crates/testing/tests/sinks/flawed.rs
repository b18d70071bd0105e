//! A sink in memory, with one flaw at a time. The suite must find each.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::{Commit, Destination, Epoch, Generation, Sink, Transaction};
use weir_runtime::Host;
use weir_testing::conformance::sink::{Store, check};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    ShowsEachTransaction,
    CommitsTwice,
    HasNoFence,
    ChecksTheFenceEarly,
    TakesRecordsLate,
    ForgetsInACrash,
    AbortsNothing,
    AbortsItsSuccessors,
    TakesMissingForCommitted,
}

#[test]
fn the_suite_passes_a_sound_sink_and_finds_each_flaw() {
    for (flaw, verdict) in [
        (Flaw::None, "it conforms"),
        (Flaw::ShowsEachTransaction, "part of an epoch"),
        (Flaw::CommitsTwice, "a record twice"),
        (Flaw::HasNoFence, "a fenced generation could pre-commit"),
        (Flaw::ChecksTheFenceEarly, "CallerFreezes at step 1 of PreCommit: 1 transactions are left pending"),
        (Flaw::TakesRecordsLate, "a reader saw a record"),
        (Flaw::ForgetsInACrash, "StoreCrashes at step 0 of PreCommit"),
        (Flaw::AbortsNothing, "left pending"),
        (Flaw::AbortsItsSuccessors, "CallerFreezes at step 0 of Abort"),
        (Flaw::TakesMissingForCommitted, "hid the loss"),
    ] {
        weir_simulator::simulate(0, async move |simulation| {
            let store = Memory { host: simulation.host(), flaw, state: Rc::default(), open: Rc::default() };
            let found =
                check(&store.host, &store).await.map_or_else(|error| format!("{error:#}"), |_| "it conforms".into());
            assert!(found.contains(verdict), "{flaw:?}: {found}");
        });
    }
}

#[derive(Clone)]
struct Memory {
    host: Host,
    flaw: Flaw,
    state: Rc<RefCell<State>>,
    open: Rc<RefCell<Vec<i64>>>,
}

#[derive(Default)]
struct State {
    fence: Generation,
    head: Epoch,
    prepared: BTreeMap<Transaction, Vec<i64>>,
    committed: BTreeSet<Transaction>,
    rows: Vec<(Transaction, i64)>,
}

#[async_trait(?Send)]
impl Sink for Memory {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let (this, mut records) = (self.clone(), self.open.take());
        Box::pin(async move {
            let is_fenced = || this.flaw != Flaw::HasNoFence && transaction.generation < this.state.borrow().fence;
            ensure!(!is_fenced(), "fenced");
            this.host.yield_now().await;
            ensure!(this.flaw == Flaw::ChecksTheFenceEarly || !is_fenced(), "fenced");
            if this.flaw == Flaw::TakesRecordsLate {
                records.extend(this.open.take());
            }
            this.state.borrow_mut().prepared.insert(transaction, records);
            Ok(())
        })
    }

    fn buffered_bytes(&self) -> u64 {
        8 * self.open.borrow().len() as u64
    }

    async fn fence(&self, generation: Generation) -> Result<()> {
        let state = &mut *self.state.borrow_mut();
        state.fence = state.fence.max(generation);
        Ok(())
    }

    async fn commit(&self, Commit { epoch, transactions, .. }: Commit<'_>) -> Result<()> {
        for transaction in transactions {
            self.host.yield_now().await;
            let state = &mut *self.state.borrow_mut();
            if let Some(records) = state.prepared.remove(transaction) {
                state.rows.extend(records.iter().map(|&record| (*transaction, record)));
                state.committed.insert(*transaction);
                if self.flaw == Flaw::CommitsTwice {
                    state.prepared.insert(*transaction, records);
                }
            }
            ensure!(self.flaw == Flaw::TakesMissingForCommitted || state.committed.contains(transaction), "lost");
        }
        let state = &mut *self.state.borrow_mut();
        state.head = state.head.max(epoch);
        Ok(())
    }

    async fn abort_before(&self, generation: Generation) -> Result<()> {
        self.state.borrow_mut().prepared.retain(|transaction, _| match self.flaw {
            Flaw::AbortsNothing => true,
            Flaw::AbortsItsSuccessors => transaction.generation == generation,
            _ => transaction.generation >= generation,
        });
        Ok(())
    }
}

impl Destination<i64> for Memory {
    fn name(&self) -> String {
        "memory".into()
    }

    fn write(&mut self, records: &[i64]) -> Result<()> {
        self.open.borrow_mut().extend(records);
        Ok(())
    }
}

#[async_trait(?Send)]
impl Store for Memory {
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>) {
        let process = Memory { open: Rc::default(), ..self.clone() };
        (Rc::new(process.clone()), Box::new(process))
    }

    async fn read(&self) -> Result<Vec<i64>> {
        let state = self.state.borrow();
        let is_shown = |epoch| self.flaw == Flaw::ShowsEachTransaction || epoch <= state.head;
        Ok(state.rows.iter().filter(|row| is_shown(row.0.epoch)).map(|row| row.1).collect())
    }

    async fn pending(&self) -> Result<usize> {
        Ok(self.state.borrow().prepared.len())
    }

    async fn crash(&self) {
        if self.flaw == Flaw::ForgetsInACrash {
            self.state.borrow_mut().prepared.clear();
        }
    }
}
