//! Lets a view without a key give its rows to new readers, which would otherwise need them from the log.
//!
//! Such a view counts the copies of each row, so its state has all that its node has ever given. In the first epoch of an
//! upgrade, each worker passes its share of that on as the node's history. Meanwhile the view leaves its state alone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::Result;
use datafusion::arrow::datatypes::DataType;
use weir::Stream;
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_runtime::faults::{planted, reached};
use weir_views::Changes;

use crate::catch_up::{Batch, CatchUp};
use crate::graph::Graph;
use crate::publish::visit_rows;
use crate::tables::Tables;

#[derive(Default)]
pub(crate) struct Loans {
    /// That of each output without a key, by its part.
    states: RefCell<BTreeMap<usize, Maps<u16>>>,
    /// The nodes that have had their history.
    served: RefCell<BTreeSet<usize>>,
}

impl Loans {
    pub fn offer(&self, part: usize, state: Maps<u16>) -> Maps<u16> {
        self.states.borrow_mut().insert(part, state.alias());
        state
    }

    /// Whether any node has yet to get all rows of this `view`.
    pub fn is_open(&self, catch_up: &CatchUp, view: usize) -> bool {
        (0..view).any(|node| catch_up.duty(node).lender == Some(view) && !self.served.borrow().contains(&node))
    }
}

/// The `changes` of the node `part`, and its history if a view gives that.
pub(crate) fn borrow(graph: &Graph<'_>, part: usize, changes: Stream<Batch>) -> Stream<Batch> {
    if graph.catch_up.parts[part].lenders.is_empty() && !graph.catch_up.parts[part].may_have_table {
        return changes;
    }
    let (types, catch_up, loans) = (graph.plan.nodes[part].types.clone(), graph.catch_up.clone(), graph.loans.clone());
    let borrowing = Borrowing { part, types, catch_up, loans, tables: Tables::new(graph.pipeline) };
    changes.process_batches(&format!("{}, past", graph.label(part)), |_| borrowing)
}

struct Borrowing {
    part: usize,
    types: Vec<DataType>,
    catch_up: Rc<CatchUp>,
    loans: Rc<Loans>,
    tables: Tables,
}

impl BatchOperator for Borrowing {
    type Input = Batch;
    type Output = Batch;

    fn start(&mut self, output: &BatchOutput<Batch>) -> Result<()> {
        let give = |changes: Changes| {
            if !changes.is_empty() && !planted("view-lends-no-rows") {
                output.emit(Batch { changes, is_history: true });
                output.pause();
            }
        };
        if let Some(table) = self.catch_up.table_for(self.part) {
            reached("table-gives-its-rows");
            return self.tables.read(table, &self.types, output, give);
        }
        let Some(lender) = self.catch_up.duty(self.part).lender else { return Ok(()) };
        reached("view-lends-its-rows");
        let state = self.loans.states.borrow()[&lender].alias();
        visit_rows(state, |rows| {
            give(Changes::from_rows(rows.iter().map(|(_, row, copies)| (*row, *copies)), &self.types));
            Ok(())
        })?;
        self.loans.served.borrow_mut().insert(self.part);
        Ok(())
    }

    fn process(&mut self, batches: Vec<Batch>, output: &BatchOutput<Batch>) -> Result<()> {
        batches.into_iter().for_each(|batch| output.emit(batch));
        Ok(())
    }

    fn end_epoch(&mut self, _: &BatchOutput<Batch>) -> Result<()> {
        Ok(())
    }
}
