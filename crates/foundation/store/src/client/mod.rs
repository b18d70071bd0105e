//! Writing and reading extents, from any process.

mod appender;
mod cache;
mod directory;
mod hedge;
mod hold;
mod offloaded;
mod open_extent;
mod peer;
mod piggyback;
mod reader;
mod tally;

use std::rc::Rc;

use bytes::Bytes;
use tokio::sync::oneshot;
use weir_catalog::Command;
use weir_catalog::extents::{AllocateObject, ExtentId, Location, NameObject, Span, StoreId};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::version::ClusterVersion;

pub use appender::{Appender, AppenderOptions, Written};
use directory::Directory;
use hedge::Hedges;
pub use hold::Hold;
pub use piggyback::{Carried, Carrier, Rider, piggyback};
pub use reader::ReadError;
pub use tally::Tally;

/// What a [probe](Store::probe) writes. It takes more than one packet.
pub static PROBE: &[u8] = &[0; 2048];

/// A process's way to the stores. Clones share connections, and what is known of extents and stores.
#[derive(Clone)]
pub struct Store {
    pub(crate) host: Host,
    pub(crate) meta: Meta,
    directory: Rc<Directory>,
    hedges: Rc<Hedges>,
    tally: Rc<Tally>,
    bucket: Option<Rc<offloaded::BucketAccess>>,
    caching: Option<cache::Caching>,
}

impl Store {
    /// A client whose extents are held by the session of `meta`.
    pub fn new(host: Host, meta: Meta) -> Store {
        let (hedges, tally, bucket, caching) = Default::default();
        Store { directory: Directory::new(&host, &meta), hedges, tally, bucket, caching, host, meta }
    }

    /// How its reads and writes get on.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// Makes a small write that nobody needs, to show whether this process can.
    pub async fn probe(&self) {
        self.appender(AppenderOptions::default()).stage(PROBE).await;
    }

    /// A writer with extents of its own. An extent is deleted as a whole, so use one for each kind of lifetime.
    pub fn appender(&self, options: AppenderOptions) -> Appender {
        Appender::new(self.clone(), options)
    }

    /// Names and holds an extent whose bytes the caller will keep in a bucket. It may be cancelled.
    pub async fn allocate_object(&self) -> Hold {
        self.hold_object(AllocateObject).await
    }

    /// The same for one of so many `bytes`, which the catalog remembers from cluster version 3 on.
    pub(crate) async fn name_object(&self, bytes: u64, is_for_ledger: bool) -> Hold {
        if is_for_ledger || self.meta.version() >= ClusterVersion::THIRD {
            self.hold_object(|random| NameObject { random, bytes, is_for_ledger }).await
        } else {
            self.allocate_object().await
        }
    }

    async fn hold_object<C: Command<Reply = ExtentId> + 'static>(&self, command: impl FnOnce(u64) -> C) -> Hold {
        // A clone of a running machine draws the same numbers, but not in the same nanosecond.
        let command = command(self.host.random() ^ u64::from(self.host.now().since_start().subsec_nanos()));
        // The command may apply after the caller has gone, and somebody must then let go of the hold.
        let (host, meta, (sender, hold)) = (self.host.clone(), self.meta.clone(), oneshot::channel());
        let allocate = async move { sender.send(Hold::new(host, meta.clone(), meta.execute(command).await)) };
        self.host.spawn(allocate).detach();
        match hold.await {
            Ok(hold) => hold,
            Err(_process_is_ending) => std::future::pending().await,
        }
    }

    /// The bytes of `span`, verified against their checksums.
    ///
    /// This tries every copy, and waits for as long as a store that may have the bytes is away. It may be cancelled.
    pub async fn read(&self, span: Span) -> Result<Bytes, ReadError> {
        Ok(self.read_many(&[span]).await?.remove(0))
    }

    /// As [`Store::read`] for each span, in order. Small spans share one request to each store.
    pub async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        let _pending = self.tally.begin();
        let outcome = self.read_through_cache(spans).await;
        // A caller that keeps asking a bucket in vain is stuck, and not slow.
        self.tally.reads.update(|count| count + u64::from(!matches!(outcome, Err(ReadError::Offloaded { .. }))));
        outcome
    }

    /// Spares a later read the question of where an extent is, and says which store it would ask first.
    pub(crate) fn learn(&self, location: Location) -> Option<StoreId> {
        let copies = self.directory.learn(location);
        copies.sources.iter().map(|source| &source.peer).min_by_key(|peer| peer.rank()).map(|peer| peer.store)
    }
}
