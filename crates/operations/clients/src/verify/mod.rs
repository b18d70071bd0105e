//! Works the ledger out again from the log, and compares every row that each epoch wrote.
//!
//! Some threads read the log and others the ledger, each a little ahead of the oracle, which takes one epoch at a
//! time. So memory grows with the meters' state, the tables and the largest epoch, and not with the log. The load need not stop.
//!
//! The tables are read first, each piece as of one epoch, and compared when the oracle has got to that epoch. So every
//! row of them is compared, however long the check takes and whatever has expired.
//!
//! A check can carry on from the [`Progress`] of an earlier one, and then needs only the records since.
//!
//! Several computers can each check a [`Part`]. All read the whole log and all rejects, but only their own other rows.

mod gaps;
mod log;
mod progress;
mod tables;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::mpsc::sync_channel;
use std::thread::{self, Scope};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use weir_kafka::Position;
use weir_oracle::{Differences, LogSlice, Oracle, Part, Share, Topic};
use weir_runtime::Host;

use crate::{Ledger, Offsets, Target, block_on, offsets_by_epoch};
use gaps::Gaps;
use log::Reader;
use progress::Mark;
pub use progress::Progress;
use tables::{Fetched, Piece};

const MOST_LOG_READERS: usize = 8;
/// Each holds a whole epoch's rows.
const MOST_LEDGER_READERS: u32 = 7;

/// How far a check goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It waits for an epoch that covers the log as it is now.
    Log,
    /// It ends with the newest epoch, since no other will come.
    Ledger,
}

/// What was compared, and what differed. The three counts of rows add up over the parts of a check.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    /// Which rows this is about.
    #[serde(skip)]
    pub part: Part,
    /// What is wrong.
    #[serde(skip)]
    pub differences: Differences,
}

/// Waits for an epoch that covers the log as it is now, and checks the tables and all epochs up to theirs.
///
/// `oracle` must be new. `progress` hears how many epochs are done, and of how many. An error means that the check
/// could not be finished, or that the epochs themselves make no sense.
pub fn verify(target: &Target, oracle: Oracle, progress: impl FnMut(usize, usize)) -> Result<Verdict> {
    Ok(carry_on(target, Part::WHOLE, Reach::Log, Progress::new(oracle), progress)?.verdict)
}

