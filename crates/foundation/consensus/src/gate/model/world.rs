//! The real [`Gate`] around as little of Raft as its safety rests on. Every step is durable at once.

use super::Flaw;
use super::moves::Former;
use crate::LogId;
use crate::gate::{Gate, Incarnation, Memory, Report, reports_needed};

/// Nonces matter only in how they compare, so later ones are taken from either side of this.
pub const FIRST_NONCE: u64 = 100;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub voters: Vec<Voter>,
    pub former: Option<Former>,
    pub delayed: Vec<Message>,
    pub boots: u8,
    pub campaigns: u8,
    /// One bit for each term that has had a leader.
    pub led_terms: u8,
    /// The longest log that was committed.
    pub committed: Vec<u8>,
    pub has_two_leaders: bool,
    pub has_lost_commit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voter {
    pub gate: Gate,
    pub term: u8,
    pub vote: Option<usize>,
    /// Each entry is its term.
    pub log: Vec<u8>,
    pub role: Role,
    /// A candidate's votes, or how much of a leader's log each voter has acknowledged.
    pub tally: Vec<u8>,
    /// It has lost something, and has not caught up.
    pub is_damaged: bool,
    pub backup: Option<Disk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub memory: Memory,
    pub term: u8,
    pub vote: Option<usize>,
    pub log: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    pub from: usize,
    pub to: usize,
    pub stamp: Vec<Incarnation>,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Body {
    Probe,
    Report(Report),
    Notice,
    AskVote { term: u8, last: LogId },
    Vote { term: u8 },
    Append { term: u8, log: Vec<u8> },
    Acknowledge { term: u8, length: u8 },
}

impl World {
    /// A new cluster in which every voter has passed the gate.
    pub fn founded(voters: usize) -> World {
        let founder = |slot| Voter::boot(slot, Disk::empty(Memory::founding(voters)), FIRST_NONCE, None);
        let mut world = World {
            voters: (0..voters).map(founder).collect(),
            former: None,
            delayed: Vec::new(),
            boots: 0,
            campaigns: 0,
            led_terms: 0,
            committed: Vec::new(),
            has_two_leaders: false,
            has_lost_commit: false,
        };
        for (from, to) in pairs(voters) {
            world.exchange(from, to, Body::Probe, None);
        }
        world
    }

    pub fn message(&self, from: usize, to: usize, body: Body) -> Message {
        Message { from, to, stamp: self.voters[from].gate.memory.incarnations.clone(), body }
    }

    /// Delivers a request and its reply.
    pub fn exchange(&mut self, from: usize, to: usize, body: Body, flaw: Option<Flaw>) {
        if let Some(reply) = self.deliver(self.message(from, to, body), flaw) {
            self.deliver(reply, flaw);
        }
    }

    /// Delivers a message, and returns the reply.
    pub fn deliver(&mut self, Message { from, to, stamp, body }: Message, flaw: Option<Flaw>) -> Option<Message> {
        let voter = &mut self.voters[to];
        let heard = voter.gate.hear(from, &stamp);
        if heard.is_superseded {
            voter.take_role(Role::Follower);
        }
        heard.restarted.iter().for_each(|&slot| voter.forget(slot, flaw));
        let is_current = heard.is_current || flaw == Some(Flaw::HearsOldIncarnations);
        let reply = match body {
            Body::Probe if heard.is_from_newest => voter.answer_probe(flaw),
            Body::Notice => None,
            Body::Report(report) if heard.is_current => voter.take_report(from, report, flaw),
            Body::Probe | Body::Report(_) => Some(Body::Notice),
            _ if !is_current => Some(Body::Notice),
            body if voter.gate.is_open() => voter.step(from, body),
            _ => None,
        };
        voter.gate.note_log(voter.last());
        voter.is_damaged &= !voter.gate.is_caught_up();
        self.count(to);
        reply.map(|body| self.message(to, from, body))
    }

    pub fn campaign(&mut self, slot: usize) {
        self.campaigns += 1;
        let voter = &mut self.voters[slot];
        (voter.term, voter.vote) = (voter.term + 1, Some(slot));
        voter.take_role(Role::Candidate);
        voter.tally[slot] = 1;
    }

    /// Lets a candidate win, or a leader commit.
    fn count(&mut self, slot: usize) {
        let voter = &mut self.voters[slot];
        let mut tally = voter.tally.clone();
        tally.sort_unstable();
        let of_majority = usize::from(tally[tally.len() / 2]);
        if voter.role == Role::Candidate && of_majority == 1 {
            self.has_two_leaders |= self.led_terms & 1 << voter.term != 0;
            self.led_terms |= 1 << voter.term;
            voter.take_role(Role::Leader);
            voter.propose();
        } else if voter.role == Role::Leader && of_majority > 0 && voter.log[of_majority - 1] == voter.term {
            let log = &voter.log[..of_majority];
            self.has_lost_commit |= !log.starts_with(&self.committed) && !self.committed.starts_with(log);
            if log.len() > self.committed.len() {
                self.committed = log.to_vec();
            }
        }
        let is_later_leader = |voter: &&Voter| voter.role == Role::Leader && Some(&voter.term) >= self.committed.last();
        let mut later_leaders = self.voters.iter().filter(is_later_leader);
        self.has_lost_commit |= later_leaders.any(|leader| !leader.log.starts_with(&self.committed));
    }

    /// Whether the voters other than `dead` would elect a leader on a sound network.
    pub fn can_elect(&self, dead: Option<usize>, flaw: Option<Flaw>) -> bool {
        if self.voters.iter().filter(|voter| voter.gate.is_caught_up()).count() > self.voters.len() / 2 + 1 {
            return true;
        }
        let (mut world, count) = (self.clone(), self.voters.len());
        for _ in 0..5 {
            let alive = || world.voters.iter().filter(|voter| dead != Some(voter.gate.slot));
            let support = |last| alive().filter(|voter| voter.last() <= last && voter.gate.allows(last)).count();
            if alive().any(|voter| voter.gate.is_caught_up() && support(voter.last()) > count / 2) {
                return true;
            }
            for (from, to) in pairs(count).filter(|&(from, to)| dead != Some(from) && dead != Some(to)) {
                if !world.voters[from].gate.is_caught_up() {
                    world.exchange(from, to, Body::Probe, flaw);
                }
            }
        }
        false
    }
}

pub fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |from| (0..count).map(move |to| (from, to))).filter(|(from, to)| from != to)
}

