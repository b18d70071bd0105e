//! Evaluates the dialect's formulas on a batch, and sets aside the rows on which they fail.

use std::slice::from_ref;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use weir_dialect::{Formula, Result, SqlState, with_batches_within};

use crate::changes::Changes;
use crate::failures::{Failure, Failures};
use crate::rows::Rows;

/// Rows become the names of entries, and the description of a checkpoint has some of those whole.
const LONGEST_ROW_BYTES: usize = 4 << 20;

/// A small row can grow a millionfold, so a batch is computed in pieces of about this size.
const PIECE_BYTES: usize = 8 << 20;

/// The positions of some rows, and their values with their weights.
pub(crate) type Piece = (Vec<usize>, Changes);

/// The rows for which all `formulas` succeed.
pub(crate) fn evaluate(formulas: &[Formula], input: &Changes, failures: &mut Failures) -> impl Iterator<Item = Piece> {
    // A kernel stops at its first error, so halving finds the rows at fault.
    let mut pending = Vec::from_iter(Some(0..input.len()).filter(|all| !all.is_empty()));
    std::iter::from_fn(move || {
        let (mut rows, mut parts, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(range) = pending.pop_if(|_| bytes < PIECE_BYTES) {
            let is_whole = range.len() == input.len();
            let part =
                |column: &ArrayRef| if is_whole { column.clone() } else { column.slice(range.start, range.len()) };
            let columns = Vec::from_iter(input.columns.iter().map(part));
            let compute = || formulas.iter().map(|it| it.evaluate(&columns, range.len())).collect::<Result<_>>();
            // A row's own verdict never depends on the size of a piece.
            let computed = if range.len() == 1 { compute() } else { with_batches_within(PIECE_BYTES, compute) };
            match computed.and_then(within_limit) {
                Ok(columns) => {
                    bytes += if is_whole { 0 } else { own_bytes(&columns) };
                    parts.push(Changes { columns, weights: input.weights[range.clone()].into() });
                    rows.extend(range);
                }
                Err(error) if range.len() == 1 => {
                    failures.push((Failure::new(error, &columns, 0), input.weights[range.start]))
                }
                Err(_) => {
                    let middle = range.start.midpoint(range.end);
                    pending.extend([middle..range.end, range.start..middle]);
                }
            }
        }
        match parts.len() {
            0 => None,
            1 => Some((rows, parts.remove(0))),
            _ => Some((rows, Changes::concat(&Vec::from_iter(&parts)))),
        }
    })
}

/// Without the rest of any arrays that they are slices of.
fn own_bytes(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|it| it.to_data().get_slice_memory_size().unwrap_or_else(|_| it.get_array_memory_size())).sum()
}

fn within_limit(columns: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
    // Encoding at most doubles a value.
    let may_be_long = columns.iter().map(|it| 2 * it.get_array_memory_size()).sum::<usize>() > LONGEST_ROW_BYTES;
    if may_be_long && Rows::encode(&columns, columns[0].len()).iter().any(|row| row.len() > LONGEST_ROW_BYTES) {
        return Err(SqlState::LIMIT_EXCEEDED.error("a computed row may have 4 MiB"));
    }
    Ok(columns)
}

/// The positions of the rows for which `condition` is true.
pub(crate) fn select(condition: &Formula, input: &Changes, failures: &mut Failures) -> Vec<usize> {
    let mut selected = Vec::new();
    for (rows, verdicts) in evaluate(from_ref(condition), input, failures) {
        let verdicts = verdicts.columns[0].as_boolean().iter();
        selected.extend(rows.into_iter().zip(verdicts).filter_map(|(row, verdict)| verdict?.then_some(row)));
    }
    selected
}

pub(crate) fn types_of(formulas: &[Formula]) -> Vec<DataType> {
    formulas.iter().map(|it| it.data_type().clone()).collect()
}
