//! An analyst's questions get the same text from a ledger node as from a PostgreSQL that holds the same rows.

use std::time::Duration;

use weir_ledger::RowBuffer;
use weir_servers::postgres::Server;

use super::client::Client;
use super::fixture::{Fixture, START, schemas};

const ACCOUNTS: i64 = 600;
const BILLS: &str = "account bigint, month bigint, readings bigint, milli_wh bigint, charge numeric(38,12), \
                     posted numeric(38,12), epoch bigint";
/// The tables and columns that the questions read.
const TABLES: [(&str, &str); 6] = [
    ("bills", BILLS),
    ("bills_changes", BILLS),
    ("intervals", "meter bigint, start bigint, milli_wh bigint"),
    ("held", "meter bigint, milli_wh bigint"),
    ("rejects", "topic text, reason text, epoch bigint"),
    ("epochs", "epoch bigint, committed_at timestamptz"),
];

#[test]
fn an_analyst_gets_the_answers_of_postgresql() {
    let mut fixture = Fixture::start(1, 0, Duration::from_secs(3600));
    (0..4).for_each(|_| fixture.commit_with(|fixture| rows_of_billing(fixture.epoch)));
    let server = Server::start("timezone = 'UTC'\nfsync = off");
    let (mut ledger, mut postgres) = (fixture.client(), Client::connect(&format!("127.0.0.1:{}", server.port)));
    TABLES.iter().for_each(|(table, columns)| copy(table, columns, &mut ledger, &mut postgres));

    let questions: Vec<_> = include_str!("analyst.sql").lines().filter(|line| line.starts_with("SELECT")).collect();
    let differences: Vec<_> = questions.iter().filter_map(|sql| difference(sql, &mut ledger, &mut postgres)).collect();
    assert_eq!(questions.len(), 60);
    assert!(differences.is_empty(), "{} of 60 differ:\n{}", differences.len(), differences.join("\n"));
}

/// Charges of a few cents, some in credit and some on half a cent. Intervals lie around the ends of months, and around
/// the days on which clocks change.
fn rows_of_billing(epoch: i64) -> [RowBuffer; 5] {
    let [mut bills, mut intervals, mut held, mut rejects, kinds] = schemas().map(RowBuffer::new);
    for account in (0..ACCOUNTS).filter(|account| (account + epoch) % 3 != 0) {
        let draw = |limit: i64| (account * 7919 + epoch * 104_729).pow(2) % 1_000_000_007 % limit;
        let milli_wh = if account % 50 == 0 { 0 } else { draw(900_000) - 60_000 };
        let charge = i128::from(if account % 7 == 0 { draw(40) * 5_000_000_000 } else { milli_wh * 213_377 });
        let mut bill = bills.upsert();
        bill.integer(account).integer([202612, 202701, 202702][draw(3) as usize]).integer(draw(30)).integer(milli_wh);
        bill.numeric(charge).numeric(charge / i128::from(epoch)).finish().unwrap();

        let start = START + [-1, 2, 30, 72, 86][account as usize % 5] * 86_400 + (account / 5 + epoch * 120) * 900 / 4;
        intervals.upsert().integer(account % 41).integer(start).integer(1).integer(milli_wh).finish().unwrap();
        if account < 20 {
            held.upsert().integer(account).integer(1).integer(draw(5000)).finish().unwrap();
        }
        if epoch != 2 && draw(4) == 0 {
            let (topic, reason) = (["readings", "tariffs"][account as usize % 2], ["duplicate", "late", "malformed"]);
            rejects.upsert().text(topic).integer(0).integer(account).text(reason[draw(3) as usize]).finish().unwrap();
        }
    }
    [bills, intervals, held, rejects, kinds]
}

fn copy(table: &str, columns: &str, ledger: &mut Client, postgres: &mut Client) {
    let names: Vec<_> = columns.split_whitespace().step_by(2).collect();
    let rows = ledger.rows(&format!("SELECT {} FROM {table}", names.join(", ")));
    let rows: Vec<_> = rows.iter().map(|row| format!("('{}')", row.replace('|', "', '"))).collect();
    postgres.rows(&format!("CREATE TABLE {table} ({columns}); INSERT INTO {table} VALUES {}", rows.join(", ")));
}

fn difference(sql: &str, ledger: &mut Client, postgres: &mut Client) -> Option<String> {
    let (answer, mut expected) = (ledger.query(sql), postgres.rows(sql));
    if let Some((state, message)) = answer.error {
        return Some(format!("{sql}\n    {state} {message:.200}"));
    }
    let mut rows = answer.rows;
    let is_ordered = sql.rsplit(')').next().is_some_and(|end| end.contains("ORDER BY"));
    if !is_ordered {
        rows.sort();
        expected.sort();
    }
    let index = (0..rows.len().max(expected.len())).find(|index| rows.get(*index) != expected.get(*index))?;
    Some(format!("{sql}\n    PostgreSQL: {:?}; Weir: {:?}", expected.get(index), rows.get(index)))
}
