//! The log's topics, as the tables `log.TOPIC`.
//!
//! The node fetches record batches as any Kafka client would, and the backend takes them apart.

mod rows;
mod snapshot;
mod table;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::ledger::EPOCH_OFFSETS;
use weir_catalog::log::{Coverage, ExpiredPeaks, Glance, Layout, Survey};
use weir_kafka::{Client, Consumer, ConsumerSettings, Error, Position, TopicPartition};
use weir_ledger::{EpochFilter, Scan, Snapshot, Value};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::version::ClusterVersion;

pub(crate) use self::snapshot::{LogSnapshot, LogSurvey};
use self::snapshot::{PartitionState, count_compactions};
pub(super) use self::table::Topic;
use super::{read_failed, unavailable};
use crate::error::{Result, SqlError, SqlState};
use crate::variables::EXPIRED_RECORDS;

const FETCH_BYTES: usize = 2 << 20;

/// Some records of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    topic: String,
    partition: i32,
    offsets: Range<i64>,
}

/// One statement's way to the log.
pub(super) struct Log {
    host: Host,
    meta: Meta,
    client: OnceCell<Client>,
    /// As it was at the last fetch.
    layout: RefCell<Option<Layout>>,
    /// The transaction's. A statement by itself takes one when it first reads a topic.
    snapshot: tokio::sync::OnceCell<Rc<LogSnapshot>>,
    /// Whether a query does without the records that had expired by then, where it would fail.
    skips_expired: bool,
}

impl Log {
    pub fn new(host: &Host, meta: &Meta, snapshot: Option<Rc<LogSnapshot>>, skips_expired: bool) -> Self {
        let snapshot = tokio::sync::OnceCell::new_with(snapshot);
        Self {
            host: host.clone(),
            meta: meta.clone(),
            client: OnceCell::new(),
            layout: RefCell::default(),
            snapshot,
            skips_expired,
        }
    }

    /// Another way to the same log.
    pub fn unread(&self) -> Self {
        Log::new(&self.host, &self.meta, self.snapshot.get().cloned(), self.skips_expired)
    }

    pub fn was_read(&self) -> bool {
        self.client.get().is_some()
    }

    /// The records of each partition that the snapshot's epoch covers, or all if the topic is no input of the job.
    ///
    /// With `since_ms`, each stretch begins with the first record that has at least that timestamp.
    /// A stretch includes the expired records that may be wanted, so fetching it fails unless conditions narrow it.
    pub async fn locate(&self, snapshot: &Snapshot, topic: &str, since_ms: Option<i64>) -> Result<Vec<Stretch>> {
        let (partitions, client) = (self.partitions(topic).await?, self.client().await?);
        let ends = self.ends(snapshot, topic).await?;
        let stretch = |(partition, state): (i32, &PartitionState)| {
            let end = ends.as_ref().map_or(i64::MAX, |ends| ends.get(&partition.into()).copied().unwrap_or(0));
            Stretch { topic: topic.into(), partition, offsets: 0..end.min(state.bounds.end) }
        };
        let mut stretches = Vec::from_iter((0..).zip(partitions).map(stretch));
        // Kafka's protocol has other meanings for times before 1970.
        let Some(since_ms) = since_ms.filter(|&since_ms| since_ms > 0) else {
            for (stretch, state) in stretches.iter_mut().zip(partitions) {
                stretch.offsets.start = self.with_expired(state.start());
            }
            return Ok(stretches);
        };
        self.meta.query(Survey).await.0.name_of(partitions[0].id).ok_or_else(|| deleted(topic))?;
        let places = Vec::from_iter(stretches.iter().map(Stretch::place));
        let firsts = client.list_offsets(&places, Position::Timestamp(since_ms)).await.map_err(failed)?;
        let (layout, bounds) = self.meta.query(Survey).await;
        layout.name_of(partitions[0].id).ok_or_else(|| deleted(topic))?;
        self.check_is_uncompacted(topic, partitions).await?;
        let peaks = match self.meta.version() < ClusterVersion::THIRD {
            true => vec![None; partitions.len()],
            false => self.meta.query(ExpiredPeaks(partitions.iter().map(|it| it.id).collect())).await,
        };
        for (((stretch, state), first), peak) in stretches.iter_mut().zip(partitions).zip(firsts).zip(peaks) {
            let first = if first < 0 { state.bounds.end } else { first.min(state.bounds.end) };
            let start = bounds[state.id.0 as usize].start;
            let kept = state.start_since(since_ms, first, start, peak);
            // Producers choose timestamps, so the records that are left say nothing of the others.
            let are_older = start == 0 || peak.is_some_and(|peak| peak < since_ms);
            stretch.offsets.start = if are_older { kept } else { self.with_expired(kept) };
        }
        Ok(stretches)
    }

    /// Where a query begins that wants the records from `kept` on, and may want expired ones.
    fn with_expired(&self, kept: i64) -> i64 {
        if self.skips_expired { kept } else { 0 }
    }

    /// By partition, the first offset that the snapshot's epoch does not cover, if the topic is an input of the job.
    async fn ends(&self, snapshot: &Snapshot, topic: &str) -> Result<Option<BTreeMap<i64, i64>>> {
        let (listed, epoch, layout) =
            (covered(snapshot, topic).await?, snapshot.epoch(), self.snapshot().await.layout());
        match layout.coverage(topic, epoch, !listed.is_empty(), snapshot.is_newest()).ok_or_else(|| deleted(topic))? {
            Coverage::Listed => Ok(Some(listed)),
            Coverage::Nothing => Ok(Some(BTreeMap::new())),
            Coverage::Everything => Ok(None),
            Coverage::Namesake => Err(SqlState::EXPIRED.error(format!(
                "log.{topic} may not be the topic that epoch {} has read, but a later one of its name; read it at a later epoch",
                epoch.0
            ))),
        }
    }

