//! Jobs beside the first, as docs/several-jobs.md has them.

use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;

use crate::command::{WEIR, fail};
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const MORE_HELPERS: &str = r#"
becomes() { for try in {1..600}; do [[ $(eval "$2" 2>&1) == $1 ]] && return; sleep 0.2; done; eval "$2" >&2; false; }
add() { local name=$1 file=$2; shift 2; weir job add --dir data $name --job $file --interval 500ms "$@"; }
view() { echo "CREATE SOURCE $1 WITH (topic = '$2', repeats = 'allow'); CREATE MATERIALIZED VIEW $3;"; }
"#;

struct Site {
    shell: Shell,
    dir: TempDir,
}

impl Site {
    fn start(arguments: &str) -> Site {
        let dir = tempfile::tempdir().unwrap();
        let mut site = Site { shell: Shell::start(dir.path(), dir.path(), &dir.path().join("data")), dir };
        site.run(&format!("{HELPERS}{MORE_HELPERS}weir up --dir data --interval 500ms --partitions 3 {arguments}"));
        site.run("connect");
        site
    }

    fn run(&mut self, commands: &str) -> String {
        self.shell.run(&format!("{commands}\n")).trim().to_owned()
    }

    fn json(&mut self, command: &str) -> Value {
        serde_json::from_str(&self.run(command)).unwrap()
    }

    fn ask(&mut self, sql: &str) -> String {
        self.run(&format!("ask \"{sql}\""))
    }

    /// Waits until the answer fits the shell's `pattern`.
    fn answers(&mut self, sql: &str, pattern: &str) {
        self.run(&format!("sql=\"{sql}\"; becomes '{pattern}' 'ask \"$sql\"'"));
    }

    fn lists(&mut self, pattern: &str) {
        self.run(&format!("becomes '{pattern}' 'weir job list --dir data'"));
    }

    fn refuses(&self, command: &str, message: &str) {
        fail(&self.dir, &format!("{command} --dir data"), message);
    }

    /// Those of the first job, with their causes.
    fn recoveries(&mut self) -> Value {
        let console = self.json("weir status --dir data --json")["console"].take();
        self.json(&format!("curl -sf {}/api/overview", console.as_str().unwrap().trim_end_matches('/')))["recoveries"]
            .take()
    }

    fn signal(&mut self, signal: &str, job: &str) -> String {
        let status = self.json("weir status --dir data --json");
        let of_job = status["processes"].as_array().unwrap().iter().filter(|process| process["job"] == job);
        let pids = Vec::from_iter(of_job.map(|process| process["pid"].to_string())).join(" ");
        self.run(&format!("kill -{signal} {pids}"));
        pids
    }
}

#[test]
fn billing_is_right_and_has_no_recovery_beside_jobs_that_backfill_hang_fail_and_are_removed() {
    let mut site = Site::start("--machines 3");
    site.run(
        "weir load --dir data --meters 2000 --seconds 60 > load.txt & LOAD=$!
        view 'readings (meter int8)' readings 'seen AS SELECT meter, count(*) AS n FROM readings GROUP BY meter' > theft.sql
        view 'readings (meter int8)' readings 'bad AS SELECT sum(1 / (meter - meter)) AS n FROM readings' > broken.sql",
    );
    site.answers("SELECT sum(next_offset) > 10000 FROM epoch_offsets WHERE topic = 'readings'", "t");
    let before = site.recoveries();
    assert!(before.is_array());

    site.run("add theft theft.sql --workers 2; add broken broken.sql || true; add stuck theft.sql");
    site.lists("*broken*division by zero*");
    site.answers("SELECT * FROM broken.bad", "*division by zero*");

    // Each of its processes hangs, and then each of another job's dies.
    let stuck = site.signal("STOP", "stuck");
    site.lists("*stuck*not committing*");
    site.signal("KILL", "theft");
    let epoch: u64 = site.ask("SELECT max(epoch) FROM epochs").parse().unwrap();
    site.answers(&format!("SELECT max(epoch) > {epoch} + 10 FROM epochs"), "t");
    site.run("weir job remove --dir data stuck --delete");
    site.run(&format!("becomes '' 'ps -o pid= -p \"{stuck}\"'"));

    site.refuses("job remove theft", "add --delete");
    let old: u64 = site.ask("SELECT max(epoch) FROM theft.epochs").parse().unwrap();
    site.run("weir job remove --dir data theft --delete");
    site.answers("SELECT * FROM theft.seen", "*does not exist*");
    site.run("add theft theft.sql");
    assert_eq!(site.ask(&format!("SELECT min(epoch) > {old} FROM theft.epochs")), "t");

    assert!(site.run("wait $LOAD; weir verify --dir data").starts_with("Every bill is right"));
    let judged = "(SELECT sum(n) FROM theft.seen) + (SELECT count(*) FROM theft.rejects)";
    site.answers(&format!("SELECT {judged} = (SELECT count(*) FROM log.readings)"), "t");
    assert_eq!(site.recoveries(), before);
}

