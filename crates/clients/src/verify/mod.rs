//! Works the ledger out again from the log, and compares every row that each epoch wrote.
//!
//! Some threads read the log and others the ledger, each a little ahead of the oracle, which takes one epoch at a
//! time. So memory grows with the meters' state and the largest epoch, and not with the log. The load need not stop.

mod log;
mod tables;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::mpsc::sync_channel;
use std::thread::{self, Scope};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::sync::mpsc;
use weir_oracle::{Differences, LogSlice, Oracle, Rows, Topic};
use weir_runtime::Host;

use crate::{Ledger, Offsets, Target, block_on, offsets_by_epoch};
use tables::{Fetched, Part};

const MOST_LOG_READERS: usize = 8;
/// Each holds a whole epoch's rows.
const MOST_LEDGER_READERS: usize = 7;

/// What was compared, and what differed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many epochs were checked.
    pub epochs: usize,
    /// Of those, how many had left the `_changes` tables, so that only their rejects and lasting effects were checked.
    pub expired_epochs: usize,
    /// How many records of the three topics they cover.
    pub records: i64,
    /// How many of those are in `readings`.
    pub readings: i64,
    /// How many rows of `bills_changes` were compared.
    pub bill_changes: usize,
    /// How many rows `bills` has.
    pub bills: usize,
    /// How many records were rejected.
    pub rejects: usize,
    /// What is wrong.
    #[serde(skip)]
    pub differences: Differences,
}

/// Waits for an epoch that covers the log as it is now, and checks all epochs up to that one, and then the tables.
///
/// `oracle` must be new. `progress` hears how many epochs are done, and of how many. An error means that the check
/// could not be finished, or that the epochs themselves make no sense.
pub fn verify(target: &Target, mut oracle: Oracle, mut progress: impl FnMut(usize, usize)) -> Result<Verdict> {
    let (epochs, rejects) = block_on(async |host| survey(&host, target).await)?;
    let covered = epochs.values().last().context("no epoch has committed")?;
    let mut verdict = Verdict {
        epochs: epochs.len(),
        records: covered.values().sum(),
        readings: covered.iter().filter(|((topic, _), _)| *topic == Topic::Readings).map(|(_, end)| end).sum(),
        ..Verdict::default()
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let mut next_slice = read_log(scope, target, &epochs, cores.min(MOST_LOG_READERS));
        let mut parts = read_ledger(scope, target, &epochs, cores.min(MOST_LEDGER_READERS));
        for (done, (&epoch, fetched)) in epochs.keys().zip(parts.by_ref()).enumerate() {
            verdict.check_epoch(&mut oracle, epoch, next_slice()?, fetched?);
            progress(done + 1, epochs.len());
        }
        let mut tables = Rows::default();
        parts.try_for_each(|fetched| fetched.map(|fetched| tables.append(fetched.rows)))?;
        verdict.bills = tables.bills.len();
        verdict.differences.append(oracle.check_tables(tables));
        anyhow::Ok(())
    })?;
    if verdict.rejects != rejects {
        verdict.differences.add(|| format!("rejects has {rejects} rows, but its epochs wrote {}", verdict.rejects));
    }
    Ok(verdict)
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if !self.differences.is_empty() {
            return self.differences.fmt(out);
        }
        let Verdict { epochs, records, bills, rejects, .. } = self;
        write!(
            out,
            "Every bill is right: {bills} bills and {rejects} rejects, from {records} records in {epochs} epochs."
        )?;
        match self.expired_epochs {
            0 => Ok(()),
            expired => write!(out, " The changes of {expired} epochs had expired: only their totals were checked."),
        }
    }
}

impl Verdict {
    /// Turns any difference into an error.
    pub fn passed(self) -> Result<Verdict> {
        ensure!(self.differences.is_empty(), "{self}");
        Ok(self)
    }

