//! Writing the folders of a new cluster's machines, before any of them runs.
//!
//! Every machine works out the same catalog, and so which copies are its own. So each reads only those, all at once, and
//! the cluster starts whole.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::extents::{ExtentId, ForeignObjects, ListCopies, Ownership, Span};
use weir_catalog::incarnations::{Reservation, Succession, Trace};
use weir_catalog::plan::Plan;
use weir_catalog::settings::Found;
use weir_catalog::{Catalog, Query};
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Address, Disk, Durability};

use crate::listing::{Claim, Name};
use crate::place::{Flaw, PARALLEL_FILES};
use crate::point::explain_flaw;
use crate::register::Signs;
use crate::{Backup, Place, Register};

/// How many pieces of an extent are read while an earlier one is written.
const READ_AHEAD: usize = 2;
/// The id of the flag with which a restore begins to fill a folder of the job's bucket.
const RESTORING: ExtentId = ExtentId(1);
const FLAG: &[u8] = b"`weir restore` has begun to fill this folder. The restored cluster deletes this.\n";

/// Who restores a backup, and what the operator has said.
#[derive(Clone, Default)]
pub struct Heir {
    /// The original is gone for good, so no other cluster will use the bucket's folder again.
    pub takes_over: bool,
    /// The original's clients may follow the new cluster.
    pub replaces: bool,
    /// A final backup is taken as any other.
    pub jumps: bool,
    /// No client will go from the new cluster to a later one, which therefore need not leave it much room.
    pub is_drill: bool,
    /// A copy of a final backup is taken for that itself.
    pub trusts_copy: bool,
    /// The backup may lack objects that the original's bucket had lost.
    pub accepts_lost_objects: bool,
    /// The same for all runs of an unfinished restore into one folder, and for no other. With 0, each run is another.
    pub attempt: u64,
    /// Where incarnations are recorded, besides the backup's place.
    pub register: Register,
}

impl Heir {
    /// Whether `backup` is final, and nobody else has gone on from it.
    pub async fn is_first(&self, backup: &Backup) -> bool {
        let closing = self.unsuperseded_closing(backup).await;
        closing.is_some_and(|closing| backup.listing.claims(closing).all(|claim| claim.is_of(self.attempt)))
    }

    /// That for which the backup is the final one, unless the new cluster is to jump anyway.
    fn closing(&self, backup: &Backup) -> Option<u64> {
        let counts = !self.jumps && !backup.is_older() && (self.trusts_copy || !backup.is_copy_of_final());
        backup.closing().filter(|_| counts).map(|closing| closing.number)
    }

    async fn unsuperseded_closing(&self, backup: &Backup) -> Option<u64> {
        let closing = self.closing(backup)?;
        (!self.register.is_superseded(backup.point.taken_at_ms).await).then_some(closing)
    }
}

/// A backup, and the cluster that is to be founded from it.
pub struct Restore<'a> {
    backup: &'a Backup,
    catalog: Catalog,
    heir: Heir,
    /// The highest number of which the bucket that it fills has shown a sign.
    in_bucket: Cell<Option<u64>>,
}

