//! The events that the job is sent: most of them punctual, and some of every other kind.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir::Offsets;
use weir_kafka::{Client, Producer, ProducerSettings, Receipt};
use weir_simulator::Simulation;

use super::program::{MOST_AHEAD_MS, Program, Rules, TOPICS, WINDOW_MS};
use crate::Cluster;

/// What the clock of one broken producer always says. It lies decades ahead.
pub(super) const STUCK_CLOCK_MS: i64 = 1 << 42;
const AGE_MS: i64 = 1000 * 86_400_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Event {
    pub timestamp: i64,
    /// Its time and its key, if it can be read.
    pub content: Option<(i64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub topic: &'static str,
    pub partition: u32,
    pub offset: i64,
}

/// All that were sent. An event's id is its place among them.
#[derive(Default)]
pub(super) struct Events {
    pub sent: Vec<Event>,
    /// Where those lie that the job must read, and that were acknowledged.
    pub logged: BTreeMap<Place, usize>,
}

impl Event {
    fn encode(&self, id: usize) -> String {
        self.content.map_or(id.to_string(), |(time, key)| format!("{id} {time} {key}"))
    }

    pub fn decode(value: &[u8]) -> (usize, Option<(i64, u64)>) {
        let numbers: Vec<i64> = String::from_utf8_lossy(value).split(' ').flat_map(str::parse).collect();
        (numbers[0] as usize, numbers.get(1).map(|&time| (time, numbers[2] as u64)))
    }
}

impl Events {
    /// Whether all that can be read lie before `offsets`, in the topics that those have.
    pub fn are_covered_by(&self, offsets: &Offsets) -> bool {
        let mut readable = self.logged.iter().filter(|(_, id)| self.sent[**id].content.is_some());
        readable.all(|(place, _)| offsets.get(place.topic).is_none_or(|next| place.offset < next[&place.partition]))
    }

    fn note_receipt(&mut self, Receipt { partition, tags, outcome }: Receipt<'_>) {
        let topic = TOPICS.into_iter().find(|topic| *topic == partition.topic).expect("it is one of the topics");
        let places = outcome.into_iter().flat_map(|first| first..).map(|offset| Place {
            topic,
            partition: partition.partition as u32,
            offset,
        });
        self.logged.extend(places.zip(tags.iter().map(|&id| id as usize)));
    }
}

pub(super) struct Sender {
    simulation: Simulation,
    rules: Rules,
    events: Rc<RefCell<Events>>,
    producer: Producer,
    partitions: Vec<(&'static str, i32)>,
    /// The partitions that get only what cannot be read. They hold the watermark unless they can be idle.
    noisy: Vec<(&'static str, i32)>,
    keys: u64,
}

impl Sender {
    pub async fn new(simulation: &Simulation, cluster: &Cluster, rules: Rules, events: &Rc<RefCell<Events>>) -> Sender {
        let (client, history) = (Client::new(&simulation.host(), cluster.brokers()), events.clone());
        let (mut partitions, mut noisy) = (Vec::new(), Vec::new());
        for topic in TOPICS {
            let count =
                client.create_topic(topic, cluster.shape.job.partitions as i32).await.expect("cannot create a topic");
            partitions.extend((0..count).map(|partition| (topic, partition)));
            noisy.extend(partitions.pop_if(|_| count > 1 && rules.idle_after.is_some() && simulation.chance(0.5)));
        }
        let on_receipt = move |receipt: Receipt<'_>| history.borrow_mut().note_receipt(receipt);
        let settings = ProducerSettings { most_timeouts: 1, ..ProducerSettings::default() };
        let producer = Producer::new(&client, settings, &TOPICS, on_receipt).await.expect("cannot start a producer");
        let keys = simulation.pick(&[1, 5, 50]);
        Sender { simulation: simulation.clone(), rules, events: events.clone(), producer, partitions, noisy, keys }
    }

    /// Sends a burst, and waits a while. Until the job `has_watermark`, only one leap is told from the truth.
    pub async fn send_some(&self, has_watermark: bool) {
        let simulation = &self.simulation;
        for _ in 0..simulation.number(0..=2 * self.partitions.len() as u64) {
            let (now, key) = (self.now(), simulation.number(0..=self.keys - 1));
            let (timestamp, time) = match simulation.number(0..=19) {
                0 => (now, None),
                1 => (now, Some(now + MOST_AHEAD_MS + 1)),
                2 if has_watermark || !self.events.borrow().sent.iter().any(|it| it.timestamp == STUCK_CLOCK_MS) => {
                    (STUCK_CLOCK_MS, Some(STUCK_CLOCK_MS))
                }
                3..=6 => (now, Some(now - simulation.number(0..=10_000) as i64)),
                _ => (now, Some(now)),
            };
            self.send(simulation.pick(&self.partitions), Event { timestamp, content: time.map(|time| (time, key)) })
                .await;
        }
        self.send_noise().await;
    }

    /// Sends to the partitions that get nothing readable, and waits a while.
    pub async fn send_noise(&self) {
        for &partition in &self.noisy {
            self.send(partition, Event { timestamp: self.now(), content: None }).await;
        }
        self.simulation.sleep(self.simulation.duration(Duration::ZERO..Duration::from_secs(1))).await;
    }

    /// Sends `program` what closes all windows so far, and gives the watermark that must follow.
    pub async fn send_last(&self, program: &Program) -> i64 {
        let watermark = self.now() + WINDOW_MS;
        let event = Event { timestamp: self.now(), content: Some((watermark + self.rules.lateness_ms, 0)) };
        let read = Vec::from_iter(self.partitions.iter().filter(|(topic, _)| program.sources.contains(topic)));
        // It takes two records to start the watermark, so an only partition gets both.
        for &&partition in read.iter().cycle().take(read.len().max(2)) {
            // A producer that the log has forgotten may be left in doubt of a batch.
            loop {
                let id = self.send(partition, event).await;
                _ = self.producer.flush().await;
                if self.events.borrow().logged.values().any(|logged| *logged == id) {
                    break;
                }
            }
        }
        watermark
    }

    async fn send(&self, (topic, partition): (&str, i32), event: Event) -> usize {
        let (id, topic) = (self.events.borrow().sent.len(), self.producer.topic(topic).expect("it has all topics"));
        self.events.borrow_mut().sent.push(event);
        // The log would refuse the stuck clock's timestamp. A record that has none is judged by its own time.
        let timestamp = if event.timestamp == STUCK_CLOCK_MS { -1 } else { event.timestamp };
        self.producer.send_to(topic, partition, timestamp, None, Some(event.encode(id).as_bytes()), id as u64).await;
        id
    }

    /// No fault strikes the clock of the story's machine. The log's may be set back by months, and the model has no
    /// watermark that waits for it, so the events are a few years old.
    fn now(&self) -> i64 {
        self.simulation.host().wall_clock_ms() - AGE_MS
    }
}
