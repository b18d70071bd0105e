//! The older points that a backup keeps, and the files that those need.
//!
//! Each point lists the *moments* that count, with the [`Schedule`], and says for each extent between which points it was
//! needed. So a pass reads no older point, and all of this changes in the one step that writes the newest. A moment also
//! needs its own file, which is deleted before its pieces are.
//!
//! Moments age by the time that the cluster has run, so no clock that leaps ahead deletes any.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use weir_catalog::Catalog;
use weir_catalog::extents::ExtentId;

use crate::listing::{Listing, Name};
use crate::point::Point;
use crate::{Refused, Schedule};

/// What a backup keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moments {
    pub schedule: Schedule,
    /// Oldest first.
    pub list: Vec<Moment>,
    /// The indexes of the first and the last point that have needed each extent or object.
    needs: BTreeMap<ExtentId, (u64, u64)>,
}

/// A time that a backup can be restored to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    /// It has all that was acknowledged before this time, in milliseconds since 1970.
    pub taken_at_ms: i64,
    /// It has nothing that was sent after this one, which is when the copy of the catalog had arrived.
    closed_at_ms: i64,
    /// Its newest epoch.
    pub epoch: u64,
    pub(crate) index: u64,
    running_ms: u64,
    programs: BTreeSet<String>,
}

/// What an operator wants a backup to keep from now on.
#[derive(Clone, Debug)]
pub struct Keep {
    /// It takes the place of the one that the backup has.
    pub schedule: Schedule,
    /// Whether it may be shorter than that.
    pub deletes: bool,
}

impl Moment {
    pub(crate) fn of(point: &Point, catalog: &Catalog, closed_at_ms: i64) -> Moment {
        Moment {
            taken_at_ms: point.taken_at_ms,
            closed_at_ms,
            epoch: catalog.decided_epoch().0,
            index: point.position.index,
            running_ms: catalog.history.running_ms(),
            programs: point.programs.clone(),
        }
    }

    /// The last of `moments` that has nothing from after `time_ms`, unless that is the very time of one.
    pub(crate) fn last_at(moments: &[Moment], time_ms: i64) -> Option<&Moment> {
        let named = moments.iter().rfind(|moment| moment.taken_at_ms == time_ms);
        named.or_else(|| moments.iter().rfind(|moment| moment.closed_at_ms <= time_ms))
    }
}

impl Moments {
    /// Those of a place whose newest is `point`. One without a schedule lists none, not even itself.
    pub fn of(point: &Point, catalog: &Catalog) -> Moments {
        let mut moments = point.moments.clone();
        if moments.list.is_empty() {
            moments.add(Moment::of(point, catalog, point.taken_at_ms), catalog);
        }
        moments
    }

    /// Takes up the schedule of `keep`, unless that would lose moments unasked.
    pub fn follow(&mut self, Keep { schedule, deletes }: &Keep) -> Result<()> {
        if !deletes && !schedule.includes(&self.schedule) {
            let (gone, all) = (schedule.select(&self.times()).iter().filter(|stays| !**stays).count(), self.list.len());
            bail!(Refused(format!(
                "the backup keeps {}, and {schedule} is less. It would delete {gone} of its {all} moments now, and the \
                 others sooner. Nothing was changed. Leave out --keep, or add --delete",
                self.schedule
            )));
        }
        self.schedule = schedule.clone();
        Ok(())
    }

    /// Adds the newest, whose catalog is `catalog`, and leaves out those that the schedule then does without.
    pub fn add(&mut self, moment: Moment, catalog: &Catalog) {
        for span in catalog.contents() {
            self.needs.entry(span.extent).or_insert((moment.index, 0)).1 = moment.index;
        }
        self.list.push(moment);
        self.keep_only(self.schedule.select(&self.times()));
        let Moments { list, needs, .. } = self;
        needs.retain(|_, &mut (first, last)| has_any(list, first, last));
    }

    /// Leaves out those that a new moment at `running_ms` would, except for the newest.
    pub fn age_to(&mut self, running_ms: u64) {
        let mut stays = self.schedule.select(&[self.times(), vec![running_ms]].concat());
        stays[self.list.len().saturating_sub(1)] = true;
        self.keep_only(stays);
    }

    fn keep_only(&mut self, stays: Vec<bool>) {
        let mut stays = stays.into_iter();
        self.list.retain(|_| stays.next() == Some(true));
    }

    /// Leaves out those whose files were deleted: by a pass that was taken for dead, or by an operator.
    pub fn keep_listed(&mut self, listing: &Listing) {
        self.list.retain(|moment| listing.names.contains(&Name::Point(moment.index)));
    }

    /// What a point stores. Without a schedule that is nothing, so it stays readable for older releases.
    pub fn to_store(&self) -> Moments {
        if self.schedule.is_empty() { Moments::default() } else { self.clone() }
    }

    /// Whether one of them may need the file `name`.
    pub fn need(&self, name: &Name) -> bool {
        match name {
            Name::Point(index) => has_any(&self.list, *index, *index),
            Name::Program(digest) => self.list.iter().any(|moment| moment.programs.contains(digest)),
            Name::Piece(piece) => {
                self.needs.get(&piece.extent).is_some_and(|&(first, last)| has_any(&self.list, first, last))
            }
            Name::Label(_) | Name::Claim(_) | Name::Entry(_) | Name::Draft(_) => false,
        }
    }

    /// Whether the newest or an earlier one has needed `extent`, even if that has been left out since.
    pub fn have_known(&self, extent: ExtentId) -> bool {
        self.needs.contains_key(&extent)
    }

    fn times(&self) -> Vec<u64> {
        self.list.iter().map(|moment| moment.running_ms).collect()
    }
}

/// Whether any of `moments` has an index from `first` to `last`.
fn has_any(moments: &[Moment], first: u64, last: u64) -> bool {
    moments.get(moments.partition_point(|moment| moment.index < first)).is_some_and(|moment| moment.index <= last)
}
