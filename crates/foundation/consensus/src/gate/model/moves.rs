//! One vote moves to another machine. The old one may run on or come back, and any message may reach either.

use super::world::{Body, FIRST_NONCE, Voter, World};
use super::{Action, Bounds, Budget, Flaw, Source};
use crate::gate::reports_needed;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    /// The old voter stops, and the new one starts from its journal. That is no damage.
    Handover,
    /// The new one starts empty, which is damage. The old one was taken for dead, but runs on.
    Loss,
}

/// The machine that the vote has left.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Former {
    pub voter: Voter,
    is_running: bool,
    has_come_back: bool,
}

impl World {
    pub fn is_another_damaged(&self, slot: usize) -> bool {
        self.voters.iter().any(|other| other.is_damaged && other.gate.slot != slot)
    }

    pub fn swap_former(&mut self) {
        let former = &mut self.former.as_mut().expect("a vote has moved").voter;
        std::mem::swap(&mut self.voters[former.gate.slot], former);
    }
}

impl Bounds {
    pub(super) fn move_actions(&self, world: &World, actions: &mut Vec<Action>) {
        let may_damage = |slot| self.budget != Budget::OneDisk || !world.is_another_damaged(slot);
        let Some(former) = &world.former else {
            for slot in 0..self.voters {
                let ways = self.moves.iter().filter(|&&way| way == Move::Handover || may_damage(slot));
                actions.extend(ways.map(|&way| Action::Move(slot, way)));
            }
            return;
        };
        let slot = former.voter.gate.slot;
        // Once the new voter has caught up, the old machine no longer counts, whatever it does.
        if self.comebacks && !former.has_come_back && (world.voters[slot].gate.is_caught_up() || may_damage(slot)) {
            actions.extend([Source::IntactDisk, Source::EmptyDisk, Source::FirstDisk].map(Action::ComeBack));
        }
        if former.is_running {
            let (mut swapped, mut all) = (world.clone(), Vec::new());
            swapped.swap_former();
            self.raft_actions(&swapped, &mut all);
            all.retain(|action| match *action {
                Action::Request { from, to, .. } => from == slot || to == slot,
                Action::Campaign(actor) | Action::Propose(actor) => actor == slot,
                _ => true,
            });
            actions.extend(all.into_iter().map(Box::new).map(Action::ByFormer));
        }
    }

    pub(super) fn move_vote(&self, world: &mut World, slot: usize, way: Move) {
        let old = &mut world.voters[slot];
        let is_empty = way == Move::Loss || self.flaw == Some(Flaw::NoJournalIsHandedOver);
        let disk = self.disk_of(old, if is_empty { Source::EmptyDisk } else { Source::IntactDisk });
        let disk = disk.in_tenure(slot, (self.flaw != Some(Flaw::NoTenure)).into());
        let is_damaged = old.is_damaged || way == Move::Loss;
        let voter = std::mem::replace(old, Voter { is_damaged, ..Voter::boot(slot, disk, 2 * FIRST_NONCE, self.flaw) });
        let is_running = way == Move::Loss || self.flaw == Some(Flaw::GoesOnAfterHandover);
        world.former = Some(Former { voter, is_running, has_come_back: false });
    }

    /// Even its intact journal is an old disk, which has forgotten the handover.
    pub(super) fn come_back(&self, world: &mut World, from: Source) {
        let mut old = world.former.take().expect("a vote has moved").voter;
        let slot = old.gate.slot;
        let voter = Voter::boot(slot, self.disk_of(&mut old, from), 3 * FIRST_NONCE, self.flaw);
        world.former = Some(Former { voter, is_running: true, has_come_back: true });
        world.voters[slot].is_damaged |= !world.voters[slot].gate.is_caught_up();
    }

    /// The first or the second voter has moved, and has probed as few of the others as will do.
    pub(super) fn after_each_move(&self, world: &World) -> Vec<World> {
        let after = |slot, way| {
            let mut world = world.clone();
            self.move_vote(&mut world, slot, way);
            for to in (0..self.voters).rev().filter(|&to| to != slot).take(reports_needed(self.voters)) {
                world.exchange(slot, to, Body::Probe, self.flaw);
            }
            world
        };
        self.moves.iter().flat_map(|&way| [after(0, way), after(1, way)]).collect()
    }
}
