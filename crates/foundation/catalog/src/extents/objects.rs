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
//! A restored one inherits only those that its backup had named. The later ones are foreign, in whichever folder they lie.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::{Extent, ExtentId, Extents, LONGEST_EXTENT};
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
    /// The ids after the first of each pair, up to the second, are those of an original that went on from a backup.
    /// It is new in cluster version 2.
    #[serde(default)]
    foreign: Vec<(ExtentId, ExtentId)>,
}

impl ExtentId {
    /// No object has a lower id, and every other extent has.
    pub(super) const FIRST_OBJECT: ExtentId = ExtentId(OBJECT_MARK);

    /// Whether its bytes lie in a bucket.
    pub fn is_object(self) -> bool {
        self.0 & OBJECT_MARK != 0
    }

    /// The counter in an object's id.
    pub(crate) fn count(self) -> u64 {
        (self.0 & !OBJECT_MARK) >> RANDOM_BITS
    }
}

impl Extents {
    pub(super) fn newest_object(&self, random: u64) -> ExtentId {
        ExtentId(OBJECT_MARK | self.last_object << RANDOM_BITS | random & RANDOM_PART)
    }

    /// The newest extent that is no object. The bucket may have taken it over since.
    pub(crate) fn last_allocated(&self) -> ExtentId {
        self.last_extent
    }

    /// How far the counter in objects' ids has got.
    pub(crate) fn objects_named(&self) -> u64 {
        self.last_object
    }

    pub(crate) fn set_ownership(&mut self, ownership: Ownership) -> Ownership {
        std::mem::replace(&mut self.inherited.ownership, ownership)
    }

    /// Counts on from `count`. A former incarnation then finds the bucket newer than itself, and deletes nothing more.
    pub(crate) fn inherit_objects(&mut self, count: u64, ownership: Ownership, version: ClusterVersion) {
        let kept = self.newest_object(RANDOM_PART);
        self.last_object = count;
        self.inherited.up_to = self.newest_object(RANDOM_PART);
        match ownership {
            Ownership::Restored if version < ClusterVersion::SECOND => {}
            Ownership::Restored => self.inherited.foreign.push((kept, self.inherited.up_to)),
            Ownership::Shared if !planted("incarnation-sweeps-the-former") => {
                self.claim_inherited(self.inherited.up_to)
            }
            _ => self.take_over_objects(),
        }
    }

    pub(super) fn shares_objects(&self) -> bool {
        self.inherited.shared_up_to.is_object()
    }

    fn take_over_objects(&mut self) {
        self.inherited.foreign.clear();
        self.claim_inherited(ExtentId(0));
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
        let is_foreign = self.inherited.foreign.iter().any(|&(after, last)| after < object && object <= last);
        object <= self.claimed_objects && !is_foreign || self.unclaimed_objects.contains(&object)
    }

    /// Those of the `listed` objects that may be of an original which went on after this incarnation's backup or copy.
    ///
    /// A restore at cluster version 1 has not noted which those are, but they are newer than all that it needs of its own.
    pub fn maybe_of_original(&self, listed: &[ExtentId]) -> Vec<ExtentId> {
        let inherited = || listed.iter().copied().filter(|&id| id.is_object() && id <= self.inherited.up_to);
        let needed = inherited().filter(|&id| self.contains(id)).max();
        inherited().filter(|&id| Some(id) > needed && id > self.inherited.shared_up_to).collect()
    }

    /// One of the objects and flags that are `listed` in a folder, unless those show that the folder is this cluster's.
    ///
    /// Ids from before the present incarnation show nothing by themselves, since a former one has the same.
    pub fn sign_of_another(&self, listed: &[ExtentId]) -> Option<ExtentId> {
        let objects = || listed.iter().copied().filter(|id| id.is_object());
        let has_own = objects().any(|id| id > self.inherited.up_to);
        objects().find(|&id| !self.owns(id) || !has_own && !self.contains(id))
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

/// As [`AllocateObject`], for bytes that are ready. Blocks vouch only for themselves, so nothing but the length that is
/// stored here can show that the bucket has cut an object between two of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameObject {
    /// Any random number.
    pub random: u64,
    /// How long the object is, without checksums.
    pub bytes: u64,
    /// Whether it may hold files of the ledger, and so stays in the bucket for a day after its last use.
    pub is_for_ledger: bool,
}

impl Command for NameObject {
    type Reply = ExtentId;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> ExtentId {
        let object = AllocateObject(self.random).apply(catalog, context);
        catalog.extents.extent_mut(object).confirmed_bytes = self.bytes.min(LONGEST_EXTENT);
        if self.is_for_ledger {
            catalog.extents.grace.note_birth(object, context.running_ms);
        }
        object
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
        catalog.extents.take_over_objects();
    }
}

/// What an incarnation holds of its bucket's folder. Its flags tell that to the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenancy {
    /// Its own objects come after this.
    pub after: ExtentId,
    /// It deletes nothing up to this one.
    pub shared_up_to: ExtentId,
    /// It deletes what former incarnations have written, since an operator has said that those are gone.
    pub is_sole: bool,
}

