//! A job in SQL whose topic in Apache Kafka has lost records, to compaction or to a restore.

use std::fs;

use tempfile::TempDir;
use weir_servers::kafka::Broker;

use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const JOB: &str = "CREATE SOURCE s (n INT) WITH (topic = 't'); CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM s;";
const ADDED: &str = "CREATE MATERIALIZED VIEW squares AS SELECT sum(n * n) AS squares FROM s";
const BOTH: &str = "caught_up 'SELECT sum, squares FROM total, squares'";

/// `add PARTITION N…` sends each number as a batch, with itself as the key.
const MORE_HELPERS: &str = r#"
add() { for n in "${@:2}"; do echo "$n|{\"n\": $n}" | kcat -b "$BROKER" -P -t t -p $1 -K'|'; sleep 0.1; done; }
compacted_to() { for try in {1..300}; do [[ $(kcat -b "$BROKER" -C -t t -eq | wc -l) == $1 ]] && return; sleep 0.2; done; false; }
stops_with() { for try in {1..300}; do [[ $(weir status --dir data 2>&1) == *"$1"* ]] && return; sleep 0.2; done; false; }
upgrade() { weir upgrade --dir data --job "$@" 2>&1; }
"#;

/// `reader QUERY` writes a job whose view `v` reads the groups of a plain view.
const READER: &str = r#"reader() {
    cat job.sql - > reader.sql <<< "CREATE VIEW parts AS SELECT n, count(*), sum(6 / n) FROM s GROUP BY 1;
        CREATE MATERIALIZED VIEW v AS SELECT $1"
}"#;

struct Story {
    shell: Shell,
    broker: Broker,
    _dir: TempDir,
}

impl Story {
    fn begin(topic: &str) -> Story {
        let (broker, dir) = (Broker::start(), tempfile::tempdir().unwrap());
        broker.java_client().run(&format!("create t {topic}"));
        fs::write(dir.path().join("kafka.toml"), format!("[kafka]\nbrokers = ['{}']", broker.address)).unwrap();
        fs::write(dir.path().join("job.sql"), JOB).unwrap();
        fs::write(dir.path().join("next.sql"), [JOB, ADDED].concat()).unwrap();
        let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
        shell.run(&format!(
            "{HELPERS}{MORE_HELPERS}BROKER={}; DISK={:?}
            weir up --dir data --job job.sql --machines 1 --workers 2 --interval 500ms --connections kafka.toml
            connect\n",
            broker.address,
            broker.file("data")
        ));
        Story { shell, broker, _dir: dir }
    }

    fn run(&mut self, commands: &str) -> String {
        self.shell.run(&format!("{commands}\n")).trim().to_owned()
    }

    fn while_kafka_is_down(&mut self, commands: &str) {
        self.broker.kill();
        self.run(commands);
        self.broker.resume();
    }

    fn back_up(&mut self) {
        self.while_kafka_is_down("cp -a $DISK backup");
    }

    fn restore(&mut self) {
        self.while_kafka_is_down("rm -r $DISK; cp -a backup $DISK");
    }
}

#[test]
fn a_new_view_never_passes_compacted_records_and_a_job_that_was_down_only_if_told_to() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    story.run("add 0 1 2; wait_for 2; add 0 2 3; wait_for 4; compacted_to 3");
    let refusal = story.run("upgrade next.sql || true");
    assert!(refusal.contains("the topic 't', and compaction has removed offset 1 of partition 0"), "{refusal}");
    let refusal = story.run("upgrade next.sql --drop 'compacted records of t' || true");
    assert!(refusal.contains("New and changed views cannot do without them"), "{refusal}");

    story.run("weir down --dir data; add 0 4 4 5; compacted_to 5; timeout 10 weir up --dir data || true");
    story.run("stops_with 'compaction has removed offset 4 of partition 0'");
    assert_eq!(story.run("ask 'SELECT sum FROM total'"), "8");
    let refusal = story.run("upgrade job.sql --drop 'compacted records of t' || true");
    assert!(refusal.contains("run `weir skip-lost t`"), "{refusal}");
    assert!(story.run("weir skip-lost --dir data t; wait_for 7").contains("offsets 4 to 4 of partition 0"));
    assert_eq!(story.run("ask 'SELECT sum FROM total'"), "17");
    assert!(story.run("weir skip-lost --dir data t 2>&1 || true").contains("skips none"));
    assert_eq!(story.run("ask 'SELECT topic, log_partition, first_offset, next_offset FROM log_gaps'"), "t|0|4|5");
}