/// A cluster whose first job sums `sales`, and whose job `big` counts them.
fn shop() -> Site {
    let scripts = tempfile::tempdir().unwrap();
    let first = scripts.path().join("first.sql");
    let job = "CREATE SOURCE sales (shop int8, cents int8) WITH (topic = 'sales');
        CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(cents) AS n FROM sales GROUP BY shop;";
    std::fs::write(&first, job).unwrap();
    let mut site = Site::start(&format!("--machines 3 --job {}", first.display()));
    site.run(
        r#"sell() { seq $1 | sed 's/.*/1|{"shop": 1, "cents": 5}/' | send sales; }
        view 'sales (shop int8)' sales 'totals AS SELECT shop, count(*) AS n FROM sales GROUP BY shop' > big.sql
        sell 10; add big big.sql"#,
    );
    site.answers(BOTH, "50|10");
    site
}

const BOTH: &str = "SELECT mine.n, its.n FROM totals mine JOIN big.totals its USING (shop)";

#[test]
fn each_job_is_a_schema_with_epochs_of_its_own() {
    let mut site = shop();
    site.run("weir epoch keep --dir data early; weir epoch keep --dir data --name big early; sell 10");
    site.answers(BOTH, "100|20");
    for (path, table, n) in
        [("public", "totals", "100"), ("public", "big.totals", "20"), ("big, public", "totals", "20")]
    {
        assert_eq!(site.ask(&format!("SET search_path = {path}; SELECT n FROM {table} WHERE shop = 1")), n);
    }
    assert_eq!(site.ask("SELECT max(n) FROM big.totals_changes"), "20");
    assert_eq!(site.ask("SELECT DISTINCT topic FROM big.weir_view_sources"), "sales");
    let schemas = "SELECT table_schema FROM information_schema.tables WHERE table_name = 'totals' ORDER BY 1";
    assert_eq!(site.ask(schemas), "big\npublic");
    assert!(site.ask(r"\d big.totals").contains("shop|bigint"));
    assert!(site.run(r#"pg_dump "$LEDGER" -t big.totals"#).contains("COPY big.totals"));

    site.run(
        "view 'sales (shop int8)' sales 'weir_view_sources AS SELECT count(*) AS n FROM sales' > odd.sql; add odd odd.sql",
    );
    site.answers("SELECT n FROM odd.weir_view_sources", "20");

    let at = |epochs: &str| format!("SET weir.epoch = '{epochs}'; {BOTH}");
    assert_eq!(site.ask(&at("big:early")), "100|10");
    assert_eq!(site.ask(&at("early, big:early")), "50|10");
    assert!(site.ask(&at("early")).contains("ERROR"));
    assert!(site.ask(&at("small:3")).contains("there is none"));

    site.refuses("job remove big --delete", "named epoch");
    site.run("weir epoch drop --dir data --name big early");

    // A transaction goes on reading a job that is removed meanwhile.
    let script = r#"psql "$LEDGER" -Atq -c 'BEGIN ISOLATION LEVEL REPEATABLE READ' -c 'SELECT count(*) FROM big.totals' \
        -c '\! weir job remove --dir data big --delete > /dev/null; sleep 3' -c 'SELECT n FROM big.totals'"#;
    assert_eq!(site.run(script), "1\n20");
    site.answers(schemas, "public");
}

#[test]
fn an_added_job_goes_from_allowing_repeats_to_dropping_them() {
    let mut site = Site::start("--machines 1");
    site.run(
        r#"view 's (n INT)' events 'total AS SELECT count(*) FROM s' > job.sql; add j job.sql
        for copy in 1 2; do echo '{"n":1}' | kcat -b "$KAFKA" -P -t events; done"#,
    );
    site.answers("SELECT count FROM j.total", "2");
    site.run(r#"sed -i "s/repeats = 'allow'/dedup_by = 'n', dedup_for = '1 day'/" job.sql"#);
    site.run("weir upgrade --dir data --name j --job job.sql");
    site.answers("SELECT count FROM j.total", "1");
}

#[test]
fn an_added_job_is_changed_backed_up_and_restored() {
    let mut site = shop();
    let before = site.recoveries();
    site.refuses("job add big --job big.sql", "big");
    site.refuses("job add public --job big.sql", "public");
    site.refuses("upgrade --name small --job big.sql", "small");
    site.run(
        r#"echo "CREATE SINK counts FROM totals WITH (topic = 'counts');" >> big.sql
        weir upgrade --dir data --name big --job big.sql; weir rescale --dir data --name big --workers 2
        weir savepoint take --dir data --name big before; sell 10"#,
    );
    site.refuses("job add second --job big.sql", "counts");
    let echo = Path::new(WEIR).with_file_name("examples/echo");
    site.run(&format!("cp {} echo; add copy echo; rm echo big.sql; echo '1|one' | send in", echo.display()));
    let last = |topic: &str| format!(r#"kcat -b "$KAFKA" -C -t {topic} -eq | sort | tail -1"#);
    site.run(&format!("becomes '*20*' '{}'; becomes one '{}'", last("counts"), last("out")));
    assert!(!site.run("weir savepoint list --dir data").contains("before"));
    assert_eq!(site.recoveries(), before);

    site.run(
        "weir backup --dir data --to backup; weir down --dir data; rm -r data
        weir restore --dir data --from backup --machines 2; connect; sell 10; echo '1|two' | send in",
    );
    site.answers(BOTH, "150|30");
    site.run(&format!("becomes '*30*' '{}'; becomes two '{}'", last("counts"), last("out")));
    assert!(site.run("weir savepoint list --dir data --name big").contains("before"));

    site.run(&format!("weir job remove --dir data copy --delete; cp {} echo", echo.display()));
    site.refuses("job add copy --job echo", "has the output of another job");
}

#[test]
fn the_first_job_is_not_upgraded_to_take_producers_that_an_added_job_keeps_out_not_even_by_stages() {
    let mut site = shop();
    site.run(
        r#"sed "s/, repeats = 'allow'//" big.sql > strict.sql; add strict strict.sql
        first() { view 'sales (shop int8, cents int8)' sales "totals AS SELECT shop, $1 AS n FROM sales GROUP BY shop"; }
        first 'sum(cents)' > same.sql; first 'sum(cents + 1)' > staged.sql"#,
    );
    for options in ["same.sql", "same.sql --check", "staged.sql"] {
        site.refuses(&format!("upgrade --job {options}"), "since the job `strict` reads it too");
    }
    site.run("weir job remove --dir data strict --delete; weir upgrade --dir data --job staged.sql");
    site.answers(BOTH, "60|10");
}

#[test]
fn a_job_that_outgrows_its_budget_stops_and_goes_on_once_that_is_raised() {
    let mut site = shop();
    site.run(
        r#"view 'notes (id int8, words text)' notes 'kept AS SELECT id, max(words) AS words FROM notes GROUP BY id' > notes.sql
        add notes notes.sql --disk-mib 2
        write() { head -c 6000000 /dev/urandom | base64 -w 1000 | awk '{ print NR "|{\"id\": " NR ", \"words\": \"" $0 "\"}" }' | send notes; }
        write"#,
    );
    site.lists("*notes*has stopped*");
    site.run("sell 10; echo '0|{\"id\": 0}' | send notes");
    site.answers(BOTH, "100|20");
    site.run("weir job set --dir data notes --disk-mib 1000");
    site.answers("SELECT count(*) FROM notes.kept", "8001");
}

#[test]
fn a_job_that_hangs_keeps_expired_records_only_up_to_its_budget() {
    let mut site = shop();
    site.run("weir job set --dir data big --disk-mib 5");
    site.signal("STOP", "big");
    site.run(
        r#"weir set retention 5s --dir data --delete
        head -c 15000000 /dev/urandom | base64 -w 1000 | sed 's/.*/1|{"shop": 2, "words": "&"}/' | send sales"#,
    );
    site.lists("*has stopped*");
    site.run(r#"becomes 0 'kcat -b "$KAFKA" -C -t sales -eq | wc -l'"#);
    site.run("weir job set --dir data big");
    site.lists("*Nothing was skipped*--name big*");
    site.answers(BOTH, "50|10");
}

#[test]
fn a_transaction_that_began_before_a_jobs_first_epoch_still_lists_tables() {
    let mut site = shop();
    let script = r#"list() {
            psql "$LEDGER" -Atq -c 'BEGIN ISOLATION LEVEL REPEATABLE READ' -c 'SELECT 1 FROM totals WHERE false' \
                -c '\! until [ -e added ]; do sleep 0.2; done' -c 'SELECT count(*) > 0 FROM information_schema.tables' 2>&1
        }
        (add late big.sql > /dev/null; sleep 1; touch added) &
        for try in {1..60}; do list & sleep 0.05; done | sort -u; wait"#;
    assert_eq!(site.run(script), "t");
}

#[test]
fn a_job_that_stopped_before_its_first_checkpoint_skips_nothing_in_silence() {
    let mut site = shop();
    site.run(
        r#"head -c 15000000 /dev/urandom | base64 -w 1000 | sed 's/.*/1|{"shop": 2, "words": "&"}/' | send sales
        view 'sales (words text)' sales 'kept AS SELECT words, count(*) FROM sales GROUP BY words' > words.sql
        weir job add --dir data words --job words.sql --disk-mib 1 || true"#,
    );
    site.lists("*words*has stopped*");
    site.run(r#"weir set retention 5s --dir data --delete; becomes 0 'kcat -b "$KAFKA" -C -t sales -eq | wc -l'"#);
    site.run("weir job set --dir data words --disk-mib 500");
    site.lists("*words*Nothing was skipped*");
}

#[test]
fn a_source_that_an_upgrade_adds_just_before_the_job_stops_skips_nothing_in_silence() {
    let mut site = shop();
    // The job's only machine is down, so the new program completes no checkpoint.
    site.run(
        r#"view 'notes (words text)' notes 'noted AS SELECT count(*) AS n FROM notes' > notes.sql
        add maker notes.sql; weir job remove --dir data maker --delete; cat big.sql notes.sql > more.sql
        head -c 6000000 /dev/urandom | base64 -w 1000 | sed 's/.*/1|{"words": "&"}/' | send notes
        weir job set --dir data big --machines m3 --disk-mib 2
        kill -9 $(weir status --dir data | awk '$1 == "m3" && $2 == "machine" { print $3 }')"#,
    );
    site.lists("*big*no coordinator leads it*");
    site.run(
        r#"becomes '*fits*' 'weir upgrade --dir data --name big --job more.sql --check'
        weir upgrade --dir data --name big --job more.sql > /dev/null 2>&1 & UPGRADE=$!
        becomes '*more.sql*' 'weir job list --dir data --json'; kill $UPGRADE
        weir set retention 5s --dir data --delete"#,
    );
    site.lists("*has stopped*");
    site.run(
        r#"weir up --dir data; connect; becomes 0 'kcat -b "$KAFKA" -C -t notes -eq | wc -l'
        weir set retention 1day --dir data; echo '1|{"words": "new"}' | send notes
        weir job set --dir data big --disk-mib 500
        outcome() { weir job list --dir data | grep -o 'Nothing was skipped' || ask 'SELECT n FROM big.noted'; }
        becomes '@(Nothing was skipped|1)' outcome"#,
    );
    assert_eq!(site.run("outcome"), "Nothing was skipped");
    site.run("weir skip-lost --dir data --name big notes");
    site.answers("SELECT n FROM big.noted", "1");
    assert_eq!(site.ask("SELECT sum(next_offset - first_offset) FROM big.log_gaps WHERE topic = 'notes'"), "8000");
}

#[test]
fn a_job_that_is_refused_keeps_no_ports() {
    let mut site = shop();
    site.run("echo 'CREATE SOURC a' > typo.sql");
    for name in ["a", "b", "c"] {
        site.refuses(&format!("job add {name} --job typo.sql --workers 100"), "SOURC");
    }
}

#[test]
fn a_job_that_was_its_topics_only_reader_can_be_added_again_unless_the_topic_has_taken_repeats_since() {
    let mut site = shop();
    site.run(
        r#"view 'notes (n int8)' notes 'noted AS SELECT count(*) FROM notes' | sed "s/, repeats = 'allow'//" > notes.sql
        note() { echo '{"n": 1}' | kcat -b "$KAFKA" -P -t notes -X enable.idempotence=$1; }
        add notes notes.sql; note true; weir job remove --dir data notes --delete; note true; add notes notes.sql"#,
    );
    site.answers("SELECT count FROM notes.noted", "2");
    site.run("weir job remove --dir data notes --delete; becomes 0 'note false 2> /dev/null; echo $?'");
    site.refuses("job add notes --job notes.sql", "may store a record twice");
}

#[test]
fn advice_about_an_added_job_names_it() {
    let mut site = shop();
    site.run(
        r#"view 'notes (n int8 PRIMARY KEY)' notes 'noted AS SELECT n AS x FROM notes' > notes.sql
        add notes notes.sql; echo '1|{"n": 0}' | send notes; sed -i 's|SELECT n|SELECT 1 / n|' notes.sql"#,
    );
    site.answers("SELECT x FROM notes.noted", "0");
    site.refuses("upgrade --name notes --job notes.sql", "`weir upgrade --cancel --name notes`");
    site.lists("*weir upgrade --cancel --name notes*");
}

#[test]
fn a_job_that_stopped_in_a_new_sources_first_read_can_skip_what_has_expired_since() {
    let mut site = shop();
    site.run(
        r#"view 'notes (words text)' notes 'noted AS SELECT words FROM notes' > notes.sql; cat big.sql notes.sql > more.sql
        add maker notes.sql; weir job remove --dir data maker --delete
        head -c 45000000 /dev/urandom | base64 -w 1000 | sed 's/.*/1|{"words": "&"}/' | send notes
        weir job set --dir data big --read-mib 1; weir upgrade --dir data --name big --job more.sql"#,
    );
    site.answers("SELECT max(next_offset) > 2000 FROM big.epoch_offsets WHERE topic = 'notes'", "t");
    site.run(
        r#"used() { weir job list --dir data | grep -oE '[0-9]+ of' | cut -d ' ' -f 1; }
        becomes '*Budget*' 'weir job set --dir data big --disk-mib $(($(used) + 1))'"#,
    );
    site.lists("*has stopped*");
    site.run(
        r#"weir set retention 5s --dir data --delete; becomes 0 'kcat -b "$KAFKA" -C -t notes -eq | wc -l'
        weir set retention 1day --dir data; echo '1|{"words": "new"}' | send notes
        weir job set --dir data big --disk-mib 500"#,
    );
    site.lists("*Nothing was skipped*");
    site.run("weir skip-lost --dir data --name big notes");
    let skipped = "SELECT sum(next_offset - first_offset) FROM big.log_gaps WHERE topic = 'notes'";
    site.answers(&format!("SELECT count(*) + ({skipped}) FROM big.noted"), "60001");
}

#[test]
fn all_changes_of_a_job_can_be_read_though_its_epochs_begin_above_a_removed_jobs() {
    let mut site = shop();
    let last = site.ask("SELECT max(epoch) FROM big.epochs");
    site.run("weir job remove --dir data big --delete; add big big.sql");
    site.answers("SELECT max(n) FROM big.totals_changes WHERE epoch > 0", "10");
    assert_eq!(site.ask("SELECT max(n) FROM big.totals_changes"), "10");
    site.answers(&format!("SELECT max(n) FROM big.totals_changes WHERE epoch > {last}"), "*ERROR*");
}

#[test]
fn a_restore_onto_fewer_machines_has_ports_for_every_job() {
    let mut site = shop();
    // With these workers the jobs need more ports than one machine has by default.
    site.run(
        "weir job set --dir data big --workers 60 --interval 5s; add small big.sql --machines m3
        weir backup --dir data --to backup; weir down --dir data; rm -r data
        weir restore --dir data --from backup --machines 1; connect; sell 10",
    );
    site.answers("SELECT n FROM small.totals", "20");
    assert!(!site.run("weir job list --dir data").contains("ports"));
}
