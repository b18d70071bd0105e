//! The job's input, and every way to see its results: the newest epoch, a past one, a named one, and savepoints.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::job::{DeleteSavepoint, Epoch, JobRelease, ListSavepoints};
use weir_catalog::ledger::{DropEpoch, Head, KeepEpoch, KeepTables, ListNamedEpochs, Refusal};
use weir_engine::stored::{self, Lookup};
use weir_ledger::{EpochFilter, ReadError, Reader, Scan, Snapshot, Value};
use weir_meta::Meta;
use weir_runtime::faults::reached;

use super::job::{EXPIRING, TOPIC, TOTALS};
use super::model::{Input, Offsets, Savepoint, Sighting, covers};
use super::{SECOND, World};
use crate::tables::scan;

pub(super) const KEYS: u64 = 12;
/// They are few, so that each is dropped and used again.
const NAMES: [&str; 3] = ["january", "february", "march"];

/// The epoch that a reader chooses.
#[derive(Clone, Copy, Debug)]
enum Choice {
    Newest,
    /// Any that was read before, and is still kept.
    Past,
    Named(&'static str),
}

impl World {
    pub(super) async fn feed_job(&self) {
        let key = self.simulation.number(0..=KEYS - 1) as i64;
        let partition = key as i32 % self.cluster.shape.job.partitions as i32;
        let numbers = Vec::from_iter((0..self.simulation.number(1..=5)).map(|_| self.next_number()));
        self.model.borrow_mut().input.extend(numbers.iter().map(|&number| (number, Input { key, place: None })));
        for (number, offset) in self.send(TOPIC, partition, numbers.into_iter().map(|it| (key, it))).await {
            self.model.borrow_mut().input.insert(number, Input { key, place: Some((partition, offset)) });
        }
    }

    pub(super) async fn use_epochs(&self) {
        let name = self.simulation.pick(&NAMES);
        let exists = self.model.borrow().names.contains_key(name);
        match self.simulation.number(0..=5) {
            0 => _ = self.read_totals(Choice::Newest).await,
            1 => _ = self.read_totals(Choice::Past).await,
            _ if !exists => self.name_epoch(name).await,
            2 => {
                _ = self.execute(DropEpoch(name.into())).await;
                self.model.borrow_mut().names.remove(name);
            }
            _ => _ = self.read_totals(Choice::Named(name)).await,
        }
    }

    pub(super) async fn use_savepoints(&self) {
        let name = self.simulation.pick(&NAMES);
        if !self.model.borrow().savepoints.contains_key(name) {
            self.take_savepoint(name).await;
        } else if self.simulation.chance(0.3) {
            _ = self.execute(DeleteSavepoint(name.into())).await;
            self.model.borrow_mut().savepoints.remove(name);
        } else {
            self.look_up(Some(name).filter(|_| self.simulation.chance(0.7))).await;
        }
    }

    /// Waits until the job has covered its input, reads all that has a name, and judges all that has been read.
    pub(super) async fn check_results(&self) {
        let (names, savepoints, sent) = {
            let model = self.model.borrow();
            (model.names.clone(), model.savepoints.clone(), model.acknowledged())
        };
        let listed = self.cluster.query(ListNamedEpochs).await;
        assert!(listed.iter().map(|(name, it)| (&**name, it.epoch.0)).eq(names.clone()), "the names are {listed:?}");
        let listed = self.cluster.query(ListSavepoints).await;
        assert!(listed.keys().eq(savepoints.keys()), "the savepoints are {:?}", listed.keys());
        for name in names.keys() {
            assert!(self.read_totals(Choice::Named(name)).await, "the epoch `{name}` cannot be read");
        }
        for name in savepoints.keys() {
            assert!(self.look_up(Some(name)).await, "the savepoint `{name}` cannot be read");
        }

        let has_all = || {
            let (model, sightings) = (self.model.borrow(), self.sightings.borrow());
            let mut awaited = sightings.iter().map(|it| it.epoch).chain(savepoints.values().map(|it| it.epoch));
            let newest = model.epochs.last_key_value();
            newest.is_some_and(|(newest, offsets)| covers(offsets, &sent) && awaited.all(|epoch| epoch <= *newest))
        };
        while !self.check_rules().await || !self.read_totals(Choice::Newest).await || !has_all() {
            self.simulation.sleep(SECOND).await;
        }
        let model = self.model.borrow();
        self.sightings.take().iter().for_each(|sighting| model.judge(sighting));
        self.remainders.take().iter().for_each(|remainder| model.judge_remainder(remainder));
        for (name, Savepoint { epoch, owed }) in savepoints {
            assert!(covers(&model.epochs[&epoch], &owed), "the savepoint `{name}` lacks acknowledged records");
        }
    }

