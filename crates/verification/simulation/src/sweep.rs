//! The command that tabulates what slow faults cost.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use clap::{Args, ValueEnum};
use weir_simulation::{Ailment, Case, Cost, Symptom, Victim};
use weir_simulator::{Failure, Simulation, try_simulate};

/// Each list is separated by commas.
#[derive(Args)]
pub struct Sweep {
    /// The sizes of the clusters.
    #[arg(long, value_delimiter = ',', default_value = "5,15")]
    machines: Vec<usize>,
    /// The seconds between checkpoints.
    #[arg(long, value_delimiter = ',', default_value = "1,10")]
    interval: Vec<u64>,
    /// Who suffers.
    #[arg(long, value_delimiter = ',', default_value = "plain,broker,voter,coordinator,zone")]
    victim: Vec<Victim>,
    /// From what. The default is each in turn.
    #[arg(long, value_delimiter = ',')]
    symptom: Vec<Symptom>,
    /// How badly. The default is six steps from harmless to dead, of which only the fourth flaps.
    #[arg(long, value_delimiter = ',')]
    severity: Vec<f64>,
    /// For how many seconds the fault comes, and then goes. With 0 it stays.
    #[arg(long, value_delimiter = ',', default_value = "0,3,15")]
    flapping: Vec<u64>,
    /// How many seconds of load come at once as the fault begins.
    #[arg(long, default_value_t = 0)]
    backlog: u64,
    /// Planted bugs, to see what a mechanism is worth by switching it off.
    #[arg(long, value_delimiter = ',')]
    plant: Vec<String>,
    /// The seed of every run.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
}

impl Sweep {
    /// Prints each row as soon as it is known, and says whether all were within the limits.
    pub fn run(&self) -> bool {
        println!(
            "Each cell has the worst lag and the recoveries, during the fault / at the return. `!` is over a limit.\n"
        );
        let names: Vec<_> = self.victim.iter().map(|victim| format!("{:24}", format!("{victim:?}"))).collect();
        println!("| machines | interval | {:38} | {} |", "fault", names.join(" | "));
        println!("|{}", " --- |".repeat(3 + names.len()));
        let rows = self.rows();
        let cases: Vec<_> = rows.iter().flatten().filter(|run| is_of_interest(&run.case)).collect();
        let (next_case, printed) = (AtomicUsize::new(0), Mutex::new(0));
        let work = || {
            while let Some(Run { case, outcome }) = cases.get(next_case.fetch_add(1, Ordering::Relaxed)) {
                let (case, bugs) = (*case, self.plant.clone());
                let story = async move |simulation: Simulation| {
                    bugs.iter().for_each(|bug| simulation.plant(bug));
                    case.run(simulation).await
                };
                outcome.get_or_init(|| try_simulate(self.seed, story).map(|it| it.value));
                let mut printed = printed.lock().expect("printing does not panic");
                while let Some(row) = rows.get(*printed).and_then(|row| describe(row)) {
                    println!("{row}");
                    *printed += 1;
                }
            }
        };
        weir_simulator::on_threads(self.threads.unwrap_or_else(crate::cores), work);

        let mut within_limits = 0;
        for Run { case, outcome } in &cases {
            match outcome.get().expect("every case has run") {
                Ok(cost) => within_limits += usize::from(case.allows(cost)),
                Err(failure) => println!("\n{case}: {failure}"),
            }
        }
        println!("\n{within_limits} of {} runs were within the limits.", cases.len());
        within_limits == cases.len()
    }

    fn rows(&self) -> Vec<Vec<Run>> {
        let (mut rows, backlog) = (Vec::new(), Duration::from_secs(self.backlog));
        for &machines in &self.machines {
            for interval in self.interval.iter().copied().map(Duration::from_secs) {
                for ailment in self.ailments() {
                    let case = |&victim| Case { machines, interval, victim, ailment, backlog };
                    rows.push(
                        self.victim.iter().map(case).map(|case| Run { case, outcome: OnceLock::new() }).collect(),
                    );
                }
            }
        }
        rows
    }

    fn ailments(&self) -> Vec<Ailment> {
        let mut ailments = Vec::new();
        for &symptom in if self.symptom.is_empty() { Symptom::value_variants() } else { &self.symptom } {
            for &seconds in &self.flapping {
                let (scale, flapping) = (symptom.severities(), (seconds > 0).then(|| Duration::from_secs(seconds)));
                let usual = if flapping.is_some() { &scale[scale.len() / 2..][..1] } else { scale };
                let severities = if self.severity.is_empty() { usual } else { &self.severity };
                ailments.extend(severities.iter().map(|&severity| Ailment { symptom, severity, flapping }));
            }
        }
        ailments
    }
}

struct Run {
    case: Case,
    outcome: OnceLock<Result<Cost, Failure>>,
}

/// A zone is only ever silenced, and only if it is more than one machine.
fn is_of_interest(case: &Case) -> bool {
    case.victim != Victim::Zone || (case.ailment.symptom == Symptom::Silence && case.machines > 5)
}

/// A line of the table, once all of its runs have ended.
fn describe(row: &[Run]) -> Option<String> {
    let cell = |Run { case, outcome }: &Run| match outcome.get() {
        None => (!is_of_interest(case)).then(String::new),
        Some(Ok(cost)) => Some(format!("{cost}{}", if case.allows(cost) { "" } else { " !" })),
        Some(Err(_)) => Some("FAILED".to_owned()),
    };
    let cells: Vec<_> = row.iter().map(|run| Some(format!("{:24}", cell(run)?))).collect::<Option<_>>()?;
    let Case { machines, interval, ailment, .. } = row[0].case;
    Some(format!("| {machines:8} | {:6} s | {:38} | {} |", interval.as_secs(), ailment.to_string(), cells.join(" | ")))
}
