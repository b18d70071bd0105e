//! The log's topics, as tables.

use weir_catalog::log::{DeclareInputs, DeleteTopic, Survey};
use weir_cluster::Role;
use weir_kafka::{Client as Kafka, Producer};
use weir_meta::{Identity, Meta};

use super::fixture::{Fixture, START};

/// A partition, a timestamp in milliseconds, a key and a value.
type Record<'a> = (i32, i64, Option<&'a [u8]>, Option<&'a [u8]>);

pub(super) fn produce<'a>(fixture: &Fixture, topic: &str, records: impl IntoIterator<Item = Record<'a>>) {
    let realm = fixture.cluster.config().id.realm();
    weir_runtime::real::run(fixture.cluster.dir(), async |host| {
        let kafka = Kafka::new(&host, fixture.cluster.kafka()).signing_for(realm);
        kafka.create_topic(topic, 3).await.unwrap();
        let producer = Producer::new(&kafka, Default::default(), &[topic], |_| {}).await.unwrap();
        for (partition, time_ms, key, value) in records {
            producer.send_to(producer.topic(topic).unwrap(), partition, time_ms, key, value, 0).await;
        }
        producer.flush().await.unwrap();
    });
}

#[test]
fn a_topic_that_the_job_reads_ends_where_the_epoch_does() {
    let mut fixture = Fixture::small();
    produce(&fixture, "readings", (0..750).map(|it| (it % 3, 0, None, Some(&b"{}"[..]))));
    let mut client = fixture.client();
    let count = "SELECT count(*), max(log_offset), max(log_partition) FROM log.readings";
    // Each epoch of the fixture covers another hundred records of two partitions.
    assert_eq!(client.row(count), "400|199|1");
    assert_eq!(client.row(&format!("SET weir.epoch = 1; {count}; RESET weir.epoch")), "200|99|1");
    fixture.commit();
    assert_eq!(client.row(count), "500|249|1");
    client.fails("SELECT * FROM log.nothing", "42P01");
}

fn with_voters(fixture: &Fixture, work: impl AsyncFnOnce(Meta)) {
    let config = fixture.cluster.config();
    weir_runtime::real::run(fixture.cluster.dir(), async |host| {
        work(Meta::join(&host, Identity::tool(config.id, config.addresses(Role::Meta))).await).await;
    });
}

#[test]
fn an_epoch_does_not_pass_a_later_topic_off_as_its_input() {
    let mut fixture = Fixture::small();
    produce(&fixture, "readings", [(0, 0, None, None)]);
    fixture.commit();
    with_voters(&fixture, async |meta| {
        let first = meta.query(Survey).await.0.topics["readings"].first();
        meta.execute(DeleteTopic { first }).await.unwrap();
    });
    produce(&fixture, "readings", [(0, 0, None, None); 2]);
    fixture.commit();
    assert_eq!(fixture.client().row("SELECT count(*) FROM log.readings"), "2");
    fixture.client().fails("SET weir.epoch = 3; SELECT count(*) FROM log.readings", "72000");
}

/// The fixture's epochs list `readings`, which is here a source in another system.
#[test]
fn only_the_topics_that_the_job_reads_end_with_the_epoch_whatever_their_names() {
    let mut fixture = Fixture::small();
    for topic in ["readings", "refunds"] {
        produce(&fixture, topic, (0..750).map(|it| (it % 3, 0, None, None)));
    }
    with_voters(&fixture, async |meta| {
        let topics = [("refunds".into(), Default::default())].into();
        meta.execute(DeclareInputs {
            release: meta.query(weir_catalog::job::JobRelease).await.id,
            topics,
            lasting: Default::default(),
        })
        .await;
    });
    fixture.commit();
    let counts = "SELECT (SELECT count(*) FROM log.readings), (SELECT count(*) FROM log.refunds)";
    assert_eq!(fixture.client().row(counts), "750|0");
}

/// A source of a job's own need not say where it lies, so its name counts as an input of the log.
#[test]
fn a_topic_that_the_job_does_not_hold_is_not_cut_at_the_offsets_of_a_source_of_its_name() {
    let mut fixture = Fixture::start(1, 10, std::time::Duration::from_secs(3600));
    with_voters(&fixture, async |meta| {
        let (release, topics) =
            (meta.query(weir_catalog::job::JobRelease).await.id, [("readings".into(), Default::default())].into());
        meta.execute(DeclareInputs { release, topics, lasting: Default::default() }).await;
    });
    produce(&fixture, "readings", (0..750).map(|it| (it % 3, 0, None, None)));
    fixture.commit();
    assert_eq!(fixture.client().row("SELECT count(*) FROM log.readings"), "750");
}

