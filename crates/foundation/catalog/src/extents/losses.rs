//! Objects that the bucket lacks, or has damaged.
//!
//! Whoever finds one says so, and the status then shows it. Brokers read it again until it is back. It counts as lost
//! only once a second machine agrees, since the bucket's name may lead the first to the wrong server.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::{ExtentId, Span};
use crate::sessions::Role;
use crate::{Catalog, Command, Context, Query};

/// With more, one that is confirmed makes room. The next reader finds it again.
const MOST_LOSSES: usize = 1024;

pub(super) type Losses = BTreeMap<ExtentId, ObjectLoss>;

/// What is known of an object that could not be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectLoss {
    /// The bytes that were asked for.
    pub span: Span,
    /// The machine that asked, until another has confirmed the loss.
    pub only_finder: Option<String>,
}

impl ObjectLoss {
    /// Whether a read on `machine` would add nothing to what is known.
    pub fn was_found_only_by(&self, machine: &str) -> bool {
        self.only_finder.as_deref() == Some(machine)
    }
}

/// The sender has asked the bucket for some bytes of an object, and the bucket has answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportObject {
    /// The bytes.
    pub span: Span,
    /// Whether they came, and were not damaged.
    pub is_sound: bool,
}

impl Command for ReportObject {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        // A backup runs elsewhere, so even a lone broker must agree with it.
        let is_tool = catalog.sessions.get(context.session).is_some_and(|it| it.node.role == Role::Tool);
        let is_outsider = is_tool && catalog.plan.version >= ClusterVersion::SECOND;
        let is_enough =
            catalog.serving_machines(Role::Log) == 1 && !is_outsider || planted("one-machine-confirms-a-loss");
        let (Catalog { extents, sessions, .. }, span) = (catalog, self.span);
        let is_alive = span.extent.is_object() && extents.contains(span.extent);
        let Some(machine) = sessions.get(context.session).filter(|_| is_alive).map(|it| &it.node.machine) else {
            return;
        };
        let losses = &mut extents.losses;
        if self.is_sound {
            return losses.retain(|_, loss| loss.span != span);
        }
        let loss = losses.entry(span.extent).or_insert(ObjectLoss { span, only_finder: Some(machine.clone()) });
        loss.only_finder.take_if(|finder| finder != machine || is_enough);
        if losses.len() > MOST_LOSSES {
            let confirmed = losses.iter().find(|(id, loss)| loss.only_finder.is_none() && **id != span.extent);
            losses.remove(&confirmed.map_or(span.extent, |(id, _)| *id));
        }
    }
}

/// Asks whether an object has been [reported](ReportObject) as lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LossOf(pub ExtentId);

impl Query for LossOf {
    type Reply = Option<ObjectLoss>;

    fn answer(&self, catalog: &Catalog) -> Option<ObjectLoss> {
        catalog.extents.losses.get(&self.0).cloned()
    }
}
