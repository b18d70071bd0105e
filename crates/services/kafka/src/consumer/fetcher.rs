//! The task that fetches for a [`Consumer`](super::Consumer).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{
    FetchRequest, FetchResponse,
    fetch_request::{FetchPartition, FetchTopic},
    fetch_response::PartitionData,
};
use tokio::sync::mpsc;
use weir_runtime::{Address, Moment};

use super::ends::{CONFIRMATION_PERIOD, End, Ends};
use super::fingerprints::{Fingerprint, Fingerprints};
use super::witness::{Seen, Witness};
use super::{ConsumerSettings, Fetched, READ_COMMITTED};
use crate::acquaintance::LONGEST_ANSWER;
use crate::batch::OldMessage;
use crate::client::{RETRY_PAUSE, by_topic};
use crate::routing::{DueAt, Lanes, route};
use crate::{
    Batch, BatchError, COLUMNS_TAG, Client, Connection, Error, ErrorCode, HINDERED_TAG, LeaderEpoch, Metadata,
    NO_BUCKET_TAG, ORIGIN_TAG, TopicPartition, Versioned,
};

/// The first version of a fetch that names topics by their ids.
const FETCH_BY_ID: i16 = 13;
/// As a leader's epoch, this asks the broker to check nothing.
const ANY_EPOCH: LeaderEpoch = -1;
/// A shorter wait would save no fetch.
const SHORTEST_GATHERING: Duration = Duration::from_millis(150);
const LONGEST_THROTTLE: Duration = Duration::from_secs(600);
/// Messages of the old formats are kept expanded, so only about this much of each partition is taken from one answer.
const MOST_CONVERTED_BYTES: usize = 8 << 20;

type Output = mpsc::Sender<Result<Vec<Fetched>, Error>>;

pub(super) struct Fetcher {
    client: Client,
    settings: ConsumerSettings,
    partitions: Vec<TopicPartition>,
    /// For each partition, the offset after what was sent to `output`, and the high watermark that came with it.
    cursors: Vec<Cell<(i64, Option<i64>)>>,
    /// How far an earlier reader had got in each partition.
    read_before: Vec<i64>,
    /// The last batch before each [frontier](Fetcher::frontier).
    last_read: Vec<RefCell<Option<Fingerprint>>>,
    /// The epoch of the leader that was last looked up, for each partition of a topic that is read by its id. Without it
    /// in the fetch, a broker of Apache Kafka that no longer leads goes on answering from its replica.
    epochs: Vec<Cell<Option<LeaderEpoch>>>,
    /// The epoch of that batch, if this connection's replica has never heard of it, and where the last one that it knows
    /// ended. Compaction can take all of an epoch.
    unknown_epochs: Vec<Cell<Option<(LeaderEpoch, i64)>>>,
    ends: Rc<Ends>,
    witness: Rc<Witness>,
    /// Longer limits, for brokers whose last fetch got no answer in time.
    patience: RefCell<BTreeMap<Address, Duration>>,
    output: Output,
}

/// When and how a fetch was sent.
#[derive(Clone, Copy)]
struct Asked {
    at: Moment,
    is_of_leader: bool,
}

/// The partitions of which one connection has yet to show the last batch that was read. A new connection may lead to
/// a log that was put back from a backup, so nothing is taken from it until then.
type Unproven = BTreeMap<usize, Proof>;

#[derive(Clone)]
enum Proof {
    /// The next fetch goes back for that batch.
    Wanted(Fingerprint),
    /// The log did not reach that far. It lags or has lost its end, and the broker says which if asked at the cursor.
    Postponed(Fingerprint),
}

impl Lanes for Fetcher {
    async fn serve(&self, leader: &Address, partitions: Vec<usize>, due_at: &DueAt) -> Result<(), Error> {
        let outcome = self.fetch_from(leader, partitions.clone(), Some(due_at)).await;
        if matches!(outcome, Err(Error::Unanswered(_))) && !self.settings.topic_ids.is_empty() {
            due_at.set(Some(self.client.host.now()));
            tokio::select! {
                biased;
                () = self.client.reach(leader) => {}
                error = self.fetch_from_replicas(leader, &partitions) => return Err(error),
            }
        }
        outcome
    }

