//! One machine's store.
//!
//! It keeps nothing but the copies, each in a file named by its id, and its session's bookmark. All else it learns from
//! the catalog, so a disk that comes back empty or old needs no special case: it just lacks some copies.

mod balance;
mod files;
mod inventory;
mod pace;
mod repair;
mod requests;
mod scrub;
mod upkeep;
mod verify;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use weir_catalog::extents::{CopyId, DutiesSince, ExtentId, GIVE_UP_AFTER, JoinAsStore, Layout, News, StoreId};
use weir_meta::{Ended, Meta};
use weir_runtime::{Host, rpc};

use crate::Store;
use crate::protocol::StoreService;
pub use balance::Balancing;
use files::Files;
pub use files::{copy_of_file, file_name};
use inventory::Inventory;

/// How a store behaves.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The size of the cluster, which decides how many copies there are.
    pub layout: Layout,
    /// How long a store may be away before its copies are replaced. A whole zone gets forty times as long.
    pub give_up_after: Duration,
    /// The most that this store fetches for repairs, and reads after its zone has been away.
    pub repair_bytes_per_second: u64,
    /// How it takes copies over from fuller stores.
    pub balancing: Balancing,
    /// How fast it verifies its copies. It goes faster if a pass would take over a week.
    pub scrub_bytes_per_second: u64,
    /// The rest before each pass of verification.
    pub scrub_pause: Duration,
    /// Space that is left for the voter on the same disk. Never more than a tenth of the disk is.
    pub reserve_bytes: u64,
}

impl Settings {
    /// The defaults, for a cluster of `machines` machines in `zones` different zones.
    pub fn new(machines: usize, zones: usize) -> Settings {
        Settings {
            layout: Layout { machines, zones },
            give_up_after: GIVE_UP_AFTER,
            repair_bytes_per_second: 100 << 20,
            balancing: Balancing::default(),
            scrub_bytes_per_second: 1 << 20,
            scrub_pause: Duration::from_secs(60),
            reserve_bytes: 1 << 30,
        }
    }
}

/// Why a store stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// It cannot list its folder, or cannot listen.
    #[error("the store cannot start: {0}")]
    Start(#[from] io::Error),
    /// Its session is over.
    #[error(transparent)]
    Ended(Ended),
    /// The metadata is older than this disk.
    #[error(
        "this store has {held}, but the catalog has allocated only up to {allocated}: the voters have lost committed \
         metadata. Nothing was deleted. Put back the voters' newest disks, or see `weir reincarnate --help`"
    )]
    MetadataWentBackwards {
        /// The newest copy on the disk.
        held: CopyId,
        /// The newest copy that the catalog knows.
        allocated: CopyId,
    },
}

/// Runs a store on the host's folder, at the address of the session's identity. Returns only if it must stop.
pub async fn serve(host: Host, meta: Meta, settings: Settings) -> ServeError {
    tokio::select! {
        biased;
        ended = meta.ended() => ServeError::Ended(ended),
        Err(error) = run(&host, &meta, settings) => error,
    }
}

struct Server {
    host: Host,
    meta: Meta,
    settings: Settings,
    id: StoreId,
    files: Files,
    client: Store,
    inventory: RefCell<Inventory>,
    news: RefCell<News>,
    /// Damage that the catalog has yet to hear of.
    damage: RefCell<BTreeSet<(ExtentId, CopyId)>>,
    /// Copies that were dropped, whose files have yet to be deleted.
    doomed: RefCell<BTreeSet<CopyId>>,
    /// The most that the disk has been seen to have room for.
    capacity: Cell<u64>,
    wake_reporter: Notify,
    wake_repairer: Notify,
    wake_remover: Notify,
    wake_verifier: Notify,
}

async fn run(host: &Host, meta: &Meta, settings: Settings) -> Result<std::convert::Infallible, ServeError> {
    let no_address = || io::Error::other("its identity has no address to listen on");
    let address = meta.identity().address.clone().ok_or_else(no_address)?;
    let (files, used_bytes) = Files::list(host, meta.identity()).await?;
    let join = JoinAsStore { layout: settings.layout, give_up_after: Some(settings.give_up_after) };
    let server = Rc::new(Server {
        host: host.clone(),
        meta: meta.clone(),
        settings,
        id: meta.execute(join).await.ok_or_else(no_address)?,
        files,
        client: Store::new(host.clone(), meta.clone()),
        inventory: RefCell::default(),
        news: RefCell::default(),
        damage: RefCell::default(),
        doomed: RefCell::default(),
        capacity: Cell::new(used_bytes.saturating_add(host.disk().free_bytes().await?)),
        wake_reporter: Notify::new(),
        wake_repairer: Notify::new(),
        wake_remover: Notify::new(),
        wake_verifier: Notify::new(),
    });
    if server.files.is_loss_accepted
        && let Some(duties) = meta.query(DutiesSince { store: server.id, revision: None }).await
    {
        server.files.accept_loss(duties.last_copy).await?;
    }
    let new_handler = || {
        let server = server.clone();
        move |request, payload| server.clone().answer(request, payload)
    };
    let keep_copies = async {
        // Only after this may the store call itself ready.
        server.reconcile().await?;
        let _reporter = host.spawn(server.clone().report());
        let _repairer = host.spawn(server.clone().repair());
        let _balancer = host.spawn(server.clone().balance());
        let _scrubber = host.spawn(server.clone().scrub());
        let _roll_call = host.spawn(server.clone().call_the_roll());
        let _remover = host.spawn(server.clone().remove_doomed());
        let _verifier = host.spawn(server.clone().verify_returned());
        server.follow_catalog().await
    };
    tokio::select! {
        biased;
        error = rpc::serve::<StoreService, _, _>(host, meta.realm(), &address, new_handler) => Err(error.into()),
        outcome = keep_copies => outcome,
    }
}
