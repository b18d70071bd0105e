//! The oracle against answers worked out by hand from `docs/billing.md`.

use weir_oracle::Reason::*;
use weir_oracle::Topic::*;
use weir_oracle::*;

/// 2026-11-30T23:45:00Z, the last interval of a month.
const NOVEMBER: i64 = 1_796_082_300;
const DECEMBER: i64 = NOVEMBER + 900;

type Record = (Topic, i32, String);

fn reading(partition: i32, at: i64, milli_wh: i64) -> Record {
    (Readings, partition, format!(r#"{{"meter":17,"at":{at},"milli_wh":{milli_wh}}}"#))
}

fn contract(from: i64, until: i64) -> Record {
    (Contracts, 0, format!(r#"{{"meter":17,"from":{from},"until":{until},"account":5,"tariff":3}}"#))
}

fn price(from: i64, until: i64, price: i64) -> Record {
    (Prices, 0, format!(r#"{{"tariff":3,"from":{from},"until":{until},"price":{price}}}"#))
}

/// A record's offset is its place in `records`.
fn log(records: &[Record]) -> LogSlice {
    let mut slice = LogSlice::default();
    for (offset, (topic, partition, value)) in (0..).zip(records) {
        slice.push(Position { topic: *topic, partition: *partition, offset }, DECEMBER * 1000, Some(value.as_bytes()));
    }
    slice
}

fn reject(partition: i32, offset: i64, reason: Reason) -> RejectRow {
    RejectRow { position: Position { topic: Readings, partition, offset }, epoch: 1, reason }
}

fn reasons(rows: &Rows) -> Vec<(i64, Reason)> {
    rows.rejects.iter().map(|row| (row.position.offset, row.reason)).collect()
}

fn billed_month() -> [Record; 4] {
    [contract(0, DECEMBER + 900), price(0, DECEMBER + 900, 7), reading(0, NOVEMBER, 10), reading(0, DECEMBER, -3)]
}

#[test]
fn readings_are_billed_to_the_month_of_their_interval() {
    let rows = Oracle::default().apply_epoch(1, log(&billed_month()), &[]);
    let bills: Vec<_> = rows.bills.iter().map(|bill| (bill.month, bill.milli_wh, bill.charge.0)).collect();
    assert_eq!(bills, [(202611, 10, 70), (202612, -3, -21)]);
    assert_eq!(rows.intervals, [IntervalRow { meter: 17, start: NOVEMBER, epoch: 1, readings: 1, milli_wh: 10 }]);
}

#[test]
fn held_readings_are_released_by_the_last_of_their_terms() {
    let mut oracle = Oracle::default();
    let rows = oracle.apply_epoch(1, log(&[reading(0, NOVEMBER, 10), reading(0, NOVEMBER + 10, 5)]), &[]);
    assert_eq!(rows.held, [HeldRow { meter: 17, epoch: 1, readings: 2, milli_wh: 15 }]);
    assert_eq!(oracle.apply_epoch(2, log(&[contract(0, DECEMBER)]), &[]), Rows::default());

    let rows = oracle.apply_epoch(5, log(&[price(NOVEMBER, DECEMBER, 2), price(0, DECEMBER, 9)]), &[]);
    assert_eq!(rows.held, [HeldRow { meter: 17, epoch: 5, readings: 0, milli_wh: 0 }]);
    assert_eq!((rows.bills[0].readings, rows.bills[0].posted), (2, Money(30)));
    assert_eq!(reasons(&rows), [(1, Overlap)]);
}

#[test]
fn each_limit_is_exact() {
    let oldest = DECEMBER - 35 * 86_400;
    let records = [
        reading(0, DECEMBER + 300, 100_000_000),
        reading(0, DECEMBER + 310, 1),
        reading(0, DECEMBER, -100_000_001),
        reading(0, oldest, 1),
        reading(0, oldest - 10, 1),
        reading(0, oldest, 2),
        reading(0, DECEMBER + 1, 1),
    ];
    let rows = Oracle::default().apply_epoch(1, log(&records), &[]);
    assert_eq!(reasons(&rows), [(1, Future), (2, OutOfRange), (4, TooLate), (5, Duplicate), (6, Malformed)]);
}

#[test]
fn json_is_strict() {
    let check = |value: &str, expected: &[(i64, Reason)]| {
        let rows = Oracle::default().apply_epoch(1, log(&[(Readings, 0, value.to_owned())]), &[]);
        assert_eq!(reasons(&rows), expected, "{value}");
    };
    check(r#" {"m\u0065ter":1,"at":0,"milli_wh":1,"x":[1e-0,{"y":"\ud83d\ude00"}],"x":1e999} "#, &[]);
    check(r#"{"meter":-0,"at":0,"milli_wh":1,"\ud800":1}"#, &[]);
    for malformed in [
        "[1,0,1]",
        "\u{feff}{\"meter\":1,\"at\":0,\"milli_wh\":1}",
        r#"{"meter":1,"meter":1,"at":0,"milli_wh":1}"#,
        r#"{"meter":1,"at":0,"milli_wh":1.0}"#,
        r#"{"meter":1,"at":0,"milli_wh":9223372036854775808}"#,
        r#"{"meter":1,"at":0,"milli_wh":1}x"#,
        r#"{"meter":1,"at":4294967300,"milli_wh":1}"#,
    ] {
        check(malformed, &[(0, Malformed)]);
    }
}

#[test]
fn a_value_that_is_left_open_must_always_get_the_same_verdict() {
    let record = (Readings, 0, r#"{"meter":1,"at":0,"milli_wh":-0}"#.to_owned());
    let rows = Oracle::default().apply_epoch(1, log(&[record.clone(), record]), &[reject(0, 0, Malformed)]);
    assert_eq!(reasons(&rows), [(0, Malformed), (1, Malformed)]);
}

#[test]
fn nesting_is_left_open_only_beyond_64() {
    for (depth, expected) in [(64, &[][..]), (65, &[(0, Malformed)])] {
        let (open, close) = ("[".repeat(depth - 1), "]".repeat(depth - 1));
        let record = (Readings, 0, format!(r#"{{"meter":1,"at":0,"milli_wh":1,"":{open}{close}}}"#));
        let rows = Oracle::default().apply_epoch(1, log(&[record]), &[reject(0, 0, Malformed)]);
        assert_eq!(reasons(&rows), expected);
    }
}

#[test]
fn any_interleaving_of_partitions_is_right_but_no_reordering_of_one() {
    let check = |second_partition, loser: RejectRow, milli_wh| {
        let records = [reading(0, NOVEMBER, 10), reading(second_partition, NOVEMBER, 20)];
        let held = vec![HeldRow { meter: 17, epoch: 1, readings: 1, milli_wh }];
        Oracle::default().check_epoch(1, log(&records), Rows { held, rejects: vec![loser], ..Rows::default() })
    };
    assert!(check(1, reject(1, 1, Duplicate), 10).is_empty());
    assert!(check(1, reject(0, 0, Duplicate), 20).is_empty());
    assert!(!check(1, reject(0, 0, Duplicate), 10).is_empty());
    assert!(!check(0, reject(0, 0, Duplicate), 20).is_empty());
}

#[test]
fn imported_readings_are_remembered_but_not_billed() {
    let history = History { seed: 1, end: DECEMBER as u32, days: 1 };
    let records: Vec<_> = (0..90).map(|i| reading(0, NOVEMBER - 900 + 10 * i, 1)).collect();
    let rows = Oracle::with_history(history, [17]).apply_epoch(1, log(&records), &[]);
    assert!((20..70).contains(&rows.rejects.len()), "about half were seen");
    assert_eq!(rows.held[0].readings as usize + rows.rejects.len(), 90);
    assert_eq!(rows.intervals[0].readings, 90);
    assert!(Oracle::with_history(history, [18]).apply_epoch(1, log(&records), &[]).rejects.is_empty());
}

#[test]
fn a_bill_that_claims_a_later_epoch_is_compared_all_the_same() {
    let mut oracle = Oracle::default();
    let mut tables = oracle.apply_epoch(1, log(&billed_month()), &[]);
    tables.bills[0].charge.0 *= 9;
    tables.bills[0].epoch = 2;
    assert_eq!(oracle.check_tables(tables).count(), 1);
}

#[test]
fn a_wrong_missing_or_repeated_bill_is_named() {
    let right = Oracle::default().apply_epoch(1, log(&billed_month()), &[]);
    let spoilers: [fn(&mut Vec<BillRow>); 3] =
        [|bills| bills[0].charge.0 += 1, |bills| _ = bills.remove(0), |bills| bills.push(bills[0])];
    for spoil in spoilers {
        let (mut oracle, mut wrong) = (Oracle::default(), right.clone());
        spoil(&mut wrong.bills);
        let differences = oracle.check_epoch(1, log(&billed_month()), wrong.clone());
        assert!(differences.to_string().contains("bill of account 5 for 202611"), "{differences}");
        assert_eq!((differences.count(), oracle.check_tables(wrong).count()), (1, 1));
        assert!(oracle.check_tables(right.clone()).is_empty());
    }
}

#[test]
fn money_reads_and_prints_as_sql_does() {
    for (text, units) in [("-0.000000000021", -21), ("12.500000000000", 12_500_000_000_000)] {
        assert_eq!((text.parse(), Money(units).to_string()), (Ok(Money(units)), text.to_owned()));
    }
    assert!("0.0000000000001".parse::<Money>().is_err());
}
