//! The records that do not fit their sources.
//!
//! What a source in [reserve](crate::reserve) rejects may count in all views that are shown. So it is listed only if that
//! source comes back. A source that comes back and reads its topic again does not list again what it has listed before.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Row, TableSchema};
use weir::{Data, Stream};
use weir_engine::{BatchOperator, BatchOutput, Maps};

use crate::catch_up::CatchUp;
use crate::exchange::deliver;
use crate::graph::Graph;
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
            if !self.catch_up.parts[part].is_former {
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
        // One generation meets no reject twice, but not all in order.
        if reject.offset >= self.found[&part].unlisted_from(reject.partition) {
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
                if source.is_some_and(|part| self.catch_up.parts[part].is_former) {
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
