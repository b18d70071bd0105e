//! Starts every role on simulated machines, as `weir up` does on real ones.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use futures::future::OptionFuture;
use weir_catalog::Query;
use weir_catalog::extents::{Census, Layout, ListCopies};
use weir_catalog::job::{CurrentCoordinator, Program};
use weir_catalog::log::Survey;
use weir_catalog::plan::PlannedMachine;
use weir_catalog::sessions::{ClusterId, Role};
use weir_catalog::settings::{Found, ReadSettings, Settings};
use weir_engine::report::{JobReport, inspect};
use weir_engine::{Environment, Job, stored};
use weir_meta::{Ended, Identity, Meta, Voters};
use weir_runtime::faults::reached;
use weir_runtime::{Address, Host};
use weir_simulator::{Machine, Process, Simulation};
use weir_store::Store;

use crate::operator::Place;
use crate::supervisor::{Programs, Supervisor};
use crate::votes::VoterSupervisor;
use crate::{Buckets, Operator, Output, Shape, SimulatedBucket};

const PROBER_PORT: u16 = 6999;
const COORDINATOR_PORT: u16 = 7200;
/// How many machines run a broker, a ledger node and a coordinator.
const MOST_SERVERS: usize = 5;
const STATUS_LIMIT: Duration = Duration::from_millis(200);

/// The machines `m1`, `m2` and so on. Their processes are named after their roles.
pub struct Cluster {
    /// Its size and limits.
    pub shape: Shape,
    /// Its machines.
    pub machines: Vec<Machine>,
    /// Its bucket.
    pub bucket: SimulatedBucket,
    /// That of its log, and another.
    pub buckets: Rc<Buckets>,
    /// Whether the job's processes are given the bucket when they start.
    pub uses_bucket: Rc<Cell<bool>>,
    /// Whether the story has taken changes from most voters, so that a process may be told that they have halted.
    pub may_halt: Rc<Cell<bool>>,
    pub(crate) programs: Rc<Programs>,
    simulation: Simulation,
    id: ClusterId,
    observer: RefCell<Rc<Voters>>,
    /// For each process by its full name, which of its runs last began a session.
    joined: Rc<RefCell<BTreeMap<String, u64>>>,
    /// The newcomers whose processes do nothing yet.
    waiting: Rc<RefCell<BTreeSet<String>>>,
}

impl Cluster {
    /// Where voters listen.
    pub const VOTER_PORT: u16 = 7000;
    /// Where stores listen.
    pub const STORE_PORT: u16 = 7100;
    /// Where brokers listen.
    pub const KAFKA_PORT: u16 = 9092;
    /// Where each machine's first worker listens.
    pub const FIRST_WORKER_PORT: u16 = 7300;

    /// Founds a cluster that has no clients yet.
    pub async fn start(simulation: &Simulation, shape: Shape, output: &Rc<Output>) -> Cluster {
        Cluster::start_read_by(simulation, shape, Some(output)).await
    }

    /// The same, but a job other than billing has no `output` that could read its tables.
    pub(crate) async fn start_read_by(simulation: &Simulation, shape: Shape, output: Option<&Rc<Output>>) -> Cluster {
        let host = simulation.host();
        let machines: Vec<_> = (1..=shape.machines).map(|number| simulation.machine(&format!("m{number}"))).collect();
        let id = ClusterId(u128::from(host.random()) << 64 | u128::from(host.random()));
        let observer = Voters::new(&host, id, &addresses(&machines[..shape.voters()], Self::VOTER_PORT));
        simulation.set_socket_buffer(shape.socket_buffer_bytes);
        let (bucket, uses_bucket) = (SimulatedBucket::new(simulation), Rc::new(Cell::new(shape.has_bucket)));
        let waiting = machines[shape.founders()..].iter().map(|machine| machine.name().to_owned()).collect();
        let cluster = Cluster {
            shape,
            machines,
            buckets: Rc::new(Buckets::new(&bucket)),
            bucket,
            uses_bucket,
            may_halt: Rc::default(),
            programs: Rc::default(),
            simulation: simulation.clone(),
            id,
            observer: RefCell::new(Rc::new(observer)),
            joined: Rc::default(),
            waiting: Rc::new(RefCell::new(waiting)),
        };
        cluster.start_voters().await;
        Meta::join(&host, cluster.tool()).await.execute(cluster.founding(cluster.shape.settings())).await;
        for machine in &cluster.machines {
            cluster.run_store(machine);
            cluster.run_prober(machine);
        }
        for machine in cluster.servers() {
            cluster.run_broker(machine);
            cluster.run_ledger(machine, output);
            cluster.run_job(machine, Role::Coordinator, 0, COORDINATOR_PORT);
        }
        for (number, machine) in cluster.founders().iter().cycle().take(cluster.shape.job.workers).enumerate() {
            let index = (number / cluster.founders().len()) as u16;
            cluster.run_job(machine, Role::Worker, index.into(), Self::FIRST_WORKER_PORT + index);
        }
        for machine in cluster.machines.iter().filter(|_| cluster.shape.is_changeable) {
            for index in cluster.founding_workers(machine)..Operator::MOST_WORKERS {
                cluster.run_job(machine, Role::Worker, index.into(), Self::FIRST_WORKER_PORT + index);
            }
        }
        cluster
    }

