use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

/// Measures checkpoints under skew and backpressure on real processes, and checks every epoch against the log.
///
/// Operators sleep in place of working, so that one computer can play many workers.
#[derive(Parser)]
pub struct Options {
    /// What goes wrong.
    #[arg(long, value_delimiter = ',', default_value = "skew,slow-receiver,slow-sender,slow-link,slow-sink")]
    pub cases: Vec<Case>,
    /// What is done about it.
    #[arg(long, value_delimiter = ',', default_value = "fixed,timed,combined")]
    pub designs: Vec<Design>,
    /// How many workers, and partitions. Each task has one input fewer.
    #[arg(long, default_value_t = 65)]
    pub workers: u16,
    // The grid gives a worker fewer peers, and the engine takes it by itself above 24 workers. It is off here so that
    // each task has all others as inputs, which is the hard case for alignment. Turn it on to measure what a large job
    // does: under skew a checkpoint's p99 was 0.83 s against 0.96 s, and behind a slow sink 2.06 s against 1.75 s
    // (`journal/alignment.md`).
    /// Sends records through the grid of relays, rather than directly.
    #[arg(long)]
    pub grid: bool,
    /// How many records a second go into the log.
    #[arg(long, default_value_t = 50_000)]
    pub rate: u64,
    /// How long each of the two operators takes over a record.
    #[arg(long, default_value = "200us", value_parser = parse_duration)]
    pub work: Duration,
    /// How long whatever is slow takes over a record, if not ten times `--work`.
    #[arg(long, value_parser = parse_duration)]
    pub slow_work: Option<Duration>,
    /// In the case `skew`, the percentage of records that one meter sends. They cannot be combined.
    #[arg(long, default_value_t = 5)]
    pub hot_percent: u64,
    /// In the case `skew`, the percentage of records that one account pays for.
    #[arg(long, default_value_t = 30)]
    pub giant_percent: u64,
    /// The time between barriers.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub interval: Duration,
    /// The window of each channel, in the design `fixed`.
    #[arg(long, default_value_t = 64 << 10)]
    pub queue_bytes: u64,
    /// How much work a receiver gives credit for in the other designs, if not the engine's default.
    #[arg(long, value_parser = parse_duration)]
    pub queue_time: Option<Duration>,
    /// How long each run lasts.
    #[arg(long, default_value = "240s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Checkpoints that end within this time are reported apart. Slowness sets in after five seconds.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub settle: Duration,
    /// How many clusters run side by side.
    #[arg(long, default_value_t = 3)]
    pub at_once: usize,
    /// Also prints every checkpoint, and what `weir status` says of slow ones.
    #[arg(long)]
    pub verbose: bool,
    /// The `weir` program, if it is not beside this one.
    #[arg(long)]
    weir: Option<PathBuf>,
}

impl Options {
    pub fn weir(&self) -> PathBuf {
        self.weir.clone().unwrap_or_else(|| std::env::current_exe().unwrap_or_default().with_file_name("weir"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Case {
    /// Nothing.
    Even,
    /// A hot meter and a giant account, both in all partitions.
    Skew,
    /// One worker's operators take ten times as long.
    SlowReceiver,
    /// One worker takes ten times an operator's work to read a record.
    SlowSender,
    /// All that one worker sends to one other takes a second to arrive.
    SlowLink,
    /// Every worker's sink takes ten times an operator's work to write a row, and a second to pre-commit.
    SlowSink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Design {
    /// Large fixed buffers.
    Fixed,
    /// Queues bounded in time.
    Timed,
    /// Queues bounded in time, and charges combined by their senders.
    Combined,
}
