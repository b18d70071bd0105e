use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use futures::{StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DescribeConfigsRequest, MetadataRequest, MetadataResponse, TopicName,
    create_partitions_request::CreatePartitionsTopic, create_topics_request::CreatableTopic,
    describe_configs_request::DescribeConfigsResource, metadata_request::MetadataRequestTopic,
};
use kafka_protocol::protocol::StrBytes;
use weir_runtime::{Address, Host, Realm};

use crate::acquaintance::Acquaintance;
use crate::connection::Alias;
use crate::deployment::{ask_for_deployment, deployment_in};
use crate::leaders::Leaders;
use crate::security::Security;
use crate::{Connection, Error, ErrorCode, LeaderEpoch, OutsideKafka, TopicPartition, Versioned};

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A question that any broker can answer is also put to the next one after this long, and to a third at most.
const HEDGE: Duration = Duration::from_millis(200);
const MOST_ASKED: usize = 3;
/// For each step of one attempt at a question.
const SHORTEST_LIMIT: Duration = Duration::from_secs(1);
const LONGEST_LIMIT: Duration = Duration::from_secs(5);
/// A silence of 15 s is counted in ticks, so that time in which the thread was busy can be left out.
const SILENT_TICKS: u32 = 150;
const TICK: Duration = Duration::from_millis(100);

/// A handle on one Kafka cluster, for all that is not reading or writing records. Clones are cheap.
#[derive(Clone)]
pub struct Client {
    pub(crate) host: Host,
    /// Every broker heard of, with those that failed last at the back.
    brokers: Rc<RefCell<Vec<Address>>>,
    directory: Option<Rc<Directory>>,
    /// The id of the only Kafka cluster that it may talk to.
    cluster_id: Rc<OnceCell<String>>,
    /// Whose secret its brokers must know, and signs its commits of offsets.
    pub(crate) realm: Option<Realm>,
    /// How many questions in a row have had no answer, since the directory was last asked.
    unanswered: Rc<Cell<usize>>,
    /// How long the latest answer took.
    pub(crate) answer_time: Rc<Cell<Duration>>,
    security: Rc<Security>,
    alias: Option<Rc<Alias>>,
    /// Why the latest question is being asked again.
    setback: Rc<RefCell<Option<Error>>>,
    pub(crate) leaders: Rc<Leaders>,
    /// Only for an outside cluster.
    pub(crate) acquaintance: Option<Rc<Acquaintance>>,
}

/// Lists the brokers without asking any of them.
type Directory = dyn Fn() -> LocalBoxFuture<'static, Vec<Address>>;

/// What a broker said about some topics.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metadata {
    /// The id of the broker's cluster.
    pub cluster_id: Option<String>,
    /// The brokers that are up.
    pub brokers: Vec<Address>,
    /// For each of the topics that exists, the leader of each partition, if it has one.
    pub leaders: BTreeMap<String, Vec<Option<Address>>>,
    /// The ids of those that have one. Weir's log gave none before 0.4.0.
    pub ids: BTreeMap<String, TopicId>,
    /// For each partition of the topics that have an id, its leader's epoch, which grows with every election.
    pub epochs: BTreeMap<String, Vec<LeaderEpoch>>,
    /// For each partition of the same topics, the brokers that are up and have a replica.
    pub replicas: BTreeMap<String, Vec<Vec<Address>>>,
    /// The partitions that have at most half of their replicas in sync. Apache Kafka then usually refuses writes.
    pub short_of_replicas: BTreeSet<TopicPartition>,
}

/// Tells a topic from every other that has had its name.
pub type TopicId = uuid::Uuid;

impl Client {
    /// A client that finds the cluster through any of `bootstrap`. Panics if that is empty.
    pub fn new(host: &Host, mut bootstrap: Vec<Address>) -> Client {
        assert!(!bootstrap.is_empty(), "a Kafka client needs the address of a broker");
        let first = host.random() as usize % bootstrap.len();
        bootstrap.rotate_left(first);
        Client {
            host: host.clone(),
            brokers: Rc::new(RefCell::new(bootstrap)),
            directory: None,
            cluster_id: Rc::default(),
            realm: None,
            unanswered: Rc::default(),
            answer_time: Rc::default(),
            security: Rc::default(),
            alias: None,
            setback: Rc::default(),
            leaders: Rc::default(),
            acquaintance: None,
        }
    }

