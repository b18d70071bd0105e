//! What this process knows of where extents lie, and which stores are fit. All of it may be out of date.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use weir_catalog::extents::{CopyId, ExtentId, Fitness, Locate, Location, Replica, ReportDamage, StoreId, UnfitStores};
use weir_catalog::sessions::SessionId;
use weir_meta::Meta;
use weir_runtime::faults::planted;
use weir_runtime::{Host, Task};

use super::peer::Peer;

/// Each takes about 200 bytes.
const MOST_EXTENTS: usize = 1 << 16;
const EXTENTS_PER_QUERY: usize = 1024;

pub(super) struct Directory {
    host: Host,
    meta: Meta,
    peers: RefCell<BTreeMap<StoreId, Rc<Peer>>>,
    unfit: RefCell<BTreeMap<StoreId, Fitness>>,
    /// The store of this process's own machine, once it has been met.
    home: Cell<Option<StoreId>>,
    extents: RefCell<BTreeMap<ExtentId, Rc<Copies>>>,
    _following: Task,
}

/// A [`Location`], ready for use.
pub(super) struct Copies {
    pub(super) sealed_bytes: Option<u64>,
    pub(super) object: Option<ExtentId>,
    /// Best first. Always reading the same copy keeps the other stores' caches free for other extents.
    pub(super) sources: Vec<Source>,
    /// See [`Location::is_far`].
    pub(super) is_far: bool,
}

pub(super) struct Source {
    pub(super) copy: CopyId,
    pub(super) session: SessionId,
    pub(super) peer: Rc<Peer>,
}

impl Directory {
    pub(super) fn new(host: &Host, meta: &Meta) -> Rc<Directory> {
        let (peers, unfit, home, extents) = Default::default();
        Rc::new_cyclic(|directory| {
            let _following = host.spawn(follow_verdicts(meta.clone(), directory.clone()));
            Directory { host: host.clone(), meta: meta.clone(), peers, unfit, home, extents, _following }
        })
    }

    pub(super) fn known(&self, extent: ExtentId) -> Option<Rc<Copies>> {
        self.extents.borrow().get(&extent).cloned()
    }

    /// Asks the catalog afresh. Extents that are gone are left out.
    pub(super) async fn locate(&self, mut extents: Vec<ExtentId>) -> BTreeMap<ExtentId, Rc<Copies>> {
        extents.sort_unstable();
        extents.dedup();
        let mut found = BTreeMap::new();
        for some in extents.chunks(EXTENTS_PER_QUERY) {
            for (extent, location) in some.iter().zip(self.meta.query(Locate(some.to_vec())).await) {
                self.extents.borrow_mut().remove(extent);
                found.extend(location.map(|location| (*extent, self.learn(location))));
            }
        }
        found
    }

    pub(super) fn learn(
        &self,
        Location { extent, sealed_bytes, mut replicas, object, is_far }: Location,
    ) -> Rc<Copies> {
        if self.meta.crowd().is_large() && !replicas.is_empty() {
            // Most of what a crowd reads is each member's own. The rest, like broadcast state, they all want at once.
            let first = self.meta.session().0 as usize % replicas.len();
            replicas.rotate_left(first);
        }
        let own = self.meta.identity();
        replicas.sort_by_key(|replica| (replica.is_doubtful, replica.machine != own.machine, replica.zone != own.zone));
        let sources = replicas.into_iter().map(|replica| self.source(replica)).collect();
        let copies = Rc::new(Copies { sealed_bytes, object, sources, is_far });
        let mut extents = self.extents.borrow_mut();
        if extents.len() == MOST_EXTENTS {
            extents.pop_first();
        }
        extents.insert(extent, copies.clone());
        copies
    }

    /// Makes the next read ask the catalog.
    pub(super) fn forget(&self, extent: ExtentId) {
        self.extents.borrow_mut().remove(&extent);
    }

    /// Has a copy replaced, without making the reader wait.
    pub(super) fn report_damage(&self, extent: ExtentId, copy: CopyId) {
        tracing::warn!("{copy} of {extent} fails its checksum, and will be replaced");
        self.forget(extent);
        let meta = self.meta.clone();
        self.host.spawn(async move { meta.execute(ReportDamage(vec![(extent, copy)])).await }).detach();
    }

    pub(super) fn stores_where(&self, is_wanted: impl Fn(&Peer) -> bool) -> Vec<StoreId> {
        self.peers.borrow().iter().filter(|(_, peer)| is_wanted(peer)).map(|(store, _)| *store).collect()
    }

    fn source(&self, Replica { copy, store, session, address, machine, .. }: Replica) -> Source {
        if machine == self.meta.identity().machine {
            self.home.set(Some(store));
        }
        let new_peer = || Rc::new(Peer::new(&self.host, &self.meta, store, address.clone(), self.fitness(store)));
        let peer = self.peers.borrow_mut().entry(store).or_insert_with(new_peer).clone();
        peer.move_to(address);
        Source { copy, session, peer }
    }

    fn fitness(&self, store: StoreId) -> Fitness {
        self.unfit.borrow().get(&store).copied().unwrap_or(Fitness::Fit)
    }
}

/// While nothing changes, this costs a message or two a minute.
async fn follow_verdicts(meta: Meta, directory: Weak<Directory>) {
    let mut unfit = BTreeMap::new();
    while !planted("store-client-ignores-verdicts") {
        unfit = meta.watch(UnfitStores, &unfit).await;
        let Some(directory) = directory.upgrade() else { return };
        let before = directory.unfit.replace(unfit.clone());
        // Its own machine is cleared, and was at fault. It must not wait half a minute for the next store that fails.
        if directory.home.get().is_some_and(|home| before.contains_key(&home) && !unfit.contains_key(&home)) {
            directory.peers.borrow().values().for_each(|peer| peer.forgive());
        }
        directory.peers.borrow().values().for_each(|peer| peer.follow(directory.fitness(peer.store)));
    }
}
