//! Events from the `nexmark` crate, in its standard proportions and sizes, but out of order.

use nexmark::EventGenerator;
use nexmark::config::NexmarkConfig;
use nexmark::event::{Auction, Bid, Event, Person};
use serde::Serialize;

/// One person, three auctions and 46 bids.
const ROUND: u64 = 50;
/// September 2020. The simulator's clock is later than this too, so no event lies in the future.
const START_MS: u64 = 1_600_000_000_000;
/// Events are shuffled within stretches of this length.
const SHUFFLED_SECONDS: u64 = 2;
const EVENTS_BETWEEN_SEEDS: u64 = 100_000_000;
/// Enough to close every window and auction.
const LAST_TICK_AFTER_MS: u64 = 3_600_000;

/// An input for the queries.
#[derive(Clone, Copy, clap::Args)]
pub struct Workload {
    /// How many events, rounded down to a multiple of 50.
    #[arg(long, default_value_t = 20_000_000)]
    pub events: u64,
    /// How many of them happen in a second of their own time.
    #[arg(long, default_value_t = 10_000)]
    pub rate: u64,
    /// How many partitions they are dealt to.
    #[arg(long, default_value_t = 8)]
    pub partitions: u32,
    /// Another seed gives other ids, prices and names.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Workload {
    /// The records of one partition, as JSON. The last is a tick.
    pub fn partition(self, number: u32) -> impl Iterator<Item = String> {
        let mut generator = Some(EventGenerator::new(self.config()));
        let rounds = (u64::from(number)..self.events / ROUND).step_by(self.partitions as usize);
        let events = rounds.flat_map(|round| round * ROUND..(round + 1) * ROUND).map(move |offset| {
            let placed = generator.take().expect("it is always put back").with_offset(offset);
            match generator.insert(placed).next().expect("it never ends") {
                Event::Person(person) => Record::Person(person),
                Event::Auction(auction) => Record::Auction(auction),
                Event::Bid(bid) => Record::Bid(bid),
            }
        });
        let tick = Record::Tick { date_time: START_MS + self.events * 1000 / self.rate + LAST_TICK_AFTER_MS };
        events.chain([tick]).map(|record| serde_json::to_string(&record).expect("it is numbers and strings"))
    }

    fn config(self) -> NexmarkConfig {
        NexmarkConfig {
            base_time: START_MS,
            first_event_id: (self.seed * EVENTS_BETWEEN_SEEDS) as usize,
            first_rate: self.rate as usize,
            next_rate: self.rate as usize,
            out_of_order_group_size: (self.rate * SHUFFLED_SECONDS) as usize,
            ..NexmarkConfig::default()
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Record {
    Person(Person),
    Auction(Auction),
    Bid(Bid),
    Tick { date_time: u64 },
}
