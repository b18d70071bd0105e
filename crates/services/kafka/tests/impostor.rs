//! On an open cluster, anybody can listen on the port of a broker that is down, and knows the log's id.

use std::time::Duration;

use bytes::BytesMut;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse, ResponseHeader};
use kafka_protocol::protocol::{Encodable, HeaderVersion};
use weir_kafka::{Client, Versioned};
use weir_runtime::{Address, Deployment, Host, Listener, Realm, real};

const OURS: Realm = Realm::new(1, 7);
const SAME_MARK: Realm = Realm::new(1, 8);
const LOG_ID: &str = "known to all";

/// Answers every request as one for metadata.
async fn play_broker(mut listener: Box<dyn Listener>) {
    const VERSION: i16 = <MetadataRequest as Versioned>::VERSION;
    loop {
        let mut link = listener.accept().await;
        while let Ok(request) = link.receiver.receive().await {
            let (mut frame, id) = (BytesMut::new(), i32::from_be_bytes(request[4..8].try_into().unwrap()));
            let header = ResponseHeader::default().with_correlation_id(id);
            header.encode(&mut frame, MetadataResponse::header_version(VERSION)).unwrap();
            MetadataResponse::default().with_cluster_id(Some(LOG_ID.into())).encode(&mut frame, VERSION).unwrap();
            _ = link.sender.send(vec![vec![frame.freeze()]]).await;
        }
    }
}

/// Whether a client of `own` takes an answer within `seconds` from a broker that knows the secret of `realm`.
async fn is_believed(host: &Host, realm: Realm, own: Realm, seconds: u64) -> bool {
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let address = Address::new("127.0.0.1", port);
    let _broker = host.spawn(play_broker(host.listen_publicly(realm, &address, 1 << 20).await.unwrap()));
    let client = Client::new(host, vec![address]).only_of_cluster(LOG_ID).signing_for(own);
    client.at_most(Duration::from_secs(seconds), client.metadata(&[])).await.is_ok()
}

#[test]
fn the_jobs_client_believes_only_a_broker_that_knows_the_clusters_secret() {
    real::run(".".as_ref(), async |host| {
        assert!(is_believed(&host, OURS, OURS, 60).await);
        assert!(!is_believed(&host, SAME_MARK, OURS, 1).await);
    });
}

#[test]
fn a_restored_job_does_not_believe_a_broker_that_names_no_deployment() {
    real::run(".".as_ref(), async |host| assert!(!is_believed(&host, OURS, OURS.deployed_as(Deployment(5)), 2).await));
}
