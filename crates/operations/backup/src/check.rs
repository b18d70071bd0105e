//! Reading all of a backup, to see that it could be restored.

use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, stream};
use weir_catalog::extents::Span;

use crate::listing::Name;
use crate::objects::is_lacking;
use crate::place::{Flaw, PARALLEL_FILES};
use crate::point::explain_flaw;
use crate::{Backup, Moment, Place, show_time};

/// A check gives up on keeping pace with the passes after this many points.
const MOST_POINTS: usize = 6;

impl Backup {
    /// Like [`Backup::open`], and verifies every byte of every moment.
    pub async fn check(place: &Place) -> Result<Backup> {
        let mut sound = BTreeSet::new();
        let newest = Rc::new(Backup::check_one(place, None, &mut sound).await?);
        let mut flawed = Vec::new();
        for moment in newest.moments().into_iter().filter(|moment| moment.index != newest.point.position.index) {
            let first = match newest.older(&moment).await {
                Ok(older) => match older.find_flaws(&mut sound).await?.pop_first() {
                    Some(flaw) => Some(flaw.to_string()),
                    None => older.check_restorable(false).err().map(|error| error.root_cause().to_string()),
                },
                Err(error) => Some(error.downcast::<Flaw>()?.to_string()),
            };
            flawed.extend(first.map(|flaw| (moment, flaw)));
        }
        if !flawed.is_empty() {
            // A pass may have let go of them meanwhile.
            let kept = Backup::open(place).await?.moments();
            flawed.retain(|(moment, _)| kept.iter().any(|it| it.index == moment.index));
        }
        for (Moment { taken_at_ms, index, .. }, flaw) in &flawed {
            let (time, file) = (show_time(*taken_at_ms), place.path(&Name::Point(*index)));
            tracing::error!("the moment of {time} cannot be restored: {flaw}. To give it up, delete {file}");
        }
        if !flawed.is_empty() {
            let (count, location) = (flawed.len(), place.location());
            bail!("{count} of the older moments in {location} cannot be restored. The others are sound");
        }
        Ok(Rc::into_inner(newest).expect("the older ones have been dropped"))
    }

    /// Like [`Backup::open_at`], and verifies every byte of that moment.
    pub async fn check_at(place: &Place, time_ms: i64) -> Result<Backup> {
        Backup::check_one(place, Some(time_ms), &mut BTreeSet::new()).await
    }

    /// If a pass replaces the point meanwhile, it goes on with the new one.
    async fn check_one(place: &Place, time_ms: Option<i64>, sound: &mut BTreeSet<Name>) -> Result<Backup> {
        let (mut backup, mut points) = (Backup::open_at(place, time_ms).await?, 0);
        loop {
            let mut flaws = backup.find_flaws(sound).await?;
            // The summary tells of lost objects.
            let Some(first) = flaws.pop_first() else { return backup.check_restorable(true).map(|()| backup) };
            let checked = std::mem::replace(&mut backup, Backup::open_at(place, time_ms).await?);
            points += 1;
            if backup.point.position == checked.point.position || points == MOST_POINTS {
                flaws.iter().for_each(|flaw| tracing::error!("{flaw}"));
                return Err(explain_flaw(place, anyhow!(first)));
            }
        }
    }

    /// Fails if a restore of this moment must be refused, as far as that shows before any piece is read.
    pub(crate) fn check_restorable(&self, accepts_lost_objects: bool) -> Result<()> {
        if let Some(flaw) = self.missing().next() {
            return Err(explain_flaw(&self.place, anyhow!(flaw)));
        }
        ensure!(self.catalog.plan.settings.is_some(), "the cluster was never founded");
        if accepts_lost_objects { Ok(()) } else { self.summary().check_whole().context("nothing was changed") }
    }

    /// The files that it needs, and that are not even listed.
    fn missing(&self) -> impl Iterator<Item = Flaw> {
        let lacking = self.catalog.contents().filter(|span| !self.listing.cover(*span).1);
        let lacking = lacking.filter(|span| !is_lacking(&self.catalog, &self.listing, *span));
        let pieces = lacking.map(|Span { extent, .. }| format!("a file piece-{:016x}-*", extent.0));
        let programs = self.point.programs.iter().cloned().map(Name::Program);
        let programs = programs.filter(|name| !self.listing.names.contains(name)).map(|name| self.place.path(&name));
        pieces.chain(programs).map(Flaw::Missing)
    }

    /// Reads the files that are not yet known to be `sound`.
    async fn find_flaws(&self, sound: &mut BTreeSet<Name>) -> Result<BTreeSet<Flaw>> {
        let pieces = self.catalog.contents().flat_map(|span| self.listing.cover(span).0);
        let unread = pieces.filter(|(piece, _)| !sound.contains(&Name::Piece(*piece)));
        let read = async |(piece, blocks)| (Name::Piece(piece), self.place.read_piece(piece, blocks).await.map(drop));
        let programs = self.programs().map(|program| (Name::Program(program.digest.clone()), program));
        let programs = Vec::from_iter(programs.filter(|(name, _)| !sound.contains(name)));
        let programs = stream::iter(programs).then(async |(name, it)| (name, self.read_program(&it).await.map(drop)));
        let outcomes = stream::iter(Vec::from_iter(unread)).map(read).buffer_unordered(PARALLEL_FILES).chain(programs);

        let (mut outcomes, mut flaws) = (std::pin::pin!(outcomes), BTreeSet::from_iter(self.missing()));
        while let Some((name, outcome)) = outcomes.next().await {
            match outcome {
                Ok(()) => sound.insert(name),
                Err(error) => flaws.insert(error.downcast()?),
            };
        }
        Ok(flaws)
    }
}
