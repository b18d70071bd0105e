//! Where a vote goes when its machine is removed, and when it may not.

use super::survival::founded;
use super::*;
use crate::plan::{Change, Duty, Plan, Refusal, RemoveVoter, TookOver};

impl Fixture {
    fn remove_voter(&mut self, machine: usize, is_silent: bool, ready: &[usize]) -> Result<Plan, Refusal> {
        let address = |number: usize| (number.to_string(), weir_runtime::Address::new(number.to_string(), 1));
        self.make(Change::RemoveVoter(RemoveVoter {
            machine: machine.to_string(),
            is_silent,
            ready: ready.iter().copied().collect(),
            seen_under: self.catalog.plan.membership.version,
            addresses: (0..self.stores.len()).map(address).collect(),
        }))
    }

    fn drain_and_stop(&mut self, machine: usize) {
        self.make(Change::Drain(machine.to_string())).unwrap();
        self.change(crate::changes::Change::MarkDown(self.stores[machine]));
    }
}

#[test]
fn a_vote_stays_in_its_zone_and_its_machine_stays_until_the_successor_has_caught_up() {
    let (mut fixture, all) = (founded(8, 6, 5), [0, 1, 2, 3, 4]);
    assert_eq!(fixture.remove_voter(1, false, &all), Err(Refusal::NotDrained("1".into())));
    ["1", "2"].into_iter().for_each(|name| _ = fixture.make(Change::Drain(name.into())).unwrap());
    let at_risk = Refusal::QuorumAtRisk { machine: "1".into(), away: "4".into() };
    assert_eq!(fixture.remove_voter(1, false, &all[..4]), Err(at_risk));
    assert_eq!(fixture.remove_voter(1, true, &all), Err(Refusal::VoterIsSilent("1".into())));

    let plan = fixture.remove_voter(1, false, &all).unwrap();
    assert_eq!((plan.membership.slot_of("7"), plan.wanted.duty_of("1")), (Some(1), Duty::Draining));
    assert_eq!(fixture.remove_voter(1, true, &[]), Ok(plan), "asking again changes nothing while the machine is up");
    assert_eq!(fixture.remove_voter(2, false, &all), Err(Refusal::BeingRemoved("1".into())));
    assert_eq!(fixture.make(Change::Undrain("1".into())), Err(Refusal::BeingRemoved("1".into())));

    fixture.execute(fixture.stores[7], TookOver { slot: 1, tenure: 1 });
    let plan = fixture.remove_voter(2, false, &all).unwrap();
    assert_eq!((plan.membership.slot_of("5"), plan.wanted.duty_of("1")), (Some(2), Duty::Removed));
}

#[test]
fn no_zone_gets_a_second_vote() {
    let mut fixture = founded(6, 5, 5);
    fixture.make(Change::Drain("1".into())).unwrap();
    assert_eq!(fixture.remove_voter(1, false, &[0, 1, 2, 3, 4]), Err(Refusal::NoSuccessor("1".into())));
}

#[test]
fn a_lost_machines_vote_moves_if_a_majority_is_left_and_moves_on_if_its_successor_is_lost() {
    let mut fixture = founded(11, 5, 5);
    fixture.drain_and_stop(0);
    assert!(matches!(fixture.remove_voter(0, true, &[1, 2]), Err(Refusal::QuorumAtRisk { .. })));
    let membership = fixture.remove_voter(0, true, &[1, 2, 3]).unwrap().membership;
    assert_eq!(membership.predecessor(0).unwrap().address, None);

    let successor = membership.members[0].machine.parse().unwrap();
    fixture.drain_and_stop(successor);
    let plan = fixture.remove_voter(successor, true, &[1, 2, 3]).unwrap();
    assert_eq!((plan.membership.tenure(0), plan.wanted.duty_of("0")), (2, Duty::Removed));
    fixture.execute(fixture.stores[1], TookOver { slot: 0, tenure: 1 });
    assert_eq!(fixture.catalog.plan, plan, "the lost successor's word comes too late");
}
