//! Kafka's requests. An `Err` from here closes the connection, which is the protocol's only answer to some things.

mod carryover;
mod changes;
mod configs;
mod deleting;
mod epochs;
mod fetch;
mod groups;
mod holds;
mod keyless;
mod late_batches;
mod line;
mod list_offsets;
mod listing;
mod login;
mod new_epochs;
mod offsets;
mod options;
mod produce;
mod rationed;
mod relayed;
mod rights;
mod rules;
mod topics;
mod whole_requests;

use std::{cell::RefCell, rc::Rc};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures::future::{FutureExt, LocalBoxFuture, ready};
use kafka_protocol::messages::produce_response::BatchIndexAndErrorMessage;
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, ApiVersionsResponse, RequestHeader, ResponseHeader, api_versions_response::ApiVersion,
};
use kafka_protocol::protocol::{Encodable, HeaderVersion, Request, StrBytes};
use weir_kafka::ErrorCode;
use weir_security::Rights;

pub(crate) use self::{line::Line, login::log_in, whole_requests::Settled};
use self::{rationed::Rationed, rights::Guarded, rights::rights_of};
use crate::{broker::Broker, door::Guest, memory::Held, pace::Pace, stall, view::Reach};

/// Only records need much room.
const LARGEST_OTHER_REQUEST: usize = 4 << 20;
/// For lists of which each entry is a command, which the voters must sync.
const MOST_COMMANDS: usize = 1000;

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
    (ApiKey::JoinGroup, 0, 5),
    (ApiKey::Heartbeat, 0, 3),
    (ApiKey::LeaveGroup, 0, 3),
    (ApiKey::SyncGroup, 0, 3),
    (ApiKey::ApiVersions, 0, 4),
    (ApiKey::CreateTopics, 2, 7),
    (ApiKey::CreatePartitions, 0, 3),
    (ApiKey::InitProducerId, 0, 4),
    (ApiKey::DeleteGroups, 0, 2),
    (ApiKey::OffsetDelete, 0, 0),
    (ApiKey::ListGroups, 0, 5),
    (ApiKey::DescribeGroups, 0, 5),
    (ApiKey::DeleteTopics, 1, 6),
    (ApiKey::DeleteRecords, 0, 2),
    (ApiKey::DescribeConfigs, 1, 4),
    (ApiKey::AlterConfigs, 0, 2),
    (ApiKey::IncrementalAlterConfigs, 0, 1),
    (ApiKey::DescribeLogDirs, 1, 3),
    // It is only ever refused. If it were not listed, librdkafka would wait in silence.
    (ApiKey::ConsumerGroupHeartbeat, 0, 1),
];

/// Jobs of other clusters send this. It is not listed, because franz-go would use it, and then stop for good at a recreated
/// topic. By its name, it goes on with the first record.
const FETCH_BY_ID: (ApiKey, i16, i16) = (ApiKey::Fetch, 13, 13);

/// It is listed only while clients are [told of any epoch](epochs::Announcer).
const EPOCH_ENDS: (ApiKey, i16, i16) = (ApiKey::OffsetForLeaderEpoch, 2, 4);

/// The rest of a request's work, which gives the response unless the client wants none.
pub(crate) type Answer<'a> = LocalBoxFuture<'a, Result<Option<Bytes>>>;

/// Does what cannot wait for a request's turn to be answered.
pub(crate) async fn begin<'a>(
    broker: &'a Rc<Broker>,
    guest: &'a Guest,
    pace: &'a RefCell<Pace>,
    line: Line,
    frame: Bytes,
) -> Result<Answer<'a>> {
    let rights = rights_of(guest)?;
    let (key, call) = Call::read(&frame)?;
    // A producer's connection may carry nothing else.
    if key == ApiKey::Produce && !guest.habits.has_worked() {
        let id = client_id(&frame)?;
        guest.habits.note_name(&id);
        guest.whereabouts.note_id(&id);
    }
    guest.habits.note_request(key, call.version);
    if !call.is_served(key) {
        ensure!(key == ApiKey::ApiVersions, "version {} of {key:?} is not supported", call.version);
        return Ok(ready(call.offer_older(versions(broker, &[]))).boxed_local());
    }
    if key == ApiKey::Produce {
        return produce::begin(broker, guest, pace, line, rights, call, frame).await;
    }
    ensure!(frame.len() <= LARGEST_OTHER_REQUEST, "a request of {} bytes is too large", frame.len());
    // The work's state takes kilobytes, which the many requests that wait for their turn should not.
    Ok(async move { Box::pin(respond(broker, key, line, Asked { broker, guest, call, frame })).await }.boxed_local())
}

