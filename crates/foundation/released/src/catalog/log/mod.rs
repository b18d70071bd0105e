mod append;
mod groups;
mod index;
mod job_hold;
mod layout;
mod producers;
mod retention;
mod spread;

mod user;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::catalog::sessions::{NodeId, Role};
use crate::catalog::{Catalog, Context, Event};
pub use append::*;
pub use groups::*;
pub use index::*;
pub use job_hold::*;
pub use layout::*;
pub use producers::*;
pub use retention::*;
pub use spread::*;
pub use user::*;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub policy: LogPolicy,
    pub layout: Layout,
    pub broker_ids: BTreeMap<NodeId, BrokerId>,
    pub partitions: Vec<index::Partition>,
    pub producers: producers::Producers,
    pub groups: groups::Groups,
    pub promised_topics: BTreeSet<String>,
    pub history: retention::History,
    pub spreading: spread::Spreading,
    pub clock_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPolicy {
    pub retention: Retention,
    pub page_entries: usize,
    pub calm_ms: u64,
    pub producer_idle_ms: u64,
    pub group_idle_ms: u64,
}

impl Default for LogPolicy {
    fn default() -> LogPolicy {
        LogPolicy {
            retention: Retention::default(),
            page_entries: 128,
            calm_ms: 6_000,
            producer_idle_ms: 86_400_000,
            group_idle_ms: 7 * 86_400_000,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLimits {
    pub max_record_bytes: usize,
    pub busy_bytes: u64,
}

impl Default for LogLimits {
    fn default() -> LogLimits {
        LogLimits { max_record_bytes: 1 << 20, busy_bytes: 96 << 20 }
    }
}

impl Log {
    pub fn follow_settings(&mut self, policy: LogPolicy, limits: LogLimits) {
        self.policy = LogPolicy { page_entries: policy.page_entries.max(2), ..policy };
        let former = std::mem::replace(&mut self.layout.limits, limits);
        if former != limits {
            self.layout.former_max_record_bytes = self.layout.former_max_record_bytes.max(former.max_record_bytes);
            self.layout_changed();
        }
    }
}

pub fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    let Catalog { log, sessions, extents, job, plan, .. } = catalog;
    match event {
        Event::Tick => {
            log.clock_ms = context.running_ms;
            log.producers.expire(log.clock_ms, log.policy.producer_idle_ms);
            log.groups.expire(log.clock_ms, log.policy.group_idle_ms);
            log.gather_leaders_if_calm();
            // Until the job has run, nobody knows which topics it reads.
            log.apply_retention(extents, context.index, plan.wanted.workers() > 0 && !job.has_run());
        }
        Event::SessionStarted(id)
        | Event::SessionDown(id)
        | Event::SessionUp(id)
        | Event::SessionJudged(id)
        | Event::SessionEnded(id) => {
            if let Some(session) = sessions.get(id).filter(|session| session.node.role == Role::Log) {
                log.update_broker(session, event);
            }
        }
    }
}
