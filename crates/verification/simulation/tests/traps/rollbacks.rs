//! Whole computers that are rolled back, and started without a word. Only their bucket knows better.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::backups::{Closure, ReadClosure};
use weir_kafka::{Client, Position, Producer, TopicPartition};
use weir_meta::Meta;
use weir_simulation::{Cluster, Shape};
use weir_simulator::{Machine, MachineImage, PlantedBug, Simulation, check_seeds};

use super::bucket_incarnations::{leave_dead_object, sweeps};
use super::{MINUTE, SECOND};

const TOPIC: &str = "pulses";

struct World {
    simulation: Simulation,
    cluster: Cluster,
    client: Client,
}

impl World {
    /// Gives images with the offset 0. The cluster, which is stopped, and its bucket have the offset 1 too.
    async fn with_old_images(simulation: &Simulation) -> (World, Vec<MachineImage>) {
        let mut shape = Shape::usual(2).offloading_log();
        // So the job never runs. What judges its epochs knows of only one history.
        shape.job.awaits_import = true;
        let cluster = Cluster::start(simulation, shape, &Rc::default()).await;
        let client = Client::new(&simulation.host(), cluster.brokers());
        let (world, mut images) = (World { simulation: simulation.clone(), cluster, client }, Vec::new());
        for end in [1, 2] {
            world.start(&[]);
            world.client.create_topic(TOPIC, 1).await.unwrap();
            assert_eq!((world.acknowledges().await, world.end().await), (true, Some(end)));
            simulation.sleep(MINUTE).await;
            images.push(world.stop());
        }
        (world, images.swap_remove(0))
    }

    fn stop(&self) -> Vec<MachineImage> {
        self.cluster.machines.iter().inspect(|machine| machine.cut_power()).map(Machine::image).collect()
    }

    fn start(&self, images: &[MachineImage]) {
        self.cluster.machines.iter().zip(images).for_each(|(machine, image)| machine.restore(image));
        self.cluster.machines.iter().for_each(Machine::start);
    }

    /// Runs a new incarnation from `images`, which writes to the bucket and sweeps it. Gives its own images.
    async fn reincarnate(&self, images: &[MachineImage], takes_over: bool) -> Vec<MachineImage> {
        for (machine, image) in self.cluster.machines.iter().zip(images) {
            machine.restore(image);
            ["meta", "store"].into_iter().for_each(|role| machine.process(role).disk().plant("accept-loss"));
        }
        self.start(&[]);
        assert!(self.acknowledges().await);
        self.simulation.sleep(MINUTE).await;
        leave_dead_object(&self.simulation, &self.cluster).await;
        assert!(sweeps(&self.simulation, &self.cluster, takes_over).await);
        self.stop()
    }

    async fn acknowledges(&self) -> bool {
        self.acknowledges_within(SECOND * 30).await
    }

    async fn acknowledges_within(&self, limit: Duration) -> bool {
        let send = async {
            let producer = Producer::new(&self.client, Default::default(), &[TOPIC], |_| {}).await.ok()?;
            producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(b"pulse"), 0).await;
            producer.flush().await.ok()
        };
        matches!(self.simulation.host().timeout(limit, send).await, Ok(Some(_)))
    }

    async fn end(&self) -> Option<i64> {
        let partitions = [TopicPartition::new(TOPIC, 0)];
        let ask = self.client.list_offsets(&partitions, Position::Latest);
        self.simulation.host().timeout(SECOND * 30, ask).await.ok()?.ok()?.pop()
    }

    async fn assert_closed(&self) {
        assert_eq!(futures::join!(self.acknowledges(), self.end()), (false, None), "an offset is used twice");
        assert!(matches!(self.cluster.query(ReadClosure).await, Some(Closure::WentBack(_))));
    }
}

#[test]
fn they_give_out_no_offset_and_leave_the_bucket_alone_until_they_are_reincarnated() {
    let story = async |simulation: Simulation| {
        let (world, old) = World::with_old_images(&simulation).await;
        let objects = world.cluster.bucket.with_contents(|contents| contents.clone());
        for images in [&old[..], &[]] {
            world.start(images);
            world.assert_closed().await;
            world.stop();
        }
        assert!(world.cluster.bucket.with_contents(|contents| *contents == objects));

        for machine in &world.cluster.machines {
            ["meta", "store"].into_iter().for_each(|role| machine.process(role).disk().plant("accept-loss"));
        }
        world.start(&[]);
        assert!(world.acknowledges().await && world.end().await > Some(1 << 39));
    };
    check_seeds(0..12, story);
    PlantedBug::new("outside-systems-are-not-asked", "an offset is used twice").assert_caught(0..2, story);
}

