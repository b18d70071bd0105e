//! A store's note of how far the catalog has got, by which it can later tell that the voters have gone back.
//!
//! The note is the name of an empty file. A rename cannot be torn, and needs no room on the disk.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::sessions::ClusterId;
use weir_catalog::timelines::Position;
use weir_runtime::{Disk, Host};

use crate::Vitals;

const SUFFIX: &str = ".bookmark";
/// How often the bookmark is moved, if the catalog has changed.
const PERIOD: Duration = Duration::from_secs(1);

/// Whether a file in a store's folder is its bookmark, and not a copy.
pub fn is_bookmark(file_name: &str) -> bool {
    file_name.ends_with(SUFFIX)
}

pub(crate) struct Bookmark {
    host: Host,
    disk: Rc<dyn Disk>,
    /// Names the cluster, since another's bookmark proves nothing.
    prefix: String,
    /// `None` while there is no file.
    pub position: Option<Position>,
}

impl Bookmark {
    /// Waits for as long as the folder cannot be listed, because a store must not vouch for what it has not checked.
    pub async fn open(host: &Host, cluster: ClusterId) -> Bookmark {
        let prefix = format!("{:016x}-", cluster.realm().mark());
        let mut bookmark = Bookmark { host: host.clone(), disk: host.disk(), prefix, position: None };
        bookmark.find().await;
        bookmark
    }

    /// Keeps the bookmark at `latest`. That also shows how quick the disk of an idle store is.
    pub async fn follow(mut self, vitals: &Vitals, latest: impl Fn() -> Position) {
        loop {
            self.host.sleep(PERIOD).await;
            if self.position != Some(latest()) && vitals.on_disk(0, self.move_to(latest())).await.is_err() {
                self.find().await;
            }
        }
    }

    async fn find(&mut self) {
        loop {
            match self.disk.list().await {
                Ok(files) => return self.position = files.iter().filter_map(|(name, _)| self.parse(name)).max(),
                Err(error) => tracing::warn!("cannot list the store's folder, and will try again: {error}"),
            }
            self.host.sleep(PERIOD).await;
        }
    }

    async fn move_to(&mut self, position: Position) -> io::Result<()> {
        match self.position {
            Some(old) => self.disk.rename(&self.name(old), &self.name(position)).await?,
            None => drop(self.disk.create(&self.name(position)).await?),
        }
        self.position = Some(position);
        self.disk.sync_names().await
    }

    fn name(&self, Position { index, timeline }: Position) -> String {
        format!("{}{timeline:016x}-{index}{SUFFIX}", self.prefix)
    }

    fn parse(&self, name: &str) -> Option<Position> {
        let (timeline, index) = name.strip_prefix(&self.prefix)?.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Position { index: index.parse().ok()?, timeline: u64::from_str_radix(timeline, 16).ok()? })
    }
}
