use weir_catalog::plan::Revision;
use weir_catalog::sessions::{NodeId, Role};
use weir_runtime::Address;

use super::*;
use crate::protocol::Progress;

const WORKER: SessionId = SessionId(1);
const GENERATION: Generation = Generation(2);

fn at(seconds: u64) -> Moment {
    Moment::after_start(Duration::from_secs(seconds))
}

/// Its one worker has begun to restore, and the plan asks it to hand over, as in a rolling restart.
fn asked_to_change_while_restoring() -> Coordinator {
    let mut coordinator =
        Coordinator::new(at(0), 0, Settings::default(), BTreeSet::new(), GENERATION, Assignment::default());
    let node = NodeId { machine: "m1".into(), role: Role::Worker, index: 0 };
    coordinator.handle(at(0), Event::Joined(Member { session: WORKER, node, address: Address::new("m1", 1) }));
    coordinator.handle(at(0), Event::Recovered(GENERATION, Box::default()));
    let assignment = Assignment { revision: Revision(1), should_hand_over: true, ..Assignment::default() };
    coordinator.handle(at(1), Event::Planned(assignment));
    coordinator.effects.clear();
    coordinator
}

/// Lets time pass, and gives the second in which the change was made, if it was.
fn enacted_in(coordinator: &mut Coordinator, mut seconds: std::ops::Range<u64>) -> Option<u64> {
    seconds.find(|&second| {
        coordinator.handle(at(second), Event::Timer);
        coordinator.effects.iter().any(|effect| matches!(effect, Effect::Enact(_)))
    })
}

#[test]
fn a_change_waits_for_a_long_restore_and_then_for_its_checkpoint() {
    let coordinator = &mut asked_to_change_while_restoring();
    assert_eq!(enacted_in(coordinator, 1..120), None);
    coordinator.handle(at(120), Event::Heard(WORKER, Notice::About(GENERATION, Progress::Running)));
    assert!(matches!(coordinator.poll_effect(), Some(Effect::Send(WORKER, Order::Inject(..)))));
    assert_eq!(enacted_in(coordinator, 121..200), Some(149));
}

#[test]
fn a_change_does_not_wait_for_ever_for_a_restore_that_it_may_be_meant_to_cure() {
    assert_eq!(enacted_in(&mut asked_to_change_while_restoring(), 1..1000), Some(601));
}

#[test]
fn taking_over_counts_as_a_failure_unless_the_job_is_new_or_was_handed_over() {
    let is_failure = |claimed, handed_over_at| {
        let assignment = Assignment { handed_over_at, ..Assignment::default() };
        let coordinator = Coordinator::new(at(0), 0, Settings::default(), BTreeSet::new(), claimed, assignment);
        coordinator.report.recoveries[0].is_failure
    };
    assert!(!is_failure(Generation(1), None));
    assert!(!is_failure(Generation(5), Some(Generation(4))));
    assert!(is_failure(Generation(5), None));
    assert!(is_failure(Generation(7), Some(Generation(4))));
}
