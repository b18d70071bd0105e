//! Which epoch a statement sees.

use std::time::Duration;

use weir_cluster::Role;

use super::audit::assert_same_rows;
use super::client::Client;
use super::fixture::Fixture;

const NEWEST: &str = "SELECT max(epoch) FROM epochs";

#[test]
fn a_transaction_holds_the_epoch_of_its_first_query() {
    let mut fixture = Fixture::small();
    let (mut client, mut other) = (fixture.client(), fixture.client());
    client.rows("BEGIN");
    fixture.commit();
    assert_eq!((client.row(NEWEST), client.status), ("3".into(), 'T'));
    // Enough epochs for compaction to be due.
    for epoch in 4..14 {
        fixture.commit();
        assert_eq!(other.row(NEWEST), epoch.to_string());
        assert_eq!(client.row(NEWEST), "3");
        assert_eq!(client.row("SELECT max(epoch) FROM bills"), "3");
    }
    client.rows("SAVEPOINT here");
    client.fails("SET weir.epoch = 2", "25001");
    client.fails(NEWEST, "25P02");
    assert_eq!(client.status, 'E');
    assert_eq!(client.row(&format!("ROLLBACK TO here; {NEWEST}")), "3");
    assert_eq!((client.row(&format!("COMMIT; {NEWEST}")), client.status), ("13".into(), 'I'));
}

#[test]
fn any_kept_epoch_can_be_read() {
    let mut fixture = Fixture::small();
    fixture.commit();
    let mut client = fixture.client();
    for epoch in [2, 1, 3] {
        client.rows(&format!("SET weir.epoch = {epoch}"));
        assert_eq!(client.row(NEWEST), epoch.to_string());
        let expected = fixture.current(epoch).into_iter().map(|row| format!("{}|{}", row.id, row.epoch));
        assert_same_rows("bills", client.rows("SELECT account, epoch FROM bills"), expected.collect());
    }
    client.fails(&format!("SET weir.epoch = 4; {NEWEST}"), "22023");
    client.fails("SET weir.epoch = -1", "22023");
    client.fails("SET weir.epok = 1", "42704");
    client.fails("SET LOCAL weir.epoch = 1", "25P01");
    assert_eq!(client.rows(&format!("RESET weir.epoch; SHOW weir.epoch; {NEWEST}")), ["newest", "3"]);
    assert_eq!(client.rows(&format!("BEGIN; SET LOCAL weir.epoch = 1; {NEWEST}; COMMIT; {NEWEST}")), ["1", "3"]);
    assert_eq!(client.rows(&format!("BEGIN; SET weir.epoch TO '2'; {NEWEST}; ROLLBACK; {NEWEST}")), ["2", "3"]);
    let (mut pinned, _) = Client::start(&fixture.address(1), "user\0weir\0options\0-c weir.epoch=2\0");
    assert_eq!(pinned.row(NEWEST), "2");
}

#[test]
fn an_expired_epoch_is_an_error_but_not_for_who_holds_it() {
    let mut fixture = Fixture::start(3, 100, Duration::from_secs(1));
    fixture.commit();
    let (mut client, mut holder) = (fixture.client(), fixture.client());
    let changes = "SELECT count(*) FROM bills_changes WHERE epoch = 1";
    assert_eq!(client.row(changes), "100");
    holder.rows("BEGIN; SELECT 1");
    for _ in 0..2 {
        std::thread::sleep(Duration::from_millis(1100));
        fixture.commit();
    }
    client.fails(changes, "72000");
    client.fails("SELECT * FROM bills_changes WHERE epoch > 0", "72000");
    client.fails("SELECT * FROM bills_changes WHERE epoch IN (1, 3)", "72000");
    client.fails("SELECT * FROM bills_changes WHERE epoch = (SELECT min(epoch) FROM epochs)", "72000");
    client.fails("SET weir.epoch = 1; SELECT count(*) FROM bills", "72000");
    assert_eq!(holder.row(changes), "100");
}