    /// How many workers `machine` has before any change.
    pub(crate) fn founding_workers(&self, machine: &Machine) -> u16 {
        self.founders().iter().cycle().take(self.shape.job.workers).filter(|it| it.name() == machine.name()).count()
            as u16
    }

    /// The command that founds this cluster with `settings`.
    pub(crate) fn founding(&self, settings: Settings) -> Found {
        Found { machines: (0..self.shape.founders()).map(|place| self.planned(place)).collect(), settings }
    }

    /// What the plan is told of the machine at `place`.
    pub(crate) fn planned(&self, place: usize) -> PlannedMachine {
        let machine = &self.machines[place];
        let served = [Role::Log, Role::Ledger, Role::Coordinator].into_iter().filter(|_| place < MOST_SERVERS);
        let workers = self.founding_workers(machine);
        PlannedMachine {
            name: machine.name().to_owned(),
            zone: format!("z{}", self.zone_of(machine)),
            roles: served.chain([Role::Store]).collect(),
            is_voter: place < self.shape.voters(),
            workers,
            most_workers: Operator::MOST_WORKERS.max(workers),
            ..PlannedMachine::default()
        }
    }

    fn founders(&self) -> &[Machine] {
        &self.machines[..self.shape.founders()]
    }

    /// Whether `machine` is a newcomer that has not been [let in](Cluster::let_in).
    pub(crate) fn is_waiting(&self, machine: &Machine) -> bool {
        self.waiting.borrow().contains(machine.name())
    }

    /// Lets the processes of a newcomer begin.
    pub(crate) fn let_in(&self, machine: &Machine) {
        self.waiting.borrow_mut().remove(machine.name());
    }

    /// What each process of `machine` awaits first.
    fn entrance(&self, machine: &Machine) -> impl AsyncFn(&Host) + use<> {
        let (waiting, name) = (self.waiting.clone(), machine.name().to_owned());
        async move |host| {
            while waiting.borrow().contains(&name) {
                host.sleep(Duration::from_millis(200)).await;
            }
        }
    }

    /// Starts the voters, and waits until each has its first journal.
    async fn start_voters(&self) {
        let founded = Rc::new(Cell::new(0));
        let count = if self.shape.has_moving_votes { self.machines.len() } else { self.shape.voters() };
        for (place, machine) in self.machines[..count].iter().enumerate() {
            let slot = Some(place).filter(|place| *place < self.shape.voters());
            let mut settings = weir_meta::Settings::new(self.id, self.tool().voters, slot.unwrap_or_default());
            settings.machine = machine.name().to_owned();
            settings.compact_after_bytes = self.shape.voter_log_bytes;
            settings.piece_bytes = self.shape.snapshot_piece_bytes;
            settings.founding_stores = self.shape.voters();
            let (founded, is_new) = (founded.clone(), Cell::new(slot.is_some()));
            let supervisor =
                self.shape.has_moving_votes.then(|| VoterSupervisor::new(settings.clone(), slot.is_some()));
            machine.run("meta", async move |host| {
                if is_new.take() {
                    weir_meta::format(&host, &settings).await.expect("no fault strikes before the cluster exists");
                    founded.update(|count| count + 1);
                }
                match &supervisor {
                    Some(supervisor) => supervisor.run(&host).await,
                    None => weir_meta::serve(&host, settings.clone()).await,
                }
            });
        }
        let is_founded = || founded.get() == self.shape.voters();
        self.simulation.until(Duration::from_secs(1), "the cluster to be founded", is_founded).await;
    }

