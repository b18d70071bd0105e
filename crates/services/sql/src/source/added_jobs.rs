//! The tables of the added jobs, each job in a schema of its name.
//!
//! A statement's view is of the first job, and says which epoch every other job had at that moment. The view of an added
//! job is opened only when the planner asks for one of its tables. So no other statement waits for it, or fails with it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;
use weir_catalog::jobs::{JobId, Schema};
use weir_ledger::{Epoch, Snapshot};

use super::patience::Patience;
use super::{Contents, EpochChoices, Errand, Fetched, LedgerTables, Lender, Loan, StoredViews, View, read_failed};
use crate::error::{Result, SqlError, SqlState};
use crate::variables::EPOCH;
use crate::views::Directory;

/// A node's: for each added job, the materialized views of the epoch that was read last.
pub(super) type LatestViews = Rc<RefCell<BTreeMap<JobId, (Epoch, StoredViews)>>>;

/// What one statement has of the added jobs.
#[derive(Default)]
pub(super) struct AddedViews {
    pub choices: EpochChoices,
    pub latest: LatestViews,
    pub opened: RefCell<BTreeMap<String, Rc<View>>>,
}

impl View {
    /// What is known of the tables of the job `name`, unless there is none.
    pub(super) async fn open_job(&self, name: String) -> Result<Option<Contents>> {
        let Some(schema) = self.snapshot.schemas().iter().find(|schema| schema.name == name) else { return Ok(None) };
        let Some(newest) = self.snapshot.of_job(schema).await.map_err(read_failed)? else { return Ok(None) };
        let choice = self.added.choices.of(&name);
        let problem = (choice.is_none() && self.snapshot.is_chosen()).then(|| {
            SqlState::INVALID_SETTING.error(format!(
                "{EPOCH} names an epoch of the first job, and each job counts its own. Name one of `{name}` too, as in \
                 SET {EPOCH} = '{}, {name}:{}'",
                self.snapshot.epoch().0,
                newest.epoch().0
            ))
        });
        let snapshot = choice.map_or(Ok(newest.clone()), |choice| choice.among(&newest))?;
        let view = View {
            host: self.host.clone(),
            visitor: self.visitor.clone(),
            admitted: self.admitted.clone(),
            views: self.views_of(schema, &snapshot).await?,
            snapshot: Rc::new(snapshot),
            log: self.log.unread(),
            patience: RefCell::new(Patience::new()),
            job: Some(name.clone()),
            added: AddedViews::default(),
            ..*self
        };
        let contents = Contents { topics: Arc::default(), problem, ..view.contents() };
        self.added.opened.borrow_mut().insert(name, Rc::new(view));
        Ok(Some(contents))
    }

    pub(super) async fn run_in_job(&self, name: &str, errand: Errand) -> Result<Fetched> {
        let view = self.added.opened.borrow().get(name).cloned().expect("its tables come from its view");
        Box::pin(view.run(errand)).await
    }

    async fn views_of(&self, schema: &Schema, snapshot: &Snapshot) -> Result<StoredViews> {
        let known = self.added.latest.borrow().get(&schema.id).cloned();
        if let Some((_, views @ Some(_))) = known.filter(|(epoch, _)| *epoch == snapshot.epoch()) {
            return Ok(views);
        }
        let views: StoredViews = Directory::read(snapshot).await.map_err(read_failed)?.map(Arc::new);
        let mut latest = self.added.latest.borrow_mut();
        latest.retain(|id, _| self.snapshot.schemas().iter().any(|schema| schema.id == *id));
        latest.insert(schema.id, (snapshot.epoch(), views.clone()));
        Ok(views)
    }
}

/// The same in a backend: the tables of each job that the planner has asked for.
#[derive(Debug, Default)]
pub(super) struct AddedTables(Mutex<BTreeMap<String, Result<Option<Arc<LedgerTables>>>>>);

impl AddedTables {
    /// It blocks, so the runtime must have several threads.
    pub fn of(&self, job: &str, loan: &Loan) -> Result<Option<Arc<LedgerTables>>> {
        let open = || match loan.ask_and_wait(Errand::Open(job.to_owned()))? {
            Fetched::Job(contents) => {
                let lender = Arc::new(InJob(job.to_owned(), loan.0.clone()));
                Ok(contents.map(|contents| Arc::new(LedgerTables::new(*contents, lender))))
            }
            _ => unreachable!("it was asked to open a job"),
        };
        self.0.lock().expect("nothing panics under this lock").entry(job.to_owned()).or_insert_with(open).clone()
    }

    /// Why some job's tables could not be listed, if so. A list has no way to say that.
    pub fn failure(&self) -> Option<SqlError> {
        self.0.lock().ok()?.values().find_map(|tables| tables.as_ref().err().cloned())
    }
}

/// Takes errands to the view of the job of this name.
struct InJob(String, Arc<dyn Lender>);

impl Lender for InJob {
    fn ask(&self, errand: Errand) -> oneshot::Receiver<Result<Fetched>> {
        self.1.ask(Errand::InJob(self.0.clone(), Box::new(errand)))
    }
}
