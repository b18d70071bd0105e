//! Rights by topic and by table, with real clients.

use std::fs;

use kafka_protocol::messages::fetch_request::FetchTopic;
use kafka_protocol::messages::{MetadataRequest, TopicName};
use reqwest::Method;
use weir_clients::block_on;
use weir_console::Access;
use weir_kafka::ErrorCode;

use super::Secured;
use super::outside_clients::run;
use super::wire::{Wire, fetch};
use crate::command::{fail, succeed};
use crate::operate::http::{request, send};

const PASSWORD: &str = "a-password-for-all";

impl Secured {
    pub(super) fn add_user(&self, name: &str, rights: &str) {
        fs::write(self.0.dir().join("password"), PASSWORD).unwrap();
        succeed(self.0.dir(), &format!("user add {name} --rights {rights} --password-file password --replace"));
    }

    fn kcat(&self, user: &str, arguments: &str) -> Result<String, String> {
        let command = format!(
            "kcat -b {} -X security.protocol=SASL_SSL -X ssl.ca.location={} -X sasl.mechanism=SCRAM-SHA-256 \
             -X sasl.username={user} -X sasl.password={PASSWORD} {arguments}",
            self.0.kafka()[0],
            self.authority_file().display(),
        );
        run(self, command.split(' '))
    }

    pub(super) fn url(&self, user: &str) -> String {
        let (node, authority) = (&self.0.ledger()[0], self.authority_file());
        format!("postgresql://{user}:{PASSWORD}@{node}/weir?sslmode=verify-full&sslrootcert={}", authority.display())
    }

    fn psql(&self, user: &str, sql: &str) -> Result<String, String> {
        run(self, ["psql", &self.url(user), "-XAtq", "-v", "VERBOSITY=verbose", "-c", sql])
    }

    /// Waits until the log of `role` has a line with all of these `words`.
    pub(super) fn await_log(&self, role: &str, words: &[&str]) {
        let has_line = || {
            let log = fs::read_to_string(self.0.dir().join(format!("m1/logs/{role}.log"))).unwrap();
            log.lines().any(|line| words.iter().all(|word| line.contains(word)))
        };
        crate::operate::incarnations::until(&format!("{words:?} in the log"), has_line);
    }
}

