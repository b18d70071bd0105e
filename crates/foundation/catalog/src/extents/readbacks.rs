//! Having another machine read from an object that a merge of the ledger has written, before it replaces any file.
//!
//! The bucket's name may lead the writer to the wrong server, or the settings may name another bucket by the time that the
//! merge is done. So a merge is installed only if each of its objects has been found under the present settings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{ExtentId, Extents, Span};
use crate::sessions::{Role, SessionId};
use crate::{Catalog, Command, Context, Query};

/// So many ledger nodes try each object, so that one which is slow holds nothing up.
const READERS: usize = 2;

/// An entry lasts while its writer holds the object.
pub(super) type Readbacks = BTreeMap<ExtentId, Readback>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Readback {
    span: Span,
    writer: SessionId,
    is_found: bool,
}

impl Extents {
    /// Whether the ledger may rest on `extent`, as far as the bucket is concerned.
    pub(crate) fn is_read_back(&self, extent: ExtentId) -> bool {
        let is_found = self.readbacks.get(&extent).is_some_and(|readback| readback.is_found);
        !extent.is_object() || is_found && !self.are_offloads_paused() || planted("merge-is-not-read-back")
    }
}

/// The bucket has acknowledged these bytes, of an object that the sender holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskForReadback(pub Span);

impl Command for AskForReadback {
    type Reply = ();

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) {
        let (span, writer) = (self.0, context.session);
        if span.extent.is_object() && extents.holds.contains(&(writer, span.extent)) {
            extents.readbacks.insert(span.extent, Readback { span, writer, is_found: false });
        }
    }
}

/// Asks for the objects that merges have written and still hold, each with whether this ledger node is to read it back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueReadbacks(pub SessionId);

impl Query for DueReadbacks {
    type Reply = Vec<(Span, bool)>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let Catalog { extents, sessions, .. } = catalog;
        let is_due = |Readback { span, writer, is_found }: &Readback| {
            let own = sessions.get(*writer).map(|writer| &writer.node.machine);
            let is_alone = catalog.serving_machines(Role::Ledger) <= 1 || planted("merger-checks-itself");
            let nodes = sessions.up(Role::Ledger).filter(|node| is_alone || Some(&node.node.machine) != own);
            let mut nodes = Vec::from_iter(nodes);
            let first = span.extent.count().checked_rem(nodes.len() as u64).unwrap_or(0);
            nodes.rotate_left(first as usize);
            nodes.sort_by_key(|node| !node.is_fit());
            !is_found && nodes.iter().take(READERS).any(|node| node.id == self.0)
        };
        extents.readbacks.values().map(|readback| (readback.span, is_due(readback))).collect()
    }
}

/// The sender has found the end of an object that was [due](DueReadbacks), in the bucket itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishReadback(pub ExtentId);

impl Command for FinishReadback {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        catalog.extents.readbacks.get_mut(&self.0).into_iter().for_each(|readback| readback.is_found = true);
    }
}

/// Asks whether a merge may rest on this object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsReadBack(pub ExtentId);

impl Query for IsReadBack {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        catalog.extents.is_read_back(self.0)
    }
}
