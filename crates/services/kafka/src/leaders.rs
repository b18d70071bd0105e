//! Who really leads a partition of Apache Kafka.
//!
//! A broker that is cut off from its controller never hears that it was replaced. It goes on naming itself as the
//! leader, and tells readers that nothing is new. But its successor is one of the partition's replicas, and knows. So a
//! leader is *confirmed* when every replica that it believes to be up has been asked, and none knows of a later one.
//!
//! Weir's own brokers give no leader epochs. They confirm their lead themselves, with the catalog.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use weir_runtime::Address;

use crate::client::describing;
use crate::{Client, Connection, Error, Metadata, TopicId, TopicPartition, Versioned};

/// Numbers a partition's leaders. It grows with every election.
pub type LeaderEpoch = i32;

/// How long a replica may take to say who leads.
pub(crate) const WITNESS_PATIENCE: Duration = Duration::from_secs(3);

/// What a client has learned about leaders, from all the brokers that it has asked.
#[derive(Default)]
pub(crate) struct Leaders {
    newest: RefCell<BTreeMap<(TopicId, i32), Election>>,
    /// Those that were [short of replicas](Metadata::short_of_replicas) when their leaders were last confirmed.
    short_of_replicas: RefCell<BTreeSet<TopicPartition>>,
    /// The question is asked every few seconds, which is too often to log in each time.
    connections: RefCell<BTreeMap<Address, Connection>>,
}

#[derive(Clone)]
struct Election {
    epoch: LeaderEpoch,
    leader: Option<Address>,
}

/// What each broker that was asked has said, if it answered.
type Answers = BTreeMap<Address, Option<Metadata>>;

impl Leaders {
    /// The newest epoch heard of.
    pub fn epoch(&self, topic: TopicId, partition: i32) -> Option<LeaderEpoch> {
        Some(self.newest.borrow().get(&(topic, partition))?.epoch)
    }

    pub fn lacks_replicas(&self, partition: &TopicPartition) -> bool {
        self.short_of_replicas.borrow().contains(partition)
    }

    /// Learns from `metadata`, and puts right whatever is known to be out of date in it.
    pub fn reconcile(&self, metadata: &mut Metadata) {
        let mut newest = self.newest.borrow_mut();
        for (topic, leaders) in &mut metadata.leaders {
            let (Some(&id), Some(epochs)) = (metadata.ids.get(topic), metadata.epochs.get_mut(topic)) else { continue };
            for (number, (leader, epoch)) in (0..).zip(leaders.iter_mut().zip(epochs)).filter(|(_, it)| *it.1 >= 0) {
                match newest.get(&(id, number)).filter(|known| known.epoch > *epoch) {
                    Some(known) => (*epoch, *leader) = (known.epoch, known.leader.clone()),
                    None => _ = newest.insert((id, number), Election { epoch: *epoch, leader: leader.clone() }),
                }
            }
        }
    }
}

impl Client {
    /// For each of `partitions`, the epoch of its leader, if that is confirmed as of the moment of this call.
    pub(crate) async fn confirm_leaders(&self, partitions: &[&TopicPartition]) -> Vec<Option<LeaderEpoch>> {
        let topics = Vec::from_iter(partitions.iter().map(|it| it.topic.as_str()).collect::<BTreeSet<_>>());
        let replicas = |answer: &Metadata| partitions.iter().flat_map(|key| answer.replicas(key)).cloned().collect();
        let answers = self.ask_around(&topics, replicas).await;
        for (broker, answer) in &answers {
            answer.iter().for_each(|answer| self.leaders.reconcile(&mut answer.clone()));
            // Other questions, such as how many partitions there are, must not go to a broker that hears no news.
            if answer.as_ref().is_none_or(|own| answers.values().flatten().any(|other| is_ahead(other, own))) {
                self.suspect(broker);
            }
        }
        let mut short = self.leaders.short_of_replicas.borrow_mut();
        short.retain(|partition| !topics.contains(&partition.topic.as_str()));
        short.extend(answers.values().flatten().flat_map(|answer| answer.short_of_replicas.iter().cloned()));
        let confirm = |partition: &&TopicPartition| {
            let (id, election) = confirmed(&answers, partition)?;
            // This overrules a higher epoch, which a cluster that was restored from a backup will never show again.
            self.leaders.newest.borrow_mut().insert((id, partition.partition), election.clone());
            Some(election.epoch)
        };
        partitions.iter().map(confirm).collect()
    }

