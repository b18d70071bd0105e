//! Compares what each epoch wrote with what its prefix of the log adds up to.

use std::collections::HashMap;

use anyhow::Result;
use weir_clients::{Ledger, Row};

use crate::job::Total;
use crate::traffic::Traffic;

/// What one epoch made visible.
pub struct Checked {
    /// The records that the ledger shows for the first time.
    pub added: Total,
    /// How many records its offsets cover, with those of all earlier epochs.
    pub covered: u64,
    /// The accounts whose rows are wrong, missing or uncalled for.
    pub wrong_rows: usize,
}

/// Checks the epochs from the first to `last`.
pub async fn check(ledger: &mut Ledger, traffic: Traffic, last: u64) -> Result<Vec<Checked>> {
    let mut prefix = Prefix { traffic, offsets: HashMap::new(), totals: HashMap::new() };
    let (mut shown, mut epochs) = (HashMap::new(), Vec::new());
    for epoch in 1..=last {
        let sql = format!("SELECT log_partition, next_offset FROM epoch_offsets WHERE epoch = {epoch}");
        let mut expected = prefix.extend(&ledger.query(&sql, |row| Ok((row.get(0)?, row.get(1)?))).await?);

        let sql =
            format!("SELECT account, records, amount, sent_ms, oldest_ms FROM accounts_changes WHERE epoch = {epoch}");
        let (mut added, mut wrong_rows) = (Total::default(), 0);
        for (account, total) in ledger.query(&sql, read_row).await? {
            wrong_rows += usize::from(expected.remove(&account) != Some(total));
            let before: Total = shown.insert(account, total).unwrap_or_default();
            let records = total.records.saturating_sub(before.records);
            added.add(&Total { records, sent_ms: total.sent_ms.saturating_sub(before.sent_ms), amount: 0, ..total });
        }
        epochs.push(Checked { added, covered: prefix.offsets.values().sum(), wrong_rows: wrong_rows + expected.len() });
    }
    Ok(epochs)
}

fn read_row(row: &Row) -> Result<(u64, Total)> {
    let oldest_ms = Some(row.get(4)?);
    Ok((row.get(0)?, Total { records: row.get(1)?, amount: row.get(2)?, sent_ms: row.get(3)?, oldest_ms }))
}

struct Prefix {
    traffic: Traffic,
    offsets: HashMap<u64, u64>,
    totals: HashMap<u64, Total>,
}

impl Prefix {
    /// Takes in each partition up to its end, and gives the totals that this changes.
    fn extend(&mut self, ends: &[(u64, u64)]) -> HashMap<u64, Total> {
        let mut changed = HashMap::new();
        for &(partition, end) in ends {
            for offset in self.offsets.insert(partition, end).unwrap_or(0)..end {
                let usage = self.traffic.record(partition, offset);
                let before =
                    || Total { oldest_ms: None, ..self.totals.get(&usage.account).copied().unwrap_or_default() };
                changed.entry(usage.account).or_insert_with(before).add(&Total::of(&usage));
            }
        }
        self.totals.extend(&changed);
        changed
    }
}
