//! Errors as PostgreSQL clients expect them: a SQLSTATE and a sentence.

use std::fmt;

use datafusion::arrow::error::ArrowError;
use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use serde::{Deserialize, Serialize};
use sqlparser::parser::ParserError;

const MOST_MESSAGE_CHARACTERS: usize = 2000;

/// The outcome of anything in a statement.
pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Why a statement failed. The connection stays usable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlError {
    /// What kind of failure it is.
    pub state: SqlState,
    /// What went wrong, for a person.
    pub message: String,
}

impl SqlError {
    /// Its code and its message, as they travel between a job's workers.
    pub fn into_parts(self) -> ([u8; 5], String) {
        (self.state.0, self.message)
    }

    /// Undoes [`SqlError::into_parts`].
    pub fn from_parts((code, message): ([u8; 5], String)) -> SqlError {
        SqlError { state: SqlState(code), message }
    }
}

/// A five-character code from appendix A of PostgreSQL's manual.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

#[allow(missing_docs, reason = "the manual explains each")]
impl SqlState {
    pub const PROTOCOL_VIOLATION: Self = Self::new("08P01");
    pub const NOT_SUPPORTED: Self = Self::new("0A000");
    pub const TOO_MANY_ROWS: Self = Self::new("21000");
    pub const DATA_EXCEPTION: Self = Self::new("22000");
    pub const OUT_OF_RANGE: Self = Self::new("22003");
    pub const NULL_NOT_ALLOWED: Self = Self::new("22004");
    pub const INVALID_DATETIME: Self = Self::new("22007");
    pub const DATETIME_OVERFLOW: Self = Self::new("22008");
    pub const SUBSTRING: Self = Self::new("22011");
    pub const DIVISION_BY_ZERO: Self = Self::new("22012");
    pub const INVALID_FRAME: Self = Self::new("22013");
    pub const INVALID_NTILE: Self = Self::new("22014");
    pub const INVALID_NTH_VALUE: Self = Self::new("22016");
    pub const INVALID_REGEX: Self = Self::new("2201B");
    pub const INVALID_LOGARITHM: Self = Self::new("2201E");
    pub const INVALID_POWER: Self = Self::new("2201F");
    pub const INVALID_BUCKET: Self = Self::new("2201G");
    pub const INVALID_LIMIT: Self = Self::new("2201W");
    pub const NOT_UTF8: Self = Self::new("22021");
    pub const INVALID_SETTING: Self = Self::new("22023");
    pub const INVALID_ARGUMENT: Self = Self::new("22023");
    pub const INVALID_ESCAPE: Self = Self::new("22025");
    pub const INVALID_TEXT: Self = Self::new("22P02");
    pub const INVALID_BINARY: Self = Self::new("22P03");
    pub const IN_TRANSACTION: Self = Self::new("25001");
    pub const READ_ONLY: Self = Self::new("25006");
    pub const NO_TRANSACTION: Self = Self::new("25P01");
    pub const FAILED_TRANSACTION: Self = Self::new("25P02");
    pub const HELD_TOO_LONG: Self = Self::new("25P04");
    pub const UNKNOWN_STATEMENT: Self = Self::new("26000");
    pub const UNKNOWN_USER: Self = Self::new("28000");
    pub const WRONG_PASSWORD: Self = Self::new("28P01");
    pub const UNKNOWN_PORTAL: Self = Self::new("34000");
    pub const UNKNOWN_SAVEPOINT: Self = Self::new("3B001");
    pub const UNKNOWN_DATABASE: Self = Self::new("3D000");
    pub const INVALID_QUERY: Self = Self::new("42000");
    pub const NOT_ALLOWED: Self = Self::new("42501");
    pub const SYNTAX: Self = Self::new("42601");
    pub const AMBIGUOUS_COLUMN: Self = Self::new("42702");
    pub const UNKNOWN_COLUMN: Self = Self::new("42703");
    pub const UNKNOWN_SETTING: Self = Self::new("42704");
    pub const DUPLICATE_ALIAS: Self = Self::new("42712");
    pub const AMBIGUOUS_FUNCTION: Self = Self::new("42725");
    pub const GROUPING: Self = Self::new("42803");
    pub const TYPE_MISMATCH: Self = Self::new("42804");
    pub const CANNOT_CAST: Self = Self::new("42846");
    pub const UNKNOWN_FUNCTION: Self = Self::new("42883");
    pub const UNKNOWN_TABLE: Self = Self::new("42P01");
    pub const UNKNOWN_PARAMETER: Self = Self::new("42P02");
    pub const DUPLICATE_PORTAL: Self = Self::new("42P03");
    pub const DUPLICATE_STATEMENT: Self = Self::new("42P05");
    pub const INVALID_REFERENCE: Self = Self::new("42P10");
    pub const UNKNOWN_TYPE_OF_PARAMETER: Self = Self::new("42P18");
    pub const WINDOWING: Self = Self::new("42P20");
    pub const OUT_OF_MEMORY: Self = Self::new("53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self::new("53300");
    pub const TOO_MANY_QUERIES: Self = Self::new("53400");
    pub const LIMIT_EXCEEDED: Self = Self::new("54000");
    pub const TOO_COMPLEX: Self = Self::new("54001");
    pub const CANCELLED: Self = Self::new("57014");
    pub const UNAVAILABLE: Self = Self::new("57P03");
    pub const UNREADABLE: Self = Self::new("58030");
    pub const EXPIRED: Self = Self::new("72000");
    pub const INTERNAL: Self = Self::new("XX000");

    pub const fn new(code: &str) -> Self {
        Self(*code.as_bytes().first_chunk().expect("a code has five characters"))
    }

    pub fn code(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// The message is cut short if it is long, since it may quote a value of any size.
    pub fn error(self, message: impl Into<String>) -> SqlError {
        SqlError { state: self, message: message.into().chars().take(MOST_MESSAGE_CHARACTERS).collect() }
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.code())
    }
}

/// Refuses `what`, which PostgreSQL may well answer.
pub(crate) fn unsupported(what: impl fmt::Display) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("{what:.200} is not supported", what = what.to_string()))
}

