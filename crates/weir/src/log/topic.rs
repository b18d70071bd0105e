//! Where a topic lives, and the coordinator's dealings with it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, bail};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::log::{ExpiredPeaks, Survey, check_topic_name};
use weir_engine::Environment;
use weir_engine::{Edition, Partitions};
use weir_kafka::{BatchReader, Client, Consumer, Error, Metadata, OutsideKafka, Position, TopicId, TopicPartition};
use weir_meta::Meta;
use weir_runtime::{Address, Host};

use super::Record;
use super::census::PARTITIONS_AT_ONCE;
use super::gaps::Gaps;

/// For how long an outside cluster may give no answer before the job says so. It keeps trying afterwards.
const PATIENCE: Duration = Duration::from_secs(15);

/// One topic as a [`Source`](crate::Source). A job gets it through [`read`](super::read).
pub struct Topic<Decode> {
    pub(super) client: Client,
    pub(super) name: String,
    home: Home,
    /// The one that readers insist on.
    pub(super) id: Cell<Option<TopicId>>,
    /// Those that the next reader goes on from.
    pub(super) fingerprints: Cell<BTreeMap<u32, String>>,
    /// The offsets that those go with, if that reader begins earlier.
    pub(super) read_before: Cell<BTreeMap<u32, i64>>,
    /// The only offsets that it may pass without their records, if it has been told.
    pub(super) excused: Cell<Option<BTreeMap<u32, Range<i64>>>>,
    /// Which of those it may pass, if not all.
    pub(super) census: Cell<Option<String>>,
    pub(super) witness_group: Option<String>,
    /// Where to ask which topic has the name, and by how much the log's clock and offsets have jumped.
    pub(super) catalog: Option<Meta>,
    /// How many bytes a second each reader may fetch, and by which clock.
    pub(super) read_rate: Option<(Host, u64)>,
    pub(super) decode: Rc<Decode>,
}

enum Home {
    /// With the number of partitions that the topic gets if it is created.
    BuiltIn { partitions: u32 },
    /// With the group that shows the job's progress, and the answer that gave the topic's identity.
    Outside { group: Option<String>, bootstrap: Vec<Address>, identified_by: Box<RefCell<Metadata>> },
}

impl<T, Decode: Fn(Record<'_>) -> T> Topic<Decode> {
    /// A topic of Weir's own log. If it does not exist, it is created with `partitions`.
    ///
    /// To hold it on an open cluster, `client` must [sign](Client::signing_for) for that cluster.
    pub fn built_in(client: Client, name: &str, partitions: u32, decode: Decode) -> Self {
        Topic::new(client, name, Home::BuiltIn { partitions }, decode)
    }

    /// A topic of Apache Kafka. It is never created: how durable it must be is for its owner to say.
    pub fn outside(host: &Host, kafka: &OutsideKafka, name: &str, decode: Decode) -> Self {
        let (group, bootstrap) = (kafka.group.clone(), kafka.brokers.clone());
        let home = Home::Outside { group, bootstrap, identified_by: Box::default() };
        Topic::new(Client::outside(host, kafka), name, home, decode)
    }

    /// Has readers commit to `group`, which nobody else may use. They then notice a restore of Apache Kafka from a
    /// backup even if all that they have read has been deleted since. They also use `GROUP-spare`.
    pub fn witnessed_by(self, group: String) -> Self {
        Topic { witness_group: Some(group), ..self }
    }

    /// For a reader that is not the job's, and so must not vouch for what that has read.
    #[doc(hidden)]
    pub fn without_witness(self) -> Self {
        Topic { witness_group: None, ..self }
    }

    /// Has it share with `client` what it knows of the brokers.
    pub(super) fn sharing_brokers_with(self, client: &Client) -> Self {
        Topic { client: self.client.sharing_brokers_with(client), ..self }
    }

    pub(super) fn in_job_of(self, Environment { host, meta, settings, .. }: &Environment) -> Self {
        Topic { catalog: Some(meta.clone()), read_rate: settings.read_rate.map(|rate| (host.clone(), rate)), ..self }
    }

    fn new(client: Client, name: &str, home: Home, decode: Decode) -> Self {
        let (id, fingerprints, read_before, excused, census, witness_group, catalog, read_rate) = Default::default();
        let (name, decode) = (name.to_owned(), Rc::new(decode));
        Topic {
            client,
            name,
            home,
            id,
            fingerprints,
            read_before,
            excused,
            census,
            witness_group,
            catalog,
            read_rate,
            decode,
        }
    }
}

