//! From a statement's text to its stream of batches.

use std::sync::Arc;

use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use weir_dialect::{Limits, Room};

use super::catalog::Catalog;
use super::parsed::Parsed;
use super::{Description, Request, Tables};
use crate::error::Result;
use crate::values::Column;
use crate::variables::DATABASE;

pub(super) struct Planner {
    session: SessionState,
}

pub(super) struct Query {
    pub columns: Vec<Column>,
    pub repeatable: bool,
    pub catalog: Arc<Catalog>,
    pub batches: SendableRecordBatchStream,
}

impl Planner {
    pub fn new(limits: Limits) -> Self {
        let configuration = SessionConfig::new().with_default_catalog_and_schema(DATABASE, "public");
        let session = weir_dialect::session(configuration, Room::new(limits)).with_runtime_env(runtime());
        let session = session.with_query_planner(Arc::new(crate::source::FloorGuard)).build();
        weir_dialect::plan_runs_with(Arc::new(crate::source::FloorGuard));
        Self { session }
    }

    pub fn describe(&self, request: &Request, tables: Tables) -> Result<Description> {
        Parsed::new(request, tables)?.describe()
    }

    pub async fn start(&self, request: &Request, tables: Tables) -> Result<Query> {
        let parsed = Parsed::new(request, tables)?;
        let ((plan, columns, repeatable), catalog) = (parsed.plan()?, parsed.catalog.clone());
        drop(parsed);
        crate::source::mark_hidden_bounds(&plan)?;
        let session = &self.session;
        let context = TaskContext::default().with_session_config(session.config().clone());
        let context = &Arc::new(context.with_runtime(session.runtime_env().clone()));
        let batches = execute_stream(weir_dialect::prepare(plan, session, context).await?, context.clone())?;
        Ok(Query { columns, repeatable, catalog, batches })
    }
}

/// DataFusion's own operators never spill to disk. Ours do, within their [`Room`].
fn runtime() -> Arc<RuntimeEnv> {
    RuntimeEnvBuilder::new()
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
        .build_arc()
        .expect("a runtime without a disk cannot fail")
}
