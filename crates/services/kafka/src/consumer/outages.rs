//! Since when nothing has been seen to keep producers from a partition.
//!
//! An empty partition may be unused, or its records may be held up. Only a time without such faults tells which.

use std::time::Duration;

use weir_runtime::{Address, Moment};

/// With this tagged field, the answer to a fetch says that its broker refuses writes or keeps them waiting.
pub const HINDERED_TAG: i32 = 0x5748;
/// The field of a fetch's response with which a broker of Weir says that it can read nothing from its bucket.
pub const NO_BUCKET_TAG: i32 = 0x5742;
/// A shorter gap in a leader's answers makes no producer back off for long.
const OUTAGE: Duration = Duration::from_secs(5);

/// What one partition's reader has seen of that. A reader that is only busy sees no outage.
#[derive(Clone, Default)]
pub(super) struct Outages {
    /// When the latest ended.
    ended: Option<Moment>,
    /// Who has answered last, and when.
    heard: Option<(Address, Moment)>,
    has_lost_touch: bool,
    is_hindered: bool,
    /// Since when its leader has not been confirmed with most of its replicas in sync.
    unsound_since: Option<Moment>,
}

impl Outages {
    /// Notes that a connection has ended, or that this process has stood still.
    pub fn lose_touch(&mut self) {
        self.has_lost_touch = true;
    }

    /// Producers may wait for a former leader long after this reader has found the new one.
    pub fn hear(&mut self, now: Moment, leader: &Address, is_hindered: bool) {
        let has_lost_touch = std::mem::take(&mut self.has_lost_touch);
        let (known, at) = self.heard.get_or_insert_with(|| (leader.clone(), now));
        if self.ended.is_none() || self.is_hindered || known != leader || has_lost_touch && now - *at >= OUTAGE {
            (self.ended, *known) = (Some(now), leader.clone());
        }
        (*at, self.is_hindered) = (now, is_hindered);
    }

    /// Notes what the replicas in Apache Kafka have said.
    pub fn confirm(&mut self, now: Moment, is_sound: bool) {
        if self.is_unsound(now) {
            self.ended = Some(now);
        }
        self.unsound_since = (!is_sound).then(|| self.unsound_since.unwrap_or(now));
    }

    pub fn time_without(&self, now: Moment) -> Duration {
        self.ended.filter(|_| !self.is_hindered && !self.is_unsound(now)).map_or(Duration::ZERO, |ended| now - ended)
    }

    fn is_unsound(&self, now: Moment) -> bool {
        self.unsound_since.is_some_and(|since| now - since >= OUTAGE)
    }
}
