//! Where features meet: all that an operator and clients can do, drawn at random among faults, and judged by a plain model.
//!
//! A seed has several rounds. In each, a storm rages while many actors work at once. Each actor has one thing to itself,
//! such as a topic or the savepoints, and does one operation after another, so the [`model`] always knows what that holds.
//! Then all is checked, and the whole cluster may be backed up, restored or copied, and is checked again.
//!
//! To add a feature, give the model what it keeps, draw its operations in an [`Actor`], and read it back in [`World::check`].
//! Backups, restores and copies then cover it too.

mod added_jobs;
mod backups;
mod floors;
mod job;
mod model;
mod results;
mod topics;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_catalog::Command;
use weir_catalog::references::Miscounted;
use weir_catalog::settings::Settings;
use weir_engine::stored::{self, Changes};
use weir_kafka::{Client, Producer, Receipt};
use weir_runtime::Moment;
use weir_simulator::Simulation;

use self::backups::{Backup, Origin};
use self::floors::Remainder;
use self::model::{Memory, Model, Number, Sighting};
use crate::backups::Vault;
use crate::storm::Storm;
use crate::{Cluster, Operator, Shape, SimulatedBucket};

const SECOND: Duration = Duration::from_secs(1);
/// Within this, an operation or a check must end once no fault is in force.
const EVENTUALLY: Duration = Duration::from_secs(300);

/// One seed of the story in which features meet.
pub async fn story_where_features_meet(simulation: Simulation) {
    let world = World::found(&simulation).await;
    let mut storm = Storm::draw(&simulation, &world.cluster);
    let mut snapshot = None;
    for _ in 0..simulation.number(2..=4) {
        let is_backed_up = simulation.chance(0.5);
        world.operate(storm.rage(SECOND * simulation.pick(&[5, 10, 30])), is_backed_up).await;
        world.check().await;
        if is_backed_up {
            world.back_up(false).await;
        }
        // A job whose state is in the bucket is refused there once a copy has run.
        let may_share_bucket = !world.cluster.shape.has_bucket;
        match (simulation.number(0..=5), world.any_backup(), snapshot.take()) {
            (0 | 1, _, Some(snapshot)) => world.run_copy(Origin::Snapshot(snapshot)).await,
            (2, Some(backup), _) => world.run_copy(Origin::Backup(backup)).await,
            (choice @ (3 | 4), older, _) => {
                let backup = match older.filter(|_| choice == 3) {
                    Some(older) => older,
                    None => world.back_up(true).await,
                };
                world.restore(backup, simulation.chance(0.5)).await;
                // The old one has images of disks that are gone.
                storm = Storm::draw(&simulation, &world.cluster);
            }
            _ if may_share_bucket => snapshot = Some(world.snapshot().await),
            _ => {}
        }
        world.check().await;
    }
}

