//! Tells a log that was put back from a backup from one that has only deleted what was read.
//!
//! The partition alone cannot: its last batch may be gone, or may have been written again. So a reader commits how far
//! the log reaches to a group, which a restore takes back too, *before* it hands any of those records on.
//!
//! No commit may reach a Kafka that was restored after the records were fetched. A restore ends all connections, so
//! commits go only by [`Lines`] that were open, and were checked, before the fetch was sent.
//!
//! Kafka lets a late commit undo a later one, which would look like a restore. So each is made in two groups in turn,
//! and either one vouches for the log. A reader that was held up sets at most one back, however briefly that was: it
//! leaves the second alone if a successor has been there.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use weir_runtime::{Address, Moment};

use super::ConsumerSettings;
use crate::offsets::{check_commit, commit_request, offsets_request, read_offsets};
use crate::{Client, Connection, Error, TopicPartition};

/// Kafka itself gives a commit up after 5 s.
const COMMIT_PATIENCE: Duration = Duration::from_secs(6);
/// For how long commits may fail before the reader says so.
const LONGEST_FAILURE: Duration = Duration::from_secs(15);
/// Groups that have expired look like a restore, so Kafka is asked to keep them for a century.
const LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// The last version of a commit that can ask for that. Kafka 4 still keeps to it.
const COMMIT_WITH_LIFETIME: i16 = 4;
/// Offsets that were deleted or set by hand are put right within this time.
const RENEWAL: Duration = Duration::from_secs(60);
/// A reader that has caught up waits this long after a commit, to spare the groups' coordinators.
const REST: Duration = Duration::from_millis(100);

/// Says that Kafka has acknowledged `offset` of some partition, or a later one, for `group`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Testimony {
    pub group: String,
    pub offset: i64,
}

pub(super) struct Witness {
    client: Client,
    group: Option<String>,
    partitions: Vec<Watched>,
    failing_since: Cell<Option<Moment>>,
}

struct Watched {
    name: TopicPartition,
    testimony: RefCell<Option<Testimony>>,
    committed_at: Cell<Option<Moment>>,
    /// What the second group had when it was last found to be ahead of a fetch.
    ahead: Cell<Option<i64>>,
}

/// A connection to the coordinator of each group. There are none if the reader has no witness.
#[derive(Default)]
pub(super) struct Lines {
    open: Vec<Line>,
    last_commit: Option<Moment>,
    /// Set if Kafka has forgotten that a partition was read to its cursor. Nothing may be taken from the log then.
    pub restored: Option<Error>,
}

/// A group, its coordinator, and the connection to that.
type Line = (String, Address, Connection);

/// What one fetch has shown of a partition whose log is known to be the right one.
pub(super) struct Seen {
    pub index: usize,
    /// The offset after the records that are to be handed on.
    pub read_to: i64,
    /// How far the log reaches. This is committed, so a backlog takes only one commit.
    pub end: i64,
}

impl Witness {
    pub fn new(client: &Client, settings: &ConsumerSettings, assignment: &[(TopicPartition, i64)]) -> Witness {
        let watch = |(name, _): &(TopicPartition, i64)| Watched {
            name: name.clone(),
            testimony: settings.testimonies.get(name).cloned().into(),
            committed_at: Cell::new(None),
            ahead: Cell::new(None),
        };
        let (group, partitions) = (settings.witness_group.clone(), assignment.iter().map(watch).collect());
        Witness { client: client.clone(), group, partitions, failing_since: Cell::new(None) }
    }

    pub fn testimony(&self, index: usize) -> Option<Testimony> {
        self.partitions[index].testimony.borrow().clone()
    }

    /// For a new connection to the partitions' broker. It asks the groups whether they still have the `cursors`.
    ///
    /// It calls `note_answer` once it is clear that this machine is not cut off from their coordinators.
    pub async fn open(
        &self,
        cursors: impl Iterator<Item = (usize, i64)>,
        note_answer: &dyn Fn(),
    ) -> Result<Lines, Error> {
        let mut lines = Lines::default();
        for group in self.group.iter().flat_map(|group| both(group)) {
            let opened = self.client.unless_silent(self.client.connect_to_coordinator(&group, note_answer)).await;
            let (broker, connection) = opened.map_err(|cause| unwitnessed(&group, cause))?;
            lines.open.push((group, broker, connection));
        }
        note_answer();
        let mut by_group: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for (index, cursor) in cursors {
            let Watched { name, testimony, .. } = &self.partitions[index];
            if let Some(Testimony { group, offset }) = &mut *testimony.borrow_mut() {
                // A restore that took only what was not read yet does no harm, but that must be committed again.
                *offset = cursor.min(*offset);
                if *offset > 0 {
                    by_group.entry(group.clone()).or_default().push((name.clone(), *offset));
                }
            }
        }
        for (group, offsets) in by_group {
            lines.restored = self.check(group, offsets).await?.or(lines.restored);
        }
        Ok(lines)
    }