#[test]
fn the_sources_that_refusals_print_give_views_of_what_compaction_has_left_and_of_what_is_to_come() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    story.run("add 0 1 2; wait_for 2; add 0 2 3; wait_for 4; compacted_to 3");
    for (view, query, source) in [("remains", "sum(n + 0)", "s"), ("coming", "max(n), count(*)", "recent_s")] {
        let start = format!("CREATE MATERIALIZED VIEW {view} AS SELECT {query} FROM");
        let refusal =
            story.run(&format!("(cat job.sql; echo '{start} {source}') > next.sql; upgrade next.sql || true"));
        let advice = refusal.split('`').find(|it| it.starts_with("CREATE SOURCE")).expect(&refusal);
        story.run(&format!(r#"echo "{advice} {start} recent_{source};" >> job.sql; upgrade job.sql"#));
        story.run(&format!("caught_up 'SELECT 1 FROM {view}'"));
    }
    story.run("add 0 4; wait_for 5");
    assert_eq!(story.run("caught_up 'SELECT total.sum, remains.sum, count FROM total, remains, coming'"), "12|10|1");
    let starts = "SELECT view, source, topic, log_partition, first_offset FROM weir.view_sources ORDER BY 1";
    let listed = "coming|recent_recent_s|t|0|4\nremains|recent_s|t|0|0\ntotal|s|t|0|0";
    assert_eq!(story.run(&format!("ask '{starts}'")), listed);
}

#[test]
fn a_source_with_a_start_takes_no_compacted_topic_unasked_by_a_time_or_in_a_first_job() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    story.run(
        r#"add 0 1; at=$(date -u +%FT%T.%3NZ); add 0 2 2 3; wait_for 4; compacted_to 3
        later() { echo "CREATE SOURCE r (n INT) WITH (topic = 't', $1); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM r"; }"#,
    );
    let refusal = story.run(r#"(cat job.sql; later "start_at = '$at'") > next.sql; upgrade next.sql || true"#);
    assert!(
        refusal.contains("compaction has removed offset 1") && refusal.contains("compacted = 'allow'"),
        "{refusal}"
    );
    story.run(
        r#"weir down --dir data; rm -r data; later "start_offsets = '0:1'" > job.sql
        timeout 20 weir up --dir data --job job.sql --machines 1 --interval 500ms --connections kafka.toml || true
        stops_with 'compaction has removed offset 1'"#,
    );
}

#[test]
fn no_drop_excuses_records_that_are_compacted_while_a_new_view_catches_up() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    // The new view is slow for a record with 1, and quick for one with 0.
    story.run(
        r#"fill() { seq $1 $2 | sed "s/.*/&|{\"n\": $3}$(printf %$4s)/" | kcat -b "$BROKER" -P -t t -K'|'; sleep 0.1; }
        slow='SELECT count(*), max(length(replace(repeat(n::text, n * 5000), n::text, 22::text))) FROM s'
        (cat job.sql; echo "CREATE MATERIALIZED VIEW slow AS $slow") > next.sql
        fill 1 60000 1 1000; add 0 0; wait_for 60001
        upgrade next.sql; weir down --dir data
        fill 11 60000 0 1; add 0 -1; compacted_to 60002; timeout 10 weir up --dir data || true"#,
    );
    story.run("stops_with 'compaction has removed'");
    let refusal = story.run("upgrade next.sql --drop 'compacted records of t' || true");
    assert!(refusal.contains("the view slow needs all records of the topic 't'"), "{refusal}");
    assert!(story.run("ask 'SELECT count FROM slow'").contains("catching up"));
    story.run("upgrade job.sql --drop slow; wait_for 119992");
    assert_eq!(story.run("ask 'SELECT sum FROM total'"), "59999");
}

