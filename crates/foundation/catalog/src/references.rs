//! A recount of who needs each extent, against which the running counts can be checked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::extents::ExtentId;
use crate::jobs::JobSlot;
use crate::{Catalog, Query};

/// Asks for the extents whose count of references is wrong. With one too many an extent is never deleted, and
/// with one too few it is deleted too soon. It walks the whole catalog, so it is for tests and audits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Miscounted;

impl Query for Miscounted {
    /// Each such extent, with how many more references it has than it should.
    type Reply = BTreeMap<ExtentId, i64>;

    fn answer(&self, Catalog { extents, log, jobs, readers, .. }: &Catalog) -> Self::Reply {
        let mut excess: Self::Reply = extents.references_besides_holds().collect();
        let of_services =
            log.references().chain(jobs.slots().flat_map(JobSlot::references)).chain(readers.references());
        for extent in of_services.chain(extents.references_of_offloads()) {
            *excess.entry(extent).or_default() -= 1;
        }
        excess.retain(|_, excess| *excess != 0);
        excess
    }

    fn is_long(&self, _: &Catalog) -> bool {
        true
    }
}