#[test]
fn a_vendor_writes_and_reads_only_its_own_topics() {
    let cluster = Secured::start(0);
    cluster.add_user("vendor", "produce:readings,read:read*");
    cluster.add_user("clerk", "produce:prices,read:readings");
    cluster.add_user("all", "read");
    fail(cluster.0.dir(), "user add wrong --rights read:bills,intervals", "read:bills,read:intervals");
    assert!(succeed(cluster.0.dir(), "user list").contains("produce:readings,read:read*"));
    fs::write(cluster.0.dir().join("lines"), "one\n").unwrap();
    let produce = |user, topic| cluster.kcat(user, &format!("-X enable.idempotence=true -P -t {topic} -p 0 -l lines"));
    let consume = |user, topic| cluster.kcat(user, &format!("-C -t {topic} -p 0 -e -q"));
    produce("vendor", "readings").unwrap();
    produce("clerk", "prices").unwrap();
    // The clerk is shown both topics, and so is refused only when it comes to the records.
    for refused in [
        produce("vendor", "prices"),
        consume("vendor", "prices"),
        produce("clerk", "readings"),
        consume("clerk", "prices"),
    ] {
        assert!(refused.as_ref().is_err_and(|it| it.contains("Topic authorization failed")), "{refused:?}");
    }
    assert_eq!(["readings", "prices"].map(|topic| consume("all", topic).unwrap()), ["one\n"; 2]);
    assert_eq!(cluster.kcat("vendor", "-G group -X auto.offset.reset=earliest -e -q readings").unwrap(), "one\n");
    let listed = cluster.kcat("vendor", "-L").unwrap();
    assert!(listed.contains("readings") && !listed.contains("prices"), "{listed}");

    block_on(async |_| {
        let mut wire = Wire::stranger(&cluster).await;
        wire.log_in("clerk", PASSWORD).await.unwrap();
        let topics = wire.call(12, &MetadataRequest::default().with_topics(None)).await.unwrap().topics;
        let prices = TopicName("prices".into());
        let id = topics.iter().find(|it| it.name.as_ref() == Some(&prices)).unwrap().topic_id;
        let mut outsider = Wire::stranger(&cluster).await;
        outsider.log_in("vendor", PASSWORD).await.unwrap();
        let asked = kafka_protocol::messages::metadata_request::MetadataRequestTopic::default();
        let asked = vec![asked.clone().with_name(Some(prices.clone())), asked.with_topic_id(id)];
        let told = outsider.call(12, &MetadataRequest::default().with_topics(Some(asked))).await.unwrap().topics;
        assert!(told.len() == 2 && told[0].topic_id.is_nil() && told[1].name.is_none(), "{told:?}");
        let mut both = fetch();
        both.topics.insert(0, both.topics[0].clone().with_topic(prices.clone()));
        let by_id = fetch().with_topics(vec![
            FetchTopic::default().with_topic_id(id).with_partitions(both.topics[0].partitions.clone()),
        ]);
        for (version, request, served) in [(11, both, 1), (13, by_id, 0)] {
            let mut answers = wire.call(version, &request).await.unwrap().responses;
            let refused = answers.pop().unwrap().partitions.remove(0);
            assert_eq!(refused.error_code, ErrorCode::TopicAuthorizationFailed.code());
            assert!(refused.records.is_none_or(|it| it.is_empty()));
            assert_eq!(
                answers.iter().filter(|it| !it.partitions[0].records.as_ref().unwrap().is_empty()).count(),
                served
            );
        }
        let mut commit = super::kafka::commit("clerks", 1);
        commit.topics.push(commit.topics[0].clone().with_name(prices));
        let answers = wire.call(8, &commit).await.unwrap().topics;
        let codes = Vec::from_iter(answers.iter().map(|it| it.partitions[0].error_code));
        assert_eq!(codes, [0, ErrorCode::TopicAuthorizationFailed.code()]);
    });
    cluster.await_log("log", &["uses a right", "vendor", "127.0.0.1", "produce", "readings"]);
    cluster.await_log("log", &["is refused", "clerk", "produce:readings"]);
}

