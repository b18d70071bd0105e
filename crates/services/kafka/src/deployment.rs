//! How Weir's own clients tell a restored log from its original, which has the same id as a Kafka cluster.
//!
//! The question and the answer are a tagged field of `Metadata`. No other client asks, so none is sent the answer.

use bytes::Bytes;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse};
use weir_runtime::Deployment;

/// Apache Kafka counts its own from 0.
const TAG: i32 = 0x3EE1;

pub(crate) fn ask_for_deployment(request: MetadataRequest) -> MetadataRequest {
    request.with_unknown_tagged_field(TAG, Bytes::new())
}

/// An empty response to `request`, but for the broker's `deployment` if that is asked for.
pub fn tell_deployment(request: &MetadataRequest, deployment: Deployment) -> MetadataResponse {
    let field = request.unknown_tagged_fields.get(&TAG).map(|_| (TAG, deployment.0.to_be_bytes().to_vec().into()));
    MetadataResponse::default().with_unknown_tagged_fields(field.into_iter().collect())
}

/// A broker that does not say is of a build that runs only the first.
pub(crate) fn deployment_in(response: &MetadataResponse) -> Deployment {
    let field = response.unknown_tagged_fields.get(&TAG).and_then(|field| field.first_chunk());
    field.map(|bytes| Deployment(u64::from_be_bytes(*bytes))).unwrap_or_default()
}
