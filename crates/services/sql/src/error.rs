//! Errors as PostgreSQL clients expect them, and as connections tell them apart.

use std::io;

pub(crate) use weir_dialect::{Result, SqlError, SqlState};

/// PostgreSQL's words for a prepared statement whose columns are no longer as described.
pub(crate) const CHANGED_RESULT: &str = "cached plan must not change result type";

pub(crate) fn read_only() -> SqlError {
    SqlState::READ_ONLY.error("the ledger is read-only: only its job writes to it")
}

/// Why an exchange with a client or a backend failed.
pub(crate) enum Failure {
    Statement(SqlError),
    Connection(io::Error),
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}
