//! A bucket that is slow, refuses, damages replies, and carries out requests long after their senders gave up.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::oneshot;
use weir_catalog::extents::{DeletableObjects, ExtentId};
use weir_catalog::job::JobState;
use weir_catalog::settings::Settings;
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::faults::reached;
use weir_simulator::{Machine, Simulation};
use weir_store::{ObjectError, Objects, Store};

use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);

type Contents = BTreeMap<String, Bytes>;

/// The objects of a simulated cluster. Clones share them.
#[derive(Clone)]
pub struct SimulatedBucket {
    simulation: Simulation,
    contents: Rc<RefCell<Contents>>,
    /// The chance of each kind of mishap in a request.
    mishaps: Rc<Cell<f64>>,
    is_away: Rc<Cell<bool>>,
    refusals: Rc<Cell<u32>>,
    /// The machine that does not reach it.
    cut_off: Rc<RefCell<Option<String>>>,
    /// Whether that machine is refused, in place of getting no answer.
    refuses_cut_off: Rc<Cell<bool>>,
    refuses_deletes: Rc<Cell<bool>>,
    refuses_writes: Rc<Cell<bool>>,
    /// The objects that it has, and fails to read.
    unreadable: Rc<RefCell<Vec<ExtentId>>>,
    denies_objects: Rc<Cell<bool>>,
    hidden: Rc<Cell<Option<ExtentId>>>,
    /// What reads of that one get.
    disguise: Rc<RefCell<Option<Bytes>>>,
    loses_state: Rc<Cell<bool>>,
    listing_time: Rc<Cell<Duration>>,
    delay: Rc<Cell<Duration>>,
    least_bytes: Rc<Cell<u64>>,
    gets: Rc<Cell<u64>>,
}

/// Where the settings lead a cluster's brokers.
pub struct Buckets {
    first: SimulatedBucket,
    /// Any settings that have `s3` name this one.
    pub other: SimulatedBucket,
    misled: RefCell<Option<String>>,
}

impl Buckets {
    pub(crate) fn new(first: &SimulatedBucket) -> Buckets {
        Buckets { first: first.clone(), other: SimulatedBucket::new(&first.simulation), misled: RefCell::default() }
    }

    /// Leads the next broker of `machine` to the other bucket, whatever the settings say.
    pub fn mislead(&self, machine: Option<&Machine>) {
        self.misled.replace(machine.map(|it| it.name().to_owned()));
    }

    pub(crate) fn named_by(&self, settings: &Settings) -> &SimulatedBucket {
        if weir_engine::Settings::from_catalog(settings).1.s3.is_some() { &self.other } else { &self.first }
    }

    /// A client of the stores that can use these.
    pub(crate) fn store(self: Rc<Self>, host: &Host, meta: &Meta) -> Store {
        let is_misled = self.misled.borrow().as_ref() == Some(&meta.identity().machine);
        Store::new(host.clone(), meta.clone()).with_bucket(move |settings| {
            Some(Rc::new(if is_misled { &self.other } else { self.named_by(settings) }.clone()))
        })
    }
}

impl SimulatedBucket {
    /// An empty bucket that works.
    pub fn new(simulation: &Simulation) -> SimulatedBucket {
        let (contents, mishaps, is_away, denies_objects, gets) = Default::default();
        let (simulation, (loses_state, listing_time)) = (simulation.clone(), Default::default());
        SimulatedBucket {
            simulation,
            contents,
            mishaps,
            is_away,
            refusals: Rc::default(),
            cut_off: Rc::default(),
            refuses_cut_off: Rc::default(),
            refuses_deletes: Rc::default(),
            refuses_writes: Rc::default(),
            unreadable: Rc::default(),
            denies_objects,
            hidden: Rc::default(),
            disguise: Rc::default(),
            loses_state,
            listing_time,
            delay: Rc::default(),
            least_bytes: Rc::default(),
            gets,
        }
    }

    /// Sets the chance that a request is refused, that it is held up, that its reply is lost, and that it is damaged.
    pub fn set_mishaps(&self, chance: f64) {
        self.mishaps.set(chance);
    }

    /// Makes it refuse every request, or stop that.
    pub fn set_away(&self, is_away: bool) {
        self.is_away.set(is_away);
    }

    /// Makes it refuse the next `count` requests.
    pub fn refuse_next(&self, count: u32) {
        self.refusals.set(count);
    }

    /// Has it answer no request from `machine`.
    pub fn cut_off(&self, machine: Option<&Machine>) {
        self.cut_off.replace(machine.map(|it| it.name().to_owned()));
        self.refuses_cut_off.set(false);
    }

