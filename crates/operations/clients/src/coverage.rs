//! Which part of the log each epoch covers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use weir_kafka::{Position, TopicPartition};
use weir_oracle::Topic;
use weir_runtime::Host;

use crate::{Ledger, Target};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// For each partition of the three topics, the first offset that is not included.
pub type Offsets = BTreeMap<(Topic, i32), i64>;

impl Target {
    /// Where the log ends now.
    pub async fn log_ends(&self, host: &Host) -> Result<Offsets> {
        self.log_offsets(host, Position::Latest).await
    }

    pub(crate) async fn log_offsets(&self, host: &Host, position: Position) -> Result<Offsets> {
        let client = self.log(host);
        let asking = async {
            let mut partitions = Vec::new();
            for topic in Topic::ALL {
                partitions.extend((0..client.partition_count(topic.name()).await?).map(|number| (topic, number)));
            }
            let names: Vec<_> =
                partitions.iter().map(|(topic, number)| TopicPartition::new(topic.name(), *number)).collect();
            Ok(partitions.into_iter().zip(client.list_offsets(&names, position).await?).collect())
        };
        host.timeout(self.patience, asking).await.context("the log does not answer: see `weir status`")?
    }

    /// Waits for an epoch that covers all that the log holds now, and returns its number.
    pub async fn drain(&self, host: &Host) -> Result<u64> {
        let ends = self.log_ends(host).await?;
        let mut ledger = Ledger::new(self, 0);
        let (mut epoch, mut backlog, mut progressed) = (0, i64::MAX, Instant::now());
        loop {
            let newest = ledger.newest_epoch().await?;
            if newest > epoch {
                epoch = newest;
                let covered = offsets_by_epoch(&mut ledger, epoch, epoch).await?.remove(&epoch).unwrap_or_default();
                // An empty partition must be listed too.
                let left =
                    ends.iter().map(|(partition, end)| (end - covered.get(partition).unwrap_or(&-1)).max(0)).sum();
                if left == 0 {
                    return Ok(epoch);
                } else if left < backlog {
                    (backlog, progressed) = (left, Instant::now());
                }
            }
            ensure!(
                progressed.elapsed() < self.patience,
                "the ledger is at epoch {epoch}, and has covered no more of the log for {:?}: see `weir status`",
                self.patience
            );
            host.sleep(POLL_INTERVAL).await;
        }
    }
}

/// The rows of `epoch_offsets` from the epoch `first` to `last`.
pub async fn offsets_by_epoch(ledger: &mut Ledger, first: u64, last: u64) -> Result<BTreeMap<u64, Offsets>> {
    let sql = format!(
        "SELECT epoch, topic, log_partition, next_offset FROM epoch_offsets WHERE epoch >= {first} AND epoch <= {last}"
    );
    let rows = ledger.query(&sql, |row| Ok((row.get(0)?, (row.get(1)?, row.get(2)?), row.get(3)?))).await?;
    let mut epochs = BTreeMap::<u64, Offsets>::new();
    for (epoch, partition, offset) in rows {
        let repeated = epochs.entry(epoch).or_default().insert(partition, offset).is_some();
        ensure!(!repeated, "epoch_offsets has two rows for {partition:?} in epoch {epoch}");
    }
    Ok(epochs)
}
