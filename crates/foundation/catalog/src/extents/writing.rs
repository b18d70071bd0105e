//! What writers ask.

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{CopyId, CopyState, Extent, ExtentId, Location, Refusal, Span, StoreId};
use crate::sessions::Role;
use crate::{Catalog, Command, Context};

/// Opens an extent, which the sender's session then holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AllocateExtent {
    /// Stores that have just failed the sender. They get no copy, even if that leaves the extent one short.
    pub avoid: Vec<StoreId>,
    /// Stores that failed it a while ago. They get a copy only if the extent would otherwise be short.
    pub dislike: Vec<StoreId>,
    /// Whether it is for files of the ledger, and so should have a copy in the zone where those are merged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_for_ledger: bool,
}

/// Nothing can be written for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "a write needs serving stores in {needed} zones, but only {found} are reachable and have room ({full} stores are \
     full); nothing is lost, and writes resume when a machine returns or space is freed"
)]
pub struct TooFewStores {
    /// The fewest copies allowed.
    pub needed: usize,
    /// How many could be placed on machines that are not drained.
    pub found: usize,
    /// How many stores have a full disk.
    pub full: usize,
}

impl Command for AllocateExtent {
    type Reply = Result<Location, TooFewStores>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let has_reader = self.is_for_ledger && catalog.plan.version >= ClusterVersion::THIRD;
        let ends = [catalog.sessions.get(context.session), has_reader.then(|| catalog.merging_node()).flatten()];
        let stores = catalog.extents.place(&catalog.sessions, ends, &self, context.index);
        let Catalog { extents, sessions, plan, .. } = catalog;
        if let Some((needed, found)) = extents.shortage(&stores, &plan.wanted) {
            let full = extents.stores.iter().filter(|store| store.is_full).count();
            return Err(TooFewStores { needed, found, full });
        }
        extents.last_extent.0 += 1;
        let id = extents.last_extent;
        let copies = Vec::with_capacity(stores.len());
        let extent = Extent { is_open: true, references: 1, copies, ..Extent::default() };
        extents.extents.insert(id, extent);
        extents.holds.insert((context.session, id));
        for store in stores {
            extents.add_copy(id, store, CopyState::Sound);
        }
        extents.review(id);
        let location = extents.locate(sessions, id).expect("the extent was just made");
        let is_far = catalog.sessions.get(context.session).is_some_and(|writer| {
            location.replicas.iter().all(|replica| replica.zone != writer.zone) && catalog.has_store_in(&writer.zone)
        });
        Ok(Location { is_far, ..location })
    }
}

impl Catalog {
    /// One that has yet to join counts, since a writer may start before it.
    fn has_store_in(&self, zone: &str) -> bool {
        self.extents.each_store().any(|(id, store)| store.zone == zone && self.extents.stays(id))
            || self.machines_serving_as(Role::Store).any(|machine| machine.zone == zone)
    }
}

/// The sender has synced these bytes, and all before them, on every copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmSpan(pub Span);

impl Command for ConfirmSpan {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        catalog.extents.check_confirm(self.0)?;
        catalog.extents.confirm(self.0);
        Ok(())
    }
}

/// What tests are [shown](weir_runtime::faults::show) when more bytes begin to count as durable.
#[derive(Clone, Debug)]
pub struct Confirmed {
    /// The bytes.
    pub span: Span,
    /// The copies that are believed to hold them.
    pub copies: Vec<CopyId>,
}

/// Seals extents that the sender wrote, and leaves them to whatever references them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropHold(pub Vec<ExtentId>);

impl Command for DropHold {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        self.0.into_iter().for_each(|extent| catalog.extents.drop_hold(context.session, extent));
    }
}