    /// Has it refuse every request from `machine`, until [`SimulatedBucket::cut_off`] names another or none.
    pub fn refuse(&self, machine: &Machine) {
        self.cut_off(Some(machine));
        self.refuses_cut_off.set(true);
    }

    /// Makes it refuse every upload, or stop that.
    pub fn set_refuses_writes(&self, refuses_writes: bool) {
        self.refuses_writes.set(refuses_writes);
    }

    /// Makes it fail every read of these `objects`, and of no others.
    pub fn set_unreadable(&self, objects: Vec<ExtentId>) {
        self.unreadable.replace(objects);
    }

    /// Makes it refuse every delete, or stop that.
    pub fn set_refuses_deletes(&self, refuses_deletes: bool) {
        self.refuses_deletes.set(refuses_deletes);
    }

    /// Makes it answer every read as if there were no such object, or stop that.
    pub fn set_denies_objects(&self, denies_objects: bool) {
        self.denies_objects.set(denies_objects);
    }

    /// The same, for one object.
    pub fn hide(&self, object: Option<ExtentId>) {
        self.disguise(object, None);
    }

    /// Has reads of one object get other `bytes`, or stops that.
    pub fn disguise(&self, object: Option<ExtentId>, bytes: Option<Bytes>) {
        self.hidden.set(object);
        self.disguise.replace(bytes);
    }

    /// Has another server take every new object, as if its writer knew an old address, or stops that.
    pub fn set_loses_state(&self, loses_state: bool) {
        self.loses_state.set(loses_state);
    }

    /// Makes each listing take that much longer.
    pub fn set_listing_time(&self, time: Duration) {
        self.listing_time.set(time);
    }

    /// Makes each request that is sent from now on take that much longer.
    pub fn set_delay(&self, delay: Duration) {
        self.delay.set(delay);
    }

    /// Has smaller writes go to the stores. At first none do, since a simulated job has little state.
    pub fn set_least_bytes(&self, bytes: u64) {
        self.least_bytes.set(bytes);
    }

    /// Looks at the objects, or tampers with them.
    pub fn with_contents<T>(&self, work: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        work(&mut self.contents.borrow_mut())
    }

    /// How many reads it has been asked for.
    pub fn gets(&self) -> u64 {
        self.gets.get()
    }

    /// The ids of the objects.
    pub fn ids(&self) -> Vec<ExtentId> {
        let id = |name: &String| Some(ExtentId(u64::from_str_radix(name.rsplit('/').next()?, 16).ok()?));
        self.contents.borrow().keys().filter_map(id).collect()
    }

    /// Demands, again and again, that all that the latest checkpoint references is here.
    pub(crate) async fn watch(self, cluster: Rc<Cluster>) {
        loop {
            self.simulation.sleep(self.simulation.duration(Duration::ZERO..SECOND / 2)).await;
            let (job, present) = (cluster.query(JobState).await, self.ids());
            let absent: Vec<_> = job.references().filter(|it| it.is_object() && !present.contains(it)).collect();
            if !absent.is_empty() {
                let lost = cluster.query(JobState).await.references().find(|it| absent.contains(it));
                assert_eq!(lost, None, "the latest checkpoint needs an object that the bucket lacks");
            }
        }
    }

    /// Keeps changing between faults that concern only some requests, for about `spell` each.
    pub(crate) async fn ail(&self, machines: &[Machine], spell: Duration) -> Infallible {
        let simulation = &self.simulation;
        loop {
            match simulation.number(0..=5) {
                0 => self.set_refuses_writes(true),
                1 => self.set_unreadable(Vec::from_iter(self.ids().into_iter().filter(|_| simulation.chance(0.2)))),
                2 => self.refuse(&simulation.pick(machines)),
                3 => self.cut_off(Some(&simulation.pick(machines))),
                4 => self.set_away(true),
                _ => {}
            }
            simulation.sleep(simulation.duration(Duration::ZERO..2 * spell)).await;
            self.mend();
        }
    }

    pub(crate) fn mend(&self) {
        self.set_refuses_writes(false);
        self.set_unreadable(Vec::new());
        self.cut_off(None);
        self.set_away(false);
    }

    /// Waits until the objects that may be deleted now are gone.
    pub(crate) async fn until_swept(&self, cluster: &Cluster) {
        let dead = cluster.query(DeletableObjects(self.ids())).await;
        while self.ids().iter().any(|id| dead.contains(id)) {
            self.simulation.sleep(SECOND).await;
        }
    }