    fn run_prober(&self, machine: &Machine) {
        let identity = self.identity(machine, Role::Prober, 0, Some(PROBER_PORT));
        let entrance = self.entrance(machine);
        machine.run("prober", async move |host| {
            entrance(&host).await;
            weir_meta::probe(&host, identity.clone()).await
        });
    }

    pub(crate) fn identity(&self, machine: &Machine, role: Role, index: u32, port: Option<u16>) -> Identity {
        let (zone, address) = (format!("z{}", self.zone_of(machine)), port.map(|port| machine.address(port)));
        Identity { machine: machine.name().to_owned(), zone, role, index, address, ..self.tool() }
    }

    fn run_store(&self, machine: &Machine) {
        let (settings, has_stale_files) = (self.shape.store, self.shape.has_stale_files);
        self.run(machine, Role::Store, 0, Some(Self::STORE_PORT), async move |host, meta| {
            // As from a file of the time when the cluster had one machine.
            let is_stale = has_stale_files && host.random().is_multiple_of(3);
            let layout = if is_stale { Layout { machines: 1, zones: 1 } } else { settings.layout };
            let settings = weir_store::Settings { layout, ..settings };
            let error = weir_store::serve(host, meta, settings).await;
            assert!(!matches!(error, weir_store::ServeError::MetadataWentBackwards { .. }), "{error}");
            error
        });
    }

    fn run_broker(&self, machine: &Machine) {
        let settings = weir_log::Settings { listen: machine.address(Self::KAFKA_PORT), ..self.shape.log.clone() };
        let buckets = self.shape.offloads_log.then(|| self.buckets.clone());
        self.run(machine, Role::Log, 0, Some(Self::KAFKA_PORT), async move |host, meta| {
            let store = match buckets.clone() {
                Some(buckets) => buckets.store(&host, &meta),
                None => Store::new(host.clone(), meta.clone()),
            };
            weir_log::serve(host, meta, store, settings.clone()).await
        });
    }

    /// The SQL server needs threads, so the readers call the ledger's own reader, from inside its process.
    fn run_ledger(&self, machine: &Machine, output: Option<&Rc<Output>>) {
        let (period, disk_bytes) = (self.shape.ledger_upkeep_period, self.shape.ledger_disk_bytes);
        let (simulation, output) = (self.simulation.clone(), output.cloned());
        let (curiosity, buckets) = (self.shape.curiosity, self.shape.has_bucket.then(|| self.buckets.clone()));
        self.run(machine, Role::Ledger, 0, None, async move |host, meta| {
            let store = match buckets.clone() {
                Some(buckets) => buckets.store(&host, &meta).with_cache(disk_bytes),
                None => Store::new(host.clone(), meta.clone()),
            };
            let reader = weir_ledger::Reader::new(host.clone(), meta.clone(), store.clone());
            let settings = weir_ledger::Settings { period, ..weir_ledger::Settings::default() };
            // Only a reader that it shares with the queries is kept warm.
            let own = || weir_ledger::Reader::new(host, meta.clone(), store);
            let maintenance = weir_ledger::maintain(if buckets.is_some() { reader.clone() } else { own() }, settings);
            let reading = output.as_ref().map(|output| output.keep_reading(&simulation, &meta, reader, curiosity));
            futures::join!(maintenance, OptionFuture::from(reading))
        });
    }

    /// A reader of the ledger outside the cluster, with no cache.
    pub fn reader(&self, meta: &Meta) -> weir_ledger::Reader {
        let host = self.simulation.host();
        weir_ledger::Reader::new(host.clone(), meta.clone(), self.buckets.clone().store(&host, meta))
    }

    fn run_job(&self, machine: &Machine, role: Role, index: u32, port: u16) {
        let (environment, supervisor) =
            (self.environments(), Supervisor::new(&self.programs, self.shape.has_stale_files));
        self.run(machine, role, index, Some(port), async move |host, meta| {
            supervisor.run(role, environment(&host, meta)).await
        });
    }

    /// Makes the environment of a job's process.
    pub(crate) fn environments(&self) -> impl Fn(&Host, Meta) -> Environment + use<> {
        let (mut brokers, settings) = (self.brokers(), self.shape.job.clone());
        brokers.truncate(self.shape.known_brokers);
        let (bucket, uses_bucket) = (self.bucket.clone(), self.uses_bucket.clone());
        move |host, meta| {
            let environment = Environment::new(host, meta, brokers.clone(), settings.clone());
            if uses_bucket.get() { environment.with_bucket(bucket.clone()) } else { environment }
        }
    }

