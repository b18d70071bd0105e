//! Notes when epochs become visible, and when the job recovers.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::job::JobState;
use weir_catalog::ledger::Head;
use weir_runtime::Task;
use weir_simulator::Simulation;

use crate::input::History;
use crate::{Cluster, Output};

const PERIOD: Duration = Duration::from_millis(100);

/// Asks the catalog ten times a second, as a reader's ledger node would, from a machine that has no faults.
pub(super) struct Watch {
    seen: Rc<Seen>,
    _task: Task,
}

#[derive(Default)]
struct Seen {
    /// When each epoch was first the newest.
    heads: RefCell<BTreeMap<u64, Duration>>,
    recoveries: Cell<u64>,
}

impl Watch {
    pub fn start(simulation: &Simulation, cluster: &Rc<Cluster>) -> Watch {
        let seen = Rc::new(Seen::default());
        let (own_seen, own_simulation, cluster) = (seen.clone(), simulation.clone(), cluster.clone());
        let watching = async move {
            let (simulation, seen) = (&own_simulation, &own_seen);
            futures::join!(seen.note_heads(simulation, &cluster), seen.count_recoveries(simulation, &cluster));
        };
        Watch { seen, _task: simulation.host().spawn(watching) }
    }

    pub fn has_seen_an_epoch(&self) -> bool {
        self.seen.heads.borrow().keys().any(|epoch| *epoch > 0)
    }

    pub fn recoveries(&self) -> u64 {
        self.seen.recoveries.get()
    }

    /// The longest that any of `records` waited. `output` must have read all epochs.
    pub fn worst_lag(&self, history: &History, output: &Output, records: Range<usize>) -> Duration {
        let heads = self.seen.heads.borrow();
        let lag = |(sent_at, position)| {
            let epoch = output.first_to_cover(position).expect("every record is billed");
            *heads.range(epoch..).next().expect("the last epoch was seen").1 - sent_at
        };
        records.map(|number| history.journey(number)).map(lag).max().expect("records were sent")
    }
}

impl Seen {
    async fn note_heads(&self, simulation: &Simulation, cluster: &Cluster) {
        loop {
            let head = cluster.query(Head).await;
            self.heads.borrow_mut().entry(head.0).or_insert(simulation.elapsed());
            simulation.sleep(PERIOD).await;
        }
    }

    async fn count_recoveries(&self, simulation: &Simulation, cluster: &Cluster) {
        let mut before = cluster.query(JobState).await;
        loop {
            simulation.sleep(PERIOD * 5).await;
            let job = cluster.query(JobState).await;
            // A new coordinator uses up a generation to fence the old one, and starts no workers in it.
            let is_claimed = job.coordinator.is_some() && job.coordinator != before.coordinator;
            self.recoveries.update(|count| count + job.generation.0 - before.generation.0 - u64::from(is_claimed));
            before = job;
        }
    }
}
