//! What a leading coordinator does only so that people can see how the job fares. No decision depends on it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::job::{Epoch, WriteDiary};
use weir_meta::{ClockSetting, Voters};
use weir_runtime::faults::planted;

use super::Leading;
use super::commit::Committer;
use super::machine::Coordinator;
use crate::Environment;
use crate::checkpoint::Offsets;

const SHORTEST_PERIOD: Duration = Duration::from_millis(500);
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A crash loses the news since the last entry.
const DIARY_PERIOD: Duration = Duration::from_secs(1);
const CLOCKS_PERIOD: Duration = Duration::from_secs(5);
/// A new coordinator waits for the voters' clocks, so this is short.
const CLOCKS_PATIENCE: Duration = Duration::from_millis(500);

/// Other machines read the diary, so it is kept by the voters' clocks.
pub(super) struct Clock {
    /// They have connections of their own, since a call that runs out of time ends all others on its connection.
    voters: Voters,
    /// What the coordinator goes by for as long as it leads.
    pub first: ClockSetting,
    present: Cell<ClockSetting>,
}

impl Clock {
    pub async fn set(Environment { host, meta, .. }: &Environment) -> Clock {
        let voters = Voters::of(host, meta.identity());
        voters.learn(&meta.voters().membership());
        let first = ClockSetting::own(host).checked(host, &voters, CLOCKS_PATIENCE).await;
        Clock { voters, first, present: Cell::new(first) }
    }

    /// Follows a jump of the clocks once it has lasted.
    async fn keep_set(&self, Environment { host, .. }: &Environment) -> Infallible {
        let mut last = self.first;
        loop {
            host.sleep(CLOCKS_PERIOD).await;
            let setting = self.present.get().checked(host, &self.voters, CLOCKS_PATIENCE).await;
            if std::mem::replace(&mut last, setting).agrees_with(setting) {
                self.present.set(setting);
            }
        }
    }

    fn jump_ms(&self) -> i64 {
        self.present.get().start_ms.saturating_sub(self.first.start_ms)
    }
}

/// Keeps the catalog's diary, and asks the sources where they end.
pub(super) async fn keep(
    environment: Environment,
    committer: Rc<Committer>,
    leading: Leading,
    clock: Clock,
) -> Infallible {
    tokio::select! {
        biased;
        never = keep_writing(&environment, &leading, &clock) => never,
        never = keep_marking(&environment, &committer, &leading) => never,
        never = clock.keep_set(&environment) => never,
    }
}

async fn keep_writing(Environment { host, meta, .. }: &Environment, leading: &Leading, clock: &Clock) -> Infallible {
    let (mut written, mut written_recoveries) = ((Epoch(0), 0), VecDeque::new());
    loop {
        let jump_ms = clock.jump_ms();
        let (epoch, covers_ms, recoveries) = with(leading, |machine| {
            let (report, covers_ms) = (machine.history(), machine.freshness.handed_on_ms().saturating_add(jump_ms));
            (report.committed, covers_ms, (report.recoveries != written_recoveries).then(|| report.recoveries.clone()))
        });
        if std::mem::replace(&mut written, (epoch, jump_ms)) != (epoch, jump_ms) || recoveries.is_some() {
            meta.execute(WriteDiary { covers_ms, recoveries: recoveries.clone() }).await;
            written_recoveries = recoveries.unwrap_or(written_recoveries);
        }
        if with(leading, |machine| machine.is_in_a_hurry(host.now())) {
            meta.vitals().note_hurry();
        }
        host.tick(DIARY_PERIOD).await;
    }
}

async fn keep_marking(Environment { host, .. }: &Environment, committer: &Committer, leading: &Leading) -> Infallible {
    loop {
        let (known, interval) = with(leading, |machine| (machine.freshness.committed().clone(), machine.interval()));
        let (asked_at, period) = (host.now(), mark_period(interval));
        if known.is_empty() {
            host.sleep(SHORTEST_PERIOD).await;
            continue;
        }
        let is_overtaken = Cell::new(false);
        // The coordinator alone may be unable to reach a broker. The workers' word shows whether the log answers.
        let standing_in = async {
            loop {
                host.sleep(period).await;
                let asked_at = host.now();
                if with(leading, |machine| machine.are_workers_answered())
                    && let Some(ends) = ends_by_the_catalog(committer, &known).await
                {
                    is_overtaken.set(true);
                    with(leading, |machine| machine.mark(asked_at, ends, period));
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = committer.inputs.ends(&known) => outcome,
            never = standing_in, if !planted("only-brokers-say-where-input-ends") => never,
        };
        match outcome {
            Ok(_) if is_overtaken.get() => {}
            Ok(ends) => with(leading, |machine| machine.mark(asked_at, ends, period)),
            Err(error) => tracing::debug!("the sources do not say where they end: {error:#}"),
        }
        host.sleep_until(asked_at + period).await;
    }
}

/// Where the sources end, if all of them are topics of Weir's own log.
async fn ends_by_the_catalog(committer: &Committer, known: &Offsets) -> Option<Offsets> {
    let mut ends = Offsets::new();
    for (name, source) in committer.job.sources.iter().filter(|(name, _)| known.contains_key(*name)) {
        ends.insert(name.clone(), source.edition().await?.ends);
    }
    Some(ends)
}

fn with<T>(leading: &Leading, act: impl FnOnce(&mut Coordinator) -> T) -> T {
    act(leading.borrow_mut().as_mut().expect("this process leads"))
}

/// How often the sources are asked where they end. A record's arrival is known only to within that.
pub(super) fn mark_period(interval: Duration) -> Duration {
    (interval / 2).clamp(SHORTEST_PERIOD, LONGEST_PERIOD)
}
