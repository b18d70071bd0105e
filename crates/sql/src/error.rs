//! Errors as PostgreSQL clients expect them: a SQLSTATE and a sentence.

use std::fmt;

use datafusion::arrow::error::ArrowError;
use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;

pub(crate) type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Why a statement failed. The connection stays usable.
#[derive(Clone, Debug)]
pub(crate) struct SqlError {
    pub state: SqlState,
    pub message: String,
}

/// A five-character code from appendix A of PostgreSQL's manual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SqlState(pub &'static str);

impl SqlState {
    pub const PROTOCOL_VIOLATION: Self = Self("08P01");
    pub const NOT_SUPPORTED: Self = Self("0A000");
    pub const TOO_MANY_ROWS: Self = Self("21000");
    pub const DATA_EXCEPTION: Self = Self("22000");
    pub const OUT_OF_RANGE: Self = Self("22003");
    pub const DIVISION_BY_ZERO: Self = Self("22012");
    pub const INVALID_SETTING: Self = Self("22023");
    pub const INVALID_TEXT: Self = Self("22P02");
    pub const INVALID_BINARY: Self = Self("22P03");
    pub const IN_TRANSACTION: Self = Self("25001");
    pub const READ_ONLY: Self = Self("25006");
    pub const NO_TRANSACTION: Self = Self("25P01");
    pub const FAILED_TRANSACTION: Self = Self("25P02");
    pub const IDLE_IN_TRANSACTION: Self = Self("25P03");
    pub const UNKNOWN_STATEMENT: Self = Self("26000");
    pub const UNKNOWN_USER: Self = Self("28000");
    pub const WRONG_PASSWORD: Self = Self("28P01");
    pub const UNKNOWN_PORTAL: Self = Self("34000");
    pub const UNKNOWN_SAVEPOINT: Self = Self("3B001");
    pub const UNKNOWN_DATABASE: Self = Self("3D000");
    pub const INVALID_QUERY: Self = Self("42000");
    pub const NOT_ALLOWED: Self = Self("42501");
    pub const SYNTAX: Self = Self("42601");
    pub const AMBIGUOUS_COLUMN: Self = Self("42702");
    pub const UNKNOWN_COLUMN: Self = Self("42703");
    pub const UNKNOWN_SETTING: Self = Self("42704");
    pub const UNKNOWN_FUNCTION: Self = Self("42883");
    pub const UNKNOWN_TABLE: Self = Self("42P01");
    pub const UNKNOWN_PARAMETER: Self = Self("42P02");
    pub const DUPLICATE_PORTAL: Self = Self("42P03");
    pub const DUPLICATE_STATEMENT: Self = Self("42P05");
    pub const OUT_OF_MEMORY: Self = Self("53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self("53300");
    pub const LIMIT_EXCEEDED: Self = Self("54000");
    pub const TOO_COMPLEX: Self = Self("54001");
    pub const CANCELLED: Self = Self("57014");
    pub const UNAVAILABLE: Self = Self("57P03");
    pub const UNREADABLE: Self = Self("58030");
    pub const EXPIRED: Self = Self("72000");
    pub const INTERNAL: Self = Self("XX000");

    pub fn error(self, message: impl Into<String>) -> SqlError {
        SqlError { state: self, message: message.into() }
    }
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
            DataFusionError::SQL(..) => SqlState::SYNTAX,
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