    /// What the broker says that knows of the most partitions of `topic`. It waits until all that are up have answered.
    ///
    /// News of a partition reaches the brokers one by one. But its leader has it before it takes a record.
    pub async fn fullest_metadata(&self, topic: &str) -> Result<Metadata, Error> {
        self.retry(async |_| {
            let answers = self.ask_around(&[topic], |answer| answer.brokers.clone()).await;
            let silent = Vec::from_iter(answers.iter().filter(|(_, answer)| answer.is_none()).map(|it| it.0.clone()));
            silent.iter().for_each(|broker| self.suspect(broker));
            if let Some(broker) = silent.first() {
                return Err(Error::unanswered(format_args!("the broker at {broker} is silent")));
            }
            let fullest = answers.into_values().flatten().max_by_key(|answer| answer.leaders.get(topic).map(Vec::len));
            Ok(fullest.expect("one broker is always asked"))
        })
        .await
    }

    /// Asks one broker about `topics`, and then each that any answer `names`.
    async fn ask_around(&self, topics: &[&str], names: impl Fn(&Metadata) -> Vec<Address>) -> Answers {
        let (mut answers, mut unasked) = (Answers::new(), BTreeSet::from([self.first_choice()]));
        while !unasked.is_empty() {
            let ask = async |broker: Address| {
                let answer = self.within(&broker, WITNESS_PATIENCE, self.describe_through(&broker, topics)).await;
                (broker, answer.ok())
            };
            answers.extend(join_all(unasked.into_iter().map(ask)).await);
            let named = answers.values().flatten().flat_map(&names);
            unasked = named.filter(|broker| !answers.contains_key(broker)).collect();
        }
        answers
    }

    /// Like [`Client::ask`], over a connection that is kept.
    pub(crate) async fn ask_often<R: Versioned>(
        &self,
        broker: &Address,
        request: &R,
        limit: Duration,
    ) -> Result<R::Response, Error> {
        let call = async |connection| self.call_and_keep(broker, connection, request).await;
        let kept = self.leaders.connections.borrow_mut().remove(broker);
        if let Some(kept) = kept
            && let Ok(response) = self.within(broker, limit, call(kept)).await
        {
            return Ok(response);
        }
        self.talk(broker, limit, call).await
    }

    async fn call_and_keep<R: Versioned>(
        &self,
        broker: &Address,
        mut connection: Connection,
        request: &R,
    ) -> Result<R::Response, Error> {
        let response = connection.call(request).await?;
        self.leaders.connections.borrow_mut().insert(broker.clone(), connection);
        Ok(response)
    }

    async fn describe_through(&self, broker: &Address, topics: &[&str]) -> Result<Metadata, Error> {
        let kept = self.leaders.connections.borrow_mut().remove(broker);
        let call =
            async |connection| Metadata::read(self.call_and_keep(broker, connection, &describing(topics)).await?);
        // A broker closes connections that are idle.
        if let Some(kept) = kept
            && let Ok(metadata) = call(kept).await
        {
            return Ok(metadata);
        }
        call(self.connect(broker).await?).await
    }
}

fn confirmed(answers: &Answers, partition: &TopicPartition) -> Option<(TopicId, Election)> {
    let answer_of = |broker| answers.get(broker)?.as_ref();
    let newest = answers.values().flatten().max_by_key(|answer| answer.epoch(partition))?;
    let (epoch, leader) = (newest.epoch(partition)?, newest.leader(partition)?);
    let own = answer_of(leader).filter(|own| own.epoch(partition) == Some(epoch))?;
    own.replicas(partition).iter().all(|replica| answer_of(replica).is_some()).then_some(())?;
    Some((*own.ids.get(&partition.topic)?, Election { epoch, leader: Some(leader.clone()) }))
}

/// Whether `one` knows of a partition or an election that `other` does not.
fn is_ahead(one: &Metadata, other: &Metadata) -> bool {
    one.epochs.iter().any(|(topic, epochs)| {
        let others = other.epochs.get(topic).map_or(&[][..], Vec::as_slice);
        epochs.iter().enumerate().any(|(number, epoch)| Some(epoch) > others.get(number))
    })
}
