//! Reading all of a backup, to see that it could be restored.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use futures::{StreamExt, stream};
use weir_catalog::extents::Span;

use crate::listing::Name;
use crate::objects::is_lacking;
use crate::place::{Flaw, PARALLEL_FILES};
use crate::point::explain_flaw;
use crate::{Backup, Place};

/// A check gives up on keeping pace with the passes after this many points.
const MOST_POINTS: usize = 6;

impl Backup {
    /// Like [`Backup::open`], and verifies every byte. If a pass replaces the point meanwhile, it goes on with the new one.
    pub async fn check(place: &Place) -> Result<Backup> {
        let (mut backup, mut sound, mut points) = (Backup::open(place).await?, BTreeSet::new(), 0);
        loop {
            let mut flaws = backup.find_flaws(&mut sound).await?;
            let Some(first) = flaws.pop_first() else { return Ok(backup) };
            let checked = std::mem::replace(&mut backup, Backup::open(place).await?);
            points += 1;
            if backup.point.position == checked.point.position || points == MOST_POINTS {
                flaws.iter().for_each(|flaw| tracing::error!("{flaw}"));
                return Err(explain_flaw(place, anyhow!(first)));
            }
        }
    }

    /// The files that it needs, and that are not even listed.
    pub(crate) fn missing(&self) -> impl Iterator<Item = Flaw> {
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