async fn respond(broker: &Rc<Broker>, key: ApiKey, line: Line, asked: Asked<'_>) -> Result<Option<Bytes>> {
    let (guest, version) = (asked.guest, asked.call.version);
    let client_id = client_id(&asked.frame)?;
    let line = line.of_client(guest, &client_id);
    guest.whereabouts.note_id(&client_id);
    let reach = if broker.is_near(guest) { Reach::All } else { guest.habits.reach(key, version) };
    match key {
        ApiKey::ApiVersions => asked.serve(async |it| Ok(greet(broker, guest, it).await)).await,
        ApiKey::Fetch => asked.serve(async |it| fetch::fetch(broker, guest, reach, it, version).await).await,
        ApiKey::ListOffsets => asked.serve(async |it| list_offsets::list(broker, guest, it).await).await,
        ApiKey::OffsetForLeaderEpoch => asked.serve(async |it| epochs::ends(broker, guest, it).await).await,
        ApiKey::Metadata => asked.serve(async |it| topics::describe(broker, guest, it, version).await).await,
        ApiKey::CreateTopics => asked.serve(async |it| topics::create(broker, guest, line, it, version).await).await,
        ApiKey::CreatePartitions => asked.serve(async |it| topics::grow(broker, guest, line, it).await).await,
        ApiKey::InitProducerId => asked.serve(async |it| Ok(produce::new_producer(broker, guest, it).await)).await,
        ApiKey::FindCoordinator => {
            asked.serve(async |it| Ok(offsets::find_coordinator(broker, guest, it, version))).await
        }
        ApiKey::OffsetCommit => asked.serve(async |it| offsets::commit(broker, guest, line, it).await).await,
        ApiKey::OffsetFetch => asked.serve(async |it| offsets::fetch(broker, guest, line, it, version).await).await,
        ApiKey::DeleteGroups => asked.serve(async |it| offsets::delete_groups(broker, guest, line, it).await).await,
        ApiKey::OffsetDelete => asked.serve(async |it| offsets::delete(broker, guest, line, it).await).await,
        ApiKey::JoinGroup => asked.serve(async |it| groups::join(broker, guest, line, &client_id, it).await).await,
        ApiKey::SyncGroup => asked.serve(async |it| groups::sync(broker, guest, it).await).await,
        ApiKey::Heartbeat => asked.serve(async |it| groups::heartbeat(broker, guest, line, it).await).await,
        ApiKey::LeaveGroup => asked.serve(async |it| Ok(groups::leave(broker, guest, line, it, version).await)).await,
        ApiKey::ConsumerGroupHeartbeat => asked.serve(async |it| Ok(groups::refuse_new_protocol(it))).await,
        ApiKey::ListGroups => asked.serve(async |it| listing::groups(broker, guest, it).await).await,
        ApiKey::DescribeGroups => asked.serve(async |it| listing::members(broker, guest, it).await).await,
        ApiKey::DescribeLogDirs => asked.serve(async |it| listing::sizes(broker, guest, it).await).await,
        ApiKey::DeleteTopics => asked.serve(async |it| deleting::topics(broker, guest, line, it).await).await,
        ApiKey::DeleteRecords => asked.serve(async |it| deleting::records(broker, guest, line, reach, it).await).await,
        ApiKey::DescribeConfigs => asked.serve(async |it| configs::describe(broker, guest, it).await).await,
        ApiKey::AlterConfigs => asked.serve(async |it| configs::replace(broker, guest, line, it).await).await,
        ApiKey::IncrementalAlterConfigs => asked.serve(async |it| configs::change(broker, guest, line, it).await).await,
        _ => bail!("{key:?} is not supported"),
    }
}

/// A request that waits for its turn. Its client decides how long that takes, by not reading earlier answers.
struct Asked<'a> {
    broker: &'a Broker,
    guest: &'a Guest,
    call: Call,
    frame: Bytes,
}

fn client_id(frame: &Bytes) -> Result<String> {
    // Later versions of the header only add to its end.
    let header: RequestHeader = Rationed::new(frame.clone()).decode(1)?;
    Ok(header.client_id.unwrap_or_default().chars().take(groups::LONGEST_NAME).collect())
}

