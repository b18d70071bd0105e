//! Extents whose bytes lie in a bucket, and not on the stores.
//!
//! Such an *object* is a sealed extent with no copies. It is held, referenced and forgotten like any other, so the
//! catalog alone says which objects count, and the bucket needs neither locks nor conditional writes.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{Extent, ExtentId};
use crate::{Catalog, Command, Context, Query};

/// Set in the id of an object. The rest comes from a counter that only objects move: the log of a cluster with old
/// disks goes on making extents, and must not make the bucket's newer objects look dead.
const OBJECT_MARK: u64 = 1 << 48;

impl ExtentId {
    /// Whether its bytes lie in a bucket.
    pub fn is_object(self) -> bool {
        self.0 & OBJECT_MARK != 0
    }
}

/// Names a new object, which the sender's session then holds. It comes before the upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllocateObject;

impl Command for AllocateObject {
    type Reply = ExtentId;

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) -> ExtentId {
        extents.last_object += 1;
        let id = ExtentId(extents.last_object | OBJECT_MARK);
        let copies = Vec::new();
        let extent =
            Extent { confirmed_bytes: 0, is_open: false, references: 1, copies, failed_repairs: 0, queued_at: None };
        extents.extents.insert(id, extent);
        extents.holds.insert((context.session, id));
        id
    }
}

/// Asks for the id that the newest object has, or would have if there were one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastObject;

impl Query for LastObject {
    type Reply = ExtentId;

    fn answer(&self, catalog: &Catalog) -> ExtentId {
        ExtentId(catalog.extents.last_object | OBJECT_MARK)
    }
}

/// Asks which of some objects were once allocated, and are now neither held nor referenced.
///
/// No command revives an extent, so the answer stays true for ever: anybody may act on it, however late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeadObjects(pub Vec<ExtentId>);

impl Query for DeadObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, Catalog { extents, job, .. }: &Catalog) -> Vec<ExtentId> {
        let was_allocated = |id: ExtentId| id.is_object() && id.0 ^ OBJECT_MARK <= extents.last_object;
        let ignores_holds = planted("sweep-ignores-holds");
        let is_alive = |id| if ignores_holds { job.references().any(|it| it == id) } else { extents.contains(id) };
        self.0.iter().copied().filter(|&id| was_allocated(id) && !is_alive(id)).collect()
    }
}
