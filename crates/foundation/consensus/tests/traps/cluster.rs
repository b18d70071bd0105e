//! Replicas joined by a network that moves only what a story tells it to.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use weir_consensus::{Envelope, Event, LogId, Owner, Replica, Write, founding_journal, journal_head};
use weir_runtime::faults::observe;

pub struct Cluster {
    pub replicas: Vec<Replica>,
    pub journals: Vec<Vec<u8>>,
    /// Envelopes that have been sent, with their senders and addressees.
    in_flight: Vec<(usize, usize, Envelope)>,
    committed: BTreeMap<u64, (LogId, Bytes)>,
    /// Who has led in each term.
    pub leaders: BTreeMap<u64, usize>,
    draws: u64,
}

impl Cluster {
    /// A new cluster whose voters have all passed the gate. None has campaigned yet.
    pub fn founded(voters: usize) -> Cluster {
        // A planted bug is meant for the faults that follow.
        let planted = observe(None);
        let journals: Vec<_> = (0..voters).map(|slot| founding_journal(owner(voters, slot)).to_vec()).collect();
        let replicas =
            (0..voters).map(|slot| Replica::boot(owner(voters, slot), &journals[slot], 0).unwrap()).collect();
        let (committed, leaders) = Default::default();
        let mut cluster = Cluster { replicas, journals, in_flight: Vec::new(), committed, leaders, draws: 0 };
        (0..voters).for_each(|slot| cluster.tick(slot));
        cluster.exchange(&Vec::from_iter(0..voters));
        observe(planted);
        cluster
    }

    /// A new cluster that voter 0 leads.
    pub fn led(voters: usize) -> Cluster {
        let mut cluster = Cluster::founded(voters);
        cluster.run(&Vec::from_iter(0..voters), 5);
        assert!(cluster.replicas[0].leading().is_some());
        cluster
    }

    /// Starts a voter again from `journal`, and returns the process that it was before.
    pub fn boot(&mut self, slot: usize, journal: Vec<u8>) -> Replica {
        let replica = Replica::boot(owner(self.journals.len(), slot), &journal, self.draw()).unwrap();
        self.journals[slot] = journal;
        std::mem::replace(&mut self.replicas[slot], replica)
    }

    pub fn restart(&mut self, slot: usize) {
        self.boot(slot, self.journals[slot].clone());
    }

    pub fn propose(&mut self, slot: usize, data: &str) {
        self.replicas[slot].propose(data.into()).expect("it leads");
        self.settle(slot);
    }

    pub fn is_committed(&self, data: &str) -> bool {
        self.committed.values().any(|(_, committed)| committed == data)
    }

    /// Lets time pass for `side`, whose voters reach each other and nobody else.
    pub fn run(&mut self, side: &[usize], ticks: usize) {
        for _ in 0..ticks {
            for &slot in side {
                self.tick(slot);
                self.exchange(side);
            }
        }
    }

    /// The same while each envelope takes `delay` ticks, until one of them leads. Says after how many ticks, up to 1,000.
    pub fn elect_from_afar(&mut self, side: &[usize], delay: usize, seed: u64) -> usize {
        let mut under_way = VecDeque::from(vec![Vec::new(); delay]);
        self.draws = seed.wrapping_mul(0x2545_f491_4f6c_dd1d) >> 1;
        let has_leader = |_: &usize| {
            // Draws that follow each other would be spread more evenly than chance spreads them.
            for &slot in side {
                self.draws = self.draw();
                self.tick(slot);
            }
            for (from, to, envelope) in under_way.pop_front().unwrap() {
                if side.contains(&from) && side.contains(&to) {
                    self.deliver(to, vec![envelope]);
                }
            }
            under_way.push_back(std::mem::take(&mut self.in_flight));
            self.leader_among(side).is_some()
        };
        (0..1000).find(has_leader).unwrap_or(1000)
    }

    /// Runs all voters until each has caught up and a new entry has committed.
    pub fn recover(&mut self) {
        let all = Vec::from_iter(0..self.replicas.len());
        self.run(&all, 60);
        self.propose(self.leader_among(&all).expect("a leader"), "the end");
        self.run(&all, 5);
        assert!(self.is_committed("the end") && self.replicas.iter().all(|replica| replica.gate().is_caught_up()));
    }

    pub fn leader_among(&self, side: &[usize]) -> Option<usize> {
        side.iter().copied().find(|&slot| self.replicas[slot].leading().is_some())
    }

    pub fn tick(&mut self, slot: usize) {
        let random = self.draw();
        self.replicas[slot].tick(random);
        self.settle(slot);
    }

    /// Delivers all that passes within `side` until there is no more, and loses everything else.
    pub fn exchange(&mut self, side: &[usize]) {
        while !self.in_flight.is_empty() {
            for (from, to, envelope) in std::mem::take(&mut self.in_flight) {
                if side.contains(&from) && side.contains(&to) {
                    self.deliver(to, vec![envelope]);
                }
            }
        }
    }

    /// Takes what `from` has sent to `to` out of the network.
    pub fn intercept(&mut self, from: usize, to: usize) -> Vec<Envelope> {
        self.in_flight.extract_if(.., |sent| (sent.0, sent.1) == (from, to)).map(|sent| sent.2).collect()
    }

    pub fn deliver(&mut self, to: usize, envelopes: Vec<Envelope>) {
        envelopes.into_iter().for_each(|envelope| self.replicas[to].receive(envelope));
        self.settle(to);
    }

    /// Delivers what `from` has sent to `to`, and returns the answer without delivering it.
    pub fn ask(&mut self, from: usize, to: usize) -> Vec<Envelope> {
        let envelopes = self.intercept(from, to);
        self.deliver(to, envelopes);
        self.intercept(to, from)
    }

    fn settle(&mut self, slot: usize) {
        let owner = owner(self.replicas.len(), slot);
        let (replica, journal) = (&mut self.replicas[slot], &mut self.journals[slot]);
        replica.settle();
        while let Some(write) = replica.take_write() {
            match write {
                Write::Append(bytes) => journal.extend(bytes),
                Write::Replace(snapshot, tail) => *journal = [journal_head(owner, &snapshot), tail.into()].concat(),
            }
            replica.written();
            replica.settle();
        }
        self.in_flight.extend(replica.take_envelopes().into_iter().map(|(to, envelope)| (slot, to, envelope)));
        while let Some(event) = replica.take_event() {
            if let Event::Apply(id, data) = event {
                let first = self.committed.entry(id.index).or_insert((id, data.clone()));
                assert_eq!(*first, (id, data), "voter {slot} has another committed entry");
            }
        }
        if replica.leader() == Some(slot) {
            assert_eq!(*self.leaders.entry(replica.term()).or_insert(slot), slot, "a term has two leaders");
        }
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
    }
}

pub fn owner(voters: usize, slot: usize) -> Owner {
    Owner { cluster: 1, voters, slot }
}
