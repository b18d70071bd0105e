//! A simulated cluster that runs one job in SQL after another.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use kafka_protocol::messages::{DeleteTopicsRequest, TopicName};
use weir::ask::Changes;
use weir::{Job, Pipeline, Settings};
use weir_catalog::job::{CancelStaged, Course, Epoch, JobRelease, ReadStaging, Staged, Successor};
use weir_dialect::SqlError;
use weir_engine::stored::{Lookup, look_up};
use weir_kafka::{BatchReader, Consumer, Position, Producer, TopicPartition, partition_for_key};
use weir_ledger::{Reader, Snapshot};
use weir_runtime::version::ClusterVersion;
use weir_simulator::Simulation;
use weir_sql::views::read_view;
use weir_sqljob::{Order, SqlJob};
use weir_testing::TestCluster;
use weir_views::Plan;

use crate::judge::{covered, lines};

pub const PARTITIONS: u32 = 3;
pub const PATIENCE: Duration = Duration::from_secs(300);

/// A key, and a value unless it is null.
pub type Record = (String, Option<String>);

pub struct Trial {
    pub cluster: TestCluster,
    reader: Reader,
    /// Unless the jobs choose for themselves.
    pub order: Cell<Option<Order>>,
    /// Whether upgrades are planned as at cluster version 2, and so keep a reserve. It runs on once the version is raised.
    pub keeps_reserves: Cell<bool>,
    /// The statements of each job, and its plan. The ledger shows the job `N` by an empty view, `job_N`.
    pub jobs: RefCell<Vec<(String, SqlJob)>>,
    /// The numbers of those whose upgrades were staged.
    pub staged: RefCell<Vec<usize>>,
    /// The newest epoch when the first of those was asked for.
    pub staged_after: Cell<Option<weir_ledger::Epoch>>,
    /// By topic and partition.
    pub sent: RefCell<BTreeMap<(String, i64), Vec<Record>>>,
    /// Where the next topic of each deleted name must begin.
    origins: RefCell<BTreeMap<String, usize>>,
}

pub fn settings() -> Settings {
    Settings { workers: 5, interval: Duration::from_secs(1), partitions: PARTITIONS, ..Settings::default() }
}

pub fn plan(statements: &str, earlier: &[(String, SqlJob)]) -> (String, SqlJob) {
    let statements = format!("{statements}; CREATE MATERIALIZED VIEW job_{} AS SELECT 1 AS one", earlier.len());
    let job = SqlJob::plan(&statements, earlier.last().map(|(_, job)| job), earlier.len() as u64).unwrap();
    (statements, SqlJob::load(&job.store()).unwrap())
}

/// What 0.3.0 would have stored of `job`, if its upgrade had dropped the expired records of these `topics`.
pub fn as_of_0_3_0(job: &SqlJob, topics: &[&str]) -> SqlJob {
    type Head = (Vec<u8>, BTreeMap<String, String>, u64, Vec<String>, Vec<String>);
    let stored = job.store();
    let (heading, text) = stored.split_once(':').unwrap();
    let bytes = zstd::decode_all(&BASE64_STANDARD.decode(text).unwrap()[..]).unwrap();
    let ((plan, names, names_made, views, _), rest): (Head, _) = postcard::take_from_bytes(&bytes).unwrap();
    let mut plan = Plan::from_bytes(&plan).unwrap();
    (plan.provenance, plan.readers) = (None, None);
    let bytes = [&postcard::to_stdvec(&(plan.to_bytes(), names, names_made, views, topics)).unwrap(), rest].concat();
    SqlJob::load(&format!("{heading}:{}", BASE64_STANDARD.encode(zstd::encode_all(&bytes[..], 0).unwrap()))).unwrap()
}

pub fn lay_out(job: SqlJob, order: Option<Order>) -> impl Fn(&Pipeline) {
    move |pipeline| order.map_or_else(|| job.lay_out(pipeline), |order| job.lay_out_by(order, pipeline))
}

impl Trial {
    pub async fn start(simulation: &Simulation, settings: Settings, statements: &str) -> Trial {
        let (statements, job) = plan(statements, &[]);
        Trial::running(simulation, settings, statements, job, None).await
    }

    pub async fn running(
        simulation: &Simulation,
        settings: Settings,
        statements: String,
        job: SqlJob,
        order: Option<Order>,
    ) -> Trial {
        let jobs = RefCell::new(vec![(statements, job.clone())]);
        let cluster = TestCluster::on_with(simulation.clone(), settings, lay_out(job, order)).await;
        let reader = Reader::new(simulation.host(), cluster.tool().meta, cluster.tool().store);
        let (keeps_reserves, staged, staged_after, sent, origins) = Default::default();
        let trial =
            Trial { cluster, reader, order: order.into(), keeps_reserves, jobs, staged, staged_after, sent, origins };
        trial.settle().await;
        trial
    }

    /// Returns once the new job has taken over.
    pub async fn upgrade(&self, statements: &str) -> Result<(), String> {
        self.upgrade_dropping(statements, "nothing").await
    }

