//! A store's note of how far the catalog has got, by which it can later tell that the voters have gone back.
//!
//! The note is the name of an empty file. A rename cannot be torn, and needs no room on the disk.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use weir_catalog::sessions::ClusterId;
use weir_catalog::timelines::Position;
use weir_health::Orders;
use weir_runtime::{Disk, Host};

use crate::protocol::WITNESS_CALLS;
use crate::{CheckedNames, Vitals, is_of_another_store, mark_of_store};

const NAMES: CheckedNames = CheckedNames::BOOKMARKS;
/// The longest rest between two moves, if the catalog has changed. The answer to each beat also ends it.
const PERIOD: Duration = Duration::from_secs(1);
/// While the leader waits for a slow disk, it is told this often that the store is still there.
const SIGN_OF_LIFE: Duration = Duration::from_millis(100);

/// Whether a file in a store's folder is its bookmark, and not a copy.
pub fn is_bookmark(file_name: &str) -> bool {
    file_name.ends_with(NAMES.0)
}

/// The name of the bookmark of the store that has this [mark](mark_of_store), at a position.
pub fn bookmark_name(mark: &str, Position { index, timeline, incarnation }: Position) -> String {
    let incarnation = if incarnation == 0 { String::new() } else { format!("-{incarnation}") };
    NAMES.name(&format!("{mark}-{timeline:016x}-{index}{incarnation}"))
}

pub(crate) struct Bookmark {
    host: Host,
    disk: Rc<dyn Disk>,
    /// Names the cluster and the machine.
    mark: String,
    /// `None` while there is no file.
    pub position: Option<Position>,
    /// What this process has synced. A name that it has only found may not be durable.
    synced: Position,
}

impl Bookmark {
    /// Waits for as long as the folder cannot be listed, because a store must not vouch for what it has not checked. It
    /// also waits while the folder is another store's, whose copies this one would delete.
    pub async fn open(host: &Host, cluster: ClusterId, machine: &str) -> Bookmark {
        let mark = mark_of_store(cluster, machine);
        let mut bookmark =
            Bookmark { host: host.clone(), disk: host.disk(), mark, position: None, synced: Position::default() };
        bookmark.find().await;
        bookmark
    }

    /// Keeps the bookmark at `latest`. That also shows how quick the disk of an idle store is.
    ///
    /// `witness` tells the leader the index that is synced, and whether it is still on its way to the one that was asked
    /// for. If not, it returns when the leader needs a later one. Most stores of a large zone are not asked, and
    /// hear of the latest change only as their `beats` are answered.
    pub async fn follow(
        mut self,
        vitals: &Vitals,
        mut beats: watch::Receiver<Orders>,
        latest: impl Fn() -> Position,
        witness: impl AsyncFn(u64, bool),
    ) {
        let (host, synced, is_needed, has_moved) = (self.host.clone(), Cell::new(0), Notify::new(), Notify::new());
        let keep_moving = async {
            loop {
                self.catch_up(vitals, &latest).await;
                synced.set(self.synced.index);
                has_moved.notify_waiters();
                tokio::select! {
                    biased;
                    () = is_needed.notified() => {}
                    _ = beats.changed() => {}
                    () = host.tick(PERIOD) => {}
                }
            }
        };
        let keep_telling = async || {
            let mut asked = 0;
            loop {
                witness(synced.get(), synced.get() < asked).await;
                asked = latest().index;
                let moving = async {
                    while synced.get() < asked {
                        is_needed.notify_one();
                        has_moved.notified().await;
                    }
                };
                _ = host.timeout(SIGN_OF_LIFE, moving).await;
            }
        };
        futures::future::join(keep_moving, futures::future::join_all((0..WITNESS_CALLS).map(|_| keep_telling()))).await;
    }

    async fn catch_up(&mut self, vitals: &Vitals, latest: impl Fn() -> Position) {
        while self.synced != latest() && vitals.on_disk(0, self.move_to(latest())).await.is_err() {
            self.find().await;
            self.host.sleep(PERIOD).await;
        }
    }

    async fn find(&mut self) {
        loop {
            match self.read().await {
                Ok(position) => return self.position = position,
                Err(error) => tracing::warn!("cannot use the store's folder, and will try again: {error}"),
            }
            self.host.sleep(PERIOD).await;
        }
    }

    async fn read(&self) -> io::Result<Option<Position>> {
        let mut names = Vec::from_iter(NAMES.list(&*self.disk).await?.into_iter().map(|(name, _)| name));
        if let Some(name) = names.iter().find(|name| is_of_another_store(name, &self.mark)) {
            return Err(io::Error::other(format!("{name} shows that it is another store's. Nothing was changed")));
        }
        names.retain(|name| is_bookmark(name));
        for name in names.iter().filter(|name| NAMES.stem(name).is_none()) {
            tracing::warn!("deleting {name}, which is too damaged to say anything");
            self.disk.remove(name).await?;
        }
        Ok(names.iter().filter_map(|name| self.parse(name)).max())
    }

    async fn move_to(&mut self, position: Position) -> io::Result<()> {
        match self.position {
            Some(old) if old == position => self.disk.sync_names().await?,
            Some(old) => self.disk.rename_and_sync(&self.name(old), &self.name(position)).await?,
            None => {
                self.disk.create(&self.name(position)).await?;
                self.disk.sync_names().await?;
            }
        }
        (self.position, self.synced) = (Some(position), position);
        Ok(())
    }

    fn name(&self, position: Position) -> String {
        bookmark_name(&self.mark, position)
    }

    fn parse(&self, name: &str) -> Option<Position> {
        let (timeline, index) = NAMES.stem(name)?.strip_prefix(&self.mark)?.strip_prefix('-')?.split_once('-')?;
        let (index, incarnation) = index.split_once('-').unwrap_or((index, "0"));
        let timeline = u64::from_str_radix(timeline, 16).ok()?;
        Some(Position { index: index.parse().ok()?, timeline, incarnation: incarnation.parse().ok()? })
    }
}
