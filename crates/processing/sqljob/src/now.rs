//! The time of day, as the voters have it. No view goes by one machine's clock, since `now()` can never go back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir::Environment;
use weir_meta::{ClockSetting, Voters};
use weir_runtime::{Host, Task};

const PATIENCE: Duration = Duration::from_secs(2);
const SETTING_PERIOD: Duration = Duration::from_secs(5);
/// A jump of most clocks is followed once it has lasted so long.
const CONFIRMATION: Duration = Duration::from_secs(60);

/// It goes on by this process's own clock, which cannot be set.
pub(crate) struct Now {
    host: Host,
    setting: Rc<Cell<ClockSetting>>,
    _following: Task,
}

impl Now {
    /// Waits until most voters answer.
    pub async fn set(environment: Environment) -> Now {
        let (host, setting) = (environment.host.clone(), Rc::new(Cell::new(ask(&environment).await)));
        Now { _following: host.spawn(follow(environment, setting.clone())), host, setting }
    }

    /// In microseconds after 1970.
    pub fn get(&self) -> i64 {
        self.setting.get().now_ms(&self.host).saturating_mul(1000)
    }
}

/// A time that most voters' clocks have reached. It waits until that many answer.
pub(crate) async fn ask(Environment { host, meta, .. }: &Environment) -> ClockSetting {
    // They have connections of their own, since a call that runs out of time ends all others on its connection.
    let voters = Voters::of(host, meta.identity());
    loop {
        voters.learn(&meta.voters().membership());
        if let Some([earliest, _]) = ClockSetting::middle_of(host, &voters, PATIENCE).await {
            // An answer is late by the time that it has taken.
            return Some(ClockSetting::own(host)).filter(|own| own.agrees_with(earliest)).unwrap_or(earliest);
        }
        host.sleep(PATIENCE).await;
    }
}

async fn follow(Environment { host, meta, .. }: Environment, setting: Rc<Cell<ClockSetting>>) {
    let (voters, mut candidate) = (Voters::of(&host, meta.identity()), (setting.get(), host.now()));
    loop {
        host.sleep(SETTING_PERIOD).await;
        voters.learn(&meta.voters().membership());
        let heard = setting.get().checked(&host, &voters, PATIENCE).await;
        if heard == setting.get() || !heard.agrees_with(candidate.0) {
            candidate = (heard, host.now());
        } else if host.now() - candidate.1 >= CONFIRMATION {
            setting.set(heard);
        }
    }
}