    /// Runs a process that joins the cluster, and exits when `serve` returns or its session ends.
    pub(crate) fn run<T: Debug>(
        &self,
        machine: &Machine,
        role: Role,
        index: u32,
        port: Option<u16>,
        serve: impl AsyncFn(Host, Meta) -> T + 'static,
    ) {
        let name = if role == Role::Worker { format!("{role}{index}") } else { role.to_string() };
        let identity = self.identity(machine, role, index, port);
        let (joined, own_machine, own_name) = (self.joined.clone(), machine.clone(), name.clone());
        let is_planned = role == Role::Worker && self.shape.is_changeable;
        let place = is_planned.then(|| (Place::new(index < self.founding_workers(machine).into()), identity.clone()));
        let may_halt = self.may_halt.clone();
        let main = async move |host: Host| {
            let meta = Meta::join(&host, identity.clone()).await;
            let process = own_machine.process(&own_name);
            joined.borrow_mut().insert(process.to_string(), process.starts());
            tokio::select! {
                biased;
                ended = meta.ended() => {
                    let is_behind = matches!(ended, Ended::WrongVersion(it) if it.cluster > it.build.newest);
                    let is_halted = matches!(ended, Ended::Rewound(_)) && may_halt.get();
                    assert!(matches!(ended, Ended::Expired(_)) || is_behind || is_halted, "{ended}");
                    Err(ended)
                }
                outcome = serve(host, meta.clone()) => Ok(outcome),
            }
        };
        let entrance = self.entrance(machine);
        machine.run(&name, async move |host| {
            entrance(&host).await;
            match &place {
                Some((place, identity)) => place.keep(&host, identity, main(host.clone())).await,
                None => Some(main(host).await),
            }
        });
    }

    fn servers(&self) -> &[Machine] {
        &self.machines[..self.machines.len().min(MOST_SERVERS)]
    }

    /// Where Kafka clients connect.
    pub fn brokers(&self) -> Vec<Address> {
        addresses(self.servers(), Self::KAFKA_PORT)
    }

    /// The identity with which the story can join.
    pub fn tool(&self) -> Identity {
        Identity::tool(self.id, addresses(&self.machines[..self.shape.voters()], Self::VOTER_PORT))
    }

