//! Tests a job without starting any process.
//!
//! The job runs on the real engine, log and ledger, inside the simulator: on one thread, in virtual time, with
//! no sockets and no files. A test takes milliseconds, always goes the same way, and may crash machines.
//!
//! ```
//! # use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
//! # struct Length(i64);
//! # impl Row for Length {
//! #     fn schema() -> TableSchema {
//! #         TableSchema::new("lengths").column("bytes", ColumnType::BigInt)
//! #     }
//! #     fn write(&self, cells: &mut Cells) {
//! #         cells.integer(self.0);
//! #     }
//! # }
//! fn lengths(pipeline: &weir::Pipeline) {
//!     weir::log::read(pipeline, "lines", |record| Length(record.value.map_or(0, |value| value.len() as i64)))
//!         .write_to(Ledger::new(pipeline).table());
//! }
//!
//! weir_testing::run(lengths, async |cluster| {
//!     cluster.send("lines", "a key", "hello").await;
//!     cluster.crash_a_machine();
//!     assert_eq!(cluster.rows("lengths").await, ["5"]);
//! });
//! ```

mod changes;
pub mod conformance;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir::{Epoch, Job, Launch, Pipeline, Settings};
use weir_catalog::job::{CurrentCoordinator, ReadDiary};
pub use weir_catalog::log::Retention;
use weir_catalog::sessions::Role;
use weir_engine::report::{JobReport, inspect};
use weir_kafka::{Client, Producer, ProducerSettings, Receipt};
use weir_ledger::{ColumnType, Reader, Scan, Snapshot, Value};
use weir_log::SimulatedBrokers;
use weir_simulator::{Machine, Simulation};
use weir_store::SimulatedCluster;

use self::changes::Programs;

const MACHINES: usize = 5;
const COORDINATOR_PORT: u16 = 7100;
const FIRST_WORKER_PORT: u16 = 7200;
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

/// Runs `test` against a new cluster of five machines with one worker each, which runs the job `lay_out`.
///
/// # Panics
/// If the job's own code has failed, even if it went on afterwards, unless the test [expects that](TestCluster::expect_failures).
pub fn run(lay_out: impl Fn(&Pipeline) + 'static, test: impl AsyncFnOnce(&TestCluster) + 'static) {
    run_with(usual_settings(), lay_out, test);
}

fn usual_settings() -> Settings {
    Settings { workers: MACHINES, interval: Duration::from_secs(1), partitions: 4, ..Settings::default() }
}

/// Like [`run`], with other settings.
///
/// ```
/// # fn job(pipeline: &weir::Pipeline) {
/// #     drop(weir::log::read(pipeline, "lines", |_| ()));
/// #     weir::ledger::Ledger::new(pipeline);
/// # }
/// let settings = weir::Settings { workers: 12, partitions: 3, ..weir::Settings::default() };
/// weir_testing::run_with(settings, job, async |cluster| {
///     cluster.send_all("lines", (0..100).map(|number| (number.to_string(), "hello"))).await;
///     let epoch = cluster.commit().await;
///     cluster.crash_a_machine();
///     assert!(cluster.epoch().await >= epoch);
/// });
/// ```
pub fn run_with(
    settings: Settings,
    lay_out: impl Fn(&Pipeline) + 'static,
    test: impl AsyncFnOnce(&TestCluster) + 'static,
) {
    run_with_retention(settings, Retention::default(), lay_out, test);
}

/// Like [`run_with`], on a log that keeps records only as `retention` says.
pub fn run_with_retention(
    settings: Settings,
    retention: Retention,
    lay_out: impl Fn(&Pipeline) + 'static,
    test: impl AsyncFnOnce(&TestCluster) + 'static,
) {
    weir_simulator::simulate(0, async move |simulation| {
        let cluster = TestCluster::start(simulation, settings, retention, Job::new(lay_out)).await;
        test(&cluster).await;
        cluster.assert_job_has_not_failed().await;
    });
}

/// A simulated cluster that runs a job.
pub struct TestCluster {
    simulation: Simulation,
    base: SimulatedCluster,
    programs: Rc<Programs>,
    settings: Settings,
    brokers: SimulatedBrokers,
    client: Client,
    reader: Reader,
    timestamp_ms: Cell<Option<i64>>,
    /// How far the machines' clocks have been set ahead of the simulator's.
    clocks_lead_ms: Cell<i64>,
    /// For each topic and partition, the offset after the last record that was sent.
    sent: Rc<RefCell<BTreeMap<(String, i64), i64>>>,
    crashes: Cell<usize>,
    expects_failures: Cell<bool>,
}

impl TestCluster {
    /// The cluster of [`run`] in a simulation of the caller's, for a test under many seeds.
    pub async fn on(simulation: Simulation, lay_out: impl Fn(&Pipeline) + 'static) -> TestCluster {
        TestCluster::on_with(simulation, usual_settings(), lay_out).await
    }

