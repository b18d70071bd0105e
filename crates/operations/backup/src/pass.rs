//! One pass: a copy of the catalog, the pieces that the place lacks, the point, and then what is no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::backups::{AnnouncePoint, Closure, NoteBackup, ReadClosure, SpareExtents};
use weir_catalog::extents::{BLOCK_BYTES, ExtentId, LossOf, ReportObject, Span};
use weir_catalog::job::Job;
use weir_catalog::timelines::Position;
use weir_catalog::{Catalog, Query};
use weir_engine::stored::needed_ends;
use weir_meta::Meta;
use weir_runtime::Moment;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::version::Versions;
use weir_store::{Store, blocks};

use crate::listing::{Label, Listing, Name, Piece};
use crate::moments::{self, Moments};
use crate::objects::ObjectSource;
use crate::place::{Flaw, MOST_BLOCKS, PAGE, PARALLEL_FILES};
use crate::point::{Point, explain_flaw, programs_of, summarize};
use crate::pruning::{self, Later, Pruning};
use crate::{Copier, Place, Refused, Summary, sha256};

/// How long the voters, or the stores that have a block, may be away before a pass is given up.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often a long pass lets go of the extents that it has copied.
const RELEASE_PERIOD: Duration = Duration::from_secs(5);
const CONFIRMATION_POLL: Duration = Duration::from_millis(500);
/// However large the backup is, listing it costs about a request a second at most.
const REST_PER_PAGE: Duration = Duration::from_secs(1);
/// How many messages of one piece are asked of the stores at once.
const READ_AHEAD: usize = 2;
const LABEL: &[u8] =
    b"This is a backup of a Weir cluster. `weir restore --check --from PLACE` says what it has. Keep it \
    private: it has all of the cluster's data, and its secret id.\n";

/// What a pass has done.
#[derive(Clone, Debug)]
pub struct Pass {
    /// What the backup has now.
    pub summary: Summary,
    /// What it has written.
    pub copied_bytes: u64,
    /// From the copy of the catalog until the point was durable.
    pub took: Duration,
    /// How many moments it keeps, with this one.
    pub moments: usize,
}

/// The passes of one session.
pub(crate) struct Passes<'a> {
    copier: &'a Copier,
    pub meta: Meta,
    store: Store,
    pub listing: Listing,
    list_again_at: Moment,
    /// That of the newest point.
    position: Option<Position>,
    /// What that keeps.
    moments: Moments,
    copied_bytes: u64,
    is_first: bool,
    /// The objects that it has reported as lost.
    reported: BTreeSet<ExtentId>,
}

impl<'a> Passes<'a> {
    pub async fn begin(copier: &'a Copier, meta: Meta) -> Result<Passes<'a>> {
        let (store, list_again_at) = (Store::new(copier.host.clone(), meta.clone()), copier.host.now());
        let mut passes = Passes {
            copier,
            meta,
            store,
            listing: Listing::default(),
            list_again_at,
            position: None,
            moments: Moments::default(),
            copied_bytes: 0,
            is_first: true,
            reported: BTreeSet::new(),
        };
        passes.survey().await?;
        Ok(passes)
    }

    /// Waits for the voters, but not for ever.
    pub async fn ask<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        self.copier.host.timeout(PATIENCE, request).await.ok().context("the cluster does not answer: see `weir status`")
    }

