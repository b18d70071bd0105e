//! What the reader of an empty partition takes for a time in which producers were held up.

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Says whether the reader has seen an outage, some seconds after `fault` was switched on for a minute.
fn check(is_outage: bool, fault: fn(&Cluster, bool)) {
    simulated_for(5 * MINUTE, async move |host, cluster| {
        let mut consumer = cluster.consumer(host, 3);
        for (is_on, time) in [(None, MINUTE), (Some(true), MINUTE), (Some(false), MINUTE / 4)] {
            is_on.inspect(|&is_on| fault(cluster, is_on));
            _ = host.timeout(time, async { while consumer.next().await.is_ok() {} }).await;
        }
        let writable_for = consumer.writable_for(0);
        assert!(!writable_for.is_zero() && (writable_for < 2 * MINUTE) == is_outage, "{writable_for:?}");
    });
}

#[test]
fn silence_is_no_outage() {
    check(false, |_, _| ());
}

#[test]
fn too_few_replicas_in_sync_are_one() {
    check(true, |cluster, is_on| cluster.replicas_in_sync.set(if is_on { 1 } else { 2 }));
}

#[test]
fn so_is_an_election() {
    check(true, |cluster, _| cluster.epoch.set(1));
}

#[test]
fn a_reader_that_is_busy_sees_none() {
    simulated_for(5 * MINUTE, async |host, cluster| {
        let mut consumer = cluster.consumer(host, 0);
        for appended in 0..60 {
            cluster.appended.set(appended);
            host.sleep(MINUTE / 60).await;
        }
        assert!(consumer.ends.is_in_doubt(0), "the fetches have waited for the reader");
        _ = host.timeout(MINUTE / 4, async { while consumer.next().await.is_ok() {} }).await;
        assert!(consumer.writable_for(0) > MINUTE);
    });
}
