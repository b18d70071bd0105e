//! Sinks as a user might write them, for stores that insist on every promise that the engine makes.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::{Commit, Destination, Epoch, Generation, Offsets, Sink, Skip, Transaction};
use weir_runtime::Host;
use weir_runtime::faults::{crash_point, reached};

use super::program::{Line, Program};

/// The sink that every program has. Sinks commit in order of name, so what it has, all have.
pub(super) const WITNESS: &str = "witness";
/// The sink of a program that has a [`Flaw`].
pub(super) const FAULTY: &str = "faulty";
const LONGEST_CALL_MS: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flaw {
    CannotOpen,
    RefusesOutput,
}

/// The systems behind the sinks, by name. No fault harms them.
#[derive(Default)]
pub(super) struct Stores(RefCell<BTreeMap<&'static str, Store>>);

#[derive(Default)]
struct Store {
    fence: Generation,
    /// The last epoch that was committed or skipped.
    head: Epoch,
    prepared: BTreeMap<Transaction, Written>,
    epochs: BTreeMap<Epoch, Rc<Written>>,
}

/// What one worker, or all, wrote in an epoch.
#[derive(Debug, PartialEq)]
pub(super) struct Written {
    pub program: Program,
    /// The one in force during the epoch, if the program has event time.
    pub watermark: Option<i64>,
    pub lines: Vec<Line>,
    /// These two are known once it is committed.
    pub offsets: Offsets,
    transactions: Vec<Transaction>,
}

impl Stores {
    fn get(&self, name: &'static str) -> RefMut<'_, Store> {
        RefMut::map(self.0.borrow_mut(), |stores| stores.entry(name).or_default())
    }

    pub fn epochs(&self) -> BTreeMap<Epoch, Rc<Written>> {
        self.get(WITNESS).epochs.clone()
    }

    pub fn latest(&self) -> Option<Rc<Written>> {
        self.get(WITNESS).epochs.values().next_back().cloned()
    }

    /// Whether the watermark has ever moved.
    pub fn has_watermark(&self) -> bool {
        self.get(WITNESS).epochs.values().any(|epoch| epoch.watermark > Some(0))
    }

    /// Checks that each sink has just the epochs of the programs that had it, and nothing pending once it is dropped.
    pub fn check(&self) {
        let (epochs, latest) = (self.epochs(), self.latest().expect("an epoch is committed"));
        for (name, store) in self.0.borrow().iter() {
            for (epoch, written) in &epochs {
                let expected = written.program.sinks.contains(name).then_some(written);
                assert_eq!(store.epochs.get(epoch), expected, "the sink `{name}` has the wrong {epoch}");
            }
            let is_clear = latest.program.sinks.contains(name) || store.prepared.is_empty();
            assert!(is_clear, "the sink `{name}` was dropped with {:?} pending", store.prepared.keys());
        }
    }

    /// Checks that the sinks which the latest epoch's program lacks hold nothing from before it.
    ///
    /// At the end it may be too late to tell, since a sink that comes back clears up after itself.
    fn check_dropped(&self) {
        let Some(latest) = self.latest() else { return };
        let generation = latest.transactions[0].generation;
        for (name, store) in self.0.borrow().iter().filter(|(name, _)| !latest.program.sinks.contains(*name)) {
            let left = store.prepared.keys().find(|transaction| transaction.generation <= generation);
            assert!(left.is_none(), "the sink `{name}` was dropped with {left:?} pending");
        }
    }
}

impl Store {
    fn commit(&mut self, name: &str, Commit { epoch, transactions, offsets }: Commit<'_>) {
        if let Some(written) = self.epochs.get(&epoch) {
            return assert_eq!(written.transactions, transactions, "{epoch} was decided twice");
        }
        assert_eq!(epoch, self.head.next(), "the sink `{name}` must refuse an epoch that is decided");
        let take =
            |id| self.prepared.remove(id).unwrap_or_else(|| panic!("the sink `{name}` lacks the decided {id:?}"));
        let merge = |mut all: Written, part: Written| {
            assert_eq!((&all.program, all.watermark), (&part.program, part.watermark), "the workers of {epoch} differ");
            all.lines.extend(part.lines);
            all
        };
        let mut all = transactions.iter().map(take).reduce(merge).expect("an epoch has transactions");
        all.lines.sort_unstable();
        self.head = epoch;
        self.epochs
            .insert(epoch, Rc::new(Written { offsets: offsets.clone(), transactions: transactions.to_vec(), ..all }));
    }
}

/// One process's way to all of a program's sinks.
#[derive(Clone)]
pub(super) struct Writer {
    host: Host,
    program: Program,
    stores: Rc<Stores>,
    open: Rc<RefCell<BTreeMap<&'static str, Vec<Line>>>>,
    pub watermark: Rc<Cell<Option<i64>>>,
}

impl Writer {
    pub fn new(host: &Host, program: &Program, stores: &Rc<Stores>) -> Writer {
        let (open, watermark) = Default::default();
        Writer { host: host.clone(), program: program.clone(), stores: stores.clone(), open, watermark }
    }

    pub fn sink(&self, name: &'static str) -> Rc<dyn Sink> {
        Rc::new(OneSink { name, flaw: self.program.flaw.filter(|_| name == FAULTY), writer: self.clone() })
    }

    async fn travel(&self) {
        self.host.sleep(Duration::from_millis(self.host.random() % LONGEST_CALL_MS)).await;
    }
}

impl Destination<Line> for Writer {
    fn name(&self) -> String {
        "lines".to_owned()
    }

    fn write(&mut self, lines: &[Line]) -> Result<()> {
        self.program.sinks.iter().for_each(|name| self.open.borrow_mut().entry(name).or_default().extend(lines));
        Ok(())
    }
}

#[derive(Clone)]
struct OneSink {
    name: &'static str,
    flaw: Option<Flaw>,
    writer: Writer,
}

impl OneSink {
    /// The store, unless `generation` is fenced.
    fn store(&self, generation: Generation) -> Result<RefMut<'_, Store>> {
        let store = self.writer.stores.get(self.name);
        ensure!(generation >= store.fence, "{generation} is fenced");
        Ok(store)
    }
}

#[async_trait(?Send)]
impl Sink for OneSink {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let (sink, Writer { program, watermark, open, .. }) = (self.clone(), &self.writer);
        let (lines, (offsets, transactions)) =
            (open.borrow_mut().remove(self.name).unwrap_or_default(), Default::default());
        let written = Written { program: program.clone(), watermark: watermark.get(), lines, offsets, transactions };
        Box::pin(async move {
            sink.writer.travel().await;
            ensure!(sink.flaw.is_none(), "this sink takes nothing");
            sink.store(transaction.generation)?.prepared.insert(transaction, written);
            Ok(())
        })
    }

    /// Lines count for much, so that a tight budget leaves timers for later epochs.
    fn buffered_bytes(&self) -> u64 {
        self.writer.open.borrow().get(self.name).map_or(0, |lines| 100 * lines.len() as u64)
    }

    async fn fence(&self, generation: Generation) -> Result<()> {
        ensure!(self.flaw != Some(Flaw::CannotOpen), "this sink cannot be reached");
        self.store(generation)?.fence = generation;
        Ok(())
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        self.writer.travel().await;
        self.writer.stores.get(self.name).commit(self.name, commit);
        self.writer.stores.check_dropped();
        crash_point("sink-between-commits");
        Ok(())
    }

    async fn abort_before(&self, generation: Generation) -> Result<()> {
        self.writer.stores.get(self.name).prepared.retain(|transaction, _| transaction.generation >= generation);
        Ok(())
    }

    async fn skip(&self, Skip { generation, after, through }: Skip) -> Result<()> {
        assert!(after < through, "the sink `{}` is told to skip nothing", self.name);
        self.writer.travel().await;
        let mut store = self.store(generation)?;
        let last = store.epochs.keys().next_back().copied().unwrap_or_default();
        assert!(last == after && store.head <= through, "the sink `{}` has {last}, and is told of {after}", self.name);
        reached(if after > Epoch(0) { "sink-comes-back" } else { "sink-is-added" });
        store.head = through;
        Ok(())
    }
}