    pub async fn next(&mut self) -> Result<Pass> {
        let Copier { host, origin, place, keep, .. } = self.copier;
        // Before the catalog is copied. So a listed piece whose extent that lacks is not too new, but gone for ever.
        // And another backup may have ended, with a schedule of its own, since this session first looked.
        if self.is_first || host.now() >= self.list_again_at {
            self.survey().await?;
        }
        self.spare(SpareExtents::All).await?;
        let (began, taken_at_ms) = (host.now(), host.wall_clock_ms());
        let mut catalog = self.copy_catalog().await?;
        let closed_at_ms = host.wall_clock_ms();
        self.spare(SpareExtents::From(ExtentId(0))).await?;
        self.make_own(&catalog).await?;
        keep.iter().try_for_each(|keep| self.moments.follow(keep))?;

        let dead_pieces = pruning::dead_pieces(&catalog, &self.listing);
        if planted("backup-deletes-before-its-point") {
            place.delete(&dead_pieces).await?;
        }
        // A pass that fails ends its session, so only the first can find what one has left.
        if std::mem::take(&mut self.is_first) {
            self.make_room(&catalog, &dead_pieces).await?;
        }
        catalog.end_sessions();
        let programs = self.copy_programs(&catalog).await?;
        let unread = self.copy_extents(&catalog).await?;
        if !unread.is_empty() {
            // The point's own catalog must say what is lost.
            self.have_losses_confirmed(unread).await?;
            return Box::pin(self.next()).await;
        }
        self.spare(SpareExtents::Nothing).await?;

        let (cluster, version, circumstances) = (self.meta.cluster().0, catalog.plan.version, origin.circumstances());
        let (position, encoded) = (catalog.history.timelines.latest(), catalog.pieces().collect());
        let moments = Moments::default();
        let mut point =
            Point { cluster, version, position, taken_at_ms, circumstances, programs, catalog: encoded, moments };
        // If the point is not written after all, the session ends, and the next reads the place again.
        self.moments.add(moments::Moment::of(&point, &catalog, closed_at_ms), &catalog);
        point.moments = self.moments.to_store();
        self.ask(self.meta.execute(AnnouncePoint(position.index))).await??;
        crash_point("backup-before-point");
        self.add(Name::Point(position.index), point.encode()).await?;
        crash_point("backup-after-point");
        self.position = Some(position);
        let took = host.now() - began;

        self.prune(&catalog, &dead_pieces, position.index, Later::Harmless).await?;
        // The backup is whole even if the cluster has gone meanwhile.
        _ = host.timeout(RELEASE_PERIOD, self.meta.execute(NoteBackup(taken_at_ms))).await;
        let copied_bytes = std::mem::take(&mut self.copied_bytes);
        let summary = summarize(&catalog, place, &self.listing, taken_at_ms);
        Ok(Pass { summary, copied_bytes, took, moments: self.moments.list.len() })
    }

    /// Deletes what this pass would let go of, and the newest point does not need. That may have filled the place.
    async fn make_room(&mut self, catalog: &Catalog, dead: &[Name]) -> Result<()> {
        let newest = self.position.map(|position| position.index);
        if newest != self.moments.list.last().map(|moment| moment.index) {
            // Nothing says what that point needs.
            return Ok(());
        }
        self.moments.age_to(catalog.history.running_ms());
        let newest = newest.unwrap_or(0);
        let is_alone = catalog.rules_out_points_after(newest, self.meta.session());
        if self.prune(catalog, dead, newest, if is_alone { Later::Harmless } else { Later::Possible }).await? {
            reached("backup-makes-room");
        }
        Ok(())
    }

    /// Says whether it has deleted any piece.
    async fn prune(&mut self, catalog: &Catalog, dead: &[Name], newest: u64, later: Later) -> Result<bool> {
        let (points, rest) =
            Pruning { catalog, listing: &self.listing, moments: &self.moments, newest, later }.choose(dead);
        // No point may be left without its pieces.
        for names in [&points, &rest] {
            self.copier.place.delete(names).await?;
            names.iter().for_each(|name| _ = self.listing.names.remove(name));
        }
        Ok(rest.iter().any(|name| matches!(name, Name::Piece(_))))
    }

    async fn copy_catalog(&self) -> Result<Catalog> {
        let refuse = |cause: String| Refused(format!("back the cluster up with the `weir` that it runs: {cause}"));
        let encoded = self.ask(self.meta.copy_catalog()).await?;
        let catalog = Catalog::from_pieces(&encoded).map_err(|error| refuse(error.to_string()))?;
        Versions::own().check(catalog.plan.version).map_err(|wrong| refuse(wrong.to_string()))?;
        // The original may be started again, and its backup must still fit it then. One that follows waits for that.
        if let Some(closure @ (Closure::Copy | Closure::WentBack(_))) = ReadClosure.answer(&catalog) {
            bail!("nothing was copied: {closure}");
        }
        Ok(catalog)
    }

    async fn spare(&self, extents: SpareExtents) -> Result<()> {
        Ok(self.ask(self.meta.execute(extents)).await??)
    }

    async fn survey(&mut self) -> Result<()> {
        let Copier { host, place, .. } = self.copier;
        self.listing = place.list().await?;
        self.list_again_at = host.now() + REST_PER_PAGE * (1 + self.listing.names.len() / PAGE) as u32;
        let Some(name) = self.listing.newest_point() else { return Ok(()) };
        if self.position.is_none_or(|known| Name::Point(known.index) != *name) {
            // One that is missing has just been replaced, by a backup that was still ending.
            let explain = |error: anyhow::Error| match error.downcast_ref() {
                Some(Flaw::Missing(_)) => error,
                _ => explain_flaw(place, error),
            };
            let point = Point::read(place, name).await.map_err(explain)?;
            // Without a schedule, only its catalog says what it needs.
            let catalog = point.moments.list.is_empty().then(|| Catalog::from_pieces(&point.catalog).ok()).flatten();
            self.moments = catalog.map_or_else(|| point.moments.clone(), |catalog| Moments::of(&point, &catalog));
            self.position = Some(point.position);
        }
        self.moments.keep_listed(&self.listing);
        Ok(())
    }