    async fn snapshot(&self) -> &LogSnapshot {
        self.snapshot.get_or_init(async || Rc::new(LogSnapshot::of(LogSurvey::take(&self.meta).await.into()))).await
    }

    async fn partitions(&self, topic: &str) -> Result<&[PartitionState]> {
        self.snapshot().await.partitions(topic).ok_or_else(|| deleted(topic))
    }

    async fn client(&self) -> Result<&Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let brokers = Vec::from_iter(self.meta.query(Survey).await.0.serving().map(|broker| broker.address.clone()));
        if brokers.is_empty() {
            return Err(unavailable("reach the log"));
        }
        let connect = || Client::new(&self.host, brokers).only_of_cluster(&self.meta.cluster().log_id());
        Ok(self.client.get_or_init(|| connect().signing_for(self.meta.realm())))
    }

    /// Fails unless the log still has all of `stretch`.
    async fn check_is_held(&self, stretch: &Stretch) -> Result<()> {
        let partition = &self.partitions(&stretch.topic).await?[stretch.partition as usize];
        let (version, bounds) = self.meta.query(Glance([partition.id].into())).await;
        // A deleted topic keeps its records for a while, so its bounds do not show that it is gone.
        if self.layout.borrow().as_ref().is_none_or(|layout| layout.version < version) {
            self.layout.replace(Some(self.meta.query(Survey).await.0));
        }
        if self.layout.borrow().as_ref().is_none_or(|layout| layout.name_of(partition.id).is_none()) {
            return Err(deleted(&stretch.topic));
        }
        if partition.bounds.start > stretch.offsets.start {
            let (Stretch { topic, partition: number, .. }, start) = (stretch, partition.bounds.start);
            return Err(SqlState::EXPIRED.error(format!(
                "the query may need records of log.{topic} that have expired: those before offset {start} of partition \
                 {number}. Compare `timestamp` or `log_offset` with a constant that rules them out, or SET \
                 {EXPIRED_RECORDS} = 'skip' to read what is left. See \"Expired records\" in the changelog of 0.4.0"
            )));
        } else if bounds.first().is_none_or(|(_, now)| now.start > stretch.offsets.start) {
            return Err(failed(Error::OffsetOutOfRange { partition: stretch.place(), offset: stretch.offsets.start }));
        }
        self.check_is_uncompacted(&stretch.topic, std::slice::from_ref(partition)).await
    }

    async fn check_is_uncompacted(&self, topic: &str, partitions: &[PartitionState]) -> Result<()> {
        let counts = count_compactions(&self.meta, (partitions.len() == 1).then(|| partitions[0].id)).await;
        if partitions.iter().any(|it| counts.get(&it.id).is_some_and(|&now| now > it.compactions)) {
            return Err(
                SqlState::EXPIRED.error(format!("log.{topic} was compacted while it was being read; begin again"))
            );
        }
        Ok(())
    }

    /// The first batches of `stretch`, and what is left of it. They may have records outside it.
    pub async fn fetch(&self, mut stretch: Stretch) -> Result<(Vec<Bytes>, Stretch)> {
        let client = self.client().await?;
        let (max_wait, max_bytes) = (Duration::ZERO, FETCH_BYTES);
        let settings = ConsumerSettings {
            max_wait,
            max_bytes,
            max_partition_bytes: max_bytes,
            takes_columns: true,
            ..Default::default()
        };
        let mut consumer = Consumer::new(client, settings, vec![(stretch.place(), stretch.offsets.start)]);
        self.check_is_held(&stretch).await?;
        loop {
            let fetched = consumer.next().await;
            // A broker knows the topic only by its name, and may have given those of a later one.
            self.check_is_held(&stretch).await?;
            let fetched = fetched.map_err(failed)?;
            if fetched.next_offset > stretch.offsets.start {
                stretch.offsets.start = fetched.next_offset;
                return Ok((fetched.batches.iter().map(|batch| batch.bytes().clone()).collect(), stretch));
            }
        }
    }
}

impl Stretch {
    fn place(&self) -> TopicPartition {
        TopicPartition::new(&self.topic, self.partition)
    }
}

/// By partition, the first offset of `topic` that the snapshot's epoch does not cover.
pub(super) async fn covered(snapshot: &Snapshot, topic: &str) -> Result<BTreeMap<i64, i64>> {
    let epochs = EpochFilter { from: Some(snapshot.epoch()), through: None };
    let rows = snapshot.rows(&Scan { epochs, ..Scan::of(EPOCH_OFFSETS) }).await.map_err(read_failed)?;
    let of_topic = |row: &Vec<Value>| match &row[..] {
        [_, Value::String(name), Value::Integer(partition), Value::Integer(next)] if name == topic.as_bytes() => {
            Some((*partition, *next))
        }
        _ => None,
    };
    Ok(rows.iter().filter_map(of_topic).collect())
}

fn deleted(topic: &str) -> SqlError {
    SqlState::EXPIRED.error(format!("log.{topic} was deleted while it was being read"))
}

fn failed(error: Error) -> SqlError {
    match error {
        Error::OffsetOutOfRange { partition, offset } => SqlState::EXPIRED.error(format!(
            "offset {offset} of {partition} expired while the query was reading; bound `timestamp` or `log_offset` from below"
        )),
        other => SqlState::UNREADABLE.error(format!("cannot read the log: {other}")),
    }
}
