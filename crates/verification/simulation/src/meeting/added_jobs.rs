//! Jobs that are added beside the first, rescaled, upgraded, stopped by their budgets, resumed, removed and added again.
//!
//! Each runs the first job's program on the same topic, and so has tables of the same names. It begins with the records
//! that are left, so its totals are those of each key's latest numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::job::Epoch;
use weir_catalog::jobs::{ChangeJob, DraftJob, JobId, JobSettings, ListJobs, ListedJob, Phase, Refusal, RemoveJob};
use weir_catalog::log::{ListGroups, Survey};
use weir_catalog::sessions::Role;
use weir_engine::stored;
use weir_ledger::{EpochFilter, ReadError, Snapshot};
use weir_meta::Meta;
use weir_runtime::faults::reached;

use super::job::{self, TOPIC, TOTALS, Total};
use super::model::{Number, Offsets, covers};
use super::{SECOND, World};
use crate::supervisor::HANGING_JOB;
use crate::tables::scan;

pub const NAMES: [&str; 2] = ["theft", HANGING_JOB];

/// What the model keeps under a job's name.
#[derive(Clone, Debug, Default)]
pub struct Added {
    /// The job that has it now, and the last number that was sent before that was added.
    present: Option<(JobId, Number)>,
    /// Whether that has had a budget that it may outgrow.
    may_stop: bool,
    /// The newest that was read, of this job or an earlier one.
    epoch: Epoch,
}

/// An added job's table, as of an epoch that has these offsets.
pub struct Reading {
    name: &'static str,
    added_after: Number,
    offsets: Offsets,
    totals: BTreeMap<i64, Total>,
}

impl World {
    pub(super) async fn use_job(&self, name: &'static str) {
        let Some((id, _)) = self.added(name).present else { return self.add_job(name).await };
        match self.simulation.number(0..=7) {
            0 => {
                self.execute_in(id, RemoveJob { abandons_output: false }).await;
                while self.listed(name).await.is_some() {
                    self.simulation.sleep(SECOND).await;
                }
                self.model.borrow_mut().jobs.entry(name).or_default().present = None;
            }
            1 => {
                let used = self.listed(name).await.expect("the job is gone").usage.total();
                self.model.borrow_mut().jobs.entry(name).or_default().may_stop = true;
                self.execute_in(id, ChangeJob(JobSettings { disk_bytes: used + 1, ..self.draw_settings() })).await;
            }
            2 => self.execute_in(id, ChangeJob(self.draw_settings())).await,
            3 => _ = self.cluster.in_session(async |meta| self.deploy(meta, id).await).await,
            _ => _ = self.read_job(name).await,
        }
    }

    /// Demands that just the model's jobs exist, that each covers its input unless it cannot, and that all were right.
    pub(super) async fn check_jobs(&self) {
        for name in NAMES {
            let (Added { present, may_stop, .. }, sent) = (self.added(name), self.model.borrow().acknowledged());
            assert_eq!(self.listed(name).await.map(|job| job.id), present.map(|(id, _)| id), "the job `{name}`");
            while let Some(ListedJob { id, planned, .. }) = self.listed(name).await {
                let Some(offsets) = self.read_job(name).await else { continue };
                let has = |role| planned.processes().iter().any(|process| process.role == role);
                if let Phase::Stopped { cause } = &planned.phase {
                    assert!(may_stop, "`{name}` has stopped, since {cause}");
                    let held = self.cluster.query(ListGroups { from: id.hold(), most: 1 }).await;
                    assert!(!held.contains(&id.hold()), "a stopped job holds records");
                    break;
                } else if name == HANGING_JOB || !has(Role::Coordinator) || !has(Role::Worker) {
                    break;
                } else if !offsets.is_empty() && covers(&offsets, &sent) {
                    reached("added-job-covers-its-input");
                    break;
                } else if may_stop && self.has_expired_beyond(&offsets).await {
                    reached("resumed-job-has-lost-records");
                    break;
                }
                self.simulation.sleep(SECOND).await;
            }
        }
        self.readings.take().iter().for_each(|reading| self.judge_job(reading));
    }

    async fn add_job(&self, name: &'static str) {
        let draft = DraftJob { name: name.into(), settings: self.draw_settings() };
        self.cluster
            .in_session(async |meta| match meta.execute(draft).await {
                Ok(id) => self.deploy(meta, id).await,
                Err(refusal) => assert_eq!(refusal, Refusal::NoRoom),
            })
            .await;
        let present = self.listed(name).await.map(|job| (job.id, self.last_number.get()));
        let mut model = self.model.borrow_mut();
        let added = model.jobs.entry(name).or_default();
        (added.present, added.may_stop) = (present, false);
        reached(if added.epoch > Epoch(0) { "job-is-added-again" } else { "job-is-added" });
    }

    async fn deploy(&self, meta: &Meta, id: JobId) {
        let upgrade = async |meta: &Meta| _ = self.cluster.upgrade_in(meta, job::job(false), Default::default()).await;
        meta.in_job(id, upgrade).await.expect("the job is gone");
    }

