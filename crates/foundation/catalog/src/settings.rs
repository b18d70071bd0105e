//! All that the cluster's processes must agree on.
//!
//! This is the settings' only home. They are written by [`Found`], once, and then only by [`ChangeSettings`]. No process
//! brings any of its own when it starts, so a machine that comes back with an old file changes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use crate::extents::ExtentId;
use crate::job::{Epoch, Generation};
use crate::log::{LogLimits, LogPolicy, Subnet};
use crate::plan::{Plan, PlannedMachine};
use crate::{Catalog, Command, Context, Query, ledger};

/// The settings of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How much the log keeps, and the shape of its index.
    pub log: LogPolicy,
    /// What brokers take.
    pub log_limits: LogLimits,
    /// Where the Kafka clients are that name no zone. There are none before cluster version 3.
    #[serde(default)]
    pub subnets: Vec<Subnet>,
    /// How long the ledger keeps changes.
    pub ledger: ledger::Retention,
    /// The time between checkpoints. A running job takes up a new one at once.
    pub interval: Duration,
    /// Where machines look for the job's [first program](crate::job::OfferFirstProgram), unless it is the billing job.
    pub first_program: Option<String>,
    /// Whether the job waits for an import, rather than starting with no state.
    pub awaits_import: bool,
    /// What the job's processes read when they start, in the engine's own form. It names the outside systems.
    ///
    /// A change is a new [release](crate::job::Release), so no generation ever mixes two.
    pub job: String,
    /// Which of the ledger's files go to the bucket, if there is one. Before cluster version 3 none does.
    #[serde(default)]
    pub ledger_files: LedgerFiles,
}

/// Which of the ledger's new files go to the cluster's bucket. Those that are written stay where they are until a merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerFiles {
    /// None. Only then do the job's archives go there.
    #[default]
    Stores,
    /// Those that merges write.
    Merged,
    /// Also the rows that workers write in each epoch.
    All,
}

impl Settings {
    /// Whether the job's processes have to start again in order to take up `others`.
    pub fn restart_job_for(&self, others: &Settings) -> bool {
        (&self.job, self.ledger_files) != (&others.job, others.ledger_files)
    }

    /// Without what is new after cluster `version`.
    fn at_version(self, version: ClusterVersion) -> Settings {
        if version < ClusterVersion::THIRD { Settings { ledger_files: LedgerFiles::Stores, ..self } } else { self }
    }
}

/// Gives a new cluster its machines and its settings. Only the first of these does anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The machines, with the voters in the order of their slots.
    pub machines: Vec<PlannedMachine>,
    /// The first settings.
    pub settings: Settings,
}

impl Found {
    /// The plan that a cluster has once it has been founded so.
    pub fn into_plan(self) -> Plan {
        let mut plan = Plan { settings: Some(self.settings), ..Plan::default() };
        plan.wanted.machines = self.machines;
        plan.in_force = plan.wanted.clone();
        plan
    }
}

impl Command for Found {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        if catalog.plan.settings.is_some() && !planted("stale-file-founds-again") {
            return reached("founding-comes-too-late");
        }
        let version = catalog.history.build_of(context.session).newest;
        let membership = std::mem::take(&mut catalog.plan.membership);
        let plan = Found { settings: self.settings.at_version(version), ..self }.into_plan();
        catalog.plan = Plan { revision: catalog.plan.revision, version, membership, ..plan };
        catalog.follow_settings();
    }
}

/// Replaces the settings, or changes nothing. The sender has checked the new ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSettings {
    /// The settings that the sender edited.
    pub from: Settings,
    /// What it made of them.
    pub to: Settings,
    /// The generation that had completed the latest checkpoint when they were checked, if there was a checkpoint.
    pub fits: Option<Generation>,
    /// If they may lead to a copy of a system, which gets no later epochs: the newest that it is known to have.
    pub copied: Option<Epoch>,
    /// If they may lead to a copy of the bucket: the newest of the jobs' objects that it is known to have. Epochs tell
    /// nothing of that, since they go on while the bucket is away. It is new in cluster version 3.
    #[serde(default)]
    pub copied_object: Option<ExtentId>,
    /// Whether they lead the job away from Weir's own log, which must then have [none of its input](Catalog::input_in_log).
    /// It is new in cluster version 4.
    #[serde(default)]
    pub leaves_log: bool,
}

