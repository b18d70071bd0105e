//! The log's time: what most of the voters' clocks say.
//!
//! A broker stamps each batch with it, and refuses timestamps that are far ahead of it. If it went by its own clock, one
//! wrong machine would refuse every record of the partitions that it leads.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Mutex;
use weir_meta::{Meta, Voters};
use weir_runtime::{Host, Moment};

const SETTING_PERIOD: Duration = Duration::from_secs(30);
/// A voter that takes longer says little about the time.
const PATIENCE: Duration = Duration::from_secs(1);
/// A setting that is younger than this is not checked again.
const FRESH: Duration = Duration::from_secs(1);
/// Clocks that differ by less agree.
const TOLERANCE_MS: i64 = 1000;

pub(crate) struct Clock {
    host: Host,
    /// They have connections of their own, since a call that runs out of time ends all others on its connection.
    voters: Voters,
    voter_count: usize,
    /// The log's time when this process started. From there on it goes by a clock that cannot be set.
    start_ms: Cell<i64>,
    /// The same by this machine's clock, as of the last setting.
    own_start_ms: Cell<i64>,
    set_at: Cell<Option<Moment>>,
    setting: Mutex<()>,
}

impl Clock {
    pub fn new(host: &Host, meta: &Meta) -> Clock {
        let (addresses, start_ms) = (&meta.identity().voters, Cell::new(start_by(host, host.wall_clock_ms())));
        Clock {
            host: host.clone(),
            voters: Voters::of(host, meta.identity()),
            voter_count: addresses.len(),
            own_start_ms: start_ms.clone(),
            start_ms,
            set_at: Cell::new(None),
            setting: Mutex::new(()),
        }
    }

    /// Milliseconds since 1970.
    pub fn now_ms(&self) -> i64 {
        self.start_ms.get().saturating_add(elapsed_ms(&self.host))
    }

    pub async fn keep_set(&self) {
        loop {
            self.confirm().await;
            self.host.sleep(SETTING_PERIOD).await;
        }
    }

    /// Asks the voters if it has never been set, or if this machine's clock has jumped since. All may have.
    pub async fn confirm_if_in_doubt(&self) {
        if self.set_at.get().is_none() || self.has_own_jumped() {
            self.confirm().await;
        }
    }

    /// Asks the voters, unless it has just done so. If most are silent, it goes on as it was.
    pub async fn confirm(&self) {
        let _turn = self.setting.lock().await;
        if self.set_at.get().is_some_and(|at| self.host.now() - at < FRESH) && !self.has_own_jumped() {
            return;
        }
        let own_start_ms = start_by(&self.host, self.host.wall_clock_ms());
        let (mut answers, mut starts) = (self.voters.clocks(PATIENCE), Vec::new());
        let majority = self.voter_count / 2 + 1;
        while let Some(answer) = answers.next().await {
            starts.extend(answer.map(|now_ms| start_by(&self.host, now_ms)));
            starts.sort_unstable();
            if starts.windows(majority).any(|most| most[majority - 1].saturating_sub(most[0]) <= TOLERANCE_MS) {
                break;
            }
        }
        self.set_at.set(Some(self.host.now()));
        self.own_start_ms.set(own_start_ms);
        if starts.len() >= majority {
            self.start_ms.set(median_nearest(&starts, self.start_ms.get()));
        }
    }

    fn has_own_jumped(&self) -> bool {
        start_by(&self.host, self.host.wall_clock_ms()).abs_diff(self.own_start_ms.get()) > TOLERANCE_MS as u64
    }
}

/// When this process started, by a clock that says `now_ms`.
fn start_by(host: &Host, now_ms: i64) -> i64 {
    now_ms.saturating_sub(elapsed_ms(host))
}

fn elapsed_ms(host: &Host) -> i64 {
    host.now().since_start().as_millis() as i64
}

/// An even number of `sorted` values has two in the middle, and `present` decides between them.
fn median_nearest(sorted: &[i64], present: i64) -> i64 {
    present.clamp(sorted[(sorted.len() - 1) / 2], sorted[sorted.len() / 2])
}
