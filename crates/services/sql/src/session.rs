//! A connection's transaction and settings, which together decide the epoch that each statement reads.
//!
//! As in PostgreSQL, every statement is in a transaction. Without `BEGIN` it is an *implicit* one, which lasts until the
//! end of the message, or until `Sync`. If it fails, its `SET`s are undone. It holds no epoch: each query takes its own.

use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use pgwire::messages::response::TransactionStatus;
use weir_ledger::Snapshot;
use weir_security::Visitor;

use crate::error::{Result, SqlError, SqlState};
use crate::objects::Objects;
use crate::quota::{Quota, Reservation};
use crate::source::{EpochChoices, LogSnapshot, Source, View};
use crate::statement::Statement;
use crate::variables::{EPOCH, Variables};

const MAX_SAVEPOINTS: usize = 1000;
const SAVEPOINT_OVERHEAD_BYTES: usize = 256;

pub(crate) struct Session {
    /// What the client asked for when it connected, and what `RESET` returns to.
    initial: Variables,
    scope: Scope,
    /// What a rollback returns to.
    committed: Scope,
    /// What `now()` gives. Set by the transaction's first query.
    now: Option<SystemTime>,
    /// `None` while the transaction is implicit.
    block: Option<Block>,
    savepoints_made: Mark,
}

/// A place in a session's history, by which to tell what came after a savepoint.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Mark(u64);

#[derive(Clone)]
struct Scope {
    current: Variables,
    /// The same, without what `SET LOCAL` did.
    lasting: Variables,
    objects: Arc<Objects>,
}

impl Scope {
    fn of(variables: Variables, objects: Arc<Objects>) -> Self {
        Self { current: variables.clone(), lasting: variables, objects }
    }

    /// Roughly how many bytes it holds that `other` does not share. Temporary tables are charged by themselves.
    fn size_beside(&self, other: Option<&Scope>) -> usize {
        let Scope { current, lasting, objects } = self;
        let is_shared = other.is_some_and(|it| {
            it.current.is_shared_with(current)
                && it.lasting.is_shared_with(lasting)
                && Arc::ptr_eq(&it.objects, objects)
        });
        let lists = objects.channels.iter().map(|it| it.len() + size_of::<String>()).sum::<usize>()
            + size_of_val(&objects.temporaries[..]);
        if is_shared { 0 } else { current.size() + lasting.size() + lists }
    }
}

/// A transaction that has had its `BEGIN`.
#[derive(Default)]
struct Block {
    /// Chosen by the first query.
    held: Option<Held>,
    failed: bool,
    savepoints: Vec<(Savepoint, Reservation)>,
}

struct Held {
    snapshot: Rc<Snapshot>,
    log: Rc<LogSnapshot>,
    /// The setting by which it was chosen.
    epoch: EpochChoices,
}

#[derive(Clone)]
struct Savepoint {
    name: String,
    scope: Scope,
    mark: Mark,
}

impl Session {
    pub fn new(initial: Variables) -> Self {
        let scope = Scope::of(initial.clone(), Arc::default());
        Self { initial, committed: scope.clone(), scope, now: None, block: None, savepoints_made: Mark::default() }
    }

    pub fn variables(&self) -> &Variables {
        &self.scope.current
    }

    pub fn objects(&self) -> &Arc<Objects> {
        &self.scope.objects
    }

    pub fn objects_mut(&mut self) -> &mut Objects {
        Arc::make_mut(&mut self.scope.objects)
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.block {
            None => TransactionStatus::Idle,
            Some(block) if block.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
        }
    }

    /// What the next query must read. After `BEGIN`, the first one picks the epoch and the topics' bounds for all.
    pub async fn view(&mut self, source: &Source, visitor: Rc<Visitor>) -> Result<View> {
        if let Some(Block { held: held @ None, .. }) = &mut self.block {
            let epoch = self.scope.current.epochs();
            // In this order, the topics have all that the epoch covers.
            let snapshot = source.snapshot(&epoch).await?;
            *held = Some(Held { snapshot, log: Rc::new(source.log_snapshot().await?), epoch });
        }
        let view = self.preview(source, visitor).await?;
        self.now = Some(view.now);
        Ok(view)
    }

    /// What a query would read now. Views are made only here, so each agrees with the settings that `SHOW` gives.
    pub async fn preview(&self, source: &Source, visitor: Rc<Visitor>) -> Result<View> {
        let settings = &self.scope.current;
        let (snapshot, log) = match self.held() {
            Some(held) if held.epoch == settings.epochs() => (held.snapshot.clone(), Some(held.log.clone())),
            Some(_) => return Err(epoch_is_held()),
            None => (source.snapshot(&settings.epochs()).await?, None),
        };
        source.view(visitor, snapshot, log, settings, self.now.unwrap_or_else(SystemTime::now)).await
    }

