//! What all of a node's connections share.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use weir_runtime::{Host, Task};

use crate::Settings;
use crate::backend::{Pool, Running, Work};
use crate::cache::Cache;
use crate::cursor::Cursor;
use crate::engine::{Description, Event, Request};
use crate::error::{Result, SqlState};
use crate::quota::{Quota, charged};
use crate::source::{Contents, Plan, Plans, Source, View};
use crate::statement::Select;

pub(crate) struct Node {
    pub host: Host,
    pub source: Source,
    pub settings: Settings,
    backends: Rc<Pool>,
    _watchdog: Task,
    cache: Rc<RefCell<Cache>>,
    plans: Plans,
}

impl Node {
    pub fn new(host: Host, source: Source, settings: Settings) -> Self {
        let backends = Rc::new(Pool::new(settings.clone()));
        let watched = backends.clone();
        let watchdog = host.spawn(async move { watched.watch().await });
        Self { host, source, settings, backends, _watchdog: watchdog, cache: Rc::default(), plans: Plans::default() }
    }

    /// Starts to answer `request` from `view`.
    pub async fn open(&self, request: Request, view: Rc<View>, quota: Rc<Quota>) -> Result<Cursor> {
        let (cache, version) = (self.cache.clone(), view.version());
        if let Some((answer, tables)) = cache.borrow().get(&version, &request) {
            tables.borrow().iter().try_for_each(|name| view.admit_to(name))?;
            return Ok(Cursor::over(answer));
        }
        let (key, tables) = (Cache::may_keep(&request).then(|| request.clone()), view.admitted.clone());
        let running = Running::start(&self.host, self.backends.clone(), Work::Run(request), view, quota);
        let remember = key.map(|key| move |answer| cache.borrow_mut().insert(version, key, answer, tables));
        Cursor::follow(running, remember).await
    }

    /// Answers `request` without a backend, if it is a look-up that allows that.
    pub async fn look_up(
        &self,
        select: &Select,
        request: &Request,
        view: &Rc<View>,
        quota: &Rc<Quota>,
    ) -> Result<Option<Cursor>> {
        let contents = view.contents();
        let Some(plan) = self.plan(select, request, view, &contents, quota).await? else { return Ok(None) };
        let work = pin!(plan.run(select, request, view, &contents));
        let Some(mut answer) = quota.thread.run(&self.host, work).await? else { return Ok(None) };
        let reservation = quota.reserve_answer(answer.rows.messages.len())?;
        if reservation.num_permits() > 0 {
            answer.rows.messages = charged(answer.rows.messages, reservation);
        }
        Ok(Some(Cursor::over(answer)))
    }

    /// `None` if it is no look-up, or is wrong. The general path then says how.
    pub async fn plan(
        &self,
        select: &Select,
        request: &Request,
        view: &Rc<View>,
        contents: &Contents,
        quota: &Rc<Quota>,
    ) -> Result<Option<Rc<Plan>>> {
        let describe = async || self.describe(request.clone(), view.clone(), quota.clone()).await;
        match self.plans.find(select, request, contents, describe).await {
            Err(error) if error.state != SqlState::TOO_MANY_QUERIES => Ok(None),
            outcome => outcome,
        }
    }

    /// The types that a statement takes and gives.
    pub async fn describe(&self, request: Request, view: Rc<View>, quota: Rc<Quota>) -> Result<Description> {
        let work = Work::Describe(request);
        match Running::start(&self.host, self.backends.clone(), work, view, quota).next().await? {
            Event::Described(description) => Ok(description),
            _ => unreachable!("a statement that is described is not run"),
        }
    }
}