impl Disk {
    pub fn empty(memory: Memory) -> Disk {
        Disk { memory, term: 0, vote: None, log: Vec::new() }
    }

    pub fn in_tenure(self, slot: usize, tenure: u32) -> Disk {
        Disk { memory: self.memory.in_tenure(slot, tenure), ..self }
    }
}

impl Voter {
    pub fn boot(slot: usize, Disk { memory, term, vote, log }: Disk, nonce: u64, flaw: Option<Flaw>) -> Voter {
        let voters = memory.incarnations.len();
        let needed = match flaw {
            Some(Flaw::NoGate) => 0,
            Some(Flaw::OneReportFewer) => reports_needed(voters) - 1,
            _ => reports_needed(voters),
        };
        let (gate, role, tally) = (Gate::boot(slot, memory, nonce, needed), Role::Follower, vec![0; voters]);
        Voter { gate, term, vote, log, role, tally, is_damaged: false, backup: None }
    }

    pub fn disk(&self) -> Disk {
        Disk { memory: self.gate.memory.clone(), term: self.term, vote: self.vote, log: self.log.clone() }
    }

    pub fn last(&self) -> LogId {
        LogId { term: self.log.last().map_or(0, |&term| term.into()), index: self.log.len() as u64 }
    }

    pub fn propose(&mut self) {
        self.log.push(self.term);
        self.tally[self.gate.slot] = self.log.len() as u8;
    }

    fn take_role(&mut self, role: Role) {
        self.role = role;
        self.tally.fill(0);
    }

    fn forget(&mut self, slot: usize, flaw: Option<Flaw>) {
        match self.role {
            Role::Leader if flaw != Some(Flaw::KeepsOldAcknowledgements) => self.tally[slot] = 0,
            Role::Candidate if flaw != Some(Flaw::KeepsOldVotes) => self.take_role(Role::Follower),
            _ => {}
        }
    }

    fn answer_probe(&self, flaw: Option<Flaw>) -> Option<Body> {
        let from_empty_disk = Some(Report { term: 0, last: LogId::START }).filter(|_| flaw == Some(Flaw::BlankReports));
        self.gate.answer(self.term.into(), self.last()).or(from_empty_disk).map(Body::Report)
    }

    fn take_report(&mut self, from: usize, mut report: Report, flaw: Option<Flaw>) -> Option<Body> {
        match flaw {
            Some(Flaw::NoFloor) => report.last = LogId::START,
            Some(Flaw::NeverLowersFloor) if self.gate.is_open() => return None,
            _ => {}
        }
        if let Some(term) = self.gate.take_report(from, report).filter(|_| flaw != Some(Flaw::KeepsOwnTerm)) {
            (self.term, self.vote) = (self.term.max(term as u8), Some(self.gate.slot));
        }
        None
    }

    fn step(&mut self, from: usize, body: Body) -> Option<Body> {
        let (Body::AskVote { term, .. }
        | Body::Vote { term }
        | Body::Append { term, .. }
        | Body::Acknowledge { term, .. }) = body
        else {
            unreachable!("the gate's own messages do not reach Raft")
        };
        if term < self.term || matches!(body, Body::AskVote { last, .. } if !self.gate.allows(last)) {
            return None;
        }
        if term > self.term {
            (self.term, self.vote) = (term, None);
            self.take_role(Role::Follower);
        }
        match body {
            Body::AskVote { last, .. } if self.vote.is_none_or(|vote| vote == from) && last >= self.last() => {
                self.vote = Some(from);
                return Some(Body::Vote { term });
            }
            Body::Append { log, .. } => {
                self.take_role(Role::Follower);
                let length = log.len() as u8;
                if !self.log.starts_with(&log) {
                    self.log = log;
                }
                return Some(Body::Acknowledge { term, length });
            }
            Body::Vote { .. } if self.role == Role::Candidate => self.tally[from] = 1,
            Body::Acknowledge { length, .. } if self.role == Role::Leader => {
                self.tally[from] = self.tally[from].max(length.min(self.log.len() as u8));
            }
            _ => {}
        }
        None
    }
}
