//! Cuts a job's text into statements, and says where in it an error lies.

use sqlparser::ast::{self, Ident};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};
use weir_dialect::{Result, SqlError, SqlState};

use super::clauses::{Clauses, overwrite};

pub(super) const MOST_BYTES: usize = 1 << 20;
const MOST_STATEMENTS: usize = 1000;
/// Of a view. A chain such as `1 + 1 + …` becomes a tree as deep as it is long.
const MOST_WORDS_AND_OPERATORS: usize = 5000;

pub(super) struct Statement<'a> {
    /// Without white space and comments. There is at least one.
    pub tokens: Vec<TokenWithSpan>,
    /// The lines of the whole job.
    lines: &'a [&'a str],
}

pub(super) fn split<'a>(text: &str, lines: &'a [&'a str]) -> Result<Vec<Statement<'a>>> {
    let too_large = || SqlState::LIMIT_EXCEEDED.error(format!("a job may have 1 MiB and {MOST_STATEMENTS} statements"));
    if text.len() > MOST_BYTES {
        return Err(too_large());
    }
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let mut tokens =
        tokens.map_err(|it| at(it.location, SqlState::SYNTAX.error(format!("syntax error: {}", it.message))))?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    // A word processor's spaces and quotes would be taken for letters.
    let is_odd = |it: &char| it.is_control() || it.is_whitespace() || "“”‘’\u{200b}\u{feff}".contains(*it);
    for TokenWithSpan { token, span } in &tokens {
        let odd = match token {
            Token::Word(word) if word.quote_style.is_none() => word.value.chars().find(is_odd),
            Token::Char(sign) => Some(*sign).filter(is_odd),
            _ => None,
        };
        if let Some(odd) = odd {
            let message = format!("syntax error: SQL has no character {odd:?}. Use plain spaces and quotes");
            return Err(at(span.start, SqlState::SYNTAX.error(message)));
        }
    }
    let parts = tokens.split(|it| it.token == Token::SemiColon).filter(|tokens| !tokens.is_empty());
    let statements = Vec::from_iter(parts.map(|tokens| Statement { tokens: tokens.into(), lines }));
    if statements.len() > MOST_STATEMENTS { Err(too_large()) } else { Ok(statements) }
}

impl Statement<'_> {
    /// Whether the token at `position` is `keyword`, which may also be a parenthesis or a comma.
    pub fn has(&self, position: usize, keyword: &str) -> bool {
        match (self.tokens.get(position).map(|it| &it.token), keyword) {
            (Some(Token::Word(word)), _) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword),
            (Some(Token::LParen), "(") | (Some(Token::RParen), ")") | (Some(Token::Comma), ",") => true,
            _ => false,
        }
    }

    pub fn has_all(&self, position: usize, keywords: &[&str]) -> bool {
        keywords.iter().zip(position..).all(|(keyword, position)| self.has(position, keyword))
    }

    /// The position of the comma or the parenthesis that ends the item of a list which begins at `start`.
    pub fn end_of_item(&self, start: usize) -> usize {
        let mut depth = 0;
        let is_end = |&at: &usize| {
            depth += i32::from(self.has(at, "(")) - i32::from(self.has(at, ")"));
            depth < 0 || depth == 0 && self.has(at, ",")
        };
        (start..self.tokens.len()).find(is_end).unwrap_or(self.tokens.len())
    }

    pub fn word(&self, position: usize) -> Option<Ident> {
        let TokenWithSpan { token: Token::Word(word), span } = self.tokens.get(position)? else { return None };
        Some(word.to_ident(*span))
    }

    /// A source has the syntax of a table, and is parsed as one. Positions in errors are those of the job's text.
    pub fn parse(&self) -> Result<(ast::Statement, Clauses)> {
        if let Some(second) = (1..self.tokens.len()).find(|&at| self.has(at, "create")) {
            let line = self.tokens[second].span.start.line;
            return Err(SqlState::SYNTAX.error(format!("syntax error: end this statement with ; before line {line}")));
        }
        let is_source = self.has(1, "source");
        let is_flat = |token: &Token| {
            matches!(
                token,
                Token::Comma | Token::LParen | Token::RParen | Token::Number(..) | Token::SingleQuotedString(_)
            )
        };
        if !is_source && self.tokens.iter().filter(|it| !is_flat(&it.token)).count() > MOST_WORDS_AND_OPERATORS {
            let message =
                format!("a view may have {MOST_WORDS_AND_OPERATORS} words and operators. Make several views of it");
            return Err(SqlState::TOO_COMPLEX.error(message));
        }
        let (start, end) = (self.tokens[0].span.start, self.tokens[self.tokens.len() - 1].span.end);
        let margin = "\n".repeat(start.line as usize - 1) + &" ".repeat(start.column as usize - 1);
        let clauses = Clauses::of(self)?;
        let parsed = weir_dialect::parse(&overwrite(&(margin + &self.between(start, end)), &clauses.edits))?.pop();
        Ok((parsed.ok_or_else(|| SqlState::SYNTAX.error("syntax error: this is no statement"))?, clauses))
    }

    /// A text that no statement with another meaning has. Its hash is stored.
    ///
    /// That is the statement as it prints, if it reads back from there. But the printer drops quotes inside texts and names,
    /// and plans of 0.2.0 have the hashes of such prints. So one with quotes or backslashes in those is taken as written.
    pub fn wording(&self, parsed: &ast::Statement, clauses: &Clauses) -> String {
        let may_be_misprinted = |it: &TokenWithSpan| {
            let text = it.token.to_string();
            text.contains('\\') || text.matches(['\'', '"']).count() > 2
        };
        let printed = parsed.to_string();
        let reads_back = || weir_dialect::parse(&printed).is_ok_and(|again| again == std::slice::from_ref(parsed));
        if clauses.is_empty() && !self.tokens.iter().any(may_be_misprinted) && reads_back() {
            return printed;
        }
        format!("written: {}", self.between(self.tokens[0].span.start, self.tokens[self.tokens.len() - 1].span.end))
    }

    pub fn between(&self, start: Location, end: Location) -> String {
        let part = |number: u64| {
            let line = self.lines.get(number as usize - 1).copied().unwrap_or_default().chars();
            let line = line.take(if number == end.line { end.column as usize - 1 } else { usize::MAX });
            line.skip(if number == start.line { start.column as usize - 1 } else { 0 })
        };
        (start.line..=end.line).flat_map(part).collect()
    }

    /// Puts a position before `error`: that of the word which it names, if that appears once, or else the statement's.
    ///
    /// An error names a word by quoting it, by following it with a parenthesis, or by writing it in capitals.
    pub fn locate(&self, error: SqlError) -> SqlError {
        let sentence = error.message.split(". ").next().unwrap_or_default();
        let parts = sentence.split_inclusive(|it: char| !it.is_alphanumeric() && it != '_');
        let mut named = parts.filter_map(|part| {
            let word = part.trim_end_matches(|it: char| !it.is_alphanumeric() && it != '_');
            let is_keyword = word.len() > 1 && word.bytes().all(|it| it.is_ascii_uppercase() || it == b'_');
            (!word.is_empty() && (is_keyword || part.ends_with(['"', '(']))).then_some(word)
        });
        let places = named.find_map(|word| {
            let is_it = |at: &usize| self.word(*at).is_some_and(|it| it.value.eq_ignore_ascii_case(word));
            Some(Vec::from_iter((0..self.tokens.len()).filter(is_it))).filter(|places| !places.is_empty())
        });
        // The parser ends its own messages with their position.
        if let Some((message, place)) = error.message.rsplit_once(" at Line: ")
            && let Some((line, rest)) = place.split_once(", Column: ")
            && let (column, rest) = rest.split_at(rest.find(')').unwrap_or(rest.len()))
            && let (Ok(line), Ok(column)) = (line.parse(), column.parse())
        {
            return at(Location { line, column }, error.state.error([message, rest].concat()));
        }
        let place = places.filter(|it| it.len() == 1 && error.state != SqlState::SYNTAX).map_or(0, |it| it[0]);
        at(self.tokens[place].span.start, error)
    }
}

fn at(Location { line, column }: Location, error: SqlError) -> SqlError {
    error.state.error(format!("line {line}, column {column}: {error}"))
}