    pub fn holds_epoch(&self) -> bool {
        self.held().is_some()
    }

    fn held(&self) -> Option<&Held> {
        self.block.as_ref()?.held.as_ref()
    }

    /// Notes that a statement failed.
    pub fn fail(&mut self) {
        match &mut self.block {
            Some(block) => block.failed = true,
            None => drop(self.end(false)),
        }
    }

    /// Notes the end of a message, or a `Sync`, which commits an implicit transaction.
    pub fn finish_exchange(&mut self) {
        if self.block.is_none() {
            self.end(true);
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

    /// What the implicit transaction has done so far becomes part of this one.
    pub fn begin(&mut self) {
        self.block.get_or_insert_default();
    }

    /// Ends the transaction. Returns whether it was committed, which one that has failed never is.
    pub fn end(&mut self, commit: bool) -> bool {
        let has_failed = self.block.take().is_some_and(|block| block.failed);
        let commit = commit && !has_failed;
        if commit {
            self.committed = Scope::of(self.scope.lasting.clone(), self.scope.objects.clone());
        }
        (self.scope, self.now) = (self.committed.clone(), None);
        commit
    }

    pub fn mark(&self) -> Mark {
        self.savepoints_made
    }

    pub fn savepoint(&mut self, name: &str, quota: &Quota) -> Result<()> {
        self.savepoints_made.0 += 1;
        let savepoint = Savepoint { name: name.into(), scope: self.scope.clone(), mark: self.mark() };
        let savepoints = &mut self.open_block()?.savepoints;
        if savepoints.len() >= MAX_SAVEPOINTS {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!("a transaction may have {MAX_SAVEPOINTS} savepoints")));
        }
        let bytes = savepoint.scope.size_beside(savepoints.last().map(|(earlier, _)| &earlier.scope));
        savepoints.push((savepoint, quota.reserve(SAVEPOINT_OVERHEAD_BYTES + bytes)?));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.unwind_to(name)?;
        self.open_block()?.savepoints.pop();
        Ok(())
    }

    /// The transaction keeps its epoch. Returns the mark from which on all is undone.
    pub fn rollback_to(&mut self, name: &str) -> Result<Mark> {
        let savepoint = self.unwind_to(name)?;
        self.scope = savepoint.scope;
        self.open_block()?.failed = false;
        Ok(savepoint.mark)
    }

    fn unwind_to(&mut self, name: &str) -> Result<Savepoint> {
        let savepoints = &mut self.open_block()?.savepoints;
        let position = savepoints.iter().rposition(|(known, _)| known.name == name);
        let position = position
            .ok_or_else(|| SqlState::UNKNOWN_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist")))?;
        savepoints.truncate(position + 1);
        Ok(savepoints[position].0.clone())
    }

    fn open_block(&mut self) -> Result<&mut Block> {
        self.block.as_mut().ok_or_else(|| SqlState::NO_TRANSACTION.error("this needs a transaction: use BEGIN"))
    }

    /// Sets `name`, or with `None` resets it. A local setting lasts until the transaction ends.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let change = |variables: &mut Variables| match value {
            Some(value) => variables.set(name, value),
            None => variables.reset(name, &self.initial),
        };
        let mut scope = self.scope.clone();
        change(&mut scope.current)?;
        if !local {
            change(&mut scope.lasting)?;
        } else if name.to_lowercase().starts_with("weir.") {
            // PostgreSQL only warns, but a reader must not be left thinking that it has picked an epoch.
            self.open_block()?;
        }
        self.replace(scope)
    }

    pub fn reset_all(&mut self) -> Result<()> {
        self.replace(Scope::of(self.initial.clone(), self.scope.objects.clone()))
    }

    /// Resets all for good, so no later failure brings the old settings back.
    pub fn discard_all(&mut self) -> Result<()> {
        if self.block.is_some() {
            return Err(SqlState::IN_TRANSACTION.error("DISCARD ALL cannot run inside a transaction block"));
        }
        self.reset_all()?;
        self.scope.objects = Arc::default();
        self.end(true);
        Ok(())
    }

    /// The next query would fail too, but this tells the client which statement was wrong.
    fn replace(&mut self, scope: Scope) -> Result<()> {
        let epoch = scope.current.epochs();
        if epoch != self.scope.current.epochs() && self.held().is_some_and(|held| held.epoch != epoch) {
            return Err(epoch_is_held());
        }
        self.scope = scope;
        Ok(())
    }
}

fn epoch_is_held() -> SqlError {
    SqlState::IN_TRANSACTION
        .error(format!("{EPOCH} cannot change after the transaction's first query; begin another transaction"))
}
