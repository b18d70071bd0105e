//! The boot gate, which makes it safe for a voter to have forgotten its votes and its acknowledgements.
//!
//! 1. Each start is a new *incarnation*. Every message is stamped with the newest incarnation of each voter
//!    that its sender knows of. Messages from or to an older one are dropped, and whoever learns of a new one
//!    discards the votes and acknowledgements that it holds from the old.
//! 2. A starting voter probes the others, and takes no part in Raft until so many have [`Report`]ed that one
//!    of them was in any majority that it was in. Each syncs the new incarnation before it reports.
//! 3. It takes the highest term reported, as if it had voted in it. The highest log reported is its *floor*.
//!    Until its own log reaches the floor, it supports no candidate below it, not even itself.
//!
//! A majority that counted the old incarnation shares a voter with the reporters. If that voter did its part
//! before it reported, the report shows it. If after, its stamp cancels the old incarnation's part.
//!
//! This holds while one voter at a time has really lost something, until its log reaches its floor. Any number
//! may restart with their disks intact. `journal/boot-gate.md` has the evidence. Beyond that, `reach.rs` keeps out the
//! voters that are known to have lost something.
//!
//! A vote that moves to another machine keeps its slot, and begins a new *tenure*. Its first start there is a start like
//! any other, from the journal that the old machine has handed over, or from an empty disk if that is lost. Every
//! incarnation of a later tenure is newer than all of an earlier one. So by the argument above the old machine can never
//! pass the gate again, nor let anybody through it, whichever disk it comes back with.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::LogId;

/// The bits of [`Incarnation::count`] above these are the tenure.
const START_BITS: u32 = 40;

/// One voter's side of the gate, from one start until it stops.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate {
    slot: usize,
    memory: Memory,
    needed: usize,
    reports: Vec<Option<Report>>,
    /// `None` until the gate has been passed.
    floor: Option<LogId>,
}

/// The gate's share of a voter's disk. It must be synced before any message that follows a change of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memory {
    /// The newest incarnation known of each voter. This is the stamp.
    pub incarnations: Vec<Incarnation>,
    /// What a voter that started with an empty disk reports while its log is lower. `None` is that empty disk.
    pub owed: Option<LogId>,
}

/// One start of one voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// One more than the highest that the voter has heard of.
    pub count: u64,
    /// Random, because a voter with an old disk may pick a count that it has used before.
    pub nonce: u64,
}

/// The answer to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The reporter's term.
    pub term: u64,
    /// The end of its log.
    pub last: LogId,
}

/// What a stamp revealed.
#[derive(Debug, Default)]
#[must_use]
pub struct Heard {
    /// These other voters have started again. All that is held from them, or for them, must be discarded.
    pub restarted: Vec<usize>,
    /// This voter had picked too low an incarnation, and is back at the gate with a higher one.
    pub is_superseded: bool,
    /// This voter's vote has moved to another machine. It is back at the gate for good, and has taken nothing in.
    pub is_replaced: bool,
    /// The sender is the newest incarnation of its voter. Only then may its probe be answered.
    pub is_from_newest: bool,
    /// So is the addressee. Only then do reports and Raft's messages count.
    pub is_current: bool,
}

/// How many other voters must report, in a cluster of `voters`: 2 of 2, or 3 of 4.
pub fn reports_needed(voters: usize) -> usize {
    let majority = voters / 2 + 1;
    (voters - majority + 1).min(voters - 1)
}

impl Incarnation {
    /// How often its vote had moved to another machine.
    pub fn tenure(self) -> u32 {
        (self.count >> START_BITS) as u32
    }
}

impl Memory {
    /// Has the next start of the voter `slot` be one in `tenure`.
    pub fn in_tenure(mut self, slot: usize, tenure: u32) -> Memory {
        let count = &mut self.incarnations[slot].count;
        *count = (u64::from(tenure) << START_BITS).max(*count);
        self
    }

    /// That of a voter of a new cluster.
    pub fn founding(voters: usize) -> Memory {
        Memory { owed: Some(LogId::START), ..Memory::blank(voters) }
    }

    /// That of an empty disk.
    pub fn blank(voters: usize) -> Memory {
        Memory { incarnations: vec![Incarnation::default(); voters], owed: None }
    }
}