impl Asked<'_> {
    async fn serve<R: Guarded>(self, work: impl AsyncFnOnce(R) -> Result<R::Response>) -> Result<Option<Bytes>> {
        self.guest.allowance.take_turn().await;
        let (request, _held) = self.call.decode_for::<R>(self.guest, self.frame)?;
        if let Some(group) = request.group().filter(|id| offsets::check_group_id(id).is_ok()) {
            self.broker.finish_taking_over(group).await?;
        }
        let rights = rights_of(self.guest)?;
        let mut refusal = request.refusal(&rights);
        if let (None, Some(group)) = (&refusal, request.group())
            && groups::is_anothers(self.broker, self.guest, group).await?
        {
            refusal = request.refusal(&Rights::default());
        }
        let response = match refusal {
            Some(refusal) => {
                let key = ApiKey::try_from(R::KEY).expect("it is served");
                self.guest.visitor.note_refusal(&format!("{key:?}"));
                refusal
            }
            None => work(request).await?,
        };
        // A fetch may have waited for records that were written after its user was removed.
        rights::confirm(self.guest, &rights)?;
        self.call.encode(&response)
    }
}

/// What ties a response to its request.
#[derive(Clone, Copy)]
struct Call {
    version: i16,
    correlation_id: i32,
}

impl Call {
    fn read(mut frame: &[u8]) -> Result<(ApiKey, Call)> {
        let (key, version, correlation_id) = (frame.try_get_i16()?, frame.try_get_i16()?, frame.try_get_i32()?);
        let key = ApiKey::try_from(key).map_err(|()| anyhow!("request {key} is unknown"))?;
        Ok((key, Call { version, correlation_id }))
    }

    fn is_served(self, key: ApiKey) -> bool {
        VERSIONS
            .iter()
            .chain([&FETCH_BY_ID, &EPOCH_ENDS])
            .any(|&(served, min, max)| served == key && (min..=max).contains(&self.version))
    }

    /// A client that is newer than the broker learns from this what to send instead.
    fn offer_older(self, versions: ApiVersionsResponse) -> Result<Option<Bytes>> {
        Call { version: 0, ..self }.encode(&versions.with_error_code(ErrorCode::UnsupportedVersion.code()))
    }

    fn decode<R: Request>(self, frame: Bytes) -> Result<R> {
        self.decode_rationed(&mut Rationed::new(frame))
    }

    /// Decodes at the expense of `guest`, who pays for the memory as long as it is held.
    fn decode_for<R: Request>(self, guest: &Guest, frame: Bytes) -> Result<(R, Held<'_>)> {
        let mut frame = Rationed::new(frame);
        let request = self.decode_rationed(&mut frame);
        guest.allowance.charge(frame.price());
        Ok((request?, guest.memory.hold(frame.price())))
    }

    fn decode_rationed<R: Request>(self, frame: &mut Rationed) -> Result<R> {
        frame.decode::<RequestHeader>(R::header_version(self.version))?;
        frame.decode(self.version)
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

async fn greet(broker: &Broker, guest: &Guest, request: ApiVersionsRequest) -> ApiVersionsResponse {
    guest.habits.note_name(&request.client_software_name);
    // A client waits for this answer, so all else that it sends is later.
    if guest.habits.has_only_greeted() && guest.greeted_after.get().is_none() {
        guest.greeted_after.set(Some(Line::present_date(broker).await));
    }
    stall::try_write_if_asked(broker, guest, &request, versions(broker, &[])).await
}

fn versions(broker: &Broker, others: &[(ApiKey, i16, i16)]) -> ApiVersionsResponse {
    let served = VERSIONS.iter().chain(others).chain(epochs::Announcer::is_needed(broker).then_some(&EPOCH_ENDS)).map(
        |&(key, min, max)| ApiVersion::default().with_api_key(key as i16).with_min_version(min).with_max_version(max),
    );
    ApiVersionsResponse::default().with_api_keys(served.collect())
}

/// An error for one item of a request.
#[derive(Clone, Debug)]
struct Failure {
    code: ErrorCode,
    message: Option<StrBytes>,
    /// The records of a batch that are at fault, if not all are.
    records: Vec<BatchIndexAndErrorMessage>,
}

impl Failure {
    fn new(code: ErrorCode, message: impl ToString) -> Failure {
        Failure { code, message: Some(text(message)), records: Vec::new() }
    }
}

impl From<ErrorCode> for Failure {
    fn from(code: ErrorCode) -> Failure {
        Failure { code, message: None, records: Vec::new() }
    }
}

/// The code and the message that a client gets.
fn told<T>(outcome: &Result<T, Failure>) -> (i16, Option<StrBytes>) {
    outcome.as_ref().err().map_or((0, None), |failure| (failure.code.code(), failure.message.clone()))
}

fn check_commands(count: usize) -> Result<()> {
    ensure!(count <= MOST_COMMANDS, "a request may name at most {MOST_COMMANDS} topics, partitions or groups");
    Ok(())
}

fn text(value: impl ToString) -> StrBytes {
    StrBytes::from_string(value.to_string())
}

fn code_of<T>(outcome: &Result<T, ErrorCode>) -> i16 {
    outcome.as_ref().err().map_or(0, |code| code.code())
}
