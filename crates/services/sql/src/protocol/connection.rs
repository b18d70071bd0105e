//! The conversation with one client, and the running of its statements.

use std::io;
use std::rc::Rc;

use pgwire::messages::response::{EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use tokio::time::Instant;

use super::cancel::Client;
use super::login::{check_rights, rights_lost};
use super::message::Incoming;
use super::named::Named;
use super::wire::{Wire, passed};
use crate::engine::Request;
use crate::error::{Failure, Result, SqlState};
use crate::node::Node;
use crate::quota::Quota;
use crate::session::Session;
use crate::statement::Statement;
use crate::variables::Variables;

pub(super) struct Connection {
    pub link: Link,
    pub node: Rc<Node>,
    pub quota: Rc<Quota>,
    pub session: Session,
    pub named: Named,
    /// The settings as the client last heard of them.
    reported: Variables,
    /// After an error in the extended protocol, messages are skipped until the next `Sync`.
    skipping: bool,
    /// Whether the message that is being run has several. They are then a transaction, even without `BEGIN`.
    pub has_several_statements: bool,
    /// How many look-ups have taken the short path.
    pub lookups: u64,
}

/// The client, and the ways in which it can cut a wait short.
pub(super) struct Link {
    pub wire: Wire,
    pub client: Client,
    deadline: Option<Instant>,
}

impl Connection {
    pub fn new(wire: Wire, node: Rc<Node>, client: Client, variables: Variables) -> Self {
        let quota = client.quota.clone();
        let link = Link { wire, client, deadline: None };
        Self {
            link,
            node,
            quota,
            reported: variables.clone(),
            session: Session::new(variables),
            named: Named::default(),
            skipping: false,
            has_several_statements: false,
            lookups: 0,
        }
    }

    pub async fn run(mut self) -> io::Result<()> {
        loop {
            let message = self.receive().await?;
            let is_query = !self.skipping && matches!(message, Incoming::Query(_) | Incoming::Execute { .. });
            let began = is_query.then(Instant::now);
            match message {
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
            if let Some(began) = began {
                self.node.settings.metrics.query_seconds.observe(began.elapsed().as_secs_f64());
            }
        }
    }

    async fn receive(&mut self) -> io::Result<Incoming> {
        self.note_if_released();
        let wire = &mut self.link.wire;
        let was_idle = wire.is_drained();
        let message = tokio::select! {
            biased;
            message = wire.receive(&self.quota) => message?,
            refusal = rights_lost(&self.link.client.caller) => return Err(wire.close(refusal).await),
        };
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
                if self.session.status() == TransactionStatus::Idle {
                    self.named.end_transaction(false);
                }
                self.session.fail();
                self.node.settings.metrics.add_errors(error.state, 1);
                self.link.wire.send_error(&error);
            }
        }
        Ok(())
    }

    async fn finish_exchange(&mut self) -> io::Result<()> {
        (self.skipping, self.has_several_statements) = (false, false);
        self.session.finish_exchange();
        if self.session.status() == TransactionStatus::Idle {
            self.named.end_transaction(true);
        }
        let variables = self.session.variables();
        if *variables != self.reported {
            for ((name, value), _) in
                variables.reported().zip(self.reported.reported()).filter(|(now, before)| now != before)
            {
                self.link.wire.send(ParameterStatus::new(name.into(), value.into()));
            }
            self.reported = variables.clone();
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
        self.has_several_statements = statements.len() > 1;
        for statement in statements {
            let mut request = Request::default();
            if let Statement::Fetch { name, .. } = &statement {
                request.formats = self.named.portal(name).map(|it| it.request.formats.clone()).unwrap_or_default();
            }
            match self.open(&statement, &mut request).await? {
                Some(mut cursor) => {
                    if !matches!(statement, Statement::Copy { .. }) {
                        self.link.wire.send_columns(&cursor.columns, &request.formats);
                    }
                    self.send_rows(&statement, &mut cursor, usize::MAX).await?;
                }
                None => Box::pin(self.control(&statement, request)).await?,
            }
            self.link.wire.flush_if_full().await?;
        }
        Ok(())
    }

    pub async fn split(&mut self, text: Vec<u8>) -> Result<Vec<Statement>, Failure> {
        self.start_clock();
        self.link.wait(Statement::split_in_turn(text, &self.quota)).await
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
}

impl Link {
    /// Ends the connection of a user who may no longer read.
    pub async fn check_rights(&mut self) -> io::Result<()> {
        match check_rights(&self.client.caller) {
            Ok(()) => Ok(()),
            Err(refusal) => Err(self.wire.close(refusal).await),
        }
    }

    /// Sends rows, unless the user loses its rights while it does not read them. No message can then say why.
    pub async fn send_encoded(&mut self, messages: &[u8]) -> io::Result<()> {
        tokio::select! {
            biased;
            outcome = self.wire.send_encoded(messages) => outcome,
            refusal = rights_lost(&self.client.caller) => Err(io::Error::other(refusal)),
        }
    }

    /// Waits for `work`, unless the client cancels it, hangs up or loses its rights, or a time limit passes.
    pub async fn wait<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T, Failure> {
        let cancelled = |cause| Err(SqlState::CANCELLED.error(format!("canceling statement due to {cause}")).into());
        // Timers are dear, so they are set only if the work has to wait. Work that never does must still end in time.
        let is_in_time =
            [self.deadline, self.wire.held_until].into_iter().flatten().min().is_none_or(|end| Instant::now() < end);
        tokio::select! {
            biased;
            () = self.client.cancelled() => cancelled("user request"),
            // It may have read what was written after the user was removed.
            outcome = work, if is_in_time => Ok(self.check_rights().await.map(|()| outcome)??),
            () = passed(self.deadline) => cancelled("statement timeout"),
            () = passed(self.wire.held_until) => Err(self.wire.close_as_late().await.into()),
            refusal = rights_lost(&self.client.caller) => Err(self.wire.close(refusal).await.into()),
            () = self.wire.hung_up() => Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
        }
    }
}