/// A record's Kafka key. These are wide and come again, so the log codes them with its dictionaries, and keeps learning more.
///
/// Of every five seconds, one has records without keys, and one has both kinds.
fn key_of(number: Number) -> Option<Vec<u8>> {
    let has_key = match number / job::NUMBERS_A_SECOND % 5 {
        0 => false,
        1 => number % 3 != 0,
        _ => true,
    };
    let device = (number % (3 + number / 64)) as u64;
    has_key.then(|| ((device + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1).to_string().into_bytes())
}

/// What one client or operator has to itself.
#[derive(Clone, Copy)]
enum Actor<'a> {
    Input,
    Topic(&'static str),
    Job(&'static str),
    Epochs,
    Floors,
    Savepoints,
    Upgrades,
    Settings,
    /// Rescales, drains, removals and restarts.
    Machines(&'a Operator),
    Backups(&'a Vault),
}

impl Actor<'_> {
    fn longest_gap(self) -> Duration {
        match self {
            Actor::Input | Actor::Topic(_) => SECOND,
            Actor::Job(_) | Actor::Epochs | Actor::Floors | Actor::Savepoints | Actor::Backups(_) => SECOND * 4,
            Actor::Upgrades | Actor::Settings | Actor::Machines(_) => SECOND * 15,
        }
    }

    async fn act(self, world: &World) {
        match self {
            Actor::Input => world.feed_job().await,
            Actor::Topic(name) => world.change_topic(name).await,
            Actor::Job(name) => world.use_job(name).await,
            Actor::Epochs => world.use_epochs().await,
            Actor::Floors => world.change_floor().await,
            Actor::Savepoints => world.use_savepoints().await,
            Actor::Upgrades => world.upgrade().await,
            Actor::Settings => world.change_settings().await,
            Actor::Machines(operator) => _ = operator.ask(operator.draw_change()).await,
            Actor::Backups(vault) => _ = vault.copy().await,
        }
    }
}

/// A cluster, and what its clients know of it.
struct World {
    simulation: Simulation,
    cluster: Rc<Cluster>,
    model: RefCell<Model>,
    memory: RefCell<Memory>,
    /// What has been read of the job's results since they were last judged.
    sightings: RefCell<Vec<Sighting>>,
    /// The same for the added jobs.
    readings: RefCell<Vec<added_jobs::Reading>>,
    remainders: RefCell<Vec<Remainder>>,
    began: Moment,
    last_number: Cell<Number>,
    /// The newest epoch that this incarnation began with.
    restored_epoch: Cell<u64>,
    /// The place of this incarnation's backup, once it has one.
    vault: RefCell<Option<Rc<Vault>>>,
    backups: RefCell<Vec<Backup>>,
    /// What the computers remember of earlier restores, outside the cluster's folders.
    register: SimulatedBucket,
}

impl World {
    async fn found(simulation: &Simulation) -> World {
        let has_bucket = simulation.chance(0.3);
        let mut shape = Shape { is_changeable: true, ..Shape::draw(simulation) }.drawing_bucket(simulation, has_bucket);
        if simulation.chance(0.6) {
            shape = shape.offloading_log();
        }
        tracing::info!("{shape:?}");
        let cluster = Rc::new(Cluster::start_read_by(simulation, shape, None).await);
        cluster.programs.install(None, job::job(false));
        cluster.run_added_jobs();
        let (model, memory, sightings, remainders, last_number, restored_epoch, vault, backups) = Default::default();
        cluster.bucket.set_least_bytes(simulation.pick(&[0, 0, 100]));
        let (register, simulation) = (SimulatedBucket::new(simulation), simulation.clone());
        let world = World {
            began: simulation.host().now(),
            simulation,
            cluster,
            model,
            memory,
            sightings,
            readings: RefCell::default(),
            remainders,
            last_number,
            restored_epoch,
            vault,
            backups,
            register,
        };
        let partitions = world.cluster.shape.job.partitions as i32;
        world.client().create_topic(job::TOPIC, partitions).await.expect("cannot create the job's topic");
        world
    }

    /// Has some of the actors work for as long as `storm` lasts, and waits until they have ended their last operations.
    async fn operate(&self, storm: impl Future<Output = ()>, is_backed_up: bool) {
        let (simulation, is_over) = (&self.simulation, &Cell::new(false));
        let operator = Operator::new(simulation, &self.cluster);
        let vault = is_backed_up.then(|| self.vault());
        let mut actors = vec![
            Actor::Epochs,
            Actor::Floors,
            Actor::Savepoints,
            Actor::Upgrades,
            Actor::Settings,
            Actor::Machines(&operator),
        ];
        actors.extend(added_jobs::NAMES.map(Actor::Job));
        actors.retain(|_| simulation.chance(0.7));
        actors.extend(topics::TOPICS.map(Actor::Topic).into_iter().chain([Actor::Input]));
        actors.extend(vault.as_deref().map(Actor::Backups));
        let work = join_all(actors.into_iter().map(|actor| async move {
            loop {
                simulation.sleep(simulation.duration(Duration::ZERO..actor.longest_gap())).await;
                if is_over.get() {
                    break;
                }
                actor.act(self).await;
            }
        }));
        let rage = async {
            storm.await;
            is_over.set(true);
        };
        simulation.within(EVENTUALLY, "the operations to end", join(rage, work)).await;
        operator.expect_done().await;
    }

    /// Demands that the cluster has just what the model has. No operation may be under way, and no fault in force.
    async fn check(&self) {
        self.simulation.within(EVENTUALLY, "the topics to be read", self.check_topics()).await;
        self.simulation.within(EVENTUALLY, "the job's results to be read", self.check_results()).await;
        self.simulation.within(EVENTUALLY, "the added jobs to be read", self.check_jobs()).await;
        let miscounted = self.cluster.query(Miscounted).await;
        assert!(miscounted.is_empty(), "these extents have more references than users: {miscounted:?}");
    }

    async fn upgrade(&self) {
        self.cluster.upgrade(job::job(self.simulation.chance(0.5)), [Changes::ANY_PART.to_owned()].into()).await;
    }

    /// Changes the interval, or how long the log and the ledger keep what nobody holds.
    async fn change_settings(&self) {
        let shape = &self.cluster.shape;
        let (other, choice) =
            (Shape::draw_for(&self.simulation, shape.machines, shape.zones), self.simulation.number(0..=2));
        let edit = |settings: &Settings| {
            let mut settings = settings.clone();
            match choice {
                0 => settings.interval = other.job.interval,
                1 => settings.log.retention = other.log_policy.retention,
                _ => settings.ledger = other.ledger_retention,
            }
            Ok(settings)
        };
        let check = async |_: &Settings, _| unreachable!("no outside system changes");
        self.cluster.in_session(async |meta| _ = stored::change_settings(meta, edit, check).await).await;
    }

    /// Gives `command` until it is answered, so it may be answered as a repeat.
    async fn execute<C: Command + Clone>(&self, command: C) -> C::Reply {
        loop {
            if let Some(reply) = self.cluster.in_session(async |meta| meta.execute(command.clone()).await).await {
                return reply;
            }
        }
    }

    fn client(&self) -> Client {
        Client::new(&self.simulation.host(), self.cluster.brokers())
    }

    /// For how long the story has gone on.
    fn age(&self) -> Duration {
        self.simulation.host().now() - self.began
    }

    fn next_number(&self) -> Number {
        self.last_number.update(|number| (number + 1).max(self.age().as_secs() as i64 * job::NUMBERS_A_SECOND));
        self.last_number.get()
    }

    /// Sends each pair of key and number by a new producer, and gives each number with its offset.
    async fn send(
        &self,
        topic: &str,
        partition: i32,
        records: impl Iterator<Item = (i64, Number)>,
    ) -> Vec<(Number, i64)> {
        let acknowledged = Rc::new(RefCell::new(Vec::new()));
        let noted = acknowledged.clone();
        let note = move |Receipt { tags, outcome, .. }: Receipt<'_>| {
            let first = outcome.expect("the log has refused a sound record");
            noted.borrow_mut().extend(tags.iter().map(|&tag| tag as Number).zip(first..));
        };
        let client = crate::input::in_drawn_zone(&self.simulation, self.client());
        let producer = Producer::new(&client, Default::default(), &[topic], note).await.expect("cannot produce");
        let topic_id = producer.topic(topic).expect("the producer was made for it");
        for (key, number) in records {
            let value = format!("{key} {number}");
            producer
                .send_to(topic_id, partition, 0, key_of(number).as_deref(), Some(value.as_bytes()), number as u64)
                .await;
        }
        producer.flush().await.expect("the log has refused a sound record");
        let acknowledged = acknowledged.take();
        acknowledged.iter().for_each(|&(_, at)| self.memory.borrow_mut().note_acknowledged(topic, partition, at));
        acknowledged
    }
}