    /// Labels an empty place, and fails if it is another's. Of two clusters that label it at once, at least one gives way.
    async fn make_own(&mut self, catalog: &Catalog) -> Result<()> {
        let Copier { host, place, .. } = self.copier;
        let (cluster, incarnation) = (self.meta.cluster().fingerprint(), catalog.incarnations.number());
        let foreign = |listing: &Listing| match listing
            .labels()
            .find(|it| (it.cluster, it.incarnation) != (cluster, incarnation))?
        {
            label if label.cluster != cluster => Some("the backup of another cluster".to_owned()),
            _ => Some("a backup of another incarnation of this cluster".to_owned()),
        };
        let mut contents = foreign(&self.listing);
        if self.position.is_some_and(|position| catalog.history.timelines.check(position).is_err()) {
            contents.get_or_insert("a backup with changes that this cluster lacks".to_owned());
        }
        let has_label = self.listing.labels().next().is_some();
        if contents.is_none() && has_label && self.position.is_none() && !planted("backup-trusts-unsynced-label") {
            // The label's write may have failed, and yet show. Writing any file syncs the folder.
            let draft = [Name::Draft(host.random())];
            place.add(&draft[0], Vec::new()).await?;
            place.delete(&draft).await?;
        }
        if contents.is_none() && !has_label {
            let unlabelled = self.listing.names.iter().find(|name| !matches!(name, Name::Draft(_)));
            let other = self.listing.stray.clone().or(unlabelled.map(Name::to_string));
            contents = other.map(|file| format!("other files, such as {file}"));
            if contents.is_none() {
                let label = Name::Label(Label { cluster, incarnation, place: host.random() });
                self.add(label.clone(), vec![LABEL.into()]).await?;
                contents = foreign(&place.list().await?);
                place.delete(contents.as_ref().map(|_| label).as_slice()).await?;
            }
        }
        let Some(contents) = contents else { return Ok(()) };
        bail!(Refused(format!("{} holds {contents}. Nothing was changed. Choose an empty place", place.location())))
    }

    async fn add(&mut self, name: Name, contents: Vec<Bytes>) -> Result<()> {
        self.copied_bytes += contents.iter().map(|part| part.len() as u64).sum::<u64>();
        self.copier.place.add(&name, contents).await?;
        self.listing.names.insert(name);
        Ok(())
    }

    /// Gives the digests of those that the place then has.
    async fn copy_programs(&mut self, catalog: &Catalog) -> Result<BTreeSet<String>> {
        let mut digests = BTreeSet::new();
        for (program, is_needed) in programs_of(catalog) {
            let name = Name::Program(program.digest.clone());
            if !self.listing.names.contains(&name) {
                let file = self.copier.origin.program(&catalog.plan, &program).await.and_then(|file| {
                    ensure!(sha256(&file) == program.digest, "a machine has sent another file");
                    Ok(file)
                });
                match file.with_context(|| format!("cannot copy the program {}", program.path)) {
                    Err(error) if !is_needed => {
                        tracing::error!("{error:#}. The job no longer runs it, so the backup does without");
                        continue;
                    }
                    file => self.add(name, vec![file?]).await?,
                }
            }
            digests.insert(program.digest);
        }
        Ok(digests)
    }

    /// They go in the order of their ids, so the oldest log, which retention is about to delete, is let go first.
    /// Gives the objects that are [unread](ObjectSource::unread).
    async fn copy_extents(&mut self, catalog: &Catalog) -> Result<Vec<(Span, anyhow::Error)>> {
        let Copier { host, origin, place, .. } = self.copier;
        let objects = origin.bucket(&catalog.plan);
        let bucket = objects.clone().map(|objects| Place::bucket(host, objects));
        // An extent may move there before it has been copied.
        self.store = self.store.clone().with_bucket(move |_| objects.clone());
        let (cluster, listing) = (self.meta.cluster(), &self.listing);
        let objects =
            ObjectSource { cluster, catalog, bucket: bucket.as_ref(), place, listing, unread: Default::default() };
        let copy = async |piece @ Piece { extent, end, .. }: Piece| {
            let read = match extent.is_object() {
                true => objects.read(Span { extent, offset: 0, length: end * BLOCK_BYTES }).await?,
                false => Some((piece, self.read_blocks(piece).await?)),
            };
            let Some((piece, stored)) = read else { return Ok(None) };
            place.add(&Name::Piece(piece), stored).await.map(|()| Some(piece))
        };
        let ends = self.ends_of_state(catalog).await?;
        let with_end = |span: Span| Span { length: span.length.max(*ends.get(&span.extent).unwrap_or(&0)), ..span };
        let lacking = catalog.contents().flat_map(|span| lacking_pieces(&self.listing, with_end(span)));
        let mut copies = stream::iter(lacking).map(copy).buffered(PARALLEL_FILES);
        let (mut copied, mut released_at) = (Vec::new(), host.now());
        while let Some(piece) = copies.try_next().await? {
            let Some(piece) = piece else { continue };
            crash_point("backup-after-piece");
            copied.push(piece);
            if host.now() - released_at >= RELEASE_PERIOD {
                self.spare(SpareExtents::From(piece.extent)).await?;
                released_at = host.now();
            }
        }
        drop(copies);
        let unread = objects.unread.take();
        self.copied_bytes += blocks::stored_bytes(copied.iter().map(|piece| piece.end - piece.first).sum());
        self.listing.names.extend(copied.into_iter().map(Name::Piece));
        Ok(unread)
    }

