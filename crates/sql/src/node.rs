//! What all of a node's connections share.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use weir_runtime::Host;

use crate::Settings;
use crate::cache::Cache;
use crate::cursor::Cursor;
use crate::engine::{Description, Engine, Request};
use crate::error::Result;
use crate::source::{Source, View};

pub(crate) struct Node {
    pub host: Host,
    pub source: Source,
    pub settings: Settings,
    engine: Engine,
    cache: Rc<RefCell<Cache>>,
}

impl Node {
    pub fn new(host: Host, source: Source, settings: Settings) -> Self {
        Self { host, source, engine: Engine::new(settings.clone()), settings, cache: Rc::default() }
    }

    /// Starts to answer `request` from `view`.
    pub async fn open(&self, request: Request, view: &View) -> Result<Cursor> {
        if let Some(answer) = self.cache.borrow().get(view.version(), &request) {
            return Ok(Cursor::over(answer));
        }
        let (tables, reads) = view.lend();
        let running = self.engine.run(request.clone(), tables);
        let (cache, version) = (self.cache.clone(), view.version());
        Cursor::follow(running, reads, move |answer| cache.borrow_mut().insert(version, request, answer)).await
    }

    /// The types that a statement takes and gives.
    pub async fn describe(&self, text: Arc<str>, declared: Vec<u32>, view: &View) -> Result<Description> {
        self.engine.describe(text, declared, view.lend().0).await
    }
}