    fn observe(&self, metadata: &Metadata) -> Result<(), Error> {
        let gone = self.settings.topic_ids.iter().find(|(name, id)| metadata.ids.get(*name) != Some(id));
        if let Some((name, _)) = gone {
            self.client.turn_from(metadata);
            return Err(Error::TopicDeleted(name.clone()));
        }
        if !self.settings.topic_ids.is_empty() {
            self.client.stay_with(metadata);
        }
        for (index, (partition, epoch)) in self.partitions.iter().zip(&self.epochs).enumerate() {
            // No leader will ever be asked for the proof of a partition that is gone.
            let count = metadata.epochs.get(&partition.topic).map_or(usize::MAX, Vec::len);
            if partition.partition as usize >= count && self.frontier(index) > 0 {
                // The broker may only have old news, so the next reader asks another.
                self.client.suspect(&self.client.first_choice());
                return Err(Error::PartitionLost(partition.clone()));
            }
            epoch.set(metadata.epoch(partition).filter(|_| self.settings.topic_ids.contains_key(&partition.topic)));
        }
        Ok(())
    }

    /// Weir's own log is waited for in silence, since `weir status` knows how it is.
    fn reports_silence(&self) -> bool {
        !self.settings.topic_ids.is_empty()
    }
}

impl Fetcher {
    pub fn new(
        client: &Client,
        settings: ConsumerSettings,
        assignment: Vec<(TopicPartition, i64)>,
        ends: Rc<Ends>,
        witness: Rc<Witness>,
        output: Output,
    ) -> Fetcher {
        Fetcher {
            client: client.clone(),
            cursors: assignment.iter().map(|(_, offset)| Cell::new((*offset, None))).collect(),
            read_before: assignment.iter().map(|(key, at)| *settings.read_before.get(key).unwrap_or(at)).collect(),
            last_read: assignment.iter().map(|(key, _)| settings.fingerprints.get(key).cloned().into()).collect(),
            epochs: vec![Cell::new(None); assignment.len()],
            unknown_epochs: vec![Cell::new(None); assignment.len()],
            partitions: assignment.into_iter().map(|(partition, _)| partition).collect(),
            patience: Default::default(),
            settings,
            ends,
            witness,
            output,
        }
    }

    /// Ends only after it has sent an error.
    pub async fn run(self) {
        let error = tokio::select! {
            biased;
            error = route(&self.client, &self.partitions, &self) => error,
            error = self.keep_confirming_leaders(), if !self.settings.topic_ids.is_empty() => error,
        };
        let _ = self.output.send(Err(error)).await;
    }

    /// A partition that grows has a leader. One that does not may have a new one, which its old leader does not know.
    async fn keep_confirming_leaders(&self) -> Error {
        loop {
            let before = self.ends.last_heard();
            self.client.host.sleep(CONFIRMATION_PERIOD).await;
            let heard = self.ends.last_heard();
            let is_quiet = |&index: &usize| self.epochs[index].get().is_some() && heard[index] == before[index];
            let quiet = Vec::from_iter((0..heard.len()).filter(is_quiet));
            for index in (0..heard.len()).filter(|index| !is_quiet(index)) {
                self.ends.outages(index).confirm(self.client.host.now(), true);
            }
            if quiet.is_empty() {
                continue;
            }
            let (asked_at, last_read) = (self.client.host.now(), self.last_read.clone());
            let partitions = Vec::from_iter(quiet.iter().map(|&index| &self.partitions[index]));
            for (index, leader) in quiet.into_iter().zip(self.client.confirm_leaders(&partitions).await) {
                if leader.is_some() && leader < last_read[index].borrow().as_ref().map(|it| it.epoch) {
                    return self.diverged(index);
                }
                heard[index].inspect(|&end| self.ends.confirm(index, end, leader, asked_at));
                let is_sound = leader.is_some() && !self.client.leaders.lacks_replicas(&self.partitions[index]);
                self.ends.outages(index).confirm(self.client.host.now(), is_sound);
            }
        }
    }