    /// Every process of every machine.
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.machines.iter().flat_map(Machine::processes)
    }

    /// Asks the catalog, for as long as it takes.
    pub async fn query<Q: Query + Clone>(&self, query: Q) -> Q::Reply {
        let mut answer = self.observer().query(query.clone()).await;
        // A restored cluster turns away whoever has heard from the former one since its backup.
        if answer.as_ref().is_err_and(|rewound| rewound.is_given_up) {
            self.forget_history();
            answer = self.observer().query(query).await;
        }
        answer.unwrap_or_else(|rewound| panic!("{rewound}"))
    }

    /// Has [`Cluster::query`] forget what it has heard, since the machines now have another cluster's folders.
    pub fn forget_history(&self) {
        self.observer.replace(Rc::new(Voters::new(&self.simulation.host(), self.id, &self.tool().voters)));
    }

    /// Runs `work` in a new session. It gives nothing if that ends first, and no command of it can then take effect later.
    pub(crate) async fn in_session<T>(&self, work: impl AsyncFnOnce(&Meta) -> T) -> Option<T> {
        let host = self.simulation.host();
        let meta = Meta::join(&host, self.tool()).await;
        let outcome = tokio::select! {
            biased;
            _ = meta.ended() => return None,
            outcome = work(&meta) => outcome,
        };
        host.spawn(meta.leave()).detach();
        Some(outcome)
    }

    /// Does what `weir upgrade` does, and says whether that is known to be accepted. `job` must fit if it `drops` those.
    pub(crate) async fn upgrade(&self, job: Job, drops: BTreeSet<String>) -> bool {
        self.in_session(async |meta| self.upgrade_in(meta, job, drops).await).await.unwrap_or(false)
    }

    /// The same in a session, for the job that `meta` is for.
    pub(crate) async fn upgrade_in(&self, meta: &Meta, job: Job, drops: BTreeSet<String>) -> bool {
        let file = Program { drops, ..self.programs.add(job.clone()) };
        let mut tool = self.environments()(&self.simulation.host(), meta.clone());
        tool.settings.program.digest = Some(file.digest.clone());
        let outcome = stored::upgrade(meta, &file, async || stored::check_fit(&tool, &job, &file.drops).await).await;
        if let Err(error) = &outcome {
            reached("upgrade-cannot-be-checked");
            assert!(!format!("{error:#}").contains("cannot carry on"), "a program that fits is refused: {error:#}");
        }
        outcome.is_ok()
    }

    pub(crate) fn observer(&self) -> Rc<Voters> {
        self.observer.borrow().clone()
    }

    /// What the job's coordinator has to say, if there is one and it answers within a second.
    pub async fn report(&self) -> Option<JobReport> {
        let address = self.query(CurrentCoordinator).await?.address?;
        inspect(&self.simulation.host(), self.id.realm(), address, Duration::from_secs(1)).await
    }

    /// The voter that leads, if one says so soon.
    pub async fn leading_voter(&self) -> Option<Process> {
        let statuses = self.observer().status(STATUS_LIMIT).await;
        let slot = statuses.iter().position(|status| status.as_ref().is_some_and(|status| status.is_leader))?;
        Some(self.voter(slot).process("meta"))
    }

    /// The machine that was last heard to have the vote in `slot`.
    pub fn voter(&self, slot: usize) -> Machine {
        let membership = self.observer().membership();
        let successor = self.machines.iter().find(|machine| membership.slot_of(machine.name()) == Some(slot));
        successor.unwrap_or(&self.machines[slot]).clone()
    }

    pub(crate) fn zone_of(&self, machine: &Machine) -> usize {
        let number = self.machines.iter().position(|other| other.name() == machine.name());
        number.expect("the machine is in the cluster") % self.shape.zones
    }

    /// Which run each process is in, if it is running.
    pub(crate) fn runs(&self) -> Vec<Option<u64>> {
        self.processes().map(|process| process.is_running().then(|| process.starts())).collect()
    }

    /// Whether no copy is missing and no voter is catching up, as `weir status` would say soon.
    pub(crate) async fn is_whole(&self) -> bool {
        // Until a store has begun a new session, the catalog still believes in its old disk.
        let has_joined = |store: Process| self.joined.borrow().get(&store.to_string()) == Some(&store.starts());
        let runs = self.runs();
        let members = Vec::from_iter(self.machines.iter().filter(|machine| !self.is_waiting(machine)));
        if runs.contains(&None) || !members.iter().all(|machine| has_joined(machine.process("store"))) {
            return false;
        }
        let voters = self.observer().status(STATUS_LIMIT).await;
        let Ok(health) = self.simulation.host().timeout(STATUS_LIMIT, self.query(Census)).await else { return false };
        tracing::debug!("{health:?}");
        voters.iter().all(|status| status.as_ref().is_some_and(|status| !status.is_catching_up))
            && (health.missing_copies, health.ready_stores) == (0, members.len())
            && self.runs() == runs
    }

    /// Whether the log has any records, although it is set to keep them only for seconds. Billing keeps its terms for ever.
    pub(crate) async fn has_overdue_records(&self) -> bool {
        let retention = self.query(ReadSettings).await.expect("the cluster was founded").log.retention;
        if retention.age_ms >= 60_000 {
            return false;
        }
        let (layout, bounds) = self.query(Survey).await;
        let is_kept =
            |id| matches!(layout.name_of(weir_catalog::log::PartitionId(id)), Some(("contracts" | "prices", _)));
        bounds.iter().zip(0..).any(|(bounds, id)| bounds.start < bounds.end && !is_kept(id))
    }

    pub(crate) fn mark_of_store(&self, machine: &Machine) -> String {
        weir_meta::mark_of_store(self.id, machine.name())
    }

    /// Whether each store's folder holds no file but those that the catalog lists for it, and one bookmark.
    pub(crate) async fn is_tidy(&self) -> bool {
        for machine in &self.machines {
            let files = machine.process("store").disk().files();
            let copies = self.query(ListCopies { machine: machine.name().to_owned() }).await;
            let mark = self.mark_of_store(machine);
            let is_listed = |name: &str| copies.iter().any(|(copy, _)| weir_store::file_name(&mark, *copy) == name);
            let bookmark = files.iter().map(|(name, _)| name).find(|name| weir_meta::is_bookmark(name));
            if let Some((orphan, _)) = files.iter().find(|(name, _)| !is_listed(name) && Some(name) != bookmark) {
                tracing::info!("{} has the orphan {orphan}", machine.name());
                return false;
            }
        }
        true
    }
}

fn addresses(machines: &[Machine], port: u16) -> Vec<Address> {
    machines.iter().map(|machine| machine.address(port)).collect()
}
