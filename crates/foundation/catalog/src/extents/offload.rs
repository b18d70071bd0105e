//! Moving settled extents from the stores to the cluster's bucket.
//!
//! An *offloaded* extent keeps its id, so no span changes. In place of copies it has one [object](super::objects), which it
//! references. So sweeps, backups and restores treat that object as any other.
//!
//! One broker uploads the object, and [says so](NoteUpload). A broker on another machine reads all of it back, since the
//! bucket's name may lead the first to the wrong server. Only [its word](FinishOffload) drops the copies.
//!
//! Bytes that would be offloaded at once need no copies at all. Their writer [reserves](ReserveOffload) an extent, and
//! [offers](OfferObject) an object for it. The extent has no bytes until the same word of another broker has come.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{CopyState, Extent, ExtentId, Extents, Placement, Span};
use crate::paged::PagedMap;
use crate::plan::{Duty, PlannedMachine};
use crate::sessions::{Role, Session, SessionId};
use crate::{Catalog, Command, Context, Query};

/// One query looks at so many extents.
const SEARCHED_EXTENTS: usize = 4096;
/// A broker asks again after so many steps, so that it never works from a stale list.
const MOST_STEPS: usize = 4;
/// Each step passes to another broker this often, so that one which cannot reach the bucket holds nothing up.
const TURN_MS: u64 = 60_000;
/// No more are begun while so many uploads wait to be read back.
const MOST_UPLOADS: usize = 256;
/// An upload that nobody could read back in this time is made again.
const UPLOAD_LIFE_MS: u64 = 300_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Offloads {
    /// The extents that may go, and are still on the stores.
    pub settled: PagedMap<ExtentId, ()>,
    /// Those that have gone, each with its object.
    pub objects: PagedMap<ExtentId, ExtentId>,
    /// Their confirmed bytes.
    pub bytes: u64,
    uploads: BTreeMap<ExtentId, Upload>,
    paused_by: BTreeSet<SessionId>,
}

/// An object that has yet to be read back. This has a reference to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Upload {
    object: ExtentId,
    uploader: SessionId,
    noted_ms: u64,
    /// Its length, if its extent was only reserved.
    #[serde(default)]
    offered_bytes: Option<u64>,
}

impl Offloads {
    fn is_open_to(&self, extent: ExtentId, has_current_settings: bool) -> bool {
        let is_current = has_current_settings && self.paused_by.is_empty();
        let is_offered = self.uploads.get(&extent).is_some_and(|upload| upload.offered_bytes.is_some());
        (is_offered || self.settled.contains_key(&extent)) && (is_current || planted("offload-ignores-settings"))
    }
}

impl Extents {
    /// Says that `extent` will seldom be read, so that it may leave the stores once it is sealed.
    pub fn settle(&mut self, extent: ExtentId) {
        if self.needs_copies(extent) {
            self.offloads.settled.insert(extent, ());
        }
    }

    /// Whether `extent` is settled, and still on the stores.
    pub(crate) fn is_leaving(&self, extent: ExtentId) -> bool {
        self.offloads.settled.contains_key(&extent)
    }

    /// Whether `extent` has moved to the bucket.
    pub fn is_offloaded(&self, extent: ExtentId) -> bool {
        self.offloads.objects.contains_key(&extent)
    }

    #[cfg(test)]
    pub(crate) fn pretend_offloaded(&mut self, extent: ExtentId) {
        self.offloads.objects.insert(extent, ExtentId(u64::MAX));
    }

    pub(crate) fn has_offloaded_any(&self) -> bool {
        self.offloads.bytes > 0
    }

    /// The object that `extent` has moved to.
    pub fn object_of(&self, extent: ExtentId) -> Option<ExtentId> {
        self.offloads.objects.get(&extent).copied()
    }

    /// The extent that has moved to `object`. This searches them all.
    pub fn extent_in(&self, object: ExtentId) -> Option<ExtentId> {
        self.offloads.objects.iter().find(|(_, it)| **it == object).map(|(extent, _)| *extent)
    }

