//! Since when each view has been what it is. A reader of its `_changes` cannot go on from an epoch before that.

use std::collections::BTreeMap;

use weir::{Data, Environment, Pipeline};
use weir_catalog::ledger::CountRuns;
use weir_engine::{BatchOutput, Common};
use weir_sql::views::StoredView;

/// Stands for all views from before a job in Rust, which has not kept their names.
const FORGOTTEN: &str = "";

pub(crate) struct Lineage {
    /// By name. A view that was dropped stays, since it may come back.
    views: Common<BTreeMap<String, Incarnation>>,
    first_epoch: u64,
    has_past: bool,
    environment: Environment,
}

#[derive(Clone, Default, Data)]
struct Incarnation {
    table: String,
    columns: Vec<String>,
    changed_in: Option<u64>,
}

impl Lineage {
    pub fn new(pipeline: &Pipeline) -> Lineage {
        let views = pipeline.common("the views' tables", async |_, _, _| Ok(Default::default()));
        Lineage {
            views,
            first_epoch: pipeline.first_epoch().0,
            has_past: pipeline.has_past(),
            environment: pipeline.environment().clone(),
        }
    }

    /// Says in each of `views` when it was last changed. Call it at the end of a generation's first epoch.
    ///
    /// The job `is_new` unless it goes on from a checkpoint of a job in SQL. Each view comes with whether its table is new.
    pub fn trace<T>(self, views: Vec<(&mut StoredView, bool)>, is_new: bool, output: &BatchOutput<T>) {
        let (mut known, now, meta) = (self.views.get(), Some(self.first_epoch), self.environment.meta);
        let mut tables = BTreeMap::new();
        if self.has_past && views.iter().any(|(view, _)| !known.contains_key(&view.name)) {
            tables = output.wait(async move { meta.query(CountRuns).await });
        }
        if self.has_past && is_new {
            known.insert(FORGOTTEN.to_owned(), Incarnation { changed_in: now, ..Incarnation::default() });
        }
        // A checkpoint of cluster version 1 does not say which names have been in use.
        let is_untraced = self.has_past && known.is_empty();
        for (view, has_new_table) in views {
            let (table, columns) = (view.table.clone(), Vec::from_iter(view.columns.iter().map(|it| it.name.clone())));
            view.changed_in = match known.get(&view.name) {
                Some(old) if old.table == table && old.columns == columns => old.changed_in,
                None if is_untraced && has_new_table => now,
                None if !tables.contains_key(&view.name) => known.get(FORGOTTEN).and_then(|it| it.changed_in),
                _ => now,
            };
            known.insert(view.name.clone(), Incarnation { table, columns, changed_in: view.changed_in });
        }
        self.views.set(known);
    }
}