    /// Like [`TestCluster::on`], with other settings.
    pub async fn on_with(
        simulation: Simulation,
        settings: Settings,
        lay_out: impl Fn(&Pipeline) + 'static,
    ) -> TestCluster {
        TestCluster::start(simulation, settings, Retention::default(), Job::new(lay_out)).await
    }

    async fn start(simulation: Simulation, settings: Settings, retention: Retention, job: Job) -> TestCluster {
        let base = SimulatedCluster::start(&simulation, MACHINES).await;
        let mut shared = settings.to_catalog(&Default::default());
        shared.log.retention = retention;
        base.found(shared).await;
        let brokers = SimulatedBrokers::start(&simulation, &base.voters, &base.machines, |_| {});
        let cluster = TestCluster {
            client: Client::new(&simulation.host(), brokers.addresses()).signing_for(base.meta.realm()),
            reader: Reader::new(simulation.host(), base.meta.clone(), base.store.clone()),
            programs: Programs::beginning_with(job),
            settings: settings.clone(),
            timestamp_ms: Cell::new(None),
            clocks_lead_ms: Cell::new(0),
            sent: Rc::default(),
            crashes: Cell::new(0),
            expects_failures: Cell::new(false),
            simulation,
            base,
            brokers,
        };
        for machine in cluster.machines() {
            cluster.launch(machine, Role::Coordinator, 0, COORDINATOR_PORT);
        }
        for (index, machine) in cluster.machines().iter().cycle().take(settings.workers).enumerate() {
            cluster.launch(machine, Role::Worker, index as u32, FIRST_WORKER_PORT + index as u16);
        }
        cluster
    }

    /// Sets the timestamp of the records that are sent from now on. Until then it is the simulator's wall clock.
    ///
    /// The log refuses one that is over an hour ahead of the machines' clocks. To get there, use [`TestCluster::set_time_ms`].
    pub fn set_timestamp_ms(&self, timestamp_ms: i64) {
        self.timestamp_ms.set(Some(timestamp_ms));
    }

    /// Like [`TestCluster::set_timestamp_ms`], and also sets all machines' clocks, which then run on. They begin at the
    /// start of 2027. No watermark passes them. The horizon of a `dedup_by` ignores the jump: to pass that, sleep.
    pub fn set_time_ms(&self, time_ms: i64) {
        let lead_ms = time_ms - self.simulation.host().wall_clock_ms();
        let jump_ms = lead_ms - self.clocks_lead_ms.replace(lead_ms);
        self.machines().iter().for_each(|machine| machine.jump_clock(jump_ms));
        self.set_timestamp_ms(time_ms);
    }

    /// Appends one record to `topic`, and returns when the log has acknowledged it.
    pub async fn send(&self, topic: &str, key: &str, value: impl AsRef<[u8]>) {
        self.send_all(topic, [(key, value)]).await;
    }

