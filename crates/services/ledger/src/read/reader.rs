//! Getting snapshots, and keeping their files alive.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use weir_catalog::ledger::{Pin, ReadView, Unpin, Version};
use weir_meta::Meta;
use weir_runtime::faults::planted;
use weir_runtime::{Host, Task};
use weir_store::Store;

use super::indexes::Indexes;
use super::{Snapshot, View};

/// Retired files wait about this long for each reader to move its pin.
const PIN_PERIOD: Duration = Duration::from_secs(5);

/// A process's handle for reading the ledger. Clones are cheap. Keep one for as long as the process reads.
///
/// It pins one version in the catalog, no later than that of any snapshot it has given, and moves the pin up in the
/// background. So a snapshot needs no command of its own.
#[derive(Clone)]
pub struct Reader(pub(super) Rc<Shared>);

pub(super) struct Shared {
    pub host: Host,
    pub meta: Meta,
    pub store: Store,
    pub indexes: Indexes,
    id: u64,
    pinned: Cell<Option<Version>>,
    latest: RefCell<Rc<View>>,
    /// The views that snapshots may still hold.
    given: RefCell<Vec<Weak<View>>>,
    pin_mover: OnceCell<Task>,
}

impl Reader {
    /// A reader of the ledger of the cluster that `meta` belongs to.
    pub fn new(host: Host, meta: Meta, store: Store) -> Self {
        Self(Rc::new(Shared {
            id: host.random(),
            host,
            meta,
            store,
            indexes: Indexes::default(),
            pinned: Cell::new(None),
            latest: RefCell::default(),
            given: RefCell::default(),
            pin_mover: OnceCell::new(),
        }))
    }

    /// The ledger as it is now: it has every epoch that was visible anywhere before this call began.
    ///
    /// It waits for as long as that cannot be confirmed, and never gives an old answer.
    pub async fn snapshot(&self) -> Snapshot {
        let shared = &self.0;
        if shared.pinned.get().is_none() {
            shared.pin_mover.get_or_init(|| shared.host.spawn(move_pin(shared.host.clone(), Rc::downgrade(shared))));
            shared.pin(Version(0)).await;
        } else if planted("ledger-serves-cached-head") {
            return Snapshot::at_head(self.clone(), Rc::clone(&shared.latest.borrow()));
        }
        Snapshot::at_head(self.clone(), shared.refresh().await)
    }
}

impl Shared {
    async fn refresh(&self) -> Rc<View> {
        let known = Rc::clone(&self.latest.borrow());
        let question = ReadView { version: known.version, head: known.head, topics_version: known.topics_version };
        let update = self.meta.query(question).await;
        // Another call may have learnt of a later version meanwhile, and the pin may have followed it.
        let mut latest = self.latest.borrow_mut();
        let age = |view: &View| (view.version, view.topics_version);
        if let Some(view) = update.map(|update| known.updated(update)).filter(|view| age(view) > age(&latest)) {
            *latest = Rc::new(view);
            let mut given = self.given.borrow_mut();
            given.retain(|view| view.strong_count() > 0);
            given.push(Rc::downgrade(&latest));
        }
        Rc::clone(&latest)
    }

    async fn pin(&self, version: Version) {
        self.meta.execute(Pin { reader: self.id, version }).await;
        self.pinned.set(self.pinned.get().max(Some(version)));
    }

    fn oldest_in_use(&self) -> Option<Version> {
        self.given.borrow().iter().find_map(Weak::upgrade).map(|view| view.version)
    }
}

async fn move_pin(host: Host, shared: Weak<Shared>) {
    loop {
        host.sleep(PIN_PERIOD).await;
        let Some(shared) = shared.upgrade() else { return };
        let Some(pinned) = shared.pinned.get() else { continue };
        let holds_files_back = shared.refresh().await.last_retirement > pinned;
        if let Some(oldest) = shared.oldest_in_use().filter(|&oldest| holds_files_back && oldest > pinned) {
            shared.pin(oldest).await;
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if self.pin_mover.get().is_some() {
            let (meta, reader) = (self.meta.clone(), self.id);
            self.host.spawn(async move { meta.execute(Unpin { reader }).await }).detach();
        }
    }
}