/// Why the settings were not changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// What the new settings were made from, or checked against, has changed since. The sender starts over.
    #[error("the cluster changed while the new settings were being checked. Nothing was changed. Try again")]
    Overtaken,
    /// They would start the job without the state that is being imported, or could lead it away from that.
    #[error(
        "an import is under way, and the job could start without its state. Nothing was changed. Let it finish, and the \
         job starts by itself. To do without it, stop every `weir import`, run `weir import --discard-parts`, and try \
         again in a minute"
    )]
    Importing,
}

impl Command for ChangeSettings {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let ChangeSettings { from, to, fits, copied, copied_object, leaves_log } = self;
        let [from, to] = [from, to].map(|settings| settings.at_version(catalog.plan.version));
        let (changes_job, ends_waiting) = (from.restart_job_for(&to), from.awaits_import && !to.awaits_import);
        let job = &catalog.jobs.first().job;
        let copied_object = copied_object.filter(|_| catalog.plan.version >= ClusterVersion::THIRD);
        let checked_jobs = if catalog.plan.version >= ClusterVersion::FOURTH { usize::MAX } else { 1 };
        let newest_object = catalog.jobs.slots().take(checked_jobs).map(|slot| slot.job.newest_object()).max();
        let is_copy_behind = copied.zip(job.latest).is_some_and(|(copied, latest)| copied < latest.epoch)
            || copied_object.is_some_and(|copied| Some(copied) < newest_object);
        let drops_input =
            leaves_log && catalog.plan.version >= ClusterVersion::FOURTH && catalog.input_in_log().is_some();
        if catalog.plan.settings != Some(from)
            || changes_job && !job.was_completed_by(fits)
            || is_copy_behind
            || drops_input
        {
            reached("settings-were-checked-too-early");
            return Err(Refusal::Overtaken);
        }
        // The import has read where the bucket is, and its objects would not be found in another.
        if (ends_waiting || copied.is_some()) && job.is_being_imported(&catalog.sessions) {
            return Err(Refusal::Importing);
        }
        catalog.plan.settings = Some(to);
        if changes_job {
            reached("settings-restart-the-job");
            for job_id in catalog.jobs.ids() {
                catalog.restart_job(job_id, "the job's settings were changed".to_owned());
            }
        }
        catalog.follow_settings();
        Ok(())
    }
}

/// The most that new settings would delete at once, or within the time between two marks of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// How many records, of each topic that would lose any.
    pub records: BTreeMap<String, u64>,
    /// How many epochs would lose their changes.
    pub epochs: u64,
}

impl Settings {
    /// Whether the log keeps less under these than under `former`, and whether the ledger does.
    pub fn keep_less_than(&self, former: &Settings) -> (bool, bool) {
        let (log, former_log) = (self.log.retention, former.log.retention);
        (log.age_ms < former_log.age_ms || log.bytes < former_log.bytes, self.ledger.duration < former.ledger.duration)
    }
}

impl Catalog {
    /// What would go if the `new` settings took the place of the present ones.
    pub fn deletions_by(&self, new: &Settings) -> Deletions {
        let (in_log, in_ledger) = self.plan.settings.as_ref().map(|it| new.keep_less_than(it)).unwrap_or_default();
        let mut deletions = Deletions::default();
        for (topic, partition, offsets) in self.log.beyond(new.log.retention).filter(|_| in_log) {
            let count = self.records_within(partition, offsets);
            if count > 0 {
                *deletions.records.entry(topic.to_owned()).or_default() += count;
            }
        }
        for slot in self.jobs.slots().filter(|_| in_ledger) {
            deletions.epochs += slot.ledger.kept_beyond(new.ledger.duration, self.history.running_ms()) as u64;
        }
        deletions
    }

    fn follow_settings(&mut self) {
        if let Some(settings) = &mut self.plan.settings {
            settings.subnets.retain(|_| self.plan.version >= ClusterVersion::THIRD);
            self.log.follow_subnets(&settings.subnets);
            self.log.follow_settings(settings.log, settings.log_limits);
            self.jobs.slots_mut().for_each(|slot| slot.ledger.retention = settings.ledger);
        }
        self.settings_version += 1;
        self.extents.note_new_settings();
        self.revise_plan();
    }
}

/// Asks for the [`Settings`]. There are none until the cluster has been [founded](Found).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadSettings;

impl Query for ReadSettings {
    type Reply = Option<Settings>;

    fn answer(&self, catalog: &Catalog) -> Option<Settings> {
        catalog.plan.settings.clone()
    }
}

/// Asks how often the settings have been written. Whoever asks this first, and for them second, has none older.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SettingsVersion;

impl Query for SettingsVersion {
    type Reply = u64;

    fn answer(&self, catalog: &Catalog) -> u64 {
        catalog.settings_version
    }
}
