//! Keeping out of the way of a copy of the cluster that uses the same folder.
//!
//! The two name their new objects differently, but share the older ones, and what is dead in one may be needed by the
//! other. So whoever has found dead objects first uploads a *flag*, then looks for objects that are not its own, and
//! deletes only if there are none. Of two that do so, the later sees the other's flag, or a newer one: a flag is
//! deleted only once a higher one is there, and listings go upwards. So at most one of them ever deletes.
//!
//! Flags sort before all objects. So they are found at once, even if objects come faster than they can be listed.
//!
//! The flag of a later incarnation also has its [`Tenancy`], by which a cluster tells a rehearsal from its own lost future.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use weir_catalog::extents::{ClaimObjects, ClaimedObjects, ExtentId, ForeignObjects, LastObject, ReadTenancy, Tenancy};
use weir_catalog::incarnations::{System, Trace};
use weir_catalog::sessions::ClusterId;
use weir_runtime::version::ClusterVersion;

use super::{Bucket, ObjectError, PAGE, READS_IN_FLIGHT, folder_of};

/// How often a copy's objects are looked for while they are there. They are the bucket's problem for somewhat longer.
const PAUSE: Duration = Duration::from_secs(5);
/// How long to wait before listing again, if a flag was replaced before it could be read.
const REPLACED_PAUSE: Duration = Duration::from_millis(100);
const MOST_FLAG_BYTES: u64 = 1024;
const FLAG: &str = "Weir wrote this before it deleted objects here. If a copy of the cluster finds it, that copy \
    deletes nothing. The next sweep replaces it.\n";

/// What a look for a copy has found.
struct Sighting {
    /// The names of flags and objects that are not this cluster's.
    foreign: Vec<String>,
    flags: Vec<ExtentId>,
}

impl Bucket {
    /// Fails if a sweep has met a copy of the cluster, and that has got further. So one of the two stops.
    /// It also fails if the end of an outage has shown the bucket to be newer than the catalog.
    pub async fn give_way(&self) -> Result<(), ObjectError> {
        self.check_not_found_newer()?;
        if self.is_shared.get() { self.check().await } else { Ok(()) }
    }

    /// Tells the catalog how far the bucket has got, whenever the voters may have gone back.
    pub async fn keep_witnessing(self) -> Infallible {
        self.meta.speak_for(&self.host, System::Bucket, async || self.trace().await).await
    }

    async fn trace(&self) -> Option<Trace> {
        let list =
            async |after: String| self.insist("list", 0, || self.objects.list(&self.folder, Some(&after), PAGE)).await;
        let read = async |flag: &ExtentId| {
            let name = self.name_of_flag(*flag);
            self.insist("read from", 0, || self.objects.get(&name, 0..MOST_FLAG_BYTES)).await
        };
        loop {
            let last = self.meta.query(LastObject).await;
            let (objects, flags) = futures::join!(list(self.name_of(last)), list(self.name_of_flag(last)));
            let flags = Vec::from_iter(flags.iter().filter_map(|name| self.flag_called(name)));
            let texts = join_all(flags.iter().filter(|flag| Trace::follows_a_jump(**flag)).map(read)).await;
            if texts.iter().all(Option::is_some) {
                let tenancies = Vec::from_iter(texts.iter().flatten().filter_map(|text| tenancy_in(text)));
                let objects = objects.iter().filter_map(|name| self.object_called(name));
                return Trace::among(objects.chain(flags), &tenancies, last);
            }
            self.host.sleep(REPLACED_PAUSE).await;
        }
    }

    /// Waits for the right to delete what was found dead before this call. Gives the old flags, which may go too.
    pub(super) async fn claim(&self) -> Vec<String> {
        let flag = self.store.allocate_object().await.extent();
        let has_tenancy = Trace::follows_a_jump(flag) && self.meta.version() >= ClusterVersion::SECOND;
        let tenancy = if has_tenancy { Some(self.meta.query(ReadTenancy).await) } else { None };
        let (name, text) = (self.name_of_flag(flag), text_of_flag(tenancy));
        self.insist("write to", 0, || self.objects.put(&name, vec![text.clone()])).await;
        let flags = self.until_alone().await.flags;
        self.meta.execute(ClaimObjects(flag)).await;
        // A former incarnation's flag stays for as long as its objects do, since it says whose those are.
        let is_shared = |old: ExtentId| old.is_object() && tenancy.is_some_and(|it| old <= it.shared_up_to);
        flags.into_iter().filter(|old| *old < flag && !is_shared(*old)).map(|old| self.name_of_flag(old)).collect()
    }

