//! A compaction takes breaks, in which its own partition is copied or recoded too.

use std::time::Duration;

use weir_catalog::log::MeasureLog;
use weir_kafka::{BatchBuilder, Compression};
use weir_log::{LogLimits, LogPolicy, Settings};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::rewriting::{Sent, read, survivors};
use crate::topics::{commit, configure};
use crate::world::*;

const COMPACT: [(&str, &str); 2] = [("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")];
const HOLD: &str = "hold:reader";

/// A segment gathers many pieces, which are read one by one.
async fn start(simulation: &Simulation, recode_ms: u64) -> World {
    let policy = LogPolicy { recode_ms, page_entries: simulation.pick(&[5, 128]), ..LogPolicy::default() };
    let segment_bytes = simulation.pick(&[1000, 4000]);
    let adjust = |it: &mut Settings| {
        (it.segment_bytes, it.tail_bytes, it.rewrite_interval) = (segment_bytes, 0, seconds(1) / 2);
    };
    World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await
}

async fn send(world: &World, count: usize, sent: &mut Vec<Sent>) {
    let mut connection = world.connect().await;
    for _ in 0..count {
        let (number, mut builder) = (sent.len(), BatchBuilder::default());
        let key = (number % 150).to_string().into_bytes();
        let value = (!world.simulation.chance(0.1)).then(|| number.to_string().into_bytes());
        builder.push(number as i64, Some(&key), value.as_deref());
        write(&mut connection, produce(builder.finish(Compression::None, None).bytes().clone())).await.unwrap();
        sent.push((number as i64, Some(key), value));
    }
}

fn set_link_delays(world: &World, ms: u64) {
    world.cluster.machines.iter().for_each(|machine| machine.set_link_delay(Duration::from_millis(ms)));
}

async fn check_outcome(world: &World, sent: &[Sent]) {
    set_link_delays(world, 0);
    world.simulation.sleep(seconds(320)).await;
    assert!(read(world, sent).await == survivors(sent, true), "other records are left than each key's last");
    assert_eq!(world.simulation.times_reached("log-refuses-rewrite"), 0, "the compaction had to begin again");
}

/// The first goal falls due wherever the compaction has got to.
#[test]
fn records_that_are_copied_under_one_are_neither_lost_nor_doubled() {
    let story = async |simulation: Simulation| {
        let (began, world, mut sent) = (simulation.host().now(), start(&simulation, 440_000).await, Vec::new());
        configure(&world, &COMPACT).await.unwrap();
        commit(&world, HOLD, 0).await;
        send(&world, 200, &mut sent).await;
        simulation.host().sleep_until(began + seconds(438 - 3 * (simulation.seed() % 8))).await;
        set_link_delays(&world, 20);
        commit(&world, HOLD, -1).await;
        simulation.sleep(seconds(100)).await;
        check_outcome(&world, &sent).await;
    };
    check_seeds(0..8, story);
    PlantedBug::new("log-rewrites-across-a-compactions-place", "other records are left").assert_caught(0..8, story);
}

#[test]
fn one_of_records_that_were_recoded_before_their_topic_was_compacted_holds_up_no_goal() {
    let story = async |simulation: Simulation| {
        let (world, mut sent) = (start(&simulation, 1_000).await, Vec::new());
        send(&world, 300, &mut sent).await;
        // Its marks of age begin with the cluster's, which then cover all those records. So the compaction is long.
        simulation.sleep(seconds(2)).await;
        configure(&world, &[("retention.ms", "86400000")]).await.unwrap();
        simulation.sleep(seconds(360)).await;
        set_link_delays(&world, 20);
        configure(&world, &COMPACT).await.unwrap();
        simulation.sleep(seconds(2)).await;
        send(&world, 5, &mut sent).await;
        let reaching = async {
            while world.cluster.meta.query(MeasureLog).await.recoded_offsets < sent.len() as u64 {
                simulation.sleep(seconds(1) / 10).await;
            }
        };
        simulation.within(seconds(200), "the goal", reaching).await;
        let steps = simulation.times_reached("log-compacts");
        simulation.sleep(seconds(100)).await;
        assert!(steps < simulation.times_reached("log-compacts"), "the goal waits for the compaction");
        check_outcome(&world, &sent).await;
    };
    check_seeds(0..4, story);
    PlantedBug::new("log-compacts-without-a-break", "the goal waits").assert_caught(0..4, story);
}