    /// A client of `kafka`. Its files are read only when it connects.
    pub fn outside(host: &Host, kafka: &OutsideKafka) -> Client {
        let security = Rc::new(Security::new(kafka));
        let acquaintance = Some(Rc::new(Acquaintance::new(kafka.brokers.clone())));
        Client { security, acquaintance, ..Client::new(host, kafka.brokers.clone()) }
    }

    /// Has the client ask `directory` for brokers whenever all that it knows have failed. They may have been replaced.
    pub fn with_directory(self, directory: impl Fn() -> LocalBoxFuture<'static, Vec<Address>> + 'static) -> Client {
        Client { directory: Some(Rc::new(directory)), ..self }
    }

    /// Has the client give `id` as its client id, and tell `on_request` of each request's broker and size.
    pub fn named(self, id: String, on_request: impl Fn(&Address, usize) + 'static) -> Client {
        let alias = Alias { id: StrBytes::from_string(id), on_request: Box::new(on_request) };
        Client { alias: Some(Rc::new(alias)), ..self }
    }

    /// Has the client take a broker of any cluster but `id` for one that is down. Another may have been given its port.
    pub fn only_of_cluster(self, id: &str) -> Client {
        Client { cluster_id: Rc::new(id.to_owned().into()), ..self }
    }

    /// Has the client and its clones [insist on](Client::only_of_cluster) the cluster that gave `metadata`, which is
    /// known to be the right one, unless they insist on one already.
    pub fn stay_with(&self, metadata: &Metadata) {
        metadata.cluster_id.iter().for_each(|id| _ = self.cluster_id.set(id.clone()));
    }

    /// Has the client share what `other` knows and learns of its cluster's id and brokers, but not of their leaders.
    pub fn sharing_brokers_with(self, other: &Client) -> Client {
        let (brokers, cluster_id) = (other.brokers.clone(), other.cluster_id.clone());
        Client { brokers, cluster_id, acquaintance: other.acquaintance.clone(), ..self }
    }

    /// Forgets every broker but `bootstrap`, and asks any of those next. The last that answered may be a stranger.
    pub fn start_over(&self, bootstrap: Vec<Address>) {
        self.brokers.swap(&Client::new(&self.host, bootstrap).brokers);
    }

    /// Has the client sign its commits of offsets, without which an open cluster does not let it move the job's hold.
    ///
    /// It then believes only brokers that prove to be of `realm`, since anybody can listen on the port of one that is down.
    pub fn signing_for(self, realm: Realm) -> Client {
        Client { realm: Some(realm), ..self }
    }

    /// What it does its I/O through.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The cluster that it [insists on](Client::only_of_cluster), if any.
    pub fn cluster_id(&self) -> Option<&str> {
        self.cluster_id.get().map(String::as_str)
    }

    /// Gives up on `question`, a call of this client, after `limit`, and then says why it kept failing.
    ///
    /// Outside brokers that have been seen to be slow get more.
    pub async fn at_most<T>(
        &self,
        limit: Duration,
        question: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let outcome = self.host.timeout(limit + self.allowance(), question).await;
        outcome.unwrap_or_else(|_| Err(self.latest_setback()))
    }

    /// Like [`Client::at_most`] with 15 s, for a thread that also runs operators. It hears no answer while they compute.
    pub(crate) async fn unless_silent<T>(&self, question: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let (mut question, mut ticks) = (std::pin::pin!(question), 0);
        while TICK * ticks < TICK * SILENT_TICKS + self.allowance() {
            let began = self.host.now();
            if let Ok(outcome) = self.host.timeout(TICK, &mut question).await {
                return outcome;
            }
            ticks += u32::from(self.host.now() - began < 2 * TICK);
        }
        Err(self.latest_setback())
    }

    fn latest_setback(&self) -> Error {
        self.setback.take().unwrap_or_else(|| Error::unanswered("it is silent"))
    }

    /// Asks who leads the partitions of `topics`.
    pub async fn metadata(&self, topics: &[&str]) -> Result<Metadata, Error> {
        let request = describing(topics);
        let mut metadata = self.retry(async |limit| Metadata::read(self.ask_any(&request, limit).await?)).await?;
        self.leaders.reconcile(&mut metadata);
        if let Some(acquaintance) = self.acquaintance.as_ref().filter(|_| self.cluster_id().is_some()) {
            acquaintance.note_listed(&metadata.brokers);
        }

        let mut known = self.brokers.borrow_mut();
        let new: Vec<_> = metadata.brokers.iter().filter(|broker| !known.contains(broker)).cloned().collect();
        known.extend(new);
        known.sort_by_key(|broker| !metadata.brokers.contains(broker));
        Ok(metadata)
    }

