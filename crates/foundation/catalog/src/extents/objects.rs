//! Extents whose bytes lie in a bucket, and not on the stores.
//!
//! Such an *object* is a sealed extent with no copies. It is held, referenced and forgotten like any other, so the
//! catalog alone says which objects count, and the bucket needs neither locks nor conditional writes.
//!
//! A copy of the cluster counts its objects just as the original does. So an id ends in random bits, and the catalog
//! remembers the newest ids, by which it tells its own objects from a copy's.
//!
//! A new [incarnation](crate::incarnations) *inherits* all objects that are older than its own. The former one may still
//! need those, so none of them is deleted until an operator [says](TakeOverObjects) that it is gone.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{Extent, ExtentId, Extents};
use crate::{Catalog, Command, Context, Query};

/// Set in the id of an object. Next comes a counter that only objects move: the log of a cluster with old
/// disks goes on making extents, and must not make the bucket's newer objects look dead.
const OBJECT_MARK: u64 = 1 << 63;
/// How many of an id's last bits are random. That leaves the counter enough for 170 years at 100 objects a second.
const RANDOM_BITS: u32 = 24;
const RANDOM_PART: u64 = (1 << RANDOM_BITS) - 1;

/// What a new incarnation may delete of what it finds in its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    /// Nothing, since the former incarnation has the same folder.
    #[default]
    Shared,
    /// What a restore has put there. Anything newer is a copy's, and holds up the sweeps.
    Restored,
    /// Everything, since no other cluster will use the folder again.
    TakenOver,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Inherited {
    /// The present incarnation's own objects come after this.
    up_to: ExtentId,
    /// No object up to this one is deleted.
    shared_up_to: ExtentId,
    /// That of the next incarnation.
    ownership: Ownership,
}

impl ExtentId {
    /// Whether its bytes lie in a bucket.
    pub fn is_object(self) -> bool {
        self.0 & OBJECT_MARK != 0
    }
}

impl Extents {
    pub(super) fn newest_object(&self, random: u64) -> ExtentId {
        ExtentId(OBJECT_MARK | self.last_object << RANDOM_BITS | random & RANDOM_PART)
    }

    /// How far the counter in objects' ids has got.
    pub(crate) fn objects_named(&self) -> u64 {
        self.last_object
    }

    pub(crate) fn set_ownership(&mut self, ownership: Ownership) -> Ownership {
        std::mem::replace(&mut self.inherited.ownership, ownership)
    }

    /// Counts on from `count`. A former incarnation then finds the bucket newer than itself, and deletes nothing more.
    pub(crate) fn inherit_objects(&mut self, count: u64, ownership: Ownership) {
        self.last_object = count;
        self.inherited.up_to = self.newest_object(RANDOM_PART);
        match ownership {
            Ownership::Restored => {}
            Ownership::Shared if !planted("incarnation-sweeps-the-former") => {
                self.claim_inherited(self.inherited.up_to)
            }
            _ => self.claim_inherited(ExtentId(0)),
        }
    }

    fn claim_inherited(&mut self, shared_up_to: ExtentId) {
        self.inherited.shared_up_to = shared_up_to;
        self.claim_up_to(self.inherited.up_to);
    }

    fn claim_up_to(&mut self, object: ExtentId) {
        self.claimed_objects = self.claimed_objects.max(object);
        self.unclaimed_objects.retain(|id| *id > object);
    }

    /// Whether the bucket may have no sign of the present incarnation, so that a former one would go on deleting.
    pub(super) fn lacks_flag(&self) -> bool {
        let Inherited { up_to, .. } = self.inherited;
        up_to.is_object() && self.claimed_objects <= up_to && !planted("incarnation-leaves-no-flag")
    }

    fn owns(&self, object: ExtentId) -> bool {
        object <= self.claimed_objects || self.unclaimed_objects.contains(&object)
    }
}

/// Names a new object, with the help of a random number. The sender's session then holds it. It comes before the upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllocateObject(pub u64);

impl Command for AllocateObject {
    type Reply = ExtentId;

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) -> ExtentId {
        extents.last_object += 1;
        let id = extents.newest_object(self.0);
        extents.unclaimed_objects.insert(id);
        extents.extents.insert(id, Extent { references: 1, ..Extent::default() });
        extents.holds.insert((context.session, id));
        id
    }
}

/// Asks for the highest id that an object may have by now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastObject;

impl Query for LastObject {
    type Reply = ExtentId;

    fn answer(&self, catalog: &Catalog) -> ExtentId {
        catalog.extents.newest_object(RANDOM_PART)
    }
}

/// Takes every id up to this one for the cluster's own, because no copy's object was found after it had been uploaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimObjects(pub ExtentId);

impl Command for ClaimObjects {
    type Reply = ();

    fn apply(self, Catalog { extents, .. }: &mut Catalog, _: &Context) {
        if extents.unclaimed_objects.contains(&self.0) {
            extents.claim_up_to(self.0);
        }
    }
}

/// An operator says that no former incarnation will run again, so the objects that only those need may be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeOverObjects;

impl Command for TakeOverObjects {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        catalog.extents.claim_inherited(ExtentId(0));
    }
}

/// Asks how far [`ClaimObjects`] has got. Every 900th id from there on follows, so a page after each lists them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimedObjects;

impl Query for ClaimedObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Vec<ExtentId> {
        std::iter::once(&extents.claimed_objects).chain(&extents.unclaimed_objects).step_by(900).copied().collect()
    }
}

/// Asks which of some objects this catalog has neither named nor claimed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForeignObjects(pub Vec<ExtentId>);

impl Query for ForeignObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, catalog: &Catalog) -> Vec<ExtentId> {
        self.0.iter().copied().filter(|&id| id.is_object() && !catalog.extents.owns(id)).collect()
    }
}

/// Asks which of some objects are the cluster's own, and are now neither held nor referenced.
///
/// No command revives an extent, so the answer stays true for ever.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeadObjects(pub Vec<ExtentId>);

impl Query for DeadObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, Catalog { extents, job, .. }: &Catalog) -> Vec<ExtentId> {
        let ignores_holds = planted("sweep-ignores-holds");
        let is_alive = |id| if ignores_holds { job.references().any(|it| it == id) } else { extents.contains(id) };
        self.0.iter().copied().filter(|&id| id.is_object() && extents.owns(id) && !is_alive(id)).collect()
    }
}

/// Asks which of some objects are [dead](DeadObjects), and of no use to a former incarnation either. Anybody may delete
/// those, however late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletableObjects(pub Vec<ExtentId>);

impl Query for DeletableObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, catalog: &Catalog) -> Vec<ExtentId> {
        let unshared = self.0.iter().copied().filter(|&id| id > catalog.extents.inherited.shared_up_to);
        DeadObjects(unshared.collect()).answer(catalog)
    }
}
