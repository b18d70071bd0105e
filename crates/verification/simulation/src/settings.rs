//! An administrator who changes the cluster's settings, some rightly and some by mistake, and machines with old files.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use weir_catalog::log::Survey;
use weir_catalog::settings::{ReadSettings, Settings};
use weir_engine::connections::Kafka;
use weir_engine::{Connections, Environment, Job, stored};
use weir_meta::Meta;
use weir_runtime::faults::reached;
use weir_simulator::Simulation;

use crate::{Cluster, Shape};

const SECOND: Duration = Duration::from_secs(1);
/// Longer than any story.
const FOR_GOOD: Duration = Duration::from_secs(24 * 3600);

/// Does what `weir set` does, and keeps track of what the settings may rightly be.
pub struct Administrator {
    simulation: Simulation,
    cluster: Rc<Cluster>,
    /// The first settings, and all that it has asked for. A change that it gave up on may still land.
    possible: RefCell<Vec<Settings>>,
    /// Whether any settings that it has asked for, or begun with, let the log delete anything in a story's time.
    may_trim: Cell<bool>,
}

impl Administrator {
    /// The only one who changes the settings of `cluster`.
    pub fn new(simulation: &Simulation, cluster: &Rc<Cluster>) -> Administrator {
        let first = cluster.shape.settings();
        let may_trim = Cell::new(trims(&first));
        Administrator {
            simulation: simulation.clone(),
            cluster: cluster.clone(),
            possible: vec![first].into(),
            may_trim,
        }
    }

    /// Changes the settings by `edit`, unless that is refused.
    pub async fn set(&self, edit: impl Fn(&mut Settings)) -> Result<()> {
        let host = self.simulation.host();
        let meta = Meta::join(&host, self.cluster.tool()).await;
        let edit = |settings: &Settings| {
            self.check_possible(settings);
            let mut edited = settings.clone();
            edit(&mut edited);
            self.may_trim.update(|may| may || trims(&edited));
            self.possible.borrow_mut().push(edited.clone());
            Ok(edited)
        };
        let check = async |settings: &Settings, systems: stored::Systems| {
            if systems.bucket {
                self.cluster.buckets.clone().store(&host, &meta).check_offloaded(settings).await?;
            }
            let connections = weir_engine::Settings::from_catalog(settings).1;
            let environment = Environment { connections, ..self.cluster.environments()(&host, meta.clone()) };
            let fits = stored::check_systems(&environment, &Job::new(weir_billing::billing), systems).await?;
            // A job may leave a log that has never had a record, and the story's clients would not follow it.
            let has_records = async || meta.query(Survey).await.1.iter().any(|bounds| bounds.end > 0);
            anyhow::ensure!(!systems.sources || has_records().await, "the administrator thinks better of it");
            Ok(fits)
        };
        let outcome = stored::change_settings(&meta, edit, check).await.map(drop);
        // A check of the bucket pauses the log's moves for as long as its session lasts.
        if self.cluster.shape.offloads_log || self.cluster.shape.has_bucket {
            host.spawn(meta.leave()).detach();
        }
        outcome
    }

    /// Leads the job to other outside systems, unless that is refused.
    pub async fn connect(&self, connections: Connections) -> Result<()> {
        self.set(|settings| settings.job = weir_engine::Settings::from_catalog(settings).0.to_catalog(&connections).job)
            .await
    }

    /// Makes random changes, and often gives up before it is answered.
    pub(crate) async fn meddle(&self, longest_gap: Duration) -> Infallible {
        let simulation = &self.simulation;
        loop {
            simulation.sleep(simulation.duration(Duration::ZERO..longest_gap)).await;
            let patience = simulation.duration(Duration::ZERO..SECOND * 5 / simulation.pick(&[1, 1, 1, 200]));
            _ = simulation.host().timeout(patience, self.act()).await;
        }
    }

    async fn act(&self) {
        let (simulation, shape) = (&self.simulation, &self.cluster.shape);
        let mut other = Shape::draw_for(simulation, shape.machines, shape.zones);
        (other.job.partitions, other.job.awaits_import) = (shape.job.partitions, shape.job.awaits_import);
        let other = other.settings();
        match simulation.number(0..=6) {
            0 => _ = self.set(|settings| settings.interval = other.interval).await,
            1 => _ = self.set(|settings| (settings.log, settings.log_limits) = (other.log, other.log_limits)).await,
            2 if shape.has_bucket && simulation.chance(0.5) => {
                let ledger_files = crate::shape::draw_ledger_files(simulation);
                _ = self.set(|settings| settings.ledger_files = ledger_files).await;
            }
            2 => _ = self.set(|settings| settings.ledger = other.ledger).await,
            3 | 4 => _ = self.set(|settings| settings.job.clone_from(&other.job)).await,
            5 => {
                let kafka = Some(Kafka::at(simulation.pick(&self.cluster.brokers())));
                let outcome = self.connect(Connections { kafka, ..Connections::default() }).await;
                assert!(outcome.is_err(), "the job was led to another log");
                reached("other-log-is-refused");
            }
            _ => {
                // A machine that was formatted from another file comes up, and has not heard of the founding.
                let founding = self.cluster.founding(other);
                Meta::join(&simulation.host(), self.cluster.tool()).await.execute(founding).await;
            }
        }
    }

    /// Demands that the settings are some that it asked for, and that the log has kept all that they would keep.
    pub async fn check(&self) {
        self.check_possible(&self.cluster.query(ReadSettings).await.expect("the cluster was founded"));
        let (_, bounds) = self.cluster.query(Survey).await;
        assert!(
            self.may_trim.get() || bounds.iter().all(|it| it.start == 0),
            "the log was trimmed against its settings"
        );
    }

    fn check_possible(&self, settings: &Settings) {
        assert!(
            self.possible.borrow().contains(settings),
            "the cluster has settings that nobody asked for: {settings:?}"
        );
    }
}

fn trims(settings: &Settings) -> bool {
    Duration::from_millis(settings.log.retention.age_ms) < FOR_GOOD
}