    /// How many partitions `topic` has.
    pub async fn partition_count(&self, topic: &str) -> Result<i32, Error> {
        let count = self.metadata(&[topic]).await?.leaders.get(topic).map(|leaders| leaders.len() as i32);
        count.ok_or_else(|| Error::UnknownTopic(topic.to_owned()))
    }

    /// Whether the settings of `topic` have it compacted now. Apache Kafka tells only users with `DescribeConfigs`.
    pub async fn is_compacted(&self, topic: &str) -> Result<bool, Error> {
        const TOPIC: i8 = 2;
        const POLICY: &str = "cleanup.policy";
        let wanted = DescribeConfigsResource::default()
            .with_resource_type(TOPIC)
            .with_resource_name(topic_name(topic).0)
            .with_configuration_keys(Some(vec![POLICY.into()]));
        let request = DescribeConfigsRequest::default().with_resources(vec![wanted]);
        let results = self.retry(async |limit| self.ask_any(&request, limit).await).await?.results;
        results.iter().try_for_each(|it| Error::check(it.error_code, format_args!("the settings of `{topic}`")))?;
        let mut policies = results.iter().flat_map(|it| &it.configs).filter(|it| it.name.as_str() == POLICY);
        Ok(policies.any(|it| it.value.as_deref().is_some_and(|policy| policy.contains("compact"))))
    }

    /// Creates `topic` unless it exists, and gives the number of partitions that it has.
    pub async fn create_topic(&self, topic: &str, partitions: i32) -> Result<i32, Error> {
        let wanted = CreatableTopic::default().with_name(topic_name(topic)).with_num_partitions(partitions);
        let request = CreateTopicsRequest::default().with_topics(vec![wanted.with_replication_factor(-1)]);
        self.retry(async |limit| {
            for result in self.ask_any(&request, limit).await?.topics {
                if result.error_code != ErrorCode::TopicAlreadyExists.code() {
                    let reason = result.error_message.map(|reason| format!(" ({reason})")).unwrap_or_default();
                    Error::check(result.error_code, format_args!("to create the topic `{topic}`{reason}"))?;
                }
            }
            // News of a topic takes a moment to reach all of Apache Kafka's brokers.
            self.partition_count(topic).await.map_err(Error::unanswered)
        })
        .await
    }

