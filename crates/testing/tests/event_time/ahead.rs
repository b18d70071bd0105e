//! Random faults while every partition has records from the future, so that only the log's time holds the watermark.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_simulator::check_seeds;
use weir_testing::TestCluster;

use crate::event_time::watermarks::{counting, send_times};
use crate::event_time::{PARTITIONS, SECOND, advance, settings};

const LEAD_MS: i64 = 40_000;
/// The log knows the voters' time only this well.
const TOLERANCE_MS: i64 = 1000;

#[test]
fn a_watermark_waits_for_the_logs_time_through_a_storm() {
    check_seeds(0..16, async |simulation| {
        let cluster = TestCluster::on_with(simulation.clone(), settings(), counting(Duration::MAX)).await;
        let (now_ms, mut counts) = (|| simulation.host().wall_clock_ms(), BTreeMap::<i64, u32>::new());
        cluster.commit().await;
        let end_ms = now_ms() + 90_000;
        let producing = async {
            while now_ms() < end_ms {
                for lead_ms in [LEAD_MS, TOLERANCE_MS] {
                    let time = now_ms() + lead_ms;
                    send_times(&cluster, &Vec::from_iter((0..PARTITIONS).map(|partition| (partition, time)))).await;
                    *counts.entry(time / 1000 * 1000).or_default() += PARTITIONS;
                }
                let watermark_ms = cluster.report().await.and_then(|report| report.watermark_ms);
                assert!(watermark_ms <= Some(now_ms() + TOLERANCE_MS), "the watermark has passed the time of day");
                simulation.sleep(SECOND / 2).await;
            }
        };
        let raging = async {
            while now_ms() < end_ms {
                strike(&cluster).await;
            }
        };
        futures::join!(producing, raging);

        simulation.sleep(60 * SECOND).await;
        advance(&cluster, "events", now_ms()).await;
        cluster.commit().await;
        simulation.sleep(10 * SECOND).await;
        let mut expected = Vec::from_iter(counts.iter().map(|(start, count)| format!("{count} from {start}")));
        expected.sort();
        assert_eq!(cluster.rows("lines").await, expected);
    });
}

/// One machine's clock is wrong while something befalls it, another or all. Then both are mended.
async fn strike(cluster: &TestCluster) {
    let (simulation, machines) = (cluster.simulation(), cluster.machines());
    let (wrong, victim) = (simulation.pick(machines), simulation.pick(machines));
    let error_ms = [30_000, -30_000, 86_400_000, -86_400_000][simulation.number(0..=3) as usize];
    wrong.jump_clock(error_ms);
    match simulation.number(0..=5) {
        0 => machines.iter().for_each(|machine| machine.cut_power()),
        1 | 2 => victim.cut_power(),
        3 => victim.set_link_delay(SECOND / 3),
        _ => simulation.pick(&victim.processes()).crash(),
    }
    simulation.sleep(simulation.duration(SECOND..8 * SECOND)).await;
    victim.set_link_delay(Duration::ZERO);
    machines.iter().for_each(|machine| machine.start());
    simulation.sleep(simulation.duration(SECOND..8 * SECOND)).await;
    wrong.jump_clock(-error_ms);
}
