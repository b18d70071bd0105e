//! Getting snapshots, and keeping their files alive.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::sync::Mutex;
use weir_catalog::jobs::{JobId, NoSuchJob};
use weir_catalog::ledger::{Pin, Unpin, Version};
use weir_meta::Meta;
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Host, Task};
use weir_store::Store;

use super::indexes::Indexes;
use super::lookup;
use super::warming::Interests;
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
    pub store: Rc<Store>,
    pub indexes: Indexes,
    pub lookups: lookup::Cache,
    pub interests: Interests,
    id: u64,
    pinned: Cell<Option<Version>>,
    latest: RefCell<Rc<View>>,
    /// The view that is being fetched page by page. One call fetches while the others wait, and if that call is
    /// cancelled, the next goes on with the following page.
    incomplete: Mutex<Option<View>>,
    /// The views that snapshots may still hold.
    given: RefCell<Vec<Weak<View>>>,
    pin_mover: OnceCell<Task>,
    /// The readers of added jobs. They pin nothing, since each of their snapshots holds a view of this one.
    added: RefCell<BTreeMap<JobId, Reader>>,
}

impl Reader {
    /// A reader of the ledger of the cluster that `meta` belongs to.
    pub fn new(host: Host, meta: Meta, store: Store) -> Self {
        Self(Rc::new(Shared {
            id: host.random(),
            host,
            meta,
            store: Rc::new(store),
            indexes: Indexes::default(),
            lookups: lookup::Cache::default(),
            interests: Interests::default(),
            pinned: Cell::new(None),
            latest: RefCell::default(),
            incomplete: Mutex::new(Some(View::default())),
            given: RefCell::default(),
            pin_mover: OnceCell::new(),
            added: RefCell::default(),
        }))
    }

    /// Whether its latest view has any.
    pub(crate) fn knows_added_jobs(&self) -> bool {
        !self.0.latest.borrow().schemas.is_empty()
    }

    /// Sets how much memory the decoded files for [look-ups](Snapshot::look_up) may take. Until then they may take none.
    pub fn keep_for_lookups(&self, bytes: usize) {
        self.0.lookups.most_bytes.set(bytes);
    }

    pub(crate) fn handles(&self) -> (Host, Meta, Store) {
        (self.0.host.clone(), self.0.meta.clone(), Store::clone(&self.0.store))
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
    /// A view of the added job `id` that is no older than `first`, which is one of this reader's.
    pub(super) async fn view_of(&self, id: JobId, first: &View) -> Result<(Reader, Rc<View>), NoSuchJob> {
        if let Some(known) = first.added.borrow().get(&id) {
            return Ok(known.clone());
        }
        let new = || Reader::new(self.host.clone(), self.meta.of_job(id), Store::clone(&self.store));
        let reader = self.added.borrow_mut().entry(id).or_insert_with(new).clone();
        let view = reader.0.meta.while_job_exists(reader.0.refresh()).await?;
        Ok(first.added.borrow_mut().entry(id).or_insert((reader, view)).clone())
    }

    async fn refresh(&self) -> Rc<View> {
        loop {
            if let Some(view) = self.fetch_pages().await {
                return self.adopt(view);
            }
            let known = Rc::clone(&self.latest.borrow());
            match self.update_of(&known).await {
                None => return Rc::clone(&self.latest.borrow()),
                Some(view) if view.next.is_none() => return self.adopt(view),
                Some(view) => {
                    let mut incomplete = self.incomplete.lock().await;
                    // Otherwise another call has fetched these pages meanwhile.
                    if Rc::ptr_eq(&known, &self.latest.borrow()) {
                        incomplete.get_or_insert(view);
                    }
                }
            }
        }
    }

    /// Completes the incomplete view, if there is one.
    async fn fetch_pages(&self) -> Option<View> {
        let mut incomplete = self.incomplete.lock().await;
        loop {
            *incomplete = self.update_of(incomplete.as_ref()?).await;
            if let Some(view) = incomplete.take_if(|view| view.next.is_none()) {
                return Some(view);
            }
            reached("ledger-reader-takes-another-page");
        }
    }

    async fn update_of(&self, known: &View) -> Option<View> {
        self.meta.query(known.question()).await.map(|update| known.updated(update))
    }

    /// Makes `view` the latest, unless another call has learnt of a later version meanwhile. The pin may have followed that.
    fn adopt(&self, view: View) -> Rc<View> {
        let mut latest = self.latest.borrow_mut();
        let age = |view: &View| (view.version, view.topics_version);
        if age(&view) > age(&latest) {
            self.added.borrow_mut().retain(|id, _| view.schemas.iter().any(|schema| schema.id == *id));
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