    pub async fn upgrade_dropping(&self, statements: &str, dropped: &str) -> Result<(), String> {
        let revision = self.follow_switch().await;
        self.take_over(self.plan_next(statements, dropped).await?, dropped, Some(revision)).await
    }

    /// Says whether there was a staged upgrade to cancel. Returns once the old job has taken over.
    pub async fn cancel(&self) -> bool {
        if self.cluster.tool().meta.execute(CancelStaged).await.is_err() {
            return false;
        }
        let serving = self.jobs.borrow().last().unwrap().1.serving().clone();
        let statements = self.jobs.borrow().iter().find(|(_, job)| job.views() == serving.views()).unwrap().0.clone();
        self.await_takeover((statements, serving)).await;
        true
    }

    /// Brings the newest of its jobs up to date, and gives the revision of that.
    pub async fn follow_switch(&self) -> u64 {
        let (staging, mut jobs) = (self.cluster.tool().meta.query(ReadStaging).await, self.jobs.borrow_mut());
        let (_, newest) = jobs.last_mut().unwrap();
        if let Some(switched) = newest.switched().filter(|_| staging.staged.is_none()) {
            *newest = switched;
        }
        staging.revision
    }

    /// Upgrades as 0.3.0 did, and lets new views lack the expired records of `topic`.
    pub async fn upgrade_as_0_3_0(&self, statements: &str, topic: &str) -> Result<(), String> {
        self.follow_switch().await;
        let kept_reserves = self.keeps_reserves.replace(true);
        let planned = self.plan_next(statements, "nothing").await;
        self.keeps_reserves.set(kept_reserves);
        let (statements, job) = planned?;
        self.take_over((statements, as_of_0_3_0(&job, &[topic])), &format!("expired records of {topic}"), None).await
    }

    pub async fn plan_next(&self, statements: &str, dropped: &str) -> Result<(String, SqlJob), String> {
        let (statements, job) = plan(statements, &self.jobs.borrow());
        let (drops, (_, previous)) = ([dropped.to_owned()].into(), self.jobs.borrow().last().unwrap().clone());
        let mut job = job.dropping(Some(&previous), &drops).map_err(|error| error.to_string())?;
        if self.cluster.tool().meta.version() >= ClusterVersion::FOURTH && self.order.get() != Some(Order::Arrival) {
            job = job.renewing_watermarks(Some(&previous), self.jobs.borrow().len() as u64 + 1).unwrap();
        }
        if self.order.get() != Some(Order::Arrival) {
            let is_settled = self.cluster.tool().meta.query(JobRelease).await.next.is_none();
            let parts = self.look_up("the job's parts", "0").await.filter(|_| is_settled);
            let follow = if self.keeps_reserves.get() { SqlJob::inheriting } else { SqlJob::succeeding };
            let next = follow(job, &previous, parts.as_deref(), &drops).map_err(|error| error.to_string())?;
            job = SqlJob::load(&next.store()).unwrap();
        }
        Ok((statements, job))
    }

    pub async fn take_over(
        &self,
        (statements, job): (String, SqlJob),
        dropped: &str,
        revision: Option<u64>,
    ) -> Result<(), String> {
        let install = |job: &SqlJob, dropped| {
            self.cluster.install(Job::new(lay_out(job.clone(), self.order.get())), &[Changes::ANY_PART, dropped])
        };
        let alone = |job: &SqlJob| Successor { program: install(job, "nothing"), writes_topics: job.has_sinks() };
        let staged = job.switched().map(|new| Staged { forward: alone(&new), back: alone(job.serving()) });
        if staged.is_some() && self.staged_after.get().is_none() {
            self.staged_after.set(Some(self.cluster.tool().meta.query(weir_catalog::ledger::Head).await));
        }
        let (program, course) = (install(&job, dropped), revision.map(|revision| Course { revision, staged }));
        self.cluster.upgrade_on(&program, course.as_ref()).await.map_err(|error| format!("{error:#}"))?;
        self.await_takeover((statements, job)).await;
        Ok(())
    }

    async fn await_takeover(&self, job: (String, SqlJob)) {
        self.staged.borrow_mut().extend(job.1.switched().map(|_| self.jobs.borrow().len()));
        self.jobs.borrow_mut().push(job);
        self.until("the job is upgraded", async || self.cluster.tool().meta.query(JobRelease).await.next.is_none())
            .await;
    }

    /// The value that the latest checkpoint has, as JSON.
    pub async fn look_up(&self, state: &str, key: &str) -> Option<String> {
        let job = Job::new(lay_out(self.jobs.borrow().last().unwrap().1.clone(), self.order.get()));
        let lookup = Lookup { name: state.into(), key: key.into(), savepoint: None, most: 1 };
        let found = look_up(&self.cluster.tool(), &job, &lookup).await.ok()?;
        Some(found.states[0].entries.first()?.value.get().to_owned())
    }

