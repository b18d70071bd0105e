//! What a broker's tasks share, and how it keeps in touch with the catalog.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use futures::future::OptionFuture;
use tokio::sync::{Mutex, Notify};
use weir_catalog::Command;
use weir_catalog::log::{Advertise, Glance, LayoutVersion, Survey, UserId};
use weir_kafka::{BatchReader, Restorer};
use weir_meta::Meta;
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Host, Moment, TimedOut, version::ClusterVersion};
use weir_store::Store;

use crate::{Settings, group::Group, load::Load, staging::Staging, surplus::Surplus, tail::Tail, view::View};
use crate::{clock::Clock, door::Guest, doubt::Gaps, memory::CommonPool, refusals::Refusals, stamps::Stamps};

/// How many times the isolation limit a call to the catalog may take.
const MOST_WAITS: u32 = 4;
/// Producers are advised to give a write up after this long.
const LONG_WRITE: Duration = Duration::from_secs(3);

pub(crate) struct Broker {
    pub host: Host,
    pub meta: Meta,
    pub store: Store,
    pub settings: Settings,
    pub clock: Clock,
    pub stamps: Stamps,
    pub refusals: Refusals,
    pub view: RefCell<View>,
    pub tail: RefCell<Tail>,
    pub surplus: RefCell<Surplus>,
    pub staging: Staging,
    pub cadence: crate::cadence::Cadence,
    pub cores: crate::cores::Cores,
    pub intake: crate::intake::Intake,
    pub rounds: crate::rounds::Rounds,
    /// The small clients that do not send ahead of their answers.
    pub patient_clients: crate::census::Census,
    pub sequencer: crate::sequencer::Sequencer,
    pub relay: crate::relay::Relay,
    pub load: Load,
    pub history_patience: crate::history::Patience,
    pub dictionaries: crate::recoded::Dictionaries,
    pub encoder: crate::recoded::Encoder,
    pub users_memory: Rc<CommonPool>,
    /// Tells waiting fetches that the view or the tail has changed.
    pub news: Notify,
    /// Tells that the layout may have changed.
    pub surveyed: Notify,
    /// The consumer groups that this broker coordinates, by id.
    pub groups: RefCell<BTreeMap<String, Group>>,
    pub handover: crate::group::handover::Handover,
    /// The groups whose members it forgot when another broker took over, and until when those may come back.
    pub displaced_groups: RefCell<BTreeMap<String, Moment>>,
    /// Each user has room of their own, which outlasts their connections.
    pub gaps: RefCell<BTreeMap<UserId, Gaps>>,
    /// The same holds for the batches that may be duplicates.
    pub suspects: RefCell<BTreeMap<UserId, crate::duplicates::Suspects>>,
    /// Closes every connection.
    pub dismissal: Notify,
    /// Kept for the sake of its buffer.
    pub spare_reader: Cell<Option<Box<BatchReader>>>,
    pub restorer: RefCell<Restorer>,
    /// Whether the catalog may have given out offsets that this broker has yet to hear of.
    pub is_sequencing: Cell<bool>,
    /// Tells that it has heard.
    pub sequenced: Notify,
    /// The first epoch after the latest loss, or 0. Another loss ends the broker's session.
    pub latest_jump: tokio::sync::OnceCell<u64>,
    surveying: Mutex<()>,
    confirming: Mutex<()>,
    /// How many times the catalog has been asked for the layout's version.
    questions_begun: Cell<u64>,
    /// The number of the latest of those that the view has caught up with.
    latest_answered: Cell<u64>,
}

/// Closes the broker's connections when it is dropped.
pub(crate) struct Dismissal(pub Rc<Broker>);

impl Broker {
    pub fn new(host: Host, meta: Meta, store: Store, settings: Settings) -> Broker {
        Broker {
            view: RefCell::new(View::new(meta.session(), meta.cluster())),
            clock: Clock::new(&host, &meta),
            stamps: Stamps::default(),
            refusals: Refusals::default(),
            tail: RefCell::new(Tail::default()),
            surplus: RefCell::default(),
            staging: Staging::new(settings.flush_bytes),
            cadence: crate::cadence::Cadence::new(settings.flush_interval),
            cores: crate::cores::Cores::new(&settings),
            intake: Default::default(),
            rounds: Default::default(),
            patient_clients: Default::default(),
            sequencer: Default::default(),
            relay: Default::default(),
            load: Load::default(),
            history_patience: Default::default(),
            dictionaries: Default::default(),
            encoder: Default::default(),
            users_memory: CommonPool::new(settings.users_bytes),
            news: Notify::new(),
            surveyed: Notify::new(),
            groups: RefCell::default(),
            handover: Default::default(),
            displaced_groups: RefCell::default(),
            gaps: RefCell::default(),
            suspects: RefCell::default(),
            dismissal: Notify::new(),
            is_sequencing: Cell::new(false),
            sequenced: Notify::new(),
            latest_jump: Default::default(),
            surveying: Mutex::new(()),
            confirming: Mutex::new(()),
            questions_begun: Cell::new(0),
            latest_answered: Cell::new(0),
            spare_reader: Cell::new(None),
            restorer: RefCell::default(),
            host,
            meta,
            store,
            settings,
        }
    }

