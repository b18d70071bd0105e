//! `weir table retain`, as docs/retention.md has it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use weir_cluster::{Layout, LocalCluster, Settings};

use super::client::Client;
use super::closing::{send, wait_for};
use crate::command::{WEIR, fail, succeed};
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const DAY: u64 = 86_400;

/// Sends a reading of each meter for each of so many days ago, and waits until so many have been billed for each.
fn load(cluster: &LocalCluster, today: u64, days_ago: &str, billed: u64) {
    let line = r#"'0\treadings\t%d\t%d000\t{"meter":%d,"at":%d,"milli_wh":%d}\n' $m $at $m $at $((m + day))"#;
    send(
        cluster,
        &format!(
            "for day in {days_ago}; do at=$(({today} - day * {DAY})); for m in $(seq 100); do printf {line}; done; done"
        ),
    );
    wait_for(cluster, &format!("SELECT sum(readings) = {} FROM bills", 100 * billed));
}

#[test]
fn old_intervals_expire_but_for_names_and_open_cursors_and_no_further_after_a_restore() {
    let (interval, kept_changes) = (Duration::from_millis(300), Duration::from_secs(5));
    let settings = Settings { interval, kept_changes, partitions: 3, ..Settings::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 2, settings, ..Layout::default() });
    let cluster = cluster.unwrap();
    let (dir, mut client) = (cluster.dir(), Client::connect(&cluster.ledger()[0].to_string()));
    // Six hours ago, so that no reading is near a floor.
    let today = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() / 900 * 900 - DAY / 4;
    send(
        &cluster,
        r#"printf -- '-1\tprices\t1\t0\t{"tariff":1,"from":0,"until":4000000500,"price":7}\n'
        for m in $(seq 100); do
            printf -- '-1\tcontracts\t%d\t0\t{"meter":%d,"from":0,"until":4000000500,"account":%d,"tariff":1}\n' $m $m $m
        done"#,
    );
    wait_for(&cluster, "SELECT count(*) > 0 FROM epochs");
    fail(dir, "table retain bills --by month --for 1day --delete --dir .", "has no rows yet");
    // Each meter's last interval is still open, and so has no row.
    load(&cluster, today, "$(seq 29 -1 0)", 30);
    succeed(dir, "epoch keep whole --dir .");
    succeed(dir, "epoch keep invoiced --tables bills --dir .");
    fail(dir, "epoch keep other --tables bills,nothing --dir .", "there is no table `nothing`");

    for (arguments, message) in [
        ("bills --by month --for 30days", "is above all"),
        ("intervals --by start --for 1min", "is above all 2900 rows"),
        ("bills --by charge --for 30days", "is no time"),
        ("intervals --by epoch --for 30days", "is no time"),
        ("intervals --by end --for 30days", "has no column `end`"),
        ("intervals --by start --for 0s", "at least a second"),
        ("intervals --by start --for 900years", "1970"),
        ("held --by meter --for 30days", "must stay"),
        ("rejects --by log_offset --for 30days", "must stay"),
        ("epochs --by committed_at --for 30days", "must stay"),
        ("intervals_changes --by start --for 30days", "`kept_changes`"),
        ("log.readings --by timestamp --for 30days", "`retention`"),
        ("nothing --by start --for 30days", "there is no table"),
    ] {
        fail(dir, &format!("table retain {arguments} --delete --dir ."), message);
    }
    fail(dir, "table stop intervals --dir .", "do not expire");
    fail(dir, "table retain intervals --by start --for 10days --dir .", "delete 2000 of the 2900 rows");
    assert_eq!(succeed(dir, "table list --dir ."), "");

    let mut cursor = Client::connect(&cluster.ledger()[1].to_string());
    cursor.rows("BEGIN; DECLARE old CURSOR FOR SELECT start FROM intervals");
    assert_eq!(cursor.rows("FETCH 10 FROM old").len(), 10);
    succeed(dir, "table retain intervals --by start --for 10days --delete --dir .");
    assert_eq!(client.row("SELECT count(*) FROM intervals"), "900");
    fail(dir, "table retain intervals --by milli_wh --for 10days --delete --dir .", "by another column");
    let (gone, left) = (today - 10 * DAY, today - 9 * DAY);
    for condition in [format!("start >= {gone}"), format!("start < {gone}"), format!("meter = 5 AND start = {gone}")] {
        client.fails(&format!("SELECT * FROM intervals WHERE {condition}"), "72000");
    }
    for bound in ["extract(epoch FROM to_timestamp(?))", "date_part('epoch', to_timestamp(?))", "? - 0.5"] {
        let count =
            |first: &str| format!("SELECT count(*) FROM intervals WHERE start >= {}", bound.replace('?', first));
        client.fails(&count(&gone.to_string()), "72000");
        assert_eq!(client.row(&count(&left.to_string())), "900");
    }
    for (first, state) in [(gone, "72000"), (left, "")] {
        let sql = "SELECT start FROM intervals WHERE meter = 5 AND start >= $1";
        assert_eq!(client.query_with(sql, 20, &first.to_string()).error.unwrap_or_default().0, state);
    }
    assert_eq!(client.query_with("SELECT start FROM intervals WHERE meter = $1", 20, "5").rows.len(), 9);

    let before = client.row("SELECT max(epoch) FROM epochs");
    load(&cluster, today + 900, "20", 31);
    assert_eq!(client.row(&format!("SELECT count(*) FROM intervals_changes WHERE epoch > {before}")), "100");
    assert_eq!(client.row("SELECT count(*) FROM intervals"), "900");
    wait_for(&cluster, "SET weir.expired_changes = 'skip'; SELECT count(*) = 0 FROM intervals_changes");
    assert!(succeed(dir, "verify --dir .").contains("Every bill is right"));
    assert_eq!(client.row("SET weir.epoch = 'whole'; SELECT count(*) FROM intervals WHERE start >= 0"), "2900");
    succeed(dir, "epoch drop whole --dir .");
    assert_eq!(client.row("SET weir.epoch = 'invoiced'; SELECT sum(readings) FROM bills"), "3000");
    client.fails("SELECT count(*) FROM intervals", "72000");
    assert_eq!(cursor.rows("FETCH ALL FROM old").len(), 2890);

    let other = tempfile::tempdir().unwrap();
    let _stopper = Shell::start(other.path(), other.path(), &other.path().join("data"));
    succeed(dir, &format!("backup --dir . --to {}", other.path().join("backup").display()));
    succeed(&other, "restore --dir data --from backup");
    let rule = || {
        serde_json::from_str::<Value>(&succeed(&other, "table list --dir data --json")).unwrap()["intervals"].clone()
    };
    assert!(succeed(&other, "verify --dir data").contains("Every bill is right"));
    let restored = rule();
    std::thread::sleep(Duration::from_secs(3));
    assert!(restored["is_rising"] == false && rule() == restored, "{restored}");
    assert!(
        succeed(&other, "table retain intervals --by start --for 5days --delete --dir data").contains("500 of the 900")
    );
    assert_eq!(rule()["is_rising"], true);
}