/// Like [`verify`], for the epochs after those that are `checked`, or for one part of the rows.
///
/// A part must begin with the first epoch: a new contract may make it answer for a meter that it has not followed.
/// Parts need not run at the same time. If all pass, so would the whole, up to the earliest of their last epochs.
pub fn carry_on(
    target: &Target,
    part: Part,
    reach: Reach,
    checked: Progress,
    mut progress: impl FnMut(usize, usize),
) -> Result<Progress> {
    let Progress { oracle, reached, verdict: before } = checked;
    let (first, starts) = reached.map(|mark| (mark.epoch, mark.offsets)).unwrap_or_default();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (log_readers, ledger_readers) = (cores.min(MOST_LOG_READERS), (cores as u32).min(MOST_LEDGER_READERS));
    let drained = block_on(async |host| {
        check_log_is_whole(&host, target, &starts).await?;
        match reach {
            Reach::Log => target.drain(&host).await,
            Reach::Ledger => Ledger::new(target, 0).newest_epoch().await,
        }
    })?;
    let mut pieces: Vec<Piece> = thread::scope(|scope| {
        let parts: Vec<_> = part.split(ledger_readers).collect();
        read_ledger(scope, target, part, &parts, parts.len(), tables::fetch_piece).collect::<Result<_>>()
    })?;
    ensure!(pieces.iter().all(|piece| piece.epoch >= drained), "the ledger has gone back from epoch {drained}");
    let last = pieces.iter().fold(drained, |last, piece| last.max(piece.epoch));
    let (mut epochs, all_rejects) = block_on(async |host| survey(&host, target, first, last).await)?;
    let gaps = &block_on(async |_| Gaps::fetch(&mut Ledger::new(target, 0)).await)?;
    let covered = &epochs.values().last().context("no epoch has committed")?.clone();
    epochs.remove(&first);
    let records = || covered.iter().map(|(&partition, &end)| (partition.0, gaps.records_before(partition, end)));
    let mut verdict = Verdict {
        epochs: before.epochs + epochs.len(),
        records: records().map(|(_, records)| records).sum(),
        readings: records().filter(|(topic, _)| *topic == Topic::Readings).map(|(_, records)| records).sum(),
        bills: 0,
        part,
        ..before
    };
    let share = find_share(target, part, covered, gaps, log_readers)?;
    let mut oracle = oracle.for_share(&share);
    let (numbers, mut rejects) = (Vec::from_iter(epochs.keys().copied()), verdict.rejects);
    let mut check_tables = |verdict: &mut Verdict, oracle: &Oracle, epoch| {
        for piece in pieces.extract_if(.., |piece| piece.epoch == epoch) {
            verdict.bills += piece.rows.bills.len();
            verdict.differences.append(oracle.check_piece_from(piece.part, piece.rows, piece.first_start));
        }
    };
    check_tables(&mut verdict, &oracle, first);
    thread::scope(|scope| {
        let mut next_slice = read_log(scope, target, &share, &starts, &epochs, gaps, log_readers);
        let fetch = async move |ledger: &mut Ledger, epoch| tables::fetch_epoch(ledger, epoch, part).await;
        let fetched = read_ledger(scope, target, part, &numbers, ledger_readers as usize, fetch);
        for (done, (&epoch, fetched)) in numbers.iter().zip(fetched).enumerate() {
            let fetched = fetched?;
            rejects += fetched.rows.rejects.len();
            verdict.check_epoch(&mut oracle, epoch, next_slice()?, fetched);
            check_tables(&mut verdict, &oracle, epoch);
            progress(done + 1, epochs.len());
        }
        anyhow::Ok(())
    })?;
    ensure!(pieces.is_empty(), "the ledger has shown an epoch that the table epochs no longer lists");
    if rejects != all_rejects {
        verdict.differences.add(|| format!("rejects has {all_rejects} rows, but its epochs wrote {rejects}"));
    }
    let reached = block_on(async |_| Mark::fetch(&mut Ledger::new(target, 0), last).await)?;
    ensure!(reached.is_some(), "the ledger has gone back from epoch {last}");
    Ok(Progress { oracle, reached, verdict })
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if !self.differences.is_empty() {
            return self.differences.fmt(out);
        }
        let Verdict { epochs, records, bills, rejects, bill_changes, part, .. } = self;
        match *part {
            Part::WHOLE => write!(out, "Every bill is right: {bills} bills")?,
            _ => write!(out, "Part {part} is right: {bills} bills, {bill_changes} changes to them,")?,
        }
        write!(out, " and {rejects} rejects, from {records} records in {epochs} epochs.")?;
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
        // Several parts may judge one reject, so it is counted by its offset.
        self.rejects += rows.rejects.iter().filter(|row| self.part.has(row.position.offset)).count();
        self.expired_epochs += usize::from(is_expired);
        self.differences.append(match is_expired {
            true => oracle.check_rejects(epoch, log, rows.rejects),
            false => oracle.check_epoch(epoch, log, rows),
        });
    }
}

/// Every total depends on every record that is not `checked` yet.
async fn check_log_is_whole(host: &Host, target: &Target, checked: &Offsets) -> Result<()> {
    let starts = target.log_offsets(host, Position::AfterExpired).await?;
    let cut = starts.iter().find(|(partition, start)| *start > checked.get(partition).unwrap_or(&0));
    cut.map_or(Ok(()), |(&partition, _)| Err(log::expired(partition)))
}

