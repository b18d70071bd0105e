//! The statements that the auditor sends, each with its answer worked out in 128-bit integers.

use std::collections::BTreeMap;

use super::fixture::{Change, Fixture, MONTH, REJECTS_PER_EPOCH, START, money};

pub const SNAPSHOT: &str = "
    SELECT (SELECT max(epoch) FROM epochs) AS newest_epoch,
           (SELECT max(epoch) FROM epoch_offsets) AS offsets_epoch,
           (SELECT max(epoch) FROM bills) AS bills_epoch,
           (SELECT max(epoch) FROM intervals) AS intervals_epoch,
           (SELECT max(epoch) FROM held) AS held_epoch,
           (SELECT max(epoch) FROM rejects) AS rejects_epoch,
           (SELECT sum(readings) FROM bills) AS billed,
           (SELECT sum(readings) FROM held) AS on_hold,
           (SELECT count(*) FROM rejects WHERE topic = 'readings') AS rejected,
           (SELECT sum(readings) FROM intervals) AS in_intervals,
           (SELECT sum(charge) FROM bills) AS charged";

/// A statement, and its rows in any order.
pub type Case = (String, Vec<String>);

pub fn cases(fixture: &Fixture) -> Vec<Case> {
    let epoch = fixture.epoch;
    let current = fixture.current(epoch);
    let (readings, charged) = (total(&current, |row| row.readings), money(total(&current, |row| row.charge)));
    let (epochs, rejected) = (format!("{epoch}|").repeat(6), epoch * REJECTS_PER_EPOCH);
    let mut cases = vec![
        ("SELECT max(epoch) FROM epochs".into(), vec![epoch.to_string()]),
        (SNAPSHOT.into(), vec![format!("{epochs}{readings}|{readings}|{rejected}|{readings}|{charged}")]),
        (
            format!("SELECT epoch FROM epochs WHERE epoch > 0 AND epoch < {epoch}"),
            (1..epoch).map(|each| each.to_string()).collect(),
        ),
        (
            "SELECT topic, log_partition, next_offset FROM epoch_offsets WHERE epoch = 1".into(),
            vec!["readings|0|100".into(), "readings|1|100".into()],
        ),
    ];
    cases.extend(fingerprint(&fixture.changes(epoch), epoch));
    cases.extend(copy("bills", "true", &current, &current));
    let all_changes: Vec<_> = (1..=epoch).flat_map(|epoch| fixture.changes(epoch)).collect();
    cases.extend(copy("bills_changes", "epoch = 2", &all_changes, &fixture.changes(2)));
    cases.push((
        "SELECT epoch, count(*), 0 AS sum_readings, 0 AS sum_milli_wh, 0 AS sum_charge, 0 AS sum_posted
         FROM rejects GROUP BY epoch"
            .into(),
        (1..=epoch).map(|epoch| format!("{epoch}|{REJECTS_PER_EPOCH}|0|0|0|0")).collect(),
    ));
    cases
}

fn fingerprint(rows: &[Change], epoch: i64) -> [Case; 5] {
    let weighted = |id: &str, period: &str| {
        let weight = format!("(({id} % 1000003 + {period}) % 32749 + 1)");
        format!("sum(readings % 32719 * {weight}), sum(milli_wh % 32719 * {weight})")
    };
    let sums = |period: i64| {
        let weigh = |row: &Change, value: i64| value % 32719 * ((row.id % 1_000_003 + period) % 32749 + 1);
        format!("{}|{}", total(rows, |row| weigh(row, row.readings)), total(rows, |row| weigh(row, row.milli_wh)))
    };
    let (count, posted, next) = (rows.len(), money(total(rows, |row| row.posted)), epoch * 100);
    let charged = money(total(rows, |row| row.charge * i128::from(row.id % 997 + 1)));
    let case =
        |select: &str, tail: &str, row: String| (format!("SELECT {select} WHERE epoch = {epoch}{tail}"), vec![row]);
    let offsets = "count(*), sum(next_offset), sum(next_offset % 1000003 * log_partition) FROM epoch_offsets";
    let bills = format!("sum(posted), sum(charge * (account % 997 + 1)), {}", weighted("account", "month"));
    let intervals = format!("count(*), {} FROM intervals_changes", weighted("meter", "start"));
    let rejects = "topic, reason, count(*), sum(log_offset % 1000003 * (log_partition + 1)) FROM rejects";
    [
        case(offsets, "", format!("2|{}|{next}", 2 * next)),
        case(
            &format!("count(*), {bills} FROM bills_changes"),
            "",
            format!("{count}|{posted}|{charged}|{}", sums(MONTH)),
        ),
        case(&intervals, "", format!("{count}|{}", sums(START))),
        case(&format!("count(*), {} FROM held_changes", weighted("meter", "0")), "", format!("{count}|{}", sums(0))),
        case(rejects, " GROUP BY topic, reason", "readings|duplicate|10|90".into()),
    ]
}

/// The sums for each epoch, and one chunk of the rows that meet `condition`.
fn copy(table: &str, condition: &str, all: &[Change], meeting: &[Change]) -> [Case; 2] {
    let mut by_epoch = BTreeMap::<i64, Vec<Change>>::new();
    all.iter().for_each(|row| by_epoch.entry(row.epoch).or_default().push(*row));
    let sums = by_epoch.iter().map(|(epoch, rows)| {
        let (readings, milli_wh) = (total(rows, |row| row.readings), total(rows, |row| row.milli_wh));
        let (charge, posted) = (money(total(rows, |row| row.charge)), money(total(rows, |row| row.posted)));
        format!("{epoch}|{}|{readings}|{milli_wh}|{charge}|{posted}", rows.len())
    });
    let chunk = meeting.iter().filter(|row| row.id % 1_000_003 % 8 == 3).map(|row| {
        let Change { epoch, id, readings, milli_wh, charge, posted } = *row;
        format!("{epoch}|{id}|{MONTH}|{readings}|{milli_wh}|{}|{}", money(charge), money(posted))
    });
    let columns = ["readings", "milli_wh", "charge", "posted"].map(|name| format!("sum({name}) AS sum_{name}"));
    let select = format!("SELECT epoch, account, month, readings, milli_wh, charge, posted FROM {table}");
    [
        (format!("SELECT epoch, count(*), {} FROM {table} GROUP BY epoch", columns.join(", ")), sums.collect()),
        (format!("{select} WHERE {condition} AND account % 1000003 % 8 = 3"), chunk.collect()),
    ]
}

fn total<T: Into<i128>>(rows: &[Change], value: impl Fn(&Change) -> T) -> i128 {
    rows.iter().map(|row| value(row).into()).sum()
}

#[track_caller]
pub fn assert_same_rows(sql: &str, mut rows: Vec<String>, mut expected: Vec<String>) {
    rows.sort();
    expected.sort();
    assert_eq!(rows.iter().zip(&expected).find(|(row, expected)| row != expected), None, "{sql}");
    assert_eq!(rows.len(), expected.len(), "{sql}");
}
