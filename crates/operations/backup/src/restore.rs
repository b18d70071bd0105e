//! Writing the folders of a new cluster's machines, before any of them runs.
//!
//! Every machine works out the same catalog, and so which copies are its own. So each reads only those, all at once, and
//! the cluster starts whole.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::backups::ReadClosure;
use weir_catalog::extents::{ExtentId, LastObject, ListCopies, Ownership, Span};
use weir_catalog::incarnations::Succession;
use weir_catalog::settings::Found;
use weir_catalog::{Catalog, Query};
use weir_runtime::{Address, Disk, Durability};
use weir_state::Objects;

use crate::listing::{Claim, Name};
use crate::place::{Flaw, PARALLEL_FILES};
use crate::point::{explain_flaw, final_closing};
use crate::{Backup, Place};

/// How many pieces of an extent are read while an earlier one is written.
const READ_AHEAD: usize = 2;

/// A backup, and the cluster that is to be founded from it.
pub struct Restore<'a> {
    backup: &'a Backup,
    catalog: Catalog,
    /// That for which the backup is the final one, unless the new cluster is to jump anyway.
    closing: Option<u64>,
    takes_over: bool,
}

impl Restore<'_> {
    /// Fails if the backup lacks a file. `stores` says where the store of each machine that has one will listen.
    ///
    /// The settings of `cluster` may differ from the backup's only in where the outside systems are. If it
    /// `takes_over`, no other cluster will use its bucket's folder again.
    pub fn new<'a>(
        backup: &'a Backup,
        cluster: Found,
        stores: &BTreeMap<String, Address>,
        takes_over: bool,
    ) -> Result<Restore<'a>> {
        if let Some(flaw) = backup.missing().next() {
            return Err(explain_flaw(&backup.place, anyhow!(flaw)));
        }
        let mut catalog = backup.catalog.clone();
        catalog.move_to(cluster, stores, if takes_over { Ownership::TakenOver } else { Ownership::Restored });
        let closing = final_closing(ReadClosure.answer(&backup.catalog), &backup.listing);
        Ok(Restore { backup, catalog, closing: closing.map(|closing| closing.number), takes_over })
    }

    /// Takes a final backup as any other, and so leaves it to another cluster to go on without a jump.
    pub fn jump(&mut self) {
        self.closing = None;
    }

    /// Names the backup's point and the new cluster's description. All of its machines must have the same.
    pub fn mark(&self) -> u64 {
        self.catalog.history.timelines.latest().timeline
    }

    /// What [`Restore::claim`] would give now. If it would have to write to the backup's place, this tries that.
    pub async fn foresee(&self, slots: &[usize]) -> Result<Succession> {
        let Backup { place, listing, .. } = self.backup;
        let is_open = |closing| self.claims(closing, slots).all(|claim| claim.is_open(listing));
        if !self.closing.is_some_and(is_open) {
            return Ok(Succession::AfterLoss);
        }
        if !slots.is_empty() {
            let trial = [Name::Draft(place.host.random())];
            place.add(&trial[0], Vec::new()).await.context(
                "a final backup records that it has been restored, so that no second cluster gives out the same offsets. \
                 Allow writing there, or add --jump",
            )?;
            _ = place.delete(&trial).await;
        }
        Ok(Succession::NothingLost)
    }

    /// Whether the voters in these `slots` go on without a jump. Only the first restore of a final backup does.
    pub async fn claim(&self, slots: &[usize]) -> Result<Succession> {
        let Some(closing) = self.closing else { return Ok(Succession::AfterLoss) };
        for claim in self.claims(closing, slots) {
            if !claim.make(&self.backup.place).await? {
                return Ok(Succession::AfterLoss);
            }
        }
        Ok(Succession::NothingLost)
    }

    fn claims(&self, closing: u64, slots: &[usize]) -> impl Iterator<Item = Claim> {
        slots.iter().map(move |&slot| Claim { closing, successor: self.mark(), part: slot as u64 })
    }

    /// Fills the empty folders of the stores of these machines. Each piece is read once for all of them.
    pub async fn fill_stores(&self, stores: &[(&str, Rc<dyn Disk>)]) -> Result<()> {
        let mut files = BTreeMap::<ExtentId, Vec<_>>::new();
        for (machine, disk) in stores {
            let mark = weir_meta::mark_of_store(self.backup.cluster(), machine);
            disk.create(&weir_meta::bookmark_name(&mark, self.catalog.history.timelines.latest())).await?;
            for (copy, extent) in (ListCopies { machine: (*machine).to_owned() }).answer(&self.catalog) {
                files.entry(extent).or_default().push((&**disk, weir_store::file_name(&mark, copy)));
            }
        }
        let extents =
            self.catalog.contents().filter_map(|span| Some(self.write_copies(span, files.get(&span.extent)?)));
        self.run(extents).await?;
        try_join_all(stores.iter().map(|(_, disk)| disk.sync_names())).await?;
        Ok(())
    }

    async fn write_copies(&self, span: Span, files: &[(&dyn Disk, String)]) -> Result<()> {
        let Backup { place, listing, .. } = self.backup;
        let files = try_join_all(files.iter().map(|(disk, name)| disk.create(name))).await?;
        let reads = stream::iter(listing.cover(span).0).map(|(piece, blocks)| {
            let place = place.clone();
            // A task of its own, so that it makes progress while the piece before it is written.
            self.backup.place.host.spawn(async move { place.read_piece(piece, blocks).await })
        });
        let mut reads = reads.buffered(READ_AHEAD);
        while let Some(stored) = reads.try_next().await? {
            try_join_all(files.iter().map(|file| file.append(vec![stored.clone()], Durability::Unsynced))).await?;
        }
        try_join_all(files.iter().map(|file| file.append(Vec::new(), Durability::Synced))).await?;
        Ok(())
    }

    /// Puts the cluster's objects into its bucket, unless that has them still.
    pub async fn fill_bucket(&self, objects: Rc<dyn Objects>) -> Result<()> {
        let Backup { place, listing, .. } = self.backup;
        let last = weir_state::object_name(self.backup.cluster(), LastObject.answer(&self.catalog));
        let (folder, location) = (last.split('/').next().unwrap_or_default(), objects.location());
        let newer = objects.list(folder, Some(&last), 1).await.with_context(|| format!("cannot list {location}"))?;
        ensure!(
            newer.is_empty() || self.takes_over,
            "{location} has objects of a cluster that went on from this backup, and the restored one would take its bucket \
             away. Nothing was changed. If that cluster is gone for good, add --take-over. Otherwise name another prefix \
             with --connections"
        );
        let bucket = Place::bucket(&place.host, objects);
        let pieces = self.catalog.contents().filter(|span| span.extent.is_object()).flat_map(|it| listing.cover(it).0);
        self.run(pieces.map(async |(piece, blocks)| {
            let name = weir_state::object_name(self.backup.cluster(), piece.extent);
            let stored = place.read_piece(piece, blocks).await?;
            match bucket.read(&name, |present| present == stored).await {
                Err(error) if error.is::<Flaw>() => bucket.put(&name, vec![stored]).await,
                outcome => outcome.map(drop),
            }
        }))
        .await
    }

    /// Fills the empty folder of a voter, with what [`Restore::claim`] has given.
    pub async fn fill_voter(&self, disk: Rc<dyn Disk>, voter: &weir_meta::Settings, given: Succession) -> Result<()> {
        Ok(weir_meta::format_restored(disk, voter, &self.catalog, given).await?)
    }

    async fn run(&self, copies: impl Iterator<Item = impl Future<Output = Result<()>>>) -> Result<()> {
        let outcome = stream::iter(copies).buffer_unordered(PARALLEL_FILES).try_collect().await;
        outcome.map_err(|error| explain_flaw(&self.backup.place, error))
    }
}
