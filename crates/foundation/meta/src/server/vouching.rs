//! After several voters have started again, the leader answers nobody until the stores have vouched for its catalog.
//!
//! The boot gate makes up for one old disk. With more, the catalog may have lost changes, and only others can tell.
//! Every request names the latest change that its sender knows of, and a store keeps that on its disk. So a store
//! vouches by any request that names a change which the catalog has. One that names another stops the cluster.

use std::collections::BTreeSet;

use weir_catalog::changes::Change;
use weir_catalog::sessions::{NodeId, Role, SessionId};
use weir_catalog::timelines::VoterRuns;
use weir_catalog::{AnyQuery, Catalog};

use crate::protocol::Ask;

/// For this long the leader waits for all stores. Then it does without those of one zone, which may never return.
const PATIENCE_TICKS: u64 = 30;
const COMPLAINT_TICKS: u64 = 100;

pub(super) struct Vouching {
    /// The machines whose stores have vouched.
    vouched: BTreeSet<String>,
    /// A catalog that went back to its first days knows of no store, so this many are expected whatever it says.
    founding_stores: usize,
    ticks: u64,
}

impl Vouching {
    /// `None` if too few voters have started again for anything to have been lost.
    pub fn begin(catalog: &Catalog, runs: &VoterRuns, founding_stores: usize) -> Option<Vouching> {
        let is_needed = runs.restarts_since(catalog.history.timelines.runs()) >= runs.0.len().min(2);
        let vouching = Vouching { vouched: BTreeSet::new(), founding_stores, ticks: 0 };
        (is_needed && !vouching.is_done(catalog)).then_some(vouching)
    }

    /// Notes a request whose sender knows of nothing that the catalog lacks, and says whether it may be answered.
    ///
    /// A machine needs the plan in order to start its store, and a new cluster needs a tool to give it a plan.
    pub fn hear(&mut self, catalog: &Catalog, session: Option<SessionId>, ask: Ask, payload: &[u8]) -> bool {
        match sender(catalog, session, ask, payload) {
            Some(NodeId { role: Role::Store, machine, .. }) => {
                self.vouched.insert(machine);
                false
            }
            None | Some(NodeId { role: Role::Tool, .. }) if !catalog.extents.has_stores() => true,
            _ => {
                matches!(ask, Ask::Query | Ask::Watch { .. })
                    && matches!(
                        weir_runtime::tagged::decode(payload),
                        Ok(AnyQuery::ReadPlan(_) | AnyQuery::PlanRevision(_))
                    )
            }
        }
    }

    pub fn tick(&mut self, catalog: &Catalog) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(COMPLAINT_TICKS) {
            let (awaited, _) = catalog.extents.stores_other_than(|machine| self.vouched.contains(machine));
            let count = self.vouched.len();
            tracing::warn!("waiting for stores to vouch for the catalog: {count} have, but not those of {awaited:?}");
        }
    }

    pub fn is_done(&self, catalog: &Catalog) -> bool {
        let (awaited, is_one_zone) = catalog.extents.stores_other_than(|machine| self.vouched.contains(machine));
        let count = self.vouched.len();
        let have_all = awaited.is_empty() && count >= self.founding_stores;
        let have_enough = is_one_zone && count > 0 && count + 1 >= self.founding_stores;
        have_all || have_enough && self.ticks >= PATIENCE_TICKS
    }
}

/// Who sent a request: the owner of its session, or else the process that asks for one.
fn sender(catalog: &Catalog, session: Option<SessionId>, ask: Ask, payload: &[u8]) -> Option<NodeId> {
    match (session, ask) {
        (Some(session), _) => Some(catalog.sessions.get(session)?.node.clone()),
        (None, Ask::Change(_)) => match weir_runtime::tagged::decode(payload) {
            Ok(Change::Register(registration)) => Some(registration.node),
            _ => None,
        },
        (None, _) => None,
    }
}
