//! A source in memory, with one flaw at a time, shows that the suite can fail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use weir::{Partitions, Reader, Source};
use weir_testing::conformance::source::{Input, check};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    CountsUnusedRecords,
    SavesTheLastOffsetRead,
    LeavesOutUnreadPartitions,
    ForgetsRecordsInACrash,
    IgnoresNewPartitions,
    StartsNewPartitionsAtTheirEnd,
    StartsNewPartitionsAtWhatIsLeft,
    WaitsPastTheEnd,
    SkipsDeletedRecords,
    ReadsAReplacedInput,
}

#[test]
fn a_sound_source_passes_and_each_flaw_is_named() {
    let verdict = |flaw| {
        let outcome = Rc::new(RefCell::new(String::new()));
        let told = outcome.clone();
        weir_simulator::simulate(0, async move |simulation| {
            let memory = Memory { flaw, log: Rc::default(), insisted: Cell::new(None) };
            memory.log.borrow_mut().partitions.resize(2, Partition::default());
            told.replace(check(&simulation.host(), &memory).await.map_or_else(|it| format!("{it:#}"), |_| "ok".into()));
        });
        outcome.take()
    };
    assert_eq!(verdict(None), "ok");
    for (flaw, complaint) in [
        (Flaw::CountsUnusedRecords, "after 1 records: the reader skips"),
        (Flaw::SavesTheLastOffsetRead, "the reader repeats"),
        (Flaw::LeavesOutUnreadPartitions, "not those of the reader's partitions"),
        (Flaw::ForgetsRecordsInACrash, "system crashes"),
        (Flaw::IgnoresNewPartitions, "never noticed"),
        (Flaw::StartsNewPartitionsAtTheirEnd, "is added: records are missing"),
        (Flaw::StartsNewPartitionsAtWhatIsLeft, "has not seen yet: the reader goes on"),
        (Flaw::WaitsPastTheEnd, "past the end: the reader does not fail"),
        (Flaw::SkipsDeletedRecords, "before they are read: the reader goes on"),
        (Flaw::ReadsAReplacedInput, "under an open reader: the reader goes on"),
    ] {
        let verdict = verdict(Some(flaw));
        assert!(verdict.contains(complaint), "{flaw:?}: {verdict}");
    }
}

#[derive(Clone)]
struct Memory {
    flaw: Option<Flaw>,
    log: Rc<RefCell<Log>>,
    insisted: Cell<Option<u32>>,
}

#[derive(Default)]
struct Log {
    incarnation: u32,
    partitions: Vec<Partition>,
}

#[derive(Clone, Default)]
struct Partition {
    start: i64,
    numbers: Vec<u64>,
}

#[async_trait(?Send)]
impl Input for Memory {
    type Source = Memory;

    fn connect(&self) -> Memory {
        self.clone()
    }

    async fn append(&self, partition: u32, numbers: &[u64]) {
        self.log.borrow_mut().partitions[partition as usize].numbers.extend(numbers);
    }

    async fn crash(&self) {
        if self.flaw == Some(Flaw::ForgetsRecordsInACrash) {
            self.log.borrow_mut().partitions[0].numbers.pop();
        }
    }

    async fn add_partition(&self) -> Option<u32> {
        self.log.borrow_mut().partitions.push(Partition::default());
        Some(2)
    }

    async fn delete_before(&self, partition: u32, offset: i64) -> bool {
        self.log.borrow_mut().partitions[partition as usize].start = offset;
        true
    }

    async fn replace(&self) -> bool {
        self.log.replace(Log { incarnation: 1, partitions: vec![Partition::default(); 2] });
        true
    }
}

#[async_trait(?Send)]
impl Partitions for Memory {
    async fn start(&self) -> Result<BTreeMap<u32, i64>> {
        Ok((0..).zip(self.log.borrow().partitions.iter().map(|partition| partition.start)).collect())
    }

    async fn release(&self, _: &BTreeMap<u32, i64>) -> Result<()> {
        Ok(())
    }

    async fn added(&self, known: &BTreeMap<u32, i64>) -> Result<BTreeMap<u32, i64>> {
        let beginning = |partition: &Partition| match self.flaw {
            Some(Flaw::StartsNewPartitionsAtTheirEnd) => partition.numbers.len() as i64,
            Some(Flaw::StartsNewPartitionsAtWhatIsLeft) => partition.start,
            _ => 0,
        };
        let log = self.log.borrow();
        let all = (0..).zip(log.partitions.iter().map(beginning));
        Ok(all.filter(|(it, _)| !known.contains_key(it) && self.flaw != Some(Flaw::IgnoresNewPartitions)).collect())
    }

    async fn identity(&self) -> Result<Option<String>> {
        Ok(Some(self.log.borrow().incarnation.to_string()))
    }
}

impl Source for Memory {
    type Record = u64;
    type Reader = Cursor;

    fn insist_on(&self, identity: &str) {
        self.insisted.set(identity.parse().ok().filter(|_| self.flaw != Some(Flaw::ReadsAReplacedInput)));
    }

    fn open(&self, offsets: BTreeMap<u32, i64>) -> Cursor {
        Cursor { memory: self.clone(), offsets, latest: None }
    }
}

struct Cursor {
    memory: Memory,
    offsets: BTreeMap<u32, i64>,
    latest: Option<u32>,
}

impl Cursor {
    fn read(&mut self, records: &mut Vec<u64>) -> Result<()> {
        let (log, flaw) = (self.memory.log.borrow(), self.memory.flaw);
        ensure!(self.memory.insisted.get().is_none_or(|it| it == log.incarnation), "the input was replaced");
        for (&number, offset) in &mut self.offsets {
            let Partition { start, numbers } = &log.partitions[number as usize];
            ensure!(*offset >= *start || flaw == Some(Flaw::SkipsDeletedRecords), "the offset is gone");
            ensure!(*offset <= numbers.len() as i64 || flaw == Some(Flaw::WaitsPastTheEnd), "there is no such offset");
            *offset = *start.max(offset);
            records.extend(numbers.iter().skip(*offset as usize).take(5));
            if !records.is_empty() {
                (*offset, self.latest) = (*offset + records.len() as i64, Some(number));
                break;
            }
        }
        Ok(())
    }
}

impl Reader<u64> for Cursor {
    fn poll_read(&mut self, _: &mut Context<'_>, records: &mut Vec<u64>) -> Poll<Result<()>> {
        self.read(records)?;
        if records.is_empty() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    fn offsets(&self, unused: usize) -> BTreeMap<u32, i64> {
        let mut offsets = self.offsets.clone();
        if let Some(offset) = self.latest.and_then(|latest| offsets.get_mut(&latest)) {
            *offset -= match self.memory.flaw {
                Some(Flaw::CountsUnusedRecords) => 0,
                Some(Flaw::SavesTheLastOffsetRead) => unused as i64 + 1,
                _ => unused as i64,
            };
        }
        offsets.retain(|_, offset| *offset > 0 || self.memory.flaw != Some(Flaw::LeavesOutUnreadPartitions));
        offsets
    }

    fn backlog(&self) -> Option<u64> {
        let log = self.memory.log.borrow();
        let left = |(&number, &offset): (&u32, &i64)| log.partitions[number as usize].numbers.len() as i64 - offset;
        Some(self.offsets.iter().map(left).sum::<i64>().max(0) as u64)
    }
}
