//! A job in event time beside billing, whose sources and sinks come and go with upgrades.
//!
//! Each [`Program`] is billing and some part of that job. Every sink notes all that it is given, and the [`model`]
//! judges each epoch by the events that were sent.

mod events;
mod model;
mod program;
mod sink;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::log::Survey;
use weir_engine::Job;
use weir_runtime::Task;
use weir_simulator::Simulation;

use self::events::{Events, Sender};
pub(crate) use self::program::TOPICS;
use self::program::{Program, Rules};
use self::sink::Stores;
use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Sends events and asks for upgrades, until it is stopped.
pub(crate) struct Upgrades {
    run: Rc<Run>,
    _task: Task,
}

struct Run {
    simulation: Simulation,
    cluster: Rc<Cluster>,
    rules: Rules,
    stores: Rc<Stores>,
    events: Rc<RefCell<Events>>,
    is_stopped: Cell<bool>,
    /// The last program, and the watermark that its last events must lead to.
    ending: RefCell<Option<(Program, i64)>>,
}

impl Upgrades {
    /// It must be called before the cluster's processes have begun, since it chooses their first program.
    pub fn start(simulation: &Simulation, cluster: &Rc<Cluster>) -> Upgrades {
        let (stores, events, is_stopped, ending) = Default::default();
        let (simulation, cluster, rules) = (simulation.clone(), cluster.clone(), Rules::draw(simulation));
        let run = Rc::new(Run { simulation, cluster, rules, stores, events, is_stopped, ending });
        run.cluster.programs.install(None, run.job(&Program::draw(&run.simulation)));
        Upgrades { _task: run.simulation.host().spawn(run.clone().play()), run }
    }

    /// Asks for one more upgrade, to a program that works and reads events, and then sends it the last of them.
    pub fn stop(&self) {
        self.run.is_stopped.set(true);
    }

    /// Waits until the last program has read every event and closed every window, and checks all epochs.
    pub async fn finish(&self) {
        let Run { simulation, cluster, rules, stores, events, ending, .. } = &*self.run;
        let has_ended = |(program, watermark): &(Program, i64)| {
            stores.latest().is_some_and(|epoch| {
                let is_read = events.borrow().are_covered_by(&epoch.offsets);
                epoch.program == *program && epoch.watermark >= Some(*watermark) && is_read
            })
        };
        while !ending.borrow().as_ref().is_some_and(has_ended) {
            simulation.sleep(SECOND / 4).await;
        }
        self.run.ending.take();
        let has_trimmed = cluster.query(Survey).await.1.iter().any(|bounds| bounds.start > 0);
        model::check(*rules, &events.borrow(), &stores.epochs(), has_trimmed);
        stores.check();
    }
}

impl Run {
    async fn play(self: Rc<Run>) {
        let is_settled = Cell::new(false);
        let upgrades = async {
            let program = self.keep_upgrading().await;
            is_settled.set(true);
            program
        };
        let events = async {
            let sender = Sender::new(&self.simulation, &self.cluster, self.rules, &self.events).await;
            while !is_settled.get() {
                sender.send_some(self.stores.has_watermark()).await;
            }
            sender
        };
        let (program, sender) = futures::join!(upgrades, events);
        let watermark = sender.send_last(&program).await;
        self.ending.replace(Some((program, watermark)));
        while self.ending.borrow().is_some() {
            sender.send_noise().await;
        }
    }

    /// Gives the last program.
    async fn keep_upgrading(&self) -> Program {
        let simulation = &self.simulation;
        let longest_gap = SECOND * simulation.pick(&[2, 5, 15]);
        loop {
            let due = simulation.elapsed() + simulation.duration(Duration::ZERO..longest_gap);
            while simulation.elapsed() < due && !self.is_stopped.get() {
                simulation.sleep(SECOND / 10).await;
            }
            let is_last = self.is_stopped.get();
            let program = if is_last { Program::draw_working(simulation) } else { Program::draw(simulation) };
            if self.upgrade(&program).await && is_last {
                return program;
            }
        }
    }

    /// Says whether it is known to be accepted. One that is not cannot take effect later.
    async fn upgrade(&self, program: &Program) -> bool {
        tracing::info!("the operator upgrades to {program:?}");
        self.cluster.upgrade(self.job(program), Program::droppable()).await
    }

    fn job(&self, program: &Program) -> Job {
        let (program, rules, stores) = (program.clone(), self.rules, self.stores.clone());
        Job::new(move |pipeline| program.lay_out(pipeline, rules, &stores))
    }
}
