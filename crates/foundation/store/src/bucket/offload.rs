//! A broker's part in [moving settled extents](weir_catalog::extents::DueOffloads) to the bucket.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::Query;
use weir_catalog::extents::{
    BLOCK_BYTES, DueOffers, DueOffloads, ExtentId, FinishOffload, IsOfferTaken, ListLedgerObjects, ListOffloaded,
    NoteUpload, OfferObject, Offload, PauseOffloads, ReportObject, ReserveOffload, Span,
};
use weir_catalog::settings::{ReadSettings, Settings, SettingsVersion};
use weir_meta::Meta;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::version::ClusterVersion;

use super::{Bucket, Haste, ObjectError, PAGE, READS_IN_FLIGHT};
use crate::{Hold, Store, blocks};

/// How much is read at a time.
const PART_BYTES: u64 = 1024 * BLOCK_BYTES;
/// A read waits for ever for stores that are away, but other extents can move meanwhile.
const LONGEST_READ: Duration = Duration::from_secs(60);
/// For so long a writer waits for another broker to read its object.
const LONGEST_OFFER: Duration = Duration::from_secs(20);
const ROUNDS_BETWEEN_SWEEPS: u32 = 6;
const ROUNDS_BETWEEN_SCRUBS: u32 = 6;

/// An extent whose bytes are to go straight to the bucket. Its id is known first, so they can refer to each other.
pub struct Reservation {
    bucket: Bucket,
    settings_version: u64,
    hold: Hold,
}

impl Reservation {
    /// Its bytes will begin at offset 0.
    pub fn extent(&self) -> ExtentId {
        self.hold.extent()
    }

    /// Gives it `parts`, once a broker of another machine has read them back. Otherwise they must be written elsewhere.
    pub async fn fill(self, parts: &[Bytes]) -> Option<Hold> {
        let Reservation { bucket, settings_version, hold } = self;
        let Bucket { host, meta, .. } = &bucket;
        crash_point("offload-before-upload");
        let written = bucket.try_write(parts, Haste::Background, false).await?;
        crash_point("offload-after-upload");
        let offload = Offload { extent: hold.extent(), object: written.span.extent, settings_version };
        meta.execute(OfferObject(offload, written.span.length)).await.then_some(())?;
        let verdict = host.timeout(LONGEST_OFFER, meta.watch(IsOfferTaken(hold.extent()), &None)).await;
        verdict.is_ok_and(|it| it == Some(true)).then_some(hold).inspect(|_| reached("extent-begins-in-the-bucket"))
    }
}

impl Store {
    /// Whether a settled extent of so many `bytes` could [skip the stores](Store::reserve) now.
    pub async fn would_offload(&self, bytes: u64) -> bool {
        self.meta.version() >= ClusterVersion::THIRD
            && self.current_bucket().await.is_some_and(|it| it.would_take(bytes))
    }

    /// An extent for about so many `bytes`, unless the bucket is absent or avoided, or they are too few for an object.
    pub async fn reserve(&self, bytes: u64) -> Option<Reservation> {
        self.would_offload(bytes).await.then_some(())?;
        // If the settings change after this, the offer is refused.
        let (settings_version, bucket) = (self.meta.query(SettingsVersion).await, self.current_bucket().await?);
        let hold = Hold::new(self.host.clone(), self.meta.clone(), self.meta.execute(ReserveOffload).await);
        Some(Reservation { bucket, settings_version, hold })
    }

    /// Looks every `period` for settled extents, and helps to move them to the cluster's bucket.
    pub async fn keep_offloading(self, period: Duration) {
        while self.can_open_bucket() {
            let version = self.meta.query(SettingsVersion).await;
            let bucket = self.meta.query(ReadSettings).await.and_then(|settings| self.open_bucket(&settings));
            let _offloading = bucket.map(|bucket| self.host.spawn(bucket.offload(version, period)));
            self.meta.watch(SettingsVersion, &version).await;
        }
    }

    /// Fails unless the bucket that `settings` name has every offloaded extent and every object of the ledger, at its full length.
    ///
    /// That stays true for as long as this session lasts, since neither gets another object until then.
    pub async fn check_offloaded(&self, settings: &Settings) -> Result<(), ObjectError> {
        self.meta.execute(PauseOffloads).await;
        let [log, ledger] = list_sole_copies(&self.meta).await;
        if log.is_empty() && ledger.is_empty() {
            return Ok(());
        }
        let bucket = self.open_bucket(settings).ok_or_else(|| {
            ObjectError(
                "some of the log or the ledger is only in the bucket, and cannot move back to the stores".to_owned(),
            )
        })?;
        bucket.check().await?;
        for (user, mut needed) in [("log", log), ("ledger", ledger)] {
            needed.sort_unstable();
            let checks = stream::iter(needed.chunks(PAGE * 9 / 10)).map(|objects| bucket.check_listed(objects, user));
            checks.buffer_unordered(READS_IN_FLIGHT).try_collect::<()>().await?;
        }
        Ok(())
    }
}

