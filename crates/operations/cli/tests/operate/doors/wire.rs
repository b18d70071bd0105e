//! A Kafka client that can send anything.

use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};
use weir_kafka::{BatchBuilder, Compression, ErrorCode};
use weir_runtime::Tls;
use weir_security::scram::{Hash, MECHANISM, Opening};

use super::Secured;

pub struct Wire(pub TlsStream<TcpStream>);

impl Wire {
    pub async fn stranger(cluster: &Secured) -> Wire {
        let broker = &cluster.0.kafka()[0];
        let socket = TcpStream::connect(broker.to_string()).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let connector = TlsConnector::from(Arc::new(Tls::load(&cluster.trust()).unwrap().config()));
        Wire(connector.connect(broker.host.clone().try_into().unwrap(), socket).await.unwrap())
    }

    pub async fn user(cluster: &Secured, user: &str) -> Wire {
        let mut wire = Wire::stranger(cluster).await;
        assert_eq!(wire.log_in(user, &cluster.password(user)).await, Ok(()));
        wire
    }

    /// A refusal is its code and its message.
    pub async fn log_in(&mut self, user: &str, password: &str) -> Result<(), (Option<ErrorCode>, String)> {
        let handshake = self.call(1, &SaslHandshakeRequest::default().with_mechanism(MECHANISM.into())).await;
        assert_eq!(handshake.unwrap().error_code, 0);
        let step = |message: String| SaslAuthenticateRequest::default().with_auth_bytes(message.into());
        let (opening, message) = Opening::new(Hash::Sha256, user, "nonce".to_owned());
        let challenge = self.call(2, &step(message)).await.unwrap().auth_bytes;
        let (proof, message) = opening.answer(&challenge, password).unwrap();
        let outcome = self.call(2, &step(message)).await.unwrap();
        if let Some(message) = outcome.error_message {
            return Err((ErrorCode::try_from_code(outcome.error_code), message.to_string()));
        }
        proof.verify(&outcome.auth_bytes).unwrap();
        Ok(())
    }

    pub async fn call<R: Request>(&mut self, version: i16, request: &R) -> io::Result<R::Response> {
        self.send(version, request).await?;
        let mut frame = vec![0; self.0.read_u32().await? as usize];
        self.0.read_exact(&mut frame).await?;
        let mut frame = Bytes::from(frame);
        ResponseHeader::decode(&mut frame, R::Response::header_version(version)).unwrap();
        Ok(R::Response::decode(&mut frame, version).unwrap())
    }

    pub async fn send<R: Request>(&mut self, version: i16, request: &R) -> io::Result<()> {
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        let mut frame = BytesMut::new();
        header.encode(&mut frame, R::header_version(version)).unwrap();
        request.encode(&mut frame, version).unwrap();
        self.send_raw(&[&(frame.len() as u32).to_be_bytes(), &frame[..]].concat()).await
    }

    pub async fn send_raw(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes).await?;
        self.0.flush().await
    }

    pub async fn is_served(&mut self) -> bool {
        self.call(0, &ApiVersionsRequest::default()).await.is_ok()
    }

    /// Appends to partition 0, and gives the error code.
    pub async fn produce(&mut self, value: &[u8]) -> io::Result<i16> {
        let mut batch = BatchBuilder::default();
        batch.push(0, None, Some(value));
        let records = batch.finish(Compression::None, None).bytes().clone();
        let data = PartitionProduceData::default().with_records(Some(records));
        let topic = TopicProduceData::default().with_name(readings()).with_partition_data(vec![data]);
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000).with_topic_data(vec![topic]);
        Ok(self.call(8, &request).await?.responses[0].partition_responses[0].error_code)
    }
}

pub fn readings() -> TopicName {
    TopicName("readings".into())
}

/// A request for all of partition 0.
pub fn fetch() -> FetchRequest {
    let partition = FetchPartition::default().with_partition_max_bytes(i32::MAX);
    let topic = FetchTopic::default().with_topic(readings()).with_partitions(vec![partition]);
    FetchRequest::default().with_topics(vec![topic])
}
