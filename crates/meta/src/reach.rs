//! A process that is far from most of the cluster stands aside.
//!
//! A machine that has lost most of the others, or has very slow links, may still get through to the voters' leader. Its
//! sessions would stay up, and it would keep partitions, copies or work that it cannot serve. So a process that has
//! reason to doubt asks all voters. If few answer in good time, while the leader is near its majority, the trouble is
//! here. The process then says nothing until that changes, and is treated like any that is cut off.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Notify;
use weir_catalog::sessions::{HasStandIn, Role};
use weir_runtime::Host;
use weir_runtime::faults::reached;

use crate::{Identity, Voters};

/// Into how many ticks the time for a near voter's answer is divided.
const NEAR_TICKS: u32 = 10;
/// Long enough to connect and ask over any link by which a session could still look alive.
const LONGEST_PROBE: Duration = Duration::from_secs(10);
/// After a doubt was found to be groundless.
const REST: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Reach {
    doubt: Notify,
    is_aside: Cell<bool>,
    back: Notify,
}

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Near,
    /// Most voters are far from here, and not from their leader.
    Far,
    /// The voters have troubles of their own.
    Unknown,
}

/// A voter that takes longer than this to answer is far away. It is more than a prompt leader's rounds take.
pub(crate) fn near(role: Role) -> Duration {
    // A broker makes producers wait two round trips for each flush, and may be the only one that leads.
    Duration::from_millis(if role == Role::Log { 250 } else { 500 })
}

impl Reach {
    pub fn doubt(&self) {
        self.doubt.notify_one();
    }

    pub fn is_aside(&self) -> bool {
        self.is_aside.get()
    }

    /// Waits while the process stands aside.
    pub async fn permit(&self) {
        while self.is_aside.get() {
            self.back.notified().await;
        }
    }

    /// Settles each doubt. It sends nothing while there is none.
    pub async fn watch(&self, host: &Host, identity: &Identity) {
        // Their clients chose them, and are better served slowly than not at all.
        if matches!(identity.role, Role::Ledger | Role::Tool) {
            return;
        }
        loop {
            self.doubt.notified().await;
            self.settle(host, identity).await;
            host.sleep(REST).await;
        }
    }

    async fn settle(&self, host: &Host, identity: &Identity) {
        // The session's own connections are no use here: an impatient request closes one that is slow.
        let voters = Voters::new(host, identity.cluster, &identity.voters);
        let mut before = Finding::Near;
        loop {
            let finding = probe(host, &voters, near(identity.role)).await;
            // Once may be a hiccup, or the time that it takes to connect.
            let is_far = finding == Finding::Far && before == Finding::Far;
            self.stand_aside(is_far && has_stand_in(host, &voters, identity).await);
            if finding == Finding::Near {
                return;
            }
            before = finding;
            host.sleep(PROBE_PAUSE).await;
        }
    }

    fn stand_aside(&self, is_aside: bool) {
        match (self.is_aside.replace(is_aside), is_aside) {
            (false, true) => {
                reached("process-stands-aside");
                tracing::warn!("standing aside: most voters are slow or out of reach; check this machine's network");
            }
            (true, false) => {
                tracing::info!("no longer standing aside");
                self.back.notify_waiters();
            }
            _ => {}
        }
    }
}

/// Whether another machine, one with a voter, could take over. If a whole role lies far away, slow is better than never.
async fn has_stand_in(host: &Host, voters: &Voters, identity: &Identity) -> bool {
    let hosts = identity.voters.iter().map(|voter| voter.host.clone()).collect();
    let question = HasStandIn { role: identity.role, other_than: identity.machine.clone(), hosts };
    match host.timeout(LONGEST_PROBE, voters.query(question)).await {
        Ok(Ok(answer)) => answer,
        // A process that cannot even ask is of no use to anybody.
        _ => true,
    }
}

async fn probe(host: &Host, voters: &Voters, near: Duration) -> Finding {
    let mut answers = voters.status_as_it_comes(LONGEST_PROBE);
    let (mut missing, mut has_prompt_leader) = (answers.len() / 2 + 1, false);
    // Time is counted in ticks, so that a process that is merely busy does not take itself for far away.
    let (mut ticks, mut tick) = (0, host.sleep(near / NEAR_TICKS));
    while ticks < NEAR_TICKS || !has_prompt_leader {
        tokio::select! {
            biased;
            answer = answers.next() => match answer {
                None if has_prompt_leader => break,
                None => return Finding::Unknown,
                Some(None) => {}
                Some(Some(status)) => {
                    has_prompt_leader |= status.is_leader && status.is_prompt;
                    missing -= usize::from(ticks < NEAR_TICKS);
                }
            },
            () = &mut tick => (ticks, tick) = (ticks + 1, host.sleep(near / NEAR_TICKS)),
        }
        if missing == 0 {
            return Finding::Near;
        }
    }
    Finding::Far
}