    /// The spare reader, or a new one.
    pub fn take_reader(&self) -> Box<BatchReader> {
        let new = || Box::new(BatchReader::with_limit(self.settings.max_batch_bytes));
        let mut reader = self.spare_reader.take().unwrap_or_else(new);
        reader.validate_for(self.meta.version());
        reader
    }

    /// Whether the client of `guest` is in this broker's zone.
    pub fn is_near(&self, guest: &Guest) -> bool {
        guest.whereabouts.zone(&self.view.borrow().layout) == Some(&self.meta.identity().zone)
    }

    /// Makes the view at least as new as the catalog was when this was called.
    pub async fn survey(&self) {
        let (layout, bounds) = self.meta.query(Survey).await;
        let mut view = self.view.borrow_mut();
        let (was_serving, returned_at, handovers) = (view.is_serving(), view.returned_at(), view.layout.handovers);
        view.update(layout, bounds);
        // Others may have had any of its groups while it was down, or in a layout that it never saw.
        let has_missed = view.returned_at() != returned_at || view.layout.handovers > handovers + 1;
        self.forget_groups(|id| has_missed && !planted("log-overlooks-a-move") || !view.coordinates(id));
        if was_serving && !view.is_serving() {
            // Its clients' requests would otherwise have to cross its slow link, only to be refused.
            reached("log-hands-over");
            self.dismissal.notify_waiters();
        }
        let share = if view.leads_any() { self.settings.tail_bytes / view.layout.homes() } else { 0 };
        self.tail.borrow_mut().resize(share, self.host.now());
        self.news.notify_waiters();
        self.surveyed.notify_waiters();
    }

    /// Members that were kept while another broker had their group would later pass for its present ones.
    fn forget_groups(&self, has_moved: impl Fn(&str) -> bool) {
        for (id, group) in self.groups.borrow_mut().extract_if(.., |id, _| has_moved(id)) {
            let until = group.longest_session_timeout().map(|timeout| self.host.now() + timeout);
            self.displaced_groups.borrow_mut().extend(until.map(|until| (id, until)));
        }
    }

    /// Like [`Broker::refresh_layout`], but any question that begins after this call will do, and a flush is one. It asks
    /// only if none has been answered by the time that it is awaited.
    ///
    /// Only then does the broker know that it still leads. No lease would do: a partition can move at any moment.
    /// It also waits for offsets that are being given out, since other brokers may have listed them already.
    pub fn confirm_layout(&self) -> impl Future<Output = Result<(), TimedOut>> {
        let begun_before = if planted("log-trusts-earlier-flush") { 0 } else { self.questions_begun.get() };
        let sequenced = self.is_sequencing.get().then(|| self.sequenced.notified());
        let is_confirmed = move || self.latest_answered.get() > begun_before;
        let both = async move {
            if !is_confirmed() {
                let _turn = self.confirming.lock().await;
                OptionFuture::from((!is_confirmed()).then(|| self.refresh_layout())).await.transpose()?;
            }
            OptionFuture::from(sequenced).await;
            Ok(())
        };
        async { self.patiently(both).await? }
    }

    /// Numbers a call that is about to be made, and whose reply will have the layout's version.
    pub fn begin_question(&self) -> u64 {
        self.questions_begun.update(|count| count + 1);
        self.questions_begun.get()
    }

    /// Notes that the layout had `version` at some time after `question` began.
    pub fn note_answer(&self, question: u64, version: u64) {
        if (1..=self.view.borrow().layout.version).contains(&version) {
            self.latest_answered.update(|latest| latest.max(question));
        }
    }

    /// Makes the layout at least as new as the catalog's was when this was called, for a client that is waiting.
    pub async fn refresh_layout(&self) -> Result<(), TimedOut> {
        self.refresh(&[]).await
    }

    /// Does the same for the bounds of `partitions` too, which are given by topic and number.
    ///
    /// Every consumer causes this, so it asks nothing about other partitions unless the layout has changed.
    pub async fn refresh(&self, partitions: &[(&str, i32)]) -> Result<(), TimedOut> {
        let known = || -> BTreeSet<_> {
            partitions.iter().filter_map(|&(topic, number)| self.view.borrow().find(topic, number).ok()).collect()
        };
        self.patiently(async {
            loop {
                let (asked, question) = (known(), self.begin_question());
                let (version, bounds) = self.meta.query(Glance(asked.clone())).await;
                self.catch_up(version).await;
                self.note_answer(question, version);
                for (partition, bounds) in bounds {
                    // Any client can cause this, and the users whose fetches are woken pay for that.
                    if self.view.borrow_mut().advance(partition, bounds) {
                        self.news.notify_waiters();
                    }
                }
                // Otherwise a topic is new to this broker, and was not asked about.
                if known() == asked {
                    return;
                }
            }
        })
        .await
    }

