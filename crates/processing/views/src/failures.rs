//! Rows for which an expression fails.
//!
//! Such a row goes no further, and is counted here with its weight. So the change that corrects it also takes its failure
//! away, and one that comes and goes within an epoch leaves none.

use datafusion::arrow::array::{ArrayRef, AsArray};
use serde::{Deserialize, Serialize};
use weir_dialect::SqlError;

use crate::entries::Entries;

const MOST_VALUE_CHARACTERS: usize = 100;

/// Why a view has no answer for now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What PostgreSQL would say.
    pub error: SqlError,
    /// The values that the failing step was given, such as `(17, 0)`.
    pub row: String,
}

/// One operator's failures.
#[derive(Default)]
pub(crate) struct Failures(Entries);

impl Failures {
    pub fn add(&mut self, error: SqlError, columns: &[ArrayRef], row: usize, weight: i64) {
        let values = Vec::from_iter(columns.iter().map(|column| describe(&column.slice(row, 1))));
        let failure = Failure { error, row: format!("({})", values.join(", ")) };
        self.0.add(&[], &postcard::to_stdvec(&failure).expect("a vector takes every write"), weight);
    }

    pub fn first(&self) -> Option<Failure> {
        let (name, _) = self.0.scan::<i64>(&[], &[]).next()?;
        Some(postcard::from_bytes(name).expect("`add` wrote it"))
    }
}

fn describe(value: &ArrayRef) -> String {
    // The keys by which `numeric`s are compared are bytes, and a row's number has no SQL type yet.
    let Ok(text) = weir_dialect::to_text(value) else { return "?".into() };
    text.as_string::<i32>().iter().flatten().next().unwrap_or("NULL").chars().take(MOST_VALUE_CHARACTERS).collect()
}
