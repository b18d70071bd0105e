use serde::{Deserialize, Serialize};

use super::release_retired;
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub reader: u64,
    pub version: Version,
}

impl Command for Pin {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        let pin = catalog.ledger.pins.entry((context.session, self.reader)).or_default();
        *pin = self.version.max(*pin);
        release_retired(catalog);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unpin {
    pub reader: u64,
}

impl Command for Unpin {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        catalog.ledger.pins.remove(&(context.session, self.reader));
        release_retired(catalog);
    }
}
