//! What all of a node's connections share.

use std::cell::RefCell;
use std::rc::Rc;

use weir_runtime::{Host, Task};

use crate::Settings;
use crate::backend::{Pool, Running, Work};
use crate::cache::Cache;
use crate::cursor::Cursor;
use crate::engine::{Description, Event, Request};
use crate::error::Result;
use crate::quota::Quota;
use crate::source::{Source, View};

pub(crate) struct Node {
    pub host: Host,
    pub source: Source,
    pub settings: Settings,
    backends: Rc<Pool>,
    _watchdog: Task,
    cache: Rc<RefCell<Cache>>,
}

impl Node {
    pub fn new(host: Host, source: Source, settings: Settings) -> Self {
        let backends = Rc::new(Pool::new(settings.clone()));
        let watched = backends.clone();
        let watchdog = host.spawn(async move { watched.watch().await });
        Self { host, source, settings, backends, _watchdog: watchdog, cache: Rc::default() }
    }

    /// Starts to answer `request` from `view`.
    pub async fn open(&self, request: Request, view: View, quota: Rc<Quota>) -> Result<Cursor> {
        let (cache, version) = (self.cache.clone(), view.version());
        if let Some(answer) = cache.borrow().get(&version, &request) {
            return Ok(Cursor::over(answer));
        }
        let key = Cache::may_keep(&request).then(|| request.clone());
        let running = Running::start(&self.host, self.backends.clone(), Work::Run(request), view, quota);
        let remember = key.map(|key| move |answer| cache.borrow_mut().insert(version, key, answer));
        Cursor::follow(running, remember).await
    }

    /// The types that a statement takes and gives.
    pub async fn describe(&self, request: Request, view: View, quota: Rc<Quota>) -> Result<Description> {
        let work = Work::Describe(request);
        match Running::start(&self.host, self.backends.clone(), work, view, quota).next().await? {
            Event::Described(description) => Ok(description),
            _ => unreachable!("a statement that is described is not run"),
        }
    }
}