    /// Fails, so that the leaders are looked up again, if an election is known of that the last lookup did not show.
    fn check_leader(&self, index: usize) -> Result<(), Error> {
        let (partition, epoch) = (&self.partitions[index], self.epochs[index].get());
        let Some(&id) = self.settings.topic_ids.get(&partition.topic) else { return Ok(()) };
        if epoch == self.client.leaders.epoch(id, partition.partition) && epoch >= self.read_epoch(index) {
            return Ok(());
        }
        Error::check(ErrorCode::NotLeaderOrFollower.code(), format_args!("to read {partition}"))
    }

    fn read_epoch(&self, index: usize) -> Option<LeaderEpoch> {
        Some(self.last_read[index].borrow().as_ref()?.epoch)
    }

    /// Where the epochs that the replica has never heard of began, if the last batch is of one.
    fn unknown_since(&self, index: usize) -> Option<i64> {
        self.unknown_epochs[index].get().filter(|&(epoch, _)| Some(epoch) == self.read_epoch(index)).map(|it| it.1)
    }

    /// The offset after all that was ever read. It is beyond the cursor while the partition is read again.
    fn frontier(&self, index: usize) -> i64 {
        self.cursors[index].get().0.max(self.read_before[index])
    }

    fn is_rereading(&self, index: usize) -> bool {
        self.cursors[index].get().0 < self.read_before[index]
    }

    fn diverged(&self, index: usize) -> Error {
        Error::Diverged { partition: self.partitions[index].clone(), offset: self.frontier(index) }
    }

    /// Apache Kafka keeps a leader that only this consumer cannot reach, so waiting for another would be for ever.
    /// Only the witness's errors count here: only the leader's word on an offset is final.
    async fn fetch_from_replicas(&self, leader: &Address, partitions: &[usize]) -> Error {
        loop {
            self.client.host.sleep(RETRY_PAUSE).await;
            if let Some(other) = self.client.other_than(leader) {
                let outcome = self.fetch_from(&other, partitions.to_vec(), None).await;
                if let Err(error @ (Error::Unwitnessed { .. } | Error::Restored { .. })) = outcome {
                    return error;
                }
                self.client.suspect(&other);
            }
        }
    }