    /// The settings may name another bucket now, which has none of the uploads.
    pub(crate) fn note_new_settings(&mut self) {
        self.drop_uploads(|_| !planted("offload-ignores-settings"));
        self.readbacks.retain(|_, _| planted("merge-ignores-settings"));
    }

    pub(crate) fn are_offloads_paused(&self) -> bool {
        !self.offloads.paused_by.is_empty()
    }

    pub(crate) fn references_of_offloads(&self) -> impl Iterator<Item = ExtentId> {
        let Offloads { objects, uploads, .. } = &self.offloads;
        objects.iter().map(|(_, object)| *object).chain(uploads.values().map(|upload| upload.object))
    }

    /// The objects that have yet to be read back.
    pub(super) fn unchecked_uploads(&self) -> impl Iterator<Item = ExtentId> {
        self.offloads.uploads.values().map(|upload| upload.object)
    }

    pub(super) fn end_offloads_of(&mut self, session: SessionId) {
        self.offloads.paused_by.remove(&session);
        self.drop_uploads(|upload| upload.uploader == session);
    }

    /// Lets go of what an extent that is dying has in the bucket.
    pub(super) fn forget_offload(&mut self, extent: ExtentId) {
        self.offloads.settled.remove(&extent);
        self.losses.remove(&extent);
        if let Some(upload) = self.offloads.uploads.remove(&extent) {
            self.release(upload.object);
        }
        if let Some(object) = self.offloads.objects.remove(&extent) {
            self.offloads.bytes = self.offloads.bytes.wrapping_sub(self.confirmed_bytes(extent));
            self.release(object);
        }
    }

    fn drop_uploads(&mut self, is_dropped: impl Fn(&Upload) -> bool) {
        let dropped = Vec::from_iter(self.offloads.uploads.extract_if(.., |_, upload| is_dropped(upload)));
        dropped.into_iter().for_each(|(_, upload)| self.release(upload.object));
    }
}

impl Catalog {
    fn may_read_back(&self, broker: &Session, upload: &Upload) -> bool {
        broker.id != upload.uploader || self.serving_machines(Role::Log) == 1 || planted("uploader-checks-itself")
    }

    pub(super) fn serving_machines(&self, role: Role) -> usize {
        self.machines_serving_as(role).count()
    }

    pub(super) fn machines_serving_as(&self, role: Role) -> impl Iterator<Item = &PlannedMachine> {
        self.plan.wanted.machines.iter().filter(move |it| it.duty == Duty::Serving && it.roles.contains(&role))
    }
}

/// Asks what a broker has to do for the bucket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueOffloads {
    /// Who asks.
    pub broker: SessionId,
    /// The first extent to look at.
    pub from: ExtentId,
}

/// The answer to [`DueOffloads`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OffloadWork {
    /// Whole extents, each with the object to read back. Without one it is to be uploaded.
    pub steps: Vec<(Span, Option<ExtentId>)>,
    /// Where to look next, if there may be more.
    pub rest: Option<ExtentId>,
    /// Whether this broker sweeps the bucket, because the cluster has no coordinator.
    pub sweeps: bool,
    /// Whether it is to upload a flag, which stops the sweeps of a former incarnation.
    #[serde(default)]
    pub flags: bool,
    /// Whether it is the one that reads all objects now and then.
    #[serde(default)]
    pub scrubs: bool,
    /// Bytes of objects that seem lost, and are to be read again.
    #[serde(default)]
    pub losses: Vec<Span>,
}

impl Query for DueOffloads {
    type Reply = OffloadWork;

