use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ReleaseId;
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Diary {
    pub covers_ms: Option<i64>,
    pub recoveries: VecDeque<Recovery>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub began_at_ms: i64,
    pub cause: String,
    pub is_failure: bool,
    pub failed_release: Option<ReleaseId>,
    pub is_outside: bool,
    pub is_planned: bool,
    pub took: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteDiary {
    pub covers_ms: i64,
    pub recoveries: Option<VecDeque<Recovery>>,
}

impl Command for WriteDiary {
    type Reply = ();

    fn apply(self, Catalog { job, .. }: &mut Catalog, context: &Context) {
        if job.coordinator != Some(context.session) {
            return;
        }
        job.diary.covers_ms = Some(self.covers_ms);
        if let Some(recoveries) = self.recoveries {
            job.diary.recoveries = recoveries;
        }
    }
}
