//! The benchmark's input, in which every record follows from its place in the log.

use std::time::Duration;

use anyhow::Result;
use weir::{Data, Key, Tokenizer};
use weir_kafka::{Client, Producer, ProducerSettings, Receipt};
use weir_runtime::{Address, Host};

pub const TOPIC: &str = "usage";
pub const HOT_METER: u64 = 7_777_777;
pub const GIANT_ACCOUNT: u64 = 9_999_999;
const METERS: u64 = 20_000;
const ACCOUNTS: u64 = 50_000;
const TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Traffic {
    pub partitions: u64,
    pub rate: u64,
    pub hot_percent: u64,
    pub giant_percent: u64,
}

#[derive(Clone, Copy, Data)]
pub struct Usage {
    pub meter: u64,
    pub account: u64,
    pub amount: u64,
    /// When it is due to be sent, counted from the start of the run.
    pub sent_ms: u64,
}

impl Traffic {
    pub fn record(&self, partition: u64, offset: u64) -> Usage {
        let number = offset * self.partitions + partition;
        let draw = |purpose: u64, choices: u64| scramble(number * 8 + purpose) % choices;
        Usage {
            meter: if draw(0, 100) < self.hot_percent { HOT_METER } else { draw(1, METERS) },
            account: if draw(2, 100) < self.giant_percent { GIANT_ACCOUNT } else { draw(3, ACCOUNTS) },
            amount: draw(4, 1 << 24),
            sent_ms: number * 1000 / self.rate,
        }
    }

    /// The most operator calls that any worker gets, for each record of even traffic. Keys never spread quite evenly.
    pub fn busiest_share(&self, tokenizer: &Tokenizer) -> f64 {
        let mut shares = vec![0.0; self.partitions as usize];
        for keys in [METERS, ACCOUNTS] {
            (0..keys).for_each(|key| shares[key.token(tokenizer).share(self.partitions as usize)] += 1.0 / keys as f64);
        }
        shares.into_iter().fold(0.0, f64::max)
    }

    /// Appends to the log at a steady rate, however the job is doing.
    pub async fn produce(&self, host: &Host, brokers: Vec<Address>, duration: Duration) -> Result<()> {
        let began = host.now();
        let check = |receipt: Receipt<'_>| assert_eq!(receipt.outcome.ok(), Some(receipt.tags[0] as i64));
        let producer = Producer::new(&Client::new(host, brokers), ProducerSettings::default(), &[TOPIC], check).await?;
        let topic = producer.topic(TOPIC).expect("the producer was made for it");
        for number in 0..self.rate * duration.as_secs() {
            let (partition, offset) = (number % self.partitions, number / self.partitions);
            let usage = self.record(partition, offset);
            let due = began + Duration::from_millis(usage.sent_ms);
            if number % 256 == 0 && host.now() < due {
                host.sleep_until(due + TICK).await;
            }
            producer.send_to(topic, partition as i32, 0, None, Some(&usage.encode()), offset).await;
        }
        Ok(producer.flush().await?)
    }
}

impl Usage {
    fn encode(&self) -> Vec<u8> {
        [self.meter, self.account, self.amount, self.sent_ms].map(u64::to_le_bytes).concat()
    }

    pub fn decode(value: &[u8]) -> Usage {
        let field = |index: usize| u64::from_le_bytes(value.as_chunks().0[index]);
        Usage { meter: field(0), account: field(1), amount: field(2), sent_ms: field(3) }
    }
}

/// SplitMix64.
fn scramble(number: u64) -> u64 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}