    /// `due_at` is given if `broker` is the leader.
    async fn fetch_from(&self, broker: &Address, mut order: Vec<usize>, due_at: Option<&DueAt>) -> Result<(), Error> {
        let expect_answer = |at| _ = due_at.inspect(|due_at| due_at.set(at));
        expect_answer(Some(self.client.host.now()));
        let indexes: BTreeMap<_, _> =
            order.iter().map(|&i| ((self.partitions[i].topic.as_str(), self.partitions[i].partition), i)).collect();
        order.iter().for_each(|&index| self.ends.outages(index).lose_touch());
        let mut connection = self.connect(broker).await?;
        // A greeting excuses a slow fetch, but not one that has run out of time twice.
        let note_answer = || {
            if self.patience_with(broker) < self.settings.patience * 4 {
                order.iter().for_each(|&index| self.ends.note_answer(index));
            }
        };
        let cursors = order.iter().map(|&index| (index, self.frontier(index)));
        let mut lines = self.witness.open(cursors, &note_answer).await?;
        let version = if self.settings.topic_ids.is_empty() { FetchRequest::VERSION } else { FETCH_BY_ID };
        let wanted = |&index: &usize| Some((index, Proof::Wanted(self.last_read[index].borrow().clone()?)));
        let mut unproven: Unproven = order.iter().filter_map(wanted).collect();
        order.iter().for_each(|&index| self.unknown_epochs[index].set(None));
        let mut had_records = false;
        loop {
            order.iter().try_for_each(|&index| self.check_leader(index))?;
            let asked = Asked { at: self.client.host.now(), is_of_leader: due_at.is_some() };
            let mut request = self.request(&order, &unproven);
            // Apache Kafka may be restored or change its leader unnoticed, so its answers are not put off.
            if self.settings.topic_ids.is_empty() && request.max_wait_ms > 0 {
                self.pace(&mut request, had_records);
            }
            expect_answer(Some(asked.at + Duration::from_millis(request.max_wait_ms as u64)));
            let limit = self.settings.max_wait + self.patience_with(broker);
            let answer = self.client.host.timeout(limit, connection.call_in(version, &request)).await;
            let response = answer.map_err(|_| self.allow_more(broker, LONGEST_ANSWER))??;
            expect_answer(None);
            // Only a process that has stood still gets an answer after its limit. Its producers may have been held up too.
            if self.client.host.now() > asked.at + limit {
                order.iter().for_each(|&index| self.ends.outages(index).lose_touch());
            }
            let was_proven = unproven.is_empty();
            let throttle = Duration::from_millis(response.throttle_time_ms.max(0) as u64).min(LONGEST_THROTTLE);
            let (stretches, seen, outcome) = self.read(broker, response, &indexes, &mut unproven, asked);
            if let Some(restored) = lines.restored.take() {
                // Other records in the place of the last batch are the better proof: groups can also be deleted.
                return Err(outcome.err().filter(|it| matches!(it, Error::Diverged { .. })).unwrap_or(restored));
            }
            // A reader that was paused may have been replaced, and must not set its successor's witness back.
            if !self.witness.testify(&mut lines, &seen, asked.at + limit).await? {
                return Err(self.allow_more(broker, LONGEST_ANSWER));
            }
            // Otherwise the time might only ever be enough for the batch that was read before.
            if was_proven && self.client.host.now() - asked.at <= self.settings.max_wait + self.settings.patience {
                self.patience.borrow_mut().remove(broker);
            }
            // Partitions that were served go last, so that a size limit starves none.
            let served: BTreeSet<_> = stretches.iter().filter(|s| !s.batches.is_empty()).map(|s| s.index).collect();
            had_records = !served.is_empty();
            order.sort_by_key(|index| served.contains(index));
            self.deliver(stretches).await;
            outcome?;
            self.witness.rest(&mut lines, &seen).await;
            // A broker that keeps to a quota ignores the connection for so long.
            if !throttle.is_zero() {
                self.client.host.sleep(throttle).await;
            }
        }
    }

    /// An outage fails this, and not a fetch. So it makes no limit so long that the reader would miss its end.
    async fn connect(&self, broker: &Address) -> Result<Connection, Error> {
        let (began, most) = (self.client.host.now(), self.settings.patience * 8);
        // The leader has just been looked up, and that took a connection too.
        let limit = self.settings.max_wait + self.patience_with(broker).max(self.client.answer_time.get()).min(most);
        let outcome = self.client.within(broker, limit, self.client.connect(broker)).await;
        if outcome.is_err() && self.client.host.now() - began >= limit {
            return Err(self.allow_more(broker, most));
        }
        outcome
    }

    fn patience_with(&self, broker: &Address) -> Duration {
        self.patience.borrow().get(broker).copied().unwrap_or(self.settings.patience)
    }

    /// Doubles a limit that has run out, so that a broker that is only slow gets enough in the end.
    fn allow_more(&self, broker: &Address, most: Duration) -> Error {
        let patience = self.patience_with(broker);
        self.patience.borrow_mut().insert(broker.clone(), (patience * 2).min(most).max(patience));
        Error::unanswered("the broker is silent")
    }

