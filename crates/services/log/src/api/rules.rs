//! Holds each batch to its topic's [rules](weir_catalog::log::Rules).

use kafka_protocol::messages::produce_response::BatchIndexAndErrorMessage;
use weir_catalog::log::{AllowRepeats, Hazard, Ruling, TIMESTAMP_AFTER_MAX_MS};
use weir_kafka::{Batch, ErrorCode};

use super::{Failure, text};
use crate::{broker::Broker, door::Guest, expansion::Expansion};

/// In one answer. A few bytes can hold thousands of records, and each that is named takes a message.
pub(super) const MOST_NAMED_RECORDS: usize = 10_000;

/// Checks the batches of one request.
pub(super) struct Inspector<'a> {
    broker: &'a Broker,
    guest: &'a Guest,
    named_records: usize,
    /// The latest timestamp that was allowed at its first batch. That spares the others reading the clocks.
    allowed_ms: Option<i64>,
}

impl<'a> Inspector<'a> {
    pub fn new(broker: &'a Broker, guest: &'a Guest) -> Inspector<'a> {
        Inspector { broker, guest, named_records: 0, allowed_ms: None }
    }

    /// Refuses a valid `batch` that breaks a rule.
    ///
    /// An idempotent one may be the retry of a batch that was stored under other rules, or by another time. So its refusal
    /// comes as `Ok(Some(_))`, and counts only if it turns out to be new.
    pub async fn check(&mut self, topic: &str, batch: &Batch, max_timestamp: i64) -> Result<Option<Failure>, Failure> {
        if self.broker.view.borrow().layout.topics.get(topic).is_some_and(|topic| topic.is_output) {
            let message = format!("only the job writes to the topic `{topic}`; nothing was stored");
            return Err(Failure::new(ErrorCode::InvalidRecord, message));
        } else if batch.append_time().is_some() {
            let message = "a producer may not give its batch the timestamp type LogAppendTime; nothing was stored";
            return Err(Failure::new(ErrorCode::InvalidTimestamp, message));
        }
        if self.allowed_ms.is_none() {
            self.broker.clock.confirm_if_in_doubt().await;
            if !self.broker.clock.is_set() {
                let message =
                    "most voters have yet to tell this broker the time; nothing was stored. See `weir status`";
                return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
            }
            self.allowed_ms = Some(self.broker.clock.now_ms().saturating_add(TIMESTAMP_AFTER_MAX_MS));
        }
        if batch.sequence().is_some() {
            return Ok(self.check_records(topic, batch, max_timestamp).await.err());
        }
        if self.broker.view.borrow().layout.rules.is_still_strict(topic) {
            let allowing = self.broker.meta.execute(AllowRepeats(topic.to_owned()));
            self.broker.patiently(allowing).await.map_err(|_| ErrorCode::RequestTimedOut)?;
            // A job may have come first.
            self.broker.refresh_layout().await.map_err(|_| ErrorCode::RequestTimedOut)?;
        }
        if self.is_refused(topic, Hazard::Repeats)? {
            self.broker.refusals.count(topic, Hazard::Repeats);
            let message = format!(
                "set enable.idempotence=true in this producer. The topic `{topic}` feeds a job, which would count each \
                 of its retries as a new record; nothing was stored"
            );
            return Err(Failure::new(ErrorCode::InvalidRecord, message));
        }
        self.check_records(topic, batch, max_timestamp).await.map(|()| None)
    }

    async fn check_records(&mut self, topic: &str, batch: &Batch, max_timestamp: i64) -> Result<(), Failure> {
        let limit = self.broker.view.borrow().layout.topics.get(topic).and_then(|topic| topic.config.batch_bytes());
        if let Some(limit) = limit.filter(|&limit| batch.bytes().len() as u64 > limit) {
            let message = format!("the batch is over the topic's `max.message.bytes` of {limit}; nothing was stored");
            return Err(Failure::new(ErrorCode::MessageTooLarge, message));
        }
        self.check_timestamps(topic, batch, max_timestamp).await
    }

    async fn check_timestamps(&mut self, topic: &str, batch: &Batch, max_timestamp: i64) -> Result<(), Failure> {
        let clock = &self.broker.clock;
        let latest = || clock.now_ms().saturating_add(TIMESTAMP_AFTER_MAX_MS);
        if Some(max_timestamp) <= self.allowed_ms
            || max_timestamp <= latest()
            || self.ruling(topic, Hazard::FutureTimestamps) == Ruling::Allowed
        {
            return Ok(());
        }
        // The voters' clocks may have been set since this broker last asked.
        clock.confirm().await;
        if max_timestamp <= latest() || !self.is_refused(topic, Hazard::FutureTimestamps)? {
            return Ok(());
        }
        let now_ms = clock.latest_ms();
        let latest = now_ms.saturating_add(TIMESTAMP_AFTER_MAX_MS);
        if max_timestamp <= latest {
            let message = "the voters' clocks disagree on whether a timestamp is over an hour ahead; nothing was stored. \
                           Set their clocks, or start the voter that is down";
            return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
        }
        self.broker.refusals.count(topic, Hazard::FutureTimestamps);
        let explain = |timestamp| {
            format!(
                "the timestamp {timestamp} is over an hour ahead of the log's time, {now_ms}; nothing of its batch was \
                 stored. Set the producer's clock, and give timestamps in milliseconds"
            )
        };
        let records = self.later_than(latest, batch).await.into_iter().map(|(index, timestamp)| {
            let message = Some(text(explain(timestamp)));
            BatchIndexAndErrorMessage::default().with_batch_index(index).with_batch_index_error_message(message)
        });
        Err(Failure { records: records.collect(), ..Failure::new(ErrorCode::InvalidTimestamp, explain(max_timestamp)) })
    }

    /// The place in `batch` and the timestamp of each record after `latest`.
    async fn later_than(&mut self, latest: i64, batch: &Batch) -> Vec<(i32, i64)> {
        let (mut expansion, mut found) = (Expansion::new(self.broker, self.guest, batch), Vec::new());
        let room = MOST_NAMED_RECORDS - self.named_records;
        expansion.reader().open(batch, i64::MIN).expect("the batch was validated");
        let search = expansion.run(|reader| {
            reader.step(|record| {
                if record.timestamp > latest && found.len() <= room {
                    found.push((record.offset.wrapping_sub(batch.base_offset()) as i32, record.timestamp));
                }
            })
        });
        // Clients take a record that is left out for sound. With none named, they blame all.
        if search.await.is_err() || found.len() > room {
            return Vec::new();
        }
        self.named_records += found.len();
        found
    }

    fn ruling(&self, topic: &str, hazard: Hazard) -> Ruling {
        self.broker.view.borrow().layout.rules.on(topic, hazard)
    }

    fn is_refused(&self, topic: &str, hazard: Hazard) -> Result<bool, Failure> {
        match self.ruling(topic, hazard) {
            Ruling::Allowed => Ok(false),
            Ruling::Refused => Ok(true),
            Ruling::Undecided => {
                let message = "the job has yet to start, and to say whether it can take such a batch; nothing was stored. \
                               See `weir status`";
                Err(Failure::new(ErrorCode::NotEnoughReplicas, message))
            }
        }
    }
}