#[test]
fn a_views_rows_expire_by_any_kind_of_time_and_a_new_view_of_its_name_has_no_floor() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let write_job = |renamed: &str, condition: &str, more: &str| {
        let job = format!(
            "CREATE SOURCE r (id BIGINT, t TIMESTAMPTZ) WITH (topic = 'r');
            CREATE MATERIALIZED VIEW events AS SELECT id, t FROM r {condition};
            CREATE MATERIALIZED VIEW {renamed} AS SELECT t::date AS day, count(*) AS n FROM r GROUP BY 1;
            CREATE MATERIALIZED VIEW seen AS SELECT id, max(t::timestamp) AS last FROM r GROUP BY id;
            CREATE MATERIALIZED VIEW dated AS SELECT id, t::date - 1000 AS day FROM r;
            CREATE MATERIALIZED VIEW inner_one AS SELECT t, count(*) AS n FROM r GROUP BY t;
            CREATE MATERIALIZED VIEW outer_one AS SELECT t FROM inner_one WHERE n > 1;
            CREATE SINK alerts FROM outer_one WITH (topic = 'alerts'); {more}"
        );
        std::fs::write(dir.path().join("job.sql"), job).unwrap();
    };
    write_job("daily", "", "");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    let send = r#"for id in 1 2 3 4; do echo "$id|{\"id\": $id, \"t\": \"$(date -u -d "$((id * 2 - 2)) days ago" +%FT%TZ)\"}"; done | send r
        echo '5|{"id": 5}' | send r; wait_for 5; echo $LEDGER"#;
    let url = shell.run(&format!("{HELPERS}connect; {send}\n"));
    let mut client = Client::connect(url.split(['@', '/']).nth(3).unwrap());
    fail(&dir, "table retain inner_one --by t --for 3days --delete --dir data", "the view `outer_one` reads it");
    fail(&dir, "table retain outer_one --by t --for 3days --delete --dir data", "the sink to `alerts` reads it");
    fail(&dir, "table retain daily --by n --for 3days --delete --dir data", "is above all");
    // The row without a time would stay.
    fail(&dir, "table retain dated --by day --for 3days --delete --dir data", "is above all 4 rows");
    for (view, column) in [("events", "t"), ("daily", "day"), ("seen", "last")] {
        let said = succeed(&dir, &format!("table retain {view} --by {column} --for 3days --delete --dir data"));
        assert!(said.contains("2 of the 5 rows"), "{said}");
        assert_eq!(client.row(&format!("SELECT count(*), count({column}) FROM {view}")), "3|2", "{view}");
        client.fails(&format!("SELECT * FROM {view} WHERE {column} > '2001-01-01'"), "72000");
        let count = |bounds: &str| format!("SELECT count(*) FROM {view} WHERE {column} {bounds}");
        for bounds in [
            ">= now() - interval '9 days'",
            ">= current_date - interval '9 days'",
            "< now() - interval '9 days'",
            "<= now() + interval '1 day'",
            "= timestamptz '2001-01-01'",
            "BETWEEN timestamptz '2001-01-01' AND timestamptz '2001-02-01'",
        ] {
            client.fails(&count(bounds), "72000");
        }
        for (bounds, rows) in [(">= now() - interval '1 day'", "1"), ("IS NOT NULL", "2")] {
            assert_eq!(client.row(&count(bounds)), rows, "{view} {bounds}");
        }
    }

    write_job("days", "WHERE id > 0", "CREATE MATERIALIZED VIEW later AS SELECT count(*) AS n FROM seen;");
    succeed(&dir, "upgrade --dir data --job job.sql --drop daily");
    shell.run(
        "for try in {1..900}; do [[ $(ask 'SELECT count(*) FROM events, days') == 25 ]] && break; sleep 0.2; done\n",
    );
    assert_eq!(client.row("SELECT count(*) FROM events, days"), "25");
    assert_eq!(client.rows("SELECT table_name, column_name FROM weir.table_floors"), ["seen|last"]);
    succeed(&dir, "table retain seen --by last --for 5days --delete --dir data");
    assert_eq!(client.row("SELECT count(*) FROM seen"), "3");

    let job = "CREATE SOURCE r (id BIGINT, t TIMESTAMPTZ) WITH (topic = 'r'); CREATE MATERIALIZED VIEW events AS SELECT * FROM r;";
    std::fs::write(dir.path().join("other.sql"), job).unwrap();
    succeed(&dir, "job add other --job other.sql --dir data");
    shell.run(
        "for try in {1..900}; do [[ $(ask 'SELECT count(*) FROM other.events') == 5 ]] && break; sleep 0.2; done\n",
    );
    succeed(&dir, "table retain events --name other --by t --for 3days --delete --dir data");
    assert_eq!(client.row("SELECT (SELECT count(*) FROM other.events), (SELECT count(*) FROM events)"), "3|5");
}

