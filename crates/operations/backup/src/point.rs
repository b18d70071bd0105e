//! The file that makes a backup count, and what can be told from it.
//!
//! It is a line with the SHA-256 of the rest, a line with its format, and then a [`Point`]. The two lines never change.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::backups::{Closing, Closure, ReadClosure};
use weir_catalog::job::Program;
use weir_catalog::jobs::files_of;
use weir_catalog::log::{Bounds, Survey};
use weir_catalog::sessions::ClusterId;
use weir_catalog::timelines::Position;
use weir_catalog::{Catalog, Query};
use weir_runtime::version::{ClusterVersion, Versions};
use weir_runtime::{Deployment, Format, Host, Sampler, tagged};

use crate::listing::{Listing, Name};
use crate::moments::{Moment, Moments};
use crate::objects::is_lacking;
use crate::place::Flaw;
use crate::{Place, Refused, Schedule, sha256};

/// It covers the names and the contents of all files. Only a backup that keeps older moments has format 2, since a release
/// that knows nothing of those would delete them.
const FORMAT: Format = Format { name: "the backup", oldest: 1, version: 2 };

/// Names what a backup stores.
pub fn show_formats(sampler: &mut impl Sampler) {
    sampler.tagged::<Point>("point of a backup");
}

/// A point of a place.
pub struct Backup {
    pub(crate) place: Place,
    pub(crate) listing: Rc<Listing>,
    pub(crate) point: Point,
    pub(crate) catalog: Catalog,
    /// The place's newest, if this is an older one.
    pub(crate) newest: Option<Rc<Backup>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Point {
    /// The id of the cluster, which is a secret.
    pub cluster: u128,
    pub version: ClusterVersion,
    pub position: Position,
    pub taken_at_ms: i64,
    pub circumstances: Circumstances,
    /// The digests of the programs that it has.
    pub programs: BTreeSet<String>,
    /// With no sessions. It is encoded apart, so that the version can be checked first.
    pub catalog: Vec<Bytes>,
    /// What the place keeps while this is its newest.
    #[serde(default)]
    pub moments: Moments,
}

/// What a restore must know of the cluster, and the catalog does not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Circumstances {
    /// Whether it had credentials.
    pub is_secured: bool,
    /// Its folder, if it ran on one computer.
    pub folder: Option<String>,
    /// Tells its own `cluster.toml` from that of a cluster which is to be restored elsewhere.
    #[serde(default)]
    pub deployment: Deployment,
}

/// What a backup has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// It has all that was acknowledged before this time, in milliseconds since 1970.
    pub taken_at_ms: i64,
    /// The newest epoch.
    pub epoch: u64,
    /// For each topic, the offset at which each partition begins.
    pub start_offsets: BTreeMap<String, Vec<i64>>,
    /// For each topic, the offset after the last record of each partition.
    pub end_offsets: BTreeMap<String, Vec<i64>>,
    /// If it is an older moment: where the partitions end in the newest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub newest_end_offsets: Option<BTreeMap<String, Vec<i64>>>,
    /// The size of its extents and objects, counted once.
    pub bytes: u64,
    /// Whether the cluster was closed for it, and nobody has gone on from it yet.
    pub is_final: bool,
    /// The objects of the log that the cluster's bucket had lost or cut, and that it therefore lacks too.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_objects: Vec<String>,
}

impl Summary {
    /// Fails if it lacks any records.
    pub fn check_whole(&self) -> Result<()> {
        let (count, Some(first)) = (self.lost_objects.len(), self.lost_objects.first()) else { return Ok(()) };
        bail!(
            "the backup lacks {count} of the log's objects, such as {first}, because the cluster's bucket has lost or cut \
             them. Put them back into the bucket, and run `weir backup` again. `weir restore --without-lost-objects` \
             restores all else"
        )
    }
}

impl Point {
    pub fn encode(&self) -> Vec<Bytes> {
        let format = if self.moments.schedule.is_empty() { FORMAT.oldest } else { FORMAT.version };
        let body = [format!("{format}\n").into_bytes(), tagged::encode(self)].concat();
        vec![format!("{}\n", sha256(&body)).into(), body.into()]
    }

    pub async fn read(place: &Place, name: &Name) -> Result<Point> {
        let is_sound = |bytes: &[u8]| first_line(bytes).is_some_and(|(digest, body)| digest == sha256(body));
        let bytes = place.read(&place.path(name), is_sound).await?;
        Point::decode(&bytes).map_err(|error| anyhow!(Refused(format!("cannot use {}: {error}", place.location()))))
    }

    fn decode(bytes: &[u8]) -> Result<Point> {
        let (format, body) = first_line(bytes).and_then(|(_, rest)| first_line(rest)).context("it names no format")?;
        FORMAT.check(format)?;
        Ok(tagged::decode(body)?)
    }
}

