//! Why the ledger says no.

use serde::{Deserialize, Serialize};

use super::TransactionId;
use crate::job::{Epoch, Generation};

/// Why a ledger command was refused. Nothing was changed.
#[must_use]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say what the fields are")]
pub enum Refusal {
    #[error("table `{table}` cannot be declared: {problem}")]
    InvalidSchema { table: String, problem: String },
    #[error(
        "table `{0}` exists with other columns; write those, with any new ones nullable and last, or use a new table"
    )]
    WrongSchema(String),
    #[error("there is no table `{0}`; declare it first")]
    NoSuchTable(String),
    #[error("{fence} has replaced {generation}, which may write no more")]
    Fenced { generation: Generation, fence: Generation },
    #[error("{0} was prepared or aborted before, or its epoch is already visible; an id serves once")]
    IdUsed(TransactionId),
    /// Output that was meant to be committed does not exist. Whoever gets this must stop, and never carry on.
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
    #[error(
        "an epoch's name has up to 63 letters, digits, `-`, `_` and `.`, and starts with a letter or a digit, \
         as in 2027-01. It is not a number, `newest` or `default`"
    )]
    InvalidEpochName,
    #[error("`{0}` is the name of {1}, and stays so; choose another name, or drop that one first")]
    EpochNameTaken(String, Epoch),
    #[error("no epoch is called `{0}`: see `weir epoch list`")]
    NoSuchEpochName(String),
    #[error("the ledger has no epoch to keep: the job has committed none, or writes elsewhere")]
    NoEpochYet,
    #[error("{} epochs have names, which is the most; drop one first", super::names::MOST_NAMES)]
    TooManyEpochNames,
}
