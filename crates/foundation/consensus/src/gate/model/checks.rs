//! The searches. The long ones: `cargo test --release -p weir-consensus --lib -- --ignored --nocapture`.

use stateright::{Checker, HasDiscoveries, Model};

use super::{Bounds, Budget, CAN_ELECT, COMMITS_LAST, Fate, Flaw, Move, ONE_LEADER};

const THREADS: usize = 4;
const ALL_FATES: &[Fate] = &[Fate::Answered, Fate::ReplyLost, Fate::ReplyDelayed, Fate::Delayed];

/// Two elections among three voters, and two starts from any kind of disk.
const THREE: Bounds = Bounds {
    voters: 3,
    starts_led: false,
    campaigns: 2,
    entries: 1,
    boots: 2,
    delayed: 0,
    fates: &[Fate::Answered, Fate::ReplyDelayed, Fate::Delayed],
    backups: false,
    moves: &[],
    starts_moved: false,
    comebacks: false,
    budget: Budget::OneDisk,
    flaw: None,
};
const THREE_LED: Bounds = Bounds { starts_led: true, campaigns: 1, ..THREE };
/// With three voters the leader always reports. It takes five for a voter to pass the gate behind its back.
const FIVE: Bounds = Bounds { voters: 5, boots: 1, ..THREE };
const FIVE_LED: Bounds = Bounds { starts_led: true, campaigns: 1, ..FIVE };
const FIVE_RESTARTING: Bounds = Bounds { campaigns: 0, boots: 2, ..FIVE_LED };
const ANY_MOVE: &[Move] = &[Move::Handover, Move::Loss];

/// Searches until all is explored or a property fails, and returns that property.
fn search(bounds: Bounds) -> Option<&'static str> {
    let checker = bounds.checker().threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let failure = checker.discoveries().into_iter().min_by_key(|(property, _)| *property);
    println!(
        "{} states, {:?}: {bounds:?}",
        checker.unique_state_count(),
        failure.as_ref().map(|(property, _)| property)
    );
    failure.map(|(property, path)| {
        if bounds.flaw.is_none() && bounds.budget != Budget::Unlimited {
            panic!("`{property}` fails (voters are renumbered after each step): {:#?}", path.into_actions());
        }
        property
    })
}

fn assert_sound(bounds: Bounds) {
    assert_eq!(search(bounds), None);
}

fn assert_unsafe(bounds: Bounds, flaw: Flaw) {
    let failure = search(Bounds { flaw: Some(flaw), ..bounds });
    assert!(matches!(failure, Some(ONE_LEADER | COMMITS_LAST)), "{flaw:?} led to {failure:?}");
}

#[test]
fn three_voters_are_safe_and_live() {
    assert_sound(THREE);
    for flaw in [Flaw::NoGate, Flaw::OneReportFewer, Flaw::NoFloor, Flaw::KeepsOwnTerm] {
        assert_unsafe(Bounds { boots: 1, ..THREE }, flaw);
    }
}

#[test]
fn a_leader_of_five_need_only_forget_a_restarted_follower() {
    assert_sound(FIVE_LED);
    assert_unsafe(FIVE_LED, Flaw::KeepsOldAcknowledgements);
}

#[test]
fn four_of_five_can_always_elect() {
    assert_sound(FIVE_RESTARTING);
    assert_eq!(search(Bounds { flaw: Some(Flaw::NeverLowersFloor), ..FIVE_RESTARTING }), Some(CAN_ELECT));
}

#[test]
fn wiping_two_of_three_may_stall_but_loses_no_commit() {
    assert_sound(Bounds { budget: Budget::AnyWipes, ..THREE_LED });
    assert_unsafe(Bounds { budget: Budget::AnyWipes, ..THREE_LED }, Flaw::BlankReports);
}

#[test]
fn two_old_disks_at_once_are_beyond_the_gate() {
    assert!(search(Bounds { budget: Budget::Unlimited, ..THREE_LED }).is_some());
}

#[test]
fn a_vote_of_three_moves_at_any_moment_while_a_disk_is_lost() {
    let bounds = Bounds { moves: ANY_MOVE, boots: 1, ..THREE_LED };
    assert_sound(bounds);
    // It stalls if the other disk is empty, and loses a commit if that is old.
    assert!(search(Bounds { flaw: Some(Flaw::NoJournalIsHandedOver), ..bounds }).is_some());
    assert_unsafe(bounds, Flaw::GoesOnAfterHandover);
}

#[test]
fn a_removed_voter_of_three_comes_back_while_a_disk_is_lost() {
    let bounds = Bounds { moves: ANY_MOVE, starts_moved: true, comebacks: true, boots: 1, ..THREE_LED };
    assert_sound(bounds);
    assert_unsafe(bounds, Flaw::NoTenure);
}

#[test]
fn a_vote_of_five_moves_behind_the_leaders_back() {
    assert_sound(Bounds { moves: ANY_MOVE, comebacks: true, boots: 0, campaigns: 0, ..FIVE_LED });
}

#[test]
#[ignore = "takes minutes"]
fn long_moves_among_three() {
    assert_sound(Bounds { moves: ANY_MOVE, comebacks: true, boots: 1, ..THREE_LED });
    assert_sound(Bounds { moves: ANY_MOVE, boots: 1, backups: true, entries: 2, ..THREE_LED });
    assert_sound(Bounds { moves: ANY_MOVE, boots: 0, delayed: 1, ..THREE_LED });
}

#[test]
#[ignore = "takes minutes"]
fn long_moves_among_five() {
    assert_sound(Bounds { moves: ANY_MOVE, boots: 0, ..FIVE_LED });
    assert_sound(Bounds { moves: ANY_MOVE, campaigns: 0, ..FIVE_LED });
    assert_sound(Bounds { moves: ANY_MOVE, starts_moved: true, comebacks: true, campaigns: 0, ..FIVE_LED });
}

#[test]
#[ignore = "takes minutes"]
fn long_three_voters() {
    assert_sound(Bounds { boots: 1, delayed: 1, fates: ALL_FATES, ..THREE });
    assert_sound(Bounds { entries: 2, backups: true, ..THREE_LED });
    assert_sound(Bounds { boots: 3, budget: Budget::AnyWipes, ..THREE_LED });
    assert_sound(Bounds { boots: 3, ..THREE_LED });
    assert_sound(Bounds { delayed: 1, ..THREE_LED });
}

#[test]
#[ignore = "takes minutes"]
fn long_rival_candidates_among_five() {
    assert_unsafe(FIVE, Flaw::KeepsOldVotes);
    assert_sound(FIVE);
}

#[test]
#[ignore = "takes minutes"]
fn long_late_replies_among_five() {
    let bounds = Bounds { delayed: 1, fates: &[Fate::Answered, Fate::ReplyDelayed], ..FIVE_LED };
    assert_unsafe(bounds, Flaw::HearsOldIncarnations);
    assert_sound(bounds);
}