    fn answer(&self, catalog: &Catalog) -> OffloadWork {
        let Catalog { extents, sessions, history, jobs, log, .. } = catalog;
        let brokers = Vec::from_iter(sessions.up(Role::Log).filter(|broker| broker.is_fit()));
        let has_job =
            catalog.serving_machines(Role::Coordinator) > 0 || jobs.slots().any(|slot| slot.job.latest.is_some());
        let is_first = brokers.first().is_some_and(|first| first.id == self.broker);
        let (sweeps, flags) = (is_first && !has_job, is_first && extents.lacks_flag());
        let (mut work, offloads) =
            (OffloadWork { sweeps, flags, scrubs: is_first, ..OffloadWork::default() }, &extents.offloads);
        let now_ms = history.running_ms();
        let has_turn = |id: ExtentId, able: &[&&Session]| {
            let turn = id.0.wrapping_add(now_ms / TURN_MS).checked_rem(able.len() as u64);
            turn.is_some_and(|turn| able[turn as usize].id == self.broker)
        };
        for (&object, loss) in extents.losses.iter().filter(|_| self.from == ExtentId(0)) {
            let able = Vec::from_iter(brokers.iter().filter(|broker| !loss.was_found_only_by(&broker.node.machine)));
            work.losses.extend(has_turn(object, &able).then_some(loss.span));
        }
        if !offloads.paused_by.is_empty() {
            return work;
        }
        // No producer may depend on the bucket.
        let with_sequences = LazyCell::new(|| BTreeSet::from_iter(log.references_of_sequences()));
        for (searched, (&id, ())) in offloads.settled.iter_from(self.from).enumerate() {
            if searched == SEARCHED_EXTENTS || work.steps.len() == MOST_STEPS {
                work.rest = Some(id);
                break;
            }
            let (extent, upload) = (&extents.extents[&id], offloads.uploads.get(&id));
            let has_room = upload.is_some() || offloads.uploads.len() < MOST_UPLOADS;
            if extent.is_open || !has_room || with_sequences.contains(&id) {
                continue;
            }
            let upload = upload.filter(|upload| now_ms < upload.noted_ms + UPLOAD_LIFE_MS);
            let is_near = |broker: &Session, copy: &Placement| {
                copy.state == CopyState::Sound && extents.stores[copy.store.index()].zone == broker.zone
            };
            let mut able = Vec::from_iter(brokers.iter().filter(|broker| match upload {
                Some(upload) => catalog.may_read_back(broker, upload),
                None => extent.copies.iter().any(|copy| is_near(broker, copy)),
            }));
            if able.is_empty() && upload.is_none() {
                able.extend(&brokers);
            }
            if has_turn(id, &able) {
                let whole = Span { extent: id, offset: 0, length: extent.confirmed_bytes };
                work.steps.push((whole, upload.map(|upload| upload.object)));
            }
        }
        work
    }
}

/// An object that has the bytes of an extent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offload {
    /// The extent.
    pub extent: ExtentId,
    /// The object.
    pub object: ExtentId,
    /// The [version](crate::settings::SettingsVersion) of the settings that led the sender to the bucket.
    pub settings_version: u64,
}

/// The bucket has acknowledged the sender's upload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteUpload(pub Offload);

impl Command for NoteUpload {
    type Reply = ();

    fn apply(self, Catalog { extents, settings_version: current, .. }: &mut Catalog, context: &Context) {
        let Offload { extent, object, settings_version } = self.0;
        let is_own = object.is_object() && extents.holds.contains(&(context.session, object));
        if is_own && !extents.is_open(extent) && extents.offloads.is_open_to(extent, settings_version == *current) {
            extents.retain(object);
            let upload =
                Upload { object, uploader: context.session, noted_ms: context.running_ms, offered_bytes: None };
            if let Some(earlier) = extents.offloads.uploads.insert(extent, upload) {
                extents.release(earlier.object);
            }
        }
    }
}

/// Names an extent that is never to have copies. The sender's session then holds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReserveOffload;

impl Command for ReserveOffload {
    type Reply = ExtentId;

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) -> ExtentId {
        extents.last_extent.0 += 1;
        let id = extents.last_extent;
        extents.extents.insert(id, Extent { references: 1, ..Extent::default() });
        extents.holds.insert((context.session, id));
        id
    }
}

/// The bucket has acknowledged so many bytes for an extent that the sender has reserved. Replies whether they will be read back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OfferObject(pub Offload, pub u64);

impl Command for OfferObject {
    type Reply = bool;

