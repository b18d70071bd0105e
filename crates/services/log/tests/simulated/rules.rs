//! What a topic refuses for the sake of the job that reads it, and the time that the log goes by.

use std::collections::BTreeSet;

use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use kafka_protocol::messages::{AlterConfigsRequest, alter_configs_request};
use weir_catalog::log::{ConfigureTopic, DeclareInputs, Hazard, ListRefusals, Survey};
use weir_kafka::{Batch, BatchBuilder, Compression, Error, ErrorCode, Sequence};
use weir_simulator::{check_seeds, simulate};

use crate::topics::setting;
use crate::world::*;

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Has a job read the topic.
pub async fn declare(world: &World, tolerated: &[Hazard]) {
    let topics = [(TOPIC.to_owned(), BTreeSet::from_iter(tolerated.iter().copied()))].into();
    world.cluster.meta.execute(DeclareInputs { release: Default::default(), topics, lasting: BTreeSet::new() }).await;
    world.simulation.sleep(seconds(1)).await;
}

async fn answer_to(world: &World, timestamps: &[i64], sequence: Option<Sequence>) -> PartitionProduceResponse {
    let mut builder = BatchBuilder::default();
    timestamps.iter().for_each(|&timestamp| builder.push(timestamp, None, Some(b"a reading")));
    let request = produce(builder.finish(Compression::Lz4, sequence).bytes().clone());
    world.connect().await.call(&request).await.unwrap().responses.remove(0).partition_responses.remove(0)
}

async fn refusals(world: &World) -> Vec<(Hazard, u64)> {
    world.simulation.sleep(seconds(2)).await;
    world.cluster.query(ListRefusals).await.iter().map(|it| (it.hazard, it.count)).collect()
}

fn now_ms(world: &World) -> i64 {
    world.simulation.host().wall_clock_ms()
}

#[test]
fn a_topic_that_feeds_a_job_takes_only_idempotent_producers_unless_the_job_tolerates_repeats() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        assert_eq!(answer_to(&world, &[1], None).await.error_code, 0, "no job reads it yet");

        declare(&world, &[Hazard::Reordering]).await;
        let refusal = answer_to(&world, &[1], None).await;
        assert_eq!(refusal.error_code, ErrorCode::InvalidRecord.code());
        assert!(refusal.error_message.unwrap().starts_with("set enable.idempotence=true"));
        let mut unanswered = world.connect().await;
        unanswered.send(&produce(batch("acks=0", 1, None)).with_acks(0)).await.unwrap();
        assert_eq!(refusals(&world).await, [(Hazard::Repeats, 2)]);
        assert_eq!(answer_to(&world, &[1], Some(world.new_producer().await)).await.base_offset, 1);

        declare(&world, &[Hazard::Repeats]).await;
        assert_eq!(answer_to(&world, &[1], None).await.base_offset, 2);
    });
}

#[test]
fn a_topic_that_feeds_a_job_grows_only_if_the_job_tolerates_reordering() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        declare(&world, &[Hazard::Repeats]).await;
        let refusal = world.client.grow_topic(TOPIC, 2).await.unwrap_err();
        assert!(matches!(refusal, Error::Refused { code: ErrorCode::PolicyViolation, .. }), "{refusal}");
        assert_eq!(world.client.partition_count(TOPIC).await.unwrap(), 1);
        assert_eq!(refusals(&world).await, [(Hazard::Reordering, 1)]);

        declare(&world, &[Hazard::Reordering]).await;
        world.client.grow_topic(TOPIC, 2).await.unwrap();
    });
}

#[test]
fn a_batch_with_timestamps_over_an_hour_ahead_is_refused_whole_and_those_records_are_named() {
    for is_idempotent in [false, true] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let (now, sequence) = (now_ms(&world), Some(world.new_producer().await).filter(|_| is_idempotent));
            let timestamps = [now, now + YEAR_MS, -1, now + HOUR_MS + 5000, now + HOUR_MS - 5000, 1000 * now];
            let refusal = answer_to(&world, &timestamps, sequence).await;
            assert_eq!(refusal.error_code, ErrorCode::InvalidTimestamp.code());
            assert!(refusal.record_errors.iter().map(|record| record.batch_index).eq([1, 3, 5]));
            assert_eq!(refusals(&world).await, [(Hazard::FutureTimestamps, 1)]);

            let punctual = answer_to(&world, &[now, -1, now + HOUR_MS - 5000], sequence).await;
            assert_eq!((punctual.error_code, punctual.base_offset), (0, 0));
        });
    }
}

#[test]
fn the_retry_of_a_stored_batch_is_not_refused_by_a_later_rule() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (ahead, sequence) = ([now_ms(&world) + YEAR_MS], world.new_producer().await);
        declare(&world, &[Hazard::FutureTimestamps]).await;
        assert_eq!(answer_to(&world, &ahead, Some(sequence)).await.error_code, 0);
        declare(&world, &[]).await;
        let retry = answer_to(&world, &ahead, Some(sequence)).await;
        assert_eq!((retry.error_code, retry.base_offset), (0, 0));
        let next = answer_to(&world, &ahead, Some(sequence.after(1))).await;
        assert_eq!(next.error_code, ErrorCode::InvalidTimestamp.code());
    });
}

