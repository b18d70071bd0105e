//! A reader of the ledger that rides out failures.

#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::pin::pin;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::{FutureExt, TryStreamExt};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};
use weir_runtime::Address;

use crate::{Access, LedgerConnection, Target};

/// How long a node may take over a trivial request before it is taken for dead.
const QUICK_ANSWER: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// One connection to the ledger, which moves to the next node when its own fails.
pub struct Ledger {
    nodes: Vec<Address>,
    node: usize,
    access: Access,
    patience: Duration,
    connection: Option<LedgerConnection>,
}

/// One row of an answer.
pub struct Row(SimpleQueryRow);

impl Row {
    /// The value in the column `index`, which must not be null.
    pub fn get<T: FromStr<Err: Display>>(&self, index: usize) -> Result<T> {
        self.optional(index)?.with_context(|| format!("the ledger answered with a null in column {}", index + 1))
    }

    /// The value in the column `index`, unless it is null.
    pub fn optional<T: FromStr<Err: Display>>(&self, index: usize) -> Result<Option<T>> {
        let parse = |text: &str| text.parse().map_err(|error| anyhow!("the ledger answered `{text}`: {error}"));
        self.0.try_get(index)?.map(parse).transpose()
    }

    pub(crate) fn last_text(&self) -> Option<&str> {
        self.0.get(self.0.len().checked_sub(1)?)
    }
}

impl Ledger {
    /// A reader that starts at the node `first_node`, counted round.
    pub fn new(target: &Target, first_node: usize) -> Ledger {
        Ledger {
            nodes: target.ledger.clone(),
            node: first_node,
            access: target.access.clone(),
            patience: target.patience,
            connection: None,
        }
    }

    /// The newest epoch, or 0 before the first.
    pub async fn newest_epoch(&mut self) -> Result<u64> {
        let rows = self.query_within(QUICK_ANSWER, "SELECT max(epoch) FROM epochs", |row| row.optional(0)).await?;
        Ok(rows.into_iter().flatten().next().unwrap_or(0))
    }

    /// Runs `sql`, and converts each row with `read`.
    pub async fn query<T>(&mut self, sql: &str, read: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
        self.query_within(self.patience / 2, sql, read).await
    }

    /// Like [`Ledger::query`], but tries the next node if one takes longer than `limit`.
    pub async fn query_within<T>(
        &mut self,
        limit: Duration,
        sql: &str,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let started = Instant::now();
        loop {
            let attempt = timeout(limit, self.attempt(limit, sql, &read)).await;
            match attempt.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(rows) => return Ok(rows),
                Err(error) => self.move_on(error, sql, started.elapsed()).await?,
            }
        }
    }

    /// Like [`Ledger::query`], for an answer of any size: the time in which rows keep coming is not counted.
    pub(crate) async fn scan<T>(&mut self, sql: &str, read: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
        let mut lost = Duration::ZERO;
        let longest_silence = self.patience / 4;
        loop {
            let started = Instant::now();
            match self.attempt(longest_silence, sql, &read).await {
                Ok(rows) => return Ok(rows),
                Err(error) => {
                    // A try that broke off late was mostly progress, but counts a little, so that the tries end.
                    lost += started.elapsed().min(longest_silence) + RETRY_PAUSE;
                    self.move_on(error, sql, lost).await?;
                }
            }
        }
    }

    /// Turns to the next node, unless that is no use or too much time is `lost`.
    async fn move_on(&mut self, error: anyhow::Error, sql: &str, lost: Duration) -> Result<()> {
        let error = error.context(format!("{} failed at: {sql}", self.address()));
        if !may_pass(&error) || lost > self.patience {
            return Err(error);
        }
        tracing::debug!("{error:#}");
        self.connection = None;
        self.node += 1;
        sleep(RETRY_PAUSE).await;
        Ok(())
    }

    async fn attempt<T>(
        &mut self,
        longest_silence: Duration,
        sql: &str,
        read: &impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let client = match self.connection.take() {
            Some(client) => client,
            None => timeout(QUICK_ANSWER, self.access.connect_to_ledger(self.address())).await??,
        };
        let mut messages = pin!(self.connection.insert(client).simple_query_raw(sql).await?);
        let mut rows = Vec::new();
        loop {
            // A timer for each row would cost as much as reading it.
            let message = match messages.try_next().now_or_never() {
                Some(message) => message,
                None => timeout(longest_silence, messages.try_next()).await?,
            };
            match message? {
                Some(SimpleQueryMessage::Row(row)) => rows.push(read(&Row(row))?),
                Some(_) => {}
                None => return Ok(rows),
            }
        }
    }

    fn address(&self) -> &Address {
        &self.nodes[self.node % self.nodes.len()]
    }
}

/// Whether the ledger said that it no longer keeps what was asked for.
pub(crate) fn is_expired(error: &anyhow::Error) -> bool {
    error.downcast_ref::<tokio_postgres::Error>().and_then(|error| error.code()) == Some(&SqlState::SNAPSHOT_TOO_OLD)
}

/// Whether the ledger has no table, or no schema, of a name that the query has.
pub(crate) fn is_unknown_table(error: &anyhow::Error) -> bool {
    let state = error.downcast_ref::<tokio_postgres::Error>().and_then(|error| error.code());
    state.is_some_and(|state| [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME].contains(state))
}

/// Whether another node, or a later try, might succeed.
fn may_pass(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<tokio_postgres::Error>() {
        // The classes of errors in the login, the statement or its data.
        Some(error) => {
            error.code().is_none_or(|state| !["0A", "22", "28", "3F", "42", "72"].contains(&&state.code()[..2]))
        }
        None => error.is::<tokio::time::error::Elapsed>() || error.is::<crate::access::Unreachable>(),
    }
}
