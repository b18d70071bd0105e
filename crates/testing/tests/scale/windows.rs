//! Whether the exchange's windows stay open on crowded machines. See `journal/real-machines.md`.
//!
//! `WEIR_LOG=weir_engine::exchange=debug`, with `--nocapture`, prints every window after every barrier.

use std::time::Duration;

use weir::{QueueBound, Settings};
use weir_engine::report::JobReport;
use weir_simulator::simulate;

use crate::scale::cluster::Cluster;

const WORKERS: usize = 256;
/// For each worker.
const RECORDS_A_SECOND: i64 = 100;
const MESSAGE_COST: Duration = Duration::from_micros(500);
const LINK_DELAY: Duration = Duration::from_micros(1500);
/// A receiver takes this wait for work. Without it no record ever lies in a queue, and windows only grow.
const WAIT_FOR_A_CORE: Duration = Duration::from_millis(15);

#[test]
fn a_large_job_keeps_up_with_the_bound_that_it_gets_by_default() {
    check_third_epoch(None, |epoch| epoch.share_read > 0.9 && epoch.message_bytes > 2000);
}

/// This shows that the machines are crowded enough for the other test to mean something.
#[test]
fn the_bound_of_a_small_job_shuts_the_windows_of_a_large_one() {
    check_third_epoch(Some(QueueBound::for_workers(1)), |epoch| epoch.share_read < 0.5 && epoch.message_bytes < 1000);
}

/// What the workers did from one commit to the next.
#[derive(Debug)]
struct Flow {
    /// Of the records that came meanwhile.
    share_read: f64,
    /// The mean size of their messages.
    message_bytes: u64,
}

fn check_third_epoch(queue_bound: Option<QueueBound>, is_expected: fn(&Flow) -> bool) {
    simulate(0, async move |simulation| {
        let settings = Settings { workers: WORKERS, queue_bound, ..Settings::default() };
        let cluster = Cluster::start_part(&simulation, WORKERS, settings, RECORDS_A_SECOND).await;
        crowd_only_the_workers(&cluster);
        cluster.next_commit(WORKERS).await;
        let read_before = records_read(&cluster.next_commit(WORKERS).await);
        let (began, before) = (simulation.elapsed(), cluster.traffic());

        let report = cluster.next_commit(WORKERS).await;
        assert_eq!(report.recoveries.len(), 1, "{:#?}", report.recoveries);
        let offered = (simulation.elapsed() - began).as_secs_f64() * RECORDS_A_SECOND as f64 * WORKERS as f64;
        let [.., traffic] = cluster.traffic_since(before);
        let flow = Flow {
            share_read: (records_read(&report) - read_before) as f64 / offered,
            message_bytes: traffic.bytes / traffic.messages,
        };
        println!("{queue_bound:?}: {flow:?}");
        assert!(is_expected(&flow), "{flow:?}");
    });
}

fn crowd_only_the_workers(cluster: &Cluster) {
    cluster.voters().iter().chain([&cluster.coordinator]).for_each(|machine| machine.set_message_cost(Duration::ZERO));
    for machine in cluster.workers() {
        machine.set_message_cost(MESSAGE_COST);
        machine.set_link_delay(LINK_DELAY);
        machine.set_yield_time(WAIT_FOR_A_CORE);
    }
}

fn records_read(report: &JobReport) -> u64 {
    report.workers.iter().map(|worker| worker.records_read).sum()
}