    /// Brings the layout up to `version`. All who hear of one change share one survey.
    pub async fn catch_up(&self, version: u64) {
        let is_behind = || self.view.borrow().layout.version < version;
        if is_behind() {
            let _turn = self.surveying.lock().await;
            if is_behind() {
                self.survey().await;
            }
        }
    }

    /// Waits for the catalog for as long as a client should. That is longer while the voters answer, only slowly: a
    /// client that is sent away would fare the same with any other broker.
    pub async fn patiently<T>(&self, call: impl Future<Output = T>) -> Result<T, TimedOut> {
        let mut call = std::pin::pin!(call);
        for _ in 1..MOST_WAITS {
            match self.host.timeout(self.settings.isolation_limit, &mut call).await {
                Err(_) if !self.is_isolated() => {}
                outcome => return outcome,
            }
        }
        self.host.timeout(self.settings.isolation_limit, call).await
    }

    /// Applies `command` for a client, unless its user has lost or gained a right while it waited in line.
    pub async fn execute_for<C: Command>(&self, guest: &Guest, command: C) -> anyhow::Result<C::Reply> {
        let rights = guest.caller.rights();
        let _call = guest.allowance.catalog_call().await;
        anyhow::ensure!(rights.is_some() && guest.caller.rights() == rights, "the user's rights have changed");
        Ok(self.patiently(self.meta.execute(command)).await?)
    }

    /// Only a partition's leader appends to it, so ends change behind this broker's back only along with the layout.
    pub async fn follow_layout(self: Rc<Self>) {
        loop {
            let version = self.view.borrow().layout.version;
            self.catch_up(self.meta.watch(LayoutVersion, &version).await).await;
        }
    }

    /// Has clients sent to its advertised address, as soon as the cluster's version allows.
    pub async fn advertise(self: Rc<Self>) {
        let is_due = || {
            let layout = &self.view.borrow().layout;
            layout.broker_of(self.meta.session()).map(|own| layout.advertised(own) != self.settings.advertised.as_ref())
        };
        // Raising the version changes the layout, whose brokers get their zones.
        while is_due().is_none() || self.meta.version() < ClusterVersion::THIRD {
            self.surveyed.notified().await;
        }
        if is_due() == Some(true) {
            self.meta.execute(Advertise(self.settings.advertised.clone())).await;
        }
    }

    pub async fn keep_time_and_refusals(self: Rc<Self>) {
        futures::join!(self.clock.keep_set(), self.refusals.keep_reporting(&self.host, &self.meta));
    }

    /// A broker that cannot reach the catalog has probably lost its partitions, and cannot tell clients to whom.
    pub fn is_isolated(&self) -> bool {
        self.host.now() - self.meta.last_contact() >= self.settings.isolation_limit
    }

    /// Whether the voters keep an answer back, because too few stores have witnessed it.
    pub fn is_held_up(&self) -> bool {
        self.meta.held_up_at().is_some_and(|at| self.host.now() - at < self.settings.isolation_limit)
    }

    /// Since when writes have waited: for the voters to tell the time, for a flush, or for sequence numbers to be read.
    pub fn waiting_since(&self) -> Option<Moment> {
        (!self.clock.is_set())
            .then(Moment::default)
            .or(self.staging.flushing_since.get())
            .or_else(|| self.sequencer.loading_since())
    }

    /// Whether it refuses writes, slows them or keeps them waiting. The job then takes no empty partition for unused.
    pub fn hinders_producers(&self) -> bool {
        let now = self.host.now();
        self.intake.is_closed()
            || !self.intake.delay(now).is_zero()
            || self.is_held_up()
            || self.waiting_since().is_some_and(|since| now - since >= LONG_WRITE)
    }

    /// Waits until the broker is isolated.
    pub async fn isolation(&self) {
        while !self.is_isolated() {
            self.dismissal.notified().await;
        }
    }

    /// Closes connections while the broker is isolated, so that their clients ask another.
    pub async fn guard_against_isolation(self: Rc<Self>) {
        loop {
            self.host.sleep_until(self.meta.last_contact() + self.settings.isolation_limit).await;
            if self.is_isolated() {
                reached("log-isolated");
                self.dismissal.notify_waiters();
                self.host.sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

impl Drop for Dismissal {
    fn drop(&mut self) {
        self.0.dismissal.notify_waiters();
    }
}