#[test]
fn no_epoch_passes_a_record_that_is_compacted_in_the_block_of_the_census_that_the_job_is_reading() {
    let mut story = Story::begin("64 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    // With so many partitions, and a long gap at its end, all records with 1 lie in one block.
    story.run(
        r#"put() { kcat -b "$BROKER" -P -t t -p 0 -K'|'; sleep 0.1; }
        zero() { echo "$1|{\"n\": 0}" | put; }
        slow='repeat(n::text, n * 5000)'; for round in {1..8}; do slow="replace($slow, n::text, n::text)"; done
        (cat job.sql; echo "CREATE MATERIALIZED VIEW slow AS SELECT max(length($slow)) FROM s") > next.sql
        upgrade next.sql; weir down --dir data
        seq 60000 | sed "s/.*/&|{\"n\": 1}$(printf %1000s)/" | put; seq 1000000 | sed 's/.*/1|{"n": 0}/' | put
        zero a; compacted_to 60001; timeout 10 weir up --dir data || true; stops_with 'compaction has removed offset 0'
        weir skip-lost --dir data t; zero 40000; zero b"#,
    );
    // If the job outruns the cleaner, it has all records.
    story.run(
        r#"is_over() { [[ $(weir status --dir data 2>&1) == *'removed more'* || $(ask 'SELECT sum FROM total') == 5999? ]]; }
        for try in {1..900}; do is_over && break; sleep 0.2; done; is_over"#,
    );
    let covered = "SELECT sum(next_offset) FROM epoch_offsets WHERE epoch = (SELECT max(epoch) FROM epochs)";
    let passed = story.run(&format!("ask 'SELECT least(({covered}), 60000) - coalesce(sum, 0) FROM total'"));
    assert!(matches!(&*passed, "0" | "1"), "one record was given up, and the job has passed {passed}");
}

#[test]
fn a_source_whose_ids_may_have_been_used_again_cannot_be_changed() {
    let mut story = Story::begin("1");
    story.run(
        r#"ids() { sed "s/n INT/n INT${3-}/; s/'t'/'t', dedup_by = 'n', dedup_for = '$2'/" $1 > ids.sql; }
        add 0 1 1 2; wait_for 3; ids job.sql '1 day'; upgrade ids.sql
        caught_up 'SELECT sum FROM total'; ids next.sql '1 day'; upgrade ids.sql"#,
    );
    assert_eq!(story.run(BOTH), "3|5");
    // However young the cluster is, the ids would be remembered from the upgrade on.
    for change in ["'1 day' ', note TEXT'", "'1 millisecond'"] {
        let refusal = story.run(&format!("ids next.sql {change}; upgrade ids.sql || true"));
        assert!(refusal.contains("nothing was changed") && refusal.contains("count each id only once"), "{refusal}");
    }
    let refusal = story.run("upgrade ids.sql --drop 'reused ids of t' || true");
    assert!(refusal.contains("would let views lack records"), "{refusal}");
    story.run("add 0 3; wait_for 4");
    assert_eq!(story.run(BOTH), "6|14");
}

#[test]
fn nor_can_one_that_has_a_start_under_any_name() {
    let mut story = Story::begin("1");
    story.run(
        r#"add 0 1; wait_for 1
        second() {
            cat job.sql - > ids.sql <<< "CREATE SOURCE $1 (n INT${2-})
                WITH (topic = 't', start_offsets = '0:1', dedup_by = 'n', dedup_for = '1 millisecond');
                CREATE MATERIALIZED VIEW recent AS SELECT sum(n) FROM $1"
        }
        second later; upgrade ids.sql; add 0 2; wait_for 2"#,
    );
    for name in ["later", "renamed"] {
        let refusal = story.run(&format!("second {name} ', note TEXT'; upgrade ids.sql || true"));
        assert!(refusal.contains("nothing was changed") && refusal.contains("count each id only once"), "{refusal}");
    }
    story.run("second renamed; upgrade ids.sql");
    assert_eq!(story.run("caught_up 'SELECT sum FROM recent'"), "2");
}

#[test]
fn a_reader_is_not_changed_while_kafka_is_away_and_gets_all_records_once_it_is_back() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    story.run(READER);
    story.run("add 0 1 2; wait_for 2; reader '* FROM parts'; upgrade reader.sql; caught_up 'SELECT 1 FROM v'");
    story.while_kafka_is_down("reader '* FROM parts WHERE n > 0'; upgrade reader.sql > outcome || true");
    let outcome = story.run("cat outcome");
    assert!(outcome.contains("nothing was changed") && !outcome.contains("CREATE INDEX"), "{outcome}");
    story.run("for try in {1..300}; do kcat -b $BROKER -C -t t -eq > /dev/null && break; sleep 0.2; done");
    story.run("add 0 0; wait_for 3; upgrade reader.sql");
    assert_eq!(story.run("caught_up 'SELECT sum(sum) FROM v'"), "9");
}

