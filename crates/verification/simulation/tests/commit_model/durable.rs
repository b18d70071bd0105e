//! The real catalog, as a value that a model checker can compare.
//!
//! No bytes are stored. Files and manifests are spans of one made-up extent, whose numbers say what they stand for.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use weir_catalog::changes::{Change, Registration};
use weir_catalog::extents::{AllocateExtent, ConfirmSpan, ExtentId, JoinAsStore, Layout, Span, StoreReady};
use weir_catalog::job::{BeginGeneration, Checkpoint, ClaimJob, CompleteCheckpoint, Epoch, Generation};
use weir_catalog::ledger::{
    Bounds, ColumnType, Commit, Declare, EpochDescription, File, Offset, Prepare, ReadView, TableFiles, TableSchema,
    TransactionId,
};
use weir_catalog::sessions::{NodeId, Role, SessionId};
use weir_catalog::{Catalog, Command, Context, Query};
use weir_runtime::{Address, faults};

use crate::commit_model::Protocol;
use crate::commit_model::protocol::Flaw;

/// Every command comes from one session, so that only generations keep the coordinators apart.
const CONTEXT: Context = Context { session: SessionId(1), index: 0, now_ms: 0, running_ms: 0 };
const EXTENT: ExtentId = ExtentId(1);

/// A checkpoint. Each writer has a partition of its own, and all have read equally far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Manifest {
    generation: Generation,
    pub epoch: Epoch,
    next_offset: u64,
}

impl Manifest {
    /// Each generation cuts the log elsewhere, so that mixing two of them loses or repeats records.
    pub fn next(self, generation: Generation) -> Manifest {
        Manifest { generation, epoch: self.epoch.next(), next_offset: self.next_offset + generation.0 }
    }

    pub fn transactions(self, model: &Protocol) -> impl Iterator<Item = TransactionId> {
        let left_out = u32::from(model.flaw == Flaw::LeavesOutATransaction);
        (left_out..model.writers).map(move |writer| self.transaction(writer))
    }

    fn transaction(self, writer: u32) -> TransactionId {
        TransactionId { generation: self.generation, epoch: self.epoch, writer }
    }

    fn checkpoint(self) -> Checkpoint {
        let manifest = Span { extent: EXTENT, offset: self.generation.0, length: self.next_offset };
        Checkpoint { epoch: self.epoch, manifest }
    }

    fn of(checkpoint: Option<Checkpoint>) -> Manifest {
        checkpoint.map_or_else(Manifest::default, |Checkpoint { epoch, manifest }| Manifest {
            generation: Generation(manifest.offset),
            epoch,
            next_offset: manifest.length,
        })
    }
}

#[derive(Clone, Debug)]
pub struct Durable {
    catalog: Arc<Catalog>,
    /// A head or a checkpoint has moved back, or a checkpoint has been replaced by another of its epoch.
    has_gone_back: bool,
}

impl Default for Durable {
    fn default() -> Durable {
        let node = NodeId { machine: "m".into(), role: Role::Coordinator, index: 0, job: Default::default() };
        let address = Some(Address::new("m", 1));
        let mut catalog = Catalog::default();
        catalog.apply(
            0,
            0,
            Change::Register(Registration {
                node,
                zone: "z".into(),
                address,
                nonce: 0,
                replaces: None,
                build: Default::default(),
            }),
        );
        let mut durable = Durable { catalog: Arc::new(catalog), has_gone_back: false };
        durable.execute(JoinAsStore::new(Layout { machines: 1, zones: 1 })).unwrap();
        durable.execute(StoreReady { is_full: false });
        assert_eq!(durable.execute(AllocateExtent::default()).unwrap().extent, EXTENT);
        durable.execute(ConfirmSpan(Span { extent: EXTENT, offset: 0, length: 1000 })).unwrap();
        durable.execute(Declare(table())).unwrap();
        durable.execute(ClaimJob(Default::default())).unwrap();
        durable
    }
}

fn table() -> TableSchema {
    TableSchema::new("records").column("number", ColumnType::BigInt)
}

