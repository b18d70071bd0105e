use serde::{Deserialize, Serialize};

use super::TransactionId;
use crate::catalog::job::{Epoch, Generation};

#[must_use]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say what the fields are")]
pub enum Refusal {
    #[error("table `{table}` cannot be declared: {problem}")]
    InvalidSchema { table: String, problem: String },
    #[error("table `{0}` exists with other columns; write those, or use a new table")]
    WrongSchema(String),
    #[error("there is no table `{0}`; declare it first")]
    NoSuchTable(String),
    #[error("{fence} has replaced {generation}, which may write no more")]
    Fenced { generation: Generation, fence: Generation },
    #[error("{0} was prepared or aborted before, or its epoch is already visible; an id serves once")]
    IdUsed(TransactionId),
    #[error("cannot commit {0}: it was aborted, or never prepared. Its epoch stays invisible")]
    NotPrepared(TransactionId),
    #[error("cannot abort {0}: the commit of its epoch has begun, and must be finished")]
    Decided(TransactionId),
    #[error("cannot commit {epoch}: {problem}")]
    Conflict { epoch: Epoch, problem: String },
    #[error("the files are not in the store: {0}")]
    Files(String),
    #[error("another node has done this maintenance, or is doing it")]
    Overtaken,
}