    async fn check(&self, group: String, mut doubtful: Vec<(TopicPartition, i64)>) -> Result<Option<Error>, Error> {
        for group in both(&group) {
            let partitions = Vec::from_iter(doubtful.iter().map(|(partition, _)| partition.clone()));
            let found = self.client.unless_silent(self.client.fetch_offsets(&group, &partitions)).await;
            let mut found = found.map_err(|cause| unwitnessed(&group, cause))?.into_iter();
            doubtful.retain(|&(_, offset)| found.next().flatten() < Some(offset));
            if doubtful.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(Error::Restored { partition: doubtful.swap_remove(0).0, group }))
    }

    /// Commits what is new in `seen`, unless `deadline` passes first or the groups have newer news. Says whether it did.
    pub async fn testify(&self, lines: &mut Lines, seen: &[Seen], deadline: Moment) -> Result<bool, Error> {
        let (Some(own), host) = (&self.group, &self.client.host) else { return Ok(true) };
        let due = Vec::from_iter(seen.iter().filter(|it| self.partitions[it.index].is_due(own, it, host.now())));
        if due.is_empty() {
            return Ok(true);
        }
        let offsets = Vec::from_iter(due.iter().map(|it| (self.partitions[it.index].name.clone(), it.end)));
        for (place, line) in lines.open.iter_mut().enumerate() {
            if place > 0 && self.is_overtaken(line, &due).await? || host.now() > deadline {
                return Ok(false);
            }
            let (group, broker, connection) = line;
            let request = commit_request(group, &offsets).with_retention_time_ms(LIFETIME.as_millis() as i64);
            let commit = connection.call_in(COMMIT_WITH_LIFETIME, &request);
            let answer = self.client.within(broker, COMMIT_PATIENCE, commit).await;
            answer.and_then(|answer| check_commit(group, &answer)).map_err(|cause| self.note_failure(group, cause))?;
        }
        for Seen { index, end, .. } in due {
            self.partitions[*index].testimony.replace(Some(Testimony { group: own.clone(), offset: *end }));
            self.partitions[*index].committed_at.set(Some(host.now()));
        }
        self.failing_since.set(None);
        lines.last_commit = Some(host.now());
        Ok(true)
    }

    /// Whether a later fetch than that of `due` may have been committed to the group. If this reader's next fetch
    /// finds the group as it was, then it is the log that has become shorter, and the group must follow.
    async fn is_overtaken(&self, (group, broker, connection): &mut Line, due: &[&Seen]) -> Result<bool, Error> {
        let partitions = Vec::from_iter(due.iter().map(|it| self.partitions[it.index].name.clone()));
        let request = offsets_request(group, &partitions);
        let answer = self.client.within(broker, COMMIT_PATIENCE, connection.call(&request)).await;
        let found = answer.and_then(|answer| read_offsets(group, &partitions, answer));
        let mut is_overtaken = false;
        for (seen, found) in due.iter().zip(found.map_err(|cause| self.note_failure(group, cause))?) {
            is_overtaken |= found > Some(seen.end) && self.partitions[seen.index].ahead.replace(found) != found;
        }
        Ok(is_overtaken)
    }

    /// Lets records gather, if the next of them would need a commit too soon after the last.
    pub async fn rest(&self, lines: &mut Lines, seen: &[Seen]) {
        if let Some(at) = lines.last_commit.take_if(|_| seen.iter().all(|it| it.read_to == it.end)) {
            self.client.host.sleep_until(at + REST).await;
        }
    }

    fn note_failure(&self, group: &str, cause: Error) -> Error {
        let now = self.client.host.now();
        let since = self.failing_since.get().unwrap_or(now);
        self.failing_since.set(Some(since));
        if cause.is_retriable() && now - since < LONGEST_FAILURE { cause } else { unwitnessed(group, cause) }
    }
}

fn both(group: &str) -> [String; 2] {
    [group.to_owned(), format!("{group}-spare")]
}

fn unwitnessed(group: &str, cause: Error) -> Error {
    Error::Unwitnessed { group: group.to_owned(), cause: cause.into() }
}

impl Watched {
    fn is_due(&self, group: &str, seen: &Seen, now: Moment) -> bool {
        let is_known =
            self.testimony.borrow().as_ref().is_some_and(|it| it.group == group && it.offset >= seen.read_to);
        seen.read_to > 0 && (!is_known || self.committed_at.get().is_none_or(|at| now - at >= RENEWAL))
    }
}
