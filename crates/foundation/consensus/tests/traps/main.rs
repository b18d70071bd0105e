//! Orders of events in which Raft alone would lose a commit or elect two leaders, played on real replicas.

mod cluster;

use std::rc::Rc;

use cluster::{Cluster, owner};
use weir_consensus::Replica;
use weir_runtime::faults::{Observer, observe};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

const NO_GATE: &str = "voter-skips-catch-up";
const LOST_COMMIT: &str = "another committed entry";

/// The story must pass. With `bug` planted it must fail with `symptom`, which shows that it springs the trap.
fn check(bug: &'static str, symptom: &str, story: impl Fn() + std::panic::RefUnwindSafe) {
    struct Planted(&'static str);
    impl Observer for Planted {
        fn is_planted(&self, name: &'static str) -> bool {
            name == self.0
        }
        fn reached(&self, _: &'static str) {}
        fn crash_point(&self, _: &'static str) {}
    }
    story();
    observe(Some(Rc::new(Planted(bug))));
    let outcome = std::panic::catch_unwind(&story);
    observe(None);
    let panic = outcome.expect_err("the story passes in spite of the bug");
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(message.is_some_and(|message| message.contains(symptom)), "{bug} led to {message:?}");
}

/// A and B commit while C lags. Then B's journal is harmed, and A is cut off.
fn hide_a_commit(harm: impl Fn(Vec<u8>, Vec<u8>) -> Vec<u8>, all_restart: bool) {
    let mut cluster = Cluster::led(3);
    let before = cluster.journals[B].clone();
    cluster.propose(A, "x");
    cluster.propose(A, "y");
    cluster.run(&[A, B], 3);
    assert!(cluster.is_committed("x"));
    cluster.boot(B, harm(before, cluster.journals[B].clone()));
    if all_restart {
        cluster.restart(A);
        cluster.restart(C);
    }
    cluster.run(&[B, C], 100);
    assert_eq!(cluster.leader_among(&[B, C]), None);
    cluster.recover();
}

#[test]
fn an_old_or_empty_disk_cannot_hide_a_commit() {
    for all_restart in [false, true] {
        check(NO_GATE, LOST_COMMIT, || hide_a_commit(|before, _| before, all_restart));
        check(NO_GATE, LOST_COMMIT, || hide_a_commit(|_, _| Vec::new(), all_restart));
    }
}

#[test]
fn a_flipped_bit_in_the_middle_of_a_journal_cannot_hide_a_commit() {
    let flip = |position: usize| {
        move |before: Vec<u8>, mut now: Vec<u8>| {
            now[position % (before.len() + 8)] ^= 1 << (position % 8);
            now
        }
    };
    (0..400).for_each(|position| hide_a_commit(flip(position), false));
    check(NO_GATE, LOST_COMMIT, || hide_a_commit(flip(100), false));
}

#[test]
fn a_voter_past_the_gate_supports_nobody_below_its_floor() {
    check(NO_GATE, LOST_COMMIT, || {
        let mut cluster = Cluster::led(3);
        cluster.propose(A, "x");
        cluster.run(&[A, B], 3);
        cluster.boot(B, Vec::new());
        for _ in 0..2 {
            cluster.tick(B);
            let reports = [cluster.ask(B, A), cluster.ask(B, C)].concat();
            cluster.deliver(B, reports);
        }
        assert!(cluster.replicas[B].gate().is_open());
        cluster.run(&[B, C], 100);
        assert_eq!(cluster.leader_among(&[B, C]), None);
        cluster.recover();
    });
}

#[test]
fn a_voter_that_forgot_its_vote_does_not_vote_again_in_that_term() {
    check(NO_GATE, "two leaders", || {
        let mut cluster = Cluster::founded(3);
        let before = cluster.journals[B].clone();
        cluster.run(&[A, B], 1);
        assert_eq!(cluster.leaders[&1], A);
        cluster.boot(B, before);
        cluster.run(&[B, C], 100);
        cluster.recover();
    });
}

/// No floor helps here, since nobody but the first leader has any entry of its term.
#[test]
fn a_voter_that_forgot_its_vote_elects_no_rival_while_the_leader_is_away() {
    let mut cluster = Cluster::founded(5);
    let before = cluster.journals[B].clone();
    cluster.tick(A);
    for _round in ["would you vote", "vote"] {
        let answers = [cluster.ask(A, B), cluster.ask(A, D)].concat();
        cluster.deliver(A, answers);
    }
    assert_eq!(cluster.leaders[&1], A);
    cluster.exchange(&[]);

    cluster.boot(B, before);
    for _ in 0..2 {
        cluster.tick(B);
        let reports = [C, D, E].map(|reporter| cluster.ask(B, reporter)).concat();
        cluster.deliver(B, reports);
    }
    for _ in 0..50 {
        cluster.tick(C);
        cluster.exchange(&[B, C, E]);
    }
    assert_eq!(cluster.replicas[C].leading(), Some(2));
    cluster.recover();
}

/// Only B acknowledges an entry. It is wiped, and passes the gate on the word of the three that lack the entry.
fn pass_the_gate_behind_the_leaders_back(is_acknowledgement_late: bool) {
    let mut cluster = Cluster::led(5);
    cluster.propose(A, "x");
    let (mut acknowledgement, for_c) = (cluster.ask(A, B), cluster.intercept(A, C));
    assert!(!acknowledgement.is_empty() && !for_c.is_empty());
    if !is_acknowledgement_late {
        cluster.deliver(A, std::mem::take(&mut acknowledgement));
    }
    cluster.boot(B, Vec::new());
    cluster.run(&[B, C, D, E], 2);
    assert!(cluster.replicas[B].gate().is_open());
    cluster.deliver(C, for_c);
    let from_c = cluster.intercept(C, A);
    cluster.deliver(A, [from_c, acknowledgement].concat());
    assert!(!cluster.is_committed("x"), "only A and C hold the entry");
    cluster.recover();
}

#[test]
fn a_leader_does_not_count_what_a_wiped_voter_once_acknowledged() {
    check("voter-counts-old-incarnation", "only A and C", || pass_the_gate_behind_the_leaders_back(false));
    pass_the_gate_behind_the_leaders_back(true);
}

#[test]
fn a_wiped_majority_never_starts() {
    check(NO_GATE, "has started", || {
        let mut cluster = Cluster::led(5);
        for slot in [C, D, E] {
            cluster.boot(slot, Vec::new());
        }
        cluster.run(&[A, B, C, D, E], 200);
        assert_eq!(cluster.leader_among(&[A, B, C, D, E]), None, "the cluster has started");
        assert!([C, D, E].iter().all(|&slot| !cluster.replicas[slot].gate().is_open()));
    });
}

#[test]
fn an_old_process_whose_slot_was_taken_is_ignored() {
    let mut cluster = Cluster::led(3);
    let mut old_leader = cluster.boot(A, Vec::new());
    cluster.recover();
    let journals = cluster.journals.clone();
    old_leader.propose("stale".into()).expect("it believes that it leads");
    for _ in 0..100 {
        old_leader.tick(0);
        old_leader.settle();
        old_leader.take_write().inspect(|_| old_leader.written());
        old_leader.take_envelopes().into_iter().for_each(|(to, envelope)| cluster.deliver(to, vec![envelope]));
    }
    assert_eq!(cluster.journals, journals);
    cluster.recover();
    assert!(!cluster.is_committed("stale"));
}

#[test]
fn four_voters_go_on_when_their_floor_died_with_the_fifth() {
    let mut cluster = Cluster::led(5);
    cluster.propose(A, "only A has this");
    cluster.exchange(&[]);
    [A, C, D, E].into_iter().for_each(|slot| cluster.restart(slot));
    cluster.boot(B, Vec::new());
    for (slot, reporters) in [(B, [A, C, D]), (C, [A, B, D]), (D, [A, B, C]), (E, [A, B, C])] {
        while !cluster.replicas[slot].gate().is_open() {
            cluster.tick(slot);
            let reports = reporters.map(|reporter| cluster.ask(slot, reporter)).concat();
            cluster.deliver(slot, reports);
        }
        assert!(!cluster.replicas[slot].gate().is_caught_up());
    }
    cluster.run(&[B, C, D, E], 50);
    assert!(cluster.leader_among(&[B, C, D, E]).is_some());
    cluster.recover();
}

#[test]
fn a_restarted_follower_costs_no_election() {
    let mut cluster = Cluster::led(5);
    for slot in [B, C, D, E] {
        cluster.boot(slot, Vec::new());
        cluster.recover();
    }
    assert_eq!(cluster.leaders.len(), 1);
}

#[test]
fn another_voters_journal_is_refused() {
    let cluster = Cluster::founded(3);
    assert!(Replica::boot(owner(3, A), &cluster.journals[B], 0).is_err());
}

/// Their campaigns begin closer together than an envelope takes, so none hears of the others' in time.
#[test]
fn far_voters_do_not_split_their_votes_again_and_again() {
    for (delay, side) in [4, 6].into_iter().flat_map(|delay| [(delay, &[B, C, D, E][..]), (delay, &[B, C, D])]) {
        for seed in 0..500 {
            let mut cluster = Cluster::led(5);
            // Three that have restarted would rightly wait at the gate for a fourth.
            side.iter().filter(|_| seed % 2 == 0 && side.len() > 3).for_each(|&slot| cluster.restart(slot));
            let ticks = cluster.elect_from_afar(side, delay, seed);
            assert!(ticks < 150, "{side:?} took {ticks} ticks, at a delay of {delay} and with seed {seed}");
        }
    }
}