#[test]
fn a_floor_goes_by_the_views_that_name_its_view_whichever_steps_they_share() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let job = "CREATE SOURCE r (id BIGINT, t TIMESTAMPTZ) WITH (topic = 'r');
        CREATE MATERIALIZED VIEW events AS SELECT * FROM r;
        CREATE VIEW even AS SELECT * FROM events WHERE id % 2 = 0;
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM even;
        CREATE MATERIALIZED VIEW recent AS SELECT t, count(*) AS n FROM r GROUP BY t;
        CREATE MATERIALIZED VIEW twin AS SELECT t, count(*) AS n FROM r GROUP BY t;";
    std::fs::write(dir.path().join("job.sql"), job).unwrap();
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    let send =
        r#"for id in 0 4; do echo "$id|{\"id\": $id, \"t\": \"$(date -u -d "$id days ago" +%FT%TZ)\"}"; done | send r"#;
    shell.run(&format!("{HELPERS}connect; {send}; wait_for 2\n"));
    fail(&dir, "table retain events --by t --for 3days --delete --dir data", "the view `counted` reads it");
    succeed(&dir, "table retain recent --by t --for 3days --delete --dir data");
    assert_eq!(shell.run("ask 'SELECT (SELECT count(*) FROM recent), count(*) FROM twin'\n").trim(), "1|2");
}