impl<Decode> Topic<Decode> {
    pub(super) fn decoded_by<Other>(self, decode: Other) -> Topic<Other> {
        let Topic {
            client,
            name,
            home,
            id,
            fingerprints,
            read_before,
            excused,
            census,
            witness_group,
            catalog,
            read_rate,
            decode: _,
        } = self;
        let decode = Rc::new(decode);
        Topic {
            client,
            name,
            home,
            id,
            fingerprints,
            read_before,
            excused,
            census,
            witness_group,
            catalog,
            read_rate,
            decode,
        }
    }

    /// Says that the next reader's fingerprints go with `offsets`, though it may begin before them.
    #[doc(hidden)]
    pub fn read_again_up_to(&self, offsets: BTreeMap<u32, i64>) {
        self.read_before.set(offsets);
    }

    /// Without the catalog, a gap in Weir's own log cannot be told from the jump of a restore.
    pub(super) fn gaps(&self, excused: BTreeMap<u32, Range<i64>>) -> Option<Gaps> {
        let can_tell = !self.is_built_in() || self.catalog.is_some();
        let recount = self.census.take().map(|census| self.recount(&census));
        can_tell.then(|| Gaps { topic: self.name.clone(), excused, catalog: self.catalog.clone(), recount })
    }

    pub(super) fn locate<T: Copy>(&self, by_number: &BTreeMap<u32, T>) -> Vec<(TopicPartition, T)> {
        by_number.iter().map(|(&number, &value)| (TopicPartition::new(&self.name, number as i32), value)).collect()
    }

    fn hold(&self) -> String {
        self.catalog.as_ref().map(Meta::job).unwrap_or_default().hold()
    }

    pub(super) fn is_built_in(&self) -> bool {
        matches!(self.home, Home::BuiltIn { .. })
    }

    pub(super) fn has_sound_times(&self) -> bool {
        self.is_built_in() || weir_runtime::faults::planted("kafkas-clock-is-believed")
    }

    /// The offset after all that has expired in each partition. Unlike [`Partitions::start`], this holds nothing.
    #[doc(hidden)]
    pub async fn earliest(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        self.list(&self.beginnings().await?, Position::AfterExpired).await
    }

    /// In each partition, the offset of the first committed record whose timestamp is at least `time_ms`, or else the end.
    #[doc(hidden)]
    pub async fn offsets_at(&self, time_ms: i64) -> anyhow::Result<BTreeMap<u32, i64>> {
        // Asking for the ends first passes no record that comes in between.
        let mut offsets = self.list(&self.beginnings().await?, Position::Latest).await?;
        let found = self.list(&offsets, Position::Timestamp(time_ms)).await?;
        offsets.extend(found.into_iter().filter(|(_, offset)| *offset >= 0));
        if self.is_built_in() {
            return Ok(offsets);
        }
        // Apache Kafka's search stops at an open transaction, and also finds markers and aborted records. So it only tells
        // where to begin to read.
        let ends = self.list(&offsets, Position::End).await?;
        let searches = stream::iter(offsets)
            .map(async |(number, from)| Ok((number, self.read_until(time_ms, number, from..ends[&number]).await?)));
        searches.buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await
    }

    /// The first of these `offsets` with a committed record whose timestamp is at least `time_ms`, or else their end.
    /// It waits for transactions that are open before that.
    async fn read_until(&self, time_ms: i64, partition: u32, offsets: Range<i64>) -> anyhow::Result<i64> {
        let (mut next, mut reader) = (offsets.start, BatchReader::default());
        let mut consumer =
            Consumer::new(&self.client, self.consumer_settings(), self.locate(&[(partition, next)].into()));
        while next < offsets.end {
            let fetched = consumer.next().await?;
            for batch in &fetched.batches {
                for record in reader.records(batch, fetched.from_offset)? {
                    let weir_kafka::Record { offset, timestamp, .. } = record?;
                    if timestamp >= time_ms {
                        return Ok(offset.min(offsets.end));
                    }
                }
            }
            next = fetched.next_offset;
        }
        Ok(offsets.end.max(offsets.start))
    }

