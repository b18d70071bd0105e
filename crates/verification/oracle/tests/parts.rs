//! The parts of a check must together accept and refuse exactly what the whole does.

use weir_oracle::Topic::*;
use weir_oracle::*;

const NOW: i64 = 1_796_082_300;
const METERS: i64 = 24;
const EPOCHS: u64 = 4;
const COUNTS: [u32; 3] = [2, 3, 5];
const HISTORY: History = History { seed: 1, end: NOW as u32, days: 1 };

/// For each epoch, its records.
type Log = Vec<Vec<(Position, String)>>;

#[derive(Clone)]
struct Ledger {
    epochs: Vec<Rows>,
    tables: Rows,
}

/// Meters change accounts, contracts come late, overlap or are left open, and a meter's records lie in two partitions.
fn log() -> Log {
    let mut state = 1u64;
    let mut dice = |sides: i64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) as i64 % sides
    };
    let mut ends = [[0; 2]; 3];
    let mut record = |number: i64| {
        let (meter, from, odd) = (dice(METERS), NOW + 900 * (dice(4) - 1), dice(12));
        let (until, zero) = (from + 900 * (1 + dice(2)), if odd == 0 { "-0" } else { "0" });
        let period = format!(r#""from":{from},"until":{until},"tariff":{},"x":{zero}"#, dice(2));
        let (topic, value) = match number {
            0..3 => (Prices, format!(r#"{{{period},"price":{}}}"#, 1 + dice(9))),
            3..20 => (Contracts, format!(r#"{{{period},"meter":{meter},"account":{}}}"#, dice(15))),
            _ if odd == 1 => (Readings, "{".to_owned()),
            _ => {
                let (at, milli_wh) = (from + 10 * dice(4), 1 + dice(999));
                (Readings, format!(r#"{{"meter":{meter},"at":{at},"milli_wh":{milli_wh},"x":{zero}}}"#))
            }
        };
        let partition = dice(2) as i32;
        let end = &mut ends[topic as usize][partition as usize];
        *end += 1;
        (Position { topic, partition, offset: *end - 1 }, value)
    };
    (0..EPOCHS).map(|_| (0..110).map(&mut record).collect()).collect()
}

fn oracle() -> Oracle {
    Oracle::with_history(HISTORY, 0..METERS / 2)
}

fn slice(records: &[(Position, String)], share: &Share) -> LogSlice {
    let mut slice = LogSlice::for_share(share);
    records.iter().for_each(|(position, value)| slice.push(*position, i64::MAX, Some(value.as_bytes())));
    slice
}

/// A lawful ledger. Made-up claims push it off the interleaving that an oracle would take by itself.
fn right_ledger(log: &Log) -> Ledger {
    let (mut oracle, mut ledger) = (oracle(), Ledger { epochs: Vec::new(), tables: Rows::default() });
    for (epoch, records) in (1..).zip(log) {
        let reasons = [Reason::Duplicate, Reason::Overlap, Reason::Malformed].into_iter().cycle();
        let claims = records.iter().step_by(2).zip(reasons);
        let claims: Vec<_> =
            claims.map(|((position, _), reason)| RejectRow { position: *position, epoch, reason }).collect();
        let rows = oracle.apply_epoch(epoch, slice(records, &Share::default()), &claims);
        upsert(&mut ledger.tables.bills, &rows.bills, |row| (row.account, row.month));
        upsert(&mut ledger.tables.intervals, &rows.intervals, |row| (row.meter, row.start));
        upsert(&mut ledger.tables.held, &rows.held, |row| (row.meter, 0));
        ledger.epochs.push(rows);
    }
    ledger
}

fn upsert<R: Copy>(table: &mut Vec<R>, rows: &[R], key: fn(&R) -> (i64, i64)) {
    table.retain(|old| rows.iter().all(|new| key(new) != key(old)));
    table.extend(rows);
}

fn parts(count: u32) -> impl Iterator<Item = Part> {
    Part::WHOLE.split(count)
}

fn rows_in(part: Part, rows: &Rows) -> Rows {
    let mut rows = rows.clone();
    rows.bills.retain(|row| part.has(row.account));
    rows.intervals.retain(|row| part.has(row.meter));
    rows.held.retain(|row| part.has(row.meter));
    rows
}

fn share(part: Part, log: &Log) -> Share {
    let contracts = log.iter().flatten().filter(|(position, _)| position.topic == Contracts);
    Share::new(part, contracts.filter_map(|(_, value)| part.billed_meter(value.as_bytes())))
}

fn check(part: Part, log: &Log, ledger: &Ledger) -> Differences {
    let share = share(part, log);
    let (mut oracle, mut differences) = (oracle().for_share(&share), Differences::default());
    for ((epoch, records), rows) in (1..).zip(log).zip(&ledger.epochs) {
        differences.append(oracle.check_epoch(epoch, slice(records, &share), rows_in(part, rows)));
    }
    for piece in part.split(2) {
        differences.append(oracle.check_piece_of_tables(piece, rows_in(piece, &ledger.tables)));
    }
    differences
}

/// Spoils each row of one table in turn, in each epoch and as it stands at the end, and in each of several ways.
fn every_doctored_row_is_caught<R: Copy>(table: fn(&mut Rows) -> &mut Vec<R>, changes: &[fn(&mut R)]) {
    let log = log();
    let right = right_ledger(&log);
    let mut cases = 0;
    for place in 0..=EPOCHS as usize {
        let mut try_one = |spoil: &dyn Fn(&mut Vec<R>)| {
            let mut ledger = right.clone();
            spoil(table(ledger.epochs.get_mut(place).unwrap_or(&mut ledger.tables)));
            // A few changes are lawful, such as leaving a row of zeros out of `held`.
            let is_wrong = !check(Part::WHOLE, &log, &ledger).is_empty();
            cases += usize::from(is_wrong);
            for count in COUNTS {
                let is_caught = parts(count).any(|part| !check(part, &log, &ledger).is_empty());
                assert_eq!(is_caught, is_wrong, "{count} parts, at place {place}");
            }
        };
        for index in 0..table(&mut right.epochs.get(place).unwrap_or(&right.tables).clone()).len() {
            try_one(&|rows| _ = rows.remove(index));
            try_one(&|rows| rows.push(rows[index]));
            for change in changes {
                try_one(&|rows| change(&mut rows[index]));
                try_one(&|rows| {
                    let mut extra = rows[index];
                    change(&mut extra);
                    rows.push(extra);
                });
            }
        }
    }
    assert!(cases > 200, "only {cases} wrong ledgers were tried");
}

#[test]
fn all_parts_accept_a_right_ledger_and_their_rows_add_up_to_it() {
    let log = log();
    let right = right_ledger(&log);
    for count in [1].into_iter().chain(COUNTS) {
        let mut epochs = vec![Rows::default(); log.len()];
        for part in parts(count) {
            let differences = check(part, &log, &right);
            assert!(differences.is_empty(), "part {part}: {differences}");
            let share = share(part, &log);
            let mut oracle = oracle().for_share(&share);
            for (index, all) in epochs.iter_mut().enumerate() {
                let claimed = &right.epochs[index].rejects;
                all.append(oracle.apply_epoch(index as u64 + 1, slice(&log[index], &share), claimed));
            }
        }
        for all in &mut epochs {
            all.bills.sort();
            all.intervals.sort();
            all.held.sort();
            all.rejects.sort();
            all.rejects.dedup();
        }
        assert_eq!(epochs, right.epochs);
    }
}

#[test]
fn some_part_catches_a_doctored_bill() {
    every_doctored_row_is_caught::<BillRow>(
        |rows| &mut rows.bills,
        &[|row| row.charge.0 += 1, |row| row.account += 1001, |row| row.account = !row.account],
    );
}

#[test]
fn some_part_catches_a_doctored_interval() {
    every_doctored_row_is_caught::<IntervalRow>(
        |rows| &mut rows.intervals,
        &[|row| row.milli_wh += 1, |row| row.meter += 1001, |row| row.meter = i64::MIN],
    );
}

#[test]
fn some_part_catches_a_doctored_held_row() {
    every_doctored_row_is_caught::<HeldRow>(
        |rows| &mut rows.held,
        &[|row| row.readings += 1, |row| row.meter += 1001, |row| row.meter = !row.meter],
    );
}

#[test]
fn some_part_catches_a_doctored_reject() {
    every_doctored_row_is_caught::<RejectRow>(
        |rows| &mut rows.rejects,
        &[
            |row| row.reason = Reason::TooLate,
            |row| row.position.offset += 1,
            |row| row.position.offset += 64,
            |row| row.position.offset = !row.position.offset,
            |row| row.position.partition = 9,
        ],
    );
}

#[test]
fn a_part_is_written_like_a_shard() {
    assert_eq!("2/3".parse(), Ok(parts(3).last().unwrap()));
    assert!(["3/3", "0/0", "-1/2", "1"].iter().all(|text| text.parse::<Part>().is_err()));
}