    async fn name_epoch(&self, name: &'static str) {
        let seen = self.cluster.query(Head).await;
        let kept = Vec::from_iter(EXPIRING.into_iter().filter(|_| self.simulation.chance(0.8)));
        let tables = kept.iter().map(|table| table.name()).chain([TOTALS]).map(Into::into).collect();
        let outcome = match kept == EXPIRING {
            true => self.execute(KeepEpoch(name.into())).await,
            false => self.execute(KeepTables { name: name.into(), tables }).await,
        };
        let epoch = match outcome {
            Ok(named) => named.epoch,
            Err(Refusal::EpochNameTaken(_, epoch)) => epoch,
            Err(Refusal::NoEpochYet | Refusal::NoSuchTable(_)) => return,
            Err(refusal) => panic!("cannot name an epoch: {refusal}"),
        };
        assert!(epoch >= seen, "`{name}` is {epoch}, though {seen} was visible");
        self.model.borrow_mut().names.insert(name, epoch.0);
        self.model.borrow_mut().named_tables.insert(name, kept);
    }

    async fn take_savepoint(&self, name: &'static str) {
        let owed = self.model.borrow().acknowledged();
        let epoch = loop {
            self.cluster.in_session(async |meta| _ = stored::take_savepoint(meta, name).await).await;
            if let Some(Some(taken)) = self.cluster.query(ListSavepoints).await.get(name) {
                break taken.checkpoint.epoch.0;
            }
        };
        self.model.borrow_mut().savepoints.insert(name, Savepoint { epoch, owed });
    }

    /// Looks for a key in a savepoint, or else in the latest checkpoint. It says whether it got an answer.
    async fn look_up(&self, savepoint: Option<&'static str>) -> bool {
        let key = self.simulation.number(0..=KEYS - 1) as i64;
        let lookup =
            Lookup { name: TOTALS.into(), key: key.to_string(), savepoint: savepoint.map(Into::into), most: 9 };
        let ask = async |meta: &Meta| {
            let mut tool = self.cluster.environments()(&self.simulation.host(), meta.clone());
            tool.settings.program.digest = meta.query(JobRelease).await.program.map(|program| program.digest);
            let found =
                stored::look_up(&tool, &self.cluster.programs.get(&tool.settings.program.digest), &lookup).await;
            found.inspect_err(|error| tracing::info!("cannot look into {savepoint:?}: {error:#}"))
        };
        let Some(Ok(found)) = self.cluster.in_session(ask).await else { return false };
        if let Some(name) = savepoint {
            assert_eq!(found.epoch.0, self.model.borrow().savepoints[name].epoch, "the savepoint `{name}` has moved");
            reached("savepoint-is-read");
        }
        let total = |text: &str| (key, serde_json::from_str(text).expect("a total is two numbers"));
        let totals = found.states.iter().flat_map(|it| &it.entries).map(|entry| total(entry.value.get())).collect();
        let what = format!("the state of {savepoint:?}");
        self.sightings.borrow_mut().push(Sighting { what, epoch: found.epoch.0, key: Some(key), totals });
        true
    }

    /// Says whether it got an answer. Only the end of its session, or a file with no sound replica at hand, excuses that.
    async fn read_totals(&self, choice: Choice) -> bool {
        let read = async |meta: &Meta| {
            let Err(error) = self.read_snapshot(&self.cluster.reader(meta), choice).await else { return true };
            // A reader whose session has ended has lost its pins, and learns so here.
            meta.query(Head).await;
            let is_damage = matches!(error, ReadError::Store(weir_store::ReadError::Corrupt { .. }));
            assert!(is_damage, "the epoch {choice:?} cannot be read: {error}");
            false
        };
        self.cluster.in_session(read).await.unwrap_or(false)
    }

