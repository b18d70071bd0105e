//! The log's topics, as tables.

use weir_kafka::{Client as Kafka, Producer};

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
