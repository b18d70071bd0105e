//! Jobs and queries that meet another topic of the same name, on real processes.

use std::fs;

use kafka_protocol::messages::{DeleteTopicsRequest, FindCoordinatorRequest, TopicName};
use weir_cluster::LocalCluster;
use weir_kafka::{Client, Connection};
use weir_servers::kafka::Broker;

use crate::command::succeed;
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const SALES: &str = "CREATE SOURCE sales (n INT) WITH (topic = 'sales');
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM sales;";
const MORE_HELPERS: &str = r#"
sell() { for n in "${@:2}"; do echo "{\"n\": $n}"; done | kcat -b "$KAFKA" -P -t sales -p $1 -X enable.idempotence=true; }
await() { for try in {1..600}; do [[ $(ask "$1") == $2 ]] && break; sleep 0.2; done; ask "$1"; }
"#;

/// A cluster of one machine that runs a job in SQL.
struct Site {
    dir: tempfile::TempDir,
    shell: Shell,
}

impl Site {
    fn start(job: &str, outside: Option<String>) -> Site {
        let dir = tempfile::tempdir().unwrap();
        let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
        fs::write(dir.path().join("job.sql"), job).unwrap();
        let mut up = "up --dir data --job job.sql --machines 1 --partitions 1 --interval 500ms".to_owned();
        if let Some(broker) = outside {
            fs::write(dir.path().join("kafka.toml"), format!("[kafka]\nbrokers = ['{broker}']")).unwrap();
            up += " --connections kafka.toml";
        }
        succeed(&dir, &up);
        shell.run(&format!("{HELPERS}{MORE_HELPERS}connect\n"));
        Site { dir, shell }
    }

    fn run(&mut self, commands: &str) -> String {
        self.shell.run(&format!("{commands}\n")).trim().to_owned()
    }

    fn upgrade(&self, job: &str) {
        fs::write(self.dir.path().join("job.sql"), job).unwrap();
        succeed(&self.dir, "upgrade --dir data --job job.sql");
    }

    fn own_log(&self) -> weir_runtime::Address {
        LocalCluster::open(env!("CARGO_BIN_EXE_weir"), &self.dir.path().join("data")).unwrap().kafka().remove(0)
    }

    /// Gives `sales` so many partitions. If it `starts_anew`, any topic of that name is deleted first.
    fn make_sales(&self, partitions: i32, starts_anew: bool) {
        weir_runtime::real::run(self.dir.path(), async |host| {
            let client = Client::new(&host, vec![self.own_log()]);
            if starts_anew {
                let mut connection = Connection::open(&host, &self.own_log()).await.unwrap();
                connection.call(&FindCoordinatorRequest::default()).await.unwrap();
                let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName("sales".into())]);
                assert_eq!(connection.call(&request).await.unwrap().responses[0].error_code, 0);
            }
            client.create_topic("sales", partitions).await.unwrap();
            client.grow_topic("sales", partitions).await.unwrap();
        });
    }
}

#[test]
fn jobs_of_two_clusters_read_all_of_a_recreated_topic_and_none_reads_on_in_the_next() {
    let other =
        "CREATE SOURCE other (n INT) WITH (topic = 'other'); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM other;";
    let mut first = Site::start(other, None);
    first.make_sales(1, false);
    first.run("sell 0 100 200 300");
    first.make_sales(2, true);
    first.run("sell 0 1 2");
    assert_eq!(first.run("ask 'SELECT log_partition, log_offset FROM log.sales ORDER BY 2'"), "0|3\n0|4");

    let mut second = Site::start(SALES, Some(first.own_log().to_string()));
    assert_eq!(second.run("await 'SELECT sum FROM total' 3"), "3");
    first.make_sales(3, false);
    first.run("sell 1 4; sell 2 8");
    assert_eq!(second.run("await 'SELECT sum FROM total' 15"), "15");
    // A new view needs all records, and none has expired.
    let squares = "CREATE MATERIALIZED VIEW squares AS SELECT sum(n * n) FROM sales;";
    second.upgrade(&format!("{SALES}{squares}"));
    assert_eq!(second.run("await 'SELECT sum FROM squares' 85"), "85");

    first.make_sales(3, true);
    first.run("sell 0 1000");
    let stopped =
        "for try in {1..300}; do weir status --dir data | grep -o -m1 'was deleted' && break; sleep 0.2; done";
    assert_eq!(second.run(stopped), "was deleted");
    assert_eq!(second.run("ask 'SELECT sum FROM total'"), "15");

    first.upgrade(&format!("{other}{SALES}"));
    assert_eq!(first.run("await 'SELECT sum FROM total' 1000"), "1000");
    first.upgrade(&format!("{other}{SALES}{squares}"));
    assert_eq!(first.run("await 'SELECT sum FROM squares' 1000000"), "1000000");
    assert_eq!(first.run("ask 'SELECT log_offset FROM log.sales'"), "5");
}

#[test]
fn a_topic_takes_no_notice_of_a_job_that_reads_its_namesake_in_apache_kafka() {
    let broker = Broker::start();
    broker.java_client().run(r#"create sales 1; send - sales 0 {"n":1} {"n":2}"#);
    let mut site = Site::start(SALES, Some(broker.address.to_string()));
    assert_eq!(site.run("await 'SELECT sum FROM total' 3"), "3");
    site.make_sales(1, false);
    let own_log = site.own_log();
    assert_eq!(site.run(&format!("KAFKA={own_log}; sell 0 5 6 7 8 9; ask 'SELECT count(*) FROM log.sales'")), "5");
    site.make_sales(1, true);
}

#[test]
fn wait_for_goes_by_the_topic_in_apache_kafka_and_not_by_its_namesake() {
    let broker = Broker::start();
    broker.java_client().run(r#"create sales 2; send - sales 0 {"n":1} {"n":2}"#);
    let mut site = Site::start(SALES, Some(broker.address.to_string()));
    assert_eq!(site.run("await 'SELECT sum FROM total' 3"), "3");
    let wait_for = |site: &mut Site, place: &str| {
        site.run(&format!(r#"ask "SET statement_timeout = '60s'; SELECT weir.wait_for('sales', {place})""#))
    };
    assert!(wait_for(&mut site, "2, 0").contains("has no partition 2"));
    site.make_sales(3, false);
    assert!(wait_for(&mut site, "2, 0").contains("has no partition 2"));

    site.run("weir backup --dir data --to copy; weir down --dir data; rm -r data");
    site.run("weir restore --dir data --from copy --take-over --machines 1; connect");
    assert_eq!(site.run("await 'SELECT count(*) FROM log_gaps' 3"), "3");
    let epoch = wait_for(&mut site, "0, 1");
    assert!(epoch.parse::<u64>().is_ok(), "{epoch}");
}