pub(crate) fn invalid_text(kind: crate::types::Type, text: &str) -> SqlError {
    SqlState::INVALID_TEXT.error(format!("invalid input syntax for type {kind}: \"{text:.100}\""))
}

pub(crate) fn too_many_rows() -> SqlError {
    SqlState::TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression")
}

pub(crate) fn division_by_zero() -> SqlError {
    SqlState::DIVISION_BY_ZERO.error("division by zero")
}

impl fmt::Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for SqlError {}

/// Lets an error keep its state on the way through DataFusion.
impl From<SqlError> for DataFusionError {
    fn from(error: SqlError) -> Self {
        Self::External(Box::new(error))
    }
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> Self {
        match error {
            ParserError::RecursionLimitExceeded => SqlState::TOO_COMPLEX.error("the statement is nested too deeply"),
            ParserError::TokenizerError(text) | ParserError::ParserError(text) => {
                SqlState::SYNTAX.error(format!("syntax error: {text}"))
            }
        }
    }
}

impl From<ArrowError> for SqlError {
    fn from(error: ArrowError) -> Self {
        state_of_arrow(&error).error(error.to_string())
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> Self {
        let root = error.find_root();
        let message = root.message().into_owned();
        let state = match root {
            DataFusionError::External(inner) => match inner.downcast_ref::<SqlError>() {
                Some(own) => return own.clone(),
                None => SqlState::INTERNAL,
            },
            DataFusionError::ResourcesExhausted(_) => {
                return SqlState::OUT_OF_MEMORY
                    .error("the query needs more memory than it may have; narrow it with WHERE or LIMIT");
            }
            DataFusionError::ArrowError(inner, _) => state_of_arrow(inner),
            DataFusionError::NotImplemented(_) => SqlState::NOT_SUPPORTED,
            DataFusionError::SchemaError(inner, _) => match **inner {
                SchemaError::FieldNotFound { .. } => SqlState::UNKNOWN_COLUMN,
                _ => SqlState::AMBIGUOUS_COLUMN,
            },
            // DataFusion tells these apart only by their wording.
            DataFusionError::Plan(text) if text.starts_with("table '") => SqlState::UNKNOWN_TABLE,
            DataFusionError::Plan(text) if text.starts_with("Invalid function") => SqlState::UNKNOWN_FUNCTION,
            DataFusionError::Plan(_) => SqlState::INVALID_QUERY,
            DataFusionError::Execution(text) if text.contains("more than one row") => SqlState::TOO_MANY_ROWS,
            DataFusionError::Execution(_) => SqlState::DATA_EXCEPTION,
            _ => SqlState::INTERNAL,
        };
        state.error(message)
    }
}

fn state_of_arrow(error: &ArrowError) -> SqlState {
    match error {
        ArrowError::ArithmeticOverflow(_) => SqlState::OUT_OF_RANGE,
        ArrowError::DivideByZero => SqlState::DIVISION_BY_ZERO,
        ArrowError::CastError(_) | ArrowError::ParseError(_) => SqlState::INVALID_TEXT,
        _ => SqlState::DATA_EXCEPTION,
    }
}