#[test]
fn a_producer_that_is_in_doubt_of_one_batch_hears_of_a_wrong_timestamp_only_later() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (sequence, mut connection) = (world.new_producer().await, world.connect().await);
        let punctual = produce(batch("punctual", now_ms(&world), Some(sequence)));
        let ahead = produce(batch("ahead", now_ms(&world) + YEAR_MS, Some(sequence.after(1))));
        world.set_stores_paused(true);
        assert_eq!(write(&mut connection, punctual.clone()).await, Err(ErrorCode::RequestTimedOut));
        world.set_stores_paused(false);
        simulation.sleep(seconds(1)).await;
        assert_eq!(write(&mut connection, ahead.clone()).await, Err(ErrorCode::NotEnoughReplicas));
        for _ in 0..5 {
            assert_eq!(write(&mut connection, punctual.clone()).await, Ok(0));
        }
        simulation.sleep(seconds(6)).await;
        assert_eq!(write(&mut connection, ahead).await, Err(ErrorCode::InvalidTimestamp));
        assert_eq!(world.values().await, ["punctual"]);
    });
}

#[test]
fn the_wrong_clock_of_a_broker_and_its_voter_changes_neither_what_is_taken_nor_its_append_time() {
    check_seeds(0..8, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let machine = world.leader().await;
        machine.jump_clock(simulation.pick(&[-2 * YEAR_MS, -2 * HOUR_MS, 2 * YEAR_MS]));
        if simulation.chance(0.5) {
            machine.process("log").stop();
            machine.process("log").start();
            simulation.sleep(seconds(5)).await;
        }
        let before = now_ms(&world);
        assert_eq!(answer_to(&world, &[before], None).await.error_code, 0);
        assert_eq!(answer_to(&world, &[before + YEAR_MS], None).await.error_code, ErrorCode::InvalidTimestamp.code());

        let mut fetched = world.connect().await.call(&fetch(0)).await.unwrap();
        let mut records = fetched.responses.remove(0).partitions.remove(0).records.unwrap();
        let appended = Batch::split_from(&mut records).unwrap().unwrap().max_timestamp();
        assert!((before - 500..=now_ms(&world) + 500).contains(&appended), "{} ms off", appended - before);
    });
}

#[test]
fn a_job_has_a_topic_kept_for_ever_until_an_administrator_says_otherwise() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let age_after_a_start = async || {
            let (topics, lasting) = ([(TOPIC.to_owned(), BTreeSet::new())].into(), [TOPIC.to_owned()].into());
            world.cluster.meta.execute(DeclareInputs { release: Default::default(), topics, lasting }).await;
            world.cluster.query(Survey).await.0.topics[TOPIC].config.age_ms()
        };
        assert_eq!(age_after_a_start().await, Some(u64::MAX));
        for (value, age_ms) in [(Some("5000".to_owned()), 5000), (None, u64::MAX)] {
            let changes = [("retention.ms".to_owned(), value)].into();
            let command = ConfigureTopic { name: TOPIC.to_owned(), changes, is_trial: false };
            world.cluster.meta.execute(command).await.unwrap();
            assert_eq!(age_after_a_start().await, Some(age_ms));
        }
    });
}

#[test]
fn a_deleted_retention_returns_to_the_jobs_even_before_the_clusters_version_is_raised() {
    simulate(0, async |simulation| {
        let world = World::start_at_first_version(&simulation).await;
        let lasting = [TOPIC.to_owned()].into();
        world.cluster.meta.execute(DeclareInputs { release: Default::default(), topics: [].into(), lasting }).await;
        crate::topics::delete_settings(&world, &["retention.ms"], &[]).await;
        assert_eq!(setting(&world, "retention.ms").await, "-1");
    });
}

#[test]
fn replacing_all_settings_keeps_a_topic_for_ever_if_the_job_wants_that_and_the_request_does_not_say() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let lasting = [TOPIC.to_owned()].into();
        world.cluster.meta.execute(DeclareInputs { release: Default::default(), topics: [].into(), lasting }).await;
        let mut tool = world.greet(&world.leader().await).await.unwrap();
        for (name, retention) in [("max.message.bytes", "-1"), ("retention.ms", "100000")] {
            let config = alter_configs_request::AlterableConfig::default().with_name(name.into());
            let resource = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
            let resource =
                resource.with_resource_name(TOPIC.into()).with_configs(vec![config.with_value(Some("100000".into()))]);
            tool.call_in(1, &AlterConfigsRequest::default().with_resources(vec![resource])).await.unwrap();
            assert_eq!([setting(&world, name).await, setting(&world, "retention.ms").await], ["100000", retention]);
        }
    });
}
