//! Seven queries of Nexmark, the benchmark about an auction site. See `docs/nexmark.md`.
//!
//! Each reads the topic `nexmark`, and writes the table of its own name. `oracle/` has the same queries in SQL.

mod events;
pub mod generator;
mod q1;
mod q11;
mod q3;
mod q4;
mod q5;
mod q7;
mod q8;
mod top;

use weir::ledger::Ledger;
use weir::{Pipeline, Timed};

use crate::events::Event;
pub use crate::events::TOPIC;

/// One of the queries. Parse it from its name, such as `q5`.
#[derive(Clone, Copy)]
pub struct Query {
    /// Its name, and its table's.
    pub name: &'static str,
    steps: fn(Timed<Event>, &Ledger),
}

const QUERIES: [Query; 7] = [
    Query { name: "q1", steps: q1::currency_conversion },
    Query { name: "q3", steps: q3::local_items },
    Query { name: "q4", steps: q4::average_prices },
    Query { name: "q5", steps: q5::hot_items },
    Query { name: "q7", steps: q7::highest_bids },
    Query { name: "q8", steps: q8::new_sellers },
    Query { name: "q11", steps: q11::user_sessions },
];

impl Query {
    /// Lays out its job.
    pub fn lay_out(self, pipeline: &Pipeline) {
        let ledger = Ledger::new(pipeline);
        (self.steps)(events::read(pipeline, &ledger), &ledger);
    }
}

impl std::str::FromStr for Query {
    type Err = String;

    fn from_str(name: &str) -> Result<Query, String> {
        let unknown = || format!("`{name}` is none of {}", QUERIES.map(|query| query.name).join(", "));
        QUERIES.into_iter().find(|query| query.name == name).ok_or_else(unknown)
    }
}