    /// An object that was named below cluster version 3 has no length on record. The checkpoints say how much they need.
    async fn ends_of_state(&self, catalog: &Catalog) -> Result<BTreeMap<ExtentId, u64>> {
        let lacks_length = |extent: ExtentId| extent.is_object() && catalog.extents.confirmed_bytes(extent) == 0;
        let jobs = catalog.jobs.slots().map(|slot| &slot.job).filter(|job| job.references().any(lacks_length));
        let mut ends = BTreeMap::<_, u64>::new();
        for checkpoint in jobs.flat_map(Job::checkpoints).filter(|_| !planted("backup-takes-cut-objects")) {
            let manifest = self.copier.host.timeout(PATIENCE, self.store.read(checkpoint.manifest)).await.ok();
            let manifest = manifest.context("a checkpoint cannot be reached: see `weir status`")?;
            let manifest = manifest.with_context(|| format!("cannot read the checkpoint of {}", checkpoint.epoch))?;
            for (extent, end) in needed_ends(&manifest)?.filter(|(extent, _)| lacks_length(*extent)) {
                ends.entry(extent).and_modify(|known| *known = end.max(*known)).or_insert(end);
            }
        }
        Ok(ends)
    }

    /// Fails unless a broker misses these objects too. The bucket's name may lead this computer to another server.
    async fn have_losses_confirmed(&mut self, unread: Vec<(Span, anyhow::Error)>) -> Result<()> {
        let (host, meta) = (&self.copier.host, &self.meta);
        for &(span, _) in &unread {
            self.ask(meta.execute(ReportObject { span, is_sound: false })).await?;
        }
        for (Span { extent, .. }, error) in unread {
            let is_confirmed = async {
                loop {
                    match meta.query(LossOf(extent)).await {
                        Some(loss) if loss.only_finder.is_some() => host.sleep(CONFIRMATION_POLL).await,
                        loss => return loss.is_some(),
                    }
                }
            };
            // The catalog has room for only so many losses, so a second try would go round in a circle.
            if !self.reported.insert(extent) || !host.timeout(PATIENCE, is_confirmed).await.unwrap_or(false) {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn read_blocks(&self, Piece { extent, first, end }: Piece) -> Result<Vec<Bytes>> {
        let read = async |wanted: std::ops::Range<u64>| {
            let count = wanted.end - wanted.start;
            let span = Span { extent, offset: wanted.start * BLOCK_BYTES, length: count * BLOCK_BYTES };
            let data = self.copier.host.timeout(PATIENCE, self.store.read(span)).await.ok();
            let mut data = data.with_context(|| format!("no store that has {extent} answers: see `weir status`"))??;
            Ok(blocks::encode(extent, wanted.start, count, &mut data))
        };
        stream::iter(blocks::pieces(first..end)).map(read).buffered(READ_AHEAD).try_collect().await
    }
}

/// The pieces to write for `span`. An object that was named without a length may turn out longer once it is read.
fn lacking_pieces(listing: &Listing, span: Span) -> Vec<Piece> {
    let extent = span.extent;
    if extent.is_object() {
        return Vec::from_iter((!listing.cover(span).1).then_some(Piece { extent, first: 0, end: span.blocks().end }));
    }
    let cut = |gap: std::ops::Range<u64>| {
        let end = gap.end;
        gap.step_by(MOST_BLOCKS as usize).map(move |first| Piece { extent, first, end: end.min(first + MOST_BLOCKS) })
    };
    listing.gaps(span).into_iter().flat_map(cut).collect()
}
