//! The conversation with one client, and the running of its statements.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, StringArray};
use datafusion::arrow::datatypes::DataType;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use tokio::time::Instant;

use super::cancel::Client;
use super::extended::Named;
use super::login::check_rights;
use super::message::Incoming;
use super::wire::{Wire, passed};
use crate::cache::Answer;
use crate::cursor::Cursor;
use crate::engine::{Request, Rows};
use crate::error::{Failure, Result, SqlState};
use crate::node::Node;
use crate::quota::Quota;
use crate::session::Session;
use crate::statement::Statement;
use crate::values::{Column, Format, RowEncoder};
use crate::variables::Variables;

pub(super) struct Connection {
    pub link: Link,
    pub node: Rc<Node>,
    pub quota: Rc<Quota>,
    pub session: Session,
    pub named: Named,
    /// After an error in the extended protocol, messages are skipped until the next `Sync`.
    skipping: bool,
}

/// The client, and the ways in which it can cut a wait short.
pub(super) struct Link {
    pub wire: Wire,
    client: Client,
    deadline: Option<Instant>,
}

impl Connection {
    pub fn new(wire: Wire, node: Rc<Node>, client: Client, variables: Variables) -> Self {
        let quota = client.quota.clone();
        let link = Link { wire, client, deadline: None };
        Self { link, node, quota, session: Session::new(variables), named: Named::default(), skipping: false }
    }

    pub async fn run(mut self) -> io::Result<()> {
        loop {
            match self.receive().await? {
                Incoming::Terminate => return Ok(()),
                Incoming::Sync => self.finish_exchange().await?,
                _ if self.skipping => {}
                Incoming::Query(text) => {
                    let outcome = self.simple_query(text).await;
                    self.report(outcome)?;
                    self.finish_exchange().await?;
                }
                message => {
                    let outcome = self.extended(message).await;
                    self.skipping = outcome.is_err();
                    self.report(outcome)?;
                    let wire = &mut self.link.wire;
                    if self.skipping { wire.flush().await? } else { wire.flush_if_full().await? }
                }
            }
        }
    }

    async fn receive(&mut self) -> io::Result<Incoming> {
        self.note_if_released();
        let wire = &mut self.link.wire;
        let was_idle = wire.is_drained();
        let message = wire.receive().await?;
        self.link.check_rights().await?;
        if was_idle {
            self.link.client.forget_cancellation();
        }
        Ok(message)
    }

    fn report(&mut self, outcome: Result<(), Failure>) -> io::Result<()> {
        match outcome {
            Ok(()) => {}
            Err(Failure::Connection(error)) => return Err(error),
            Err(Failure::Statement(error)) => {
                self.session.fail();
                self.link.wire.send_error(&error);
            }
        }
        Ok(())
    }

    async fn finish_exchange(&mut self) -> io::Result<()> {
        self.skipping = false;
        self.session.finish_exchange();
        if self.session.status() == TransactionStatus::Idle {
            self.named.close_portals();
        }
        self.link.wire.send(ReadyForQuery::new(self.session.status()));
        self.link.wire.flush().await
    }

    async fn simple_query(&mut self, text: Vec<u8>) -> Result<(), Failure> {
        let statements = self.split(text).await?;
        if statements.is_empty() {
            self.link.wire.send(EmptyQueryResponse::new());
        }
        if statements.len() > 1 && statements.contains(&Statement::DiscardAll) {
            return Err(SqlState::IN_TRANSACTION.error("DISCARD ALL must be sent on its own").into());
        }
        for statement in statements {
            match self.open(&statement, Request::default()).await? {
                Some(mut cursor) => {
                    self.link.wire.send_columns(&cursor.columns, &[]);
                    self.send_rows(&statement, &mut cursor, usize::MAX).await?;
                }
                None => self.control(&statement)?,
            }
            self.link.wire.flush_if_full().await?;
        }
        Ok(())
    }

    pub async fn split(&mut self, text: Vec<u8>) -> Result<Vec<Statement>, Failure> {
        self.start_clock();
        self.link.wait(Statement::split_in_turn(text, &self.quota)).await
    }

    /// Starts `statement` if it is one that gives rows. `request` has all but its text.
    pub async fn open(&mut self, statement: &Statement, request: Request) -> Result<Option<Cursor>, Failure> {
        // A client can put off the later statements of a message for hours, by not reading.
        self.link.check_rights().await?;
        self.session.admit(statement)?;
        self.start_clock();
        match statement {
            Statement::Query(text) => {
                let view = self.link.wait(self.session.view(&self.node.source)).await?;
                let zone = self.session.variables().zone().map(String::from);
                let request = Request { text: text.clone(), zone, user: self.link.client.user.clone(), ..request };
                Ok(Some(self.link.wait(self.node.open(request, view, self.quota.clone())).await?))
            }
            Statement::Show(name) => Ok(Some(self.show(name, &request.formats)?)),
            _ => Ok(None),
        }
    }

