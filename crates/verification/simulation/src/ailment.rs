//! The ways in which a machine can be slow, each on a scale from harmless to as good as dead.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use weir_simulator::{Machine, Processor, Simulation, Usage};

/// What is slow. Caps are multiples of what the machine used while it was well, so they bite alike at any load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Symptom {
    /// Its link is capped, at a multiple of its usual traffic in the busier direction.
    Bandwidth,
    /// It loses a share of its packets.
    Loss,
    /// Its packets take some milliseconds longer, each way.
    Delay,
    /// Its disk is capped, at a multiple of its usual bytes.
    DiskThroughput,
    /// Its disk does so many operations a second.
    DiskOperations,
    /// It stands still for some milliseconds after every four for which it runs.
    Stops,
    /// It gets a multiple of its usual processor time.
    Throttling,
    /// It is cut off from everything.
    Silence,
}

impl Symptom {
    /// Severities, from harmless to as good as dead.
    pub fn severities(self) -> &'static [f64] {
        match self {
            Symptom::Bandwidth | Symptom::DiskThroughput | Symptom::Throttling => &[4.0, 1.5, 0.8, 0.4, 0.15, 0.02],
            Symptom::Loss => &[0.01, 0.05, 0.12, 0.25, 0.5, 0.9],
            Symptom::Delay => &[5.0, 25.0, 75.0, 150.0, 400.0, 2000.0],
            Symptom::DiskOperations => &[1000.0, 200.0, 60.0, 20.0, 5.0, 1.0],
            Symptom::Stops => &[4.0, 20.0, 60.0, 200.0, 600.0, 3000.0],
            Symptom::Silence => &[1.0],
        }
    }
}

/// One slow fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ailment {
    /// What is slow.
    pub symptom: Symptom,
    /// How slow, in the symptom's unit.
    pub severity: f64,
    /// If it comes and goes, for how long it does each.
    pub flapping: Option<Duration>,
}

/// What a machine used in some time for which it was well.
#[derive(Clone, Copy)]
pub(crate) struct Baseline {
    pub usage: Usage,
    pub time: Duration,
}

impl Ailment {
    /// Any symptom but silence, with any severity on its scale.
    pub(crate) fn draw(simulation: &Simulation) -> Ailment {
        let mut symptoms = Symptom::value_variants().to_vec();
        symptoms.retain(|symptom| *symptom != Symptom::Silence);
        let symptom = simulation.pick(&symptoms);
        let step = simulation.pick(&symptom.severities().windows(2).collect::<Vec<_>>());
        let severity = step[0] + (step[1] - step[0]) * simulation.number(0..=100) as f64 / 100.0;
        let flapping =
            simulation.chance(0.3).then(|| Duration::from_millis(simulation.pick(&[200, 1000, 3000, 15_000])));
        Ailment { symptom, severity, flapping }
    }

    /// Afflicts `machines` for `length`. If it is cancelled, they may stay slow.
    pub(crate) async fn afflict(
        self,
        simulation: &Simulation,
        machines: &[Machine],
        usual: Baseline,
        length: Duration,
    ) {
        let (end, mut is_ill) = (simulation.elapsed() + length, true);
        while simulation.elapsed() < end {
            machines.iter().for_each(|machine| self.set(simulation, machine, usual, is_ill));
            simulation.sleep(self.flapping.unwrap_or(length).min(end - simulation.elapsed())).await;
            is_ill = !is_ill;
        }
        machines.iter().for_each(|machine| self.set(simulation, machine, usual, false));
    }

    /// Imposes or ends this symptom, and leaves any others.
    fn set(self, simulation: &Simulation, machine: &Machine, Baseline { usage, time }: Baseline, is_ill: bool) {
        let (mut limp, severity) = (machine.limp(), is_ill.then_some(self.severity));
        let cap = |used: f64| severity.map(|multiple| multiple * used / time.as_secs_f64());
        let milliseconds = severity.map(|severity| Duration::from_secs_f64(severity / 1000.0));
        match self.symptom {
            Symptom::Bandwidth => limp.bandwidth = cap(usage.sent.max(usage.received) as f64).map(|it| it as u64),
            Symptom::Loss => limp.packet_loss = severity.unwrap_or_default(),
            Symptom::Delay => machine.set_link_delay(milliseconds.unwrap_or_default()),
            Symptom::DiskThroughput => limp.disk_throughput = cap(usage.disk_bytes as f64).map(|it| it as u64),
            Symptom::DiskOperations => limp.disk_operations = severity.map(|it| it as u64),
            Symptom::Stops => {
                let runs = Duration::from_millis(4);
                limp.processor = milliseconds.map(|stopped| Processor::DutyCycle { stopped, runs });
            }
            Symptom::Throttling => limp.processor = cap(usage.processor.as_secs_f64()).map(Processor::Throttled),
            Symptom::Silence if is_ill => simulation.isolate(machine),
            Symptom::Silence => simulation.reconnect(machine),
        }
        machine.set_limp(limp);
    }
}

impl fmt::Display for Ailment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let severity = self.severity;
        match self.symptom {
            Symptom::Bandwidth => write!(formatter, "bandwidth {severity}x"),
            Symptom::Loss => write!(formatter, "loss {:.0}%", severity * 100.0),
            Symptom::Delay => write!(formatter, "delay {severity} ms"),
            Symptom::DiskThroughput => write!(formatter, "disk throughput {severity}x"),
            Symptom::DiskOperations => write!(formatter, "disk operations {severity}/s"),
            Symptom::Stops => write!(formatter, "stops of {severity} ms"),
            Symptom::Throttling => write!(formatter, "throttling {severity}x"),
            Symptom::Silence => write!(formatter, "silence"),
        }?;
        self.flapping.map_or(Ok(()), |period| write!(formatter, ", flapping {period:?}"))
    }
}
