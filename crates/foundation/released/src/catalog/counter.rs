use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Increment;

impl Command for Increment {
    type Reply = u64;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> u64 {
        catalog.counter += 1;
        catalog.counter
    }
}
