//! Since when each view has been what it is. A reader of its `_changes` cannot go on from an epoch before that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir::Pipeline;
use weir_engine::Common;
use weir_sql::views::StoredView;

pub(crate) struct Lineage {
    /// By name. A view that was dropped stays, since it may come back.
    views: Common<BTreeMap<String, Incarnation>>,
    first_epoch: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Incarnation {
    table: String,
    columns: Vec<String>,
    changed_in: Option<u64>,
}

impl Lineage {
    pub fn new(pipeline: &Pipeline) -> Lineage {
        let views = pipeline.common("the views' tables", async |_, _| Ok(Default::default()));
        Lineage { views, first_epoch: pipeline.first_epoch().0 }
    }

    /// Says in each of `views` when it was last changed. Call it at the end of a generation's first epoch.
    pub fn trace<'a>(self, views: impl Iterator<Item = &'a mut StoredView>) {
        let mut known = self.views.get();
        for view in views {
            let (table, columns) = (view.table.clone(), Vec::from_iter(view.columns.iter().map(|it| it.name.clone())));
            view.changed_in =
                known.get(&view.name).and_then(|old| match old.table == table && old.columns == columns {
                    true => old.changed_in,
                    false => Some(self.first_epoch),
                });
            known.insert(view.name.clone(), Incarnation { table, columns, changed_in: view.changed_in });
        }
        self.views.set(known);
    }
}
