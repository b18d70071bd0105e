//! Parses statements, and corrects the parser where it reads them otherwise than PostgreSQL does.

use std::fmt::Display;
use std::mem::replace;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use crate::binder::takes_too_much;
use crate::error::{Result, SqlError, SqlState, unsupported};

/// The statements in `text`. It is a syntax error only if it is one in PostgreSQL.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    let mut statements = parse_tokens(text)?;
    let outcome = weir_parser::edit_expressions(&mut statements, |expression| match expression {
        // The parser takes it for a plain call, whose arguments would be the other way round.
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("position") => {
            ControlFlow::Break(syntax_error("write position(part IN text)"))
        }
        _ => {
            regroup(expression);
            ControlFlow::Continue(())
        }
    });
    outcome.break_value().map_or(Ok(statements), Err)
}

/// The error for `text`, of which `what` cannot be run: a syntax error, unless PostgreSQL's grammar has it.
pub fn refusal(text: &str, what: impl Display) -> SqlError {
    match weir_parser::syntax_error(text) {
        Some(reason) => syntax_error(&reason),
        None => unsupported(what),
    }
}

fn parse_tokens(text: &str) -> Result<Vec<Statement>> {
    let mut tokens: Vec<TokenWithSpan> = Vec::new();
    for next in tokenize(text)? {
        match (tokens.last().map(|last| &last.token), &next.token) {
            (_, Token::DoubleEq) => return Err(syntax_error("there is no operator ==; write =")),
            (Some(Token::Caret), Token::Minus | Token::Plus) => return Err(syntax_error("put a space after ^")),
            (Some(Token::Number(..)), Token::Word(word)) if word.quote_style.is_none() => {
                return Err(syntax_error("trailing junk after numeric literal"));
            }
            // Two strings with the end of a line between them are one.
            (Some(Token::Whitespace(_)), Token::SingleQuotedString(more))
                if let Some(at) = tokens.iter().rposition(|it| !matches!(it.token, Token::Whitespace(_)))
                    && tokens[at].span.end.line < next.span.start.line
                    && matches!(tokens[at].token, Token::SingleQuotedString(_)) =>
            {
                if let Token::SingleQuotedString(text) = &mut tokens[at].token {
                    text.push_str(more);
                }
            }
            // In `x>=-1`, the sign belongs to the number.
            (_, Token::CustomBinaryOperator(symbols))
                if let Some(comparison @ ("<" | ">" | "=" | "<=" | ">=" | "<>")) = symbols.strip_suffix(['+', '-']) =>
            {
                let parts = [tokenize(comparison)?, tokenize(&symbols[comparison.len()..])?].concat();
                tokens.extend(parts.into_iter().map(|part| TokenWithSpan { span: next.span, ..part }));
            }
            _ => tokens.push(next),
        }
    }
    let tokens = respell(tokens)?;
    refuse_misread(&tokens)?;
    weir_parser::parse_tokens(tokens).map_err(|error| match error {
        ParserError::ParserError(reason) => match refusal(text, format_args!("this syntax ({reason})")) {
            refused if refused.state == SqlState::NOT_SUPPORTED => refused,
            _ => syntax_error(&reason),
        },
        other => other.into(),
    })
}

