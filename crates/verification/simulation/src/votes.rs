//! An operator who removes voters' machines, and the supervisors' part in that.
//!
//! Every process starts from the addresses of the founding voters, as from a `cluster.toml` that nobody has edited. So
//! the last two votes never move.

use std::cell::{Cell, OnceCell};
use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::plan::{Change, Duty, Membership, ReadPlan};
use weir_meta::{ServeError, Settings, Voters};
use weir_runtime::Host;
use weir_runtime::faults::reached;
use weir_simulator::Machine;

use crate::storm::Storm;
use crate::{Cluster, Operator};

const SECOND: Duration = Duration::from_secs(1);

impl Operator {
    /// The change that `weir remove` would ask for.
    pub async fn removal_of(&self, machine: &Machine) -> Change {
        let address = |machine: &Machine| (machine.name().to_owned(), machine.address(Cluster::VOTER_PORT));
        let (plan, addresses) =
            (self.cluster.query(ReadPlan).await, self.cluster.machines.iter().map(address).collect());
        self.cluster.observer().removal_of(machine.name().to_owned(), &plan, addresses).await
    }

    /// Drains and removes one voter's machine after another. Some are lost first, and some come back afterwards.
    pub(crate) async fn move_votes(&self, storm: &Storm) -> Infallible {
        let Operator { simulation, cluster, .. } = self;
        let pause = || simulation.sleep(simulation.duration(Duration::ZERO..SECOND));
        loop {
            pause().await;
            let machine = cluster.voter(simulation.number(0..=cluster.shape.voters() as u64 - 3) as usize);
            let (voter, image) = (machine.process("meta"), machine.process("meta").disk().image());
            if self.ask(Change::Drain(machine.name().to_owned())).await.is_err() {
                continue;
            }
            if simulation.chance(0.25) && storm.may_give_up(&machine) {
                machine.cut_power();
            }
            while cluster.query(ReadPlan).await.wanted.duty_of(machine.name()) != Duty::Removed {
                let mut removal = self.removal_of(&machine).await;
                if let Change::RemoveVoter(removal) = &mut removal {
                    removal.is_silent = removal.is_silent && storm.may_give_up(&machine);
                }
                let patience = SECOND * 5 / simulation.pick(&[1, 1, 500]);
                _ = simulation.host().timeout(patience, self.ask(removal)).await;
                pause().await;
            }
            reached("removed-voter-comes-back");
            voter.stop();
            voter.disk().restore(&image);
            machine.start();
        }
    }
}

/// Runs a machine's voter while that has a vote, or hands one over. It never hears of a later move in time for a start.
pub(crate) struct VoterSupervisor {
    founding: Settings,
    /// Those with which it first ran.
    settings: OnceCell<Settings>,
    is_removed: Cell<bool>,
}

impl VoterSupervisor {
    pub fn new(founding: Settings, is_founder: bool) -> VoterSupervisor {
        let settings = if is_founder { founding.clone().into() } else { OnceCell::new() };
        VoterSupervisor { founding, settings, is_removed: Cell::new(false) }
    }

    /// One that was removed stays away only until its next crash.
    pub async fn run(&self, host: &Host) -> ServeError {
        if self.is_removed.take() {
            return std::future::pending().await;
        }
        let (name, voters) = (&self.founding.machine, Voters::new(host, self.founding.cluster, &self.founding.voters));
        let until = async |pause, is_due: &dyn Fn(&Membership) -> bool| {
            while !is_due(&voters.membership()) {
                host.sleep(host.about(pause)).await;
                voters.status(SECOND).await;
            }
        };
        until(SECOND / 2, &|membership| self.settings.get().is_some() || membership.slot_of(name).is_some()).await;
        let settings = self.settings.get_or_init(|| self.settings_under(&voters.membership()));
        let is_removed =
            |it: &Membership| it.tenure(settings.slot) > settings.tenure && it.slot_leaving(name).is_none();
        tokio::select! {
            biased;
            error = weir_meta::serve(host, settings.clone()) => error,
            () = until(SECOND * 5, &is_removed) => {
                self.is_removed.set(true);
                ServeError::Moved
            }
        }
    }

    fn settings_under(&self, membership: &Membership) -> Settings {
        let slot = membership.slot_of(&self.founding.machine).expect("it has a vote");
        let voters = membership.members.iter().map(|member| member.address.clone()).collect();
        Settings {
            slot,
            voters,
            tenure: membership.tenure(slot),
            membership: membership.clone(),
            ..self.founding.clone()
        }
    }
}
