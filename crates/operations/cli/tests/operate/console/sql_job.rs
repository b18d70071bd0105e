//! The page and the status of a job in SQL.

use std::collections::BTreeSet;
use std::fs;

use tempfile::TempDir;

use super::browser::Browser;
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const JOB: &str = "CREATE SOURCE credits (id INT PRIMARY KEY, credit INT) WITH (topic = 'credits');
    CREATE MATERIALIZED VIEW total AS SELECT sum(credit) FROM credits;
    CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / credit AS share FROM credits;";
/// `credit N` gives that much to each id of its input.
const CREDIT: &str = r#"credit() { sed "s/.*/{\"id\": &}|{\"id\": &, \"credit\": $1}/" | send credits; }"#;

struct Site {
    browser: Browser,
    shell: Shell,
    _dir: TempDir,
}

impl Site {
    fn start(partitions: u32) -> Site {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("job.sql"), JOB).unwrap();
        let shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
        let mut site = Site { browser: Browser::start(), shell, _dir: dir };
        site.run(&format!(
            "{HELPERS}{CREDIT}
            weir up --dir data --job job.sql --machines 1 --workers 2 --interval 2s --partitions {partitions}; connect"
        ));
        let console = site.run(r#"weir status --dir data | awk '$1 == "console" { print $2 }'"#);
        site.browser.open(console.trim());
        site
    }

    fn run(&mut self, commands: &str) -> String {
        self.shell.run(&format!("{commands}\n"))
    }

    fn follow(&self, section: &str, link: &str) -> String {
        self.browser.wait_for(&format!("{section} .action"), link);
        self.browser.choose(section, link);
        self.browser.wait_until("#sql-outcome", |text| text != "Running…")
    }
}

#[test]
fn a_view_that_fails_is_named_through_a_restart_and_until_its_row_is_corrected() {
    let mut site = Site::start(2);
    let sentence = "Some output has stopped, because the view shares fails: division by zero";
    let status = site.run("seq 5 | credit 1; echo 3 | credit 0; wait_for 6; weir status --dir data");
    assert!(status.contains("The view shares fails: division by zero") && !status.contains("view total"), "{status}");
    site.browser.wait_for("#health.critical h1", sentence);

    site.run("weir down --dir data; weir up --dir data >/dev/null &");
    let is_named = |status: String| {
        assert!(!status.contains("All is well"), "{status}");
        status.contains(sentence)
    };
    assert!((0..1200).any(|_| is_named(site.run("sleep 0.1; weir status --dir data"))));
    site.run("wait $!; echo 3 | credit 4");
    site.browser.wait_for("h1", "All is well");
}

#[test]
fn the_links_find_the_rejects_and_the_records_of_every_partition_however_far_the_log_is_ahead() {
    let mut site = Site::start(100);
    site.run("seq 3000 | credit 1; printf '1|oops\\n2|[]\\n' | send credits; wait_for 3002");
    let outcome = site.follow("#counts", "malformed");
    assert!(outcome.starts_with("2 rows"), "{outcome}");

    site.run(
        r#"kill -STOP $(weir status --dir data | awk '$2 == "coordinator" { print $3 }' | tee paused)
        seq 9000 | credit 2"#,
    );
    site.browser.wait_for("#topics tbody", "12,002");
    let outcome = site.follow("#topics", "credits");
    site.run("kill -CONT $(cat paused) || true");
    let partitions = site.browser.text("#rows td:first-child");
    assert_eq!(BTreeSet::from_iter(partitions.lines()).len(), 100, "{outcome}");
}

#[test]
fn a_groups_lag_has_the_partitions_for_which_it_has_no_offset() {
    let mut site = Site::start(2);
    site.run(
        r#"put() { seq $2 | kcat -b "$KAFKA" -P -t credits -p $1 -k key -X enable.idempotence=true; }
        put 0 3; kcat -b "$KAFKA" -G readers -X auto.offset.reset=earliest -eq credits; put 1 7"#,
    );
    site.browser.wait_for("#topics tbody tr", "credits210");
    let groups = site.browser.text("#groups tbody tr");
    assert!(groups.lines().any(|row| row == "readerscredits7"), "{groups}");
}

#[test]
fn numbers_stay_on_one_line() {
    let site = Site::start(1);
    let columns = Vec::from_iter((0..30).map(|number| format!("9007199254740993 AS c{number}")));
    assert!(super::run(&site.browser, &format!("SELECT {}", columns.join(", "))).starts_with("1 row"));
    let lines =
        "((range) => (range.selectNodeContents(document.querySelector('#rows td')), range.getClientRects().length))";
    assert_eq!(site.browser.evaluate(&format!("{lines}(new Range())")), 1);
}