    fn draw_settings(&self) -> JobSettings {
        JobSettings {
            workers: self.simulation.pick(&[1, 1, 2, 3]),
            interval: Duration::from_millis(self.simulation.pick(&[500, 2000])),
            worker_memory_bytes: self.cluster.shape.job.memory_budget,
            read_rate: self.simulation.pick(&[2000, 1 << 20]),
            ..JobSettings::default()
        }
    }

    /// The command may be refused, or find that an earlier try has removed the job.
    async fn execute_in<C: weir_catalog::Command + Clone>(&self, id: JobId, command: C) {
        let execute = async |meta: &Meta| _ = meta.execute(command.clone()).await;
        while self.cluster.in_session(async |meta| _ = meta.in_job(id, execute).await).await.is_none() {}
    }

    fn added(&self, name: &str) -> Added {
        self.model.borrow().jobs.get(name).cloned().unwrap_or_default()
    }

    async fn listed(&self, name: &str) -> Option<ListedJob> {
        self.cluster.query(ListJobs).await.into_iter().find(|job| job.planned.name == name)
    }

    async fn has_expired_beyond(&self, offsets: &Offsets) -> bool {
        let (layout, bounds) = self.cluster.query(Survey).await;
        let mut starts = (0..).zip(layout.topics[TOPIC].ids().map(|id| bounds[id.0 as usize].start));
        starts.any(|(partition, start)| start > offsets.get(&partition).copied().unwrap_or(0))
    }

    /// Gives what the job's newest epoch covers, if it got an answer.
    async fn read_job(&self, name: &'static str) -> Option<Offsets> {
        let read = async |meta: &Meta| {
            let first = self.cluster.reader(meta).snapshot().await;
            if self.simulation.chance(0.2) {
                // A transaction that comes to this job's tables late.
                self.simulation.sleep(SECOND * 3).await;
            }
            let error = match self.read_table(name, &first).await {
                Ok(offsets) => return Some(offsets),
                Err(error) => error,
            };
            // A reader whose session has ended has lost its pins, and learns so here.
            stored::settings(meta).await;
            let is_damage = matches!(error, ReadError::Store(weir_store::ReadError::Corrupt { .. }));
            assert!(is_damage || matches!(error, ReadError::Expired { .. }), "`{name}` cannot be read: {error}");
            None
        };
        self.cluster.in_session(read).await.flatten()
    }

    async fn read_table(&self, name: &'static str, first: &Snapshot) -> Result<Offsets, ReadError> {
        let Added { present, epoch: seen, .. } = self.added(name);
        let (id, added_after) = present.expect("the job exists");
        let schema = first.schemas().iter().find(|it| it.name == name).expect("readers do not see the job");
        let snapshot = first.of_job(schema).await?.expect("the job is gone");
        assert_eq!((schema.id, snapshot.epoch()), (id, schema.head), "`{name}` is not as it was at that moment");
        if snapshot.epoch() == Epoch(0) {
            return Ok(Offsets::new());
        }
        assert!(snapshot.epoch() >= seen, "a reader of `{name}` sees {} after {seen}", snapshot.epoch());
        let newest = EpochFilter { from: Some(snapshot.epoch()), through: None };
        let offsets = scan(&snapshot, "epoch_offsets", newest, |row| {
            (row.integer("log_partition") as i32, row.integer("next_offset"))
        });
        let offsets = Offsets::from_iter(offsets.await?);
        let totals = scan(&snapshot, TOTALS, EpochFilter::default(), |row| {
            (row.integer("key"), (row.integer("count"), row.integer("sum")))
        });
        let totals = totals.await?.into_iter().collect();
        self.model.borrow_mut().jobs.entry(name).or_default().epoch = snapshot.epoch();
        self.readings.borrow_mut().push(Reading { name, added_after, offsets: offsets.clone(), totals });
        Ok(offsets)
    }

    /// All input must have been acknowledged.
    fn judge_job(&self, Reading { name, added_after, offsets, totals }: &Reading) {
        let mut covered = BTreeMap::<i64, Vec<Number>>::from_iter(totals.keys().map(|&key| (key, Vec::new())));
        for (&number, input) in &self.model.borrow().input {
            let (partition, offset) = input.place.expect("all input is acknowledged");
            if offsets.get(&partition).is_some_and(|end| offset < *end) {
                covered.entry(input.key).or_default().push(number);
            }
        }
        for (key, numbers) in covered {
            let (count, sum) = totals.get(&key).copied().unwrap_or_default();
            let owed = numbers.iter().filter(|number| *number > added_after).count();
            let is_right = (owed..=numbers.len()).contains(&(count as usize))
                && sum == numbers.iter().rev().take(count as usize).sum::<Number>();
            assert!(is_right, "`{name}` has the wrong total {:?} of {numbers:?} for {key}", (count, sum));
        }
    }
}
