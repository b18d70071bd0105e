//! Evaluates the dialect's expressions on a batch, and sets aside the rows on which they fail.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::PhysicalExpr;
use weir_dialect::Result;

use crate::changes::Changes;
use crate::failures::Failures;

/// Expressions over the same columns.
pub(crate) struct Expressions {
    input: SchemaRef,
    compiled: Vec<Arc<dyn PhysicalExpr>>,
    pub types: Vec<DataType>,
}

impl Expressions {
    pub fn compile(expressions: &[Expr], input: &DFSchema, session: &SessionState) -> Result<Self> {
        let compiled = expressions.iter().map(|it| session.create_physical_expr(it.clone(), input));
        let compiled = compiled.collect::<Result<Vec<_>, _>>()?;
        let types = compiled.iter().map(|it| it.data_type(input.as_arrow())).collect::<Result<_, _>>()?;
        Ok(Self { input: input.inner().clone(), compiled, types })
    }

    /// The positions of the rows for which all succeed, and those rows' values with their weights.
    pub fn evaluate(&self, input: &Changes, failures: &mut Failures) -> (Vec<usize>, Changes) {
        let (mut rows, mut parts) = (Vec::new(), vec![Changes::none(&self.types)]);
        // A kernel stops at its first error, so halving finds the rows at fault.
        let mut pending = Vec::from_iter(Some(0..input.len()).filter(|all| !all.is_empty()));
        while let Some(range) = pending.pop() {
            match self.try_rows(input, range.clone()) {
                Ok(columns) => {
                    parts.push(Changes { columns, weights: input.weights[range.clone()].into() });
                    rows.extend(range);
                }
                Err(error) if range.len() == 1 => {
                    failures.add(error, &input.columns, range.start, input.weights[range.start]);
                }
                Err(_) => {
                    let middle = range.start.midpoint(range.end);
                    pending.extend([middle..range.end, range.start..middle]);
                }
            }
        }
        (rows, if parts.len() == 2 { parts.remove(1) } else { Changes::concat(&Vec::from_iter(&parts)) })
    }

    /// The positions of the rows for which the only expression is true.
    pub fn select(&self, input: &Changes, failures: &mut Failures) -> Vec<usize> {
        let (rows, verdicts) = self.evaluate(input, failures);
        let verdicts = verdicts.columns[0].as_boolean().iter();
        rows.into_iter().zip(verdicts).filter_map(|(row, verdict)| verdict?.then_some(row)).collect()
    }

    fn try_rows(&self, input: &Changes, rows: Range<usize>) -> Result<Vec<ArrayRef>> {
        let columns = input.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let batch = RecordBatch::try_new_with_options(self.input.clone(), columns, &options)?;
        self.compiled.iter().map(|it| Ok(it.evaluate(&batch)?.into_array(rows.len())?)).collect()
    }
}