#[test]
fn large_and_binary_records_are_listed_even_if_a_query_was_running() {
    let mut site = Site::start(1);
    site.run(
        r#"for n in $(seq 10); do printf '\377%s|%0300000d\n' $n 0; done |
            kcat -b "$KAFKA" -P -t credits -K '|' -X enable.idempotence=true; wait_for 10"#,
    );
    site.browser.wait_for("#topics tbody tr", "credits110");
    site.browser.evaluate(
        "(document.querySelector('#sql textarea').value = 'SELECT 1', document.querySelector('#sql button').click(),
            document.querySelector('#topics .action').click())",
    );
    site.browser.wait_for("#sql-outcome", "10 rows");
    assert_eq!(site.browser.text("#rows tr:last-child td:nth-child(4)"), "\\xff3130");

    site.run("weir down --dir data");
    assert_eq!(super::run(&site.browser, "SELECT 1"), "This console's machine does not answer.");
    site.browser.wait_for("#topics", "does not answer");
}

#[test]
fn an_added_job_that_fails_is_named_at_the_top_comes_first_and_is_unknown_without_a_quorum() {
    let mut site = Site::start(1);
    site.run(
        r#"sed 's/100 \/ credit/100 \/ (credit - 7)/' job.sql >theft.sql
        weir job add --dir data audit --job job.sql --interval 2s; weir job add --dir data theft --job theft.sql --interval 2s
        echo 1 | credit 7"#,
    );
    site.browser.wait_for("#health.warning h1", "the added job theft fails");
    assert!(site.browser.text("#jobs tbody tr:first-child").starts_with("theft"));
    site.follow("#jobs", "theft");
    assert!(site.browser.text("#rows tbody tr").lines().any(|row| row == "theftshares"));

    site.run(r#"kill -STOP $(weir status --dir data | awk '$2 == "meta" { print $3 }')"#);
    site.browser.wait_for("#jobs", "not known without a quorum");
    // The same answer has replaced these, and no later one blames the console's machine.
    for _ in 0..40 {
        let log = site.browser.text("#topics, #groups");
        assert_eq!(log.matches("not known").count(), 2, "{log}");
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
}

#[test]
fn a_large_reject_is_shown_and_a_query_that_is_given_twice_runs_once() {
    let mut site = Site::start(1);
    site.run(r#"printf '1|\377%0700000d\n' 0 | kcat -b "$KAFKA" -P -t credits -K '|' -X enable.idempotence=true; wait_for 1"#);
    assert!(site.follow("#counts", "malformed").starts_with("1 row"));
    assert!(site.follow("#rows", "record").starts_with("1 row"));
    assert!(site.browser.text("#rows td:last-child").starts_with("\\xff3030"));

    site.browser.requests();
    site.browser.evaluate(
        "(async (form) => { form.elements.sql.value = 'SELECT 1'; for (const _ of [1, 2]) await form.requestSubmit(); })
            (document.getElementById('sql'))",
    );
    site.browser.wait_until("#sql-outcome", |text| text != "Running…");
    assert_eq!(site.browser.requests().iter().filter(|url| url.ends_with("/api/sql")).count(), 1);
}

#[test]
fn a_topics_newest_records_are_newer_than_the_page() {
    let mut site = Site::start(1);
    site.browser.wait_for("#topics .action", "credits");
    // A page that is out of view asks for nothing.
    site.browser.evaluate("Object.defineProperty(document, 'hidden', { value: true }) && null");
    site.run("seq 3 | credit 1; wait_for 3; sleep 1");
    assert!(site.follow("#topics", "credits").starts_with("3 rows"));
    site.run("seq 2 | credit 2; wait_for 5; sleep 1");
    assert!(site.follow("#topics", "credits").starts_with("5 rows"));
}

#[test]
fn an_added_jobs_floor_is_in_the_metrics() {
    let mut site = Site::start(1);
    site.run(
        r#"echo "CREATE SOURCE s (t TIMESTAMPTZ) WITH (topic = 't', repeats = 'allow');
            CREATE MATERIALIZED VIEW seen AS SELECT t FROM s;" >theft.sql
        weir job add --dir data theft --job theft.sql --interval 500ms
        weir table retain seen --by t --for 1day --delete --name theft --dir data
        weir table stop seen --name theft --dir data"#,
    );
    let console = site.run(r#"weir status --dir data | awk '$1 == "console" { print $2 }'"#);
    let scrape = format!("sleep 0.2; curl -sf {}/metrics", console.trim());
    assert!((0..600).any(|_| site.run(&scrape).contains("weir_table_floor_rising{table=\"theft.seen\"} 0")));
}
