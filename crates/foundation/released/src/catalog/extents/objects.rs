use serde::{Deserialize, Serialize};

use super::{Extent, ExtentId, Extents};
use crate::catalog::{Catalog, Command, Context};

const OBJECT_MARK: u64 = 1 << 63;
const RANDOM_BITS: u32 = 24;
const RANDOM_PART: u64 = (1 << RANDOM_BITS) - 1;

impl ExtentId {
    pub fn is_object(self) -> bool {
        self.0 & OBJECT_MARK != 0
    }
}

impl Extents {
    fn newest_object(&self, random: u64) -> ExtentId {
        ExtentId(OBJECT_MARK | self.last_object << RANDOM_BITS | random & RANDOM_PART)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllocateObject(pub u64);

impl Command for AllocateObject {
    type Reply = ExtentId;

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) -> ExtentId {
        extents.last_object += 1;
        let id = extents.newest_object(self.0);
        extents.unclaimed_objects.insert(id);
        let copies = Vec::new();
        let extent =
            Extent { confirmed_bytes: 0, is_open: false, references: 1, copies, failed_repairs: 0, queued_at: None };
        extents.extents.insert(id, extent);
        extents.holds.insert((context.session, id));
        id
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimObjects(pub ExtentId);

impl Command for ClaimObjects {
    type Reply = ();

    fn apply(self, Catalog { extents, .. }: &mut Catalog, _: &Context) {
        if extents.unclaimed_objects.contains(&self.0) {
            extents.claimed_objects = self.0;
            extents.unclaimed_objects.retain(|id| *id > self.0);
        }
    }
}