    /// Only letting go of every epoch renews the time for which the client may hold one.
    fn note_if_released(&mut self) {
        if !self.session.holds_epoch() && !self.named.has_portals() {
            self.link.wire.held_until = None;
        }
    }

    pub fn start_clock(&mut self) {
        self.note_if_released();
        self.link.wire.held_until = Some(self.link.wire.deadline());
        self.link.deadline = self.session.variables().statement_timeout().map(|timeout| Instant::now() + timeout);
    }

    pub fn show(&self, name: &str, formats: &[Format]) -> Result<Cursor> {
        let value = StringArray::from(vec![self.session.variables().get(name)?]);
        let mut message = Vec::new();
        let batch = RecordBatch::try_from_iter([(name, Arc::new(value) as _)])?;
        RowEncoder::new(&batch, formats, None)?.put(&mut message, 0);
        let rows = Rows { messages: message.into(), count: 1 };
        Ok(Cursor::over(Answer { columns: [Column::new(name, &DataType::Utf8)].into(), rows }))
    }

    /// Sends up to `limit` rows, and then says whether there may be more.
    pub async fn send_rows(&mut self, statement: &Statement, cursor: &mut Cursor, limit: usize) -> Result<(), Failure> {
        let mut sent = 0;
        while sent < limit {
            let Some(rows) = self.link.wait(cursor.next(limit - sent)).await? else {
                let tag =
                    if matches!(statement, Statement::Show(_)) { "SHOW".into() } else { format!("SELECT {sent}") };
                self.link.wire.send(CommandComplete::new(tag));
                return Ok(());
            };
            self.link.wire.send_encoded(&rows.messages).await?;
            sent += rows.count;
        }
        self.link.wire.send(PortalSuspended::new());
        Ok(())
    }

    /// Runs a statement that gives no rows.
    pub fn control(&mut self, statement: &Statement) -> Result<()> {
        let session = &mut self.session;
        let tag = match statement {
            Statement::Begin => {
                session.begin();
                "BEGIN"
            }
            Statement::Commit | Statement::Rollback => {
                self.named.close_portals();
                if session.end(*statement == Statement::Commit) { "COMMIT" } else { "ROLLBACK" }
            }
            Statement::Savepoint(name) => session.savepoint(name).map(|()| "SAVEPOINT")?,
            Statement::Release(name) => session.release(name).map(|()| "RELEASE")?,
            Statement::RollbackTo(name) => {
                self.named.close_portals_since(session.rollback_to(name)?);
                "ROLLBACK"
            }
            Statement::Set { name, value, local } => session.set(name, value.as_deref(), *local).map(|()| "SET")?,
            Statement::SetTransaction => "SET",
            Statement::Reset(Some(name)) => session.set(name, None, false).map(|()| "RESET")?,
            Statement::Reset(None) => session.reset_all().map(|()| "RESET")?,
            Statement::Deallocate(name) => self.named.deallocate(name.as_deref())?,
            Statement::DiscardAll => {
                session.discard_all()?;
                self.named = Named::default();
                "DISCARD ALL"
            }
            Statement::Query(_) | Statement::Show(_) => unreachable!("{statement:?} gives rows"),
        };
        self.link.wire.send(CommandComplete::new(tag.into()));
        Ok(())
    }
}

impl Link {
    /// Ends the connection of a user who may no longer read.
    async fn check_rights(&mut self) -> io::Result<()> {
        match check_rights(&self.client.caller) {
            Ok(()) => Ok(()),
            Err(refusal) => Err(self.wire.close(refusal).await),
        }
    }

    /// Waits for `work`, unless the client cancels it, hangs up, or a time limit passes.
    pub async fn wait<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T, Failure> {
        let cancelled = |cause| Err(SqlState::CANCELLED.error(format!("canceling statement due to {cause}")).into());
        tokio::select! {
            biased;
            () = self.client.cancelled() => cancelled("user request"),
            () = passed(self.deadline) => cancelled("statement timeout"),
            () = passed(self.wire.held_until) => Err(self.wire.close_as_late().await.into()),
            outcome = work => Ok(outcome?),
            () = self.wire.hung_up() => Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
        }
    }
}
