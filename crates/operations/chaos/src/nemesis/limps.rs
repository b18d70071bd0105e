//! Machines that work, but slowly. Each severity is drawn from harmless to as good as dead.

use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use weir_cluster::Process;
use weir_runtime::real::injected::{Effect, Flapping, Hindrance};

use super::Nemesis;

/// Under the default load, a machine sends and writes some hundreds of kilobytes a second.
const KILOBYTES_A_SECOND: Range<f64> = 4.0..4000.0;
const LOSS: Range<f64> = 0.01..0.8;
const STOPPED_SECONDS: Range<f64> = 0.004..2.0;
const RUNS: Duration = Duration::from_millis(4);

impl Nemesis<'_> {
    pub(super) fn narrow_link(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let (rate, flapping) = (of_any_scale(KILOBYTES_A_SECOND, dice) as u64, draw_flapping(dice));
        let [outward, inward] = ["outward", "inward"].map(|way| self.cap(way, rate, flapping));
        let patient = self.harm(machine);
        patient.outward.push(outward);
        patient.inward.push(inward);
        format!("{}: its link carries {rate} kB/s each way{}", patient.name, describe(flapping))
    }

    pub(super) fn lose_packets(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let (chance, flapping) = (of_any_scale(LOSS, dice), draw_flapping(dice));
        let (patient, loss) = (self.harm(machine), Hindrance { effect: Effect::Loss(chance), flapping });
        patient.outward.push(loss.clone());
        patient.inward.push(loss);
        format!("{}: it loses {:.0}% of its packets{}", patient.name, chance * 100.0, describe(flapping))
    }

    pub(super) fn narrow_disk(&mut self, machine: usize, dice: &mut SmallRng) -> String {
        let (rate, flapping) = (of_any_scale(KILOBYTES_A_SECOND, dice) as u64, draw_flapping(dice));
        let cap = self.cap("disk", rate, flapping);
        let patient = self.harm(machine);
        patient.injected.disk_hindrances.push(cap);
        format!("{}: its disk reads and writes {rate} kB/s{}", patient.name, describe(flapping))
    }

    pub(super) fn slow_processor(&mut self, machine: usize, dice: &mut SmallRng) -> Result<String> {
        let (stopped, flapping) = (Duration::from_secs_f64(of_any_scale(STOPPED_SECONDS, dice)), draw_flapping(dice));
        self.harm(machine).duty_cycle = None;
        let name = self.machines[machine].name.clone();
        self.machines[machine].duty_cycle = Some(DutyCycle::start(self.cluster.lister(&name)?, stopped, flapping));
        Ok(format!("{name}: it stops for {stopped:.0?} after every {RUNS:?}{}", describe(flapping)))
    }

    /// A cap with a new queue of its own.
    fn cap(&self, name: &str, kilobytes_a_second: u64, flapping: Flapping) -> Hindrance {
        let queue = self.folder().join(format!("{}-{name}.queue", self.faults));
        Hindrance { effect: Effect::Cap { bytes_per_second: kilobytes_a_second * 1000, queue }, flapping }
    }
}

/// Each power of ten in `range` is as likely as the next.
fn of_any_scale(range: Range<f64>, dice: &mut SmallRng) -> f64 {
    dice.random_range(range.start.ln()..range.end.ln()).exp()
}

fn draw_flapping(dice: &mut SmallRng) -> Flapping {
    Flapping(dice.random_bool(0.3).then(|| Duration::from_secs_f64(of_any_scale(0.3..10.0, dice))))
}

fn describe(flapping: Flapping) -> String {
    flapping.0.map(|period| format!(", on and off for {period:.1?} each")).unwrap_or_default()
}

/// Stops and continues a machine's processes until it is dropped. It leaves alone those that were paused before.
pub(super) struct DutyCycle(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl DutyCycle {
    fn start(list: impl Fn() -> Vec<Process> + Send + 'static, stopped: Duration, flapping: Flapping) -> DutyCycle {
        let (end, ending) = mpsc::channel();
        let goes_on_after = move |time| ending.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let cycle = move || {
            let (mut processes, mut listed) = (Vec::<Process>::new(), None::<Instant>);
            while goes_on_after(RUNS) {
                if !flapping.is_on() {
                    continue;
                }
                processes.iter().for_each(Process::pause);
                // Reading `/proc` is slow, so it is done seldom, and while they are stopped anyway.
                if listed.is_none_or(|listed| listed.elapsed() > Duration::from_secs(1)) {
                    let mut new = list();
                    new.retain(|found| !found.paused && processes.iter().all(|known| known.pid != found.pid));
                    new.iter().for_each(Process::pause);
                    processes.extend(new);
                    listed = Some(Instant::now());
                }
                goes_on_after(stopped);
                processes.iter().for_each(Process::resume);
            }
        };
        DutyCycle(Some((end, std::thread::spawn(cycle))))
    }
}

impl Drop for DutyCycle {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            thread.join().expect("signals do not panic");
        }
    }
}
