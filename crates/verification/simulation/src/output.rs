//! Readers of the ledger, the record of what they saw, and the verdict on it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use weir_ledger::{Epoch, ReadError, Reader, Snapshot};
use weir_meta::Meta;
use weir_oracle::{LogSlice, Oracle, Position, Rows};
use weir_runtime::faults::reached;
use weir_simulator::Simulation;

use crate::input::History;
use crate::tables::{EpochEntry, read_changes, read_epochs, read_tables, select};

/// All that any reader has seen of the ledger. It panics as soon as two of them disagree.
#[derive(Default)]
pub struct Output {
    /// The history that the job started from, and its meters.
    pub(crate) imported: OnceCell<(weir_oracle::History, Vec<i64>)>,
    /// The latest epoch that a finished call has shown.
    newest: Cell<Epoch>,
    /// The rows of `epochs`, with `None` for a number that was skipped.
    epochs: RefCell<BTreeMap<u64, Option<EpochEntry>>>,
    /// What each epoch wrote.
    changes: RefCell<BTreeMap<u64, Rows>>,
    /// The whole tables as of some epochs.
    tables: RefCell<BTreeMap<u64, Rows>>,
}

impl Output {
    /// The latest epoch that any reader has seen.
    pub fn newest(&self) -> Epoch {
        self.newest.get()
    }

    /// Whether a reader has seen an epoch that covers `position`.
    pub(crate) fn covers(&self, position: Position) -> bool {
        let epochs = self.epochs.borrow();
        epochs.values().rev().flatten().next().is_some_and(|entry| is_covered(entry, position))
    }

    /// The first epoch that covers `position`, of those that readers have seen.
    pub(crate) fn first_to_cover(&self, position: Position) -> Option<u64> {
        let covers = |entry: &EpochEntry| is_covered(entry, position);
        self.epochs.borrow().iter().find(|(_, entry)| entry.as_ref().is_some_and(covers)).map(|(epoch, _)| *epoch)
    }

    /// Plays the clients of one ledger node, for as long as it lives.
    pub(crate) async fn keep_reading(&self, simulation: &Simulation, meta: &Meta, reader: Reader, curiosity: f64) {
        let host = simulation.host();
        loop {
            host.sleep(simulation.duration(Duration::ZERO..Duration::from_secs(3))).await;
            let snapshot = self.snapshot(&reader).await;
            let Err(error) = self.browse(simulation, snapshot, curiosity).await else { continue };
            // A node whose session has ended has lost its pins, and learns so here.
            meta.query(weir_catalog::ledger::Head).await;
            let is_damage = matches!(error, ReadError::Store(weir_store::ReadError::Corrupt { .. }));
            assert!(is_damage, "a reader failed: {error}");
            reached("a-reader-finds-no-good-copy");
        }
    }

    async fn snapshot(&self, reader: &Reader) -> Snapshot {
        let seen_before = self.newest();
        let snapshot = reader.snapshot().await;
        assert!(snapshot.epoch() >= seen_before, "a reader sees {} after another saw {seen_before}", snapshot.epoch());
        self.newest.set(self.newest().max(snapshot.epoch()));
        snapshot
    }

