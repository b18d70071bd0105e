//! The syntax of a job that PostgreSQL lacks. It is overwritten in the text, so that errors keep their positions.

use std::collections::BTreeMap;

use sqlparser::dialect::{GenericDialect, PostgreSqlDialect};
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};
use weir_dialect::{Result, SqlError, SqlState};

use super::folded;
use super::statements::Statement;

/// Runs of words that are refused, with their names and what to do instead.
const LACKING: [(&[&str], &str, &str); 5] = [
    (
        &["for", "system_time"],
        "FOR SYSTEM_TIME",
        "A plain join with a source that has a primary key gives each key's latest row. For the row as of a time, give \
         each version a start and an end, and join by those",
    ),
    (&["asof", "join"], "ASOF JOIN", "Give each version a start and an end, and join by those"),
    (&["asof", "left", "join"], "ASOF JOIN", "Give each version a start and an end, and join by those"),
    (&["match_recognize", "("], "MATCH_RECOGNIZE", "Join the source with itself"),
    (&["lateral", "table", "("], "LATERAL TABLE", "Use a join"),
];

/// What has been taken out of a statement.
#[derive(Default)]
pub(super) struct Clauses {
    /// Each has a replacement that is no longer. They are in order.
    pub edits: Vec<(Span, String)>,
    /// By column, what `METADATA` names.
    pub metadata: BTreeMap<String, String>,
    /// The column of `WATERMARK FOR`, and the text of the interval that is taken from it.
    pub watermark: Option<(String, String)>,
    pub emits_on_close: bool,
}

impl Clauses {
    pub fn of(statement: &Statement) -> Result<Clauses> {
        let (mut clauses, tokens) = (Clauses::default(), &statement.tokens);
        for at in 0..tokens.len() {
            if let Some((_, name, advice)) = LACKING.iter().find(|(words, ..)| statement.has_all(at, words)) {
                return Err(super::refuse(name, advice));
            }
            let is_window =
                |at| ["tumble", "hop", "cumulate", "session"].iter().any(|it| statement.has_all(at, &[it, "("]));
            if tokens[at].token == Token::DoubleEq {
                clauses.replace(&tokens[at..=at], "=");
            } else if statement.has_all(at, &["table", "("]) && is_window(at + 2) {
                clauses.replace(&tokens[at..at + 2], "");
                let close = statement.end_of_item(at + 2);
                clauses.replace(tokens.get(close..=close).unwrap_or_default(), "");
            } else if at > 1 && is_window(at - 2) && statement.has(at, "table") {
                clauses.replace(&tokens[at..=at], "");
            }
        }
        if statement.has(1, "source") {
            clauses.replace(&tokens[1..2], "TABLE");
            let mut start = 4;
            while statement.has(start - 1, if start == 4 { "(" } else { "," }) {
                let end = statement.end_of_item(start);
                clauses.take_from_item(statement, start, end)?;
                start = end + 1;
            }
        }
        if let Some(at) =
            tokens.len().checked_sub(4).filter(|&at| statement.has_all(at, &["emit", "on", "window", "close"]))
        {
            clauses.replace(&tokens[at..], "");
            clauses.emits_on_close = true;
        }
        clauses.edits.sort_by_key(|(span, _)| span.start);
        Ok(clauses)
    }

    /// Whether the parsed statement says all that was written.
    pub fn is_empty(&self) -> bool {
        self.metadata.is_empty() && self.watermark.is_none() && !self.emits_on_close
    }

