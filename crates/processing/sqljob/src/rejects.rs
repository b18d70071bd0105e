//! The records that do not fit their sources.
//!
//! What a source that is [staged](crate::staging) or in [reserve](crate::reserve) rejects may count in all views that are
//! shown. So it is listed only once that source's own views are.
//!
//! A source that comes back and reads its topic again does not list again what it has listed before. Late records are the
//! exception, since others may be late the second time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Row, TableSchema};
use weir::{Data, Environment, Stream};
use weir_catalog::ledger::WATERMARKS;
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_ledger::{Piece, Reader, Scan, Value};
use weir_runtime::faults::planted;

use crate::catch_up::CatchUp;
use crate::exchange::deliver;
use crate::graph::Graph;
use crate::lateness::LATE;
use crate::order::Order;
use crate::progress::Progress;

pub(crate) const REJECTS: &str = "rejects";
const ENTRIES_AT_ONCE: usize = 256;

#[derive(Serialize, Deserialize, Data)]
pub(crate) struct Reject {
    pub topic: String,
    pub partition: u32,
    pub offset: i64,
    pub reason: String,
}

impl Row for Reject {
    fn schema() -> TableSchema {
        let table = TableSchema::new(REJECTS).column("topic", Text);
        table.column("log_partition", BigInt).column("log_offset", BigInt).column("reason", Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.topic).integer(self.partition.into()).integer(self.offset).text(&self.reason);
    }
}

/// Whether the table has a late record of `topic` among these `offsets`.
pub(crate) async fn lists_late(
    Environment { host, meta, store, .. }: &Environment,
    topic: &str,
    offsets: &BTreeMap<u32, Range<i64>>,
) -> Result<bool> {
    let snapshot = Reader::new(host.clone(), meta.clone(), store.clone()).snapshot().await;
    let has_had_clocks = snapshot.relations().iter().any(|it| it.name.ends_with(WATERMARKS));
    // A job in Rust may have had a table of that name.
    let is_own = snapshot.relation(REJECTS).is_ok_and(|it| it.columns.starts_with(&Reject::schema().columns));
    if !has_had_clocks || !is_own {
        return Ok(false);
    }
    let is_late = |row: &Vec<Value>| match &row[..] {
        [Value::String(name), Value::Integer(partition), Value::Integer(offset), Value::String(reason)] => {
            let is_among = offsets.get(&(*partition as u32)).is_some_and(|it| it.contains(offset));
            is_among && name == topic.as_bytes() && reason.starts_with(LATE.as_bytes())
        }
        _ => false,
    };
    let scan = Scan { projection: Some((0..4).collect()), ..Scan::of(REJECTS) };
    let Piece { reads, mut decoder } = snapshot.plan(&scan).await?;
    for spans in reads {
        if decoder.decode(snapshot.read(&spans).await?)?.to_rows().iter().any(is_late) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Takes each reject with the part that is its source, and gives those that are to be listed.
pub(crate) fn listed(graph: &Graph<'_>, rejects: Stream<(usize, Reject)>) -> Stream<Reject> {
    // Workers of cluster version 1 have no such state, and no reserve.
    if graph.order == Order::Arrival {
        return rejects.map(|(_, reject)| reject);
    }
    let sources = graph.catch_up.parts.iter().enumerate();
    let topics = sources.filter_map(|(place, part)| Some((place, part.topic()?)));
    let progress = || topics.clone().map(|(part, topic)| (part, Progress::of(graph, part, topic))).collect();
    deliver(rejects.map(|it| (it.1.partition, it))).process_batches("rejects to list", |setup| Listing {
        kept: setup.minor_maps("unlisted rejects"),
        found: progress(),
        now: progress(),
        repeating: graph
            .clocks
            .successions
            .iter()
            .filter(|it| it.is_on_trial && it.has_digests)
            .map(|it| it.new)
            .collect(),
        may_have_unlisted: false,
        catch_up: graph.catch_up.clone(),
    })
}

struct Listing {
    /// By partition. A reject that has yet to be listed is named by its source, partition and offset.
    kept: Maps<u32>,
    /// Each source's, as this generation found it.
    found: BTreeMap<usize, Progress>,
    now: BTreeMap<usize, Progress>,
    /// The sources that are shown to accept the same records as those that they replace.
    repeating: BTreeSet<usize>,
    may_have_unlisted: bool,
    catch_up: Rc<CatchUp>,
}

impl BatchOperator for Listing {
    type Input = (u32, (usize, Reject));
    type Output = Reject;

    fn start(&mut self, output: &BatchOutput<Reject>) -> Result<()> {
        self.settle(output)
    }

    fn process(&mut self, rejects: Vec<Self::Input>, output: &BatchOutput<Reject>) -> Result<()> {
        for (partition, (part, reject)) in rejects {
            if !self.catch_up.holds_rejects_back(part) {
                self.list(part, reject, output);
            } else if !self.catch_up.is_retired(part) {
                let name = postcard::to_stdvec(&(self.catch_up.key_of(part), partition, reject.offset))?;
                self.kept.set(&partition, &name, Some(&postcard::to_stdvec(&reject)?));
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Reject>) -> Result<()> {
        if self.may_have_unlisted && !self.catch_up.has_reserve() { self.settle(output) } else { Ok(()) }
    }
}

impl Listing {
    fn list(&self, part: usize, reject: Reject, output: &BatchOutput<Reject>) {
        self.now[&part].last_reject.raise(reject.partition, reject.offset);
        let may_be_news = reject.reason.starts_with(LATE) && !self.repeating.contains(&part);
        // One generation meets no reject twice, but not all in order.
        if reject.offset >= self.found[&part].unlisted_from(reject.partition)
            || may_be_news && !planted("returning-source-lists-no-late-record")
        {
            output.emit(reject);
        }
    }

    /// Lists the unlisted rejects of sources that have come back, and forgets those of sources that are gone.
    fn settle(&mut self, output: &BatchOutput<Reject>) -> Result<()> {
        self.may_have_unlisted = self.catch_up.has_reserve();
        let running = self.now.keys().filter(|&&part| !self.catch_up.is_retired(part));
        let sources = BTreeMap::from_iter(running.map(|&part| (self.catch_up.key_of(part), part)));
        let mut all = self.kept.keys();
        while let Some(partitions) = all.take_some()? {
            partitions.into_iter().try_for_each(|partition| self.settle_partition(partition, &sources, output))?;
        }
        Ok(())
    }

    fn settle_partition(
        &mut self,
        partition: u32,
        sources: &BTreeMap<String, usize>,
        output: &BatchOutput<Reject>,
    ) -> Result<()> {
        let mut after = Some(Vec::new());
        while let Some(name) = after {
            let entries = self.kept.scan(&partition, (Excluded(&name), Unbounded), false, ENTRIES_AT_ONCE);
            after = entries.get(ENTRIES_AT_ONCE - 1).map(|(name, _)| name.clone());
            for (name, reject) in entries {
                let source = sources.get(postcard::take_from_bytes::<&str>(&name)?.0).copied();
                if source.is_some_and(|part| self.catch_up.holds_rejects_back(part)) {
                    continue;
                }
                self.kept.set(&partition, &name, None);
                if let Some(part) = source {
                    self.list(part, postcard::from_bytes(&reject)?, output);
                }
            }
            output.pause();
        }
        Ok(())
    }
}
