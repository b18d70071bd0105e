//! The offsets that hold no record, because the cluster passed over them after a loss.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_oracle::Topic;

use crate::Ledger;

/// For each partition: the first offset of each gap, and the offset after its last.
pub(super) struct Gaps(pub BTreeMap<(Topic, i32), BTreeMap<i64, i64>>);

impl Gaps {
    /// Reads `log_gaps`.
    pub async fn fetch(ledger: &mut Ledger) -> Result<Gaps> {
        let topics = Topic::ALL.map(|topic| format!("'{}'", topic.name())).join(", ");
        let sql =
            format!("SELECT topic, log_partition, first_offset, next_offset FROM log_gaps WHERE topic IN ({topics})");
        let rows = ledger.query(&sql, |row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?, row.get(3)?))).await?;
        let mut gaps = Gaps(BTreeMap::new());
        for (partition, first, next) in rows {
            gaps.0.entry(partition).or_default().insert(first, next);
        }
        Ok(gaps)
    }

    pub fn of(&self, partition: (Topic, i32)) -> BTreeMap<i64, i64> {
        self.0.get(&partition).cloned().unwrap_or_default()
    }

    pub fn records_before(&self, partition: (Topic, i32), end: i64) -> i64 {
        end - self.of(partition).range(..end).map(|(first, next)| end.min(*next) - first).sum::<i64>()
    }
}
