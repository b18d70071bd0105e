//! Rows of an open transaction that wait in the stores, because one epoch has more output than fits in memory.
//!
//! This is for other stores than the ledger, which writes its own files [early](super::early). Only this process holds them. If it dies they are deleted, and the epoch is replayed.

use std::cell::RefCell;
use std::fmt;

use weir_runtime::faults::reached;
use weir_store::{Store, Written};

use super::cells::Cells;
use super::{EXTENTS, RowBuffer};
use crate::ReadError;

#[derive(Clone)]
pub(super) struct Parked {
    store: Store,
    written: Written,
    pub rows: usize,
}

/// Moves the rows of `buffers` to the stores. They stay in their transaction. Use no buffer until this has ended.
pub async fn park(buffers: &RefCell<Vec<RowBuffer>>, store: &Store) {
    reached("output-is-parked");
    let (appender, tables) = (store.appender(EXTENTS), buffers.borrow().len());
    for table in 0..tables {
        let parts = buffers.borrow_mut()[table].take_from_memory();
        for cells in parts {
            let (rows, bytes) = (cells.rows(), postcard::to_stdvec(&cells).expect("cells can be encoded"));
            drop(cells);
            let parked = Parked { store: store.clone(), written: appender.write(bytes).await, rows };
            buffers.borrow_mut()[table].parked.push(parked);
        }
    }
}

impl Parked {
    pub async fn fetch(&self) -> Result<Cells, ReadError> {
        let bytes = self.store.read(self.written.span).await?;
        postcard::from_bytes(&bytes).map_err(|error| ReadError::Undecodable(error.to_string()))
    }
}

impl fmt::Debug for Parked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} rows at {:?}", self.rows, self.written.span)
    }
}