    fn request(&self, order: &[usize], unproven: &Unproven) -> FetchRequest {
        let narrow = |bytes: usize| i32::try_from(bytes).unwrap_or(i32::MAX);
        let entries = order.iter().map(|&index| {
            let unknown_since = self.unknown_since(index);
            let offset = match unproven.get(&index) {
                Some(Proof::Wanted(last)) => unknown_since.unwrap_or(last.look_back_from(self.frontier(index))),
                Some(Proof::Postponed(_)) => self.frontier(index),
                None => self.cursors[index].get().0,
            };
            let read_epoch = self.read_epoch(index).filter(|_| unknown_since.is_none());
            let entry = FetchPartition::default()
                .with_partition(self.partitions[index].partition)
                .with_current_leader_epoch(self.epochs[index].get().unwrap_or(ANY_EPOCH))
                .with_last_fetched_epoch(read_epoch.unwrap_or(ANY_EPOCH))
                .with_fetch_offset(offset)
                .with_partition_max_bytes(narrow(self.settings.max_partition_bytes));
            (&self.partitions[index], entry)
        });
        let topics = by_topic(entries).map(|(name, all)| match self.settings.topic_ids.get(name.as_str()) {
            Some(&id) => FetchTopic::default().with_topic_id(id).with_partitions(all),
            None => FetchTopic::default().with_topic(name).with_partitions(all),
        });
        // The first answer comes at once, so that the caller soon knows how far behind it is.
        let is_first = order.iter().any(|&index| self.cursors[index].get().1.is_none());
        FetchRequest::default()
            .with_max_wait_ms(if is_first { 0 } else { self.settings.max_wait.as_millis() as i32 })
            .with_min_bytes(narrow(self.settings.min_bytes))
            .with_max_bytes(narrow(self.settings.max_bytes))
            .with_isolation_level(READ_COMMITTED)
            .with_topics(topics.collect())
            .with_unknown_tagged_fields(
                self.settings
                    .takes_columns
                    .then_some((COLUMNS_TAG, Bytes::from(crate::WITH_BINARY_FIELDS)))
                    .into_iter()
                    .collect(),
            )
            .with_unknown_tagged_field(ORIGIN_TAG, Bytes::new())
    }

    /// Ends the wait at a tick, so that all readers share the broker's wake-ups and its question to the voters.
    fn pace(&self, request: &mut FetchRequest, had_records: bool) {
        let (now, max_wait, gathers_until) =
            (self.client.host.now(), self.settings.max_wait, self.ends.gathers_until.get());
        let mut end = self.client.host.tick_from(now + max_wait / 16, max_wait);
        if had_records && gathers_until >= now + SHORTEST_GATHERING {
            end = if gathers_until <= now + max_wait { gathers_until } else { end };
            request.min_bytes = request.min_bytes.max(request.max_bytes / 2);
        }
        request.max_wait_ms = (end - now).min(max_wait).as_millis() as i32;
    }

    /// Gives the news in `response`, what it shows of logs that are proven, and the last error in it.
    fn read(
        &self,
        broker: &Address,
        response: FetchResponse,
        indexes: &BTreeMap<(&str, i32), usize>,
        unproven: &mut Unproven,
        asked: Asked,
    ) -> (Vec<Fetched>, Vec<Seen>, Result<(), Error>) {
        let mut outcome = Error::check(response.error_code, "a fetch");
        let (mut stretches, mut seen) = (Vec::new(), Vec::new());
        let is_hindered = response.unknown_tagged_fields.contains_key(&HINDERED_TAG);
        let lacks_bucket = response.unknown_tagged_fields.contains_key(&NO_BUCKET_TAG);
        for topic in response.responses {
            let by_id = self.settings.topic_ids.iter().find(|(_, id)| **id == topic.topic_id);
            let name = by_id.map_or(topic.topic.as_str(), |(name, _)| name);
            for data in topic.partitions {
                let Some(&index) = indexes.get(&(name, data.partition_index)) else { continue };
                if data.error_code == ErrorCode::KafkaStorageError.code() {
                    self.ends.note_storage_error(index, lacks_bucket);
                }
                let is_beyond_cursor = self.is_rereading(index) && unproven.contains_key(&index);
                let data = match self.prove(index, data, unproven) {
                    Ok(Some(data)) if is_beyond_cursor => data.with_records(None),
                    Ok(Some(data)) => data,
                    Ok(None) => continue,
                    Err(error) => return (stretches, seen, Err(error)),
                };
                let was_in_doubt = self.ends.is_in_doubt(index);
                let read = self.read_partition(index, data, asked);
                if read.is_ok() && asked.is_of_leader {
                    self.ends.outages(index).hear(self.client.host.now(), broker, is_hindered);
                }
                if let (Ok(new), false) = (&read, unproven.contains_key(&index)) {
                    seen.push(Seen { index, read_to: new.next_offset, end: new.high_watermark.max(new.next_offset) });
                }
                let is_back = was_in_doubt && !self.ends.is_in_doubt(index);
                let has_news = |new: &Fetched| (new.next_offset, Some(new.high_watermark)) != self.cursors[index].get();
                match read {
                    Ok(new) if !is_back && !has_news(&new) => {}
                    Ok(new) => stretches.push(new),
                    Err(error) => outcome = Err(error),
                }
            }
        }
        (stretches, seen, outcome)
    }

