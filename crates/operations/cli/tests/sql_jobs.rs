//! The job of `weir new --sql` on real processes, with kcat and psql.

use std::fs;

use weir_servers::kafka::Broker;

use crate::command::{fail, succeed};
use crate::tutorial::shell::Shell;

/// `events FIRST LAST` gives each of 100 customers 2 units in each of those rounds. Odd rounds lie in the second hour.
pub const HELPERS: &str = r#"
connect() {
    KAFKA=$(weir status --dir data | awk '$1 == "kafka" { print $2 }')
    LEDGER=postgresql://weir@$(weir status --dir data | awk '$1 == "ledger" { print $2 }')/weir
}
send() { kcat -b "$KAFKA" -P -t "$1" -K'|' -Z -X enable.idempotence=true; }
ask() { psql "$LEDGER" -Atqc "$1" 2>&1 || true; }
wait_for() {
    local covered='SELECT sum(next_offset) FROM epoch_offsets WHERE epoch = (SELECT max(epoch) FROM epochs)'
    for try in {1..900}; do [[ $(ask "$covered") == $1 ]] && return; sleep 0.2; done; false
}
caught_up() { for try in {1..900}; do [[ $(ask "$1") == *catching* ]] || break; sleep 0.2; done; ask "$1"; }
events() {
    for round in $(seq $1 $2); do
        seq 100 | sed "s/.*/&|{\"id\": \"$round-&\", \"customer\": &, \"units\": 2, \"used_at\": \"2027-01-01T0$((round % 2)):30:00Z\"}/"
        sleep 0.02
    done
}
price() { sed "s/.*/&|{\"customer\": &, \"since\": \"2027-01-01T0$1:00:00Z\", \"until\": \"2027-01-01T0$(($1 + 1)):00:00Z\", \"price\": $2}/"; }
"#;

fn start(dir: &std::path::Path, machines: u32) -> Shell {
    let mut shell = Shell::start(dir, dir, &dir.join("data"));
    shell.run(HELPERS);
    shell.run(&format!(
        r#"weir new --sql usage
        weir up --dir data --job usage.sql --interval 500ms --partitions 4 --machines {machines}; connect
        (seq 100 | price 0 0.01; seq 100 | price 1 0.02) | send prices
        seq 99 | sed 's/.*/{{"customer": &}}|{{"customer": &, "credit": 7}}/' | send credits
        "#
    ));
    shell
}