    /// Waits while there is a foreign object among `listed`. A flag would only hold up the other's sweeps.
    pub(super) async fn keep_away_from_copy(&self, listed: &[ExtentId]) {
        if !self.meta.query(ForeignObjects(listed.to_vec())).await.is_empty() {
            self.until_alone().await;
        }
    }

    async fn until_alone(&self) -> Sighting {
        let mut logged = Vec::new();
        loop {
            let sighting = self.look_for_copy().await;
            let foreign = &sighting.foreign;
            self.is_shared.set(!foreign.is_empty());
            let Some(first) = foreign.first() else { return sighting };
            let problem = match self.check_none_newer(foreign).await {
                Err(newer) => newer.0,
                Ok(()) => format!(
                    "a copy of this cluster has written {first} in {}, so nothing is deleted there. Stop the copy for \
                     good, and delete its objects, which the coordinator's log lists",
                    self.objects.location()
                ),
            };
            self.troubles.note_loss(self.host.now(), problem);
            if *foreign != logged {
                tracing::warn!("this cluster has not written these objects: {}", foreign.join(" "));
                logged = sighting.foreign;
            }
            self.host.sleep(PAUSE).await;
        }
    }

    /// Looks at all flags, and at the objects that are not yet claimed, up to the first page that has a copy's.
    async fn look_for_copy(&self) -> Sighting {
        let (flags, mut foreign) = futures::join!(self.flags(), self.first_foreign_objects());
        let foreign_flags = self.meta.query(ForeignObjects(flags.clone())).await;
        foreign.splice(..0, foreign_flags.into_iter().map(|flag| self.name_of_flag(flag)));
        Sighting { foreign, flags }
    }

    /// The pages overlap, and are asked for together. In turn they might come more slowly than new objects do.
    async fn first_foreign_objects(&self) -> Vec<String> {
        let look = async |after: ExtentId| {
            let after = self.name_of(after);
            let names = self.insist("list", 0, || self.objects.list(&self.folder, Some(&after), PAGE)).await;
            self.meta.query(ForeignObjects(names.iter().filter_map(|name| self.object_called(name)).collect())).await
        };
        let mut pages = stream::iter(self.meta.query(ClaimedObjects).await).map(look).buffered(READS_IN_FLIGHT);
        while let Some(foreign) = pages.next().await {
            if !foreign.is_empty() {
                return foreign.into_iter().map(|object| self.name_of(object)).collect();
            }
        }
        Vec::new()
    }

    async fn flags(&self) -> Vec<ExtentId> {
        let (mut after, mut flags) = (self.name_of_flag(ExtentId(0)), Vec::new());
        loop {
            let mut names = self.insist("list", 0, || self.objects.list(&self.folder, Some(&after), PAGE)).await;
            flags.extend(names.iter().filter_map(|name| self.flag_called(name)));
            if names.len() < PAGE || names[PAGE - 1] > self.name_of_flag(ExtentId(u64::MAX)) {
                return flags;
            }
            after = names.swap_remove(PAGE - 1);
        }
    }

    fn flag_called(&self, name: &str) -> Option<ExtentId> {
        id_in_name(name).filter(|flag| self.name_of_flag(*flag) == name)
    }

    fn name_of_flag(&self, flag: ExtentId) -> String {
        flag_name(self.meta.cluster(), flag)
    }
}

fn text_of_flag(tenancy: Option<Tenancy>) -> Bytes {
    let line = tenancy.map(|it| format!("tenancy {:x} {:x} {}\n", it.after.0, it.shared_up_to.0, it.is_sole));
    format!("{FLAG}{}", line.unwrap_or_default()).into()
}

/// A flag that a build of 0.2.0 has written has none.
fn tenancy_in(text: &[u8]) -> Option<Tenancy> {
    let mut words = str::from_utf8(text).ok()?.lines().find_map(|line| line.strip_prefix("tenancy "))?.split(' ');
    let mut id = || u64::from_str_radix(words.next()?, 16).ok().map(ExtentId);
    let (after, shared_up_to) = (id()?, id()?);
    Some(Tenancy { after, shared_up_to, is_sole: words.next()?.parse().ok()? })
}

/// The name of a flag of `cluster`. One whose id is no object's holds up nobody, and the next sweep replaces it.
pub fn flag_name(cluster: ClusterId, flag: ExtentId) -> String {
    format!("{}/0-sweep-{:016x}", folder_of(cluster), flag.0)
}

/// The id that the name of an object or a flag ends in.
pub fn id_in_name(name: &str) -> Option<ExtentId> {
    u64::from_str_radix(name.rsplit(['-', '/']).next()?, 16).ok().map(ExtentId)
}
