use serde::{Deserialize, Serialize};

use super::{CopyState, Extent, ExtentId, Location, Refusal, Span, StoreId};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AllocateExtent {
    pub avoid: Vec<StoreId>,
    pub dislike: Vec<StoreId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "a write needs stores in {needed} zones, but only {found} are reachable and have room ({full} stores are full); \
     nothing is lost, and writes resume when a machine returns or space is freed"
)]
pub struct TooFewStores {
    pub needed: usize,
    pub found: usize,
    pub full: usize,
}

impl Command for AllocateExtent {
    type Reply = Result<Location, TooFewStores>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Catalog { extents, sessions, .. } = catalog;
        let home = sessions.get(context.session).map(|session| session.node.machine.as_str());
        let stores = extents.place(sessions, home, &self, context.index);
        let needed = extents.layout.fewest_copies();
        if stores.len() < needed {
            let full = extents.stores.iter().filter(|store| store.is_full).count();
            return Err(TooFewStores { needed, found: stores.len(), full });
        }
        extents.last_extent.0 += 1;
        let id = extents.last_extent;
        let copies = Vec::with_capacity(stores.len());
        let extent =
            Extent { confirmed_bytes: 0, is_open: true, references: 1, copies, failed_repairs: 0, queued_at: None };
        extents.extents.insert(id, extent);
        extents.holds.insert((context.session, id));
        for store in stores {
            extents.add_copy(id, store, CopyState::Sound);
        }
        extents.review(id);
        Ok(extents.locate(sessions, id).expect("the extent was just made"))
    }
}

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropHold(pub Vec<ExtentId>);

impl Command for DropHold {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        self.0.into_iter().for_each(|extent| catalog.extents.drop_hold(context.session, extent));
    }
}