    /// Gives `data` back, unless it has records that are not known to follow those which were read.
    fn prove(
        &self,
        index: usize,
        data: PartitionData,
        unproven: &mut Unproven,
    ) -> Result<Option<PartitionData>, Error> {
        let Some(proof) = unproven.get(&index).cloned() else { return Ok(Some(data)) };
        let (Proof::Wanted(last) | Proof::Postponed(last)) = proof.clone();
        let (is_epoch_unknown, diverging) = (self.unknown_since(index).is_some(), &data.diverging_epoch);
        let found = data.records.clone().and_then(|records| Fingerprints::of(records).first().cloned());
        match (proof, found) {
            // What the log had in the place of that epoch can no longer be seen.
            _ if is_epoch_unknown && data.error_code == ErrorCode::OffsetOutOfRange.code() => {
                return Err(self.diverged(index));
            }
            // Retention has deleted the batch, so the witness's word must do. If it has deleted more, the next fetch fails.
            (Proof::Wanted(_), _) if data.error_code == ErrorCode::OffsetOutOfRange.code() => {
                unproven.remove(&index);
                return Ok(None);
            }
            // The log is long enough, and lacks only epochs. Compaction leaves nothing from where those began, and an
            // unclean election leaves the older leader's records. So the next fetch goes back to there.
            _ if !is_epoch_unknown && diverging.end_offset >= last.next_offset => {
                let since = last.end_of(diverging.epoch).ok_or_else(|| self.diverged(index))?;
                self.unknown_epochs[index].set(Some((last.epoch, since)));
                unproven.insert(index, Proof::Wanted(last));
                return Ok(None);
            }
            (Proof::Wanted(_), Some(found))
                if found.contradicts(&last) || is_epoch_unknown && !found.succeeds(&last) =>
            {
                return Err(self.diverged(index));
            }
            (Proof::Wanted(_), Some(found)) if !found.confirms(&last) => {
                unproven.remove(&index);
                return Ok(None);
            }
            (Proof::Wanted(_), Some(_)) => _ = unproven.remove(&index),
            (_, Some(_)) => {
                unproven.insert(index, Proof::Wanted(last));
                return Ok(None);
            }
            (_, None) => {
                let is_short = data.high_watermark < last.next_offset;
                unproven.insert(index, if is_short { Proof::Postponed(last) } else { Proof::Wanted(last) });
            }
        }
        Ok(Some(data))
    }

