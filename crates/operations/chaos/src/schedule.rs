//! Which faults strike, and in which order. It depends on nothing but the seed.
//!
//! Crashes, pauses and cuts overlap freely. Disks are harmed on one machine at a time, and another's turn comes only
//! once the cluster is whole again. Only one machine of a run ever has files corrupted, since nobody can tell when
//! all such damage has been found.

use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use weir_cluster::Role;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// One process is killed, and its machine starts it again
    KillProcess,
    /// A machine is killed, and stays down for a while
    KillMachine,
    /// Every process is killed at once
    KillAll,
    /// One process is frozen
    PauseProcess,
    /// A machine is frozen
    PauseMachine,
    /// The coordinator or a worker is frozen at a step of a commit, and wakes after it has been replaced
    Zombie,
    /// A process, its machine or everything is killed just before or after a durable write
    CrashPoint,
    /// A machine is cut off from all others, but not from clients
    Isolate,
    /// Two machines are cut off from the rest
    Partition,
    /// A machine can send but not receive, or the reverse
    OneWay,
    /// A machine is cut off from only some of the others, one way or both
    PartialCut,
    /// A machine's links are slow
    SlowLink,
    /// A machine's disk is slow
    SlowDisk,
    /// A machine's disk is full
    FullDisk,
    /// A machine comes back with an empty disk
    EmptyDisk,
    /// A machine comes back with an earlier copy of its disk
    OldDisk,
    /// Some of a machine's files are corrupted or cut short
    CorruptDisk,
    /// A machine's clock jumps
    ClockJump,
    /// A machine's link carries only so many bytes a second
    NarrowLink,
    /// A machine loses some of its packets
    LossyLink,
    /// A machine's disk reads and writes only so many bytes a second
    NarrowDisk,
    /// A machine's processes are stopped and continued, over and over
    SlowProcessor,
    /// A broker, its machine or everything is killed while the log is recoded, or moved to the bucket
    SettlingLog,
}

impl Kind {
    /// Its name on the command line.
    pub fn name(self) -> String {
        self.to_possible_value().expect("no kind is hidden").get_name().to_owned()
    }

    /// Whether its harm builds up, so that it needs time.
    fn is_gradual(self) -> bool {
        matches!(self, Kind::NarrowLink | Kind::LossyLink | Kind::NarrowDisk | Kind::SlowProcessor)
    }

    fn takes_disks(self) -> bool {
        matches!(self, Kind::EmptyDisk | Kind::OldDisk | Kind::CorruptDisk)
    }
}

/// What the nemesis does next.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    Strike(Fault),
    Wait(Duration),
    /// Copies a machine's disk, for an `OldDisk` to come.
    BackUp(usize),
    /// If enough is alive, waits until the ledger has caught up with the log.
    AwaitCommits,
    /// Ends all faults but those on one machine.
    CureAllButOne,
    CureAll,
    AwaitWhole,
}

/// A fault. Each kind uses some of the fields.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Fault {
    pub kind: Kind,
    /// All machines, shuffled. The first is the victim.
    pub machines: Vec<usize>,
    /// Makes the machine that leads this role the victim instead, if one does.
    pub leader: Option<Role>,
    pub role: Role,
    /// Seeds the fault's details, such as a delay or a crash point.
    pub details: u64,
}

/// Longer than a session may be silent.
const LONG_FAULT: Duration = Duration::from_secs(65);
const ROLES: [Role; 6] = [Role::Meta, Role::Store, Role::Log, Role::Ledger, Role::Coordinator, Role::Worker];

/// Rounds without end. Each starts and finishes with a cluster that is whole.
pub(crate) fn draw(
    seed: u64,
    machines: usize,
    only: &[Kind],
    longest_limp: Duration,
) -> impl Iterator<Item = Vec<Step>> + use<> {
    let mut kinds = if only.is_empty() { Kind::value_variants() } else { only }.to_vec();
    // There are far more crash points and roles than machines.
    for favoured in [Kind::CrashPoint, Kind::CrashPoint, Kind::KillProcess] {
        kinds.extend(kinds.contains(&favoured).then_some(favoured));
    }
    let mut dice = SmallRng::seed_from_u64(seed);
    let corruptible = dice.random_range(0..machines);
    let mut schedule =
        Schedule { dice, machines, kinds, longest_limp, deck: Vec::new(), corruptible, backed_up: None, rounds: 0 };
    std::iter::repeat_with(move || schedule.round())
}

