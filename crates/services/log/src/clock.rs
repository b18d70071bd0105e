//! The log's time: what most of the voters' clocks say.
//!
//! A broker stamps each batch with it, and refuses timestamps that are far ahead of it. If it went by its own clock, one
//! wrong machine would refuse every record of the partitions that it leads.
//!
//! If an even number of voters answer, two are in the middle, and they may disagree. What the time was known to be
//! earlier then decides. Failing that, the time is known only to lie between them.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_catalog::log::{ReadVouchedTime, VouchForTime, VouchedTime};
use weir_meta::{ClockSetting, Meta, Voters};
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Host, Moment};

const SETTING_PERIOD: Duration = Duration::from_secs(30);
/// A voter that takes longer says little about the time.
const PATIENCE: Duration = Duration::from_secs(1);
/// But a broker that has no time at all waits ever longer, up to this.
const MOST_PATIENCE: Duration = Duration::from_secs(8);
/// A setting that is younger than this is not checked again.
const FRESH: Duration = Duration::from_secs(1);
/// Clocks that differ by less agree.
const TOLERANCE_MS: u64 = 1000;
/// The catalog's running time moves in steps, and stands still in an election. So it may be off by this much.
const SLACK_MS: u64 = 5000;
/// A memory bears out a clock that is this near.
const NEAR_MS: i64 = 60_000;

pub(crate) struct Clock {
    host: Host,
    meta: Meta,
    /// They have connections of their own, since a call that runs out of time ends all others on its connection.
    voters: Voters,
    /// From there on it goes by a clock that cannot be set. There is none until most voters have answered.
    start: Cell<Option<Start>>,
    /// The same by this machine's clock, as of the last setting.
    own_start_ms: Cell<i64>,
    asked_at: Cell<Option<Moment>>,
    /// Whether most voters answered then.
    was_answered: Cell<bool>,
    patience: Cell<Duration>,
    setting: Mutex<()>,
}

/// The log's time when this process started lies within these bounds. They are equal unless it is in doubt.
#[derive(Clone, Copy)]
struct Start {
    earliest_ms: i64,
    latest_ms: i64,
}

/// When this process started, by what the log's time was earlier.
#[derive(Clone, Copy)]
struct Memory {
    start_ms: i64,
    /// Whether any amount of time may have passed uncounted.
    may_lag: bool,
}

impl Clock {
    pub fn new(host: &Host, meta: &Meta) -> Clock {
        Clock {
            host: host.clone(),
            meta: meta.clone(),
            voters: Voters::of(host, meta.identity()),
            start: Cell::new(None),
            own_start_ms: Cell::new(start_by(host, host.wall_clock_ms())),
            asked_at: Cell::new(None),
            was_answered: Cell::new(false),
            patience: Cell::new(PATIENCE),
            setting: Mutex::new(()),
        }
    }

    /// Until it is, the broker must take no batch.
    pub fn is_set(&self) -> bool {
        self.start.get().is_some()
    }

    /// Milliseconds since 1970. In doubt, it is the earliest that the time can be.
    pub fn now_ms(&self) -> i64 {
        self.start.get().map_or(0, |start| start.earliest_ms).saturating_add(elapsed_ms(&self.host))
    }

    /// The latest that the time can be.
    pub fn latest_ms(&self) -> i64 {
        self.start.get().map_or(i64::MAX, |start| start.latest_ms).saturating_add(elapsed_ms(&self.host))
    }

    pub async fn keep_set(&self) {
        loop {
            self.confirm().await;
            match self.start.get().filter(|_| self.was_answered.get()) {
                Some(start) if start.is_sure() => self.vouch().await,
                Some(start) => tracing::warn!(
                    "the voters' clocks leave the time open by {} s, so records may have to wait. Set the clocks, or start \
                     the voter that is down",
                    start.latest_ms.abs_diff(start.earliest_ms) / 1000
                ),
                None => {}
            }
            self.host.sleep(if self.is_set() { SETTING_PERIOD } else { FRESH }).await;
        }
    }

    /// Asks the voters if it has never been set, or if this machine's clock has jumped since. All may have.
    pub async fn confirm_if_in_doubt(&self) {
        if !self.is_set() || self.has_own_jumped() {
            self.confirm().await;
        }
    }

