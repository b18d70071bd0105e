//! A connection's transaction and settings, which together decide the epoch that each statement reads.

use std::rc::Rc;

use pgwire::messages::response::TransactionStatus;

use crate::error::{Result, SqlState};
use crate::source::{Source, View};
use crate::statement::Statement;
use crate::variables::{EPOCH, EXPIRED_CHANGES, Variables};

const MAX_SAVEPOINTS: usize = 1000;

pub(crate) struct Session {
    /// What the client asked for when it connected, and what `RESET` returns to.
    initial: Variables,
    scope: Scope,
    transaction: Option<Transaction>,
}

#[derive(Clone)]
struct Scope {
    current: Variables,
    /// The same, without what `SET LOCAL` did.
    lasting: Variables,
}

impl Scope {
    fn of(variables: Variables) -> Self {
        Self { current: variables.clone(), lasting: variables }
    }
}

struct Transaction {
    /// Chosen by the first query.
    view: Option<Rc<View>>,
    failed: bool,
    before: Scope,
    savepoints: Vec<(String, Scope)>,
}

impl Session {
    pub fn new(initial: Variables) -> Self {
        Self { scope: Scope::of(initial.clone()), initial, transaction: None }
    }

    pub fn variables(&self) -> &Variables {
        &self.scope.current
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.transaction {
            None => TransactionStatus::Idle,
            Some(transaction) if transaction.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
        }
    }

    /// What the next query must read: the transaction's epoch, or else a fresh one.
    pub async fn view(&mut self, source: &Source) -> Result<Rc<View>> {
        if let Some(view) = self.held_view() {
            return Ok(view.clone());
        }
        let view = Rc::new(source.view(self.scope.current.reading()).await?);
        if let Some(transaction) = &mut self.transaction {
            transaction.view = Some(view.clone());
        }
        Ok(view)
    }

    pub fn holds_epoch(&self) -> bool {
        self.held_view().is_some()
    }

    fn held_view(&self) -> Option<&Rc<View>> {
        self.transaction.as_ref()?.view.as_ref()
    }

    /// Notes that a statement failed.
    pub fn fail(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            transaction.failed = true;
        }
    }

    /// Refuses statements between a failure and the end of its transaction.
    pub fn admit(&self, statement: &Statement) -> Result<()> {
        if self.status() == TransactionStatus::Error && !statement.ends_failure() {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(SqlState::FAILED_TRANSACTION.error(message));
        }
        Ok(())
    }

    pub fn begin(&mut self) {
        let before = self.scope.clone();
        self.transaction.get_or_insert(Transaction { view: None, failed: false, before, savepoints: Vec::new() });
    }

    /// Ends the transaction. Returns whether it was committed, which one that has failed never is.
    pub fn end(&mut self, commit: bool) -> bool {
        match self.transaction.take() {
            Some(transaction) if transaction.failed || !commit => {
                self.scope = transaction.before;
                false
            }
            _ => {
                self.scope.current = self.scope.lasting.clone();
                commit
            }
        }
    }

    pub fn savepoint(&mut self, name: &str) -> Result<()> {
        let scope = self.scope.clone();
        let savepoints = &mut self.open_transaction()?.savepoints;
        if savepoints.len() >= MAX_SAVEPOINTS {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!("a transaction may have {MAX_SAVEPOINTS} savepoints")));
        }
        savepoints.push((name.into(), scope));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.unwind_to(name)?;
        self.open_transaction()?.savepoints.pop();
        Ok(())
    }

    /// The transaction keeps its epoch.
    pub fn rollback_to(&mut self, name: &str) -> Result<()> {
        self.scope = self.unwind_to(name)?;
        self.open_transaction()?.failed = false;
        Ok(())
    }

    fn unwind_to(&mut self, name: &str) -> Result<Scope> {
        let savepoints = &mut self.open_transaction()?.savepoints;
        let position = savepoints.iter().rposition(|(known, _)| known == name);
        let position = position
            .ok_or_else(|| SqlState::UNKNOWN_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist")))?;
        savepoints.truncate(position + 1);
        Ok(savepoints[position].1.clone())
    }

    fn open_transaction(&mut self) -> Result<&mut Transaction> {
        self.transaction.as_mut().ok_or_else(|| SqlState::NO_TRANSACTION.error("this needs a transaction: use BEGIN"))
    }

    /// Sets `name`, or with `None` resets it. A local setting lasts until the transaction ends.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let change = |variables: &mut Variables| match value {
            Some(value) => variables.set(name, value),
            None => variables.reset(name, &self.initial),
        };
        let mut scope = self.scope.clone();
        change(&mut scope.current)?;
        if local {
            // PostgreSQL only warns, but a reader must not be left thinking that it has picked an epoch.
            self.open_transaction()?;
        } else {
            change(&mut scope.lasting)?;
        }
        self.replace(scope)
    }

    pub fn reset_all(&mut self) -> Result<()> {
        self.replace(Scope::of(self.initial.clone()))
    }

    fn replace(&mut self, scope: Scope) -> Result<()> {
        if self.held_view().is_some() && scope.current.reading() != self.scope.current.reading() {
            let message = format!("{EPOCH} and {EXPIRED_CHANGES} must be set before the transaction's first query");
            return Err(SqlState::IN_TRANSACTION.error(message));
        }
        self.scope = scope;
        Ok(())
    }
}
