//! What one voter does with single envelopes. `tests/traps` has whole clusters.

use raft::eraftpb::{Message, MessageType};

use super::*;
use crate::founding_journal;
use crate::gate::{Incarnation, Report};

const REPORT: Letter = Letter::Report(Report { term: 0, last: LogId::START });

/// Voter 0 of three, in its first incarnation, at the gate.
fn gated() -> Replica {
    let owner = Owner { cluster: 1, voters: 3, slot: 0 };
    Replica::boot(owner, &founding_journal(owner), 0).unwrap()
}

fn open() -> Replica {
    let mut replica = gated();
    [1, 2].into_iter().for_each(|from| replica.receive(envelope(from, [1, 1, 1], REPORT)));
    assert!(replica.gate.is_open() && sent(&mut replica).is_empty());
    replica
}

fn envelope(from: usize, counts: impl IntoIterator<Item = u64>, letter: Letter) -> Envelope {
    let stamp = counts.into_iter().map(|count| Incarnation { count, nonce: 0 }).collect();
    Envelope { from, stamp, reaches: vec![Reach::default(); 3], end: 0, letters: vec![letter] }
}

fn raft_letter(from: usize, msg_type: MessageType, term: u64) -> Letter {
    Letter::raft(&Message { msg_type, from: raft_id(from), to: raft_id(0), term, ..Message::default() })
}

/// The letters that leave once all is written, each with its addressee.
fn sent(replica: &mut Replica) -> Vec<(usize, Letter)> {
    replica.settle();
    while replica.take_write().is_some() {
        replica.written();
        replica.settle();
    }
    let envelopes = replica.take_envelopes().into_iter();
    envelopes.flat_map(|(to, envelope)| envelope.letters.into_iter().map(move |letter| (to, letter))).collect()
}

#[test]
fn an_envelope_that_no_other_voter_could_send_is_ignored() {
    let mut replica = open();
    for (from, counts) in [(1, &[1, 2][..]), (3, &[1, 2, 1]), (0, &[1, 2, 1]), (1, &[1, 1 << 62, 1])] {
        replica.receive(envelope(from, counts.to_vec(), Letter::Probe));
        assert!(sent(&mut replica).is_empty() && replica.gate.memory().incarnations[1].count == 1);
    }
}

#[test]
fn an_old_incarnation_is_shown_the_stamp_and_told_nothing_else() {
    let mut replica = open();
    replica.receive(envelope(1, [1, 0, 1], Letter::Probe));
    assert!(matches!(sent(&mut replica)[..], [(1, Letter::Notice)]));
    replica.receive(envelope(1, [1, 0, 1], Letter::Notice));
    assert!(sent(&mut replica).is_empty(), "two voters would send notices to and fro");
}

#[test]
fn reports_that_were_meant_for_an_earlier_incarnation_do_not_open_the_gate() {
    let mut replica = gated();
    [1, 2].into_iter().for_each(|from| replica.receive(envelope(from, [0, 1, 1], REPORT)));
    assert!(!replica.gate.is_open());
}

#[test]
fn answers_that_have_not_left_are_dropped_when_their_addressee_restarts() {
    let questions: [fn(usize) -> Letter; 2] =
        [|_| Letter::Probe, |from| raft_letter(from, MessageType::MsgRequestPreVote, 1)];
    for question in questions {
        let mut replica = open();
        [1, 2].into_iter().for_each(|from| replica.receive(envelope(from, [1, 1, 1], question(from))));
        replica.receive(envelope(1, [1, 2, 1], Letter::Notice));
        assert!(matches!(sent(&mut replica)[..], [(2, _)]));
    }
}

#[test]
fn a_leader_first_asks_a_restarted_follower_whether_it_has_the_whole_log() {
    let mut replica = open();
    replica.tick(0);
    for grant in [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse] {
        replica.receive(envelope(1, [1, 1, 1], raft_letter(1, grant, 1)));
        sent(&mut replica);
    }
    replica.receive(envelope(1, [1, 2, 1], raft_letter(1, MessageType::MsgHeartbeatResponse, 1)));
    let [(1, Letter::Raft(append))] = &sent(&mut replica)[..] else { panic!("one append is due") };
    assert_eq!(append.clone().open(raft_id(0), raft_id(1), replica.node.store()).unwrap().index, replica.last().index);
}

/// That candidate may be so far away that it gives up each time before the votes arrive.
#[test]
fn a_reluctant_voter_campaigns_though_it_keeps_voting_for_one_that_never_wins() {
    let mut replica = open();
    replica.set_reluctant(true);
    let campaigns = |tick: &u64| {
        if tick.is_multiple_of(30) {
            replica.receive(envelope(1, [1, 1, 1], raft_letter(1, MessageType::MsgRequestVote, 1 + tick)));
        }
        sent(&mut replica);
        replica.tick(0);
        replica.node.raft.state == StateRole::PreCandidate
    };
    let first = (0..600).find(campaigns);
    assert!(first.is_some_and(|tick| (39..55).contains(&tick)), "it campaigned at {first:?}");
}

#[test]
fn a_leader_that_has_made_way_lets_the_reluctant_voters_campaign_first() {
    let mut replica = open();
    replica.make_way();
    let campaigns = |_: &u64| {
        sent(&mut replica);
        replica.tick(0);
        replica.node.raft.state == StateRole::PreCandidate
    };
    let first = (0..600).find(campaigns);
    assert!(first.is_some_and(|tick| (70..90).contains(&tick)), "it campaigned at {first:?}");
}

#[test]
fn a_rival_that_hears_no_answers_is_deferred_to_only_once() {
    let mut replica = open();
    let question = Message { from: raft_id(1), to: raft_id(0), term: 1, log_term: 1, index: 1, ..Message::default() };
    let question = Letter::raft(&Message { msg_type: MessageType::MsgRequestPreVote, ..question });
    let defers = |_: &u64| {
        replica.tick(0);
        replica.receive(envelope(1, [1, 1, 1], question.clone()));
        sent(&mut replica);
        replica.node.raft.state == StateRole::Follower
    };
    assert_eq!(Vec::from_iter((0..100).filter(defers)), Vec::from_iter(0..20));
}
