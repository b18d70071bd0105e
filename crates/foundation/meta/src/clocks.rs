//! The time of day as most voters have it, for whatever one machine's wrong clock must not change.

use std::time::Duration;

use futures::StreamExt;
use weir_catalog::log::ReadVouchedTime;
use weir_runtime::Host;

use crate::Voters;

/// Clocks that differ by less agree.
const TOLERANCE_MS: u64 = 1000;
/// The time that a broker has vouched for goes on in steps, and stands still in an election.
const VOUCHED_TOLERANCE_MS: u64 = 15_000;
const VOTERS_PATIENCE: Duration = Duration::from_secs(10);
/// A broker looks at the voters' clocks every 30 s.
const BROKERS_PATIENCE: Duration = Duration::from_secs(35);

/// What some clock once said. From there it goes on by this process's own, which cannot be set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockSetting {
    /// When this process started by that clock, in milliseconds since 1970.
    pub start_ms: i64,
}

impl ClockSetting {
    /// That of this machine's clock.
    pub fn own(host: &Host) -> ClockSetting {
        ClockSetting::saying(host, host.wall_clock_ms())
    }

    fn saying(host: &Host, now_ms: i64) -> ClockSetting {
        ClockSetting { start_ms: now_ms.saturating_sub(host.now().since_start().as_millis() as i64) }
    }

    /// The median of the voters' clocks, if most answer within `limit`. An even number of them has two in the middle.
    pub async fn middle_of(host: &Host, voters: &Voters, limit: Duration) -> Option<[ClockSetting; 2]> {
        let (mut answers, mut settings) = (voters.clocks(limit), Vec::new());
        let majority = voters.addresses().len() / 2 + 1;
        while let Some(answer) = answers.next().await {
            settings.extend(answer.map(|now_ms| ClockSetting::saying(host, now_ms)));
            settings.sort_unstable();
            if settings.windows(majority).any(|most| most[0].agrees_with(most[majority - 1])) {
                break;
            }
        }
        let count = settings.len();
        (count >= majority).then(|| [settings[(count - 1) / 2], settings[count / 2]])
    }

    /// A time for what can never be taken back. It rests on no single clock, and on no single moment.
    ///
    /// It is the earlier of what most voters say now, and of what a broker has last made of their clocks. If those differ,
    /// it first waits for the broker's next look. `None` if most voters do not answer.
    pub async fn settled(host: &Host, voters: &Voters) -> Option<ClockSetting> {
        let began = host.now();
        loop {
            let vouched = host.timeout(VOTERS_PATIENCE, voters.query(ReadVouchedTime(Default::default()))).await;
            let vouched = vouched.ok()?.ok()?.filter(|(it, _)| it.is_kept_up);
            let vouched = vouched.map(|(it, _)| ClockSetting::saying(host, it.now_ms));
            let [present, _] = ClockSetting::middle_of(host, voters, VOTERS_PATIENCE).await?;
            match vouched.filter(|it| it.start_ms.abs_diff(present.start_ms) > VOUCHED_TOLERANCE_MS) {
                None => return Some(present),
                Some(vouched) if host.now() - began > BROKERS_PATIENCE => return Some(present.min(vouched)),
                Some(_) => host.sleep(Duration::from_secs(1)).await,
            }
        }
    }

    /// Itself, unless most voters say otherwise within `limit`. Then it is the nearest that they allow.
    pub async fn checked(self, host: &Host, voters: &Voters, limit: Duration) -> ClockSetting {
        let middle = ClockSetting::middle_of(host, voters, limit).await;
        middle.map(|[earliest, latest]| self.clamp(earliest, latest)).filter(|it| !it.agrees_with(self)).unwrap_or(self)
    }

    /// Whether the two are as near as sound clocks are.
    pub fn agrees_with(self, other: ClockSetting) -> bool {
        self.start_ms.abs_diff(other.start_ms) <= TOLERANCE_MS
    }

    /// Milliseconds since 1970.
    pub fn now_ms(self, host: &Host) -> i64 {
        self.start_ms.saturating_add(host.now().since_start().as_millis() as i64)
    }
}