#[test]
fn usage_is_billed_once_through_repeats_a_destroyed_machine_a_rescale_and_a_restore() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = start(dir.path(), 5);
    let mut run = |commands: &str| shell.run(&format!("{commands}\n")).trim().to_owned();
    // The plan is in the catalog, so nothing needs the file again.
    run(r#"rm usage.sql; (events 1 200; events 101 150) | send events &
        sleep 2; kill -9 $(weir status --dir data | awk '$1 == "m2" && $2 == "machine" { print $3 }')
        sleep 1; rm -r data/m2; wait $!; wait_for 25299"#);
    let balances = "ask 'SELECT charged, balance, count(*) FROM balances GROUP BY 1, 2 ORDER BY 2'";
    assert_eq!(run(balances), "6.000000|-6.000000|1\n6.000000|1.000000|99");
    assert_eq!(
        run("ask 'SELECT hour, units FROM usage WHERE customer = 7 ORDER BY 1'"),
        "2027-01-01 00:00:00+00|200\n2027-01-01 01:00:00+00|200"
    );

    run(r#"weir up --dir data; weir rescale --dir data --workers 3
        echo 7 | price 1 0.03 | send prices
        printf '%s\n' '{"customer": 8}|' '{"customer": 100}|{"customer": 100, "credit": 7}' '1|{"customer": "1"}' | send credits
        wait_for 25303"#);
    let corrected = "6.000000|-6.000000|1\n8.000000|-1.000000|1\n6.000000|1.000000|98";
    assert_eq!(run(balances), corrected);
    assert_eq!(run("ask 'SELECT customer FROM overdrawn_changes WHERE deleted'"), "100");
    assert_eq!(run(r#"ask "SELECT topic FROM rejects WHERE reason LIKE '%customer%'""#), "credits");
    assert_eq!(
        run(
            r#"sleep 2; kcat -b "$KAFKA" -C -t alerts -eq -Z -f '%k %s\n' | sort -s -k1,1 | tr -d '{}":' | sed s/customer//g"#
        ),
        "100 100\n100 NULL\n7 7\n8 8"
    );

    run("weir backup --dir data --to copy --final; weir down --dir data; rm -r data
        weir restore --dir data --from copy --machines 3; connect; events 200 201 | send events
        for try in {1..900}; do [[ $(ask 'SELECT sum(units) FROM usage') == 40200 ]] && break; sleep 0.2; done");
    assert_eq!(run(balances), "6.040000|-6.040000|1\n8.060000|-1.060000|1\n6.040000|0.960000|98");
    run("weir new --sql usage; echo 'CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events' >> usage.sql");
    succeed(&dir, "upgrade --dir data --job usage.sql");
    assert_eq!(run("caught_up 'SELECT count FROM total'"), "20100");
}

#[test]
fn a_source_reads_apache_kafka_and_reads_it_again_for_a_new_view() {
    let (broker, dir) = (Broker::start(), tempfile::tempdir().unwrap());
    let (java, mut shell) = (broker.java_client(), Shell::start(dir.path(), dir.path(), &dir.path().join("data")));
    java.run(
        r#"create t 2; begin a; send a t 0 {"n":100}; abort a; send - t 0 {"n":1} {"n":2}; send - t 1 {"n":2} bad"#,
    );
    fs::write(dir.path().join("kafka.toml"), format!("[kafka]\nbrokers = ['{}']", broker.address)).unwrap();
    let first = "CREATE SOURCE s (n INT) WITH (topic = 't', dedup_by = 'n', dedup_for = '1 day');
        CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM s;";
    fs::write(dir.path().join("job.sql"), first).unwrap();
    succeed(&dir, "up --dir data --job job.sql --machines 1 --workers 2 --interval 500ms --connections kafka.toml");
    shell.run(&format!("{HELPERS}connect; wait_for 6\n"));

    let added = "CREATE MATERIALIZED VIEW squares AS SELECT sum(n * n) AS squares FROM s";
    fs::write(dir.path().join("job.sql"), format!("{first}{added}")).unwrap();
    succeed(&dir, "upgrade --dir data --job job.sql");
    java.run(r#"send - t 1 {"n":3}"#);
    let both = "wait_for 7; caught_up 'SELECT sum, squares, (SELECT count(*) FROM rejects) FROM total, squares'\n";
    assert_eq!(shell.run(both), "6|14|1\n");
}

#[test]
fn an_upgrade_adds_changes_and_drops_views_and_a_kept_epoch_has_the_old_ones() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = start(dir.path(), 3);
    let mut run = |commands: &str| shell.run(&format!("{commands}\n")).trim().to_owned();
    run("events 1 3 | send events; wait_for 599; weir epoch keep before --dir data");

    let (job, upgrade) = (dir.path().join("usage.sql"), "upgrade --dir data --job usage.sql");
    let first = fs::read_to_string(&job).unwrap();
    let added = "CREATE MATERIALIZED VIEW days AS SELECT used_at::date AS \"Day\", nullif(customer::int % 2, 0) AS odd,
        avg(units), 600 / (count(*) - 200) AS part FROM events GROUP BY 1, 2;";
    fs::write(&job, format!("\u{feff}{}{added}", first.replace("credit, 0", "credit, 1")).replace('\n', "\r\n"))
        .unwrap();
    assert!(succeed(&dir, upgrade).contains("New: days"));
    run("caught_up 'SELECT 1 FROM days'");
    assert_eq!(
        run(r#"ask 'SELECT "Day", odd, pg_typeof(odd), avg, part FROM days ORDER BY odd'"#),
        "2027-01-01|1|integer|2.0000000000000000|-12\n2027-01-01||integer|2.0000000000000000|-12"
    );
    assert_eq!(
        run("for it in '= 0' '= 1' 'IS NULL'; do ask \"SELECT count(*) FROM days WHERE odd $it\"; done"),
        "0\n1\n1"
    );
    assert_eq!(run("ask 'SELECT count(*) FROM balances JOIN usage USING (customer) WHERE balance > 0'"), "200");

    let failure = run("events 4 4 | send events; wait_for 699; ask 'SELECT count(*) FROM days'");
    assert!(failure.contains("\"days\" has no answer: division by zero, for the row (2027-01-01, "), "{failure}");
    assert_eq!(run("events 5 5 | send events; wait_for 799; ask 'SELECT sum(part) FROM days'"), "24");

    fs::write(&job, first.replace("sum(units)", "sum(unit)")).unwrap();
    fail(&dir, upgrade, "column \"unit\" does not exist");
    fs::write(&job, first).unwrap();
    fail(&dir, upgrade, "--drop days");
    assert!(succeed(&dir, &format!("{upgrade} --drop days")).contains("Dropped: days"));
    assert_eq!(
        run(r"ask '\dt' | cut -d'|' -f2 | grep -v _changes | xargs"),
        "balances epoch_offsets epochs log_gaps overdrawn rejects usage"
    );
    let owed = "SELECT balance FROM balances WHERE customer = 100";
    assert_eq!(run(&format!("ask '{owed}'; ask \"SET weir.epoch = 'before'; {owed}\"")), "-0.160000\n-0.100000");
}

#[test]
fn a_job_that_cannot_run_is_refused_before_a_cluster_is_made() {
    let dir = tempfile::tempdir().unwrap();
    let source = "CREATE SOURCE s (a INT) WITH (topic = 's');\nCREATE MATERIALIZED VIEW";
    for (statements, reason) in [
        (String::new(), "add a CREATE SOURCE"),
        (format!("{source} v AS SELECT now()"), "line 2"),
        (format!("{source} v AS SELECT a AS epoch FROM s"), "rename yours"),
        (format!("{source} rejects AS SELECT a FROM s"), "choose another"),
    ] {
        fs::write(dir.path().join("job.sql"), statements).unwrap();
        fail(&dir, "up --dir data --job job.sql", reason);
        fail(&dir, "explain job.sql", reason);
    }
    succeed(&dir, "new --sql usage");
    let plan = succeed(&dir, "explain usage.sql");
    assert!(plan.contains("by balance < 0") && plan.contains("grows with each new (customer, hour)"), "{plan}");
    fail(&dir, "up --dir data --job none.sql", "cannot read none.sql");
    fail(&dir, "new --sql job", "exists already");
    assert!(!dir.path().join("data").exists());
}

#[test]
fn a_topic_of_apache_kafka_that_grew_keeps_its_latest_rows_when_it_is_read_again() {
    let (broker, dir) = (Broker::start(), tempfile::tempdir().unwrap());
    let (java, mut shell) = (broker.java_client(), Shell::start(dir.path(), dir.path(), &dir.path().join("data")));
    java.run("create t 2");
    fs::write(dir.path().join("kafka.toml"), format!("[kafka]\nbrokers = ['{}']", broker.address)).unwrap();
    let job = "CREATE SOURCE s (id INT PRIMARY KEY, price INT) WITH (topic = 't');
        CREATE MATERIALIZED VIEW prices AS SELECT price, count(*) FROM s GROUP BY 1";
    fs::write(dir.path().join("job.sql"), job).unwrap();
    succeed(&dir, "up --dir data --job job.sql --machines 1 --workers 2 --interval 500ms --connections kafka.toml");
    let rows = |price| format!(r#"sed 's/.*/{{"id": &}}|{{"id": &, "price": {price}}}/' | send t"#);
    shell.run(&format!("{HELPERS}connect; KAFKA={}; seq 1000 | {}; wait_for 1000\n", broker.address, rows(10)));
    java.run("grow t 4");
    shell.run(&format!("seq 900 | {}; seq 901 1000 | sed 's/.*/{{\"id\": &}}|/' | send t; wait_for 2000\n", rows(20)));

    let prices = "caught_up 'SELECT price, count FROM prices'\n";
    assert_eq!(shell.run(prices), "20|900\n");
    fs::write(dir.path().join("job.sql"), job.replace("price INT", "price INT, note TEXT")).unwrap();
    succeed(&dir, "upgrade --dir data --job job.sql");
    assert_eq!(shell.run(prices), "20|900\n");
}

#[test]
fn an_upgrade_whose_view_fails_leaves_the_old_one_serving_until_it_is_cancelled_or_corrected() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let mut run = |commands: &str| shell.run(&format!("{commands}\n")).trim().to_owned();
    let write = |sum: &str| {
        let job = format!(
            "CREATE SOURCE s (n INT) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT sum({sum}) FROM s"
        );
        fs::write(dir.path().join("job.sql"), job).unwrap();
    };
    let (upgrade, cancel) = ("upgrade --dir data --job job.sql", "upgrade --dir data --cancel");
    write("n");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 300ms");
    run(&format!(r#"{HELPERS}connect; echo '1|{{"n": 2}}' | send s; wait_for 1"#));
    fail(&dir, cancel, "no upgrade is staged");
    write("n / 0");
    fail(&dir, upgrade, "the upgrade's view v fails: division by zero");
    assert!(run("weir status --dir data || true").contains("The old views serve until"));
    assert_eq!(run(r#"echo '1|{"n": 3}' | send s; wait_for 2; ask 'SELECT sum FROM v'"#), "5");
    assert!(succeed(&dir, cancel).contains("is cancelled"));
    assert_eq!(run("ask 'SELECT sum FROM v_changes WHERE epoch > 1 ORDER BY epoch DESC LIMIT 1'"), "5");

    assert!(succeed(&dir, &format!("{upgrade} --detach")).contains("--cancel"));
    write("n * n");
    succeed(&dir, upgrade);
    assert_eq!(run("ask 'SELECT sum FROM v'"), "13");
    fail(&dir, cancel, "no upgrade is staged");

    // A view that fails does not hide that its successor does.
    write("n / 0");
    run("weir upgrade --dir data --job job.sql --drop 'way back'");
    write("(n + 1) / 0");
    fail(&dir, upgrade, "the upgrade's view v fails");
}

#[test]
fn a_reader_of_changes_is_told_when_an_upgrade_has_changed_their_view() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let mut run = |commands: &str| shell.run(&format!("{commands}\n")).trim().to_owned();
    let write = |query: &str| {
        let others = "CREATE SOURCE s (a INT, b INT) WITH (topic = 's'); CREATE MATERIALIZED VIEW w AS SELECT * FROM s";
        fs::write(dir.path().join("job.sql"), format!("{others}; CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
    };
    write("SELECT a, b FROM s");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    run(&format!(r#"{HELPERS}connect; echo '1|{{"a": 1, "b": 2}}' | send s; wait_for 1"#));
    for (query, rows) in [("SELECT a AS b, b AS a FROM s", "2|1"), ("SELECT a, b FROM s WHERE a > 1", "")] {
        let follow = |view: &str, after: &str| format!("ask 'SELECT a, b FROM {view}_changes WHERE epoch > {after}'");
        let seen = run("ask 'SELECT max(epoch) FROM epochs'");
        assert_eq!(run(&follow("v", &seen)), "");
        write(query);
        succeed(&dir, "upgrade --dir data --job job.sql");
        assert_eq!(run("caught_up 'SELECT a, b FROM v'"), rows);
        let answer = run(&follow("v", &seen));
        assert!(answer.contains("an upgrade changed this view"), "{query}: {answer}");
        let seen_at = format!("(SELECT committed_at FROM epochs WHERE epoch = {seen})");
        let answer = run(&format!(
            "ask 'WITH c AS (SELECT * FROM v_changes) SELECT (SELECT count(*) FROM c), a
                  FROM c JOIN epochs USING (epoch) WHERE committed_at > {seen_at}'"
        ));
        assert!(answer.contains("an upgrade changed this view"), "{answer}");
        for sum in ["sum(a) FILTER (WHERE epoch > SEEN)", "sum(CASE WHEN epoch BETWEEN SEEN AND 9999 THEN a END)"] {
            let answer = run(&format!("ask 'SELECT {} FROM v_changes'", sum.replace("SEEN", &seen)));
            assert!(answer.contains("an upgrade changed this view"), "{sum}: {answer}");
        }
        for epoch in ["epoch::int", "epoch + 1"] {
            let changes = format!("(SELECT a, {epoch} AS epoch FROM v_changes) AS changes");
            let answer = run(&format!("ask 'SELECT a FROM {changes} WHERE epoch > {seen}'"));
            assert!(answer.contains("an upgrade changed this view"), "{epoch}: {answer}");
        }
        for changes in [
            "SELECT a, b, epoch::int AS epoch FROM v_changes",
            "SELECT a, b, epoch + 0 AS epoch FROM v_changes",
            "SELECT a, b, epoch FROM v_changes UNION ALL SELECT 1, 1, 0.5 WHERE false",
            "SELECT * FROM v_changes LIMIT 100",
        ] {
            let ask = |condition: &str| {
                format!(
                    "ask 'WITH c AS ({changes}) SELECT a, b FROM c WHERE {condition} AND a >= (SELECT min(a) FROM c)'"
                )
            };
            let answer = run(&ask(&format!("epoch > {seen}")));
            assert!(answer.contains("an upgrade changed this view"), "{changes}: {answer}");
            assert_eq!(run(&ask("b > 0")), rows, "{changes}");
        }
        let answer = run(&format!(
            "ask 'WITH RECURSIVE c AS (SELECT a, epoch FROM v_changes UNION SELECT * FROM c) SELECT a FROM c WHERE epoch > {seen}'"
        ));
        assert!(answer.contains("an upgrade changed this view"), "{answer}");
        for hidden in [
            format!("JOIN epochs USING (epoch) WHERE committed_at > {seen_at}"),
            format!("WHERE epoch IN (SELECT epoch + 1 FROM epochs WHERE epoch >= {seen})"),
            format!("c WHERE EXISTS (SELECT 1 FROM epochs e WHERE e.epoch >= {seen} AND e.epoch < c.epoch)"),
            format!("WHERE epoch > {seen} OR a = -1"),
            format!("GROUP BY a, b HAVING max(epoch) > {seen}"),
            format!("JOIN epochs USING (epoch) WHERE epoch > 0 AND committed_at > {seen_at}"),
            format!("c, epochs e WHERE c.epoch > 0 AND c.epoch = e.epoch AND committed_at > {seen_at}"),
            format!("c JOIN (SELECT {seen} AS seen FROM w) AS place ON c.epoch > seen WHERE epoch > 0"),
            format!("c LEFT JOIN epochs e ON e.epoch = c.epoch WHERE c.epoch > 0 AND committed_at > {seen_at}"),
            format!("WHERE epoch > 0 AND epoch IN (SELECT epoch + 1 FROM epochs WHERE epoch >= {seen})"),
            format!("WHERE epoch > 0 AND (epoch > {seen} OR a = -1)"),
            format!("WHERE epoch > 0 GROUP BY a, b HAVING max(epoch) > {seen}"),
            format!("CROSS JOIN (SELECT 1 FROM w) AS one WHERE epoch / 1 > {seen}"),
        ] {
            let answer = run(&format!("ask 'SELECT a, b FROM v_changes {hidden}'"));
            assert!(answer.contains("an upgrade changed this view"), "{hidden}: {answer}");
            assert_eq!(run(&format!("ask 'SELECT a, b FROM w_changes {hidden}'")), "", "{hidden}");
        }
        for whole in [
            "WHERE NOT deleted ORDER BY epoch LIMIT 5",
            "WHERE epoch <= (SELECT max(epoch) FROM v_changes)",
            "JOIN epochs USING (epoch) WHERE epoch > 0",
            "JOIN epochs USING (epoch) ORDER BY committed_at",
            "JOIN (SELECT a + 1 AS other FROM w) AS others ON a = other WHERE epoch > 0",
            "LEFT JOIN (SELECT a AS other FROM w) AS others ON a = other WHERE epoch > 0",
            "WHERE epoch > 0 GROUP BY a, b HAVING count(*) = 1",
        ] {
            assert_eq!(run(&format!("ask 'SELECT a, b FROM v_changes {whole}'")), rows, "{whole}");
        }
        assert_eq!([run(&follow("v", "0")), run(&follow("w", &seen))], [rows, ""]);
    }
}

#[test]
fn a_reader_of_changes_is_told_when_a_view_and_a_table_change_places() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let mut run = |commands: &str| shell.run(&format!("{commands}\n")).trim().to_owned();
    for topic in ["first", "last"] {
        let source = format!("CREATE SOURCE s (item TEXT) WITH (topic = '{topic}')");
        let job = source + "; CREATE MATERIALIZED VIEW stock AS SELECT item FROM s";
        fs::write(dir.path().join(format!("{topic}.sql")), job).unwrap();
    }
    succeed(&dir, "up --dir data --job first.sql --machines 1 --interval 500ms");
    run(&format!(r#"{HELPERS}connect; echo '1|{{"item": "fuse"}}' | send first; wait_for 1"#));
    let in_rust = std::path::Path::new(crate::command::WEIR).with_file_name("weir-stock");
    let follow = |after: &str| format!("ask 'SELECT item FROM stock_changes WHERE epoch > {after}'");
    for (job, kind) in [(in_rust.to_str().unwrap(), "table"), ("last.sql", "view")] {
        let seen = run("ask 'SELECT max(epoch) FROM epochs'");
        run(&format!(
            r#"upgrade() {{ weir upgrade --dir data --job {job} "$@" 2>&1; }}
            advice=$( (upgrade || true) | grep -oP -- "--drop '.*?'(?=\x60)" | tr '\n' ' ' || true)
            if [[ $advice ]]; then eval "upgrade $advice"; fi
            commit() {{
                local last=$(ask 'SELECT max(epoch) FROM epochs')
                for try in {{1..900}}; do [[ $(ask "SELECT max(epoch) > $last FROM epochs") == t ]] && return; sleep 0.2; done; false
            }}
            commit; caught_up 'SELECT * FROM stock'"#
        ));
        let answer = run(&follow(&seen));
        assert!(answer.contains(&format!("an upgrade changed this {kind}")), "{answer}");
        let seen = run("ask 'SELECT max(epoch) FROM epochs'");
        run(&format!("weir rescale --dir data --workers {}; commit", if kind == "table" { 3 } else { 2 }));
        assert_eq!(run(&follow(&seen)), "");
    }
}

#[test]
fn a_dump_of_views_with_a_null_group_and_deep_json_loads_into_postgresql() {
    let (postgres, dir) = (weir_servers::postgres::Server::start("fsync = off"), tempfile::tempdir().unwrap());
    let job = "CREATE SOURCE sales (region TEXT, cents BIGINT NOT NULL, note JSONB) WITH (topic = 'sales');
        CREATE MATERIALIZED VIEW by_region AS SELECT region, sum(cents) FROM sales GROUP BY 1;
        CREATE MATERIALIZED VIEW by_size AS SELECT cents / 10 AS size, count(*) FROM sales GROUP BY 1;
        CREATE MATERIALIZED VIEW notes AS SELECT note || '1' AS note FROM sales;
        CREATE MATERIALIZED VIEW sizes AS SELECT cents, count(*) FROM sales GROUP BY 1;
        CREATE MATERIALIZED VIEW sizes_pkey AS SELECT count(*) FROM sales";
    fs::write(dir.path().join("job.sql"), job).unwrap();
    let note = format!("{}1{}", r#"{"a": "#.repeat(200), "}".repeat(200));
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    shell.run(HELPERS);
    shell.run(&format!(
        r#"weir up --dir data --job job.sql --interval 500ms --partitions 1 --machines 1; connect
        printf '%s\n' '1|{{"region": "north", "cents": 5}}' '2|{{"cents": 7, "note": {note}}}' | send sales; wait_for 2
        pg_dump "$LEDGER" > dump.sql; psql postgresql://postgres@127.0.0.1:{}/weir -q1 -v ON_ERROR_STOP=1 -f dump.sql
        "#,
        postgres.port
    ));
    assert_eq!(postgres.query("SELECT region, sum FROM by_region ORDER BY 1"), "north|5\n|7");
    assert_eq!(postgres.query("SELECT note FROM notes WHERE note IS NOT NULL"), format!("[{note}, 1]"));
    let keys = "SELECT string_agg(contype::text, '' ORDER BY conname) FROM pg_constraint WHERE conname LIKE 'by%'";
    assert_eq!(postgres.query(keys), "up");
    assert_eq!(postgres.query("SELECT count FROM sizes_pkey"), "2");
}
