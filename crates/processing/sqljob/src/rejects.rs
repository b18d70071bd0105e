//! The records that do not fit their sources.
//!
//! What a source in [reserve](crate::reserve) rejects may count in all views that are shown. So it is listed only if that
//! source comes back.

use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir::Stream;
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Row, TableSchema};
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_views::Role;

use crate::catch_up::CatchUp;
use crate::graph::Graph;

pub(crate) const REJECTS: &str = "rejects";
const ENTRIES_AT_ONCE: usize = 256;

#[derive(Serialize, Deserialize)]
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
    let mut nodes = graph.plan.nodes.iter().zip(graph.catch_up.parts.iter());
    if !nodes.any(|(node, part)| part.is_former && matches!(node.role(), Role::Source(_))) {
        return rejects.map(|(_, reject)| reject);
    }
    rejects.process_batches("rejects of former sources", |setup| Unlisted {
        kept: setup.minor_maps("unlisted rejects"),
        key: 0,
        catch_up: graph.catch_up.clone(),
    })
}

struct Unlisted {
    /// Each is named by its source, partition and offset.
    kept: Maps<u32>,
    /// Any that this worker owns.
    key: u32,
    catch_up: Rc<CatchUp>,
}

impl BatchOperator for Unlisted {
    type Input = (usize, Reject);
    type Output = Reject;

    fn start(&mut self, output: &BatchOutput<Reject>) -> Result<()> {
        self.key = (0..=u32::MAX).find(|key| self.kept.owns(key)).expect("every worker owns some");
        let own = (0..self.catch_up.parts.len()).filter(|&part| !self.catch_up.parts[part].is_former);
        let (own, mut all) = (Vec::from_iter(own.map(|part| self.catch_up.key_of(part))), self.kept.keys());
        while let Some(keys) = all.take_some()? {
            keys.into_iter().try_for_each(|key| self.list(key, &own, output))?;
        }
        Ok(())
    }

    fn process(&mut self, rejects: Vec<(usize, Reject)>, output: &BatchOutput<Reject>) -> Result<()> {
        for (part, reject) in rejects {
            if !self.catch_up.parts[part].is_former {
                output.emit(reject);
            } else if !self.catch_up.is_retired(part) {
                let name = postcard::to_stdvec(&(self.catch_up.key_of(part), reject.partition, reject.offset))?;
                self.kept.set(&self.key, &name, Some(&postcard::to_stdvec(&reject)?));
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, _: &BatchOutput<Reject>) -> Result<()> {
        if !self.catch_up.needs_reserve() {
            self.kept.clear();
        }
        Ok(())
    }
}

impl Unlisted {
    /// Lists what `key` has of any of `sources`.
    fn list(&mut self, key: u32, sources: &[String], output: &BatchOutput<Reject>) -> Result<()> {
        let mut after = Some(Vec::new());
        while let Some(name) = after {
            let entries = self.kept.scan(&key, (Excluded(&name), Unbounded), false, ENTRIES_AT_ONCE);
            after = entries.get(ENTRIES_AT_ONCE - 1).map(|(name, _)| name.clone());
            for (name, reject) in entries {
                if sources.contains(&postcard::take_from_bytes(&name)?.0) {
                    self.kept.set(&key, &name, None);
                    output.emit(postcard::from_bytes(&reject)?);
                }
            }
            output.pause();
        }
        Ok(())
    }
}