/// Writes the forms that the parser lacks or misreads in other words: `OPERATOR(pg_catalog.=)`, `TABLE t`, `FROM ONLY t`
/// and `EXISTS (SELECT FROM …)`.
fn respell(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let is = |it: Option<&TokenWithSpan>, words: &[&str]| match it.map(|it| &it.token) {
        Some(Token::Word(word)) => {
            word.quote_style.is_none() && words.iter().any(|it| word.value.eq_ignore_ascii_case(it))
        }
        other => other.is_some_and(|sign| *sign == Token::LParen && words.contains(&"(")),
    };
    let (mut rest, mut respelt) = (&tokens[..], Vec::new());
    while let Some((next, after)) = rest.split_first() {
        rest = after;
        let before = respelt.last();
        match after {
            [open, schema, _, sign, close, after @ ..]
                if is(Some(next), &["operator"])
                    && is(Some(open), &["("])
                    && is(Some(schema), &["pg_catalog"])
                    && close.token == Token::RParen =>
            {
                // Whatever its sign, it binds as an operator that a user has made.
                let token = Token::CustomBinaryOperator(sign.token.to_string());
                respelt.push(if is(after.first(), &["any", "all", "some"]) {
                    sign.clone()
                } else {
                    TokenWithSpan { token, ..*sign }
                });
                rest = after;
            }
            _ if is(Some(next), &["table"])
                && (before.is_none() || is(before, &["(", "union", "intersect", "except", "all"])) =>
            {
                respelt.extend(tokenize("SELECT * FROM")?);
            }
            [open, select, from, ..]
                if is(Some(next), &["exists"])
                    && is(Some(open), &["("])
                    && is(Some(select), &["select"])
                    && is(Some(from), &["from"]) =>
            {
                respelt.extend(tokenize("EXISTS (SELECT 1")?);
                rest = &after[2..];
            }
            // No table has children.
            _ if is(Some(next), &["only"]) && is(before, &["from", "join"]) => {}
            _ => respelt.push(next.clone()),
        }
    }
    Ok(respelt)
}

/// The parser drops a part of these forms without a trace.
fn refuse_misread(tokens: &[TokenWithSpan]) -> Result<()> {
    let tokens: Vec<_> = tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_))).collect();
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    // For each open parenthesis, whether it is that of a `trim` with a side.
    let mut open = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        match token {
            Token::LParen if index > 0 && is(tokens[index - 1], Keyword::INTERVAL) => {
                return Err(unsupported("an interval with a precision"));
            }
            Token::LParen => {
                open.push(
                    tokens.get(index + 1).is_some_and(|it| is(it, Keyword::LEADING) || is(it, Keyword::TRAILING)),
                );
            }
            // After a type, it would be taken for an alias.
            _ if is(token, Keyword::ARRAY)
                && !matches!(tokens.get(index + 1), Some(Token::LBracket | Token::LParen))
                && !tokens[..index].last().is_some_and(|it| is(it, Keyword::AS) || **it == Token::Period) =>
            {
                return Err(unsupported("an array as a type"));
            }
            Token::RParen => drop(open.pop()),
            Token::Comma if open.last() == Some(&true) => {
                return Err(unsupported("trim with both a side and a comma (use ltrim or rtrim)"));
            }
            _ => {}
        }
    }
    Ok(())
}

fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    Tokenizer::new(&PostgreSqlDialect {}, text)
        .tokenize_with_location()
        .map_err(|error| syntax_error(&error.to_string()))
}

/// Turns `a IS DISTINCT FROM (b AND c)`, written without the parentheses, into `(a IS DISTINCT FROM b) AND c`.
fn regroup(mut expression: &mut Expr) {
    let hole = || Expr::Tuple(Vec::new());
    while takes_too_much(expression)
        && let Some(right @ Expr::BinaryOp { .. }) = last_operand(expression)
    {
        let Expr::BinaryOp { left, op, right: rest } = replace(right, hole()) else { unreachable!("it just matched") };
        *right = *left;
        *expression = Expr::BinaryOp { left: replace(expression, hole()).into(), op, right: rest };
        let Expr::BinaryOp { left, .. } = expression else { unreachable!("it was just made") };
        expression = left;
    }
}

fn last_operand(expression: &mut Expr) -> Option<&mut Expr> {
    match expression {
        Expr::UnaryOp { expr: last, .. }
        | Expr::BinaryOp { right: last, .. }
        | Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last) => Some(last),
        _ => None,
    }
}

fn syntax_error(reason: &str) -> SqlError {
    SqlState::SYNTAX.error(format!("syntax error: {reason}"))
}
