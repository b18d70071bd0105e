//! Splits a client's text into statements, and recognises those that control the session.
//!
//! This runs in the node, so it only tokenizes, which takes linear time. Parsing is left to the backends.

mod control;
mod copy;
mod select;
mod temporary;
mod words;

use std::sync::Arc;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

pub(crate) use self::select::{Comparison, Name, Operand, Select, Source, Wait};
pub(crate) use self::temporary::{Creation, IfPresent};
use self::words::{Placed, Words};
use crate::error::{Result, SqlState};
use crate::quota::Quota;
use crate::values::Copy;

/// A chain such as `1 + 1 + …` becomes a tree as deep as it is long, and recursing through it could overflow a stack.
const MAX_WORDS_AND_OPERATORS: usize = 5000;

/// Names and values from such statements are kept, and copied at each savepoint.
const MAX_CONTROL_BYTES: usize = 1024;

const MAX_STATEMENTS: usize = 1000;

/// A `String`, and the least that an allocator gives for it.
const ITEM_BYTES: usize = 56;

/// A longer text would keep the Host's thread from its heartbeats, if many clients sent one.
const MAX_INLINE_BYTES: usize = 4096;

/// One statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Statement {
    /// Anything that is not listed below. It may turn out to write, or not to parse. If it may be a look-up, it
    /// comes with its parts.
    Query(Arc<str>, Option<Arc<Select>>),
    WaitFor(Box<Wait>),
    Begin,
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// A value of `None` means the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// The tag of one that changes nothing here. `SET TRANSACTION` is one: every transaction is read-only and serializable.
    Inert(&'static str),
    /// `None` means all.
    Reset(Option<String>),
    Show(String),
    /// `None` means all.
    Deallocate(Option<String>),
    DiscardAll,
    DiscardTemporary,
    Copy {
        query: Arc<str>,
        form: Copy,
    },
    /// `types` and `arguments` are as they were written.
    Prepare {
        name: String,
        types: Vec<String>,
        query: Arc<str>,
    },
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    Declare {
        name: String,
        binary: bool,
        held: bool,
        query: Arc<str>,
    },
    Fetch {
        name: String,
        count: usize,
    },
    Move {
        name: String,
        count: usize,
    },
    /// `None` means all.
    Close(Option<String>),
    Listen(String),
    /// `None` means all.
    Unlisten(Option<String>),
    /// A query of the tables that are to be locked for reading. An epoch never changes, so they need only exist.
    Lock(Arc<str>),
    Create(Creation),
    Drop {
        names: Vec<String>,
        is_view: bool,
        if_exists: bool,
    },
}

impl Statement {
    /// What its lists take beyond their text.
    pub fn list_bytes(&self) -> usize {
        let list = match self {
            Self::Query(text, Some(select)) => return text.len() + select.parts() * ITEM_BYTES,
            Self::Prepare { types: list, .. }
            | Self::Execute { arguments: list, .. }
            | Self::Drop { names: list, .. }
            | Self::Create(Creation { columns: list, .. }) => Some(list),
            Self::Copy { form: Copy::Delimited(form), .. } => form.always_quoted.as_ref(),
            _ => None,
        };
        list.map_or(0, |list| list.capacity() * ITEM_BYTES)
    }

    /// Like [`Statement::split`], but on another thread if the text is long.
    pub async fn split_in_turn(text: Vec<u8>, quota: &Quota) -> Result<Vec<Statement>> {
        if text.len() <= MAX_INLINE_BYTES {
            return Self::split(&text);
        }
        // Tokens take a hundred times the memory of their text. The turn lasts even if the client leaves.
        let turn = quota.tokenizer_turn().await;
        let splitting = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            Self::split(&text)
        });
        splitting.await.expect("the tokenizer does not panic")
    }

    /// The statements in `text`, without the empty ones.
    pub fn split(text: &[u8]) -> Result<Vec<Statement>> {
        let text = str::from_utf8(text)
            .map_err(|error| SqlState::NOT_UTF8.error(format!("the text must be UTF-8: {error}")))?;
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, text)
            .tokenize_with_location()
            .map_err(|error| SqlState::SYNTAX.error(format!("syntax error: {error}")))?;
        let mut offsets = Offsets { text, offset: 0, location: Location::new(1, 1) };
        let mut statements = Vec::new();
        for part in tokens.split(|token| token.token == Token::SemiColon) {
            let part = part.iter().filter(|token| !matches!(token.token, Token::Whitespace(_)));
            let part: Vec<_> = part
                .map(|it| Placed {
                    token: &it.token,
                    start: offsets.seek(it.span.start),
                    end: offsets.seek(it.span.end),
                })
                .collect();
            if part.is_empty() {
                continue;
            } else if statements.len() == MAX_STATEMENTS {
                return Err(SqlState::LIMIT_EXCEEDED.error(format!("a message may have {MAX_STATEMENTS} statements")));
            }
            statements.push(recognise(Words { text, rest: &part })?);
        }
        Ok(statements)
    }

    /// Whether a failed transaction accepts this statement.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::RollbackTo(_))
    }
}

/// A form that is not known here is left to a backend, which says what is wrong with it.
fn recognise(mut words: Words) -> Result<Statement> {
    let is_value = |token: &Token| {
        matches!(token, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::Comma)
    };
    if words.rest.iter().filter(|it| !is_value(it.token)).count() > MAX_WORDS_AND_OPERATORS {
        let message = format!("a statement may have at most {MAX_WORDS_AND_OPERATORS} words and operators");
        return Err(SqlState::TOO_COMPLEX.error(message));
    }
    let text = words.as_written().expect("it is not empty");
    let verb = if text.starts_with('"') { None } else { words.name() }.unwrap_or_default();
    let statement = match verb.as_str() {
        "begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release" => {
            control::transaction(&verb, &mut words)
        }
        "set" | "reset" | "show" if text.len() > MAX_CONTROL_BYTES => {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!("this statement may have {MAX_CONTROL_BYTES} bytes")));
        }
        "set" | "reset" | "show" => control::setting(&verb, &mut words),
        "prepare" | "execute" | "deallocate" => control::prepared(&verb, &mut words),
        "declare" | "fetch" | "move" | "close" => control::cursor(&verb, &mut words),
        "discard" | "listen" | "unlisten" | "lock" => control::other(&verb, &mut words),
        "select" => {
            return Ok(match Wait::read(words)? {
                Some(wait) => Statement::WaitFor(wait.into()),
                None => Statement::Query(text.into(), Select::read(words).map(Arc::new)),
            });
        }
        "create" => temporary::create(&mut words),
        "drop" => temporary::drop(&mut words),
        "copy" => copy::copy(&mut words).transpose()?,
        _ => None,
    };
    Ok(words.end().and(statement).unwrap_or_else(|| Statement::Query(text.into(), None)))
}

/// Turns the tokenizer's lines and columns, in rising order, into byte offsets.
struct Offsets<'a> {
    text: &'a str,
    offset: usize,
    location: Location,
}

impl Offsets<'_> {
    fn seek(&mut self, target: Location) -> usize {
        for character in self.text[self.offset..].chars() {
            if self.location >= target {
                break;
            }
            self.offset += character.len_utf8();
            self.location = match character {
                '\n' => Location::new(self.location.line + 1, 1),
                _ => Location::new(self.location.line, self.location.column + 1),
            };
        }
        self.offset
    }
}
