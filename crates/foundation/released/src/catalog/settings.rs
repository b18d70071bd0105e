use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::catalog::job::{Epoch, Generation};
use crate::catalog::log::{LogLimits, LogPolicy};
use crate::catalog::plan::{Plan, PlannedMachine};
use crate::catalog::{Catalog, Command, Context, ledger};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub log: LogPolicy,
    pub log_limits: LogLimits,
    pub ledger: ledger::Retention,
    pub interval: Duration,
    pub first_program: Option<String>,
    pub awaits_import: bool,
    pub job: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub machines: Vec<PlannedMachine>,
    pub settings: Settings,
}

impl Found {
    pub fn into_plan(self) -> Plan {
        let mut plan = Plan { settings: Some(self.settings), ..Plan::default() };
        plan.wanted.machines = self.machines;
        plan.in_force = plan.wanted.clone();
        plan
    }
}

impl Command for Found {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        if catalog.plan.settings.is_some() {
            return;
        }
        catalog.plan = Plan { revision: catalog.plan.revision, ..self.into_plan() };
        catalog.follow_settings();
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSettings {
    pub from: Settings,
    pub to: Settings,
    pub fits: Option<Generation>,
    pub copied: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the cluster changed while the new settings were being checked. Nothing was changed. Try again")]
    Overtaken,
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
        let ChangeSettings { from, to, fits, copied } = self;
        let (changes_job, ends_waiting) = (from.job != to.job, from.awaits_import && !to.awaits_import);
        let is_copy_behind = copied.zip(catalog.job.latest).is_some_and(|(copied, latest)| copied < latest.epoch);
        if catalog.plan.settings != Some(from) || changes_job && !catalog.job.was_completed_by(fits) || is_copy_behind {
            return Err(Refusal::Overtaken);
        }
        // The import has read where the bucket is, and its objects would not be found in another.
        if (ends_waiting || copied.is_some()) && catalog.job.is_being_imported(&catalog.sessions) {
            return Err(Refusal::Importing);
        }
        catalog.plan.settings = Some(to);
        if changes_job {
            catalog.restart_job("the job's settings were changed".to_owned());
        }
        catalog.follow_settings();
        Ok(())
    }
}

impl Catalog {
    fn follow_settings(&mut self) {
        if let Some(settings) = &self.plan.settings {
            self.log.follow_settings(settings.log, settings.log_limits);
            self.ledger.retention = settings.ledger;
        }
        self.revise_plan();
    }
}
