//! The page of a job between Apache Kafka and PostgreSQL, with its snapshots on S3.

use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role, Settings};
use weir_servers::kafka::Broker;
use weir_servers::postgres::Server;
use weir_servers::s3::S3Server;

use super::browser::Browser;
use crate::command::WEIR;
use crate::outside::{create_topics, parse, section};

#[test]
fn the_page_shows_the_job_and_names_the_database_that_is_down() {
    let (kafka, s3, mut postgres) =
        (Broker::start(), S3Server::start(), Server::start("max_prepared_transactions = 3"));
    create_topics(&kafka, 2);
    let sections = format!("[kafka]\nbrokers = ['{}']\n{}{}", kafka.address, section(&postgres), s3.section());
    let settings = Settings { interval: Duration::from_secs(3), partitions: 2, ..Settings::default() };
    let layout = Layout { machines: 1, workers: 1, connections: parse(&sections), settings, ..Layout::default() };
    let (cluster, browser) = (LocalCluster::temporary(WEIR, &layout).unwrap(), Browser::start());
    browser.open(&format!("http://{}/", cluster.config().machines[0].address(Role::Machine)));

    browser.wait_for("h1", "All is well");
    browser.wait_for("#checkpoints tbody", "worker 0 of m1");
    browser.wait_for("#graph .source", "readings");
    browser.wait_for("#topics", "The log has no topic");
    assert_eq!(browser.complaints(), Vec::<String>::new());
    assert!(super::run(&browser, "SELECT 1").contains("ask that server"));

    postgres.kill();
    browser.wait_for("#health.critical", "PostgreSQL at");
}
