//! Which of two records of a primary key is the later.

use std::sync::Arc;

use datafusion::arrow::array::BinaryBuilder;
use serde::{Deserialize, Serialize};

use crate::changes::Changes;

/// Where a record lies, and what is known for sure of when it was appended. It is part of the stored state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The partition that holds it.
    pub partition: u32,
    /// Its place there.
    pub offset: i64,
    /// It was appended after this tick of a counter that all partitions share.
    pub after: i64,
    /// And before this one.
    pub before: i64,
    /// If the log gives one: it is above that of each record which was acknowledged before this one was sent.
    pub stamp: Option<(u32, i64)>,
}

impl Position {
    /// Whether this record takes the place of the `other`. If neither of two does, their order is unknown.
    pub(crate) fn replaces(&self, other: &Position) -> bool {
        match self.stamp.zip(other.stamp) {
            _ if self.partition == other.partition => self.offset >= other.offset,
            // Equal stamps are of records that were under way at once, so either order is right.
            Some((own, others)) => (own, self.partition) > (others, other.partition),
            None => self.after >= other.before,
        }
    }
}

impl Changes {
    /// Gives each record of a source with a primary key its position, in one more column. Without, they count as they come.
    #[must_use]
    pub fn at(mut self, positions: impl Iterator<Item = Position>) -> Changes {
        let (mut column, mut room) = (BinaryBuilder::new(), [0; 64]);
        positions.for_each(|it| column.append_value(postcard::to_slice(&it, &mut room).expect("it has six numbers")));
        self.columns.push(Arc::new(column.finish()));
        self
    }
}
