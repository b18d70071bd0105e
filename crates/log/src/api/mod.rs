//! Kafka's requests. An `Err` from here closes the connection, which is the protocol's only answer to some things.

mod fetch;
mod groups;
mod list_offsets;
mod offsets;
mod produce;
mod topics;

use std::cell::RefCell;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures::future::{FutureExt, LocalBoxFuture, ready};
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, ApiVersionsResponse, RequestHeader, ResponseHeader, api_versions_response::ApiVersion,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use weir_kafka::ErrorCode;

use crate::{broker::Broker, pace::Pace};

/// Decoding can take fifty times a request's size in memory, and only records need much.
const LARGEST_OTHER_REQUEST: usize = 4 << 20;

/// The versions served. librdkafka turns features off unless certain old ones are listed, so Produce is listed from 0,
/// as Apache Kafka lists it, although neither serves any below 3.
const VERSIONS: &[(ApiKey, i16, i16)] = &[
    (ApiKey::Produce, 0, 9),
    (ApiKey::Fetch, 4, 12),
    (ApiKey::ListOffsets, 1, 6),
    (ApiKey::Metadata, 0, 12),
    (ApiKey::OffsetCommit, 2, 8),
    (ApiKey::OffsetFetch, 1, 7),
    (ApiKey::FindCoordinator, 0, 3),
    // Later versions of these four bring static membership.
    (ApiKey::JoinGroup, 0, 4),
    (ApiKey::Heartbeat, 0, 2),
    (ApiKey::LeaveGroup, 0, 2),
    (ApiKey::SyncGroup, 0, 2),
    (ApiKey::ApiVersions, 0, 4),
    (ApiKey::CreateTopics, 2, 7),
    (ApiKey::CreatePartitions, 0, 3),
    (ApiKey::InitProducerId, 0, 4),
    (ApiKey::DeleteGroups, 0, 2),
];

/// The rest of a request's work, which gives the response unless the client wants none.
pub(crate) type Answer<'a> = LocalBoxFuture<'a, Result<Option<Bytes>>>;

/// Does what cannot wait for a request's turn to be answered.
pub(crate) async fn begin<'a>(broker: &'a Broker, pace: &'a RefCell<Pace>, frame: Bytes) -> Result<Answer<'a>> {
    let mut start = frame.clone();
    let (key, version, correlation_id) = (start.try_get_i16()?, start.try_get_i16()?, start.try_get_i32()?);
    let key = ApiKey::try_from(key).map_err(|()| anyhow!("request {key} is unknown"))?;
    let call = Call { version, correlation_id };
    if !VERSIONS.iter().any(|&(served, min, max)| served == key && (min..=max).contains(&version)) {
        // A client that is newer than the broker learns from this what to send instead.
        ensure!(key == ApiKey::ApiVersions, "version {version} of {key:?} is not supported");
        let response = versions().with_error_code(ErrorCode::UnsupportedVersion.code());
        return Ok(ready(Call { version: 0, ..call }.encode(&response)).boxed_local());
    }
    if key == ApiKey::Produce {
        return produce::begin(broker, pace, call, call.decode(frame)?).await;
    }
    ensure!(frame.len() <= LARGEST_OTHER_REQUEST, "a request of {} bytes is too large", frame.len());
    Ok(respond(broker, key, call, frame).boxed_local())
}

async fn respond(broker: &Broker, key: ApiKey, call: Call, frame: Bytes) -> Result<Option<Bytes>> {
    match key {
        ApiKey::ApiVersions => call.decode::<ApiVersionsRequest>(frame).and_then(|_| call.encode(&versions())),
        ApiKey::Fetch => call.encode(&fetch::fetch(broker, call.decode(frame)?).await?),
        ApiKey::ListOffsets => call.encode(&list_offsets::list(broker, call.decode(frame)?).await?),
        ApiKey::Metadata => call.encode(&topics::describe(broker, call.decode(frame)?, call.version).await?),
        ApiKey::CreateTopics => call.encode(&topics::create(broker, call.decode(frame)?).await),
        ApiKey::CreatePartitions => call.encode(&topics::grow(broker, call.decode(frame)?).await),
        ApiKey::InitProducerId => call.encode(&produce::new_producer(broker, call.decode(frame)?).await),
        ApiKey::FindCoordinator => call.encode(&offsets::find_coordinator(broker, call.decode(frame)?)),
        ApiKey::OffsetCommit => call.encode(&offsets::commit(broker, call.decode(frame)?).await?),
        ApiKey::OffsetFetch => call.encode(&offsets::fetch(broker, call.decode(frame)?).await?),
        ApiKey::DeleteGroups => call.encode(&offsets::delete_groups(broker, call.decode(frame)?).await?),
        ApiKey::JoinGroup => call.encode(&groups::join(broker, call.decode(frame)?).await),
        ApiKey::SyncGroup => call.encode(&groups::sync(broker, call.decode(frame)?).await),
        ApiKey::Heartbeat => call.encode(&groups::heartbeat(broker, call.decode(frame)?)),
        ApiKey::LeaveGroup => call.encode(&groups::leave(broker, call.decode(frame)?)),
        _ => bail!("{key:?} is not supported"),
    }
}

/// What ties a response to its request.
#[derive(Clone, Copy)]
struct Call {
    version: i16,
    correlation_id: i32,
}

impl Call {
    fn decode<R: Request>(self, mut frame: Bytes) -> Result<R> {
        RequestHeader::decode(&mut frame, R::header_version(self.version))?;
        R::decode(&mut frame, self.version)
    }

    fn encode<R: Encodable + HeaderVersion>(self, response: &R) -> Result<Option<Bytes>> {
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        let header_version = R::header_version(self.version);
        let size = header.compute_size(header_version)? + response.compute_size(self.version)?;
        let mut frame = BytesMut::with_capacity(size);
        header.encode(&mut frame, header_version)?;
        response.encode(&mut frame, self.version)?;
        Ok(Some(frame.freeze()))
    }
}

fn versions() -> ApiVersionsResponse {
    let served = VERSIONS.iter().map(|&(key, min, max)| {
        ApiVersion::default().with_api_key(key as i16).with_min_version(min).with_max_version(max)
    });
    ApiVersionsResponse::default().with_api_keys(served.collect())
}

/// An error for one item of a request.
#[derive(Clone, Debug)]
struct Failure {
    code: ErrorCode,
    message: Option<StrBytes>,
}

impl Failure {
    fn new(code: ErrorCode, message: impl ToString) -> Failure {
        Failure { code, message: Some(text(message)) }
    }
}

impl From<ErrorCode> for Failure {
    fn from(code: ErrorCode) -> Failure {
        Failure { code, message: None }
    }
}

fn text(value: impl ToString) -> StrBytes {
    StrBytes::from_string(value.to_string())
}

fn code_of<T>(outcome: &Result<T, ErrorCode>) -> i16 {
    outcome.as_ref().err().map_or(0, |code| code.code())
}