    /// That is a source's column or constraint.
    fn take_from_item(&mut self, statement: &Statement, start: usize, end: usize) -> Result<()> {
        let (tokens, name) = (&statement.tokens, statement.word(start).map(|it| folded(&it)).unwrap_or_default());
        let refusal = |message: String| Err(SqlState::NOT_SUPPORTED.error(message));
        if statement.has_all(start, &["watermark", "for"]) {
            let [column, read] = [2, 4].map(|at| statement.word(start + at).map(|it| folded(&it)));
            let delay = match tokens.get(start + 5..end) {
                Some([]) => Some("'0'".into()),
                Some([minus, rest @ ..])
                    if minus.token == Token::Minus && statement.has(start + 6, "interval") && rest.len() <= 3 =>
                {
                    rest.last().map(|last| statement.between(rest[0].span.start, last.span.end))
                }
                _ => None,
            };
            let is_sound = column == read && statement.has(start + 3, "as") && start > 4 && self.watermark.is_none();
            self.watermark = Some(column.zip(delay).filter(|_| is_sound).ok_or_else(unreadable_watermark)?);
            self.replace(&tokens[start - 1..end], "");
        } else if statement.has_all(start + 1, &["as", "proctime", "(", ")"]) && end == start + 5 {
            self.replace(&tokens[start + 1..end], "TIMESTAMPTZ");
            self.metadata.insert(name, "append_time".into());
        } else if statement.has(start + 1, "as") {
            return refusal(format!("a source cannot compute its column \"{name}\". Compute it in a view"));
        } else if ["array", "map", "row", "struct", "multiset"].iter().any(|it| statement.has(start + 1, it)) {
            return refusal(format!("column \"{name}\" cannot have a nested type. Use JSONB, and read it with ->>"));
        } else if let Some(at) = (start + 2..end).find(|&at| statement.has(at, "metadata"))
            && !(statement.has(start, "primary") || statement.has(start, "constraint"))
        {
            let (what, after) = match tokens.get(at + 2).map(|it| &it.token) {
                Some(Token::SingleQuotedString(what)) if statement.has(at + 1, "from") => (what.clone(), at + 3),
                _ => (name.clone(), at + 1),
            };
            self.replace(&tokens[at..after + usize::from(statement.has(after, "virtual"))], "");
            self.metadata.insert(name, what);
        }
        Ok(())
    }

    fn replace(&mut self, tokens: &[TokenWithSpan], text: &str) {
        let span = tokens.first().zip(tokens.last()).map(|(first, last)| Span::new(first.span.start, last.span.end));
        self.edits.extend(span.map(|span| (span, text.into())));
    }
}

pub(super) fn unreadable_watermark() -> SqlError {
    SqlState::NOT_SUPPORTED.error(
        "cannot read this WATERMARK. After the columns, write one WATERMARK FOR t AS t - INTERVAL '5 seconds', where t is a \
         timestamp and the interval has no months",
    )
}

/// The `text` with double quotes in place of backticks. Such names are folded, as those without quotes are.
pub(super) fn without_backticks(text: &str) -> String {
    let is_stray = |token: &Token| matches!(token, Token::Char('`'));
    if !Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().is_ok_and(|all| all.iter().any(is_stray)) {
        return text.into();
    }
    let tokens = Tokenizer::new(&GenericDialect {}, text).tokenize_with_location().unwrap_or_default();
    let edits = tokens.into_iter().filter_map(|TokenWithSpan { token, span }| match token {
        Token::Word(word) if word.quote_style == Some('`') && !word.value.contains('"') => {
            Some((span, format!("\"{}\"", word.value.to_ascii_lowercase())))
        }
        _ => None,
    });
    overwrite(text, &Vec::from_iter(edits))
}

/// Fills each of the spans, which are in order, with its replacement and then with spaces. Lines stay as they are.
pub(super) fn overwrite(text: &str, edits: &[(Span, String)]) -> String {
    let (mut edits, mut here) = (edits.iter().map(|(span, new)| (span, new.chars())).peekable(), Location::new(1, 1));
    let edit = |old: char| {
        while edits.next_if(|(span, _)| span.end <= here).is_some() {}
        let edit = edits.peek_mut().filter(|(span, _)| span.start <= here && old != '\n');
        here = if old == '\n' { Location::new(here.line + 1, 1) } else { Location::new(here.line, here.column + 1) };
        edit.map_or(old, |(_, new)| new.next().unwrap_or(' '))
    };
    text.chars().map(edit).collect()
}
