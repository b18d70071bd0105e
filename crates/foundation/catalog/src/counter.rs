//! A counter that means nothing, for testing the voters. It shows any command that is lost or applied twice.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Context, Query};

/// Adds one to the counter, and gives the new count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Increment;

impl Command for Increment {
    type Reply = u64;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> u64 {
        catalog.counter += 1;
        catalog.counter
    }
}

/// Asks for the count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count;

impl Query for Count {
    type Reply = u64;

    fn answer(&self, catalog: &Catalog) -> u64 {
        catalog.counter
    }
}