    fn check_epoch(&mut self, oracle: &mut Oracle, epoch: u64, log: LogSlice, Fetched { rows, is_expired }: Fetched) {
        self.bill_changes += rows.bills.len();
        self.rejects += rows.rejects.len();
        self.expired_epochs += usize::from(is_expired);
        self.differences.append(match is_expired {
            true => oracle.check_rejects(epoch, log, rows.rejects),
            false => oracle.check_epoch(epoch, log, rows),
        });
    }
}

/// The epochs to check, with their offsets, and how many rejects they have in all.
async fn survey(host: &Host, target: &Target) -> Result<(BTreeMap<u64, Offsets>, usize)> {
    let last = target.drain(host).await?;
    let ends = target.log_ends(host).await?;
    let mut ledger = Ledger::new(target, 0);
    let listed = format!("SELECT epoch FROM epochs WHERE epoch <= {last} ORDER BY epoch");
    let listed: Vec<u64> = ledger.query(&listed, |row| row.get(0)).await?;
    let epochs = offsets_by_epoch(&mut ledger, 0, last).await?;
    ensure!(epochs.keys().eq(&listed), "the tables epochs and epoch_offsets do not list the same epochs");

    let mut later = &ends;
    for (epoch, offsets) in epochs.iter().rev() {
        ensure!(offsets.keys().eq(ends.keys()), "epoch_offsets does not list the log's partitions in epoch {epoch}");
        let is_prefix = offsets.values().zip(later.values()).all(|(offset, later)| (0..=*later).contains(offset));
        ensure!(is_prefix, "epoch {epoch} covers more than the next epoch does, or than the log holds");
        later = offsets;
    }
    let rejects =
        ledger.query(&format!("SELECT count(*) FROM rejects WHERE epoch <= {last}"), |row| row.get(0)).await?;
    Ok((epochs, rejects.first().copied().unwrap_or(0)))
}

/// Returns a function that gives each epoch's records in turn. The threads share the partitions.
fn read_log<'scope>(
    scope: &'scope Scope<'scope, '_>,
    target: &'scope Target,
    epochs: &'scope BTreeMap<u64, Offsets>,
    threads: usize,
) -> impl FnMut() -> Result<LogSlice> {
    let start_reader = |index| {
        let (output, slices) = mpsc::channel(1);
        let all = epochs.values().next().into_iter().flat_map(Offsets::keys);
        let partitions = all.copied().skip(index).step_by(threads).collect();
        scope.spawn(move || {
            if let Err(error) = block_on(async |host| log::read(&host, target, partitions, epochs, &output).await) {
                // If nobody listens, the check has failed already.
                let _ = output.blocking_send(Err(error));
            }
        });
        slices
    };
    let mut readers: Vec<_> = (0..threads).map(start_reader).collect();
    move || {
        let mut all = LogSlice::default();
        for reader in &mut readers {
            all.append(reader.blocking_recv().context("a reader of the log panicked")??);
        }
        Ok(all)
    }
}

/// Gives each epoch's rows in turn, and then the tables in parts. The threads take turns.
fn read_ledger<'scope>(
    scope: &'scope Scope<'scope, '_>,
    target: &'scope Target,
    epochs: &BTreeMap<u64, Offsets>,
    threads: usize,
) -> impl Iterator<Item = Result<Fetched>> {
    let tables = (0..threads).map(|remainder| Part::Tables { divisor: threads, remainder });
    let parts: Vec<_> = epochs.keys().map(|&epoch| Part::Epoch(epoch)).chain(tables).collect();
    let start_reader = |index| {
        let (output, fetched) = sync_channel(0);
        let share: Vec<_> = parts.iter().copied().skip(index).step_by(threads).collect();
        scope.spawn(move || {
            block_on(async |_| {
                let mut ledger = Ledger::new(target, index);
                for part in share {
                    if output.send(tables::fetch(&mut ledger, part).await).is_err() {
                        break;
                    }
                }
            })
        });
        fetched
    };
    let readers: Vec<_> = (0..threads).map(start_reader).collect();
    (0..parts.len()).map(move |turn| readers[turn % threads].recv().context("a reader of the ledger panicked")?)
}
