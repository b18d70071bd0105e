//! How much of its [home](crate::owners) each worker has.
//!
//! One that joins has no state in memory, and all others wait while it reads. So it takes a large share back in steps.

use std::collections::BTreeMap;

use weir_catalog::sessions::SessionId;
use weir_runtime::faults::planted;

use super::roster::Member;
use crate::owners::{CELLS_IN_A_HOME, Home, Owners};

/// As many as a worker borrows when a fifth of all are away.
const CELLS_IN_A_STEP: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Claims {
    /// The plan, in the latest generation. Under another, the homes lie elsewhere.
    places: BTreeMap<String, u16>,
    /// The cells of its home that each worker had then.
    cells: BTreeMap<SessionId, usize>,
    /// Whether shares were worth moving in steps then.
    pub are_large: bool,
}

impl Claims {
    /// Who owns which keys in a generation of `members`. Each of the plan's `places` has a home, even if it is not there.
    pub fn deal(&mut self, places: &BTreeMap<String, u16>, members: &[Member]) -> Owners {
        let step = |member: &Member| self.cells.get(&member.session).unwrap_or(&0) + CELLS_IN_A_STEP;
        let mut cells = Vec::from_iter(members.iter().map(|member| step(member).min(CELLS_IN_A_HOME)));
        // The others have to carry the rest meanwhile.
        let are_few = 3 * cells.iter().filter(|&&cells| cells < CELLS_IN_A_HOME).count() <= members.len();
        if !(self.are_large && are_few && self.places == *places) {
            cells.fill(CELLS_IN_A_HOME);
        }
        self.cells = members.iter().map(|member| member.session).zip(cells.iter().copied()).collect();
        self.places = places.clone();

        let planned = places.iter().flat_map(|(machine, &count)| (0..count.into()).map(move |index| (machine, index)));
        let (mut homes, mut others) = (BTreeMap::from_iter(planned.map(|place| (place, None))), Vec::new());
        for (worker, (Member { node, .. }, cells)) in members.iter().zip(cells).enumerate() {
            // A process and its successor may both be there for a moment.
            others.extend(homes.insert((&node.machine, node.index), Some(Home { worker, cells })).flatten().map(Some));
        }
        if planted("a-worker-is-always-away") {
            others.push(None);
        }
        Owners::with_homes(&Vec::from_iter(homes.into_values().chain(others)))
    }

    /// Whether a worker has yet to take some of its home back.
    pub fn are_partial(&self) -> bool {
        self.cells.values().any(|&cells| cells < CELLS_IN_A_HOME)
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::TokenRange;
    use weir_catalog::sessions::{NodeId, Role};

    use super::*;

    /// The owner of each cell, as a letter for its machine, if the plan has one worker on each of the `planned`.
    fn deal(claims: &mut Claims, planned: &str, present: &str) -> String {
        let member = |name: char| {
            let node = NodeId { machine: name.into(), role: Role::Worker, index: 0, job: Default::default() };
            Member { session: SessionId(name.into()), node, zone: String::new(), address: "worker:1".parse().unwrap() }
        };
        let members = Vec::from_iter(present.chars().map(member));
        let owners = claims.deal(&planned.chars().map(|name| (name.into(), 1)).collect(), &members);
        let cells = planned.len() * CELLS_IN_A_HOME;
        (0..cells).map(|cell| &members[owners.of(TokenRange::share(cell, cells).first)].node.machine[..]).collect()
    }

    #[test]
    fn a_large_share_comes_back_in_steps_in_which_no_other_key_moves() {
        let claims = &mut Claims { are_large: true, ..Claims::default() };
        assert_eq!(deal(claims, "abc", "cab"), "aaaaaaaabbbbbbbbcccccccc");
        assert_eq!(deal(claims, "abc", "ca"), "aaaaaaaaaaaacccccccccccc");
        for middle in ["bbaacccc", "bbbbcccc", "bbbbbbcc", "bbbbbbbb"] {
            assert_eq!(deal(claims, "abc", "cab"), format!("aaaaaaaa{middle}cccccccc"));
            assert_eq!(claims.are_partial(), middle.contains('c'));
        }
    }

    #[test]
    fn it_comes_at_once_if_it_is_small_or_many_come_or_the_plan_has_changed() {
        for (are_large, planned, present) in [(false, "abc", "ac"), (true, "abc", "a"), (true, "ac", "ac")] {
            let claims = &mut Claims { are_large, ..Claims::default() };
            deal(claims, planned, present);
            assert_eq!(deal(claims, "abc", "abc"), "aaaaaaaabbbbbbbbcccccccc");
        }
    }
}