#[test]
fn topics_whose_names_begin_with_the_same_63_characters_are_told_apart() {
    let (fixture, stem) = (Fixture::small(), "x".repeat(63));
    let (mut client, endings) = (fixture.client(), ["", "-changelog", "-repartition"]);
    for ending in endings {
        produce(&fixture, &format!("{stem}{ending}"), [(0, 0, None, Some(ending.as_bytes()))]);
        assert_eq!(client.row(&format!("SELECT value FROM log.\"{stem}{ending}\"")), ending);
    }
    client.fails(&format!("SELECT value FROM log.{stem}y"), "42P01");
    let listed = client.rows("SELECT oid::regclass FROM pg_class WHERE relname LIKE 'xx%' AND length(relname) = 63");
    let mut values = Vec::from_iter(listed.iter().map(|table| client.row(&format!("SELECT value FROM {table}"))));
    values.sort();
    assert_eq!(values, endings);
}

#[test]
fn any_record_can_be_read_exactly_and_at_once() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let all = "SELECT log_offset, timestamp, key, value, key_bytes, value_bytes FROM log.\"odd-ones\" ORDER BY 1";
    client.fails(all, "42P01");
    produce(&fixture, "odd-ones", [(1, START * 1000 + 5, Some("ü".as_bytes()), Some(&b""[..]))]);
    let first = r"0|2027-01-01 00:00:00.005+00|ü||\xc3bc|\x";
    assert_eq!(client.rows(all), [first]);
    produce(&fixture, "odd-ones", [(1, -1, Some(&b"\xff"[..]), Some(&b"a\0"[..])), (1, i64::MIN / 2, None, None)]);
    let later = [r"1|1969-12-31 23:59:59.999+00|NULL|NULL|\xff|\x6100", "2|NULL|NULL|NULL|NULL|NULL"];
    assert_eq!(client.rows(all), [first, later[0], later[1]]);
}

#[test]
fn conditions_on_partition_offset_and_time_read_only_what_they_need() {
    const RECORDS: i64 = 90_000;
    let fixture = Fixture::small();
    // Each partition takes several fetches. Every thousandth record is an hour late.
    let noise = |it: i64| (0..10).flat_map(move |word: i64| (it * 10 + word).wrapping_pow(9).to_be_bytes());
    let values = Vec::from_iter((0..RECORDS).map(|it| Vec::from_iter(noise(it))));
    let second = |it: i64| it - if it % 1000 == 999 { 3600 } else { 0 };
    let record =
        |it: i64| ((it % 3) as i32, (START - RECORDS + second(it)) * 1000, None, Some(&values[it as usize][..]));
    produce(&fixture, "events", (0..RECORDS).map(record));

    let mut client = fixture.client();
    let mut check = |condition: &str, is_wanted: &dyn Fn(i64) -> bool, read: i64| {
        let sql =
            format!("SELECT count(value_bytes), sum(log_offset * 3 + log_partition) FROM log.events WHERE {condition}");
        let wanted = Vec::from_iter((0..RECORDS).filter(|&it| is_wanted(it)));
        assert_eq!(client.row(&sql), format!("{}|{}", wanted.len(), wanted.iter().sum::<i64>()), "{condition}");
        let plan = client.rows(&format!("EXPLAIN {sql}")).concat();
        assert!(plan.contains(&format!("log.events: about {read} rows")), "{plan}");
    };
    check("true", &|_| true, RECORDS);
    check(
        "log_partition = 1 AND log_offset BETWEEN 7 AND 20000",
        &|it| it % 3 == 1 && (7..=20_000).contains(&(it / 3)),
        19_994,
    );
    check("log_offset IN (5, 9)", &|it| [5, 9].contains(&(it / 3)), 15);
    check("timestamp >= '2026-12-31 22:00Z'", &|it| second(it) >= RECORDS - 7200, 7200);
    check("timestamp < '2026-12-31 22:00Z'", &|it| second(it) < RECORDS - 7200, RECORDS);
}