impl Bucket {
    async fn offload(self, settings_version: u64, period: Duration) -> Infallible {
        let _witnessing = self.host.spawn(self.clone().keep_witnessing());
        let _reading = self.host.spawn(self.clone().keep_reading_offers(settings_version, period));
        let (mut from, mut sweeping, mut scrubbing) = (ExtentId(0), None, None);
        loop {
            let work = self.meta.query(DueOffloads { broker: self.meta.session(), from }).await;
            let sweep = || self.host.spawn(self.clone().keep_sweeping(period * ROUNDS_BETWEEN_SWEEPS));
            sweeping = work.sweeps.then(|| sweeping.unwrap_or_else(sweep));
            let scrub = || self.host.spawn(self.clone().keep_scrubbing(period * ROUNDS_BETWEEN_SCRUBS));
            scrubbing = work.scrubs.then(|| scrubbing.unwrap_or_else(scrub));
            if work.flags && self.check().await.is_ok() {
                self.claim().await;
            }
            for span in work.losses {
                if self.read_unless_failing(&[span]).await.is_ok() {
                    self.meta.execute(ReportObject { span, is_sound: true }).await;
                }
            }
            for (span, object) in work.steps {
                let outcome = match object {
                    Some(object) => self.read_back(span, object, settings_version).await,
                    None => self.upload(span, settings_version).await,
                };
                if let Err(error) = outcome {
                    tracing::warn!("{} of the log stays on the stores for now: {error}", span.extent);
                    self.host.sleep(period).await;
                }
            }
            from = work.rest.unwrap_or_default();
            if work.rest.is_none() {
                self.host.sleep(period).await;
            }
        }
    }

    /// Their writers wait, so this does not go by the period.
    async fn keep_reading_offers(self, settings_version: u64, period: Duration) {
        while self.meta.version() < ClusterVersion::THIRD {
            self.host.sleep(period).await;
        }
        let mut due = Vec::new();
        loop {
            due = self.meta.watch(DueOffers(self.meta.session()), &due).await;
            for &(span, object) in &due {
                let reading = self.host.timeout(LONGEST_OFFER, self.read_back(span, object, settings_version)).await;
                if let Ok(Err(error)) = reading {
                    tracing::warn!("{} of the log goes to the stores instead: {error}", span.extent);
                }
            }
        }
    }

    async fn upload(&self, span: Span, settings_version: u64) -> Result<(), ObjectError> {
        // Each object that a catalog from old disks names would hide one of the signs that the bucket is newer.
        if !planted("offload-skips-check") {
            self.check().await?;
        }
        let mut parts = Vec::new();
        for part in parts_of(span) {
            let read = self.host.timeout(LONGEST_READ, self.store.read(part)).await;
            let read = read.map_err(|_| ObjectError("no store that has it answers".to_owned()))?;
            parts.push(read.map_err(|error| ObjectError(error.to_string()))?);
            // A machine that is busy with this must not be taken for a slow one.
            self.meta.vitals().carry(2 * part.length as usize);
        }
        crash_point("offload-before-upload");
        let written = self.write_parts(&parts).await;
        crash_point("offload-after-upload");
        let offload = Offload { extent: span.extent, object: written.span.extent, settings_version };
        self.meta.execute(NoteUpload(offload)).await;
        Ok(())
    }

    async fn read_back(&self, span: Span, object: ExtentId, settings_version: u64) -> Result<(), ObjectError> {
        for part in parts_of(Span { extent: object, ..span }).filter(|_| !planted("offload-skips-reading-back")) {
            self.read_many(&[part]).await.map_err(|_| {
                ObjectError(format!(
                    "its upload {} is missing or damaged. Does {} lead to the same server on every machine?",
                    self.name_of(object),
                    self.objects.location()
                ))
            })?;
            self.meta.vitals().carry(part.length as usize);
        }
        crash_point("offload-before-finish");
        self.meta.execute(FinishOffload(Offload { extent: span.extent, object, settings_version })).await;
        crash_point("offload-after-finish");
        Ok(())
    }

    /// Fails unless the bucket lists all of these `objects`, which are in order.
    async fn check_listed(&self, objects: &[Span], user: &str) -> Result<(), ObjectError> {
        let mut listed = BTreeMap::new();
        for object in objects {
            let name = self.name_of(object.extent);
            if listed.last_key_value().is_none_or(|(last, _)| *last < name) {
                let after = self.name_of(ExtentId(object.extent.0 - 1));
                let page = self.insist("list", 0, || self.objects.list_sized(&self.folder, Some(&after), PAGE)).await;
                listed = BTreeMap::from_iter(page);
            }
            let fate = match listed.get(&name) {
                Some(&size) if size == blocks::stored_bytes(object.blocks().end) => continue,
                Some(_) => "has the wrong size",
                None => "is missing",
            };
            return Err(ObjectError(format!(
                "the object {name} in {} {fate}, and the {user} needs it. Copy all of the cluster's folder there first",
                self.objects.location()
            )));
        }
        Ok(())
    }
}

/// The objects of the log, and those of the ledger.
pub(super) async fn list_sole_copies(meta: &Meta) -> [Vec<Span>; 2] {
    let has_ledger = meta.version() >= ClusterVersion::THIRD && !planted("ledger-objects-are-not-listed");
    let log = list_all(meta, ListOffloaded).await;
    [log, if has_ledger { list_all(meta, ListLedgerObjects).await } else { Vec::new() }]
}

async fn list_all<Q: Query<Reply = (Vec<Span>, Option<ExtentId>)>>(meta: &Meta, page: fn(ExtentId) -> Q) -> Vec<Span> {
    let (mut objects, mut rest) = (Vec::new(), Some(ExtentId(0)));
    while let Some(from) = rest {
        let (some, next) = meta.query(page(from)).await;
        objects.extend(some);
        rest = next;
    }
    objects
}

pub(super) fn parts_of(span: Span) -> impl Iterator<Item = Span> {
    (0..span.length)
        .step_by(PART_BYTES as usize)
        .map(move |start| span.slice(start..span.length.min(start + PART_BYTES)))
}