fn first_line(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n')?);
    Some((str::from_utf8(line).ok()?, &rest[1..]))
}

impl Backup {
    /// Reads the newest point of `place`. Its pieces are not looked at yet.
    pub async fn open(place: &Place) -> Result<Backup> {
        let (location, mut listing) = (place.location(), place.list().await?);
        let point = loop {
            let Some(name) = listing.newest_point().cloned() else {
                match listing.labels().next() {
                    Some(_) => bail!("the backup in {location} was never finished. Run `weir backup` again"),
                    None => bail!("there is no backup in {location}"),
                }
            };
            let point = Point::read(place, &name).await;
            // A listing takes time, so only one that began after the point was there has all of its pieces.
            listing = place.list().await?;
            match point {
                Err(_) if listing.newest_point() != Some(&name) => {}
                point => break point.map_err(|error| explain_flaw(place, error))?,
            }
        };
        let owners = BTreeSet::from_iter(listing.labels().map(|label| (label.cluster, label.incarnation)));
        ensure!(
            owners.len() < 2,
            "{location} holds the backups of several clusters or incarnations. Each needs a place of its own"
        );
        Backup::of(place, Rc::new(listing), point, None)
    }

    /// Reads the last moment of `place` at or before a time, in milliseconds since 1970. Without one, it is the newest.
    pub async fn open_at(place: &Place, time_ms: Option<i64>) -> Result<Backup> {
        let newest = Backup::open(place).await?;
        let Some(time_ms) = time_ms else { return Ok(newest) };
        let moments = newest.moments();
        let Some(moment) = Moment::last_at(&moments, time_ms) else {
            let (location, time) = (place.location(), show_time(time_ms));
            let oldest = show_time(moments.first().map_or(newest.point.taken_at_ms, |it| it.taken_at_ms));
            bail!("the backup in {location} has no moment at or before {time}. Its oldest is of {oldest}");
        };
        if moment.index == newest.point.position.index {
            return Ok(newest);
        }
        Rc::new(newest).older(moment).await.map_err(|error| explain_flaw(place, error))
    }

    /// Reads one of the moments that this, the newest, keeps. The error may be a [`Flaw`].
    pub(crate) async fn older(self: &Rc<Self>, moment: &Moment) -> Result<Backup> {
        let point = Point::read(&self.place, &Name::Point(moment.index)).await?;
        Backup::of(&self.place, self.listing.clone(), point, Some(self.clone()))
    }

    fn of(place: &Place, listing: Rc<Listing>, point: Point, newest: Option<Rc<Backup>>) -> Result<Backup> {
        let location = place.location();
        Versions::own().check(point.version).with_context(|| format!("cannot use the backup in {location}"))?;
        let catalog = Catalog::from_pieces(&point.catalog).context("the backup's catalog cannot be read")?;
        Ok(Backup { place: place.clone(), listing, point, catalog, newest })
    }

    /// All that its place keeps, oldest first.
    pub fn moments(&self) -> Vec<Moment> {
        let Backup { point, catalog, listing, .. } = self.newest();
        let mut moments = Moments::of(point, catalog);
        moments.keep_listed(listing);
        moments.list
    }

    /// By which those are kept.
    pub fn schedule(&self) -> &Schedule {
        &self.newest().point.moments.schedule
    }

    fn newest(&self) -> &Backup {
        self.newest.as_deref().unwrap_or(self)
    }

    /// What it is read with.
    pub fn host(&self) -> &Host {
        &self.place.host
    }

    /// The id of its cluster.
    pub fn cluster(&self) -> ClusterId {
        ClusterId(self.point.cluster)
    }

    /// The catalog, with no sessions.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The catalog of its place's newest point, which says best what the original uses now.
    pub fn newest_catalog(&self) -> &Catalog {
        &self.newest().catalog
    }

    /// How the cluster ran when it was last backed up. Going back to an older moment does not undo that.
    pub fn circumstances(&self) -> &Circumstances {
        &self.newest().point.circumstances
    }

    /// Whether its place has a newer moment.
    pub fn is_older(&self) -> bool {
        self.newest.is_some()
    }

    /// Whether its place has a final backup from which nobody has gone on, so that the original's clients still wait.
    pub fn awaits_successor(&self) -> bool {
        self.closing().is_some_and(|closing| self.listing.claims(closing.number).next().is_none())
    }

    /// What it has.
    pub fn summary(&self) -> Summary {
        let own = summarize(&self.catalog, &self.place, &self.listing, self.point.taken_at_ms);
        let Some(newest) = &self.newest else { return own };
        Summary { is_final: false, newest_end_offsets: Some(offsets_of(&newest.catalog, |it| it.end)), ..own }
    }

    /// Whether its place is a copy of one with a final backup, and so has no final one itself.
    pub fn is_copy_of_final(&self) -> bool {
        self.closing().is_some_and(|closing| self.place.is_copy(&closing, &self.listing))
    }