    pub async fn send(&self, topic: &str, records: impl IntoIterator<Item = Record>) {
        let producer = Producer::new(self.cluster.log(), Default::default(), &[topic], |_| {}).await.unwrap();
        let (handle, now_ms) = (producer.topic(topic).unwrap(), self.cluster.simulation().host().wall_clock_ms());
        for (key, value) in records {
            let partition = partition_for_key(key.as_bytes(), PARTITIONS as i32);
            producer
                .send_to(handle, partition, now_ms, Some(key.as_bytes()), value.as_deref().map(str::as_bytes), 0)
                .await;
            self.sent.borrow_mut().entry((topic.to_owned(), partition.into())).or_default().push((key, value));
        }
        producer.flush().await.unwrap();
    }

    /// Gives the job the time to let go of it first.
    pub async fn delete_topic(&self, topic: &'static str) {
        let simulation = self.cluster.simulation();
        simulation.sleep(Duration::from_secs(30)).await;
        let broker = self.cluster.log().metadata(&[]).await.unwrap().brokers.remove(0);
        let deletion = DeleteTopicsRequest::default().with_topic_names(vec![TopicName(topic.into())]);
        let mut connection = weir_kafka::Connection::open(&simulation.host(), &broker).await.unwrap();
        assert_eq!(connection.call(&deletion.with_timeout_ms(30_000)).await.unwrap().responses[0].error_code, 0);
        let longest = self.sent.borrow_mut().extract_if(.., |(name, _), _| name == topic).map(|it| it.1.len()).max();
        *self.origins.borrow_mut().entry(topic.to_owned()).or_default() += longest.unwrap_or(0);
    }

    /// Stops or starts workers until there are so many.
    pub fn rescale(&self, count: usize) {
        for (place, machine) in self.cluster.machines().iter().enumerate() {
            match machine.process(&format!("worker-{place}")) {
                worker if place >= count => worker.stop(),
                worker if !worker.is_running() => worker.start(),
                _ => {}
            }
        }
    }

    pub async fn snapshot(&self) -> Snapshot {
        self.reader.snapshot().await
    }

    pub async fn until(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let wait = async {
            while !condition().await {
                self.cluster.simulation().sleep(Duration::from_millis(100)).await;
            }
        };
        if self.cluster.simulation().host().timeout(PATIENCE, wait).await.is_err() {
            panic!("waited in vain until {what}: {:?}", self.cluster.report().await.and_then(|report| report.problem));
        }
    }

    /// Waits for an epoch of the newest job that has all records, old and new.
    pub async fn settle(&self) -> Epoch {
        let marker =
            self.jobs.borrow().last().unwrap().1.views().iter().find(|it| it.starts_with("job_")).unwrap().clone();
        self.until("all is committed", async || {
            let snapshot = self.snapshot().await;
            let (has_caught_up, covered) = (read_view(&snapshot, &marker).await.is_ok(), covered(&snapshot).await);
            let origins = self.origins.borrow();
            let end = |topic: &String, sent: &Vec<Record>| origins.get(topic).unwrap_or(&0) + sent.len();
            has_caught_up
                && self.sent.borrow().iter().all(|(place, sent)| covered.get(place) == Some(&end(&place.0, sent)))
        })
        .await;
        self.follow_switch().await;
        self.cluster.commit().await
    }

    /// The rows of a view, once all is committed.
    pub async fn view(&self, name: &str) -> Result<Vec<String>, SqlError> {
        self.settle().await;
        view(&self.snapshot().await, name).await
    }

    /// All records of `topic`, partition by partition.
    pub async fn records(&self, topic: &str) -> Vec<Record> {
        let (client, mut reader, mut records) = (self.cluster.log(), BatchReader::default(), Vec::new());
        let partitions = Vec::from_iter((0..PARTITIONS as i32).map(|number| TopicPartition::new(topic, number)));
        let text = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap();
        // A recreated topic begins above 0, even in a partition that has no record.
        let ends = client.list_offsets(&partitions, Position::Latest).await.unwrap();
        let firsts = client.list_offsets(&partitions, Position::Earliest).await.unwrap();
        for ((partition, end), first) in partitions.iter().zip(ends).zip(firsts) {
            let mut next = if first == end { end } else { 0 };
            let mut consumer = Consumer::new(client, Default::default(), vec![(partition.clone(), 0)]);
            while next < end {
                let fetched = consumer.next().await.unwrap();
                next = fetched.next_offset;
                for batch in &fetched.batches {
                    let read = reader.records(batch, fetched.from_offset).unwrap();
                    records.extend(read.map(Result::unwrap).map(|it| (text(it.key.unwrap()), it.value.map(text))));
                }
            }
        }
        records
    }
}

/// Sorted, each with `|` between its values.
pub async fn view(snapshot: &Snapshot, name: &str) -> Result<Vec<String>, SqlError> {
    let mut rows = Vec::new();
    for batch in read_view(snapshot, name).await? {
        rows.extend(lines(&batch.columns()[..batch.schema().index_of("epoch").unwrap()]));
    }
    rows.sort();
    Ok(rows)
}
