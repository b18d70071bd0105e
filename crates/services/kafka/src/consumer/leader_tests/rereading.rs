//! A reader that goes through a partition again, and one that must not pass compacted records.

use super::*;

/// Those of a reader that begins again, after one that has read all six records of broker 1.
async fn after_reading_all(host: &Host, cluster: &Cluster) -> ConsumerSettings {
    cluster.epoch.set(1);
    let (mut consumer, partition) = (cluster.consumer(host, 0), TopicPartition::new("topic", 0));
    assert_eq!(consumer.next().await.unwrap().next_offset, 6);
    let fingerprints = [(partition.clone(), consumer.fingerprint(0, 6).unwrap())].into();
    ConsumerSettings { fingerprints, read_before: [(partition, 6)].into(), ..Default::default() }
}

#[test]
fn a_reader_that_begins_again_gets_every_record_and_keeps_the_fingerprint_of_the_furthest() {
    simulated(async |host, cluster| {
        let settings = after_reading_all(host, cluster).await;
        let (mut consumer, mut offsets) = (cluster.consumer_with(host, 1, settings.clone()), Vec::new());
        while !consumer.is_caught_up() {
            offsets.extend(consumer.next().await.unwrap().batches.iter().map(|batch| batch.base_offset()));
            assert_eq!(consumer.fingerprint(0, 6).as_ref(), settings.fingerprints.values().next());
        }
        assert_eq!(offsets, [1, 2, 3, 4, 5]);
    });
}

#[test]
fn it_gets_nothing_of_a_log_that_has_other_records_further_on() {
    simulated(async |host, cluster| {
        let settings = after_reading_all(host, cluster).await;
        cluster.producer.set(7);
        assert_eq!(cluster.consumer_with(host, 0, settings).next().await.unwrap_err(), diverged(6));
    });
}

#[test]
fn nor_of_one_that_has_become_shorter_even_if_it_has_no_fingerprint() {
    simulated(async |host, cluster| {
        let settings = ConsumerSettings { fingerprints: Default::default(), ..after_reading_all(host, cluster).await };
        cluster.appended.set(-1);
        let outcome = cluster.consumer_with(host, 0, settings).next().await;
        assert!(matches!(outcome, Err(Error::OffsetOutOfRange { offset: 6, .. })), "{outcome:?}");
    });
}

#[test]
fn a_stretch_names_the_first_offset_that_is_gone_without_an_excuse() {
    simulated(async |host, cluster| {
        cluster.epoch.set(3);
        cluster.epoch_after_gap.set(Some(3));
        let stretch = cluster.consumer(host, 0).next().await.unwrap();
        let excuses = [[0..0, 0..0], [0..2, 3..9], [2..9, 0..1], [2..3, 1..2]];
        assert_eq!(excuses.map(|excused| stretch.first_missing(&excused)), [Some(1), Some(2), Some(1), None]);
    });
}