    /// For some partitions of Weir's own log, a timestamp that none of their expired records was above.
    /// It needs cluster version 3.
    #[doc(hidden)]
    pub async fn expired_timestamps(&self) -> BTreeMap<u32, i64> {
        let Some(catalog) = &self.catalog else { return BTreeMap::new() };
        let (layout, _) = catalog.query(Survey).await;
        let ids = layout.topics.get(&self.name).into_iter().flat_map(|topic| topic.ids()).collect();
        let peaks = (0..).zip(catalog.query(ExpiredPeaks(ids)).await);
        peaks.filter_map(|(partition, peak)| Some((partition, peak?))).collect()
    }

    /// Where each partition begins and ends. It is sure to have each that had taken a record before the call.
    #[doc(hidden)]
    pub async fn bounds(&self) -> anyhow::Result<Vec<Range<i64>>> {
        self.ask(self.client.bounds(&self.name)).await
    }

    /// The id of Weir's own log, which deletes no topic while the job reads it. A client that insists on none is a test's.
    fn built_in_identity(&self) -> Option<String> {
        self.client.cluster_id().map(str::to_owned)
    }

    /// All processes of a generation have the same settings, so the coordinator's source is of this one's kind.
    pub(super) fn insist_on_identity(&self, identity: &str) {
        match self.home {
            Home::BuiltIn { .. } => {
                assert_eq!(self.built_in_identity().as_deref(), Some(identity), "another log's offsets")
            }
            Home::Outside { .. } => self.id.set(Some(identity.parse().expect("the offsets are a Kafka topic's"))),
        }
    }

    /// Weir's own log is waited for in silence, since `weir status` knows how it is.
    pub(super) async fn ask<T>(&self, question: impl Future<Output = Result<T, Error>>) -> anyhow::Result<T> {
        if let Home::BuiltIn { .. } = self.home {
            return Ok(question.await?);
        }
        match self.client.at_most(PATIENCE, question).await {
            Err(error @ Error::Unanswered(_)) => {
                bail!("{error}. If Kafka is up, check [kafka]: `brokers`, and whether they want TLS or SASL")
            }
            outcome => Ok(outcome?),
        }
    }

    /// The very beginning of each partition that the topic has now.
    async fn beginnings(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        let count = self.ask(self.client.partition_count(&self.name)).await?;
        Ok((0..count as u32).map(|number| (number, 0)).collect())
    }

    async fn added_outside(
        &self,
        known: &BTreeMap<u32, i64>,
        question: impl Future<Output = Result<Metadata, Error>>,
    ) -> anyhow::Result<BTreeMap<u32, i64>> {
        let Home::Outside { identified_by, .. } = &self.home else { unreachable!("the topic is in Weir's own log") };
        // The job runs, so that identity was the right one.
        self.client.stay_with(&identified_by.borrow());
        let metadata = self.ask(question).await?;
        let leaders = metadata.leaders.get(&self.name).ok_or_else(|| Error::UnknownTopic(self.name.clone()))?;
        if identified_by.borrow().ids.get(&self.name).is_some_and(|id| metadata.ids.get(&self.name) != Some(id)) {
            bail!(Error::TopicDeleted(self.name.clone()));
        }
        Ok(new_below(leaders.len() as u32, known))
    }

    pub(super) async fn list(
        &self,
        numbers: &BTreeMap<u32, i64>,
        position: Position,
    ) -> anyhow::Result<BTreeMap<u32, i64>> {
        let partitions: Vec<_> = self.locate(numbers).into_iter().map(|(partition, _)| partition).collect();
        Ok(numbers.keys().copied().zip(self.ask(self.client.list_offsets(&partitions, position)).await?).collect())
    }
}

fn new_below(count: u32, known: &BTreeMap<u32, i64>) -> BTreeMap<u32, i64> {
    (0..count).filter(|number| !known.contains_key(number)).map(|number| (number, 0)).collect()
}

