//! The watermark belongs to the job, whichever sources come and go.

use std::time::Duration;

use weir::{Pipeline, Watermarks, Windows};
use weir_testing::{TestCluster, run_with};

use crate::{Event, SECOND, advance, read, send, settings, write};

const COUNTS: &str = "counts/windows of 1000 ms every 1000 ms";

/// Counts the events of all `topics` by the second.
fn counting(topics: &'static [&str]) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let watermarks = Watermarks::with_lateness(Duration::ZERO).idle_after(Duration::MAX);
        let (events, rejected): (Vec<_>, Vec<_>) = topics.iter().map(|it| read(pipeline, it, watermarks)).unzip();
        let events = events.into_iter().reduce(weir::Timed::merge).unwrap().filter(|event| event.key >= 0);
        let counts = events.window("counts", Windows::tumbling(SECOND), |it| (it.key, 1), |sum, more| *sum += more);
        let counts = counts.into_stream().map(|(_, (_, window, count))| format!("{count} from {}", window.start));
        write(pipeline, rejected.into_iter().chain([counts]));
    }
}

fn without_event_time(pipeline: &Pipeline) {
    write(pipeline, [weir::log::read(pipeline, "plain", |_| String::new())]);
}

async fn send_times(cluster: &TestCluster, topic: &str, times: &[i64]) {
    send(cluster, topic, times.iter().map(|&time| (0, Event { id: time, time, key: 0 }))).await;
}

async fn close_the_first_window(cluster: &TestCluster) {
    send_times(cluster, "old", &[100, 200]).await;
    advance(cluster, "old", 50_000).await;
    assert_eq!(cluster.rows("lines").await, ["2 from 0"]);
}

async fn upgrade(cluster: &TestCluster, program: impl Fn(&Pipeline) + 'static, drops: &[&str]) {
    cluster.upgrade(program, drops).await.unwrap();
    cluster.simulation().sleep(15 * SECOND).await;
}

async fn expect_it_to_stay_closed(cluster: &TestCluster) {
    send_times(cluster, "new", &[300, 50_500]).await;
    advance(cluster, "new", 60_000).await;
    assert_eq!(cluster.rows("lines").await, ["1 from 50000", "2 from 0", "late 300"]);
}

#[test]
fn the_watermark_stays_when_its_only_source_is_replaced() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, counting(&["new"]), &["old", "old/watermarks"]).await;
        expect_it_to_stay_closed(cluster).await;
    });
}

#[test]
fn it_outlasts_a_program_without_event_time() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, without_event_time, &["old", "old/watermarks", COUNTS]).await;
        upgrade(cluster, counting(&["new"]), &["plain"]).await;
        expect_it_to_stay_closed(cluster).await;
    });
}

#[test]
fn a_source_that_is_added_has_its_past_rejected_and_holds_the_watermark_from_then_on() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, counting(&["old", "new"]), &[]).await;
        advance(cluster, "old", 60_000).await;
        cluster.commit().await;
        expect_it_to_stay_closed(cluster).await;
    });
}