struct Schedule {
    dice: SmallRng,
    machines: usize,
    kinds: Vec<Kind>,
    longest_limp: Duration,
    /// Kinds are dealt like cards, so that a short run has nearly all of them.
    deck: Vec<Kind>,
    corruptible: usize,
    backed_up: Option<usize>,
    rounds: usize,
}

impl Schedule {
    fn round(&mut self) -> Vec<Step> {
        self.rounds += 1;
        let mut steps = Vec::new();
        if self.backed_up.is_none() && self.kinds.contains(&Kind::OldDisk) {
            let machine = *self.backed_up.insert(self.dice.random_range(0..self.machines));
            steps.extend([Step::BackUp(machine), Step::AwaitCommits]);
        }
        steps.extend([self.wait(1000), self.strike(&steps)]);
        for _ in 0..*[0, 0, 1, 1, 2].choose(&mut self.dice).expect("there is a choice") {
            steps.extend([self.wait(2500), self.strike(&steps)]);
        }
        let is_long = self.rounds.is_multiple_of(25);
        steps.push(if is_long { Step::Wait(LONG_FAULT) } else { self.wait(4000) });
        if has_kind(&steps, Kind::is_gradual) {
            let longest = self.longest_limp / *[8, 2, 1].choose(&mut self.dice).expect("there is a choice");
            steps.push(self.wait(longest.as_millis().max(1) as u64));
        }
        if self.dice.random_bool(0.6) || has_kind(&steps, |kind| kind == Kind::Zombie) {
            steps.extend([Step::CureAllButOne, Step::AwaitCommits]);
        }
        steps.push(Step::CureAll);
        if self.dice.random_bool(0.4) {
            // This one strikes during the recovery from the others.
            steps.extend([self.wait(1500), self.strike(&steps), self.wait(2000), Step::CureAll]);
        }
        steps.extend([Step::AwaitCommits, Step::AwaitWhole]);
        steps
    }

    fn wait(&mut self, most_ms: u64) -> Step {
        Step::Wait(Duration::from_millis(self.dice.random_range(0..most_ms)))
    }

    fn strike(&mut self, earlier: &[Step]) -> Step {
        let may_take_disks = !has_kind(earlier, Kind::takes_disks);
        let Some(kind) = self.deal(|kind| may_take_disks || !kind.takes_disks()) else { return self.wait(1) };
        let mut machines: Vec<_> = (0..self.machines).collect();
        machines.shuffle(&mut self.dice);
        let fixed = match kind {
            Kind::CorruptDisk => Some(self.corruptible),
            Kind::OldDisk => self.backed_up.take(),
            _ => None,
        };
        machines.sort_by_key(|&machine| Some(machine) != fixed);
        let role = *ROLES.choose(&mut self.dice).expect("there are roles");
        let leader = match role {
            Role::Meta | Role::Coordinator => Some(role).filter(|_| self.dice.random_bool(0.8)),
            _ => [Some(Role::Meta), Some(Role::Coordinator), Some(Role::Log), None][self.dice.random_range(0..4)],
        };
        let leader = leader.filter(|_| fixed.is_none());
        Step::Strike(Fault { kind, machines, leader, role, details: self.dice.random() })
    }

    fn deal(&mut self, is_allowed: impl Fn(Kind) -> bool) -> Option<Kind> {
        if !self.deck.iter().copied().any(&is_allowed) {
            let mut fresh = self.kinds.clone();
            fresh.shuffle(&mut self.dice);
            self.deck.extend(fresh);
        }
        Some(self.deck.remove(self.deck.iter().copied().position(is_allowed)?))
    }
}

fn has_kind(steps: &[Step], matches: impl Fn(Kind) -> bool) -> bool {
    steps.iter().any(|step| matches!(step, Step::Strike(fault) if matches(fault.kind)))
}
