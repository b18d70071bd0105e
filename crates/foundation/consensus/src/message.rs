//! Raft's messages as they travel.
//!
//! The library's own encoding can express much that no voter sends, and that it would act on: a proposal, an order to
//! campaign, other members, or entries with gaps. This one cannot, and is read with the rest of its envelope.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::log::Log;

/// The kinds of message that voters send each other. On the wire, a kind is its place here.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
];

/// The fields have the names and the meanings that raft-rs gives them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: usize,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    /// The term and the data of each entry that follows `index`.
    entries: Vec<(u64, Bytes)>,
    /// The snapshot that is offered. The follower asks for its pieces.
    snapshot: Option<LogId>,
}

impl RaftMessage {
    pub fn new(message: &Message) -> RaftMessage {
        let Message { msg_type, term, log_term, index, commit, commit_term, reject, reject_hint, .. } = *message;
        let snapshot = message.snapshot.as_ref().map(|snapshot| {
            let metadata = snapshot.get_metadata();
            LogId { term: metadata.term, index: metadata.index }
        });
        RaftMessage {
            kind: KINDS.iter().position(|kind| *kind == msg_type).expect("a voter sends no other kind of message"),
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context: message.context.clone(),
            entries: message.entries.iter().map(|entry| (entry.term, entry.data.clone())).collect(),
            snapshot,
        }
    }

    /// The message as raft-rs takes it, between the members `from` and `to` of `log`. Gives nothing if it is malformed.
    pub fn open(self, from: u64, to: u64, log: &Log) -> Option<Message> {
        let RaftMessage {
            kind,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries,
            snapshot,
        } = self;
        let entry =
            |(place, (term, data))| Some(Entry { term, index: index.checked_add(place)?, data, ..Entry::default() });
        Some(Message {
            msg_type: *KINDS.get(kind)?,
            from,
            to,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries: (1..).zip(entries).map(entry).collect::<Option<_>>()?,
            snapshot: snapshot.map(|id| log.as_snapshot(id)).into(),
            ..Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_arrives_as_it_was_sent() {
        let log = Log::new(3);
        let entry = |term, index| Entry { term, index, data: "an entry".into(), ..Entry::default() };
        let sent = Message {
            msg_type: MessageType::MsgAppend,
            from: 1,
            to: 2,
            term: 9,
            log_term: 7,
            index: 20,
            commit: 19,
            commit_term: 6,
            reject: true,
            reject_hint: 18,
            context: "a round".into(),
            entries: vec![entry(8, 21), entry(9, 22)].into(),
            snapshot: Some(log.as_snapshot(LogId { term: 4, index: 5 })).into(),
            ..Message::default()
        };
        let bytes = postcard::to_stdvec(&RaftMessage::new(&sent)).unwrap();
        assert_eq!(postcard::from_bytes::<RaftMessage>(&bytes).unwrap().open(1, 2, &log), Some(sent));
    }
}
