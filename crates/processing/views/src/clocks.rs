//! What an epoch depends on besides its records, and what follows from that for the rows to come.

use std::collections::BTreeMap;
use std::slice::from_ref;

use serde::{Deserialize, Serialize};
use weir_dialect::Formula;

use crate::changes::Changes;
use crate::rows::Rows;

/// A time that has one value in each epoch, and never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Clock {
    /// That of the source whose node has this id. No row of a later epoch has an earlier time.
    Watermark(u128),
    /// What `now()` gives.
    Now,
}

/// Those that have a value, in microseconds after 1970.
pub type Clocks = BTreeMap<Clock, i64>;

/// A value that only rises: the least of some rising functions of clocks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Frontier(pub Vec<(Clock, Formula)>);

/// Says when a row or a key is due: once its value is below a frontier.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deadline {
    /// The number of the input whose rows it concerns.
    pub(crate) input: usize,
    /// Of a row. For a group or a partition, of its key.
    pub(crate) value: Formula,
    pub(crate) frontier: Frontier,
    /// Whether it is due at the frontier too.
    pub(crate) is_inclusive: bool,
}

impl Frontier {
    /// What a `rising` formula of one column makes of it.
    pub fn through(&self, rising: &Formula) -> Option<Frontier> {
        let width = rising.rises_with()? + 1;
        let terms = self.0.iter().map(|(clock, inner)| Some((*clock, rising.over(&vec![inner.clone(); width]).ok()?)));
        terms.collect::<Option<_>>().map(Frontier)
    }
}

impl Deadline {
    pub(crate) fn below(frontier: Frontier, input: usize, value: Formula) -> Deadline {
        Deadline { input, value, frontier, is_inclusive: false }
    }

    /// Its frontier, encoded. `None` until all of its clocks have values.
    pub fn cut(&self, clocks: &Clocks) -> Option<Vec<u8>> {
        let encode = |(clock, rising): &(Clock, Formula)| {
            Some(Rows::encode(from_ref(&rising.at(*clocks.get(clock)?)?), 1).get(0).to_vec())
        };
        self.frontier.0.iter().map(encode).min()?
    }

    /// The encoded value of each of the `rows` of a [view](crate::Relation::deadline).
    pub fn values(&self, rows: &Changes) -> Rows {
        Rows::encode(from_ref(&rows.columns[self.value.as_column().expect("it is a column")]), rows.len())
    }

    pub(crate) fn reads_now(&self) -> bool {
        self.frontier.0.iter().any(|(clock, _)| *clock == Clock::Now)
    }
}