/// Asks for the [`Tenancy`] of the present incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTenancy;

impl Query for ReadTenancy {
    type Reply = Tenancy;

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Tenancy {
        let Inherited { up_to: after, shared_up_to, ref foreign, .. } = extents.inherited;
        Tenancy { after, shared_up_to, is_sole: !extents.shares_objects() && foreign.is_empty() }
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

    fn answer(&self, Catalog { extents, jobs, .. }: &Catalog) -> Vec<ExtentId> {
        let job = &jobs.first().job;
        let ignores_holds = planted("sweep-ignores-holds");
        let is_alive = |id| if ignores_holds { job.references().any(|it| it == id) } else { extents.contains(id) };
        self.0.iter().copied().filter(|&id| id.is_object() && extents.owns(id) && !is_alive(id)).collect()
    }
}

/// Asks which of some objects are [dead](DeadObjects), past the ledger's day of grace, and of no use to a former
/// incarnation either. Anybody may delete those, however late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletableObjects(pub Vec<ExtentId>);

impl Query for DeletableObjects {
    type Reply = Vec<ExtentId>;

    fn answer(&self, catalog: &Catalog) -> Vec<ExtentId> {
        let unshared = self.0.iter().copied().filter(|&id| id > catalog.extents.inherited.shared_up_to);
        let mut dead = DeadObjects(unshared.collect()).answer(catalog);
        dead.retain(|&id| !catalog.extents.grace.protects(id));
        dead
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use siphasher::sip::SipHasher13;

    use super::*;
    use crate::sessions::SessionId;

    /// Each cluster is made from any earlier one, names objects, and sweeps a folder that has those of all.
    #[test]
    fn over_any_tree_of_copies_none_deletes_an_object_that_its_own_history_has_not_named() {
        let context = Context { session: SessionId::default(), index: 0, now_ms: 0, running_ms: 0 };
        for seed in 0..200 {
            let mut draws = (0u64..).map(|draw| SipHasher13::new_with_keys(seed, 0).hash(&draw.to_le_bytes()));
            let mut draw = || draws.next().unwrap();
            let mut clusters = vec![(Catalog::default(), BTreeSet::new(), Vec::new())];
            for jump in 1..12 {
                let (mut catalog, mut named, _) = clusters[draw() as usize % clusters.len()].clone();
                let ownership = [Ownership::Shared, Ownership::Restored][draw() as usize % 2];
                catalog.extents.inherit_objects(jump * 1000, ownership, ClusterVersion::SECOND);
                let own = Vec::from_iter((0..3).map(|_| AllocateObject(draw()).apply(&mut catalog, &context)));
                ClaimObjects(own[1]).apply(&mut catalog, &context);
                own.iter().for_each(|object| catalog.extents.release(*object));
                named.extend(own.clone());
                clusters.push((catalog, named, own));
            }
            let all = Vec::from_iter(clusters.iter().flat_map(|(.., own)| own.clone()));
            for (catalog, named, own) in &clusters[1..] {
                let deleted = DeletableObjects(all.clone()).answer(catalog);
                assert!(deleted.iter().all(|object| named.contains(object)), "seed {seed}");
                assert!(own.iter().all(|object| deleted.contains(object)), "seed {seed}");
                for (.., folder) in &clusters[1..] {
                    assert_eq!(catalog.extents.sign_of_another(folder).is_none(), folder == own, "seed {seed}");
                }
            }
        }
    }
}
