//! How a process of the cluster shows a broker that a commit of offsets is its own, where there are no logins.
//!
//! The signature stands in the place of the member's id, which a commit without a generation does not need. It covers all
//! that is committed, so whoever overhears it can only repeat that commit.

use kafka_protocol::messages::OffsetCommitRequest;
use kafka_protocol::protocol::StrBytes;
use weir_runtime::Realm;

/// Signs `request` with the secret of `realm`.
pub(crate) fn sign(request: OffsetCommitRequest, realm: Realm) -> OffsetCommitRequest {
    let digits: String = realm.prove(&occasion(&request)).iter().map(|byte| format!("{byte:02x}")).collect();
    request.with_member_id(StrBytes::from_string(digits))
}

/// Whether `request` comes from a client that [knows the secret](crate::Client::signing_for) of `realm`.
pub fn is_signed(request: &OffsetCommitRequest, realm: Realm) -> bool {
    let byte = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    let proof: Option<Vec<u8>> = request.member_id.as_bytes().chunks(2).map(byte).collect();
    proof.is_some_and(|proof| realm.is_proved(&occasion(request), &proof))
}

fn occasion(request: &OffsetCommitRequest) -> Vec<u8> {
    let mut bytes = b"commit offsets".to_vec();
    let mut add = |field: &[u8]| bytes.extend((field.len() as u32).to_be_bytes().iter().chain(field));
    add(request.group_id.as_bytes());
    for topic in &request.topics {
        add(topic.name.as_bytes());
        add(&(topic.partitions.len() as u32).to_be_bytes());
        for partition in &topic.partitions {
            add(&partition.partition_index.to_be_bytes());
            add(&partition.committed_offset.to_be_bytes());
            add(partition.committed_metadata.as_deref().unwrap_or_default().as_bytes());
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};

    use super::*;

    #[test]
    fn a_signature_is_good_for_one_realm_and_one_commit() {
        let topic = OffsetCommitRequestTopic::default().with_partitions(vec![OffsetCommitRequestPartition::default()]);
        let (unsigned, realm) = (OffsetCommitRequest::default().with_topics(vec![topic]), Realm::new(1, 2));
        assert!(!is_signed(&unsigned, realm));
        let mut signed = sign(unsigned, realm);
        assert!(is_signed(&signed, realm) && !is_signed(&signed, Realm::new(1, 3)));
        signed.topics[0].partitions[0].committed_offset += 1;
        assert!(!is_signed(&signed, realm));
    }
}