#[test]
fn they_give_out_no_offset_if_the_bucket_is_back_within_its_timeout() {
    check_seeds(0..6, async |simulation| {
        let (world, old) = World::with_old_images(&simulation).await;
        world.cluster.bucket.set_away(true);
        world.start(&old);
        let outage = SECOND * simulation.pick(&[4, 17, 35]);
        assert!(!world.acknowledges_within(outage).await, "an offset is used twice");
        world.cluster.bucket.set_away(false);
        world.assert_closed().await;
    });
}

#[test]
fn a_bucket_that_is_away_closes_them_once_it_is_back_and_never_the_right_disks() {
    check_seeds(0..6, async |simulation| {
        let (world, old) = World::with_old_images(&simulation).await;
        for (images, is_old) in [(old, true), (world.stop(), false)] {
            world.cluster.bucket.set_away(true);
            world.start(&images);
            assert!(world.acknowledges_within(SECOND * 50).await, "a restart waits too long for the bucket");
            world.cluster.bucket.set_away(false);
            simulation.sleep(MINUTE).await;
            match is_old {
                true => world.assert_closed().await,
                false => assert_eq!((world.acknowledges().await, world.end().await), (true, Some(4))),
            }
            world.stop();
        }
    });
}

#[test]
fn drills_from_the_same_snapshot_neither_close_a_sound_cluster_nor_hide_its_rollback() {
    check_seeds(0..3, async |simulation| {
        let (world, snapshot) = World::with_old_images(&simulation).await;
        let old = world.reincarnate(&snapshot, false).await;
        world.start(&[]);
        assert!(world.acknowledges().await);
        simulation.sleep(MINUTE).await;
        let sound = world.stop();
        for _ in 0..2 {
            world.reincarnate(&snapshot, false).await;
        }
        world.start(&sound);
        assert!(world.acknowledges().await, "a sound cluster is closed");
        world.stop();
        world.start(&old);
        world.assert_closed().await;
    });
}

#[test]
fn a_later_incarnation_that_has_taken_over_and_swept_their_lost_future_closes_them() {
    check_seeds(0..3, async |simulation| {
        let (world, old) = World::with_old_images(&simulation).await;
        world.reincarnate(&old, true).await;
        world.start(&old);
        world.assert_closed().await;
    });
}

/// `weir lookup` and `weir export` go by this answer.
#[test]
fn no_process_is_told_that_they_are_open_before_the_bucket_has_been_asked() {
    check_seeds(0..6, async |simulation| {
        let (world, old) = World::with_old_images(&simulation).await;
        world.start(&old);
        let processes = Vec::from_iter(world.cluster.machines.iter().flat_map(Machine::processes));
        let late = Vec::from_iter(processes.iter().filter(|it| ["log", "coordinator"].contains(&it.name())));
        late.iter().for_each(|process| process.stop());
        let meta = Meta::join(&simulation.host(), world.cluster.tool()).await;
        let (closure, ()) = futures::join!(meta.query(ReadClosure), async {
            simulation.sleep(SECOND * 5).await;
            late.iter().for_each(|process| process.start());
        });
        assert!(matches!(closure, Some(Closure::WentBack(_))), "a rolled-back cluster passes for open");
    });
}

#[test]
fn each_restart_of_the_voters_in_one_outage_of_the_bucket_holds_producers_for_one_timeout() {
    check_seeds(0..3, async |simulation| {
        let (world, _) = World::with_old_images(&simulation).await;
        world.start(&[]);
        assert!(world.acknowledges().await);
        world.cluster.bucket.set_away(true);
        for restart in 1..=3 {
            simulation.sleep(SECOND * 30).await;
            world.cluster.processes().filter(|it| it.name().starts_with("meta")).for_each(|it| it.crash());
            simulation.sleep(SECOND).await;
            let began = simulation.host().now();
            assert!(world.acknowledges_within(MINUTE).await);
            let wait = simulation.host().now() - began;
            assert!(wait < SECOND * 49, "restart {restart} holds producers for {wait:?}");
        }
    });
}
