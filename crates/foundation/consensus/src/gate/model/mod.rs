//! An exhaustive search of small clusters, for any way in which the gate could lose a commit or stall.
//!
//! Any request may be made at any time, any number of times. Within the [`Bounds`], replies are lost, and
//! messages are delayed for as long as the search likes. Each rule has a [`Flaw`] that must be found.

mod checks;
mod moves;
mod symmetry;
mod world;

use stateright::{Model, Property};

use self::moves::Move;
use self::world::{Body, Disk, FIRST_NONCE, Message, Role, Voter, World, pairs};
use super::Memory;
use crate::LogId;

const ONE_LEADER: &str = "a term has one leader";
const COMMITS_LAST: &str = "a commit is never lost";
const CAN_ELECT: &str = "all voters but one can elect a leader";

/// How far the search goes.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    voters: usize,
    /// Whether the search starts with a leader that all have voted for, and whose first entry nobody else has.
    starts_led: bool,
    campaigns: u8,
    /// A leader adds an entry when it is elected, and more until its log is this long.
    entries: usize,
    boots: u8,
    /// How many messages may be delayed at once.
    delayed: usize,
    /// What may become of a request. A message that is delayed may also never arrive.
    fates: &'static [Fate],
    /// Whether a disk may go back to any earlier state, and not only to its first or to none.
    backups: bool,
    /// The ways in which one vote may move to another machine.
    moves: &'static [Move],
    /// Whether the search starts with a vote that has moved, though some voters have not heard of that.
    starts_moved: bool,
    /// Whether the machine that a vote has left may start again, from any disk.
    comebacks: bool,
    budget: Budget,
    flaw: Option<Flaw>,
}

/// Which disks may be damaged before another has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Budget {
    /// None, which is the promise.
    OneDisk,
    /// Any number may be emptied. The cluster may then stall.
    AnyWipes,
    /// Any number may be old, which nothing could survive.
    Unlimited,
}

/// A rule left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    NoGate,
    OneReportFewer,
    NoFloor,
    KeepsOwnTerm,
    KeepsOldAcknowledgements,
    KeepsOldVotes,
    HearsOldIncarnations,
    BlankReports,
    NeverLowersFloor,
    NoTenure,
    NoJournalIsHandedOver,
    GoesOnAfterHandover,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Propose(usize),
    Request {
        from: usize,
        to: usize,
        body: Body,
        fate: Fate,
    },
    Arrive {
        delayed: usize,
        fate: Fate,
    },
    BackUp(usize),
    Boot {
        slot: usize,
        from: Source,
        has_low_nonce: bool,
    },
    Move(usize, Move),
    ComeBack(Source),
    /// The machine that a vote has left does this, or is the one that a message for its slot reaches.
    ByFormer(Box<Action>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Answered,
    ReplyLost,
    ReplyDelayed,
    Delayed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    IntactDisk,
    EmptyDisk,
    FirstDisk,
    Backup,
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::founded(self.voters);
        if self.starts_led {
            world.campaign(0);
            (1..self.voters).for_each(|to| world.exchange(0, to, Body::AskVote { term: 1, last: LogId::START }, None));
            world.campaigns = 0;
        }
        if self.starts_moved { self.after_each_move(&world) } else { vec![world] }
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.has_two_leaders || world.has_lost_commit {
            return;
        }
        self.raft_actions(world, actions);
        self.move_actions(world, actions);
        if world.boots < self.boots {
            (0..self.voters).for_each(|slot| self.disk_actions(world, slot, actions));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        self.act(&mut world, action);
        (world != *before).then(|| {
            world.normalize();
            world
        })
    }

    /// Without tenures, two machines could outbid each other for one slot without end.
    fn within_boundary(&self, world: &World) -> bool {
        let is_early = |voter: &Voter| voter.gate.memory.incarnations.iter().all(|known| known.count <= 4);
        self.flaw != Some(Flaw::NoTenure) || world.voters.iter().all(is_early)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, world: &World| !world.has_two_leaders),
            Property::always(COMMITS_LAST, |_, world: &World| !world.has_lost_commit),
            Property::always(CAN_ELECT, |bounds: &Bounds, world: &World| match bounds.voters {
                // Delayed messages only add to what a sound network would deliver.
                _ if bounds.budget != Budget::OneDisk || !world.delayed.is_empty() => true,
                3 => world.can_elect(None, bounds.flaw),
                voters => (0..voters).all(|dead| world.can_elect(Some(dead), bounds.flaw)),
            }),
        ]
    }
}

