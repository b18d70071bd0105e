//! Rows for which an expression fails.
//!
//! Such a row goes no further, and is counted with its weight. So the change that corrects it also takes its failure
//! away, and one that comes and goes within an epoch leaves none.

use datafusion::arrow::array::{ArrayRef, AsArray};
use serde::{Deserialize, Serialize};
use weir_dialect::SqlError;

const MOST_VALUE_CHARACTERS: usize = 100;

/// Why a view has no answer for now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What PostgreSQL would say.
    pub error: SqlError,
    /// The values that the failing step was given, such as `(17, 0)`.
    pub row: String,
}

/// Failures that have come or gone, each with the weight of its row.
pub type Failures = Vec<(Failure, i64)>;

impl Failure {
    /// That of one `row` of `columns`.
    pub fn new(error: SqlError, columns: &[ArrayRef], row: usize) -> Self {
        let values = Vec::from_iter(columns.iter().map(|column| describe(&column.slice(row, 1))));
        Self { error, row: format!("({})", values.join(", ")) }
    }
}

fn describe(value: &ArrayRef) -> String {
    let Ok(text) = weir_dialect::to_text(value) else { return "?".into() };
    text.as_string::<i32>().iter().flatten().next().unwrap_or("NULL").chars().take(MOST_VALUE_CHARACTERS).collect()
}