    /// Whether this [attempt](crate::Heir::attempt) at a restore may have marked it as used by now.
    pub async fn may_be_claimed_by(&self, attempt: u64) -> bool {
        let Some(Closing { number, .. }) = self.closing() else { return false };
        self.place.list().await.map_or(true, |listing| listing.claims(number).any(|claim| claim.is_of(attempt)))
    }

    /// That for which its place's newest point is final.
    pub(crate) fn closing(&self) -> Option<Closing> {
        final_closing(ReadClosure.answer(&self.newest().catalog), &self.listing)
    }

    /// The programs that it has: the job's, and those that took its savepoints.
    pub fn programs(&self) -> impl Iterator<Item = Program> {
        let all = programs_of(&self.catalog).into_iter().map(|(program, _)| program);
        all.filter(|program| self.point.programs.contains(&program.digest))
    }

    /// The file of one of its [programs](Backup::programs), verified.
    pub async fn read_program(&self, Program { digest, .. }: &Program) -> Result<Bytes> {
        let path = self.place.path(&Name::Program(digest.clone()));
        self.place.read(&path, |bytes| sha256(bytes) == *digest).await.map_err(|it| explain_flaw(&self.place, it))
    }
}

/// Says what to do about `error`, if that is a [`Flaw`] of the backup in `place`.
pub(crate) fn explain_flaw(place: &Place, error: anyhow::Error) -> anyhow::Error {
    if !error.is::<Flaw>() {
        return error;
    }
    error.context(Refused(format!(
        "the backup in {} is not whole. If `weir backup` is writing there, stop it and try again. Otherwise delete the \
         damaged files, which `weir restore --check` lists, and `weir backup` copies them again",
        place.location()
    )))
}

/// The closing for which the backup in the place of `listing` is the final one.
pub(crate) fn final_closing(closure: Option<Closure>, listing: &Listing) -> Option<Closing> {
    match closure? {
        Closure::Final(closing) if listing.labels().any(|label| label.place == closing.place) => Some(closing),
        _ => None,
    }
}

/// A time in milliseconds since 1970, as `weir restore --at` takes it.
pub fn show_time(time_ms: i64) -> impl std::fmt::Display {
    const LAST_OF_9999_MS: i64 = 253_402_300_799_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms.clamp(0, LAST_OF_9999_MS) as u64))
}

fn offsets_of(catalog: &Catalog, offset: fn(Bounds) -> i64) -> BTreeMap<String, Vec<i64>> {
    let (layout, bounds) = Survey.answer(catalog);
    let topics = layout.topics.into_iter();
    topics.map(|(name, topic)| (name, topic.ids().map(|id| offset(bounds[id.0 as usize])).collect())).collect()
}

pub(crate) fn summarize(catalog: &Catalog, place: &Place, listing: &Listing, taken_at_ms: i64) -> Summary {
    let blocks = catalog.contents().flat_map(|span| listing.cover(span).0).map(|(_, it)| it.end - it.start).sum();
    let closing = final_closing(ReadClosure.answer(catalog), listing).filter(|it| !place.is_copy(it, listing));
    let lost = catalog.contents().filter(|span| is_lacking(catalog, listing, *span));
    Summary {
        taken_at_ms,
        epoch: catalog.decided_epoch().0,
        start_offsets: offsets_of(catalog, Bounds::earliest),
        end_offsets: offsets_of(catalog, |bounds| bounds.end),
        newest_end_offsets: None,
        bytes: weir_store::blocks::stored_bytes(blocks),
        is_final: closing.is_some_and(|closing| listing.claims(closing.number).next().is_none()),
        lost_objects: lost.map(|span| format!("{:016x}", span.extent.0)).collect(),
    }
}

/// Each program that `catalog` names, and whether a job needs it in order to run. A job in SQL has no file to copy.
pub(crate) fn programs_of(catalog: &Catalog) -> Vec<(Program, bool)> {
    files_of(catalog.jobs.slots())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_of_a_later_format_is_not_taken_for_damage_and_no_bytes_cause_a_panic() {
        let (version, position, circumstances, programs, moments) = Default::default();
        let catalog = vec!["3".into()];
        let point = Point { cluster: 1, version, position, taken_at_ms: 2, circumstances, programs, catalog, moments };
        let sound = point.encode().concat();
        assert_eq!(Point::decode(&sound).unwrap().catalog, point.catalog);
        for (place, byte) in (0..sound.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
            let refusal = Point::decode(&[&sound[..place], &[byte], &sound[place + 1..]].concat()).err();
            assert!((place, byte) != (65, b'3') || refusal.unwrap().to_string().starts_with("the backup has format 3"));
            assert!(Point::decode(&sound[..place]).is_err());
        }
    }
}