    fn apply(self, Catalog { extents, settings_version: current, .. }: &mut Catalog, context: &Context) -> bool {
        let OfferObject(Offload { extent, object, settings_version }, bytes) = self;
        let is_own = [extent, object].iter().all(|&id| extents.holds.contains(&(context.session, id)));
        let is_taken = is_own
            && (object.is_object() && !extent.is_object() && (1..=super::LONGEST_EXTENT).contains(&bytes))
            && extents.sealed_bytes(extent) == Some(0)
            && !extents.offloads.uploads.contains_key(&extent)
            && (settings_version == *current && extents.offloads.paused_by.is_empty());
        if is_taken {
            extents.retain(object);
            let upload =
                Upload { object, uploader: context.session, noted_ms: context.running_ms, offered_bytes: Some(bytes) };
            extents.offloads.uploads.insert(extent, upload);
        }
        is_taken
    }
}

/// Asks which [offered](OfferObject) objects a broker is to read back, each with the bytes of its extent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueOffers(pub SessionId);

impl Query for DueOffers {
    type Reply = Vec<(Span, ExtentId)>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let due = catalog.extents.offloads.uploads.iter().filter_map(|(&extent, upload)| {
            let whole = Span { extent, offset: 0, length: upload.offered_bytes? };
            let able = catalog.sessions.up(Role::Log).filter(|it| it.is_fit() && catalog.may_read_back(it, upload));
            let able = Vec::from_iter(able);
            (able[extent.0.checked_rem(able.len() as u64)? as usize].id == self.0).then_some((whole, upload.object))
        });
        due.collect()
    }
}

/// Asks whether an [offered](OfferObject) object has become this extent's. There is no answer while it waits to be read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsOfferTaken(pub ExtentId);

impl Query for IsOfferTaken {
    type Reply = Option<bool>;

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Option<bool> {
        (!extents.offloads.uploads.contains_key(&self.0)).then(|| extents.is_offloaded(self.0))
    }
}

/// The sender has read all of an upload back, and found it sound. So the stores' copies go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishOffload(pub Offload);

impl Command for FinishOffload {
    type Reply = ();

    fn apply(self, Catalog { extents, settings_version: current, .. }: &mut Catalog, _: &Context) {
        let Offload { extent, object, settings_version } = self.0;
        let (bytes, offloads) = (extents.confirmed_bytes(extent), &mut extents.offloads);
        let is_noted = offloads.uploads.get(&extent).is_some_and(|upload| upload.object == object);
        if !is_noted || !offloads.is_open_to(extent, settings_version == *current) {
            return reached("offload-is-refused");
        }
        reached("extent-is-offloaded");
        let offered_bytes = offloads.uploads.remove(&extent).and_then(|upload| upload.offered_bytes).unwrap_or(0);
        offloads.settled.remove(&extent);
        offloads.objects.insert(extent, object);
        offloads.bytes = offloads.bytes.wrapping_add(bytes + offered_bytes);
        extents.bytes = extents.bytes.wrapping_add(offered_bytes);
        extents.extent_mut(extent).confirmed_bytes += offered_bytes;
        extents.drop_copies(extent, |_| true);
        extents.review(extent);
    }
}

/// No extent leaves the stores until the sender's session ends, and the ledger takes no new object. So what it finds in a
/// bucket stays all that the log and the ledger need.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PauseOffloads;

impl Command for PauseOffloads {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        catalog.extents.offloads.paused_by.insert(context.session);
    }
}

/// Asks for the objects of some offloaded extents, from this extent on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListOffloaded(pub ExtentId);

impl Query for ListOffloaded {
    /// The bytes of each object, and the extent to go on from.
    type Reply = (Vec<Span>, Option<ExtentId>);

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Self::Reply {
        let mut all = extents.offloads.objects.iter_from(self.0);
        let span = |(&extent, &object)| Span { extent: object, offset: 0, length: extents.confirmed_bytes(extent) };
        (all.by_ref().take(4 * SEARCHED_EXTENTS).map(span).collect(), all.next().map(|(extent, _)| *extent))
    }
}