impl Restore<'_> {
    /// Fails if the backup lacks a file. `stores` says where the store of each machine that has one will listen.
    ///
    /// The settings of `cluster` may differ from the backup's only in where the outside systems are. `left_systems`
    /// names those of its forerunners that it does not use.
    pub fn new<'a>(
        backup: &'a Backup,
        cluster: Found,
        stores: &BTreeMap<String, Address>,
        left_systems: BTreeSet<String>,
        heir: Heir,
    ) -> Result<Restore<'a>> {
        backup.check_restorable(heir.accepts_lost_objects)?;
        let mut catalog = backup.catalog.clone();
        catalog.incarnations.left_systems = left_systems;
        catalog.backups.note(backup.point.taken_at_ms);
        let ownership = if heir.takes_over { Ownership::TakenOver } else { Ownership::Restored };
        catalog.move_to(cluster, stores, ownership, heir.jumps && backup.closing().is_some());
        Ok(Restore { backup, catalog, heir, in_bucket: Cell::new(None) })
    }

    /// Names the backup's point and the new cluster's description. All of its machines must have the same.
    pub fn mark(&self) -> u64 {
        self.catalog.history.timelines.latest().timeline
    }

    /// The new cluster's.
    pub fn plan(&self) -> &Plan {
        &self.catalog.plan
    }

    /// Whether the original was closed for these machines, and no others. Each of them finds the same.
    pub fn is_unrivalled(&self) -> bool {
        let is_own = |claim: Claim| claim.successor == self.mark() || claim.is_of(self.heir.attempt);
        self.heir.closing(self.backup).is_some_and(|closing| self.backup.listing.claims(closing).all(is_own))
    }

    /// What [`Restore::claim`] would give now. If it would have to write to the backup's place, this tries that.
    pub async fn foresee(&self, slots: &[usize]) -> Result<Succession> {
        let Backup { place, listing, .. } = self.backup;
        let is_open = |closing| self.claims(closing, slots).all(|claim| claim.is_open(listing));
        if !self.heir.unsuperseded_closing(self.backup).await.is_some_and(is_open) {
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
        let Some(closing) = self.heir.unsuperseded_closing(self.backup).await else {
            if let Some(closing) = self.backup.closing().filter(|_| self.heir.replaces)
                && let Err(error) = Claim::bar(closing.number, &self.backup.place).await
            {
                tracing::error!("the backup still looks final, so restore it only with --jump from now on: {error:#}");
            }
            return Ok(Succession::AfterLoss);
        };
        for claim in self.claims(closing, slots) {
            if !claim.make(&self.backup.place).await? {
                return Ok(Succession::AfterLoss);
            }
        }
        Ok(Succession::NothingLost)
    }

    fn claims(&self, closing: u64, slots: &[usize]) -> impl Iterator<Item = Claim> {
        slots.iter().map(move |&slot| Claim::of_voter(closing, self.mark(), self.heir.attempt, slot))
    }

    /// Records the incarnation that [`Restore::claim`] has `given` the voter `slot`, and gives its number.
    pub async fn reserve(&self, given: Succession, slot: usize) -> Reservation {
        let supersedes = self.heir.replaces && given == Succession::AfterLoss;
        let (author, host) = ((self.mark(), slot as u64), &self.backup.place.host);
        self.register().reserve_as(author, host, &self.catalog, &self.signs(), supersedes, self.heir.is_drill).await
    }

    /// Fails if earlier restores have left no numbers for this one. It comes after [`Restore::check_bucket`].
    pub async fn check_numbers(&self, slot: usize) -> Result<()> {
        let (author, host) = ((self.mark(), slot as u64), &self.backup.place.host);
        let (next, _) = self.register().propose(author, host, &self.catalog, &self.signs()).await;
        ensure!(
            self.catalog.can_begin_with(next),
            "earlier restores of this cluster have used up its offsets. Nothing was changed. If no client has read \
             from the latest of them, delete the files `incarnation-*` and `drill-*` in the backup and under \
             /var/tmp/weir-UID, and name an unused prefix for any bucket"
        );
        ensure!(
            self.heir.is_drill || self.heir.takes_over || !next.is_in_last_reserve(),
            "earlier restores of this cluster have used half of its offsets, and the rest are kept for real \
             recoveries. Nothing was changed. For a drill, add --drill. If the original is gone for good, add --take-over"
        );
        Ok(())
    }

    fn signs(&self) -> Signs {
        Signs { in_bucket: self.in_bucket.get(), listed: self.backup.listing.entries().collect() }
    }

    fn register(&self) -> Register {
        Register(Vec::from_iter(self.heir.register.0.iter().chain([&self.backup.place]).cloned()))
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

    /// Fails unless the cluster's folder in `bucket` is shown to be no other cluster's, or the operator has said so.
    pub async fn check_bucket(&self, bucket: &Place, succession: Succession) -> Result<()> {
        let (listed, extents) = (bucket.objects_of(self.backup.cluster()).await?, &self.catalog.extents);
        self.in_bucket.set(listed.iter().filter(|id| id.is_object()).map(|&id| Trace::Object(id).number()).max());
        // An original that has stood still has the same objects as an interrupted restore, but not its flag.
        let is_begun = listed.contains(&RESTORING) && listed.iter().all(|&id| id == RESTORING || extents.contains(id));
        let is_inherited = succession == Succession::NothingLost && extents.sign_of_another(&listed).is_none();
        ensure!(
            succession == Succession::AfterLoss
                || self.catalog.plan.version >= ClusterVersion::SECOND
                || ForeignObjects(listed.clone()).answer(&self.catalog).is_empty(),
            "{} has objects of a cluster that went on from this one, and at cluster version 1 only a restore that jumps \
             can take those over. Nothing was changed. Name an unused prefix with --connections. If that cluster is gone \
             for good, you may instead delete its objects, or give both --take-over and --jump",
            bucket.location()
        );
        ensure!(
            listed.is_empty() || is_begun || is_inherited || self.heir.takes_over,
            "{} has objects of a cluster that went on from this backup, or that it descends from, and the restored one \
             would take its bucket away. Nothing was changed. If that cluster is gone for good, add --take-over. \
             Otherwise name an unused prefix with --connections",
            bucket.location()
        );
        Ok(())
    }

    /// Puts the cluster's objects into its `bucket`, unless that has them still.
    pub async fn fill_bucket(&self, bucket: &Place) -> Result<()> {
        let Backup { place, listing, .. } = self.backup;
        bucket.put(&weir_store::flag_name(self.backup.cluster(), RESTORING), vec![FLAG.into()]).await?;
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

    /// Fills the empty folder of a voter, with what [`Restore::claim`] and [`Restore::reserve`] have given.
    pub async fn fill_voter(
        &self,
        disk: Rc<dyn Disk>,
        voter: &weir_meta::Settings,
        given: Succession,
        reserved: Reservation,
    ) -> Result<()> {
        Ok(weir_meta::format_restored(disk, voter, &self.catalog, given, reserved).await?)
    }

    async fn run(&self, copies: impl Iterator<Item = impl Future<Output = Result<()>>>) -> Result<()> {
        let outcome = stream::iter(copies).buffer_unordered(PARALLEL_FILES).try_collect().await;
        outcome.map_err(|error| explain_flaw(&self.backup.place, error))
    }
}