    async fn browse(&self, simulation: &Simulation, mut snapshot: Snapshot, curiosity: f64) -> Result<(), ReadError> {
        if snapshot.epoch() == Epoch(0) {
            return Ok(());
        }
        let known = self.epochs.borrow().last_key_value().map_or(0, |(epoch, _)| *epoch);
        if snapshot.epoch().0 > known {
            self.note_epochs(&snapshot, Epoch(known + 1)).await?;
        }
        if !simulation.chance(curiosity) {
            return Ok(());
        }
        if simulation.chance(0.3) {
            // A long transaction, under which files are merged and expire.
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_secs(20))).await;
        }
        let kept = self.kept(&snapshot);
        match simulation.number(0..=3) {
            0 => self.note_epochs(&snapshot, Epoch(1)).await,
            1 => self.note_changes(&snapshot, kept[kept.len().saturating_sub(3)]).await,
            choice => {
                if choice == 2 {
                    snapshot = snapshot.as_of(simulation.pick(&kept))?;
                }
                self.note_tables(&snapshot).await
            }
        }
    }

    /// The epochs whose changes `snapshot` has.
    fn kept(&self, snapshot: &Snapshot) -> Vec<Epoch> {
        let epochs = self.epochs.borrow();
        let kept = epochs.range(snapshot.oldest_kept().0..=snapshot.epoch().0).filter(|(_, entry)| entry.is_some());
        kept.map(|(epoch, _)| Epoch(*epoch)).collect()
    }

    async fn note_epochs(&self, snapshot: &Snapshot, first: Epoch) -> Result<(), ReadError> {
        let mut listed = read_epochs(snapshot, first).await?;
        assert_eq!(listed.keys().last(), Some(&snapshot.epoch().0), "the last row of `epochs` is not the head");
        (first.0..=snapshot.epoch().0).for_each(|epoch| agree(&self.epochs, epoch, listed.remove(&epoch)));
        Ok(())
    }

    async fn note_changes(&self, snapshot: &Snapshot, first: Epoch) -> Result<(), ReadError> {
        let rows = read_changes(snapshot, first).await?;
        for epoch in first.0..=snapshot.epoch().0 {
            agree(&self.changes, epoch, select(&rows, |written_by| written_by == epoch));
        }
        Ok(())
    }

    async fn note_tables(&self, snapshot: &Snapshot) -> Result<(), ReadError> {
        let mut rows = read_tables(snapshot).await?;
        rows.held.retain(|row| row.readings != 0);
        agree(&self.tables, snapshot.epoch().0, rows);
        Ok(())
    }

    /// Reads all that the ledger has, and checks that and everything seen before against the oracle.
    pub(crate) async fn judge(&self, reader: &Reader, history: &RefCell<History>) -> Result<(), ReadError> {
        let snapshot = self.snapshot(reader).await;
        self.note_epochs(&snapshot, Epoch(1)).await?;
        self.note_changes(&snapshot, snapshot.oldest_kept()).await?;
        self.note_tables(&snapshot).await?;
        let (history, last) = (history.borrow(), snapshot.epoch().0);
        assert!(self.check(&history) >= last, "some epochs could not be checked");
        let offsets = &self.epochs.borrow()[&last].clone().expect("the head is listed").offsets;
        let is_covered = |(partition, end)| offsets.get(partition) == Some(end);
        assert!(history.ends().iter().all(is_covered), "the last epoch does not end where the log does");
        Ok(())
    }

    /// Checks that each `committed_at` is what some machine's clock read, no sooner than the one before was.
    pub(crate) fn check_times(&self, simulation: &Simulation) {
        let mut earliest = Duration::ZERO;
        for (epoch, entry) in self.epochs.borrow().iter().filter_map(|(epoch, entry)| Some((epoch, entry.as_ref()?))) {
            let times = simulation.times_of_reading(entry.committed_at / 1000);
            let time = times.into_iter().filter(|time| *time >= earliest).min();
            earliest = time.unwrap_or_else(|| panic!("epoch {epoch} committed before the one before it, or never"));
        }
    }

    /// Checks the epochs in order, for as long as their rejects have been seen, and returns the last that it checked.
    pub(crate) fn check(&self, history: &History) -> u64 {
        let (epochs, changes, tables) = (self.epochs.borrow(), self.changes.borrow(), self.tables.borrow());
        let imported = self.imported.get().map(|(history, meters)| Oracle::with_history(*history, meters.clone()));
        let (mut oracle, mut before, mut rejects) = (imported.unwrap_or_default(), &EpochEntry::default(), Vec::new());
        let mut checked = 0;
        for (&epoch, entry) in epochs.iter() {
            let Some(entry) = entry else {
                assert!(changes.get(&epoch).is_none_or(|rows| *rows == Rows::default()), "skipped {epoch} has rows");
                continue;
            };
            let Some(seen) = tables.range(epoch..).next_back().map(|(_, rows)| rows).or(changes.get(&epoch)) else {
                break;
            };
            let log = slice(history, epoch, before, entry);
            let claimed = select(seen, |written_by| written_by == epoch).rejects;
            if let Some(written) = changes.get(&epoch) {
                let differences = oracle.check_epoch(epoch, log, written.clone());
                assert!(differences.is_empty(), "epoch {epoch} wrote wrong rows: {differences}");
                assert_eq!(written.rejects, claimed, "the rejects of epoch {epoch} have changed");
            } else {
                assert_eq!(
                    oracle.apply_epoch(epoch, log, &claimed).rejects,
                    claimed,
                    "epoch {epoch} has wrong rejects"
                );
            }
            rejects.extend(claimed);
            if let Some(tables) = tables.get(&epoch) {
                rejects.sort_unstable();
                assert_eq!(tables.rejects, rejects, "the rejects as of epoch {epoch} have changed");
                let differences = oracle.check_tables(tables.clone());
                assert!(differences.is_empty(), "the tables are wrong as of epoch {epoch}: {differences}");
            }
            (before, checked) = (entry, epoch);
        }
        checked
    }
}

/// An epoch does not list a partition that was added later.
fn is_covered(entry: &EpochEntry, position: Position) -> bool {
    entry.offsets.get(&(position.topic, position.partition)).is_some_and(|&next| next > position.offset)
}

/// The records that `entry` covers and `before` does not.
fn slice(history: &History, epoch: u64, before: &EpochEntry, entry: &EpochEntry) -> LogSlice {
    assert!(
        before.offsets.keys().all(|partition| entry.offsets.contains_key(partition)),
        "epoch {epoch} lacks a partition"
    );
    let mut log = LogSlice::default();
    for (&(topic, partition), &end) in &entry.offsets {
        let start = before.offsets.get(&(topic, partition)).copied().unwrap_or(0);
        assert!(start <= end, "epoch {epoch} goes back in {topic:?} {partition}");
        for position in (start..end).map(|offset| Position { topic, partition, offset }) {
            let message = history.at(position);
            let message =
                message.unwrap_or_else(|| panic!("epoch {epoch} covers {position:?}, which is not in the log"));
            log.push(position, message.timestamp, message.value.as_deref());
        }
    }
    log
}

fn agree<T: PartialEq + Debug>(seen: &RefCell<BTreeMap<u64, T>>, epoch: u64, now: T) {
    let mut seen = seen.borrow_mut();
    if let Some(earlier) = seen.get(&epoch) {
        assert_eq!(*earlier, now, "epoch {epoch} has changed since a reader saw it");
    }
    seen.insert(epoch, now);
}