    fn read_partition(&self, index: usize, data: PartitionData, asked: Asked) -> Result<Fetched, Error> {
        let (partition, offset) = (&self.partitions[index], self.cursors[index].get().0);
        if data.error_code == ErrorCode::OffsetOutOfRange.code() {
            return Err(Error::OffsetOutOfRange { partition: partition.clone(), offset });
        }
        Error::check(data.error_code, format_args!("to read {partition}"))?;
        if data.diverging_epoch.end_offset >= 0 {
            return Err(self.diverged(index));
        }
        if self.is_rereading(index) && data.high_watermark < self.frontier(index) {
            return Err(Error::OffsetOutOfRange { partition: partition.clone(), offset: self.frontier(index) });
        }
        let high_watermark = if data.last_stable_offset >= 0 { data.last_stable_offset } else { data.high_watermark };
        // A replica may be cut off from its leader too.
        let epoch = self.epochs[index].get();
        if asked.is_of_leader {
            self.ends.hear(index, End { offset: data.high_watermark, epoch }, asked.at);
        }
        let mut fingerprints =
            data.records.clone().filter(|_| epoch.is_some()).map(Fingerprints::of).unwrap_or_default();
        let last_read = self.last_read[index].borrow().clone();
        if let Some(last) = last_read.as_ref().filter(|_| self.is_rereading(index)) {
            fingerprints.forget_before(last.next_offset);
        }
        let fingerprints = fingerprints.following(last_read);
        // No record is missing before the offset at which the partition began.
        let begins_later = data.unknown_tagged_fields.contains_key(&ORIGIN_TAG);
        let offset = if begins_later { offset.max(data.log_start_offset) } else { offset };
        let Committed { batches, between_batches, next_offset } = committed_batches(data, offset)
            .map_err(|cause| Error::Unreadable { partition: partition.clone(), offset, cause })?;
        Ok(Fetched { index, from_offset: offset, next_offset, high_watermark, batches, between_batches, fingerprints })
    }

    /// Cursors move in the same step as the handing over, so a lane can be stopped at any moment.
    async fn deliver(&self, stretches: Vec<Fetched>) {
        if !stretches.is_empty()
            && let Ok(room) = self.output.reserve().await
        {
            for stretch in &stretches {
                self.cursors[stretch.index].set((stretch.next_offset, Some(stretch.high_watermark)));
                let last = stretch.fingerprints.at(stretch.next_offset);
                if stretch.next_offset > stretch.from_offset && (last.is_some() || !self.is_rereading(stretch.index)) {
                    self.last_read[stretch.index].replace(last);
                }
            }
            room.send(Ok(stretches));
        }
    }
}

/// What an answer has of one partition.
pub(super) struct Committed {
    pub batches: Vec<Batch>,
    /// The offsets that lie in no batch, not even in a marker or an aborted one.
    pub between_batches: Vec<Range<i64>>,
    /// The offset that follows all whole batches.
    pub next_offset: i64,
}

/// The batches that hold committed data at `next_offset` or later.
pub(super) fn committed_batches(data: PartitionData, mut next_offset: i64) -> Result<Committed, BatchError> {
    let mut aborted = data.aborted_transactions.unwrap_or_default();
    let mut bytes = data.records.unwrap_or_default();
    let mut aborting = BTreeSet::new();
    let (mut batches, mut between_batches) = (Vec::new(), Vec::new());
    let mut note_gap = |gap: Range<i64>| between_batches.extend((!gap.is_empty()).then_some(gap));
    let mut converted_bytes = 0;
    // The next fetch asks for whatever is left.
    while converted_bytes < MOST_CONVERTED_BYTES {
        if OldMessage::begins(&bytes) {
            let Some(message) = OldMessage::split_from(&mut bytes) else { break };
            for batch in message.into_batches()? {
                if batch.next_offset() > next_offset {
                    note_gap(next_offset..batch.base_offset());
                    (next_offset, converted_bytes) = (batch.next_offset(), converted_bytes + batch.bytes().len());
                    batches.push(batch);
                }
            }
            continue;
        }
        let Some(batch) = Batch::split_from(&mut bytes)? else { break };
        batch.verify_checksum()?;
        let begun = aborted.extract_if(.., |transaction| transaction.first_offset < batch.next_offset());
        aborting.extend(begun.map(|transaction| transaction.producer_id.0));
        let producer = batch.sequence().map_or(-1, |sequence| sequence.producer);
        let is_new = batch.next_offset() > next_offset;
        note_gap(next_offset..batch.base_offset());
        next_offset = next_offset.max(batch.next_offset());
        if batch.is_control() {
            aborting.remove(&producer);
        } else if is_new && !(batch.is_transactional() && aborting.contains(&producer)) {
            batches.push(batch);
        }
    }
    Ok(Committed { batches, between_batches, next_offset })
}