    /// Adds partitions to `topic` until it has at least `partitions`.
    pub async fn grow_topic(&self, topic: &str, partitions: i32) -> Result<(), Error> {
        let wanted = CreatePartitionsTopic::default().with_name(topic_name(topic)).with_count(partitions);
        let request = CreatePartitionsRequest::default().with_topics(vec![wanted.with_assignments(None)]);
        let request = request.with_timeout_ms(5000);
        while self.partition_count(topic).await? < partitions {
            let response = self.retry(async |limit| self.ask_any(&request, limit).await).await?;
            // An attempt whose answer was lost makes the next one fail, and news takes a moment to spread.
            self.host.sleep(RETRY_PAUSE).await;
            let code = response.results.first().map_or(0, |result| result.error_code);
            if let Err(error) = Error::check(code, format_args!("to add partitions to `{topic}`"))
                && !error.is_retriable()
                && self.partition_count(topic).await? < partitions
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Repeats `attempt` until it has a lasting outcome. Its time limit grows, in case the cluster is only slow.
    /// The next question does not have to learn that anew.
    pub(crate) async fn retry<T>(&self, attempt: impl AsyncFn(Duration) -> Result<T, Error>) -> Result<T, Error> {
        let mut limit = (2 * self.answer_time.get()).clamp(SHORTEST_LIMIT, LONGEST_LIMIT);
        loop {
            let began = self.host.now();
            match attempt(limit).await {
                Err(error) if error.is_retriable() => {
                    tracing::debug!(%error, "asking Kafka again");
                    self.setback.replace(Some(error));
                }
                outcome => {
                    self.answer_time.set(self.host.now() - began);
                    return outcome;
                }
            }
            let growth = if self.host.now() - began >= limit { limit / 2 } else { limit / 8 };
            self.host.sleep(limit / 10).await;
            limit = (limit + growth).min(LONGEST_LIMIT);
        }
    }

    /// Takes the first answer, so that a broker which has just fallen silent costs no timeout.
    pub(crate) async fn ask_any<R: Versioned>(&self, request: &R, limit: Duration) -> Result<R::Response, Error> {
        if self.unanswered.get() >= self.brokers.borrow().len() {
            self.unanswered.set(0);
            self.consult_directory(limit).await;
        }
        let mut unasked = Vec::from_iter(self.brokers.borrow().iter().take(MOST_ASKED).cloned()).into_iter();
        let ask = async |broker: Address| (self.ask(&broker, request, limit).await, broker);
        let mut asked = FuturesUnordered::new();
        loop {
            asked.extend(unasked.next().map(&ask));
            let Ok(Some((outcome, broker))) = self.host.timeout(HEDGE, asked.next()).await else { continue };
            self.unanswered.update(|count| if outcome.is_ok() { 0 } else { count + 1 });
            if outcome.is_ok() {
                self.brokers.borrow_mut().sort_by_key(|known| *known != broker);
            }
            if outcome.is_ok() || asked.is_empty() {
                return outcome;
            }
        }
    }

    /// Makes the brokers that only the directory knows, or that were recalled, the first choice.
    async fn consult_directory(&self, limit: Duration) {
        let mut listed = match &self.directory {
            Some(directory) => self.host.timeout(limit, directory()).await.unwrap_or_default(),
            None => self.acquaintance.as_ref().map(|it| it.listed()).unwrap_or_default(),
        };
        let mut known = self.brokers.borrow_mut();
        listed.retain(|broker| !known.contains(broker));
        known.splice(..0, listed);
    }

    /// Such requests are rare, so each has a connection of its own.
    pub(crate) async fn ask<R: Versioned>(
        &self,
        broker: &Address,
        request: &R,
        limit: Duration,
    ) -> Result<R::Response, Error> {
        self.talk(broker, limit, async |mut connection| connection.call(request).await).await
    }

    /// Each step has the whole `limit`. A broker that has just answered is not silent, and on slow links all of the
    /// steps together can take longer than any limit.
    pub(crate) async fn talk<T>(
        &self,
        broker: &Address,
        limit: Duration,
        work: impl AsyncFnOnce(Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let exchange = async {
            let connection = self.within(broker, limit, self.open(broker)).await?;
            let connection = self.within(broker, limit, self.check_cluster(broker, connection)).await?;
            self.within(broker, limit, work(connection)).await
        };
        exchange.await.inspect_err(|error| {
            self.security.note(error);
            self.suspect(broker);
        })
    }

    /// Opens a connection to `broker` as this client, with its id and its login.
    pub async fn connect(&self, broker: &Address) -> Result<Connection, Error> {
        self.check_cluster(broker, self.open(broker).await?).await
    }

    async fn open(&self, broker: &Address) -> Result<Connection, Error> {
        let mut connection = self.security.connect(&self.host, broker, self.realm).await?;
        connection.alias = self.alias.clone().map(|alias| (alias, broker.clone()));
        Ok(connection)
    }

    async fn check_cluster(&self, broker: &Address, mut connection: Connection) -> Result<Connection, Error> {
        let Some(wanted) = self.cluster_id() else { return Ok(connection) };
        let question = if self.realm.is_some() { ask_for_deployment(describing(&[])) } else { describing(&[]) };
        let answer = connection.call(&question).await?;
        if answer.cluster_id.as_deref() != Some(wanted)
            || self.realm.is_some_and(|realm| realm.deployment() != deployment_in(&answer))
        {
            tracing::warn!("the broker at {broker} is of another cluster, so nothing is read from it");
            return Err(Error::unanswered("the broker is of another cluster"));
        }
        Ok(connection)
    }

    /// The broker to ask what any broker can answer.
    pub(crate) fn first_choice(&self) -> Address {
        self.brokers.borrow()[0].clone()
    }

    /// The first choice among the brokers other than `avoided`.
    pub(crate) fn other_than(&self, avoided: &Address) -> Option<Address> {
        self.brokers.borrow().iter().find(|broker| *broker != avoided).cloned()
    }

    /// Waits until `broker` answers a trivial question, or refuses to for good.
    pub(crate) async fn reach(&self, broker: &Address) {
        let request = describing(&[]);
        while self.ask(broker, &request, Duration::from_secs(4)).await.is_err_and(|error| error.is_retriable()) {
            self.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// Makes `broker` the last choice for questions that any broker can answer.
    pub(crate) fn suspect(&self, broker: &Address) {
        self.brokers.borrow_mut().sort_by_key(|known| known == broker);
    }
}

impl Metadata {
    /// The broker that leads `partition`, if it exists and has a leader.
    pub fn leader(&self, partition: &TopicPartition) -> Option<&Address> {
        self.leaders.get(&partition.topic)?.get(partition.partition as usize)?.as_ref()
    }

    /// The epoch of that leader, if the broker gives one.
    pub(crate) fn epoch(&self, partition: &TopicPartition) -> Option<LeaderEpoch> {
        self.epochs.get(&partition.topic)?.get(partition.partition as usize).copied().filter(|&epoch| epoch >= 0)
    }

    pub(crate) fn replicas(&self, partition: &TopicPartition) -> &[Address] {
        self.replicas.get(&partition.topic).and_then(|all| all.get(partition.partition as usize)).map_or(&[], |it| it)
    }

    pub(crate) fn read(response: MetadataResponse) -> Result<Metadata, Error> {
        let mut brokers = BTreeMap::new();
        for broker in &response.brokers {
            brokers.insert(broker.node_id, broker_address(&broker.host, broker.port)?);
        }
        let Metadata { mut leaders, mut ids, mut epochs, mut replicas, mut short_of_replicas, .. } =
            Metadata::default();
        for mut topic in response.topics {
            let name = topic.name.unwrap_or_default().to_string();
            if topic.error_code != ErrorCode::UnknownTopicOrPartition.code() {
                Error::check(topic.error_code, format_args!("to describe the topic `{name}`"))?;
                topic.partitions.sort_by_key(|partition| partition.partition_index);
                let addresses = topic.partitions.iter().map(|partition| brokers.get(&partition.leader_id).cloned());
                if !topic.topic_id.is_nil() {
                    ids.insert(name.clone(), topic.topic_id);
                    epochs.insert(name.clone(), topic.partitions.iter().map(|it| it.leader_epoch).collect());
                    let up = |ids: &[_]| ids.iter().filter_map(|id| brokers.get(id)).cloned().collect();
                    replicas.insert(name.clone(), topic.partitions.iter().map(|it| up(&it.replica_nodes)).collect());
                    let short = topic.partitions.iter().filter(|it| 2 * it.isr_nodes.len() <= it.replica_nodes.len());
                    short_of_replicas.extend(short.map(|it| TopicPartition::new(&name, it.partition_index)));
                }
                leaders.insert(name, addresses.collect());
            }
        }
        let cluster_id = response.cluster_id.map(|id| id.to_string());
        let brokers = brokers.into_values().collect();
        Ok(Metadata { cluster_id, brokers, leaders, ids, epochs, replicas, short_of_replicas })
    }
}

pub(crate) fn describing(topics: &[&str]) -> MetadataRequest {
    let topics = topics.iter().map(|name| MetadataRequestTopic::default().with_name(Some(topic_name(name))));
    MetadataRequest::default().with_topics(Some(topics.collect())).with_allow_auto_topic_creation(false)
}

pub(crate) fn broker_address(host: &str, port: i32) -> Result<Address, Error> {
    Ok(Address::new(host, u16::try_from(port).map_err(Error::unanswered)?))
}

pub(crate) fn topic_name(name: &str) -> TopicName {
    TopicName(StrBytes::from_string(name.to_owned()))
}

/// Gathers neighbouring items of one topic, which is how requests list partitions.
pub(crate) fn by_topic<'a, T>(
    items: impl IntoIterator<Item = (&'a TopicPartition, T)>,
) -> impl Iterator<Item = (TopicName, Vec<T>)> {
    let mut topics: Vec<(TopicName, Vec<T>)> = Vec::new();
    for (partition, item) in items {
        match topics.last_mut() {
            Some((name, items)) if name.as_str() == partition.topic => items.push(item),
            _ => topics.push((topic_name(&partition.topic), vec![item])),
        }
    }
    topics.into_iter()
}
