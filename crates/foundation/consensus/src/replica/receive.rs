//! Every message passes the gate before raft-rs sees it.

use raft::eraftpb::MessageType;
use raft::{Progress, StateRole};
use weir_runtime::faults::{planted, reached};

use super::{MOST_APPENDS_IN_FLIGHT, Replica};
use crate::gate::Report;
use crate::message::RaftMessage;
use crate::outbox::Letter;
use crate::reach::Reach;
use crate::{Envelope, LogId, raft_id};

/// No voter starts this often. A higher count, once on the disk, could not be raised at the next start.
const MOST_STARTS: u64 = 1 << 62;

impl Replica {
    /// Takes in what another voter sent.
    pub fn receive(&mut self, Envelope { from, stamp, reaches, end, letters }: Envelope) {
        let is_possible = stamp.len() == self.owner.voters && stamp.iter().all(|start| start.count < MOST_STARTS);
        if !is_possible || reaches.len() != stamp.len() || from >= self.owner.voters || from == self.owner.slot {
            return;
        }
        let heard = self.gate.hear(from, &stamp);
        if heard.is_replaced {
            self.step_down();
            return self.others().for_each(|slot| self.discard_letters(slot));
        } else if heard.is_superseded {
            reached("voter-superseded");
            self.step_down();
            self.others().for_each(|slot| self.discard_letters(slot));
            self.probe();
        }
        heard.restarted.iter().for_each(|&slot| self.forget(slot));
        self.take_reaches(reaches);
        if heard.is_current {
            self.outbox.heard_from(from);
        } else if letters.iter().any(|letter| !matches!(letter, Letter::Notice)) {
            self.outbox.post(from, Letter::Notice);
        }
        for letter in letters {
            match letter {
                Letter::Probe if heard.is_from_newest => self.answer_probe(from),
                Letter::Report(report) if heard.is_current => self.take_report(from, report),
                Letter::Raft(message) if heard.is_current && self.gate.is_open() => self.step(from, end, *message),
                Letter::Resignation { term, patience } if heard.is_current && self.gate.is_open() => {
                    self.take_resignation(from, term, patience)
                }
                Letter::Fetch(snapshot, first) if heard.is_current => self.send_pieces(from, snapshot, first),
                Letter::Piece(piece) if heard.is_current && self.gate.is_open() => self.take_piece(from, piece),
                _ => {}
            }
        }
    }

    fn take_reaches(&mut self, reaches: Vec<Reach>) {
        if planted("voter-skips-catch-up") {
            return;
        }
        self.reaches.iter_mut().zip(reaches).for_each(|(known, heard)| known.raise_to(heard));
        self.gate.discard_reports(|slot, incarnation, report| self.reaches[slot].is_lost_by(incarnation, report.last));
        self.check_floor();
    }

    /// A floor that lacks what this voter once had came from the reports of other old disks.
    fn check_floor(&mut self) {
        if self.gate.is_open() && self.has_lost(self.owner.slot, self.owed()) {
            reached("voter-returns-to-gate");
            self.gate.close();
            self.step_down();
        }
    }

    /// The log that this voter reports. One that has gone back stands for its floor, as an empty disk does.
    fn owed(&self) -> LogId {
        self.last().max(self.gate.floor().filter(|_| self.has_gone_back()).unwrap_or_default())
    }

    /// Stops counting on anything that the voter `slot` said before it started again.
    fn forget(&mut self, slot: usize) {
        self.discard_letters(slot);
        let raft = &mut self.node.raft;
        match raft.state {
            _ if planted("voter-counts-old-incarnation") => {}
            StateRole::Leader => {
                reached("leader-resets-follower");
                let fresh = Progress::new(raft.raft_log.last_index() + 1, MOST_APPENDS_IN_FLIGHT);
                *raft.mut_prs().get_mut(raft_id(slot)).expect("the voters never change") = fresh;
            }
            StateRole::Candidate | StateRole::PreCandidate => self.step_down(),
            StateRole::Follower => {}
        }
    }

    fn discard_letters(&mut self, to: usize) {
        self.node.raft.msgs.retain(|message| message.to != raft_id(to));
        self.promises.retain(|(addressee, _)| *addressee != to);
        self.download.take_if(|download| download.source() == to);
        self.writes.discard_letters(to);
        self.outbox.discard_letters(to);
    }

    fn answer_probe(&mut self, from: usize) {
        let report = self.gate.answer(self.term(), self.owed());
        self.promises.extend(report.map(|report| (from, Letter::Report(report))));
    }

    fn take_report(&mut self, from: usize, report: Report) {
        // A high floor guards against more than the gate promises, so it is given up only when it is in the way.
        if self.gate.is_open() && !self.is_stuck_below_floor() || self.has_lost(from, report.last) {
            return;
        }
        if let Some(reported) = self.gate.take_report(from, report) {
            let raft = &mut self.node.raft;
            let term = raft.term.max(reported);
            raft.become_follower(term, raft::INVALID_ID);
            // A vote for itself in a term that it will never campaign in is a vote for nobody.
            raft.vote = raft.id;
            tracing::info!("passed the boot gate in term {term}");
        }
        self.check_floor();
    }

    fn step(&mut self, from: usize, end: u64, message: RaftMessage) {
        let Some(message) = message.open(raft_id(from), self.node.raft.id, self.node.store()) else { return };
        let asks_support = matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgRequestPreVote);
        let last = LogId { term: message.log_term, index: message.index };
        if asks_support && !self.gate.allows(last) {
            return reached("voter-refuses-below-floor");
        }
        if message.msg_type == MessageType::MsgRequestPreVote && message.term > self.term() {
            self.meet_rival(from, last);
        }
        let leads = matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        let lacks_commits = end < self.node.raft.raft_log.committed && message.term >= self.term();
        if leads && lacks_commits && !planted("voter-skips-catch-up") {
            // Unless the message is late, old disks have elected it. The reaches will tell them.
            return self.outbox.post(from, Letter::Notice);
        }
        if message.msg_type == MessageType::MsgSnapshot {
            return self.take_offer(message);
        }
        // It fails only for kinds of message that no voter sends.
        let _ = self.node.step(message);
    }
}
