//! Decides from a history, and nothing else, whether each promise was kept.

mod announcements;
mod ledger;
mod log;
mod progress;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Event, FinalEpoch, History, Read, Sent, Sight};
use crate::{Kind, RESUME_LIMIT};

const MOST_EXAMPLES: usize = 5;

/// What Weir promises. `docs/guarantees.md` has each in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "`statement` says what each means")]
pub enum Promise {
    AcknowledgedRecordsStay,
    NothingIsAdded,
    ProducersKeepOrder,
    ConsumersSeeOneLog,
    EpochsMatchTheOracle,
    EpochsAreWhole,
    EpochsComeInOrder,
    EpochsNeverChange,
    OutputComesOnce,
    CommitsResume,
    NothingIsLeftOver,
    NothingPanics,
    TheRunFinishes,
}

impl Promise {
    /// The promise, in a line.
    pub fn statement(self) -> String {
        match self {
            Promise::AcknowledgedRecordsStay => "Every acknowledged record is at its offset".into(),
            Promise::NothingIsAdded => "The log holds nothing twice, and nothing that was refused or never sent".into(),
            Promise::ProducersKeepOrder => "Each producer's records are in the order of sending".into(),
            Promise::ConsumersSeeOneLog => "What a consumer was given stays in the log".into(),
            Promise::EpochsMatchTheOracle => "Every row of every epoch is what the oracle computes".into(),
            Promise::EpochsAreWhole => "A statement sees whole epochs, in all tables at once".into(),
            Promise::EpochsComeInOrder => "No statement, on any node, sees less than an earlier one saw".into(),
            Promise::EpochsNeverChange => "No epoch that was seen is rolled back or rewritten".into(),
            Promise::OutputComesOnce => "The job's topic has each change once, in the order of epochs".into(),
            Promise::CommitsResume => format!("With enough alive, every record is committed within {RESUME_LIMIT:?}"),
            Promise::NothingIsLeftOver => "Afterwards nothing is pre-committed, orphaned or short of copies".into(),
            Promise::NothingPanics => "No process breaks an invariant".into(),
            Promise::TheRunFinishes => "The cluster becomes whole after each round, and the run ends".into(),
        }
    }
}

/// The findings on all promises.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// How many faults of each kind struck.
    pub faults: BTreeMap<Kind, usize>,
    /// One for each promise.
    pub findings: BTreeMap<Promise, Finding>,
}

/// The evidence on one promise.
#[derive(Clone, Debug, Default)]
pub struct Finding {
    /// How many things were examined. With none, the promise does not count as kept.
    pub examined: usize,
    /// What they were.
    pub unit: String,
    /// Each thing that breaks the promise.
    pub breaches: Vec<String>,
}

/// Checks `history` against every promise.
pub fn judge(history: &History) -> Verdict {
    let final_log = log::FinalLog::of(history);
    let findings = [
        (Promise::AcknowledgedRecordsStay, final_log.has_acknowledged(history)),
        (Promise::NothingIsAdded, final_log.has_nothing_else(history)),
        (Promise::ProducersKeepOrder, final_log.is_in_order(history)),
        (Promise::ConsumersSeeOneLog, final_log.has_tailed(history)),
        (Promise::EpochsMatchTheOracle, ledger::matches_oracle(history)),
        (Promise::EpochsAreWhole, ledger::is_whole(history)),
        (Promise::EpochsComeInOrder, ledger::is_in_order(history)),
        (Promise::EpochsNeverChange, ledger::is_unchanged(history)),
        (Promise::CommitsResume, progress::commits_resume(history)),
    ];
    let mut verdict = Verdict { faults: BTreeMap::new(), findings: findings.into() };
    verdict.findings.extend(announcements::come_once_and_in_order(history).map(|it| (Promise::OutputComesOnce, it)));
    let mut reports =
        [Promise::NothingIsLeftOver, Promise::NothingPanics, Promise::TheRunFinishes].map(|it| (it, None));
    for event in &history.0 {
        match event {
            Event::Fault { kind, .. } => *verdict.faults.entry(*kind).or_default() += 1,
            Event::Leftovers(leftovers) => reports[0].1 = Some(leftovers.clone()),
            Event::Panics(panics) => reports[1].1 = Some(panics.clone()),
            Event::Ended { error, .. } => reports[2].1 = Some(error.iter().cloned().collect()),
            _ => {}
        }
    }
    for (promise, report) in reports {
        let examined = report.iter().len();
        verdict
            .findings
            .insert(promise, Finding { examined, unit: String::new(), breaches: report.unwrap_or_default() });
    }
    verdict
}

impl Verdict {
    /// The promises that were broken, or on which there is no evidence.
    pub fn broken(&self) -> Vec<Promise> {
        self.findings.iter().filter(|(_, finding)| !finding.is_kept()).map(|(promise, _)| *promise).collect()
    }
}

impl Finding {
    fn is_kept(&self) -> bool {
        self.examined > 0 && self.breaches.is_empty()
    }

    fn on(unit: &str) -> Finding {
        Finding { unit: unit.to_owned(), ..Finding::default() }
    }

    /// Notes that `count` things were examined, and if they are not right, why.
    fn check(&mut self, count: usize, is_right: bool, breach: impl FnOnce() -> String) {
        self.examined += count;
        self.breaches.extend((!is_right).then(breach));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (promise, finding) in &self.findings {
            let Finding { examined, unit, breaches } = finding;
            match (examined, breaches.len()) {
                (0, 0) => writeln!(out, "????  {}: no evidence", promise.statement())?,
                (_, 0) if unit.is_empty() => writeln!(out, "PASS  {}", promise.statement())?,
                (_, 0) => writeln!(out, "PASS  {} ({examined} {unit})", promise.statement())?,
                (_, count) => writeln!(out, "FAIL  {}: {count} breaches", promise.statement())?,
            }
            breaches.iter().take(MOST_EXAMPLES).try_for_each(|breach| writeln!(out, "        {breach}"))?;
        }
        let kinds: Vec<_> = self.faults.iter().map(|(kind, count)| format!("{count} {}", kind.name())).collect();
        write!(out, "\n{} faults: {}.", self.faults.values().sum::<usize>(), kinds.join(", "))
    }
}

impl History {
    fn sends(&self) -> impl Iterator<Item = &Sent> {
        self.0.iter().filter_map(|event| if let Event::Sent(sent) = event { Some(sent) } else { None })
    }

    /// The statements that were answered.
    fn sights(&self) -> impl Iterator<Item = (&Read, &Sight)> {
        let reads = self.0.iter().filter_map(|event| if let Event::Read(read) = event { Some(read) } else { None });
        reads.filter_map(|read| Some((read, read.answer.as_ref().ok()?)))
    }

    /// In the order of their numbers.
    fn final_epochs(&self) -> impl Iterator<Item = &FinalEpoch> {
        self.0.iter().filter_map(|event| if let Event::FinalEpoch(epoch) = event { Some(epoch) } else { None })
    }
}

fn seconds(micros: u64) -> String {
    format!("{:.3} s", micros as f64 / 1e6)
}