/// The epochs from `first` to `last`, with their offsets, and how many rejects there are up to the last.
async fn survey(host: &Host, target: &Target, first: u64, last: u64) -> Result<(BTreeMap<u64, Offsets>, usize)> {
    let ends = target.log_ends(host).await?;
    let mut ledger = Ledger::new(target, 0);
    let listed = format!("SELECT epoch FROM epochs WHERE epoch >= {first} AND epoch <= {last} ORDER BY epoch");
    let listed: Vec<u64> = ledger.query(&listed, |row| row.get(0)).await?;
    let mut epochs = offsets_by_epoch(&mut ledger, first, last).await?;
    ensure!(epochs.keys().eq(&listed), "the tables epochs and epoch_offsets do not list the same epochs");

    let mut later = &ends;
    for (epoch, offsets) in epochs.iter().rev() {
        // A topic may have grown since.
        let follows = |&(topic, number): &(Topic, i32)| number == 0 || offsets.contains_key(&(topic, number - 1));
        let is_listed = Topic::ALL.iter().all(|&topic| offsets.contains_key(&(topic, 0)))
            && offsets.keys().all(|partition| later.contains_key(partition) && follows(partition));
        ensure!(is_listed, "epoch_offsets does not list the log's partitions in epoch {epoch}");
        let is_prefix = offsets.iter().all(|(partition, offset)| (0..=later[partition]).contains(offset));
        ensure!(is_prefix, "epoch {epoch} covers more than the next epoch does, or than the log holds");
        later = offsets;
    }
    for offsets in epochs.values_mut() {
        ends.keys().for_each(|&partition| _ = offsets.entry(partition).or_insert(0));
    }
    let rejects =
        ledger.query(&format!("SELECT count(*) FROM rejects WHERE epoch <= {last}"), |row| row.get(0)).await?;
    Ok((epochs, rejects.first().copied().unwrap_or(0)))
}

/// Reads all contracts ahead of the check, because one may tie a meter to an account long after its readings.
fn find_share(target: &Target, part: Part, ends: &Offsets, gaps: &Gaps, threads: usize) -> Result<Share> {
    if part == Part::WHOLE {
        return Ok(Share::default());
    }
    let meters = thread::scope(|scope| {
        let start_reader = |index| {
            let contracts = ends.keys().copied().filter(|(topic, _)| *topic == Topic::Contracts);
            let partitions = contracts.skip(index).step_by(threads).collect();
            scope.spawn(move || {
                block_on(async |host| Reader::new(&host, target, partitions, ends, gaps).billed_meters(part).await)
            })
        };
        let readers: Vec<_> = (0..threads).map(start_reader).collect();
        readers
            .into_iter()
            .map(|reader| reader.join().expect("a reader of the log panicked"))
            .collect::<Result<Vec<_>>>()
    })?;
    Ok(Share::new(part, meters.concat()))
}

/// Returns a function that gives each epoch's records in turn. The threads share the partitions.
fn read_log<'scope>(
    scope: &'scope Scope<'scope, '_>,
    target: &'scope Target,
    share: &'scope Share,
    starts: &'scope Offsets,
    epochs: &'scope BTreeMap<u64, Offsets>,
    gaps: &'scope Gaps,
    threads: usize,
) -> impl FnMut() -> Result<LogSlice> {
    let ends = epochs.values().last().unwrap_or(starts);
    let start_reader = |index| {
        let (output, slices) = mpsc::channel(1);
        let partitions = ends.keys().copied().skip(index).step_by(threads).collect();
        scope.spawn(move || {
            let read = async |host| {
                Reader::new(&host, target, partitions, ends, gaps).send_epochs(share, starts, epochs, &output).await
            };
            if let Err(error) = block_on(read) {
                // If nobody listens, the check has failed already.
                let _ = output.blocking_send(Err(error));
            }
        });
        slices
    };
    let mut readers: Vec<_> = (0..threads).map(start_reader).collect();
    move || {
        let mut all = LogSlice::for_share(share);
        for reader in &mut readers {
            all.append(reader.blocking_recv().context("a reader of the log panicked")??);
        }
        Ok(all)
    }
}

/// Gives what `fetch` makes of each portion in turn. The threads take turns.
fn read_ledger<'scope, Portion: Copy + Send + 'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    target: &'scope Target,
    part: Part,
    portions: &[Portion],
    threads: usize,
    fetch: impl AsyncFn(&mut Ledger, Portion) -> Result<T> + Copy + Send + 'scope,
) -> impl Iterator<Item = Result<T>> {
    let start_reader = |index| {
        let (output, fetched) = sync_channel(0);
        let turns: Vec<_> = portions.iter().copied().skip(index).step_by(threads).collect();
        scope.spawn(move || {
            block_on(async |_| {
                // The parts spread over the nodes.
                let mut ledger = Ledger::new(target, part.index() as usize * threads + index);
                for portion in turns {
                    if output.send(fetch(&mut ledger, portion).await).is_err() {
                        break;
                    }
                }
            })
        });
        fetched
    };
    let readers: Vec<_> = (0..threads).map(start_reader).collect();
    (0..portions.len()).map(move |turn| readers[turn % threads].recv().context("a reader of the ledger panicked")?)
}