impl Gate {
    /// Starts a new incarnation of the voter `slot`, which waits for `needed` reports.
    pub fn boot(slot: usize, mut memory: Memory, nonce: u64, needed: usize) -> Gate {
        memory.incarnations[slot] = Incarnation { count: memory.incarnations[slot].count + 1, nonce };
        let reports = vec![None; memory.incarnations.len()];
        // A lone voter has nobody to ask, so it trusts its disk. If that is empty, it waits for ever.
        let floor = memory.owed.filter(|_| needed == 0);
        Gate { slot, memory, needed, reports, floor }
    }

    /// Takes in the stamp of a message from the voter `from`.
    pub fn hear(&mut self, from: usize, stamp: &[Incarnation]) -> Heard {
        let mut heard = Heard::default();
        if stamp[self.slot].tenure() > self.memory.incarnations[self.slot].tenure() {
            self.close();
            return Heard { is_replaced: true, ..heard };
        }
        for (slot, (known, &stamped)) in self.memory.incarnations.iter_mut().zip(stamp).enumerate() {
            if stamped <= *known {
                continue;
            }
            if slot == self.slot {
                known.count = stamped.count + 1;
                heard.is_superseded = true;
            } else {
                *known = stamped;
                self.reports[slot] = None;
                heard.restarted.push(slot);
            }
        }
        if heard.is_superseded {
            self.reports.fill(None);
            self.floor = self.floor.filter(|_| self.needed == 0);
        }
        heard.is_from_newest = stamp[from] == self.memory.incarnations[from];
        heard.is_current = heard.is_from_newest && stamp[self.slot] == self.memory.incarnations[self.slot];
        heard
    }

    /// The answer to a probe, from a voter whose term is `term` and whose log ends at `last`.
    ///
    /// An empty disk has none, or wiped voters could let each other in. A voter that is merely below its floor
    /// reports its real log, or all could repeat a floor that no living voter holds.
    pub fn answer(&self, term: u64, last: LogId) -> Option<Report> {
        self.memory.owed.map(|owed| Report { term, last: last.max(owed) })
    }

    /// Takes in a current report. If it opens the gate, returns the term to adopt as if already voted in.
    ///
    /// Any `needed` reports give a safe floor, so later ones may lower it. That frees a voter whose floor was
    /// an uncommitted entry of a voter that has since died.
    #[must_use]
    pub fn take_report(&mut self, from: usize, report: Report) -> Option<u64> {
        self.reports[from] = Some(report);
        let mut lasts: Vec<LogId> = self.reports.iter().flatten().map(|report| report.last).collect();
        lasts.sort_unstable();
        let reported = *lasts.get(self.needed.checked_sub(1)?)?;
        let term = self.reports.iter().flatten().map(|report| report.term).max().filter(|_| !self.is_open());
        self.set_floor(self.floor.map_or(reported, |floor| floor.min(reported)));
        term
    }

    /// Forgets the reports that `is_false` picks, by their sender's slot and incarnation.
    pub fn discard_reports(&mut self, is_false: impl Fn(usize, Incarnation, Report) -> bool) {
        for (slot, report) in self.reports.iter_mut().enumerate() {
            report.take_if(|report| is_false(slot, self.memory.incarnations[slot], *report));
        }
    }

    /// Goes back to waiting for reports.
    pub fn close(&mut self) {
        self.reports.fill(None);
        self.floor = None;
    }

    /// The log that the voter has yet to reach, if it has passed the gate.
    pub fn floor(&self) -> Option<LogId> {
        self.floor
    }

    /// Notes that the voter's synced log ends at `last`.
    pub fn note_log(&mut self, last: LogId) {
        if self.allows(last) {
            self.set_floor(LogId::START);
        }
    }

    fn set_floor(&mut self, floor: LogId) {
        self.floor = Some(floor);
        if self.memory.owed != Some(LogId::START) {
            self.memory.owed = Some(floor);
        }
        if floor == LogId::START {
            self.reports.fill(None);
        }
    }

    /// Whether the voter may support a candidate, perhaps itself, whose log ends at `last`.
    pub fn allows(&self, last: LogId) -> bool {
        self.floor.is_some_and(|floor| last >= floor)
    }

    /// Whether the voter may take part in Raft.
    pub fn is_open(&self) -> bool {
        self.floor.is_some()
    }

    /// Whether the voter is as good as one that never stopped.
    pub fn is_caught_up(&self) -> bool {
        self.floor == Some(LogId::START)
    }

    /// What must be on the disk.
    pub fn memory(&self) -> &Memory {
        &self.memory
    }
}