    /// Like [`TestCluster::send`] for each pair of key and value, in order.
    pub async fn send_all(&self, topic: &str, records: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) {
        let partitions = self.settings.partitions as i32;
        self.client.create_topic(topic, partitions).await.expect("the topic can be created");
        let sent = self.sent.clone();
        let note = move |Receipt { partition, tags, outcome }: Receipt<'_>| {
            let end = outcome.expect("the log takes the record") + tags.len() as i64;
            sent.borrow_mut().insert((partition.topic.clone(), partition.partition.into()), end);
        };
        let producer = Producer::new(&self.client, ProducerSettings::default(), &[topic], note).await;
        let producer = producer.expect("the topic exists");
        let topic = producer.topic(topic).expect("the producer was made for it");
        let timestamp_ms = self.timestamp_ms.get().unwrap_or_else(|| self.simulation.host().wall_clock_ms());
        for (key, value) in records {
            producer.send(topic, timestamp_ms, Some(key.as_ref()), Some(value.as_ref()), 0).await;
        }
        producer.flush().await.expect("the log takes the records");
    }

    /// Waits for an epoch that covers all that was sent, and gives its number.
    ///
    /// # Panics
    /// If there is none within a simulated minute. The message says what holds the job up. Or if the job has failed by
    /// its own fault: a job can commit between two failures, and still never write what it should.
    pub async fn commit(&self) -> Epoch {
        self.covering_snapshot().await.epoch()
    }

    /// Waits like [`TestCluster::commit`], and gives the table's rows in order of their values.
    ///
    /// Each row is its values with spaces between them, as `psql` would show them, without the column `epoch`.
    pub async fn rows(&self, table: &str) -> Vec<String> {
        let snapshot = self.covering_snapshot().await;
        let relation = snapshot.relation(table).expect("the table exists");
        let columns: Vec<usize> = (0..relation.columns.len()).filter(|&it| it != relation.epoch_column).collect();
        let rows = snapshot.rows(&Scan::of(table)).await.expect("the table can be read");
        let show = |row: &Vec<Value>| columns.iter().map(|&it| show(&row[it], relation.columns[it].kind)).collect();
        let mut rows: Vec<String> = rows.iter().map(show).map(|cells: Vec<String>| cells.join(" ")).collect();
        rows.sort();
        rows
    }

    /// The newest visible epoch, without waiting for another.
    pub async fn epoch(&self) -> Epoch {
        self.reader.snapshot().await.epoch()
    }

    /// Cuts one machine's power, and restores it five seconds later. Each call takes the next machine.
    pub fn crash_a_machine(&self) {
        let machine = self.machines()[self.crashes.replace(self.crashes.get() + 1) % MACHINES].clone();
        machine.cut_power();
        let outage = self.simulation.host().sleep(Duration::from_secs(5));
        self.simulation.host().spawn(async move { (outage.await, machine.start()) }).detach();
    }

    /// Lets the job's own code fail without failing the test. [`TestCluster::report`] lists the failures.
    pub fn expect_failures(&self) {
        self.expects_failures.set(true);
    }

    /// What the coordinator says of the job, if one leads.
    pub async fn report(&self) -> Option<JobReport> {
        let address = self.base.query(CurrentCoordinator).await?.address?;
        inspect(&self.simulation.host(), self.base.meta.realm(), address, Duration::from_secs(1)).await
    }

    /// A client of the log.
    pub fn log(&self) -> &Client {
        &self.client
    }

    /// The simulator, for sleeping and for faults of any kind.
    pub fn simulation(&self) -> &Simulation {
        &self.simulation
    }

    /// The machines. Their processes are named by role and index, such as `worker-3`.
    pub fn machines(&self) -> &[Machine] {
        &self.base.machines
    }

    fn launch(&self, machine: &Machine, role: Role, index: u32, port: u16) {
        let programs = self.programs.clone();
        let identity = self.base.voters.identity(machine, role, index, Some(port));
        let launch = Launch {
            identity,
            kafka: self.brokers.addresses(),
            workers: self.settings.workers,
            program: Default::default(),
            credentials: None,
        };
        machine.run(&format!("{role}-{index}"), async move |host| programs.run(launch.clone(), host).await);
    }

    async fn covering_snapshot(&self) -> Snapshot {
        let covering = async {
            loop {
                let snapshot = self.reader.snapshot().await;
                if snapshot.epoch() > Epoch(0) && self.covers_all(&snapshot).await {
                    return snapshot;
                }
                self.simulation.sleep(POLL).await;
            }
        };
        match self.simulation.host().timeout(PATIENCE, covering).await {
            Ok(snapshot) => {
                self.assert_job_has_not_failed().await;
                snapshot
            }
            Err(_) => panic!("no epoch covers the input: {:?}", self.report().await.and_then(|report| report.problem)),
        }
    }

    async fn assert_job_has_not_failed(&self) {
        if self.expects_failures.get() {
            return;
        }
        let recoveries = async {
            match self.report().await {
                Some(report) => report.recoveries,
                None => self.base.query(ReadDiary).await.recoveries,
            }
        };
        // A test may end with the voters out of reach.
        let recoveries = self.simulation.host().timeout(PATIENCE, recoveries).await.unwrap_or_default();
        if let Some(failure) = recoveries.iter().find(|it| it.failed_release.is_some()) {
            panic!("the job has failed: {}", failure.cause);
        }
    }

    async fn covers_all(&self, snapshot: &Snapshot) -> bool {
        let columns = &snapshot.relation("epoch_offsets").expect("it is built in").columns;
        let place = |name| columns.iter().position(|column| column.name == name).expect("it has this column");
        let projection = Some(["topic", "log_partition", "next_offset"].map(place).to_vec());
        let rows = snapshot.rows(&Scan { projection, ..Scan::of("epoch_offsets") }).await.expect("it can be read");
        self.sent.borrow().iter().all(|((topic, partition), end)| {
            rows.iter().any(|row| {
                matches!(&row[..], [Value::String(name), Value::Integer(number), Value::Integer(next)]
                    if name == topic.as_bytes() && number == partition && next >= end)
            })
        })
    }
}

fn show(value: &Value, kind: ColumnType) -> String {
    match (value, kind) {
        (Value::Null, _) => "NULL".to_owned(),
        (Value::Numeric(units), ColumnType::Numeric { scale: scale @ 1.. }) => {
            let digits = format!("{:0width$}", units.unsigned_abs(), width = usize::from(scale) + 1);
            let (whole, fraction) = digits.split_at(digits.len() - usize::from(scale));
            format!("{}{whole}.{fraction}", if *units < 0 { "-" } else { "" })
        }
        (Value::Numeric(number), _) => number.to_string(),
        (Value::Integer(number), _) => number.to_string(),
        (Value::Double(number), _) => number.to_string(),
        (Value::Boolean(truth), _) => truth.to_string(),
        (Value::String(bytes), _) => String::from_utf8_lossy(bytes).into_owned(),
    }
}
