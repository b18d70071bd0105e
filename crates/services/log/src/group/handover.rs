//! Stores the rosters of this broker's groups, and takes over the groups that other brokers had.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use futures::{StreamExt, stream};
use tokio::sync::Notify;
use weir_catalog::log::{ListRosters, ReadRosters, Roster, RosterOutcome, StoreRoster};
use weir_runtime::faults::reached;
use weir_runtime::{TimedOut, version::ClusterVersion};

use super::Group;
use crate::broker::Broker;

/// How often it looks for members whose time is up. The next coordinator would wait for them again.
const SWEEP: Duration = Duration::from_secs(1);
/// A small request can change a large roster, and every voter syncs all of it.
const BYTES_A_SECOND: f64 = (8 << 20) as f64;
/// Flushes share the session's room for commands.
const MOST_COMMANDS: usize = 16;
const ROSTERS_A_QUERY: usize = 100;

#[derive(Default)]
pub(crate) struct Handover {
    /// The [count](weir_catalog::log::Layout::handovers) of the latest layout whose groups have all been loaded.
    loaded_in: Cell<u64>,
    loaded: Notify,
    /// Tells that a roster is to be stored, or that there may be members to watch.
    pub wanted: Notify,
}

impl Broker {
    /// Until the cluster's version allows that, members join again when their coordinator changes.
    pub fn stores_rosters(&self) -> bool {
        self.meta.version() >= ClusterVersion::THIRD
    }

    /// Whether it coordinates the group `id`, and knows all its members.
    pub fn has_taken_over(&self, id: &str) -> bool {
        self.view.borrow().coordinates(id) && (self.has_loaded_groups() || self.groups.borrow().contains_key(id))
    }

    fn has_loaded_groups(&self) -> bool {
        self.handover.loaded_in.get() == self.view.borrow().layout.handovers
    }

    /// Waits while the group `id` is this broker's, and may have members that it has yet to read of.
    pub async fn finish_taking_over(&self, id: &str) -> Result<(), TimedOut> {
        while !self.has_loaded_groups() && self.view.borrow().coordinates(id) && !self.has_taken_over(id) {
            self.patiently(self.handover.loaded.notified()).await?;
        }
        Ok(())
    }
}

pub(crate) async fn run(broker: Rc<Broker>) {
    futures::join!(keep_loading(&broker), keep_storing(&broker));
}

async fn keep_loading(broker: &Broker) {
    loop {
        while broker.has_loaded_groups() {
            broker.surveyed.notified().await;
        }
        let handovers = broker.view.borrow().layout.handovers;
        let (mut ids, mut rosters) = (broker.meta.query(ListRosters).await, Vec::new());
        ids.retain(|id| broker.view.borrow().coordinates(id) && !broker.has_taken_over(id));
        for some in ids.chunks(ROSTERS_A_QUERY) {
            rosters.extend(broker.meta.query(ReadRosters(BTreeSet::from_iter(some.iter().cloned()))).await);
        }
        // Otherwise another broker may have had them since they were read.
        if broker.view.borrow().layout.handovers == handovers {
            for (id, roster) in rosters {
                reached("log-takes-group-over");
                broker.displaced_groups.borrow_mut().remove(&id);
                broker.groups.borrow_mut().insert(id, Group::from_roster(roster, broker.host.now()));
            }
            broker.handover.loaded_in.set(handovers);
            broker.handover.loaded.notify_waiters();
            broker.handover.wanted.notify_one();
        }
    }
}

/// It gives up on no command, and has one at a time for each group. So no roster replaces a later one.
async fn keep_storing(broker: &Broker) {
    loop {
        if broker.groups.borrow().values().all(|group| group.is_empty() && !group.is_unstored()) {
            broker.handover.wanted.notified().await;
        } else {
            _ = broker.host.timeout(SWEEP, broker.handover.wanted.notified()).await;
        }
        let mut storing = Vec::new();
        for (id, group) in broker.groups.borrow_mut().iter_mut().filter(|_| broker.stores_rosters()) {
            group.advance(broker.host.now());
            storing.extend(group.is_unstored().then(|| store(broker, id.clone(), group)));
        }
        let sizes: Vec<usize> = stream::iter(storing).buffer_unordered(MOST_COMMANDS).collect().await;
        let bytes: usize = sizes.into_iter().sum();
        broker.host.sleep(Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)).await;
    }
}

/// Gives the size of what it has sent.
fn store<'a>(broker: &'a Broker, id: String, group: &Group) -> impl Future<Output = usize> + use<'a> {
    let (revision, news, layout_version) = (group.revision, group.news.clone(), broker.view.borrow().layout.version);
    let mut roster = group.roster();
    let is_too_large = roster.take_if(|roster| roster.bytes() > Roster::LARGEST).is_some();
    let bytes = roster.as_ref().map_or(0, Roster::bytes);
    let command = StoreRoster { group: id.clone(), roster, sharers: group.sharers, layout_version };
    async move {
        let outcome = broker.meta.execute(command).await;
        if outcome == RosterOutcome::OldLayout {
            _ = broker.refresh_layout().await;
            broker.handover.wanted.notify_one();
        } else if let Some(group) = broker.groups.borrow_mut().get_mut(&id).filter(|group| group.is_same_as(&news)) {
            group.stored_revision = revision;
            if is_too_large || outcome == RosterOutcome::NoRoom {
                tracing::warn!(group = id, "no room to store the members, who join again if their coordinator changes");
            }
        }
        news.notify_waiters();
        bytes
    }
}