#[test]
fn once_records_are_gone_a_changed_reader_is_told_of_the_index_that_gives_it_the_groups() {
    let mut story = Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0");
    story.run(READER);
    story.run(
        r#"add 0 1 2; wait_for 2; reader '* FROM parts'; upgrade reader.sql; caught_up 'SELECT 1 FROM v'
        add 0 2 3; wait_for 4; compacted_to 3; reader 'sum FROM parts WHERE n > 0'"#,
    );
    let refusal = story.run("upgrade reader.sql || true");
    assert!(refusal.contains("`CREATE INDEX ON parts;`"), "{refusal}");
    story.run("reader 'sum FROM parts WHERE n > 0; CREATE INDEX ON parts'; upgrade reader.sql");
    assert_eq!(story.run("caught_up 'SELECT sum(sum) FROM v'"), "14");
}

#[test]
fn a_view_that_catches_up_does_not_hide_that_kafka_has_other_records_at_the_jobs_offsets() {
    let mut story = Story::begin("1");
    story.run("add 0 1; wait_for 1");
    story.back_up();
    story.run("add 0 2; wait_for 2");
    story.restore();
    story.run("add 0 10 20; stops_with 'lost records of t-0 before offset 2'");
    story.run("upgrade next.sql || true; stops_with 'lost records of t-0 before offset 2'; sleep 3");
    assert_eq!(story.run("ask 'SELECT sum FROM total'"), "3");
}

#[test]
fn the_job_stops_if_kafka_comes_back_without_a_partition_that_it_has_read() {
    let mut story = Story::begin("1");
    story.run("add 0 1; wait_for 1");
    story.back_up();
    story.broker.java_client().run("grow t 2");
    story.run("add 1 2; wait_for 2");
    story.restore();
    story.run("add 0 2; stops_with 'no longer has the partition t-1'; sleep 10");
    assert_eq!(story.run("ask 'SELECT sum FROM total'"), "3");
}

#[test]
fn a_restored_job_does_not_pass_a_deletion_that_compaction_has_removed() {
    let mut story =
        Story::begin("1 cleanup.policy=compact segment.ms=50 min.cleanable.dirty.ratio=0 delete.retention.ms=1");
    story.run("add 0 1 2; wait_for 2; weir backup --dir data --to vault; weir down --dir data; mv data original");
    story.run("echo '1|' | kcat -b $BROKER -P -t t -p 0 -K'|' -Z; sleep 0.1");
    // Kafka removes a tombstone in a later round than the record that it deletes, and each round needs new records.
    story.run("first() { kcat -b $BROKER -C -t t -eq -c 1 -f %o -o $1; }");
    story.run("for try in {1..150}; do add 0 $((try + 2)); [[ $(first 2) == 3 ]] && break; sleep 0.3; done");
    // The original may return, and a program of 0.2.0 would share its witnesses without a group of its own.
    assert!(story.run("weir restore --dir data --from vault").contains("`weir-witness-restored-"));
    story.run("stops_with 'compaction has removed offset 2 of partition 0'");
}
