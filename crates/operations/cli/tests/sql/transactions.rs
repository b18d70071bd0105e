//! A query reads what the connection's settings say, and those change as they do in PostgreSQL.
//!
//! PostgreSQL is the model. It keeps any setting with a dot in its name, so it can be asked what the ledger should read.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_servers::postgres::Server;

use super::client::{Answer, Client};
use super::fixture::Fixture;

const NEWEST: &str = "SELECT max(epoch) FROM epochs";
const FAILURE: &str = "SELECT 1 / 0";
const CONTROL: [&str; 12] = [
    "BEGIN",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT a",
    "SAVEPOINT a",
    "SAVEPOINT b",
    "ROLLBACK TO a",
    "ROLLBACK TO a",
    "RELEASE b",
    "RESET ALL",
    FAILURE,
];

#[test]
fn drawn_sequences_read_the_epoch_that_is_set() {
    let mut fixture = Fixture::start(1, 10, Duration::from_secs(3600));
    (0..3).for_each(|_| fixture.commit());
    let model = "SELECT replace(current_setting('weir.epoch'), 'newest', '3')";
    compare_drawn(&fixture, "weir.epoch", &["'1'", "'2'", "DEFAULT"], [NEWEST, model]);
}

#[test]
fn drawn_sequences_skip_expired_changes_only_while_that_is_set() {
    let mut fixture = Fixture::start(1, 10, Duration::from_secs(1));
    let query = "SELECT count(*) > 0 FROM bills_changes";
    while fixture.client().query(query).state() != "72000" {
        std::thread::sleep(Duration::from_millis(600));
        fixture.commit();
    }
    let model = "SELECT 1 / (current_setting('weir.expired_changes') = 'skip')::int > 0";
    compare_drawn(&fixture, "weir.expired_changes", &["'skip'", "'skip'", "'error'", "DEFAULT"], [query, model]);
}

/// `model` gives in PostgreSQL what `query` must give in the ledger.
fn compare_drawn(fixture: &Fixture, setting: &str, values: &[&str], [query, model]: [&str; 2]) {
    let server = Server::start("");
    let start = "user\0weir\0database\0weir\0options\0-c weir.epoch=newest -c weir.expired_changes=error\0";
    let addresses = [fixture.address(0), format!("127.0.0.1:{}", server.port)];
    let [mut ledger, mut postgres] = addresses.map(|address| Client::start(&address, start).0);
    let sets = values.iter().flat_map(|value| ["SET", "SET LOCAL"].map(|set| format!("{set} {setting} = {value}")));
    let own: Vec<_> = sets.chain([format!("SHOW {setting}")]).collect();
    let choices: Vec<&str> = own.iter().map(String::as_str).chain(CONTROL).chain([query; 4]).collect();
    let (mut random, mut history, mut rows) = (StdRng::seed_from_u64(1), Vec::new(), 0);
    for _ in 0..3000 {
        let mut statements: Vec<&str> =
            (0..random.random_range(1..=4)).map(|_| *choices.choose(&mut random).unwrap()).collect();
        let is_extended = random.random();
        let send = |client: &mut Client, statements: &[&str]| match is_extended {
            true => client.pipeline(statements),
            false => client.query(&statements.join("; ")),
        };
        let ours = send(&mut ledger, &statements);
        history.push(format!("{} {}", if is_extended { "extended" } else { "simple" }, statements.join("; ")));
        // The ledger also refuses another epoch after the first query, and SET LOCAL without BEGIN.
        match (ours.state(), statements.get_mut(completed(&ours))) {
            ("25001", Some(last)) if setting == "weir.epoch" => *last = FAILURE,
            ("25P01", Some(last)) if last.starts_with("SET LOCAL") => *last = FAILURE,
            _ => {}
        }
        statements.iter_mut().filter(|it| **it == query).for_each(|it| *it = model);
        let theirs = send(&mut postgres, &statements);
        assert_eq!(
            (&ours.rows, completed(&ours), ledger.status),
            (&theirs.rows, completed(&theirs), postgres.status),
            "{:?} after\n{}",
            ours.error,
            history[history.len().saturating_sub(20)..].join("\n")
        );
        rows += ours.rows.len();
    }
    assert!(rows > 200, "only {rows} rows were compared");
}

fn completed(answer: &Answer) -> usize {
    answer.messages.matches('C').count()
}

#[test]
fn a_rollback_to_a_savepoint_leaves_no_reader_on_another_epoch() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    client.rows("SET weir.epoch = 1; BEGIN; SAVEPOINT a; RESET weir.epoch; SELECT 1");
    client.send('P', format!("\0{NEWEST}\0\0\0").as_bytes());
    client.send('B', b"portal\0\0\0\0\0\0\0\0");
    client.rows("ROLLBACK TO a");
    client.fails(NEWEST, "25001");
    client.rows("ROLLBACK TO a");
    client.send('E', b"portal\0\0\0\0\0");
    assert_eq!(client.pipeline(&[]).state(), "34000");
    assert_eq!(client.row(&format!("ROLLBACK TO a; RESET weir.epoch; {NEWEST}")), "2");
}

#[test]
fn preparing_a_statement_picks_no_epoch() {
    let mut fixture = Fixture::small();
    let mut client = fixture.client();
    client.rows("BEGIN");
    client.send('P', format!("later\0{NEWEST}\0\0\0").as_bytes());
    assert_eq!(client.pipeline(&[]).error, None);
    fixture.commit();
    assert_eq!(client.row(NEWEST), "3");
}

#[test]
fn show_gives_the_value_that_holds_when_its_portal_runs() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    client.rows("BEGIN");
    client.send('P', b"\0SHOW weir.epoch\0\0\0");
    client.send('B', b"portal\0\0\0\0\0\0\0\0");
    client.rows("SET weir.epoch = 1");
    client.send('E', b"portal\0\0\0\0\0");
    assert_eq!(client.pipeline(&[]).rows, ["1"]);
}
