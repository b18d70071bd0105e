//! A story in which keys move all the time, while the workers that stay keep their state.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_simulator::{Process, Simulation};

use crate::{Operator, Shape, Trial};

const SECOND: Duration = Duration::from_secs(1);
/// Between them, the others' state is at the checkpoint, beyond it, or in a snapshot that will never count.
const MOMENTS: [&str; 6] = [
    "worker-before-snapshot",
    "worker-after-snapshot",
    "ledger-before-prepare",
    "coordinator-before-decision",
    "coordinator-after-decision",
    "coordinator-after-aborts",
];

/// Workers and coordinators crash, pause and return at each step of a checkpoint, and an operator may rescale meanwhile.
pub async fn story_with_moves(simulation: Simulation) {
    let mut shape = Shape { is_changeable: simulation.chance(0.3), ..Shape::usual(simulation.pick(&[3, 5, 7])) };
    (shape.job.interval, shape.job.partitions) = (SECOND / simulation.pick(&[1, 3]), 3);
    shape.curiosity = 0.2;
    if simulation.chance(0.5) {
        // All state still fits, but in many pages.
        shape.job.memory_budget = 1 << 20;
        simulation.plant("pages-are-small");
    }
    let trial = Trial::start(&simulation, shape).await;
    if simulation.chance(0.5) {
        trial.input.quicken();
    }
    trial.expect_progress().await;
    let operator = trial.cluster.shape.is_changeable.then(|| Operator::new(&simulation, &trial.cluster));
    tokio::select! {
        biased;
        () = keep_striking(&simulation, &trial) => {}
        Some(never) = async { Some(operator.as_ref()?.meddle(SECOND * 20).await) } => match never {},
    }
    trial.expect_progress().await;
    if let Some(operator) = &operator {
        operator.expect_plan_done().await;
    }
    trial.finish().await;
}

async fn keep_striking(simulation: &Simulation, trial: &Trial) {
    let workers = Vec::from_iter(trial.cluster.processes().filter(|process| process.name().starts_with("worker")));
    let (victim, away) = (Rc::new(RefCell::new(None::<(&str, Process)>)), Rc::new(RefCell::new(Vec::new())));
    let strike = {
        let (simulation, away) = (simulation.clone(), away.clone());
        move |process: &Process| {
            simulation.pick(&[Process::crash, Process::pause, Process::pause, Process::stop])(process);
            away.borrow_mut().push(process.clone());
        }
    };
    let (awaited, strike_later) = (victim.clone(), strike.clone());
    simulation.on_crash_point(move |point, passer| {
        let Some((_, worker)) = awaited.borrow_mut().take_if(|(moment, _)| *moment == point) else { return };
        strike_later(if worker.starts() % 2 == 0 { passer } else { &worker });
    });
    let bring_back = |process: Process| if process.is_running() { process.resume() } else { process.start() };
    for _ in 0..12 {
        match simulation.pick(&workers) {
            worker if simulation.chance(0.3) => strike(&worker),
            worker => _ = victim.replace(Some((simulation.pick(&MOMENTS), worker))),
        }
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 4)).await;
        victim.take();
        if simulation.chance(0.6) {
            away.take().into_iter().for_each(bring_back);
            simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 4)).await;
        }
    }
    away.take().into_iter().for_each(bring_back);
}
