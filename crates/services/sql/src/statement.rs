//! Splits a client's text into statements, and recognises those that control the session.
//!
//! This runs in the node, so it only tokenizes, which takes linear time. Parsing is left to the backends.

use std::sync::Arc;

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};

use crate::error::{Result, SqlError, SqlState};
use crate::quota::Quota;

/// A chain such as `1 + 1 + …` becomes a tree as deep as it is long, and recursing through it could overflow a stack.
const MAX_WORDS_AND_OPERATORS: usize = 5000;

/// Names and values from such statements are kept, and copied at each savepoint.
const MAX_CONTROL_BYTES: usize = 1024;

const MAX_STATEMENTS: usize = 1000;

/// A longer text would keep the Host's thread from its heartbeats, if many clients sent one.
const MAX_INLINE_BYTES: usize = 4096;

/// One statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Statement {
    /// Anything that is not listed below. It may turn out to write, or not to parse.
    Query(Arc<str>),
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
    /// Every transaction is read-only and serializable, whatever is asked for.
    SetTransaction,
    /// `None` means all.
    Reset(Option<String>),
    Show(String),
    /// `None` means all.
    Deallocate(Option<String>),
    DiscardAll,
}

impl Statement {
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
            let part: Vec<_> = part.iter().filter(|token| !matches!(token.token, Token::Whitespace(_))).collect();
            if let (Some(first), Some(last)) = (part.first(), part.last()) {
                if statements.len() == MAX_STATEMENTS {
                    return Err(
                        SqlState::LIMIT_EXCEEDED.error(format!("a message may have {MAX_STATEMENTS} statements"))
                    );
                }
                let text = &text[offsets.seek(first.span.start)..offsets.seek(last.span.end)];
                statements.push(recognise(text, &part.iter().map(|token| &token.token).collect::<Vec<_>>())?);
            }
        }
        Ok(statements)
    }

    /// Whether a failed transaction accepts this statement.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::RollbackTo(_))
    }
}

fn recognise(text: &str, tokens: &[&Token]) -> Result<Statement> {
    let is_value = |token: &Token| {
        matches!(token, Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::Comma)
    };
    if tokens.iter().filter(|token| !is_value(token)).count() > MAX_WORDS_AND_OPERATORS {
        let message = format!("a statement may have at most {MAX_WORDS_AND_OPERATORS} words and operators");
        return Err(SqlState::TOO_COMPLEX.error(message));
    }
    let verb = if matches!(tokens[0], Token::Word(_)) { word(tokens[0]) } else { String::new() };
    let parse: fn(&[&str]) -> Option<Statement> = match verb.as_str() {
        "begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release" => transaction_control,
        "set" | "reset" | "show" | "deallocate" | "discard" => session_control,
        _ => return Ok(Statement::Query(text.into())),
    };
    if text.len() > MAX_CONTROL_BYTES {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("this statement may have {MAX_CONTROL_BYTES} bytes")));
    }
    let words: Vec<String> = tokens.iter().map(|token| word(token)).collect();
    parse(&words.iter().map(String::as_str).collect::<Vec<_>>()).ok_or_else(|| not_understood(&verb))
}

fn not_understood(verb: &str) -> SqlError {
    SqlState::SYNTAX.error(format!("syntax error: the ledger does not know this form of {}", verb.to_uppercase()))
}

fn word(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_lowercase(),
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
        other => other.to_string(),
    }
}

fn transaction_control(words: &[&str]) -> Option<Statement> {
    let rest = match words {
        ["start", "transaction", rest @ ..] => rest,
        ["start", ..] => return None,
        [_, "work" | "transaction", rest @ ..] | [_, rest @ ..] => rest,
        [] => return None,
    };
    Some(match (words[0], rest) {
        ("begin" | "start", modes) if are_modes(modes) => Statement::Begin,
        ("commit" | "end", []) => Statement::Commit,
        ("rollback" | "abort", []) => Statement::Rollback,
        ("rollback", ["to", name] | ["to", "savepoint", name]) => Statement::RollbackTo(name.to_string()),
        ("savepoint", [name]) => Statement::Savepoint(name.to_string()),
        ("release", [name] | ["savepoint", name]) => Statement::Release(name.to_string()),
        _ => return None,
    })
}

fn are_modes(words: &[&str]) -> bool {
    const WORDS: &str =
        "isolation level serializable repeatable read committed uncommitted only write not deferrable ,";
    words.iter().all(|word| WORDS.split(' ').any(|known| known == *word))
}

fn session_control(words: &[&str]) -> Option<Statement> {
    Some(match words {
        ["set", "transaction", modes @ ..] | ["set", "session", "characteristics", "as", "transaction", modes @ ..] => {
            are_modes(modes).then_some(Statement::SetTransaction)?
        }
        ["set", "local", rest @ ..] => assignment(rest, true)?,
        ["set", "session", rest @ ..] | ["set", rest @ ..] => assignment(rest, false)?,
        ["reset", "all"] => Statement::Reset(None),
        ["reset", name @ ..] => Statement::Reset(Some(setting_name(name)?)),
        ["show", name @ ..] => Statement::Show(setting_name(name)?),
        ["deallocate", "all"] | ["deallocate", "prepare", "all"] => Statement::Deallocate(None),
        ["deallocate", name] | ["deallocate", "prepare", name] => Statement::Deallocate(Some(name.to_string())),
        ["discard", "all"] => Statement::DiscardAll,
        _ => return None,
    })
}

fn assignment(words: &[&str], local: bool) -> Option<Statement> {
    let (name, value) = match words {
        ["time", "zone", ..] => words.split_at(2),
        _ => {
            let sign = words.iter().position(|word| matches!(*word, "=" | "to"))?;
            (&words[..sign], &words[sign + 1..])
        }
    };
    let value = match value {
        [] => return None,
        ["default"] => None,
        _ => Some(value.join(" ").replace(" ,", ",")),
    };
    Some(Statement::Set { name: setting_name(name)?, value, local })
}

fn setting_name(words: &[&str]) -> Option<String> {
    match words {
        ["time", "zone"] => Some("timezone".into()),
        ["transaction", "isolation", "level"] => Some("transaction_isolation".into()),
        [_] | [_, ".", _] => Some(words.concat().to_lowercase()),
        _ => None,
    }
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