impl Durable {
    pub fn execute<C: Command>(&mut self, command: C) -> C::Reply {
        let (head, decided) = (self.head(), self.decided());
        let reply = command.apply(Arc::make_mut(&mut self.catalog), &CONTEXT);
        self.has_gone_back |= self.head() < head || self.decided() != decided && self.decided().epoch <= decided.epoch;
        reply
    }

    pub fn query<Q: Query>(&self, query: Q) -> Q::Reply {
        query.answer(&self.catalog)
    }

    pub fn generation(&self) -> Generation {
        self.catalog.jobs.first().job.generation
    }

    pub fn head(&self) -> Epoch {
        self.catalog.jobs.first().ledger.head()
    }

    pub fn decided(&self) -> Manifest {
        Manifest::of(self.catalog.jobs.first().job.latest)
    }

    pub fn begin_generation(&mut self) -> (Generation, Manifest) {
        let (generation, latest) = self.execute(BeginGeneration).unwrap();
        (generation, Manifest::of(latest))
    }

    /// The transaction has one file, whose span is the offsets that the writer read.
    pub fn prepare(&mut self, manifest: Manifest, writer: u32) -> bool {
        let length = manifest.generation.0;
        let span = Span { extent: EXTENT, offset: manifest.next_offset - length, length };
        let file = File {
            span,
            rows: length,
            tokens: Bounds::only(writer),
            epochs: Bounds::default(),
            is_index: false,
            ranks: None,
            linked_rows: 0,
            first_rank: 0,
            last_rank: 0,
            string_bytes: 0,
        };
        let tables = vec![TableFiles::new(&table(), vec![file])];
        self.execute(Prepare { id: manifest.transaction(writer), tables, written: vec![span] }).is_ok()
    }

    pub fn decide(&mut self, manifest: Manifest) -> Option<()> {
        let (generation, checkpoint) = (manifest.generation, manifest.checkpoint());
        self.execute(CompleteCheckpoint::new(generation, checkpoint)).ok()
    }

    pub fn commit(&mut self, model: &Protocol, manifest: Manifest, batch: u32) -> Option<()> {
        let description = EpochDescription {
            epoch: manifest.epoch,
            previous: Epoch(manifest.epoch.0 - 1),
            transactions: manifest.transactions(model).collect(),
            offsets: vec![Offset { topic: "log".into(), partition: 0, next_offset: manifest.next_offset as i64 }],
        };
        let transactions = vec![description.transactions[batch as usize]];
        self.execute(Commit { description, transactions }).ok().map(drop)
    }

    pub fn shows_each_record_once(&self, writers: u32) -> bool {
        let view = self.query(ReadView::default()).unwrap();
        let end = view.new_records.last().map_or(0, |record| record.offsets[0].next_offset as u64);
        let runs = view.tables.iter().flat_map(|table| &table.changed);
        let files: Vec<File> = runs.flat_map(|run| run.files.clone()).collect();
        (0..writers).all(|writer| {
            let own = files.iter().filter(|file| file.tokens.first == writer);
            own.flat_map(|file| file.span.offset..file.span.end()).eq(0..end)
        })
    }

    pub fn shows_only_what_is_decided(&self) -> bool {
        !self.has_gone_back && self.head() <= self.decided().epoch
    }

    fn identity(&self) -> (Vec<u8>, bool) {
        (postcard::to_stdvec(&*self.catalog).unwrap(), self.has_gone_back)
    }
}

impl PartialEq for Durable {
    fn eq(&self, other: &Durable) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for Durable {}

impl Hash for Durable {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.identity().hash(hasher);
    }
}

/// Makes the catalog's code have `flaw` on this thread, if it is one of the catalog's.
pub fn plant(flaw: Flaw) {
    faults::observe(Some(Rc::new(flaw)));
}

impl faults::Observer for Flaw {
    fn is_planted(&self, name: &'static str) -> bool {
        *self == Flaw::Planted(name)
    }

    fn reached(&self, _name: &'static str) {}

    fn crash_point(&self, _name: &'static str) {}
}
