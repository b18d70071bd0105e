//! The ledger's side of the commit protocol, one command at a time. No bytes exist: files are made up.

mod commit;
mod prepare;
mod reading;

use super::*;
use crate::extents::{AllocateExtent, Span};
use crate::fixture::Fixture;
use crate::references::Miscounted;
use crate::sessions::Role;
use crate::{Command, Query};

/// A ledger with the keyed table `totals`, and one writer.
struct Books {
    fixture: Fixture,
    writer: SessionId,
}

impl Books {
    fn new() -> Books {
        let mut fixture = Fixture::new(3, 3);
        let writer = fixture.register(0, 0, Role::Worker, 0);
        let mut books = Books { fixture, writer };
        books.execute(Declare(schema("totals"))).unwrap();
        books
    }

    fn execute<C: Command>(&mut self, command: C) -> C::Reply {
        let reply = self.fixture.execute(self.writer, command);
        assert_eq!(self.query(Miscounted), BTreeMap::new());
        reply
    }

    fn query<Q: Query>(&self, query: Q) -> Q::Reply {
        query.answer(&self.fixture.catalog)
    }

    /// A transaction with one file of ten rows, whose bytes are staged.
    fn stage(&mut self, id: TransactionId, schema: &TableSchema, [first, last]: [u32; 2]) -> Prepare {
        let span = Span { extent: self.execute(AllocateExtent::default()).unwrap().extent, offset: 0, length: 100 };
        let (tokens, epochs) = (Bounds { first, last }, Bounds::default());
        let file = File {
            span,
            rows: 10,
            tokens,
            first_rank: 0,
            last_rank: 0,
            string_bytes: 0,
            epochs,
            is_index: false,
            ranks: None,
            linked_rows: 0,
        };
        Prepare { id, tables: vec![TableFiles::new(schema, vec![file])], written: vec![span] }
    }

    fn prepare(&mut self, id: TransactionId) -> Result<(), Refusal> {
        let prepare = self.stage(id, &schema("totals"), [0, 0]);
        self.execute(prepare).map(drop)
    }

    fn commit(&mut self, description: &EpochDescription, some: &[TransactionId]) -> Result<Progress, Refusal> {
        self.execute(Commit { description: description.clone(), transactions: some.to_vec() })
    }

    /// Makes an epoch of one transaction visible.
    fn show(&mut self, epoch: u64) {
        let ids = [id(1, epoch, 0)];
        self.prepare(ids[0]).unwrap();
        assert_eq!(self.commit(&describe(epoch, self.query(Head).0, &ids), &ids), Ok(Progress::Visible));
    }

    fn view(&self) -> ViewUpdate {
        self.query(ReadView::default()).unwrap()
    }
}

fn schema(name: &str) -> TableSchema {
    let key = ColumnSchema { name: "key".into(), kind: ColumnType::BigInt, nullable: false };
    TableSchema { name: name.into(), columns: vec![key], key_columns: 1, deletes: false }
}

fn id(generation: u64, epoch: u64, writer: u32) -> TransactionId {
    TransactionId { generation: Generation(generation), epoch: Epoch(epoch), writer }
}

fn describe(epoch: u64, previous: u64, transactions: &[TransactionId]) -> EpochDescription {
    let transactions = transactions.to_vec();
    EpochDescription { epoch: Epoch(epoch), previous: Epoch(previous), transactions, offsets: Vec::new() }
}
