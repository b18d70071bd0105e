//! The log's time as brokers have last known it. It helps a broker choose between voters whose clocks disagree.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::clock_errors::TOLERANCE_MS;
use crate::sessions::SessionId;
use crate::{Catalog, Command, Context, Query};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Vouching {
    /// The log's time less the cluster's running time.
    origin_ms: Option<i64>,
    /// Those who have said so.
    brokers: BTreeSet<SessionId>,
}

/// The time that was last vouched for, plus the running time since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VouchedTime {
    /// It is behind by as long as the cluster has stood still.
    pub now_ms: i64,
    /// Whether a broker that vouched for it is still up, and so would soon correct it.
    pub is_kept_up: bool,
}

/// Says what the log's time is, by a broker that is sure of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VouchForTime(pub i64);

impl Command for VouchForTime {
    type Reply = ();

    fn apply(self, Catalog { log, sessions, .. }: &mut Catalog, context: &Context) {
        let Vouching { origin_ms, brokers } = &mut log.vouching;
        let new_ms = self.0.saturating_sub_unsigned(context.running_ms);
        if origin_ms.is_none_or(|known_ms| known_ms.abs_diff(new_ms) > TOLERANCE_MS) {
            *origin_ms = Some(new_ms);
            brokers.clear();
        }
        brokers.retain(|&broker| !sessions.has_ended(broker));
        brokers.insert(context.session);
    }
}

/// Asks for the [`VouchedTime`], and whether this session is among those who vouch for it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadVouchedTime(pub SessionId);

impl Query for ReadVouchedTime {
    type Reply = Option<(VouchedTime, bool)>;

    fn answer(&self, Catalog { log, sessions, history, .. }: &Catalog) -> Self::Reply {
        let Vouching { origin_ms, brokers } = &log.vouching;
        let now_ms = (*origin_ms)?.saturating_add_unsigned(history.running_ms());
        let is_kept_up = brokers.iter().any(|&broker| sessions.is_up(broker));
        Some((VouchedTime { now_ms, is_kept_up }, brokers.contains(&self.0)))
    }
}
