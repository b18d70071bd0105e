use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteGroupsRequest, DeleteRecordsRequest, DeleteTopicsRequest,
    DescribeConfigsRequest, DescribeGroupsRequest, FetchRequest, FindCoordinatorRequest, HeartbeatRequest,
    IncrementalAlterConfigsRequest, InitProducerIdRequest, JoinGroupRequest, LeaveGroupRequest, ListGroupsRequest,
    ListOffsetsRequest, MetadataRequest, OffsetCommitRequest, OffsetFetchRequest, ProduceRequest, RequestHeader,
    ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest, SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use weir_runtime::{Address, Host, Realm, Tls};

use crate::Error;

const LARGEST_RESPONSE: usize = 256 << 20;

/// A connection to one broker, which answers requests in the order sent. It has no time limits and never retries.
pub struct Connection {
    link: weir_runtime::Connection,
    sent: i32,
    received: i32,
    /// With the broker's address. Without one, requests carry [`crate::CLIENT_ID`].
    pub(crate) alias: Option<(Rc<Alias>, Address)>,
}

/// Another client id than Weir's own, and who hears of what is sent under it.
pub(crate) struct Alias {
    pub id: StrBytes,
    pub on_request: Box<OnRequest>,
}

type OnRequest = dyn Fn(&Address, usize);

/// A request that this client knows, with a version that every broker from Kafka 3.1 to 4 speaks.
pub trait Versioned: Request {
    /// The version to send.
    const VERSION: i16;
}

macro_rules! versions {
    ($($request:ty => $version:literal,)*) => {
        $(impl Versioned for $request { const VERSION: i16 = $version; })*
    };
}

versions! {
    CreatePartitionsRequest => 1,
    CreateTopicsRequest => 4,
    DeleteGroupsRequest => 1,
    DeleteRecordsRequest => 1,
    DeleteTopicsRequest => 3,
    DescribeConfigsRequest => 2,
    DescribeGroupsRequest => 4,
    FetchRequest => 12,
    FindCoordinatorRequest => 2,
    HeartbeatRequest => 3,
    IncrementalAlterConfigsRequest => 0,
    InitProducerIdRequest => 1,
    JoinGroupRequest => 5,
    LeaveGroupRequest => 2,
    ListGroupsRequest => 2,
    ListOffsetsRequest => 6,
    MetadataRequest => 10,
    OffsetCommitRequest => 7,
    OffsetFetchRequest => 7,
    ProduceRequest => 8,
    SaslAuthenticateRequest => 1,
    SaslHandshakeRequest => 1,
    SyncGroupRequest => 3,
}

impl Connection {
    fn over(link: weir_runtime::Connection) -> Connection {
        Connection { link, sent: 0, received: 0, alias: None }
    }

    /// Connects to `broker`.
    pub async fn open(host: &Host, broker: &Address) -> Result<Connection, Error> {
        let link = host.connect(broker, LARGEST_RESPONSE).await.map_err(Error::unanswered)?;
        Ok(Connection::over(link))
    }

    /// Connects to `broker` only if it proves to be of `realm`.
    pub async fn open_within(host: &Host, broker: &Address, realm: Realm) -> Result<Connection, Error> {
        let link = host.connect_as_member(realm, broker, LARGEST_RESPONSE).await.map_err(Error::unanswered)?;
        Ok(Connection::over(link))
    }

    pub(crate) async fn open_plainly(host: &Host, broker: &Address) -> Result<Connection, Error> {
        let link = host.connect_plainly(broker, LARGEST_RESPONSE).await.map_err(Error::unanswered)?;
        Ok(Connection::over(link))
    }

    pub(crate) async fn open_securely(host: &Host, broker: &Address, tls: &Tls) -> Result<Connection, Error> {
        let link = host.connect_securely(broker, LARGEST_RESPONSE, tls).await.map_err(Error::from_link)?;
        Ok(Connection::over(link))
    }

    /// Sends `request` and waits for its answer. No other request may be in flight.
    pub async fn call<R: Versioned>(&mut self, request: &R) -> Result<R::Response, Error> {
        self.call_in(R::VERSION, request).await
    }

    /// Like [`Connection::call`], in another version.
    pub async fn call_in<R: Request>(&mut self, version: i16, request: &R) -> Result<R::Response, Error> {
        self.send_in(version, request).await?;
        self.receive_in::<R>(version).await
    }

    /// Sends `request`. If this is cancelled, the connection must not be used again.
    pub async fn send<R: Versioned>(&mut self, request: &R) -> Result<(), Error> {
        self.send_in(R::VERSION, request).await
    }

    /// Like [`Connection::send`], in another version.
    pub async fn send_in<R: Request>(&mut self, version: i16, request: &R) -> Result<(), Error> {
        self.sent = self.sent.wrapping_add(1);
        let id = self.alias.as_ref().map_or(StrBytes::from_static_str(crate::CLIENT_ID), |(alias, _)| alias.id.clone());
        let frame = encode(request, version, self.sent, id).map_err(|cause| Error::Unsendable(cause.to_string()))?;
        if let Some((alias, broker)) = &self.alias {
            (alias.on_request)(broker, frame.len());
        }
        self.link.sender.send(vec![vec![frame]]).await.map_err(Error::unanswered)
    }

    /// Waits for the answer to the oldest request in flight, which must be an `R`. Cancel-safe.
    pub async fn receive<R: Versioned>(&mut self) -> Result<R::Response, Error> {
        self.receive_in::<R>(R::VERSION).await
    }

    /// Like [`Connection::receive`], in another version.
    pub async fn receive_in<R: Request>(&mut self, version: i16) -> Result<R::Response, Error> {
        let mut frame = self.link.receiver.receive().await.map_err(Error::from_link)?;
        self.received = self.received.wrapping_add(1);
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version));
        if header.map_err(Error::unanswered)?.correlation_id != self.received {
            return Err(Error::unanswered("the broker answered another request"));
        }
        R::Response::decode(&mut frame, version).map_err(Error::unanswered)
    }
}

fn encode<R: Request>(request: &R, version: i16, correlation_id: i32, client_id: StrBytes) -> anyhow::Result<Bytes> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_correlation_id(correlation_id)
        .with_client_id(Some(client_id));
    let header_version = R::header_version(version);
    let mut frame = BytesMut::with_capacity(header.compute_size(header_version)? + request.compute_size(version)?);
    header.encode(&mut frame, header_version)?;
    request.encode(&mut frame, version)?;
    Ok(frame.freeze())
}