    async fn read_snapshot(&self, reader: &Reader, choice: Choice) -> Result<(), ReadError> {
        let seen = self.model.borrow().epochs.last_key_value().map_or(0, |(epoch, _)| *epoch);
        let newest = reader.snapshot().await;
        assert!(newest.epoch().0 >= seen, "a reader sees {} after epoch {seen}", newest.epoch());
        if newest.epoch() == Epoch(0) {
            return Ok(());
        }
        self.note_epochs(&newest).await?;
        let snapshot = match choice {
            Choice::Newest => newest,
            Choice::Past => {
                let kept = Vec::from_iter(self.model.borrow().epochs.range(newest.oldest_kept().0..).map(|it| *it.0));
                newest.as_of(Epoch(self.simulation.pick(&kept)))?
            }
            Choice::Named(name) => {
                let named = newest.named(name)?;
                assert_eq!(named.epoch().0, self.model.borrow().names[name], "the name `{name}` has moved");
                reached(if named.epoch() < newest.oldest_kept() { "name-outlasts-changes" } else { "name-is-read" });
                named
            }
        };
        if self.simulation.chance(0.1) {
            // A long transaction, under which files are merged and expire.
            self.simulation.sleep(SECOND * 5).await;
        }
        let rows = scan(&snapshot, TOTALS, EpochFilter::default(), |row| {
            (row.integer("key"), (row.integer("count"), row.integer("sum")))
        });
        let (rows, what) = (rows.await?, format!("the table of {choice:?}"));
        assert_eq!(BTreeSet::from_iter(rows.iter().map(|row| row.0)).len(), rows.len(), "{what} has a key twice");
        reader.keep_for_lookups(1 << 20);
        let keys = Some(Vec::from_iter((0..KEYS as i64).map(Value::Integer)));
        if let Some(found) = snapshot.look_up(&Scan { keys, ..Scan::of(TOTALS) }).await? {
            let found = found.to_rows();
            let is_found = |&(key, (count, sum)): &(i64, _)| {
                found.iter().any(|it| it[..3] == [key, count, sum].map(Value::Integer))
            };
            assert!(found.len() == rows.len() && rows.iter().all(is_found), "a look-up in {what} gives {found:?}");
            reached("keys-are-looked-up");
        }
        let totals = rows.into_iter().collect();
        self.sightings.borrow_mut().push(Sighting { what, epoch: snapshot.epoch().0, key: None, totals });
        let owed = if let Choice::Named(name) = choice {
            self.model.borrow().named_tables[name].clone()
        } else {
            EXPIRING.into()
        };
        self.read_remainders(&snapshot, &owed).await
    }

    /// No epoch changes once it has been seen, and none of a lost future is used again.
    async fn note_epochs(&self, newest: &Snapshot) -> Result<(), ReadError> {
        let rows = scan(newest, "epoch_offsets", EpochFilter::default(), |row| {
            (row.epoch(), row.integer("log_partition") as i32, row.integer("next_offset"))
        });
        let mut epochs = BTreeMap::<u64, Offsets>::new();
        for (epoch, partition, end) in rows.await? {
            epochs.entry(epoch).or_default().insert(partition, end);
        }
        let (mut model, mut memory) = (self.model.borrow_mut(), self.memory.borrow_mut());
        for (epoch, offsets) in &model.epochs {
            assert_eq!(epochs.remove(epoch).as_ref(), Some(offsets), "epoch {epoch} has changed since it was seen");
        }
        for (epoch, offsets) in epochs {
            let is_restored = epoch <= self.restored_epoch.get();
            assert!(is_restored || epoch > memory.former_epoch, "epoch {epoch} is given out again");
            model.note_epoch(epoch, offsets);
            memory.epoch = memory.epoch.max(epoch);
        }
        Ok(())
    }
}
