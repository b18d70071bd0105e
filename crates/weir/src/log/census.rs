//! Tells what Apache Kafka had compacted when an operator gave that up from what it compacts later.
//!
//! A gap does not say when it arose, and a checkpoint has no room to list all gaps. But no record ever comes back. So
//! a census counts the missing ones in each of a few blocks, and a block that still lacks so many lacks the very same.
//! A reader lists those as it enters the block, and passes no others.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use anyhow::{Result, anyhow, ensure};
use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use weir_kafka::{Client, Consumer, ConsumerSettings, Fetched, Position, TopicPartition};

use super::Topic;
use super::gap_list::GapList;
use super::gaps::{how_to_skip, jumps};

/// About so many for a topic's past, and as many for the rest. Each takes some 25 bytes in every checkpoint.
const BLOCKS: usize = 1024;
pub(super) const PARTITIONS_AT_ONCE: usize = 16;

/// A first offset, an end, and how many offsets between them have no record. Those outside all blocks have one.
type Block = (i64, i64, i64);

/// Reads a topic only to find its gaps.
struct Surveyor {
    client: Client,
    settings: ConsumerSettings,
    topic: String,
}

impl Surveyor {
    async fn visit_gaps(&self, partition: u32, offsets: Range<i64>, mut visit: impl FnMut(Range<i64>)) -> Result<()> {
        if offsets.is_empty() {
            return Ok(());
        }
        let start = vec![(TopicPartition::new(&self.topic, partition as i32), offsets.start)];
        let mut consumer = Consumer::new(&self.client, self.settings.clone(), start);
        loop {
            let fetched = consumer.next().await?;
            let gaps = fetched.missing().into_iter().map(|gap| gap.start..gap.end.min(offsets.end));
            gaps.filter(|gap| !gap.is_empty()).for_each(&mut visit);
            if fetched.next_offset >= offsets.end.min(fetched.high_watermark) {
                return Ok(());
            }
        }
    }

    async fn count(&self, partition: u32, offsets: Range<i64>, most_blocks: usize) -> Result<Vec<Block>> {
        let (width, mut blocks) = ((offsets.end - offsets.start) / most_blocks as i64, Vec::<Block>::new());
        let note = |gap: Range<i64>| match blocks.last_mut().filter(|(start, ..)| gap.start - start <= width) {
            Some((_, end, missing)) => (*end, *missing) = (gap.end, *missing + gap.end - gap.start),
            None => blocks.push((gap.start, gap.end, gap.end - gap.start)),
        };
        self.visit_gaps(partition, offsets, note).await?;
        Ok(blocks)
    }
}

impl<Decode> Topic<Decode> {
    fn surveyor(&self) -> Surveyor {
        Surveyor { client: self.client.clone(), settings: self.consumer_settings(), topic: self.name.clone() }
    }

    /// No block reaches across one of the job's `offsets`, where a replay ends and its views appear.
    pub(super) async fn count_missing(&self, offsets: &BTreeMap<u32, i64>, with_past: bool) -> Result<String> {
        let (surveyor, starts) = (&self.surveyor(), self.earliest().await?);
        let (ends, most_blocks) = (&self.list(&starts, Position::Latest).await?, BLOCKS.div_ceil(starts.len().max(1)));
        let counts = stream::iter(starts).map(async |(partition, start)| {
            let read = offsets.get(&partition).map_or(start, |&offset| offset.max(start));
            let mut blocks = surveyor.count(partition, if with_past { start } else { read }..read, most_blocks).await?;
            blocks.extend(surveyor.count(partition, read..ends[&partition], most_blocks).await?);
            anyhow::Ok((partition, blocks))
        });
        let census: BTreeMap<u32, Vec<Block>> = counts.buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await?;
        Ok(serde_json::to_string(&census)?)
    }

