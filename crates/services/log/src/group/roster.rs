//! What the catalog keeps of a group. Who waits for what, and since when, starts afresh at each coordinator.

use weir_catalog::log::{Roster, RosterMember, RosterPhase};
use weir_runtime::Moment;

use super::{Group, Member, Phase};

impl Group {
    /// The group as another coordinator left it. Each member has a whole session to find this one.
    pub fn from_roster(roster: Roster, now: Moment) -> Group {
        let Roster { generation, phase, protocol, leader, welcomed_after, members } = roster;
        let mut group = Group { generation, protocol, leader, welcomed_after, ..Group::default() };
        for (id, RosterMember { applicant, assignment }) in members {
            group.members.insert(id, Member { knows_its_id: true, assignment, ..Member::new(applicant, now) });
        }
        let assigned_bytes = group.members.values().map(|member| member.assignment.len()).sum();
        group.members.get_mut(&group.leader).into_iter().for_each(|leader| leader.assigned_bytes = assigned_bytes);
        match phase {
            RosterPhase::Joining => group.start_joining(now),
            RosterPhase::Assigning => group.start_assigning(now),
            RosterPhase::Stable => {}
        }
        group
    }

    /// It leaves out a newcomer that has yet to learn its id, since the next round would wait for that in vain.
    pub fn roster(&self) -> Option<Roster> {
        let members = self.members.iter().filter(|(_, member)| member.knows_its_id).map(|(id, member)| {
            (id.clone(), RosterMember { applicant: member.applicant.clone(), assignment: member.assignment.clone() })
        });
        let roster = Roster {
            generation: self.generation,
            phase: match self.phase {
                _ if self.has_unnoted_topics => RosterPhase::Joining,
                Phase::Joining { .. } => RosterPhase::Joining,
                Phase::Assigning { .. } => RosterPhase::Assigning,
                Phase::Stable => RosterPhase::Stable,
            },
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            welcomed_after: self.welcomed_after,
            members: members.collect(),
        };
        (!roster.members.is_empty()).then_some(roster)
    }

    /// Whether the catalog lacks a change to its roster.
    pub fn is_unstored(&self) -> bool {
        self.stored_revision < self.revision
    }
}