    /// Carries out `request` outside the sender's process, so that it may outlive it.
    async fn serve<T: 'static>(&self, request: impl FnOnce(&mut Contents) -> T + 'static) -> Result<T, ObjectError> {
        if self.cut_off.borrow().as_ref().is_some_and(|it| it == self.simulation.current_process().machine().name()) {
            if self.refuses_cut_off.get() {
                return Err(ObjectError("connection reset".to_owned()));
            }
            return std::future::pending().await;
        }
        let (bucket, (sender, reply)) = (self.clone(), oneshot::channel());
        let serving = async move {
            let SimulatedBucket { simulation, contents, .. } = &bucket;
            let longest = if bucket.has_mishap() { SECOND * 30 } else { SECOND / 20 };
            simulation.sleep(bucket.delay.get() + simulation.duration(Duration::ZERO..longest)).await;
            let is_refused = bucket.refusals.replace(bucket.refusals.get().saturating_sub(1)) > 0;
            if is_refused || bucket.is_away.get() || bucket.has_mishap() {
                return;
            }
            let outcome = request(&mut contents.borrow_mut());
            if sender.is_closed() {
                reached("bucket-serves-abandoned-request");
            }
            simulation.sleep(simulation.duration(Duration::ZERO..SECOND / 100)).await;
            if !bucket.has_mishap() {
                _ = sender.send(outcome);
            }
        };
        self.simulation.host().spawn(serving).detach();
        reply.await.map_err(|_| ObjectError("SlowDown".to_owned()))
    }

    fn has_mishap(&self) -> bool {
        self.simulation.chance(self.mishaps.get())
    }
}

#[async_trait(?Send)]
impl Objects for SimulatedBucket {
    fn location(&self) -> String {
        "the simulated bucket".to_owned()
    }

    fn least_bytes(&self) -> u64 {
        self.least_bytes.get()
    }

    async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), ObjectError> {
        let (name, bytes) = (name.to_owned(), Bytes::from(pieces.concat()));
        if self.refuses_writes.get() {
            return Err(ObjectError("AccessDenied".to_owned()));
        } else if self.loses_state.get() {
            return Ok(());
        }
        let put = move |contents: &mut Contents| {
            let earlier = contents.insert(name.clone(), bytes.clone());
            assert!(earlier.is_none_or(|earlier| earlier == bytes), "{name} was used twice");
        };
        self.serve(put).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, ObjectError> {
        self.gets.update(|count| count + 1);
        let is_named = |object: &ExtentId| name.ends_with(&format!("{:016x}", object.0));
        if self.unreadable.borrow().iter().any(is_named) {
            return Err(ObjectError("InternalError".to_owned()));
        }
        let is_hidden = self.hidden.get().as_ref().is_some_and(is_named);
        let name = name.to_owned();
        let object = self.serve(move |contents| contents.get(&name).cloned()).await?;
        let object = if is_hidden { self.disguise.borrow().clone() } else { object };
        let Some(object) = object.filter(|_| !self.denies_objects.get()) else { return Ok(None) };
        let within = |offset: u64| object.len().min(offset as usize);
        let mut bytes = object[within(range.start)..within(range.end)].to_vec();
        if !bytes.is_empty() && self.has_mishap() {
            // Most objects here are small, and the rest of their block is padding.
            let place = self.simulation.number(0..=63) as usize % bytes.len();
            bytes[place] ^= 1;
        }
        Ok(Some(bytes.into()))
    }

    async fn list_sized(
        &self,
        folder: &str,
        after: Option<&str>,
        most: usize,
    ) -> Result<Vec<(String, u64)>, ObjectError> {
        let (folder, after) = (format!("{folder}/"), after.unwrap_or_default().to_owned());
        if !self.listing_time.get().is_zero() {
            self.simulation.sleep(self.listing_time.get()).await;
        }
        let is_wanted = move |(name, _): &(&String, &Bytes)| name.starts_with(&folder) && **name > after;
        let sized = |(name, bytes): (&String, &Bytes)| (name.clone(), bytes.len() as u64);
        self.serve(move |contents| contents.iter().filter(is_wanted).take(most).map(sized).collect()).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), ObjectError> {
        if self.refuses_deletes.get() {
            return Err(ObjectError("AccessDenied".to_owned()));
        }
        let names = names.to_vec();
        self.serve(move |contents| names.iter().for_each(|name| _ = contents.remove(name))).await
    }
}
