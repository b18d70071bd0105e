//! `weir.wait_for`: whether an epoch covers a record, and the wait for one that does.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use weir_catalog::incarnations::ListGaps;
use weir_catalog::ledger::{Head, LOG_GAPS};
use weir_catalog::log::Coverage;
use weir_ledger::{Epoch, Scan, Snapshot, Value};

use super::sharing::Latest;
use super::{EpochChoices, HEAD_PATIENCE, Source, log, patience, read_failed, unavailable};
use crate::error::{Result, SqlState};

/// A waiter looks for itself this often, and so learns if its node is cut off or its topic is gone.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// A record's place in the log.
pub(crate) struct Record {
    pub topic: String,
    pub partition: i64,
    pub offset: i64,
}

/// What a node's waiters share.
#[derive(Default)]
pub(super) struct Waiters {
    /// By the ledger's version, the epoch, whether that was chosen, and the topic.
    progress: Latest<(u64, Epoch, bool, String), Rc<Progress>>,
    head: watch::Sender<Epoch>,
    /// Whoever holds this watches the catalog for all.
    watching: Mutex<()>,
}

/// How far an epoch has got in a topic.
struct Progress {
    next_offsets: BTreeMap<i64, i64>,
    /// The rows of `log_gaps`.
    gaps: Vec<Vec<Value>>,
}

impl Source {
    /// Waits until the newest epoch covers `record`, and gives that epoch. It holds no files meanwhile.
    pub async fn wait_for(&self, record: &Record) -> Result<Epoch> {
        loop {
            let snapshot = self.snapshot(&EpochChoices::default()).await?;
            let (epoch, is_covered) = (snapshot.epoch(), self.covers(&snapshot, record).await?);
            drop(snapshot);
            if is_covered {
                return Ok(epoch);
            }
            _ = self.host.timeout(LONGEST_PAUSE, self.wait_for_epoch_after(epoch)).await;
        }
    }

    /// Whether the snapshot's epoch covers `record`. It fails if none ever will.
    pub async fn covers(&self, snapshot: &Snapshot, record: &Record) -> Result<bool> {
        let Record { topic, partition, offset } = record;
        let read = async {
            let gaps = snapshot.rows(&Scan::of(LOG_GAPS)).await.map_err(read_failed)?;
            Result::<_>::Ok(Rc::new(Progress { next_offsets: log::covered(snapshot, topic).await?, gaps }))
        };
        let key = (snapshot.version(), snapshot.epoch(), snapshot.is_chosen(), topic.clone());
        let progress = self.host.timeout(patience::MOST, self.waiters.progress.get(key, read)).await;
        let Progress { next_offsets, gaps } = &*progress.map_err(|_| unavailable("reach the ledger's files"))??;
        let is_lost = |gap: &Vec<Value>| {
            matches!(&gap[..], [Value::String(name), Value::Integer(own), Value::Integer(first), Value::Integer(next), _]
                if name == topic.as_bytes() && own == partition && (first..next).contains(&offset))
        };
        if gaps.iter().any(is_lost) && self.is_about_input(snapshot, record, !next_offsets.is_empty()).await? {
            return Err(SqlState::EXPIRED.error(format!(
                "offset {offset} of partition {partition} of {topic} is in log_gaps: a restore has lost the record, or the \
                 job has skipped it"
            )));
        }
        match next_offsets.get(partition) {
            Some(next) => Ok(offset < next),
            None if snapshot.epoch() == Epoch(0) => Ok(false),
            None => self.check_is_input(snapshot, record, !next_offsets.is_empty()).await.map(|()| false),
        }
    }

    /// For a record in a row of `log_gaps`. A restore's row is about Weir's own log, which the job may not read.
    async fn is_about_input(&self, snapshot: &Snapshot, record: &Record, is_listed: bool) -> Result<bool> {
        let (Record { topic, partition, offset }, log) = (record, self.log_snapshot().await?);
        let coverage = log.layout().coverage(topic, snapshot.epoch(), is_listed, snapshot.is_newest());
        if !is_listed || coverage != Some(Coverage::Everything) {
            return Ok(true);
        }
        let gaps = self.host.timeout(HEAD_PATIENCE, self.meta.query(ListGaps)).await;
        Ok(gaps.map_err(|_| unavailable("reach the log"))?.skipped.iter().any(|gap| {
            (&gap.topic, i64::from(gap.partition)) == (topic, *partition)
                && (gap.first_offset..gap.next_offset).contains(offset)
        }))
    }

    /// For a partition that the epoch does not list. It may list others of the topic.
    async fn check_is_input(&self, snapshot: &Snapshot, record: &Record, lists_others: bool) -> Result<()> {
        let (Record { topic, partition, .. }, log) = (record, self.log_snapshot().await?);
        let refuse = |message: String| Err(SqlState::INVALID_ARGUMENT.error(message));
        let lacks_partition = match log.layout().coverage(topic, snapshot.epoch(), lists_others, snapshot.is_newest()) {
            None | Some(Coverage::Everything) if !lists_others => {
                return refuse(format!("the job does not read a topic {topic}"));
            }
            None | Some(Coverage::Everything) => self.outside.lacks(topic, *partition).await,
            _ => log.partitions(topic).is_some_and(|all| *partition >= all.len() as i64),
        };
        if lacks_partition { refuse(format!("the topic {topic} has no partition {partition}")) } else { Ok(()) }
    }

    async fn wait_for_epoch_after(&self, epoch: Epoch) {
        let Waiters { head, watching, .. } = &self.waiters;
        let mut news = head.subscribe();
        let watch = async {
            let _watching = watching.lock().await;
            loop {
                let known = *head.borrow();
                head.send_replace(self.meta.watch(Head, &known).await);
            }
        };
        tokio::select! {
            biased;
            _ = news.wait_for(|head| *head > epoch) => {}
            () = watch => {}
        }
    }
}