#[async_trait(?Send)]
impl<Decode: 'static> Partitions for Topic<Decode> {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        let count = match self.home {
            Home::BuiltIn { partitions } => self.client.create_topic(&self.name, partitions as i32).await?,
            Home::Outside { .. } => self.ask(self.client.partition_count(&self.name)).await?,
        };
        let beginnings = (0..count as u32).map(|number| (number, 0)).collect();
        if let Home::BuiltIn { .. } = self.home {
            // The hold comes first, or the offsets could expire before it. The log extends it to later partitions.
            self.client.commit_offsets(&self.hold(), &self.locate(&beginnings)).await?;
        }
        self.list(&beginnings, Position::AfterExpired).await
    }

    async fn would_start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        match self.earliest().await {
            Err(error) if self.is_built_in() && matches!(error.downcast_ref(), Some(Error::UnknownTopic(_))) => {
                Ok(BTreeMap::new())
            }
            outcome => outcome,
        }
    }

    async fn release(&self, offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        let group = match &self.home {
            Home::BuiltIn { .. } => &self.hold(),
            Home::Outside { group: Some(group), .. } => group,
            Home::Outside { group: None, .. } => return Ok(()),
        };
        Ok(self.client.commit_offsets(group, &self.locate(offsets)).await?)
    }

    async fn added(&self, known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        match self.home {
            Home::BuiltIn { .. } => Ok(new_below(self.client.partition_count(&self.name).await? as u32, known)),
            Home::Outside { .. } => self.added_outside(known, self.client.metadata(&[&self.name])).await,
        }
    }

    async fn surely_added(&self, known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        match self.home {
            Home::BuiltIn { .. } => self.added(known).await,
            Home::Outside { .. } => self.added_outside(known, self.client.fullest_metadata(&self.name)).await,
        }
    }

    async fn ends(&self, known: &BTreeMap<u32, i64>) -> anyhow::Result<BTreeMap<u32, i64>> {
        let mut all = self.beginnings().await?;
        all.extend(known);
        self.list(&all, Position::End).await
    }

    /// No two topics ever have the same first partition.
    async fn edition(&self) -> Option<Edition> {
        let (layout, bounds) = self.catalog.as_ref()?.query(Survey).await;
        let ids = Vec::from_iter(layout.topics.get(&self.name).into_iter().flat_map(|topic| topic.ids()));
        // One that does not exist will get no id that has been used.
        let first = ids.first().map_or(layout.partition_ids(), |id| id.0);
        let older = layout.topics.values().flat_map(|topic| topic.ids()).filter(|id| id.0 < first).count();
        let ends = (0..).zip(ids.iter().map(|id| bounds[id.0 as usize].end)).collect();
        Some(Edition { id: first.to_string(), is_first: older == first as usize, ends })
    }

    fn can_be_compacted(&self) -> bool {
        true
    }

    async fn look_for_gaps(&self, offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        self.read_on_trial(offsets).await
    }

    /// Weir's own log compacts no topic that the job reads.
    async fn take_census(&self, offsets: &BTreeMap<u32, i64>, with_past: bool) -> anyhow::Result<Option<String>> {
        if self.is_built_in() { Ok(None) } else { self.count_missing(offsets, with_past).await.map(Some) }
    }

    async fn span_gaps(
        &self,
        offsets: &BTreeMap<u32, i64>,
        census: Option<&str>,
    ) -> anyhow::Result<BTreeMap<u32, Range<i64>>> {
        self.span_missing(offsets, census).await
    }

    fn held_topic(&self) -> Option<String> {
        self.is_built_in().then(|| self.name.clone())
    }

    fn is_outside(&self) -> bool {
        !self.is_built_in()
    }

    async fn identity(&self) -> anyhow::Result<Option<String>> {
        let Home::Outside { bootstrap, identified_by, .. } = &self.home else {
            check_topic_name(&self.name)?;
            return Ok(self.built_in_identity());
        };
        if self.client.cluster_id().is_none() {
            self.client.start_over(bootstrap.clone());
        }
        let metadata = self.ask(self.client.metadata(&[&self.name])).await?;
        if !metadata.leaders.contains_key(&self.name) {
            bail!(
                "Kafka has no topic `{}`. Weir does not create it: do that, with the replicas that it needs",
                self.name
            );
        }
        let id = metadata
            .ids
            .get(&self.name)
            .context("the brokers give topics no ids; they must run Kafka 3.1 or later, or Weir 0.4.0 or later")?;
        identified_by.replace(metadata.clone());
        Ok(Some(id.to_string()))
    }
}