fn requests(voter: &Voter) -> Vec<Body> {
    let term = voter.term;
    let append = |length| Body::Append { term, log: voter.log[..length].to_vec() };
    match voter.role {
        Role::Follower if voter.gate.is_caught_up() => Vec::new(),
        Role::Follower => vec![Body::Probe],
        Role::Candidate => vec![Body::AskVote { term, last: voter.last() }],
        Role::Leader => (1..=voter.log.len()).map(append).collect(),
    }
}

impl Bounds {
    fn raft_actions(&self, world: &World, actions: &mut Vec<Action>) {
        let has_room = world.delayed.len() < self.delayed;
        let fates = self.fates.iter().filter(|fate| has_room || matches!(fate, Fate::Answered | Fate::ReplyLost));
        for (from, to) in pairs(self.voters) {
            for body in requests(&world.voters[from]) {
                actions.extend(fates.clone().map(|&fate| Action::Request { from, to, body: body.clone(), fate }));
            }
        }
        for delayed in 0..world.delayed.len() {
            let fates = self.fates.iter().filter(|&&fate| fate != Fate::Delayed);
            actions.extend(fates.map(|&fate| Action::Arrive { delayed, fate }));
        }
        for (slot, voter) in world.voters.iter().enumerate() {
            if voter.role != Role::Leader && world.campaigns < self.campaigns && voter.gate.is_caught_up() {
                actions.push(Action::Campaign(slot));
            }
            if voter.role == Role::Leader && voter.log.len() < self.entries {
                actions.push(Action::Propose(slot));
            }
        }
    }

    fn act(&self, world: &mut World, action: Action) {
        match action {
            Action::Campaign(slot) => world.campaign(slot),
            Action::Propose(slot) => world.voters[slot].propose(),
            Action::Request { from, to, body, fate } => self.send(world, world.message(from, to, body), fate),
            Action::Arrive { delayed, fate } => {
                let message = world.delayed.remove(delayed);
                self.send(world, message, fate);
            }
            Action::BackUp(slot) => world.voters[slot].backup = Some(world.voters[slot].disk()),
            Action::Boot { slot, from, has_low_nonce } => self.boot(world, slot, from, has_low_nonce),
            Action::Move(slot, way) => self.move_vote(world, slot, way),
            Action::ComeBack(from) => self.come_back(world, from),
            Action::ByFormer(action) => {
                world.swap_former();
                self.act(world, *action);
                world.swap_former();
            }
        }
    }

    fn disk_actions(&self, world: &World, slot: usize, actions: &mut Vec<Action>) {
        actions.push(Action::Boot { slot, from: Source::IntactDisk, has_low_nonce: false });
        if self.backups && world.voters.iter().all(|voter| voter.backup.is_none()) {
            actions.push(Action::BackUp(slot));
        }
        let sources: &[Source] = match self.budget {
            Budget::OneDisk if world.is_another_damaged(slot) => &[],
            Budget::AnyWipes => &[Source::EmptyDisk],
            _ if world.voters[slot].backup.is_some() => &[Source::EmptyDisk, Source::FirstDisk, Source::Backup],
            _ => &[Source::EmptyDisk, Source::FirstDisk],
        };
        for &from in sources {
            actions.extend([false, true].map(|has_low_nonce| Action::Boot { slot, from, has_low_nonce }));
        }
    }

    fn send(&self, world: &mut World, message: Message, fate: Fate) {
        if fate == Fate::Delayed {
            return world.delayed.push(message);
        }
        match world.deliver(message, self.flaw) {
            Some(reply) if fate == Fate::Answered => drop(world.deliver(reply, self.flaw)),
            Some(reply) if fate == Fate::ReplyDelayed => world.delayed.push(reply),
            _ => {}
        }
    }

    fn disk_of(&self, voter: &mut Voter, source: Source) -> Disk {
        match source {
            Source::IntactDisk => voter.disk(),
            Source::EmptyDisk => Disk::empty(Memory::blank(self.voters)),
            Source::FirstDisk => Disk::empty(Memory::founding(self.voters)),
            Source::Backup => voter.backup.take().expect("there is a backup"),
        }
    }

    fn boot(&self, world: &mut World, slot: usize, from: Source, has_low_nonce: bool) {
        world.boots += 1;
        let old = &mut world.voters[slot];
        let tenure = old.gate.memory.incarnations[slot].tenure();
        let disk = self.disk_of(old, from).in_tenure(slot, tenure);
        let step = u64::from(world.boots);
        let nonce = if has_low_nonce { FIRST_NONCE - step } else { FIRST_NONCE + step };
        let is_damaged = old.is_damaged || from != Source::IntactDisk;
        *old = Voter { is_damaged, backup: old.backup.take(), ..Voter::boot(slot, disk, nonce, self.flaw) };
        if world.boots == self.boots {
            world.voters.iter_mut().for_each(|voter| voter.backup = None);
        }
    }
}