#[test]
fn changes_are_read_only_if_the_condition_rules_out_every_expired_epoch() {
    let mut fixture = Fixture::start(3, 100, Duration::from_secs(1));
    for pause_ms in [0, 0, 1100] {
        fixture.let_it_run_for(Duration::from_millis(pause_ms));
        fixture.commit();
    }
    let mut client = fixture.client();
    // Each asks for what came after the epoch `?`.
    let usual = [
        "FROM bills_changes WHERE epoch > ?",
        "FROM bills_changes WHERE ? < epoch AND account >= 0",
        "FROM bills_changes WHERE epoch BETWEEN ? + 1 AND 9",
        "FROM bills_changes WHERE epoch IN (? + 1, 3)",
        "FROM bills_changes WHERE NOT epoch <= ?",
        "FROM bills_changes WHERE epoch > ?.5",
        "FROM bills_changes WHERE epoch - 1 >= ?",
        "FROM bills_changes WHERE epoch::float8 > ?",
        "FROM bills_changes WHERE epoch > ? OR epoch < 0",
        "FROM bills_changes WHERE (epoch, account) >= (? + 1, 0)",
        "FROM bills_changes WHERE epoch > ? + 1 OR (epoch = ? + 1 AND account >= 0)",
        "FROM bills_changes WHERE epoch > (SELECT max(epoch) FROM epochs WHERE epoch <= ?)",
        "FROM bills_changes WHERE epoch > (WITH seen AS (SELECT ? AS epoch) SELECT epoch FROM seen)",
        "FROM bills_changes WHERE epoch = (SELECT max(epoch) FROM bills_changes WHERE epoch > (SELECT ?))",
        "FROM bills WHERE account IN (SELECT account FROM bills_changes WHERE epoch > (SELECT ?) LIMIT 1000)",
        "FROM epochs e LEFT JOIN bills_changes c ON c.epoch = e.epoch AND c.epoch > (SELECT ?) WHERE c.epoch > 0",
        "FROM (SELECT epoch AS number FROM bills_changes) renamed WHERE number > ?",
        "FROM bills_changes JOIN epochs USING (epoch) WHERE epochs.epoch > ?",
    ];
    // No scan can tell which epochs these want.
    let opaque = [
        "FROM bills_changes, (SELECT max(epoch) AS seen FROM epochs WHERE epoch <= ?) last WHERE epoch > seen",
        "FROM bills_changes WHERE (epoch, account) > (?, 9223372036854775807)",
        "FROM bills_changes WHERE epoch > ? OR account = -1",
        "FROM bills_changes WHERE epoch > ? + readings * 0",
        "FROM bills_changes WHERE epoch IN (SELECT epoch + 1 FROM epochs WHERE epoch >= ?)",
        "FROM bills_changes c WHERE EXISTS (SELECT 1 FROM epochs e WHERE e.epoch >= ? AND e.epoch < c.epoch)",
    ];
    let after = |seen: u8, rest: &str| format!("SELECT count(*) {}", rest.replace('?', &seen.to_string()));
    let kept = fixture.changes(3).len().to_string();
    usual.iter().chain(&opaque).for_each(|rest| client.fails(&after(1, rest), "72000"));
    client.fails("SELECT count(*) FROM bills_changes", "72000");
    client.fails("SET weir.epoch = 3; SELECT count(*) FROM held_changes WHERE meter = 0", "72000");
    for rest in usual {
        assert_eq!(client.row(&after(2, rest)), kept, "{rest}");
    }

    client.rows("SET weir.expired_changes = 'skip'");
    assert_eq!(client.row("SELECT count(*) FROM bills_changes"), kept);
    for rest in opaque {
        assert_eq!(client.row(&after(1, rest)), kept, "{rest}");
    }
    client.fails("RESET weir.expired_changes; SELECT count(*) FROM bills_changes", "72000");

    fixture.client().fails("COPY bills_changes TO STDOUT", "72000");
    let url = format!("postgresql://weir@{}/weir", fixture.address(0));
    let dump = crate::jars::run(std::process::Command::new("pg_dump").args([&url, "--inserts"]));
    assert!(dump.contains("INSERT INTO public.bills ") && dump.contains("CREATE VIEW public.bills_changes"));
    assert!(!dump.contains("INSERT INTO public.bills_changes"));
    // A client that acts as a dump does gets its error like any other.
    let as_a_dump =
        "SELECT set_config('search_path', '', false); BEGIN; LOCK public.bills_changes IN ACCESS SHARE MODE";
    fixture.client().fails(&format!("{as_a_dump}; COPY public.bills_changes TO STDOUT"), "72000");
}

#[test]
fn a_node_that_cannot_be_sure_gives_no_old_answer() {
    let mut fixture = Fixture::small();
    let mut client = fixture.client();
    assert_eq!(client.row(NEWEST), "2");

    let node = fixture.cluster.process("m1", Role::Ledger).unwrap();
    node.pause();
    fixture.commit();
    client.send('Q', format!("{NEWEST}\0").as_bytes());
    node.resume();
    let answer = client.answer();
    assert!(answer.rows == ["3"] || answer.state() == "57P03", "{answer:?}");

    ["m2", "m3"].iter().for_each(|machine| fixture.cluster.pause(machine).unwrap());
    client.fails(NEWEST, "57P03");
    client.fails("BEGIN; SELECT 1", "57P03");
    ["m2", "m3"].iter().for_each(|machine| fixture.cluster.resume(machine).unwrap());
    fixture.commit();
    fixture.cluster.wait_until_whole(Duration::from_secs(60)).unwrap();
    assert_eq!(client.row(&format!("ROLLBACK; {NEWEST}")), "4");
}

#[test]
fn answers_that_vary_are_not_remembered() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    for sql in ["SELECT now()", "SELECT (SELECT max(random()) FROM epochs)"] {
        assert_ne!(client.row(sql), client.row(sql));
    }
}

#[test]
fn an_added_column_shows_to_later_transactions_and_fails_what_was_prepared_without_it() {
    let fixture = Fixture::small();
    let (mut client, mut earlier) = (fixture.client(), fixture.client());
    let all = "SELECT * FROM held ORDER BY meter LIMIT 1";
    let run_prepared = |client: &mut Client| {
        client.send('B', b"\0all\0\0\0\0\0\0\0");
        client.send('E', b"\0\0\0\0\0");
        client.send('S', b"");
        client.answer()
    };
    client.send('P', format!("all\0{all}\0\0\0").as_bytes());
    let before = run_prepared(&mut client).rows;
    assert_eq!(earlier.rows(&format!("BEGIN; {all}")), before);

    let [_, _, held, ..] = super::fixture::schemas();
    fixture.write(async |ledger| ledger.declare(&held.nullable("note", weir_ledger::ColumnType::Text)).await.unwrap());
    assert_eq!(earlier.rows(all), before);
    assert_eq!(run_prepared(&mut client).state(), "0A000");
    assert_eq!(client.row("SELECT count(note) = 0 AND count(epoch) > 0 FROM held"), "t");
    assert_eq!(client.row("SET weir.epoch = 1; SELECT max(epoch) FROM held_changes WHERE note IS NULL"), "1");
}