#[test]
fn an_analyst_reads_only_its_own_tables_by_any_way() {
    let cluster = Secured::start(1);
    cluster.add_user("analyst", "read");
    crate::operate::incarnations::until("an epoch", || {
        cluster.psql("analyst", "SELECT count(*) > 0 FROM epochs") == Ok("t\n".into())
    });
    succeed(cluster.0.dir(), "epoch keep month --dir .");
    // The node keeps this answer, and a named epoch does not change.
    let kept = "SET weir.epoch = 'month'; SELECT count(*) FROM bills";
    assert_eq!(cluster.psql("analyst", kept).unwrap(), "0\n");
    assert_eq!(cluster.psql("analyst", kept).unwrap(), "0\n");
    crate::operate::incarnations::until("a line for each connection", || {
        let log = fs::read_to_string(cluster.0.dir().join("m1/logs/ledger.log")).unwrap();
        log.lines().filter(|line| ["uses a right", "analyst", "bills"].iter().all(|it| line.contains(it))).count() == 2
    });
    cluster.add_user("analyst", "read:interval*,read:readings");

    for table in ["intervals", "intervals_changes", "log.readings", "log_gaps"] {
        assert_eq!(cluster.psql("analyst", &format!("SELECT count(*) FROM {table}")).unwrap(), "0\n");
    }
    let ways = [
        "TABLE {}",
        "SELECT count(*) FROM {}",
        "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {})",
        "CREATE TEMPORARY VIEW intervals AS SELECT * FROM {}; TABLE intervals",
        "CREATE TEMPORARY TABLE mine AS SELECT * FROM {}",
        "COPY {} TO STDOUT",
        "BEGIN; DECLARE rows CURSOR FOR TABLE {}; FETCH ALL rows",
        "SET weir.epoch = 'month'; SELECT count(*) FROM {}",
    ];
    for table in ["bills", "bills_changes", "rejects", "log.contracts"] {
        for sql in ways.map(|way| way.replace("{}", table)) {
            let outcome = cluster.psql("analyst", &sql);
            assert!(outcome.as_ref().is_err_and(|it| it.contains("42501")), "{sql}: {outcome:?}");
        }
    }
    let privileges = "SELECT string_agg(has_table_privilege(name, 'select')::text, ' ' ORDER BY name) \
        FROM (VALUES ('bills'), ('epochs'), ('intervals_changes'), ('log.prices')) AS names (name)";
    assert_eq!(cluster.psql("analyst", privileges).unwrap(), "false true true false\n");
    let dump = run(&cluster, ["pg_dump", &cluster.url("analyst"), "-t", "intervals"]).unwrap();
    assert!(dump.contains("COPY public.intervals"), "{dump}");

    let as_analyst = |method, path| request(&cluster.0, method, path).basic_auth("analyst", Some(PASSWORD));
    let ask = |table| send(as_analyst(Method::POST, "/api/sql").body(format!(r#"{{"sql": "TABLE {table}"}}"#)));
    assert_eq!(ask("intervals").status, 200);
    assert!(ask("bills").body.contains("lacks the right to read `bills`"));
    for route in weir_console::routes().into_iter().filter(|it| matches!(it.access, Access::Read | Access::Administer))
    {
        assert_eq!(send(as_analyst(route.method, route.path)).status, 403, "{}", route.path);
    }
    cluster.await_log("ledger", &["uses a right", "analyst", "127.0.0.1", "intervals"]);
    cluster.await_log("ledger", &["is refused", "analyst", "read:bills"]);
}

#[test]
fn a_right_names_an_added_jobs_table_with_its_schema() {
    let cluster = Secured::start(1);
    let job = "CREATE SOURCE tips (id int8) WITH (topic = 'tips');
        CREATE MATERIALIZED VIEW bills AS SELECT id, count(*) FROM tips GROUP BY id;";
    fs::write(cluster.0.dir().join("theft.sql"), job).unwrap();
    succeed(cluster.0.dir(), "job add theft --job theft.sql --dir .");
    cluster.add_user("clerk", "read:bills");
    cluster.add_user("detective", "read:theft.*");
    for (user, own, other) in [("clerk", "bills", "theft.bills"), ("detective", "theft.bills", "bills")] {
        for ending in ["", "_changes"] {
            assert_eq!(cluster.psql(user, &format!("SELECT count(*) FROM {own}{ending}")).unwrap(), "0\n");
            let outcome = cluster.psql(user, &format!("TABLE {other}{ending}"));
            assert!(outcome.as_ref().is_err_and(|it| it.contains("42501")), "{user}: {outcome:?}");
        }
    }
    let outcome = cluster.psql("clerk", "SET search_path = theft; SELECT * FROM bills WHERE id = 1");
    assert!(outcome.as_ref().is_err_and(|it| it.contains("42501")), "{outcome:?}");
}

#[test]
fn a_failing_view_shows_a_limited_reader_no_value() {
    let cluster = Secured::start(1);
    let job = "CREATE SOURCE pay (person text, dept text, days text) WITH (topic = 'pay');
        CREATE MATERIALIZED VIEW salaries AS SELECT person, dept, days::int8 AS days FROM pay;
        CREATE MATERIALIZED VIEW headcount AS SELECT dept, count(*) FROM salaries GROUP BY dept;";
    fs::write(cluster.0.dir().join("staff.sql"), job).unwrap();
    fs::write(cluster.0.dir().join("pay.json"), r#"1|{"person": "secret name", "dept": "a", "days": "secret text"}"#)
        .unwrap();
    succeed(cluster.0.dir(), "job add staff --job staff.sql --dir .");
    cluster.add_user("all", "read,produce");
    cluster.add_user("analyst", "read:staff.headcount");
    cluster
        .kcat(
            "all",
            &format!("-P -X enable.idempotence=true -t pay -K | -l {}", cluster.0.dir().join("pay.json").display()),
        )
        .unwrap();
    let fails = || cluster.psql("all", "TABLE staff.headcount").is_err_and(|it| it.contains("secret name"));
    crate::operate::incarnations::until("the view's failure", fails);
    for sql in
        ["TABLE staff.headcount", "TABLE staff.headcount_changes", "SELECT * FROM staff.headcount WHERE dept = 'a'"]
    {
        let error = cluster.psql("analyst", sql).unwrap_err();
        assert!(error.contains("22P02") && error.contains("has no answer") && !error.contains("secret"), "{error}");
    }
}