    /// See [`Partitions::span_gaps`](weir_engine::Partitions::span_gaps). The jump of a restore has removed no record.
    pub(super) async fn span_missing(
        &self,
        offsets: &BTreeMap<u32, i64>,
        census: Option<&str>,
    ) -> Result<BTreeMap<u32, Range<i64>>> {
        let census: BTreeMap<u32, Vec<Block>> = match census {
            Some(census) => serde_json::from_str(census)?,
            None => serde_json::from_str(&self.count_missing(offsets, false).await?)?,
        };
        let mut spans = BTreeMap::new();
        for (partition, blocks) in census {
            let (read, jumps) = (offsets.get(&partition), jumps(self.catalog.as_ref(), &self.name, partition).await);
            let is_jump = |start, end| jumps.iter().any(|jump| jump.start <= start && end <= jump.end);
            for (start, end, _) in
                blocks.into_iter().filter(|&(start, end, _)| Some(&start) >= read && !is_jump(start, end))
            {
                spans.entry(partition).or_insert(start..end).end = end;
            }
        }
        Ok(spans)
    }

    pub(super) fn recount(&self, census: &str) -> Rc<Recount> {
        let census: BTreeMap<u32, Vec<Block>> = serde_json::from_str(census).expect("the census is a topic's");
        let tally = |blocks| Tally { blocks, ..Tally::default() };
        let partitions = census.into_iter().map(|(partition, blocks)| (partition, tally(blocks))).collect();
        Rc::new(Recount { surveyor: self.surveyor(), partitions })
    }
}

/// Compares the gaps that one reader meets with a census.
pub(super) struct Recount {
    surveyor: Surveyor,
    partitions: BTreeMap<u32, Tally>,
}

#[derive(Default)]
struct Tally {
    blocks: Vec<Block>,
    /// The number of the block in which the reader last met a gap, and the gaps that the census has counted there.
    latest: Cell<Option<(usize, GapList)>>,
}

impl Recount {
    /// Like [`Gaps::check`](super::gaps::Gaps::check). It must be given all that is fetched, in order.
    pub fn check(self: &Rc<Self>, partition: u32, fetched: &Fetched) -> Option<LocalBoxFuture<'static, Result<()>>> {
        let (this, gaps) = (self.clone(), Some(fetched.missing()).filter(|gaps| !gaps.is_empty())?);
        let judge = async move {
            for gap in gaps {
                this.pass(partition, gap).await.map_err(|error| {
                    let topic = &this.surveyor.topic;
                    anyhow!("in partition {partition} of the topic `{topic}`, {error:#}. {}", how_to_skip(topic))
                })?;
            }
            Ok(())
        };
        Some(judge.boxed_local())
    }

    async fn pass(&self, partition: u32, mut gap: Range<i64>) -> Result<()> {
        let loss = |start: i64, end: i64| {
            anyhow!(
                "compaction has removed more records since the job was told to skip some, among offsets {start} to {}",
                end - 1
            )
        };
        let tally = self.partitions.get(&partition).ok_or_else(|| loss(gap.start, gap.end))?;
        while !gap.is_empty() {
            let number = tally.blocks.partition_point(|&(_, end, _)| end <= gap.start);
            let block = tally.blocks.get(number).filter(|(start, ..)| *start <= gap.start);
            let &(start, end, excused) = block.ok_or_else(|| loss(gap.start, gap.end))?;
            if excused < end - start {
                let mut gaps = match tally.latest.take() {
                    Some((latest, gaps)) if latest == number => gaps,
                    _ => {
                        let mut gaps = GapList::default();
                        self.surveyor.visit_gaps(partition, start..end, |gap| gaps.push(gap)).await?;
                        ensure!(gaps.missing() <= excused, loss(start, end));
                        gaps
                    }
                };
                ensure!(gaps.covers(gap.start..gap.end.min(end)), loss(start, end));
                tally.latest.set(Some((number, gaps)));
            }
            gap.start = end;
        }
        Ok(())
    }
}
