//! TLS and SASL against a real broker.

use std::time::Duration;

use weir::connections::{Kafka, Mechanism, Sasl, TlsFiles};
use weir::log::Topic;
use weir_runtime::{Address, Host};
use weir_servers::kafka::{Broker, JavaClient, PASSWORD};
use weir_testing::conformance::source::on_real_host;

use crate::sources::apache_kafka::read_all;
use crate::sources::decode;

pub fn logging_in(broker: &Broker) -> Kafka {
    let (user, password_file) = ("reader".to_owned(), broker.file("password"));
    Kafka {
        clear_text: false,
        tls: Some(TlsFiles { ca_file: Some(broker.file("ca.pem")), ..TlsFiles::default() }),
        sasl: Some(Sasl { mechanism: Mechanism::ScramSha512, user, password_file }),
        ..Kafka::at(broker.with_sasl.clone())
    }
}

pub async fn check(host: &Host, broker: &Broker, java: &JavaClient) {
    // Many records of TLS make up one answer.
    let numbers = Vec::from_iter(0..20_000u64);
    java.run(&format!(
        "create secret 1; send - secret 0 {}",
        Vec::from_iter(numbers.iter().map(u64::to_string)).join(" ")
    ));
    let succeed = async |kafka: Kafka| assert!(read_all(host, &kafka, "secret").await.unwrap() == numbers);
    let fail = async |kafka: Kafka, complaint: &str| {
        let error = format!("{:#}", read_all(host, &kafka, "secret").await.unwrap_err());
        assert!(error.contains(complaint) && !error.contains(PASSWORD), "{error}");
    };
    let good = logging_in(broker);
    let (sasl, tls) = (good.sasl.clone().unwrap(), good.tls.clone().unwrap());
    let with_sasl = |sasl| Kafka { sasl: Some(sasl), ..good.clone() };
    let with_roots = |ca_file| Kafka { tls: Some(TlsFiles { ca_file, ..tls.clone() }), ..good.clone() };

    std::fs::write(broker.file("wrong"), "wrong").unwrap();
    for mechanism in [Mechanism::Plain, Mechanism::ScramSha256, Mechanism::ScramSha512] {
        succeed(with_sasl(Sasl { mechanism, ..sasl.clone() })).await;
        let wrong = Sasl { mechanism, password_file: broker.file("wrong"), ..sasl.clone() };
        fail(with_sasl(wrong), "cannot log in to Kafka as `reader`: Authentication failed").await;
    }
    fail(with_sasl(Sasl { password_file: broker.file("absent"), ..sasl.clone() }), "cannot read").await;
    fail(with_sasl(Sasl { user: "stranger".into(), ..sasl.clone() }), "Read on the topic").await;
    fail(Kafka { brokers: vec![broker.address.clone()], tls: None, ..good.clone() }, "takes no SASL").await;

    fail(with_roots(Some(broker.file("other-ca.pem"))), "UnknownIssuer").await;
    fail(with_roots(Some(broker.file("password"))), "holds no certificate").await;
    fail(with_roots(None), "TLS with Kafka failed").await;
    let by_another_name = vec![Address::new("localhost", broker.with_sasl.port)];
    fail(Kafka { brokers: by_another_name, ..good.clone() }, "not valid for name").await;

    let mutual = |tls| Kafka { tls: Some(tls), ..Kafka::at(broker.with_client_certificate.clone()) };
    let [certificate_file, key_file] = ["client.pem", "client.key"].map(|name| Some(broker.file(name)));
    succeed(mutual(TlsFiles { certificate_file, key_file, ..tls.clone() })).await;
    fail(mutual(tls.clone()), "TLS with Kafka failed").await;
}

#[test]
fn the_right_to_read_is_enough_to_find_a_topic_intact() {
    let broker = Broker::start();
    let (java, mut kafka) = (broker.java_client(), logging_in(&broker));
    kafka.sasl.as_mut().unwrap().user = "stranger".into();
    java.run("create whole 1; send - whole 0 1 2; allow whole stranger");
    on_real_host(async |host| {
        let topic = Topic::outside(&host, &kafka, "whole", decode);
        let story = async {
            // The right takes a moment to reach the broker.
            while topic.earliest().await.is_err() {
                host.sleep(Duration::from_millis(100)).await;
            }
            assert!(topic.is_intact().await.unwrap());
        };
        host.timeout(Duration::from_secs(600), story).await.unwrap();
    });
}

#[test]
fn a_cluster_that_cannot_be_reached_is_reported() {
    weir_simulator::simulate(0, async |simulation| {
        let kafka = Kafka::at(Address::new("nowhere", 9092));
        let error = read_all(&simulation.host(), &kafka, "any").await.unwrap_err().to_string();
        assert!(error.contains("no answer from Kafka") && error.contains("check [kafka]"), "{error}");
    });
}