    /// Asks the voters, unless it has just done so. If most are silent, it goes on as it was.
    pub async fn confirm(&self) {
        let _turn = self.setting.lock().await;
        if self.asked_at.get().is_some_and(|at| self.host.now() - at < FRESH) && !self.has_own_jumped() {
            return;
        }
        let own_start_ms = start_by(&self.host, self.host.wall_clock_ms());
        let start = Box::pin(self.find_start()).await;
        self.asked_at.set(Some(self.host.now()));
        self.was_answered.set(start.is_some());
        self.own_start_ms.set(own_start_ms);
        self.start.set(start.or(self.start.get()));
        self.patience.set(if self.is_set() { PATIENCE } else { MOST_PATIENCE.min(2 * self.patience.get()) });
    }

    async fn find_start(&self) -> Option<Start> {
        let middle = self.ask_voters().await?;
        let own = self.start.get().map(|start| Memory { start_ms: start.earliest_ms, may_lag: !start.is_sure() });
        let mut memories = Vec::from_iter(own);
        if middle.latest_ms.abs_diff(middle.earliest_ms) > TOLERANCE_MS
            && let Some((vouched, _)) = self.read_vouched().await.flatten()
        {
            // Just after a standstill, dead brokers still count as up, and live ones have yet to correct the time.
            let may_lag = !vouched.is_kept_up || self.host.now().since_start() < SETTING_PERIOD;
            memories.push(Memory { start_ms: start_by(&self.host, vouched.now_ms), may_lag });
        }
        Some(middle.narrowed_by(&memories))
    }

    async fn ask_voters(&self) -> Option<Start> {
        let [earliest, latest] = ClockSetting::middle_of(&self.host, &self.voters, self.patience.get()).await?;
        Some(Start { earliest_ms: earliest.start_ms, latest_ms: latest.start_ms })
    }

    /// Tells the catalog the time, unless it has that from this broker already.
    async fn vouch(&self) {
        // A command that a standstill has held up is out of date when it is applied, so there is a second look.
        for _ in 0..2 {
            let Some(vouched) = self.read_vouched().await else { return };
            if vouched.is_some_and(|(time, is_own)| is_own && time.now_ms.abs_diff(self.now_ms()) <= SLACK_MS) {
                return;
            }
            self.meta.execute(VouchForTime(self.now_ms())).await;
        }
    }

    /// `None` if the catalog cannot say.
    async fn read_vouched(&self) -> Option<Option<(VouchedTime, bool)>> {
        if self.meta.version() < ClusterVersion::SECOND {
            return None;
        }
        self.host.timeout(self.patience.get(), self.meta.query(ReadVouchedTime(self.meta.session()))).await.ok()
    }

    fn has_own_jumped(&self) -> bool {
        start_by(&self.host, self.host.wall_clock_ms()).abs_diff(self.own_start_ms.get()) > TOLERANCE_MS
    }
}

impl Start {
    fn is_sure(self) -> bool {
        self.earliest_ms == self.latest_ms
    }

    /// Memories can only lag, so the latest counts. One that lies beyond both clocks says nothing of either.
    fn narrowed_by(self, memories: &[Memory]) -> Start {
        let is_near = |one: i64, other: i64| one.abs_diff(other) <= NEAR_MS as u64;
        let plausible = self.earliest_ms.saturating_sub(NEAR_MS)..=self.latest_ms.saturating_add(NEAR_MS);
        let mut memories = memories.iter().filter(|memory| plausible.contains(&memory.start_ms));
        let remembered = memories.clone().map(|memory| memory.start_ms).max().unwrap_or(self.earliest_ms);
        // A clock that it bears out is more exact than a memory.
        let nearer = std::cmp::min_by_key(self.earliest_ms, self.latest_ms, |clock| clock.abs_diff(remembered));
        let earliest_ms = if is_near(nearer, remembered) { nearer } else { remembered };
        let is_sure = is_near(earliest_ms, self.latest_ms)
            || memories.any(|memory| !memory.may_lag && is_near(memory.start_ms, earliest_ms));
        Start { earliest_ms, latest_ms: if is_sure { earliest_ms } else { self.latest_ms } }
    }
}

/// When this process started, by a clock that says `now_ms`.
fn start_by(host: &Host, now_ms: i64) -> i64 {
    now_ms.saturating_sub(elapsed_ms(host))
}

fn elapsed_ms(host: &Host) -> i64 {
    host.now().since_start().as_millis() as i64
}
