//! A producer's traffic with one broker.

use std::cell::RefMut;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::{
    ProduceRequest, ProduceResponse,
    produce_request::{PartitionProduceData, TopicProduceData},
};
use tokio::sync::Notify;
use weir_runtime::{Address, Moment};

use super::Shared;
use crate::Error;
use crate::ErrorCode::{NotEnoughReplicas, NotLeaderOrFollower, UnknownProducerId};
use crate::client::{by_topic, describing};
use crate::routing::{DueAt, Lanes};

/// A broker remembers this many batches for each producer and partition.
const MAX_IN_FLIGHT: usize = 5;
const MAX_REQUEST_BYTES: usize = 4 << 20;

struct Lane<'a> {
    shared: &'a Shared,
    partitions: VecDeque<usize>,
    /// When each unanswered request was sent, and for which partitions.
    in_flight: VecDeque<(Moment, Vec<usize>)>,
    /// When the open batches must be sent, however small.
    linger_until: Option<Moment>,
    /// How long an answer may take. It grows with the last answer's time, since resending only adds to a slow broker's work.
    patience: Duration,
}

impl Lanes for Shared {
    async fn serve(&self, broker: &Address, partitions: Vec<usize>, due_at: &DueAt) -> Result<(), Error> {
        let (partitions, patience) = (partitions.into(), self.settings.request_timeout);
        let lane = Lane { shared: self, partitions, in_flight: VecDeque::new(), linger_until: None, patience };
        lane.run(broker, due_at).await
    }
}

impl Lane<'_> {
    async fn run(mut self, broker: &Address, due_at: &DueAt) -> Result<(), Error> {
        let Shared { client, settings, queues, .. } = self.shared;
        let wake = Rc::new(Notify::new());
        self.partitions.iter().for_each(|&index| queues.borrow_mut()[index].rewind(wake.clone()));
        due_at.set(Some(client.host.now()));
        let mut connection = client.within(broker, settings.request_timeout, client.connect(broker)).await?;
        if self.shared.greets.get() {
            client.within(broker, settings.request_timeout, connection.call(&describing(&[]))).await?;
        }
        loop {
            while self.in_flight.len() < MAX_IN_FLIGHT && self.is_due() {
                due_at.update(|due_at| due_at.or(Some(client.host.now())));
                client.within(broker, settings.request_timeout, connection.send(&self.next_request())).await?;
            }
            due_at.set(self.in_flight.front().map(|(sent_at, _)| *sent_at));
            let give_up_at = due_at.get().map(|sent_at| sent_at + self.patience);
            let has_room = self.in_flight.len() < MAX_IN_FLIGHT;
            let sleep_until = async |moment: Option<Moment>| match moment {
                Some(moment) => client.host.sleep_until(moment).await,
                None => std::future::pending().await,
            };
            tokio::select! {
                biased;
                // Even when idle: a batch that went into a closed connection would have an unknown fate.
                response = connection.receive::<ProduceRequest>() => self.settle(response?)?,
                () = sleep_until(give_up_at) => return Err(Error::unanswered("the broker is silent")),
                () = sleep_until(self.linger_until), if has_room => {}
                () = wake.notified(), if has_room => {}
            }
        }
    }

    /// Whether a request should go now. Starts the linger when it first sees an open batch.
    fn is_due(&mut self) -> bool {
        let (queues, now) = (self.shared.queues.borrow(), self.shared.client.host.now());
        let mut queues = self.partitions.iter().map(|&index| &queues[index]);
        if queues.clone().any(|queue| queue.has_unsent_batch()) {
            return true;
        }
        if queues.all(|queue| queue.builder.is_empty()) {
            self.linger_until = None;
            return false;
        }
        *self.linger_until.get_or_insert(now + self.shared.settings.linger) <= now
    }

    /// As in Java, every partition that has records rides along, with one batch.
    fn next_request(&mut self) -> ProduceRequest {
        let Shared { settings, partitions, queues, client, .. } = self.shared;
        let (mut batches, mut size) = (BTreeMap::new(), 0);
        for _ in 0..self.partitions.len() {
            let index = self.partitions[0];
            self.partitions.rotate_left(1);
            if let Some(batch) = queues.borrow_mut()[index].send_next(settings.compression) {
                size += batch.bytes().len();
                batches.insert(index, batch.bytes().clone());
            }
            if size >= MAX_REQUEST_BYTES {
                break;
            }
        }
        self.linger_until.take_if(|_| size < MAX_REQUEST_BYTES);
        self.in_flight.push_back((client.host.now(), batches.keys().copied().collect()));

        let entries = batches.into_iter().map(|(index, bytes)| {
            let entry = PartitionProduceData::default().with_index(partitions[index].partition);
            (&partitions[index], entry.with_records(Some(bytes)))
        });
        let topics =
            by_topic(entries).map(|(name, all)| TopicProduceData::default().with_name(name).with_partition_data(all));
        ProduceRequest::default()
            .with_acks(-1)
            .with_timeout_ms(self.patience.as_millis() as i32)
            .with_topic_data(topics.collect())
    }

    /// Reports the fates in the answer to the oldest request. Any error ends the lane, and the next one resends.
    fn settle(&mut self, response: ProduceResponse) -> Result<(), Error> {
        let (sent_at, sent) = self.in_flight.pop_front().ok_or_else(|| Error::unanswered("an answer came unasked"))?;
        let (took, least) = (self.shared.client.host.now() - sent_at, self.shared.settings.request_timeout);
        self.patience = (took * 5 / 2).min(least * self.shared.settings.most_timeouts).max(least);
        let answers: BTreeMap<_, _> = (response.responses.iter())
            .flat_map(|topic| topic.partition_responses.iter().map(|one| ((topic.name.as_str(), one.index), one)))
            .collect();
        let mut outcome = Ok(());
        for index in sent {
            let partition = &self.shared.partitions[index];
            let answer = answers.get(&(partition.topic.as_str(), partition.partition));
            let answer = answer.ok_or_else(|| Error::unanswered("a partition was left out"))?;
            let verdict = Error::check(answer.error_code, format_args!("a batch for {partition}"));
            let queue = || RefMut::map(self.shared.queues.borrow_mut(), |queues| &mut queues[index]);
            if let Err(Error::Refused { code: NotLeaderOrFollower | NotEnoughReplicas | UnknownProducerId, .. }) =
                verdict
            {
                queue().note_refusal();
            }
            if let Err(Error::Refused { code: NotEnoughReplicas, .. }) = verdict {
                self.shared.greets.set(true);
            }
            match verdict {
                Ok(()) => {
                    self.shared.acknowledge(index, answer.base_offset);
                    // A former leader of Weir's log has passed the batch on, and says so. The direct way is cheaper.
                    if let Some(message) = &answer.error_message {
                        outcome = Err(Error::unanswered(message));
                    }
                }
                Err(error @ Error::Refused { code: UnknownProducerId, .. }) if queue().resequence() => {
                    outcome = Err(Error::unanswered(error));
                }
                Err(error @ Error::Refused { code: UnknownProducerId, .. }) => {
                    outcome = Err(Error::unanswered(&error));
                    self.shared.abandon(index, Error::unanswered(error));
                }
                Err(error) if error.is_retriable() => outcome = Err(error),
                Err(error) => {
                    outcome = Err(Error::unanswered(&error));
                    // The refusal speaks only of this attempt. An earlier one may have met other limits.
                    let is_certain = queue().was_sent_once();
                    self.shared.abandon(index, if is_certain { error } else { Error::unanswered(error) });
                }
            }
        }
        outcome
    }
}
