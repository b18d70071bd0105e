//! A job with the shape of billing: two exchanges, both kinds of state, and a table. Its input comes from the clock.

use std::collections::BTreeMap;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::ledger::Ledger;
use weir::{Archive, Current, Interrupt, Operator, Output, Partitions, Pipeline, Reader, Source, State};
use weir_runtime::Host;

use crate::counted::Counted;

const KEYS_PER_WORKER: u64 = 200;
const READ_PERIOD: Duration = Duration::from_millis(500);
/// Few, large records give the exchange the bytes of a real load, at a small part of the work.
const RECORD_BYTES: usize = 1000;

/// Each worker reads `records_a_second` records.
pub fn lay_out(pipeline: &Pipeline, records_a_second: i64) {
    let environment = pipeline.environment();
    let partitions = environment.settings.workers as u32;
    let keys = KEYS_PER_WORKER * u64::from(partitions);
    pipeline
        .source("clock", Clock { host: environment.host.clone(), partitions, records_a_second })
        .key_by(move |random| (random % keys, "x".repeat(RECORD_BYTES)))
        .process("first", |setup| Count { hot: setup.state("hot"), cold: Some(setup.archive("cold", None)) })
        .into_stream()
        .key_by_unordered(move |(key, _)| (key + keys, "x".repeat(RECORD_BYTES / 4)))
        .process("second", |setup| Count { hot: setup.state("hot"), cold: None })
        .into_stream()
        .map(|(key, count)| Counted(key, count))
        .write_to(Ledger::new(pipeline).table());
}

struct Count {
    hot: State<u64, i64>,
    cold: Option<Archive<u64, i64>>,
}

impl Operator for Count {
    type Key = u64;
    type Input = String;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, _: &String, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.hot.get_mut(key);
        *count += 1;
        if let Some(cold) = &mut self.cold {
            cold.put(key, 0, &count);
        }
        output.emit(key, *count);
        Ok(())
    }
}

#[derive(Clone)]
struct Clock {
    host: Host,
    partitions: u32,
    records_a_second: i64,
}

impl Clock {
    fn end_offset(&self) -> i64 {
        self.host.wall_clock_ms() * self.records_a_second / 1000
    }
}

#[async_trait(?Send)]
impl Partitions for Clock {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok((0..self.partitions).map(|partition| (partition, self.end_offset())).collect())
    }

    async fn release(&self, _: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }
}

impl Source for Clock {
    type Record = u64;
    type Reader = ClockReader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> ClockReader {
        let pause = self.host.sleep(Duration::ZERO);
        ClockReader { clock: self.clone(), offsets, read_last: 0, end_offset: None, pause }
    }
}

struct ClockReader {
    clock: Clock,
    offsets: BTreeMap<u32, i64>,
    read_last: u32,
    end_offset: Option<i64>,
    pause: LocalBoxFuture<'static, ()>,
}

impl Reader<u64> for ClockReader {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<u64>) -> Poll<anyhow::Result<()>> {
        loop {
            let end = self.end_offset.unwrap_or(0);
            if let Some((&partition, offset)) = self.offsets.iter_mut().find(|(_, offset)| **offset < end) {
                let scatter =
                    |offset| ((offset as u64) << 16 | u64::from(partition)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
                records.extend((*offset..end).map(|offset| scatter(offset) >> 16));
                (self.read_last, *offset) = (partition, end);
                return Poll::Ready(Ok(()));
            }
            ready!(self.pause.as_mut().poll(task));
            (self.end_offset, self.pause) = (Some(self.clock.end_offset()), self.clock.host.sleep(READ_PERIOD));
        }
    }

    fn offsets(&self, unused: usize) -> BTreeMap<u32, i64> {
        let mut offsets = self.offsets.clone();
        offsets.entry(self.read_last).and_modify(|offset| *offset -= unused as i64);
        offsets
    }

    fn backlog(&self) -> Option<u64> {
        self.end_offset.map(|end| self.offsets.values().map(|offset| (end - offset).max(0) as u64).sum())
    }
}
